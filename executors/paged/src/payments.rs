//! The payment window (V3). Buckets are added and removed in key order, so one FIFO set holds all of their hashes.

use anyhow::Result;

use crate::bucket::{Accumulator, WindowRecord, get_records_above};
use crate::hash_set::TransactionHashSet;
use crate::hashing::{Tag, commit_records};
use crate::records::{Digest, TransactionHash};
use crate::workers::Workers;

#[derive(Default)]
pub struct PaymentWindow {
    payments_after: u64,
    records: Vec<WindowRecord>,
    /// The length of each bucket in `records`.
    hash_counts: Vec<usize>,
    hashes: TransactionHashSet,
    /// The accumulator of the bucket that `append_hashes` last extended.
    accumulator: Accumulator,
}

/// Returns the record of the bucket with `hashes`, or `None` if it would be empty.
pub fn compute_bucket_record(key: u64, hashes: &[TransactionHash]) -> Option<WindowRecord> {
    (!hashes.is_empty()).then(|| {
        let mut accumulator = Accumulator::default();
        accumulator.append_hashes(hashes);
        accumulator.get_record(key)
    })
}

impl PaymentWindow {
    pub fn new(payments_after: u64, expected_hash_count: usize) -> Self {
        let mut window = Self { payments_after, ..Self::default() };
        window.hashes.rebuild_index(expected_hash_count);
        window
    }

    pub fn get_payments_after(&self) -> u64 {
        self.payments_after
    }

    pub fn get_hash_set(&self) -> &TransactionHashSet {
        &self.hashes
    }

    /// Returns `payments_root` (V21) of the buckets above `payments_after`, followed by `new_record`.
    pub fn compute_root(&self, workers: &Workers, payments_after: u64, new_record: Option<WindowRecord>) -> Digest {
        let records = [get_records_above(&self.records, payments_after), new_record.as_slice()].concat();
        commit_records(workers, Tag::Window, &records)
    }

    /// Sets `payments_after`, and removes the buckets at or below it.
    pub fn remove_buckets(&mut self, payments_after: u64) {
        let bucket_count = self.records.len() - get_records_above(&self.records, payments_after).len();
        self.records.drain(..bucket_count);
        self.hashes.remove_oldest_hashes(self.hash_counts.drain(..bucket_count).sum());
        self.payments_after = payments_after;
    }

    /// Adds a whole bucket, whose `record` is from `compute_bucket_record`.
    pub fn push_bucket(&mut self, record: WindowRecord, hashes: &[TransactionHash]) -> Result<()> {
        self.records.push(record);
        self.hash_counts.push(hashes.len());
        self.hashes.insert_hashes(hashes)
    }

    /// Adds a non-empty part of a bucket. `key` is that of the previous call, or above every key in the window.
    pub fn append_hashes(&mut self, key: u64, hashes: &[TransactionHash]) -> Result<()> {
        if self.records.last().is_none_or(|record| record.key != key) {
            self.accumulator = Accumulator::default();
            self.push_bucket(WindowRecord { key, bucket_root: Digest::default() }, &[])?;
        }
        let index = self.records.len() - 1;
        self.accumulator.append_hashes(hashes);
        self.records[index] = self.accumulator.get_record(key);
        self.hash_counts[index] += hashes.len();
        self.hashes.insert_hashes(hashes)
    }
}
