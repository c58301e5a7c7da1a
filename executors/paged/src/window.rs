//! The replay window (E3) and the overlay that holds its uncommitted additions.

use std::collections::VecDeque;

use anyhow::Result;

use crate::bucket::{Accumulator, Bucket, WindowRecord, get_records_above};
use crate::hash_set::TransactionHashSet;
use crate::hashing::{Tag, commit_records};
use crate::records::{Digest, TransactionHash, TransactionId};
use crate::workers::Workers;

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
    /// Every record of the window with the additions merged.
    records: Vec<WindowRecord>,
}

impl WindowOverlay {
    pub fn compute_root(&self, workers: &Workers) -> Digest {
        commit_records(workers, Tag::Window, &self.records)
    }
}

/// Returns the index of `expiry` in a window at `height`, or `None` if `expiry <= height`.
fn get_bucket_index(height: u64, expiry: u64) -> Option<usize> {
    usize::try_from(expiry.checked_sub(height + 1)?).ok()
}

pub struct Window {
    height: u64,
    /// Index `n` is for the expiry `height + 1 + n`.
    buckets: VecDeque<Option<Box<Bucket>>>,
    records: Vec<WindowRecord>,
}

impl Window {
    /// Each expiry in `buckets` is from `height + 1` to `height + LIFETIME_LIMIT`.
    pub fn new(height: u64, buckets: impl Iterator<Item = (u64, Bucket)>) -> Self {
        let mut window = Self { height, buckets: VecDeque::new(), records: Vec::new() };
        for (expiry, bucket) in buckets {
            window.records.push(bucket.accumulator.get_record(expiry));
            window.buckets.resize_with((expiry - height - 1) as usize, || None);
            window.buckets.push_back(Some(Box::new(bucket)));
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
    /// exceeds `height + LIFETIME_LIMIT`.
    pub fn build_overlay<'a>(
        &self,
        workers: &Workers,
        height: u64,
        ids: impl Iterator<Item = &'a TransactionId>,
    ) -> WindowOverlay {
        let mut additions: Vec<Option<Box<Addition>>> = Vec::new();
        let mut hash_count = 0;
        for id in ids {
            if let Some(index) = get_bucket_index(height, id.get_expiry()) {
                if index >= additions.len() {
                    additions.resize_with(index + 1, || None);
                }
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
        let mut records = get_records_above(&self.records, height).to_vec();
        let retained_count = records.len();
        for (expiry, addition) in (height + 1..).zip(&additions) {
            let Some(addition) = addition else { continue };
            let record = addition.accumulator.get_record(expiry);
            match records[..retained_count].binary_search_by_key(&expiry, |record| record.key) {
                Ok(index) => records[index] = record,
                Err(_) => records.push(record),
            }
        }
        records.sort_by_key(|record| record.key);
        WindowOverlay { height, additions, hash_count, records }
    }

    /// Returns `window_root` (E16) of the committed window.
    pub fn compute_root(&self, workers: &Workers) -> Digest {
        commit_records(workers, Tag::Window, &self.records)
    }

    pub fn merge_overlay(&mut self, workers: &Workers, overlay: WindowOverlay) -> Result<()> {
        self.buckets.drain(..self.buckets.len().min((overlay.height - self.height) as usize));
        self.buckets.resize_with(self.buckets.len().max(overlay.additions.len()), || None);
        self.records = overlay.records;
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
