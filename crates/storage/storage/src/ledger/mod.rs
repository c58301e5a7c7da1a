//! The thread-safe facade over the logs, the index and the certified state.

mod ancestors;
mod backfill;
mod checkpointer;
mod commit;
mod lookup;
mod maintenance;
mod orders;
mod parent_sequences;
mod payment_keys;
mod payments;
mod recovery;
mod remote;
mod required;
mod reread;
mod scrub;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;

use crossbeam_channel::Sender;
use parking_lot::{Condvar, Mutex};
use qledger_state::{AccountRead, CertifiedState};
use qledger_types::{
    Account, AccountId, Batch, BatchHeader, CertifiedHeader, ChainTip, FinalizedBlock, Genesis, Hash, Height, MemberId,
    Membership, MembershipTransition, Outputs, Receipt, ReceiptMultiproof, ReceiptPath, ReceiptScheme, ReceiptTree,
    SealTree, Value,
};
use rangemap::RangeSet;
use tokio::sync::watch;

pub use self::ancestors::SubtreeCheck;
pub use self::commit::CandidateBlock;
use self::commit::Task;
pub use self::lookup::{LocatedReceipt, MAX_STATEMENT_PAGE, Outcome, StatementEntry, StatementPage};
pub use self::orders::{OrderLookup, OrderOutcome};
use self::parent_sequences::ParentSearch;
use self::payment_keys::KeyScan;
pub use self::payments::{PaymentLookup, PaymentRecord};
pub use self::remote::{ArchivedBlock, PositionQuery, RemoteHistory};
use self::required::RequiredHistory;
pub use self::required::{RECENT_HISTORY_MS, list_new_offences};
use crate::ancestor_file::AncestorFile;
use crate::batch_log::BatchLog;
use crate::block_log::{BlockLog, RecordKind, clamp_indexes};
use crate::block_record::BlockSummary;
use crate::block_times::{HeightSearch, Window};
use crate::cache::ByteCache;
use crate::checkpoints::{CheckpointStore, Head, ServedCheckpoint};
use crate::directory::DataDirectory;
use crate::error::Result;
use crate::index::posting::Posting;
use crate::index::{Index, OpenOrders, count_heights};
use crate::manifest::Manifest;
use crate::member_outputs::MemberOutputs;
use crate::membership_log::{MembershipLog, RecordedEvidence};
use crate::monitor::{Monitor, StorageEvent};
use crate::settings::StorageSettings;

/// Charged to each cached block beside its records, so that empty blocks are evicted too.
const CACHE_ENTRY_BYTES: u64 = 1 << 20;

#[derive(Clone)]
pub struct LedgerOptions {
    pub directory: Arc<DataDirectory>,
    pub genesis: Arc<Genesis>,
    /// The state at height 0. A ledger without a usable checkpoint copies it, and never changes it.
    /// One in the data directory's download directory is moved instead.
    pub genesis_checkpoint: Option<PathBuf>,
    pub settings: StorageSettings,
    /// Called on storage threads. It must not block.
    pub on_event: Arc<dyn Fn(StorageEvent) + Send + Sync>,
}

/// The result of a state sync, with every certificate verified.
#[derive(Debug, Clone)]
pub struct Snapshot {
    /// A checkpoint file on the data directory's file system. [`Ledger::open_snapshot`] moves it.
    pub path: PathBuf,
    pub tip: ChainTip,
    pub certified: Option<CertifiedHeader>,
    pub transitions: Vec<MembershipTransition>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct StorageStatistics {
    pub oldest_height: Option<Height>,
    pub checkpoint_height: Height,
    pub unindexed_height_count: u64,
    /// Heights within retention whose block is not stored.
    pub missing_block_count: u64,
    /// Blocks that the node must hold, and that backfill has yet to fetch.
    pub unfetched_block_count: u64,
    /// Stored blocks that lack some of their batches.
    pub incomplete_block_count: u64,
    /// Detections of damage since the data directory was opened.
    pub damaged_record_count: u64,
    pub scrubbed_bytes: u64,
}

struct CachedBlock {
    finalized: Arc<FinalizedBlock>,
    receipt_tree: OnceLock<ReceiptTree>,
    seal_tree: OnceLock<Option<SealTree>>,
}

fn count_output_bytes(outputs: &Outputs) -> usize {
    let sealed_bytes = outputs.get_seal().map_or(0, |seal| size_of_val(&*seal.keys));
    let receipt_bytes =
        outputs.get_receipts().len() * (size_of::<qledger_types::Receipt>() + size_of::<qledger_types::WindowKey>());
    receipt_bytes + size_of_val(outputs.get_changes()) + sealed_bytes
}

impl CachedBlock {
    fn new(finalized: Arc<FinalizedBlock>) -> Arc<Self> {
        Arc::new(Self { finalized, receipt_tree: OnceLock::new(), seal_tree: OnceLock::new() })
    }

