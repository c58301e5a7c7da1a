//! The hold table (V4, V34, V54) and the indexes that are derived from its slots.

use std::collections::HashMap;
use std::hash::BuildHasher;

use anyhow::{Context, Result};
use foldhash::quality::SeedableRandomState;
use zerocopy::FromZeros;

use crate::array::Array;
use crate::bucket::TABLE_HASHER;
use crate::hashing::Tag;
use crate::layout::{AssetRecord, Change, Hold, MAX_CREDIT_RECORDS, MAX_HOLDS, MAX_MEMBERS, Reference, SlotType};
use crate::min_tree::{ABSENT, MinTree};
use crate::table::{Table, TableSavepoint};

/// A map rehashes all of its entries when it grows, so sharding bounds the cost of one insertion.
const SHARD_COUNT: u64 = 256;

type HoldId = (u32, u128);

struct Indexes {
    slots_by_id: Vec<HashMap<HoldId, u32, SeedableRandomState>>,
    /// `expires_ms` by slot index, for every hold or record that can expire.
    expiries: MinTree,
    /// Key 0 for every free slot.
    free_slots: MinTree,
    /// The hold count (V5) of each hold pool.
    hold_counts: Vec<u32>,
    /// The record count (V34) of each hold pool.
    record_counts: Vec<u32>,
    /// The slot of each credit record by account, and of each supply record by asset.
    credit_slots: HashMap<u32, u32, SeedableRandomState>,
    supply_slots: HashMap<u32, u32, SeedableRandomState>,
    /// The sum of the holds of asset 0.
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
    /// Returns the hold count or record count that includes `hold`.
    fn get_pool_count(&mut self, hold: &Hold) -> &mut u32 {
        let counts = if hold.is_record() { &mut self.record_counts } else { &mut self.hold_counts };
        &mut counts[usize::from(hold.member.get()) & MAX_MEMBERS]
    }

    fn insert_slot(&mut self, index: u32, hold: &Hold) {
        match hold.get_type() {
            SlotType::Free => self.free_slots.set_key(index, 0),
            SlotType::Credit => _ = self.credit_slots.insert(hold.from.get(), index),
            SlotType::Supply => _ = self.supply_slots.insert(hold.from.get(), index),
            SlotType::Hold | SlotType::Batch => self.insert_hold(index, hold),
        }
    }

    fn insert_hold(&mut self, index: u32, hold: &Hold) {
        let id = (hold.from.get(), u128::from_le_bytes(hold.reference));
        self.slots_by_id[get_shard_index(&id)].insert(id, index);
        if hold.expires_ms != 0 {
            self.expiries.set_key(index, hold.expires_ms.get());
        }
        *self.get_pool_count(hold) += 1;
        self.total_amount += u128::from(hold.get_base_amount());
    }

    fn remove_slot(&mut self, index: u32, hold: &Hold) {
        match hold.get_type() {
            SlotType::Free => self.free_slots.set_key(index, ABSENT),
            SlotType::Credit => _ = self.credit_slots.remove(&hold.from.get()),
            SlotType::Supply => _ = self.supply_slots.remove(&hold.from.get()),
            SlotType::Hold | SlotType::Batch => self.remove_hold(index, hold),
        }
    }

    fn remove_hold(&mut self, index: u32, hold: &Hold) {
        let id = (hold.from.get(), u128::from_le_bytes(hold.reference));
        self.slots_by_id[get_shard_index(&id)].remove(&id);
        if hold.expires_ms != 0 {
            self.expiries.set_key(index, ABSENT);
        }
        *self.get_pool_count(hold) -= 1;
        self.total_amount -= u128::from(hold.get_base_amount());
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
            record_counts: vec![0; MAX_MEMBERS + 1],
            credit_slots: HashMap::with_hasher(TABLE_HASHER.clone()),
            supply_slots: HashMap::with_hasher(TABLE_HASHER.clone()),
            total_amount: 0,
        };
        (0..).zip(slots.iter()).for_each(|(index, hold)| indexes.insert_slot(index, hold));
        Self { slots: Table::new(Tag::Holds, slots), indexes }
    }

    pub fn get_total_amount(&self) -> u128 {
        self.indexes.total_amount
    }

    pub fn is_record(&self, index: u32) -> bool {
        self.slots.get_record(index).is_some_and(Hold::is_record)
    }

    pub fn find_slot(&self, from: u32, reference: Reference) -> Option<u32> {
        let id = (from, u128::from_le_bytes(reference));
        self.indexes.slots_by_id[get_shard_index(&id)].get(&id).copied()
    }

    /// Returns the slot of the expired hold or record with the least `(expires_ms, slot index)`.
    pub fn find_expired_slot(&self, time_ms: u64) -> Option<u32> {
        self.indexes.expiries.find_index_below(time_ms)
    }

    /// Stores `hold` in the lowest free slot or a new one. Returns the hold count or record count of its pool,
    /// or `None` if `MAX_HOLDS` slots are not free.
    pub fn store_hold(&mut self, hold: Hold) -> Option<u32> {
        self.write_slot(None, hold)?;
        Some(*self.indexes.get_pool_count(&hold))
    }

    /// Without an `index`, takes the lowest free slot or a new one, and returns `None` if there is neither.
    fn write_slot(&mut self, index: Option<u32>, hold: Hold) -> Option<()> {
        let index = index.or_else(|| self.indexes.free_slots.find_index_below(1));
        let index = index.or_else(|| self.slots.append_record(MAX_HOLDS))?;
        self.replace_slot(index, hold).map(drop)
    }

    pub fn get_credit(&self, account: u32) -> Option<&AssetRecord> {
        self.slots.get_record(*self.indexes.credit_slots.get(&account)?).map(Hold::as_asset_record)
    }

    /// Writes the credit record of an account. Returns `None` if that exceeds a limit of status 33.
    pub fn store_credit(&mut self, record: Hold) -> Option<()> {
        self.write_slot(self.indexes.credit_slots.get(&record.from.get()).copied(), record)?;
        (self.indexes.credit_slots.len() <= MAX_CREDIT_RECORDS).then_some(())
    }

    pub fn remove_credit(&mut self, account: u32) {
        if let Some(&index) = self.indexes.credit_slots.get(&account) {
            self.take_hold(index);
        }
    }

    /// `asset` must not be 0.
    pub fn get_supply(&self, asset: u8) -> u64 {
        let slot = self.indexes.supply_slots.get(&asset.into()).and_then(|&index| self.slots.get_record(index));
        slot.map_or(0, |slot| slot.as_asset_record().total.get())
    }

    /// Returns `None` if `MAX_HOLDS` slots are not free and `asset` has none of them.
    pub fn store_supply(&mut self, asset: u8, supply: u64) -> Option<()> {
        self.write_slot(self.indexes.supply_slots.get(&asset.into()).copied(), Hold::new_supply_record(asset, supply))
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
        let slot_count = self.slots.get_count();
        self.slots.revert_writes(savepoint, |index, hold, restored| self.indexes.replace_slot(index, hold, restored));
        self.remove_truncated_slots(slot_count);
    }

    pub fn discard_block(&mut self, savepoint: TableSavepoint) {
        let slot_count = self.slots.get_count();
        self.slots.discard_block(savepoint, |index, hold, restored| self.indexes.replace_slot(index, hold, restored));
        self.remove_truncated_slots(slot_count);
    }

    fn remove_truncated_slots(&mut self, previous_count: usize) {
        (self.slots.get_count()..previous_count)
            .for_each(|index| self.indexes.free_slots.set_key(index as u32, ABSENT));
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
