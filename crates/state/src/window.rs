//! The replay window (E3): each bucket's commitment, and its hashes that the checkpoint lacks.

use std::collections::BTreeMap;
use std::sync::Arc;

use qledger_types::merkle::{self, BUCKET_GROUP_SIZE};
use qledger_types::{Hash, HashTag, Height, MAX_LIFETIME, Receipt, TransactionHash};

use crate::accumulator::Accumulator;
use crate::{BucketSize, Checkpoint, StateError};

/// What one block added to one bucket. Shared with checkpoint jobs.
pub(crate) type Segment = Arc<[TransactionHash]>;

/// A bucket as of one height: the checkpoint's hashes, followed by `segments`.
pub(crate) struct FrozenBucket {
    pub size: BucketSize,
    pub segments: Vec<Segment>,
}

struct Bucket {
    accumulator: Accumulator<TransactionHash, BUCKET_GROUP_SIZE>,
    root: Hash,
    segments: Vec<Segment>,
}

pub(crate) struct WindowUpdate {
    pub window_root: Hash,
    height: Height,
    /// The touched buckets, each with only its new segment.
    buckets: BTreeMap<Height, Bucket>,
}

pub(crate) struct Window {
    buckets: BTreeMap<Height, Bucket>,
}

impl Window {
    /// `chunk_leaves` holds the leaves of each bucket chunk, in order.
    pub fn new(checkpoint: &Checkpoint, mut chunk_leaves: impl Iterator<Item = Vec<Hash>>) -> Result<Self, StateError> {
        let load_bucket = |size: &BucketSize| {
            let leaves: Vec<_> = chunk_leaves.by_ref().take(size.count_chunks()).collect();
            let accumulator =
                Accumulator::from_leaves(&checkpoint.read_bucket(size.expiry)?, leaves.into_iter().flatten());
            let root = accumulator.compute_commitment(HashTag::Bucket);
            Ok((size.expiry, Bucket { accumulator, root, segments: Vec::new() }))
        };
        let buckets = checkpoint.get_manifest().layout.buckets.iter().map(load_bucket);
        Ok(Self { buckets: buckets.collect::<Result<_, StateError>>()? })
    }

    /// Steps 2 and 3 of E17, without changing the window.
    pub fn prepare_update(&self, height: Height, receipts: &[Receipt]) -> Result<WindowUpdate, String> {
        let mut additions: Vec<Vec<TransactionHash>> = vec![Vec::new(); MAX_LIFETIME as usize];
        for receipt in receipts {
            let expiry = receipt.id.get_expiry_height();
            if let Some(offset) = expiry.checked_sub(height + 1) {
                let describe = || format!("expiry {expiry} exceeds {}", height + MAX_LIFETIME);
                additions.get_mut(offset as usize).ok_or_else(describe)?.push(*receipt.id.get_hash());
            }
        }
        let extend_bucket = |(expiry, hashes): (Height, Vec<TransactionHash>)| {
            let mut accumulator =
                self.buckets.get(&expiry).map(|bucket| bucket.accumulator.clone()).unwrap_or_default();
            accumulator.append_records(&hashes);
            let root = accumulator.compute_commitment(HashTag::Bucket);
            (expiry, Bucket { accumulator, root, segments: vec![hashes.into()] })
        };
        let buckets: BTreeMap<_, _> =
            (height + 1..).zip(additions).filter(|(_, hashes)| !hashes.is_empty()).map(extend_bucket).collect();
        let mut roots = BTreeMap::new();
        roots.extend(self.buckets.range(height + 1..).chain(&buckets).map(|(expiry, bucket)| (*expiry, bucket.root)));
        Ok(WindowUpdate { window_root: merkle::compute_window_root(roots), height, buckets })
    }

    pub fn commit_update(&mut self, update: WindowUpdate) {
        self.buckets = self.buckets.split_off(&(update.height + 1));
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
            size: BucketSize { expiry: *expiry, hash_count: bucket.accumulator.count_records() },
            segments: bucket.segments.clone(),
        };
        self.buckets.iter().map(freeze_bucket).collect()
    }

    /// Drops the segments that the new checkpoint, written from `frozen_buckets`, holds.
    pub fn release_segments(&mut self, frozen_buckets: &[FrozenBucket]) {
        for frozen in frozen_buckets {
            if let Some(bucket) = self.buckets.get_mut(&frozen.size.expiry) {
                bucket.segments.drain(..frozen.segments.len());
            }
        }
    }

    pub fn count_segment_bytes(&self) -> usize {
        self.buckets.values().flat_map(|bucket| &bucket.segments).map(|segment| size_of_val(&**segment)).sum()
    }
}
