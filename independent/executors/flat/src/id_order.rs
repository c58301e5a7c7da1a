//! The ascending order of a bucket's hashes (V42), in 4 bytes per hash.

use zerocopy::little_endian::U32;

use crate::array::{Array, PREFETCH_DISTANCE};
use crate::id_pages::{PageList, Pages};
use crate::parallel::map_chunks;

/// The expected size of a partition, unless that needs more than `MAX_PREFIX_BITS`.
const HASHES_PER_PARTITION: usize = 512;
const MAX_PREFIX_BITS: u32 = 14;
const PARTITIONS_PER_TASK: usize = 8;
/// Senders can choose prefixes by trial. A larger partition is sorted in place, which bounds the temporary memory.
const MAX_COPIED_HASHES: usize = 1 << 18;

#[inline]
fn get_sort_key(pages: &Pages, position: u32) -> u128 {
    u128::from_be_bytes(*pages.get_hash(position))
}

/// Returns the positions of `list` by ascending hash: a counting sort by prefix, then a sort of each partition.
pub fn sort_positions(pages: &Pages, list: &PageList) -> Array<U32> {
    let hash_count = list.get_count();
    let prefix_bits = (hash_count / HASHES_PER_PARTITION).next_power_of_two().ilog2().min(MAX_PREFIX_BITS);
    let get_prefix = |position| (get_sort_key(pages, position) >> 96) as usize >> (32 - prefix_bits);
    let mut counts = vec![0; 1 << prefix_bits];
    list.get_positions(0..hash_count).for_each(|position| counts[get_prefix(position)] += 1);

    let mut order = Array::<U32>::new_zeroed(hash_count);
    let mut remainder = &mut order[..];
    let split_partition = |&count: &usize| remainder.split_off_mut(..count).expect("counts sum to hash_count");
    let mut partitions: Vec<_> = counts.iter().map(split_partition).collect();
    list.get_positions(0..hash_count).for_each(|position| {
        let prefix = get_prefix(position);
        counts[prefix] -= 1;
        partitions[prefix][counts[prefix]] = position.into();
    });
    map_chunks(&mut partitions, PARTITIONS_PER_TASK, |_, partitions| {
        partitions.iter_mut().for_each(|partition| sort_partition(pages, partition, prefix_bits));
    });
    order
}

/// The hashes of `positions` share their first `prefix_bits` bits.
fn sort_partition(pages: &Pages, positions: &mut [U32], prefix_bits: u32) {
    if positions.len() > MAX_COPIED_HASHES {
        return positions.sort_unstable_by_key(|position| get_sort_key(pages, position.get()));
    }
    // A word holds the next 32 bits of a hash, then its position. Words sort faster than whole hashes.
    let create_word = |(index, position): (usize, &U32)| {
        if let Some(next) = positions.get(index + PREFETCH_DISTANCE) {
            pages.prefetch_hash(next.get());
        }
        ((get_sort_key(pages, position.get()) << prefix_bits >> 96) as u64) << 32 | u64::from(position.get())
    };
    let mut words: Vec<_> = positions.iter().enumerate().map(create_word).collect();
    words.sort_unstable();
    for ties in words.chunk_by_mut(|left, right| left >> 32 == right >> 32).filter(|ties| ties.len() > 1) {
        ties.sort_unstable_by_key(|&word| get_sort_key(pages, word as u32));
    }
    positions.iter_mut().zip(words).for_each(|(position, word)| position.set(word as u32));
}
