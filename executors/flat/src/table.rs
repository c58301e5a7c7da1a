//! A record array that is updated in place, with its undo log and Merkle tree. It stores accounts or hold slots.

use anyhow::{Result, ensure};

use crate::array::{Array, PREFETCH_DISTANCE, prefetch_element};
use crate::hashing::Tag;
use crate::layout::{Change, Digest, Record};
use crate::merkle::{MerkleTree, UndoLog};
use crate::parallel::{join_tasks, map_chunks};
use crate::radix_sort::sort_ids;

const CHANGES_PER_TASK: usize = 2048;

/// A position in the undo log.
#[derive(Clone, Copy)]
pub struct TableSavepoint {
    undo_count: usize,
    record_count: usize,
}

pub struct Table<T> {
    records: Array<T>,
    committed_count: usize,
    /// The previous value for every write of the pending block that was not rolled back, oldest first.
    undo_log: Array<Change<T>>,
    tree: MerkleTree<T, 8>,
    tree_undo_log: UndoLog,
    // Per-block buffers, kept across blocks to avoid page faults.
    dirty_ids: Vec<u32>,
    sort_buffer: Vec<u32>,
    changes: Array<Change<T>>,
    changes_tree: MerkleTree<Change<T>, 8>,
}

impl<T: Record> Table<T> {
    pub fn new(tag: Tag, records: Array<T>) -> Self {
        let mut tree = MerkleTree::new(tag);
        tree.update_suffix(&records, 0);
        Self {
            committed_count: records.len(),
            records,
            undo_log: Array::default(),
            tree,
            tree_undo_log: UndoLog::default(),
            dirty_ids: Vec::new(),
            sort_buffer: Vec::new(),
            changes: Array::default(),
            changes_tree: MerkleTree::new(Tag::Changes),
        }
    }

    pub fn compute_root(&self) -> Digest {
        self.tree.compute_commitment()
    }

    #[inline]
    pub fn get_records(&self) -> &[T] {
        &self.records
    }

    #[inline]
    pub fn get_record(&self, id: u32) -> Option<&T> {
        self.records.get(id as usize)
    }

    /// Returns the changes as of the last [`Self::finish_block`].
    pub fn get_changes(&self) -> &[Change<T>] {
        &self.changes
    }

    #[inline]
    pub fn prefetch_record(&self, id: u32) {
        prefetch_element(&self.records, id as usize);
    }

    /// Logs the record `id`, if it exists, and returns it for modification.
    #[inline(always)]
    pub fn modify_record(&mut self, id: u32) -> Option<&mut T> {
        let record = self.records.get_mut(id as usize)?;
        self.undo_log.push(Change { id: id.into(), record: *record });
        Some(record)
    }

    /// Appends a zeroed record and returns its id, unless there are `max_count` records. The caller must modify it.
    pub fn append_record(&mut self, max_count: usize) -> Option<u32> {
        let id = self.records.len();
        (id < max_count).then(|| {
            self.records.push(T::new_zeroed());
            id as u32
        })
    }

    #[inline]
    pub fn create_savepoint(&self) -> TableSavepoint {
        TableSavepoint { undo_count: self.undo_log.len(), record_count: self.records.len() }
    }

    /// Reverts the writes since `savepoint`, newest first, and calls `observe(id, current, restored)` for each.
    pub fn revert_writes(&mut self, savepoint: TableSavepoint, mut observe: impl FnMut(u32, &T, &T)) {
        let (records, entries) = (&mut self.records[..], &self.undo_log[savepoint.undo_count..]);
        for (position, entry) in entries.iter().enumerate().rev() {
            if let Some(next) = entries.get(position.wrapping_sub(PREFETCH_DISTANCE)) {
                prefetch_element(records, next.id.get() as usize);
            }
            let record = &mut records[entry.id.get() as usize];
            observe(entry.id.get(), record, &entry.record);
            *record = entry.record;
        }
        self.undo_log.set_len(savepoint.undo_count);
        self.records.set_len(savepoint.record_count);
    }

    /// Updates the tree, derives the changes (E13, V20) from the undo log, and returns their commitment.
    pub fn finish_block(&mut self) -> Digest {
        self.dirty_ids.clear();
        self.dirty_ids.extend(self.undo_log.iter().map(|entry| entry.id.get()));
        sort_ids(&mut self.dirty_ids, &mut self.sort_buffer);
        self.dirty_ids.dedup();
        let (records, ids, changes) = (&self.records[..], &self.dirty_ids, &mut self.changes);
        changes.set_len(ids.len());
        let ((), commitment) = join_tasks(
            || self.tree.update_records(records, ids.iter().copied(), Some(&self.tree_undo_log)),
            || {
                map_chunks(changes, CHANGES_PER_TASK, |offset, chunk| copy_changes(records, &ids[offset..], chunk));
                self.changes_tree.update_suffix(changes, 0)
            },
        );
        commitment
    }

    pub fn commit_block(&mut self) {
        self.committed_count = self.records.len();
        self.undo_log.set_len(0);
        self.tree_undo_log.clear_entries();
    }

    /// Reverts the tree update of [`Self::finish_block`].
    pub fn revert_tree(&mut self) {
        self.tree.revert_update(&self.tree_undo_log, self.committed_count);
        self.tree_undo_log.clear_entries();
    }

    /// Replaces or appends records (E17 step 1, V23 step 2), and calls `observe(id, previous, new)` for each.
    /// The previous value of an appended record is zero.
    pub fn apply_changes(
        &mut self,
        changes: &[Change<T>],
        max_count: usize,
        mut observe: impl FnMut(u32, &T, &T),
    ) -> Result<()> {
        let mut previous_id = None;
        for (position, change) in changes.iter().enumerate() {
            if let Some(next) = changes.get(position + PREFETCH_DISTANCE) {
                self.prefetch_record(next.id.get());
            }
            let (id, record_count) = (change.id.get() as usize, self.records.len());
            if let Some(previous_id) = previous_id.replace(id) {
                ensure!(previous_id < id, "ids are not strictly ascending: {id} follows {previous_id}");
            }
            ensure!(id < max_count, "id {id} is not below the limit {max_count}");
            ensure!(id <= record_count, "id {id} exceeds the record count {record_count}");
            if id == record_count {
                self.records.push(T::new_zeroed());
            }
            observe(id as u32, &std::mem::replace(&mut self.records[id], change.record), &change.record);
        }
        self.tree.update_records(&self.records, changes.iter().map(|change| change.id.get()), None);
        self.committed_count = self.records.len();
        Ok(())
    }
}

/// Fills `changes` with the records of the first `changes.len()` of `ids`.
fn copy_changes<T: Record>(records: &[T], ids: &[u32], changes: &mut [Change<T>]) {
    for (position, (change, &id)) in changes.iter_mut().zip(ids).enumerate() {
        if let Some(&next_id) = ids.get(position + PREFETCH_DISTANCE) {
            prefetch_element(records, next_id as usize);
        }
        *change = Change { id: id.into(), record: records[id as usize] };
    }
}
