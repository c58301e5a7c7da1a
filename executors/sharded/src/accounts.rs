//! The account list: routes ids to shards, runs the shards on threads and combines their roots.

use anyhow::{Result, ensure};
use zerocopy::FromZeros;

use crate::hashing::Tag;
use crate::merkle::{MerkleTree, hash_commitment};
use crate::parallel::Schedule;
use crate::records::{Account, Change, Digest, MAX_ACCOUNTS};
use crate::shard::{SHARD_CAPACITY, Shard};

#[derive(Default)]
pub struct Accounts {
    /// Shards past `account_count` are empty and allocated ahead of use.
    shards: Vec<Shard>,
    account_count: usize,
    committed_account_count: usize,
    /// The shards that the pending block modified.
    dirty_shard_indexes: Vec<usize>,
    /// The upper levels of the accounts tree. Its leaves are the shard roots.
    top_tree: MerkleTree,
    root: Digest,
}

impl Accounts {
    /// Loads the shards in parallel. `read_accounts(first_id, buffer)` fills `buffer` with consecutive accounts.
    pub fn load(account_count: usize, read_accounts: impl Fn(usize, &mut [u8]) -> Result<()> + Sync) -> Result<Self> {
        let mut accounts = Self { account_count, committed_account_count: account_count, ..Self::default() };
        accounts.reserve_accounts(0)?;
        let shard_count = accounts.shards.len();
        let schedule = Schedule::from_record_count(account_count);
        let results = schedule.map_tasks(accounts.shards.iter_mut().enumerate(), |(shard_index, shard)| {
            let first_id = shard_index * SHARD_CAPACITY;
            shard.load_accounts(SHARD_CAPACITY.min(account_count - first_id), |buffer| read_accounts(first_id, buffer))
        });
        results.into_iter().collect::<Result<()>>()?;
        accounts.update_root(0..shard_count);
        Ok(accounts)
    }

    /// Allocates shards for `additional_count` more accounts, so that appending them cannot fail.
    pub fn reserve_accounts(&mut self, additional_count: usize) -> Result<()> {
        let use_huge_pages = self.account_count >= SHARD_CAPACITY;
        while self.shards.len() * SHARD_CAPACITY < self.account_count + additional_count {
            self.shards.push(Shard::allocate(self.shards.len(), use_huge_pages)?);
        }
        Ok(())
    }

    pub fn get_root(&self) -> Digest {
        self.root
    }

    pub fn get_account_count(&self) -> u64 {
        self.account_count as u64
    }

    #[inline]
    pub fn get_account(&self, id: u32) -> Option<&Account> {
        let id = id as usize;
        (id < self.account_count).then(|| self.shards[id / SHARD_CAPACITY].get_account(id % SHARD_CAPACITY))
    }

    #[inline]
    pub fn prefetch_account(&self, id: u32) {
        if let Some(shard) = self.shards.get(id as usize / SHARD_CAPACITY) {
            shard.prefetch_account(id as usize % SHARD_CAPACITY);
        }
    }

    /// Adds the existing account `id` to the pending write set.
    #[inline]
    pub fn modify_account(&mut self, id: u32) -> &mut Account {
        let shard_index = id as usize / SHARD_CAPACITY;
        let shard = &mut self.shards[shard_index];
        if shard.count_changes() == 0 {
            self.dirty_shard_indexes.push(shard_index);
        }
        shard.modify_account(id as usize % SHARD_CAPACITY)
    }

    /// Appends `account` to reserved capacity and returns its id.
    pub fn append_account(&mut self, account: Account) -> u32 {
        let id = self.account_count as u32;
        self.account_count += 1;
        *self.modify_account(id) = account;
        id
    }

