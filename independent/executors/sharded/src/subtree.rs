//! The Merkle subtree of one shard, of records or of branch roots.

use anyhow::Result;

use crate::hashing::BATCH_SIZE;
use crate::memory::{Region, prefetch_value};
use crate::merkle::{convert_to_parent_indexes, create_node_hasher, get_group};
use crate::records::Digest;

/// A power of two, so that a subtree's root is a node of the whole tree. The digests fill exactly one huge page.
pub const LEAF_CAPACITY: usize = 1 << 15;
/// Consecutive shards form one task until they have this many changes, which fills the batches of hashes.
const MIN_CHANGES_PER_TASK: usize = 112;

pub struct Subtree {
    pub leaf_count: usize,
    /// Digests in binary heap order: the root is at index 1, and a level of capacity `n` starts at index `n`.
    nodes: Region,
}

impl Subtree {
    pub fn allocate(use_huge_pages: bool) -> Result<Self> {
        Ok(Self { leaf_count: 0, nodes: Region::allocate(2 * LEAF_CAPACITY * size_of::<Digest>(), use_huge_pages)? })
    }

    pub fn get_root(&self) -> Digest {
        self.nodes.as_chunks().0[1]
    }

    #[inline]
    pub fn get_leaf(&self, index: usize) -> &Digest {
        &self.nodes.as_chunks().0[LEAF_CAPACITY + index]
    }

    #[inline]
    pub fn get_leaves_mut(&mut self) -> &mut [Digest] {
        &mut self.nodes.as_chunks_mut().0[LEAF_CAPACITY..][..self.leaf_count]
    }

    /// Computes every node above the leaves.
    pub fn hash_all_levels(&mut self) {
        let (mut level_start, mut level_length, mut hasher) = (LEAF_CAPACITY, self.leaf_count, create_node_hasher());
        while level_start > 1 {
            let (upper_levels, level) = self.nodes.as_chunks_mut().0.split_at_mut(level_start);
            let children = &level[..level_length];
            (level_start, level_length) = (level_start / 2, level_length.div_ceil(2));
            hasher.write_digests(children, &mut upper_levels[level_start..][..level_length]);
        }
    }

    /// Returns the one or two children of node `index` in the level of capacity `level_capacity`.
    #[inline]
    fn get_children(&self, level_capacity: usize, index: usize) -> &[Digest] {
        let last_child_index = (self.leaf_count - 1) * 2 * level_capacity / LEAF_CAPACITY;
        get_group(&self.nodes.as_chunks().0[2 * level_capacity..][..=last_child_index], index, 2)
    }
}

/// Recomputes the ancestors of the leaves at the ascending `indexes` in the concatenation of all `subtrees`.
///
/// A small block changes too few leaves of one subtree to fill a batch of hashes, so a batch spans subtrees.
pub fn rehash_ancestors(subtrees: &mut [&mut Subtree], mut indexes: Vec<usize>) {
    let mut hasher = create_node_hasher();
    for depth in (0..LEAF_CAPACITY.ilog2()).rev() {
        convert_to_parent_indexes(&mut indexes);
        let level_capacity = 1 << depth;
        let split_index = |&index: &usize| (index >> depth, index & (level_capacity - 1));
        for batch in indexes.chunks(BATCH_SIZE) {
            for (subtree_index, index) in batch.iter().map(split_index) {
                // This also loads the sibling that the next level reads.
                prefetch_value(&subtrees[subtree_index].nodes[(level_capacity + index) * size_of::<Digest>()]);
            }
            let digests = hasher.hash_groups(
                batch
                    .iter()
                    .map(split_index)
                    .map(|(subtree_index, index)| subtrees[subtree_index].get_children(level_capacity, index)),
            );
            for ((subtree_index, index), digest) in batch.iter().map(split_index).zip(&digests) {
                subtrees[subtree_index].nodes.as_chunks_mut().0[level_capacity + index] = *digest;
            }
        }
    }
}

/// Groups pairs of a shard and its changes into tasks of at least `MIN_CHANGES_PER_TASK` changes, except the last.
pub fn group_tasks<S, C>(
    mut pairs: impl Iterator<Item = (S, C)>,
    count_changes: impl Fn(&C) -> usize,
) -> impl Iterator<Item = (Vec<S>, Vec<C>)> {
    std::iter::from_fn(move || {
        let (mut shards, mut groups, mut change_count) = (Vec::new(), Vec::new(), 0);
        while change_count < MIN_CHANGES_PER_TASK
            && let Some((shard, changes)) = pairs.next()
        {
            change_count += count_changes(&changes);
            shards.push(shard);
            groups.push(changes);
        }
        (!shards.is_empty()).then_some((shards, groups))
    })
}
