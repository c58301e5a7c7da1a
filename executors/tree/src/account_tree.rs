//! The account list as a persistent Merkle tree with fan-out 8.
//!
//! A leaf holds one E15 group of accounts. A branch holds three levels of the binary tree of E14. The depth is
//! fixed: a branch with one child passes that child's digest up unchanged, so surplus levels need no hashing.

use crate::arena::{Arena, NULL_SLOT, Slot, WriteMode};
use crate::merkle::{Digest, GROUP_SIZE, Tag, hash_commitment, hash_leaf, hash_pair};
use crate::parallel::{MIN_PARALLEL_RECORDS, process_chunks};
use crate::prefetch::{prefetch_line, prefetch_value};
use crate::records::{Account, Change};
use anyhow::Result;
use bytemuck::{Pod, Zeroable};
use std::ops::Range;

const FAN_OUT: usize = 8;
const FAN_OUT_BITS: usize = 3;
/// 8^10 leaves of 8 accounts cover `MAX_ACCOUNTS`.
const BRANCH_LEVELS: usize = 10;
/// Lookups that descend together, so that their cache misses overlap.
const LOOKUP_BATCH: usize = 64;
const LOOKUPS_PER_TASK: usize = 1024;
/// Bounds the temporary memory of an update.
pub const CHANGES_PER_BATCH: usize = 1 << 16;

type Leaf = [Account; GROUP_SIZE];

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Branch {
    children: [Slot; FAN_OUT],
    /// A binary heap without its root, which the parent stores: heap index `i` is at `digests[i - 2]`, and the
    /// digest of child `c` has heap index `FAN_OUT + c`.
    digests: [Digest; 2 * FAN_OUT - 2],
}

impl Branch {
    /// Stores the children at `range` of `level`, rehashes their ancestors and returns the branch's digest.
    fn update_children(&mut self, level: &DirtyLevel, digests: &[Digest], range: Range<usize>) -> Digest {
        let mut dirty_mask = 0u32;
        for index in range {
            let child = level.positions[index] as usize % FAN_OUT;
            self.children[child] = level.slots[index];
            self.digests[FAN_OUT + child - 2] = digests[index];
            dirty_mask |= 1 << ((FAN_OUT + child) / 2);
        }
        loop {
            let heap_index = dirty_mask.ilog2() as usize;
            let digest = self.compute_digest(heap_index);
            if heap_index == 1 {
                return digest;
            }
            self.digests[heap_index - 2] = digest;
            dirty_mask = (dirty_mask ^ (1 << heap_index)) | (1 << (heap_index / 2));
        }
    }

    fn compute_digest(&self, heap_index: usize) -> Digest {
        let right_index = 2 * heap_index + 1;
        let first_right_child = (right_index << (FAN_OUT.ilog2() - right_index.ilog2())) - FAN_OUT;
        let (left, right) = (&self.digests[right_index - 3], &self.digests[right_index - 2]);
        if self.children[first_right_child] == NULL_SLOT { *left } else { hash_pair(left, right) }
    }
}

/// The nodes of one tree level that an update rewrites, from left to right.
struct DirtyLevel {
    /// Each node's index within its level.
    positions: Vec<u32>,
    /// Node `i` covers elements `offsets[i]..offsets[i + 1]` of the level below, or of the input for leaves.
    offsets: Vec<u32>,
    slots: Vec<Slot>,
}

impl DirtyLevel {
    /// Groups the ascending positions of the level below by parent.
    fn from_children(child_positions: impl ExactSizeIterator<Item = u32>) -> Self {
        let child_count = child_positions.len();
        let mut positions = Vec::with_capacity(child_count);
        let mut offsets = Vec::with_capacity(child_count + 1);
        for (offset, child_position) in child_positions.enumerate() {
            let position = child_position >> FAN_OUT_BITS;
            if positions.last() != Some(&position) {
                positions.push(position);
                offsets.push(offset as u32);
            }
        }
        offsets.push(child_count as u32);
        Self { positions, offsets, slots: Vec::new() }
    }

    fn get_child_range(&self, index: usize) -> Range<usize> {
        self.offsets[index] as usize..self.offsets[index + 1] as usize
    }
}

/// An immutable snapshot of the account list. Versions share every node that they have in common.
#[derive(Clone, Copy)]
pub struct Version {
    root_slot: Slot,
    merkle_root: Digest,
    pub account_count: u32,
}

impl Version {
    pub const EMPTY: Self = Self { root_slot: NULL_SLOT, merkle_root: [0; 32], account_count: 0 };

    pub fn compute_accounts_root(&self) -> Digest {
        hash_commitment(Tag::Accounts, self.account_count as usize, &self.merkle_root)
    }
}

pub struct AccountTree {
    leaves: Arena<Leaf>,
    branches: Arena<Branch>,
}

impl AccountTree {
    pub fn new() -> Result<Self> {
        Ok(Self { leaves: Arena::new()?, branches: Arena::new()? })
    }

