//! The accounts and tree nodes that a block changes in a run of shards.
//!
//! A delta is computed without changing the shards, so a wrong root leaves no trace. Readers then see it on top of the
//! shards while it is merged into them, so they wait for at most one shard's merge.

use std::sync::Arc;

use parking_lot::{RwLock, RwLockReadGuard};
use qledger_types::merkle::{self, GROUP_SIZE};
use qledger_types::{Account, AccountChange, Hash, HashTag, Height};
use zerocopy::{FromZeros, IntoBytes};

use crate::issuance::AccountTotals;
use crate::prefetch::prefetch_value;
use crate::shard::{BRANCH_DEPTH, SHARD_ACCOUNTS, SHARD_DEPTH, Shard};
use crate::{Checkpoint, StateError, Witness};

/// Changes per delta: enough to fill the hash lanes at every level, few enough to stay in cache.
const TARGET_CHANGE_COUNT: usize = 2048;
/// Leaves that are prefetched and hashed together.
const LEAF_BATCH_SIZE: usize = 32;
/// Inner nodes whose children are prefetched while the previous ones are hashed.
const PAIR_BATCH_SIZE: usize = 32;

pub(crate) type SharedShard = Arc<RwLock<Shard>>;

/// Changed nodes of one level, by ascending index in the whole tree.
struct Level {
    indexes: Vec<usize>,
    digests: Vec<Hash>,
}

pub(crate) struct Delta {
    changes: Vec<AccountChange>,
    /// From the leaves up to the shard roots.
    levels: Vec<Level>,
    pub totals: AccountTotals,
    /// The accounts whose key differs from the replaced one, ascending.
    pub rekeyed_ids: Vec<u32>,
}

pub(crate) fn get_id(change: &AccountChange) -> usize {
    change.id.get() as usize
}

fn get_shard_index(change: &AccountChange) -> usize {
    get_id(change) / SHARD_ACCOUNTS
}

/// Splits ascending `changes` into non-empty runs that share no shard.
pub(crate) fn split_changes(mut changes: &[AccountChange]) -> Vec<&[AccountChange]> {
    let mut runs = Vec::new();
    while !changes.is_empty() {
        let last_shard = get_shard_index(&changes[TARGET_CHANGE_COUNT.min(changes.len()) - 1]);
        let (run, rest) = changes.split_at(changes.partition_point(|change| get_shard_index(change) <= last_shard));
        runs.push(run);
        changes = rest;
    }
    runs
}

/// How the leaves that a block changes are read.
#[derive(Clone, Copy)]
pub(crate) enum LeafReads<'a> {
    /// From the witness of this block, which is sequential in memory. A leaf that it lacks is read unverified.
    Witness(&'a Witness),
    Unverified,
    /// Each leaf that is read from the checkpoint is compared with its checksum, and repaired.
    Verified,
}

/// Read guards on the shards that one run of changes touches.
struct LockedShards<'a> {
    first_index: usize,
    guards: Vec<Option<RwLockReadGuard<'a, Shard>>>,
}

impl<'a> LockedShards<'a> {
    fn new(shards: &'a [SharedShard], changes: &[AccountChange]) -> Self {
        let (first_index, mut guards) = (get_shard_index(&changes[0]), Vec::new());
        for index in changes.iter().map(get_shard_index) {
            if index - first_index >= guards.len() {
                guards.resize_with(index - first_index, || None);
                guards.push(Some(shards[index].read()));
            }
        }
        Self { first_index, guards }
    }

    fn get_shard(&self, level: usize, node_index: usize) -> &Shard {
        let guard = &self.guards[(node_index >> (SHARD_DEPTH - level)) - self.first_index];
        guard.as_deref().expect("the shard of every changed node is locked")
    }
}

