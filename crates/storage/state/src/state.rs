//! Opening, advancing and reading the certified state.
//!
//! Lock order: `windows`, `head`, shards. `windows` serializes all writers, and readers never take it.

use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::{Condvar, Mutex, RwLock};
use qledger_types::merkle::{self, GROUP_SIZE, RecordProof};
use qledger_types::{Account, AccountId, CreditRecord, Hash, Height, Hold, PaymentId, WriteSet};
use zerocopy::FromBytes;

use crate::block_changes::{BlockChanges, merge_changes};
use crate::branches::{OpenedCounts, find_opening_member};
use crate::checkpoint::OpenedChunk;
use crate::delta::{Delta, SharedShard, get_id};
use crate::holds::{HeldAmounts, HoldChunk, SlotIndexes, get_slot_index};
use crate::layout::ChunkKind;
use crate::node_memory::NodeMemory;
use crate::piece::RECORD_BYTES;
use crate::prefetch::prefetch_value;
use crate::shard::{SHARD_ACCOUNTS, SHARD_DEPTH, Shard};
use crate::update::Update;
use crate::windows::{BucketChunk, Windows};
use crate::workers::Workers;
use crate::{Checkpoint, CheckpointJob, HoldTable, StateError, StateSummary};

/// Lookups whose cache misses overlap.
const LOOKUP_BATCH_SIZE: usize = 32;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct AccountRead {
    pub summary: StateSummary,
    /// `None` if the id is not below `summary.account_count`.
    pub account: Option<Account>,
    /// The sum of its open holds.
    pub held: u64,
    pub credit: Option<CreditRecord>,
    /// The slot index and the proof of `credit`, if a proof was requested.
    pub credit_proof: Option<(u32, RecordProof<Hold>)>,
    /// Present if the account exists and a proof was requested.
    pub proof: Option<RecordProof<Account>>,
}

/// Everything between a checkpoint and the state's height, as one write set (E17, V48).
#[derive(Debug)]
pub struct MergedWriteSet {
    pub checkpoint: Arc<Checkpoint>,
    pub state_root: Hash,
    /// Its hashes are grouped by bucket, and lack those of removed buckets. It is empty, and `state_root` is the
    /// checkpoint's, if the upgrade to version 4 lies between them and the checkpoint has a payment window. The
    /// blocks on each side of the upgrade must then be applied separately.
    pub write_set: WriteSet,
}

/// What readers see. They hold its read lock for a whole read, so the next height's merge cannot start under them.
pub(crate) struct Head {
    pub summary: StateSummary,
    pub checkpoint: Arc<Checkpoint>,
    pub shards: Arc<Vec<SharedShard>>,
    pub holds: HoldTable,
    pub held_amounts: HeldAmounts,
    pub slot_indexes: SlotIndexes,
    pub opened_counts: Arc<OpenedCounts>,
    /// That of asset 0. The root of a state of version 1 does not cover it.
    pub supply: u128,
    /// From the shard roots up to the root.
    pub top_levels: Vec<Vec<Hash>>,
    /// The last block's changes, until all are merged into the shards.
    pub deltas: Arc<Vec<Delta>>,
}

pub(crate) struct Shared {
    pub windows: Mutex<Windows>,
    pub head: RwLock<Head>,
    /// The height that readers see, for [`CertifiedState::wait_for_height`].
    pub visible_height: (Mutex<Height>, Condvar),
    pub has_checkpoint_job: AtomicBool,
    /// Those of the blocks after the checkpoint, in order, or `None` once checkpoints are disabled. Locked last.
    pub block_changes: Mutex<Option<Vec<Arc<BlockChanges>>>>,
}

impl Shared {
    pub fn list_block_changes(&self) -> Vec<Arc<BlockChanges>> {
        self.block_changes.lock().clone().expect("checkpoints are not disabled")
    }
}

pub struct CertifiedState {
    pub(crate) shared: Arc<Shared>,
    pub(crate) workers: Workers,
    /// The update of the last outputs that passed [`Self::check_outputs`]. Locked after `windows`.
    pub(crate) prepared: Mutex<Option<Update>>,
}

impl CertifiedState {
    /// Maps the checkpoint at `path` read-only, builds its tree and checks it against `state_root`.
    pub fn open(path: &Path, state_root: &Hash, thread_count: usize) -> Result<Self, StateError> {
        Self::open_with_loaders(path, state_root, thread_count, thread_count)
    }

