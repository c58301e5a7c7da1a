//! Lists the keys of a bucket in ascending order (V42), at a cost proportional to the listed keys.

use anyhow::Result;

use crate::mapped::MappedArray;
use crate::order_arena::{Arena, ChunkList};
use crate::records::{IdHash, WindowKey};

/// At most this many hashes are sorted in a temporary copy.
const MAX_COPIED_HASHES: usize = 1 << 15;
const PARTITION_HASHES: usize = 64;
const MAX_PREFIX_BITS: u32 = 12;

/// A bucket as the pending block leaves it.
pub struct BucketView<'a> {
    pub second: u64,
    pub arena: &'a Arena,
    pub committed: Option<&'a ChunkList>,
    pub pending: &'a [IdHash],
}

impl BucketView<'_> {
    pub fn get_hash_count(&self) -> usize {
        self.committed.map_or(0, ChunkList::get_hash_count) + self.pending.len()
    }

    /// Returns the hash at `index` as an integer of the same order.
    #[inline]
    fn get_value(&self, index: u32) -> u128 {
        let index = index as usize;
        u128::from_be_bytes(match self.committed {
            Some(list) if index < list.get_hash_count() => *self.arena.get_hash(list.get_address(index)),
            list => self.pending[index - list.map_or(0, ChunkList::get_hash_count)],
        })
    }
}

/// The list indexes of a large bucket, partitioned by hash prefix. A partition is sorted when it is first read.
struct PartitionedBucket {
    second: u64,
    /// Whether `indexes` cover additions of a block that was not committed.
    is_provisional: bool,
    prefix_bits: u32,
    indexes: MappedArray<u32>,
    /// Partition `n` is `indexes[offsets[n]..offsets[n + 1]]`.
    offsets: Vec<usize>,
    sorted_flags: Vec<bool>,
}

fn get_partition(value: u128, prefix_bits: u32) -> usize {
    (value >> (u128::BITS - prefix_bits)) as usize
}

impl PartitionedBucket {
    fn new(bucket: &BucketView) -> Result<Self> {
        let hash_count = bucket.get_hash_count();
        let prefix_bits = (hash_count / PARTITION_HASHES).ilog2().min(MAX_PREFIX_BITS);
        let find_partition = |index| get_partition(bucket.get_value(index), prefix_bits);
        let mut offsets = vec![0; (1 << prefix_bits) + 1];
        (0..hash_count as u32).for_each(|index| offsets[find_partition(index) + 1] += 1);
        (1..offsets.len()).for_each(|partition| offsets[partition] += offsets[partition - 1]);
        let (mut indexes, mut cursors) = (MappedArray::default(), offsets.clone());
        indexes.resize(hash_count)?;
        for index in 0..hash_count as u32 {
            let cursor = &mut cursors[find_partition(index)];
            indexes[*cursor] = index;
            *cursor += 1;
        }
        let (is_provisional, sorted_flags) = (!bucket.pending.is_empty(), vec![false; 1 << prefix_bits]);
        Ok(Self { second: bucket.second, is_provisional, prefix_bits, indexes, offsets, sorted_flags })
    }

    /// Appends the values from `min_value` on to `values`, until it has at least `max_count`.
    fn append_values(&mut self, bucket: &BucketView, min_value: u128, max_count: usize, values: &mut Vec<u128>) {
        for partition in get_partition(min_value, self.prefix_bits)..self.sorted_flags.len() {
            if values.len() >= max_count {
                break;
            }
            let indexes = &mut self.indexes[self.offsets[partition]..self.offsets[partition + 1]];
            if indexes.len() <= 2 * MAX_COPIED_HASHES {
                append_sorted_values(indexes.iter().map(|index| bucket.get_value(*index)), min_value, values);
                continue;
            }
            // Senders can choose a common prefix by trial. Such a partition is sorted once, in place.
            if !std::mem::replace(&mut self.sorted_flags[partition], true) {
                indexes.sort_unstable_by_key(|index| bucket.get_value(*index));
            }
            let start = indexes.partition_point(|index| bucket.get_value(*index) < min_value);
            values.extend(indexes[start..].iter().take(max_count - values.len()).map(|index| bucket.get_value(*index)));
        }
    }
}

/// Appends those of `unsorted` that are at least `min_value` to `values`, in ascending order.
fn append_sorted_values(unsorted: impl Iterator<Item = u128>, min_value: u128, values: &mut Vec<u128>) {
    let start = values.len();
    values.extend(unsorted);
    values[start..].sort_unstable();
    let skipped_count = values[start..].partition_point(|value| *value < min_value);
    values.drain(start..start + skipped_count);
}

/// Caches the partitions of the buckets whose sealing spans several blocks.
#[derive(Default)]
pub struct KeySorter {
    buckets: Vec<PartitionedBucket>,
    values: Vec<u128>,
}

impl KeySorter {
    /// Drops the partitions of a discarded block's additions, and of the buckets below `min_second`.
    pub fn drop_stale_buckets(&mut self, min_second: u64) {
        self.buckets.retain(|bucket| !bucket.is_provisional && bucket.second >= min_second);
    }

    /// Drops the partitions of the buckets from `floor_second` on, which are open again after `discard`.
    pub fn drop_open_buckets(&mut self, floor_second: u64) {
        self.buckets.retain(|bucket| bucket.second < floor_second);
    }

    pub fn commit_buckets(&mut self, min_second: u64) {
        self.buckets.iter_mut().for_each(|bucket| bucket.is_provisional = false);
        self.drop_stale_buckets(min_second);
    }

    /// Appends the keys of `bucket` from `min_key` on to `keys`, until it has `max_key_count`.
    pub fn append_keys(
        &mut self,
        bucket: &BucketView,
        min_key: WindowKey,
        max_key_count: usize,
        keys: &mut Vec<WindowKey>,
    ) -> Result<()> {
        let min_value = if min_key.get_second() == bucket.second { u128::from_be_bytes(min_key.hash) } else { 0 };
        let (hash_count, max_count) = (bucket.get_hash_count(), max_key_count - keys.len());
        self.values.clear();
        if hash_count <= MAX_COPIED_HASHES {
            let unsorted = (0..hash_count as u32).map(|index| bucket.get_value(index));
            append_sorted_values(unsorted, min_value, &mut self.values);
        } else {
            // A committed bucket only grows, so its length identifies its contents.
            let is_current = |cached: &PartitionedBucket| {
                cached.second == bucket.second && cached.indexes.len() == hash_count && bucket.pending.is_empty()
            };
            let mut partitioned = match self.buckets.iter().position(is_current) {
                Some(index) => self.buckets.swap_remove(index),
                None => PartitionedBucket::new(bucket)?,
            };
            partitioned.append_values(bucket, min_value, max_count, &mut self.values);
            self.buckets.retain(|cached| cached.second != bucket.second);
            self.buckets.push(partitioned);
        }
        keys.extend(self.values.iter().take(max_count).map(|value| WindowKey::new(bucket.second, value.to_be_bytes())));
        Ok(())
    }
}
