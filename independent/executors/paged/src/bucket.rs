//! One bucket of the replay window (E3) and its incrementally computed `bucket_root` (E16).

use crate::bucket_roots::WindowRecord;
use crate::hash_set::TransactionHashSet;
use crate::hashing::{Tag, hash_commitment, hash_node};
use crate::records::{Digest, TransactionHash, TransactionId};
use crate::sha256::{Stream, finalize_streams, update_streams};
use crate::workers::Workers;

const HASHES_PER_LEAF: usize = 256;
const TASK_LEAVES: usize = 128;
/// Appending a hash takes about this fraction of the time that `Workers` assumes for a record.
const HASHES_PER_RECORD: usize = 16;

#[derive(Default)]
pub struct Bucket {
    pub hashes: TransactionHashSet,
    pub accumulator: Accumulator,
}

/// Consecutive hashes of the bucket with `key`. `hashes` is not empty.
pub struct Run<'a, H = TransactionHash> {
    pub key: u64,
    pub hashes: &'a [H],
}

/// Runs in contiguous memory.
#[derive(Default)]
pub struct RunBuffer {
    hashes: Vec<TransactionHash>,
    /// The key of each run, and the index of its first hash.
    starts: Vec<(u64, usize)>,
}

impl RunBuffer {
    /// Stores the `ids` whose expiries are above `bound`, in order within one run per expiry. The time and the memory
    /// are linear in the difference between those expiries.
    pub fn replace_sorted_runs<'a>(&mut self, ids: impl Iterator<Item = &'a TransactionId> + Clone, bound: u64) {
        let expiries: Vec<_> = ids.clone().map(TransactionId::get_expiry).collect();
        let live_expiries = || expiries.iter().copied().filter(|expiry| *expiry > bound);
        let min_expiry = live_expiries().min().unwrap_or(0);
        // The count of each expiry, and then the index of its next hash.
        let mut cursors =
            vec![0u32; live_expiries().max().map_or(0, |max_expiry| max_expiry - min_expiry + 1) as usize];
        live_expiries().for_each(|expiry| cursors[(expiry - min_expiry) as usize] += 1);
        self.starts.clear();
        let mut hash_count = 0;
        for (expiry, cursor) in (min_expiry..).zip(&mut cursors).filter(|(_, count)| **count != 0) {
            self.starts.push((expiry, hash_count as usize));
            hash_count += std::mem::replace(cursor, hash_count);
        }
        self.hashes.resize(hash_count as usize, TransactionHash::default());
        for id in ids.filter(|id| id.get_expiry() > bound) {
            let cursor = &mut cursors[(id.get_expiry() - min_expiry) as usize];
            self.hashes[*cursor as usize] = id.hash;
            *cursor += 1;
        }
    }

    /// Stores one run for each sequence of `ids` with equal expiries.
    pub fn replace_runs<'a>(&mut self, ids: impl Iterator<Item = &'a TransactionId>) {
        self.hashes.clear();
        self.starts.clear();
        for id in ids {
            if self.starts.last().is_none_or(|(key, _)| *key != id.get_expiry()) {
                self.starts.push((id.get_expiry(), self.hashes.len()));
            }
            self.hashes.push(id.hash);
        }
    }

    pub fn get_hash_count(&self) -> usize {
        self.hashes.len()
    }

    pub fn list_runs(&self) -> Vec<Run<'_>> {
        let ends = self.starts.iter().skip(1).map(|(_, start)| *start).chain([self.hashes.len()]);
        self.starts.iter().zip(ends).map(|(&(key, start), end)| Run { key, hashes: &self.hashes[start..end] }).collect()
    }
}

/// The right edge of a bucket's Merkle tree, which is all that an append needs.
#[derive(Clone)]
pub struct Accumulator {
    hash_count: usize,
    /// The roots of the perfect subtrees over the full leaves, largest first.
    peaks: Vec<Digest>,
    partial_leaf: Stream,
    root: Digest,
}

