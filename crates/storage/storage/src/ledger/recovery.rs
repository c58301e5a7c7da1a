//! Opening a ledger: load the newest usable checkpoint, replay the blocks after it, and start the threads.

use std::iter;
use std::ops::{ControlFlow, Range};
use std::path::Path;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};
use qledger_state::{CertifiedState, Checkpoint, Replay, StateSummary};
use qledger_types::{
    CertifiedHeader, ChainVerifier, FinalizedBlock, Height, MAX_CLOCK_SKEW_MS, MembershipTransition, Second,
};
use rangemap::RangeSet;
use rayon::prelude::*;
use tokio::sync::watch;

use super::checkpointer::Checkpointer;
use super::commit::{Committer, MAX_QUEUED_COMMITS};
use super::payment_keys::SCAN_CACHE_BYTES;
use super::{Ledger, LedgerOptions, Shared, Snapshot, Stores};
use crate::ancestor_file::AncestorFile;
use crate::batch_log::BatchLog;
use crate::block_log::{BlockLog, RecordKind};
use crate::block_times::{BlockTimes, Threshold, Window};
use crate::cache::ByteCache;
use crate::checkpoints::{CheckpointStore, Head, MAX_IDLE_INTERVALS};
use crate::directory::{BATCH_DIRECTORY, INDEX_DIRECTORY};
use crate::error::{Result, StorageError};
use crate::index::posting::{Posting, build_orders_range, decode_order_key, split_orders_range};
use crate::index::{Index, LARGE_MERGE_SPANS, MERGE_FACTOR, OpenOrders, Query};
use crate::manifest::{Manifest, list_lane_sequences};
use crate::membership_log::MembershipLog;
use crate::monitor::{Monitor, join_scoped};

/// Blocks that are decoded at once, and that wait for the one being applied. One thread decodes slower than the state applies.
const REPLAY_QUEUE_LENGTH: usize = 4;
/// After damage, a state sync is faster than replaying more than this many periods between idle checkpoints.
const MAX_REPLAYED_PERIODS: u64 = 16;
/// Nothing else runs while a state opens, so a large one uses every core.
const ACCOUNTS_PER_LOADER: u64 = 2_000_000;

type ThreadTask = Box<dyn FnOnce(&Shared) -> Result<()> + Send>;

struct Recovered {
    head: Arc<Head>,
    state: Arc<CertifiedState>,
    checkpointer: Checkpointer,
    open_orders: OpenOrders,
}

