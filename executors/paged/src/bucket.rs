//! One bucket of the replay window (E3) and its incrementally computed `bucket_root` (E16).

use bytemuck::{Pod, Zeroable};

use crate::hash_set::TransactionHashSet;
use crate::hashing::{Tag, TaggedHasher, hash_commitment, hash_node};
use crate::records::{Digest, TransactionHash};

const HASHES_PER_LEAF: usize = 256;

#[derive(Default)]
pub struct Bucket {
    pub hashes: TransactionHashSet,
    pub accumulator: Accumulator,
}

/// The record of one bucket in `window_root` or `payments_root`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct WindowRecord {
    pub key: u64,
    pub bucket_root: Digest,
}

/// Returns the suffix of `records` whose keys are above `bound`.
pub fn get_records_above(records: &[WindowRecord], bound: u64) -> &[WindowRecord] {
    &records[records.partition_point(|record| record.key <= bound)..]
}

/// The right edge of a bucket's Merkle tree, which is all that an append needs.
#[derive(Clone)]
pub struct Accumulator {
    hash_count: usize,
    /// The roots of the perfect subtrees over the full leaves, largest first.
    peaks: Vec<Digest>,
    partial_leaf: TaggedHasher,
    root: Digest,
}

impl Default for Accumulator {
    fn default() -> Self {
        Self { hash_count: 0, peaks: Vec::new(), partial_leaf: TaggedHasher::new(Tag::Leaf), root: Digest::default() }
    }
}

impl Accumulator {
    /// At least one hash has been appended.
    pub fn get_record(&self, key: u64) -> WindowRecord {
        WindowRecord { key, bucket_root: self.root }
    }

    pub fn append_hashes(&mut self, mut hashes: &[TransactionHash]) {
        while !hashes.is_empty() {
            let free_count = HASHES_PER_LEAF - self.hash_count % HASHES_PER_LEAF;
            let (head, tail) = hashes.split_at(free_count.min(hashes.len()));
            self.partial_leaf.append_bytes(head.as_flattened());
            self.hash_count += head.len();
            if head.len() == free_count {
                self.finish_leaf();
            }
            hashes = tail;
        }
        let has_partial_leaf = !self.hash_count.is_multiple_of(HASHES_PER_LEAF);
        let partial_leaf = has_partial_leaf.then(|| self.partial_leaf.clone().into_digest());
        let subtrees = self.peaks.iter().copied().chain(partial_leaf);
        let merkle_root = subtrees.rev().reduce(|right, left| hash_node(&left, &right)).unwrap_or_default();
        self.root = hash_commitment(Tag::Bucket, self.hash_count, &merkle_root);
    }

    fn finish_leaf(&mut self) {
        let leaf = std::mem::replace(&mut self.partial_leaf, TaggedHasher::new(Tag::Leaf)).into_digest();
        let merge_count = (self.hash_count / HASHES_PER_LEAF).trailing_zeros() as usize;
        let merged_peaks = self.peaks.drain(self.peaks.len() - merge_count..);
        let peak = merged_peaks.rfold(leaf, |right, left| hash_node(&left, &right));
        self.peaks.push(peak);
    }
}
