//! A bucketized cuckoo index from fingerprints to 32-bit values. The keys are stored elsewhere, and callers compare
//! them. An insertion overwrites expired entries, so an index with a constant number of live entries is never rebuilt.

use crate::parallel::process_chunks;
use crate::prefetch::prefetch_line;
use bytemuck::{Pod, Zeroable, cast};
use std::hash::{BuildHasher, Hasher};
use std::ops::Range;
use std::sync::LazyLock;

const GROUP_ENTRIES: usize = 8;
const MAX_LOAD_PERCENT: usize = 85;
/// Load factors of the first shard. Those of the others are lower, so that shards grow in different blocks.
const INITIAL_LOAD_PERCENT: usize = 78;
const GROWN_LOAD_PERCENT: usize = 68;
const LOAD_SPREAD_PERCENT: usize = 12;
/// Entries are prefetched this many operations before their use.
pub const PREFETCH_DISTANCE: usize = 24;
const MIN_PARALLEL_INSERTIONS: usize = 8192;

/// Seeded by the operating system, so that senders cannot choose colliding keys.
static HASHER: LazyLock<ahash::RandomState> = LazyLock::new(ahash::RandomState::new);

/// The keyed hash of a key. The low bits select the shard, and the high half is the tag, which selects two groups.
#[derive(Clone, Copy, Default)]
pub struct Fingerprint(u64);

impl Fingerprint {
    #[inline]
    pub fn new(key: &[u8; 24]) -> Self {
        let mut hasher = HASHER.build_hasher();
        cast::<_, [u64; 3]>(*key).into_iter().for_each(|word| hasher.write_u64(word));
        Self(hasher.finish() | 1 << 32) // The set bit keeps every tag nonzero.
    }

    pub fn get_bits(self) -> u64 {
        self.0
    }

    fn get_tag(self) -> u32 {
        (self.0 >> 32) as u32
    }
}

/// The values that an insertion must keep, and how many entries the index must have room for.
#[derive(Clone, Copy)]
pub struct LiveValues {
    first: u32,
    max_offset: u32,
    entry_count: usize,
}

impl LiveValues {
    /// Every value is live.
    pub fn from_count(entry_count: usize) -> Self {
        Self { first: 0, max_offset: u32::MAX, entry_count }
    }

    /// The low 32 bits of each of `positions` are live.
    pub fn from_positions(positions: Range<u64>) -> Self {
        let count = positions.end - positions.start;
        let max_offset = count.saturating_sub(1).min(u32::MAX.into()) as u32;
        Self { first: positions.start as u32, max_offset, entry_count: count as usize }
    }

    fn contains_value(self, value: u32) -> bool {
        value.wrapping_sub(self.first) <= self.max_offset
    }
}

/// One cache line. A tag of 0 marks a vacant entry.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Group {
    tags: [u32; GROUP_ENTRIES],
    values: [u32; GROUP_ENTRIES],
}

impl Group {
    /// Returns the bit mask of the entries with `tag`.
    #[inline(always)]
    fn match_tag(&self, tag: u32) -> u8 {
        match_range(&self.tags, tag, 0)
    }

    /// Returns the bit mask of the vacant and the expired entries.
    #[inline(always)]
    fn match_reusable(&self, live: LiveValues) -> u8 {
        self.match_tag(0) | !match_range(&self.values, live.first, live.max_offset)
    }
}

/// Returns the bit mask of the `words` that are at most `max_offset` above `first`, modulo 2^32.
#[inline(always)]
fn match_range(words: &[u32; GROUP_ENTRIES], first: u32, max_offset: u32) -> u8 {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: SSE2 is part of the x86_64 baseline.
    unsafe {
        use std::arch::x86_64::*;
        // Inverting the sign bits makes the signed comparison unsigned.
        let [first, max_offset] = [first, max_offset].map(|word| _mm_set1_epi32(word as i32 ^ i32::MIN));
        let [low, high] =
            cast::<_, [__m128i; 2]>(*words).map(|half| _mm_cmpgt_epi32(_mm_sub_epi32(half, first), max_offset));
        !_mm_movemask_epi8(_mm_packs_epi16(_mm_packs_epi32(low, high), _mm_setzero_si128())) as u8
    }
    #[cfg(not(target_arch = "x86_64"))]
    words.iter().rev().fold(0, |mask, word| mask << 1 | u8::from(word.wrapping_sub(first) <= max_offset))
}

