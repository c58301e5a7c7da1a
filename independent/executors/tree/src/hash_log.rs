//! A queue of hashes with a membership index. A hash's position is the number of hashes inserted before it.

use crate::hash_index::{Fingerprint, HashIndex, LiveValues, PREFETCH_DISTANCE};
use crate::parallel::join_tasks;
use crate::records::ShortHash;
use std::collections::VecDeque;

/// Small enough to reuse the memory that a grown shard of the index has freed.
const HASHES_PER_CHUNK: usize = 256;
/// Bounds the deallocation time of one removal. It is above the growth of a maximum-size block.
const MAX_FREED_CHUNKS: usize = 2048;

#[derive(Default)]
struct HashQueue {
    chunks: VecDeque<Vec<ShortHash>>,
    /// The position of the first hash of the first chunk.
    chunk_base: u64,
    start: u64,
    end: u64,
}

impl HashQueue {
    fn get_hash(&self, position: u64) -> &ShortHash {
        let offset = (position - self.chunk_base) as usize;
        &self.chunks[offset / HASHES_PER_CHUNK][offset % HASHES_PER_CHUNK]
    }

    /// Returns whether `hash` is at a position whose low 32 bits are the index value `value`.
    fn is_match(&self, value: u32, hash: &ShortHash) -> bool {
        let first_position = self.start + u64::from(value.wrapping_sub(self.start as u32));
        (first_position..self.end).step_by(1 << 32).any(|position| self.get_hash(position) == hash)
    }

    fn append_hashes(&mut self, mut hashes: &[ShortHash]) {
        while !hashes.is_empty() {
            let chunk_index = (self.end - self.chunk_base) as usize / HASHES_PER_CHUNK;
            if chunk_index == self.chunks.len() {
                self.chunks.push_back(Vec::new());
            }
            let chunk = &mut self.chunks[chunk_index];
            let vacant_count = HASHES_PER_CHUNK - chunk.len();
            let head;
            (head, hashes) = hashes.split_at(vacant_count.min(hashes.len()));
            if chunk.len() + head.len() > chunk.capacity() {
                // Spare capacity stays below 1/16 of the queue, because a window can have thousands of small queues.
                let spare_count = (self.end - self.start) as usize / 16;
                chunk.reserve_exact(head.len().max(spare_count).min(vacant_count));
            }
            chunk.extend_from_slice(head);
            self.end += head.len() as u64;
        }
    }
}

pub fn compute_fingerprints(hashes: &[ShortHash]) -> Vec<Fingerprint> {
    hashes.iter().map(Fingerprint::new).collect()
}

pub struct HashLog {
    queue: HashQueue,
    /// Keeps the entries of removed hashes until they are overwritten.
    index: HashIndex,
}

impl HashLog {
    pub fn new(index: HashIndex) -> Self {
        Self { queue: HashQueue::default(), index }
    }

    /// Returns the position of the next new hash.
    pub fn get_end(&self) -> u64 {
        self.queue.end
    }

    pub fn list_hashes(&self) -> impl Iterator<Item = &ShortHash> {
        (self.queue.start..self.queue.end).map(|position| self.queue.get_hash(position))
    }

    pub fn count_shards(&self) -> usize {
        self.index.count_shards()
    }

    /// Moves to the empty `index`.
    pub fn replace_index(&mut self, index: HashIndex) {
        self.index = index;
        let HashQueue { start, end, .. } = self.queue;
        let fingerprints: Vec<_> =
            (start..end).map(|position| Fingerprint::new(self.queue.get_hash(position))).collect();
        self.index.insert_values(&fingerprints, start as u32, LiveValues::from_positions(start..end));
    }

    #[inline(always)]
    pub fn prefetch_hash(&self, fingerprint: Fingerprint) {
        self.index.prefetch_entry(fingerprint);
    }

    #[inline(always)]
    pub fn contains_hash(&self, fingerprint: Fingerprint, hash: &ShortHash) -> bool {
        self.index.find_value(fingerprint, |value| self.queue.is_match(value, hash)).is_some()
    }

