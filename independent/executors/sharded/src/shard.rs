//! One range of record ids with its Merkle subtree. One thread works on a shard at a time.

use anyhow::Result;
use zerocopy::{FromBytes, IntoBytes};

use crate::hashing::BATCH_SIZE;
use crate::memory::{Region, prefetch_value};
use crate::merkle::{RECORDS_PER_LEAF, create_leaf_hasher, get_group};
use crate::records::{Change, Digest, Record, Totals};
use crate::subtree::{LEAF_CAPACITY, Subtree, rehash_ancestors};

/// The 12 MiB of records fill exactly six huge pages.
pub const SHARD_CAPACITY: usize = LEAF_CAPACITY * RECORDS_PER_LEAF;
/// Few enough that the records are still in the L2 cache when they are hashed and summed.
const LEAVES_PER_READ: usize = 512;

pub struct Shard<R> {
    first_id: usize,
    record_count: usize,
    records: Region,
    tree: Subtree,
    /// One bit per record, set while the record is in `dirty_indexes`.
    dirty_bitmap: Vec<u64>,
    /// The records that `rehash_shards` has yet to hash.
    dirty_indexes: Vec<u32>,
    record_type: std::marker::PhantomData<R>,
}

#[inline]
fn view_records<R: Record>(region: &Region) -> &[R; SHARD_CAPACITY] {
    FromBytes::ref_from_bytes(region).expect("the region has SHARD_CAPACITY records")
}

#[inline]
fn view_records_mut<R: Record>(region: &mut Region) -> &mut [R; SHARD_CAPACITY] {
    FromBytes::mut_from_bytes(region).expect("the region has SHARD_CAPACITY records")
}

impl<R: Record> Shard<R> {
    pub fn allocate(shard_index: usize, use_huge_pages: bool) -> Result<Self> {
        Ok(Self {
            first_id: shard_index * SHARD_CAPACITY,
            record_count: 0,
            records: Region::allocate(SHARD_CAPACITY * size_of::<R>(), use_huge_pages)?,
            tree: Subtree::allocate(use_huge_pages)?,
            dirty_bitmap: vec![0; SHARD_CAPACITY / 64],
            dirty_indexes: Vec::new(),
            record_type: std::marker::PhantomData,
        })
    }

    /// Fills an empty shard. `read_records(first_id, buffer)` fills `buffer` with consecutive records.
    pub fn load_records(
        &mut self,
        record_count: usize,
        read_records: impl Fn(usize, &mut [u8]) -> Result<()>,
    ) -> Result<Totals> {
        const RECORDS_PER_READ: usize = LEAVES_PER_READ * RECORDS_PER_LEAF;
        (self.record_count, self.tree.leaf_count) = (record_count, record_count.div_ceil(RECORDS_PER_LEAF));
        let batches = view_records_mut::<R>(&mut self.records)[..record_count].chunks_mut(RECORDS_PER_READ);
        let leaf_batches = self.tree.get_leaves_mut().chunks_mut(LEAVES_PER_READ);
        let (mut totals, mut leaf_hasher) = (Totals::default(), create_leaf_hasher::<R, RECORDS_PER_LEAF>());
        for (batch_index, (records, leaves)) in batches.zip(leaf_batches).enumerate() {
            read_records(self.first_id + batch_index * RECORDS_PER_READ, records.as_mut_bytes())?;
            leaf_hasher.write_digests(records, leaves);
            records.iter().for_each(|record| totals.add_record(record, 1));
        }
        self.tree.hash_all_levels();
        Ok(totals)
    }

    pub fn get_root(&self) -> Digest {
        self.tree.get_root()
    }

    pub fn count_changes(&self) -> usize {
        self.dirty_indexes.len()
    }

    #[inline]
    pub fn get_record(&self, index: usize) -> &R {
        &view_records::<R>(&self.records)[index]
    }

    #[inline]
    pub fn prefetch_record(&self, index: usize) {
        prefetch_value(self.get_record(index));
        prefetch_value(&self.dirty_bitmap[index / 64]);
    }

