//! The replay window (E3) and the overlay that holds its uncommitted additions.

use std::collections::VecDeque;

use anyhow::Result;

use crate::bucket::{Accumulator, Bucket, Run, RunBuffer, extend_accumulators};
use crate::bucket_roots::{BucketRoots, WindowRecord};
use crate::hash_set::TransactionHashSet;
use crate::records::{Digest, TransactionId};
use crate::workers::Workers;

const MAX_TASK_COUNT: usize = 32;

#[derive(Default)]
pub struct WindowOverlay {
    height: u64,
    /// One run per changed bucket, by ascending expiry.
    additions: RunBuffer,
    /// For each run, the bucket's accumulator and record with the run appended.
    accumulators: Vec<Accumulator>,
    records: Vec<WindowRecord>,
}

/// Returns the index of `expiry` in a window at `height`, or `None` if `expiry <= height`.
fn get_bucket_index(height: u64, expiry: u64) -> Option<usize> {
    usize::try_from(expiry.checked_sub(height + 1)?).ok()
}

pub struct Window {
    height: u64,
    /// Index `n` is for the expiry `height + 1 + n`.
    buckets: VecDeque<Option<Box<Bucket>>>,
    roots: BucketRoots,
}

impl Window {
    /// The expiries in `buckets` ascend strictly, from `height + 1` to at most `height + LIFETIME_LIMIT`.
    pub fn new(height: u64, buckets: impl Iterator<Item = (u64, Box<Bucket>)>) -> Self {
        let mut window = Self { height, buckets: VecDeque::new(), roots: BucketRoots::default() };
        let mut records = Vec::new();
        for (expiry, bucket) in buckets {
            records.push(bucket.accumulator.get_record(expiry));
            window.buckets.resize_with((expiry - height - 1) as usize, || None);
            window.buckets.push_back(Some(bucket));
        }
        window.roots.merge_updates(&records);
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

    /// Makes `overlay` move the window to `height` and append `ids` (E8, E11, E17). No expiry in `ids` exceeds
    /// `height + LIFETIME_LIMIT`.
    pub fn build_overlay<'a>(
        &self,
        workers: &Workers,
        height: u64,
        ids: impl Iterator<Item = &'a TransactionId> + Clone,
        overlay: &mut WindowOverlay,
    ) {
        overlay.height = height;
        overlay.additions.replace_sorted_runs(ids, height);
        let runs = overlay.additions.list_runs();
        let copy_accumulator = |run: &Run| self.get_bucket(run.key).map(|bucket| bucket.accumulator.clone());
        overlay.accumulators = runs.iter().map(|run| copy_accumulator(run).unwrap_or_default()).collect();
        extend_accumulators(workers, &mut overlay.accumulators, &runs);
        overlay.records =
            overlay.accumulators.iter().zip(runs).map(|(accumulator, run)| accumulator.get_record(run.key)).collect();
    }

    /// Returns `window_root` (E16) of the committed window.
    pub fn compute_root(&self, workers: &Workers) -> Digest {
        self.roots.compute_root(workers, self.height + 1, &[])
    }

    /// Returns `window_root` with `overlay` merged.
    pub fn compute_overlay_root(&self, workers: &Workers, overlay: &WindowOverlay) -> Digest {
        self.roots.compute_root(workers, overlay.height + 1, &overlay.records)
    }

    pub fn merge_overlay(&mut self, workers: &Workers, overlay: &mut WindowOverlay) -> Result<()> {
        self.buckets.drain(..self.buckets.len().min((overlay.height - self.height) as usize));
        self.height = overlay.height;
        self.roots.remove_records(self.height + 1);
        self.roots.merge_updates(&overlay.records);
        let runs = overlay.additions.list_runs();
        let mut tasks = Vec::with_capacity(runs.len());
        for (run, accumulator) in runs.iter().zip(overlay.accumulators.drain(..)) {
            let index = (run.key - self.height - 1) as usize;
            self.buckets.resize_with(self.buckets.len().max(index + 1), || None);
            let mut bucket = self.buckets[index].take().unwrap_or_default();
            bucket.accumulator = accumulator;
            tasks.push((index, bucket, run.hashes));
        }
        let task_length = tasks.len().div_ceil(MAX_TASK_COUNT).max(1);
        // Each bucket costs several cache misses.
        let record_count = overlay.additions.get_hash_count() / 4 + 4 * tasks.len();
        workers.try_run_tasks(record_count, tasks.chunks_mut(task_length), |tasks| {
            tasks.iter_mut().try_for_each(|(_, bucket, hashes)| bucket.hashes.insert_hashes(workers, hashes))
        })?;
        tasks.into_iter().for_each(|(index, bucket, _)| self.buckets[index] = Some(bucket));
        Ok(())
    }
}
