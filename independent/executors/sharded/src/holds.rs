//! The hold table (V4, V34, V54) and the indexes that are derived from its slots.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Result, ensure};
use zerocopy::little_endian::U32;
use zerocopy::{FromZeros, IntoBytes};

use crate::hash_index::{HashIndex, compute_fingerprint};
use crate::parallel::Schedule;
use crate::records::{AssetRecord, CREDIT_RECORD, Change, Digest, Hold, MAX_HOLDS, MemberCounts, Reference, Totals};
use crate::table::{Table, TableUndo, validate_changes};

pub struct Holds {
    slots: Table<Hold>,
    /// From `(from, reference)` to the slot index.
    index: HashIndex,
    /// `(expires_ms, slot index)` of each hold that can expire.
    expiries: BTreeSet<(u64, u32)>,
    /// From an asset record's `slot_type` and `id` to its slot index.
    asset_records: HashMap<(u16, u32), u32>,
    credit_record_count: usize,
    /// The number of slots that are not free.
    occupied_count: u64,
    free_indexes: SparseBitmap,
    hold_counts: MemberCounts,
    record_counts: MemberCounts,
}

/// A set of slot indexes. Free slots are mostly adjacent, so the tree stays far smaller than one of single indexes.
#[derive(Default)]
struct SparseBitmap {
    /// The non-zero words, by word index.
    words: BTreeMap<u32, u64>,
}

impl SparseBitmap {
    fn insert_index(&mut self, index: u32) {
        *self.words.entry(index / u64::BITS).or_default() |= 1 << (index % u64::BITS);
    }

    fn remove_index(&mut self, index: u32) {
        if let Entry::Occupied(mut word) = self.words.entry(index / u64::BITS) {
            *word.get_mut() &= !(1 << (index % u64::BITS));
            if *word.get() == 0 {
                word.remove();
            }
        }
    }

    fn pop_lowest_index(&mut self) -> Option<u32> {
        let (word_index, word) = self.words.first_key_value()?;
        let index = word_index * u64::BITS + word.trailing_zeros();
        self.remove_index(index);
        Some(index)
    }
}

fn compute_hold_fingerprint(from: U32, reference: &Reference) -> u32 {
    let mut bytes = [0; 20];
    bytes[..16].copy_from_slice(reference);
    bytes[16..].copy_from_slice(from.as_bytes());
    compute_fingerprint(&bytes)
}

/// The rules rely on a hold naming two distinct existing accounts (V25).
fn check_slot(slot_index: u32, slot: &Hold, account_count: u64) -> Result<()> {
    let (from, to) = (slot.from.get(), slot.to.get());
    ensure!(
        slot.is_free() || slot.is_record() || (from != to && u64::from(from.max(to)) < account_count),
        "slot {slot_index} has from {from} and to {to}, expected distinct ids below account_count {account_count}"
    );
    Ok(())
}

impl Holds {
    pub fn from_slots(slots: Table<Hold>, account_count: u64) -> Result<Self> {
        let slot_count = slots.get_record_count() as u32;
        let mut holds = Self {
            slots,
            index: HashIndex::with_capacity(slot_count as usize),
            expiries: BTreeSet::new(),
            asset_records: HashMap::new(),
            credit_record_count: 0,
            occupied_count: 0,
            free_indexes: SparseBitmap::default(),
            hold_counts: MemberCounts::default(),
            record_counts: MemberCounts::default(),
        };
        for slot_index in 0..slot_count {
            check_slot(slot_index, holds.get_slot(slot_index), account_count)?;
            holds.index_slot(slot_index);
        }
        Ok(holds)
    }

    pub fn get_root(&self) -> Digest {
        self.slots.get_root()
    }

    pub fn get_hold_count(&self, pool: u16) -> i64 {
        self.hold_counts.get_count(pool)
    }

    pub fn get_record_count(&self, pool: u16) -> i64 {
        self.record_counts.get_count(pool)
    }

    pub fn get_credit_record_count(&self) -> usize {
        self.credit_record_count
    }

    /// Returns how many more slots can be filled.
    pub fn count_available_slots(&self) -> u64 {
        MAX_HOLDS - self.occupied_count
    }

    pub fn find_asset_record(&self, slot_type: u16, id: u32) -> Option<&AssetRecord> {
        self.get_slot(*self.asset_records.get(&(slot_type, id))?).as_asset_record()
    }

    /// Rewrites the record with the same `slot_type` and `id` in its slot, or else inserts `record`.
    pub fn write_asset_record(&mut self, record: AssetRecord) {
        match self.asset_records.get(&(record.slot_type.get(), record.id.get())) {
            Some(&slot_index) => *self.slots.modify_record(slot_index) = zerocopy::transmute!(record),
            None => self.insert_hold(zerocopy::transmute!(record)),
        }
    }

    pub fn remove_credit_record(&mut self, account_id: u32) {
        if let Some(&slot_index) = self.asset_records.get(&(CREDIT_RECORD, account_id)) {
            self.remove_hold(slot_index);
        }
    }

