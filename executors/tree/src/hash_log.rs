//! A queue of distinct hashes with a membership index. A hash's position is the number of hashes inserted before it.

use crate::hash_index::{Fingerprint, HashIndex, VALUE_MASK};
use crate::records::ShortHash;
use std::collections::VecDeque;

/// Small enough to reuse the memory that a grown shard of the index has freed.
const HASHES_PER_CHUNK: usize = 256;
/// Bounds the deallocation time of one removal. It is above the growth of a maximum-size block.
const MAX_FREED_CHUNKS: usize = 2048;
/// Hashes whose index entries are prefetched together.
const PROBE_BATCH: usize = 32;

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

    /// Returns the first position from `start` on whose low bits equal the index value `value`.
    fn decode_position(&self, value: u64) -> u64 {
        self.start.wrapping_add(value.wrapping_sub(self.start) & VALUE_MASK)
    }

    fn is_live(&self, value: u64) -> bool {
        self.decode_position(value) < self.end
    }

    fn is_match(&self, value: u64, hash: &ShortHash) -> bool {
        self.is_live(value) && self.get_hash(self.decode_position(value)) == hash
    }

    /// `upcoming_count` bounds the hashes that the caller still appends, including `hash`.
    #[inline]
    fn push_hash(&mut self, hash: &ShortHash, upcoming_count: usize) {
        let chunk_index = (self.end - self.chunk_base) as usize / HASHES_PER_CHUNK;
        if chunk_index == self.chunks.len() {
            self.chunks.push_back(Vec::new());
        }
        let chunk = &mut self.chunks[chunk_index];
        if chunk.len() == chunk.capacity() {
            // Spare capacity stays below 1/16 of the queue, because a window can have thousands of small queues.
            let spare_count = (self.end - self.start) as usize / 16;
            chunk.reserve_exact(upcoming_count.max(spare_count).min(HASHES_PER_CHUNK - chunk.len()));
        }
        chunk.push(*hash);
        self.end += 1;
    }
}

pub struct HashLog {
    queue: HashQueue,
    /// Keeps the entries of removed hashes until their shard is rebuilt.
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

    pub fn count_shards(&self) -> usize {
        self.index.count_shards()
    }

    /// Moves to the empty `index`.
    pub fn replace_index(&mut self, index: HashIndex) {
        self.index = index;
        for position in self.queue.start..self.queue.end {
            self.index.find_or_insert_value(
                Fingerprint::new(self.queue.get_hash(position)),
                position,
                |_| false,
                |_| true,
            );
        }
    }

    pub fn contains_hash(&self, hash: &ShortHash) -> bool {
        self.index.find_value(Fingerprint::new(hash), |value| self.queue.is_match(value, hash)).is_some()
    }

    /// Appends each of `hashes` that is absent, and calls `visit(index, position, is_new)` for all of them.
    pub fn insert_hashes(&mut self, hashes: &[ShortHash], mut visit: impl FnMut(usize, u64, bool)) {
        let Self { queue, index } = self;
        index.reserve_entries(hashes.len(), |value| queue.is_live(value));
        let mut fingerprints = [Fingerprint::default(); PROBE_BATCH];
        for (batch_start, batch) in (0..).step_by(PROBE_BATCH).zip(hashes.chunks(PROBE_BATCH)) {
            for (fingerprint, hash) in fingerprints.iter_mut().zip(batch) {
                *fingerprint = Fingerprint::new(hash);
                index.prefetch_entry(*fingerprint);
            }
            for ((hash_index, hash), &fingerprint) in (batch_start..).zip(batch).zip(&fingerprints) {
                let is_match = |value| queue.is_match(value, hash);
                match index.find_or_insert_value(fingerprint, queue.end, is_match, |value| queue.is_live(value)) {
                    Some(value) => visit(hash_index, queue.decode_position(value), false),
                    None => {
                        visit(hash_index, queue.end, true);
                        queue.push_hash(hash, hashes.len() - hash_index);
                    }
                }
            }
        }
    }

    /// Removes the hashes from position `end` on.
    pub fn remove_suffix(&mut self, end: u64) {
        let queue = &mut self.queue;
        for position in end..queue.end {
            if position + 16 < queue.end {
                self.index.prefetch_entry(Fingerprint::new(queue.get_hash(position + 16)));
            }
            self.index.remove_value(Fingerprint::new(queue.get_hash(position)), position);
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
        let first_position = VALUE_MASK - 20_000;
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
            log.insert_hashes(&hashes, |index, position, is_new| {
                assert_eq!((position, is_new), (end + index as u64 % 3000, index < 3000));
            });
            let live_range = first_position.max(end - 3000)..end + 2000;
            log.remove_suffix(live_range.end);
            log.remove_prefix(live_range.start);
            for position in end - 6000..end + 3000 {
                assert_eq!(log.contains_hash(&create_hash(position)), live_range.contains(&position));
            }
        }
    }
}
