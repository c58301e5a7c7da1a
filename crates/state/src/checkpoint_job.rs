//! Writes a frozen height as a new checkpoint while later blocks are applied.

use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use qledger_types::{Account, Height};
use zerocopy::{FromZeros, IntoBytes};

use crate::file::TemporaryFile;
use crate::shard::{Overlay, SHARD_ACCOUNTS};
use crate::state::Shared;
use crate::window::{FrozenBucket, WindowKind};
use crate::{Checkpoint, HoldTable, Layout, LayoutExtension, MAX_CHUNK_BYTES, StateError, StateSummary};

/// Leaves a third of a small virtual machine's disk bandwidth to the logs.
pub const DEFAULT_CHECKPOINT_BYTES_PER_SECOND: u64 = 200_000_000;
/// The most unsynced checkpoint data that another file's sync can have to wait for.
const SYNC_INTERVAL_BYTES: usize = 4 << 20;
/// Leaves the job a tenth of a busy core, so that it still finishes on a saturated machine.
const NICE_INCREMENT: i32 = 10;

/// Dropping a job cancels it. The next job then includes its changes.
pub struct CheckpointJob {
    shared: Arc<Shared>,
    summary: StateSummary,
    base: Arc<Checkpoint>,
    overlays: Vec<Arc<Overlay>>,
    buckets: Vec<FrozenBucket>,
    payment_buckets: Vec<FrozenBucket>,
    holds: HoldTable,
}

impl CheckpointJob {
    pub(crate) fn new(shared: &Arc<Shared>) -> Result<Self, StateError> {
        if shared.has_checkpoint_job.swap(true, Ordering::AcqRel) {
            return Err(StateError::CheckpointInProgress);
        }
        let windows = shared.windows.lock();
        let head = shared.head.read();
        Ok(Self {
            shared: Arc::clone(shared),
            summary: head.summary,
            base: Arc::clone(&head.checkpoint),
            overlays: head.shards.iter().map(|shard| shard.write().freeze_overlay()).collect(),
            buckets: windows.replay.freeze_buckets(),
            payment_buckets: windows.payments.freeze_buckets(),
            holds: head.holds.clone(),
        })
    }

    pub fn get_height(&self) -> Height {
        self.summary.height
    }

    /// Writes, verifies and publishes the checkpoint, then makes it the state's base. Blocks until that is done, or
    /// until `cancel` is set. A `bytes_per_second` of 0 means no limit.
    pub fn write_checkpoint(
        self,
        path: &Path,
        bytes_per_second: u64,
        cancel: &AtomicBool,
    ) -> Result<Arc<Checkpoint>, StateError> {
        // A thread cannot raise its priority again, and one of low priority must not hold the state's locks.
        let checkpoint = thread::scope(|scope| {
            let worker = thread::Builder::new().name("checkpoint".into()).spawn_scoped(scope, || {
                qledger_files::lower_thread_priority(NICE_INCREMENT);
                self.publish_checkpoint(path, bytes_per_second, cancel)
            });
            let worker = worker.map_err(|error| StateError::Thread(error.to_string()))?;
            worker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })?;
        let checkpoint = Arc::new(checkpoint);
        let mut windows = self.shared.windows.lock();
        // The frozen changes equal the new base, so readers see the same values before and after each step. The job
        // holds the last references, so nothing is freed under a lock.
        self.shared.head.write().checkpoint = Arc::clone(&checkpoint);
        let empty = Arc::<Overlay>::default();
        self.shared.head.read().shards.iter().for_each(|shard| shard.write().frozen = Arc::clone(&empty));
        windows.replay.release_segments(&self.buckets);
        windows.payments.release_segments(&self.payment_buckets);
        Ok(checkpoint)
    }

