//! Records that are updated in place, with their undo log and Merkle tree. A table stores accounts or hold slots.
//! The account table of a partial state (X12) has only the records of the current block's witness.

use anyhow::{Context, Result, bail, ensure};
use zerocopy::FromBytes;

use crate::array::{Array, PREFETCH_DISTANCE, prefetch_slice};
use crate::branches::{Branches, FrameReader};
use crate::hashing::Tag;
use crate::layout::{Change, Digest, LEAF_LEN, Record};
use crate::merkle::MerkleTree;
use crate::parallel::{join_tasks, map_chunks};
use crate::radix_sort::sort_ids;
use crate::undo_stack::UndoStack;

const CHANGES_PER_TASK: usize = 2048;
/// The buffer is released after a witness larger than this, which exceeds that of the largest block of transfers.
const MAX_RETAINED_WITNESS_BYTES: usize = 256 << 20;

/// A position in the undo log.
#[derive(Clone, Copy)]
pub struct TableSavepoint {
    undo_count: usize,
    record_count: usize,
}

enum Form<T> {
    /// The undo stack has each pending block's `undo_log`.
    Full(MerkleTree<T, LEAF_LEN>, UndoStack<Array<Change<T>>>),
    Partial(Box<Branches>),
}

pub struct Table<T> {
    /// All records in the full form, and the proofs of the witness in the partial one. New records follow them.
    bytes: Array<u8>,
    record_count: usize,
    form: Form<T>,
    /// The previous value for every write of the current block that was not rolled back, oldest first.
    undo_log: Array<Change<T>>,
    // Per-block buffers, kept across blocks to avoid page faults.
    dirty_ids: Vec<u32>,
    sort_buffer: Vec<u32>,
    changes: Array<Change<T>>,
    changes_tree: MerkleTree<Change<T>, 8>,
}

fn view_records<T: Record>(bytes: &[u8]) -> &[T] {
    <[T]>::ref_from_bytes(bytes).expect("a full table has whole records")
}

impl<T: Record> Table<T> {
    pub fn new(tag: Tag, records: Array<T>) -> Self {
        let mut tree = MerkleTree::new(tag);
        tree.update_suffix(&records, 0);
        Self::from_form(records.len(), records.into_bytes(), Form::Full(tree, UndoStack::default()))
    }

    pub fn new_partial(record_count: usize, branch_roots: Array<Digest>) -> Self {
        Self::from_form(
            record_count,
            Array::default(),
            Form::Partial(Box::new(Branches::new(record_count, branch_roots))),
        )
    }

    fn from_form(record_count: usize, bytes: Array<u8>, form: Form<T>) -> Self {
        let (undo_log, dirty_ids, sort_buffer, changes) = Default::default();
        Self {
            bytes,
            record_count,
            form,
            undo_log,
            dirty_ids,
            sort_buffer,
            changes,
            changes_tree: MerkleTree::new(Tag::Changes),
        }
    }

    pub fn is_partial(&self) -> bool {
        matches!(self.form, Form::Partial(_))
    }

    /// Returns the root as of the last [`Self::finish_block`].
    pub fn compute_root(&self) -> Digest {
        match &self.form {
            Form::Full(tree, _) => tree.compute_commitment(),
            Form::Partial(branches) => branches.compute_root(),
        }
    }

    /// Must precede each block. A full table reads nothing.
    pub fn load_witness(&mut self, input: &mut FrameReader) -> Result<()> {
        let Form::Partial(branches) = &mut self.form else { return Ok(()) };
        branches.load_witness(input, &mut self.bytes).context("invalid witness")
    }

    /// Fails if the block needed a record that its witness lacks. The rules then took that record for nonexistent.
    pub fn check_witness(&self) -> Result<()> {
        if let Form::Partial(branches) = &self.form { branches.leaf_map.check_completeness() } else { Ok(()) }
    }

    pub fn get_count(&self) -> usize {
        self.record_count
    }

