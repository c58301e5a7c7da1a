//! The index of the window (V32): a sharded cuckoo table with a 16-bit tag and a position in each entry.
//!
//! A hash has one *primary* entry, for its highest second, whose bucket is removed last. Each other occurrence has a
//! *secondary* entry, whose key includes the second. So a hash that is in every bucket takes two lookups at most.

use crate::hash_index::{Fingerprint, PREFETCH_DISTANCE, iterate_bits};
use crate::id_store::{IdStore, POSITION_LIMIT};
use crate::parallel::process_chunks;
use crate::prefetch::prefetch_line;
use crate::records::{IdHash, WindowKey};
use ahash::AHashMap;
use bytemuck::{Pod, Zeroable};
use std::sync::{Mutex, PoisonError};

/// With 2^27 hashes, a shard has 65,536 entries.
const SHARD_COUNT: usize = 2048;
const GROUP_ENTRIES: usize = 10;
/// The mean load is 81%, which is 7.9 bytes per hash.
const MAX_ENTRIES_PER_GROUP: usize = 9;
const GROWTH_FACTOR: f64 = 1.25;
const MAX_DISPLACEMENTS: usize = 256;
/// Marks the value of a secondary entry. The other bits are the position.
const SECONDARY_FLAG: u32 = POSITION_LIMIT;
const POSITIONS_PER_TASK: usize = 4096;

/// Returns the fingerprint of the primary entry of `hash`. It also selects the shard of the secondary entries.
#[inline(always)]
pub fn compute_primary_fingerprint(hash: &IdHash) -> Fingerprint {
    compute_secondary_fingerprint(u64::MAX, hash)
}

#[inline(always)]
fn compute_secondary_fingerprint(second: u64, hash: &IdHash) -> Fingerprint {
    Fingerprint::new(&bytemuck::cast(WindowKey::new(second, *hash)))
}

#[inline(always)]
fn compute_entry_fingerprint(store: &IdStore, value: u32) -> Fingerprint {
    let position = value & !SECONDARY_FLAG;
    if value == position {
        compute_primary_fingerprint(store.get_hash(position))
    } else {
        compute_secondary_fingerprint(store.get_second(position), store.get_hash(position))
    }
}

#[inline(always)]
fn get_tag(fingerprint: Fingerprint) -> u16 {
    ((fingerprint.get_bits() >> 16) as u16).max(1)
}

#[inline(always)]
fn get_shard_index(fingerprint: Fingerprint) -> usize {
    fingerprint.get_bits() as usize % SHARD_COUNT
}

/// One cache line. A tag of 0 marks a vacant entry.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Group {
    tags: [u16; GROUP_ENTRIES],
    padding: u32,
    values: [u32; GROUP_ENTRIES],
}

impl Group {
    /// Returns the bit mask of the entries with `tag`.
    #[inline(always)]
    fn match_tag(&self, tag: u16) -> u32 {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: SSE2 is part of the x86_64 baseline.
        unsafe {
            use std::arch::x86_64::*;
            let [low, high, ..] = *bytemuck::cast_ref::<_, [__m128i; 4]>(self);
            let [low, high] = [low, high].map(|tags| _mm_cmpeq_epi16(tags, _mm_set1_epi16(tag as i16)));
            _mm_movemask_epi8(_mm_packs_epi16(low, high)) as u32 & ((1 << GROUP_ENTRIES) - 1)
        }
        #[cfg(not(target_arch = "x86_64"))]
        self.tags.iter().rev().fold(0, |mask, &other| mask << 1 | u32::from(other == tag))
    }
}

struct Shard {
    groups: Box<[Group]>,
    entry_count: usize,
    /// The group counts are this value times a power of `GROWTH_FACTOR`. It differs between the shards, so that they
    /// grow in different blocks.
    growth_base: f64,
}

impl Shard {
    /// Returns a shard with room for `capacity` entries.
    fn new(growth_base: f64, capacity: usize) -> Self {
        let mut group_count = growth_base;
        while (group_count as usize) * MAX_ENTRIES_PER_GROUP < capacity {
            group_count *= GROWTH_FACTOR;
        }
        Self { groups: vec![Group::zeroed(); group_count as usize].into(), entry_count: 0, growth_base }
    }

