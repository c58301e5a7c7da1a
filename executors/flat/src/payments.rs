//! The payment window (V3) as one first-in, first-out log of hashes, which are addressed by sequence number.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use anyhow::{Result, ensure};

use crate::array::{Array, PREFETCH_DISTANCE};
use crate::hashing::Tag;
use crate::layout::{Digest, PaymentHash, TransactionId};
use crate::merkle::MerkleTree;
use crate::payment_index::PaymentIndex;
use crate::window::{compute_window_root, remove_entries_through};

const SEGMENT_LEN: usize = 1 << 16;
/// Bounds the deallocation in one commit. A block fills at most 4 segments.
const MAX_FREED_SEGMENTS: usize = 8;

/// Fixed-size segments, so that neither growth nor removal moves a hash.
#[derive(Default)]
struct Log {
    segments: VecDeque<Vec<PaymentHash>>,
    /// The sequence number of `segments[0][0]`.
    first_sequence: u64,
    /// The sequence numbers of the committed payment window.
    live: Range<u64>,
}

impl Log {
    fn get_hash(&self, sequence: u64) -> &PaymentHash {
        let offset = (sequence - self.first_sequence) as usize;
        &self.segments[offset / SEGMENT_LEN][offset % SEGMENT_LEN]
    }

    fn append_hashes(&mut self, mut hashes: &[PaymentHash]) {
        self.live.end += hashes.len() as u64;
        while !hashes.is_empty() {
            let Some(segment) = self.segments.back_mut().filter(|segment| segment.len() < SEGMENT_LEN) else {
                self.segments.push_back(Vec::with_capacity(SEGMENT_LEN));
                continue;
            };
            let (head, tail) = hashes.split_at(hashes.len().min(SEGMENT_LEN - segment.len()));
            segment.extend_from_slice(head);
            hashes = tail;
        }
    }

    fn free_expired_segments(&mut self, max_segment_count: usize) {
        let segment_count = max_segment_count.min((self.live.start - self.first_sequence) as usize / SEGMENT_LEN);
        self.segments.drain(..segment_count);
        self.first_sequence += (segment_count * SEGMENT_LEN) as u64;
    }
}

#[derive(Default)]
pub struct Payments {
    payments_after: u64,
    log: Log,
    /// The bucket of the pending block. Its sequence numbers follow those of the log.
    pending_hashes: Array<PaymentHash>,
    index: PaymentIndex,
    /// The root of each bucket by key, including the pending bucket.
    roots: BTreeMap<u64, Digest>,
    /// The sequence number that follows each committed bucket, by key.
    end_sequences: BTreeMap<u64, u64>,
}

fn compute_bucket_root(hashes: &[PaymentHash]) -> Digest {
    MerkleTree::<PaymentHash, 256>::new(Tag::Bucket).update_suffix(hashes, 0)
}

impl Payments {
    /// Returns the committed `payments_after`.
    pub fn get_payments_after(&self) -> u64 {
        self.payments_after
    }

    /// Returns `payments_root` (V21) of a state with `payments_after`.
    pub fn compute_root(&self, payments_after: u64) -> Digest {
        compute_window_root(&self.roots, payments_after)
    }

    #[inline]
    pub fn prefetch_hash(&self, hash: &PaymentHash) {
        self.index.prefetch_hash(hash);
    }

    /// Appends `hash` to the pending bucket unless any bucket holds it, and returns whether it was appended.
    #[inline]
    pub fn insert_hash(&mut self, hash: &PaymentHash) -> bool {
        let Self { log, pending_hashes, index, .. } = self;
        let live = log.live.start..log.live.end + pending_hashes.len() as u64;
        let is_new = index.insert_hash(hash, &live, |sequence| match sequence.checked_sub(log.live.end) {
            Some(offset) => pending_hashes[offset as usize] == *hash,
            None => log.get_hash(sequence) == hash,
        });
        if is_new {
            pending_hashes.push(*hash);
        }
        is_new
    }

    /// Computes the root of the pending bucket, whose key is `height`.
    pub fn finish_block(&mut self, height: u64) {
        if !self.pending_hashes.is_empty() {
            self.roots.insert(height, compute_bucket_root(&self.pending_hashes));
        }
    }

    /// The removal of V11 step 3 is deferred to here, so that it needs no undo.
    pub fn commit_block(&mut self, height: u64, payments_after: u64) {
        self.remove_buckets(payments_after, MAX_FREED_SEGMENTS);
        if !self.pending_hashes.is_empty() {
            self.log.append_hashes(&self.pending_hashes);
            self.end_sequences.insert(height, self.log.live.end);
            self.pending_hashes.set_len(0);
        }
    }

    pub fn discard_block(&mut self, height: u64) {
        for (offset, hash) in self.pending_hashes.iter().enumerate() {
            if let Some(next_hash) = self.pending_hashes.get(offset + PREFETCH_DISTANCE) {
                self.index.prefetch_hash(next_hash);
            }
            self.index.remove_hash(hash, self.log.live.end + offset as u64);
        }
        self.pending_hashes.set_len(0);
        self.roots.remove(&height);
    }

    /// Sets `payments_after`, and prepares for about `hash_count` hashes from [`Self::append_bucket`].
    pub fn prepare_buckets(&mut self, payments_after: u64, hash_count: usize) {
        self.remove_buckets(payments_after, usize::MAX);
        self.index.reserve_slots(hash_count, &self.log.live);
    }

    /// Appends a committed bucket. `key` must exceed every other key.
    pub fn append_bucket(&mut self, key: u64, hashes: &[PaymentHash]) {
        self.roots.insert(key, compute_bucket_root(hashes));
        for chunk in hashes.chunks(SEGMENT_LEN) {
            let first_sequence = self.log.live.end;
            self.log.append_hashes(chunk);
            self.index.insert_hashes(chunk, first_sequence, &self.log.live);
        }
        self.end_sequences.insert(key, self.log.live.end);
    }

    fn remove_buckets(&mut self, payments_after: u64, max_freed_segments: usize) {
        self.payments_after = payments_after;
        remove_entries_through(&mut self.roots, payments_after);
        if let Some(end_sequence) = remove_entries_through(&mut self.end_sequences, payments_after) {
            self.log.live.start = end_sequence;
        }
        self.log.free_expired_segments(max_freed_segments);
    }

    /// V23, step 3, on a state at `height`.
    pub fn apply_payments(
        &mut self,
        height: u64,
        new_height: u64,
        payments_after: u64,
        payments: &[TransactionId],
    ) -> Result<()> {
        ensure!(
            (self.payments_after..=new_height).contains(&payments_after),
            "payments_after {payments_after} is outside {} to {new_height}",
            self.payments_after
        );
        let live_count = payments.iter().filter(|payment| payment.height.get() > payments_after).count();
        self.prepare_buckets(payments_after, live_count);
        let mut min_key = height + 1;
        for bucket in payments.chunk_by(|left, right| left.height == right.height) {
            let key = bucket[0].height.get();
            ensure!((min_key..=new_height).contains(&key), "payment height {key} is outside {min_key} to {new_height}");
            min_key = key + 1;
            if key > payments_after {
                self.append_bucket(key, &bucket.iter().map(|payment| payment.hash).collect::<Vec<_>>());
            }
        }
        Ok(())
    }
}
