//! `bucket_root` (E16, V21, V47) of append-only hash lists. The leaves of many buckets share the hashing lanes.

use std::borrow::Cow;
use std::ops::Range;

use zerocopy::IntoBytes;

use crate::hashing::{LANE_COUNT, Tag, hash_parts, hash_payloads};
use crate::layout::{Digest, Record};
use crate::parallel::map_chunks;

const HASHES_PER_LEAF: usize = 256;
const TREES_PER_TASK: usize = 256;

/// The nodes of a bucket's Merkle tree that an append needs.
#[derive(Clone, Default)]
pub struct BucketTree {
    /// The roots of the maximal perfect subtrees over the full leaves, from left to right.
    peaks: Vec<Digest>,
    pub hash_count: usize,
    pub root: Digest,
}

fn hash_node(left: &Digest, right: &Digest) -> Digest {
    hash_parts(Tag::Node, [&left[..], right])
}

impl BucketTree {
    /// `leaves` are the digests from the first leaf that was not full to the last leaf of `hash_count` hashes.
    fn append_leaves(&mut self, leaves: &[Digest], hash_count: usize) {
        let full_indexes = self.hash_count / HASHES_PER_LEAF..hash_count / HASHES_PER_LEAF;
        let (full_leaves, partial_leaf) = leaves.split_at(full_indexes.len());
        for (leaf_index, leaf) in full_indexes.zip(full_leaves) {
            let retained_count = self.peaks.len() - leaf_index.trailing_ones() as usize;
            let peak = self.peaks.drain(retained_count..).rfold(*leaf, |right, left| hash_node(&left, &right));
            self.peaks.push(peak);
        }
        let root = self.peaks.iter().chain(partial_leaf).copied().rev().reduce(|right, left| hash_node(&left, &right));
        self.root = hash_parts(Tag::Bucket, [&(hash_count as u64).to_le_bytes()[..], &root.unwrap_or_default()]);
        self.hash_count = hash_count;
    }
}

/// Extends each tree to the hash count that accompanies it. `get_hashes(i, range)` reads the list of `trees[i]`.
pub fn extend_trees<'a, T: Record + 'a>(
    trees: &mut [(BucketTree, usize)],
    get_hashes: impl Fn(usize, Range<usize>) -> Cow<'a, [T]> + Sync,
) {
    let (mut leaves, mut leaf_ranges) = (Vec::new(), Vec::with_capacity(trees.len()));
    for (tree_index, (tree, hash_count)) in trees.iter().enumerate() {
        let first_leaf = leaves.len();
        for start in (tree.hash_count / HASHES_PER_LEAF * HASHES_PER_LEAF..*hash_count).step_by(HASHES_PER_LEAF) {
            leaves.push((leaves.len(), tree_index, start..(start + HASHES_PER_LEAF).min(*hash_count)));
        }
        leaf_ranges.push(first_leaf..leaves.len());
    }
    // A batch takes as long as its longest message.
    leaves.sort_by_key(|(_, _, range)| HASHES_PER_LEAF - range.len());
    let batches = map_chunks(&mut leaves, LANE_COUNT, |_, batch| {
        let payloads: Vec<_> = batch.iter().map(|(_, index, range)| get_hashes(*index, range.clone())).collect();
        let mut digests = [Digest::default(); LANE_COUNT];
        hash_payloads(&[Tag::Leaf as u8], &mut digests[..batch.len()], |lane| payloads[lane].as_bytes());
        digests
    });
    let mut digests = vec![Digest::default(); leaves.len()];
    leaves.iter().zip(batches.as_flattened()).for_each(|((leaf_index, ..), digest)| digests[*leaf_index] = *digest);
    map_chunks(trees, TREES_PER_TASK, |offset, trees| {
        for ((tree, hash_count), range) in trees.iter_mut().zip(&leaf_ranges[offset..]) {
            tree.append_leaves(&digests[range.clone()], *hash_count);
        }
    });
}