    /// Replaces `changes` with the pending block's changes (E13) and updates the root.
    pub fn finish_block(&mut self, changes: &mut Vec<Change>, schedule: Schedule) {
        self.dirty_shard_indexes.sort_unstable();
        let change_count = self.dirty_shard_indexes.iter().map(|&index| self.shards[index].count_changes()).sum();
        changes.resize(change_count, Change::new_zeroed());
        let mut remaining_changes = changes.as_mut_slice();
        let tasks = select_shards(&mut self.shards, &self.dirty_shard_indexes).map(|shard| {
            let (shard_changes, rest) = std::mem::take(&mut remaining_changes).split_at_mut(shard.count_changes());
            remaining_changes = rest;
            (shard, shard_changes)
        });
        schedule.map_tasks(tasks, |(shard, shard_changes)| shard.finish_block(shard_changes));
        self.update_root(self.dirty_shard_indexes.clone());
    }

    pub fn commit_block(&mut self) {
        for shard_index in self.dirty_shard_indexes.drain(..) {
            self.shards[shard_index].commit_block();
        }
        self.committed_account_count = self.account_count;
    }

    pub fn discard_block(&mut self, schedule: Schedule) {
        let mut shard_indexes = std::mem::take(&mut self.dirty_shard_indexes);
        schedule.map_tasks(select_shards(&mut self.shards, &shard_indexes), Shard::discard_block);
        self.account_count = self.committed_account_count;
        // The top tree may shrink, which changes the path of its last leaf.
        let last_index = (self.account_count - 1) / SHARD_CAPACITY;
        shard_indexes.retain(|&index| index < last_index);
        shard_indexes.push(last_index);
        self.update_root(shard_indexes);
    }

    /// E17, step 1.
    pub fn apply_changes(&mut self, changes: &[Change], schedule: Schedule) -> Result<()> {
        let new_account_count = validate_changes(changes, self.account_count)?;
        self.reserve_accounts(new_account_count - self.account_count)?;
        self.account_count = new_account_count;
        self.committed_account_count = new_account_count;

        let (mut shard_indexes, mut groups) = (Vec::new(), Vec::new());
        let get_shard_index = |change: &Change| change.id.get() as usize / SHARD_CAPACITY;
        let mut remaining_changes = changes;
        while let Some(shard_index) = remaining_changes.first().map(get_shard_index) {
            let group_length = remaining_changes.partition_point(|change| get_shard_index(change) == shard_index);
            let (group, rest) = remaining_changes.split_at(group_length);
            shard_indexes.push(shard_index);
            groups.push(group);
            remaining_changes = rest;
        }
        let tasks = select_shards(&mut self.shards, &shard_indexes).zip(groups);
        schedule.map_tasks(tasks, |(shard, group)| shard.apply_changes(group));
        self.update_root(shard_indexes);
        Ok(())
    }

    fn update_root(&mut self, shard_indexes: impl IntoIterator<Item = usize>) {
        let leaves = shard_indexes.into_iter().map(|index| (index, self.shards[index].get_root()));
        let merkle_root = self.top_tree.update_leaves(self.account_count.div_ceil(SHARD_CAPACITY), leaves);
        self.root = hash_commitment(Tag::Accounts, self.account_count, &merkle_root);
    }
}

/// Yields the shards at the strictly ascending `shard_indexes`.
fn select_shards<'a>(shards: &'a mut [Shard], shard_indexes: &[usize]) -> impl Iterator<Item = &'a mut Shard> {
    let mut remaining_shards = shards.iter_mut();
    let mut next_index = 0;
    shard_indexes.iter().filter_map(move |&shard_index| {
        let shard = remaining_shards.nth(shard_index - next_index)?;
        next_index = shard_index + 1;
        Some(shard)
    })
}

/// Checks the change ids against E17 and returns the account count after the changes.
fn validate_changes(changes: &[Change], mut account_count: usize) -> Result<usize> {
    let mut min_id = 0;
    for change in changes {
        let id = change.id.get() as usize;
        ensure!(id >= min_id, "change ids are not strictly ascending: {id} follows {}", min_id - 1);
        ensure!((id as u64) < MAX_ACCOUNTS, "change id {id} is not below MAX_ACCOUNTS ({MAX_ACCOUNTS})");
        ensure!(id <= account_count, "change id {id} exceeds account_count {account_count}");
        min_id = id + 1;
        account_count = account_count.max(min_id);
    }
    Ok(account_count)
}
