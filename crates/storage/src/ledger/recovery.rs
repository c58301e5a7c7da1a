//! Opening a ledger: load the newest usable checkpoint, replay the blocks after it, and start the threads.

use std::ops::ControlFlow;
use std::path::Path;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};
use qledger_state::{CertifiedState, Checkpoint};
use qledger_types::{CertifiedHeader, ChainVerifier, FinalizedBlock, Height, MembershipTransition};
use rayon::prelude::*;
use tokio::sync::watch;

use super::checkpointer::Checkpointer;
use super::commit::{Committer, MAX_QUEUED_COMMITS};
use super::lookup::compute_lifetime;
use super::payment_keys::SCAN_CACHE_BYTES;
use super::{Ledger, LedgerOptions, Shared, Snapshot, Stores};
use crate::batch_log::BatchLog;
use crate::block_log::BlockLog;
use crate::cache::ByteCache;
use crate::checkpoints::{CheckpointStore, Head, MAX_IDLE_INTERVALS};
use crate::directory::{BATCH_DIRECTORY, CHECKPOINT_DIRECTORY, INDEX_DIRECTORY, PRUNED_PAYMENT_DIRECTORY};
use crate::error::{Result, StorageError};
use crate::index::posting::{build_expiry_range, decode_id_key};
use crate::index::{Index, LARGE_MERGE_SPANS, Query, UnexpiredIds};
use crate::manifest::{Manifest, list_lane_sequences};
use crate::membership_log::MembershipLog;
use crate::monitor::{Monitor, join_scoped};

/// Blocks that are decoded ahead of the one being applied.
const REPLAY_QUEUE_LENGTH: usize = 2;
/// After damage, a state sync is faster than replaying more than this many periods between idle checkpoints.
const MAX_REPLAYED_PERIODS: u64 = 16;
/// Nothing else runs while a state opens, so a large one uses every core.
const ACCOUNTS_PER_LOADER: u64 = 2_000_000;

type ThreadTask = Box<dyn FnOnce(&Shared) -> Result<()> + Send>;

struct Recovered {
    head: Arc<Head>,
    state: Arc<CertifiedState>,
    checkpointer: Checkpointer,
    unexpired_ids: UnexpiredIds,
}

impl Stores {
    fn open(options: LedgerOptions) -> Result<Self> {
        options.settings.validate_values()?;
        let (path, chain_id) = (options.directory.get_path(), options.genesis.compute_chain_id());
        if chain_id != options.directory.get_chain_id() {
            let reason = format!("its chain id is {}, expected {chain_id}", options.directory.get_chain_id());
            return Err(StorageError::Format { path: path.into(), reason });
        }
        let monitor = Monitor::new(Arc::clone(&options.on_event), Arc::clone(&options.directory.counters));
        Ok(Self {
            blocks: BlockLog::open(path, chain_id, true, Arc::clone(&monitor))?,
            memberships: MembershipLog::open(path, &options.genesis, Arc::clone(&monitor))?,
            checkpoints: CheckpointStore::open(path.join(CHECKPOINT_DIRECTORY), Arc::clone(&monitor))?,
            index: Index::open(path.join(INDEX_DIRECTORY), Arc::clone(&monitor))?,
            pruned_payments: Index::open_durable(path.join(PRUNED_PAYMENT_DIRECTORY), Arc::clone(&monitor))?,
            archive: Default::default(),
            options,
            monitor,
        })
    }

    /// Makes the snapshot durable, and returns its head.
    fn import_snapshot(&self, snapshot: Snapshot) -> Result<Arc<Head>> {
        let head = Head { tip: Arc::new(snapshot.tip), certified: snapshot.certified };
        self.memberships.append_transitions(&snapshot.transitions)?;
        self.checkpoints.import_file(&snapshot.path, &head)?;
        // A later checkpoint exists only if it is damaged.
        let later_heights = self.checkpoints.list_heights().into_iter().filter(|height| *height > head.tip.height);
        later_heights.for_each(|height| self.checkpoints.withdraw_checkpoint(height));
        Ok(Arc::new(head))
    }

    /// Stores the evidence and the membership transition of a block that has any.
    pub(super) fn record_operations(&self, finalized: &FinalizedBlock, head: &Head) -> Result<()> {
        let membership = &head.tip.registry.membership;
        if let Some(certified) = head.certified.as_ref().filter(|_| finalized.block.body.changes_membership()) {
            self.memberships.append_evidence(&finalized.block)?;
            let transition = MembershipTransition { certified: certified.clone(), membership: (**membership).clone() };
            self.memberships.append_transitions(&[transition])?;
        }
        Ok(())
    }