    fn get_receipt_tree(&self) -> &ReceiptTree {
        let outputs = &self.finalized.outputs;
        self.receipt_tree.get_or_init(|| ReceiptTree::new(outputs.get_receipt_scheme(), outputs.get_receipts()))
    }
}

/// The durable parts that need no chain tip to open.
struct Stores {
    options: LedgerOptions,
    monitor: Arc<Monitor>,
    blocks: BlockLog,
    ancestors: AncestorFile,
    memberships: MembershipLog,
    checkpoints: CheckpointStore,
    index: Index,
    height_search: HeightSearch,
    archive: OnceLock<Arc<dyn RemoteHistory>>,
}

struct Shared {
    stores: Stores,
    batches: BatchLog,
    open_orders: OpenOrders,
    cache: Mutex<ByteCache<Height, Arc<CachedBlock>>>,
    /// One height ahead of `head` while a block is being synced.
    state: Arc<CertifiedState>,
    /// Set once damage has failed a commit or a checkpoint. Later commits are discarded.
    is_state_damaged: AtomicBool,
    /// Set when a proof of ancestry has failed.
    has_ancestor_damage: AtomicBool,
    /// The heights whose blocks were stored when the ledger opened.
    initial_heights: RangeSet<Height>,
    /// The published head: what clients may see.
    head: Mutex<Arc<Head>>,
    /// That of `head`, under whose lock it changes.
    window: Mutex<Option<Window>>,
    head_changed: Condvar,
    height: watch::Sender<Height>,
    /// History below this height is pruned or about to be.
    retention_floor: AtomicU64,
    /// By the key's first posting.
    key_scans: Mutex<ByteCache<Posting, KeyScan>>,
    /// The incomplete replacements of manifests that are listed as unreadable. Locked across each read-modify-write of
    /// any manifest.
    pending_manifests: Mutex<BTreeMap<Height, Manifest>>,
    /// Backfill and the archive's uploader both insert blocks. Pruning holds it too.
    insertion_lock: Mutex<()>,
    /// By the last height of a gap, what its archived child commits to.
    archived_values: Mutex<BTreeMap<Height, Value>>,
    parent_searches: Mutex<BTreeMap<Height, ParentSearch>>,
    required: RequiredHistory,
    maintenance_trigger: Sender<()>,
}

impl Shared {
    fn get_height(&self) -> Height {
        *self.height.borrow()
    }

    fn get_head(&self) -> Arc<Head> {
        Arc::clone(&self.head.lock())
    }

    fn get_retained_heights(&self, last_height: Height) -> Range<Height> {
        self.retention_floor.load(Ordering::Relaxed).min(last_height + 1)..last_height + 1
    }

    /// The heights up to `last_height` whose block is on the disk. A read of one that is listed as unreadable fails, so
    /// that no caller takes it for a gap.
    fn list_readable_heights(&self, last_height: Height) -> RangeSet<Height> {
        let mut heights = self.stores.blocks.get_coverage().list_held_heights();
        heights.remove(last_height + 1..Height::MAX);
        heights
    }

    fn cache_block(&self, finalized: Arc<FinalizedBlock>) -> Arc<CachedBlock> {
        let record_bytes = count_output_bytes(&finalized.outputs);
        let height = finalized.block.header.height;
        let cached = CachedBlock::new(finalized);
        self.cache.lock().insert(height, Arc::clone(&cached), record_bytes as u64 + CACHE_ENTRY_BYTES);
        cached
    }

    /// Answers from the cached block, or else from the block log. Only published heights are visible.
    fn read_height<T>(
        &self,
        height: Height,
        read_cached: impl FnOnce(Arc<CachedBlock>) -> T,
        read_stored: impl FnOnce(&BlockLog) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        if height > self.get_height() || !self.stores.blocks.has_block(height) {
            return Ok(None);
        }
        let cached = self.cache.lock().get(&height);
        cached.map_or_else(|| read_stored(&self.stores.blocks), |cached| Ok(Some(read_cached(cached))))
    }

