//! The account tree of a partial state, from the branch roots up (X12), in shards of 2^15 branches.

use anyhow::{Result, ensure};

use crate::hashing::Tag;
use crate::memory::prefetch_value;
use crate::merkle::{MerkleTree, hash_commitment};
use crate::parallel::{Schedule, select_items};
use crate::records::{ACCOUNTS_PER_BRANCH, Change, Digest, MAX_ACCOUNTS};
use crate::subtree::{LEAF_CAPACITY, Subtree, group_tasks, rehash_ancestors};

/// A branch index and its root (X17).
pub type BranchChange = Change<Digest>;

/// What reverts one update.
pub struct BranchUndo {
    account_count: usize,
    previous_roots: Vec<BranchChange>,
}

#[derive(Default)]
pub struct BranchTree {
    shards: Vec<Subtree>,
    account_count: usize,
    /// The upper levels. Its leaves are the shard roots.
    top_tree: MerkleTree,
    root: Digest,
}

impl BranchTree {
    /// `read_roots(first_index, buffer)` fills `buffer` with consecutive branch roots.
    pub fn load(account_count: usize, read_roots: impl Fn(usize, &mut [u8]) -> Result<()> + Sync) -> Result<Self> {
        let mut tree = Self::default();
        tree.resize_shards(account_count)?;
        let schedule = Schedule::from_record_count(tree.count_branches());
        let results = schedule.map_tasks(tree.shards.iter_mut().enumerate(), |(shard_index, shard)| {
            read_roots(shard_index * LEAF_CAPACITY, shard.get_leaves_mut().as_flattened_mut())
                .map(|()| shard.hash_all_levels())
        });
        results.into_iter().collect::<Result<()>>()?;
        tree.update_root(0..tree.shards.len());
        Ok(tree)
    }

    pub fn get_root(&self) -> Digest {
        self.root
    }

    pub fn get_account_count(&self) -> usize {
        self.account_count
    }

    pub fn count_branches(&self) -> usize {
        self.account_count.div_ceil(ACCOUNTS_PER_BRANCH)
    }

    #[inline]
    pub fn get_branch_root(&self, index: u32) -> &Digest {
        self.shards[index as usize / LEAF_CAPACITY].get_leaf(index as usize % LEAF_CAPACITY)
    }

    /// Writes `changes`, which ascend by index and include every new branch, and the last one if `account_count` falls.
    pub fn update_branches(&mut self, account_count: usize, mut changes: Vec<BranchChange>) -> Result<BranchUndo> {
        let previous_count = self.account_count;
        self.resize_shards(account_count)?;
        let schedule = Schedule::from_record_count(changes.len());
        let get_index = |change: &BranchChange| change.id.get() as usize;
        let groups: Vec<_> = changes
            .chunk_by_mut(|left, right| get_index(left) / LEAF_CAPACITY == get_index(right) / LEAF_CAPACITY)
            .collect();
        let shard_indexes: Vec<_> = groups.iter().map(|group| get_index(&group[0]) / LEAF_CAPACITY).collect();
        let tasks = select_items(self.shards.iter_mut(), shard_indexes.iter().copied()).zip(groups);
        schedule.map_tasks(group_tasks(tasks, |group| group.len()), |(mut shards, groups)| {
            let mut indexes = Vec::with_capacity(groups.iter().map(|group| group.len()).sum());
            for (shard_index, (shard, group)) in shards.iter_mut().zip(groups).enumerate() {
                let leaves = shard.get_leaves_mut();
                group.iter().for_each(|change| prefetch_value(&leaves[get_index(change) % LEAF_CAPACITY][0]));
                for change in group {
                    let index = get_index(change) % LEAF_CAPACITY;
                    std::mem::swap(&mut leaves[index], &mut change.record);
                    indexes.push(shard_index * LEAF_CAPACITY + index);
                }
            }
            rehash_ancestors(&mut shards, indexes);
        });
        self.update_root(shard_indexes);
        Ok(BranchUndo { account_count: previous_count, previous_roots: changes })
    }

    /// Reverts the newest update.
    pub fn revert_update(&mut self, BranchUndo { account_count, mut previous_roots }: BranchUndo) -> Result<()> {
        let last_index = ((account_count - 1) / ACCOUNTS_PER_BRANCH) as u32;
        previous_roots.retain(|change| change.id.get() <= last_index);
        if previous_roots.last().is_none_or(|change| change.id != last_index) {
            previous_roots.push(Change { id: last_index.into(), record: *self.get_branch_root(last_index) });
        }
        self.update_branches(account_count, previous_roots).map(drop)
    }

    /// X17.
    pub fn apply_changes(&mut self, account_count: u64, changes: &[BranchChange]) -> Result<()> {
        let min_count = self.account_count as u64;
        ensure!(
            (min_count..=MAX_ACCOUNTS).contains(&account_count),
            "account_count {account_count} is outside {min_count} to {MAX_ACCOUNTS}"
        );
        ensure!(changes.is_sorted_by(|left, right| left.id < right.id), "branch indexes are not strictly ascending");
        let (previous_count, branch_count) =
            (self.count_branches(), (account_count as usize).div_ceil(ACCOUNTS_PER_BRANCH));
        let count_changes_below = |end: usize| changes.partition_point(|change| (change.id.get() as usize) < end);
        ensure!(
            count_changes_below(branch_count) == changes.len(),
            "a branch index is not below the branch count {branch_count}"
        );
        let (change_count, new_count) =
            (changes.len() - count_changes_below(previous_count), branch_count - previous_count);
        ensure!(change_count == new_count, "only {change_count} of {new_count} new branches have a change");
        self.update_branches(account_count as usize, changes.to_vec()).map(drop)
    }

    fn resize_shards(&mut self, account_count: usize) -> Result<()> {
        let first_resized_index = (self.account_count.min(account_count) / ACCOUNTS_PER_BRANCH) / LEAF_CAPACITY;
        self.account_count = account_count;
        let branch_count = self.count_branches();
        self.shards.truncate(branch_count.div_ceil(LEAF_CAPACITY));
        while self.shards.len() * LEAF_CAPACITY < branch_count {
            // A huge page for a mostly empty shard would dominate the memory of a small state.
            let is_full = (self.shards.len() + 1) * LEAF_CAPACITY <= branch_count;
            self.shards.push(Subtree::allocate(is_full || self.shards.len() >= 8)?);
        }
        for (shard_index, shard) in self.shards.iter_mut().enumerate().skip(first_resized_index) {
            shard.leaf_count = LEAF_CAPACITY.min(branch_count - shard_index * LEAF_CAPACITY);
        }
        Ok(())
    }

    fn update_root(&mut self, shard_indexes: impl IntoIterator<Item = usize>) {
        let leaves = shard_indexes.into_iter().map(|index| (index, self.shards[index].get_root()));
        let merkle_root = self.top_tree.update_leaves(self.shards.len(), leaves);
        self.root = hash_commitment(Tag::Accounts, self.account_count, &merkle_root);
    }
}
