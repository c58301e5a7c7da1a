//! The hold table (V4) with its indexes. A `RecordTree` holds the commitment to the same slots.

use crate::hash_index::{Fingerprint, HashIndex, LiveValues};
use crate::hashing::concatenate_parts;
use crate::parallel::join_tasks;
use crate::prefetch::prefetch_value;
use crate::records::{Change, Hold, MAX_MEMBERS, Reference, U32};
use crate::slot_set::SlotSet;
use anyhow::{Result, ensure};
use bytemuck::{Zeroable, bytes_of};
use std::collections::BTreeSet;

const MAX_BLOCK_EXPIRIES: usize = 32_768;
const SHARD_COUNT: usize = 256;
/// Holds whose index entries are prefetched together.
const REMOVAL_BATCH: usize = 32;

pub struct HoldTable {
    slots: Vec<Hold>,
    /// Maps `(from, reference)` to the slot index. Keeps released holds until `finish_block`.
    index: HashIndex,
    free_slots: SlotSet,
    hold_count: u32,
    /// `(expires_ms, slot index)` of each hold that can expire. A block changes it only in `finish_block`.
    expiries: BTreeSet<(u64, u32)>,
    /// By hold pool (V5).
    hold_counts: Vec<u32>,
    /// The index and the previous content of each slot write of the pending block.
    undo_log: Vec<(u32, Hold)>,
}

fn compute_fingerprint(from: u32, reference: &Reference) -> Fingerprint {
    let mut key = [0; 24];
    concatenate_parts(&mut key, &[&from.to_le_bytes(), reference, &[0; 4]]);
    Fingerprint::new(&key)
}

fn get_expiry_key(slot_index: u32, hold: &Hold) -> Option<(u64, u32)> {
    (hold.expires_ms.get() != 0).then_some((hold.expires_ms.get(), slot_index))
}

impl HoldTable {
    pub fn new() -> Self {
        Self {
            slots: Vec::new(),
            index: HashIndex::new(SHARD_COUNT, 0),
            free_slots: SlotSet::new(),
            hold_count: 0,
            expiries: BTreeSet::new(),
            hold_counts: vec![0; usize::from(MAX_MEMBERS) + 1],
            undo_log: Vec::new(),
        }
    }

    pub fn get_hold(&self, slot_index: u32) -> &Hold {
        &self.slots[slot_index as usize]
    }

    pub fn count_holds(&self) -> u32 {
        self.hold_count
    }

    pub fn count_pool_holds(&self, pool: u16) -> u32 {
        self.hold_counts[usize::from(pool)]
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
            !hold.is_free() && hold.from.get() == from && hold.reference == *reference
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
        let slot_index = self.free_slots.find_lowest().unwrap_or(self.slots.len() as u32);
        let previous = self.write_slot(slot_index, hold);
        self.index_hold(slot_index, &hold);
        self.undo_log.push((slot_index, previous));
    }

    pub fn remove_hold(&mut self, slot_index: u32) -> Hold {
        let previous = self.write_slot(slot_index, Hold::zeroed());
        self.undo_log.push((slot_index, previous));
        previous
    }

    /// Irreversibly writes a slot of a write set or checkpoint, and returns the previous content.
    pub fn load_slot(&mut self, slot_index: u32, hold: Hold, account_count: u32) -> Result<Hold> {
        let (from, to, member) = (hold.from.get(), hold.to.get(), hold.member.get());
        let is_valid = if hold.is_free() {
            bytes_of(&hold) == bytes_of(&Hold::zeroed())
        } else {
            from.max(to) < account_count && from != to && member <= MAX_MEMBERS && hold.padding == [0; 6]
        };
        ensure!(is_valid, "slot {slot_index} (from {from}, to {to}, member {member}) violates V4 or V25");
        Ok(self.replace_slot(slot_index, hold))
    }

    /// Replaces or appends a slot, and returns the previous content. Leaves `index` and `expiries` to the caller.
    fn write_slot(&mut self, slot_index: u32, hold: Hold) -> Hold {
        if slot_index as usize == self.slots.len() {
            self.slots.push(Hold::zeroed());
        }
        let previous = std::mem::replace(&mut self.slots[slot_index as usize], hold);
        let (removed_count, added_count) = (u32::from(!previous.is_free()), u32::from(!hold.is_free()));
        self.hold_counts[usize::from(previous.member.get())] -= removed_count;
        self.hold_counts[usize::from(hold.member.get())] += added_count;
        self.hold_count = self.hold_count - removed_count + added_count;
        self.free_slots.set_membership(slot_index, hold.is_free());
        previous
    }

    /// Adds an entry even if the key has one: during an apply, a hold can briefly be in two slots (V23).
    fn index_hold(&mut self, slot_index: u32, hold: &Hold) {
        let fingerprint = compute_fingerprint(hold.from.get(), &hold.reference);
        let entry_count = self.hold_count as usize + self.undo_log.len();
        self.index.insert_value(fingerprint, slot_index, LiveValues::from_count(entry_count));
    }

    /// Like `write_slot`, but updates every index at once.
    fn replace_slot(&mut self, slot_index: u32, hold: Hold) -> Hold {
        let previous = self.write_slot(slot_index, hold);
        if !previous.is_free() {
            self.index.remove_value(compute_fingerprint(previous.from.get(), &previous.reference), slot_index);
            self.expiries.remove(&(previous.expires_ms.get(), slot_index));
        }
        if !hold.is_free() {
            self.index_hold(slot_index, &hold);
            self.expiries.extend(get_expiry_key(slot_index, &hold));
        }
        previous
    }

    /// Makes the index updates that the rules deferred. `changes` is the result of `list_changes`.
    pub fn finish_block(&mut self, changes: &[Change<Hold>]) {
        let released: Vec<_> = self.undo_log.iter().filter(|(_, hold)| !hold.is_free()).collect();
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
    }

    /// Returns the hold changes of the pending block (V20).
    pub fn list_changes(&self) -> Vec<Change<Hold>> {
        let mut slot_indexes: Vec<_> = self.undo_log.iter().map(|&(slot_index, _)| slot_index).collect();
        radsort::sort(&mut slot_indexes);
        slot_indexes.dedup();
        slot_indexes.into_iter().map(|index| Change { id: U32::new(index), record: *self.get_hold(index) }).collect()
    }

    pub fn commit_version(&mut self) {
        self.undo_log.clear();
    }

    /// Restores the committed table, which has `slot_count` slots.
    pub fn discard_version(&mut self, slot_count: u32) {
        while let Some((slot_index, previous)) = self.undo_log.pop() {
            self.replace_slot(slot_index, previous);
        }
        (slot_count..self.slots.len() as u32).for_each(|slot_index| self.free_slots.set_membership(slot_index, false));
        self.slots.truncate(slot_count as usize);
    }
}
