//! What a partial state (X12) has in place of its accounts.

use anyhow::Result;

use crate::hashing::{Tag, hash_commitment};
use crate::mapped::{BURST_LENGTH, MappedArray, prefetch_record};
use crate::records::{Account, Change, Digest, MAX_MEMBERS};
use crate::totals::Totals;
use crate::tree::{Node, Tree, TreeOverlay, split_runs};
use crate::witness::{BRANCH_ACCOUNTS, Witness, get_branch_index};
use crate::workers::Workers;

pub type OpenedCounts = [u32; MAX_MEMBERS as usize + 1];

/// 2 MiB, the size of a huge page.
const LOAD_TASK_BRANCHES: usize = 1 << 16;

pub struct BranchStore {
    /// Its leaves are the branch roots.
    tree: Tree,
    pub account_count: usize,
    pub opened_counts: Totals,
    /// The supply in the checkpoint, which a state of version 1 has nowhere else.
    pub imported_supply: u64,
}

/// Restores a `BranchStore`. It has no inner nodes of the tree, which are hashed again.
pub struct BranchUndoLog {
    roots: Vec<Change<Digest>>,
    account_count: usize,
    opened_counts: Totals,
}

pub fn count_branches(account_count: usize) -> usize {
    account_count.div_ceil(BRANCH_ACCOUNTS)
}

impl BranchStore {
    /// `read_roots(first_index, buffer)` fills `buffer` with branch roots, starting at `first_index`.
    pub fn load_roots(
        workers: &Workers,
        account_count: usize,
        opened_counts: &OpenedCounts,
        imported_supply: u64,
        read_roots: impl Fn(usize, &mut [Digest]) -> Result<()> + Sync,
    ) -> Result<Self> {
        let mut roots = MappedArray::<Digest>::default();
        roots.resize(count_branches(account_count))?;
        workers.try_run_tasks(
            roots.len(),
            roots.chunks_mut(LOAD_TASK_BRANCHES).enumerate(),
            |(task_index, roots)| read_roots(task_index * LOAD_TASK_BRANCHES, roots),
        )?;
        let (tree, opened_counts) = (Tree::from_leaves(workers, roots)?, Totals::from_counts(opened_counts));
        Ok(Self { tree, account_count, opened_counts, imported_supply })
    }

    pub fn get_roots(&self) -> &[Digest] {
        self.tree.get_leaves()
    }

    /// Returns `accounts_root`.
    pub fn compute_root(&self) -> Digest {
        hash_commitment(Tag::Accounts, self.account_count, &self.tree.get_root())
    }

    /// Like `PageStore::build_overlay`. `witness` has the leaves of `changes`, and `account_count` accounts.
    pub fn build_overlay(
        &self,
        workers: &Workers,
        witness: &Witness,
        account_count: usize,
        changes: &[Change<Account>],
        overlay: &mut TreeOverlay,
    ) -> Digest {
        let branch_count = count_branches(account_count);
        let runs = split_runs(changes, branch_count, |change| get_branch_index(change.id) as usize);
        let root = self
            .tree
            .build_overlay(workers, overlay, branch_count, &runs, |run, roots| witness.hash_changes(run, roots));
        hash_commitment(Tag::Accounts, account_count, &root)
    }

    pub fn merge_overlay(
        &mut self,
        workers: &Workers,
        overlay: &TreeOverlay,
        account_count: usize,
        opened_counts: &Totals,
    ) -> Result<()> {
        (self.account_count, self.opened_counts) = (account_count, opened_counts.clone());
        self.tree.merge_overlay(workers, overlay)
    }

    /// Sets the number of branches, and replaces or appends `roots`. They ascend strictly, and include every new
    /// branch, or else the last one if the number falls.
    pub fn replace_roots(
        &mut self,
        workers: &Workers,
        branch_count: usize,
        roots: &[Change<Digest>],
        overlay: &mut TreeOverlay,
    ) -> Result<()> {
        let runs = split_runs(roots, branch_count, |root| root.id as usize);
        self.tree.build_overlay(workers, overlay, branch_count, &runs, |run, leaves| {
            leaves.extend(run.iter().map(|root| Node { index: root.id, digest: root.record }));
        });
        self.tree.merge_overlay(workers, overlay)
    }

    /// Returns the log that undoes `merge_overlay` with `overlay`.
    pub fn create_undo_log(&self, overlay: &TreeOverlay) -> BranchUndoLog {
        let committed = self.get_roots();
        let last_index = (committed.len() - 1) as u32;
        let mut roots = Vec::with_capacity(overlay.count_dirty_leaves() + 1);
        let indexes = overlay.list_dirty_leaves().filter(|index| *index < last_index).chain([last_index]);
        indexes.for_each(|id| roots.push(Change { id, record: Digest::default() }));
        for burst in roots.chunks_mut(BURST_LENGTH) {
            burst.iter().for_each(|root| prefetch_record(committed, root.id as usize));
            burst.iter_mut().for_each(|root| root.record = committed[root.id as usize]);
        }
        BranchUndoLog { roots, account_count: self.account_count, opened_counts: self.opened_counts.clone() }
    }

    pub fn undo_block(&mut self, workers: &Workers, log: BranchUndoLog, overlay: &mut TreeOverlay) -> Result<()> {
        (self.account_count, self.opened_counts) = (log.account_count, log.opened_counts);
        self.replace_roots(workers, count_branches(log.account_count), &log.roots, overlay)
    }
}
