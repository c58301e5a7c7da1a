//! Merkle trees and record commitments (E14, E15).

use std::mem::replace;

use zerocopy::{Immutable, IntoBytes};

use crate::hashing::{BATCH_SIZE, BatchHasher, Tag, hash_tagged};
use crate::memory::prefetch_value;
use crate::parallel::Schedule;
use crate::records::{Digest, Receipt};

/// The group size of every commitment except a bucket's (E16).
pub const RECORDS_PER_LEAF: usize = 8;
pub const HASHES_PER_LEAF: usize = 256;
/// A power of two, so that each task's root is a node of the whole tree.
const LEAVES_PER_TASK: usize = 128;
const RECEIPTS_PER_TASK: usize = 4 * LEAVES_PER_TASK;

pub fn hash_leaf<T: IntoBytes + Immutable>(records: &[T]) -> Digest {
    hash_tagged(Tag::Leaf, &[records.as_bytes()])
}

/// Hashes fixed-size groups of a list: records into leaves, or pairs of digests into parents.
pub struct GroupHasher<T, const GROUP_SIZE: usize> {
    hasher: BatchHasher,
    /// Returns the digest of a last group that is shorter than `GROUP_SIZE`.
    hash_partial_group: fn(&[T]) -> Digest,
}

pub fn create_leaf_hasher<T: IntoBytes + Immutable>() -> GroupHasher<T, RECORDS_PER_LEAF> {
    let hasher = BatchHasher::new(Tag::Leaf, &[], RECORDS_PER_LEAF * size_of::<T>());
    GroupHasher { hasher, hash_partial_group: hash_leaf }
}

pub fn create_node_hasher() -> GroupHasher<Digest, 2> {
    // A last digest without a partner moves up unchanged (E14).
    GroupHasher {
        hasher: BatchHasher::new(Tag::Node, &[], 2 * size_of::<Digest>()),
        hash_partial_group: |group| group[0],
    }
}

impl<T: IntoBytes + Immutable, const GROUP_SIZE: usize> GroupHasher<T, GROUP_SIZE> {
    /// For each of the ascending `indexes`, writes the digest of that group of `items` to `digests[index]`.
    ///
    /// `record_old_digest` receives each index with the digest that is overwritten.
    pub fn update_digests(
        &mut self,
        items: &[T],
        mut indexes: &[usize],
        digests: &mut [Digest],
        mut record_old_digest: impl FnMut(usize, Digest),
    ) {
        let (groups, partial_group) = items.as_chunks::<GROUP_SIZE>();
        if let Some((&index, rest)) = indexes.split_last()
            && index == groups.len()
        {
            record_old_digest(index, replace(&mut digests[index], (self.hash_partial_group)(partial_group)));
            indexes = rest;
        }
        for (batch_index, batch) in indexes.chunks(BATCH_SIZE).enumerate() {
            let new_digests = self.hasher.hash_batch(batch.iter().map(|&index| groups[index].as_bytes()), |slot| {
                // In an aligned level, this also loads the sibling that the next level reads.
                prefetch_value(&digests[batch[slot]]);
                if let Some(&next_index) = indexes.get((batch_index + 1) * BATCH_SIZE + slot) {
                    prefetch_value(&groups[next_index]);
                }
            });
            for (&index, digest) in batch.iter().zip(&new_digests) {
                record_old_digest(index, replace(&mut digests[index], *digest));
            }
        }
    }

    fn hash_all_groups(&mut self, items: &[T]) -> Vec<Digest> {
        let indexes: Vec<usize> = (0..items.len().div_ceil(GROUP_SIZE)).collect();
        let mut digests = vec![Digest::default(); indexes.len()];
        self.update_digests(items, &indexes, &mut digests, |_, _| {});
        digests
    }
}

/// Replaces ascending node indexes with the distinct indexes of their parents.
pub fn convert_to_parent_indexes(indexes: &mut Vec<usize>) {
    indexes.iter_mut().for_each(|index| *index /= 2);
    indexes.dedup();
}

pub fn hash_commitment(tag: Tag, record_count: usize, merkle_root: &Digest) -> Digest {
    hash_tagged(tag, &[&(record_count as u64).to_le_bytes(), merkle_root])
}

