//! The hold table (V4, V34, V54) with its indexes. A `RecordTree` holds the commitment to the same slots.

use crate::hash_index::{Fingerprint, HashIndex, LiveValues};
use crate::hashing::concatenate_parts;
use crate::parallel::join_tasks;
use crate::prefetch::prefetch_value;
use crate::records::{Change, CreditLine, Hold, MAX_ASSETS, MAX_MEMBERS, Reference, RuleVersion, SlotType, U32};
use crate::slot_set::SlotSet;
use ahash::AHashMap;
use anyhow::{Result, ensure};
use bytemuck::{Zeroable, bytes_of};
use std::collections::{BTreeSet, VecDeque};

const MAX_BLOCK_EXPIRIES: usize = 32_768;
const SHARD_COUNT: usize = 256;
/// Holds whose index entries are prefetched together.
const REMOVAL_BATCH: usize = 32;

pub struct HoldTable {
    slots: Vec<Hold>,
    /// Maps `(from, reference)` to the slot index. Keeps released holds until `finish_block`.
    index: HashIndex,
    /// The slot index of each credit record, by account id.
    credit_slots: AHashMap<u32, u32>,
    /// The slot index of each supply record, by asset.
    supply_slots: AHashMap<u32, u32>,
    free_slots: SlotSet,
    /// Holds and records.
    occupied_count: u32,
    /// `(expires_ms, slot index)` of each hold that can expire. A block changes it only in `finish_block`.
    expiries: BTreeSet<(u64, u32)>,
    /// The hold count (V5) and the record count (V34) of each hold pool.
    pool_counts: Vec<[u32; 2]>,
    /// The index and the previous content of each slot write of the block that is being executed.
    undo_log: Vec<(u32, Hold)>,
    /// The `undo_log` of each pending version, oldest first.
    pending_logs: VecDeque<Vec<(u32, Hold)>>,
}

fn compute_fingerprint(from: u32, reference: &Reference) -> Fingerprint {
    let mut key = [0; 24];
    concatenate_parts(&mut key, &[&from.to_le_bytes(), reference, &[0; 4]]);
    Fingerprint::new(&key)
}

fn get_expiry_key(slot_index: u32, hold: &Hold) -> Option<(u64, u32)> {
    (hold.has_slot_reference() && hold.expires_ms.get() != 0).then_some((hold.expires_ms.get(), slot_index))
}

impl HoldTable {
    pub fn new() -> Self {
        Self {
            slots: Vec::new(),
            index: HashIndex::new(SHARD_COUNT, 0),
            credit_slots: AHashMap::new(),
            supply_slots: AHashMap::new(),
            free_slots: SlotSet::new(),
            occupied_count: 0,
            expiries: BTreeSet::new(),
            pool_counts: vec![[0; 2]; usize::from(MAX_MEMBERS) + 1],
            undo_log: Vec::new(),
            pending_logs: VecDeque::new(),
        }
    }

    pub fn get_hold(&self, slot_index: u32) -> &Hold {
        &self.slots[slot_index as usize]
    }

    pub fn count_occupied_slots(&self) -> u32 {
        self.occupied_count
    }

    pub fn count_pool_holds(&self, pool: u16) -> u32 {
        self.pool_counts[usize::from(pool)][0]
    }

    pub fn count_pool_records(&self, pool: u16) -> u32 {
        self.pool_counts[usize::from(pool)][1]
    }

    pub fn count_credit_records(&self) -> usize {
        self.credit_slots.len()
    }

    pub fn find_credit_line(&self, account_id: u32) -> Option<CreditLine> {
        self.credit_slots.get(&account_id).map(|&slot_index| self.get_hold(slot_index).get_credit_line())
    }

    /// Returns `None` if `asset` has no supply record.
    pub fn find_supply(&self, asset: u8) -> Option<u64> {
        self.supply_slots.get(&asset.into()).map(|&slot_index| self.get_hold(slot_index).get_supply())
    }

    pub fn prefetch_index_entry(&self, from: u32, reference: &Reference) {
        self.index.prefetch_entry(compute_fingerprint(from, reference));
    }

    /// Prefetches the slot that `find_slot` would most probably return.
    pub fn prefetch_candidate(&self, from: u32, reference: &Reference) {
        if let Some(slot_index) = self.index.find_value(compute_fingerprint(from, reference), |_| true) {
            prefetch_value(self.get_hold(slot_index));
        }
    }

