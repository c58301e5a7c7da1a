//! The commit thread: the only writer of the certified state and of the published height.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use qledger_state::{BlockInput, StateError, Witness};
use qledger_types::{Batch, BlockSettings, CertifiedHeader, ChainTip, FinalizedBlock, Hash, Height, Outputs};

use super::checkpointer::Checkpointer;
use super::{Ledger, Shared};
use crate::block_record::OutputEncoder;
use crate::block_times::{BlockTimes, Window};
use crate::checkpoints::Head;
use crate::error::{Result, StorageError};
use crate::manifest::{Manifest, SEQUENCE_INTERVAL_HEIGHTS, list_lane_sequences};
use crate::monitor::StorageEvent;

pub const MAX_QUEUED_COMMITS: usize = 8;

/// How often a caller that waits for the commit thread checks that the thread still runs.
const FAILURE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A block that the primary executor has executed, and that is not final yet.
#[derive(Clone)]
pub struct CandidateBlock {
    pub height: Height,
    pub time_ms: u64,
    pub settings: Option<BlockSettings>,
    pub batches: Vec<Arc<Batch>>,
    pub outputs: Arc<Outputs>,
    pub state_root: Hash,
    /// The one that the executor was given.
    pub witness: Option<Arc<Witness>>,
}

/// `None` if the height is already final or the state is damaged. The error says why the outputs are wrong.
pub type Verdict = Option<std::result::Result<(), String>>;

pub enum Task {
    Prepare(CandidateBlock, Sender<Result<Verdict>>),
    Commit(Arc<FinalizedBlock>, Arc<ChainTip>),
    Stop,
}

impl Ledger {
    /// Checks the root and the invariants of `candidate`, and keeps the state's update for its commit. The parent's
    /// commit must be queued. Blocks until the check has ended.
    pub fn prepare_commit(&self, candidate: CandidateBlock) -> Result<Verdict> {
        let (monitor, (sender, receiver)) = (&self.shared.stores.monitor, crossbeam_channel::bounded(1));
        self.tasks.send(Task::Prepare(candidate, sender)).map_err(|_| monitor.build_stop_error())?;
        loop {
            match receiver.recv_timeout(FAILURE_POLL_INTERVAL) {
                Ok(verdict) => return verdict,
                Err(RecvTimeoutError::Timeout) => drop(monitor.begin_write()?),
                Err(RecvTimeoutError::Disconnected) => return Err(monitor.build_stop_error()),
            }
        }
    }

    /// Blocks until the queued commit of `height` is durable. Fails if damage to the state has discarded it.
    pub fn wait_until_committed(&self, height: Height) -> Result<()> {
        let mut head = self.shared.head.lock();
        while head.tip.height < height {
            self.shared.stores.monitor.check_failure()?;
            if self.is_state_damaged() {
                return Err(StorageError::StateDamaged(format!("block {height} was not applied")));
            }
            self.shared.head_changed.wait_for(&mut head, FAILURE_POLL_INTERVAL);
        }
        Ok(())
    }

    /// Queues the next block, and blocks only while the queue is full. [`StorageEvent::Committed`] follows.
    pub fn queue_commit(&self, finalized: Arc<FinalizedBlock>, tip: Arc<ChainTip>) -> Result<()> {
        let monitor = &self.shared.stores.monitor;
        monitor.check_failure()?;
        self.tasks.send(Task::Commit(finalized, tip)).map_err(|_| monitor.build_stop_error())
    }
}

impl Shared {
    /// Syncs the manifest's batches first, so that a durable manifest never names a lost batch.
    pub(super) fn append_manifest(
        &self,
        height: u64,
        block: Option<(&FinalizedBlock, &[u8])>,
        manifest: &Manifest,
    ) -> Result<()> {
        if let Some(last_location) = manifest.list_located().map(|(_, location)| *location).max() {
            self.batches.sync_through(last_location)?;
        }
        self.stores.blocks.append_records(height, block, Some(manifest))
    }

