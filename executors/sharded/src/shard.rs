//! One range of record ids with its Merkle subtree and undo logs. One thread works on a shard at a time.

use anyhow::Result;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::hashing::BATCH_SIZE;
use crate::memory::{Region, prefetch_spare_capacity, prefetch_value};
use crate::merkle::{
    GroupHasher, RECORDS_PER_LEAF, convert_to_parent_indexes, create_leaf_hasher, create_node_hasher, get_group,
};
use crate::records::{Change, Digest, Record, Totals};

/// A power of two, so that a shard's root is a node of the table's tree. 12 MiB of records and 2 MiB of
/// digests fill exactly seven huge pages.
pub const SHARD_CAPACITY: usize = 1 << 18;
const LEAF_CAPACITY: usize = SHARD_CAPACITY / RECORDS_PER_LEAF;
const TREE_BYTES: usize = 2 * LEAF_CAPACITY * size_of::<Digest>();
/// Few enough that the records are still in the L2 cache when they are hashed and summed.
const LEAVES_PER_READ: usize = 512;

pub struct Shard<R> {
    first_id: usize,
    record_count: usize,
    committed_record_count: usize,
    records: Region,
    /// Digests in binary heap order: the root is at index 1, and a level of capacity `n` starts at index `n`.
    tree: Region,
    /// One bit per record, set while the record is in `record_undo_log`.
    dirty_bitmap: Vec<u64>,
    record_undo_log: Vec<(u32, R)>,
    tree_undo_log: Vec<(u32, Digest)>,
    /// The ascending indexes of the leaves that `rehash_shards` has yet to recompute.
    stale_leaves: Vec<usize>,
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
            committed_record_count: 0,
            records: Region::allocate(SHARD_CAPACITY * size_of::<R>(), use_huge_pages)?,
            tree: Region::allocate(TREE_BYTES, use_huge_pages)?,
            dirty_bitmap: vec![0; SHARD_CAPACITY / 64],
            record_undo_log: Vec::new(),
            tree_undo_log: Vec::new(),
            stale_leaves: Vec::new(),
        })
    }

    /// Fills an empty shard. `read_records(first_id, buffer)` fills `buffer` with consecutive records.
    pub fn load_records(
        &mut self,
        record_count: usize,
        read_records: impl Fn(usize, &mut [u8]) -> Result<()>,
    ) -> Result<Totals> {
        const RECORDS_PER_READ: usize = LEAVES_PER_READ * RECORDS_PER_LEAF;
        (self.record_count, self.committed_record_count) = (record_count, record_count);
        let nodes: &mut [Digest] = self.tree.as_chunks_mut().0;
        let (mut level_start, mut level_length) = (LEAF_CAPACITY, record_count.div_ceil(RECORDS_PER_LEAF));
        let batches = view_records_mut::<R>(&mut self.records)[..record_count].chunks_mut(RECORDS_PER_READ);
        let leaf_batches = nodes[level_start..][..level_length].chunks_mut(LEAVES_PER_READ);
        let (mut totals, mut leaf_hasher, mut node_hasher) =
            (Totals::default(), create_leaf_hasher(), create_node_hasher());
        for (batch_index, (records, leaves)) in batches.zip(leaf_batches).enumerate() {
            read_records(self.first_id + batch_index * RECORDS_PER_READ, records.as_mut_bytes())?;
            leaf_hasher.write_digests(records, leaves);
            records.iter().for_each(|record| totals.add_record(record, 1));
        }
        while level_start > 1 {
            let (upper_levels, level) = nodes.split_at_mut(level_start);
            let children = &level[..level_length];
            (level_start, level_length) = (level_start / 2, level_length.div_ceil(2));
            node_hasher.write_digests(children, &mut upper_levels[level_start..][..level_length]);
        }
        Ok(totals)
    }

    pub fn get_root(&self) -> Digest {
        self.tree.as_chunks().0[1]
    }

    pub fn count_changes(&self) -> usize {
        self.record_undo_log.len()
    }

    #[inline]
    pub fn get_record(&self, index: usize) -> &R {
        &view_records::<R>(&self.records)[index]
    }

    #[inline]
    pub fn prefetch_record(&self, index: usize) {
        prefetch_value(self.get_record(index));
        prefetch_value(&self.dirty_bitmap[index / 64]);
        prefetch_spare_capacity(&self.record_undo_log, 1);
    }

    /// Adds the record to the pending write set. An `index` equal to the record count appends a record.
    #[inline]
    pub fn modify_record(&mut self, index: usize) -> &mut R {
        let record = &mut view_records_mut::<R>(&mut self.records)[index];
        let (word, mask) = (&mut self.dirty_bitmap[index / 64], 1 << (index % 64));
        if *word & mask == 0 {
            *word |= mask;
            self.record_undo_log.push((index as u32, *record));
            self.record_count = self.record_count.max(index + 1);
        }
        record
    }

    /// Writes the pending block's `count_changes()` records to `changes`. `rehash_shards` must follow.
    pub fn collect_changes(&mut self, changes: &mut [Change<R>]) {
        let mut indexes: Vec<u32> = self.record_undo_log.iter().map(|(index, _)| *index).collect();
        indexes.sort_unstable();
        self.stale_leaves = indexes.iter().map(|&index| index as usize / RECORDS_PER_LEAF).collect();
        for (change, index) in changes.iter_mut().zip(indexes) {
            let index = index as usize;
            *change = Change { id: ((self.first_id + index) as u32).into(), record: *self.get_record(index) };
            self.dirty_bitmap[index / 64] = 0;
        }
    }

    pub fn commit_block(&mut self) {
        self.committed_record_count = self.record_count;
        self.clear_undo_logs();
    }

    pub fn discard_block(&mut self) {
        let records = view_records_mut::<R>(&mut self.records);
        for &(index, record) in &self.record_undo_log {
            records[index as usize] = record;
        }
        let nodes: &mut [Digest] = self.tree.as_chunks_mut().0;
        for &(index, digest) in &self.tree_undo_log {
            nodes[index as usize] = digest;
        }
        self.record_count = self.committed_record_count;
        self.clear_undo_logs();
    }

    /// Keeps about the capacity that this block used, so a burst in one shard does not stay resident.
    fn clear_undo_logs(&mut self) {
        const MIN_RETAINED_ENTRIES: usize = 4096;
        self.record_undo_log.shrink_to(MIN_RETAINED_ENTRIES.max(4 * self.record_undo_log.len()));
        self.tree_undo_log.shrink_to(MIN_RETAINED_ENTRIES.max(4 * self.tree_undo_log.len()));
        self.record_undo_log.clear();
        self.tree_undo_log.clear();
    }

    /// Writes validated `changes`, all in this shard's range, with no undo log. Returns the difference in totals.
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
        self.stale_leaves = changes.iter().map(|change| get_index(change) / RECORDS_PER_LEAF).collect();
        self.commit_block();
        totals
    }

    #[inline]
    fn get_leaf_records(&self, index: usize) -> &[R] {
        get_group(&view_records::<R>(&self.records)[..self.record_count], index, RECORDS_PER_LEAF)
    }

    /// Returns the one or two children of node `index` in the level of capacity `level_capacity`.
    #[inline]
    fn get_children(&self, level_capacity: usize, index: usize) -> &[Digest] {
        let last_child_index = (self.record_count - 1) * 2 * level_capacity / SHARD_CAPACITY;
        get_group(&self.tree.as_chunks().0[2 * level_capacity..][..=last_child_index], index, 2)
    }
}

