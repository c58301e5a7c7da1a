//! The commit thread: the only writer of the certified state and of the published height.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;

use crossbeam_channel::{Receiver, Sender};
use qledger_types::{CertifiedHeader, ChainTip, FinalizedBlock};

use super::{Ledger, Published, Shared, Snapshot};
use crate::checkpoints::{Head, Schedule};
use crate::error::{Result, StorageError};
use crate::manifest::{Manifest, list_lane_sequences};
use crate::monitor::{StorageEvent, join_scoped};

pub const MAX_QUEUED_COMMITS: usize = 8;

pub enum Task {
    Commit(Arc<FinalizedBlock>, Arc<ChainTip>),
    Install(Box<Snapshot>, Sender<Result<()>>),
    Stop,
}

impl Ledger {
    /// Queues the next block, and blocks only while the queue is full. [`StorageEvent::Committed`] follows.
    pub fn queue_commit(&self, finalized: Arc<FinalizedBlock>, tip: Arc<ChainTip>) -> Result<()> {
        self.send_task(Task::Commit(finalized, tip))
    }

    /// Moves the ledger forward to the result of a state sync. The heights in between become a gap.
    pub fn install_snapshot(&self, snapshot: Snapshot) -> Result<()> {
        let (sender, receiver) = crossbeam_channel::bounded(1);
        self.send_task(Task::Install(Box::new(snapshot), sender))?;
        receiver.recv().map_err(|_| self.shared.stores.monitor.build_stop_error())?
    }

    fn send_task(&self, task: Task) -> Result<()> {
        let monitor = &self.shared.stores.monitor;
        monitor.check_failure()?;
        self.tasks.send(task).map_err(|_| monitor.build_stop_error())
    }
}

impl Shared {
    /// Syncs the manifest's batches first, so that a durable manifest never names a lost batch.
    pub(super) fn append_manifest(
        &self,
        height: u64,
        block: Option<&FinalizedBlock>,
        manifest: &Manifest,
    ) -> Result<()> {
        if let Some(last_location) = manifest.list_located().map(|(_, location)| *location).max() {
            self.batches.sync_through(last_location)?;
        }
        self.stores.blocks.append_records(height, block, Some(manifest))
    }

    fn store_block(&self, finalized: &FinalizedBlock, parent: &ChainTip, head: &Head) -> Result<Manifest> {
        self.stores.record_operations(finalized, head)?;
        let first_segment = Some(self.batches.get_first_unfinalized_segment());
        let mut manifest = Manifest::new(&finalized.block.body, list_lane_sequences(parent), first_segment);
        manifest.extend_chains(|hash| self.batches.locate_batch(hash));
        self.append_manifest(head.tip.height, Some(finalized), &manifest)?;
        Ok(manifest)
    }

    fn publish_head(&self, published: Published) {
        let height = published.head.tip.height;
        let mut current = self.published.lock();
        let _previous = std::mem::replace(&mut *current, published);
        // Under the lock, so that the head and the height never disagree.
        self.height.send_replace(height);
        drop(current);
        self.published_changed.notify_all();
        self.unexpired_ids.evict_expired(height);
        self.trigger_maintenance();
    }
}

pub struct Committer {
    shared: Arc<Shared>,
    schedule: Schedule,
    is_checkpoint_overdue: bool,
    /// The thread that writes a checkpoint, its cancellation flag, and the checkpoint's height.
    checkpoint_writer: Option<(JoinHandle<()>, Arc<AtomicBool>, u64)>,
}

impl Committer {
    pub fn new(shared: Arc<Shared>, schedule: Schedule, is_checkpoint_overdue: bool) -> Self {
        Self { shared, schedule, is_checkpoint_overdue, checkpoint_writer: None }
    }

    pub fn run_tasks(mut self, tasks: Receiver<Task>) -> Result<()> {
        if let Err(error) = self.process_tasks(&tasks) {
            self.shared.stores.monitor.report_failure(error);
        }
        // Releases readers that wait for a height that will not be published.
        drop(self.shared.published.lock());
        self.shared.published_changed.notify_all();
        self.cancel_checkpoint();
        tasks.try_iter().for_each(drop);
        Ok(())
    }

    fn process_tasks(&mut self, tasks: &Receiver<Task>) -> Result<()> {
        for task in tasks {
            match task {
                Task::Commit(finalized, tip) => self.commit_block(finalized, tip)?,
                Task::Install(snapshot, reply) => {
                    let result = self.install_snapshot(*snapshot);
                    _ = reply.send(self.shared.stores.monitor.escalate_write_error(result));
                }
                Task::Stop => break,
            }
        }
        Ok(())
    }