    fn store_block(
        &self,
        finalized: &FinalizedBlock,
        parent: &ChainTip,
        head: &Head,
        encoder: &mut OutputEncoder,
    ) -> Result<Manifest> {
        self.stores.record_operations(finalized, head)?;
        self.stores.ancestors.append_tip(&head.tip)?;
        let first_segment = Some(self.batches.get_first_unfinalized_segment());
        let mut manifest = Manifest::new(&finalized.block.body, list_lane_sequences(parent), first_segment);
        manifest.extend_chains(|hash| self.batches.locate_batch(hash));
        if !parent.height.is_multiple_of(SEQUENCE_INTERVAL_HEIGHTS) && self.stores.blocks.has_manifest(parent.height) {
            manifest.lane_sequences.clear();
        }
        let (chain_id, located) = (self.stores.options.directory.get_chain_id(), manifest.list_located().copied());
        let encoded_outputs =
            encoder.encode_outputs(&chain_id, &finalized.outputs, located.collect(), &self.batches)?;
        self.append_manifest(head.tip.height, Some((finalized, encoded_outputs)), &manifest)?;
        Ok(manifest)
    }

    /// Encodes the outputs while the block is checked and voted on. After an error, the commit tries again.
    fn encode_candidate(&self, candidate: &CandidateBlock, encoder: &mut OutputEncoder) {
        let hashes = candidate.batches.iter().map(|batch| batch.compute_hash());
        let located = hashes.filter_map(|hash| Some((hash, self.batches.locate_batch(&hash)?.0))).collect();
        let chain_id = self.stores.options.directory.get_chain_id();
        _ = encoder.encode_outputs(&chain_id, &candidate.outputs, located, &self.batches);
    }

    /// Returns any other `error`, which is fatal.
    pub(super) fn record_state_damage(&self, error: StorageError) -> Result<()> {
        let StorageError::StateDamaged(_) = error else { return Err(error) };
        self.stores.monitor.report_damage(&error);
        self.is_state_damaged.store(true, Ordering::Relaxed);
        Ok(())
    }

    fn publish_head(&self, head: Arc<Head>, window: Option<Window>) {
        let height = head.tip.height;
        let mut current = self.head.lock();
        let _previous = std::mem::replace(&mut *current, head);
        // Under the lock, so that the head, the window and the height never disagree.
        *self.window.lock() = window;
        self.height.send_replace(height);
        drop(current);
        self.head_changed.notify_all();
        window.inspect(|window| self.open_orders.remove_buckets(window.get_first_second()));
        self.trigger_maintenance();
    }
}

fn wait_for_encoder(encoding: Option<Receiver<OutputEncoder>>) -> OutputEncoder {
    encoding.and_then(|receiver| receiver.recv().ok()).unwrap_or_default()
}

pub struct Committer {
    shared: Arc<Shared>,
    /// They update the index of the window and the state, and encode the outputs, beside the commit thread.
    helpers: rayon::ThreadPool,
    /// Yields the encoder of the latest candidate once it has ended. Only the block's write waits for it.
    encoding: Option<Receiver<OutputEncoder>>,
    checkpointer: Checkpointer,
}

impl Committer {
    pub fn new(shared: Arc<Shared>, checkpointer: Checkpointer) -> Result<Self> {
        let builder = rayon::ThreadPoolBuilder::new().num_threads(3).thread_name(|_| "ledger-apply".into());
        let helpers = builder.build().map_err(|error| StateError::Thread(error.to_string()))?;
        Ok(Self { shared, helpers, encoding: None, checkpointer })
    }

    pub fn run_tasks(mut self, tasks: Receiver<Task>) -> Result<()> {
        if let Err(error) = self.process_tasks(&tasks) {
            self.shared.stores.monitor.report_failure(error);
        }
        // Releases readers that wait for a height that will not be published.
        drop(self.shared.head.lock());
        self.shared.head_changed.notify_all();
        self.checkpointer.cancel_writer();
        wait_for_encoder(self.encoding.take());
        tasks.try_iter().for_each(drop);
        Ok(())
    }

    fn process_tasks(&mut self, tasks: &Receiver<Task>) -> Result<()> {
        loop {
            match tasks.recv() {
                Ok(Task::Prepare(candidate, reply)) => {
                    self.start_encoding(CandidateBlock { witness: None, ..candidate.clone() });
                    _ = reply.send(self.prepare_block(&candidate));
                }
                Ok(Task::Commit(..)) if self.shared.is_state_damaged.load(Ordering::Relaxed) => {}
                Ok(Task::Commit(finalized, tip)) => {
                    self.commit_block(finalized, tip).or_else(|error| self.shared.record_state_damage(error))?;
                }
                Ok(Task::Stop) | Err(_) => return Ok(()),
            }
        }
    }

