//! Stores the id hashes of all buckets (V32) in small chunks, so that a 31-bit position identifies a hash and its
//! second, and no bucket is ever copied.

use crate::parallel::process_chunks;
use crate::prefetch::prefetch_line;
use crate::records::IdHash;
use bytemuck::Zeroable;
use rayon::slice::ParallelSliceMut;

const HASHES_PER_CHUNK: usize = 32;
/// A slab is small enough to reuse the memory that a grown shard of the index has freed.
const CHUNKS_PER_SLAB: usize = 16;
const HASHES_PER_SLAB: usize = CHUNKS_PER_SLAB * HASHES_PER_CHUNK;
/// Exclusive upper bound of a position.
pub const POSITION_LIMIT: u32 = 1 << 31;
/// Bounds the counters of a sort to 4 MiB.
const MAX_RADIX_BITS: u32 = 20;
const PARTITIONS_PER_TASK: usize = 4096;
const MAX_SEQUENTIAL_SORT_LENGTH: usize = 1 << 14;

#[derive(Zeroable)]
struct Slab {
    hashes: [IdHash; HASHES_PER_SLAB],
    /// By chunk.
    seconds: [u64; CHUNKS_PER_SLAB],
}

/// The positions of one bucket's hashes, in list order.
#[derive(Default)]
pub struct PositionList {
    /// The first position of each chunk.
    chunk_starts: Vec<u32>,
    hash_count: usize,
}

impl PositionList {
    pub fn count_hashes(&self) -> usize {
        self.hash_count
    }

    pub fn list_positions(&self, start_index: usize) -> impl Iterator<Item = u32> {
        (start_index..self.hash_count)
            .map(|index| self.chunk_starts[index / HASHES_PER_CHUNK] + (index % HASHES_PER_CHUNK) as u32)
    }
}

#[derive(Default)]
pub struct IdStore {
    slabs: Vec<Box<Slab>>,
    /// The first position of each unused chunk.
    free_chunks: Vec<u32>,
}

impl IdStore {
    #[inline(always)]
    pub fn get_hash(&self, position: u32) -> &IdHash {
        &self.slabs[position as usize / HASHES_PER_SLAB].hashes[position as usize % HASHES_PER_SLAB]
    }

    #[inline(always)]
    pub fn get_second(&self, position: u32) -> u64 {
        self.slabs[position as usize / HASHES_PER_SLAB].seconds[position as usize % HASHES_PER_SLAB / HASHES_PER_CHUNK]
    }

    #[inline(always)]
    pub fn prefetch_hash(&self, position: u32) {
        prefetch_line(self.get_hash(position));
    }

    fn allocate_chunk(&mut self) -> u32 {
        self.free_chunks.pop().unwrap_or_else(|| {
            let (start, end) = (self.slabs.len() * HASHES_PER_SLAB, (self.slabs.len() + 1) * HASHES_PER_SLAB);
            assert!(end <= POSITION_LIMIT as usize, "the window exceeds {POSITION_LIMIT} hashes");
            self.slabs.push(Box::new(Slab::zeroed()));
            self.free_chunks.extend((start as u32..end as u32).step_by(HASHES_PER_CHUNK).skip(1).rev());
            start as u32
        })
    }

    /// Appends `hashes` to `list`, which is the bucket of `second`.
    pub fn append_hashes(&mut self, list: &mut PositionList, second: u64, mut hashes: &[IdHash]) {
        while !hashes.is_empty() {
            let offset = list.hash_count % HASHES_PER_CHUNK;
            if offset == 0 {
                list.chunk_starts.push(self.allocate_chunk());
            }
            let position = list.chunk_starts[list.hash_count / HASHES_PER_CHUNK] as usize + offset;
            let head;
            (head, hashes) = hashes.split_at(hashes.len().min(HASHES_PER_CHUNK - offset));
            let slab = &mut self.slabs[position / HASHES_PER_SLAB];
            slab.seconds[position % HASHES_PER_SLAB / HASHES_PER_CHUNK] = second;
            slab.hashes[position % HASHES_PER_SLAB..][..head.len()].copy_from_slice(head);
            list.hash_count += head.len();
        }
    }

    pub fn truncate_list(&mut self, list: &mut PositionList, hash_count: usize) {
        self.free_chunks.extend(list.chunk_starts.drain(hash_count.div_ceil(HASHES_PER_CHUNK)..));
        list.hash_count = hash_count;
    }

    /// Returns the positions of the non-empty `list` by ascending hash: a counting sort on a prefix, then a sort of each partition.
    pub fn sort_positions(&self, list: &PositionList) -> Vec<u32> {
        let get_value = |position: &u32| u128::from_be_bytes(*self.get_hash(*position));
        let radix_bits = (list.hash_count.ilog2() + 1).min(MAX_RADIX_BITS);
        let get_partition = |position: u32| ((get_value(&position) >> 64) as u64 >> (64 - radix_bits)) as usize;
        let mut offsets = vec![0u32; 1 << radix_bits];
        list.list_positions(0).for_each(|position| offsets[get_partition(position)] += 1);
        offsets.iter_mut().fold(0, |start, offset| start + std::mem::replace(offset, start));
        let mut positions = vec![0; list.hash_count];
        for position in list.list_positions(0) {
            let offset = &mut offsets[get_partition(position)];
            positions[*offset as usize] = position;
            *offset += 1;
        }

        // Each offset is now the end of its partition.
        let (mut tasks, mut remaining, mut start) = (Vec::new(), positions.as_mut_slice(), 0);
        for ends in offsets.chunks(PARTITIONS_PER_TASK) {
            let (end, task_positions) = (ends[ends.len() - 1], std::mem::take(&mut remaining));
            let (task_positions, rest) = task_positions.split_at_mut((end - start) as usize);
            tasks.push((start, ends, task_positions));
            (remaining, start) = (rest, end);
        }
        process_chunks(&mut tasks, 1, true, |_, tasks| {
            for (task_start, ends, positions) in tasks {
                let (mut start, mut prefetched_end) = (0, 0);
                for end in ends.iter().map(|end| (end - *task_start) as usize) {
                    let prefetch_end = positions.len().min(end + 32);
                    positions[prefetched_end..prefetch_end].iter().for_each(|&position| self.prefetch_hash(position));
                    if end - start > MAX_SEQUENTIAL_SORT_LENGTH {
                        positions[start..end].par_sort_unstable_by_key(get_value);
                    } else {
                        positions[start..end].sort_unstable_by_key(get_value);
                    }
                    (start, prefetched_end) = (end, prefetch_end);
                }
            }
        });
        positions
    }
}
