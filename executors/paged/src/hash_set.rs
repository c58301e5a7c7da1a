//! A FIFO queue of hashes with a sharded open-addressing index. Shards are rebuilt one at a time, and a rebuild also
//! drops the slots of removed hashes, so no insertion or removal does work proportional to the whole set.

use std::ops::Range;
use std::sync::LazyLock;

use anyhow::{Result, ensure};
use bytemuck::{Pod, Zeroable};

use crate::hash_fifo::HashFifo;
use crate::mapped::{BURST_LENGTH, prefetch_burst};
use crate::records::TransactionHash;
use crate::workers::Workers;

/// Slots store 32 bits of a sequence number.
const MAX_HASH_COUNT: usize = u32::MAX as usize;
/// The index has one shard until it is rebuilt for at least this many hashes, and then `SHARD_COUNT`.
const MIN_SHARDED_HASHES: usize = 1 << 17;
const SHARD_COUNT: usize = 1024;
const MAX_LOAD_PERCENT: usize = 80;
/// A new shard's load factor is random in this range, so that shards of equal size are rebuilt in different blocks.
const INITIAL_LOAD_PER_MILLE: Range<usize> = 520..680;
/// Threads index new hashes in this many groups of adjacent shards.
const SHARD_GROUP_COUNT: usize = 16;
/// Indexing a hash takes about this fraction of the time that `Workers` assumes for a record.
const HASHES_PER_RECORD: usize = 8;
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
pub struct Slot {
    /// 0 in an empty slot.
    fingerprint: u32,
    /// The low 32 bits of the hash's sequence number.
    sequence: u32,
}

impl Slot {
    fn new(keyed_hash: u64, sequence: usize) -> Self {
        Self { fingerprint: get_fingerprint(keyed_hash), sequence: sequence as u32 }
    }

    fn widen_sequence(self, live: &Range<usize>) -> usize {
        live.start + self.sequence.wrapping_sub(live.start as u32) as usize
    }

    /// Returns the sequence number in `live` with this slot's low bits. A stale slot can alias a live hash after 2^32
    /// insertions, which is harmless because a lookup compares the whole hash.
    fn find_sequence(self, live: &Range<usize>) -> Option<usize> {
        let sequence = self.widen_sequence(live);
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

    /// Returns a slot in each of the two cache lines that most probe sequences for `fingerprint` stay within.
    #[inline]
    fn get_probed_slots(&self, fingerprint: u32) -> [&Slot; 2] {
        let index = self.get_home_index(fingerprint);
        [&self.slots[index], &self.slots[(index + SLOTS_PER_CACHE_LINE - 1).min(self.slots.len() - 1)]]
    }

    /// Returns the index of the slot of `hash`, or of the empty slot that ends its probe sequence.
    #[inline]
    fn find_hash<'a>(&self, queue: &HashFifo, fingerprint: u32, get_hash: impl Fn() -> &'a TransactionHash) -> usize {
        self.find_slot(fingerprint, |slot| {
            slot.find_sequence(&queue.live).is_some_and(|sequence| queue.get_hash(sequence) == get_hash())
        })
    }

    /// `new_slot` refers to a live hash of `queue`.
    #[inline]
    fn insert_slot(&mut self, queue: &HashFifo, new_slot: Slot) {
        if self.remaining_inserts == 0 {
            self.rebuild_slots(&queue.live, 0, u64::from(new_slot.fingerprint >> 1));
        }
        // A repeated hash (E17, E18) reuses its slot, which keeps probe sequences short.
        let index =
            self.find_hash(queue, new_slot.fingerprint, || queue.get_hash(new_slot.widen_sequence(&queue.live)));
        self.slots[index] = new_slot;
        self.remaining_inserts -= 1;
    }

    /// Resizes the shard for its live slots and `extra_count` more.
    #[cold]
    fn rebuild_slots(&mut self, live: &Range<usize>, extra_count: usize, random_value: u64) {
        let mut slots = std::mem::take(&mut self.slots);
        let mut live_count = 0;
        // Branchless compaction: whether a slot is live is unpredictable.
        for index in 0..slots.len() {
            let slot = slots[index];
            slots[live_count] = slot;
            live_count += usize::from((slot.fingerprint != 0) & slot.find_sequence(live).is_some());
        }
        *self = Self::new(live_count + extra_count, random_value);
        self.remaining_inserts -= live_count;
        for &slot in &slots[..live_count] {
            self.slots[self.find_slot(slot.fingerprint, |_| false)] = slot;
        }
    }
}

#[derive(Default)]
pub struct TransactionHashSet {
    queue: HashFifo,
    /// Empty, or a power of two in length.
    shards: Vec<Shard>,
}

impl TransactionHashSet {
    pub fn with_capacity(hash_count: usize) -> Self {
        Self { queue: HashFifo::default(), shards: allocate_shards(hash_count) }
    }

    #[inline]
    fn find_shard(&self, keyed_hash: u64) -> Option<&Shard> {
        self.shards.get(keyed_hash as usize & self.shards.len().saturating_sub(1))
    }

    /// Returns the slots to prefetch before `contains_hash`.
    #[inline]
    pub fn get_probed_slots(&self, keyed_hash: u64) -> Option<[&Slot; 2]> {
        Some(self.find_shard(keyed_hash)?.get_probed_slots(get_fingerprint(keyed_hash)))
    }

    /// `keyed_hash` is `compute_keyed_hash(hash)`.
    #[inline]
    pub fn contains_hash(&self, hash: &TransactionHash, keyed_hash: u64) -> bool {
        self.find_shard(keyed_hash).is_some_and(|shard| {
            shard.slots[shard.find_hash(&self.queue, get_fingerprint(keyed_hash), || hash)].fingerprint != 0
        })
    }