impl Default for Accumulator {
    fn default() -> Self {
        Self { hash_count: 0, peaks: Vec::new(), partial_leaf: Stream::new(Tag::Leaf as u8), root: Digest::default() }
    }
}

impl Accumulator {
    /// At least one hash has been appended.
    pub fn get_record(&self, key: u64) -> WindowRecord {
        WindowRecord { key, bucket_root: self.root }
    }

    pub fn get_hash_count(&self) -> usize {
        self.hash_count
    }

    /// Splits `hashes` at the leaf boundaries, and pairs each part with the stream of its leaf.
    fn split_leaves<'a, const HASH_BYTES: usize>(
        &self,
        hashes: &'a [[u8; HASH_BYTES]],
    ) -> impl Iterator<Item = (Stream, &'a [u8])> {
        let (head, tail) = hashes.split_at(hashes.len().min(HASHES_PER_LEAF - self.hash_count % HASHES_PER_LEAF));
        let new_leaves = tail.chunks(HASHES_PER_LEAF).map(|part| (Stream::new(Tag::Leaf as u8), part.as_flattened()));
        [(self.partial_leaf, head.as_flattened())].into_iter().chain(new_leaves)
    }

    /// Appends `hash_count` hashes. `leaves` yields the parts from `split_leaves`, hashed, with their digests.
    fn append_leaves<'a, const HASH_BYTES: usize>(
        &mut self,
        hash_count: usize,
        leaves: impl Iterator<Item = (&'a (Stream, &'a [u8]), &'a Digest)>,
    ) {
        let end = self.hash_count + hash_count;
        let mut partial_digest = None;
        for ((stream, bytes), &leaf) in leaves.take(end.div_ceil(HASHES_PER_LEAF) - self.hash_count / HASHES_PER_LEAF) {
            self.hash_count += bytes.len() / HASH_BYTES;
            if self.hash_count.is_multiple_of(HASHES_PER_LEAF) {
                self.partial_leaf = Stream::new(Tag::Leaf as u8);
                self.push_peak(leaf);
            } else {
                (self.partial_leaf, partial_digest) = (*stream, Some(leaf));
            }
        }
        let subtrees = self.peaks.iter().copied().chain(partial_digest);
        let merkle_root = subtrees.rev().reduce(|right, left| hash_node(&left, &right)).unwrap_or_default();
        self.root = hash_commitment(Tag::Bucket, self.hash_count, &merkle_root);
    }

    fn push_peak(&mut self, leaf: Digest) {
        let merge_count = (self.hash_count / HASHES_PER_LEAF).trailing_zeros() as usize;
        let merged_peaks = self.peaks.drain(self.peaks.len() - merge_count..);
        let peak = merged_peaks.rfold(leaf, |right, left| hash_node(&left, &right));
        self.peaks.push(peak);
    }
}

/// Appends each of `runs` to the accumulator at its index. The leaves of all runs are hashed together.
pub fn extend_accumulators<const HASH_BYTES: usize>(
    workers: &Workers,
    accumulators: &mut [Accumulator],
    runs: &[Run<[u8; HASH_BYTES]>],
) {
    let mut leaves: Vec<_> =
        accumulators.iter().zip(runs).flat_map(|(accumulator, run)| accumulator.split_leaves(run.hashes)).collect();
    let mut digests = vec![Digest::default(); leaves.len()];
    let hash_count: usize = runs.iter().map(|run| run.hashes.len()).sum();
    let tasks = leaves.chunks_mut(TASK_LEAVES).zip(digests.chunks_mut(TASK_LEAVES));
    workers.run_tasks(hash_count / HASHES_PER_RECORD, tasks, |(leaves, digests)| {
        update_streams(leaves);
        digests.copy_from_slice(&finalize_streams(leaves.iter().map(|(stream, _)| stream)));
    });
    let mut leaves = leaves.iter().zip(&digests);
    for (accumulator, run) in accumulators.iter_mut().zip(runs) {
        accumulator.append_leaves::<HASH_BYTES>(run.hashes.len(), &mut leaves);
    }
}