    fn get_block_summary(&self, height: Height) -> Result<Option<BlockSummary>> {
        self.read_height(height, |cached| (&*cached.finalized).into(), |blocks| blocks.read_summary(height))
    }

    fn trigger_maintenance(&self) {
        // A full channel already holds a trigger.
        _ = self.maintenance_trigger.try_send(());
    }
}

/// Methods that may read the disk say so; call those from a blocking pool.
pub struct Ledger {
    shared: Arc<Shared>,
    tasks: Sender<Task>,
    /// One message stops the scrub, and one the thread that reads unreadable data again.
    scrub_stop: Sender<()>,
    /// The commit thread first.
    threads: Mutex<Vec<JoinHandle<()>>>,
    /// Set in the view that [`Self::attach_archive`] returns: the ledger itself, and its archive.
    view: Option<(Arc<Self>, Arc<dyn RemoteHistory>)>,
}

impl Drop for Ledger {
    fn drop(&mut self) {
        if self.view.is_none() {
            self.flush_and_stop();
        }
    }
}

impl Ledger {
    /// Finishes the queued commits, syncs the batch log and joins the threads. Reads keep working, and later
    /// writes fail.
    pub fn flush_and_stop(&self) {
        let mut threads = self.threads.lock();
        let mut handles = threads.drain(..);
        _ = self.tasks.send(Task::Stop);
        handles.next().map(JoinHandle::join);
        self.shared.stores.monitor.stop_writes();
        self.shared.batches.stop_writer();
        (0..2).for_each(|_| _ = self.scrub_stop.try_send(()));
        self.shared.trigger_maintenance();
        handles.for_each(|handle| _ = handle.join());
    }

    pub fn get_genesis(&self) -> &Arc<Genesis> {
        &self.shared.stores.options.genesis
    }

    pub fn get_chain_id(&self) -> Hash {
        self.shared.stores.options.directory.get_chain_id()
    }

    /// The last height that is both durable and applied.
    pub fn get_height(&self) -> Height {
        self.shared.get_height()
    }

    pub fn subscribe_height(&self) -> watch::Receiver<Height> {
        self.shared.height.subscribe()
    }

    pub fn get_head(&self) -> Arc<Head> {
        self.shared.get_head()
    }

    /// The published height, and its window. `None` before the first block of rule version 4.
    pub fn get_window(&self) -> (Height, Option<Window>) {
        let head = self.shared.head.lock();
        (head.tip.height, *self.shared.window.lock())
    }

    /// For executor imports. It may be one height ahead of [`Self::get_height`].
    pub fn get_state(&self) -> Arc<CertifiedState> {
        Arc::clone(&self.shared.state)
    }

    /// The batches beyond the head, in storage order. They are durable after the start and after [`Self::flush_writes`].
    pub fn list_unfinalized_batches(&self) -> Result<Vec<BatchHeader>> {
        self.shared.stores.monitor.check_failure()?;
        Ok(self.shared.batches.list_unfinalized_headers(&self.get_head().tip.registry.progress.lane_tips))
    }

    /// Returns once block `height` and every batch are durable, and no [`StorageEvent::BatchesSynced`] is outstanding.
    pub fn flush_writes(&self, height: Height) -> Result<()> {
        self.wait_until_committed(height)?;
        self.shared.batches.sync_all()
    }

    /// Does no I/O, and blocks only while 256 MiB are unwritten. Batches become durable in call order.
    pub fn store_batch(&self, batch: Arc<Batch>) {
        self.shared.batches.store_batch(batch, None);
    }

    /// Emits [`StorageEvent::BatchesSynced`] with `ordinal` once every batch stored so far is durable.
    pub fn sync_batches(&self, ordinal: u64) {
        self.shared.batches.request_sync(ordinal);
    }

    /// Finds unfinalized batches and those of the last 64 heights. An unreadable one is `None` too, so that the replica
    /// fetches it again. May read the disk.
    pub fn load_batch(&self, hash: &Hash) -> Result<Option<Arc<Batch>>> {
        let Some((location, retired_height)) = self.shared.batches.find_entry(hash) else { return Ok(None) };
        let batch = self.shared.batches.read_batch(location, hash)?.into_found();
        if let Some(height) = retired_height.filter(|_| batch.is_none()) {
            self.shared.verify_batches(height)?;
        }
        Ok(batch)
    }

