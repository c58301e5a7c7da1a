//! The replay window (E3) and the overlay that holds its uncommitted additions.

use std::collections::VecDeque;

use anyhow::Result;
use bytemuck::{Pod, Zeroable};

use crate::bucket::{Accumulator, Bucket};
use crate::hash_set::TransactionHashSet;
use crate::hashing::{Tag, commit_records};
use crate::records::{Digest, MAX_LIFETIME, TransactionHash, TransactionId};
use crate::workers::Workers;

const BUCKET_SLOT_COUNT: usize = MAX_LIFETIME as usize;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct WindowRecord {
    expiry: u64,
    bucket_root: Digest,
}

#[derive(Default)]
struct Addition {
    hashes: Vec<TransactionHash>,
    /// The bucket's accumulator with `hashes` appended.
    accumulator: Accumulator,
}

#[derive(Default)]
pub struct WindowOverlay {
    height: u64,
    /// Index `n` is for the expiry `height + 1 + n`.
    additions: Vec<Option<Box<Addition>>>,
    hash_count: usize,
}

/// Returns the index of `expiry` in a window at `height`, or `None` if `expiry <= height`.
fn get_bucket_index(height: u64, expiry: u64) -> Option<usize> {
    usize::try_from(expiry.checked_sub(height + 1)?).ok()
}

pub struct Window {
    height: u64,
    /// `BUCKET_SLOT_COUNT` entries. Index `n` is for the expiry `height + 1 + n`.
    buckets: VecDeque<Option<Box<Bucket>>>,
}

impl Window {
    /// Each expiry in `buckets` is from `height + 1` to `height + MAX_LIFETIME`.
    pub fn new(height: u64, buckets: impl Iterator<Item = (u64, Bucket)>) -> Self {
        let mut window = Self { height, buckets: (0..BUCKET_SLOT_COUNT).map(|_| None).collect() };
        for (expiry, bucket) in buckets {
            window.buckets[(expiry - height - 1) as usize] = Some(Box::new(bucket));
        }
        window
    }

    pub fn get_height(&self) -> u64 {
        self.height
    }

    fn get_bucket(&self, expiry: u64) -> Option<&Bucket> {
        self.buckets.get(get_bucket_index(self.height, expiry)?)?.as_deref()
    }

    pub fn get_hash_set(&self, expiry: u64) -> Option<&TransactionHashSet> {
        self.get_bucket(expiry).map(|bucket| &bucket.hashes)
    }

    /// Builds the overlay that moves the window to `height` and appends `ids` (E8, E11, E17). No expiry in `ids`
    /// exceeds `height + MAX_LIFETIME`.
    pub fn build_overlay<'a>(
        &self,
        workers: &Workers,
        height: u64,
        ids: impl Iterator<Item = &'a TransactionId>,
    ) -> WindowOverlay {
        let mut additions: Vec<Option<Box<Addition>>> = (0..BUCKET_SLOT_COUNT).map(|_| None).collect();
        let mut hash_count = 0;
        for id in ids {
            if let Some(index) = get_bucket_index(height, id.get_expiry()) {
                additions[index].get_or_insert_default().hashes.push(id.hash);
                hash_count += 1;
            }
        }
        let tasks: Vec<_> =
            (height + 1..).zip(&mut additions).filter_map(|(expiry, entry)| Some((expiry, entry.as_mut()?))).collect();
        workers.run_tasks(hash_count, tasks.into_iter(), |(expiry, addition)| {
            if let Some(bucket) = self.get_bucket(expiry) {
                addition.accumulator = bucket.accumulator.clone();
            }
            addition.accumulator.append_hashes(&addition.hashes);
        });
        WindowOverlay { height, additions, hash_count }
    }

    /// Returns `window_root` (E16) of the committed window, or of the window with `overlay` merged.
    pub fn compute_root(&self, workers: &Workers, overlay: Option<&WindowOverlay>) -> Digest {
        let height = overlay.map_or(self.height, |overlay| overlay.height);
        let get_record = |index: usize| {
            let expiry = height + 1 + index as u64;
            let accumulator = match overlay.and_then(|overlay| overlay.additions[index].as_ref()) {
                Some(addition) => &addition.accumulator,
                None => &self.get_bucket(expiry)?.accumulator,
            };
            Some(WindowRecord { expiry, bucket_root: *accumulator.get_root() })
        };
        let records: Vec<_> = (0..BUCKET_SLOT_COUNT).filter_map(get_record).collect();
        commit_records(workers, Tag::Window, &records)
    }

    pub fn merge_overlay(&mut self, workers: &Workers, overlay: WindowOverlay) -> Result<()> {
        self.buckets.drain(..(overlay.height - self.height).min(MAX_LIFETIME) as usize);
        self.buckets.resize_with(BUCKET_SLOT_COUNT, || None);
        self.height = overlay.height;
        let entries = self.buckets.iter_mut().zip(overlay.additions);
        let tasks: Vec<_> = entries.filter_map(|(bucket, addition)| Some((bucket, addition?))).collect();
        workers.try_run_tasks(overlay.hash_count, tasks.into_iter(), |(bucket, addition)| {
            let bucket = bucket.get_or_insert_default();
            bucket.accumulator = addition.accumulator;
            bucket.hashes.insert_hashes(&addition.hashes)
        })
    }
}
