//! One shard of the index over a `HashFifo`: an open-addressing table whose probe unit is a group of 16 slots.

use std::ops::Range;

use crate::hash_fifo::HashFifo;
use crate::records::TransactionHash;

const GROUP_SLOTS: usize = 16;
const MAX_LOAD_PERCENT: usize = 85;
/// A new shard's load factor is random in this range, so that shards of equal size are rebuilt in different blocks.
const INITIAL_LOAD_PER_MILLE: Range<usize> = 520..680;

/// One cache line: a field of each slot in a group.
pub type Line = [u32; GROUP_SLOTS];

/// Never 0, which marks an empty slot.
pub fn get_fingerprint(keyed_hash: u64) -> u32 {
    (keyed_hash >> 32) as u32 | 1
}

#[derive(Clone, Copy, Default)]
pub struct Slot {
    pub fingerprint: u32,
    /// The low 32 bits of the hash's sequence number.
    pub sequence: u32,
}

/// Returns the sequence number at or above `live.start` with the low bits `sequence`. A stale slot can alias a live
/// hash after 2^32 insertions, which is harmless because a lookup compares the whole hash.
fn widen_sequence(sequence: u32, live: &Range<usize>) -> usize {
    live.start + sequence.wrapping_sub(live.start as u32) as usize
}

/// Slots fill in order. A lookup of an absent hash reads only `fingerprints`.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
pub struct Group {
    pub fingerprints: Line,
    pub sequences: Line,
}

impl Group {
    /// Returns a mask with bit `n` set if slot `n` has `fingerprint`.
    #[cfg(target_arch = "x86_64")]
    #[inline]
    fn match_fingerprint(&self, fingerprint: u32) -> u16 {
        use std::arch::x86_64::*;
        let quarters: [__m128i; 4] = bytemuck::cast(self.fingerprints);
        // SAFETY: SSE2 is part of the x86-64 baseline.
        unsafe {
            let [a, b, c, d] = quarters.map(|quarter| _mm_cmpeq_epi32(quarter, _mm_set1_epi32(fingerprint as i32)));
            _mm_movemask_epi8(_mm_packs_epi16(_mm_packs_epi32(a, b), _mm_packs_epi32(c, d))) as u16
        }
    }

    #[cfg(not(target_arch = "x86_64"))]
    fn match_fingerprint(&self, fingerprint: u32) -> u16 {
        self.fingerprints.iter().rfold(0, |mask, other| mask << 1 | u16::from(*other == fingerprint))
    }

    #[inline]
    fn count_used_slots(&self) -> usize {
        self.match_fingerprint(0).trailing_zeros() as usize
    }

    #[inline]
    fn store_slot(&mut self, index: usize, slot: Slot) {
        (self.fingerprints[index], self.sequences[index]) = (slot.fingerprint, slot.sequence);
    }
}

/// Always has an empty slot, once `new` has created it.
#[derive(Default)]
pub struct Shard {
    groups: Box<[Group]>,
    pub remaining_inserts: usize,
}

impl Shard {
    pub fn new(hash_count: usize, random_value: u64) -> Self {
        let load = INITIAL_LOAD_PER_MILLE.start + random_value as usize % INITIAL_LOAD_PER_MILLE.len();
        let group_count = (hash_count * 1000 / load + 2).div_ceil(GROUP_SLOTS);
        let remaining_inserts = group_count * GROUP_SLOTS * MAX_LOAD_PERCENT / 100;
        Self { groups: vec![Group::default(); group_count].into(), remaining_inserts }
    }

    /// The home index is monotonic in the fingerprint, so a rebuild reads and writes sequentially.
    #[inline]
    fn get_home_index(&self, fingerprint: u32) -> usize {
        ((u64::from(fingerprint) * self.groups.len() as u64) >> 32) as usize
    }

    #[inline]
    fn get_next_index(&self, index: usize) -> usize {
        if index + 1 == self.groups.len() { 0 } else { index + 1 }
    }

    /// Returns the first two groups of a probe sequence.
    #[inline]
    pub fn get_probed_groups(&self, fingerprint: u32) -> [&Group; 2] {
        let index = self.get_home_index(fingerprint);
        [&self.groups[index], &self.groups[self.get_next_index(index)]]
    }

    /// Returns the group index and the slot index of the hash from `get_hash`, or else the index of the group that
    /// ends its probe sequence.
    #[inline(always)]
    pub fn find_hash<'a>(
        &self,
        queue: &HashFifo,
        fingerprint: u32,
        get_hash: impl Fn() -> &'a TransactionHash,
    ) -> Result<(usize, usize), usize> {
        let mut group_index = self.get_home_index(fingerprint);
        loop {
            let group = &self.groups[group_index];
            let mut mask = group.match_fingerprint(fingerprint);
            while mask != 0 {
                let index = mask.trailing_zeros() as usize;
                let sequence = widen_sequence(group.sequences[index], &queue.live);
                if sequence < queue.live.end && queue.get_hash(sequence) == get_hash() {
                    return Ok((group_index, index));
                }
                mask &= mask - 1;
            }
            if group.fingerprints[GROUP_SLOTS - 1] == 0 {
                return Err(group_index);
            }
            group_index = self.get_next_index(group_index);
        }
    }

    /// `slot` refers to a live hash of `queue`.
    #[inline]
    pub fn insert_slot(&mut self, queue: &HashFifo, slot: Slot) {
        if self.remaining_inserts == 0 {
            self.rebuild_slots(&queue.live, 0, u64::from(slot.fingerprint >> 1));
        }
        let get_hash = || queue.get_hash(widen_sequence(slot.sequence, &queue.live));
        // A repeated hash (E17, E18) reuses its slot, which keeps probe sequences short.
        let (group_index, index) = self
            .find_hash(queue, slot.fingerprint, get_hash)
            .unwrap_or_else(|group_index| (group_index, self.groups[group_index].count_used_slots()));
        self.groups[group_index].store_slot(index, slot);
        self.remaining_inserts -= 1;
    }

    /// Drops the stale slots, and resizes the shard for the others and `extra_count` more.
    #[cold]
    pub fn rebuild_slots(&mut self, live: &Range<usize>, extra_count: usize, random_value: u64) {
        let mut slots = vec![Slot::default(); self.groups.len() * GROUP_SLOTS];
        let mut live_count = 0;
        // Branchless compaction: whether a slot is live is unpredictable.
        for group in std::mem::take(&mut self.groups).iter() {
            for (&fingerprint, &sequence) in group.fingerprints.iter().zip(&group.sequences) {
                slots[live_count] = Slot { fingerprint, sequence };
                live_count += usize::from((fingerprint != 0) & (widen_sequence(sequence, live) < live.end));
            }
        }
        *self = Self::new(live_count + extra_count, random_value);
        self.remaining_inserts -= live_count;
        let mut lengths = vec![0; self.groups.len()];
        for &slot in &slots[..live_count] {
            let mut group_index = self.get_home_index(slot.fingerprint);
            while lengths[group_index] == GROUP_SLOTS {
                group_index = self.get_next_index(group_index);
            }
            self.groups[group_index].store_slot(lengths[group_index], slot);
            lengths[group_index] += 1;
        }
    }

    #[cfg(test)]
    pub fn count_used_slots(&self) -> usize {
        self.groups.iter().map(Group::count_used_slots).sum()
    }
}