    #[inline(always)]
    fn scale_hash(&self, hash: u32) -> usize {
        (u64::from(hash).wrapping_mul(self.groups.len() as u64) >> 32) as usize
    }

    /// Maps each of an entry's two groups to the other, so a displacement reads no hash.
    #[inline(always)]
    fn get_other_group(&self, group_index: usize, tag: u16) -> usize {
        let difference = self.scale_hash(u32::from(tag).wrapping_mul(0x9E37_79B1)).wrapping_sub(group_index);
        difference.min(difference.wrapping_add(self.groups.len()))
    }

    #[inline(always)]
    fn select_groups(&self, fingerprint: Fingerprint) -> [usize; 2] {
        let first = self.scale_hash((fingerprint.get_bits() >> 32) as u32);
        [first, self.get_other_group(first, get_tag(fingerprint))]
    }

    #[inline(always)]
    fn prefetch_groups(&self, fingerprint: Fingerprint) {
        for group_index in self.select_groups(fingerprint) {
            prefetch_line(self.groups.as_ptr().wrapping_add(group_index));
        }
    }

    /// Returns the index of the group and the index within it.
    #[inline(always)]
    fn find_entry(&self, fingerprint: Fingerprint, is_match: impl Fn(u32) -> bool) -> Option<(usize, usize)> {
        let group_indexes = self.select_groups(fingerprint);
        let [first, second] = group_indexes.map(|index| self.groups[index].match_tag(get_tag(fingerprint)));
        iterate_bits(first | second << 16)
            .map(|bit| (group_indexes[bit / 16], bit % 16))
            .find(|&(group_index, index)| is_match(self.groups[group_index].values[index]))
    }

    #[inline(always)]
    fn find_primary(&self, store: &IdStore, fingerprint: Fingerprint, hash: &IdHash) -> Option<(usize, usize)> {
        self.find_entry(fingerprint, |value| value < SECONDARY_FLAG && store.get_hash(value) == hash)
    }

    fn find_secondary(&self, store: &IdStore, second: u64, hash: &IdHash) -> Option<(usize, usize)> {
        let is_match = |value: u32| {
            let position = value & !SECONDARY_FLAG;
            value != position && store.get_hash(position) == hash && store.get_second(position) == second
        };
        self.find_entry(compute_secondary_fingerprint(second, hash), is_match)
    }

    /// Stores the entry in the emptier of its groups. Fails with the value of an entry that no longer has a slot.
    #[inline(always)]
    fn try_insert_entry(&mut self, fingerprint: Fingerprint, value: u32) -> Result<(), u32> {
        let [first, second] = self.select_groups(fingerprint);
        let masks = [first, second].map(|index| self.groups[index].match_tag(0));
        let prefers_first = masks[0].count_ones() >= masks[1].count_ones();
        let (group_index, mask) = std::hint::select_unpredictable(prefers_first, (first, masks[0]), (second, masks[1]));
        self.entry_count += 1;
        if mask == 0 {
            return self.displace_entries(group_index, get_tag(fingerprint), value);
        }
        let (group, index) = (&mut self.groups[group_index], mask.trailing_zeros() as usize);
        (group.tags[index], group.values[index]) = (get_tag(fingerprint), value);
        Ok(())
    }

    /// A random walk that starts at the full group `group_index`.
    #[cold]
    fn displace_entries(&mut self, mut group_index: usize, mut tag: u16, mut value: u32) -> Result<(), u32> {
        for step in 0..MAX_DISPLACEMENTS {
            let (group, index) = (&mut self.groups[group_index], (usize::from(tag) + step) % GROUP_ENTRIES);
            std::mem::swap(&mut group.tags[index], &mut tag);
            std::mem::swap(&mut group.values[index], &mut value);
            group_index = self.get_other_group(group_index, tag);
            let group = &mut self.groups[group_index];
            if let Some(index) = iterate_bits(group.match_tag(0)).next() {
                (group.tags[index], group.values[index]) = (tag, value);
                return Ok(());
            }
        }
        Err(value)
    }

