//! The payment window (V3) as one first-in, first-out log of hashes, which are addressed by sequence number.

use std::borrow::Cow;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use anyhow::{Result, ensure};

use crate::array::{Array, HUGE_PAGE_BYTES, PREFETCH_DISTANCE};
use crate::bucket_tree::{BucketTree, extend_trees};
use crate::hash_list::concatenate_hashes;
use crate::layout::{Digest, IdHash, PaymentHash, TransactionId};
use crate::parallel::{join_tasks, map_chunks};
use crate::payment_index::PaymentIndex;
use crate::window::remove_entries_through;
use crate::window_tree::WindowTree;

const SEGMENT_LEN: usize = HUGE_PAGE_BYTES / size_of::<PaymentHash>();
/// Bounds the deallocation in one commit. A block fills at most 3 segments.
const MAX_FREED_SEGMENTS: usize = 8;
const MAX_SPARE_SEGMENTS: usize = 3;

/// Fixed-size segments, so that neither growth nor removal moves a hash.
#[derive(Default)]
struct Log {
    segments: VecDeque<Array<PaymentHash>>,
    /// Expired segments, whose reuse avoids page faults.
    spare_segments: Vec<Array<PaymentHash>>,
    /// The sequence number of `segments[0][0]`.
    first_sequence: u64,
    /// The sequence numbers of the committed payment window.
    live: Range<u64>,
}

impl Log {
    /// Returns the hashes from `sequence` to the end of its segment.
    fn get_suffix(&self, sequence: u64) -> &[PaymentHash] {
        let offset = (sequence - self.first_sequence) as usize;
        &self.segments[offset / SEGMENT_LEN][offset % SEGMENT_LEN..]
    }

    fn get_hash(&self, sequence: u64) -> &PaymentHash {
        &self.get_suffix(sequence)[0]
    }

    /// `hash_count` must be 1 to `SEGMENT_LEN`.
    fn get_hashes(&self, sequence: u64, hash_count: usize) -> Cow<'_, [PaymentHash]> {
        let head = self.get_suffix(sequence);
        match head.get(..hash_count) {
            Some(hashes) => hashes.into(),
            None => concatenate_hashes(head, &self.get_suffix(sequence + head.len() as u64)[..hash_count - head.len()]),
        }
    }

    /// Appends `hash_count` hashes for the caller to overwrite. Returns them in parts, each with its offset.
    fn append_hashes(&mut self, hash_count: usize) -> Vec<(usize, &mut [PaymentHash])> {
        let start = (self.live.end - self.first_sequence) as usize;
        let end = start + hash_count;
        self.live.end += hash_count as u64;
        while self.segments.len() * SEGMENT_LEN < end {
            // A huge page fault would delay a small block.
            let has_huge_pages = hash_count >= SEGMENT_LEN / 4;
            let segment = self.spare_segments.pop().unwrap_or_else(|| Array::new_mapped(SEGMENT_LEN, has_huge_pages));
            self.segments.push_back(segment);
        }
        let segments = self.segments.iter_mut().enumerate().skip(start / SEGMENT_LEN);
        let parts = segments.map(|(index, segment)| {
            let base = index * SEGMENT_LEN;
            (base.saturating_sub(start), &mut segment[start.saturating_sub(base)..SEGMENT_LEN.min(end - base)])
        });
        parts.collect()
    }

    fn free_expired_segments(&mut self, max_segment_count: usize) {
        let segment_count = max_segment_count.min((self.live.start - self.first_sequence) as usize / SEGMENT_LEN);
        self.spare_segments.extend(self.segments.drain(..segment_count));
        self.spare_segments.truncate(MAX_SPARE_SEGMENTS);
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
    roots: WindowTree,
    /// The sequence number that follows each committed bucket, by key.
    end_sequences: BTreeMap<u64, u64>,
}

impl Payments {
    /// Returns the committed `payments_after`.
    pub fn get_payments_after(&self) -> u64 {
        self.payments_after
    }

    /// Returns the number of committed hashes.
    pub fn get_hash_count(&self) -> usize {
        (self.log.live.end - self.log.live.start) as usize
    }

    /// Fills `id_hashes` with the prefixes of the committed hashes from index `offset` on (V35).
    pub fn read_id_hashes(&self, offset: usize, id_hashes: &mut [IdHash]) {
        for (id_hash, sequence) in id_hashes.iter_mut().zip(self.log.live.start + offset as u64..) {
            id_hash.copy_from_slice(&self.log.get_hash(sequence)[..size_of::<IdHash>()]);
        }
    }

