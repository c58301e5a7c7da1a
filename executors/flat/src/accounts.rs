//! The account array, its Merkle tree and the undo log of the pending block.

use anyhow::{Result, ensure};

use crate::array::{Array, PREFETCH_DISTANCE, prefetch_element};
use crate::hashing::Tag;
use crate::layout::{Account, Change, Digest, MAX_ACCOUNTS};
use crate::merkle::{MerkleTree, UndoLog};
use crate::parallel::{join_tasks, map_chunks, sort_ids};

const CHANGES_PER_TASK: usize = 2048;

pub struct Accounts {
    records: Array<Account>,
    tree: MerkleTree<Account, 8>,
    committed_count: usize,
    /// The value before the pending block of each committed account that the block modified.
    undo_records: Array<Change>,
    tree_undo_log: UndoLog,
    /// One bit per account, set while the account is in `dirty_ids`.
    dirty_bitmap: Array<u8>,
    dirty_ids: Vec<u32>,
}

impl Accounts {
    pub fn new(records: Array<Account>) -> Self {
        let mut tree = MerkleTree::new(Tag::Accounts);
        tree.update_suffix(&records, 0);
        Self {
            tree,
            committed_count: records.len(),
            undo_records: Array::default(),
            tree_undo_log: UndoLog::default(),
            dirty_bitmap: Array::new_zeroed(records.len().div_ceil(8)),
            dirty_ids: Vec::new(),
            records,
        }
    }

    pub fn compute_root(&self) -> Digest {
        self.tree.compute_commitment()
    }

    pub fn get_count(&self) -> usize {
        self.records.len()
    }

    #[inline]
    pub fn get_account(&self, id: u32) -> Option<&Account> {
        self.records.get(id as usize)
    }

    #[inline]
    pub fn prefetch_account(&self, id: u32) {
        prefetch_element(&self.records, id as usize);
        prefetch_element(&self.dirty_bitmap, id as usize / 8);
    }

    /// Adds the existing account `id` to the write set and returns it for modification.
    #[inline]
    pub fn modify_account(&mut self, id: u32) -> &mut Account {
        let account = &mut self.records[id as usize];
        let (bits, mask) = (&mut self.dirty_bitmap[id as usize / 8], 1 << (id % 8));
        if *bits & mask == 0 {
            *bits |= mask;
            self.dirty_ids.push(id);
            if (id as usize) < self.committed_count {
                self.undo_records.push(Change { id: id.into(), account: *account });
            }
        }
        account
    }

    /// Appends `account`, adds it to the write set and returns its id. The count must be below `MAX_ACCOUNTS`.
    pub fn append_account(&mut self, account: Account) -> u32 {
        let id = self.records.len() as u32;
        self.push_record(account);
        self.modify_account(id);
        id
    }

    fn push_record(&mut self, account: Account) {
        self.records.push(account);
        self.dirty_bitmap.set_len(self.records.len().div_ceil(8));
    }

    /// Updates the tree and, concurrently, writes the block's changes (E13) to `changes`.
    pub fn finish_block(&mut self, changes: &mut Array<Change>) {
        sort_ids(&mut self.dirty_ids);
        let (records, ids, bitmap) = (&self.records[..], &self.dirty_ids, &mut self.dirty_bitmap[..]);
        changes.set_len(ids.len());
        join_tasks(
            || self.tree.update_records(records, ids.iter().copied(), Some(&self.tree_undo_log)),
            || {
                ids.iter().for_each(|&id| bitmap[id as usize / 8] = 0);
                map_chunks(changes, CHANGES_PER_TASK, |offset, chunk| copy_changes(records, &ids[offset..], chunk));
            },
        );
        self.dirty_ids.clear();
    }

    pub fn commit_block(&mut self) {
        self.committed_count = self.records.len();
        self.undo_records.set_len(0);
        self.tree_undo_log.clear_entries();
    }

    pub fn discard_block(&mut self) {
        self.records.set_len(self.committed_count);
        join_tasks(
            || store_changes(&mut self.records, &self.undo_records),
            || self.tree.revert_update(&self.tree_undo_log, self.committed_count),
        );
        self.commit_block();
    }

    /// E17, step 1.
    pub fn apply_changes(&mut self, changes: &[Change]) -> Result<()> {
        let mut previous_id = None;
        for change in changes {
            let (id, account_count) = (change.id.get(), self.records.len());
            if let Some(previous_id) = previous_id.replace(id) {
                ensure!(previous_id < id, "change ids are not strictly ascending: {id} follows {previous_id}");
            }
            ensure!((id as usize) < MAX_ACCOUNTS, "change id {id} is reserved");
            ensure!(id as usize <= account_count, "change id {id} exceeds account_count {account_count}");
            if id as usize == account_count {
                self.push_record(change.account);
            }
        }
        store_changes(&mut self.records, changes);
        self.tree.update_records(&self.records, changes.iter().map(|change| change.id.get()), None);
        self.committed_count = self.records.len();
        Ok(())
    }
}

/// Fills `changes` with the records of the first `changes.len()` of `ids`.
fn copy_changes(records: &[Account], ids: &[u32], changes: &mut [Change]) {
    for (position, (change, &id)) in changes.iter_mut().zip(ids).enumerate() {
        if let Some(&next_id) = ids.get(position + PREFETCH_DISTANCE) {
            prefetch_element(records, next_id as usize);
        }
        *change = Change { id: id.into(), account: records[id as usize] };
    }
}

fn store_changes(records: &mut [Account], changes: &[Change]) {
    for (position, change) in changes.iter().enumerate() {
        if let Some(next) = changes.get(position + PREFETCH_DISTANCE) {
            prefetch_element(records, next.id.get() as usize);
        }
        records[change.id.get() as usize] = change.account;
    }
}