    fn start_encoding(&mut self, candidate: CandidateBlock) {
        let (shared, (sender, receiver)) = (Arc::clone(&self.shared), crossbeam_channel::bounded(1));
        let mut encoder = wait_for_encoder(self.encoding.replace(receiver));
        self.helpers.spawn(move || {
            shared.encode_candidate(&candidate, &mut encoder);
            // The ledger's files must be closed when the commit thread ends.
            drop(shared);
            _ = sender.send(encoder);
        });
    }

    fn prepare_block(&self, candidate: &CandidateBlock) -> Result<Verdict> {
        let CandidateBlock { height, time_ms, ref settings, ref outputs, ref state_root, .. } = *candidate;
        if height != self.shared.get_height() + 1 {
            return Ok(None);
        }
        let chain_id = self.shared.stores.options.directory.get_chain_id();
        let batches: Vec<_> = candidate.batches.iter().map(|batch| batch.get_transactions()).collect();
        let block = BlockInput { chain_id, height, time_ms, settings: settings.as_ref(), batches: &batches };
        match self.shared.state.check_with_witness(&block, outputs, state_root, candidate.witness.as_deref()) {
            Ok(()) => Ok(Some(Ok(()))),
            Err(StateError::RootMismatch { actual, .. }) => Ok(Some(Err(format!(
                "the outputs of height {height} lead to state root {actual}, not to {state_root}"
            )))),
            Err(error @ (StateError::Violation { .. } | StateError::InvalidWriteSet { .. })) => {
                Ok(Some(Err(error.to_string())))
            }
            Err(error) => self.shared.record_state_damage(error.into()).map(|()| None),
        }
    }

    fn commit_block(&mut self, finalized: Arc<FinalizedBlock>, tip: Arc<ChainTip>) -> Result<()> {
        let (shared, header, height) = (&*self.shared, finalized.block.header.clone(), tip.height);
        let (parent, state) = (shared.get_head(), &shared.state);
        if header.height != height || header.parent_hash != parent.tip.block_hash {
            let message = format!("block {} does not extend the stored height {}", header.height, parent.tip.height);
            return Err(StorageError::InvalidInput(message));
        }
        // Blocks above a gap were not replayed, so this is the first hash that links them.
        (height..=height + 1).try_for_each(|height| shared.stores.blocks.check_link(height, &header))?;
        let certified = Some(CertifiedHeader { header, certificate: finalized.certificate.clone() });
        let (head, receipts) = (Arc::new(Head { tip, certified }), finalized.outputs.get_receipts());
        let (mut applied, encoding) = (Ok(()), self.encoding.take());
        let manifest = self.helpers.in_place_scope(|scope| {
            let (state_sender, completions) = crossbeam_channel::bounded(2);
            let (index_sender, applied) = (state_sender.clone(), &mut applied);
            let (outputs, state_root) = (&*finalized.outputs, &head.tip.result.state_root);
            scope.spawn(move |_| {
                shared.open_orders.insert_block(height, outputs, 0);
                _ = index_sender.send(());
            });
            scope.spawn(move |_| {
                *applied = state.apply_and_notify(height, outputs, state_root, || _ = state_sender.send(()))
            });
            let manifest = shared.store_block(&finalized, &parent.tip, &head, &mut wait_for_encoder(encoding))?;
            // The state's completion is missing only if `applied` is an error. Its merge continues in the background.
            if completions.iter().take(2).count() == 2 {
                shared.stores.monitor.check_failure()?;
                shared.cache_block(Arc::clone(&finalized));
                shared.publish_head(Arc::clone(&head), BlockTimes::from_block(&finalized).window);
                shared.stores.monitor.emit_event(StorageEvent::Committed { height });
            }
            Ok::<_, StorageError>(manifest)
        })?;
        applied?;
        // Encoding the outputs can find a damaged or unreadable batch after the manifest has located it.
        if manifest.list_located().any(|(hash, _)| shared.batches.locate_readable_batch(hash).is_none()) {
            shared.verify_batches(height)?;
        }
        shared.batches.retire_batches(manifest.list_located().map(|(hash, _)| hash), &head.tip);

        self.checkpointer.record_commit(&self.shared, head, receipts.len())
    }
}