    /// Appends all of `hashes`, without looking for repeats.
    pub fn append_hashes(&mut self, hashes: &[ShortHash]) {
        let Self { queue, index } = self;
        let (first_value, live) =
            (queue.end as u32, LiveValues::from_positions(queue.start..queue.end + hashes.len() as u64));
        let index_hashes = || index.insert_values(&compute_fingerprints(hashes), first_value, live);
        join_tasks(hashes.len() / 16, index_hashes, || queue.append_hashes(hashes));
    }

    /// Appends each of `hashes` that is absent, and returns the indexes of the others.
    pub fn insert_hashes(&mut self, hashes: &[ShortHash]) -> Vec<usize> {
        let Self { queue, index } = self;
        let live = LiveValues::from_positions(queue.start..queue.end + hashes.len() as u64);
        let fingerprints = compute_fingerprints(hashes);
        // The hashes from `run_start` on are new and indexed, but are copied into the queue together.
        let (mut repeated_indexes, mut run_start) = (Vec::new(), 0);
        for (hash_index, (hash, &fingerprint)) in hashes.iter().zip(&fingerprints).enumerate() {
            if let Some(&upcoming) = fingerprints.get(hash_index + PREFETCH_DISTANCE) {
                index.prefetch_entry(upcoming);
            }
            let run = &hashes[run_start..hash_index];
            let is_match = |value: u32| {
                run.get(value.wrapping_sub(queue.end as u32) as usize) == Some(hash) || queue.is_match(value, hash)
            };
            if index.find_value(fingerprint, is_match).is_some() {
                queue.append_hashes(run);
                repeated_indexes.push(hash_index);
                run_start = hash_index + 1;
            } else {
                index.insert_value(fingerprint, (queue.end as u32).wrapping_add(run.len() as u32), live);
            }
        }
        queue.append_hashes(&hashes[run_start..]);
        repeated_indexes
    }

    /// Removes the hashes from position `end` on.
    pub fn remove_suffix(&mut self, end: u64) {
        let queue = &mut self.queue;
        for position in end..queue.end {
            if position + 16 < queue.end {
                self.index.prefetch_entry(Fingerprint::new(queue.get_hash(position + 16)));
            }
            self.index.remove_value(Fingerprint::new(queue.get_hash(position)), position as u32);
        }
        queue.end = end;
        let length = (end - queue.chunk_base) as usize;
        queue.chunks.truncate(length.div_ceil(HASHES_PER_CHUNK));
        if let Some(chunk) = queue.chunks.get_mut(length / HASHES_PER_CHUNK) {
            chunk.truncate(length % HASHES_PER_CHUNK);
        }
    }

    /// Removes the hashes before position `start`, in bounded time. Later calls free the remaining chunks.
    pub fn remove_prefix(&mut self, start: u64) {
        let queue = &mut self.queue;
        queue.start = start;
        let chunk_count = MAX_FREED_CHUNKS.min((start - queue.chunk_base) as usize / HASHES_PER_CHUNK);
        queue.chunks.drain(..chunk_count);
        queue.chunk_base += (chunk_count * HASHES_PER_CHUNK) as u64;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn membership_follows_removals_across_index_value_wraparound() {
        let first_position = (1 << 32) - 20_000;
        let queue = HashQueue {
            chunk_base: first_position,
            start: first_position,
            end: first_position,
            ..HashQueue::default()
        };
        let mut log = HashLog { queue, index: HashIndex::new(4, 0) };
        // Hashes recur after their removal, while the index may still have their old entries.
        let create_hash = |position: u64| -> ShortHash { bytemuck::cast([position % 9000; 3]) };
        for end in (first_position..).step_by(2000).take(30) {
            let hashes: Vec<_> = (end..end + 3000).chain([end]).map(create_hash).collect();
            assert_eq!(log.insert_hashes(&hashes), [3000]);
            assert_eq!(log.get_end(), end + 3000);
            assert!((end..).zip(&hashes[..3000]).all(|(position, hash)| log.queue.get_hash(position) == hash));
            let live_range = first_position.max(end - 3000)..end + 2000;
            log.remove_suffix(live_range.end);
            log.remove_prefix(live_range.start);
            for position in end - 6000..end + 3000 {
                let hash = create_hash(position);
                assert_eq!(log.contains_hash(Fingerprint::new(&hash), &hash), live_range.contains(&position));
            }
        }
    }
}
