//! A FIFO queue of hashes, addressed by sequence number.

use std::collections::VecDeque;
use std::ops::Range;

use crate::records::TransactionHash;

/// Small, because growing the last chunk copies it.
pub const CHUNK_HASHES: usize = 256;
/// Above the number of chunks that one block fills, so that the memory of removed hashes cannot accumulate.
const MAX_FREED_CHUNKS: usize = 1024;

#[derive(Default)]
pub struct HashFifo {
    /// Chunk `n` starts at the sequence number `(freed_chunk_count + n) * CHUNK_HASHES`.
    chunks: VecDeque<Vec<TransactionHash>>,
    freed_chunk_count: usize,
    /// The sequence numbers of the hashes in the queue.
    pub live: Range<usize>,
}

impl HashFifo {
    #[inline]
    pub fn get_hash(&self, sequence: usize) -> &TransactionHash {
        &self.chunks[sequence / CHUNK_HASHES - self.freed_chunk_count][sequence % CHUNK_HASHES]
    }

    pub fn append_hashes(&mut self, mut hashes: &[TransactionHash]) {
        self.free_chunks(hashes.len().div_ceil(CHUNK_HASHES));
        while !hashes.is_empty() {
            if self.live.end.is_multiple_of(CHUNK_HASHES) {
                self.chunks.push_back(Vec::new());
            }
            let chunk = &mut self.chunks[self.live.end / CHUNK_HASHES - self.freed_chunk_count];
            let free_count = CHUNK_HASHES - chunk.len();
            let (head, tail) = hashes.split_at(free_count.min(hashes.len()));
            if chunk.len() + head.len() > chunk.capacity() {
                // Unused capacity stays below 1/16 of the queue, because a window can have 65,535 small queues.
                chunk.reserve_exact((self.live.len() / 16).clamp(head.len(), free_count));
            }
            chunk.extend_from_slice(head);
            self.live.end += head.len();
            hashes = tail;
        }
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
impl HashFifo {
    /// `sequence` is a multiple of `CHUNK_HASHES`.
    pub fn with_first_sequence(sequence: usize) -> Self {
        Self { chunks: VecDeque::new(), freed_chunk_count: sequence / CHUNK_HASHES, live: sequence..sequence }
    }

    pub fn get_chunk_count(&self) -> usize {
        self.chunks.len()
    }
}
