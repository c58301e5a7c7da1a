//! A compact hash table from a 32-bit fingerprint to 32-bit locations in the id window's pages.
//!
//! The fingerprint's low byte selects one of 256 partitions. A slot has 7 bytes: the other 24 bits, then the location.
//! Each partition keeps its slots sorted (ordered linear probing), so a lookup stays short at a high load factor, and
//! resizing is one sequential pass that reads no hash. Eight partitions of equal size form a table, which is its own
//! mapping: resizing fragments no heap, and from about 8M entries on most slots are in huge pages.

use std::ops::Range;

use anyhow::{Result, ensure};

use crate::memory::{Region, prefetch_value};
use crate::parallel::Schedule;

const TABLE_COUNT: usize = 32;
const PARTITIONS_PER_TABLE: usize = 8;
const PARTITION_COUNT: usize = TABLE_COUNT * PARTITIONS_PER_TABLE;
const SLOT_BYTES: usize = 7;
/// Greater than every entry. Slots store their entry plus 1, so zeroed memory is empty.
const EMPTY: u64 = u64::MAX;
/// The slots after the last home slot. Random fingerprints overflow them with a probability below 2^-100.
const OVERFLOW_SLOT_COUNT: usize = 256;
const MIN_HOME_COUNT: usize = 320;
const MAX_LOAD_PERCENT: usize = 86;
const MIN_LOAD_PERCENT: usize = 35;
/// With `MAX_LOAD_PERCENT`, this gives a mean of 8.9 bytes per entry.
const GROWTH_FACTOR: f64 = 1.2;
/// Most lookups, and most insertions and removals, stay within this many bytes from the home slot.
const LOOKUP_BYTES: usize = 64;
const UPDATE_BYTES: usize = 128;
const PREFETCH_DISTANCE: usize = 12;
/// With ranges of at most one page, these limit the temporary memory of a bulk update to about 9 MiB.
const RANGES_PER_PASS: usize = 4096;
const RANGES_PER_SORT_TASK: usize = 64;

#[derive(Clone, Copy)]
pub struct Entry {
    pub fingerprint: u32,
    pub location: u32,
}

impl Entry {
    #[inline]
    fn encode_slot(self) -> u64 {
        u64::from(self.fingerprint >> 8) << 32 | u64::from(self.location)
    }
}

#[inline]
fn get_table_index(fingerprint: u32) -> usize {
    fingerprint as usize % PARTITION_COUNT / PARTITIONS_PER_TABLE
}

/// The byte after the last slot lets `read_slot` load 8 bytes.
#[inline]
fn get_partition_length(home_count: usize) -> usize {
    (home_count + OVERFLOW_SLOT_COUNT) * SLOT_BYTES + 1
}

#[inline]
fn get_home_index(slot: u64, home_count: usize) -> usize {
    ((slot >> 32) as usize * home_count) >> 24
}

#[inline]
fn read_slot(bytes: &[u8], index: usize) -> u64 {
    let word = u64::from_le_bytes(*bytes[index * SLOT_BYTES..].first_chunk().expect("a byte follows the last slot"));
    (word & (u64::MAX >> 8)).wrapping_sub(1)
}

#[inline]
fn write_slot(bytes: &mut [u8], index: usize, slot: u64) {
    bytes[index * SLOT_BYTES..][..SLOT_BYTES].copy_from_slice(&slot.wrapping_add(1).to_le_bytes()[..SLOT_BYTES]);
}

/// Returns the first index from `start` on whose slot is at least `min_slot`. The last slot is always empty.
#[inline]
fn skip_slots_below(bytes: &[u8], mut start: usize, min_slot: u64) -> usize {
    while read_slot(bytes, start) < min_slot {
        start += 1;
    }
    start
}

pub struct IndexTable {
    /// `None` until the first insertion.
    mapping: Option<Region>,
    /// Of each partition.
    home_count: usize,
    entry_counts: [usize; PARTITIONS_PER_TABLE],
    /// Offsets this table's sizes by a fraction of a growth step, so the tables do not all resize in one block.
    size_phase: f64,
}

impl IndexTable {
    #[inline]
    fn get_partition_start(&self, fingerprint: u32) -> usize {
        fingerprint as usize % PARTITIONS_PER_TABLE * get_partition_length(self.home_count)
    }

    #[inline]
    fn get_partition(&self, fingerprint: u32) -> Option<&[u8]> {
        Some(&self.mapping.as_ref()?[self.get_partition_start(fingerprint)..])
    }

    #[inline]
    fn get_partition_mut(&mut self, fingerprint: u32) -> &mut [u8] {
        let start = self.get_partition_start(fingerprint);
        &mut self.mapping.as_mut().expect("the table has capacity")[start..]
    }

    #[inline]
    fn prefetch_slot(&self, fingerprint: u32, byte_count: usize) {
        if let Some(bytes) = self.get_partition(fingerprint) {
            let home_index = get_home_index(Entry { fingerprint, location: 0 }.encode_slot(), self.home_count);
            prefetch_value(&bytes[home_index * SLOT_BYTES..][..byte_count]);
        }
    }

