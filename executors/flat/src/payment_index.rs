//! A hash index from payment hashes to their sequence numbers in the payment log.
//!
//! Expiry never touches the index: an entry whose sequence number is outside the live range is ignored, and dropped
//! when its shard is next rebuilt. Shards are rebuilt one at a time, at random load factors, so no block stalls.

use std::hash::BuildHasher;
use std::ops::Range;

use crate::array::{PREFETCH_DISTANCE, prefetch_element};
use crate::bucket::{TABLE_HASHER, compute_table_key};
use crate::layout::PaymentHash;
use crate::parallel::map_chunks;

const SHARD_COUNT: usize = 1024;
const SHARDS_PER_TASK: usize = SHARD_COUNT / 4;
/// Execution keeps fewer than 2^34 hashes live, so these low bits identify a live sequence number.
const SEQUENCE_BITS: u32 = 36;
const SEQUENCE_MASK: u64 = (1 << SEQUENCE_BITS) - 1;
const VACANT: u64 = 0;
/// Matches no key, because a fingerprint is never 0.
const TOMBSTONE: u64 = 1;

#[derive(Clone, Copy)]
struct Key {
    shard_index: usize,
    /// Also determines the first probe position, so a rebuild does not read the log.
    fingerprint: u64,
}

impl Key {
    #[inline]
    fn new(hash: &PaymentHash) -> Self {
        let key = compute_table_key(hash);
        Self { shard_index: key as usize % SHARD_COUNT, fingerprint: (key >> SEQUENCE_BITS).max(1) }
    }

    #[inline]
    fn encode_entry(self, sequence: u64) -> u64 {
        self.fingerprint << SEQUENCE_BITS | sequence & SEQUENCE_MASK
    }
}

#[inline]
fn decode_sequence(entry: u64, live: &Range<u64>) -> u64 {
    live.start.wrapping_add(entry.wrapping_sub(live.start) & SEQUENCE_MASK)
}

/// A linear-probing table of any length, with at least one vacant slot unless it has no slots.
#[derive(Clone, Default)]
struct Shard {
    slots: Box<[u64]>,
    /// The number of insertions before the next rebuild.
    remaining_capacity: usize,
}

impl Shard {
    #[inline]
    fn get_first_position(&self, fingerprint: u64) -> usize {
        (fingerprint.wrapping_mul(self.slots.len() as u64) >> (u64::BITS - SEQUENCE_BITS)) as usize
    }

    /// Returns the first slot in the probe sequence of `fingerprint` that is vacant or satisfies `is_match`.
    #[inline]
    fn find_slot(&mut self, fingerprint: u64, is_match: impl Fn(u64) -> bool) -> &mut u64 {
        let mut position = self.get_first_position(fingerprint);
        while self.slots[position] != VACANT && !is_match(self.slots[position]) {
            position = if position + 1 == self.slots.len() { 0 } else { position + 1 };
        }
        &mut self.slots[position]
    }

    #[inline]
    fn store_entry(&mut self, entry: u64) {
        *self.find_slot(entry >> SEQUENCE_BITS, |_| false) = entry;
        self.remaining_capacity -= 1;
    }

    #[inline]
    fn reserve_slots(&mut self, additional_count: usize, live: &Range<u64>) {
        if self.remaining_capacity < additional_count {
            self.rebuild_slots(additional_count, live);
        }
    }

    /// Rebuilds at a load factor of 0.6, which costs 13.3 bytes per entry. The next rebuild is due at 0.75 to 0.9.
    #[cold]
    fn rebuild_slots(&mut self, additional_count: usize, live: &Range<u64>) {
        let mut entries = std::mem::take(&mut self.slots);
        let mut live_count = 0;
        // Branch-free compaction: liveness is unpredictable.
        for position in 0..entries.len() {
            let entry = entries[position];
            entries[live_count] = entry;
            live_count += usize::from((entry > TOMBSTONE) & (decode_sequence(entry, live) < live.end));
        }
        let slot_count = (live_count + additional_count) * 5 / 3 + 32;
        let load_per_mille = 750 + TABLE_HASHER.hash_one((live.end, std::ptr::from_ref(self))) as usize % 150;
        *self = Self { slots: vec![VACANT; slot_count].into(), remaining_capacity: slot_count * load_per_mille / 1000 };
        entries[..live_count].iter().for_each(|&entry| self.store_entry(entry));
    }

    #[inline]
    fn prefetch_slots(&self, fingerprint: u64) {
        let position = self.get_first_position(fingerprint);
        prefetch_element(&self.slots, position);
        prefetch_element(&self.slots, position + 8);
    }
}

pub struct PaymentIndex {
    shards: Vec<Shard>,
}

impl Default for PaymentIndex {
    fn default() -> Self {
        Self { shards: vec![Shard::default(); SHARD_COUNT] }
    }
}

impl PaymentIndex {
    #[inline]
    pub fn prefetch_hash(&self, hash: &PaymentHash) {
        let key = Key::new(hash);
        self.shards[key.shard_index].prefetch_slots(key.fingerprint);
    }

    /// Maps `hash` to `live.end` and returns true, unless `is_equal` holds for a live sequence number of its key.
    #[inline]
    pub fn insert_hash(&mut self, hash: &PaymentHash, live: &Range<u64>, is_equal: impl Fn(u64) -> bool) -> bool {
        let key = Key::new(hash);
        let shard = &mut self.shards[key.shard_index];
        shard.reserve_slots(1, live);
        let slot = shard.find_slot(key.fingerprint, |entry| {
            let sequence = decode_sequence(entry, live);
            entry >> SEQUENCE_BITS == key.fingerprint && sequence < live.end && is_equal(sequence)
        });
        let is_new = *slot == VACANT;
        if is_new {
            *slot = key.encode_entry(live.end);
            shard.remaining_capacity -= 1;
        }
        is_new
    }

    /// `hash` must have been inserted with `sequence`.
    pub fn remove_hash(&mut self, hash: &PaymentHash, sequence: u64) {
        let key = Key::new(hash);
        *self.shards[key.shard_index].find_slot(key.fingerprint, |entry| entry == key.encode_entry(sequence)) =
            TOMBSTONE;
    }

    /// Avoids repeated rebuilds while about `additional_count` hashes are inserted.
    pub fn reserve_slots(&mut self, additional_count: usize, live: &Range<u64>) {
        self.shards.iter_mut().for_each(|shard| shard.reserve_slots(additional_count / SHARD_COUNT, live));
    }

    /// Maps `hashes` to consecutive sequence numbers from `first_sequence`, all in `live`, without a duplicate check.
    pub fn insert_hashes(&mut self, hashes: &[PaymentHash], first_sequence: u64, live: &Range<u64>) {
        let mut partitions = vec![Vec::new(); SHARD_COUNT / SHARDS_PER_TASK];
        for (key, sequence) in hashes.iter().map(Key::new).zip(first_sequence..) {
            partitions[key.shard_index / SHARDS_PER_TASK].push((key.shard_index, key.encode_entry(sequence)));
        }
        map_chunks(&mut self.shards, SHARDS_PER_TASK, |offset, shards| {
            let entries = &partitions[offset / SHARDS_PER_TASK];
            for (position, &(shard_index, entry)) in entries.iter().enumerate() {
                if let Some(&(next_index, next_entry)) = entries.get(position + PREFETCH_DISTANCE) {
                    shards[next_index - offset].prefetch_slots(next_entry >> SEQUENCE_BITS);
                }
                shards[shard_index - offset].reserve_slots(1, live);
                shards[shard_index - offset].store_entry(entry);
            }
        });
    }
}