    pub fn reserve_slots(&mut self, additional_count: usize) -> Result<()> {
        self.slots.reserve_records(additional_count)
    }

    pub fn prefetch_hold(&self, from: U32, reference: &Reference) {
        self.index.prefetch_slot(compute_hold_fingerprint(from, reference));
    }

    /// Returns the slot index and the hold or batch record.
    pub fn find_hold(&self, from: U32, reference: &Reference) -> Option<(u32, &Hold)> {
        let slot_index = self.index.find_entry(compute_hold_fingerprint(from, reference), |slot_index| {
            let hold = self.get_slot(slot_index as u32);
            hold.from == from && hold.reference == *reference
        })? as u32;
        Some((slot_index, self.get_slot(slot_index)))
    }

    /// Yields the holds and batch records that are expired at `time_ms`, with their slot indexes, in the order of V11.
    pub fn list_expired_holds(&self, time_ms: u64) -> impl Iterator<Item = (u32, Hold)> {
        self.expiries.range(..(time_ms, 0)).map(|&(_, slot_index)| (slot_index, *self.get_slot(slot_index)))
    }

    pub fn insert_hold(&mut self, hold: Hold) {
        let slot_index =
            self.free_indexes.pop_lowest_index().unwrap_or_else(|| self.slots.append_record(Hold::new_zeroed()));
        *self.slots.modify_record(slot_index) = hold;
        self.index_slot(slot_index);
    }

    pub fn remove_hold(&mut self, slot_index: u32) -> Hold {
        self.unindex_slot(slot_index);
        self.free_indexes.insert_index(slot_index);
        std::mem::replace(self.slots.modify_record(slot_index), Hold::new_zeroed())
    }

    pub fn finish_block(&mut self, changes: &mut Vec<Change<Hold>>, schedule: Schedule) -> TableUndo<Hold> {
        self.slots.finish_block(changes, schedule)
    }

    /// Reverts the newest block.
    pub fn discard_block(&mut self, undo: TableUndo<Hold>) -> Result<()> {
        let slot_indexes: Vec<u32> = undo.records.iter().map(|change| change.id.get()).collect();
        slot_indexes.iter().for_each(|&slot_index| self.unindex_slot(slot_index));
        self.slots.discard_block(undo)?;
        slot_indexes.iter().for_each(|&slot_index| self.index_slot(slot_index));
        Ok(())
    }

    /// V23, step 2. Returns the difference in totals.
    pub fn apply_changes(&mut self, changes: &[Change<Hold>], account_count: u64) -> Result<Totals> {
        validate_changes(changes, self.slots.get_record_count() as usize)?;
        for change in changes {
            check_slot(change.id.get(), &change.record, account_count)?;
            self.unindex_slot(change.id.get());
        }
        let totals = self.slots.apply_changes(changes, Schedule::from_record_count(changes.len()))?;
        changes.iter().for_each(|change| self.index_slot(change.id.get()));
        Ok(totals)
    }

    fn get_slot(&self, slot_index: u32) -> &Hold {
        self.slots.get_record(slot_index).expect("the indexes hold only existing slots")
    }

    /// Adds the slot, if it exists, to every index.
    fn index_slot(&mut self, slot_index: u32) {
        let Some(slot) = self.slots.get_record(slot_index) else { return };
        if slot.is_free() {
            self.free_indexes.insert_index(slot_index);
            return;
        }
        self.occupied_count += 1;
        if let Some(record) = slot.as_asset_record() {
            self.asset_records.insert((record.slot_type.get(), record.id.get()), slot_index);
            self.credit_record_count += usize::from(record.slot_type == CREDIT_RECORD);
            return;
        }
        let fingerprint = compute_hold_fingerprint(slot.from, &slot.reference);
        self.index.insert_entry(fingerprint, slot_index as usize, self.slots.get_record_count() as usize, |_| false);
        let counts = if slot.is_record() { &mut self.record_counts } else { &mut self.hold_counts };
        counts.add_record(slot, 1);
        if slot.expires_ms.get() != 0 {
            self.expiries.insert((slot.expires_ms.get(), slot_index));
        }
    }

    /// Reverses `index_slot`.
    fn unindex_slot(&mut self, slot_index: u32) {
        let Some(slot) = self.slots.get_record(slot_index) else { return };
        if slot.is_free() {
            self.free_indexes.remove_index(slot_index);
            return;
        }
        self.occupied_count -= 1;
        if let Some(record) = slot.as_asset_record() {
            self.asset_records.remove(&(record.slot_type.get(), record.id.get()));
            self.credit_record_count -= usize::from(record.slot_type == CREDIT_RECORD);
            return;
        }
        self.index.remove_entry(compute_hold_fingerprint(slot.from, &slot.reference), slot_index as usize);
        let counts = if slot.is_record() { &mut self.record_counts } else { &mut self.hold_counts };
        counts.add_record(slot, -1);
        self.expiries.remove(&(slot.expires_ms.get(), slot_index));
    }
}