    #[inline(always)]
    fn insert_entry(&mut self, store: &IdStore, fingerprint: Fingerprint, value: u32) {
        if self.entry_count >= self.groups.len() * MAX_ENTRIES_PER_GROUP {
            self.grow_table(store, value);
        } else if let Err(evicted_value) = self.try_insert_entry(fingerprint, value) {
            self.grow_table(store, evicted_value);
        }
    }

    /// Moves the entries and `new_value` to a larger table. A tag is too short for that, so it reads every hash.
    #[cold]
    fn grow_table(&mut self, store: &IdStore, new_value: u32) {
        let mut values = Vec::with_capacity(self.entry_count + 1);
        for group in &self.groups {
            let occupied_mask = group.match_tag(0) ^ ((1 << GROUP_ENTRIES) - 1);
            values.extend(iterate_bits(occupied_mask).map(|index| group.values[index]));
        }
        values.push(new_value);
        let compute_fingerprint = |(index, &value): (usize, &u32)| {
            if let Some(upcoming) = values.get(index + PREFETCH_DISTANCE) {
                store.prefetch_hash(upcoming & !SECONDARY_FLAG);
            }
            compute_entry_fingerprint(store, value)
        };
        let fingerprints: Vec<_> = values.iter().enumerate().map(compute_fingerprint).collect();
        loop {
            *self = Self::new(self.growth_base, self.groups.len() * MAX_ENTRIES_PER_GROUP + 1);
            let mut entries = fingerprints.iter().zip(&values);
            if entries.all(|(&fingerprint, &value)| self.try_insert_entry(fingerprint, value).is_ok()) {
                return;
            }
        }
    }

    /// Returns the second of the primary entry that `position` replaces, if any.
    #[inline(always)]
    fn insert_position(&mut self, store: &IdStore, fingerprint: Fingerprint, position: u32) -> Option<u64> {
        let hash = store.get_hash(position);
        let Some((group_index, index)) = self.find_primary(store, fingerprint, hash) else {
            self.insert_entry(store, fingerprint, position);
            return None;
        };
        let primary = &mut self.groups[group_index].values[index];
        let (second, primary_second) = (store.get_second(position), store.get_second(*primary));
        let secondary = if second > primary_second { std::mem::replace(primary, position) } else { position };
        // A repeat within the carry bucket (V35) needs no entry.
        if second != primary_second && self.find_secondary(store, second.min(primary_second), hash).is_none() {
            let value = secondary | SECONDARY_FLAG;
            self.insert_entry(store, compute_entry_fingerprint(store, value), value);
        }
        (second > primary_second).then_some(primary_second)
    }

    /// Makes the secondary entry of `hash` in `second` the primary one, unless its bucket has left the index.
    fn promote_secondary(&mut self, store: &IdStore, fingerprint: Fingerprint, second: u64, hash: &IdHash) {
        if let Some((group_index, index)) = self.find_secondary(store, second, hash) {
            let position = self.groups[group_index].values[index] & !SECONDARY_FLAG;
            self.remove_position(store, fingerprint, position);
            self.insert_entry(store, fingerprint, position);
        }
    }

    #[inline(always)]
    fn remove_position(&mut self, store: &IdStore, fingerprint: Fingerprint, position: u32) {
        let entry = self.find_entry(fingerprint, |value| value == position).or_else(|| {
            let secondary = position | SECONDARY_FLAG;
            self.find_entry(compute_entry_fingerprint(store, secondary), |value| value == secondary)
        });
        if let Some((group_index, index)) = entry {
            self.groups[group_index].tags[index] = 0;
            self.entry_count -= 1;
        }
    }
}

/// For each inserted position that replaced a primary entry, the second of that entry.
pub type ReplacedSeconds = AHashMap<u32, u64>;

pub struct IdIndex {
    shards: Vec<Shard>,
}

impl IdIndex {
    pub fn new(expected_hash_count: usize) -> Self {
        let mut shards: Vec<_> = (0..SHARD_COUNT)
            .map(|index| GROWTH_FACTOR.powf(index as f64 / SHARD_COUNT as f64))
            .map(|growth_base| Shard { groups: Box::default(), entry_count: 0, growth_base })
            .collect();
        process_chunks(&mut shards, 64, expected_hash_count > 1 << 20, |_, shards| {
            for shard in shards {
                *shard = Shard::new(shard.growth_base, expected_hash_count / SHARD_COUNT);
            }
        });
        Self { shards }
    }

