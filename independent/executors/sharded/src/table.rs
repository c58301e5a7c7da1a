//! The account list or the hold table: routes ids to shards, runs the shards on threads and combines their roots.

use anyhow::{Result, ensure};
use zerocopy::FromZeros;

use crate::merkle::{MerkleTree, hash_commitment};
use crate::parallel::{Schedule, select_items};
use crate::records::{Change, Digest, Record, Totals};
use crate::shard::{SHARD_CAPACITY, Shard, rehash_shards};
use crate::subtree::group_tasks;

/// What reverts one block.
pub struct TableUndo<R> {
    record_count: usize,
    /// The previous value of each record that the block modified, in no order.
    pub records: Vec<Change<R>>,
}

pub struct Table<R> {
    /// Shards past `record_count` are empty and allocated ahead of use.
    shards: Vec<Shard<R>>,
    record_count: usize,
    /// That of the current block.
    undo: TableUndo<R>,
    /// The shards that the current block modified.
    dirty_shard_indexes: Vec<usize>,
    /// The upper levels of the Merkle tree. Its leaves are the shard roots.
    top_tree: MerkleTree,
    root: Digest,
}

impl<R: Record> Table<R> {
    /// Loads the shards in parallel. `read_records(first_id, buffer)` fills `buffer` with consecutive records.
    pub fn load(
        record_count: usize,
        read_records: impl Fn(usize, &mut [u8]) -> Result<()> + Sync,
    ) -> Result<(Self, Totals)> {
        let mut table = Self {
            shards: Vec::new(),
            record_count,
            undo: TableUndo { record_count, records: Vec::new() },
            dirty_shard_indexes: Vec::new(),
            top_tree: MerkleTree::default(),
            root: Digest::default(),
        };
        table.reserve_records(0)?;
        let schedule = Schedule::from_record_count(record_count);
        let results = schedule.map_tasks(table.shards.iter_mut().enumerate(), |(shard_index, shard)| {
            let first_id = shard_index * SHARD_CAPACITY;
            shard.load_records(SHARD_CAPACITY.min(record_count - first_id), &read_records)
        });
        let totals = results.into_iter().sum::<Result<Totals>>()?;
        table.update_root(0..table.shards.len());
        Ok((table, totals))
    }

    /// Allocates shards for `additional_count` more records, so that appending them cannot fail.
    pub fn reserve_records(&mut self, additional_count: usize) -> Result<()> {
        let use_huge_pages = self.record_count >= SHARD_CAPACITY;
        while self.shards.len() * SHARD_CAPACITY < self.record_count + additional_count {
            self.shards.push(Shard::allocate(self.shards.len(), use_huge_pages)?);
        }
        Ok(())
    }

    pub fn get_root(&self) -> Digest {
        self.root
    }

    pub fn get_record_count(&self) -> u64 {
        self.record_count as u64
    }

    #[inline]
    pub fn get_record(&self, id: u32) -> Option<&R> {
        let id = id as usize;
        (id < self.record_count).then(|| self.shards[id / SHARD_CAPACITY].get_record(id % SHARD_CAPACITY))
    }

    #[inline]
    pub fn prefetch_record(&self, id: u32) {
        if let Some(shard) = self.shards.get(id as usize / SHARD_CAPACITY) {
            shard.prefetch_record(id as usize % SHARD_CAPACITY);
        }
    }

    /// Adds the existing record `id` to the block's write set.
    #[inline]
    pub fn modify_record(&mut self, id: u32) -> &mut R {
        let shard_index = id as usize / SHARD_CAPACITY;
        let shard = &mut self.shards[shard_index];
        if shard.count_changes() == 0 {
            self.dirty_shard_indexes.push(shard_index);
        }
        let (record, is_first_change) = shard.modify_record(id as usize % SHARD_CAPACITY);
        if is_first_change {
            self.undo.records.push(Change { id: id.into(), record: *record });
        }
        record
    }

    /// Appends `record` to reserved capacity and returns its id.
    pub fn append_record(&mut self, record: R) -> u32 {
        let id = self.record_count as u32;
        self.record_count += 1;
        *self.modify_record(id) = record;
        id
    }

