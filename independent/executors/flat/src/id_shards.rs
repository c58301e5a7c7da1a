//! The slots of the id index: equally long linear-probing shards in one array, which grows in place.
//!
//! Growth extends the array, and then moves the shards to their longer ranges from the last to the first, a few in
//! each block. So there is never a second copy of the table, and no allocator fragmentation.

use std::hint::select_unpredictable;
use std::ops::Range;

use crate::array::{Array, prefetch_slice};
use crate::parallel::map_chunks;

pub const SHARD_BITS: u32 = 13;
pub const SHARD_COUNT: usize = 1 << SHARD_BITS;
pub const SLOT_BITS: u32 = 48;
/// The highest bits of a slot, which are never all zero in an entry.
pub const FINGERPRINT_BITS: u32 = 18;
const VACANT: u64 = 0;
/// Covers most probe sequences.
const PREFETCHED_SLOTS: usize = 16;
const MIN_CAPACITY: usize = 4 * SHARD_COUNT;
/// Growth starts at a load factor of 0.8 and leads to 0.68, which costs 8.8 bytes per entry.
const LOAD_PERCENT: usize = 80;
const GROWTH_PERCENT: usize = 17;
/// All shards have moved once the entry count exceeds the previous capacity by this much.
const OVERLOAD_PERCENT: usize = 5;
/// Bounds the temporary memory of a move.
const SHARDS_PER_BATCH: usize = 64;

type Slot = [u8; 6];

#[inline]
fn decode_slot(slot: &Slot) -> u64 {
    let [a, b, c, d, e, f] = *slot;
    u64::from(u32::from_le_bytes([a, b, c, d])) | u64::from(u16::from_le_bytes([e, f])) << 32
}

/// Depends only on the fingerprint, so neither a move nor a removal reads a hash.
#[inline]
fn get_first_index(slot_count: usize, bits: u64) -> usize {
    ((bits >> (SLOT_BITS - FINGERPRINT_BITS)).wrapping_mul(slot_count as u64) >> FINGERPRINT_BITS) as usize
}

#[inline]
fn prefetch_slots(slots: &[Slot], bits: u64) {
    let index = get_first_index(slots.len(), bits);
    prefetch_slice(&slots[index..slots.len().min(index + PREFETCHED_SLOTS)]);
}

/// Always has a vacant slot.
pub struct Shard<'a> {
    slots: &'a mut [Slot],
    entry_count: &'a mut u32,
}

impl Shard<'_> {
    #[inline]
    pub fn is_full(&self) -> bool {
        *self.entry_count as usize + 1 == self.slots.len()
    }

    #[inline]
    pub fn prefetch_slots(&self, bits: u64) {
        prefetch_slots(self.slots, bits);
    }

    #[inline]
    pub fn write_slot(&mut self, index: usize, bits: u64) {
        self.slots[index].copy_from_slice(&bits.to_le_bytes()[..size_of::<Slot>()]);
    }

    #[inline]
    fn get_next_index(&self, index: usize) -> usize {
        if index + 1 == self.slots.len() { 0 } else { index + 1 }
    }

    /// Returns the index and content of the first slot in the probe sequence of `bits` that is vacant or matches.
    #[inline]
    fn find_slot(&self, bits: u64, is_match: impl Fn(u64) -> bool) -> (usize, u64) {
        let mut index = get_first_index(self.slots.len(), bits);
        loop {
            let found = decode_slot(&self.slots[index]);
            if found == VACANT || is_match(found) {
                return (index, found);
            }
            index = self.get_next_index(index);
        }
    }

    /// Stores `bits` unless an entry matches, whose index and content are then returned. The shard must not be full.
    #[inline]
    pub fn insert_entry(&mut self, bits: u64, is_match: impl Fn(u64) -> bool) -> Option<(usize, u64)> {
        let (index, found) = self.find_slot(bits, is_match);
        if found != VACANT {
            return Some((index, found));
        }
        self.write_slot(index, bits);
        *self.entry_count += 1;
        None
    }

    /// Returns whether `bits` was present. Later entries move into the gap, so there are no tombstones.
    #[inline]
    pub fn remove_entry(&mut self, bits: u64) -> bool {
        let (mut gap, found) = self.find_slot(bits, |found| found == bits);
        if found == VACANT {
            return false;
        }
        let mut index = self.get_next_index(gap);
        while let next_bits = decode_slot(&self.slots[index])
            && next_bits != VACANT
        {
            // Wrapping differences preserve the cyclic order of the three indexes.
            let can_move = index.wrapping_sub(get_first_index(self.slots.len(), next_bits)) >= index.wrapping_sub(gap);
            self.write_slot(gap, next_bits);
            gap = select_unpredictable(can_move, index, gap);
            index = self.get_next_index(index);
        }
        self.write_slot(gap, VACANT);
        *self.entry_count -= 1;
        true
    }
}

#[derive(Clone, Copy, Default)]
struct Layout {
    /// The entry count of all shards together at which growth starts.
    capacity: usize,
    shard_len: usize,
}

impl Layout {
    /// The margin of four standard deviations makes a full shard rare in a small table too.
    fn new(capacity: usize) -> Self {
        let mean_count = capacity / SHARD_COUNT;
        Self {
            capacity,
            shard_len: (mean_count * 100 / LOAD_PERCENT).max(mean_count * 11 / 10 + 4 * mean_count.isqrt() + 8),
        }
    }

    fn get_range(&self, shard_indexes: Range<usize>) -> Range<usize> {
        shard_indexes.start * self.shard_len..shard_indexes.end * self.shard_len
    }
}

