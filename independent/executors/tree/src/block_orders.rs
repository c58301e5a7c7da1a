//! The keys that the bodies of one block name under rule version 4, so that the sequential rules never probe an index.

use crate::bucket_roots::Addition;
use crate::hash_index::{Fingerprint, HashIndex, LiveValues, PREFETCH_DISTANCE};
use crate::id_index::compute_primary_fingerprint;
use crate::order_window::{OrderWindow, Presence, group_keys};
use crate::parallel::process_chunks;
use crate::records::WindowKey;
use ahash::AHashMap;

const LOOKUPS_PER_TASK: usize = 2048;

/// The indexes of the first key of the block with the same id hash, and of the first equal key.
#[derive(Clone, Copy)]
pub struct OrderHandle {
    pub hash_index: u32,
    key_index: u32,
}

#[derive(Default)]
pub struct BlockOrders {
    keys: Vec<WindowKey>,
    /// By key. Includes the block's executed bodies at the indexes of their handles.
    presences: Vec<Presence>,
    /// In the order of execution.
    executed_indexes: Vec<u32>,
}

impl BlockOrders {
    /// Returns a handle for each of `keys`. The buckets below `min_second` are removed.
    pub fn resolve_keys(window: &OrderWindow, min_second: u64, keys: Vec<WindowKey>) -> (Vec<OrderHandle>, Self) {
        let mut lookups = vec![(Fingerprint::default(), Presence::default()); keys.len()];
        process_chunks(&mut lookups, LOOKUPS_PER_TASK, true, |start_index, lookups| {
            let keys = &keys[start_index..][..lookups.len()];
            lookups.iter_mut().zip(keys).for_each(|(lookup, key)| lookup.0 = compute_primary_fingerprint(&key.hash));
            for (index, key) in keys.iter().enumerate() {
                if let Some(&(upcoming, _)) = lookups.get(index + PREFETCH_DISTANCE) {
                    window.prefetch_hash(upcoming);
                }
                lookups[index].1 = window.find_key(lookups[index].0, key, min_second);
            }
        });

        let (mut hash_indexes, live) = (HashIndex::new(1, keys.len()), LiveValues::from_count(keys.len()));
        // Only the keys whose second differs from that of their hash's first key.
        let mut key_indexes = AHashMap::new();
        let resolve_key = |(index, (key, &(fingerprint, _))): (u32, (&WindowKey, _))| {
            if let Some(&(upcoming, _)) = lookups.get(index as usize + PREFETCH_DISTANCE) {
                hash_indexes.prefetch_entry(upcoming);
            }
            match hash_indexes.find_value(fingerprint, |other| keys[other as usize].hash == key.hash) {
                None => {
                    hash_indexes.insert_value(fingerprint, index, live);
                    OrderHandle { hash_index: index, key_index: index }
                }
                Some(hash_index) if keys[hash_index as usize] == *key => {
                    OrderHandle { hash_index, key_index: hash_index }
                }
                Some(hash_index) => {
                    let key_index = *key_indexes.entry((hash_index, key.get_second())).or_insert(index);
                    OrderHandle { hash_index, key_index }
                }
            }
        };
        let handles = (0..).zip(keys.iter().zip(&lookups)).map(resolve_key).collect();
        let presences = lookups.iter().map(|&(_, presence)| presence).collect();
        (handles, Self { presences, executed_indexes: Vec::with_capacity(keys.len()), keys })
    }

    #[inline(always)]
    pub fn get_presence(&self, handle: OrderHandle) -> Presence {
        Presence {
            in_any_bucket: self.presences[handle.hash_index as usize].in_any_bucket,
            in_own_bucket: self.presences[handle.key_index as usize].in_own_bucket,
        }
    }

    /// Appends the id hash to its own bucket (V40).
    #[inline(always)]
    pub fn record_order(&mut self, handle: OrderHandle) {
        self.presences[handle.hash_index as usize].in_any_bucket = true;
        self.presences[handle.key_index as usize].in_own_bucket = true;
        self.executed_indexes.push(handle.key_index);
    }

    pub fn list_additions(&self) -> Vec<Addition<16>> {
        group_keys(self.executed_indexes.iter().map(|&index| self.keys[index as usize]))
    }
}
