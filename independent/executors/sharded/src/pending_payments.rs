//! The payment ids that the current block has consumed (V13).
//!
//! They enter the payment window after the last body. The window is therefore immutable during a block, and its
//! lookups, which miss every cache, run in the parallel hashing stage instead of the sequential settlement.

use crate::hash_index::{HashIndex, LookupKey};
use crate::records::PaymentHash;

pub struct PendingPayments {
    hashes: Vec<PaymentHash>,
    index: HashIndex,
}

impl PendingPayments {
    pub fn with_capacity(hash_count: usize) -> Self {
        Self { hashes: Vec::with_capacity(hash_count), index: HashIndex::with_capacity(hash_count) }
    }

    /// In order of consumption.
    pub fn get_hashes(&self) -> &[PaymentHash] {
        &self.hashes
    }

    #[inline]
    pub fn prefetch_slot(&self, fingerprint: u32) {
        self.index.prefetch_slot(fingerprint);
    }

    #[inline]
    pub fn contains_hash(&self, key: &LookupKey) -> bool {
        self.index.find_entry(key.fingerprint, |index| self.hashes[index] == key.hash).is_some()
    }

    #[inline]
    pub fn append_hash(&mut self, key: &LookupKey) {
        self.index.insert_entry(key.fingerprint, self.hashes.len(), self.hashes.len(), |_| false);
        self.hashes.push(key.hash);
    }
}