    /// Like [`Self::open`], but loads the checkpoint on `loader_count` threads.
    pub fn open_with_loaders(
        path: &Path,
        state_root: &Hash,
        thread_count: usize,
        loader_count: usize,
    ) -> Result<Self, StateError> {
        let memories = OnceLock::new();
        let (checkpoint, chunks) = Checkpoint::open_with(path, state_root, &Workers::new(loader_count)?, |chunk| {
            load_chunk(chunk, &memories)
        })?;
        let workers = Workers::new(thread_count)?;
        let (mut shards, mut bucket_chunks, mut hold_chunks) = (Vec::new(), Vec::new(), Vec::new());
        let (mut opened_counts, mut balance_sum) = ([0; _], 0);
        for (chunk, root) in chunks.into_iter().zip(&checkpoint.get_manifest().chunk_roots) {
            match chunk {
                LoadedChunk::Accounts { shard, opened, balances } => {
                    shards.push(shard);
                    opened.into_iter().for_each(|(member, count)| opened_counts[member] += count);
                    balance_sum += balances;
                }
                LoadedChunk::Hashes(chunk) => bucket_chunks.push((*root, chunk)),
                LoadedChunk::Holds(chunk) => hold_chunks.push(chunk),
            }
        }
        let windows = Mutex::new(Windows::new(&checkpoint.get_manifest().layout, bucket_chunks));
        let slot_count = checkpoint.get_manifest().layout.locate_holds().len() / RECORD_BYTES;
        let holds = HoldTable::from_chunks(hold_chunks, slot_count);
        let (held_amounts, slot_indexes) = workers.run_both(
            slot_count,
            || HeldAmounts::from_table(&holds),
            || SlotIndexes::from_table(&holds, &workers),
        );
        let summary = checkpoint.get_summary();
        let head = RwLock::new(Head {
            summary,
            opened_counts: Arc::new(opened_counts),
            supply: summary.auxiliary.map_or(balance_sum, |auxiliary| auxiliary.supply.into()),
            top_levels: build_top_levels(checkpoint.get_manifest().chunk_roots[..shards.len()].to_vec()),
            shards: Arc::new(shards.into_iter().map(|shard| Arc::new(RwLock::new(shard))).collect()),
            held_amounts,
            slot_indexes,
            holds,
            checkpoint: Arc::new(checkpoint),
            deltas: Arc::default(),
        });
        let block_changes = Mutex::new(Some(Vec::new()));
        let visible_height = (Mutex::new(summary.height), Condvar::new());
        Ok(Self {
            shared: Arc::new(Shared { windows, head, visible_height, has_checkpoint_job: false.into(), block_changes }),
            workers,
            prepared: Mutex::default(),
        })
    }

    /// Stops collecting each block's changes, which only a checkpoint frees. [`Self::begin_checkpoint`] and
    /// [`Self::export_write_set`] must not be called afterwards.
    pub fn disable_checkpoints(&self) {
        *self.shared.block_changes.lock() = None;
    }

    pub fn get_summary(&self) -> StateSummary {
        self.shared.head.read().summary
    }

    /// The supply of asset 0.
    pub fn get_supply(&self) -> u128 {
        self.shared.head.read().supply
    }

    /// Returns whether readers see at least `height` within `timeout`.
    pub fn wait_for_height(&self, height: Height, timeout: Duration) -> bool {
        let (visible_height, changed) = &self.shared.visible_height;
        !changed.wait_while_for(&mut visible_height.lock(), |visible| *visible < height, timeout).timed_out()
    }

    /// A snapshot, which later blocks do not change, and the summary of its height.
    pub fn get_holds(&self) -> (StateSummary, HoldTable) {
        let head = self.shared.head.read();
        (head.summary, head.holds.clone())
    }

    /// For each sender and slot reference, the slot index of its hold or batch record (V34), if it has one. The
    /// snapshot's [`HoldTable::build_proof`] proves that slot against the summary.
    pub fn find_slots(&self, ids: &[PaymentId]) -> (StateSummary, HoldTable, Vec<Option<u32>>) {
        let head = self.shared.head.read();
        (head.summary, head.holds.clone(), ids.iter().map(|id| head.slot_indexes.get_index(id)).collect())
    }

    /// The checkpoint under the overlay.
    pub fn get_checkpoint(&self) -> Arc<Checkpoint> {
        Arc::clone(&self.shared.head.read().checkpoint)
    }

