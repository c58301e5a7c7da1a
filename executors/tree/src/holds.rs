//! The hold table (V4) with its indexes. A `RecordTree` holds the commitment to the same slots.

use crate::hash_index::{Fingerprint, HashIndex};
use crate::hashing::concatenate_parts;
use crate::prefetch::prefetch_value;
use crate::records::{Change, Hold, MAX_MEMBERS, Reference, U32};
use anyhow::{Result, ensure};
use bytemuck::{Zeroable, bytes_of};
use std::collections::BTreeSet;

const MAX_BLOCK_EXPIRIES: usize = 32_768;
const SHARD_COUNT: usize = 256;

pub struct HoldTable {
    slots: Vec<Hold>,
    /// Maps `(from, reference)` to the slot index.
    index: HashIndex,
    free_slots: BTreeSet<u32>,
    /// `(expires_ms, slot index)` of each hold that can expire.
    expiries: BTreeSet<(u64, u32)>,
    /// By hold pool (V5).
    hold_counts: Vec<u32>,
    /// The index and the previous content of each slot write of the pending block.
    undo_log: Vec<(u32, Hold)>,
}

fn compute_fingerprint(from: u32, reference: &Reference) -> Fingerprint {
    let mut key = [0; 20];
    concatenate_parts(&mut key, &[&from.to_le_bytes(), reference]);
    Fingerprint::new(&key)
}

impl HoldTable {
    pub fn new() -> Self {
        Self {
            slots: Vec::new(),
            index: HashIndex::new(SHARD_COUNT, 0),
            free_slots: BTreeSet::new(),
            expiries: BTreeSet::new(),
            hold_counts: vec![0; usize::from(MAX_MEMBERS) + 1],
            undo_log: Vec::new(),
        }
    }

    pub fn get_hold(&self, slot_index: u32) -> &Hold {
        &self.slots[slot_index as usize]
    }

    pub fn count_holds(&self) -> u32 {
        (self.slots.len() - self.free_slots.len()) as u32
    }

    pub fn count_pool_holds(&self, pool: u16) -> u32 {
        self.hold_counts[usize::from(pool)]
    }

    pub fn prefetch_index_entry(&self, from: u32, reference: &Reference) {
        self.index.prefetch_entry(compute_fingerprint(from, reference));
    }

    pub fn prefetch_slot(&self, from: u32, reference: &Reference) {
        if let Some(slot_index) = self.index.find_value(compute_fingerprint(from, reference), |_| true) {
            prefetch_value(self.get_hold(slot_index as u32));
        }
    }

    pub fn find_slot(&self, from: u32, reference: &Reference) -> Option<u32> {
        let is_match = |slot_index| {
            let hold = self.get_hold(slot_index as u32);
            hold.from.get() == from && hold.reference == *reference
        };
        self.index.find_value(compute_fingerprint(from, reference), is_match).map(|slot_index| slot_index as u32)
    }

    /// Returns the slots that a block at `time_ms` releases, in order (V11.1).
    pub fn list_expired_slots(&self, time_ms: u64) -> Vec<u32> {
        self.expiries.range(..(time_ms, 0)).take(MAX_BLOCK_EXPIRIES).map(|&(_, slot_index)| slot_index).collect()
    }

    /// V15.
    pub fn store_hold(&mut self, hold: Hold) {
        let slot_index = self.free_slots.first().copied().unwrap_or(self.slots.len() as u32);
        let previous = self.replace_slot(slot_index, hold);
        self.undo_log.push((slot_index, previous));
    }

    pub fn remove_hold(&mut self, slot_index: u32) -> Hold {
        let previous = self.replace_slot(slot_index, Hold::zeroed());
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

    /// Replaces or appends a slot, updates every index, and returns the previous content.
    fn replace_slot(&mut self, slot_index: u32, hold: Hold) -> Hold {
        if slot_index as usize == self.slots.len() {
            self.slots.push(Hold::zeroed());
        }
        let previous = std::mem::replace(&mut self.slots[slot_index as usize], hold);
        if previous.is_free() {
            self.free_slots.remove(&slot_index);
        } else {
            self.index.remove_value(compute_fingerprint(previous.from.get(), &previous.reference), slot_index.into());
            self.hold_counts[usize::from(previous.member.get())] -= 1;
            self.expiries.remove(&(previous.expires_ms.get(), slot_index));
        }
        if hold.is_free() {
            self.free_slots.insert(slot_index);
        } else {
            // During an apply, a hold that moves to a lower slot is briefly indexed twice (V23).
            let fingerprint = compute_fingerprint(hold.from.get(), &hold.reference);
            self.index.find_or_insert_value(fingerprint, slot_index.into(), |_| false, |_| true);
            self.hold_counts[usize::from(hold.member.get())] += 1;
            if hold.expires_ms.get() != 0 {
                self.expiries.insert((hold.expires_ms.get(), slot_index));
            }
        }
        previous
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
        self.slots.truncate(slot_count as usize);
        self.free_slots.split_off(&slot_count);
    }
}
