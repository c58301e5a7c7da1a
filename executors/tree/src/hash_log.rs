//! An append-only list of transaction hashes with a membership index.

use crate::prefetch::prefetch_line;
use crate::records::TransactionHash;
use std::hash::{BuildHasher, Hasher};
use std::sync::LazyLock;

const SHARD_COUNT: usize = 32;
/// The most hashes that an index entry can address.
pub const MAX_LOG_LENGTH: usize = u32::MAX as usize;

/// Seeded by the operating system, so that senders cannot choose colliding hashes.
static HASHER: LazyLock<ahash::RandomState> = LazyLock::new(ahash::RandomState::new);

/// The keyed hash of a transaction hash. The low bits select the shard, and the high 32 bits the probe start.
#[derive(Clone, Copy, Default)]
pub struct Fingerprint(u64);

impl Fingerprint {
    #[inline]
    pub fn new(hash: &TransactionHash) -> Self {
        let mut hasher = HASHER.build_hasher();
        hasher.write(hash);
        Self(hasher.finish())
    }

    fn get_shard_index(self) -> usize {
        self.0 as usize % SHARD_COUNT
    }

    /// Returns the index entry for the hash at `log_index`: 32 fingerprint bits, then `log_index + 1`.
    fn encode_entry(self, log_index: usize) -> u64 {
        (self.0 >> 32 << 32) | (log_index as u64 + 1)
    }
}

/// A linear-probing table in which 0 marks a vacant entry.
#[derive(Default)]
struct Shard {
    entries: Vec<u64>,
    entry_count: usize,
}

impl Shard {
    /// Monotonic in the high bits of `entry`, so that a resize reads and writes sequentially.
    fn get_probe_start(&self, entry: u64) -> usize {
        (((entry >> 32) * self.entries.len() as u64) >> 32) as usize
    }

    fn get_next_index(&self, index: usize) -> usize {
        if index + 1 == self.entries.len() { 0 } else { index + 1 }
    }

    /// Returns the index of the first entry in the probe sequence of `entry` that is vacant or matches.
    #[inline]
    fn find_entry(&self, entry: u64, is_match: impl Fn(u64) -> bool) -> usize {
        let mut index = self.get_probe_start(entry);
        while self.entries[index] != 0 && !is_match(self.entries[index]) {
            index = self.get_next_index(index);
        }
        index
    }

    /// Resizes to hold `entry_count` entries at a load factor of at most 3/4. Each shard has its own series of
    /// capacities, so shards resize in different blocks.
    #[cold]
    fn grow_table(&mut self, shard_index: usize, entry_count: usize) {
        let capacity = (0..)
            .map(|exponent| ((SHARD_COUNT + shard_index) << exponent) / 8)
            .find(|capacity| capacity * 3 >= entry_count * 4)
            .unwrap_or(usize::MAX);
        // `resize` writes each page first; reading a lazily zeroed page before writing it would fault twice.
        let mut entries = Vec::new();
        entries.resize(capacity, std::hint::black_box(0));
        for entry in std::mem::replace(&mut self.entries, entries) {
            if entry != 0 {
                let index = self.find_entry(entry, |_| false);
                self.entries[index] = entry;
            }
        }
    }

    /// Removes `entry`, if present, by backward-shift deletion.
    fn remove_entry(&mut self, entry: u64) {
        let mut vacant_index = self.find_entry(entry, |candidate| candidate == entry);
        if self.entries[vacant_index] == 0 {
            return;
        }
        let mut index = self.get_next_index(vacant_index);
        while self.entries[index] != 0 {
            // Wrapping subtraction preserves the cyclic order of distances.
            if index.wrapping_sub(self.get_probe_start(self.entries[index])) >= index.wrapping_sub(vacant_index) {
                self.entries[vacant_index] = self.entries[index];
                vacant_index = index;
            }
            index = self.get_next_index(index);
        }
        self.entries[vacant_index] = 0;
        self.entry_count -= 1;
    }
}

/// Hashes whose index entries are prefetched together.
pub const PROBE_BATCH: usize = 64;

#[derive(Default)]
pub struct HashLog {
    hashes: Vec<TransactionHash>,
    shards: [Shard; SHARD_COUNT],
}

impl HashLog {
    /// Indexes an existing list, keeping repeated hashes (E18).
    pub fn from_hashes(hashes: Vec<TransactionHash>) -> Self {
        let mut log = Self { hashes, ..Self::default() };
        let hash_count = log.hashes.len();
        if hash_count >= SHARD_COUNT {
            for (shard_index, shard) in log.shards.iter_mut().enumerate() {
                shard.grow_table(shard_index, hash_count / SHARD_COUNT);
            }
        }
        log.visit_suffix(0, |log, log_index, fingerprint| {
            let hash = log.hashes[log_index];
            log.index_hash(&hash, fingerprint, log_index);
        });
        log
    }

    pub fn get_hashes(&self) -> &[TransactionHash] {
        &self.hashes
    }

    #[inline]
    pub fn prefetch_entry(&self, fingerprint: Fingerprint) {
        let shard = &self.shards[fingerprint.get_shard_index()];
        prefetch_line(shard.entries.as_ptr().wrapping_add(shard.get_probe_start(fingerprint.0)));
    }

    /// Appends `hash` if it is absent or `keep_duplicate` is set. Returns whether it was absent.
    #[inline]
    pub fn append_hash(&mut self, hash: &TransactionHash, fingerprint: Fingerprint, keep_duplicate: bool) -> bool {
        let is_new = self.index_hash(hash, fingerprint, self.hashes.len());
        if is_new || keep_duplicate {
            self.hashes.push(*hash);
        }
        is_new
    }

    /// Maps `hash` to `log_index` unless it is already indexed. Returns whether it was absent.
    #[inline]
    fn index_hash(&mut self, hash: &TransactionHash, fingerprint: Fingerprint, log_index: usize) -> bool {
        let shard = &mut self.shards[fingerprint.get_shard_index()];
        if (shard.entry_count + 1) * 4 > shard.entries.len() * 3 {
            shard.grow_table(fingerprint.get_shard_index(), shard.entry_count + 1);
        }
        let entry = fingerprint.encode_entry(log_index);
        let index = shard.find_entry(entry, |candidate| {
            candidate >> 32 == entry >> 32 && self.hashes[candidate as u32 as usize - 1] == *hash
        });
        let is_new = shard.entries[index] == 0;
        if is_new {
            shard.entries[index] = entry;
            shard.entry_count += 1;
        }
        is_new
    }

    /// Removes every hash after the first `length`.
    pub fn truncate_hashes(&mut self, length: usize) {
        self.visit_suffix(length, |log, log_index, fingerprint| {
            log.shards[fingerprint.get_shard_index()].remove_entry(fingerprint.encode_entry(log_index));
        });
        self.hashes.truncate(length);
    }

    /// Calls `visit` for each hash from `start_index` on, after prefetching its index entry.
    fn visit_suffix(&mut self, start_index: usize, visit: impl Fn(&mut Self, usize, Fingerprint)) {
        let mut fingerprints = [Fingerprint::default(); PROBE_BATCH];
        for batch_start in (start_index..self.hashes.len()).step_by(PROBE_BATCH) {
            for (fingerprint, hash) in fingerprints.iter_mut().zip(&self.hashes[batch_start..]) {
                *fingerprint = Fingerprint::new(hash);
                self.prefetch_entry(*fingerprint);
            }
            for (log_index, fingerprint) in (batch_start..self.hashes.len()).zip(fingerprints) {
                visit(self, log_index, fingerprint);
            }
        }
    }
}