    /// Fails only if the account's leaf in the checkpoint is damaged.
    pub fn read_account(&self, id: AccountId, with_proof: bool) -> Result<AccountRead, StateError> {
        let head = self.shared.head.read();
        let (summary, held, id) = (head.summary, head.held_amounts.get_amount(id), id as usize);
        let account_count = summary.account_count as usize;
        if id >= account_count {
            return Ok(AccountRead { summary, account: None, held, credit: None, credit_proof: None, proof: None });
        }
        let (shard, delta) = (head.shards[id / SHARD_ACCOUNTS].read(), Delta::find_covering(&head.deltas, id));
        let get_node = |level: usize, index: usize| match level.checked_sub(SHARD_DEPTH) {
            Some(top_level) => head.top_levels[top_level][index],
            None => {
                *delta.and_then(|delta| delta.get_node(level, index)).unwrap_or_else(|| shard.get_node(level, index))
            }
        };
        let leaf_index = id / GROUP_SIZE;
        let mut stored_group = head.checkpoint.read_group(leaf_index)?;
        shard.update_group(leaf_index, &mut stored_group);
        let group: Vec<Account> = (leaf_index * GROUP_SIZE..account_count)
            .zip(stored_group)
            .map(|(id, stored)| delta.and_then(|delta| delta.get_account(id)).copied().unwrap_or(stored))
            .collect();
        let account = Some(group[id % GROUP_SIZE]);
        let proof = with_proof.then(|| {
            let positions =
                merkle::list_sibling_positions(leaf_index as u64, account_count.div_ceil(GROUP_SIZE) as u64);
            let siblings = positions.map(|(level, index)| get_node(level, index as usize)).collect();
            RecordProof { record_count: summary.account_count, group, siblings }
        });
        let credit_index = head.slot_indexes.get_index(&CreditRecord::build_slot_id(id as AccountId));
        let credit = credit_index.and_then(|index| head.holds.get_slot(index as usize)?.get_credit());
        let credit_proof = credit_index
            .filter(|_| with_proof)
            .and_then(|index| Some((index, head.holds.build_proof(index as usize)?)));
        Ok(AccountRead { summary, account, held, credit, credit_proof, proof })
    }

    /// Each account, or `None` for an unknown id, all at the returned height.
    /// Fails only if a leaf that it reads from the checkpoint is damaged.
    pub fn read_accounts(&self, ids: &[AccountId]) -> Result<(Height, Vec<Option<Account>>), StateError> {
        let head = self.shared.head.read();
        let mut accounts = Vec::with_capacity(ids.len());
        let is_known = |id: &usize| (*id as u64) < head.summary.account_count;
        let read_known = |id: usize| {
            if let Some(unmerged) = Delta::find_covering(&head.deltas, id).and_then(|delta| delta.get_account(id)) {
                return Ok(*unmerged);
            }
            let mut account = head.checkpoint.read_group(id / GROUP_SIZE)?[id % GROUP_SIZE];
            head.shards[id / SHARD_ACCOUNTS].read().overlay.update_account(id % SHARD_ACCOUNTS, &mut account);
            Ok(account)
        };
        for batch in ids.chunks(LOOKUP_BATCH_SIZE) {
            let batch = batch.iter().map(|id| Some(*id as usize).filter(is_known));
            for id in batch.clone().flatten() {
                head.shards[id / SHARD_ACCOUNTS].read().prefetch_slots(id);
                head.checkpoint.prefetch_group(id / GROUP_SIZE);
                head.checkpoint.get_group_checksum(id / GROUP_SIZE).into_iter().for_each(prefetch_value);
            }
            batch.clone().flatten().for_each(|id| head.shards[id / SHARD_ACCOUNTS].read().prefetch_changed_account(id));
            for id in batch {
                accounts.push(id.map(read_known).transpose()?);
            }
        }
        Ok((head.summary.height, accounts))
    }

    /// The heap bytes of the changed accounts and of the window entries that no file holds. Waits for a running apply.
    pub fn get_overlay_bytes(&self) -> u64 {
        let windows = self.shared.windows.lock();
        let account_bytes: usize =
            self.shared.head.read().shards.iter().map(|shard| shard.read().overlay.count_bytes()).sum();
        (account_bytes + windows.count_segment_bytes()) as u64
    }

    /// Of all windows. Waits for a running apply.
    pub fn count_window_hashes(&self) -> u64 {
        self.shared.windows.lock().count_hashes()
    }

