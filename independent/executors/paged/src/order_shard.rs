//! One shard of the index over an `Arena`: an open-addressing table of 7-byte slots, probed in groups of 16.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use memmap2::{MmapMut, MmapOptions};

const GROUP_SLOTS: usize = 16;
const MAX_LOAD_PERCENT: usize = 90;
/// A rebuilt shard's load factor is random in this range, so that shards of equal size are rebuilt in different blocks.
const INITIAL_LOAD_PER_MILLE: Range<usize> = 730..810;
/// A larger shard has its own memory map, because rebuilds would fragment the heap.
const MAX_HEAP_BYTES: usize = 4 << 10;

const EMPTY_TAG: u8 = 0;
const DELETED_TAG: u8 = 1;
/// The lowest tag of a used slot.
pub const MIN_USED_TAG: u8 = 2;

/// A slot's 24-bit fingerprint is `prefix << 8 | tag`. It determines the home group, so a rebuild reads no hash.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Group {
    tags: [u8; GROUP_SLOTS],
    prefixes: [u16; GROUP_SLOTS],
    pub addresses: [u32; GROUP_SLOTS],
}

impl Group {
    /// Returns a mask with bit `n` set if slot `n` has `tag`.
    #[cfg(target_arch = "x86_64")]
    #[inline]
    fn match_tag(&self, tag: u8) -> u16 {
        use std::arch::x86_64::*;
        // SAFETY: SSE2 is part of the x86-64 baseline.
        unsafe { _mm_movemask_epi8(_mm_cmpeq_epi8(bytemuck::cast(self.tags), _mm_set1_epi8(tag as i8))) as u16 }
    }

    #[cfg(not(target_arch = "x86_64"))]
    fn match_tag(&self, tag: u8) -> u16 {
        self.tags.iter().rfold(0, |mask, other| mask << 1 | u16::from(*other == tag))
    }

    #[inline]
    fn match_unused(&self) -> u16 {
        self.match_tag(EMPTY_TAG) | self.match_tag(DELETED_TAG)
    }

    #[inline]
    fn store_slot(&mut self, index: usize, fingerprint: u32, address: u32) {
        (self.tags[index], self.prefixes[index]) = (fingerprint as u8, (fingerprint >> 8) as u16);
        self.addresses[index] = address;
    }
}

fn list_set_bits(mut mask: u16) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = (mask != 0).then(|| mask.trailing_zeros() as usize);
        mask &= mask.wrapping_sub(1);
        index
    })
}

/// The home index is monotonic in the fingerprint, so a rebuild reads and writes sequentially.
#[inline]
fn get_home_index(fingerprint: u32, group_count: usize) -> usize {
    (fingerprint as usize * group_count) >> 24
}

#[inline]
fn get_next_index(index: usize, group_count: usize) -> usize {
    if index + 1 == group_count { 0 } else { index + 1 }
}

enum Storage {
    Heap(Vec<Group>),
    Mapped(MmapMut),
}

impl Storage {
    fn new(group_count: usize) -> Self {
        let byte_count = group_count * size_of::<Group>();
        let map = (byte_count > MAX_HEAP_BYTES).then(|| MmapOptions::new().len(byte_count).populate().map_anon().ok());
        map.flatten().map_or_else(|| Self::Heap(vec![Group::zeroed(); group_count]), Self::Mapped)
    }

    #[inline]
    fn get_groups(&self) -> &[Group] {
        match self {
            Self::Heap(groups) => groups,
            Self::Mapped(map) => bytemuck::cast_slice(map),
        }
    }

    #[inline]
    fn get_groups_mut(&mut self) -> &mut [Group] {
        match self {
            Self::Heap(groups) => groups,
            Self::Mapped(map) => bytemuck::cast_slice_mut(map),
        }
    }
}

/// The group index and the slot index of a used slot, valid until the next insertion.
#[derive(Clone, Copy)]
pub struct SlotLocation(usize, usize);

/// Always has an empty slot, which ends every probe sequence.
pub struct OrderShard {
    storage: Storage,
    /// The number of empty slots that insertions may fill before a rebuild.
    remaining_inserts: usize,
}