    /// `hint` affects only speed.
    pub fn find_slot(&self, from: u32, reference: &Reference, hint: Option<u32>) -> Option<u32> {
        let is_match = |slot_index: &u32| {
            let hold = self.get_hold(*slot_index);
            hold.has_slot_reference() && hold.from.get() == from && hold.reference == *reference
        };
        hint.filter(is_match)
            .or_else(|| self.index.find_value(compute_fingerprint(from, reference), |value| is_match(&value)))
    }

    /// Returns the slots that a block at `time_ms` releases, in order (V11.1).
    pub fn list_expired_slots(&self, time_ms: u64) -> Vec<u32> {
        self.expiries.range(..(time_ms, 0)).take(MAX_BLOCK_EXPIRIES).map(|&(_, slot_index)| slot_index).collect()
    }

    /// V15.
    pub fn store_hold(&mut self, hold: Hold) {
        let slot_index = self.store_slot(None, hold);
        self.index_hold(slot_index, &hold);
    }

    /// V59. Frees the record if `line.granted` is 0.
    pub fn store_credit_line(&mut self, account_id: u32, line: CreditLine) {
        let slot_index = self.credit_slots.get(&account_id).copied();
        if line.granted > 0 {
            self.store_slot(slot_index, Hold::from_credit_line(account_id, line));
        } else if let Some(slot_index) = slot_index {
            self.remove_hold(slot_index);
        }
    }

    pub fn store_supply(&mut self, asset: u8, supply: u64) {
        self.store_slot(self.supply_slots.get(&asset.into()).copied(), Hold::from_supply(asset, supply));
    }

    /// Writes to `slot_index`, or else to the lowest free slot. Returns the index.
    fn store_slot(&mut self, slot_index: Option<u32>, hold: Hold) -> u32 {
        let slot_index = slot_index.or_else(|| self.free_slots.find_lowest()).unwrap_or(self.slots.len() as u32);
        let previous = self.write_slot(slot_index, hold);
        self.undo_log.push((slot_index, previous));
        slot_index
    }

    pub fn remove_hold(&mut self, slot_index: u32) -> Hold {
        let previous = self.write_slot(slot_index, Hold::zeroed());
        self.undo_log.push((slot_index, previous));
        previous
    }

    /// Irreversibly writes a slot of a write set or checkpoint, and returns the previous content.
    pub fn load_slot(&mut self, slot_index: u32, hold: Hold, account_count: u32, version: RuleVersion) -> Result<Hold> {
        let (from, to, member) = (hold.from.get(), hold.to.get(), hold.member.get());
        let (is_version_4, [asset, padding @ ..]) = (version == RuleVersion::Four, hold.padding);
        let is_valid = match hold.get_type() {
            SlotType::Free => bytes_of(&hold) == bytes_of(&Hold::zeroed()),
            SlotType::Hold => {
                let has_valid_asset = asset == 0 || (is_version_4 && asset < MAX_ASSETS);
                from.max(to) < account_count
                    && from != to
                    && member <= MAX_MEMBERS
                    && has_valid_asset
                    && padding == [0; 5]
            }
            SlotType::BatchRecord => is_version_4 && from < account_count && member <= MAX_MEMBERS,
            SlotType::CreditRecord => is_version_4 && from < account_count && hold.amount.get() == 0,
            SlotType::SupplyRecord => is_version_4 && (1..MAX_ASSETS.into()).contains(&from) && hold.amount.get() == 0,
        };
        ensure!(is_valid, "slot {slot_index} (from {from}, to {to}, member {member}) violates V4, V25, V34 or V54");
        Ok(self.replace_slot(slot_index, hold))
    }

    /// Replaces or appends a slot, and returns the previous content. Leaves `index` and `expiries` to the caller.
    fn write_slot(&mut self, slot_index: u32, hold: Hold) -> Hold {
        if slot_index as usize == self.slots.len() {
            self.slots.push(Hold::zeroed());
        }
        let previous = std::mem::replace(&mut self.slots[slot_index as usize], hold);
        self.update_type_index(slot_index, &previous, false);
        self.update_type_index(slot_index, &hold, true);
        self.occupied_count = self.occupied_count - u32::from(!previous.is_free()) + u32::from(!hold.is_free());
        self.free_slots.set_membership(slot_index, hold.is_free());
        previous
    }

