//! The payment window (V3): one log of hashes in order of consumption, of which each bucket is a range.
//!
//! Removing buckets only advances the log's start. The index ignores the entries before it, and drops them when it
//! next rebuilds their segment.

use std::collections::VecDeque;
use std::ops::Range;

use anyhow::{Result, ensure};

use crate::bucket_list::BucketList;
use crate::hash_index::{HashIndex, LookupKey, PREFETCH_BATCH_SIZE, compute_hash_fingerprint};
use crate::hashing::Tag;
use crate::merkle::{HASHES_PER_LEAF, compute_root, hash_commitment, hash_leaves};
use crate::parallel::Schedule;
use crate::payment_log::{HASHES_PER_CHUNK, PaymentLog};
use crate::records::{BucketRecord, Digest, PaymentHash, WindowEntry};

/// The index stores log offsets modulo this value, which also limits the number of hashes in the window.
const OFFSET_MODULUS: usize = 1 << 31;

pub struct Payments {
    payments_after: u64,
    log: PaymentLog,
    /// The log offsets of the consumed hashes, pending ones included.
    live_offsets: Range<usize>,
    committed_end_offset: usize,
    index: HashIndex,
    records: BucketList,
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
            log: PaymentLog::from_start_offset(0),
            live_offsets: 0..0,
            committed_end_offset: 0,
            index: HashIndex::with_capacity(hash_count),
            records: BucketList::default(),
            end_offsets: VecDeque::new(),
        })
    }

    /// The committed value, also while a block is pending.
    pub fn get_payments_after(&self) -> u64 {
        self.payments_after
    }

    pub fn count_hashes(&self) -> usize {
        self.live_offsets.len()
    }

    /// Returns the `index`-th hash of the concatenated buckets.
    #[inline]
    pub fn get_hash(&self, index: usize) -> &PaymentHash {
        self.log.get_hash(self.live_offsets.start + index)
    }

    /// Allocates memory for `additional_count` more hashes, so that appending them cannot fail.
    pub fn reserve_hashes(&mut self, additional_count: usize) -> Result<()> {
        check_payment_count(self.live_offsets.len() + additional_count)?;
        // A huge page fault, which may wait for compaction, would stall a small block.
        let use_huge_pages = additional_count >= HASHES_PER_CHUNK;
        self.log.reserve_offsets(self.live_offsets.start..self.live_offsets.end + additional_count, use_huge_pages)
    }

    #[inline]
    pub fn prefetch_slot(&self, fingerprint: u32) {
        self.index.prefetch_slot(fingerprint);
    }

    #[inline]
    pub fn contains_hash(&self, key: &LookupKey) -> bool {
        let is_match = |residue| {
            resolve_offset(&self.live_offsets, residue).is_some_and(|offset| *self.log.get_hash(offset) == key.hash)
        };
        self.index.find_entry(key.fingerprint, is_match).is_some()
    }

    /// Appends and commits `buckets`, each a height and a hash count, by ascending height.
    ///
    /// `read_hashes(index, buffer)` fills `buffer` from the `index`-th hash of the concatenated buckets on.
    pub fn append_buckets(
        &mut self,
        buckets: &[(u64, usize)],
        read_hashes: impl Fn(usize, &mut [PaymentHash]) -> Result<()> + Sync,
    ) -> Result<()> {
        let hash_count = buckets.iter().map(|&(_, hash_count)| hash_count).sum();
        self.reserve_hashes(hash_count)?;
        self.log.write_hashes(self.live_offsets.end..self.live_offsets.end + hash_count, read_hashes)?;
        self.finish_buckets(buckets, hash_count);
        self.committed_end_offset = self.live_offsets.end;
        Ok(())
    }

    /// Makes `hashes`, if there are any, the pending bucket of `height`. Follows `reserve_hashes`.
    pub fn append_pending_bucket(&mut self, height: u64, hashes: &[PaymentHash]) {
        if !hashes.is_empty() {
            (self.live_offsets.end..).zip(hashes).for_each(|(offset, &hash)| self.log.set_hash(offset, hash));
            self.finish_buckets(&[(height, hashes.len())], hashes.len());
        }
    }

    /// Indexes the `added_count` hashes that were written after the live ones, and divides them into `buckets`.
    fn finish_buckets(&mut self, buckets: &[(u64, usize)], added_count: usize) {
        let schedule = Schedule::from_record_count(added_count);
        self.live_offsets.end += added_count;
        let (mut leaves, mut tasks, mut start) = (Vec::new(), Vec::new(), self.committed_end_offset);
        for &(height, hash_count) in buckets {
            let (end, first_leaf_index) = (start + hash_count, leaves.len());
            leaves
                .extend((start..end).step_by(HASHES_PER_LEAF).map(|offset| offset..end.min(offset + HASHES_PER_LEAF)));
            tasks.push((height, hash_count, first_leaf_index..leaves.len()));
            self.end_offsets.push_back(end);
            start = end;
        }
        let offsets = self.committed_end_offset..self.live_offsets.end;
        let get_entry = |offset| (compute_hash_fingerprint(self.log.get_hash(offset)), offset % OFFSET_MODULUS);
        let is_live = |residue| resolve_offset(&self.live_offsets, residue).is_some();
        let ((), digests) = schedule.run_both(
            || self.index.insert_entries(offsets, get_entry, self.live_offsets.len(), is_live),
            || hash_leaves(&leaves, schedule, |offsets, buffer| self.log.copy_hashes(offsets.clone(), buffer)),
        );
        self.records.write_records(schedule.map_tasks(tasks.into_iter(), |(height, hash_count, leaf_indexes)| {
            let root = hash_commitment(Tag::Bucket, hash_count, &compute_root(digests[leaf_indexes].to_vec()));
            BucketRecord { height: height.into(), root }
        }));
    }

    /// Returns `payments_root` (V21) over the buckets above `payments_after`.
    pub fn compute_root(&mut self, payments_after: u64, schedule: Schedule) -> Digest {
        self.records.compute_root(payments_after, schedule)
    }

    /// Keeps the pending bucket and removes the buckets at or below `payments_after`.
    pub fn commit_block(&mut self, payments_after: u64) {
        if let Some(end_offset) =
            self.end_offsets.drain(..self.records.count_records_through(payments_after)).next_back()
        {
            self.live_offsets.start = end_offset;
        }
        self.records.remove_records_through(payments_after);
        self.payments_after = payments_after;
        self.committed_end_offset = self.live_offsets.end;
        // Freeing at most one chunk bounds the cost of a commit, and one expired chunk remains for reuse.
        self.log.pop_chunk_before(self.live_offsets.start.saturating_sub(HASHES_PER_CHUNK));
    }

    /// Removes the pending bucket, whose key is `height`.
    pub fn discard_block(&mut self, height: u64) {
        let offsets = self.committed_end_offset..self.live_offsets.end;
        if offsets.is_empty() {
            return;
        }
        let mut buffer = Vec::new();
        for start in offsets.clone().step_by(PREFETCH_BATCH_SIZE) {
            buffer.clear();
            self.log.copy_hashes(start..offsets.end.min(start + PREFETCH_BATCH_SIZE), &mut buffer);
            for (offset, fingerprint) in (start..).zip(self.index.prefetch_batch(buffer.as_chunks().0)) {
                self.index.remove_entry(fingerprint, offset % OFFSET_MODULUS);
            }
        }
        self.live_offsets.end = offsets.start;
        self.records.remove_records(&[height]);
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
        let (mut min_height, mut buckets) = (height + 1, Vec::new());
        for bucket in payments.chunk_by(|left, right| left.height == right.height) {
            let bucket_height = bucket[0].height.get();
            ensure!(
                (min_height..=new_height).contains(&bucket_height),
                "payment height is {bucket_height}, expected {min_height} to {new_height} in ascending order"
            );
            min_height = bucket_height;
            if bucket_height > payments_after {
                buckets.push((bucket_height, bucket.len()));
            }
        }
        let live_payments = &payments[payments.partition_point(|payment| payment.height.get() <= payments_after)..];
        self.append_buckets(&buckets, |index, buffer| {
            buffer.iter_mut().zip(&live_payments[index..]).for_each(|(hash, payment)| *hash = payment.hash);
            Ok(())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lookups_follow_expiry_and_discard_across_offset_wraparound() {
        const BUCKET_LENGTH: u64 = 30_001;
        let create_key = |height: u64, index: u64| LookupKey::from_hash(zerocopy::transmute!([height, index, 0]));
        let offset = OFFSET_MODULUS - 2 * HASHES_PER_CHUNK;
        let mut payments = Payments {
            log: PaymentLog::from_start_offset(offset),
            live_offsets: offset..offset,
            committed_end_offset: offset,
            ..Payments::with_capacity(0, 0).unwrap()
        };
        for height in 1..=20_u64 {
            payments.reserve_hashes(2 * BUCKET_LENGTH as usize).unwrap();
            let hashes: Vec<_> = (0..2 * BUCKET_LENGTH).rev().map(|index| create_key(height, index).hash).collect();
            payments.append_pending_bucket(height, &hashes);
            payments.discard_block(height);
            let hashes: Vec<_> = (0..BUCKET_LENGTH).map(|index| create_key(height, index).hash).collect();
            payments.append_pending_bucket(height, &hashes);
            payments.commit_block(height.saturating_sub(4));
            for bucket_height in 1..=height {
                for index in 0..2 * BUCKET_LENGTH {
                    let expected = bucket_height + 4 > height && index < BUCKET_LENGTH;
                    assert_eq!(payments.contains_hash(&create_key(bucket_height, index)), expected, "height {height}");
                }
            }
        }
        assert!(payments.log.count_chunks() <= 4 * BUCKET_LENGTH as usize / HASHES_PER_CHUNK + 2);
    }
}
