//! The ascending order of one bucket's hashes (V42), as a permutation of 4 bytes per hash.
//!
//! Creation only partitions the list indexes by the hashes' leading bits. A partition is sorted when a block seals it.

use rayon::prelude::*;

use crate::parallel::Schedule;
use crate::records::IdHash;

const TARGET_PARTITION_LENGTH: usize = 16;
const MAX_PREFIX_BITS: u32 = 16;
/// A longer partition, which takes hashes chosen by trial, is sorted in place without a buffer of sort keys.
const MAX_BUFFERED_PARTITION_LENGTH: usize = 1 << 18;
const MIN_HASHES_PER_SCATTER_TASK: usize = 1 << 20;
const HASHES_PER_TASK: usize = 4096;

pub struct SealOrder {
    list_indexes: Vec<u32>,
    prefix_bits: u32,
    /// Where each partition starts in `list_indexes`, and then its length.
    offsets: Vec<u32>,
    is_sorted: Vec<bool>,
}

#[inline]
fn get_partition(hash: &IdHash, prefix_bits: u32) -> usize {
    usize::from(u16::from_be_bytes([hash[0], hash[1]])) >> (MAX_PREFIX_BITS - prefix_bits)
}

impl SealOrder {
    pub fn from_hashes<'a>(hash_count: usize, hashes: impl Iterator<Item = &'a IdHash> + Clone + Sync) -> Self {
        let prefix_bits = (hash_count / TARGET_PARTITION_LENGTH).max(1).ilog2().min(MAX_PREFIX_BITS);
        let mut offsets = vec![0_u32; (1 << prefix_bits) + 1];
        hashes.clone().for_each(|hash| offsets[get_partition(hash, prefix_bits)] += 1);
        (1..offsets.len()).for_each(|partition| offsets[partition] += offsets[partition - 1]);
        let mut list_indexes = vec![0; hash_count];
        // Each task scans all hashes and fills its own partitions, because the scattered writes dominate the cost.
        let task_count = (hash_count / MIN_HASHES_PER_SCATTER_TASK).clamp(1, rayon::current_num_threads());
        let partitions_per_task = (1_usize << prefix_bits).div_ceil(task_count);
        let (mut remaining_indexes, mut start) = (list_indexes.as_mut_slice(), 0);
        let tasks =
            offsets[..1 << prefix_bits].chunks_mut(partitions_per_task).enumerate().map(|(task_index, ends)| {
                let task_start = std::mem::replace(&mut start, ends[ends.len() - 1]);
                let indexes = remaining_indexes.split_off_mut(..(start - task_start) as usize);
                (task_index * partitions_per_task, ends, task_start, indexes.expect("the offsets cover the indexes"))
            });
        let schedule = if task_count > 1 { Schedule::Parallel } else { Schedule::Serial };
        schedule.map_tasks(tasks, |(first_partition, ends, task_start, indexes)| {
            hashes.clone().enumerate().for_each(|(list_index, hash)| {
                if let Some(offset) = ends.get_mut(get_partition(hash, prefix_bits).wrapping_sub(first_partition)) {
                    *offset -= 1;
                    indexes[(*offset - task_start) as usize] = list_index as u32;
                }
            });
        });
        Self { list_indexes, prefix_bits, offsets, is_sorted: vec![false; 1 << prefix_bits] }
    }

    /// Frees memory for all but `hash_count` hashes, after which the order is unusable.
    pub fn release_memory(&mut self, hash_count: usize) {
        self.list_indexes.truncate(hash_count);
        self.list_indexes.shrink_to_fit();
    }

    /// Returns the list indexes of the lowest `max_count` hashes that are at least `min_hash`, by ascending hash.
    pub fn list_ascending_indexes<'a>(
        &mut self,
        min_hash: &IdHash,
        max_count: usize,
        get_hash: impl Fn(u32) -> &'a IdHash + Sync,
    ) -> &[u32] {
        let Self { list_indexes, prefix_bits, offsets, is_sorted } = self;
        let first_partition = get_partition(min_hash, *prefix_bits);
        let min_end = offsets[first_partition + 1] as usize + max_count;
        let end_partition = offsets.partition_point(|&offset| (offset as usize) < min_end).min(is_sorted.len());
        let indexes = &mut list_indexes[offsets[first_partition] as usize..offsets[end_partition] as usize];
        let (mut unsorted_partitions, mut remaining_indexes) = (Vec::new(), &mut *indexes);
        for partition in first_partition..end_partition {
            let length = (offsets[partition + 1] - offsets[partition]) as usize;
            let partition_indexes = remaining_indexes.split_off_mut(..length).expect("the offsets cover the indexes");
            if !std::mem::replace(&mut is_sorted[partition], true) {
                unsorted_partitions.push(partition_indexes);
            }
        }
        let unsorted_count: usize = unsorted_partitions.iter().map(|indexes| indexes.len()).sum();
        let partitions_per_task = unsorted_partitions.len() / (unsorted_count / HASHES_PER_TASK + 1) + 1;
        let schedule = Schedule::from_record_count(unsorted_count);
        schedule.map_tasks(unsorted_partitions.chunks_mut(partitions_per_task), |partitions| {
            let mut buffer = Vec::new();
            partitions.iter_mut().for_each(|indexes| sort_indexes(indexes, &mut buffer, &get_hash));
        });
        let start = indexes.partition_point(|&index| get_hash(index) < min_hash);
        &indexes[start..indexes.len().min(start + max_count)]
    }
}

/// Sorts by each hash's first 96 bits, packed with its index, and compares whole hashes only to break ties.
fn sort_indexes<'a>(indexes: &mut [u32], buffer: &mut Vec<u128>, get_hash: &(impl Fn(u32) -> &'a IdHash + Sync)) {
    let get_value = |index: u32| u128::from_be_bytes(*get_hash(index));
    if indexes.len() > MAX_BUFFERED_PARTITION_LENGTH {
        return indexes.par_sort_unstable_by_key(|&index| get_value(index));
    }
    buffer.clear();
    buffer.extend(indexes.iter().map(|&index| get_value(index) >> 32 << 32 | u128::from(index)));
    buffer.sort_unstable();
    for ties in buffer.chunk_by_mut(|left, right| left >> 32 == right >> 32) {
        ties.sort_unstable_by_key(|&sort_key| get_value(sort_key as u32));
    }
    indexes.iter_mut().zip(buffer).for_each(|(index, sort_key)| *index = *sort_key as u32);
}
