//! A range of accounts: its subtree, and its changes since its base was written. The unit of locking.

use qledger_types::merkle::{self, GROUP_SIZE};
use qledger_types::{Account, Hash, PublicKey};
use zerocopy::IntoBytes;

use crate::piece::{KEY_BYTES, VALUE_BYTES};
use crate::prefetch::prefetch_value;
use crate::{Checkpoint, StateError};

/// The level of a shard's root. Leaves are at level 0.
pub(crate) const SHARD_DEPTH: usize = 12;
pub(crate) const SHARD_ACCOUNTS: usize = GROUP_SIZE << SHARD_DEPTH;
/// Levels per block of nodes.
const BLOCK_DEPTH: usize = SHARD_DEPTH / 2;
/// 4 KiB.
const BLOCK_NODES: usize = 2 << BLOCK_DEPTH;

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

/// Two siblings in one cache line.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct NodePair([Hash; 2]);

const ZERO_PAIR: NodePair = NodePair([Hash::ZERO; 2]);

#[derive(Default)]
pub(crate) struct Shard {
    /// The nodes below the shard's root, in the order of [`locate_node`]. The top tree holds the root.
    pairs: Vec<NodePair>,
    pub overlay: Overlay,
}

/// Stores each subtree of [`BLOCK_DEPTH`] levels in one block, so that a leaf's path touches few memory pages. Block 0
/// holds the upper levels. `index` counts over the whole tree's level.
fn locate_node(level: usize, index: usize) -> usize {
    let (index, block_level) = (index % (1 << (SHARD_DEPTH - level)), level % BLOCK_DEPTH);
    let block = if level < BLOCK_DEPTH { 1 + (index >> (BLOCK_DEPTH - level)) } else { 0 };
    (block + 1) * BLOCK_NODES - (BLOCK_NODES >> block_level) + index % (1 << (BLOCK_DEPTH - block_level))
}

impl Shard {
    /// Returns the shard's root too.
    pub fn from_leaves(leaves: Vec<Hash>) -> (Hash, Self) {
        let pairs = vec![ZERO_PAIR; (1 + leaves.len().div_ceil(1 << BLOCK_DEPTH)) * BLOCK_NODES / 2];
        let (mut shard, mut digests) = (Self { pairs, ..Self::default() }, leaves);
        for level in 0..SHARD_DEPTH {
            digests.iter().enumerate().for_each(|(index, digest)| shard.set_node(level, index, *digest));
            digests = merkle::build_parent_level(&digests);
        }
        (digests[0], shard)
    }

    pub fn get_node(&self, level: usize, index: usize) -> &Hash {
        &self.pairs[locate_node(level, index) / 2].0[index % 2]
    }

    pub fn set_node(&mut self, level: usize, index: usize, digest: Hash) {
        let pair_index = locate_node(level, index) / 2;
        if pair_index >= self.pairs.len() {
            self.pairs.resize((pair_index + 1).next_multiple_of(BLOCK_NODES / 2), ZERO_PAIR);
        }
        self.pairs[pair_index].0[index % 2] = digest;
    }

    /// Overwrites the accounts in `group`, the base's version of a leaf, that have changed since.
    pub fn update_group(&self, leaf_index: usize, group: &mut [Account; GROUP_SIZE]) {
        for (id, account) in (leaf_index * GROUP_SIZE..).zip(group) {
            self.overlay.update_account(id % SHARD_ACCOUNTS, account);
        }
    }

    pub fn prefetch_slots(&self, id: usize) {
        self.overlay.values.slots.get(id % SHARD_ACCOUNTS).into_iter().for_each(prefetch_value);
    }

    /// Reads the slots, so call it some time after [`Self::prefetch_slots`].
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
