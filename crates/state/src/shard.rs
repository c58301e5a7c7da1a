//! A range of accounts: its subtree, and its changes since the checkpoint. The unit of locking.

use std::sync::Arc;

use qledger_types::merkle::{self, GROUP_SIZE};
use qledger_types::{Account, Hash};
use zerocopy::FromZeros;

use crate::Checkpoint;

/// The level of a shard's root. Leaves are at level 0.
pub(crate) const SHARD_DEPTH: usize = 12;
pub(crate) const SHARD_ACCOUNTS: usize = GROUP_SIZE << SHARD_DEPTH;
const CACHE_LINE_BYTES: usize = 64;

/// Changed accounts by their offset in the shard. An empty overlay allocates nothing.
#[derive(Clone, Default)]
pub(crate) struct Overlay {
    /// One plus the index into `accounts`, or 0 for an unchanged account. Offsets past the end are unchanged.
    slots: Vec<u16>,
    accounts: Vec<Account>,
}

impl Overlay {
    pub fn get_account(&self, offset: usize) -> Option<&Account> {
        self.accounts.get(usize::from(*self.slots.get(offset)?).checked_sub(1)?)
    }

    pub fn set_account(&mut self, offset: usize, account: &Account) {
        if offset >= self.slots.len() {
            self.slots.resize((offset + 1).next_power_of_two(), 0);
        }
        match usize::from(self.slots[offset]).checked_sub(1) {
            Some(index) => self.accounts[index] = *account,
            None => {
                self.accounts.push(*account);
                self.slots[offset] = self.accounts.len() as u16;
            }
        }
    }

    /// In ascending order of offset.
    pub fn list_accounts(&self) -> impl Iterator<Item = (usize, &Account)> {
        (0..self.slots.len()).filter_map(|offset| Some((offset, self.get_account(offset)?)))
    }

    pub fn merge_from(&mut self, newer: &Self) {
        newer.list_accounts().for_each(|(offset, account)| self.set_account(offset, account));
    }

    fn count_bytes(&self) -> usize {
        self.slots.capacity() * size_of::<u16>() + self.accounts.capacity() * size_of::<Account>()
    }
}

#[derive(Default)]
pub(crate) struct Shard {
    /// The levels below the shard's root, which the top tree holds.
    pub levels: [Vec<Hash>; SHARD_DEPTH],
    /// The changes that a checkpoint job is writing, or that a failed one left.
    pub frozen: Arc<Overlay>,
    /// The changes after those.
    pub active: Overlay,
}

impl Shard {
    /// Returns the shard's root too.
    pub fn from_leaves(leaves: Vec<Hash>) -> (Hash, Self) {
        let mut level = leaves;
        let levels = std::array::from_fn(|_| {
            let parents = merkle::build_parent_level(&level);
            std::mem::replace(&mut level, parents)
        });
        (level[0], Self { levels, ..Self::default() })
    }

    /// `index` counts over the whole tree's level.
    pub fn get_node(&self, level: usize, index: usize) -> &Hash {
        &self.levels[level][index % (1 << (SHARD_DEPTH - level))]
    }

    /// Appends the node if `index` is the first one past the level's end.
    pub fn set_node(&mut self, level: usize, index: usize, digest: Hash) {
        match self.levels[level].get_mut(index % (1 << (SHARD_DEPTH - level))) {
            Some(node) => *node = digest,
            None => self.levels[level].push(digest),
        }
    }

    pub fn get_changed_account(&self, id: usize) -> Option<&Account> {
        let offset = id % SHARD_ACCOUNTS;
        self.active.get_account(offset).or_else(|| self.frozen.get_account(offset))
    }

    /// The accounts of a leaf. Those that do not exist are zero.
    pub fn read_group(&self, checkpoint: &Checkpoint, leaf_index: usize) -> [Account; GROUP_SIZE] {
        let first_id = leaf_index * GROUP_SIZE;
        let stored = checkpoint.get_accounts(first_id..first_id + GROUP_SIZE);
        std::array::from_fn(|offset| {
            self.get_changed_account(first_id + offset)
                .or(stored.get(offset))
                .copied()
                .unwrap_or_else(Account::new_zeroed)
        })
    }

    pub fn prefetch_slots(&self, id: usize) {
        for overlay in [&self.active, &*self.frozen] {
            overlay.slots.get(id % SHARD_ACCOUNTS).into_iter().for_each(prefetch_value);
        }
    }

    /// Reads the slots, so call it some time after [`Self::prefetch_slots`].
    pub fn prefetch_changed_account(&self, id: usize) {
        self.get_changed_account(id).into_iter().for_each(prefetch_value);
    }

    /// Moves the active changes into the frozen ones. Costs O(1) unless a failed job left frozen changes.
    pub fn freeze_overlay(&mut self) -> Arc<Overlay> {
        let active = std::mem::take(&mut self.active);
        if self.frozen.accounts.is_empty() {
            self.frozen = Arc::new(active);
        } else {
            Arc::make_mut(&mut self.frozen).merge_from(&active);
        }
        Arc::clone(&self.frozen)
    }

    pub fn count_overlay_bytes(&self) -> usize {
        self.active.count_bytes() + self.frozen.count_bytes()
    }
}

/// Starts loading `value` into the cache, so that the misses of many random reads overlap.
pub(crate) fn prefetch_value<T: ?Sized>(value: &T) {
    let (start, length) = (std::ptr::from_ref(value).cast::<i8>(), size_of_val(value));
    let misalignment = start.addr() % CACHE_LINE_BYTES;
    for offset in (0..misalignment + length).step_by(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_sub(misalignment).wrapping_add(offset));
    }
}

#[cfg(target_arch = "x86_64")]
fn prefetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: a prefetch never faults, and every x86-64 processor has SSE.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) };
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_address: *const i8) {}