impl OrderShard {
    pub fn new(slot_count: usize, random_value: usize) -> Self {
        let load = INITIAL_LOAD_PER_MILLE.start + random_value % INITIAL_LOAD_PER_MILLE.len();
        let group_count = (slot_count * 1000 / load + 2).div_ceil(GROUP_SLOTS);
        let remaining_inserts = group_count * GROUP_SLOTS * MAX_LOAD_PERCENT / 100;
        Self { storage: Storage::new(group_count), remaining_inserts }
    }

    /// Returns the first two groups of a probe sequence.
    #[inline]
    pub fn get_probed_groups(&self, fingerprint: u32) -> [&Group; 2] {
        let groups = self.storage.get_groups();
        let index = get_home_index(fingerprint, groups.len());
        [&groups[index], &groups[get_next_index(index, groups.len())]]
    }

    /// Returns the first slot with `fingerprint` whose address satisfies `is_match`, and that address.
    #[inline(always)]
    pub fn find_slot(&self, fingerprint: u32, is_match: impl Fn(u32) -> bool) -> Option<(SlotLocation, u32)> {
        let groups = self.storage.get_groups();
        let mut group_index = get_home_index(fingerprint, groups.len());
        loop {
            let group = &groups[group_index];
            for index in list_set_bits(group.match_tag(fingerprint as u8)) {
                if group.prefixes[index] == (fingerprint >> 8) as u16 && is_match(group.addresses[index]) {
                    return Some((SlotLocation(group_index, index), group.addresses[index]));
                }
            }
            if group.match_tag(EMPTY_TAG) != 0 {
                return None;
            }
            group_index = get_next_index(group_index, groups.len());
        }
    }

    pub fn set_address(&mut self, SlotLocation(group_index, index): SlotLocation, address: u32) {
        self.storage.get_groups_mut()[group_index].addresses[index] = address;
    }

    #[inline]
    pub fn remove_slot(&mut self, SlotLocation(group_index, index): SlotLocation) {
        let group = &mut self.storage.get_groups_mut()[group_index];
        // No probe sequence continues past a group that has an empty slot.
        let ends_probes = group.match_tag(EMPTY_TAG) != 0;
        group.tags[index] = if ends_probes { EMPTY_TAG } else { DELETED_TAG };
        self.remaining_inserts += usize::from(ends_probes);
    }

    /// The low byte of `fingerprint` is at least `MIN_USED_TAG`.
    #[inline]
    pub fn insert_slot(&mut self, fingerprint: u32, address: u32) {
        if self.remaining_inserts == 0 {
            self.rebuild_slots(fingerprint as usize >> 8);
        }
        let groups = self.storage.get_groups_mut();
        let mut group_index = get_home_index(fingerprint, groups.len());
        while groups[group_index].match_unused() == 0 {
            group_index = get_next_index(group_index, groups.len());
        }
        let group = &mut groups[group_index];
        let index = group.match_unused().trailing_zeros() as usize;
        self.remaining_inserts -= usize::from(group.tags[index] == EMPTY_TAG);
        group.store_slot(index, fingerprint, address);
    }

    /// Drops the deleted slots, and resizes the shard for the used ones and one more.
    #[cold]
    fn rebuild_slots(&mut self, random_value: usize) {
        let old_groups = self.storage.get_groups();
        let used_count: usize = old_groups.iter().map(|group| group.match_unused().count_zeros() as usize).sum();
        let mut shard = Self::new(used_count + 1, random_value);
        shard.remaining_inserts -= used_count;
        let groups = shard.storage.get_groups_mut();
        let mut lengths = vec![0u8; groups.len()];
        for old_group in old_groups {
            for index in list_set_bits(!old_group.match_unused()) {
                let fingerprint = u32::from(old_group.prefixes[index]) << 8 | u32::from(old_group.tags[index]);
                let mut group_index = get_home_index(fingerprint, groups.len());
                while usize::from(lengths[group_index]) == GROUP_SLOTS {
                    group_index = get_next_index(group_index, groups.len());
                }
                groups[group_index].store_slot(lengths[group_index].into(), fingerprint, old_group.addresses[index]);
                lengths[group_index] += 1;
            }
        }
        *self = shard;
    }
}
