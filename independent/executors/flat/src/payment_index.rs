//! A hash index from payment hashes to their sequence numbers in the payment log.
//!
//! Expiry never touches the index: an entry whose sequence number is outside the live range is ignored, and dropped
//! when its shard is next rebuilt. Shards are rebuilt one at a time, at random load factors, so no block stalls.

use std::hash::BuildHasher;
use std::ops::Range;

use zerocopy::little_endian::U64;

use crate::array::{Array, PREFETCH_DISTANCE, prefetch_slice};
use crate::bucket::{TABLE_HASHER, compute_table_key};
use crate::layout::PaymentHash;
use crate::parallel::map_chunks;

const SHARD_COUNT: usize = 1024;
const SHARDS_PER_TASK: usize = 16;
/// Bounds the temporary memory of a bulk insertion.
const PARTS_PER_ROUND: usize = 64;
/// Fewer hashes are not sorted by shard.
const MIN_SORTED_HASHES: usize = 16 * SHARD_COUNT;
/// Execution keeps fewer than 2^34 hashes live, so these low bits identify a live sequence number.
const SEQUENCE_BITS: u32 = 36;
const SEQUENCE_MASK: u64 = (1 << SEQUENCE_BITS) - 1;
/// Covers most probe sequences.
const PREFETCHED_SLOTS: usize = 16;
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
        prefetch_slice(&self.slots[position..self.slots.len().min(position + PREFETCHED_SLOTS)]);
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

    /// Inserts each part's hashes with consecutive sequence numbers from the one that accompanies it, without a
    /// duplicate check. `live` includes those numbers.
    pub fn insert_hashes(&mut self, parts: &[(u64, &[PaymentHash])], live: &Range<u64>) {
        let count_hashes =
            |parts: &[(u64, &[PaymentHash])]| parts.iter().map(|(_, hashes)| hashes.len()).sum::<usize>();
        let total_count = count_hashes(parts);
        if total_count < MIN_SORTED_HASHES {
            return parts.iter().for_each(|&(sequence, hashes)| self.insert_unsorted_hashes(hashes, sequence, live));
        }
        // Sorting by shard turns random accesses to the whole index into accesses to one cached shard at a time.
        let mut buffer = Array::<U64>::default();
        for (round_index, round) in parts.chunks(PARTS_PER_ROUND).enumerate() {
            buffer.set_len(count_hashes(round));
            let mut remainder = &mut buffer[..];
            let mut runs = Vec::new();
            for &(sequence, hashes) in round {
                runs.push((sequence, hashes, remainder.split_off_mut(..hashes.len()).expect("buffer holds the round")));
            }
            let offsets = map_chunks(&mut runs, 1, |_, run| sort_entries(run[0].1, run[0].0, run[0].2));
            map_chunks(&mut self.shards, SHARDS_PER_TASK, |first_index, shards| {
                for (shard_index, shard) in (first_index..).zip(shards) {
                    let get_run = |run: usize, index: usize| &runs[run].2[offsets[run][index]..offsets[run][index + 1]];
                    let entry_count: usize = (0..runs.len()).map(|run| get_run(run, shard_index).len()).sum();
                    let expected_count = if round_index == 0 { total_count / SHARD_COUNT } else { 0 };
                    shard.reserve_slots(entry_count.max(expected_count), live);
                    if entry_count >= shard.slots.len() / 32 {
                        prefetch_slice(&shard.slots);
                    } else {
                        let entries = (0..runs.len()).flat_map(|run| get_run(run, shard_index));
                        entries.for_each(|entry| shard.prefetch_slots(entry.get() >> SEQUENCE_BITS));
                    }
                    for run in 0..runs.len() {
                        prefetch_slice(get_run((run + 1) % runs.len(), shard_index));
                        get_run(run, shard_index).iter().for_each(|entry| shard.store_entry(entry.get()));
                    }
                }
            });
        }
    }

    fn insert_unsorted_hashes(&mut self, hashes: &[PaymentHash], first_sequence: u64, live: &Range<u64>) {
        for (index, hash) in hashes.iter().enumerate() {
            if let Some(next_hash) = hashes.get(index + PREFETCH_DISTANCE) {
                self.prefetch_hash(next_hash);
            }
            let key = Key::new(hash);
            self.shards[key.shard_index].reserve_slots(1, live);
            self.shards[key.shard_index].store_entry(key.encode_entry(first_sequence + index as u64));
        }
    }
}

/// Fills `entries` with those of `hashes` by ascending shard. Returns the offset of each shard, then the length.
fn sort_entries(hashes: &[PaymentHash], first_sequence: u64, entries: &mut [U64]) -> Vec<usize> {
    let mut offsets = vec![0; SHARD_COUNT + 1];
    hashes.iter().for_each(|hash| offsets[Key::new(hash).shard_index] += 1);
    (1..=SHARD_COUNT).for_each(|index| offsets[index] += offsets[index - 1]);
    for (key, sequence) in hashes.iter().map(Key::new).zip(first_sequence..) {
        offsets[key.shard_index] -= 1;
        entries[offsets[key.shard_index]] = key.encode_entry(sequence).into();
    }
    offsets
}