    /// The most hashes that one block may have to sort (V42). A payment window counts as the one bucket that the upgrade
    /// makes of it (V35). Waits for a running apply.
    pub fn count_largest_bucket(&self) -> u64 {
        self.shared.windows.lock().count_largest_bucket()
    }

    /// Freezes the current height for a checkpoint, without copying it. At most one job exists at a time.
    pub fn begin_checkpoint(&self) -> Result<CheckpointJob, StateError> {
        CheckpointJob::new(&self.shared)
    }

    /// Holds no lock while it copies.
    pub fn export_write_set(&self) -> MergedWriteSet {
        let windows = self.shared.windows.lock();
        let head = self.shared.head.read();
        let blocks = self.shared.list_block_changes();
        let (summary, checkpoint) = (head.summary, Arc::clone(&head.checkpoint));
        let frozen = windows.freeze_buckets();
        drop((head, windows));
        let layout = &checkpoint.get_manifest().layout;
        let is_upgraded =
            layout.get_seal_cursor().is_none() && summary.auxiliary.is_some_and(|state| state.get_floor_ms().is_some());
        if is_upgraded && !layout.get_payment_buckets().is_empty() {
            let write_set = WriteSet { new_height: layout.height, ..WriteSet::default() };
            return MergedWriteSet { state_root: checkpoint.get_state_root(), checkpoint, write_set };
        }
        let (mut changes, mut hold_changes) = (Vec::new(), Vec::new());
        merge_changes(&blocks, |block| &block.accounts, get_id, |_, change| changes.push(*change));
        merge_changes(&blocks, |block| &block.holds, get_slot_index, |_, change| hold_changes.push(*change));
        let write_set = WriteSet { changes, hold_changes, ..frozen.build_write_set(&summary) };
        MergedWriteSet { checkpoint, state_root: summary.state_root, write_set }
    }
}

enum LoadedChunk {
    /// `opened` has the opened counts that are not 0, and `balances` the sum of all balances.
    Accounts {
        shard: Shard,
        opened: Vec<(usize, u32)>,
        balances: u128,
    },
    Hashes(BucketChunk),
    Holds(HoldChunk),
}

/// Each shard takes its own of `memories`.
fn load_chunk(chunk: OpenedChunk, memories: &OnceLock<Vec<Mutex<Option<NodeMemory>>>>) -> (Hash, LoadedChunk) {
    match chunk.kind {
        ChunkKind::Accounts => {
            let OpenedChunk { layout, index, bytes, leaves, changes, .. } = chunk;
            let allocate_memories =
                || NodeMemory::allocate_shards(layout.count_shards()).map(Some).map(Mutex::new).collect();
            let nodes =
                memories.get_or_init(allocate_memories)[index].lock().take().expect("each shard is loaded once");
            let ((root, mut shard), records) = (Shard::from_leaves(leaves, nodes), bytes.as_chunks::<RECORD_BYTES>().0);
            for (index, is_rekeyed) in changes {
                shard.overlay.set_account(index, zerocopy::transmute_ref!(&records[index]), is_rekeyed);
            }
            let (mut counts, mut balances): (OpenedCounts, _) = ([0; _], 0);
            for account in records.iter().map(|record| -> &Account { zerocopy::transmute_ref!(record) }) {
                find_opening_member(account).into_iter().for_each(|member| counts[member] += 1);
                balances += u128::from(account.balance.get());
            }
            let opened = counts.into_iter().enumerate().filter(|(_, count)| *count > 0).collect();
            (root, LoadedChunk::Accounts { shard, opened, balances })
        }
        ChunkKind::ReplayBucket(_) | ChunkKind::PaymentBucket(_) | ChunkKind::OrderBucket(_) => {
            let (root, chunk) = BucketChunk::load(chunk);
            (root, LoadedChunk::Hashes(chunk))
        }
        ChunkKind::Holds => {
            let chunk = HoldChunk::new(<[Hold]>::ref_from_bytes(chunk.bytes).expect("a chunk holds whole slots"));
            (chunk.get_root(), LoadedChunk::Holds(chunk))
        }
    }
}

pub(crate) fn build_top_levels(shard_roots: Vec<Hash>) -> Vec<Vec<Hash>> {
    let build_next = |level: &Vec<Hash>| (level.len() > 1).then(|| merkle::build_parent_level(level));
    std::iter::successors(Some(shard_roots), build_next).collect()
}
