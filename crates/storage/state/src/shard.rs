//! A range of accounts: its subtree, and its changes since its base was written. The unit of locking.

use qledger_types::merkle::{self, GROUP_SIZE};
use qledger_types::{Account, Hash, Height, PublicKey};
use zerocopy::IntoBytes;

use crate::node_memory::NodeMemory;
use crate::piece::{KEY_BYTES, VALUE_BYTES};
use crate::prefetch::prefetch_value;
use crate::{Checkpoint, StateError};

/// The level of a shard's root. Leaves are at level 0.
pub(crate) const SHARD_DEPTH: usize = 12;
pub(crate) const SHARD_ACCOUNTS: usize = GROUP_SIZE << SHARD_DEPTH;
/// The level of a branch root (X12).
pub(crate) const BRANCH_DEPTH: usize = 3;
pub(crate) const SHARD_BRANCHES: usize = 1 << (SHARD_DEPTH - BRANCH_DEPTH);
/// Levels per block of nodes.
const BLOCK_DEPTH: usize = SHARD_DEPTH / 2;
/// 4 KiB.
const BLOCK_NODES: usize = 2 << BLOCK_DEPTH;
pub(crate) const SHARD_NODES: usize = (1 + (1 << BLOCK_DEPTH)) * BLOCK_NODES;

/// Items by their offset in the shard. An empty array allocates nothing.
struct SparseArray<T> {
    /// One plus the index into `items`, or 0 for no item. Offsets past the end have none.
    slots: Vec<u16>,
    items: Vec<T>,
}

impl<T> Default for SparseArray<T> {
    fn default() -> Self {
        Self { slots: Vec::new(), items: Vec::new() }
    }
}

impl<T> SparseArray<T> {
    fn get_item(&self, offset: usize) -> Option<&T> {
        self.items.get(usize::from(*self.slots.get(offset)?).checked_sub(1)?)
    }

    fn set_item(&mut self, offset: usize, item: T) {
        if offset >= self.slots.len() {
            self.slots.resize((offset + 1).next_power_of_two(), 0);
        }
        if let Some(index) = usize::from(self.slots[offset]).checked_sub(1) {
            self.items[index] = item;
            return;
        }
        // Doubling would leave a third of the overlays' memory unused.
        if self.items.len() == self.items.capacity() {
            self.items.reserve_exact(self.items.len() / 4 + GROUP_SIZE);
        }
        self.items.push(item);
        self.slots[offset] = self.items.len() as u16;
    }

    fn count_bytes(&self) -> usize {
        self.slots.capacity() * size_of::<u16>() + self.items.capacity() * size_of::<T>()
    }
}

/// The changed accounts. One whose key changed also has a value.
#[derive(Default)]
pub(crate) struct Overlay {
    values: SparseArray<[u8; VALUE_BYTES]>,
    keys: SparseArray<PublicKey>,
}

impl Overlay {
    pub fn set_account(&mut self, offset: usize, account: &Account, is_rekeyed: bool) {
        self.values.set_item(offset, *account.as_bytes().last_chunk().expect("an account ends with its value"));
        if is_rekeyed {
            self.keys.set_item(offset, account.key);
        }
    }

    /// `account` is the base's version.
    #[inline]
    pub fn update_account(&self, offset: usize, account: &mut Account) {
        if let Some(value) = self.values.get_item(offset) {
            account.as_mut_bytes()[KEY_BYTES..].copy_from_slice(value);
            if let Some(key) = self.keys.get_item(offset) {
                account.key = *key;
            }
        }
    }

    pub fn count_bytes(&self) -> usize {
        self.values.count_bytes() + self.keys.count_bytes()
    }
}

#[derive(Default)]
pub(crate) struct Shard {
    /// The nodes below the shard's root, in the order of [`locate_node`]. The top tree holds the root.
    nodes: NodeMemory,
    pub overlay: Overlay,
    /// By branch, the low 32 bits of the last height that changed it. Empty until the first change.
    branch_heights: Vec<u32>,
}