    /// Adds `hold` to, or removes it from, the count or the map of its type.
    fn update_type_index(&mut self, slot_index: u32, hold: &Hold, is_added: bool) {
        let slot_indexes = match hold.get_type() {
            SlotType::Free => return,
            SlotType::Hold | SlotType::BatchRecord => {
                let count = &mut self.pool_counts[usize::from(hold.member.get())][usize::from(hold.is_batch_record())];
                return *count = if is_added { *count + 1 } else { *count - 1 };
            }
            SlotType::CreditRecord => &mut self.credit_slots,
            SlotType::SupplyRecord => &mut self.supply_slots,
        };
        // An apply can write a record's new slot before it overwrites the previous one (V62).
        if is_added {
            slot_indexes.insert(hold.from.get(), slot_index);
        } else if slot_indexes.get(&hold.from.get()) == Some(&slot_index) {
            slot_indexes.remove(&hold.from.get());
        }
    }

    /// Adds an entry even if the key has one: during an apply, a hold can briefly be in two slots (V23).
    fn index_hold(&mut self, slot_index: u32, hold: &Hold) {
        let fingerprint = compute_fingerprint(hold.from.get(), &hold.reference);
        let entry_count = self.occupied_count as usize + self.undo_log.len();
        self.index.insert_value(fingerprint, slot_index, LiveValues::from_count(entry_count));
    }

    /// Like `write_slot`, but updates every index at once.
    fn replace_slot(&mut self, slot_index: u32, hold: Hold) -> Hold {
        let previous = self.write_slot(slot_index, hold);
        if previous.has_slot_reference() {
            self.index.remove_value(compute_fingerprint(previous.from.get(), &previous.reference), slot_index);
            self.expiries.remove(&(previous.expires_ms.get(), slot_index));
        }
        if hold.has_slot_reference() {
            self.index_hold(slot_index, &hold);
            self.expiries.extend(get_expiry_key(slot_index, &hold));
        }
        previous
    }

    /// Completes a pending version with the deferred index updates. `changes` is the result of `list_changes`.
    pub fn finish_block(&mut self, changes: &[Change<Hold>]) {
        let released: Vec<_> = self.undo_log.iter().filter(|(_, hold)| hold.has_slot_reference()).collect();
        let update_index = || {
            let get_fingerprint = |hold: &Hold| compute_fingerprint(hold.from.get(), &hold.reference);
            for batch in released.chunks(REMOVAL_BATCH) {
                batch.iter().for_each(|(_, hold)| self.index.prefetch_entry(get_fingerprint(hold)));
                batch.iter().for_each(|(index, hold)| self.index.remove_value(get_fingerprint(hold), *index));
            }
        };
        let update_expiries = || {
            // Sorted keys share most of their B-tree paths.
            let mut keys: Vec<_> = released.iter().filter_map(|(index, hold)| get_expiry_key(*index, hold)).collect();
            keys.sort_unstable();
            for key in keys.drain(..) {
                self.expiries.remove(&key);
            }
            keys.extend(changes.iter().filter_map(|change| get_expiry_key(change.id.get(), &change.record)));
            keys.sort_unstable();
            self.expiries.extend(keys);
        };
        join_tasks(released.len(), update_expiries, update_index);
        self.pending_logs.push_back(std::mem::take(&mut self.undo_log));
    }

    /// Returns the hold changes of the block that is being executed (V20).
    pub fn list_changes(&self) -> Vec<Change<Hold>> {
        let mut slot_indexes: Vec<_> = self.undo_log.iter().map(|&(slot_index, _)| slot_index).collect();
        radsort::sort(&mut slot_indexes);
        slot_indexes.dedup();
        slot_indexes.into_iter().map(|index| Change { id: U32::new(index), record: *self.get_hold(index) }).collect()
    }

    /// Commits the oldest pending version.
    pub fn commit_version(&mut self) {
        self.pending_logs.pop_front();
    }

    /// Discards the newest pending version, whose parent has `slot_count` slots.
    pub fn discard_version(&mut self, slot_count: u32) {
        for (slot_index, previous) in self.pending_logs.pop_back().unwrap_or_default().into_iter().rev() {
            self.replace_slot(slot_index, previous);
        }
        (slot_count..self.slots.len() as u32).for_each(|slot_index| self.free_slots.set_membership(slot_index, false));
        self.slots.truncate(slot_count as usize);
    }
}