    /// Appends the concatenation of `parts`.
    pub fn insert_hashes(&mut self, workers: &Workers, parts: &[&[TransactionHash]]) -> Result<()> {
        let new_count: usize = parts.iter().map(|part| part.len()).sum();
        let hash_count = self.queue.live.len() + new_count;
        ensure!(hash_count <= MAX_HASH_COUNT, "hash_count {hash_count} exceeds the limit {MAX_HASH_COUNT}");
        let mut first_unindexed = self.queue.live.end;
        match &mut self.shards[..] {
            [] => self.shards = allocate_shards(hash_count),
            [shard] if shard.remaining_inserts < new_count => {
                if hash_count < MIN_SHARDED_HASHES {
                    shard.rebuild_slots(&self.queue.live, new_count, ahash::RandomState::new().hash_one(0));
                } else {
                    (self.shards, first_unindexed) = (allocate_shards(hash_count), self.queue.live.start);
                }
            }
            _ => {}
        }
        parts.iter().for_each(|part| self.queue.append_hashes(part));
        self.index_hashes(workers, first_unindexed);
        Ok(())
    }

    /// Indexes the hashes from `first_sequence` on, in order within each shard.
    fn index_hashes(&mut self, workers: &Workers, first_sequence: usize) {
        const GROUP_SHARDS: usize = SHARD_COUNT / SHARD_GROUP_COUNT;
        let queue = &self.queue;
        let sequences = first_sequence..queue.live.end;
        let hash_count = sequences.len();
        let keyed_hashes = sequences.map(|sequence| (compute_keyed_hash(queue.get_hash(sequence)), sequence));
        if let [_] = &self.shards[..] {
            let slots: Vec<_> =
                keyed_hashes.map(|(keyed_hash, sequence)| (0, Slot::new(keyed_hash, sequence))).collect();
            return insert_slots(&mut self.shards, queue, &slots);
        }
        let mut groups: [_; SHARD_GROUP_COUNT] =
            std::array::from_fn(|_| Vec::with_capacity(hash_count * 9 / 8 / SHARD_GROUP_COUNT + 16));
        for (keyed_hash, sequence) in keyed_hashes {
            let shard_index = keyed_hash as usize % SHARD_COUNT;
            groups[shard_index / GROUP_SHARDS]
                .push(((shard_index % GROUP_SHARDS) as u32, Slot::new(keyed_hash, sequence)));
        }
        let tasks = self.shards.chunks_mut(GROUP_SHARDS).zip(&groups);
        workers.run_tasks(hash_count / HASHES_PER_RECORD, tasks, |(shards, slots)| insert_slots(shards, queue, slots));
    }

    pub fn remove_oldest_hashes(&mut self, hash_count: usize) {
        self.queue.remove_oldest_hashes(hash_count);
    }
}

fn allocate_shards(hash_count: usize) -> Vec<Shard> {
    let shard_count = if hash_count < MIN_SHARDED_HASHES { 1 } else { SHARD_COUNT };
    let random_state = ahash::RandomState::new();
    (0..shard_count).map(|index| Shard::new(hash_count / shard_count, random_state.hash_one(index))).collect()
}

/// Each element of `slots` has an index into `shards`.
fn insert_slots(shards: &mut [Shard], queue: &HashFifo, slots: &[(u32, Slot)]) {
    for burst in slots.chunks(BURST_LENGTH) {
        let mut probed_slots = [[&burst[0].1; 2]; BURST_LENGTH];
        for (probed, &(shard_index, slot)) in probed_slots.iter_mut().zip(burst) {
            *probed = shards[shard_index as usize].get_probed_slots(slot.fingerprint);
        }
        prefetch_burst(probed_slots[..burst.len()].as_flattened());
        burst.iter().for_each(|&(shard_index, slot)| shards[shard_index as usize].insert_slot(queue, slot));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hash_fifo::CHUNK_HASHES;

    #[test]
    fn finds_exactly_the_live_hashes_across_sharding_removal_and_sequence_wraparound() {
        const BATCH_HASHES: usize = 50_000;
        let hashes: Vec<TransactionHash> = (0..600_000u64).map(|value| bytemuck::cast([value, 1, 2])).collect();
        let start = (1 << 32) - 300 * CHUNK_HASHES;
        let mut set = TransactionHashSet { queue: HashFifo::with_first_sequence(start), ..Default::default() };
        for (batch_index, batch) in hashes.chunks(BATCH_HASHES).enumerate() {
            set.insert_hashes(&Workers::new(1), &[batch]).unwrap();
            set.remove_oldest_hashes(if batch_index > 4 { BATCH_HASHES } else { 0 });
            for (index, hash) in hashes.iter().enumerate() {
                let expected = (batch_index.saturating_sub(4)..=batch_index).contains(&(index / BATCH_HASHES));
                assert_eq!(
                    set.contains_hash(hash, compute_keyed_hash(hash)),
                    expected,
                    "hash {index}, batch {batch_index}"
                );
            }
        }
        assert_eq!(set.shards.len(), SHARD_COUNT);
        assert!(set.queue.get_chunk_count() <= set.queue.live.len() / CHUNK_HASHES + 2);
    }

    #[test]
    fn stores_a_repeated_hash_in_one_slot() {
        let mut set = TransactionHashSet::default();
        set.insert_hashes(&Workers::new(1), &[&[[7; 24]; 1000]]).unwrap();
        assert_eq!(set.shards[0].slots.iter().filter(|slot| slot.fingerprint != 0).count(), 1);
    }
}
