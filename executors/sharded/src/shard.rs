//! One range of account ids with its Merkle subtree and undo logs. One thread works on a shard at a time.

use anyhow::Result;
use zerocopy::{FromBytes, IntoBytes};

use crate::memory::{Region, prefetch_value};
use crate::merkle::{RECORDS_PER_LEAF, convert_to_parent_indexes, create_leaf_hasher, create_node_hasher};
use crate::records::{Account, Change, Digest};

/// A power of two, so that a shard's root is a node of the accounts tree. 12 MiB of accounts and 2 MiB of
/// digests fill exactly seven huge pages.
pub const SHARD_CAPACITY: usize = 1 << 18;
const LEAF_CAPACITY: usize = SHARD_CAPACITY / RECORDS_PER_LEAF;
const ACCOUNT_BYTES: usize = SHARD_CAPACITY * size_of::<Account>();
const TREE_BYTES: usize = 2 * LEAF_CAPACITY * size_of::<Digest>();

type AccountArray = [Account; SHARD_CAPACITY];

pub struct Shard {
    first_id: usize,
    account_count: usize,
    committed_account_count: usize,
    accounts: Region,
    /// Digests in binary heap order: the root is at index 1, and a level of capacity `n` starts at index `n`.
    tree: Region,
    /// One bit per account, set while the account is in `account_undo_log`.
    dirty_bitmap: Vec<u64>,
    account_undo_log: Vec<(u32, Account)>,
    tree_undo_log: Vec<(u32, Digest)>,
}

#[inline]
fn view_accounts(region: &Region) -> &AccountArray {
    AccountArray::ref_from_bytes(region).expect("the region has ACCOUNT_BYTES bytes")
}

#[inline]
fn view_accounts_mut(region: &mut Region) -> &mut AccountArray {
    AccountArray::mut_from_bytes(region).expect("the region has ACCOUNT_BYTES bytes")
}

impl Shard {
    pub fn allocate(shard_index: usize, use_huge_pages: bool) -> Result<Self> {
        Ok(Self {
            first_id: shard_index * SHARD_CAPACITY,
            account_count: 0,
            committed_account_count: 0,
            accounts: Region::allocate(ACCOUNT_BYTES, use_huge_pages)?,
            tree: Region::allocate(TREE_BYTES, use_huge_pages)?,
            dirty_bitmap: vec![0; SHARD_CAPACITY / 64],
            account_undo_log: Vec::new(),
            tree_undo_log: Vec::new(),
        })
    }

    /// Fills an empty shard with the `account_count` accounts that `read_accounts` writes to its argument.
    pub fn load_accounts(
        &mut self,
        account_count: usize,
        read_accounts: impl FnOnce(&mut [u8]) -> Result<()>,
    ) -> Result<()> {
        read_accounts(view_accounts_mut(&mut self.accounts)[..account_count].as_mut_bytes())?;
        self.account_count = account_count;
        self.rehash_accounts((0..account_count).step_by(RECORDS_PER_LEAF), false);
        self.commit_block();
        Ok(())
    }

    pub fn get_root(&self) -> Digest {
        self.tree.as_chunks().0[1]
    }

    pub fn count_changes(&self) -> usize {
        self.account_undo_log.len()
    }

    #[inline]
    pub fn get_account(&self, index: usize) -> &Account {
        &view_accounts(&self.accounts)[index]
    }

    #[inline]
    pub fn prefetch_account(&self, index: usize) {
        prefetch_value(self.get_account(index));
        prefetch_value(&self.dirty_bitmap[index / 64]);
    }

    /// Adds the account to the pending write set. An `index` equal to the account count appends an account.
    #[inline]
    pub fn modify_account(&mut self, index: usize) -> &mut Account {
        let account = &mut view_accounts_mut(&mut self.accounts)[index];
        let (word, mask) = (&mut self.dirty_bitmap[index / 64], 1 << (index % 64));
        if *word & mask == 0 {
            *word |= mask;
            self.account_undo_log.push((index as u32, *account));
            self.account_count = self.account_count.max(index + 1);
        }
        account
    }

    /// Writes the pending block's `count_changes()` records to `changes` and updates the subtree.
    pub fn finish_block(&mut self, changes: &mut [Change]) {
        let mut indexes: Vec<u32> = self.account_undo_log.iter().map(|(index, _)| *index).collect();
        indexes.sort_unstable();
        self.rehash_accounts(indexes.iter().map(|&index| index as usize), true);
        for (change, index) in changes.iter_mut().zip(indexes) {
            let index = index as usize;
            *change = Change { id: ((self.first_id + index) as u32).into(), account: *self.get_account(index) };
            self.dirty_bitmap[index / 64] = 0;
        }
    }

    pub fn commit_block(&mut self) {
        self.committed_account_count = self.account_count;
        self.clear_undo_logs();
    }

    pub fn discard_block(&mut self) {
        let accounts = view_accounts_mut(&mut self.accounts);
        for &(index, account) in &self.account_undo_log {
            accounts[index as usize] = account;
        }
        let nodes: &mut [Digest] = self.tree.as_chunks_mut().0;
        for &(index, digest) in &self.tree_undo_log {
            nodes[index as usize] = digest;
        }
        self.account_count = self.committed_account_count;
        self.clear_undo_logs();
    }

    /// Keeps about the capacity that this block used, so a burst in one shard does not stay resident.
    fn clear_undo_logs(&mut self) {
        const MIN_RETAINED_ENTRIES: usize = 4096;
        self.account_undo_log.shrink_to(MIN_RETAINED_ENTRIES.max(4 * self.account_undo_log.len()));
        self.tree_undo_log.shrink_to(MIN_RETAINED_ENTRIES.max(4 * self.tree_undo_log.len()));
        self.account_undo_log.clear();
        self.tree_undo_log.clear();
    }

    /// Writes validated `changes`, all in this shard's range, with no undo log.
    pub fn apply_changes(&mut self, changes: &[Change]) {
        let first_id = self.first_id;
        let get_index = |change: &Change| change.id.get() as usize - first_id;
        let accounts = view_accounts_mut(&mut self.accounts);
        for change in changes {
            accounts[get_index(change)] = change.account;
            self.account_count = self.account_count.max(get_index(change) + 1);
        }
        self.rehash_accounts(changes.iter().map(get_index), false);
        self.commit_block();
    }

    /// Recomputes the paths from the ascending `account_indexes` to the root, one level at a time.
    fn rehash_accounts(&mut self, account_indexes: impl Iterator<Item = usize>, record_undo: bool) {
        let mut indexes: Vec<usize> = account_indexes.map(|index| index / RECORDS_PER_LEAF).collect();
        indexes.dedup();
        let accounts = &view_accounts(&self.accounts)[..self.account_count];
        let nodes: &mut [Digest] = self.tree.as_chunks_mut().0;
        let mut record_old_digest = |node_index: usize, digest: Digest| {
            if record_undo {
                self.tree_undo_log.push((node_index as u32, digest));
            }
        };
        create_leaf_hasher().update_digests(accounts, &indexes, &mut nodes[LEAF_CAPACITY..], |index, digest| {
            record_old_digest(LEAF_CAPACITY + index, digest)
        });

        let mut node_hasher = create_node_hasher();
        let (mut level_start, mut level_length) = (LEAF_CAPACITY, accounts.len().div_ceil(RECORDS_PER_LEAF));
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
