//! A FIFO queue of hashes with a sharded open-addressing index. Shards are rebuilt one at a time, and a rebuild also
//! drops the slots of removed hashes, so no insertion or removal does work proportional to the whole set.

use std::ops::Range;
use std::sync::LazyLock;

use anyhow::{Result, ensure};

use crate::hash_fifo::HashFifo;
use crate::hash_shard::{Line, Shard, Slot, get_fingerprint};
use crate::mapped::{BURST_LENGTH, prefetch_burst};
use crate::records::TransactionHash;
use crate::workers::Workers;

/// Slots store 32 bits of a sequence number.
const MAX_HASH_COUNT: usize = u32::MAX as usize;
/// The index has one shard until it is rebuilt for at least this many hashes, and then `SHARD_COUNT`.
const MIN_SHARDED_HASHES: usize = 1 << 17;
pub const SHARD_COUNT: usize = 1024;
/// Many hashes are indexed in rounds. Tasks first sort them by partition, and then insert one partition each.
const ROUND_HASHES: usize = 1 << 19;
pub const SORT_TASK_HASHES: usize = 1 << 13;
const PARTITION_COUNT: usize = 64;
pub const PARTITION_SHARDS: usize = SHARD_COUNT / PARTITION_COUNT;
/// Indexing a hash takes about this fraction of the time that `Workers` assumes for a record.
pub const HASHES_PER_RECORD: usize = 8;

/// Randomly keyed per process, because senders choose hashes by trial.
pub static RANDOM_STATE: LazyLock<ahash::RandomState> = LazyLock::new(ahash::RandomState::new);

#[inline]
pub fn compute_keyed_hash(hash: &TransactionHash) -> u64 {
    let words: [u64; 3] = bytemuck::cast(*hash);
    RANDOM_STATE.hash_one((words[0], words[1], words[2]))
}

#[derive(Clone, Copy, Default)]
pub struct Insertion {
    pub shard_index: u32,
    pub slot: Slot,
}

impl Insertion {
    fn get_partition(&self) -> usize {
        self.shard_index as usize / PARTITION_SHARDS
    }
}

/// Insertions in a stable order by partition.
#[derive(Clone, Default)]
pub struct SortedInsertions {
    insertions: Vec<Insertion>,
    /// Partition `n` is `insertions[offsets[n]..offsets[n + 1]]`.
    offsets: Vec<usize>,
}

impl SortedInsertions {
    pub fn concatenate_partition(lists: &[Self], partition: usize) -> Vec<Insertion> {
        let parts = lists.iter().map(|list| &list.insertions[list.offsets[partition]..list.offsets[partition + 1]]);
        Vec::from_iter(parts).concat()
    }

    pub fn new(unsorted: &[Insertion]) -> Self {
        let mut offsets = vec![0; PARTITION_COUNT + 1];
        unsorted.iter().for_each(|insertion| offsets[insertion.get_partition() + 1] += 1);
        (1..offsets.len()).for_each(|index| offsets[index] += offsets[index - 1]);
        let (mut insertions, mut cursors) = (vec![Insertion::default(); unsorted.len()], offsets.clone());
        for insertion in unsorted {
            let cursor = &mut cursors[insertion.get_partition()];
            insertions[*cursor] = *insertion;
            *cursor += 1;
        }
        Self { insertions, offsets }
    }
}

#[derive(Default)]
pub struct TransactionHashSet {
    queue: HashFifo,
    /// The number of hashes at the end of `queue` that `shards` lack.
    unindexed_count: usize,
    /// Empty, or a power of two in length.
    shards: Vec<Shard>,
}

impl TransactionHashSet {
    pub fn get_queue(&self) -> &HashFifo {
        &self.queue
    }

    #[inline]
    fn get_shard_index(&self, keyed_hash: u64) -> usize {
        keyed_hash as usize & self.shards.len().saturating_sub(1)
    }

    /// Returns the cache lines to prefetch before `contains_hash`.
    #[inline]
    pub fn get_probed_lines(&self, keyed_hash: u64) -> Option<[&Line; 2]> {
        let groups = self.shards.get(self.get_shard_index(keyed_hash))?.get_probed_groups(get_fingerprint(keyed_hash));
        Some(groups.map(|group| &group.fingerprints))
    }

    /// `keyed_hash` is `compute_keyed_hash(hash)`.
    #[inline]
    pub fn contains_hash(&self, hash: &TransactionHash, keyed_hash: u64) -> bool {
        debug_assert_eq!(self.unindexed_count, 0);
        let shard = self.shards.get(self.get_shard_index(keyed_hash));
        shard.is_some_and(|shard| shard.find_hash(&self.queue, get_fingerprint(keyed_hash), || hash).is_ok())
    }

