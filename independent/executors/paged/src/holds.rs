//! The hold table (V4) with its indexes, and the overlay that holds a block's uncommitted slots.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, btree_set};
use std::iter::Peekable;

use ahash::AHashMap;
use anyhow::Result;
use bytemuck::Zeroable;
use hashbrown::HashTable;

use crate::hash_set::RANDOM_STATE;
use crate::pages::PageStore;
use crate::records::{Change, Hold, MAX_BLOCK_EXPIRIES, SlotId};
use crate::totals::{CREDIT_QUOTA_INDEX, Totals, get_pool_quota_index};
use crate::tree::TreeOverlay;
use crate::workers::Workers;

/// A hold or a record (V34, V54), and the index of its slot.
#[derive(Clone, Copy)]
pub struct StoredHold {
    slot_index: u32,
    pub hold: Hold,
}

fn compute_fingerprint(id: &SlotId) -> u32 {
    RANDOM_STATE.hash_one(id) as u32
}

/// `HashTable` uses both the lowest and the highest bits of a hash.
fn widen_fingerprint(fingerprint: u32) -> u64 {
    u64::from(fingerprint) << 32 | u64::from(fingerprint)
}

#[derive(Default)]
struct SlotIndexes {
    /// (fingerprint of the slot id, slot index). Storing the fingerprint lets a resize avoid reading the slots.
    by_slot_id: HashTable<(u32, u32)>,
    /// (`expires_ms`, slot index) of the holds that expire.
    by_expiry: BTreeSet<(u64, u32)>,
    free_slots: BTreeSet<u32>,
}

impl SlotIndexes {
    fn insert_slot(&mut self, slot_index: u32, hold: &Hold) {
        if hold.is_free() {
            self.free_slots.insert(slot_index);
            return;
        }
        let fingerprint = compute_fingerprint(&hold.get_slot_id());
        let rehash_entry = |entry: &(u32, u32)| widen_fingerprint(entry.0);
        self.by_slot_id.insert_unique(widen_fingerprint(fingerprint), (fingerprint, slot_index), rehash_entry);
        if hold.can_expire() {
            self.by_expiry.insert((hold.expires_ms, slot_index));
        }
    }

    /// Matches on `slot_index`, because a hold that a write set moves (V23) is briefly in two slots.
    fn remove_slot(&mut self, slot_index: u32, hold: &Hold) {
        if hold.is_free() {
            self.free_slots.remove(&slot_index);
            return;
        }
        let hash = widen_fingerprint(compute_fingerprint(&hold.get_slot_id()));
        if let Ok(entry) = self.by_slot_id.find_entry(hash, |entry| entry.1 == slot_index) {
            entry.remove();
        }
        self.by_expiry.remove(&(hold.expires_ms, slot_index));
    }
}

/// Restores a `HoldTable`.
pub struct HoldUndoLog {
    /// A slot that the block appended is free here.
    slots: Vec<Change<Hold>>,
    slot_count: usize,
}

pub struct HoldTable {
    slots: PageStore<Hold>,
    indexes: SlotIndexes,
}

impl HoldTable {
    pub fn new(slots: PageStore<Hold>) -> Self {
        let mut indexes = SlotIndexes::default();
        (0..).zip(slots.get_records()).for_each(|(slot_index, hold)| indexes.insert_slot(slot_index, hold));
        Self { slots, indexes }
    }

    pub fn get_slots(&self) -> &PageStore<Hold> {
        &self.slots
    }

    fn get_hold(&self, slot_index: u32) -> StoredHold {
        StoredHold { slot_index, hold: self.slots.get_records()[slot_index as usize] }
    }

    pub fn find_slot(&self, id: &SlotId) -> Option<StoredHold> {
        let fingerprint = compute_fingerprint(id);
        let entries = self.indexes.by_slot_id.iter_hash(widen_fingerprint(fingerprint));
        let mut holds = entries.filter(|entry| entry.0 == fingerprint).map(|entry| self.get_hold(entry.1));
        holds.find(|stored| stored.hold.get_slot_id() == *id)
    }

    /// Returns the holds and records that step 1 of V11 or V39 removes, in order.
    pub fn list_expired_holds(&self, time_ms: u64) -> Vec<StoredHold> {
        let entries = self.indexes.by_expiry.range(..(time_ms, 0)).take(MAX_BLOCK_EXPIRIES);
        entries.map(|entry| self.get_hold(entry.1)).collect()
    }

    pub fn merge_overlay(&mut self, workers: &Workers, changes: &[Change<Hold>], overlay: &TreeOverlay) -> Result<()> {
        for change in changes {
            if let Some(previous) = self.slots.get_records().get(change.id as usize) {
                self.indexes.remove_slot(change.id, previous);
            }
            self.indexes.insert_slot(change.id, &change.record);
        }
        self.slots.merge_overlay(workers, changes, overlay)
    }

