//! A hash table from a 32-bit fingerprint to indexes in a list: a bucket, the payment log or the hold table.
//!
//! Linear hashing selects a segment by the fingerprint's low bits, and each segment is an open-addressing table
//! addressed by the high bits. Growth rebuilds one small segment at a time, so no insertion rehashes the table.

use std::hash::{BuildHasher, Hasher, RandomState};
use std::sync::LazyLock;

use crate::memory::prefetch_value;

/// The mean entry count per segment above which one more segment is split.
const ENTRIES_PER_SEGMENT: usize = 2048;
const MIN_SLOT_COUNT: usize = 16;
/// Most probe sequences end within this many slots.
const PREFETCH_SLOT_COUNT: usize = 9;
pub const PREFETCH_BATCH_SIZE: usize = 32;

/// Senders choose hashes by trial, so fingerprints use a random per-process key.
static FINGERPRINT_KEY: LazyLock<RandomState> = LazyLock::new(RandomState::new);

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
        Self { hash, fingerprint: compute_fingerprint(&hash) }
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
    /// The load factor is 7/12 at `entry_count` entries: under 14 bytes each, beside a hash's own 24.
    fn with_capacity(entry_count: usize) -> Self {
        Self { slots: vec![Slot::default(); (entry_count * 12 / 7).max(MIN_SLOT_COUNT)].into(), entry_count: 0 }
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

pub struct HashIndex {
    segments: Vec<Segment>,
}

impl HashIndex {
    pub fn with_capacity(entry_count: usize) -> Self {
        let segment_count = entry_count.div_ceil(ENTRIES_PER_SEGMENT).next_power_of_two();
        Self { segments: (0..segment_count).map(|_| Segment::with_capacity(entry_count / segment_count)).collect() }
    }

    #[inline]
    fn get_segment_index(&self, fingerprint: u32) -> usize {
        let mask = self.segments.len().next_power_of_two() - 1;
        let index = fingerprint as usize & mask;
        if index < self.segments.len() { index } else { index & (mask >> 1) }
    }

    #[inline]
    pub fn prefetch_slot(&self, fingerprint: u32) {
        let segment = &self.segments[self.get_segment_index(fingerprint)];
        let slots = &segment.slots[segment.get_home_index(fingerprint)..];
        prefetch_value(&slots[..slots.len().min(PREFETCH_SLOT_COUNT)]);
    }

    /// Returns the fingerprints of at most `PREFETCH_BATCH_SIZE` hashes and starts loading their slots.
    pub fn prefetch_batch(&self, batch: &[[u8; 24]]) -> impl Iterator<Item = u32> + use<> {
        let mut fingerprints = [0; PREFETCH_BATCH_SIZE];
        for (fingerprint, hash) in fingerprints.iter_mut().zip(batch) {
            *fingerprint = compute_fingerprint(hash);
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

    /// Inserts `list_index` for a list of `live_count` elements. A rebuilt segment drops the entries that fail `is_live`.
    #[inline]
    pub fn insert_entry(
        &mut self,
        fingerprint: u32,
        list_index: usize,
        live_count: usize,
        is_live: impl Fn(usize) -> bool,
    ) {
        if live_count > ENTRIES_PER_SEGMENT * self.segments.len() {
            self.split_next_segment(&is_live);
        }
        let segment_index = self.get_segment_index(fingerprint);
        let segment = &mut self.segments[segment_index];
        if 6 * segment.entry_count >= 5 * segment.slots.len() {
            *segment = Segment::from_entries(&segment.take_entries(is_live));
        }
        segment.insert_entry(Slot { fingerprint, ordinal: list_index as u32 + 1 });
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
    fn removal_after_splits_keeps_earlier_entries() {
        // Each fingerprint occurs twice, which exercises `is_match`.
        let get_fingerprint = |list_index: usize| (list_index as u32 / 2).wrapping_mul(0x9E37_79B1);
        let insert_entry = |table: &mut HashIndex, list_index: usize| {
            let is_absent = table.find_entry(get_fingerprint(list_index), |index| index == list_index).is_none();
            if is_absent {
                table.insert_entry(get_fingerprint(list_index), list_index, list_index, |_| true);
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
