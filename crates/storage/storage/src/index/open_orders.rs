//! The in-memory index of the window (V32): 8 bytes for each receipt whose bucket is still in the state.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::hash::BuildHasher;

use hashbrown::{DefaultHashBuilder, HashTable};
use parking_lot::RwLock;
use qledger_types::{Height, IdHash, Outputs, Second, WindowKey};

use super::posting::{INDEX_BITS, Position, clamp_second, get_hash_prefix, truncate_bits};

const HEIGHT_BITS: u32 = 16;
const POSITION_BITS: u32 = HEIGHT_BITS + INDEX_BITS;
/// Insertions per acquisition of the write lock, so that admission never waits for a whole block.
const LOCK_CHUNK_SIZE: usize = 4096;

/// The second, and the height's high bits.
type TableKey = (Second, Height);

#[derive(Default)]
pub struct Tables {
    /// An entry holds a 29-bit fingerprint, the height's low bits, and the receipt index.
    by_second: BTreeMap<TableKey, HashTable<u64>>,
    /// The sorted hash prefixes of the buckets whose blocks are not all stored. They identify used keys that have no
    /// entry in `by_second`.
    bucket_prefixes: BTreeMap<Second, Vec<u64>>,
    /// Keyed per process, because senders choose id hashes by trial.
    hasher: DefaultHashBuilder,
}

fn hash_entry(entry: &u64) -> u64 {
    (entry >> POSITION_BITS).wrapping_mul(0x9E37_79B9_7F4A_7C15)
}

fn get_bucket_prefix(hash: &IdHash) -> u64 {
    u64::from_be_bytes(*hash.0.first_chunk().expect("an id hash has 16 bytes"))
}

impl Tables {
    /// Whether a bucket passed to [`OpenOrders::insert_bucket`] contains the 64-bit hash prefix of `key`.
    pub fn contains_bucket_prefix(&self, key: &WindowKey) -> bool {
        let prefixes = self.bucket_prefixes.get(&key.get_second());
        prefixes.is_some_and(|prefixes| prefixes.binary_search(&get_bucket_prefix(&key.get_id_hash())).is_ok())
    }

    fn compute_fingerprint(&self, hash_prefix: u64) -> u64 {
        self.hasher.hash_one(hash_prefix) >> POSITION_BITS << POSITION_BITS
    }

    fn encode_order(&self, second: Second, hash_prefix: u64, Position { height, index }: Position) -> (TableKey, u64) {
        let position = truncate_bits(height, HEIGHT_BITS) << INDEX_BITS | u64::from(index);
        ((clamp_second(second), height >> HEIGHT_BITS), self.compute_fingerprint(hash_prefix) | position)
    }

    fn insert_entries(&mut self, key: TableKey, entries: impl ExactSizeIterator<Item = u64>) {
        let table = self.by_second.entry(key).or_default();
        table.reserve(entries.len(), hash_entry);
        entries.for_each(|entry| _ = table.insert_unique(hash_entry(&entry), entry, hash_entry));
    }

    /// The positions of the receipts that may have this key.
    pub fn find_candidates(&self, key: &WindowKey) -> impl Iterator<Item = Position> {
        let second = clamp_second(key.get_second());
        let fingerprint = self.compute_fingerprint(get_hash_prefix(&key.get_id_hash().0));
        let tables = self.by_second.range((second, 0)..).take_while(move |((other, _), _)| *other == second);
        tables.flat_map(move |((_, high_height), table)| {
            let entries = table.iter_hash(hash_entry(&fingerprint));
            entries.filter(move |entry| (*entry ^ fingerprint) >> POSITION_BITS == 0).map(move |entry| Position {
                height: high_height << HEIGHT_BITS | truncate_bits(entry >> INDEX_BITS, HEIGHT_BITS),
                index: truncate_bits(*entry, INDEX_BITS) as u32,
            })
        })
    }
}

/// Builds tables without a lock. Consecutive orders of one second enter their table together, so it grows only once.
pub struct OrderLoader {
    tables: Tables,
    key: TableKey,
    /// Those of `key` that are not in `tables` yet.
    entries: Vec<u64>,
}

impl OrderLoader {
    #[inline]
    pub fn insert_order(&mut self, second: Second, hash_prefix: u64, position: Position) {
        let (key, entry) = self.tables.encode_order(second, hash_prefix, position);
        if key != self.key {
            self.flush_entries();
            self.key = key;
        }
        self.entries.push(entry);
    }

    fn flush_entries(&mut self) {
        if !self.entries.is_empty() {
            self.tables.insert_entries(self.key, self.entries.drain(..));
        }
    }
}

#[derive(Default)]
pub struct OpenOrders {
    pub tables: RwLock<Tables>,
}

impl OpenOrders {
    /// Skips the orders below `first_second`.
    pub fn insert_block(&self, height: Height, outputs: &Outputs, first_second: Second) {
        let receipts = (0..).zip(outputs.get_receipts());
        let indexes = receipts.filter(|(_, receipt)| receipt.get_order_id().is_some()).map(|(index, _)| index);
        let mut additions =
            indexes.zip(outputs.get_additions()).filter(|(_, key)| key.get_second() >= first_second).peekable();
        while additions.peek().is_some() {
            let mut tables = self.tables.write();
            for (index, key) in additions.by_ref().take(LOCK_CHUNK_SIZE) {
                let hash_prefix = get_hash_prefix(&key.get_id_hash().0);
                let (key, entry) = tables.encode_order(key.get_second(), hash_prefix, Position { height, index });
                tables.insert_entries(key, std::iter::once(entry));
            }
        }
    }

    pub fn create_loader(&self) -> OrderLoader {
        let tables = Tables { hasher: self.tables.read().hasher.clone(), ..Tables::default() };
        OrderLoader { tables, key: TableKey::default(), entries: Vec::new() }
    }

    /// `loader` must come from [`Self::create_loader`] of this value.
    pub fn merge_loader(&self, mut loader: OrderLoader) {
        loader.flush_entries();
        let mut tables = self.tables.write();
        for (key, table) in loader.tables.by_second {
            match tables.by_second.entry(key) {
                Entry::Vacant(entry) => _ = entry.insert(table),
                Entry::Occupied(_) => tables.insert_entries(key, table.into_iter()),
            }
        }
    }

    /// Records `hashes`, the window's whole bucket of `second`, as used.
    pub fn insert_bucket(&self, second: Second, hashes: &[IdHash]) {
        let mut prefixes: Vec<_> = hashes.iter().map(get_bucket_prefix).collect();
        prefixes.sort_unstable();
        self.tables.write().bucket_prefixes.insert(second, prefixes);
    }

    /// Call it after publishing a window that starts at `first_second`, so that a reader who holds the lock finds every
    /// key of the published window.
    pub fn remove_buckets(&self, first_second: Second) {
        let mut tables = self.tables.write();
        let kept = tables.by_second.split_off(&(clamp_second(first_second), 0));
        let _removed = std::mem::replace(&mut tables.by_second, kept);
        let kept_prefixes = tables.bucket_prefixes.split_off(&first_second);
        let _removed_prefixes = std::mem::replace(&mut tables.bucket_prefixes, kept_prefixes);
        // The memory is freed outside the lock.
        drop(tables);
    }
}