/// Recomputes the paths from the stale leaves of `shards` to their roots, one level at a time.
///
/// A small block changes too few records in one shard to fill a batch of hashes, so a batch spans shards.
pub fn rehash_shards<R: Record>(shards: &mut [&mut Shard<R>], record_undo: bool) {
    // Indexes into the concatenation of one level of all `shards`.
    let mut indexes = Vec::new();
    for (shard_index, shard) in shards.iter_mut().enumerate() {
        let leaf_indexes = std::mem::take(&mut shard.stale_leaves).into_iter();
        indexes.extend(leaf_indexes.map(|index| shard_index * LEAF_CAPACITY + index));
    }
    indexes.dedup();
    rehash_level(shards, &indexes, LEAF_CAPACITY, &mut create_leaf_hasher(), Shard::get_leaf_records, record_undo);
    let mut node_hasher = create_node_hasher();
    for depth in (0..LEAF_CAPACITY.ilog2()).rev() {
        convert_to_parent_indexes(&mut indexes);
        let capacity = 1 << depth;
        rehash_level(
            shards,
            &indexes,
            capacity,
            &mut node_hasher,
            |shard, index| shard.get_children(capacity, index),
            record_undo,
        );
    }
}

#[inline]
fn rehash_level<R: Record, T: IntoBytes + Immutable, const GROUP_SIZE: usize>(
    shards: &mut [&mut Shard<R>],
    indexes: &[usize],
    level_capacity: usize,
    hasher: &mut GroupHasher<T, GROUP_SIZE>,
    get_inputs: impl Fn(&Shard<R>, usize) -> &[T],
    record_undo: bool,
) {
    let split_index = |&index: &usize| (index >> level_capacity.trailing_zeros(), index & (level_capacity - 1));
    for (batch_index, batch) in indexes.chunks(BATCH_SIZE).enumerate() {
        for (shard_index, index) in batch.iter().map(split_index) {
            // This also loads the sibling that the next level reads.
            prefetch_value(&shards[shard_index].tree[(level_capacity + index) * size_of::<Digest>()]);
        }
        if level_capacity == LEAF_CAPACITY {
            let next_batch = indexes.iter().skip((batch_index + 1) * BATCH_SIZE).take(BATCH_SIZE);
            next_batch
                .map(split_index)
                .for_each(|(shard_index, index)| prefetch_value(get_inputs(shards[shard_index], index)));
        }
        let groups = batch.iter().map(split_index).map(|(shard_index, index)| get_inputs(shards[shard_index], index));
        let digests = hasher.hash_groups(groups);
        for ((shard_index, index), digest) in batch.iter().map(split_index).zip(&digests) {
            let (shard, node_index) = (&mut *shards[shard_index], level_capacity + index);
            let node = &mut shard.tree.as_chunks_mut().0[node_index];
            if record_undo {
                shard.tree_undo_log.push((node_index as u32, *node));
            }
            *node = *digest;
        }
    }
}
