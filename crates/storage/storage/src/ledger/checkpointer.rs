//! Starts each checkpoint when it is due, and paces its writes.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use qledger_state::{CheckpointJob, Pacing, Replay};
use qledger_types::Height;

use super::Shared;
use crate::checkpoints::{CheckpointStore, Head, MAX_IDLE_INTERVALS, Schedule};
use crate::error::Result;

/// A checkpoint's writes take half of the time since the previous one began, but no longer than this.
const MAX_WRITE_DURATION: Duration = Duration::from_secs(20);
/// A replay writes no checkpoint until it holds the changes of this many receipts, which take up to 1 GB, or of this many
/// periods between idle checkpoints.
const MAX_UNWRITTEN_RECEIPT_COUNT: usize = 1 << 23;
const MAX_UNWRITTEN_PERIODS: u64 = 2;

struct Writer {
    thread: JoinHandle<()>,
    pacing: Arc<Pacing>,
    height: Height,
}

pub struct Checkpointer {
    schedule: Schedule,
    /// A checkpoint that fell due during the replay, and is not written yet.
    overdue: Option<(CheckpointJob, Arc<Head>)>,
    /// The height and the receipt count of each replayed block above the newest written checkpoint.
    unwritten_blocks: Vec<(Height, usize)>,
    max_unwritten_block_count: u64,
    writer: Option<Writer>,
    last_start: Instant,
}

impl Checkpointer {
    /// Starts at the checkpoint of `head`.
    pub fn new(interval: u64, head: &Head) -> Self {
        Self {
            schedule: Schedule::new(interval, head.tip.time_ms),
            overdue: None,
            unwritten_blocks: Vec::new(),
            max_unwritten_block_count: interval.saturating_mul(MAX_UNWRITTEN_PERIODS * MAX_IDLE_INTERVALS),
            writer: None,
            last_start: Instant::now(),
        }
    }

    /// Leaves the last due checkpoint to the first commit. Writes an earlier one only to bound the memory of a long replay.
    pub fn record_replay(
        &mut self,
        store: &CheckpointStore,
        replay: &mut Replay,
        head: &Arc<Head>,
        receipt_count: usize,
    ) -> Result<()> {
        let height = head.tip.height;
        self.unwritten_blocks.push((height, receipt_count));
        if !self.schedule.record_block(height, head.tip.time_ms, receipt_count, replay.get_account_count()) {
            return Ok(());
        }
        let state = replay.verify_state(&head.tip.result.state_root)?;
        let is_over_limit = self.unwritten_blocks.len() as u64 >= self.max_unwritten_block_count
            || self.unwritten_blocks.iter().map(|(_, count)| count).sum::<usize>() >= MAX_UNWRITTEN_RECEIPT_COUNT;
        if let Some((job, head)) = self.overdue.take().filter(|_| is_over_limit) {
            self.unwritten_blocks.retain(|(height, _)| *height > head.tip.height);
            store.write_checkpoint(job, head, &Pacing::default())?;
            store.remove_unused_files(true)?;
        }
        self.overdue = Some((state.begin_checkpoint()?, Arc::clone(head)));
        Ok(())
    }

    pub fn record_commit(&mut self, shared: &Arc<Shared>, head: Arc<Head>, receipt_count: usize) -> Result<()> {
        if let Some((job, head)) = self.overdue.take() {
            self.start_writer(shared, job, head)?;
        }
        let height = head.tip.height;
        if !self.schedule.record_block(
            height,
            head.tip.time_ms,
            receipt_count,
            shared.state.get_summary().account_count,
        ) {
            return Ok(());
        }
        let written_height = shared.stores.checkpoints.get_newest_height();
        if let Some(writer) = self.writer.as_ref().filter(|writer| writer.height > written_height) {
            tracing::info!(height, "skipping a checkpoint: the previous one is still being written");
            writer.pacing.is_urgent.store(true, Ordering::Relaxed);
            return Ok(());
        }
        // Only joins: the previous writer has published its checkpoint.
        self.cancel_writer();
        self.start_writer(shared, shared.state.begin_checkpoint()?, head)
    }

    fn start_writer(&mut self, shared: &Arc<Shared>, job: CheckpointJob, head: Arc<Head>) -> Result<()> {
        let (start, height) = (Instant::now(), head.tip.height);
        let period = start - std::mem::replace(&mut self.last_start, start);
        let pacing = Arc::new(Pacing { duration: (period / 2).min(MAX_WRITE_DURATION), ..Pacing::default() });
        let thread = shared.stores.monitor.spawn_thread("checkpoint", {
            let (shared, pacing) = (Arc::clone(shared), Arc::clone(&pacing));
            move || {
                match shared.stores.checkpoints.write_checkpoint(job, head, &pacing) {
                    Err(_) if pacing.is_cancelled.load(Ordering::Relaxed) => {}
                    Err(error) => shared.record_state_damage(error)?,
                    Ok(()) => tracing::info!(height, elapsed_ms = start.elapsed().as_millis(), "wrote a checkpoint"),
                }
                shared.trigger_maintenance();
                Ok(())
            }
        })?;
        self.writer = Some(Writer { thread, pacing, height });
        Ok(())
    }

    pub fn cancel_writer(&mut self) {
        if let Some(writer) = self.writer.take() {
            writer.pacing.is_cancelled.store(true, Ordering::Relaxed);
            _ = writer.thread.join();
        }
    }
}
