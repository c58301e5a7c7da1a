//! One window (E3, V3, V32): each bucket's commitment, and its hashes that the checkpoint lacks.

use std::collections::BTreeMap;
use std::sync::Arc;

use qledger_types::merkle::{self, BUCKET_GROUP_SIZE};
use qledger_types::{Hash, HashTag, Record, Second, WindowKey};
use zerocopy::{FromBytes, IntoBytes};

use crate::accumulator::Accumulator;
use crate::layout::{CHUNK_HASHES, ChunkKind};
use crate::{BucketSize, Checkpoint, StateError};

pub(crate) type ChunkAccumulator<H> = Accumulator<H, BUCKET_GROUP_SIZE>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum WindowKind {
    Replay,
    Payments,
    /// The only window of version 4.
    Orders,
}

/// The hashes that one block adds, by bucket key.
pub(crate) type Additions<H> = BTreeMap<u64, Vec<H>>;

/// The hashes that one block added to one bucket. Shared with checkpoint jobs.
pub(crate) type Segment = Arc<[u8]>;

/// V42 removes every bucket below this second.
pub(crate) fn get_first_kept_second(floor_ms: u64, seal_cursor: &WindowKey) -> Second {
    (floor_ms / 1000).min(seal_cursor.get_second())
}

fn cast_hashes<H: Record>(bytes: &[u8]) -> &[H] {
    <[H]>::ref_from_bytes(bytes).expect("a segment or a chunk holds whole hashes")
}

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

impl WindowKind {
    pub fn get_chunk_kind(self, key: u64) -> ChunkKind {
        match self {
            Self::Replay => ChunkKind::ReplayBucket(key),
            Self::Payments => ChunkKind::PaymentBucket(key),
            Self::Orders => ChunkKind::OrderBucket(key),
        }
    }
}

impl FrozenBucket {
    pub fn list_chunk_roots(&self) -> impl Iterator<Item = Hash> {
        self.chunk_roots.list_roots()
    }

    /// Passes every hash to `visit_bytes`, in order. `checkpoint` is the one under the state that was frozen.
    pub fn read_hashes(
        &self,
        kind: ChunkKind,
        checkpoint: &Checkpoint,
        mut visit_bytes: impl FnMut(&[u8]) -> Result<(), StateError>,
    ) -> Result<(), StateError> {
        let mut bytes = Vec::new();
        for index in checkpoint.locate_chunks(kind) {
            bytes.clear();
            checkpoint.append_chunk(index, &mut bytes)?;
            visit_bytes(&bytes)?;
        }
        self.segments.iter().try_for_each(|segment| visit_bytes(segment))
    }

    /// What the checkpoint lacks, each hash with the bucket's key.
    pub fn list_added_hashes<H: Record + 'static>(&self) -> impl Iterator<Item = (u64, &H)> {
        self.segments.iter().flat_map(|segment| cast_hashes(segment)).map(|hash| (self.size.expiry, hash))
    }
}

struct Bucket<H> {
    hash_count: u64,
    chunk_roots: ChunkRoots,
    /// Empty in a payment bucket, which never grows: the incomplete leaf would take 3 KiB on average.
    last_chunk: ChunkAccumulator<H>,
    root: Hash,
    segments: Vec<Segment>,
}

impl<H: Record> Bucket<H> {
    fn new(chunk_roots: Vec<Hash>, last_chunk: ChunkAccumulator<H>, segments: Vec<Segment>, kind: WindowKind) -> Self {
        let hash_count = ((chunk_roots.len() - 1) * CHUNK_HASHES) as u64 + last_chunk.count_records();
        let root = merkle::seal_root(HashTag::Bucket, hash_count, &merkle::compute_root(&chunk_roots));
        let last_chunk = if kind == WindowKind::Payments { ChunkAccumulator::default() } else { last_chunk };
        Self { hash_count, chunk_roots: ChunkRoots::new(&chunk_roots), last_chunk, root, segments }
    }

