//! Finds an account in a witness (X15): a randomly keyed linear-probing table from a leaf's index to its offset.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::{Result, ensure};
use zerocopy::little_endian::U32;

use crate::array::{Array, prefetch_element};
use crate::bucket::TABLE_HASHER;
use crate::layout::{Account, LEAF_LEN, NO_ACCOUNT, define_records};

const SLOTS_PER_LEAF: usize = 3;
const VACANT: Slot = Slot { leaf: U32::MAX_VALUE, offset: U32::ZERO };

define_records! {
    struct Slot {
        leaf: U32,
        offset: U32,
    }
}

pub struct LeafMap {
    slots: Array<Slot>,
    seed: [u64; 2],
    /// The first id of the state's last leaf and its offset, or `NO_ACCOUNT` if the witness lacks that leaf.
    /// That leaf ends the witness, so new accounts follow it without a gap.
    tail: (u32, usize),
    /// An account that the block needed and the witness lacks, or `NO_ACCOUNT`.
    missing_id: AtomicU32,
}

impl LeafMap {
    pub fn new() -> Self {
        let seed = [0u8, 1].map(|index| TABLE_HASHER.hash_one(index) | 1);
        Self { slots: Array::default(), seed, tail: (NO_ACCOUNT, 0), missing_id: NO_ACCOUNT.into() }
    }

    /// Removes all leaves, and makes room for `leaf_count`.
    pub fn reset_slots(&mut self, leaf_count: usize) {
        self.slots.set_len(leaf_count * SLOTS_PER_LEAF + 1);
        self.slots.fill(VACANT);
        self.tail = (NO_ACCOUNT, 0);
    }

    #[inline]
    fn get_first_index(&self, leaf: u32) -> usize {
        let key = u64::from(leaf).wrapping_mul(self.seed[0]);
        let key = (key ^ key >> 32).wrapping_mul(self.seed[1]);
        ((key >> 32).wrapping_mul(self.slots.len() as u64) >> 32) as usize
    }

    /// Returns the index of the slot that has `leaf`, or else of the vacant one that ends its probe sequence.
    #[inline(always)]
    fn find_slot(&self, leaf: u32) -> (usize, Slot) {
        let (slots, mut index) = (&self.slots[..], self.get_first_index(leaf));
        while slots[index].leaf != leaf && slots[index].leaf != VACANT.leaf {
            index = if index + 1 == slots.len() { 0 } else { index + 1 };
        }
        (index, slots[index])
    }

    #[inline]
    pub fn insert_leaf(&mut self, leaf: u32, offset: u32, is_last: bool) {
        let (index, _) = self.find_slot(leaf);
        self.slots[index] = Slot { leaf: leaf.into(), offset: offset.into() };
        if is_last {
            self.tail = (leaf * LEAF_LEN as u32, offset as usize);
        }
    }

    #[inline]
    pub fn prefetch_slot(&self, id: u32) {
        prefetch_element(&self.slots, self.get_first_index(id / LEAF_LEN as u32));
    }

    /// Returns the offset of account `id`, which must exist.
    #[inline(always)]
    pub fn find_offset(&self, id: u32) -> Option<usize> {
        if let Some(index) = id.checked_sub(self.tail.0) {
            return Some(self.tail.1 + index as usize * size_of::<Account>());
        }
        let (_, slot) = self.find_slot(id / LEAF_LEN as u32);
        (slot.leaf != VACANT.leaf).then(|| slot.offset.get() as usize + id as usize % LEAF_LEN * size_of::<Account>())
    }

    /// Like [`Self::find_offset`], but an absent account makes [`Self::check_completeness`] fail.
    #[inline(always)]
    pub fn require_offset(&self, id: u32) -> Option<usize> {
        let offset = self.find_offset(id);
        if offset.is_none() {
            self.missing_id.store(id, Ordering::Relaxed);
        }
        offset
    }

    pub fn check_completeness(&self) -> Result<()> {
        let id = self.missing_id.load(Ordering::Relaxed);
        ensure!(id == NO_ACCOUNT, "the witness lacks the leaf of account {id}");
        Ok(())
    }
}
