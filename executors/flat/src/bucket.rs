//! One bucket of the replay window (E3): an append-only hash list, its Merkle tree and a membership table.

use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::sync::LazyLock;

use anyhow::{Result, ensure};
use foldhash::SharedSeed;
use foldhash::quality::SeedableRandomState;
use zerocopy::little_endian::U32;

use crate::array::{Array, PREFETCH_DISTANCE, prefetch_element};
use crate::hashing::Tag;
use crate::layout::{Digest, TransactionHash};
use crate::merkle::MerkleTree;

/// Keeps list indexes within a 32-bit table slot. Execution alone adds at most 2^29 hashes to a bucket.
const MAX_BUCKET_HASHES: usize = 1 << 30;
/// Entries moved from the previous table per new entry, which completes a migration before the next one is due.
const MIGRATION_RATE: usize = 3;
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
struct Table {
    slots: Array<U32>,
    mask: u32,
    occupied_count: usize,
}

impl Table {
    /// Creates a table that is at most half full with `entry_count` entries. `slots` must be all zero.
    fn new(entry_count: usize, mut slots: Array<U32>) -> Self {
        let slot_count = (2 * entry_count).next_power_of_two().max(16);
        slots.set_len(slot_count);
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
    fn find_vacant_slot(&self, list: &[TransactionHash], hash: &TransactionHash, key: u64) -> Option<usize> {
        let (slots, fingerprint) = (&self.slots[..], self.get_fingerprint(key));
        let mut position = key as u32 & self.mask;
        loop {
            let slot = slots[position as usize].get();
            if slot == 0 {
                return Some(position as usize);
            }
            if slot & !self.mask == fingerprint && list.get((slot & self.mask) as usize - 1) == Some(hash) {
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
    fn insert_range(&mut self, list: &[TransactionHash], range: Range<usize>) {
        for index in range {
            if let Some(next_hash) = list.get(index + 2 * PREFETCH_DISTANCE) {
                self.prefetch_slot(compute_table_key(next_hash));
            }
            let key = compute_table_key(&list[index]);
            if let Some(position) = self.find_vacant_slot(list, &list[index], key) {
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

pub struct Bucket {
    hashes: Array<TransactionHash>,
    table: Table,
    /// The zeroed slots of the next table that are already resident.
    next_slots: Array<U32>,
    migration: Option<Migration>,
    tree: MerkleTree<TransactionHash, 256>,
    root: Digest,
    committed_count: usize,
    committed_root: Digest,
}

impl Default for Bucket {
    fn default() -> Self {
        Self {
            hashes: Array::default(),
            table: Table::new(0, Array::default()),
            next_slots: Array::default(),
            migration: None,
            tree: MerkleTree::new(Tag::Bucket),
            root: Digest::default(),
            committed_count: 0,
            committed_root: Digest::default(),
        }
    }
}

impl Bucket {
    /// Returns `bucket_root` as of the last [`Self::update_root`], or `None` if the bucket is empty.
    pub fn get_root(&self) -> Option<Digest> {
        (!self.hashes.is_empty()).then_some(self.root)
    }

    /// Makes room in the table for `additional_count` hashes. The bucket must have no uncommitted hashes.
    pub fn reserve_slots(&mut self, additional_count: usize) -> Result<()> {
        let hash_count = self.hashes.len() + additional_count;
        ensure!(hash_count <= MAX_BUCKET_HASHES, "hash_count {hash_count} exceeds the limit {MAX_BUCKET_HASHES}");
        let unmigrated_count = self.migration.as_ref().map_or(0, |migration| migration.remaining.len());
        // Repeated hashes share a slot, so `hash_count` can exceed the number of occupied slots.
        let required_count = hash_count.max(self.table.occupied_count + unmigrated_count + additional_count);
        if required_count > self.table.get_capacity() {
            self.migrate_entries(unmigrated_count);
            let next_table = Table::new(hash_count, std::mem::take(&mut self.next_slots));
            let table = std::mem::replace(&mut self.table, next_table);
            self.migration = Some(Migration { table, remaining: 0..self.hashes.len() });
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
        let (list, key) = (&self.hashes[..], compute_table_key(hash));
        if self.migration.as_ref().is_some_and(|migration| migration.table.find_vacant_slot(list, hash, key).is_none())
        {
            return false;
        }
        let Some(position) = self.table.find_vacant_slot(list, hash, key) else { return false };
        self.table.fill_slot(position, key, list.len());
        self.hashes.push(*hash);
        true
    }

    /// Appends `hash_count` hashes for the caller to overwrite before [`Self::commit_unindexed_hashes`].
    /// Requires reserved slots.
    #[inline]
    pub fn append_unindexed_hashes(&mut self, hash_count: usize) -> &mut [TransactionHash] {
        let first_index = self.hashes.len();
        self.hashes.set_len(first_index + hash_count);
        &mut self.hashes[first_index..]
    }

    pub fn commit_unindexed_hashes(&mut self) {
        self.table.insert_range(&self.hashes, self.committed_count..self.hashes.len());
        self.update_root();
        self.commit_hashes();
    }

    pub fn has_uncommitted_hashes(&self) -> bool {
        self.hashes.len() > self.committed_count
    }

    pub fn update_root(&mut self) {
        if self.has_uncommitted_hashes() {
            self.root = self.tree.update_suffix(&self.hashes, self.committed_count);
        }
    }

    pub fn commit_hashes(&mut self) {
        self.committed_count = self.hashes.len();
        self.committed_root = self.root;
    }

    /// The tree needs no undo: a discarded update overwrote only nodes that cover list indexes from
    /// `committed_count` on, and the next update recomputes each of those that it keeps.
    pub fn discard_hashes(&mut self) {
        self.hashes.set_len(self.committed_count);
        self.root = self.committed_root;
    }
}
