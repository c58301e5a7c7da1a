//! A FIFO queue of hashes with a sharded open-addressing index. Shards are rebuilt one at a time, and a rebuild also
//! drops the slots of removed hashes, so no insertion or removal does work proportional to the whole set.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::LazyLock;

use anyhow::{Result, ensure};
use bytemuck::{Pod, Zeroable};

use crate::mapped::prefetch_record;
use crate::records::TransactionHash;

/// Slots store 32 bits of a sequence number.
const MAX_HASH_COUNT: usize = u32::MAX as usize;
const CHUNK_HASHES: usize = 1024;
/// Above the number of chunks that one block fills, so that the memory of removed hashes cannot accumulate.
const MAX_FREED_CHUNKS: usize = 256;
/// The index has one shard until it is rebuilt for at least this many hashes, and then `SHARD_COUNT`.
const MIN_SHARDED_HASHES: usize = 1 << 17;
const SHARD_COUNT: usize = 1024;
const MAX_LOAD_PERCENT: usize = 80;
/// A new shard's load factor is random in this range, so that shards of equal size are rebuilt in different blocks.
const INITIAL_LOAD_PER_MILLE: Range<usize> = 520..680;
const INSERT_BATCH_HASHES: usize = 32;
const SLOTS_PER_CACHE_LINE: usize = 8;

/// Randomly keyed per process, because senders choose hashes by trial.
pub static RANDOM_STATE: LazyLock<ahash::RandomState> = LazyLock::new(ahash::RandomState::new);

#[inline]
pub fn compute_keyed_hash(hash: &TransactionHash) -> u64 {
    let words: [u64; 3] = bytemuck::cast(*hash);
    RANDOM_STATE.hash_one((words[0], words[1], words[2]))
}