    /// Returns the slot index and the location of an entry with `fingerprint` that satisfies `is_match`.
    #[inline]
    fn find_slot(&self, fingerprint: u32, is_match: impl Fn(u32) -> bool) -> Option<(usize, u32)> {
        let (bytes, min_slot) = (self.get_partition(fingerprint)?, Entry { fingerprint, location: 0 }.encode_slot());
        let start = skip_slots_below(bytes, get_home_index(min_slot, self.home_count), min_slot);
        (start..)
            .map(|index| (index, read_slot(bytes, index)))
            .take_while(|(_, slot)| slot >> 32 == min_slot >> 32)
            .map(|(index, slot)| (index, slot as u32))
            .find(|&(_, location)| is_match(location))
    }

    #[inline]
    pub fn find_location(&self, fingerprint: u32, is_match: impl Fn(u32) -> bool) -> Option<u32> {
        self.find_slot(fingerprint, is_match).map(|(_, location)| location)
    }

    #[inline]
    pub fn insert_entry(&mut self, entry: Entry) -> Result<()> {
        let partition = entry.fingerprint as usize % PARTITIONS_PER_TABLE;
        self.entry_counts[partition] += 1;
        self.reserve_capacity(self.entry_counts[partition])?;
        let (home_count, slot, bytes) =
            (self.home_count, entry.encode_slot(), self.get_partition_mut(entry.fingerprint));
        let index = skip_slots_below(bytes, get_home_index(slot, home_count), slot);
        let empty_index = skip_slots_below(bytes, index, EMPTY);
        check_slot_index(empty_index, home_count)?;
        bytes.copy_within(index * SLOT_BYTES..empty_index * SLOT_BYTES, (index + 1) * SLOT_BYTES);
        write_slot(bytes, index, slot);
        Ok(())
    }

    /// Returns whether `entry` was present.
    #[inline]
    pub fn remove_entry(&mut self, entry: Entry) -> Result<bool> {
        let Some((index, _)) = self.find_slot(entry.fingerprint, |location| location == entry.location) else {
            return Ok(false);
        };
        let (home_count, bytes) = (self.home_count, self.get_partition_mut(entry.fingerprint));
        // The following entries move back, up to the first that is in its home slot. That of `EMPTY` is out of range.
        let mut end = index + 1;
        while get_home_index(read_slot(bytes, end), home_count) < end {
            end += 1;
        }
        bytes.copy_within((index + 1) * SLOT_BYTES..end * SLOT_BYTES, index * SLOT_BYTES);
        write_slot(bytes, end - 1, EMPTY);
        self.entry_counts[entry.fingerprint as usize % PARTITIONS_PER_TABLE] -= 1;
        let is_sparse = |&entry_count: &usize| 100 * entry_count < MIN_LOAD_PERCENT * self.home_count;
        if self.home_count > MIN_HOME_COUNT && self.entry_counts.iter().all(is_sparse) {
            self.resize_table(self.get_max_entry_count())?;
        }
        Ok(true)
    }

    fn get_max_entry_count(&self) -> usize {
        self.entry_counts.into_iter().fold(0, usize::max)
    }

    /// `capacity` counts the entries of one partition.
    #[inline]
    fn reserve_capacity(&mut self, capacity: usize) -> Result<()> {
        if 100 * capacity > MAX_LOAD_PERCENT * self.home_count { self.resize_table(capacity) } else { Ok(()) }
    }

    #[cold]
    fn resize_table(&mut self, capacity: usize) -> Result<()> {
        let min_home_count = (100 * capacity / MAX_LOAD_PERCENT + 1) as f64;
        let exponent = (min_home_count.log(GROWTH_FACTOR) - self.size_phase).ceil() + self.size_phase;
        let home_count = (GROWTH_FACTOR.powf(exponent).ceil() as usize).max(MIN_HOME_COUNT);
        let (old_length, length) = (get_partition_length(self.home_count), get_partition_length(home_count));
        let mut mapping = Region::allocate(PARTITIONS_PER_TABLE * length, true)?;
        if let Some(old_mapping) = &mut self.mapping {
            for (partition, bytes) in mapping.chunks_mut(length).enumerate() {
                copy_slots(&old_mapping[partition * old_length..][..old_length], bytes, home_count)?;
                old_mapping.release_prefix((partition + 1) * old_length);
            }
        }
        (self.mapping, self.home_count) = (Some(mapping), home_count);
        Ok(())
    }
}

/// Fills the empty partition `bytes`, which has `home_count` home slots, from the partition `old_bytes`.
fn copy_slots(old_bytes: &[u8], bytes: &mut [u8], home_count: usize) -> Result<()> {
    let mut next_index = 0;
    for old_index in 0..old_bytes.len() / SLOT_BYTES {
        let slot = read_slot(old_bytes, old_index);
        // An empty slot is written to `next_index`, which is still empty. That avoids an unpredictable branch.
        let index = next_index.max(get_home_index(std::hint::select_unpredictable(slot == EMPTY, 0, slot), home_count));
        check_slot_index(index, home_count)?;
        write_slot(bytes, index, slot);
        next_index = index + usize::from(slot != EMPTY);
    }
    Ok(())
}

