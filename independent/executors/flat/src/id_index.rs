//! A hash index over the window of version 4, with one 6-byte entry for each occurrence of an id hash.
//!
//! The occurrence in the highest second has the *primary* entry, whose key is the hash alone. Buckets are removed by
//! ascending second, so that entry tells whether any bucket holds the hash. Every other occurrence has a *secondary*
//! entry, whose key includes its second. A lookup therefore takes at most two probe sequences. If a bucket
//! repeats a hash (V35), only one of those occurrences has an entry.

use std::hash::BuildHasher;

use crate::bucket::TABLE_HASHER;
use crate::id_pages::{POSITION_BITS, Pages};
use crate::id_shards::{FINGERPRINT_BITS, SHARD_BITS, SHARD_COUNT, SLOT_BITS, Shard, Shards};
use crate::layout::IdHash;
use crate::parallel::map_chunks;

const POSITION_MASK: u64 = (1 << POSITION_BITS) - 1;
const SECONDARY_FLAG: u64 = 1 << POSITION_BITS;
const FINGERPRINT_SHIFT: u32 = SLOT_BITS - FINGERPRINT_BITS;
const _: () = assert!(FINGERPRINT_SHIFT == POSITION_BITS + 1);
const ENTRIES_PER_PREFETCH: usize = 32;
const POSITIONS_PER_TASK: usize = 1 << 16;
/// A bulk operation has one task for this many positions, up to `MAX_GROUP_COUNT` tasks.
const POSITIONS_PER_GROUP: usize = 4096;
const MAX_GROUP_COUNT: usize = 256;

/// From the highest bit down: the shard index, then the stored bits, which are fingerprint, flag and position.
#[derive(Clone, Copy)]
struct Entry(u64);

impl Entry {
    #[inline]
    fn new_primary(hash: &IdHash, position: u32) -> Self {
        Self::from_key(TABLE_HASHER.hash_one(u128::from_ne_bytes(*hash)), position.into())
    }

    fn new_secondary(hash: &IdHash, second: u64, position: u32) -> Self {
        let key = TABLE_HASHER.hash_one((u128::from_ne_bytes(*hash), second));
        Self::from_key(key, SECONDARY_FLAG | u64::from(position))
    }

    #[inline]
    fn from_key(key: u64, low_bits: u64) -> Self {
        let fingerprint = (key >> (u64::BITS - FINGERPRINT_BITS)).max(1);
        Self((key % SHARD_COUNT as u64) << SLOT_BITS | fingerprint << FINGERPRINT_SHIFT | low_bits)
    }

    #[inline]
    fn get_shard_index(self) -> usize {
        (self.0 >> SLOT_BITS) as usize
    }

    #[inline]
    fn get_stored_bits(self) -> u64 {
        self.0 & ((1 << SLOT_BITS) - 1)
    }

    #[inline]
    fn get_position(self) -> u32 {
        (self.0 & POSITION_MASK) as u32
    }

    /// Stores the entry unless `is_match` holds for the position of one with the same key. Returns the slot index and
    /// position of that one.
    #[inline]
    fn insert_into(self, shard: &mut Shard, is_match: impl Fn(u32) -> bool) -> Option<(usize, u32)> {
        let bits = self.get_stored_bits();
        let is_match = |other| (other ^ bits) >> POSITION_BITS == 0 && is_match(Self(other).get_position());
        shard.insert_entry(bits, is_match).map(|(index, other)| (index, Self(other).get_position()))
    }
}

/// What [`IdIndex::insert_position`] found.
#[derive(Clone, Copy)]
pub enum Insertion {
    /// No bucket had the hash.
    First,
    /// Other buckets have it. The value is the position in the highest of their seconds.
    Repeated(u32),
    /// The same bucket has it, and the index is unchanged.
    Refused,
}

pub struct IdIndex {
    shards: Shards,
}

impl IdIndex {
    /// Returns an empty index with slots for `hash_count` hashes.
    pub fn new(hash_count: usize) -> Self {
        Self { shards: Shards::new(hash_count) }
    }

    /// Should precede `hash_count` insertions, so that the index grows gradually.
    pub fn reserve_slots(&mut self, hash_count: usize) {
        self.shards.reserve_slots(hash_count);
    }

    #[inline]
    pub fn prefetch_hash(&self, hash: &IdHash) {
        let entry = Entry::new_primary(hash, 0);
        self.shards.prefetch_slots(entry.get_shard_index(), entry.get_stored_bits());
    }

    #[inline]
    fn insert_entry(&mut self, entry: Entry, is_match: impl Fn(u32) -> bool) -> Option<(usize, u32)> {
        entry.insert_into(&mut self.shards.reserve_shard(entry.get_shard_index()), is_match)
    }

    fn remove_entry(&mut self, entry: Entry) -> bool {
        self.shards.get_shard(entry.get_shard_index()).remove_entry(entry.get_stored_bits())
    }