    #[inline(always)]
    fn require_offset(&self, id: u32) -> Option<usize> {
        match &self.form {
            _ if id as usize >= self.record_count => None,
            Form::Full(..) => Some(id as usize * size_of::<T>()),
            Form::Partial(branches) => branches.leaf_map.require_offset(id),
        }
    }

    #[inline(always)]
    pub fn get_record(&self, id: u32) -> Option<&T> {
        Some(T::ref_from_prefix(&self.bytes[self.require_offset(id)?..]).ok()?.0)
    }

    /// Returns the changes as of the last [`Self::finish_block`].
    pub fn get_changes(&self) -> &[Change<T>] {
        &self.changes
    }

    /// Should precede [`Self::prefetch_record`].
    #[inline]
    pub fn prefetch_offset(&self, id: u32) {
        if let Form::Partial(branches) = &self.form {
            branches.leaf_map.prefetch_slot(id);
        }
    }

    /// Allows any `id`.
    #[inline]
    pub fn prefetch_record(&self, id: u32) {
        let offset = match &self.form {
            Form::Full(..) => Some(id as usize * size_of::<T>()),
            Form::Partial(branches) => branches.leaf_map.find_offset(id),
        };
        if let Some(bytes) = offset.and_then(|offset| self.bytes.get(offset..offset + size_of::<T>())) {
            prefetch_slice(bytes);
        }
    }

    /// Logs the record `id`, if it exists, and returns it for modification.
    #[inline(always)]
    pub fn modify_record(&mut self, id: u32) -> Option<&mut T> {
        let offset = self.require_offset(id)?;
        let record = T::mut_from_prefix(&mut self.bytes[offset..]).ok()?.0;
        self.undo_log.push(Change { id: id.into(), record: *record });
        Some(record)
    }

    /// Appends a zeroed record and returns its id, unless there are `max_count` records. The caller must modify it.
    pub fn append_record(&mut self, max_count: usize) -> Option<u32> {
        let (id, offset) = (self.record_count, self.bytes.len());
        // A witness must end with the previous record.
        if id >= max_count || id > 0 && self.require_offset(id as u32 - 1).is_none() {
            return None;
        }
        self.bytes.set_len(offset + size_of::<T>());
        self.bytes[offset..].fill(0);
        self.record_count += 1;
        Some(id as u32)
    }

    #[inline]
    pub fn create_savepoint(&self) -> TableSavepoint {
        TableSavepoint { undo_count: self.undo_log.len(), record_count: self.record_count }
    }

    /// Reverts the writes since `savepoint`, newest first, and calls `observe(id, current, restored)` for each.
    pub fn revert_writes(&mut self, savepoint: TableSavepoint, mut observe: impl FnMut(u32, &T, &T)) {
        for position in (savepoint.undo_count..self.undo_log.len()).rev() {
            if position >= savepoint.undo_count + PREFETCH_DISTANCE {
                self.prefetch_record(self.undo_log[position - PREFETCH_DISTANCE].id.get());
            }
            let Change { id, record: restored } = self.undo_log[position];
            observe(id.get(), &self.replace_record(id.get(), restored), &restored);
        }
        self.undo_log.set_len(savepoint.undo_count);
        self.bytes.set_len(self.bytes.len() - (self.record_count - savepoint.record_count) * size_of::<T>());
        self.record_count = savepoint.record_count;
    }

    /// Writes the record `id` without logging it, and returns its previous value.
    fn replace_record(&mut self, id: u32, record: T) -> T {
        let offset = self.require_offset(id).expect("the table has the record");
        std::mem::replace(T::mut_from_prefix(&mut self.bytes[offset..]).expect("the record is complete").0, record)
    }

    fn collect_dirty_ids(&mut self) {
        self.dirty_ids.clear();
        self.dirty_ids.extend(self.undo_log.iter().map(|entry| entry.id.get()));
        sort_ids(&mut self.dirty_ids, &mut self.sort_buffer);
        self.dirty_ids.dedup();
    }

