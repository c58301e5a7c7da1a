//! The replay window (E3) and the payment window (V3):
//! each bucket's commitment, and its hashes that the checkpoint lacks.

use std::collections::BTreeMap;
use std::sync::Arc;

use qledger_types::merkle::{self, BUCKET_GROUP_SIZE};
use qledger_types::{Hash, HashTag, Height, Receipt, TransactionHash, TransactionId};

use crate::accumulator::Accumulator;
use crate::{BucketSize, Checkpoint, StateError};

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
}

impl FrozenBucket {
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
    accumulator: Accumulator<TransactionHash, BUCKET_GROUP_SIZE>,
    root: Hash,
    segments: Vec<Segment>,
}

pub(crate) struct WindowUpdate {
    pub window_root: Hash,
    removed_through: Height,
    /// The touched buckets, each with only its new segment.
    buckets: BTreeMap<Height, Bucket>,
}

pub(crate) struct Window {
    buckets: BTreeMap<Height, Bucket>,
}

impl Window {
    /// `chunk_leaves` holds the leaves of each bucket chunk, in order.
    pub fn new(
        checkpoint: &Checkpoint,
        kind: WindowKind,
        chunk_leaves: &mut impl Iterator<Item = Vec<Hash>>,
    ) -> Result<Self, StateError> {
        let load_bucket = |size: &BucketSize| {
            let leaves: Vec<_> = chunk_leaves.by_ref().take(size.count_chunks()).collect();
            let accumulator =
                Accumulator::from_leaves(&checkpoint.read_hashes(kind, size.expiry)?, leaves.into_iter().flatten());
            let root = accumulator.compute_commitment(HashTag::Bucket);
            Ok((size.expiry, Bucket { accumulator, root, segments: Vec::new() }))
        };
        let layout = &checkpoint.get_manifest().layout;
        let sizes = if kind == WindowKind::Replay { &layout.buckets } else { layout.get_payment_buckets() };
        let buckets = sizes.iter().map(load_bucket);
        Ok(Self { buckets: buckets.collect::<Result<_, StateError>>()? })
    }

    /// Computes the root after `additions` and the removal of the keys up to `removed_through`, and changes nothing.
    pub fn prepare_update(&self, removed_through: Height, additions: Additions) -> WindowUpdate {
        let extend_bucket = |(expiry, hashes): (Height, Vec<TransactionHash>)| {
            let mut accumulator =
                self.buckets.get(&expiry).map(|bucket| bucket.accumulator.clone()).unwrap_or_default();
            accumulator.append_records(&hashes);
            let root = accumulator.compute_commitment(HashTag::Bucket);
            (expiry, Bucket { accumulator, root, segments: vec![hashes.into()] })
        };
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

pub(crate) struct Windows {
    pub replay: Window,
    pub payments: Window,
}