    /// Adds the entry of the hash that `pages` holds at `position`.
    #[inline]
    pub fn insert_position(&mut self, pages: &Pages, position: u32) -> Insertion {
        let hash = pages.get_hash(position);
        let primary = Entry::new_primary(hash, position);
        let Some((index, other)) = self.insert_entry(primary, |other| pages.get_hash(other) == hash) else {
            return Insertion::First;
        };
        let (second, other_second) = (pages.get_second(position), pages.get_second(other));
        if second == other_second {
            return Insertion::Refused;
        }
        if second > other_second {
            self.shards.get_shard(primary.get_shard_index()).write_slot(index, primary.get_stored_bits());
        }
        let (lower_second, lower_position) = (second, position).min((other_second, other));
        let secondary = Entry::new_secondary(hash, lower_second, lower_position);
        let is_match = |other| pages.get_hash(other) == hash && pages.get_second(other) == lower_second;
        match self.insert_entry(secondary, is_match) {
            Some(_) => Insertion::Refused,
            None => Insertion::Repeated(other),
        }
    }

    /// Reverts the latest [`Self::insert_position`] that is not yet reverted, which returned `insertion`.
    pub fn revert_insertion(&mut self, pages: &Pages, position: u32, insertion: Insertion) {
        let hash = pages.get_hash(position);
        match insertion {
            Insertion::Refused => {}
            Insertion::Repeated(other) if self.remove_entry(Entry::new_primary(hash, position)) => {
                // A later pending block may have reclaimed `other`. No entry has that position then.
                if self.remove_entry(Entry::new_secondary(hash, pages.get_second(other), other)) {
                    self.insert_entry(Entry::new_primary(hash, other), |_| false);
                }
            }
            Insertion::First | Insertion::Repeated(_) => self.remove_position(pages, position),
        }
    }

    fn remove_position(&mut self, pages: &Pages, position: u32) {
        let primary = Entry::new_primary(pages.get_hash(position), position);
        if !self.remove_entry(primary) {
            let secondary = Entry::new_secondary(pages.get_hash(position), pages.get_second(position), position);
            self.remove_entry(secondary);
        }
    }

    pub fn insert_positions(&mut self, pages: &Pages, positions: &mut [u32]) {
        let insert_first = |shard: &mut Shard, entry: Entry| {
            let is_match = |other| pages.get_hash(other) == pages.get_hash(entry.get_position());
            !shard.is_full() && entry.insert_into(shard, is_match).is_none()
        };
        for position in self.visit_primary_entries(pages, positions, insert_first) {
            self.insert_position(pages, position);
        }
    }

    /// Together with earlier calls, `positions` must cover every bucket below the highest one that they touch.
    pub fn remove_positions(&mut self, pages: &Pages, positions: &mut [u32]) {
        let remove_entry = |shard: &mut Shard, entry: Entry| shard.remove_entry(entry.get_stored_bits());
        for position in self.visit_primary_entries(pages, positions, remove_entry) {
            self.remove_position(pages, position);
        }
    }

    /// Calls `visit` for the primary entry of each of `positions`, with one task for each group of shards. Returns
    /// the positions for which it returned false.
    fn visit_primary_entries(
        &mut self,
        pages: &Pages,
        positions: &mut [u32],
        visit: impl Fn(&mut Shard, Entry) -> bool + Sync,
    ) -> Vec<u32> {
        if positions.is_empty() {
            return Vec::new();
        }
        let group_count = (positions.len() / POSITIONS_PER_GROUP).next_power_of_two().min(MAX_GROUP_COUNT);
        let group_shift = SHARD_BITS - group_count.ilog2();
        let runs = map_chunks(positions, POSITIONS_PER_TASK, |_, positions| {
            let capacity = positions.len() / group_count * 5 / 4;
            let mut groups: Vec<_> = (0..group_count).map(|_| Vec::with_capacity(capacity)).collect();
            for &position in &*positions {
                let entry = Entry::new_primary(pages.get_hash(position), position);
                groups[entry.get_shard_index() >> group_shift].push(entry);
            }
            groups
        });
        let remainders = map_chunks(&mut self.shards.list_shards(), 1 << group_shift, |first_index, shards| {
            let mut remainder = Vec::new();
            for chunk in runs.iter().flat_map(|groups| groups[first_index >> group_shift].chunks(ENTRIES_PER_PREFETCH))
            {
                chunk.iter().for_each(|&entry| {
                    shards[entry.get_shard_index() - first_index].prefetch_slots(entry.get_stored_bits())
                });
                for &entry in chunk {
                    if !visit(&mut shards[entry.get_shard_index() - first_index], entry) {
                        remainder.push(entry.get_position());
                    }
                }
            }
            remainder
        });
        remainders.concat()
    }
}