pub fn iterate_bits(mut mask: u32) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = (mask != 0).then_some(mask.trailing_zeros() as usize);
        mask &= mask.wrapping_sub(1);
        index
    })
}

struct Shard {
    groups: Box<[Group]>,
    /// The tag and the value of each of the rare entries that fit in neither of their groups.
    stash: Vec<(u32, u32)>,
}

impl Shard {
    fn new(entry_count: usize, load_percent: usize) -> Self {
        let group_count = entry_count * 100 / (load_percent * GROUP_ENTRIES) + 1;
        Self { groups: vec![Group::zeroed(); group_count].into(), stash: Vec::new() }
    }

    #[inline(always)]
    fn select_groups(&self, tag: u32) -> [usize; 2] {
        let scale_hash = |hash: u32| (u64::from(hash).wrapping_mul(self.groups.len() as u64) >> 32) as usize;
        [scale_hash(tag), scale_hash(tag.wrapping_mul(0x9E37_79B1))]
    }

    #[inline(always)]
    fn prefetch_groups(&self, tag: u32) {
        for group_index in self.select_groups(tag) {
            prefetch_line(self.groups.as_ptr().wrapping_add(group_index));
        }
    }

    #[inline(always)]
    fn find_value(&self, tag: u32, is_match: impl Fn(u32) -> bool) -> Option<u32> {
        let [first, second] = self.select_groups(tag);
        let groups = [&self.groups[first], &self.groups[second]];
        for index in iterate_bits(u16::from_le_bytes(groups.map(|group| group.match_tag(tag))).into()) {
            let value = groups[index / GROUP_ENTRIES].values[index % GROUP_ENTRIES];
            if is_match(value) {
                return Some(value);
            }
        }
        self.stash.iter().find(|entry| entry.0 == tag && is_match(entry.1)).map(|entry| entry.1)
    }

    /// Stores the entry in the emptier of its groups. Returns false if both are full.
    #[inline(always)]
    fn try_insert_entry(&mut self, tag: u32, value: u32, live: LiveValues) -> bool {
        /// The x86_64 baseline has no population count instruction.
        static BIT_COUNTS: [u8; 256] = {
            let (mut counts, mut mask) = ([0; 256], 1);
            while mask < 256 {
                counts[mask] = mask.count_ones() as u8;
                mask += 1;
            }
            counts
        };
        let [first, second] = self.select_groups(tag);
        let masks = [self.groups[first].match_reusable(live), self.groups[second].match_reusable(live)];
        let prefers_first = BIT_COUNTS[usize::from(masks[0])] >= BIT_COUNTS[usize::from(masks[1])];
        let (group_index, mask) = std::hint::select_unpredictable(prefers_first, (first, masks[0]), (second, masks[1]));
        if mask != 0 {
            let (group, index) = (&mut self.groups[group_index], mask.trailing_zeros() as usize);
            (group.tags[index], group.values[index]) = (tag, value);
        }
        mask != 0
    }

    #[inline(always)]
    fn insert_entry(&mut self, tag: u32, value: u32, live: LiveValues) {
        if !self.try_insert_entry(tag, value, live) {
            self.displace_entry(tag, value, live);
        }
    }