fn read_window(summary: &StateSummary) -> Option<Window> {
    let auxiliary = summary.auxiliary?;
    Some(Window { floor_ms: auxiliary.get_floor_ms()?, seal_cursor: auxiliary.get_seal_cursor()? })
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
            ancestors: AncestorFile::open(path)?,
            memberships: MembershipLog::open(path, &options.genesis, Arc::clone(&monitor))?,
            checkpoints: CheckpointStore::open(&options.directory, Arc::clone(&monitor))?,
            index: Index::open(path.join(INDEX_DIRECTORY), Arc::clone(&monitor))?,
            height_search: Default::default(),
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
        self.index.remove_runs_above(last_height)
    }

    /// Whether the operator gave the genesis file to the node, by putting it in the download directory.
    fn is_movable(&self, path: &Path) -> bool {
        let directory = path.parent().and_then(|directory| directory.canonicalize().ok());
        directory.is_some() && directory == self.options.directory.get_download_directory().canonicalize().ok()
    }

    fn import_genesis(&self, path: &Path) -> Result<()> {
        let head = Head { tip: Arc::new(self.options.genesis.build_tip()), certified: None };
        match self.is_movable(path) {
            true => self.checkpoints.import_file(path, &head),
            false => self.checkpoints.import_copy(path, &head),
        }
    }

    fn recover_from_genesis(&self) -> Result<Option<Recovered>> {
        let Some(path) = &self.options.genesis_checkpoint else { return Ok(None) };
        // An unverified file must not be consumed, or replace a copy that damaged checkpoints refer to.
        let is_first_copy = !self.is_movable(path) && !self.checkpoints.has_files(0)?;
        // A consumed file no longer exists, which is no error.
        let is_present = !matches!(path.try_exists(), Ok(false));
        if is_present && (is_first_copy || self.has_genesis_state(path)) {
            self.import_genesis(path)?;
        }
        let recovered = self.recover_newest_checkpoint(0)?;
        if recovered.is_none() && is_present {
            let (path, state_root) = (path.display(), self.options.genesis.state_root);
            tracing::error!("genesis checkpoint {path} does not hold the genesis state root {state_root}");
        }
        Ok(recovered)
    }

    fn has_genesis_state(&self, path: &Path) -> bool {
        Checkpoint::open(path, &self.options.genesis.state_root, self.count_loaders()).is_ok()
    }

    fn count_loaders(&self) -> usize {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let useful_count = (self.options.genesis.account_count / ACCOUNTS_PER_LOADER) as usize;
        useful_count.min(core_count).max(self.options.settings.state_thread_count)
    }

    /// Returns whether it replaced a damaged copy of the genesis file that a withdrawn checkpoint refers to.
    fn repair_genesis_copy(&self) -> Result<bool> {
        let Some(path) = &self.options.genesis_checkpoint else { return Ok(false) };
        let copy_path = self.checkpoints.locate_checkpoint(0)?;
        let is_repairable = self.checkpoints.has_withdrawn_files(0)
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
        let open_files = || CertifiedState::open_with_loaders(path, state_root, thread_count, self.count_loaders());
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
        let (open_orders, path) = (OpenOrders::default(), self.checkpoints.locate_checkpoint(checkpoint_height)?);
        let mut checkpointer = Checkpointer::new(self.options.settings.checkpoint_interval, &checkpoint_head);
        let (head, state) = std::thread::scope(|scope| {
            let (sender, receiver) = crossbeam_channel::bounded(REPLAY_QUEUE_LENGTH);
            let open_orders = &open_orders;
            let loader = scope.spawn(move || {
                self.load_open_orders(open_orders, checkpoint_height)?;
                for finalized in self.read_blocks_from(checkpoint_height + 1) {
                    let finalized = finalized?;
                    let height = finalized.block.header.height;
                    open_orders.insert_block(height, &finalized.outputs, 0);
                    // A long replay must not keep every bucket.
                    let window = BlockTimes::from_block(&finalized).window;
                    window.inspect(|window| open_orders.remove_buckets(window.get_first_second()));
                    if sender.send(finalized).is_err() {
                        break;
                    }
                }
                Result::Ok(())
            });
            let (state, mut head) = (self.open_state(&path, &checkpoint_head)?, Arc::clone(&checkpoint_head));
            tracing::info!(height = checkpoint_height, "verified the checkpoint");
            // The loader sends its first block, or ends, once it has found any damaged block below the checkpoint.
            let mut receiver = receiver.into_iter().peekable();
            receiver.peek();
            self.load_window_buckets(open_orders, &state.get_checkpoint())?;
            self.ancestors.insert_tip(&head.tip)?;
            self.checkpoints.publish_checkpoint(state.get_checkpoint(), checkpoint_head);
            let mut replay = Replay::new(&state);
            for finalized in receiver {
                head = Arc::new(self.replay_block(&mut replay, &head, &finalized)?);
                let receipt_count = finalized.outputs.get_receipts().len();
                checkpointer.record_replay(&self.checkpoints, &mut replay, &head, receipt_count)?;
            }
            replay.verify_state(&head.tip.result.state_root)?;
            join_scoped(loader).map(|()| (head, state))
        })?;
        read_window(&state.get_summary()).inspect(|window| open_orders.remove_buckets(window.get_first_second()));
        Ok(Recovered { head, state, checkpointer, open_orders })
    }

    /// Ends before the first block that is absent, damaged or unreadable. Also indexes the last blocks, whose runs were
    /// in memory, so that they are decoded only once.
    fn read_blocks_from(&self, first_height: Height) -> impl Iterator<Item = Result<FinalizedBlock>> {
        let stored = self.blocks.get_coverage().stored;
        let last_heights =
            stored.get(&first_height).map(|heights| heights.end.saturating_sub(MERGE_FACTOR)..heights.end);
        let unindexed = self.index.subtract_indexed(last_heights.into_iter().collect());
        let read_block = move |height: &Height| {
            let Some(finalized) = self.blocks.read_block(*height)? else { return Ok(None) };
            if unindexed.contains(height) {
                self.index.index_block(*height, finalized.outputs.get_receipts())?;
            }
            Ok(Some(finalized))
        };
        let read_blocks = move |start: Height| -> Vec<_> {
            let heights = (start..).take(REPLAY_QUEUE_LENGTH).take_while(|height| self.blocks.has_block(*height));
            let mut blocks: Vec<_> = Vec::from_iter(heights).par_iter().map(&read_block).collect();
            blocks.resize_with(REPLAY_QUEUE_LENGTH, || Ok(None));
            blocks
        };
        (first_height..).step_by(REPLAY_QUEUE_LENGTH).flat_map(read_blocks).map_while(Result::transpose)
    }

    /// Recomputes the registry, so that no block has to store it, and completes what a crash interrupted.
    fn replay_block(&self, replay: &mut Replay, parent: &Head, finalized: &FinalizedBlock) -> Result<Head> {
        let FinalizedBlock { block, certificate, outputs, .. } = finalized;
        let (height, result) = (block.header.height, certificate.value.result);
        let verifier = ChainVerifier(self.options.directory.get_chain_id());
        let registry = qledger_registry::check_block(&parent.tip, &verifier, block).map_err(|error| {
            StorageError::State(format!("stored block {height} does not extend its parent: {error}"))
        })?;
        replay.append_block(height, outputs)?;
        let head = Head {
            tip: Arc::new(qledger_registry::build_tip(&block.header, result, registry)),
            certified: Some(CertifiedHeader { header: block.header.clone(), certificate: certificate.clone() }),
        };
        self.record_operations(finalized, &head)?;
        self.ancestors.append_tip(&head.tip)?;
        if self.blocks.read_manifest(height)?.is_none() && !self.blocks.is_unreadable(height, RecordKind::Manifest) {
            self.blocks.append_records(
                height,
                None,
                Some(&Manifest::new(&block.body, list_lane_sequences(&parent.tip), None)),
            )?;
        }
        Ok(head)
    }

    /// The heights up to `last_height` that can have executed a body of `second` or a later one.
    fn find_heights_since(&self, second: Second, last_height: Height) -> Result<Range<Height>> {
        let (stored, read_times) = (self.blocks.get_coverage().stored, |height| self.blocks.read_times(height));
        let bracket = self.height_search.find_threshold(Threshold::Admits(second), last_height, stored, read_times)?;
        Ok(bracket.start..last_height + 1)
    }

    /// Loads the orders that stored blocks up to `height` executed, and whose buckets the newest of those blocks kept.
    fn load_open_orders(&self, open_orders: &OpenOrders, height: Height) -> Result<()> {
        let stored = self.blocks.get_coverage().stored;
        let mut heights = stored.iter().rev().flat_map(|heights| (heights.start..heights.end.min(height + 1)).rev());
        let newest = heights.find_map(|height| self.blocks.read_times(height).transpose()).transpose()?;
        let Some((window, time_ms)) = newest.and_then(|times| Some((times.window?, times.time_ms))) else {
            return Ok(());
        };
        let seconds = window.get_first_second()..time_ms / 1000;
        let heights = self.find_heights_since(seconds.start, height)?;
        let search_part = |(postings, searched): &(Range<Posting>, RangeSet<Height>)| {
            let (mut loader, queries) =
                (open_orders.create_loader(), [Query { postings: postings.clone(), heights: heights.clone() }]);
            let search =
                self.index.visit_postings(&self.blocks, searched, &queries, u64::MAX, |_, posting, position| {
                    let (second, hash_prefix) = decode_order_key(posting);
                    loader.insert_order(second, hash_prefix, position);
                    ControlFlow::Continue(())
                });
            Ok(search?.map(|()| open_orders.merge_loader(loader)))
        };
        // Each repetition has one damaged run or block less. Orders that it inserts again are harmless.
        loop {
            let mut indexed = self.blocks.get_coverage().stored;
            indexed.remove(0..heights.start);
            indexed.remove(height + 1..Height::MAX);
            let unindexed = self.index.subtract_indexed(indexed.clone());
            unindexed.iter().for_each(|heights| indexed.remove(heights.clone()));
            let by_second =
                split_orders_range(&seconds, rayon::current_num_threads()).map(|postings| (postings, indexed.clone()));
            let by_height = (unindexed.into_iter().flatten())
                .map(|height| (build_orders_range(seconds.start), RangeSet::from_iter(iter::once(height..height + 1))));
            let searches: Vec<Result<_>> =
                Vec::from_iter(by_second.chain(by_height)).par_iter().map(search_part).collect();
            if searches.iter().any(|search| matches!(search, Ok(None))) {
                continue;
            }
            match searches.into_iter().find_map(Result::err) {
                None => return Ok(()),
                // A start cannot wait for a bad sector.
                Some(ref error @ StorageError::Unreadable { ref path, .. }) if self.index.has_run(path) => {
                    self.index.drop_run(path, error);
                }
                Some(error) => return Err(error),
            }
        }
    }

    /// Loads each bucket of `checkpoint` to which a block that is not stored may have added.
    fn load_window_buckets(&self, open_orders: &OpenOrders, checkpoint: &Checkpoint) -> Result<()> {
        let Some(window) = read_window(&checkpoint.get_summary()) else { return Ok(()) };
        let heights = self.find_heights_since(window.get_first_second(), checkpoint.get_height())?;
        let Some(gap) = self.blocks.get_coverage().stored.gaps(&heights).last() else { return Ok(()) };
        let child = if heights.contains(&gap.end) { self.blocks.read_times(gap.end)? } else { None };
        let last_second = child.map_or(Second::MAX, |times| times.time_ms.saturating_add(MAX_CLOCK_SKEW_MS) / 1000);
        let seconds = checkpoint.get_manifest().layout.get_payment_buckets().par_iter().map(|bucket| bucket.expiry);
        seconds.filter(|second| *second <= last_second).try_for_each(|second| {
            open_orders.insert_bucket(second, &checkpoint.read_order_bucket(second)?);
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
            stores.checkpoints = CheckpointStore::open(&stores.options.directory, Arc::clone(&stores.monitor))?;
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
    /// intact, or a batch that the replica lacks is readable again. May read the disk.
    pub fn can_resume_replay(&self) -> Result<bool> {
        let (tip, Shared { stores, batches, initial_heights, .. }) = (&self.get_head().tip, &*self.shared);
        let height = tip.height + 1;
        Ok(batches.has_restored_batch(&tip.registry.progress.lane_tips)
            || initial_heights.contains(&height) && stores.blocks.read_block(height)?.is_some())
    }

    /// The header of a stored block, also above the head. Reads the disk.
    pub fn read_stored_header(&self, height: Height) -> Result<Option<CertifiedHeader>> {
        let Some(summary) = self.shared.stores.blocks.read_summary(height)? else { return Ok(None) };
        Ok(Some(CertifiedHeader { header: summary.block.header.clone(), certificate: summary.certificate }))
    }

    fn start_threads(stores: Stores, recovered: Recovered) -> Result<Arc<Self>> {
        let Recovered { head, state, checkpointer, open_orders } = recovered;
        stores.checkpoints.remove_unlisted_files()?;
        stores.update_copy_policy(head.tip.height);
        let (tip, monitor, options) = (&head.tip, Arc::clone(&stores.monitor), &stores.options);
        let (directory, first_segment) =
            (options.directory.get_path().join(BATCH_DIRECTORY), stores.find_first_batch_segment(tip.height)?);
        let (maintenance_trigger, maintenance_triggers) = crossbeam_channel::bounded(1);
        let (merge_senders, merge_receivers): (_, Vec<_>) =
            LARGE_MERGE_SPANS.iter().map(|_| crossbeam_channel::bounded(1)).unzip();
        let (scrub_stop, scrub_stop_requests) = crossbeam_channel::bounded(2);
        let (initial_tip, reread_stop_requests) = (Arc::clone(tip), scrub_stop_requests.clone());
        let (tasks, queued_tasks) = crossbeam_channel::bounded(MAX_QUEUED_COMMITS);
        let shared = Arc::new(Shared {
            batches: BatchLog::open(directory, first_segment, tip, &options.settings, Arc::clone(&monitor))?,
            cache: Mutex::new(ByteCache::new(options.settings.block_cache_bytes)),
            height: watch::Sender::new(tip.height),
            retention_floor: stores.compute_retention_floor(tip.height).into(),
            initial_heights: stores.blocks.get_coverage().list_held_heights(),
            head: Mutex::new(head),
            window: Mutex::new(read_window(&state.get_summary())),
            state,
            is_state_damaged: false.into(),
            has_ancestor_damage: false.into(),
            head_changed: Condvar::new(),
            key_scans: Mutex::new(ByteCache::new(SCAN_CACHE_BYTES)),
            pending_manifests: Mutex::default(),
            insertion_lock: Mutex::new(()),
            archived_values: Mutex::default(),
            parent_searches: Mutex::default(),
            required: super::RequiredHistory::open(&stores)?,
            maintenance_trigger,
            open_orders,
            stores,
        });
        // The newest runs were in memory, and lookups would read each of their blocks.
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
        spawn_thread("ledger-reread", Box::new(move |shared| shared.run_rereads(&initial_tip, reread_stop_requests)))?;
        Ok(Arc::new(ledger))
    }
}
