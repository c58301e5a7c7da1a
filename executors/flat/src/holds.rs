//! The hold table (V4) and the indexes that are derived from its slots.

use std::collections::HashMap;
use std::hash::BuildHasher;

use anyhow::{Context, Result};
use foldhash::quality::SeedableRandomState;
use zerocopy::FromZeros;

use crate::array::Array;
use crate::bucket::TABLE_HASHER;
use crate::hashing::Tag;
use crate::layout::{Change, Hold, MAX_HOLDS, MAX_MEMBERS, Reference};
use crate::min_tree::{ABSENT, MinTree};
use crate::table::{Table, TableSavepoint};

/// A map rehashes all of its entries when it grows, so sharding bounds the cost of one insertion.
const SHARD_COUNT: u64 = 256;

type HoldId = (u32, u128);

struct Indexes {
    slots_by_id: Vec<HashMap<HoldId, u32, SeedableRandomState>>,
    /// `expires_ms` by slot index, for every hold that can expire.
    expiries: MinTree,
    /// Key 0 for every free slot.
    free_slots: MinTree,
    /// The hold count (V5) of each hold pool.
    hold_counts: Vec<u32>,
    total_amount: u128,
}

/// Shard sizes differ by a factor of up to 2, so that the shards do not all double in the same block.
fn get_shard_index(id: &HoldId) -> usize {
    // The extra field makes this key independent of the hash that the shard computes.
    let key = TABLE_HASHER.hash_one((id, SHARD_COUNT));
    let (first, second) = (key % SHARD_COUNT, key / SHARD_COUNT % SHARD_COUNT);
    (if (key >> 32).is_multiple_of(3) { first.min(second) } else { first }) as usize
}

impl Indexes {
    fn insert_slot(&mut self, index: u32, hold: &Hold) {
        if hold.amount == 0 {
            self.free_slots.set_key(index, 0);
            return;
        }
        let id = (hold.from.get(), u128::from_le_bytes(hold.reference));
        self.slots_by_id[get_shard_index(&id)].insert(id, index);
        if hold.expires_ms != 0 {
            self.expiries.set_key(index, hold.expires_ms.get());
        }
        self.hold_counts[usize::from(hold.member.get()) & MAX_MEMBERS] += 1;
        self.total_amount += u128::from(hold.amount.get());
    }

    fn remove_slot(&mut self, index: u32, hold: &Hold) {
        if hold.amount == 0 {
            self.free_slots.set_key(index, ABSENT);
            return;
        }
        let id = (hold.from.get(), u128::from_le_bytes(hold.reference));
        self.slots_by_id[get_shard_index(&id)].remove(&id);
        if hold.expires_ms != 0 {
            self.expiries.set_key(index, ABSENT);
        }
        self.hold_counts[usize::from(hold.member.get()) & MAX_MEMBERS] -= 1;
        self.total_amount -= u128::from(hold.amount.get());
    }

    fn replace_slot(&mut self, index: u32, previous: &Hold, hold: &Hold) {
        self.remove_slot(index, previous);
        self.insert_slot(index, hold);
    }
}

pub struct Holds {
    /// Only the methods of `Holds` may write slots, because they maintain `indexes`.
    pub slots: Table<Hold>,
    indexes: Indexes,
}

impl Holds {
    pub fn new(slots: Array<Hold>) -> Self {
        let mut indexes = Indexes {
            slots_by_id: vec![HashMap::with_hasher(TABLE_HASHER.clone()); SHARD_COUNT as usize],
            expiries: MinTree::default(),
            free_slots: MinTree::default(),
            hold_counts: vec![0; MAX_MEMBERS + 1],
            total_amount: 0,
        };
        (0..).zip(slots.iter()).for_each(|(index, hold)| indexes.insert_slot(index, hold));
        Self { slots: Table::new(Tag::Holds, slots), indexes }
    }

    pub fn get_total_amount(&self) -> u128 {
        self.indexes.total_amount
    }

    pub fn get_hold_count(&self, pool: u16) -> u32 {
        self.indexes.hold_counts[usize::from(pool)]
    }

    pub fn find_slot(&self, from: u32, reference: Reference) -> Option<u32> {
        let id = (from, u128::from_le_bytes(reference));
        self.indexes.slots_by_id[get_shard_index(&id)].get(&id).copied()
    }

    /// Returns the slot of the expired hold with the least `(expires_ms, slot index)`.
    pub fn find_expired_slot(&self, time_ms: u64) -> Option<u32> {
        self.indexes.expiries.find_index_below(time_ms)
    }

    /// Stores `hold` in the lowest free slot or a new one. Returns `None` if there are `MAX_HOLDS` holds.
    pub fn store_hold(&mut self, hold: Hold) -> Option<()> {
        let index = self.indexes.free_slots.find_index_below(1).or_else(|| self.slots.append_record(MAX_HOLDS))?;
        self.replace_slot(index, hold).map(drop)
    }

    /// Frees the slot at `index` and returns its hold.
    pub fn take_hold(&mut self, index: u32) -> Option<Hold> {
        self.replace_slot(index, Hold::new_zeroed())
    }

    fn replace_slot(&mut self, index: u32, hold: Hold) -> Option<Hold> {
        let previous = std::mem::replace(self.slots.modify_record(index)?, hold);
        self.indexes.replace_slot(index, &previous, &hold);
        Some(previous)
    }

    pub fn revert_writes(&mut self, savepoint: TableSavepoint) {
        let slot_count = self.slots.get_records().len();
        self.slots.revert_writes(savepoint, |index, hold, restored| self.indexes.replace_slot(index, hold, restored));
        for truncated_index in self.slots.get_records().len()..slot_count {
            self.indexes.free_slots.set_key(truncated_index as u32, ABSENT);
        }
    }

    /// V23, step 2. All removals precede the insertions, because a hold may have moved to a lower slot.
    pub fn apply_changes(&mut self, changes: &[Change<Hold>]) -> Result<()> {
        self.slots
            .apply_changes(changes, MAX_HOLDS, |index, previous, _| self.indexes.remove_slot(index, previous))
            .context("invalid hold changes")?;
        changes.iter().for_each(|change| self.indexes.insert_slot(change.id.get(), &change.record));
        Ok(())
    }
}
