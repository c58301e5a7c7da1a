//! One expiry height's transaction hashes (E3), with a lookup index and an incremental root.

use std::ops::Range;

use anyhow::{Result, ensure};

use crate::hash_index::{HashIndex, LookupKey, PREFETCH_BATCH_SIZE};
use crate::hashing::Tag;
use crate::merkle::{HASHES_PER_LEAF, MerkleTree, hash_commitment};
use crate::records::{Digest, TransactionHash};

/// The list is stored in chunks, so that growth never copies it.
const HASHES_PER_CHUNK: usize = HASHES_PER_LEAF;
/// E3 allows a failure above 2^29 hashes. The `u32` list indexes leave room for a block beyond this limit.
const MAX_BUCKET_HASHES: usize = 1 << 31;

pub fn check_hash_count(hash_count: usize) -> Result<()> {
    ensure!(hash_count <= MAX_BUCKET_HASHES, "hash_count {hash_count} exceeds MAX_BUCKET_HASHES ({MAX_BUCKET_HASHES})");
    Ok(())
}

pub struct Bucket {
    chunks: Vec<Vec<TransactionHash>>,
    hash_count: usize,
    committed_hash_count: usize,
    index: HashIndex,
    tree: MerkleTree,
    /// The length of the list prefix that `tree` covers correctly.
    hashed_count: usize,
    root: Digest,
}

impl Bucket {
    pub fn with_capacity(hash_count: usize) -> Self {
        Self {
            chunks: Vec::new(),
            hash_count: 0,
            committed_hash_count: 0,
            index: HashIndex::with_capacity(hash_count),
            tree: MerkleTree::default(),
            hashed_count: 0,
            root: Digest::default(),
        }
    }

    pub fn get_hash_count(&self) -> usize {
        self.hash_count
    }

    /// Returns the root as of the last `update_root`.
    pub fn get_root(&self) -> Digest {
        self.root
    }

    pub fn is_root_stale(&self) -> bool {
        self.hashed_count != self.hash_count
    }

    #[inline]
    pub fn prefetch_slot(&self, fingerprint: u32) {
        self.index.prefetch_slot(fingerprint);
    }

    #[inline]
    pub fn contains_hash(&self, key: &LookupKey) -> bool {
        let is_match = |index: usize| self.chunks[index / HASHES_PER_CHUNK][index % HASHES_PER_CHUNK] == key.hash;
        self.index.find_entry(key.fingerprint, is_match).is_some()
    }

    /// Appends a hash that the bucket does not contain.
    #[inline]
    pub fn append_hash(&mut self, key: &LookupKey) {
        self.index.insert_entry(key.fingerprint, self.hash_count, self.hash_count, |_| false);
        self.reserve_chunk(1).push(key.hash);
        self.hash_count += 1;
    }

    /// Returns the last chunk, with capacity for `additional_count` more hashes, which must fit in one chunk.
    #[inline]
    fn reserve_chunk(&mut self, additional_count: usize) -> &mut Vec<TransactionHash> {
        if self.hash_count.is_multiple_of(HASHES_PER_CHUNK) {
            self.chunks.push(Vec::new());
        }
        let chunk = &mut self.chunks[self.hash_count / HASHES_PER_CHUNK];
        if chunk.len() + additional_count > chunk.capacity() {
            // Doubling would exceed 40 bytes per hash in a window of many small buckets.
            chunk.reserve_exact(
                (self.hash_count / 256 * 16).max(16).max(additional_count).min(HASHES_PER_CHUNK - chunk.len()),
            );
        }
        chunk
    }

    /// Appends and commits every hash, duplicates included (E17, E18).
    pub fn append_committed_hashes(&mut self, mut hashes: &[TransactionHash]) -> Result<()> {
        check_hash_count(self.hash_count + hashes.len())?;
        while !hashes.is_empty() {
            let (part, rest) = hashes.split_at(hashes.len().min(HASHES_PER_CHUNK - self.hash_count % HASHES_PER_CHUNK));
            self.reserve_chunk(part.len()).extend_from_slice(part);
            for batch in part.chunks(PREFETCH_BATCH_SIZE) {
                for (hash, fingerprint) in batch.iter().zip(self.index.prefetch_batch(batch)) {
                    let is_match =
                        |index: usize| self.chunks[index / HASHES_PER_CHUNK][index % HASHES_PER_CHUNK] == *hash;
                    self.index.insert_entry(fingerprint, self.hash_count, self.hash_count, is_match);
                    self.hash_count += 1;
                }
            }
            hashes = rest;
        }
        self.commit_block();
        Ok(())
    }

    pub fn commit_block(&mut self) {
        self.committed_hash_count = self.hash_count;
    }

    /// Removes the hashes that were appended since the last commit.
    pub fn discard_block(&mut self) {
        if self.hash_count == self.committed_hash_count {
            return;
        }
        let mut list_index = self.committed_hash_count;
        for chunk in &mut self.chunks[self.committed_hash_count / HASHES_PER_CHUNK..] {
            let retained_count = list_index % HASHES_PER_CHUNK;
            for batch in chunk[retained_count..].chunks(PREFETCH_BATCH_SIZE) {
                for fingerprint in self.index.prefetch_batch(batch) {
                    self.index.remove_entry(fingerprint, list_index);
                    list_index += 1;
                }
            }
            chunk.truncate(retained_count);
        }
        self.hash_count = self.committed_hash_count;
        self.chunks.truncate(self.hash_count.div_ceil(HASHES_PER_CHUNK));
        // The tree shrinks, so the path of the last remaining leaf is stale.
        self.hashed_count = self.hashed_count.min(self.hash_count.saturating_sub(1));
    }

    pub fn list_stale_leaves(&self) -> Range<usize> {
        self.hashed_count / HASHES_PER_LEAF..self.chunks.len()
    }

    pub fn get_leaf_hashes(&self, leaf_index: usize) -> &[TransactionHash] {
        &self.chunks[leaf_index]
    }

    /// Takes the digests of `list_stale_leaves`. The bucket must not be empty.
    pub fn update_root(&mut self, leaf_digests: &[Digest]) {
        let leaves = self.list_stale_leaves().zip(leaf_digests.iter().copied());
        let merkle_root = self.tree.update_leaves(self.chunks.len(), leaves);
        self.root = hash_commitment(Tag::Bucket, self.hash_count, &merkle_root);
        self.hashed_count = self.hash_count;
    }
}