fn get_fingerprint(keyed_hash: u64) -> u32 {
    (keyed_hash >> 32) as u32 | 1
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Slot {
    /// 0 in an empty slot.
    fingerprint: u32,
    /// The low 32 bits of the hash's sequence number.
    sequence: u32,
}

impl Slot {
    /// Returns the sequence number in `live` with this slot's low bits. A stale slot can alias a live hash after 2^32
    /// insertions, which is harmless because a lookup compares the whole hash.
    fn find_sequence(self, live: &Range<usize>) -> Option<usize> {
        let sequence = live.start + self.sequence.wrapping_sub(live.start as u32) as usize;
        (sequence < live.end).then_some(sequence)
    }
}

/// A linear-probing table that is never full.
struct Shard {
    slots: Box<[Slot]>,
    remaining_inserts: usize,
}

impl Shard {
    fn new(hash_count: usize, random_value: u64) -> Self {
        let load = INITIAL_LOAD_PER_MILLE.start + random_value as usize % INITIAL_LOAD_PER_MILLE.len();
        let slot_count = hash_count * 1000 / load + SLOTS_PER_CACHE_LINE;
        Self { slots: vec![Slot::zeroed(); slot_count].into(), remaining_inserts: slot_count * MAX_LOAD_PERCENT / 100 }
    }

    /// The home index is monotonic in the fingerprint, so a rebuild reads and writes sequentially.
    #[inline]
    fn get_home_index(&self, fingerprint: u32) -> usize {
        ((u64::from(fingerprint) * self.slots.len() as u64) >> 32) as usize
    }

    /// Returns the index of the first slot in the probe sequence that is empty or matches.
    #[inline]
    fn find_slot(&self, fingerprint: u32, is_match: impl Fn(Slot) -> bool) -> usize {
        let mut index = self.get_home_index(fingerprint);
        loop {
            let slot = self.slots[index];
            if slot.fingerprint == 0 || (slot.fingerprint == fingerprint && is_match(slot)) {
                return index;
            }
            index = if index + 1 == self.slots.len() { 0 } else { index + 1 };
        }
    }

    fn rebuild_slots(&mut self, live: &Range<usize>, random_value: u64) {
        let mut slots = std::mem::take(&mut self.slots);
        let mut live_count = 0;
        // Branchless compaction: whether a slot is live is unpredictable.
        for index in 0..slots.len() {
            let slot = slots[index];
            slots[live_count] = slot;
            live_count += usize::from((slot.fingerprint != 0) & slot.find_sequence(live).is_some());
        }
        *self = Self::new(live_count, random_value);
        self.remaining_inserts -= live_count;
        for &slot in &slots[..live_count] {
            self.slots[self.find_slot(slot.fingerprint, |_| false)] = slot;
        }
    }
}

#[derive(Default)]
pub struct TransactionHashSet {
    /// Chunk `n` starts at the sequence number `(freed_chunk_count + n) * CHUNK_HASHES`.
    chunks: VecDeque<Vec<TransactionHash>>,
    freed_chunk_count: usize,
    /// The sequence numbers of the hashes in the set.
    live: Range<usize>,
    /// Empty, or a power of two in length.
    shards: Vec<Shard>,
}

impl TransactionHashSet {
    #[inline]
    fn get_shard_index(&self, keyed_hash: u64) -> usize {
        keyed_hash as usize & self.shards.len().saturating_sub(1)
    }

    fn get_hash(&self, sequence: usize) -> &TransactionHash {
        &self.chunks[sequence / CHUNK_HASHES - self.freed_chunk_count][sequence % CHUNK_HASHES]
    }

    #[inline]
    fn find_slot(&self, shard: &Shard, keyed_hash: u64, hash: &TransactionHash) -> usize {
        shard.find_slot(get_fingerprint(keyed_hash), |slot| {
            slot.find_sequence(&self.live).is_some_and(|sequence| self.get_hash(sequence) == hash)
        })
    }

    #[inline]
    pub fn prefetch_slots(&self, hash: &TransactionHash) {
        let keyed_hash = compute_keyed_hash(hash);
        if let Some(shard) = self.shards.get(self.get_shard_index(keyed_hash)) {
            let index = shard.get_home_index(get_fingerprint(keyed_hash));
            prefetch_record(&shard.slots, index);
            prefetch_record(&shard.slots, index + SLOTS_PER_CACHE_LINE);
        }
    }

    pub fn contains_hash(&self, hash: &TransactionHash) -> bool {
        let keyed_hash = compute_keyed_hash(hash);
        let shard = self.shards.get(self.get_shard_index(keyed_hash));
        shard.is_some_and(|shard| shard.slots[self.find_slot(shard, keyed_hash, hash)].fingerprint != 0)
    }

    /// Replaces the index with one sized for `hash_count` hashes.
    pub fn rebuild_index(&mut self, hash_count: usize) {
        let shard_count = if hash_count < MIN_SHARDED_HASHES { 1 } else { SHARD_COUNT };
        let random_state = ahash::RandomState::new();
        self.shards =
            (0..shard_count).map(|index| Shard::new(hash_count / shard_count, random_state.hash_one(index))).collect();
        for sequence in self.live.clone() {
            self.index_hash(*self.get_hash(sequence), sequence);
        }
    }

    pub fn insert_hashes(&mut self, hashes: &[TransactionHash]) -> Result<()> {
        let hash_count = self.live.len() + hashes.len();
        ensure!(hash_count <= MAX_HASH_COUNT, "hash_count {hash_count} exceeds the limit {MAX_HASH_COUNT}");
        match &self.shards[..] {
            [] => self.rebuild_index(hash_count),
            [shard] if hash_count >= MIN_SHARDED_HASHES && shard.remaining_inserts < hashes.len() => {
                self.rebuild_index(hash_count)
            }
            _ => {}
        }
        self.free_chunks(hashes.len().div_ceil(CHUNK_HASHES));
        let mut sequence = self.live.end;
        self.append_to_chunks(hashes);
        for batch in hashes.chunks(INSERT_BATCH_HASHES) {
            batch.iter().for_each(|hash| self.prefetch_slots(hash));
            for &hash in batch {
                self.index_hash(hash, sequence);
                sequence += 1;
            }
        }
        Ok(())
    }

    fn append_to_chunks(&mut self, mut hashes: &[TransactionHash]) {
        while !hashes.is_empty() {
            if self.live.end.is_multiple_of(CHUNK_HASHES) {
                self.chunks.push_back(Vec::new());
            }
            let chunk = &mut self.chunks[self.live.end / CHUNK_HASHES - self.freed_chunk_count];
            let free_count = CHUNK_HASHES - chunk.len();
            let (head, tail) = hashes.split_at(free_count.min(hashes.len()));
            if chunk.len() + head.len() > chunk.capacity() {
                // Unused capacity stays below 1/16 of the set, because a window can have 65,535 small sets.
                chunk.reserve_exact((self.live.len() / 16).clamp(head.len(), free_count));
            }
            chunk.extend_from_slice(head);
            self.live.end += head.len();
            hashes = tail;
        }
    }

    #[inline]
    fn index_hash(&mut self, hash: TransactionHash, sequence: usize) {
        let keyed_hash = compute_keyed_hash(&hash);
        let shard_index = self.get_shard_index(keyed_hash);
        if self.shards[shard_index].remaining_inserts == 0 {
            self.shards[shard_index].rebuild_slots(&self.live, keyed_hash >> 32);
        }
        // A repeated hash (E17, E18) reuses its slot, which keeps probe sequences short.
        let slot_index = self.find_slot(&self.shards[shard_index], keyed_hash, &hash);
        let shard = &mut self.shards[shard_index];
        shard.slots[slot_index] = Slot { fingerprint: get_fingerprint(keyed_hash), sequence: sequence as u32 };
        shard.remaining_inserts -= 1;
    }

    pub fn remove_oldest_hashes(&mut self, hash_count: usize) {
        self.live.start += hash_count;
        self.free_chunks(MAX_FREED_CHUNKS);
    }

    fn free_chunks(&mut self, max_chunk_count: usize) {
        let chunk_count = max_chunk_count.min(self.live.start / CHUNK_HASHES - self.freed_chunk_count);
        self.chunks.drain(..chunk_count);
        self.freed_chunk_count += chunk_count;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_exactly_the_live_hashes_across_sharding_removal_and_sequence_wraparound() {
        const BATCH_HASHES: usize = 50_000;
        let hashes: Vec<TransactionHash> = (0..600_000u64).map(|value| bytemuck::cast([value, 1, 2])).collect();
        let start = (1 << 32) - 300 * CHUNK_HASHES;
        let mut set =
            TransactionHashSet { live: start..start, freed_chunk_count: start / CHUNK_HASHES, ..Default::default() };
        for (batch_index, batch) in hashes.chunks(BATCH_HASHES).enumerate() {
            set.insert_hashes(batch).unwrap();
            set.remove_oldest_hashes(if batch_index > 4 { BATCH_HASHES } else { 0 });
            for (index, hash) in hashes.iter().enumerate() {
                let expected = (batch_index.saturating_sub(4)..=batch_index).contains(&(index / BATCH_HASHES));
                assert_eq!(set.contains_hash(hash), expected, "hash {index}, batch {batch_index}");
            }
        }
        assert_eq!(set.shards.len(), SHARD_COUNT);
        assert!(set.chunks.len() <= set.live.len() / CHUNK_HASHES + 2);
    }

    #[test]
    fn stores_a_repeated_hash_in_one_slot() {
        let mut set = TransactionHashSet::default();
        set.insert_hashes(&[[7; 24]; 1000]).unwrap();
        assert_eq!(set.shards[0].slots.iter().filter(|slot| slot.fingerprint != 0).count(), 1);
    }
}