pub struct Shards {
    slots: Array<Slot>,
    entry_counts: Vec<u32>,
    layout: Layout,
    /// Applies to the first `unmoved_count` shards.
    previous_layout: Layout,
    unmoved_count: usize,
}

impl Shards {
    pub fn new(entry_count: usize) -> Self {
        let layout = Layout::new(MIN_CAPACITY.max(entry_count * (100 + GROWTH_PERCENT) / 100));
        let mut slots = Array::<Slot>::new_zeroed(SHARD_COUNT * layout.shard_len);
        // A page that is read before it is written costs a second page fault and a TLB shootdown.
        map_chunks(&mut slots, 1 << 20, |_, slots| slots.fill(Slot::default()));
        Self { slots, entry_counts: vec![0; SHARD_COUNT], layout, previous_layout: Layout::default(), unmoved_count: 0 }
    }

    #[inline]
    fn get_range(&self, index: usize) -> Range<usize> {
        (if index < self.unmoved_count { &self.previous_layout } else { &self.layout }).get_range(index..index + 1)
    }

    #[inline]
    pub fn prefetch_slots(&self, index: usize, bits: u64) {
        prefetch_slots(&self.slots[self.get_range(index)], bits);
    }

    #[inline]
    pub fn get_shard(&mut self, index: usize) -> Shard<'_> {
        let range = self.get_range(index);
        Shard { slots: &mut self.slots[range], entry_count: &mut self.entry_counts[index] }
    }

    /// Returns the shard, after growing the whole table if that shard is full.
    #[inline]
    pub fn reserve_shard(&mut self, index: usize) -> Shard<'_> {
        while self.get_shard(index).is_full() {
            if self.unmoved_count == 0 {
                self.start_growth(self.layout.capacity);
            }
            self.move_shards(0);
        }
        self.get_shard(index)
    }

    pub fn list_shards(&mut self) -> Vec<Shard<'_>> {
        let (unmoved, moved) = self.slots.split_at_mut(self.unmoved_count * self.layout.shard_len);
        let unmoved = unmoved.chunks_mut(self.previous_layout.shard_len.max(1)).take(self.unmoved_count);
        let slots = unmoved.chain(moved.chunks_mut(self.layout.shard_len));
        slots.zip(&mut self.entry_counts).map(|(slots, entry_count)| Shard { slots, entry_count }).collect()
    }

    /// Does the share of growth that `additional_count` insertions cause: at most 21 moved entries for each.
    pub fn reserve_slots(&mut self, additional_count: usize) {
        let entry_count = self.entry_counts.iter().sum::<u32>() as usize + additional_count;
        if entry_count > self.layout.capacity {
            self.move_shards(0);
            self.start_growth(entry_count);
        }
        let margin = self.previous_layout.capacity * OVERLOAD_PERCENT / 100;
        let remaining_margin = (self.previous_layout.capacity + margin).saturating_sub(entry_count);
        self.move_shards(SHARD_COUNT * remaining_margin / margin.max(1));
    }

    #[cold]
    fn start_growth(&mut self, entry_count: usize) {
        let layout = Layout::new(entry_count * (100 + GROWTH_PERCENT) / 100);
        (self.previous_layout, self.layout, self.unmoved_count) = (self.layout, layout, SHARD_COUNT);
        self.slots.set_len(SHARD_COUNT * layout.shard_len);
    }

    fn move_shards(&mut self, max_unmoved_count: usize) {
        while self.unmoved_count > max_unmoved_count {
            let indexes =
                max_unmoved_count.max(self.unmoved_count.saturating_sub(SHARDS_PER_BATCH))..self.unmoved_count;
            let previous_slots = &mut self.slots[self.previous_layout.get_range(indexes.clone())];
            let entries =
                map_chunks(previous_slots, self.previous_layout.shard_len, |_, slots| compact_entries(slots).to_vec());
            map_chunks(
                &mut self.slots[self.layout.get_range(indexes.clone())],
                self.layout.shard_len,
                |offset, slots| {
                    slots.fill(Slot::default());
                    let mut shard = Shard { slots, entry_count: &mut 0 };
                    for slot in &entries[offset / self.layout.shard_len] {
                        shard.insert_entry(decode_slot(slot), |_| false);
                    }
                },
            );
            self.unmoved_count = indexes.start;
        }
    }
}

/// Moves the entries to the front without a branch, because vacancy is unpredictable, and returns them.
fn compact_entries(slots: &mut [Slot]) -> &[Slot] {
    let mut entry_count = 0;
    for index in 0..slots.len() {
        let slot = slots[index];
        slots[entry_count] = slot;
        entry_count += usize::from(decode_slot(&slot) != VACANT);
    }
    &slots[..entry_count]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_entries_while_shards_fill_and_move() {
        let create_entry = |number: u64| (number * 7919 % 1000 + 1) << (SLOT_BITS - 10) | number;
        // The first 200 entries overfill one shard.
        let get_index = |number: u64| if number < 200 { 5 } else { number as usize % SHARD_COUNT };
        let (mut shards, mut was_partly_moved) = (Shards::new(0), false);
        for number in 0..3_000_000 {
            if number % 5000 == 0 {
                shards.reserve_slots(5000);
                was_partly_moved |= shards.unmoved_count > 0;
            }
            assert!(shards.reserve_shard(get_index(number)).insert_entry(create_entry(number), |_| false).is_none());
            if number % 2 == 1 {
                assert!(shards.get_shard(get_index(number / 2)).remove_entry(create_entry(number / 2)));
            }
        }
        assert!(was_partly_moved);
        let mut list = shards.list_shards();
        for number in 0..3_000_000 {
            assert_eq!(list[get_index(number)].remove_entry(create_entry(number)), number >= 1_500_000);
        }
    }
}
