//! One expiry's hashes (E3) and their incremental commitment (E16).

use crate::hash_log::HashLog;
use crate::merkle::{Digest, Tag, compute_merkle_root, hash_commitment, hash_pair, start_hash};
use crate::records::TransactionHash;
use graviola::hashing::sha2::Sha256Context;

const HASHES_PER_LEAF: usize = 256;

/// The commitment to a prefix of the log. It is a small value, so each version has its own copy.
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

    /// Extends the commitment to cover all of `hashes`.
    fn extend_to(&mut self, hashes: &[TransactionHash]) {
        while self.hash_count < hashes.len() {
            let remaining = &hashes[self.hash_count..];
            let (leaf_index, leaf_offset) = (self.hash_count / HASHES_PER_LEAF, self.hash_count % HASHES_PER_LEAF);
            if leaf_offset == 0 && remaining.len() >= HASHES_PER_LEAF {
                let subtree_height = (remaining.len() / HASHES_PER_LEAF).ilog2().min(leaf_index.trailing_zeros());
                let subtree_hashes = &remaining[..HASHES_PER_LEAF << subtree_height];
                self.push_peak(compute_merkle_root(subtree_hashes, HASHES_PER_LEAF), leaf_index >> subtree_height);
                self.hash_count += subtree_hashes.len();
                continue;
            }
            let leaf_hashes = &remaining[..remaining.len().min(HASHES_PER_LEAF - leaf_offset)];
            self.partial_leaf.update(leaf_hashes.as_flattened());
            self.hash_count += leaf_hashes.len();
            if self.hash_count.is_multiple_of(HASHES_PER_LEAF) {
                let leaf = std::mem::replace(&mut self.partial_leaf, start_hash(Tag::Leaf));
                self.push_peak(leaf.finish(), leaf_index);
            }
        }
        let partial_leaf =
            (!self.hash_count.is_multiple_of(HASHES_PER_LEAF)).then(|| self.partial_leaf.clone().finish());
        let subtree_roots = self.peaks.iter().copied().chain(partial_leaf);
        let merkle_root = subtree_roots.rev().reduce(|right, left| hash_pair(&left, &right)).unwrap_or_default();
        self.bucket_root = hash_commitment(Tag::Bucket, self.hash_count, &merkle_root);
    }

    /// Adds the root of the perfect subtree at `position` of its level, merging it with its left siblings.
    fn push_peak(&mut self, digest: Digest, position: usize) {
        let first_sibling = self.peaks.len() - position.trailing_ones() as usize;
        let peak = self.peaks.drain(first_sibling..).rev().fold(digest, |right, left| hash_pair(&left, &right));
        self.peaks.push(peak);
    }
}

pub struct Bucket {
    pub log: HashLog,
    committed: Frontier,
    pending: Option<Frontier>,
}

impl Bucket {
    /// Creates a bucket in which all of `log` is uncommitted.
    pub fn new(log: HashLog) -> Self {
        Self { log, committed: Frontier::new(), pending: None }
    }

    pub fn count_uncommitted_hashes(&self) -> usize {
        self.log.get_hashes().len() - self.committed.hash_count
    }

    /// Computes the pending version, which covers the whole log.
    pub fn update_root(&mut self) {
        self.pending.get_or_insert_with(|| self.committed.clone()).extend_to(self.log.get_hashes());
    }

    pub fn get_root(&self) -> Digest {
        self.pending.as_ref().unwrap_or(&self.committed).bucket_root
    }

    pub fn commit_version(&mut self) {
        if let Some(pending) = self.pending.take() {
            self.committed = pending;
        }
    }

    pub fn has_committed_hashes(&self) -> bool {
        self.committed.hash_count > 0
    }

    pub fn discard_version(&mut self) {
        self.pending = None;
        self.log.truncate_hashes(self.committed.hash_count);
    }
}