    #[inline(always)]
    pub fn prefetch_entry(&self, fingerprint: Fingerprint) {
        self.shards[get_shard_index(fingerprint)].prefetch_groups(fingerprint);
    }

    /// Returns the highest second with the hash of `key`, and whether `key` exists. `fingerprint` is the primary one.
    #[inline(always)]
    pub fn find_hash(&self, store: &IdStore, fingerprint: Fingerprint, key: &WindowKey) -> Option<(u64, bool)> {
        let (shard, second) = (&self.shards[get_shard_index(fingerprint)], key.get_second());
        let (group_index, index) = shard.find_primary(store, fingerprint, &key.hash)?;
        let max_second = store.get_second(shard.groups[group_index].values[index]);
        Some((max_second, second == max_second || shard.find_secondary(store, second, &key.hash).is_some()))
    }

    pub fn insert_positions(&mut self, store: &IdStore, positions: &[u32]) -> ReplacedSeconds {
        let replaced_seconds = Mutex::new(ReplacedSeconds::new());
        self.update_shards(store, positions, |shard, fingerprint, position| {
            if let Some(second) = shard.insert_position(store, fingerprint, position) {
                replaced_seconds.lock().unwrap_or_else(PoisonError::into_inner).insert(position, second);
            }
        });
        replaced_seconds.into_inner().unwrap_or_else(PoisonError::into_inner)
    }

    /// Reverts the latest `insert_positions`, which took `positions` and returned `replaced_seconds`.
    pub fn revert_insertions(&mut self, store: &IdStore, mut positions: Vec<u32>, replaced_seconds: &ReplacedSeconds) {
        positions.reverse();
        self.update_shards(store, &positions, |shard, fingerprint, position| {
            shard.remove_position(store, fingerprint, position);
            if let Some(&second) = replaced_seconds.get(&position) {
                shard.promote_secondary(store, fingerprint, second, store.get_hash(position));
            }
        });
    }

    /// The positions of a hash must be removed by ascending second.
    pub fn remove_positions(&mut self, store: &IdStore, positions: &[u32]) {
        self.update_shards(store, positions, |shard, fingerprint, position| {
            shard.remove_position(store, fingerprint, position);
        });
    }

    /// Calls `update` for each of `positions`, with its primary fingerprint. Each task takes a range of shards.
    fn update_shards(
        &mut self,
        store: &IdStore,
        positions: &[u32],
        update: impl Fn(&mut Shard, Fingerprint, u32) + Sync,
    ) {
        const FILTER_BATCH: usize = 2048;
        let mut fingerprints = vec![Fingerprint::default(); positions.len()];
        process_chunks(&mut fingerprints, POSITIONS_PER_TASK, true, |start_index, fingerprints| {
            for (fingerprint, &position) in fingerprints.iter_mut().zip(&positions[start_index..]) {
                *fingerprint = compute_primary_fingerprint(store.get_hash(position));
            }
        });
        let task_count = rayon::current_num_threads().min(positions.len() / POSITIONS_PER_TASK + 1);
        process_chunks(&mut self.shards, SHARD_COUNT.div_ceil(task_count), true, |first_shard_index, shards| {
            let get_offset = |fingerprint| get_shard_index(fingerprint).wrapping_sub(first_shard_index);
            let mut entries = [(Fingerprint::default(), 0); FILTER_BATCH];
            for (fingerprints, positions) in fingerprints.chunks(FILTER_BATCH).zip(positions.chunks(FILTER_BATCH)) {
                let mut entry_count = 0;
                for (&fingerprint, &position) in fingerprints.iter().zip(positions) {
                    entries[entry_count] = (fingerprint, position);
                    entry_count += usize::from(get_offset(fingerprint) < shards.len());
                }
                let entries = &entries[..entry_count];
                for (index, &(fingerprint, position)) in entries.iter().enumerate() {
                    if let Some(&(upcoming, _)) = entries.get(index + PREFETCH_DISTANCE) {
                        shards[get_offset(upcoming)].prefetch_groups(upcoming);
                    }
                    update(&mut shards[get_offset(fingerprint)], fingerprint, position);
                }
            }
        });
    }
}
