//! The payment window's hashes, addressed by log offset and stored in chunks of one huge page.

use std::collections::VecDeque;
use std::ops::Range;

use anyhow::Result;

use crate::memory::{HUGE_PAGE_BYTES, Region};
use crate::parallel::Schedule;
use crate::records::PaymentHash;

pub const HASHES_PER_CHUNK: usize = HUGE_PAGE_BYTES / size_of::<PaymentHash>();

pub struct PaymentLog {
    chunks: VecDeque<Region>,
    /// The log offset of the first chunk's first hash, divided by `HASHES_PER_CHUNK`.
    first_chunk_index: usize,
}

impl PaymentLog {
    pub fn from_start_offset(offset: usize) -> Self {
        Self { chunks: VecDeque::new(), first_chunk_index: offset / HASHES_PER_CHUNK }
    }

    #[cfg(test)]
    pub fn count_chunks(&self) -> usize {
        self.chunks.len()
    }

    /// Makes every offset of `offsets` writable, by reusing the chunks before it if there are any.
    pub fn reserve_offsets(&mut self, offsets: Range<usize>, use_huge_pages: bool) -> Result<()> {
        while (self.first_chunk_index + self.chunks.len()) * HASHES_PER_CHUNK < offsets.end {
            let chunk = match self.pop_chunk_before(offsets.start) {
                Some(chunk) => chunk,
                None => Region::allocate(HUGE_PAGE_BYTES, use_huge_pages)?,
            };
            self.chunks.push_back(chunk);
        }
        Ok(())
    }

    /// Removes the first chunk if it ends at or before `offset`.
    pub fn pop_chunk_before(&mut self, offset: usize) -> Option<Region> {
        let chunk = self.chunks.pop_front_if(|_| self.first_chunk_index < offset / HASHES_PER_CHUNK)?;
        self.first_chunk_index += 1;
        Some(chunk)
    }

    /// Returns the hashes from `offset` to the end of its chunk.
    #[inline]
    fn get_suffix(&self, offset: usize) -> &[PaymentHash] {
        &self.chunks[offset / HASHES_PER_CHUNK - self.first_chunk_index].as_chunks().0[offset % HASHES_PER_CHUNK..]
    }

    #[inline]
    pub fn get_hash(&self, offset: usize) -> &PaymentHash {
        &self.get_suffix(offset)[0]
    }

    #[inline]
    pub fn set_hash(&mut self, offset: usize, hash: PaymentHash) {
        let chunk = &mut self.chunks[offset / HASHES_PER_CHUNK - self.first_chunk_index];
        chunk.as_chunks_mut().0[offset % HASHES_PER_CHUNK] = hash;
    }

    /// Appends the hashes at `offsets` to `buffer`.
    pub fn copy_hashes(&self, mut offsets: Range<usize>, buffer: &mut Vec<u8>) {
        while !offsets.is_empty() {
            let suffix = self.get_suffix(offsets.start);
            let hashes = &suffix[..suffix.len().min(offsets.len())];
            buffer.extend_from_slice(hashes.as_flattened());
            offsets.start += hashes.len();
        }
    }

    /// Writes the reserved `offsets` in parallel. `read_hashes(index, buffer)` fills `buffer` from the `index`-th hash on.
    pub fn write_hashes(
        &mut self,
        offsets: Range<usize>,
        read_hashes: impl Fn(usize, &mut [PaymentHash]) -> Result<()> + Sync,
    ) -> Result<()> {
        let chunk_indexes = offsets.start / HASHES_PER_CHUNK..offsets.end.div_ceil(HASHES_PER_CHUNK);
        let chunks = self.chunks.iter_mut().skip(chunk_indexes.start - self.first_chunk_index);
        let results =
            Schedule::from_record_count(offsets.len()).map_tasks(chunk_indexes.zip(chunks), |(index, chunk)| {
                let chunk_start = index * HASHES_PER_CHUNK;
                let (start, end) = (offsets.start.max(chunk_start), offsets.end.min(chunk_start + HASHES_PER_CHUNK));
                read_hashes(start - offsets.start, &mut chunk.as_chunks_mut().0[start - chunk_start..end - chunk_start])
            });
        results.into_iter().collect()
    }
}