impl Delta {
    /// `changes` is one run from [`split_changes`], and `account_count` includes the accounts that the block opens.
    pub fn compute(
        checkpoint: &Checkpoint,
        shards: &[SharedShard],
        changes: &[AccountChange],
        account_count: usize,
        reads: LeafReads,
    ) -> Result<Self, StateError> {
        let shards = LockedShards::new(shards, changes);
        let (leaves, totals, rekeyed_ids) = hash_changed_leaves(checkpoint, &shards, changes, account_count, reads)?;
        let mut levels = vec![leaves];
        for level in 0..SHARD_DEPTH {
            let node_count = account_count.div_ceil(GROUP_SIZE << level);
            levels.push(hash_parents(&shards, level, node_count, &levels[level]));
        }
        Ok(Self { changes: changes.to_vec(), levels, totals, rekeyed_ids })
    }

    /// The only one of the ascending `deltas` that can touch the shard of account `id`.
    pub fn find_covering(deltas: &[Self], id: usize) -> Option<&Self> {
        let end = deltas.partition_point(|delta| get_shard_index(&delta.changes[0]) <= id / SHARD_ACCOUNTS);
        deltas[..end].last()
    }

    pub fn get_account(&self, id: usize) -> Option<&Account> {
        self.changes.binary_search_by_key(&id, get_id).ok().map(|index| &self.changes[index].account)
    }

    /// Overwrites the accounts in `group` that this delta changes.
    pub fn update_group(&self, leaf_index: usize, group: &mut [Account; GROUP_SIZE]) {
        let start = self.changes.partition_point(|change| get_id(change) / GROUP_SIZE < leaf_index);
        for change in self.changes[start..].iter().take_while(|change| get_id(change) / GROUP_SIZE == leaf_index) {
            group[get_id(change) % GROUP_SIZE] = change.account;
        }
    }

    pub fn get_node(&self, level: usize, index: usize) -> Option<&Hash> {
        let level = &self.levels[level];
        level.indexes.binary_search(&index).ok().map(|position| &level.digests[position])
    }

    pub fn list_shard_roots(&self) -> impl Iterator<Item = (usize, Hash)> {
        let roots = &self.levels[SHARD_DEPTH];
        roots.indexes.iter().copied().zip(roots.digests.iter().copied())
    }

    pub fn merge_into(&self, shards: &[SharedShard], height: Height) {
        let mut positions = [0; SHARD_DEPTH];
        for changes in self.changes.chunk_by(|left, right| get_shard_index(left) == get_shard_index(right)) {
            let shard_index = get_shard_index(&changes[0]);
            let mut shard = shards[shard_index].write();
            changes.iter().for_each(|change| shard.prefetch_slots(get_id(change)));
            for (level, (Level { indexes, digests }, position)) in self.levels.iter().zip(&mut positions).enumerate() {
                let end = (shard_index + 1) << (SHARD_DEPTH - level);
                while let Some(index) = indexes.get(*position).filter(|index| **index < end) {
                    shard.set_node(level, *index, &digests[*position]);
                    *position += 1;
                }
            }
            for change in changes {
                let is_rekeyed = self.rekeyed_ids.binary_search(&change.id.get()).is_ok();
                shard.overlay.set_account(get_id(change) % SHARD_ACCOUNTS, &change.account, is_rekeyed);
                shard.record_branch_change((get_id(change) / GROUP_SIZE) >> BRANCH_DEPTH, height);
            }
        }
    }
}