/// Stores each subtree of [`BLOCK_DEPTH`] levels in one block, so that a leaf's path touches few memory pages. Block 0
/// holds the upper levels. `index` counts over the whole tree's level.
#[inline]
fn locate_node(level: usize, index: usize) -> usize {
    let (index, block_level) = (index % (1 << (SHARD_DEPTH - level)), level % BLOCK_DEPTH);
    let block = if level < BLOCK_DEPTH { 1 + (index >> (BLOCK_DEPTH - level)) } else { 0 };
    (block + 1) * BLOCK_NODES - (BLOCK_NODES >> block_level) + index % (1 << (BLOCK_DEPTH - block_level))
}

impl Shard {
    /// Returns the shard's root too.
    pub fn from_leaves(leaves: Vec<Hash>, nodes: NodeMemory) -> (Hash, Self) {
        let mut shard = Self { nodes, overlay: Overlay::default(), branch_heights: Vec::new() };
        let mut digests = leaves;
        for level in 0..SHARD_DEPTH {
            digests.iter().enumerate().for_each(|(index, digest)| shard.set_node(level, index, digest));
            digests = merkle::build_parent_level(&digests);
        }
        (digests[0], shard)
    }

    #[inline]
    pub fn get_node(&self, level: usize, index: usize) -> &Hash {
        &self.nodes[locate_node(level, index)]
    }

    #[inline]
    pub fn set_node(&mut self, level: usize, index: usize, digest: &Hash) {
        self.nodes[locate_node(level, index)] = *digest;
    }

    #[inline]
    pub fn prefetch_node(&self, level: usize, index: usize) {
        prefetch_value(self.get_node(level, index));
    }

    #[inline]
    pub fn record_branch_change(&mut self, branch: usize, height: Height) {
        // The other branches get a height that is as far in the past as the comparison can tell.
        self.branch_heights.resize(SHARD_BRANCHES, (height as u32).wrapping_sub(1 << 30));
        self.branch_heights[branch % SHARD_BRANCHES] = height as u32;
    }

    /// Whether `branch` changed after `height`. May also be true for one that has not changed for 2^30 heights.
    pub fn is_branch_changed(&self, branch: usize, height: Height) -> bool {
        let changed_height = self.branch_heights.get(branch % SHARD_BRANCHES);
        changed_height.is_some_and(|changed| changed.wrapping_sub(height as u32).cast_signed() > 0)
    }

    /// Overwrites the accounts in `group`, the base's version of a leaf, that have changed since.
    #[inline]
    pub fn update_group(&self, leaf_index: usize, group: &mut [Account; GROUP_SIZE]) {
        for (id, account) in (leaf_index * GROUP_SIZE..).zip(group) {
            self.overlay.update_account(id % SHARD_ACCOUNTS, account);
        }
    }

    #[inline]
    pub fn prefetch_slots(&self, id: usize) {
        self.overlay.values.slots.get(id % SHARD_ACCOUNTS).into_iter().for_each(prefetch_value);
    }

    /// Reads the slots, so call it some time after [`Self::prefetch_slots`].
    #[inline]
    pub fn prefetch_changed_account(&self, id: usize) {
        self.overlay.values.get_item(id % SHARD_ACCOUNTS).into_iter().for_each(prefetch_value);
    }

    /// Drops the changes that equal the shard's base in `checkpoint`.
    pub fn trim_overlay(&mut self, shard_index: usize, checkpoint: &Checkpoint) -> Result<(), StateError> {
        let mut trimmed = Overlay::default();
        let leaves = self.overlay.values.slots.chunks(GROUP_SIZE).enumerate();
        for (leaf_offset, _) in leaves.filter(|(_, slots)| slots.iter().any(|slot| *slot != 0)) {
            let group = checkpoint.read_group((shard_index << SHARD_DEPTH) + leaf_offset)?;
            for (offset, stored) in (leaf_offset * GROUP_SIZE..).zip(&group) {
                let mut account = *stored;
                self.overlay.update_account(offset, &mut account);
                if account != *stored {
                    trimmed.set_account(offset, &account, account.key != stored.key);
                }
            }
        }
        self.overlay = trimmed;
        Ok(())
    }
}
