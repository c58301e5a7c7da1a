//! The payment window (V3): one log of hashes in order of consumption, of which each bucket is a range.
//!
//! Removing buckets only advances the log's start. The index ignores the entries before it, and drops them when it
//! next rebuilds their segment.

use std::collections::VecDeque;
use std::ops::Range;

use anyhow::{Result, ensure};

use crate::hash_index::{HashIndex, LookupKey, PREFETCH_BATCH_SIZE};
use crate::hashing::Tag;
use crate::merkle::{HASHES_PER_LEAF, commit_records, compute_root, hash_commitment, hash_leaf};
use crate::parallel::Schedule;
use crate::records::{BucketRecord, Digest, PaymentHash, WindowEntry};

const HASHES_PER_CHUNK: usize = 2048;
/// The index stores log offsets modulo this value, which also limits the number of hashes in the window.
const OFFSET_MODULUS: usize = 1 << 31;
/// Bounds the cost of a commit after a decrease of `max_lifetime`.
const MAX_FREED_CHUNKS_PER_COMMIT: usize = 32;

pub struct Payments {
    payments_after: u64,
    chunks: VecDeque<Vec<PaymentHash>>,
    /// The log offset of the first chunk's first hash.
    base_offset: usize,
    /// The log offsets of the consumed hashes, pending ones included.
    live_offsets: Range<usize>,
    committed_end_offset: usize,
    index: HashIndex,
    records: VecDeque<BucketRecord>,
    /// The log offset at which each bucket of `records` ends.
    end_offsets: VecDeque<usize>,
}

/// Returns the offset in `live_offsets` that is congruent to `residue`.
///
/// After wraparound a stale entry can resolve to a live offset. That is harmless, because lookups compare whole hashes.
#[inline]
fn resolve_offset(live_offsets: &Range<usize>, residue: usize) -> Option<usize> {
    let offset = live_offsets.start + residue.wrapping_sub(live_offsets.start) % OFFSET_MODULUS;
    (offset < live_offsets.end).then_some(offset)
}

fn check_payment_count(hash_count: usize) -> Result<()> {
    ensure!(
        hash_count < OFFSET_MODULUS,
        "payment window of {hash_count} hashes is not below the limit {OFFSET_MODULUS}"
    );
    Ok(())
}

impl Payments {
    pub fn with_capacity(hash_count: usize, payments_after: u64) -> Result<Self> {
        check_payment_count(hash_count)?;
        Ok(Self {
            payments_after,
            chunks: VecDeque::new(),
            base_offset: 0,
            live_offsets: 0..0,
            committed_end_offset: 0,
            index: HashIndex::with_capacity(hash_count),
            records: VecDeque::new(),
            end_offsets: VecDeque::new(),
        })
    }

    /// The committed value, also while a block is pending.
    pub fn get_payments_after(&self) -> u64 {
        self.payments_after
    }

    pub fn check_capacity(&self, additional_count: usize) -> Result<()> {
        check_payment_count(self.live_offsets.len() + additional_count)
    }

    #[inline]
    pub fn prefetch_slot(&self, fingerprint: u32) {
        self.index.prefetch_slot(fingerprint);
    }

    #[inline]
    fn get_hash(&self, offset: usize) -> &PaymentHash {
        &self.chunks[(offset - self.base_offset) / HASHES_PER_CHUNK][offset % HASHES_PER_CHUNK]
    }

