//! Merkle trees and record commitments (E14, E15).

use zerocopy::{Immutable, IntoBytes};

use crate::hashing::{Tag, hash_tagged};
use crate::parallel::Schedule;
use crate::records::Digest;

/// The group size of every commitment except a bucket's (E16).
pub const RECORDS_PER_LEAF: usize = 8;
/// A power of two, so that each task's root is a node of the whole tree.
const LEAVES_PER_TASK: usize = 128;

pub fn hash_leaf<T: IntoBytes + Immutable>(records: &[T]) -> Digest {
    hash_tagged(Tag::Leaf, &[records.as_bytes()])
}

/// Returns the digest at `parent_index` in the level above `level`.
#[inline]
pub fn compute_parent(level: &[Digest], parent_index: usize) -> Digest {
    match level.get(2 * parent_index..2 * parent_index + 2) {
        Some(pair) => hash_tagged(Tag::Node, &[pair.as_flattened()]),
        None => level[2 * parent_index],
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
        compute_root(task_records.chunks(RECORDS_PER_LEAF).map(hash_leaf).collect())
    });
    hash_commitment(tag, records.len(), &compute_root(subtree_roots))
}

fn compute_root(mut level: Vec<Digest>) -> Digest {
    while level.len() > 1 {
        let parent_count = level.len().div_ceil(2);
        for parent_index in 0..parent_count {
            level[parent_index] = compute_parent(&level, parent_index);
        }
        level.truncate(parent_count);
    }
    level.first().copied().unwrap_or_default()
}

/// A resizable tree that stores every level, leaves first.
#[derive(Default)]
pub struct MerkleTree {
    levels: Vec<Vec<Digest>>,
}

impl MerkleTree {
    /// Resizes the tree to `leaf_count` (at least 1), writes `leaves` and returns the root.
    ///
    /// `leaves` ascend by index. They include every new leaf, and the last leaf if the tree shrinks.
    pub fn update_leaves(&mut self, leaf_count: usize, leaves: impl Iterator<Item = (usize, Digest)>) -> Digest {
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
        for level_index in 0..depth {
            convert_to_parent_indexes(&mut dirty_indexes);
            for &index in &dirty_indexes {
                self.levels[level_index + 1][index] = compute_parent(&self.levels[level_index], index);
            }
        }
        self.levels[depth][0]
    }
}
