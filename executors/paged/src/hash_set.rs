//! An append-only list of transaction hashes with an open-addressing index that is resized incrementally.

use std::sync::LazyLock;

use anyhow::{Result, ensure};
use bytemuck::{Pod, Zeroable};

use crate::mapped::{HUGE_PAGE_BYTES, MappedArray, PREFETCH_DISTANCE, prefetch_record};
use crate::records::TransactionHash;

/// 72 GiB of hashes: the most that 32-bit fingerprints can index at the maximum load factor of 3/4.
const MAX_BUCKET_HASHES: usize = 3 << 30;
const SLOTS_PER_PAGE: usize = 512;
const SLOTS_PER_HUGE_PAGE: usize = HUGE_PAGE_BYTES / size_of::<Slot>();
/// With doubling at a load factor of 3/4, any value above 4/3 completes a migration before the next one starts.
const MIGRATED_SLOTS_PER_INSERT: usize = 8;
/// A window has up to 1,024 lists, so only large ones may have a partly used huge page.
const LIST_HUGE_THRESHOLD_BYTES: usize = 16 << 20;

/// Randomly keyed per process, because senders choose transaction hashes by trial.
static RANDOM_STATE: LazyLock<ahash::RandomState> = LazyLock::new(ahash::RandomState::new);

#[inline]
pub fn compute_keyed_hash(hash: &TransactionHash) -> u64 {
    let words: [u64; 3] = bytemuck::cast(*hash);
    RANDOM_STATE.hash_one((words[0], words[1], words[2]))
}

