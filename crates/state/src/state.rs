//! Opening, advancing and reading the certified state.
//!
//! Lock order: `windows`, `head`, shards. `windows` serializes all writers, and readers never take it.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::{Mutex, RwLock};
use qledger_types::merkle::{self, GROUP_SIZE, RecordProof};
use qledger_types::{
    Account, AccountChange, AccountId, AuxiliaryState, Hash, HashTag, Height, LIFETIME_LIMIT, MAX_HOLDS, MAX_LIFETIME,
    Outputs, WriteSet,
};

use crate::delta::{Delta, SharedShard, get_id, split_changes};
use crate::layout::{ChunkKind, ChunkRange, MAX_ACCOUNTS};
use crate::shard::{SHARD_ACCOUNTS, SHARD_DEPTH, Shard, prefetch_value};
use crate::window::{FrozenBucket, Window, WindowKind, Windows, group_by_expiry};
use crate::workers::Workers;
use crate::{Checkpoint, CheckpointJob, HoldTable, StateError, StateSummary};

/// Lookups whose cache misses overlap.
const LOOKUP_BATCH_SIZE: usize = 32;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct AccountRead {
    pub summary: StateSummary,
    /// `None` if the id is not below `summary.account_count`.
    pub account: Option<Account>,
    /// Present if the account exists and a proof was requested.
    pub proof: Option<RecordProof<Account>>,
}

/// Everything between a checkpoint and the state's height, as one write set (E17).
#[derive(Debug)]
pub struct MergedWriteSet {
    pub checkpoint: Arc<Checkpoint>,
    pub state_root: Hash,
    /// Its ids are grouped by expiry, and lack the expired ones.
    pub write_set: WriteSet,
}

/// What readers see. They hold its read lock for a whole read, so the next height's merge cannot start under them.
pub(crate) struct Head {
    pub summary: StateSummary,
    pub checkpoint: Arc<Checkpoint>,
    pub shards: Arc<Vec<SharedShard>>,
    pub holds: HoldTable,
    /// From the shard roots up to the root.
    top_levels: Vec<Vec<Hash>>,
    /// The last block's changes, until all are merged into the shards.
    deltas: Arc<Vec<Delta>>,
}

pub(crate) struct Shared {
    pub windows: Mutex<Windows>,
    pub head: RwLock<Head>,
    pub has_checkpoint_job: AtomicBool,
}

pub struct CertifiedState {
    shared: Arc<Shared>,
    workers: Workers,
}

impl CertifiedState {
    /// Maps the checkpoint at `path` read-only, builds its tree and checks it against `state_root`.
    pub fn open(path: &Path, state_root: &Hash, thread_count: usize) -> Result<Self, StateError> {
        let workers = Workers::new(thread_count)?;
        let (checkpoint, chunks) = Checkpoint::open_with(path, state_root, &workers, load_chunk)?;
        let (mut shards, mut bucket_leaves) = (Vec::new(), Vec::new());
        for chunk in chunks {
            match chunk {
                LoadedChunk::Accounts(shard) => shards.push(shard),
                LoadedChunk::BucketLeaves(leaves) => bucket_leaves.push(leaves),
            }
        }
        let bucket_leaves = &mut bucket_leaves.into_iter();
        let windows = Mutex::new(Windows {
            replay: Window::new(&checkpoint, WindowKind::Replay, bucket_leaves)?,
            payments: Window::new(&checkpoint, WindowKind::Payments, bucket_leaves)?,
        });
        let head = RwLock::new(Head {
            summary: checkpoint.get_summary(),
            top_levels: build_top_levels(checkpoint.get_manifest().chunk_roots[..shards.len()].to_vec()),
            shards: Arc::new(shards.into_iter().map(|shard| Arc::new(RwLock::new(shard))).collect()),
            holds: checkpoint.read_holds()?,
            checkpoint: Arc::new(checkpoint),
            deltas: Arc::default(),
        });
        Ok(Self { shared: Arc::new(Shared { windows, head, has_checkpoint_job: AtomicBool::new(false) }), workers })
    }