    /// Replaces an entry that can move to its other group, or else uses the stash.
    #[cold]
    fn displace_entry(&mut self, tag: u32, value: u32, live: LiveValues) {
        for group_index in self.select_groups(tag) {
            let Group { tags, values } = self.groups[group_index];
            for index in 0..GROUP_ENTRIES {
                if self.try_insert_entry(tags[index], values[index], live) {
                    let group = &mut self.groups[group_index];
                    (group.tags[index], group.values[index]) = (tag, value);
                    return;
                }
            }
        }
        if self.stash.len() == self.stash.capacity() {
            self.stash.retain(|entry| live.contains_value(entry.1));
        }
        self.stash.push((tag, value));
    }

    /// Grows the shard at `shard_index` if its share of the live entries exceeds the maximum load.
    #[inline(always)]
    fn reserve_entries(&mut self, shard_index: usize, shard_count: usize, live: LiveValues) {
        let entry_count = live.entry_count >> shard_count.trailing_zeros();
        if entry_count.wrapping_mul(100) > self.groups.len().wrapping_mul(GROUP_ENTRIES * MAX_LOAD_PERCENT) {
            self.grow_table(entry_count, GROWN_LOAD_PERCENT - LOAD_SPREAD_PERCENT * shard_index / shard_count, live);
        }
    }

    #[cold]
    fn grow_table(&mut self, entry_count: usize, load_percent: usize, live: LiveValues) {
        let previous = std::mem::replace(self, Self::new(entry_count, load_percent));
        // Consecutive entries of one group would go to the same group, and each load would wait for the last store.
        for groups in previous.groups.chunks(32) {
            let mut entries = [(0, 0); 32 * GROUP_ENTRIES];
            let mut live_count = 0;
            for index in 0..GROUP_ENTRIES {
                for group in groups {
                    entries[live_count] = (group.tags[index], group.values[index]);
                    live_count += usize::from((group.tags[index] != 0) & live.contains_value(group.values[index]));
                }
            }
            entries[..live_count].iter().for_each(|&(tag, value)| self.insert_entry(tag, value, live));
        }
        for (tag, value) in previous.stash.into_iter().filter(|entry| live.contains_value(entry.1)) {
            self.insert_entry(tag, value, live);
        }
    }

    fn remove_entry(&mut self, tag: u32, value: u32) {
        for group_index in self.select_groups(tag) {
            let group = &mut self.groups[group_index];
            if let Some(index) = iterate_bits(group.match_tag(tag).into()).find(|&index| group.values[index] == value) {
                group.tags[index] = 0;
                return;
            }
        }
        if let Some(index) = self.stash.iter().position(|&entry| entry == (tag, value)) {
            self.stash.swap_remove(index);
        }
    }
}

pub struct HashIndex {
    shards: Vec<Shard>,
}

impl HashIndex {
    /// `shard_count` must be a power of two. `entry_count` entries fit without growth.
    pub fn new(shard_count: usize, entry_count: usize) -> Self {
        let get_load_percent = |index| INITIAL_LOAD_PERCENT - LOAD_SPREAD_PERCENT * index / shard_count;
        Self {
            shards: (0..shard_count)
                .map(|index| Shard::new(entry_count / shard_count, get_load_percent(index)))
                .collect(),
        }
    }

    pub fn count_shards(&self) -> usize {
        self.shards.len()
    }

    #[inline(always)]
    fn get_shard_index(&self, fingerprint: Fingerprint) -> usize {
        fingerprint.0 as usize & self.shards.len().wrapping_sub(1)
    }

    #[inline(always)]
    pub fn prefetch_entry(&self, fingerprint: Fingerprint) {
        self.shards[self.get_shard_index(fingerprint)].prefetch_groups(fingerprint.get_tag());
    }

    #[inline(always)]
    pub fn find_value(&self, fingerprint: Fingerprint, is_match: impl Fn(u32) -> bool) -> Option<u32> {
        self.shards[self.get_shard_index(fingerprint)].find_value(fingerprint.get_tag(), is_match)
    }