/// Also returns [`Delta::totals`] and [`Delta::rekeyed_ids`].
fn hash_changed_leaves(
    checkpoint: &Checkpoint,
    shards: &LockedShards,
    changes: &[AccountChange],
    account_count: usize,
    reads: LeafReads,
) -> Result<(Level, AccountTotals, Vec<u32>), StateError> {
    let get_leaf_index = |change: &AccountChange| get_id(change) / GROUP_SIZE;
    let mut indexes: Vec<usize> = changes.iter().map(get_leaf_index).collect();
    indexes.dedup();
    let copies = match reads {
        LeafReads::Witness(witness) => witness.find_leaves(&indexes),
        _ => vec![None; indexes.len()],
    };
    let list_batch =
        |batch_index: usize| indexes.iter().zip(&copies).skip(batch_index * LEAF_BATCH_SIZE).take(LEAF_BATCH_SIZE);
    let (mut changes, mut totals, mut rekeyed_ids) = (changes.iter().peekable(), AccountTotals::default(), Vec::new());
    let mut digests = Vec::with_capacity(indexes.len());
    let mut groups = <[[Account; GROUP_SIZE]; LEAF_BATCH_SIZE]>::new_zeroed();
    for (batch_index, batch) in indexes.chunks(LEAF_BATCH_SIZE).enumerate() {
        // A pipeline of three stages, because the address of a changed account depends on its slot.
        for (leaf_index, _) in list_batch(batch_index + 2).filter(|(_, copy)| copy.is_none()) {
            shards.get_shard(0, *leaf_index).prefetch_slots(leaf_index * GROUP_SIZE);
        }
        for (leaf_index, copy) in list_batch(batch_index + 1) {
            if let Some(copy) = copy {
                prefetch_value(*copy);
                continue;
            }
            let (shard, ids) =
                (shards.get_shard(0, *leaf_index), leaf_index * GROUP_SIZE..(leaf_index + 1) * GROUP_SIZE);
            checkpoint.prefetch_group(*leaf_index);
            ids.for_each(|id| shard.prefetch_changed_account(id));
        }
        for ((leaf_index, copy), group) in list_batch(batch_index).zip(&mut groups) {
            if let Some(copy) = copy {
                *group = **copy;
            } else {
                *group = match reads {
                    LeafReads::Verified => checkpoint.read_group(*leaf_index)?,
                    _ => checkpoint.read_unverified_group(*leaf_index),
                };
                shards.get_shard(0, *leaf_index).update_group(*leaf_index, group);
            }
            while let Some(change) = changes.next_if(|change| get_leaf_index(change) == *leaf_index) {
                let replaced = std::mem::replace(&mut group[get_id(change) % GROUP_SIZE], change.account);
                totals.add_change(change.id.get(), &replaced, &change.account);
                rekeyed_ids.extend((replaced.key != change.account.key).then(|| change.id.get()));
            }
        }
        let inputs = (groups.iter().zip(batch))
            .map(|(group, leaf_index)| group[..GROUP_SIZE.min(account_count - leaf_index * GROUP_SIZE)].as_bytes());
        merkle::hash_many(HashTag::Leaf, inputs, &mut digests);
    }
    Ok((Level { indexes, digests }, totals, rekeyed_ids))
}

/// `node_count` is the length of the children's level in the whole tree.
fn hash_parents(shards: &LockedShards, level: usize, node_count: usize, children: &Level) -> Level {
    let capacity = children.indexes.len();
    let (mut indexes, mut pairs, mut unpaired) = (Vec::with_capacity(capacity), Vec::with_capacity(capacity), None);
    let mut cursor = children.indexes.iter().copied().zip(&children.digests).peekable();
    while let Some((index, digest)) = cursor.next() {
        indexes.push(index / 2);
        let sibling_index = index ^ 1;
        if sibling_index >= node_count {
            unpaired = Some(*digest);
            break;
        }
        let sibling = match cursor.next_if(|(next_index, _)| *next_index == sibling_index) {
            Some((_, changed)) => changed,
            None => shards.get_shard(level, index).get_node(level, sibling_index),
        };
        pairs.push(if index % 2 == 0 { [digest, sibling] } else { [sibling, digest] });
    }
    let (mut digests, mut inputs) = (Vec::with_capacity(indexes.len()), Vec::with_capacity(PAIR_BATCH_SIZE));
    let mut batches = pairs.chunks(PAIR_BATCH_SIZE).peekable();
    while let Some(batch) = batches.next() {
        inputs.clear();
        inputs.extend(batch.iter().map(|[left, right]| [**left, **right]));
        batches.peek().into_iter().flat_map(|batch| batch.as_flattened()).for_each(|node| prefetch_value(&node.0[0]));
        merkle::hash_many(HashTag::Inner, inputs.iter().map(IntoBytes::as_bytes), &mut digests);
    }
    digests.extend(unpaired);
    Level { indexes, digests }
}