    /// Withdraws each damaged checkpoint that it tries.
    fn recover_newest_checkpoint(&self, min_height: Height) -> Result<Option<Recovered>> {
        while let Some(&height) = self.checkpoints.list_heights().first().filter(|height| **height >= min_height) {
            let recovered = match self.checkpoints.read_head(height)? {
                Some(head) => self.recover_from_checkpoint(height, Arc::new(head)),
                None => Err(StorageError::Damaged { path: self.checkpoints.locate_checkpoint(height)?, offset: 0 }),
            };
            match self.monitor.filter_damage(recovered)? {
                Some(recovered) => return Ok(Some(recovered)),
                None => self.checkpoints.withdraw_checkpoint(height),
            }
        }
        Ok(None)
    }

    /// Returns a state at or above the newest checkpoint, starting at most `max_replayed_periods` before it.
    fn recover_state(&self, max_replayed_periods: u64) -> Result<Option<Recovered>> {
        let period = self.options.settings.checkpoint_interval.saturating_mul(MAX_IDLE_INTERVALS);
        let newest_height = self.checkpoints.list_heights().first().copied().unwrap_or(0);
        let last_missing_height =
            self.blocks.get_coverage().stored.gaps(&(1..newest_height + 1)).last().map_or(0, |gap| gap.end - 1);
        let min_height =
            newest_height.saturating_sub(period.saturating_mul(max_replayed_periods)).max(last_missing_height);
        let recovered = match self.recover_newest_checkpoint(min_height)? {
            None if min_height == 0 => self.recover_from_genesis()?,
            recovered => recovered,
        };
        // A damaged block ends the replay early.
        Ok(recovered.filter(|recovered| recovered.head.tip.height >= newest_height))
    }

    /// Deletes the index runs above both the head and the newest intact block. No header shows which history they are of.
    fn remove_unlinked_runs(&self, head_height: Height) -> Result<()> {
        let mut above_head = self.blocks.get_coverage().stored;
        above_head.remove(0..head_height + 1);
        let mut heights = above_head.into_iter().flatten().rev();
        let newest = heights.find_map(|height| self.blocks.read_block(height).transpose()).transpose()?;
        let last_height = newest.map_or(head_height, |finalized| finalized.block.header.height);
        [&self.index, &self.pruned_payments].into_iter().try_for_each(|index| index.remove_runs_above(last_height))
    }

    fn import_genesis(&self, path: &Path) -> Result<()> {
        self.checkpoints.import_copy(path, &Head { tip: Arc::new(self.options.genesis.build_tip()), certified: None })
    }

    fn recover_from_genesis(&self) -> Result<Option<Recovered>> {
        let Some(path) = &self.options.genesis_checkpoint else { return Ok(None) };
        // An unverified file must not replace a copy that damaged checkpoints refer to.
        let is_first_copy = matches!(self.checkpoints.locate_checkpoint(0)?.try_exists(), Ok(false));
        if !matches!(path.try_exists(), Ok(false)) && (is_first_copy || self.has_genesis_state(path)) {
            self.import_genesis(path)?;
        }
        let recovered = self.recover_newest_checkpoint(0)?;
        if recovered.is_none() {
            let (path, state_root) = (path.display(), self.options.genesis.state_root);
            tracing::error!("genesis checkpoint {path} does not hold the genesis state root {state_root}");
        }
        Ok(recovered)
    }

    fn has_genesis_state(&self, path: &Path) -> bool {
        Checkpoint::open(path, &self.options.genesis.state_root, self.options.settings.state_thread_count).is_ok()
    }

    /// Returns whether it replaced a damaged copy of the genesis file that a withdrawn checkpoint refers to.
    fn repair_genesis_copy(&self) -> Result<bool> {
        let Some(path) = &self.options.genesis_checkpoint else { return Ok(false) };
        let copy_path = self.checkpoints.locate_checkpoint(0)?;
        let is_repairable = self.checkpoints.is_file_withdrawn(&copy_path)
            && !self.has_genesis_state(&copy_path)
            && self.has_genesis_state(path);
        if is_repairable {
            tracing::warn!(path = %copy_path.display(), "replacing a damaged copy of the genesis checkpoint");
            self.import_genesis(path)?;
        }
        Ok(is_repairable)
    }

