//! Counts the extra copies in the backlog. A client that resends through other nodes puts one copy in each lane.
//!
//! The count is exact up to [`MAX_SAMPLE_SIZE`] transactions. Above that it is scaled from a sample that is chosen by
//! fingerprint, so that all copies of a transaction are sampled or none.

use std::collections::hash_map::Entry;
use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::quality::RandomState;
use qledger_storage::Ledger;
use qledger_types::{Batch, BatchHeader, Hash, ValidatorId};

const MAX_SAMPLE_SIZE: u64 = 65_536;

struct SampledBatch {
    lane: ValidatorId,
    sequence: u64,
    fingerprints: Vec<u64>,
}

#[derive(Default)]
pub struct DuplicateCounter {
    batches: HashMap<Hash, SampledBatch>,
    copy_counts: HashMap<u64, u32>,
    sample_size: u64,
    /// A fingerprint is sampled if it has this many leading zeros.
    sampling_bits: u32,
    hasher: RandomState,
}

impl DuplicateCounter {
    /// Reads at most [`MAX_SAMPLE_SIZE`] stored transactions, so that a large backlog does not delay the start.
    pub fn load_stored(ledger: &Ledger, headers: &[BatchHeader]) -> Self {
        let (mut counter, mut read_count) = (Self::default(), 0);
        for header in headers {
            read_count += u64::from(header.transaction_count);
            if read_count > MAX_SAMPLE_SIZE {
                break;
            }
            if let Ok(Some(batch)) = ledger.load_batch(&header.compute_hash()) {
                counter.add_batch(&batch);
            }
        }
        counter
    }

    pub fn count_duplicates(&self) -> u64 {
        (self.sample_size - self.copy_counts.len() as u64) << self.sampling_bits
    }

    pub fn add_batch(&mut self, batch: &Batch) {
        let Entry::Vacant(entry) = self.batches.entry(batch.compute_hash()) else { return };
        let fingerprints: Vec<_> = (batch.get_transactions().iter())
            .map(|transaction| self.hasher.hash_one(zerocopy::IntoBytes::as_bytes(&transaction.body)))
            .filter(|fingerprint| fingerprint.leading_zeros() >= self.sampling_bits)
            .collect();
        if fingerprints.is_empty() {
            return;
        }
        fingerprints.iter().for_each(|fingerprint| *self.copy_counts.entry(*fingerprint).or_default() += 1);
        self.sample_size += fingerprints.len() as u64;
        let header = batch.get_header();
        entry.insert(SampledBatch { lane: header.lane, sequence: header.sequence, fingerprints });
        while self.sample_size > MAX_SAMPLE_SIZE {
            self.halve_sample();
        }
    }

    fn halve_sample(&mut self) {
        self.sampling_bits += 1;
        let is_sampled = |fingerprint: &u64| fingerprint.leading_zeros() >= self.sampling_bits;
        self.copy_counts.retain(|fingerprint, _| is_sampled(fingerprint));
        self.batches.retain(|_, batch| {
            batch.fingerprints.retain(is_sampled);
            !batch.fingerprints.is_empty()
        });
        self.sample_size = self.copy_counts.values().copied().map(u64::from).sum();
    }

    pub fn remove_batches(&mut self, hashes: &[Hash]) {
        for fingerprint in
            hashes.iter().filter_map(|hash| self.batches.remove(hash)).flat_map(|batch| batch.fingerprints)
        {
            self.sample_size -= 1;
            if let Some(count @ 2..) = self.copy_counts.remove(&fingerprint) {
                self.copy_counts.insert(fingerprint, count - 1);
            }
        }
        if self.sample_size == 0 {
            self.sampling_bits = 0;
        }
    }

    /// `is_pending` takes a lane and a sequence number.
    pub fn retain_batches(&mut self, is_pending: impl Fn(ValidatorId, u64) -> bool) {
        let finalized = self.batches.iter().filter(|(_, batch)| !is_pending(batch.lane, batch.sequence));
        self.remove_batches(&finalized.map(|(hash, _)| *hash).collect::<Vec<_>>());
    }
}

#[cfg(test)]
mod tests {
    use qledger_types::testing::derive_validator_key;
    use qledger_types::{LaneTip, Transaction};
    use zerocopy::FromZeros;

    use super::*;

    fn build_batch(lane: ValidatorId, amounts: std::ops::Range<u64>) -> Batch {
        let build_transaction = |amount: u64| {
            let mut transaction = Transaction::new_zeroed();
            transaction.body.amount = amount.into();
            transaction
        };
        let transactions: Vec<_> = amounts.map(build_transaction).collect();
        Batch::seal(&Hash::ZERO, &derive_validator_key(lane), lane, LaneTip::EMPTY, transactions[..].into())
    }

    #[test]
    fn small_backlog_is_counted_exactly() {
        let mut counter = DuplicateCounter::default();
        (0..6).chain([5]).for_each(|lane| counter.add_batch(&build_batch(lane, 0..1)));
        assert_eq!(counter.count_duplicates(), 5);
        counter.retain_batches(|lane, _| lane < 2);
        assert_eq!(counter.count_duplicates(), 1);
    }

    #[test]
    fn large_backlog_is_estimated_in_bounded_memory() {
        let mut counter = DuplicateCounter::default();
        for start in (0..100_000).step_by(1000) {
            (0..2).for_each(|lane| counter.add_batch(&build_batch(lane, start..start + 1000)));
        }
        // The standard deviation is 550.
        assert!(counter.count_duplicates().abs_diff(100_000) < 5000 && counter.sample_size <= MAX_SAMPLE_SIZE);
        counter.retain_batches(|_, _| false);
        assert_eq!((counter.count_duplicates(), counter.sampling_bits), (0, 0));
    }
}