    /// Adds the record to the block's write set, and returns whether it was absent from it.
    /// An `index` equal to the record count appends a record.
    #[inline]
    pub fn modify_record(&mut self, index: usize) -> (&mut R, bool) {
        let (word, mask) = (&mut self.dirty_bitmap[index / 64], 1 << (index % 64));
        let is_first_change = *word & mask == 0;
        if is_first_change {
            *word |= mask;
            self.dirty_indexes.push(index as u32);
            self.record_count = self.record_count.max(index + 1);
        }
        (&mut view_records_mut::<R>(&mut self.records)[index], is_first_change)
    }

    /// Writes the block's `count_changes()` records to `changes`. `rehash_shards` must follow.
    pub fn collect_changes(&mut self, changes: &mut [Change<R>]) {
        self.dirty_indexes.sort_unstable();
        for (change, &index) in changes.iter_mut().zip(&self.dirty_indexes) {
            let index = index as usize;
            *change = Change { id: ((self.first_id + index) as u32).into(), record: *self.get_record(index) };
            self.dirty_bitmap[index / 64] = 0;
        }
    }

    /// Removes the records from id `end_id` on. A change to the last remaining record must follow.
    pub fn truncate_records(&mut self, end_id: usize) {
        self.record_count = self.record_count.min(end_id.saturating_sub(self.first_id));
    }

    /// Writes validated `changes`, all in this shard's range. Returns the difference in totals.
    /// `rehash_shards` must follow.
    pub fn apply_changes(&mut self, changes: &[Change<R>]) -> Totals {
        let mut totals = Totals::default();
        let first_id = self.first_id;
        let get_index = |change: &Change<R>| change.id.get() as usize - first_id;
        let records = view_records_mut::<R>(&mut self.records);
        for (change_index, change) in changes.iter().enumerate() {
            if let Some(later_change) = changes.get(change_index + BATCH_SIZE) {
                prefetch_value(&records[get_index(later_change)]);
            }
            if get_index(change) < self.record_count {
                totals.add_record(&records[get_index(change)], -1);
            }
            totals.add_record(&change.record, 1);
            records[get_index(change)] = change.record;
            self.record_count = self.record_count.max(get_index(change) + 1);
        }
        self.dirty_indexes = changes.iter().map(|change| get_index(change) as u32).collect();
        totals
    }

    #[inline]
    fn get_leaf_records(&self, index: usize) -> &[R] {
        get_group(&view_records::<R>(&self.records)[..self.record_count], index, RECORDS_PER_LEAF)
    }
}

/// Recomputes the paths from the dirty records of `shards` to their roots, one level at a time.
pub fn rehash_shards<R: Record>(shards: &mut [&mut Shard<R>]) {
    // Indexes into the concatenation of the leaves of all `shards`.
    let mut indexes = Vec::new();
    for (shard_index, shard) in shards.iter_mut().enumerate() {
        shard.tree.leaf_count = shard.record_count.div_ceil(RECORDS_PER_LEAF);
        let record_indexes = std::mem::take(&mut shard.dirty_indexes).into_iter();
        indexes.extend(record_indexes.map(|index| shard_index * LEAF_CAPACITY + index as usize / RECORDS_PER_LEAF));
    }
    indexes.dedup();
    let mut hasher = create_leaf_hasher::<R, RECORDS_PER_LEAF>();
    for (batch_index, batch) in indexes.chunks(BATCH_SIZE).enumerate() {
        let get_records = |&index: &usize| shards[index / LEAF_CAPACITY].get_leaf_records(index % LEAF_CAPACITY);
        for index in indexes.iter().skip((batch_index + 1) * BATCH_SIZE).take(BATCH_SIZE) {
            prefetch_value(get_records(index));
            prefetch_value(shards[index / LEAF_CAPACITY].tree.get_leaf(index % LEAF_CAPACITY));
        }
        for (index, digest) in batch.iter().zip(&hasher.hash_groups(batch.iter().map(get_records))) {
            shards[index / LEAF_CAPACITY].tree.get_leaves_mut()[index % LEAF_CAPACITY] = *digest;
        }
    }
    rehash_ancestors(&mut shards.iter_mut().map(|shard| &mut shard.tree).collect::<Vec<_>>(), indexes);
}
