//! The accounts of a partial state during one block: a witness (X15), which is verified and then modified in place.
//!
//! The last account's leaf ends the witness. A new account is therefore appended to its bytes, in a selected leaf,
//! and the modified witness proves the new branch roots.

use std::io::Read;
use std::sync::OnceLock;

use anyhow::{Context, Result, bail, ensure};
use zerocopy::little_endian::U32;
use zerocopy::{FromBytes, FromZeros, IntoBytes};

use crate::branch_proof::{Proof, compute_branch_roots, list_set_bits};
use crate::branch_tree::{BranchChange, BranchTree};
use crate::memory::{Region, prefetch_value};
use crate::merkle::RECORDS_PER_LEAF;
use crate::parallel::Schedule;
use crate::records::{ACCOUNTS_PER_BRANCH, Account, Change};

/// About 128 KiB, which stay in the L2 cache between reading and hashing.
const PROOFS_PER_TASK: usize = 256;
const BRANCHES_PER_WORD: usize = u32::BITS as usize;

#[derive(Clone, FromBytes, IntoBytes)]
#[repr(C)]
struct Entry {
    branch_index: U32,
    leaf_mask: u8,
}

/// Finds the proofs of `BRANCHES_PER_WORD` consecutive branches without a search or a hash function.
#[derive(Clone, Copy, Default)]
struct DirectoryWord {
    /// One bit per branch that has a proof.
    branch_bits: u32,
    first_proof_index: u32,
}

pub struct Witness {
    /// The proofs, in the first `length` bytes. The buffer is reused, which avoids page faults.
    buffer: Region,
    length: usize,
    /// By ascending branch index.
    proofs: Vec<Proof>,
    directory: Vec<DirectoryWord>,
    account_count: usize,
    /// An account that the block used, but whose leaf is absent. The block then fails.
    missing_id: OnceLock<u32>,
    /// Takes the writes to such an account.
    scratch_account: Account,
}

impl Witness {
    pub fn new() -> Result<Self> {
        Ok(Self {
            buffer: Region::allocate(0, false)?,
            length: 0,
            proofs: Vec::new(),
            directory: Vec::new(),
            account_count: 0,
            missing_id: OnceLock::new(),
            scratch_account: Account::new_zeroed(),
        })
    }

    /// Replaces the witness with the next `byte_count` bytes of `input`, and verifies its proofs while they arrive.
    /// Reserves memory for `max_new_count` new accounts.
    pub fn read_proofs(
        &mut self,
        input: &mut impl Read,
        byte_count: usize,
        tree: &BranchTree,
        max_new_count: usize,
    ) -> Result<()> {
        self.read_entries(input, byte_count, tree, max_new_count)?;
        let capacity = self.length + max_new_count * size_of::<Account>();
        if capacity > self.buffer.len() {
            self.buffer = Region::allocate(capacity.next_power_of_two(), true)?;
        }
        let mut remaining_bytes = &mut self.buffer[..self.length];
        let tasks = self.proofs.chunks(PROOFS_PER_TASK).map(|proofs| {
            let length = proofs[proofs.len() - 1].get_end_offset() - proofs[0].offset as usize;
            let bytes =
                remaining_bytes.split_off_mut(..length.min(remaining_bytes.len())).expect("the length is bounded");
            input.read_exact(bytes).context("cannot read the witness's proofs")?;
            Ok((proofs, &*bytes))
        });
        Schedule::from_record_count(self.proofs.len()).run_streamed_tasks(tasks, |(proofs, bytes)| {
            proofs.iter().for_each(|proof| prefetch_value(&tree.get_branch_root(proof.branch_index)[0]));
            let roots = compute_branch_roots(proofs, bytes, proofs[0].offset as usize);
            for (&Proof { branch_index, .. }, root) in proofs.iter().zip(&roots) {
                ensure!(
                    root == tree.get_branch_root(branch_index),
                    "the proof of branch {branch_index} does not give its root"
                );
            }
            Ok(())
        })
    }

