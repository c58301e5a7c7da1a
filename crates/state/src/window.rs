//! The replay window (E3) and the payment window (V3):
//! each bucket's commitment, and its hashes that the checkpoint lacks.

use std::collections::BTreeMap;
use std::sync::Arc;

use qledger_types::merkle::{self, BUCKET_GROUP_SIZE};
use qledger_types::{Hash, HashTag, Height, Receipt, TransactionHash, TransactionId};

use crate::accumulator::Accumulator;
use crate::{BucketSize, MAX_CHUNK_BYTES};

const CHUNK_HASHES: usize = MAX_CHUNK_BYTES / size_of::<TransactionHash>();

pub(crate) type ChunkAccumulator = Accumulator<TransactionHash, BUCKET_GROUP_SIZE>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum WindowKind {
    Replay,
    Payments,
}

/// The hashes that one block adds, by bucket key.
pub(crate) type Additions = BTreeMap<Height, Vec<TransactionHash>>;

/// What one block added to one bucket. Shared with checkpoint jobs.
pub(crate) type Segment = Arc<[TransactionHash]>;

/// A bucket as of one height: the checkpoint's hashes, followed by `segments`.
pub(crate) struct FrozenBucket {
    pub size: BucketSize,
    pub segments: Vec<Segment>,
    chunk_roots: ChunkRoots,
}

/// Allocates nothing for one chunk. A small allocation that lives as long as its bucket fragments the heap.
#[derive(Clone)]
struct ChunkRoots {
    preceding: Arc<[Hash]>,
    last: Hash,
}

impl ChunkRoots {
    fn new(roots: &[Hash]) -> Self {
        let (last, preceding) = roots.split_last().expect("a bucket has a chunk");
        Self { preceding: if preceding.is_empty() { Arc::default() } else { preceding.into() }, last: *last }
    }

    fn list_roots(&self) -> impl Iterator<Item = Hash> {
        self.preceding.iter().copied().chain([self.last])
    }
}

impl FrozenBucket {
    pub fn list_chunk_roots(&self) -> impl Iterator<Item = Hash> {
        self.chunk_roots.list_roots()
    }

    /// What the checkpoint lacks, each hash with the bucket's key.
    pub fn list_added_ids(&self) -> impl Iterator<Item = TransactionId> {
        self.segments.iter().flat_map(|segment| segment.iter()).map(|hash| TransactionId::new(self.size.expiry, hash))
    }
}

/// Step 2 of E17.
pub(crate) fn group_by_expiry(receipts: &[Receipt], height: Height, max_lifetime: u64) -> Result<Additions, String> {
    let mut additions = Additions::new();
    for run in receipts.chunk_by(|left, right| left.id.get_expiry_height() == right.id.get_expiry_height()) {
        let expiry = run[0].id.get_expiry_height();
        if expiry > height + max_lifetime {
            return Err(format!("expiry {expiry} exceeds {}", height + max_lifetime));
        } else if expiry > height {
            additions.entry(expiry).or_default().extend(run.iter().map(|receipt| receipt.id.get_hash()));
        }
    }
    Ok(additions)
}

struct Bucket {
    hash_count: u64,
    chunk_roots: ChunkRoots,
    /// Empty in a payment bucket, which never grows: the incomplete leaf would take 3 KiB on average.
    last_chunk: ChunkAccumulator,
    root: Hash,
    segments: Vec<Segment>,
}

impl Bucket {
    fn new(chunk_roots: Vec<Hash>, last_chunk: ChunkAccumulator, segments: Vec<Segment>, kind: WindowKind) -> Self {
        let hash_count = ((chunk_roots.len() - 1) * CHUNK_HASHES) as u64 + last_chunk.count_records();
        let root = merkle::seal_root(HashTag::Bucket, hash_count, &merkle::compute_root(&chunk_roots));
        let last_chunk = if kind == WindowKind::Replay { last_chunk } else { ChunkAccumulator::default() };
        Self { hash_count, chunk_roots: ChunkRoots::new(&chunk_roots), last_chunk, root, segments }
    }

