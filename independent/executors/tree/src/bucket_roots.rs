//! The incremental commitment to a window's buckets (E16, V21, V47). It stores no hashes.

use crate::hashing::{Digest, LANE_COUNT, Tag, hash_batch, start_hash};
use crate::merkle::{hash_commitment, hash_pair};
use crate::parallel::{MIN_PARALLEL_RECORDS, process_chunks};
use crate::window_records::WindowRecords;
use graviola::hashing::sha2::Sha256Context;
use std::collections::{BTreeMap, VecDeque};

const HASHES_PER_LEAF: usize = 256;

type LeafHashes<const HASH_BYTES: usize> = [[u8; HASH_BYTES]; HASHES_PER_LEAF];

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
    fn split_hashes<'a, const HASH_BYTES: usize>(
        &self,
        hashes: &'a [[u8; HASH_BYTES]],
    ) -> (&'a [[u8; HASH_BYTES]], &'a [LeafHashes<HASH_BYTES>], &'a [[u8; HASH_BYTES]]) {
        let vacant_count = self.hash_count.next_multiple_of(HASHES_PER_LEAF) - self.hash_count;
        let (head, rest) = hashes.split_at(vacant_count.min(hashes.len()));
        let (groups, tail) = rest.as_chunks();
        (head, groups, tail)
    }

    /// Takes the digests of the whole leaves of `split_hashes` from `leaves`.
    fn append_hashes<const HASH_BYTES: usize>(
        &mut self,
        hashes: &[[u8; HASH_BYTES]],
        leaves: impl Iterator<Item = Digest>,
    ) {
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
pub struct Addition<const HASH_BYTES: usize = 24> {
    pub key: u64,
    pub hashes: Vec<[u8; HASH_BYTES]>,
}

pub fn count_hashes<const HASH_BYTES: usize>(additions: &[Addition<HASH_BYTES>]) -> usize {
    additions.iter().map(|addition| addition.hashes.len()).sum()
}

#[derive(Default)]
pub struct BucketRoots {
    frontiers: BTreeMap<u64, Box<Frontier>>,
    /// The buckets that each pending version extends, oldest first.
    pending_frontiers: VecDeque<BTreeMap<u64, Box<Frontier>>>,
    /// The buckets that were extended since the last `finish_version`.
    new_frontiers: BTreeMap<u64, Box<Frontier>>,
    /// Includes the pending versions.
    records: WindowRecords,
}

impl BucketRoots {
    /// Looks `key` up in the newest finished version.
    fn find_frontier(&self, key: u64) -> Option<&Frontier> {
        let mut versions = self.pending_frontiers.iter().rev().chain([&self.frontiers]);
        versions.find_map(|frontiers| frontiers.get(&key).map(Box::as_ref))
    }

    /// Extends the next version. The keys of `additions` must be distinct.
    pub fn append_hashes<const HASH_BYTES: usize>(&mut self, additions: &[Addition<HASH_BYTES>]) {
        let take_frontier = |Addition { key, .. }: &Addition<HASH_BYTES>| {
            let frontier = self.new_frontiers.remove(key).or_else(|| self.find_frontier(*key).cloned().map(Box::new));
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
        self.new_frontiers.extend(frontiers);
    }

    /// Makes the next version pending, without the buckets below `min_key`, and returns its root.
    pub fn finish_version(&mut self, min_key: u64) -> Digest {
        self.records.write_roots(self.new_frontiers.iter().map(|(&key, frontier)| (key, Some(frontier.bucket_root))));
        self.pending_frontiers.push_back(std::mem::take(&mut self.new_frontiers));
        self.records.compute_window_root(min_key)
    }

    /// Commits the oldest pending version, whose `finish_version` had the same `min_key`.
    pub fn commit_version(&mut self, min_key: u64) {
        self.records.remove_prefix(min_key);
        self.frontiers.extend(self.pending_frontiers.pop_front().unwrap_or_default());
        self.frontiers.extract_if(..min_key, |_, _| true).for_each(drop);
    }

    /// Discards the newest pending version.
    pub fn discard_version(&mut self) {
        let keys = self.pending_frontiers.pop_back().unwrap_or_default().into_keys();
        let roots: Vec<_> =
            keys.map(|key| (key, self.find_frontier(key).map(|frontier| frontier.bucket_root))).collect();
        self.records.write_roots(roots.into_iter());
    }
}