    fn open_state(&self, path: &Path, head: &Head) -> Result<Arc<CertifiedState>> {
        let (thread_count, state_root) = (self.options.settings.state_thread_count, &head.tip.result.state_root);
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let useful_count = (self.options.genesis.account_count / ACCOUNTS_PER_LOADER) as usize;
        let loader_count = useful_count.min(core_count).max(thread_count);
        let open_files = || CertifiedState::open_with_loaders(path, state_root, thread_count, loader_count);
        let mut opened = open_files();
        if opened.is_err() && self.checkpoints.repair.repair_checkpoint(path)? {
            opened = open_files();
        }
        match opened.inspect(|state| self.checkpoints.repair.attach_checkpoint(&state.get_checkpoint())) {
            Err(error) if error.is_damage() || matches!(path.try_exists(), Ok(false)) => {
                tracing::warn!(%error, "a checkpoint failed verification; keeping its files until a state has opened");
                Err(StorageError::Damaged { path: path.into(), offset: 0 })
            }
            result => Ok(Arc::new(result?)),
        }
    }

    fn recover_from_checkpoint(&self, checkpoint_height: Height, checkpoint_head: Arc<Head>) -> Result<Recovered> {
        let (unexpired_ids, path) = (UnexpiredIds::default(), self.checkpoints.locate_checkpoint(checkpoint_height)?);
        let mut checkpointer = Checkpointer::new(self.options.settings.checkpoint_interval);
        let longest_lifetime = self.memberships.get_longest_lifetime(checkpoint_head.tip.registry.membership.epoch);
        let (head, state) = std::thread::scope(|scope| {
            let (sender, receiver) = crossbeam_channel::bounded(REPLAY_QUEUE_LENGTH);
            let unexpired_ids = &unexpired_ids;
            let loader = scope.spawn(move || {
                self.load_unexpired_ids(unexpired_ids, longest_lifetime, checkpoint_height)?;
                for height in checkpoint_height + 1.. {
                    let Some(finalized) = self.blocks.read_block(height)? else { break };
                    unexpired_ids.insert_block(height, finalized.outputs.get_receipts(), height);
                    if sender.send(finalized).is_err() {
                        break;
                    }
                }
                Result::Ok(())
            });
            let (state, mut head) = (self.open_state(&path, &checkpoint_head)?, Arc::clone(&checkpoint_head));
            tracing::info!(height = checkpoint_height, "verified the checkpoint");
            let (key, membership) = (self.options.settings.node_key, &head.tip.registry.membership);
            if key.and_then(|key| membership.get_active(membership.find_by_key(&key)?)).is_some() {
                state.get_checkpoint().preload_import();
            }
            // The loader sends its first block, or ends, once it has found any damaged block below the checkpoint.
            let mut receiver = receiver.into_iter().peekable();
            receiver.peek();
            self.load_window_buckets(unexpired_ids, longest_lifetime, &state.get_checkpoint())?;
            self.checkpoints.publish_checkpoint(state.get_checkpoint(), checkpoint_head);
            for finalized in receiver {
                head = Arc::new(self.replay_block(&state, &head, &finalized)?);
                checkpointer.record_replay(&self.checkpoints, &state, &head, finalized.outputs.get_receipts().len())?;
            }
            join_scoped(loader).map(|()| (head, state))
        })?;
        unexpired_ids.evict_expired(head.tip.height);
        Ok(Recovered { head, state, checkpointer, unexpired_ids })
    }

    /// Recomputes the registry, so that no block has to store it, and completes what a crash interrupted.
    fn replay_block(&self, state: &CertifiedState, parent: &Head, finalized: &FinalizedBlock) -> Result<Head> {
        let FinalizedBlock { block, certificate, outputs, .. } = finalized;
        let (height, result) = (block.header.height, certificate.value.result);
        let verifier = ChainVerifier(self.options.directory.get_chain_id());
        let registry = qledger_registry::check_block(&parent.tip, &verifier, block).map_err(|error| {
            StorageError::State(format!("stored block {height} does not extend its parent: {error}"))
        })?;
        state.apply_outputs(height, outputs, &result.state_root)?;
        let head = Head {
            tip: Arc::new(qledger_registry::build_tip(&block.header, result, registry)),
            certified: Some(CertifiedHeader { header: block.header.clone(), certificate: certificate.clone() }),
        };
        self.record_operations(finalized, &head)?;
        if self.blocks.read_manifest(height)?.is_none() {
            self.blocks.append_records(
                height,
                None,
                Some(&Manifest::new(&block.body, list_lane_sequences(&parent.tip), None)),
            )?;
        }
        Ok(head)
    }

