//! `window_root` (E16, V47) and `payments_root` (V21) over the bucket roots.
//!
//! The removal of the first bucket shifts every record, and so changes every node. But a leaf recurs after 8 removals,
//! and its parent after 16, so each record caches the lower nodes that start at it.

use std::collections::VecDeque;

use zerocopy::IntoBytes;

use crate::hashing::{Tag, hash_parts, hash_payloads};
use crate::layout::{Digest, WindowRecord};
use crate::merkle::{compute_merkle_root, compute_parent_level};

const RECORDS_PER_LEAF: usize = 8;
const CACHED_LEVEL_COUNT: usize = 4;
/// The number of records below a node of the highest cached level.
const MAX_CACHED_SPAN: usize = RECORDS_PER_LEAF << (CACHED_LEVEL_COUNT - 1);

struct Entry {
    record: WindowRecord,
    /// The number of valid elements of `nodes`.
    level_count: usize,
    /// For each level, the node over the records from this one on.
    nodes: [Digest; CACHED_LEVEL_COUNT],
}

impl Entry {
    fn get_key(&self) -> u64 {
        self.record.expiry_height.get()
    }
}

#[derive(Default)]
pub struct WindowTree {
    /// By ascending key.
    entries: VecDeque<Entry>,
}

impl WindowTree {
    fn count_keys_below(&self, key: u64) -> usize {
        self.entries.partition_point(|entry| entry.get_key() < key)
    }

    /// Sets the root of each bucket in `updates`, whose keys are distinct. `None` removes a bucket.
    pub fn set_roots(&mut self, mut updates: Vec<(u64, Option<Digest>)>) {
        updates.sort_unstable_by_key(|&(key, _)| key);
        // Insertions and removals move the entries from the first affected one on, once.
        let mut tail = VecDeque::new();
        for &(key, root) in &updates {
            let index = self.count_keys_below(key);
            match (self.entries.get_mut(index), root) {
                (Some(entry), Some(root)) if entry.get_key() == key => {
                    entry.record.bucket_root = root;
                    continue;
                }
                (Some(_), _) => tail = self.entries.split_off(index),
                (None, _) => {}
            }
            while let Some(entry) = tail.pop_front_if(|entry| entry.get_key() <= key) {
                self.entries.extend((entry.get_key() < key).then_some(entry));
            }
            self.entries.extend(root.map(|bucket_root| {
                let record = WindowRecord { expiry_height: key.into(), bucket_root };
                Entry { record, level_count: 0, nodes: Default::default() }
            }));
        }
        self.entries.append(&mut tail);

        let mut min_index = 0;
        for (key, _) in updates {
            let index = self.count_keys_below(key);
            let end = self.entries.len().min(index + 1);
            for entry_index in index.saturating_sub(MAX_CACHED_SPAN - 1).max(min_index)..end {
                // The number of levels whose node ends before `index`.
                let level_count = usize::BITS - ((index - entry_index) / RECORDS_PER_LEAF).leading_zeros();
                let entry = &mut self.entries[entry_index];
                entry.level_count = entry.level_count.min(level_count as usize);
            }
            min_index = end;
        }
    }

    pub fn remove_roots_below(&mut self, min_key: u64) {
        self.entries.drain(..self.count_keys_below(min_key));
    }

    /// Returns the commitment to the buckets whose key is at least `min_key`.
    pub fn compute_root(&mut self, min_key: u64) -> Digest {
        let live_indexes = self.count_keys_below(min_key)..self.entries.len();
        let indexes: Vec<_> = live_indexes.clone().step_by(MAX_CACHED_SPAN).collect();
        self.compute_nodes(CACHED_LEVEL_COUNT - 1, indexes.clone());
        let nodes = indexes.iter().map(|&index| self.entries[index].nodes[CACHED_LEVEL_COUNT - 1]).collect();
        hash_parts(Tag::Window, [&(live_indexes.len() as u64).to_le_bytes()[..], &compute_merkle_root(nodes)])
    }

    /// Makes the nodes of `level` that start at `indexes` (ascending, without overlap) valid.
    fn compute_nodes(&mut self, level: usize, mut indexes: Vec<usize>) {
        indexes.retain(|&index| self.entries[index].level_count <= level);
        let (entry_count, mut digests) = (self.entries.len(), vec![Digest::default(); indexes.len()]);
        if level == 0 {
            let mut records = Vec::with_capacity(indexes.len() * RECORDS_PER_LEAF);
            for &index in &indexes {
                records.extend(self.entries.range(index..).take(RECORDS_PER_LEAF).map(|entry| entry.record));
            }
            let leaves: Vec<_> = records.chunks(RECORDS_PER_LEAF).collect();
            hash_payloads(&[Tag::Leaf as u8], &mut digests, |index| leaves[index].as_bytes());
        } else {
            let child_span = RECORDS_PER_LEAF << (level - 1);
            let child_indexes = indexes.iter().flat_map(|&index| [index, index + child_span]);
            let child_indexes: Vec<_> = child_indexes.filter(|&index| index < entry_count).collect();
            self.compute_nodes(level - 1, child_indexes.clone());
            let children: Vec<_> = child_indexes.iter().map(|&index| self.entries[index].nodes[level - 1]).collect();
            digests = compute_parent_level(&children);
        }
        for (index, digest) in indexes.into_iter().zip(digests) {
            let entry = &mut self.entries[index];
            (entry.nodes[level], entry.level_count) = (digest, level + 1);
        }
    }
}