    /// Copies hashes from `start_offset` until `buffer` or the log ends, and returns them.
    fn copy_hashes<'a>(&self, start_offset: usize, buffer: &'a mut [PaymentHash]) -> &'a [PaymentHash] {
        let offsets = start_offset..self.live_offsets.end.min(start_offset + buffer.len());
        buffer.iter_mut().zip(offsets.clone()).for_each(|(hash, offset)| *hash = *self.get_hash(offset));
        &buffer[..offsets.len()]
    }

    #[inline]
    pub fn contains_hash(&self, key: &LookupKey) -> bool {
        let is_match = |residue| {
            resolve_offset(&self.live_offsets, residue).is_some_and(|offset| *self.get_hash(offset) == key.hash)
        };
        self.index.find_entry(key.fingerprint, is_match).is_some()
    }

    #[inline]
    pub fn append_hash(&mut self, key: &LookupKey) {
        let offset = self.live_offsets.end;
        let is_live = |residue| resolve_offset(&self.live_offsets, residue).is_some();
        self.index.insert_entry(key.fingerprint, offset % OFFSET_MODULUS, self.live_offsets.len(), is_live);
        if offset.is_multiple_of(HASHES_PER_CHUNK) {
            let mut chunk = self.pop_expired_chunk().unwrap_or_else(|| Vec::with_capacity(HASHES_PER_CHUNK));
            chunk.clear();
            self.chunks.push_back(chunk);
        }
        self.chunks[(offset - self.base_offset) / HASHES_PER_CHUNK].push(key.hash);
        self.live_offsets.end += 1;
    }

    pub fn append_hashes(&mut self, hashes: &[PaymentHash]) {
        for batch in hashes.chunks(PREFETCH_BATCH_SIZE) {
            for (&hash, fingerprint) in batch.iter().zip(self.index.prefetch_batch(batch)) {
                self.append_hash(&LookupKey { hash, fingerprint });
            }
        }
    }

    fn pop_expired_chunk(&mut self) -> Option<Vec<PaymentHash>> {
        if self.base_offset + HASHES_PER_CHUNK > self.live_offsets.start {
            return None;
        }
        self.base_offset += HASHES_PER_CHUNK;
        self.chunks.pop_front()
    }

    /// Makes the pending hashes, if there are any, the bucket of `height`.
    pub fn finish_bucket(&mut self, height: u64) {
        let offsets = self.committed_end_offset..self.live_offsets.end;
        if offsets.is_empty() {
            return;
        }
        let schedule = Schedule::from_record_count(offsets.len());
        let leaves = schedule.map_tasks(offsets.clone().step_by(HASHES_PER_LEAF), |start_offset| {
            hash_leaf(self.copy_hashes(start_offset, &mut [PaymentHash::default(); HASHES_PER_LEAF]))
        });
        let root = hash_commitment(Tag::Bucket, offsets.len(), &compute_root(leaves));
        self.records.push_back(BucketRecord { height: height.into(), root });
        self.end_offsets.push_back(offsets.end);
    }

    fn count_expired_buckets(&self, payments_after: u64) -> usize {
        self.records.partition_point(|record| record.height.get() <= payments_after)
    }

    /// Returns `payments_root` (V21) over the buckets above `payments_after`.
    pub fn compute_root(&mut self, payments_after: u64, schedule: Schedule) -> Digest {
        let expired_count = self.count_expired_buckets(payments_after);
        commit_records(Tag::Window, &self.records.make_contiguous()[expired_count..], schedule)
    }

    /// Keeps the pending bucket and removes the buckets at or below `payments_after`.
    pub fn commit_block(&mut self, payments_after: u64) {
        let expired_count = self.count_expired_buckets(payments_after);
        self.records.drain(..expired_count);
        if let Some(end_offset) = self.end_offsets.drain(..expired_count).next_back() {
            self.live_offsets.start = end_offset;
        }
        self.payments_after = payments_after;
        self.committed_end_offset = self.live_offsets.end;
        std::iter::from_fn(|| self.pop_expired_chunk()).take(MAX_FREED_CHUNKS_PER_COMMIT).for_each(drop);
    }

    pub fn discard_block(&mut self) {
        let offsets = self.committed_end_offset..self.live_offsets.end;
        if offsets.is_empty() {
            return;
        }
        let mut buffer = [PaymentHash::default(); PREFETCH_BATCH_SIZE];
        for start_offset in offsets.clone().step_by(PREFETCH_BATCH_SIZE) {
            let fingerprints = self.index.prefetch_batch(self.copy_hashes(start_offset, &mut buffer));
            for (offset, fingerprint) in (start_offset..).zip(fingerprints) {
                self.index.remove_entry(fingerprint, offset % OFFSET_MODULUS);
            }
        }
        let retained_count = offsets.start - self.base_offset;
        self.chunks.truncate(retained_count.div_ceil(HASHES_PER_CHUNK));
        if let Some(partial_chunk) = self.chunks.get_mut(retained_count / HASHES_PER_CHUNK) {
            partial_chunk.truncate(retained_count % HASHES_PER_CHUNK);
        }
        self.live_offsets.end = offsets.start;
        self.records.pop_back();
        self.end_offsets.pop_back();
    }

    /// V23, step 3, for a state at `height`.
    pub fn apply_payments(
        &mut self,
        height: u64,
        new_height: u64,
        payments_after: u64,
        payments: &[WindowEntry],
    ) -> Result<()> {
        ensure!(
            (self.payments_after..=new_height).contains(&payments_after),
            "payments_after {payments_after} is outside {} to {new_height}",
            self.payments_after
        );
        self.commit_block(payments_after);
        self.check_capacity(payments.len())?;
        let mut min_height = height + 1;
        for bucket in payments.chunk_by(|left, right| left.height == right.height) {
            let bucket_height = bucket[0].height.get();
            ensure!(
                (min_height..=new_height).contains(&bucket_height),
                "payment height is {bucket_height}, expected {min_height} to {new_height} in ascending order"
            );
            min_height = bucket_height;
            if bucket_height > payments_after {
                self.append_hashes(&bucket.iter().map(|payment| payment.hash).collect::<Vec<_>>());
                self.finish_bucket(bucket_height);
                self.commit_block(payments_after);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lookups_follow_expiry_and_discard_across_offset_wraparound() {
        const BUCKET_LENGTH: u64 = 3001;
        let create_key = |height: u64, index: u64| LookupKey::from_hash(zerocopy::transmute!([height, index, 0]));
        let offset = OFFSET_MODULUS - 8 * HASHES_PER_CHUNK;
        let mut payments = Payments {
            base_offset: offset,
            live_offsets: offset..offset,
            committed_end_offset: offset,
            ..Payments::with_capacity(0, 0).unwrap()
        };
        for height in 1..=20_u64 {
            (0..2 * BUCKET_LENGTH).rev().for_each(|index| payments.append_hash(&create_key(height, index)));
            payments.finish_bucket(height);
            payments.discard_block();
            (0..BUCKET_LENGTH).for_each(|index| payments.append_hash(&create_key(height, index)));
            payments.finish_bucket(height);
            payments.commit_block(height.saturating_sub(4));
            for bucket_height in 1..=height {
                for index in 0..2 * BUCKET_LENGTH {
                    let expected = bucket_height + 4 > height && index < BUCKET_LENGTH;
                    assert_eq!(payments.contains_hash(&create_key(bucket_height, index)), expected, "height {height}");
                }
            }
        }
        assert!(payments.chunks.len() <= 4 * BUCKET_LENGTH as usize / HASHES_PER_CHUNK + 2);
    }
}
