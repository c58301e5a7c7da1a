//! A hash table from a 32-bit fingerprint to indexes in a list: a bucket, the payment log or the hold table.
//!
//! Linear hashing selects a segment by the fingerprint's low bits, and each segment is an open-addressing table
//! addressed by the high bits. Growth rebuilds one small segment at a time, so no insertion rehashes the table.

use std::hash::{BuildHasher, Hasher, RandomState};
use std::ops::Range;
use std::sync::LazyLock;

use crate::memory::prefetch_value;
use crate::parallel::Schedule;

/// The mean entry count per segment above which one more segment is split.
const ENTRIES_PER_SEGMENT: usize = 2048;
const MIN_SLOT_COUNT: usize = 16;
/// Most probe sequences end within this many slots.
const PREFETCH_SLOT_COUNT: usize = 9;
pub const PREFETCH_BATCH_SIZE: usize = 32;
/// A bulk insertion sorts its entries into at most this many ranges of segments, each of which fits in a cache.
const MAX_PARTITION_COUNT: usize = 128;
const MIN_ENTRIES_PER_PARTITION: usize = 512;
const ENTRIES_PER_SORT_TASK: usize = 1 << 16;
/// Limits the temporary memory of a bulk insertion to 32 MiB.
const MAX_ENTRIES_PER_PASS: usize = 1 << 22;

/// Senders choose hashes by trial, so fingerprints use a random per-process key.
static FINGERPRINT_KEY: LazyLock<RandomState> = LazyLock::new(RandomState::new);
static MULTIPLIERS: LazyLock<[u64; 6]> = LazyLock::new(|| std::array::from_fn(|index| FINGERPRINT_KEY.hash_one(index)));

/// Keyed multiply-shift, a universal hash. It suffices for SHA-256 outputs, to which a sender can give no structure.
#[inline]
pub fn compute_hash_fingerprint(hash: &[u8; 24]) -> u32 {
    let words: [u32; 6] = zerocopy::transmute!(*hash);
    let products = words.iter().zip(&*MULTIPLIERS).map(|(&word, multiplier)| multiplier.wrapping_mul(word.into()));
    let sum = products.fold(0, u64::wrapping_add);
    // A checkpoint may hold consecutive integers as hashes, which a linear function would map to clusters.
    ((sum ^ sum >> 32).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32) as u32
}

/// SipHash, for `bytes` that a sender chooses freely.
#[inline]
pub fn compute_fingerprint(bytes: &[u8]) -> u32 {
    let mut hasher = FINGERPRINT_KEY.build_hasher();
    hasher.write(bytes);
    hasher.finish() as u32
}

/// A transaction hash or payment hash with its fingerprint.
#[derive(Clone, Copy, Default)]
pub struct LookupKey {
    pub hash: [u8; 24],
    pub fingerprint: u32,
}

impl LookupKey {
    #[inline]
    pub fn from_hash(hash: [u8; 24]) -> Self {
        Self { hash, fingerprint: compute_hash_fingerprint(&hash) }
    }
}

#[derive(Clone, Copy, Default)]
#[repr(align(8))]
struct Slot {
    fingerprint: u32,
    /// The list index plus 1, or 0 in an empty slot.
    ordinal: u32,
}

struct Segment {
    slots: Box<[Slot]>,
    entry_count: usize,
}

impl Segment {
    /// The load factor is about 7/12 at `entry_count` entries: 14 bytes each, beside a hash's own 24.
    fn with_capacity(entry_count: usize) -> Self {
        let slot_count = (entry_count * 12 / 7).max(MIN_SLOT_COUNT);
        // Rounding to 8 sizes per doubling shortens the allocator's free lists, which it searches linearly by size.
        let step = 1 << (slot_count.ilog2() - 3);
        Self { slots: vec![Slot::default(); (slot_count + step / 2) / step * step].into(), entry_count: 0 }
    }

    fn from_entries(entries: &[Slot]) -> Self {
        let mut segment = Self::with_capacity(entries.len());
        entries.iter().for_each(|&entry| segment.insert_entry(entry));
        segment
    }

    #[inline]
    fn insert_entry(&mut self, entry: Slot) {
        self.slots[self.find_slot(entry.fingerprint, |_| false)] = entry;
        self.entry_count += 1;
    }

    /// Rebuilds the segment, without the entries that fail `is_live`, if its load factor has reached 5/6.
    #[inline]
    fn reserve_slot(&mut self, is_live: impl Fn(usize) -> bool) {
        if 6 * self.entry_count >= 5 * self.slots.len() {
            *self = Self::from_entries(&self.take_entries(is_live));
        }
    }

    #[inline]
    fn prefetch_slot(&self, fingerprint: u32) {
        let slots = &self.slots[self.get_home_index(fingerprint)..];
        prefetch_value(&slots[0]);
        prefetch_value(&slots[slots.len().min(PREFETCH_SLOT_COUNT) - 1]);
    }