#[inline]
fn compute_fingerprint(hash: &TransactionHash) -> u32 {
    (compute_keyed_hash(hash) >> 32) as u32
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Slot {
    fingerprint: u32,
    /// The list index plus 1, or 0 in an empty slot.
    ordinal: u32,
}

/// The home slot is monotonic in the fingerprint, so a migration reads and writes sequentially.
#[inline]
fn get_home_index(slots: &[Slot], fingerprint: u32) -> usize {
    ((u64::from(fingerprint) * slots.len() as u64) >> 32) as usize
}

/// Returns the index of the first slot in the probe sequence that is empty or matches. `slots` is not full, and
/// its length is a power of two.
#[inline]
fn find_slot(slots: &[Slot], fingerprint: u32, is_match: impl Fn(usize) -> bool) -> usize {
    let mut index = get_home_index(slots, fingerprint);
    loop {
        let slot = slots[index];
        if slot.ordinal == 0 || (slot.fingerprint == fingerprint && is_match(slot.ordinal as usize - 1)) {
            return index;
        }
        index = (index + 1) & (slots.len() - 1);
    }
}

#[derive(Default)]
pub struct TransactionHashSet {
    hashes: MappedArray<TransactionHash, LIST_HUGE_THRESHOLD_BYTES>,
    slots: MappedArray<Slot>,
    /// The previous index, which lookups also search until all of its slots are migrated.
    old_slots: MappedArray<Slot>,
    migrated_slot_count: usize,
    /// The next index, which is still empty. Its pages are faulted in gradually as `slots` nears its maximum load.
    next_slots: MappedArray<Slot>,
    prefaulted_slot_count: usize,
}

impl TransactionHashSet {
    #[inline]
    pub fn prefetch_slots(&self, hash: &TransactionHash) {
        let fingerprint = compute_fingerprint(hash);
        for slots in [&*self.slots, &*self.old_slots] {
            prefetch_record(slots, get_home_index(slots, fingerprint));
        }
    }

    pub fn contains_hash(&self, hash: &TransactionHash) -> bool {
        let fingerprint = compute_fingerprint(hash);
        [&*self.slots, &*self.old_slots].into_iter().any(|slots| {
            !slots.is_empty() && slots[find_slot(slots, fingerprint, |index| self.hashes[index] == *hash)].ordinal != 0
        })
    }

    /// Sizes the index for `additional_count` more hashes.
    pub fn reserve_slots(&mut self, additional_count: usize) -> Result<()> {
        let hash_count = self.hashes.len() + additional_count;
        ensure!(
            hash_count <= MAX_BUCKET_HASHES,
            "bucket hash_count {hash_count} exceeds the limit {MAX_BUCKET_HASHES}"
        );
        let slot_count = (hash_count * 4).div_ceil(3).next_power_of_two().max(SLOTS_PER_PAGE);
        if slot_count > self.slots.len() {
            self.migrate_slots(self.old_slots.len());
            self.prefault_next_slots(slot_count, slot_count)?;
            self.old_slots = std::mem::replace(&mut self.slots, std::mem::take(&mut self.next_slots));
            self.prefaulted_slot_count = 0;
        }
        Ok(())
    }

    /// Sizes `next_slots` to `slot_count` and writes to each page below index `end`. Without the write, probing would
    /// fault each small page twice, since it reads first.
    fn prefault_next_slots(&mut self, slot_count: usize, end: usize) -> Result<()> {
        self.next_slots.resize(slot_count)?;
        while self.prefaulted_slot_count < end.min(slot_count) {
            self.next_slots[self.prefaulted_slot_count] = Slot::zeroed();
            self.prefaulted_slot_count += SLOTS_PER_PAGE;
        }
        Ok(())
    }

    pub fn insert_hashes(&mut self, new_hashes: &[TransactionHash]) -> Result<()> {
        self.reserve_slots(new_hashes.len())?;
        self.migrate_slots(new_hashes.len() * MIGRATED_SLOTS_PER_INSERT);
        let first_index = self.hashes.len();
        self.hashes.append_records(new_hashes)?;
        // From a load factor of 5/8 to 3/4, 16 slots per insert add up to twice the current slot count.
        if let Some(excess_count) = self.hashes.len().checked_sub(self.slots.len() / 8 * 5) {
            // A per-set delay keeps buckets of equal size from faulting their huge pages in the same block.
            let slot_count = 2 * self.slots.len();
            let max_delay = if slot_count >= SLOTS_PER_HUGE_PAGE { SLOTS_PER_HUGE_PAGE } else { 1 };
            let delay = compute_fingerprint(&self.hashes[0]) as usize % max_delay;
            self.prefault_next_slots(slot_count, (16 * excess_count).saturating_sub(delay))?;
        }
        let (slots, hashes) = (&mut *self.slots, &*self.hashes);
        for (index, hash) in hashes.iter().enumerate().skip(first_index) {
            if let Some(upcoming) = hashes.get(index + 2 * PREFETCH_DISTANCE) {
                prefetch_record(slots, get_home_index(slots, compute_fingerprint(upcoming)));
            }
            // A repeated hash (E17, E18) reuses its slot, which keeps probe sequences short.
            let fingerprint = compute_fingerprint(hash);
            let slot_index = find_slot(slots, fingerprint, |other_index| hashes[other_index] == *hash);
            slots[slot_index] = Slot { fingerprint, ordinal: index as u32 + 1 };
        }
        Ok(())
    }

    fn migrate_slots(&mut self, max_slot_count: usize) {
        let end = self.old_slots.len().min(self.migrated_slot_count + max_slot_count);
        let slots = &mut *self.slots;
        for slot in self.old_slots[self.migrated_slot_count..end].iter().filter(|slot| slot.ordinal != 0) {
            slots[find_slot(slots, slot.fingerprint, |_| false)] = *slot;
        }
        self.migrated_slot_count = end;
        if end == self.old_slots.len() {
            self.old_slots = MappedArray::default();
            self.migrated_slot_count = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_exactly_the_inserted_hashes_during_migration() {
        let hashes: Vec<TransactionHash> = (0..4000u64).map(|value| bytemuck::cast([value, 1, 2])).collect();
        let mut set = TransactionHashSet::default();
        let mut observed_migration = false;
        for (batch_index, batch) in hashes.chunks(50).enumerate() {
            set.insert_hashes(batch).unwrap();
            observed_migration |= !set.old_slots.is_empty();
            for (index, hash) in hashes.iter().enumerate() {
                assert_eq!(set.contains_hash(hash), index / 50 <= batch_index, "hash {index}, batch {batch_index}");
            }
        }
        assert!(observed_migration);
    }

    #[test]
    fn stores_a_repeated_hash_in_one_slot() {
        let mut set = TransactionHashSet::default();
        set.insert_hashes(&[[7; 24]; 1000]).unwrap();
        assert_eq!(set.slots.iter().filter(|slot| slot.ordinal != 0).count(), 1);
    }
}