    /// Fills `changes` with the records of the first `changes.len()` of `ids`.
    fn copy_changes(&self, ids: &[u32], changes: &mut [Change<T>]) {
        for (changes, ids) in changes.chunks_mut(2 * PREFETCH_DISTANCE).zip(ids.chunks(2 * PREFETCH_DISTANCE)) {
            ids.iter().for_each(|&id| self.prefetch_offset(id));
            ids.iter().for_each(|&id| self.prefetch_record(id));
            for (change, &id) in changes.iter_mut().zip(ids) {
                *change = Change { id: id.into(), record: *self.get_record(id).expect("the block wrote the record") };
            }
        }
    }

    /// Updates the tree, derives the changes (E13, V20) from the undo log, and returns their commitment.
    pub fn finish_block(&mut self) -> Digest {
        self.collect_dirty_ids();
        let mut changes = std::mem::take(&mut self.changes);
        changes.set_len(self.dirty_ids.len());
        map_chunks(&mut changes, CHANGES_PER_TASK, |offset, chunk| self.copy_changes(&self.dirty_ids[offset..], chunk));
        self.changes = changes;
        let update_tree = || match &mut self.form {
            Form::Full(tree, undo_stack) => {
                tree.update_records(view_records(&self.bytes), self.dirty_ids.iter().copied());
                undo_stack.push_log(&mut self.undo_log);
            }
            Form::Partial(branches) => branches.finish_block(&self.bytes, self.record_count, &self.dirty_ids),
        };
        let ((), commitment) = join_tasks(update_tree, || self.changes_tree.update_suffix(&self.changes, 0));
        self.undo_log.set_len(0);
        if self.is_partial() && self.bytes.len() > MAX_RETAINED_WITNESS_BYTES {
            self.bytes = Array::default();
        }
        commitment
    }

    /// Commits the oldest pending block.
    pub fn commit_block(&mut self) {
        match &mut self.form {
            Form::Full(_, undo_stack) => _ = undo_stack.remove_oldest(),
            Form::Partial(branches) => branches.commit_block(),
        }
    }

    /// Reverts the newest pending block, which started at `savepoint`, like [`Self::revert_writes`].
    /// A discard is rare, so it rehashes the tree, and no block logs inner nodes.
    pub fn discard_block(&mut self, savepoint: TableSavepoint, observe: impl FnMut(u32, &T, &T)) {
        match &mut self.form {
            Form::Full(_, undo_stack) => undo_stack.pop_newest(&mut self.undo_log),
            Form::Partial(branches) => {
                self.record_count = savepoint.record_count;
                return branches.discard_block(savepoint.record_count);
            }
        }
        self.collect_dirty_ids();
        self.revert_writes(savepoint, observe);
        if let Form::Full(tree, _) = &mut self.form {
            tree.update_records(view_records(&self.bytes), self.dirty_ids.iter().copied());
        }
    }

    /// Replaces or appends records of a full table (E17 step 1, V23 step 2), and calls `observe(id, previous, new)`
    /// for each. The previous value of an appended record is zero.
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
            let (id, record_count) = (change.id.get() as usize, self.record_count);
            if let Some(previous_id) = previous_id.replace(id) {
                ensure!(previous_id < id, "ids are not strictly ascending: {id} follows {previous_id}");
            }
            ensure!(id < max_count, "id {id} is not below the limit {max_count}");
            ensure!(id <= record_count, "id {id} exceeds the record count {record_count}");
            if id == record_count {
                self.append_record(max_count);
            }
            observe(id as u32, &self.replace_record(id as u32, change.record), &change.record);
        }
        if let Form::Full(tree, _) = &mut self.form {
            tree.update_records(view_records(&self.bytes), changes.iter().map(|change| change.id.get()));
        }
        Ok(())
    }

    /// X17.
    pub fn apply_branch_changes(&mut self, record_count: u64, changes: &[Change<Digest>]) -> Result<()> {
        let Form::Partial(branches) = &mut self.form else { bail!("the state is not partial") };
        branches.apply_changes(record_count, changes)?;
        self.record_count = record_count as usize;
        Ok(())
    }
}