    fn commit_block(&mut self, finalized: Arc<FinalizedBlock>, tip: Arc<ChainTip>) -> Result<()> {
        let (shared, header, height) = (&*self.shared, finalized.block.header.clone(), tip.height);
        let Published { head: parent, state } = shared.get_published();
        if header.height != height || header.parent_hash != parent.tip.block_hash {
            let message = format!("block {} does not extend the stored height {}", header.height, parent.tip.height);
            return Err(StorageError::InvalidInput(message));
        }
        let certified = Some(CertifiedHeader { header, certificate: finalized.certificate.clone() });
        let (head, receipts) = (Arc::new(Head { tip, certified }), finalized.outputs.get_receipts());
        let manifest = std::thread::scope(|scope| {
            let writer = scope.spawn(|| shared.store_block(&finalized, &parent.tip, &head));
            scope.spawn(|| shared.unexpired_ids.insert_block(height, receipts, height));
            state.apply_outputs(height, &finalized.outputs, &head.tip.result.state_root)?;
            join_scoped(writer)
        })?;
        shared.stores.monitor.check_failure()?;
        shared.cache_block(Arc::clone(&finalized));
        shared.publish_head(Published { head: Arc::clone(&head), state: Arc::clone(&state) });
        shared.stores.monitor.emit_event(StorageEvent::Committed { height });
        shared.batches.retire_batches(manifest.list_located().map(|(hash, _)| hash), &head.tip);

        let is_due = self.schedule.record_block(height, receipts.len(), state.get_summary().account_count);
        // A node that restarts more often than it completes a checkpoint would replay ever more, so it writes one
        // outside the schedule.
        if is_due | std::mem::take(&mut self.is_checkpoint_overdue) {
            self.start_checkpoint(Published { head, state })?;
        }
        Ok(())
    }

    fn start_checkpoint(&mut self, Published { head, state }: Published) -> Result<()> {
        let (height, written_height) = (head.tip.height, self.shared.stores.checkpoints.get_newest_height());
        if self.checkpoint_writer.as_ref().is_some_and(|(_, _, started_height)| *started_height > written_height) {
            tracing::info!(height, "skipping a checkpoint: the previous one is still being written");
            return Ok(());
        }
        // Only joins: the previous writer has published its checkpoint.
        self.cancel_checkpoint();
        let (job, shared, is_cancelled) = (state.begin_checkpoint()?, Arc::clone(&self.shared), Arc::default());
        let cancellation_flag: Arc<AtomicBool> = Arc::clone(&is_cancelled);
        let handle = self.shared.stores.monitor.spawn_thread("ledger-checkpoint", move || {
            let (checkpoints, settings) = (&shared.stores.checkpoints, &shared.stores.options.settings);
            checkpoints.write_head(&head)?;
            let path = checkpoints.build_state_path(head.tip.height);
            match job.write_checkpoint(&path, settings.checkpoint_bytes_per_second, &cancellation_flag) {
                Err(_) if cancellation_flag.load(Ordering::Relaxed) => {}
                result => checkpoints.publish_checkpoint(result?, head),
            }
            shared.trigger_maintenance();
            Ok(())
        })?;
        self.checkpoint_writer = Some((handle, is_cancelled, height));
        Ok(())
    }

    fn cancel_checkpoint(&mut self) {
        if let Some((handle, is_cancelled, _)) = self.checkpoint_writer.take() {
            is_cancelled.store(true, Ordering::Relaxed);
            _ = handle.join();
        }
    }

    fn install_snapshot(&mut self, snapshot: Snapshot) -> Result<()> {
        let (height, current_height) = (snapshot.tip.height, self.shared.get_height());
        if height <= current_height {
            let message = format!("snapshot height {height} is not above the stored height {current_height}");
            return Err(StorageError::InvalidInput(message));
        }
        self.cancel_checkpoint();
        let (shared, stores) = (&self.shared, &self.shared.stores);
        let head = stores.import_snapshot(snapshot)?;
        let state = match stores.open_state(&stores.checkpoints.build_state_path(height), &head) {
            Ok(state) => state,
            Err(error) => return stores.checkpoints.remove_files(height).and(Err(error)),
        };
        // Blocks above a damaged one are stored, but were not replayed.
        if stores.blocks.get_coverage().stored.overlaps(&(current_height + 1..height + 1)) {
            stores.load_unexpired_ids(&shared.unexpired_ids, height)?;
        }
        stores.load_window_buckets(&shared.unexpired_ids, &state.get_checkpoint());
        stores.checkpoints.publish_checkpoint(state.get_checkpoint(), Arc::clone(&head));
        shared.publish_head(Published { head, state });
        (self.schedule, self.is_checkpoint_overdue) =
            (Schedule::new(stores.options.settings.checkpoint_interval), false);
        Ok(())
    }
}