    pub fn insert_hashes(&mut self, workers: &Workers, hashes: &[TransactionHash]) -> Result<()> {
        self.append_hashes(hashes)?;
        self.update_index(workers);
        Ok(())
    }

    /// `update_index` must follow before the next lookup or removal.
    pub fn append_hashes(&mut self, hashes: &[TransactionHash]) -> Result<()> {
        let hash_count = self.queue.live.len() + hashes.len();
        ensure!(hash_count <= MAX_HASH_COUNT, "hash_count {hash_count} exceeds the limit {MAX_HASH_COUNT}");
        self.queue.append_hashes(hashes);
        self.unindexed_count += hashes.len();
        Ok(())
    }

    pub fn update_index(&mut self, workers: &Workers) {
        let (live, mut new_count) = (self.queue.live.clone(), std::mem::take(&mut self.unindexed_count));
        match &mut self.shards[..] {
            [shard] if shard.remaining_inserts >= new_count => {}
            [shard] if live.len() < MIN_SHARDED_HASHES => {
                shard.rebuild_slots(&live, new_count, ahash::RandomState::new().hash_one(0))
            }
            [] | [_] => (self.shards, new_count) = (allocate_shards(workers, live.len()), live.len()),
            _ => {}
        }
        for start in (live.end - new_count..live.end).step_by(ROUND_HASHES) {
            self.index_hashes(workers, start..live.end.min(start + ROUND_HASHES));
        }
    }

    fn list_insertions(&self, sequences: Range<usize>) -> Vec<Insertion> {
        let create_insertion = |sequence| {
            let keyed_hash = compute_keyed_hash(self.queue.get_hash(sequence));
            let slot = Slot { fingerprint: get_fingerprint(keyed_hash), sequence: sequence as u32 };
            Insertion { shard_index: self.get_shard_index(keyed_hash) as u32, slot }
        };
        sequences.map(create_insertion).collect()
    }

    /// Each shard receives its hashes in order, so the slot of a repeated hash refers to its last occurrence.
    fn index_hashes(&mut self, workers: &Workers, sequences: Range<usize>) {
        if self.shards.len() == 1 || sequences.len() < SORT_TASK_HASHES {
            let insertions = self.list_insertions(sequences);
            return insert_slots(&mut self.shards, 0, &self.queue, &insertions);
        }
        let record_count = sequences.len() / HASHES_PER_RECORD;
        let mut lists = vec![SortedInsertions::default(); sequences.len().div_ceil(SORT_TASK_HASHES)];
        workers.run_tasks(
            record_count,
            sequences.clone().step_by(SORT_TASK_HASHES).zip(&mut lists),
            |(start, list)| {
                *list =
                    SortedInsertions::new(&self.list_insertions(start..sequences.end.min(start + SORT_TASK_HASHES)));
            },
        );
        workers.run_tasks(record_count, self.shards.chunks_mut(PARTITION_SHARDS).enumerate(), |(partition, shards)| {
            let insertions = SortedInsertions::concatenate_partition(&lists, partition);
            insert_slots(shards, partition * PARTITION_SHARDS, &self.queue, &insertions);
        });
    }

    pub fn remove_oldest_hashes(&mut self, hash_count: usize) {
        self.queue.remove_oldest_hashes(hash_count);
    }
}

fn allocate_shards(workers: &Workers, hash_count: usize) -> Vec<Shard> {
    let shard_count = if hash_count < MIN_SHARDED_HASHES { 1 } else { SHARD_COUNT };
    let random_state = ahash::RandomState::new();
    let mut shards: Vec<_> = (0..shard_count).map(|_| Shard::default()).collect();
    workers.run_tasks(hash_count / HASHES_PER_RECORD, shards.iter_mut().enumerate(), |(index, shard)| {
        *shard = Shard::new(hash_count / shard_count, random_state.hash_one(index));
    });
    shards
}

/// `shards` start at the shard index `first_index`.
fn insert_slots(shards: &mut [Shard], first_index: usize, queue: &HashFifo, insertions: &[Insertion]) {
    for burst in insertions.chunks(BURST_LENGTH) {
        let mut lines = [[&[0; _]; 2]; BURST_LENGTH];
        for (lines, Insertion { shard_index, slot }) in lines.iter_mut().zip(burst) {
            let [group, _] = shards[*shard_index as usize - first_index].get_probed_groups(slot.fingerprint);
            *lines = [&group.fingerprints, &group.sequences];
        }
        prefetch_burst(lines[..burst.len()].as_flattened());
        for &Insertion { shard_index, slot } in burst {
            shards[shard_index as usize - first_index].insert_slot(queue, slot);
        }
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
            set.insert_hashes(&Workers::new(1), batch).unwrap();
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
        set.insert_hashes(&Workers::new(1), &[[7; 24]; 1000]).unwrap();
        assert_eq!(set.shards[0].count_used_slots(), 1);
    }
}
