//! The keys that the current block of version 4 has added (V40). As in `pending_payments`, the window is immutable meanwhile.

use std::collections::HashSet;

use crate::block::Presence;
use crate::hash_index::HashIndex;
use crate::records::WindowKey;

pub struct PendingKeys {
    keys: Vec<WindowKey>,
    /// The first key with each hash.
    index: HashIndex,
    /// The other keys, so that one hash in many buckets forms no long probe sequence.
    repeated_keys: HashSet<WindowKey>,
}

impl PendingKeys {
    pub fn with_capacity(key_count: usize) -> Self {
        let index = HashIndex::with_capacity(key_count);
        Self { keys: Vec::with_capacity(key_count), index, repeated_keys: HashSet::new() }
    }

    /// In order of addition.
    pub fn get_keys(&self) -> &[WindowKey] {
        &self.keys
    }

    #[inline]
    pub fn prefetch_slot(&self, fingerprint: u32) {
        self.index.prefetch_slot(fingerprint);
    }

    #[inline]
    pub fn find_key(&self, key: &WindowKey, fingerprint: u32) -> Presence {
        match self.index.find_entry(fingerprint, |index| self.keys[index].hash == key.hash) {
            None => Presence::Absent,
            Some(index) if self.keys[index] == *key || self.repeated_keys.contains(key) => Presence::OwnBucket,
            Some(_) => Presence::OtherBucket,
        }
    }

    /// `is_duplicate` must be true if an earlier key has the same hash.
    #[inline]
    pub fn append_key(&mut self, key: WindowKey, fingerprint: u32, is_duplicate: bool) {
        if is_duplicate && self.find_key(&key, fingerprint) != Presence::Absent {
            self.repeated_keys.insert(key);
        } else {
            self.index.insert_entry(fingerprint, self.keys.len(), self.keys.len(), |_| false);
        }
        self.keys.push(key);
    }
}