    /// Applies the outputs of the next block, if they lead to `state_root`. An error leaves the state unchanged.
    pub fn apply_outputs(&self, height: Height, outputs: &Outputs, state_root: &Hash) -> Result<(), StateError> {
        let mut windows = self.shared.windows.lock();
        let (previous, checkpoint, mut shards, mut shard_roots, mut holds) = {
            let head = self.shared.head.read();
            (
                head.summary,
                Arc::clone(&head.checkpoint),
                Arc::clone(&head.shards),
                head.top_levels[0].clone(),
                head.holds.clone(),
            )
        };
        let reject = |reason| StateError::InvalidWriteSet { height, reason };
        if height != previous.height + 1 || height >= 1 << 63 {
            return Err(reject(format!("the state is at height {}", previous.height)));
        }
        let account_ids = outputs.get_changes().iter().map(|change| change.id.get());
        let account_count =
            count_records_after("account id", previous.account_count, MAX_ACCOUNTS, account_ids).map_err(reject)?;
        let slot_indexes = outputs.get_hold_changes().iter().map(|change| change.slot_index.get());
        count_records_after("slot index", holds.get_slot_count(), MAX_HOLDS, slot_indexes).map_err(reject)?;
        holds.apply_changes(outputs.get_hold_changes());
        let payments_after = outputs.get_summary().map(|summary| summary.payments_after);
        let allowed = previous.auxiliary.map(|auxiliary| auxiliary.payments_after)..=Some(height);
        if !allowed.contains(&payments_after) {
            return Err(reject(format!("payments_after is {payments_after:?}, expected {allowed:?}")));
        }
        let max_lifetime = if payments_after.is_some() { LIFETIME_LIMIT } else { MAX_LIFETIME };
        let additions = group_by_expiry(outputs.get_receipts(), height, max_lifetime).map_err(reject)?;
        let window_update = windows.replay.prepare_update(height, additions);
        let payments = [(height, outputs.compute_payment_hashes())].into();
        let payments_update = windows.payments.prepare_update(payments_after.unwrap_or(0), payments);
        let auxiliary = outputs.get_summary().map(|summary| AuxiliaryState {
            window_root: window_update.window_root,
            payments_root: payments_update.window_root,
            holds_root: holds.compute_root(),
            supply: summary.supply,
            payments_after: summary.payments_after,
        });
        let shard_count = (account_count as usize).div_ceil(SHARD_ACCOUNTS);
        if shard_count > shards.len() {
            Arc::make_mut(&mut shards).resize_with(shard_count, SharedShard::default);
            shard_roots.resize(shard_count, Hash::ZERO);
        }
        let compute_delta = |run: &&[AccountChange]| Delta::compute(&checkpoint, &shards, run, account_count as usize);
        let deltas = Arc::new(self.workers.map_items(&split_changes(outputs.get_changes()), compute_delta));
        deltas.iter().flat_map(Delta::list_shard_roots).for_each(|(index, root)| shard_roots[index] = root);
        let top_levels = build_top_levels(shard_roots);
        let accounts_root = merkle::seal_root(HashTag::Accounts, account_count, &top_levels[top_levels.len() - 1][0]);
        let summary = StateSummary::new(height, account_count, accounts_root, window_update.window_root, auxiliary)
            .check_root(state_root);
        if summary.is_err() {
            // The root covers every byte that the deltas read, so only a mismatch needs the checksums.
            let mut leaf_indexes = outputs.get_changes().iter().map(|change| get_id(change) / GROUP_SIZE);
            leaf_indexes.try_for_each(|leaf_index| checkpoint.read_group(leaf_index).map(drop))?;
        }
        let summary = summary?;

        *self.shared.head.write() =
            Head { summary, checkpoint, shards: Arc::clone(&shards), holds, top_levels, deltas: Arc::clone(&deltas) };
        self.workers.map_items(&deltas, |delta| delta.merge_into(&shards));
        self.shared.head.write().deltas = Arc::default();
        windows.replay.commit_update(window_update);
        windows.payments.commit_update(payments_update);
        Ok(())
    }

    pub fn get_summary(&self) -> StateSummary {
        self.shared.head.read().summary
    }

    /// A snapshot, which later blocks do not change, and the summary of its height.
    pub fn get_holds(&self) -> (StateSummary, HoldTable) {
        let head = self.shared.head.read();
        (head.summary, head.holds.clone())
    }

    /// The checkpoint under the overlay.
    pub fn get_checkpoint(&self) -> Arc<Checkpoint> {
        Arc::clone(&self.shared.head.read().checkpoint)
    }