    /// Removes unfinalized batches. Storing one again writes a new copy, which needs its own sync.
    pub fn drop_batches(&self, hashes: &[Hash]) {
        self.shared.batches.drop_batches(hashes);
    }

    fn load_cached_block(&self, height: Height, is_cacheable: bool) -> Result<Option<Arc<CachedBlock>>> {
        let wrap_block =
            |finalized| if is_cacheable { self.shared.cache_block(finalized) } else { CachedBlock::new(finalized) };
        let read_stored = |blocks: &BlockLog| Ok(blocks.read_block(height)?.map(Arc::new).map(wrap_block));
        let local = self.shared.read_height(height, |cached| cached, read_stored)?;
        self.fall_back_to_archive(local, height, |block| Some(CachedBlock::new(block.finalized)))
    }

    /// Returns `None` at genesis, above the published height, in a gap and below retention. May read the disk.
    pub fn get_block(&self, height: Height) -> Result<Option<Arc<FinalizedBlock>>> {
        Ok(self.load_cached_block(height, false)?.map(|cached| Arc::clone(&cached.finalized)))
    }

    /// Like [`Self::get_block`], without reading the outputs.
    pub fn get_block_summary(&self, height: Height) -> Result<Option<BlockSummary>> {
        let local = self.shared.get_block_summary(height)?;
        self.fall_back_to_archive(local, height, |block| Some((&*block.finalized).into()))
    }

    /// The Borsh encoding of [`Self::get_block`], without decoding it.
    pub fn read_encoded_block(&self, height: Height) -> Result<Option<Vec<u8>>> {
        let encode_cached = |cached: Arc<CachedBlock>| qledger_types::encode(&cached.finalized);
        let local = self.shared.read_height(height, encode_cached, |blocks| blocks.read_encoded_block(height))?;
        if local.is_some() { Ok(local) } else { self.confirm_absence(height, RecordKind::Block) }
    }

    /// `indexes` is clamped to the block's receipt count. May read the disk, but only the pages of those receipts.
    pub fn read_receipts(&self, height: Height, indexes: Range<u32>) -> Result<Option<Vec<Receipt>>> {
        let read_cached = |cached: Arc<CachedBlock>| {
            let receipts = cached.finalized.outputs.get_receipts();
            receipts[clamp_indexes(indexes.clone(), receipts.len())].to_vec()
        };
        let local =
            self.shared.read_height(height, read_cached, |blocks| blocks.read_receipts(height, indexes.clone()))?;
        self.fall_back_to_archive(local, height, |block| Some(read_cached(CachedBlock::new(block.finalized))))
    }

    /// May read the disk, but the block's batches only if it changed an account of `member`.
    pub fn read_member_outputs(&self, height: Height, member: MemberId) -> Result<Option<MemberOutputs>> {
        let read_cached = |cached: Arc<CachedBlock>| MemberOutputs::from_outputs(&cached.finalized.outputs, member);
        let local =
            self.shared.read_height(height, read_cached, |blocks| blocks.read_member_outputs(height, member))?;
        self.fall_back_to_archive(local, height, |block| Some(read_cached(CachedBlock::new(block.finalized))))
    }

    /// `None` if the epoch is in the future, or its transition is damaged. May read the disk.
    pub fn read_membership(&self, epoch: u64) -> Result<Option<Membership>> {
        if epoch == 0 {
            return Ok(Some(self.get_genesis().build_membership()));
        }
        Ok(self.shared.stores.memberships.read_transition(epoch)?.map(|transition| transition.membership))
    }

    /// All that a reader needs to compute the block's `receipts_root`. May read the disk.
    pub fn read_salted_receipts(&self, height: Height) -> Result<Option<(ReceiptScheme, Vec<Receipt>)>> {
        let read_cached = |cached: Arc<CachedBlock>| cached.finalized.outputs.get_receipt_scheme();
        let scheme = self.shared.read_height(height, read_cached, |blocks| blocks.read_receipt_scheme(height))?;
        let scheme =
            self.fall_back_to_archive(scheme, height, |block| Some(block.finalized.outputs.get_receipt_scheme()))?;
        Ok(scheme.zip(self.read_receipts(height, 0..u32::MAX)?))
    }