    fn publish_checkpoint(
        &self,
        path: &Path,
        bytes_per_second: u64,
        cancel: &AtomicBool,
    ) -> Result<Checkpoint, StateError> {
        let output = TemporaryFile::create(path)?;
        let mut writer = PacedWriter {
            output: &output,
            buffer: BufWriter::with_capacity(MAX_CHUNK_BYTES / 8, &output.file),
            bytes_per_second,
            cancel,
            unsynced_bytes: 0,
            interval_start: Instant::now(),
        };
        self.write_content(&mut writer)?;
        writer.buffer.flush().map_err(StateError::wrap_io(&output.path))?;
        drop(writer);
        let mut checkpoint = Checkpoint::open(&output.path, &self.summary.state_root, 1)?;
        output.publish_file()?;
        checkpoint.path = path.to_owned();
        Ok(checkpoint)
    }

    fn write_content(&self, writer: &mut PacedWriter) -> Result<(), StateError> {
        let StateSummary { height, account_count, .. } = self.summary;
        let [buckets, payment_buckets] =
            [&self.buckets, &self.payment_buckets].map(|buckets| buckets.iter().map(|bucket| bucket.size).collect());
        let extension = self.summary.auxiliary.map(|auxiliary| LayoutExtension {
            supply: auxiliary.supply,
            payments_after: auxiliary.payments_after,
            payment_buckets,
            slot_count: self.holds.get_slot_count(),
        });
        writer.write_bytes(&Layout { height, account_count, buckets, extension }.encode_header())?;
        let mut base_shards = self.base.read_shards();
        for (index, overlay) in self.overlays.iter().enumerate() {
            let ids = index * SHARD_ACCOUNTS..(account_count as usize).min((index + 1) * SHARD_ACCOUNTS);
            let mut accounts = base_shards.next().transpose()?.unwrap_or_default();
            accounts.resize(ids.len(), Account::new_zeroed());
            overlay.list_accounts().for_each(|(offset, account)| accounts[offset] = *account);
            writer.write_bytes(accounts.as_bytes())?;
        }
        for (kind, buckets) in [(WindowKind::Replay, &self.buckets), (WindowKind::Payments, &self.payment_buckets)] {
            for bucket in buckets {
                writer.write_bytes(&bucket.size.encode_header())?;
                writer.write_bytes(self.base.read_hashes(kind, bucket.size.expiry)?.as_bytes())?;
                bucket.segments.iter().try_for_each(|segment| writer.write_bytes(segment.as_bytes()))?;
            }
        }
        self.holds.list_slots().try_for_each(|hold| writer.write_bytes(hold.as_bytes()))
    }
}

impl Drop for CheckpointJob {
    fn drop(&mut self) {
        self.shared.has_checkpoint_job.store(false, Ordering::Release);
    }
}

struct PacedWriter<'a> {
    output: &'a TemporaryFile,
    buffer: BufWriter<&'a std::fs::File>,
    bytes_per_second: u64,
    cancel: &'a AtomicBool,
    unsynced_bytes: usize,
    interval_start: Instant,
}

impl PacedWriter<'_> {
    fn write_bytes(&mut self, bytes: &[u8]) -> Result<(), StateError> {
        for slice in bytes.chunks(MAX_CHUNK_BYTES) {
            if self.cancel.load(Ordering::Relaxed) {
                return Err(StateError::Cancelled);
            }
            self.buffer.write_all(slice).map_err(StateError::wrap_io(&self.output.path))?;
            self.unsynced_bytes += slice.len();
            if self.unsynced_bytes >= SYNC_INTERVAL_BYTES {
                let result = self.buffer.flush().and_then(|()| self.output.file.sync_data());
                result.map_err(StateError::wrap_io(&self.output.path))?;
                if self.bytes_per_second > 0 {
                    let interval = Duration::from_secs_f64(self.unsynced_bytes as f64 / self.bytes_per_second as f64);
                    thread::sleep(interval.saturating_sub(self.interval_start.elapsed()));
                }
                (self.unsynced_bytes, self.interval_start) = (0, Instant::now());
            }
        }
        Ok(())
    }
}
