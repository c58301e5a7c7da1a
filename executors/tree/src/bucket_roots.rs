//! The incremental commitment to a window's buckets (E16, V21). It stores no hashes.

use crate::hashing::{Digest, LANE_COUNT, Tag, hash_chunks, start_hash};
use crate::merkle::{commit_records, hash_commitment, hash_pair};
use crate::parallel::{MIN_PARALLEL_RECORDS, process_chunks};
use crate::records::{ShortHash, U64};
use bytemuck::{Pod, Zeroable, cast_slice};
use graviola::hashing::sha2::Sha256Context;
use std::collections::BTreeMap;

const HASHES_PER_LEAF: usize = 256;

/// What extending one bucket's commitment requires. It is a small value, so each version has its own copy.
#[derive(Clone)]
struct Frontier {
    hash_count: usize,
    /// Roots of the perfect subtrees over the full leaves, largest first.
    peaks: Vec<Digest>,
    /// The hash state of the last, partial leaf.
    partial_leaf: Sha256Context,
    bucket_root: Digest,
}

impl Frontier {
    fn new() -> Self {
        Self { hash_count: 0, peaks: Vec::new(), partial_leaf: start_hash(Tag::Leaf), bucket_root: [0; 32] }
    }

    fn append_hashes(&mut self, hashes: &[ShortHash]) {
        let vacant_count = self.hash_count.next_multiple_of(HASHES_PER_LEAF) - self.hash_count;
        let (head, rest) = hashes.split_at(vacant_count.min(hashes.len()));
        self.partial_leaf.update(head.as_flattened());
        self.hash_count += head.len();
        if vacant_count > 0 && head.len() == vacant_count {
            let leaf = std::mem::replace(&mut self.partial_leaf, start_hash(Tag::Leaf));
            self.push_leaf(leaf.finish());
        }

        let (groups, tail) = rest.as_chunks::<HASHES_PER_LEAF>();
        let mut leaves = vec![[0; 32]; groups.len()];
        process_chunks(&mut leaves, LANE_COUNT, true, |start_index, leaves| {
            hash_chunks(Tag::Leaf, cast_slice(&groups[start_index..][..leaves.len()]), size_of_val(&groups[0]), leaves);
        });
        for leaf in leaves {
            self.hash_count += HASHES_PER_LEAF;
            self.push_leaf(leaf);
        }
        self.partial_leaf.update(tail.as_flattened());
        self.hash_count += tail.len();

        let partial_leaf =
            (!self.hash_count.is_multiple_of(HASHES_PER_LEAF)).then(|| self.partial_leaf.clone().finish());
        let subtree_roots = self.peaks.iter().copied().chain(partial_leaf);
        let merkle_root = subtree_roots.rev().reduce(|right, left| hash_pair(&left, &right)).unwrap_or_default();
        self.bucket_root = hash_commitment(Tag::Bucket, self.hash_count, &merkle_root);
    }

    /// Adds the full leaf that ends at `hash_count`, merging it with its left siblings.
    fn push_leaf(&mut self, leaf: Digest) {
        let first_sibling = self.peaks.len() - (self.hash_count / HASHES_PER_LEAF).trailing_zeros() as usize;
        let peak = self.peaks.drain(first_sibling..).rev().fold(leaf, |right, left| hash_pair(&left, &right));
        self.peaks.push(peak);
    }
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct WindowRecord {
    key: U64,
    bucket_root: Digest,
}

/// Non-empty `hashes` to append to the bucket `key`.
pub struct Addition {
    pub key: u64,
    pub hashes: Vec<ShortHash>,
}

pub fn count_hashes(additions: &[Addition]) -> usize {
    additions.iter().map(|addition| addition.hashes.len()).sum()
}

#[derive(Default)]
pub struct BucketRoots {
    frontiers: BTreeMap<u64, Box<Frontier>>,
    /// By ascending key, and contiguous, so that an untouched bucket costs no cache miss.
    records: Vec<WindowRecord>,
    /// The buckets that the pending version extends.
    pending_frontiers: BTreeMap<u64, Box<Frontier>>,
    pending_records: Vec<WindowRecord>,
}

impl BucketRoots {
    /// Extends the pending version. The keys of `additions` must be distinct.
    pub fn append_hashes(&mut self, additions: &[Addition]) {
        let take_frontier = |Addition { key, .. }: &Addition| {
            let frontier = self.pending_frontiers.remove(key).or_else(|| self.frontiers.get(key).cloned());
            (*key, frontier.unwrap_or_else(|| Box::new(Frontier::new())))
        };
        let mut frontiers: Vec<_> = additions.iter().map(take_frontier).collect();
        let is_parallel = count_hashes(additions) >= MIN_PARALLEL_RECORDS;
        process_chunks(&mut frontiers, additions.len() / 16 + 1, is_parallel, |start_index, frontiers| {
            for ((_, frontier), addition) in frontiers.iter_mut().zip(&additions[start_index..]) {
                frontier.append_hashes(&addition.hashes);
            }
        });
        self.pending_frontiers.extend(frontiers);
    }

    /// Completes the pending version without the buckets up to `removed_through`, and returns its root.
    pub fn finish_version(&mut self, removed_through: u64) -> Digest {
        let count_through = |records: &[WindowRecord], key| records.partition_point(|record| record.key.get() <= key);
        let mut remaining = &self.records[count_through(&self.records, removed_through)..];
        self.pending_records.clear();
        for (&key, frontier) in self.pending_frontiers.range(removed_through + 1..) {
            let (lower, rest) = remaining.split_at(count_through(remaining, key - 1));
            self.pending_records.extend_from_slice(lower);
            self.pending_records.push(WindowRecord { key: U64::new(key), bucket_root: frontier.bucket_root });
            remaining = &rest[usize::from(rest.first().is_some_and(|record| record.key.get() == key))..];
        }
        self.pending_records.extend_from_slice(remaining);
        commit_records(Tag::Window, &self.pending_records)
    }

    /// Must follow `finish_version` with the same `removed_through`.
    pub fn commit_version(&mut self, removed_through: u64) {
        std::mem::swap(&mut self.records, &mut self.pending_records);
        self.frontiers.extend(std::mem::take(&mut self.pending_frontiers));
        self.frontiers.extract_if(..=removed_through, |_, _| true).for_each(drop);
    }

    pub fn discard_version(&mut self) {
        self.pending_frontiers.clear();
    }
}