    /// Replaces `changes` with the block's changes (E13) and updates the root.
    pub fn finish_block(&mut self, changes: &mut Vec<Change<R>>, schedule: Schedule) -> TableUndo<R> {
        self.dirty_shard_indexes.sort_unstable();
        let change_count = self.dirty_shard_indexes.iter().map(|&index| self.shards[index].count_changes()).sum();
        changes.resize(change_count, Change::new_zeroed());
        let mut remaining_changes = changes.as_mut_slice();
        let tasks = select_shards(&mut self.shards, &self.dirty_shard_indexes).map(|shard| {
            let (shard_changes, rest) = std::mem::take(&mut remaining_changes).split_at_mut(shard.count_changes());
            remaining_changes = rest;
            (shard, shard_changes)
        });
        schedule.map_tasks(group_tasks(tasks, |changes| changes.len()), |(mut shards, groups)| {
            shards.iter_mut().zip(groups).for_each(|(shard, group)| shard.collect_changes(group));
            rehash_shards(&mut shards);
        });
        let shard_indexes = std::mem::take(&mut self.dirty_shard_indexes);
        self.update_root(shard_indexes);
        std::mem::replace(&mut self.undo, TableUndo { record_count: self.record_count, records: Vec::new() })
    }

    /// Reverts the newest block.
    pub fn discard_block(&mut self, TableUndo { record_count, mut records }: TableUndo<R>) -> Result<()> {
        records.retain(|change| (change.id.get() as usize) < record_count);
        if record_count < self.record_count {
            self.record_count = record_count;
            self.shards[record_count / SHARD_CAPACITY..]
                .iter_mut()
                .for_each(|shard| shard.truncate_records(record_count));
            // The tree shrinks, which changes the path of its last leaf.
            let last_id =
                (record_count as u32).checked_sub(1).filter(|&id| records.iter().all(|change| change.id != id));
            records.extend(last_id.and_then(|id| Some(Change { id: id.into(), record: *self.get_record(id)? })));
        }
        records.sort_unstable_by_key(|change| change.id.get());
        self.apply_changes(&records, Schedule::from_record_count(records.len())).map(drop)
    }

    /// E17, step 1, and V23, step 2. Returns the difference in totals.
    pub fn apply_changes(&mut self, changes: &[Change<R>], schedule: Schedule) -> Result<Totals> {
        let new_record_count = validate_changes(changes, self.record_count)?;
        self.reserve_records(new_record_count - self.record_count)?;
        self.record_count = new_record_count;
        self.undo.record_count = new_record_count;

        let (mut shard_indexes, mut groups) = (Vec::new(), Vec::new());
        let get_shard_index = |change: &Change<R>| change.id.get() as usize / SHARD_CAPACITY;
        let mut remaining_changes = changes;
        while let Some(shard_index) = remaining_changes.first().map(get_shard_index) {
            let group_length = remaining_changes.partition_point(|change| get_shard_index(change) == shard_index);
            let (group, rest) = remaining_changes.split_at(group_length);
            shard_indexes.push(shard_index);
            groups.push(group);
            remaining_changes = rest;
        }
        let tasks = select_shards(&mut self.shards, &shard_indexes).zip(groups);
        let totals = schedule.map_tasks(group_tasks(tasks, |changes| changes.len()), |(mut shards, groups)| {
            let totals: Totals = shards.iter_mut().zip(groups).map(|(shard, group)| shard.apply_changes(group)).sum();
            rehash_shards(&mut shards);
            totals
        });
        self.update_root(shard_indexes);
        Ok(totals.into_iter().sum())
    }

    fn update_root(&mut self, shard_indexes: impl IntoIterator<Item = usize>) {
        let leaves = shard_indexes.into_iter().map(|index| (index, self.shards[index].get_root()));
        let merkle_root = self.top_tree.update_leaves(self.record_count.div_ceil(SHARD_CAPACITY), leaves);
        self.root = hash_commitment(R::TAG, self.record_count, &merkle_root);
    }
}

/// Yields the shards at the strictly ascending `shard_indexes`.
fn select_shards<'a, R>(shards: &'a mut [Shard<R>], shard_indexes: &[usize]) -> impl Iterator<Item = &'a mut Shard<R>> {
    select_items(shards.iter_mut(), shard_indexes.iter().copied())
}

/// Checks the change ids against E17 and returns the record count after the changes.
pub fn validate_changes<R: Record>(changes: &[Change<R>], mut record_count: usize) -> Result<usize> {
    let mut min_id = 0;
    for change in changes {
        let id = change.id.get() as usize;
        ensure!(id >= min_id, "{} change ids are not strictly ascending: {id} follows {}", R::NAME, min_id - 1);
        ensure!((id as u64) < R::MAX_COUNT, "{} change id {id} is not below the limit {}", R::NAME, R::MAX_COUNT);
        ensure!(id <= record_count, "{0} change id {id} exceeds the {0} count {record_count}", R::NAME);
        min_id = id + 1;
        record_count = record_count.max(min_id);
    }
    Ok(record_count)
}
