//! The incremental commitment to a window's buckets (E16, V21). It stores no hashes.

use crate::hashing::{Digest, LANE_COUNT, Tag, hash_batch, start_hash};
use crate::merkle::{hash_commitment, hash_pair};
use crate::parallel::{MIN_PARALLEL_RECORDS, process_chunks};
use crate::records::ShortHash;
use crate::window_records::WindowRecords;
use graviola::hashing::sha2::Sha256Context;
use std::collections::BTreeMap;

const HASHES_PER_LEAF: usize = 256;

type LeafHashes = [ShortHash; HASHES_PER_LEAF];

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

    /// Splits `hashes` into those that continue the partial leaf, whole leaves, and the rest.
    fn split_hashes<'a>(&self, hashes: &'a [ShortHash]) -> (&'a [ShortHash], &'a [LeafHashes], &'a [ShortHash]) {
        let vacant_count = self.hash_count.next_multiple_of(HASHES_PER_LEAF) - self.hash_count;
        let (head, rest) = hashes.split_at(vacant_count.min(hashes.len()));
        let (groups, tail) = rest.as_chunks();
        (head, groups, tail)
    }

    /// Takes the digests of the whole leaves of `split_hashes` from `leaves`.
    fn append_hashes(&mut self, hashes: &[ShortHash], leaves: impl Iterator<Item = Digest>) {
        let (head, groups, tail) = self.split_hashes(hashes);
        self.partial_leaf.update(head.as_flattened());
        self.hash_count += head.len();
        if !head.is_empty() && self.hash_count.is_multiple_of(HASHES_PER_LEAF) {
            let leaf = std::mem::replace(&mut self.partial_leaf, start_hash(Tag::Leaf));
            self.push_leaf(leaf.finish());
        }

        for leaf in leaves.take(groups.len()) {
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
    /// The buckets that the pending version extends.
    pending_frontiers: BTreeMap<u64, Box<Frontier>>,
    /// Includes the pending version once `finish_version` has run.
    records: WindowRecords,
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
        process_chunks(&mut frontiers, additions.len() / 8 + 1, is_parallel, |start_index, frontiers| {
            // The whole leaves of several buckets share a batch.
            let additions = &additions[start_index..];
            let groups = frontiers
                .iter()
                .zip(additions)
                .flat_map(|((_, frontier), addition)| frontier.split_hashes(&addition.hashes).1);
            let payloads: Vec<_> = groups.map(|group| group.as_flattened()).collect();
            let mut leaves = vec![[0; 32]; payloads.len()];
            process_chunks(&mut leaves, LANE_COUNT, true, |start_index, leaves| {
                hash_batch(Tag::Leaf, &payloads[start_index..][..leaves.len()], leaves);
            });
            let mut leaves = leaves.into_iter();
            for ((_, frontier), addition) in frontiers.iter_mut().zip(additions) {
                frontier.append_hashes(&addition.hashes, &mut leaves);
            }
        });
        self.pending_frontiers.extend(frontiers);
    }

    /// Completes the pending version without the buckets up to `removed_through`, and returns its root.
    pub fn finish_version(&mut self, removed_through: u64) -> Digest {
        self.records
            .write_roots(self.pending_frontiers.iter().map(|(&key, frontier)| (key, Some(frontier.bucket_root))));
        self.records.compute_window_root(removed_through)
    }

    /// Must follow `finish_version` with the same `removed_through`.
    pub fn commit_version(&mut self, removed_through: u64) {
        self.records.remove_prefix(removed_through);
        self.frontiers.extend(std::mem::take(&mut self.pending_frontiers));
        self.frontiers.extract_if(..=removed_through, |_, _| true).for_each(drop);
    }

    pub fn discard_version(&mut self) {
        let get_committed_root = |key| (key, self.frontiers.get(&key).map(|frontier| frontier.bucket_root));
        self.records.write_roots(std::mem::take(&mut self.pending_frontiers).into_keys().map(get_committed_root));
    }
}