    /// Fails only if the account's leaf in the checkpoint is damaged.
    pub fn read_account(&self, id: AccountId, with_proof: bool) -> Result<AccountRead, StateError> {
        let head = self.shared.head.read();
        let (summary, id) = (head.summary, id as usize);
        let account_count = summary.account_count as usize;
        if id >= account_count {
            return Ok(AccountRead { summary, account: None, proof: None });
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
        Ok(AccountRead { summary, account, proof })
    }

    /// Each account, or `None` for an unknown id, all at the returned height.
    /// Fails only if a leaf that it reads from the checkpoint is damaged.
    pub fn read_accounts(&self, ids: &[AccountId]) -> Result<(Height, Vec<Option<Account>>), StateError> {
        let head = self.shared.head.read();
        let mut accounts = Vec::with_capacity(ids.len());
        let mut stored_indexes = Vec::with_capacity(LOOKUP_BATCH_SIZE);
        let lock_shard = |id: usize| head.shards.get(id / SHARD_ACCOUNTS).map(|shard| shard.read());
        for batch in ids.chunks(LOOKUP_BATCH_SIZE) {
            let batch = batch.iter().map(|id| *id as usize);
            for id in batch.clone() {
                lock_shard(id).into_iter().for_each(|shard| shard.prefetch_slots(id));
            }
            for id in batch {
                let unmerged = Delta::find_covering(&head.deltas, id).and_then(|delta| delta.get_account(id));
                let changed =
                    lock_shard(id).and_then(|shard| unmerged.or_else(|| shard.get_changed_account(id)).copied());
                if changed.is_none() && (id as u64) < head.summary.account_count {
                    stored_indexes.push(accounts.len());
                }
                accounts.push(changed);
            }
            for leaf_index in stored_indexes.iter().map(|index| ids[*index] as usize / GROUP_SIZE) {
                head.checkpoint.prefetch_group(leaf_index);
                head.checkpoint.get_group_checksum(leaf_index).into_iter().for_each(prefetch_value);
            }
            for index in stored_indexes.drain(..) {
                let id = ids[index] as usize;
                accounts[index] = Some(head.checkpoint.read_group(id / GROUP_SIZE)?[id % GROUP_SIZE]);
            }
        }
        Ok((head.summary.height, accounts))
    }

    /// The heap bytes that a checkpoint would free. Waits for a running apply.
    pub fn get_overlay_bytes(&self) -> u64 {
        let windows = self.shared.windows.lock();
        let account_bytes: usize =
            self.shared.head.read().shards.iter().map(|shard| shard.read().count_overlay_bytes()).sum();
        (account_bytes + windows.replay.count_segment_bytes() + windows.payments.count_segment_bytes()) as u64
    }

    /// Freezes the current height for a checkpoint, without copying it. At most one job exists at a time.
    pub fn begin_checkpoint(&self) -> Result<CheckpointJob, StateError> {
        CheckpointJob::new(&self.shared)
    }

    /// Holds no lock while it copies. An apply that runs meanwhile first copies the shards that are still unread.
    pub fn export_write_set(&self) -> MergedWriteSet {
        let windows = self.shared.windows.lock();
        let head = self.shared.head.read();
        let share_overlays = |shard: &SharedShard| {
            let shard = shard.read();
            (Arc::clone(&shard.frozen), Arc::clone(&shard.active))
        };
        let overlays: Vec<_> = head.shards.iter().map(share_overlays).collect();
        let (summary, checkpoint, holds) = (head.summary, Arc::clone(&head.checkpoint), head.holds.clone());
        let buckets = [&windows.replay, &windows.payments].map(Window::freeze_buckets);
        drop((head, windows));
        let mut changes = Vec::new();
        for (index, (frozen, active)) in overlays.into_iter().enumerate() {
            changes.extend(active.list_accounts_over(&frozen).map(|(offset, account)| AccountChange {
                id: ((index * SHARD_ACCOUNTS + offset) as u32).into(),
                account: *account,
            }));
        }
        let [transaction_ids, payments] =
            buckets.map(|buckets| buckets.iter().flat_map(FrozenBucket::list_added_ids).collect());
        let write_set = WriteSet {
            new_height: summary.height,
            changes,
            transaction_ids,
            payments_after: summary.auxiliary.map(|auxiliary| auxiliary.payments_after),
            payments,
            hold_changes: holds.list_changes(),
        };
        MergedWriteSet { checkpoint, state_root: summary.state_root, write_set }
    }
}

enum LoadedChunk {
    Accounts(Shard),
    /// Those of the hold table come last, and are not used.
    BucketLeaves(Vec<Hash>),
}

fn load_chunk(chunk: &ChunkRange, leaves: Vec<Hash>) -> (Hash, LoadedChunk) {
    if chunk.kind != ChunkKind::Accounts {
        return (merkle::compute_root(&leaves), LoadedChunk::BucketLeaves(leaves));
    }
    let (root, shard) = Shard::from_leaves(leaves);
    (root, LoadedChunk::Accounts(shard))
}

/// Checks the indexes of a list's changes as E17 and V23 require.
fn count_records_after(
    name: &str,
    mut record_count: u64,
    limit: u64,
    indexes: impl Iterator<Item = u32>,
) -> Result<u64, String> {
    let mut lowest_index = 0;
    for index in indexes.map(u64::from) {
        let allowed = lowest_index..=record_count.min(limit - 1);
        if !allowed.contains(&index) {
            return Err(format!("a change has {name} {index}, expected {allowed:?}"));
        }
        lowest_index = index + 1;
        record_count = record_count.max(lowest_index);
    }
    Ok(record_count)
}

fn build_top_levels(shard_roots: Vec<Hash>) -> Vec<Vec<Hash>> {
    let build_next = |level: &Vec<Hash>| (level.len() > 1).then(|| merkle::build_parent_level(level));
    std::iter::successors(Some(shard_roots), build_next).collect()
}