    /// The first proof for a block hashes all of its receipts. May read the disk.
    pub fn prove_receipt(&self, height: Height, index: u32) -> Result<Option<ReceiptPath>> {
        Ok(self.load_cached_block(height, true)?.and_then(|cached| {
            cached.get_receipt_tree().build_proof(cached.finalized.outputs.get_receipts(), index as usize)
        }))
    }

    /// Like [`Self::prove_receipt`], for strictly ascending `indexes`. Also `None` for a receipt of rule version 1.
    pub fn prove_receipts(&self, height: Height, indexes: &[u32]) -> Result<Option<ReceiptMultiproof>> {
        Ok(self.load_cached_block(height, true)?.and_then(|cached| {
            cached.get_receipt_tree().build_multiproof(cached.finalized.outputs.get_receipts(), indexes)
        }))
    }

    /// Returns the account and the head of the same height. If that height is still being synced, waits for it.
    pub fn read_account(&self, id: AccountId, with_proof: bool) -> Result<(AccountRead, Arc<Head>)> {
        loop {
            let read = self.shared.state.read_account(id, with_proof)?;
            let head = self.wait_until_published(read.summary.height)?;
            if head.tip.height == read.summary.height {
                return Ok((read, head));
            }
        }
    }

    /// Blocks until `height`, which the certified state has already applied, is durable. Returns the head then.
    pub fn wait_until_published(&self, height: Height) -> Result<Arc<Head>> {
        let mut head = self.shared.head.lock();
        while head.tip.height < height {
            self.shared.stores.monitor.check_failure()?;
            self.shared.head_changed.wait(&mut head);
        }
        Ok(Arc::clone(&head))
    }

    /// For admission: each account, or `None` for an unknown account, all at the returned height, which may not
    /// be published yet.
    pub fn read_accounts(&self, ids: &[AccountId]) -> Result<(Height, Vec<Option<Account>>)> {
        Ok(self.shared.state.read_accounts(ids)?)
    }

    /// Whether the checkpoint under the state is damaged. Reads of the damaged part fail, and commits may be discarded.
    /// The owner must then stop this ledger and call [`Self::open`], which rebuilds the state.
    pub fn is_state_damaged(&self) -> bool {
        self.shared.is_state_damaged.load(Ordering::Relaxed) || self.shared.state.get_checkpoint().is_damaged()
    }

    /// The transitions to the consecutive epochs after `after_epoch`. Reads the disk.
    pub fn list_transitions(&self, after_epoch: u64, limit: usize) -> Result<Vec<MembershipTransition>> {
        let epochs = (after_epoch..self.get_head().tip.registry.membership.epoch).take(limit);
        epochs.map_while(|epoch| self.shared.stores.memberships.read_transition(epoch + 1).transpose()).collect()
    }

    /// The evidence in the blocks that this node has ever stored, by height.
    pub fn list_evidence(&self) -> Vec<RecordedEvidence> {
        self.shared.stores.memberships.list_evidence(self.get_height())
    }

    /// Newest first, at most two.
    pub fn list_checkpoints(&self) -> Vec<ServedCheckpoint> {
        self.shared.stores.checkpoints.list_served()
    }

    pub fn get_oldest_height(&self) -> Option<Height> {
        self.list_available_heights().first().map(|heights| heights.start)
    }

    pub fn get_statistics(&self) -> StorageStatistics {
        let stores = &self.shared.stores;
        let readable_heights = self.subtract_unreadable(self.list_stored_heights());
        StorageStatistics {
            oldest_height: self.get_oldest_height(),
            checkpoint_height: stores.checkpoints.get_newest_height(),
            unindexed_height_count: count_heights(&stores.index.subtract_indexed(readable_heights)),
            missing_block_count: self.list_history_gaps().iter().map(|gap| gap.end() - gap.start() + 1).sum(),
            unfetched_block_count: self.shared.required.unfetched_block_count.load(Ordering::Relaxed),
            incomplete_block_count: count_heights(&self.list_incomplete_heights()),
            damaged_record_count: stores.monitor.counters.damage_count.load(Ordering::Relaxed),
            scrubbed_bytes: stores.monitor.counters.scrubbed_bytes.load(Ordering::Relaxed),
        }
    }
}