    /// Removes the slots and returns the entries whose list index satisfies `is_live`.
    fn take_entries(&mut self, is_live: impl Fn(usize) -> bool) -> Vec<Slot> {
        let mut entries = std::mem::take(&mut self.slots).into_vec();
        // Unlike `retain`, this loop has no unpredictable branch.
        let mut live_count = 0;
        for slot_index in 0..entries.len() {
            let slot = entries[slot_index];
            entries[live_count] = slot;
            live_count += usize::from((slot.ordinal != 0) & is_live(slot.ordinal.wrapping_sub(1) as usize));
        }
        entries.truncate(live_count);
        entries
    }

    #[inline]
    fn get_home_index(&self, fingerprint: u32) -> usize {
        ((u64::from(fingerprint) * self.slots.len() as u64) >> 32) as usize
    }

    #[inline]
    fn get_next_index(&self, slot_index: usize) -> usize {
        if slot_index + 1 == self.slots.len() { 0 } else { slot_index + 1 }
    }

    /// Returns the slot with `fingerprint` whose list index satisfies `is_match`, or else the first empty slot.
    #[inline]
    fn find_slot(&self, fingerprint: u32, is_match: impl Fn(usize) -> bool) -> usize {
        let mut slot_index = self.get_home_index(fingerprint);
        loop {
            let slot = self.slots[slot_index];
            if slot.ordinal == 0 || (slot.fingerprint == fingerprint && is_match(slot.ordinal as usize - 1)) {
                return slot_index;
            }
            slot_index = self.get_next_index(slot_index);
        }
    }
}

#[inline]
fn select_segment(fingerprint: u32, segment_count: usize) -> usize {
    let mask = segment_count.next_power_of_two() - 1;
    let index = fingerprint as usize & mask;
    if index < segment_count { index } else { index & (mask >> 1) }
}

pub struct HashIndex {
    segments: Vec<Segment>,
}

impl HashIndex {
    pub fn with_capacity(entry_count: usize) -> Self {
        let segment_count = entry_count.div_ceil(ENTRIES_PER_SEGMENT).next_power_of_two();
        let create_segment = |_| Segment::with_capacity(entry_count / segment_count);
        Self { segments: Schedule::from_record_count(segment_count).map_tasks(0..segment_count, create_segment) }
    }

    #[inline]
    fn get_segment_index(&self, fingerprint: u32) -> usize {
        select_segment(fingerprint, self.segments.len())
    }

    #[inline]
    pub fn prefetch_slot(&self, fingerprint: u32) {
        self.segments[self.get_segment_index(fingerprint)].prefetch_slot(fingerprint);
    }

    /// Returns the fingerprints of at most `PREFETCH_BATCH_SIZE` hashes and starts loading their slots.
    pub fn prefetch_batch(&self, batch: &[[u8; 24]]) -> impl Iterator<Item = u32> + use<> {
        let mut fingerprints = [0; PREFETCH_BATCH_SIZE];
        for (fingerprint, hash) in fingerprints.iter_mut().zip(batch) {
            *fingerprint = compute_hash_fingerprint(hash);
        }
        fingerprints[..batch.len()].iter().for_each(|&fingerprint| self.prefetch_slot(fingerprint));
        fingerprints.into_iter().take(batch.len())
    }

    /// Returns the list index of an entry with `fingerprint` that satisfies `is_match`.
    #[inline]
    pub fn find_entry(&self, fingerprint: u32, is_match: impl Fn(usize) -> bool) -> Option<usize> {
        let segment = &self.segments[self.get_segment_index(fingerprint)];
        (segment.slots[segment.find_slot(fingerprint, is_match)].ordinal as usize).checked_sub(1)
    }

    /// Inserts `list_index` for a list of `list_length` elements, unless an entry with `fingerprint` satisfies `is_match`.
    #[inline]
    pub fn insert_entry(
        &mut self,
        fingerprint: u32,
        list_index: usize,
        list_length: usize,
        is_match: impl Fn(usize) -> bool,
    ) {
        if list_length > ENTRIES_PER_SEGMENT * self.segments.len() {
            self.split_next_segment(|_| true);
        }
        let segment_index = self.get_segment_index(fingerprint);
        let segment = &mut self.segments[segment_index];
        segment.reserve_slot(|_| true);
        let slot_index = segment.find_slot(fingerprint, is_match);
        if segment.slots[slot_index].ordinal == 0 {
            segment.slots[slot_index] = Slot { fingerprint, ordinal: list_index as u32 + 1 };
            segment.entry_count += 1;
        }
    }

