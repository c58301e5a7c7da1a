//! The id hashes of all buckets of version 4 (V32), in chunks of one memory map. A hash has a 32-bit address.

use anyhow::{Result, ensure};

use crate::mapped::MappedArray;
use crate::records::IdHash;

/// Small, because each of over 65,536 buckets has a partly filled chunk.
const CHUNK_HASHES: usize = 32;
const MAX_CHUNK_COUNT: usize = (1 << 32) / CHUNK_HASHES;

/// The hashes of one bucket, in list order.
#[derive(Default)]
pub struct ChunkList {
    chunk_indexes: Vec<u32>,
    hash_count: usize,
}

impl ChunkList {
    pub fn get_hash_count(&self) -> usize {
        self.hash_count
    }

    #[inline]
    pub fn get_address(&self, index: usize) -> u32 {
        self.chunk_indexes[index / CHUNK_HASHES] * CHUNK_HASHES as u32 + (index % CHUNK_HASHES) as u32
    }
}

#[derive(Default)]
pub struct Arena {
    chunks: MappedArray<[IdHash; CHUNK_HASHES]>,
    /// The second of each chunk's bucket.
    seconds: MappedArray<u64>,
    free_chunk_indexes: Vec<u32>,
}

impl Arena {
    #[inline]
    pub fn get_hash(&self, address: u32) -> &IdHash {
        &self.chunks.as_flattened()[address as usize]
    }

    #[inline]
    pub fn get_second(&self, address: u32) -> u64 {
        self.seconds[address as usize / CHUNK_HASHES]
    }

    fn allocate_chunk(&mut self) -> Result<u32> {
        if let Some(chunk_index) = self.free_chunk_indexes.pop() {
            return Ok(chunk_index);
        }
        let chunk_count = self.chunks.len();
        ensure!(chunk_count < MAX_CHUNK_COUNT, "the window exceeds {MAX_CHUNK_COUNT} chunks of {CHUNK_HASHES} hashes");
        self.chunks.resize(chunk_count + 1)?;
        self.seconds.resize(chunk_count + 1)?;
        Ok(chunk_count as u32)
    }

    /// Appends `hashes` to `list`, the bucket of `second`, and their addresses to `addresses`.
    pub fn append_hashes(
        &mut self,
        list: &mut ChunkList,
        second: u64,
        mut hashes: &[IdHash],
        addresses: &mut Vec<u32>,
    ) -> Result<()> {
        while !hashes.is_empty() {
            let offset = list.hash_count % CHUNK_HASHES;
            if offset == 0 {
                let chunk_index = self.allocate_chunk()?;
                self.seconds[chunk_index as usize] = second;
                list.chunk_indexes.push(chunk_index);
            }
            let (head, tail) = hashes.split_at(hashes.len().min(CHUNK_HASHES - offset));
            let address = list.get_address(list.hash_count);
            self.chunks.as_flattened_mut()[address as usize..][..head.len()].copy_from_slice(head);
            addresses.extend((0..head.len() as u32).map(|index| address + index));
            list.hash_count += head.len();
            hashes = tail;
        }
        Ok(())
    }

    /// Removes the hashes of `list` from `hash_count` on, and appends their addresses to `addresses`. They stay readable
    /// until the next `append_hashes`.
    pub fn truncate_list(&mut self, list: &mut ChunkList, hash_count: usize, addresses: &mut Vec<u32>) {
        addresses.extend((hash_count..list.hash_count).map(|index| list.get_address(index)));
        self.free_chunk_indexes.extend(list.chunk_indexes.drain(hash_count.div_ceil(CHUNK_HASHES)..).rev());
        list.hash_count = hash_count;
    }
}
