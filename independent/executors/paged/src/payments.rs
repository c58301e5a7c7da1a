//! The payment window (V3). Buckets are added and removed in key order, so one FIFO set holds all of their hashes.

use std::collections::VecDeque;

use anyhow::Result;

use crate::bucket::{Accumulator, Run, extend_accumulators};
use crate::bucket_roots::{BucketRoots, WindowRecord};
use crate::hash_set::TransactionHashSet;
use crate::records::{Digest, TransactionHash};
use crate::workers::Workers;

#[derive(Default)]
pub struct PaymentWindow {
    payments_after: u64,
    roots: BucketRoots,
    /// The length of each bucket in `roots`.
    hash_counts: VecDeque<usize>,
    hashes: TransactionHashSet,
    /// The accumulator of the bucket that `append_runs` last extended.
    accumulator: Accumulator,
}

/// Returns the record of the bucket with `hashes`, or `None` if it would be empty.
pub fn compute_bucket_record(workers: &Workers, key: u64, hashes: &[TransactionHash]) -> Option<WindowRecord> {
    (!hashes.is_empty()).then(|| {
        let mut accumulators = [Accumulator::default()];
        extend_accumulators(workers, &mut accumulators, &[Run { key, hashes }]);
        accumulators[0].get_record(key)
    })
}

impl PaymentWindow {
    pub fn new(payments_after: u64) -> Self {
        Self { payments_after, ..Self::default() }
    }

    pub fn get_payments_after(&self) -> u64 {
        self.payments_after
    }

    pub fn get_hash_set(&self) -> &TransactionHashSet {
        &self.hashes
    }

    /// Returns `payments_root` (V21) of the buckets above `payments_after`, followed by `new_record`.
    pub fn compute_root(&self, workers: &Workers, payments_after: u64, new_record: Option<WindowRecord>) -> Digest {
        self.roots.compute_root(workers, payments_after + 1, new_record.as_slice())
    }

    /// Sets `payments_after`, and removes the buckets at or below it.
    pub fn remove_buckets(&mut self, payments_after: u64) {
        let bucket_count = self.roots.remove_records(payments_after + 1);
        self.hashes.remove_oldest_hashes(self.hash_counts.drain(..bucket_count).sum());
        self.payments_after = payments_after;
    }

    /// Adds a whole bucket, whose `record` is from `compute_bucket_record`.
    pub fn push_bucket(&mut self, workers: &Workers, record: WindowRecord, hashes: &[TransactionHash]) -> Result<()> {
        self.roots.merge_updates(&[record]);
        self.hash_counts.push_back(hashes.len());
        self.hashes.insert_hashes(workers, hashes)
    }

    /// `runs` have strictly ascending keys. The first continues the last run of the previous call, or its key is above
    /// every key in the window. `update_index` must follow the last call.
    pub fn append_runs(&mut self, workers: &Workers, runs: &[Run]) -> Result<()> {
        let Some(first_run) = runs.first() else { return Ok(()) };
        let mut accumulators = vec![Accumulator::default(); runs.len()];
        if self.roots.get_last_key() == Some(first_run.key) {
            accumulators[0] = std::mem::take(&mut self.accumulator);
            self.hash_counts.pop_back();
        }
        extend_accumulators(workers, &mut accumulators, runs);
        let records = accumulators.iter().zip(runs).map(|(accumulator, run)| accumulator.get_record(run.key));
        self.roots.merge_updates(&Vec::from_iter(records));
        self.hash_counts.extend(accumulators.iter().map(Accumulator::get_hash_count));
        self.accumulator = accumulators.pop().unwrap_or_default();
        runs.iter().try_for_each(|run| self.hashes.append_hashes(run.hashes))
    }

    pub fn update_index(&mut self, workers: &Workers) {
        self.hashes.update_index(workers);
    }
}
