//! The in-memory index of executed transactions that have not expired: 8 bytes for each id in the replay window.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use hashbrown::{DefaultHashBuilder, HashTable};
use parking_lot::RwLock;
use qledger_types::{Height, LIFETIME_LIMIT, Receipt, TransactionHash, TransactionId};

use super::posting::{INDEX_BITS, Position, get_hash_prefix, truncate_bits};

const LIFETIME_BITS: u32 = LIFETIME_LIMIT.ilog2() + 1;
const POSITION_BITS: u32 = LIFETIME_BITS + INDEX_BITS;
/// Insertions per acquisition of the write lock, so that admission never waits for a whole block.
const LOCK_CHUNK_SIZE: usize = 4096;

/// An entry holds a 29-bit fingerprint, the expiry minus the height, and the receipt index.
#[derive(Default)]
pub struct Tables {
    by_expiry: BTreeMap<Height, HashTable<u64>>,
    /// By expiry, the sorted hash prefixes of the replay window's buckets whose blocks are not all stored. They
    /// identify executed transactions that have no entry in `by_expiry`.
    window_prefixes: BTreeMap<Height, Vec<u64>>,
    /// Keyed per process, because senders choose transaction hashes by trial.
    hasher: DefaultHashBuilder,
}

fn hash_entry(entry: &u64) -> u64 {
    (entry >> POSITION_BITS).wrapping_mul(0x9E37_79B9_7F4A_7C15)
}

fn get_window_prefix(hash: &TransactionHash) -> u64 {
    u64::from_be_bytes(*hash.first_chunk().expect("a hash has 24 bytes"))
}

impl Tables {
    /// Whether a bucket passed to [`UnexpiredIds::insert_bucket`] contains the 64-bit hash prefix of `id`.
    pub fn contains_window_prefix(&self, id: &TransactionId) -> bool {
        let prefixes = self.window_prefixes.get(&id.get_expiry_height());
        prefixes.is_some_and(|prefixes| prefixes.binary_search(&get_window_prefix(id.get_hash())).is_ok())
    }

    fn compute_fingerprint(&self, hash_prefix: u64) -> u64 {
        self.hasher.hash_one(hash_prefix) >> POSITION_BITS << POSITION_BITS
    }

    pub fn insert_id(&mut self, expiry: Height, hash_prefix: u64, position: Position) {
        if let Some(remaining @ 1..LIFETIME_LIMIT) = expiry.checked_sub(position.height) {
            let entry = self.compute_fingerprint(hash_prefix) | remaining << INDEX_BITS | u64::from(position.index);
            self.by_expiry.entry(expiry).or_default().insert_unique(hash_entry(&entry), entry, hash_entry);
        }
    }

    /// The positions of the receipts that may have this id.
    pub fn find_candidates(&self, id: &TransactionId) -> impl Iterator<Item = Position> {
        let (expiry, fingerprint) = (id.get_expiry_height(), self.compute_fingerprint(get_hash_prefix(id)));
        let entries =
            self.by_expiry.get(&expiry).into_iter().flat_map(move |table| table.iter_hash(hash_entry(&fingerprint)));
        entries.filter(move |entry| (*entry ^ fingerprint) >> POSITION_BITS == 0).map(move |entry| Position {
            height: expiry - truncate_bits(entry >> INDEX_BITS, LIFETIME_BITS),
            index: truncate_bits(*entry, INDEX_BITS) as u32,
        })
    }
}

#[derive(Default)]
pub struct UnexpiredIds {
    pub tables: RwLock<Tables>,
}

impl UnexpiredIds {
    /// Skips the ids that expire at or below `published_height`.
    pub fn insert_block(&self, height: Height, receipts: &[Receipt], published_height: Height) {
        for (chunk_index, chunk) in receipts.chunks(LOCK_CHUNK_SIZE).enumerate() {
            let mut tables = self.tables.write();
            for (index, Receipt { id, .. }) in ((chunk_index * LOCK_CHUNK_SIZE) as u32..).zip(chunk) {
                if id.get_expiry_height() > published_height {
                    tables.insert_id(id.get_expiry_height(), get_hash_prefix(id), Position { height, index });
                }
            }
        }
    }

    /// Records `hashes`, the replay window's whole bucket for `expiry`, as executed.
    pub fn insert_bucket(&self, expiry: Height, hashes: &[TransactionHash]) {
        let mut prefixes: Vec<_> = hashes.iter().map(get_window_prefix).collect();
        prefixes.sort_unstable();
        self.tables.write().window_prefixes.insert(expiry, prefixes);
    }

    /// Call it after publishing `height`, so that a reader who holds the lock finds every id unexpired at the
    /// published height.
    pub fn evict_expired(&self, height: Height) {
        let mut tables = self.tables.write();
        let unexpired = tables.by_expiry.split_off(&(height + 1));
        let _expired = std::mem::replace(&mut tables.by_expiry, unexpired);
        let unexpired_prefixes = tables.window_prefixes.split_off(&(height + 1));
        let _expired_prefixes = std::mem::replace(&mut tables.window_prefixes, unexpired_prefixes);
        drop(tables);
    }
}