    /// `previous` followed by `hashes`, which is not empty and becomes the only segment.
    fn from_addition(previous: Option<&Self>, hashes: Vec<TransactionHash>, kind: WindowKind) -> Self {
        let (mut chunk_roots, mut last_chunk) = previous
            .map(|bucket| (Vec::from_iter(bucket.chunk_roots.list_roots()), bucket.last_chunk.clone()))
            .unwrap_or_default();
        let mut remaining = hashes.as_slice();
        while !remaining.is_empty() {
            if last_chunk.count_records() == CHUNK_HASHES as u64 {
                last_chunk = ChunkAccumulator::default();
            } else {
                chunk_roots.pop();
            }
            let count = remaining.len().min(CHUNK_HASHES - last_chunk.count_records() as usize);
            last_chunk.append_records(&remaining[..count]);
            chunk_roots.push(last_chunk.compute_root());
            remaining = &remaining[count..];
        }
        Self::new(chunk_roots, last_chunk, vec![hashes.into()], kind)
    }
}

pub(crate) struct WindowUpdate {
    pub window_root: Hash,
    removed_through: Height,
    /// The touched buckets, each with only its new segment.
    buckets: BTreeMap<Height, Bucket>,
}

pub(crate) struct Window {
    kind: WindowKind,
    buckets: BTreeMap<Height, Bucket>,
}

impl Window {
    /// `chunks` yields the root and the accumulator of each bucket's chunks, in order.
    pub fn new(
        kind: WindowKind,
        sizes: &[BucketSize],
        chunks: &mut impl Iterator<Item = (Hash, ChunkAccumulator)>,
    ) -> Self {
        let load_bucket = |size: &BucketSize| {
            let (chunk_roots, mut accumulators): (_, Vec<_>) = chunks.by_ref().take(size.count_chunks()).unzip();
            (size.expiry, Bucket::new(chunk_roots, accumulators.pop().unwrap_or_default(), Vec::new(), kind))
        };
        Self { kind, buckets: sizes.iter().map(load_bucket).collect() }
    }

    /// Computes the root after `additions` and the removal of the keys up to `removed_through`, and changes nothing.
    pub fn prepare_update(&self, removed_through: Height, additions: Additions) -> WindowUpdate {
        let extend_bucket = |(key, hashes)| (key, Bucket::from_addition(self.buckets.get(&key), hashes, self.kind));
        let is_kept = |(key, hashes): &(Height, Vec<_>)| *key > removed_through && !hashes.is_empty();
        let buckets: BTreeMap<_, _> = additions.into_iter().filter(is_kept).map(extend_bucket).collect();
        let untouched = self.buckets.range(removed_through + 1..).filter(|(key, _)| !buckets.contains_key(key));
        let mut roots: Vec<_> = untouched.chain(&buckets).map(|(key, bucket)| (*key, bucket.root)).collect();
        roots.sort_by_key(|(key, _)| *key);
        WindowUpdate { window_root: merkle::compute_window_root(roots), removed_through, buckets }
    }

    pub fn commit_update(&mut self, update: WindowUpdate) {
        self.buckets = self.buckets.split_off(&(update.removed_through + 1));
        for (expiry, mut bucket) in update.buckets {
            if let Some(mut previous) = self.buckets.remove(&expiry) {
                previous.segments.append(&mut bucket.segments);
                bucket.segments = previous.segments;
            }
            self.buckets.insert(expiry, bucket);
        }
    }

    pub fn freeze_buckets(&self) -> Vec<FrozenBucket> {
        let freeze_bucket = |(expiry, bucket): (&Height, &Bucket)| FrozenBucket {
            size: BucketSize { expiry: *expiry, hash_count: bucket.hash_count },
            chunk_roots: bucket.chunk_roots.clone(),
            segments: bucket.segments.clone(),
        };
        self.buckets.iter().map(freeze_bucket).collect()
    }

    /// Drops the segments that the new checkpoint, written from `frozen_buckets`, holds.
    pub fn release_segments(&mut self, frozen_buckets: &[FrozenBucket]) {
        for frozen in frozen_buckets.iter().filter(|frozen| !frozen.segments.is_empty()) {
            if let Some(bucket) = self.buckets.get_mut(&frozen.size.expiry) {
                bucket.segments.drain(..frozen.segments.len());
                bucket.segments.shrink_to_fit();
            }
        }
    }

    pub fn count_hashes(&self) -> u64 {
        self.buckets.values().map(|bucket| bucket.hash_count).sum()
    }

    pub fn count_segment_bytes(&self) -> usize {
        self.buckets.values().flat_map(|bucket| &bucket.segments).map(|segment| size_of_val(&**segment)).sum()
    }
}

pub(crate) struct Windows {
    pub replay: Window,
    pub payments: Window,
}