    fn read_entries(
        &mut self,
        input: &mut impl Read,
        byte_count: usize,
        tree: &BranchTree,
        max_new_count: usize,
    ) -> Result<()> {
        let entry_count =
            U32::read_from_io(&mut *input).context("cannot read the witness's entry_count")?.get() as usize;
        let proof_bytes = byte_count
            .checked_sub(size_of::<U32>() + entry_count * size_of::<Entry>())
            .filter(|&proof_bytes| proof_bytes >= entry_count * size_of::<Account>())
            .with_context(|| format!("a witness of {byte_count} bytes is too short for entry_count {entry_count}"))?;
        let mut entries = vec![Entry::new_zeroed(); entry_count];
        input.read_exact(entries.as_mut_bytes()).context("cannot read the witness's entries")?;

        for proof in self.proofs.drain(..) {
            self.directory[proof.branch_index as usize / BRANCHES_PER_WORD].branch_bits = 0;
        }
        self.account_count = tree.get_account_count();
        let word_count = (self.account_count + max_new_count).div_ceil(ACCOUNTS_PER_BRANCH * BRANCHES_PER_WORD);
        self.directory.resize(word_count.max(self.directory.len()), DirectoryWord::default());
        let (mut min_index, mut offset, branch_count) = (0, 0, tree.count_branches() as u32);
        for Entry { branch_index, leaf_mask } in entries {
            let branch_index = branch_index.get();
            ensure!(branch_index >= min_index, "branch indexes are not strictly ascending at {branch_index}");
            ensure!(
                branch_index < branch_count,
                "branch index {branch_index} is not below the branch count {branch_count}"
            );
            ensure!(leaf_mask != 0, "the leaf mask of branch {branch_index} is 0");
            ensure!(offset < proof_bytes, "the proof of branch {branch_index} starts after the end of the frame");
            let proof = Proof { dirty_accounts: 0, branch_index, offset: offset as u32, leaf_mask };
            (min_index, offset) = (branch_index + 1, proof.get_end_offset());
            self.append_proof(proof);
        }
        let last_id = self.account_count - 1;
        let (proof_index, last_offset) = self
            .locate_account(last_id as u32)
            .with_context(|| format!("the witness lacks the leaf of the last account, {last_id}"))?;
        let leaf_mask = self.proofs[proof_index].leaf_mask;
        ensure!(
            leaf_mask.ilog2() as usize == last_id % ACCOUNTS_PER_BRANCH / RECORDS_PER_LEAF,
            "leaf mask {leaf_mask:#04x} of the last branch selects a leaf that does not exist"
        );
        self.length = last_offset + size_of::<Account>();
        ensure!(self.length == proof_bytes, "the witness's proofs have {proof_bytes} bytes, expected {}", self.length);
        Ok(())
    }

    #[inline]
    fn append_proof(&mut self, proof: Proof) {
        let word = &mut self.directory[proof.branch_index as usize / BRANCHES_PER_WORD];
        word.first_proof_index = self.proofs.len() as u32 - word.branch_bits.count_ones();
        word.branch_bits |= 1 << (proof.branch_index as usize % BRANCHES_PER_WORD);
        self.proofs.push(proof);
    }

    #[inline]
    fn find_proof_index(&self, id: u32) -> Option<usize> {
        let branch_index = id as usize / ACCOUNTS_PER_BRANCH;
        let (word, bit) =
            (self.directory.get(branch_index / BRANCHES_PER_WORD)?, 1 << (branch_index % BRANCHES_PER_WORD));
        (word.branch_bits & bit != 0)
            .then(|| (word.first_proof_index + (word.branch_bits & (bit - 1)).count_ones()) as usize)
    }

    /// Returns the index of the account's proof and the account's offset, if its leaf is selected.
    #[inline]
    fn locate_account(&self, id: u32) -> Option<(usize, usize)> {
        let (proof_index, index) = (self.find_proof_index(id)?, id as usize % ACCOUNTS_PER_BRANCH);
        let proof = &self.proofs[proof_index];
        (proof.leaf_mask >> (index / RECORDS_PER_LEAF) & 1 == 1).then(|| (proof_index, proof.get_account_offset(index)))
    }

    #[inline]
    fn view_account(&self, offset: usize) -> &Account {
        Account::ref_from_prefix(&self.buffer[offset..]).expect("the proofs are within the buffer").0
    }

    #[cold]
    fn report_missing_account(&self, id: u32) {
        self.missing_id.get_or_init(|| id);
    }

    pub fn get_account_count(&self) -> usize {
        self.account_count
    }

