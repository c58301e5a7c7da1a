//! A hash table from a 32-bit fingerprint to indexes in a bucket's hash list.
//!
//! Linear hashing selects a segment by the fingerprint's low bits, and each segment is an open-addressing table
//! addressed by the high bits. Growth rebuilds one small segment at a time, so no insertion rehashes the table.

use crate::memory::prefetch_value;

/// The mean entry count per segment above which one more segment is split.
const ENTRIES_PER_SEGMENT: usize = 2048;
const MIN_SLOT_COUNT: usize = 16;
/// Most probe sequences end within this many slots.
const PREFETCH_SLOT_COUNT: usize = 6;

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
    /// Builds a segment of `slot_count` slots from the occupied slots among `entries`.
    fn build(slot_count: usize, entries: &[Slot]) -> Self {
        let mut segment = Self { slots: vec![Slot::default(); slot_count.max(MIN_SLOT_COUNT)].into(), entry_count: 0 };
        for entry in entries.iter().filter(|entry| entry.ordinal != 0) {
            let slot_index = segment.find_slot(entry.fingerprint, |_| false);
            segment.slots[slot_index] = *entry;
            segment.entry_count += 1;
        }
        segment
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
    entry_count: usize,
}

impl HashIndex {
    pub fn with_capacity(entry_count: usize) -> Self {
        let segment_count = entry_count.div_ceil(ENTRIES_PER_SEGMENT).next_power_of_two();
        let slot_count = 2 * entry_count / segment_count;
        Self { segments: (0..segment_count).map(|_| Segment::build(slot_count, &[])).collect(), entry_count: 0 }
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

    /// Inserts `list_index` and returns true, unless an entry with `fingerprint` satisfies `is_match`.
    #[inline]
    pub fn insert_if_absent(&mut self, fingerprint: u32, list_index: usize, is_match: impl Fn(usize) -> bool) -> bool {
        let segment_index = self.get_segment_index(fingerprint);
        let segment = &mut self.segments[segment_index];
        let slot = &mut segment.slots[segment.find_slot(fingerprint, is_match)];
        if slot.ordinal != 0 {
            return false;
        }
        *slot = Slot { fingerprint, ordinal: list_index as u32 + 1 };
        segment.entry_count += 1;
        if 4 * segment.entry_count > 3 * segment.slots.len() {
            *segment = Segment::build(2 * segment.slots.len(), &segment.slots);
        }
        self.entry_count += 1;
        if self.entry_count > ENTRIES_PER_SEGMENT * self.segments.len() {
            self.split_next_segment();
        }
        true
    }

    /// Removes the entry for `list_index`, which must be present.
    pub fn remove_entry(&mut self, fingerprint: u32, list_index: usize) {
        let segment_index = self.get_segment_index(fingerprint);
        let segment = &mut self.segments[segment_index];
        let mut slot_index = segment.find_slot(fingerprint, |index| index == list_index);
        segment.slots[slot_index] = Slot::default();
        segment.entry_count -= 1;
        self.entry_count -= 1;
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

    fn split_next_segment(&mut self) {
        let split_bit = 1 << self.segments.len().ilog2();
        let segment_index = self.segments.len() - split_bit;
        let entries = self.segments[segment_index].slots.iter().filter(|slot| slot.ordinal != 0);
        let (low_entries, high_entries): (Vec<Slot>, Vec<Slot>) =
            entries.partition(|slot| slot.fingerprint as usize & split_bit == 0);
        self.segments[segment_index] = Segment::build(2 * low_entries.len(), &low_entries);
        self.segments.push(Segment::build(2 * high_entries.len(), &high_entries));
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
            table.insert_if_absent(get_fingerprint(list_index), list_index, |index| index == list_index)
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
