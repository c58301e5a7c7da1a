//! One range of record ids with its Merkle subtree and undo logs. One thread works on a shard at a time.

use anyhow::Result;
use zerocopy::{FromBytes, IntoBytes};

use crate::memory::{Region, prefetch_value};
use crate::merkle::{RECORDS_PER_LEAF, convert_to_parent_indexes, create_leaf_hasher, create_node_hasher};
use crate::records::{Change, Digest, Record, Totals};

/// A power of two, so that a shard's root is a node of the table's tree. 12 MiB of records and 2 MiB of
/// digests fill exactly seven huge pages.
pub const SHARD_CAPACITY: usize = 1 << 18;
const LEAF_CAPACITY: usize = SHARD_CAPACITY / RECORDS_PER_LEAF;
const TREE_BYTES: usize = 2 * LEAF_CAPACITY * size_of::<Digest>();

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
        })
    }

    /// Fills an empty shard with the `record_count` records that `read_records` writes to its argument.
    pub fn load_records(
        &mut self,
        record_count: usize,
        read_records: impl FnOnce(&mut [u8]) -> Result<()>,
    ) -> Result<Totals> {
        read_records(view_records_mut::<R>(&mut self.records)[..record_count].as_mut_bytes())?;
        self.record_count = record_count;
        self.rehash_records((0..record_count).step_by(RECORDS_PER_LEAF), false);
        self.commit_block();
        let mut totals = Totals::default();
        view_records::<R>(&self.records)[..record_count].iter().for_each(|record| totals.add_record(record, 1));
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

    /// Writes the pending block's `count_changes()` records to `changes` and updates the subtree.
    pub fn finish_block(&mut self, changes: &mut [Change<R>]) {
        let mut indexes: Vec<u32> = self.record_undo_log.iter().map(|(index, _)| *index).collect();
        indexes.sort_unstable();
        self.rehash_records(indexes.iter().map(|&index| index as usize), true);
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
    pub fn apply_changes(&mut self, changes: &[Change<R>]) -> Totals {
        let mut totals = Totals::default();
        let first_id = self.first_id;
        let get_index = |change: &Change<R>| change.id.get() as usize - first_id;
        let records = view_records_mut::<R>(&mut self.records);
        for change in changes {
            if get_index(change) < self.record_count {
                totals.add_record(&records[get_index(change)], -1);
            }
            totals.add_record(&change.record, 1);
            records[get_index(change)] = change.record;
            self.record_count = self.record_count.max(get_index(change) + 1);
        }
        self.rehash_records(changes.iter().map(get_index), false);
        self.commit_block();
        totals
    }

    /// Recomputes the paths from the ascending `record_indexes` to the root, one level at a time.
    fn rehash_records(&mut self, record_indexes: impl Iterator<Item = usize>, record_undo: bool) {
        let mut indexes: Vec<usize> = record_indexes.map(|index| index / RECORDS_PER_LEAF).collect();
        indexes.dedup();
        let records = &view_records::<R>(&self.records)[..self.record_count];
        let nodes: &mut [Digest] = self.tree.as_chunks_mut().0;
        let mut record_old_digest = |node_index: usize, digest: Digest| {
            if record_undo {
                self.tree_undo_log.push((node_index as u32, digest));
            }
        };
        create_leaf_hasher().update_digests(records, &indexes, &mut nodes[LEAF_CAPACITY..], |index, digest| {
            record_old_digest(LEAF_CAPACITY + index, digest)
        });

        let mut node_hasher = create_node_hasher();
        let (mut level_start, mut level_length) = (LEAF_CAPACITY, records.len().div_ceil(RECORDS_PER_LEAF));
        while level_start > 1 {
            convert_to_parent_indexes(&mut indexes);
            let (upper_levels, level) = nodes.split_at_mut(level_start);
            level_start /= 2;
            node_hasher.update_digests(
                &level[..level_length],
                &indexes,
                &mut upper_levels[level_start..],
                |index, digest| record_old_digest(level_start + index, digest),
            );
            level_length = level_length.div_ceil(2);
        }
    }
}