    #[inline]
    pub fn get_account(&self, id: u32) -> Option<&Account> {
        if id as usize >= self.account_count {
            return None;
        }
        let Some((_, offset)) = self.locate_account(id) else {
            self.report_missing_account(id);
            return None;
        };
        Some(self.view_account(offset))
    }

    /// Each pass loads what the next one reads, so that the cache misses of all `ids` overlap.
    #[inline]
    pub fn prefetch_accounts(&self, ids: impl Iterator<Item = u32> + Clone) {
        for id in ids.clone() {
            self.directory
                .get(id as usize / ACCOUNTS_PER_BRANCH / BRANCHES_PER_WORD)
                .into_iter()
                .for_each(prefetch_value);
        }
        for id in ids.clone() {
            self.find_proof_index(id)
                .and_then(|proof_index| self.proofs.get(proof_index))
                .into_iter()
                .for_each(prefetch_value);
        }
        for (_, offset) in ids.filter_map(|id| self.locate_account(id)) {
            self.buffer.get(offset..offset + size_of::<Account>()).into_iter().for_each(prefetch_value);
        }
    }

    /// Adds the existing account `id` to the block's write set.
    #[inline]
    pub fn modify_account(&mut self, id: u32) -> &mut Account {
        let Some((proof_index, offset)) = self.locate_account(id) else {
            self.report_missing_account(id);
            return &mut self.scratch_account;
        };
        self.proofs[proof_index].dirty_accounts |= 1 << (id as usize % ACCOUNTS_PER_BRANCH);
        Account::mut_from_prefix(&mut self.buffer[offset..]).expect("the proofs are within the buffer").0
    }

    /// Appends `account` to reserved capacity and returns its id.
    pub fn append_account(&mut self, account: Account) -> u32 {
        let (id, index) = (self.account_count as u32, self.account_count % ACCOUNTS_PER_BRANCH);
        if index == 0 {
            let branch_index = id / ACCOUNTS_PER_BRANCH as u32;
            self.append_proof(Proof { dirty_accounts: 0, branch_index, offset: self.length as u32, leaf_mask: 0 });
        }
        self.proofs.last_mut().expect("the last account has a proof").leaf_mask |= 1 << (index / RECORDS_PER_LEAF);
        self.account_count += 1;
        self.length += size_of::<Account>();
        *self.modify_account(id) = account;
        id
    }

    /// Replaces `changes` with the block's changes (E13), and returns the new roots of their branches.
    pub fn finish_block(&self, changes: &mut Vec<Change<Account>>) -> Result<Vec<BranchChange>> {
        if let Some(id) = self.missing_id.get() {
            bail!("the witness lacks the leaf of account {id}");
        }
        let count_changes =
            |proofs: &[Proof]| proofs.iter().map(|proof| proof.dirty_accounts.count_ones() as usize).sum();
        let dirty_proofs: Vec<Proof> = self.proofs.iter().filter(|proof| proof.dirty_accounts != 0).copied().collect();
        changes.resize(count_changes(&dirty_proofs), Change::new_zeroed());
        let mut branch_changes = vec![BranchChange::new_zeroed(); dirty_proofs.len()];
        let mut remaining_changes = changes.as_mut_slice();
        let tasks = dirty_proofs.chunks(PROOFS_PER_TASK).zip(branch_changes.chunks_mut(PROOFS_PER_TASK)).map(
            |(proofs, branch_changes)| {
                (
                    proofs,
                    branch_changes,
                    remaining_changes.split_off_mut(..count_changes(proofs)).expect("the changes are counted"),
                )
            },
        );
        Schedule::from_record_count(dirty_proofs.len()).map_tasks(tasks, |(proofs, branch_changes, changes)| {
            let roots = compute_branch_roots(proofs, &self.buffer[..self.length], 0);
            let mut changes = changes.iter_mut();
            for ((proof, branch_change), root) in proofs.iter().zip(branch_changes).zip(roots) {
                *branch_change = Change { id: proof.branch_index.into(), record: root };
                for (index, change) in list_set_bits(proof.dirty_accounts).zip(&mut changes) {
                    let id = (proof.branch_index as usize * ACCOUNTS_PER_BRANCH + index) as u32;
                    *change = Change { id: id.into(), record: *self.view_account(proof.get_account_offset(index)) };
                }
            }
        });
        Ok(branch_changes)
    }
}