#[inline]
fn check_slot_index(index: usize, home_count: usize) -> Result<()> {
    ensure!(
        index + 1 < home_count + OVERFLOW_SLOT_COUNT,
        "more than {OVERFLOW_SLOT_COUNT} entries overflow an index partition of {home_count} slots"
    );
    Ok(())
}

pub struct LocationIndex {
    tables: Vec<IndexTable>,
}

impl Default for LocationIndex {
    fn default() -> Self {
        let create_table = |index: usize| IndexTable {
            mapping: None,
            home_count: 0,
            entry_counts: [0; PARTITIONS_PER_TABLE],
            size_phase: f64::from((index as u8).reverse_bits()) / 256.0,
        };
        Self { tables: (0..TABLE_COUNT).map(create_table).collect() }
    }
}

impl LocationIndex {
    pub fn reserve_entries(&mut self, additional_count: usize) -> Result<()> {
        let reserve_table = |table: &mut IndexTable| {
            table.reserve_capacity(table.get_max_entry_count() + additional_count / PARTITION_COUNT)
        };
        Schedule::from_record_count(additional_count)
            .map_tasks(self.tables.iter_mut(), reserve_table)
            .into_iter()
            .collect()
    }

    #[inline]
    pub fn prefetch_slot(&self, fingerprint: u32) {
        self.tables[get_table_index(fingerprint)].prefetch_slot(fingerprint, LOOKUP_BYTES);
    }

    #[inline]
    pub fn find_location(&self, fingerprint: u32, is_match: impl Fn(u32) -> bool) -> Option<u32> {
        self.tables[get_table_index(fingerprint)].find_location(fingerprint, is_match)
    }

    /// Calls `update_table` for each location of `ranges` with the table of its fingerprint, on all threads.
    /// Passes the locations that `update_table` returns to `consume_locations`, in batches.
    pub fn update_entries(
        &mut self,
        ranges: &[Range<u32>],
        get_fingerprint: impl Fn(u32) -> u32 + Sync,
        update_table: impl Fn(&mut IndexTable, Entry) -> Result<Option<u32>> + Sync,
        mut consume_locations: impl FnMut(&[Range<u32>]) -> Result<()>,
    ) -> Result<()> {
        let count_locations = |ranges: &[Range<u32>]| ranges.iter().map(ExactSizeIterator::len).sum::<usize>();
        for pass_ranges in ranges.chunks(RANGES_PER_PASS) {
            let schedule = Schedule::from_record_count(count_locations(pass_ranges) / 4);
            let sorted_entries = schedule.map_tasks(pass_ranges.chunks(RANGES_PER_SORT_TASK), |ranges| {
                let mut entries = Vec::with_capacity(count_locations(ranges));
                for range in ranges {
                    entries.extend(
                        range.clone().map(|location| Entry { fingerprint: get_fingerprint(location), location }),
                    );
                }
                sort_by_partition(&entries)
            });
            let results = schedule.map_tasks(self.tables.iter_mut().enumerate(), |(table_index, table)| {
                let (mut entries, mut returned_ranges) = (Vec::new(), Vec::new());
                // One partition at a time keeps its slots in the cache.
                for index in table_index * PARTITIONS_PER_TABLE..(table_index + 1) * PARTITIONS_PER_TABLE {
                    for (task_entries, offsets) in &sorted_entries {
                        entries.extend_from_slice(&task_entries[offsets[index]..offsets[index + 1]]);
                    }
                }
                for step in 0..entries.len() + PREFETCH_DISTANCE {
                    if let Some(entry) = entries.get(step) {
                        table.prefetch_slot(entry.fingerprint, UPDATE_BYTES);
                    }
                    if let Some(entry) = entries.get(step.wrapping_sub(PREFETCH_DISTANCE)) {
                        let location = update_table(table, *entry)?;
                        returned_ranges.extend(location.map(|location| location..location + 1));
                    }
                }
                Ok(returned_ranges)
            });
            consume_locations(&results.into_iter().collect::<Result<Vec<_>>>()?.concat())?;
        }
        Ok(())
    }
}

/// A counting sort. Also returns where each partition's entries start, and then their total count.
fn sort_by_partition(entries: &[Entry]) -> (Vec<Entry>, Vec<usize>) {
    let mut offsets = vec![0; PARTITION_COUNT + 1];
    entries.iter().for_each(|entry| offsets[entry.fingerprint as usize % PARTITION_COUNT] += 1);
    (1..offsets.len()).for_each(|index| offsets[index] += offsets[index - 1]);
    let mut sorted_entries = entries.to_vec();
    for entry in entries {
        let offset = &mut offsets[entry.fingerprint as usize % PARTITION_COUNT];
        *offset -= 1;
        sorted_entries[*offset] = *entry;
    }
    (sorted_entries, offsets)
}