    /// Returns `payments_root` (V21) of a state with `payments_after`.
    pub fn compute_root(&mut self, payments_after: u64) -> Digest {
        self.roots.compute_root(payments_after + 1)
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
            let mut trees = [(BucketTree::default(), self.pending_hashes.len())];
            extend_trees(&mut trees, |_, range| self.pending_hashes[range].into());
            self.roots.set_roots(vec![(height, Some(trees[0].0.root))]);
        }
    }

    /// The removal of V11 step 3 is deferred to here, so that it needs no undo.
    pub fn commit_block(&mut self, height: u64, payments_after: u64) {
        self.remove_buckets(payments_after, MAX_FREED_SEGMENTS);
        if !self.pending_hashes.is_empty() {
            for (offset, part) in self.log.append_hashes(self.pending_hashes.len()) {
                part.copy_from_slice(&self.pending_hashes[offset..][..part.len()]);
            }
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
        self.roots.set_roots(vec![(height, None)]);
    }

    /// Sets `payments_after`, and appends committed buckets, given as ascending keys with their hash counts.
    /// `read_hashes(bucket_index, offset, hashes)` must fill `hashes` from that offset of the bucket.
    pub fn append_buckets(
        &mut self,
        payments_after: u64,
        buckets: &[(u64, usize)],
        read_hashes: impl Fn(usize, usize, &mut [PaymentHash]) -> Result<()> + Sync,
    ) -> Result<()> {
        self.remove_buckets(payments_after, usize::MAX);
        let (first_sequence, mut total_count) = (self.log.live.end, 0);
        let mut bucket_offsets = Vec::with_capacity(buckets.len());
        for &(key, hash_count) in buckets {
            bucket_offsets.push(total_count);
            total_count += hash_count;
            self.end_sequences.insert(key, first_sequence + total_count as u64);
        }

        let live = self.log.live.start..first_sequence + total_count as u64;
        let mut parts = self.log.append_hashes(total_count);
        let results = map_chunks(&mut parts, 1, |_, part| {
            let (mut offset, mut hashes) = (part[0].0, &mut *part[0].1);
            while !hashes.is_empty() {
                let index = bucket_offsets.partition_point(|&bucket_offset| bucket_offset <= offset) - 1;
                let inner_offset = offset - bucket_offsets[index];
                let (head, tail) = hashes.split_at_mut(hashes.len().min(buckets[index].1 - inner_offset));
                read_hashes(index, inner_offset, head)?;
                (offset, hashes) = (offset + head.len(), tail);
            }
            Ok(())
        });
        results.into_iter().collect::<Result<()>>()?;

        let log = &self.log;
        let (mut parts, mut sequence) = (Vec::new(), first_sequence);
        while sequence < live.end {
            let suffix = log.get_suffix(sequence);
            parts.push((sequence, &suffix[..suffix.len().min((live.end - sequence) as usize)]));
            sequence += suffix.len() as u64;
        }
        let mut trees: Vec<_> = buckets.iter().map(|&(_, hash_count)| (BucketTree::default(), hash_count)).collect();
        let get_hashes = |index: usize, range: Range<usize>| {
            log.get_hashes(first_sequence + (bucket_offsets[index] + range.start) as u64, range.len())
        };
        join_tasks(|| self.index.insert_hashes(&parts, &live), || extend_trees(&mut trees, get_hashes));
        self.roots.set_roots(buckets.iter().zip(trees).map(|(&(key, _), (tree, _))| (key, Some(tree.root))).collect());
        Ok(())
    }

    fn remove_buckets(&mut self, payments_after: u64, max_freed_segments: usize) {
        self.payments_after = payments_after;
        self.roots.remove_roots_below(payments_after + 1);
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
        let (mut min_key, mut live_buckets) = (height + 1, Vec::new());
        for bucket in payments.chunk_by(|left, right| left.height == right.height) {
            let key = bucket[0].height.get();
            ensure!((min_key..=new_height).contains(&key), "payment height {key} is outside {min_key} to {new_height}");
            min_key = key + 1;
            if key > payments_after {
                live_buckets.push(bucket);
            }
        }
        let buckets: Vec<_> = live_buckets.iter().map(|bucket| (bucket[0].height.get(), bucket.len())).collect();
        self.append_buckets(payments_after, &buckets, |index, offset, hashes| {
            hashes.iter_mut().zip(&live_buckets[index][offset..]).for_each(|(hash, payment)| *hash = payment.hash);
            Ok(())
        })
    }
}
