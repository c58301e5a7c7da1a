//! One bucket of the replay window (E3): an append-only hash list, its Merkle tree and a membership table.

use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::sync::LazyLock;

use anyhow::{Result, ensure};
use foldhash::SharedSeed;
use foldhash::quality::SeedableRandomState;
use zerocopy::little_endian::U32;

use crate::array::{Array, PAGE_BYTES, PREFETCH_DISTANCE, prefetch_element};
use crate::bucket_tree::{BucketTree, extend_trees};
use crate::hash_list::HashList;
use crate::layout::{Digest, TransactionHash};

/// Keeps list indexes within a 32-bit table slot. Execution alone adds at most 2^29 hashes to a bucket.
const MAX_BUCKET_HASHES: usize = 1 << 30;
/// Most imported buckets are never read. Up to this size, a table is built by the first block that needs it.
const MAX_UNINDEXED_HASHES: usize = 8192;
/// Entries moved from the previous table per new entry, which completes a migration before the next one is due.
const MIGRATION_RATE: usize = 3;
const SLOTS_PER_PAGE: usize = PAGE_BYTES / size_of::<U32>();
/// The successor of a smaller table is cheap to fault in at once.
const MIN_PREFAULT_SLOTS: usize = 1 << 21;

/// Senders choose transaction hashes by trial, so the table hash has a per-process key from the operating system.
pub static TABLE_HASHER: LazyLock<SeedableRandomState> = LazyLock::new(|| {
    static SEED: LazyLock<SharedSeed> = LazyLock::new(|| SharedSeed::from_u64(RandomState::new().hash_one(0)));
    SeedableRandomState::with_seed(RandomState::new().hash_one(1), &SEED)
});

#[inline]
pub fn compute_table_key(hash: &TransactionHash) -> u64 {
    // Integers take the inlined path of the hasher, unlike a byte slice.
    let [first, second, third]: [u64; 3] = zerocopy::transmute!(*hash);
    TABLE_HASHER.hash_one((first, second, third))
}

/// A linear-probing table of list indexes. A slot is 0 if vacant; otherwise its bits within `mask` hold the list
/// index plus 1 and the other bits hold a fingerprint. Lookups verify a slot against the list, so truncating the
/// list removes entries: their stale slots remain until the table is replaced.
#[derive(Default)]
struct Table {
    slots: Array<U32>,
    mask: u32,
    occupied_count: usize,
}

impl Table {
    /// Creates a table that is at most half full with `entry_count` entries. `slots` must be all zero.
    fn new(entry_count: usize, mut slots: Array<U32>) -> Self {
        let slot_count = (2 * entry_count).next_power_of_two().max(16);
        let resident_count = slots.len();
        slots.set_len(slot_count);
        // A page that is read before it is written costs a second page fault and a TLB shootdown.
        slots.iter_mut().skip(resident_count).step_by(SLOTS_PER_PAGE).for_each(|slot| *slot = U32::ZERO);
        Self { slots, mask: (slot_count - 1) as u32, occupied_count: 0 }
    }

    fn get_capacity(&self) -> usize {
        self.slots.len() / 4 * 3
    }

    #[inline]
    fn get_fingerprint(&self, key: u64) -> u32 {
        (key >> 32) as u32 & !self.mask
    }

    #[inline]
    fn prefetch_slot(&self, key: u64) {
        prefetch_element(&self.slots, (key as u32 & self.mask) as usize);
    }

    /// Returns the position for inserting `hash`, or `None` if the table already finds it in `list`.
    #[inline]
    fn find_vacant_slot(&self, list: &HashList, hash: &TransactionHash, key: u64) -> Option<usize> {
        let (slots, fingerprint) = (&self.slots[..], self.get_fingerprint(key));
        let mut position = key as u32 & self.mask;
        loop {
            let slot = slots[position as usize].get();
            if slot == 0 {
                return Some(position as usize);
            }
            if slot & !self.mask == fingerprint && list.get_hash((slot & self.mask) as usize - 1) == Some(hash) {
                return None;
            }
            position = (position + 1) & self.mask;
        }
    }

    #[inline]
    fn fill_slot(&mut self, position: usize, key: u64, list_index: usize) {
        self.slots[position] = U32::new(self.get_fingerprint(key) | (list_index as u32 + 1));
        self.occupied_count += 1;
    }

    /// Inserts `list[range]`. A repeated hash (E17, E18) gets only one slot.
    fn insert_range(&mut self, list: &HashList, range: Range<usize>) {
        for index in range {
            if let Some(next_hash) = list.get_hash(index + 2 * PREFETCH_DISTANCE) {
                self.prefetch_slot(compute_table_key(next_hash));
            }
            let hash = list.get_hash(index).expect("range is within the list");
            let key = compute_table_key(hash);
            if let Some(position) = self.find_vacant_slot(list, hash, key) {
                self.fill_slot(position, key, index);
            }
        }
    }
}

/// A full table that still serves lookups for the list indexes in `remaining`.
struct Migration {
    table: Table,
    remaining: Range<usize>,
}

#[derive(Default)]
pub struct Bucket {
    hashes: HashList,
    /// Has no slots until the first [`Self::reserve_slots`].
    table: Table,
    /// The zeroed slots of the next table that are already resident.
    next_slots: Array<U32>,
    migration: Option<Migration>,
    committed_tree: BucketTree,
    /// The result of [`update_roots`] for uncommitted hashes.
    pending_tree: Option<BucketTree>,
}