/// Returns `commit(tag, records, 8)`.
pub fn commit_records<T: IntoBytes + Immutable + Sync>(tag: Tag, records: &[T], schedule: Schedule) -> Digest {
    let subtree_roots = schedule.map_tasks(records.chunks(LEAVES_PER_TASK * RECORDS_PER_LEAF), |task_records| {
        compute_root(create_leaf_hasher().hash_all_groups(task_records))
    });
    hash_commitment(tag, records.len(), &compute_root(subtree_roots))
}

/// Returns the `receipts_root` of V22.
pub fn commit_salted_receipts(receipts: &[Receipt], salt: &[u8], schedule: Schedule) -> Digest {
    const PUBLIC_BYTES: usize = std::mem::offset_of!(Receipt, sender);
    const INDEX_BYTES: usize = size_of::<u32>();
    let subtree_roots = schedule.map_tasks(receipts.chunks(RECEIPTS_PER_TASK).enumerate(), |(task_index, receipts)| {
        let mut balances_hasher =
            BatchHasher::new(Tag::Balances, salt, INDEX_BYTES + size_of::<Receipt>() - PUBLIC_BYTES);
        let mut leaf_hasher = BatchHasher::new(Tag::Leaf, &[], PUBLIC_BYTES + size_of::<Digest>());
        let mut leaves = Vec::with_capacity(receipts.len());
        for batch in receipts.chunks(BATCH_SIZE) {
            for (slot, receipt) in batch.iter().enumerate() {
                let receipt_index = (task_index * RECEIPTS_PER_TASK + leaves.len() + slot) as u32;
                let (public_bytes, balances) = receipt.as_bytes().split_at(PUBLIC_BYTES);
                balances_hasher.write_suffix(slot, 0, &receipt_index.to_le_bytes());
                balances_hasher.write_suffix(slot, INDEX_BYTES, balances);
                leaf_hasher.write_suffix(slot, 0, public_bytes);
            }
            for (slot, digest) in balances_hasher.hash_messages(batch.len(), |_| {}).iter().enumerate() {
                leaf_hasher.write_suffix(slot, PUBLIC_BYTES, digest);
            }
            let digests = leaf_hasher.hash_messages(batch.len(), |slot| {
                receipts.get(leaves.len() + BATCH_SIZE + slot).into_iter().for_each(prefetch_value);
            });
            leaves.extend_from_slice(&digests[..batch.len()]);
        }
        compute_root(leaves)
    });
    hash_commitment(Tag::SaltedReceipts, receipts.len(), &compute_root(subtree_roots))
}

pub fn compute_root(mut level: Vec<Digest>) -> Digest {
    let mut node_hasher = create_node_hasher();
    while level.len() > 1 {
        level = node_hasher.hash_all_groups(&level);
    }
    level.first().copied().unwrap_or_default()
}

/// A resizable tree that stores every level, leaves first.
#[derive(Default)]
pub struct MerkleTree {
    levels: Vec<Vec<Digest>>,
}

impl MerkleTree {
    /// Resizes the tree to `leaf_count`, writes `leaves` and returns the root.
    ///
    /// `leaves` ascend by index. They include every new leaf, and the last leaf if the tree shrinks.
    pub fn update_leaves(&mut self, leaf_count: usize, leaves: impl Iterator<Item = (usize, Digest)>) -> Digest {
        if leaf_count == 0 {
            return Digest::default();
        }
        let depth = leaf_count.next_power_of_two().ilog2() as usize;
        self.levels.resize_with(depth + 1, Vec::new);
        for (level_index, level) in self.levels.iter_mut().enumerate() {
            level.resize(leaf_count.div_ceil(1 << level_index), Digest::default());
        }
        let mut dirty_indexes = Vec::new();
        for (index, digest) in leaves {
            self.levels[0][index] = digest;
            dirty_indexes.push(index);
        }
        let mut node_hasher = create_node_hasher();
        for level_index in 0..depth {
            convert_to_parent_indexes(&mut dirty_indexes);
            let (lower_levels, upper_levels) = self.levels.split_at_mut(level_index + 1);
            node_hasher.update_digests(&lower_levels[level_index], &dirty_indexes, &mut upper_levels[0], |_, _| {});
        }
        self.levels[depth][0]
    }
}