    /// Adds an entry, even if its key has one.
    #[inline(always)]
    pub fn insert_value(&mut self, fingerprint: Fingerprint, value: u32, live: LiveValues) {
        let (shard_index, shard_count) = (self.get_shard_index(fingerprint), self.shards.len());
        let shard = &mut self.shards[shard_index];
        shard.reserve_entries(shard_index, shard_count, live);
        shard.insert_entry(fingerprint.get_tag(), value, live);
    }

    /// Adds an entry for each of `fingerprints`, with consecutive values. Each task takes a range of shards.
    pub fn insert_values(&mut self, fingerprints: &[Fingerprint], first_value: u32, live: LiveValues) {
        const FILTER_BATCH: usize = 2048;
        let shard_count = self.shards.len();
        let task_count = if fingerprints.len() < MIN_PARALLEL_INSERTIONS { 1 } else { rayon::current_num_threads() };
        process_chunks(&mut self.shards, shard_count.div_ceil(task_count), true, |first_shard_index, shards| {
            let mut entries = [(0, 0, 0); FILTER_BATCH];
            let mut value = first_value;
            for batch in fingerprints.chunks(FILTER_BATCH) {
                let mut entry_count = 0;
                for fingerprint in batch {
                    let offset = (fingerprint.0 as usize & (shard_count - 1)).wrapping_sub(first_shard_index);
                    entries[entry_count] = (offset, fingerprint.get_tag(), value);
                    entry_count += usize::from(offset < shards.len());
                    value = value.wrapping_add(1);
                }
                let entries = &entries[..entry_count];
                for (index, &(offset, tag, value)) in entries.iter().enumerate() {
                    if let Some(&(offset, tag, _)) = entries.get(index + PREFETCH_DISTANCE) {
                        shards[offset].prefetch_groups(tag);
                    }
                    shards[offset].reserve_entries(first_shard_index + offset, shard_count, live);
                    shards[offset].insert_entry(tag, value, live);
                }
            }
        });
    }

    pub fn remove_value(&mut self, fingerprint: Fingerprint, value: u32) {
        let shard_index = self.get_shard_index(fingerprint);
        self.shards[shard_index].remove_entry(fingerprint.get_tag(), value);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn colliding_entries_survive_growth_until_removed() {
        // Each key has 40 entries, and its two groups have room for 16.
        let get_fingerprint = |value: u32| Fingerprint::new(&cast([value % 25; 6]));
        let mut index = HashIndex::new(2, 0);
        for value in 0..1000 {
            index.insert_value(get_fingerprint(value), value, LiveValues::from_count(value as usize + 1));
        }
        (0..1000).step_by(3).for_each(|value| index.remove_value(get_fingerprint(value), value));
        for value in 0..1000 {
            assert_eq!(index.find_value(get_fingerprint(value), |other| other == value).is_some(), value % 3 != 0);
        }
    }

    #[test]
    fn sliding_window_keeps_live_entries_in_constant_memory() {
        const WINDOW_LENGTH: u64 = 50_000;
        const STEP: u64 = MIN_PARALLEL_INSERTIONS as u64;
        let get_fingerprint = |position: u64| Fingerprint::new(&cast([position, 0, 0]));
        let count_groups = |index: &HashIndex| index.shards.iter().map(|shard| shard.groups.len()).sum::<usize>();
        let mut index = HashIndex::new(8, WINDOW_LENGTH as usize);
        let (first_position, group_count) = ((1 << 32) - 100_000, count_groups(&index));
        for start in (first_position..).step_by(STEP as usize).take(40) {
            let positions = first_position.max(start + STEP - WINDOW_LENGTH)..start + STEP;
            let fingerprints: Vec<_> = (start..start + STEP).map(get_fingerprint).collect();
            index.insert_values(&fingerprints, start as u32, LiveValues::from_positions(positions.clone()));
            for position in positions {
                assert!(index.find_value(get_fingerprint(position), |value| value == position as u32).is_some());
            }
        }
        assert_eq!(count_groups(&index), group_count);
        assert!(index.shards.iter().all(|shard| shard.stash.len() < 500));
    }
}