    /// Inserts an entry for each of `offsets`, on all threads. `get_entry` returns its fingerprint and list index.
    ///
    /// The list then has `live_count` elements. A rebuilt segment drops the entries that fail `is_live`.
    pub fn insert_entries(
        &mut self,
        offsets: Range<usize>,
        get_entry: impl Fn(usize) -> (u32, usize) + Sync,
        live_count: usize,
        is_live: impl Fn(usize) -> bool + Sync,
    ) {
        while live_count > ENTRIES_PER_SEGMENT * self.segments.len() {
            self.split_next_segment(&is_live);
        }
        let schedule = Schedule::from_record_count(offsets.len());
        let partition_count = offsets.len().div_ceil(MIN_ENTRIES_PER_PARTITION).clamp(1, MAX_PARTITION_COUNT);
        let partition_bits = self.segments.len().div_ceil(partition_count).next_power_of_two().ilog2();
        let segment_count = self.segments.len();
        // For each sort task, the entries of each partition. Later passes reuse the memory.
        let task_count = offsets.len().min(MAX_ENTRIES_PER_PASS).div_ceil(ENTRIES_PER_SORT_TASK);
        let mut sorted_entries = vec![vec![Vec::new(); partition_count]; task_count];
        for pass_start in offsets.clone().step_by(MAX_ENTRIES_PER_PASS) {
            schedule.map_tasks(sorted_entries.iter_mut().enumerate(), |(task_index, partitions)| {
                let start = pass_start + task_index * ENTRIES_PER_SORT_TASK;
                let task_offsets = start..offsets.end.min(start + ENTRIES_PER_SORT_TASK);
                for entries in partitions.iter_mut() {
                    entries.clear();
                    entries.reserve(task_offsets.len() / partition_count * 9 / 8);
                }
                for (fingerprint, list_index) in task_offsets.map(&get_entry) {
                    let entry = Slot { fingerprint, ordinal: list_index as u32 + 1 };
                    partitions[select_segment(fingerprint, segment_count) >> partition_bits].push(entry);
                }
            });
            schedule.map_tasks(self.segments.chunks_mut(1 << partition_bits).enumerate(), |(partition, segments)| {
                let get_index =
                    |entry: &Slot| select_segment(entry.fingerprint, segment_count) - (partition << partition_bits);
                for entries in sorted_entries.iter().map(|partitions| &partitions[partition]) {
                    for batch in entries.chunks(PREFETCH_BATCH_SIZE) {
                        batch.iter().for_each(|entry| segments[get_index(entry)].prefetch_slot(entry.fingerprint));
                        for entry in batch {
                            let segment = &mut segments[get_index(entry)];
                            segment.reserve_slot(&is_live);
                            segment.insert_entry(*entry);
                        }
                    }
                }
            });
        }
    }

    /// Removes the entry for `list_index`, which must be present.
    pub fn remove_entry(&mut self, fingerprint: u32, list_index: usize) {
        let segment_index = self.get_segment_index(fingerprint);
        let segment = &mut self.segments[segment_index];
        let mut slot_index = segment.find_slot(fingerprint, |index| index == list_index);
        segment.slots[slot_index] = Slot::default();
        segment.entry_count -= 1;
        // Reinsert the rest of the cluster, so that no probe sequence ends early at the emptied slot.
        loop {
            slot_index = segment.get_next_index(slot_index);
            let entry = std::mem::take(&mut segment.slots[slot_index]);
            if entry.ordinal == 0 {
                return;
            }
            segment.slots[segment.find_slot(entry.fingerprint, |_| false)] = entry;
        }
    }

    fn split_next_segment(&mut self, is_live: impl Fn(usize) -> bool) {
        let split_bit = 1 << self.segments.len().ilog2();
        let segment_index = self.segments.len() - split_bit;
        let entries = self.segments[segment_index].take_entries(is_live).into_iter();
        let (low_entries, high_entries): (Vec<Slot>, Vec<Slot>) =
            entries.partition(|slot| slot.fingerprint as usize & split_bit == 0);
        self.segments[segment_index] = Segment::from_entries(&low_entries);
        self.segments.push(Segment::from_entries(&high_entries));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bulk_insertion_indexes_every_entry_of_several_passes() {
        let entry_count = MAX_ENTRIES_PER_PASS + ENTRIES_PER_SORT_TASK + 1;
        let get_fingerprint = |list_index: usize| compute_fingerprint(&list_index.to_le_bytes());
        let mut table = HashIndex::with_capacity(entry_count / 3);
        table.insert_entries(0..entry_count, |index| (get_fingerprint(index), index), entry_count, |_| true);
        assert_eq!(table.segments.iter().map(|segment| segment.entry_count).sum::<usize>(), entry_count);
        for list_index in (0..entry_count).step_by(16) {
            assert_eq!(table.find_entry(get_fingerprint(list_index), |index| index == list_index), Some(list_index));
        }
    }

    #[test]
    fn removal_after_splits_keeps_earlier_entries() {
        // Each fingerprint occurs twice, which exercises `is_match`.
        let get_fingerprint = |list_index: usize| (list_index as u32 / 2).wrapping_mul(0x9E37_79B1);
        let insert_entry = |table: &mut HashIndex, list_index: usize| {
            let is_absent = table.find_entry(get_fingerprint(list_index), |index| index == list_index).is_none();
            if is_absent {
                table.insert_entry(get_fingerprint(list_index), list_index, list_index, |_| false);
            }
            is_absent
        };
        let mut table = HashIndex::with_capacity(0);
        assert!((0..50_000).all(|list_index| insert_entry(&mut table, list_index)));
        for list_index in 10_001..50_000 {
            table.remove_entry(get_fingerprint(list_index), list_index);
        }
        for list_index in 0..50_000 {
            assert_eq!(insert_entry(&mut table, list_index), list_index > 10_000, "list_index {list_index}");
        }
    }
}