    /// Loads the ids that stored blocks up to `height` executed and that expire after it.
    fn load_unexpired_ids(&self, unexpired_ids: &UnexpiredIds, longest_lifetime: u64, height: Height) -> Result<()> {
        let query = Query {
            postings: build_expiry_range(height + 1),
            heights: height.saturating_sub(longest_lifetime)..height + 1,
        };
        let (mut tables, queries) = (unexpired_ids.tables.write(), [query]);
        // Each repetition has one damaged run or block less. Ids that it inserts again are harmless.
        loop {
            let heights = &self.blocks.get_coverage().stored & &[queries[0].heights.clone()].into();
            let search =
                self.index.visit_postings(&self.blocks, &heights, &queries, u64::MAX, |_, posting, position| {
                    let (expiry, hash_prefix) = decode_id_key(posting);
                    tables.insert_id(expiry, hash_prefix, position);
                    ControlFlow::Continue(())
                });
            if search?.is_some() {
                return Ok(());
            }
        }
    }

    /// Loads each replay window bucket of `checkpoint` that may contain ids executed by a block that is not stored.
    fn load_window_buckets(
        &self,
        unexpired_ids: &UnexpiredIds,
        longest_lifetime: u64,
        checkpoint: &Checkpoint,
    ) -> Result<()> {
        let stored = self.blocks.get_coverage().stored;
        checkpoint.get_manifest().layout.buckets.par_iter().try_for_each(|bucket| {
            let heights = compute_lifetime(bucket.expiry, longest_lifetime).start..checkpoint.get_height() + 1;
            if stored.gaps(&heights).next().is_some() {
                unexpired_ids.insert_bucket(bucket.expiry, &checkpoint.read_bucket(bucket.expiry)?);
            }
            Ok(())
        })
    }

    /// The first batch segment that can hold a batch beyond `tip_height`.
    fn find_first_batch_segment(&self, tip_height: Height) -> Result<u64> {
        let stored = self.blocks.get_coverage().stored;
        for height in stored.iter().rev().flat_map(|heights| (heights.start..heights.end.min(tip_height + 1)).rev()) {
            if let Some(segment) = self.blocks.read_manifest(height)?.and_then(|manifest| manifest.first_segment) {
                return Ok(segment);
            }
        }
        Ok(0)
    }
}

impl Ledger {
    /// Returns `None` if there is neither a usable checkpoint nor a genesis checkpoint: the node needs a state sync
    /// and then [`Self::open_snapshot`]. A damaged block ends the replay, and the node fetches it again.
    pub fn open(options: LedgerOptions) -> Result<Option<Arc<Self>>> {
        Self::open_with_replay_limit(options, MAX_REPLAYED_PERIODS)
    }

    /// Like [`Self::open`], but replays a log of any length after damage. For when no peer supplies a state.
    pub fn open_with_full_replay(options: LedgerOptions) -> Result<Option<Arc<Self>>> {
        Self::open_with_replay_limit(options, u64::MAX)
    }

    fn open_with_replay_limit(options: LedgerOptions, max_replayed_periods: u64) -> Result<Option<Arc<Self>>> {
        let mut stores = Stores::open(options)?;
        let mut recovered = stores.recover_state(max_replayed_periods)?;
        if recovered.is_none() && stores.repair_genesis_copy()? {
            let directory = stores.options.directory.get_path().join(CHECKPOINT_DIRECTORY);
            stores.checkpoints = CheckpointStore::open(directory, Arc::clone(&stores.monitor))?;
            recovered = stores.recover_state(max_replayed_periods)?;
        }
        stores.remove_unlinked_runs(recovered.as_ref().map_or(0, |recovered| recovered.head.tip.height))?;
        recovered.map(|recovered| Self::start_threads(stores, recovered)).transpose()
    }