/// Hashes the uncommitted hashes of `buckets`.
pub fn update_roots<'a>(buckets: impl Iterator<Item = &'a mut Bucket>) {
    let buckets: Vec<_> =
        buckets.filter(|bucket| bucket.hashes.get_count() > bucket.committed_tree.hash_count).collect();
    let mut trees: Vec<_> =
        buckets.iter().map(|bucket| (bucket.committed_tree.clone(), bucket.hashes.get_count())).collect();
    extend_trees(&mut trees, |index, range| buckets[index].hashes.get_hashes(range));
    buckets.into_iter().zip(trees).for_each(|(bucket, (tree, _))| bucket.pending_tree = Some(tree));
}

impl Bucket {
    /// Returns a bucket whose `hashes` are uncommitted, and must be committed.
    pub fn from_hashes(hashes: HashList) -> Result<Self> {
        let mut bucket = Self { hashes, ..Self::default() };
        bucket.append_hashes(&[])?;
        Ok(bucket)
    }

    /// Returns `bucket_root` as of the last [`update_roots`], or `None` if the bucket is empty.
    pub fn get_root(&self) -> Option<Digest> {
        let tree = self.pending_tree.as_ref().unwrap_or(&self.committed_tree);
        (tree.hash_count > 0).then_some(tree.root)
    }

    /// Makes room in the table for `additional_count` hashes. No hash of the bucket may be discarded afterwards,
    /// except those that are appended later.
    pub fn reserve_slots(&mut self, additional_count: usize) -> Result<()> {
        let hash_count = self.hashes.get_count() + additional_count;
        ensure!(hash_count <= MAX_BUCKET_HASHES, "hash_count {hash_count} exceeds the limit {MAX_BUCKET_HASHES}");
        if self.table.slots.is_empty() {
            self.table = Table::new(hash_count, Array::default());
            self.table.insert_range(&self.hashes, 0..self.hashes.get_count());
        }
        let unmigrated_count = self.migration.as_ref().map_or(0, |migration| migration.remaining.len());
        // Repeated hashes share a slot, so `hash_count` can exceed the number of occupied slots.
        let required_count = hash_count.max(self.table.occupied_count + unmigrated_count + additional_count);
        if required_count > self.table.get_capacity() {
            self.migrate_entries(unmigrated_count);
            let next_table = Table::new(hash_count, std::mem::take(&mut self.next_slots));
            let table = std::mem::replace(&mut self.table, next_table);
            self.migration = Some(Migration { table, remaining: 0..self.hashes.get_count() });
        } else {
            self.prefault_next_slots(required_count);
        }
        self.migrate_entries(MIGRATION_RATE * additional_count);
        Ok(())
    }

    /// Faults in the next table while the load factor rises from 5/8 to 3/4. Otherwise the first block to use a
    /// large table would fault in all of its pages.
    fn prefault_next_slots(&mut self, occupied_count: usize) {
        let (slot_count, resident_count) = (self.table.slots.len(), self.next_slots.len());
        let target_count = 16 * occupied_count.saturating_sub(slot_count / 8 * 5);
        if slot_count >= MIN_PREFAULT_SLOTS && target_count > resident_count {
            // Allocating the final length first selects huge pages.
            self.next_slots.set_len(2 * slot_count);
            self.next_slots.set_len(target_count);
            self.next_slots[resident_count..].fill(U32::ZERO);
        }
    }

    fn migrate_entries(&mut self, max_entry_count: usize) {
        let Some(Migration { remaining, .. }) = &mut self.migration else { return };
        let end = remaining.end.min(remaining.start + max_entry_count);
        self.table.insert_range(&self.hashes, remaining.start..end);
        remaining.start = end;
        if end == remaining.end {
            self.migration = None;
        }
    }

    #[inline]
    pub fn prefetch_slots(&self, hash: &TransactionHash) {
        let key = compute_table_key(hash);
        self.table.prefetch_slot(key);
        if let Some(migration) = &self.migration {
            migration.table.prefetch_slot(key);
        }
    }

    pub fn contains_hash(&self, hash: &TransactionHash) -> bool {
        let mut tables = self.migration.iter().map(|migration| &migration.table).chain([&self.table]);
        tables.any(|table| table.find_vacant_slot(&self.hashes, hash, compute_table_key(hash)).is_none())
    }

    /// Appends `hash` unless it is present, and returns whether it was appended. Requires a reserved slot.
    #[inline]
    pub fn insert_hash(&mut self, hash: &TransactionHash) -> bool {
        let (list, key) = (&self.hashes, compute_table_key(hash));
        if self.migration.as_ref().is_some_and(|migration| migration.table.find_vacant_slot(list, hash, key).is_none())
        {
            return false;
        }
        let Some(position) = self.table.find_vacant_slot(list, hash, key) else { return false };
        self.table.fill_slot(position, key, list.get_count());
        self.hashes.append_hashes(&[*hash]);
        true
    }

    /// Appends `hashes` without a duplicate check (E17). They must be committed.
    pub fn append_hashes(&mut self, hashes: &[TransactionHash]) -> Result<()> {
        let indexes = self.hashes.get_count()..self.hashes.get_count() + hashes.len();
        if self.table.slots.is_empty() && indexes.end <= MAX_UNINDEXED_HASHES {
            self.hashes.append_hashes(hashes);
            return Ok(());
        }
        self.reserve_slots(hashes.len())?;
        self.hashes.append_hashes(hashes);
        self.table.insert_range(&self.hashes, indexes);
        Ok(())
    }

    /// Requires [`update_roots`].
    pub fn commit_hashes(&mut self) {
        if let Some(tree) = self.pending_tree.take() {
            self.committed_tree = tree;
        }
    }

    pub fn discard_hashes(&mut self) {
        self.hashes.truncate_hashes(self.committed_tree.hash_count);
        self.pending_tree = None;
    }
}