    /// Fills in the `account` of each record from its `id`, which must exist in `version`.
    pub fn load_accounts(&self, version: Version, records: &mut [Change]) {
        process_chunks(records, LOOKUPS_PER_TASK, records.len() >= MIN_PARALLEL_RECORDS, |_, records| {
            records.chunks_mut(LOOKUP_BATCH).for_each(|batch| self.load_batch(version, batch));
        });
    }

    fn load_batch(&self, version: Version, records: &mut [Change]) {
        let mut slots = [version.root_slot; LOOKUP_BATCH];
        for level in (1..=BRANCH_LEVELS).rev() {
            for (slot, record) in slots.iter_mut().zip(records.iter()) {
                let id = record.id.get() as usize;
                *slot = self.branches.get_node(*slot).children[(id >> (level * FAN_OUT_BITS)) % FAN_OUT];
                if level == 1 {
                    prefetch_value(&self.leaves.get_node(*slot)[id % GROUP_SIZE]);
                } else {
                    prefetch_line(self.branches.get_node(*slot));
                }
            }
        }
        for (&slot, record) in slots.iter().zip(records) {
            record.account = self.leaves.get_node(slot)[record.id.get() as usize % GROUP_SIZE];
        }
    }

    /// Returns `version` with `changes` written. Their ids must ascend and leave no gap after the last account.
    pub fn write_changes(&mut self, mut version: Version, changes: &[Change], mode: WriteMode) -> Result<Version> {
        for batch in changes.chunks(CHANGES_PER_BATCH) {
            version = self
                .write_accounts(version, batch.len(), mode, |index| (batch[index].id.get(), &batch[index].account))?;
        }
        Ok(version)
    }

    /// Returns `version` with non-empty `accounts` appended in place.
    pub fn append_accounts(&mut self, version: Version, accounts: &[Account]) -> Result<Version> {
        self.write_accounts(version, accounts.len(), WriteMode::InPlace, |index| {
            (version.account_count + index as u32, &accounts[index])
        })
    }

    /// Rewrites the dirty paths bottom-up, one level at a time. `get_entry` maps an index to an id and its account.
    fn write_accounts<'a>(
        &mut self,
        version: Version,
        entry_count: usize,
        mode: WriteMode,
        get_entry: impl Fn(usize) -> (u32, &'a Account) + Sync,
    ) -> Result<Version> {
        let account_count = version.account_count.max(get_entry(entry_count - 1).0 + 1);
        let mut levels = self.find_dirty_levels(version, (0..entry_count).map(|index| get_entry(index).0));

        let mut slots = std::mem::take(&mut levels[0].slots);
        let mut digests = vec![[0; 32]; slots.len()];
        self.leaves.rewrite_nodes(&mut slots, mode, &mut digests, |index, leaf| {
            for (id, account) in levels[0].get_child_range(index).map(&get_entry) {
                leaf[id as usize % GROUP_SIZE] = *account;
            }
            let first_id = levels[0].positions[index] as usize * GROUP_SIZE;
            hash_leaf(&leaf[..GROUP_SIZE.min(account_count as usize - first_id)])
        })?;

        for level in 1..=BRANCH_LEVELS {
            levels[level - 1].slots = slots;
            slots = std::mem::take(&mut levels[level].slots);
            let child_digests = std::mem::replace(&mut digests, vec![[0; 32]; slots.len()]);
            self.branches.rewrite_nodes(&mut slots, mode, &mut digests, |index, branch| {
                branch.update_children(&levels[level - 1], &child_digests, levels[level].get_child_range(index))
            })?;
        }
        Ok(Version { root_slot: slots[0], merkle_root: digests[0], account_count })
    }

    /// Lists the nodes on the paths to `ids` with their slots in `version`. Level 0 holds the leaves.
    fn find_dirty_levels(&self, version: Version, ids: impl ExactSizeIterator<Item = u32>) -> Vec<DirtyLevel> {
        let mut levels = vec![DirtyLevel::from_children(ids)];
        for level in 0..BRANCH_LEVELS {
            levels.push(DirtyLevel::from_children(levels[level].positions.iter().copied()));
        }
        levels[BRANCH_LEVELS].slots = vec![version.root_slot];
        for level in (0..BRANCH_LEVELS).rev() {
            let (positions, parents) = (&levels[level].positions, &levels[level + 1]);
            let mut slots = Vec::with_capacity(positions.len());
            for (index, &parent_slot) in parents.slots.iter().enumerate() {
                if let Some(&upcoming_slot) = parents.slots.get(index + LOOKUP_BATCH) {
                    prefetch_line(self.branches.get_node(upcoming_slot));
                }
                let children = &self.branches.get_node(parent_slot).children;
                let child_positions = &positions[parents.get_child_range(index)];
                slots.extend(child_positions.iter().map(|&position| children[position as usize % FAN_OUT]));
            }
            levels[level].slots = slots;
        }
        levels
    }

    /// Drops the version from before the copy-on-write updates.
    pub fn commit_version(&mut self) {
        self.leaves.commit_version();
        self.branches.commit_version();
    }

    /// Drops the version that the copy-on-write updates created.
    pub fn discard_version(&mut self) {
        self.leaves.discard_version();
        self.branches.discard_version();
    }
}