    /// Opens the ledger at the result of a state sync. Stored history is kept.
    pub fn open_snapshot(options: LedgerOptions, snapshot: Snapshot) -> Result<Arc<Self>> {
        let stores = Stores::open(options)?;
        let head = stores.import_snapshot(snapshot)?;
        let recovered = stores.recover_from_checkpoint(head.tip.height, Arc::clone(&head));
        if let Err(StorageError::Damaged { .. } | StorageError::StateDamaged(_)) = recovered {
            // Peers hold this state, and keeping it would prevent the older local one from opening.
            stores.checkpoints.remove_files(head.tip.height)?;
        }
        Self::start_threads(stores, recovered?)
    }

    /// Whether opening the ledger again would advance it: the gap that ended its replay is filled, and the next block is
    /// intact. May read the disk.
    pub fn can_resume_replay(&self) -> Result<bool> {
        let height = self.get_height() + 1;
        Ok(self.shared.initial_heights.contains(&height) && self.shared.stores.blocks.read_block(height)?.is_some())
    }

    /// The header of a stored block, also above the head. Reads the disk.
    pub fn read_stored_header(&self, height: Height) -> Result<Option<CertifiedHeader>> {
        let Some(summary) = self.shared.stores.blocks.read_summary(height)? else { return Ok(None) };
        Ok(Some(CertifiedHeader { header: summary.block.header.clone(), certificate: summary.certificate }))
    }

    fn start_threads(stores: Stores, recovered: Recovered) -> Result<Arc<Self>> {
        let Recovered { head, state, checkpointer, unexpired_ids } = recovered;
        stores.checkpoints.remove_unlisted_files()?;
        stores.update_copy_policy(head.tip.height);
        let (tip, monitor, options) = (&head.tip, Arc::clone(&stores.monitor), &stores.options);
        let (directory, first_segment) =
            (options.directory.get_path().join(BATCH_DIRECTORY), stores.find_first_batch_segment(tip.height)?);
        let (maintenance_trigger, maintenance_triggers) = crossbeam_channel::bounded(1);
        let (merge_senders, merge_receivers): (_, Vec<_>) =
            LARGE_MERGE_SPANS.iter().map(|_| crossbeam_channel::bounded(1)).unzip();
        let (scrub_stop, scrub_stop_requests) = crossbeam_channel::bounded(1);
        let (tasks, queued_tasks) = crossbeam_channel::bounded(MAX_QUEUED_COMMITS);
        let shared = Arc::new(Shared {
            batches: BatchLog::open(directory, first_segment, tip, &options.settings, Arc::clone(&monitor))?,
            cache: Mutex::new(ByteCache::new(options.settings.block_cache_bytes)),
            height: watch::Sender::new(tip.height),
            retention_floor: stores.compute_retention_floor(tip.height).into(),
            initial_heights: stores.blocks.get_coverage().stored,
            head: Mutex::new(head),
            state,
            is_state_damaged: false.into(),
            head_changed: Condvar::new(),
            horizon: Default::default(),
            payment_gap_time: Default::default(),
            key_scans: Mutex::new(ByteCache::new(SCAN_CACHE_BYTES)),
            manifest_lock: Mutex::new(()),
            insertion_lock: Mutex::new(()),
            archived_values: Mutex::default(),
            parent_searches: Mutex::default(),
            required: super::RequiredHistory::open(&stores)?,
            maintenance_trigger,
            unexpired_ids,
            stores,
        });
        // The newest runs were in memory, and admission would read each of their blocks.
        shared.index_newest_blocks()?;
        shared.trigger_maintenance();
        let committer = Committer::new(Arc::clone(&shared), checkpointer)?;
        let ledger = Self { shared: Arc::clone(&shared), tasks, scrub_stop, threads: Mutex::default(), view: None };
        let spawn_thread = |name, task: ThreadTask| {
            let shared = Arc::clone(&shared);
            monitor.spawn_thread(name, move || task(&shared)).map(|handle| ledger.threads.lock().push(handle))
        };
        spawn_thread("ledger-commit", Box::new(|_| committer.run_tasks(queued_tasks)))?;
        spawn_thread("ledger-batches", Box::new(|shared| shared.batches.run_writer()))?;
        spawn_thread("ledger-index", Box::new(|shared| shared.run_maintenance(maintenance_triggers, merge_senders)))?;
        for (span, triggers) in LARGE_MERGE_SPANS.into_iter().zip(merge_receivers) {
            spawn_thread("ledger-merge", Box::new(move |shared| shared.run_large_merges(span, triggers)))?;
        }
        spawn_thread("ledger-scrub", Box::new(|shared| shared.run_scrub(scrub_stop_requests)))?;
        Ok(Arc::new(ledger))
    }
}