    /// Returns the log that undoes `merge_overlay` with `changes`.
    pub fn create_undo_log(&self, changes: &[Change<Hold>]) -> HoldUndoLog {
        let slots = self.slots.get_records();
        let save_slot = |id: u32| Change { id, record: slots.get(id as usize).copied().unwrap_or(Hold::zeroed()) };
        HoldUndoLog { slots: changes.iter().map(|change| save_slot(change.id)).collect(), slot_count: slots.len() }
    }

    pub fn undo_block(&mut self, workers: &Workers, log: HoldUndoLog, overlay: &mut TreeOverlay) -> Result<()> {
        self.slots.build_overlay(workers, &log.slots, overlay);
        self.merge_overlay(workers, &log.slots, overlay)?;
        self.indexes.free_slots.split_off(&(log.slot_count as u32));
        self.slots.truncate_records(workers, log.slot_count, overlay)
    }
}

pub struct HoldOverlay<'a> {
    table: &'a HoldTable,
    changed_slots: AHashMap<u32, Hold>,
    /// The slot in which this block stored each new hold. The slot may have been freed or reused since.
    new_holds: AHashMap<SlotId, u32>,
    /// The free slots of `table` that this block has not filled yet.
    committed_free_slots: Peekable<btree_set::Iter<'a, u32>>,
    freed_slots: BinaryHeap<Reverse<u32>>,
    used_slot_count: usize,
    totals: Totals,
}

impl<'a> HoldOverlay<'a> {
    pub fn new(table: &'a HoldTable) -> Self {
        Self {
            table,
            changed_slots: AHashMap::new(),
            new_holds: AHashMap::new(),
            committed_free_slots: table.indexes.free_slots.iter().peekable(),
            freed_slots: BinaryHeap::new(),
            used_slot_count: table.indexes.by_slot_id.len(),
            totals: table.slots.get_totals().clone(),
        }
    }

    pub fn get_used_slot_count(&self) -> usize {
        self.used_slot_count
    }

    pub fn get_pool_count(&self, pool: u16, is_record: bool) -> i64 {
        self.totals.get_count(get_pool_quota_index(pool, is_record))
    }

    pub fn get_credit_record_count(&self) -> i64 {
        self.totals.get_count(CREDIT_QUOTA_INDEX)
    }

    /// Rewrites the credit or supply record that has the slot id of `record`, or else stores `record` (V54).
    pub fn write_record(&mut self, record: Hold) {
        match self.find_slot(&record.get_slot_id()) {
            Some(stored) => _ = self.changed_slots.insert(stored.slot_index, record),
            None => self.store_hold(record),
        }
    }

    pub fn find_slot(&self, id: &SlotId) -> Option<StoredHold> {
        let slot_index = self.new_holds.get(id).copied().or_else(|| Some(self.table.find_slot(id)?.slot_index))?;
        match self.changed_slots.get(&slot_index) {
            Some(&hold) => (!hold.is_free() && hold.get_slot_id() == *id).then_some(StoredHold { slot_index, hold }),
            None => Some(self.table.get_hold(slot_index)),
        }
    }

    /// Fills the free slot of the lowest index. If none is free, the slot count equals `used_slot_count`.
    pub fn store_hold(&mut self, hold: Hold) {
        let lowest_freed = self.freed_slots.peek().map_or(u32::MAX, |entry| entry.0);
        let slot_index = match self.committed_free_slots.next_if(|index| **index < lowest_freed) {
            Some(index) => *index,
            None => self.freed_slots.pop().map_or(self.used_slot_count as u32, |entry| entry.0),
        };
        self.changed_slots.insert(slot_index, hold);
        self.new_holds.insert(hold.get_slot_id(), slot_index);
        self.used_slot_count += 1;
        self.totals.add_record(&hold, 1);
    }

    pub fn free_slot(&mut self, stored: &StoredHold) {
        self.changed_slots.insert(stored.slot_index, Hold::zeroed());
        self.freed_slots.push(Reverse(stored.slot_index));
        self.used_slot_count -= 1;
        self.totals.add_record(&stored.hold, -1);
    }

    /// Replaces `changes` with the hold changes (V20).
    pub fn write_changes(&self, changes: &mut Vec<Change<Hold>>) {
        let mut entries: Vec<_> = self.changed_slots.iter().map(|(&id, hold)| (id, hold)).collect();
        radsort::sort_by_key(&mut entries, |entry| entry.0);
        changes.clear();
        changes.extend(entries.into_iter().map(|(id, &record)| Change { id, record }));
    }
}