    /// `previous` followed by `hashes`, which is not empty and becomes the only segment.
    fn from_addition(previous: Option<&Self>, hashes: Vec<H>, kind: WindowKind) -> Self {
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
        Self::new(chunk_roots, last_chunk, vec![hashes.as_bytes().into()], kind)
    }
}

pub(crate) struct WindowUpdate<H> {
    pub window_root: Hash,
    first_kept_key: u64,
    /// The touched buckets, each with only its new segment.
    buckets: BTreeMap<u64, Bucket<H>>,
}

pub(crate) struct Window<H> {
    kind: WindowKind,
    buckets: BTreeMap<u64, Bucket<H>>,
}

impl<H: Record> Window<H> {
    /// `chunks` yields the root and the accumulator of each bucket's chunks, in order.
    pub fn new(
        kind: WindowKind,
        sizes: &[BucketSize],
        chunks: &mut impl Iterator<Item = (Hash, ChunkAccumulator<H>)>,
    ) -> Self {
        let load_bucket = |size: &BucketSize| {
            let (chunk_roots, mut accumulators): (_, Vec<_>) = chunks.by_ref().take(size.count_chunks()).unzip();
            (size.expiry, Bucket::new(chunk_roots, accumulators.pop().unwrap_or_default(), Vec::new(), kind))
        };
        Self { kind, buckets: sizes.iter().map(load_bucket).collect() }
    }

    /// Computes the root after `additions` and the removal of the keys below `first_kept_key`, and changes nothing.
    pub fn prepare_update(&self, first_kept_key: u64, additions: Additions<H>) -> WindowUpdate<H> {
        let extend_bucket = |(key, hashes)| (key, Bucket::from_addition(self.buckets.get(&key), hashes, self.kind));
        let is_kept = |(key, hashes): &(u64, Vec<_>)| *key >= first_kept_key && !hashes.is_empty();
        let buckets: BTreeMap<_, _> = additions.into_iter().filter(is_kept).map(extend_bucket).collect();
        let untouched = self.buckets.range(first_kept_key..).filter(|(key, _)| !buckets.contains_key(key));
        let mut roots: Vec<_> = untouched.chain(&buckets).map(|(key, bucket)| (*key, bucket.root)).collect();
        roots.sort_by_key(|(key, _)| *key);
        WindowUpdate { window_root: merkle::compute_window_root(roots), first_kept_key, buckets }
    }

    pub fn commit_update(&mut self, update: WindowUpdate<H>) {
        self.buckets = self.buckets.split_off(&update.first_kept_key);
        for (key, mut bucket) in update.buckets {
            if let Some(mut previous) = self.buckets.remove(&key) {
                previous.segments.append(&mut bucket.segments);
                bucket.segments = previous.segments;
            }
            self.buckets.insert(key, bucket);
        }
    }

    pub fn remove_buckets(&mut self) {
        self.buckets.clear();
    }

    /// Passes every hash to `visit_hashes`, by ascending bucket and then in order. `checkpoint` must be the state's.
    pub fn read_hashes(&self, checkpoint: &Checkpoint, mut visit_hashes: impl FnMut(&[H])) -> Result<(), StateError> {
        let mut visit_bytes = |bytes: &[u8]| {
            visit_hashes(cast_hashes(bytes));
            Ok(())
        };
        self.freeze_buckets().iter().try_for_each(|bucket| {
            bucket.read_hashes(self.kind.get_chunk_kind(bucket.size.expiry), checkpoint, &mut visit_bytes)
        })
    }

    pub fn list_sizes(&self) -> impl Iterator<Item = BucketSize> {
        self.buckets.iter().map(|(key, bucket)| BucketSize { expiry: *key, hash_count: bucket.hash_count })
    }

    pub fn freeze_buckets(&self) -> Vec<FrozenBucket> {
        let freeze_bucket = |(size, bucket): (BucketSize, &Bucket<H>)| FrozenBucket {
            size,
            chunk_roots: bucket.chunk_roots.clone(),
            segments: bucket.segments.clone(),
        };
        self.list_sizes().zip(self.buckets.values()).map(freeze_bucket).collect()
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
        self.buckets.values().flat_map(|bucket| &bucket.segments).map(|segment| segment.len()).sum()
    }
}
