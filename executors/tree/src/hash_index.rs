//! A hash index from fingerprints to 36-bit values. The keys are stored elsewhere, and callers compare them.

use crate::prefetch::prefetch_line;
use std::hash::{BuildHasher, Hasher};
use std::sync::LazyLock;

pub const VALUE_MASK: u64 = (1 << VALUE_BITS) - 1;
const VALUE_BITS: u32 = 36;
const FINGERPRINT_BITS: u32 = 64 - VALUE_BITS;

/// Seeded by the operating system, so that senders cannot choose colliding keys.
static HASHER: LazyLock<ahash::RandomState> = LazyLock::new(ahash::RandomState::new);

/// The keyed hash of a key. The low bits select the shard, and the high bits the probe start.
#[derive(Clone, Copy, Default)]
pub struct Fingerprint(u64);

impl Fingerprint {
    #[inline]
    pub fn new(key: &[u8]) -> Self {
        let mut hasher = HASHER.build_hasher();
        hasher.write(key);
        Self(hasher.finish() | 1 << VALUE_BITS) // The set bit keeps every entry nonzero.
    }

    fn encode_entry(self, value: u64) -> u64 {
        (self.0 & !VALUE_MASK) | (value & VALUE_MASK)
    }
}

/// A linear-probing table in which 0 marks a vacant entry.
#[derive(Clone)]
struct Shard {
    entries: Vec<u64>,
    entry_count: usize,
}

impl Shard {
    fn new(capacity: usize) -> Self {
        // `resize` writes each page first; reading a lazily zeroed page before writing it would fault twice.
        let mut entries = Vec::new();
        entries.resize(capacity + 4, std::hint::black_box(0));
        Self { entries, entry_count: 0 }
    }

    /// Monotonic in the high bits of `entry`, so that a rebuild reads and writes sequentially.
    fn get_probe_start(&self, entry: u64) -> usize {
        ((entry >> VALUE_BITS).wrapping_mul(self.entries.len() as u64) >> FINGERPRINT_BITS) as usize
    }

    fn get_next_index(&self, index: usize) -> usize {
        if index + 1 == self.entries.len() { 0 } else { index + 1 }
    }

    /// Returns the index of the first entry in the probe sequence of `entry` that is vacant or matches.
    #[inline]
    fn find_entry(&self, entry: u64, is_match: impl Fn(u64) -> bool) -> usize {
        let mut index = self.get_probe_start(entry);
        loop {
            let candidate = self.entries[index];
            if candidate == 0 || ((candidate ^ entry) >> VALUE_BITS == 0 && is_match(candidate & VALUE_MASK)) {
                return index;
            }
            index = self.get_next_index(index);
        }
    }

    /// Keeps only the live values. A resize chooses a random load factor, so that shards fill up in different blocks.
    #[cold]
    fn rebuild_table(&mut self, reserved_count: usize, random_bits: u64, is_live: impl Fn(u64) -> bool) {
        let mut live_count = 0;
        for index in 0..self.entries.len() {
            let entry = self.entries[index];
            self.entries[live_count] = entry;
            live_count += usize::from((entry != 0) & is_live(entry & VALUE_MASK));
        }
        let live_entries = self.entries[..live_count].to_vec();
        if (620..770).contains(&((live_count + reserved_count.max(1)) * 1000 / self.entries.len())) {
            self.entries.fill(0);
        } else {
            *self = Self::new((live_count + reserved_count) * 1000 / (640 + random_bits as usize % 110));
        }
        self.entry_count = live_count;
        for entry in live_entries {
            let index = self.find_entry(entry, |_| false);
            self.entries[index] = entry;
        }
    }

    /// Removes `entry`, if present, by backward-shift deletion.
    fn remove_entry(&mut self, entry: u64) {
        let mut vacant_index = self.find_entry(entry, |value| value == entry & VALUE_MASK);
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

pub struct HashIndex {
    shards: Vec<Shard>,
}

impl HashIndex {
    /// `shard_count` must be a power of two. About `entry_count` entries fit without a rebuild.
    pub fn new(shard_count: usize, entry_count: usize) -> Self {
        let create_shard = |index| Shard::new(entry_count / shard_count * 1000 / (640 + 160 * index / shard_count));
        Self { shards: (0..shard_count).map(create_shard).collect() }
    }

    /// Replaces the several rebuilds that `insertion_count` further entries would cause with one.
    pub fn reserve_entries(&mut self, insertion_count: usize, is_live: impl Fn(u64) -> bool) {
        let reserved_count = insertion_count / self.shards.len();
        let Shard { entries, entry_count } = &self.shards[0];
        if reserved_count * 4 > entries.len() && (entry_count + reserved_count) * 8 > entries.len() * 7 {
            for (shard_index, shard) in self.shards.iter_mut().enumerate() {
                shard.rebuild_table(reserved_count, HASHER.hash_one(shard_index), &is_live);
            }
        }
    }

    pub fn count_shards(&self) -> usize {
        self.shards.len()
    }

    fn get_shard_index(&self, fingerprint: Fingerprint) -> usize {
        fingerprint.0 as usize & (self.shards.len() - 1)
    }

    #[inline]
    pub fn prefetch_entry(&self, fingerprint: Fingerprint) {
        let shard = &self.shards[self.get_shard_index(fingerprint)];
        let address = shard.entries.as_ptr().wrapping_add(shard.get_probe_start(fingerprint.0));
        prefetch_line(address);
        prefetch_line(address.wrapping_add(8));
    }

    #[inline]
    pub fn find_value(&self, fingerprint: Fingerprint, is_match: impl Fn(u64) -> bool) -> Option<u64> {
        let shard = &self.shards[self.get_shard_index(fingerprint)];
        let entry = shard.entries[shard.find_entry(fingerprint.0, is_match)];
        (entry != 0).then_some(entry & VALUE_MASK)
    }

    /// Returns a matching value, or else inserts `value`. May drop any value for which `is_live` is false.
    #[inline]
    pub fn find_or_insert_value(
        &mut self,
        fingerprint: Fingerprint,
        value: u64,
        is_match: impl Fn(u64) -> bool,
        is_live: impl Fn(u64) -> bool,
    ) -> Option<u64> {
        let shard_index = self.get_shard_index(fingerprint);
        let shard = &mut self.shards[shard_index];
        if (shard.entry_count + 1) * 8 > shard.entries.len() * 7 {
            shard.rebuild_table(0, fingerprint.0 >> 16, is_live);
        }
        let index = shard.find_entry(fingerprint.0, is_match);
        if shard.entries[index] != 0 {
            return Some(shard.entries[index] & VALUE_MASK);
        }
        shard.entries[index] = fingerprint.encode_entry(value);
        shard.entry_count += 1;
        None
    }

    pub fn remove_value(&mut self, fingerprint: Fingerprint, value: u64) {
        let shard_index = self.get_shard_index(fingerprint);
        self.shards[shard_index].remove_entry(fingerprint.encode_entry(value));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_shards_keep_a_vacant_entry() {
        for initial_count in 0..20 {
            for live_count in 1..40 {
                let mut index = HashIndex::new(1, initial_count);
                for value in 0..100u64 {
                    let is_live = |other| other + live_count > value;
                    index.find_or_insert_value(Fingerprint::new(&value.to_le_bytes()), value, |_| false, is_live);
                    assert!(index.shards[0].entries.contains(&0), "a probe for an absent key would never end");
                }
            }
        }
    }
}
