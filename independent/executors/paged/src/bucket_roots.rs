//! The list of bucket records under `window_root` (E16, V47) or `payments_root` (V21).
//!
//! Removing the first record shifts every leaf, so a stored tree would be useless. Instead each record caches the root
//! of the subtree that starts at it, which is needed again after `SUBTREE_RECORDS` removals.

use std::collections::VecDeque;
use std::sync::OnceLock;

use bytemuck::{Pod, Zeroable};

use crate::hashing::{GROUP_SIZE, Tag, compute_merkle_root, hash_commitment, hash_groups, hash_parents};
use crate::records::Digest;
use crate::workers::Workers;

const SUBTREE_LEVELS: usize = 3;
const SUBTREE_RECORDS: usize = GROUP_SIZE << SUBTREE_LEVELS;
const TASK_SUBTREES: usize = 32;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct WindowRecord {
    pub key: u64,
    pub bucket_root: Digest,
}

struct Entry {
    record: WindowRecord,
    /// The Merkle root over the `SUBTREE_RECORDS` committed records that start at this one.
    subtree_root: OnceLock<Digest>,
}

/// By strictly ascending key, as is every `updates` argument. An update replaces or inserts a record.
#[derive(Default)]
pub struct BucketRoots {
    entries: VecDeque<Entry>,
}

impl BucketRoots {
    fn count_records_below(&self, key: u64) -> usize {
        self.entries.partition_point(|entry| entry.record.key < key)
    }

    pub fn get_last_key(&self) -> Option<u64> {
        self.entries.back().map(|entry| entry.record.key)
    }

    /// Returns the commitment to the records whose keys are at least `min_key`, with `updates` applied.
    pub fn compute_root(&self, workers: &Workers, min_key: u64, mut updates: &[WindowRecord]) -> Digest {
        let (mut index, mut record_count) = (self.count_records_below(min_key), 0);
        let mut roots = Vec::new();
        // The records of the subtrees to hash, and for each subtree its index in `roots` and its cache.
        let (mut records, mut misses) = (Vec::new(), Vec::new());
        while index < self.entries.len() || !updates.is_empty() {
            let last_entry = self.entries.get(index + SUBTREE_RECORDS - 1);
            let is_unchanged =
                last_entry.is_some_and(|last| updates.first().is_none_or(|update| update.key > last.record.key));
            let cache = is_unchanged.then(|| &self.entries[index].subtree_root);
            if let Some(root) = cache.and_then(OnceLock::get) {
                roots.push(*root);
                index += SUBTREE_RECORDS;
                record_count += SUBTREE_RECORDS;
                continue;
            }
            misses.push((roots.len(), cache));
            roots.push(Digest::default());
            records.extend(std::iter::from_fn(|| self.take_record(&mut index, &mut updates)).take(SUBTREE_RECORDS));
        }
        for ((root_index, cache), root) in misses.into_iter().zip(hash_subtrees(workers, &records)) {
            roots[root_index] = root;
            if let Some(cache) = cache {
                cache.get_or_init(|| root);
            }
        }
        hash_commitment(Tag::Window, record_count + records.len(), &compute_merkle_root(roots))
    }

    /// Returns the next record of the merge of `entries[index..]` and `updates`, and advances both past it.
    #[inline]
    fn take_record(&self, index: &mut usize, updates: &mut &[WindowRecord]) -> Option<WindowRecord> {
        let committed = self.entries.get(*index).map(|entry| entry.record);
        let record = match updates.first() {
            Some(update) if committed.is_none_or(|committed| update.key <= committed.key) => {
                *updates.split_off_first()?
            }
            _ => committed?,
        };
        *index += usize::from(committed.is_some_and(|committed| committed.key == record.key));
        Some(record)
    }

    /// Removes the records whose keys are below `min_key`, and returns their number.
    pub fn remove_records(&mut self, min_key: u64) -> usize {
        self.entries.drain(..self.count_records_below(min_key)).len()
    }

    /// Removes the records with the ascending `keys`.
    pub fn remove_keys(&mut self, keys: &[u64]) {
        let Some(&first_key) = keys.first() else { return };
        let first_affected = self.count_records_below(first_key).saturating_sub(SUBTREE_RECORDS - 1);
        let mut tail = self.entries.split_off(first_affected);
        tail.retain(|entry| keys.binary_search(&entry.record.key).is_err());
        self.entries.extend(tail.into_iter().map(|entry| Entry { subtree_root: OnceLock::new(), ..entry }));
    }

    pub fn merge_updates(&mut self, updates: &[WindowRecord]) {
        // The entries after the first insertion. Until then, updates replace entries without moving any.
        let mut tail = VecDeque::new();
        // No subtree that starts before this index is left to invalidate.
        let mut invalidated_end = 0;
        for &record in updates {
            self.entries
                .extend(std::iter::from_fn(|| tail.pop_front_if(|entry: &mut Entry| entry.record.key <= record.key)));
            let index = self.entries.partition_point(|entry| entry.record.key < record.key);
            match self.entries.get_mut(index) {
                Some(entry) if entry.record.key == record.key => entry.record = record,
                next_entry => {
                    if next_entry.is_some() {
                        tail = self.entries.split_off(index);
                    }
                    self.entries.push_back(Entry { record, subtree_root: OnceLock::new() });
                }
            }
            let first_affected = index.saturating_sub(SUBTREE_RECORDS - 1).max(invalidated_end);
            self.entries.range_mut(first_affected..=index).for_each(|entry| entry.subtree_root = OnceLock::new());
            invalidated_end = index + 1;
        }
        self.entries.append(&mut tail);
    }
}

/// Returns the Merkle root over each `SUBTREE_RECORDS` of `records`.
fn hash_subtrees(workers: &Workers, records: &[WindowRecord]) -> Vec<Digest> {
    let mut roots = vec![Digest::default(); records.len().div_ceil(SUBTREE_RECORDS)];
    let tasks = records.chunks(TASK_SUBTREES * SUBTREE_RECORDS).zip(roots.chunks_mut(TASK_SUBTREES));
    workers.run_tasks(records.len() / GROUP_SIZE, tasks, |(records, roots)| {
        let mut leaves = vec![Digest::default(); records.len().div_ceil(GROUP_SIZE)];
        hash_groups(records, &mut leaves);
        roots.copy_from_slice(&(0..SUBTREE_LEVELS).fold(leaves, |children, _| hash_parents(&children)));
    });
    roots
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::hashing::{commit_records, hash_parts};

    #[test]
    fn cached_root_matches_a_full_computation_across_removals_updates_and_discards() {
        let workers = Workers::new(1);
        let (mut roots, mut committed) = (BucketRoots::default(), BTreeMap::new());
        let mut bound = 0;
        for step in 0..6000u64 {
            let digest = hash_parts(Tag::Leaf, &[&step.to_le_bytes()]);
            let random: [u64; 4] = bytemuck::cast(digest);
            let new_bound = bound + random[0] % 4;
            // Most updates are near the end, so that cached subtrees survive until they are reused.
            let mut keys = vec![new_bound + 1500 - random[1] % 8];
            if step % 48 == 1 {
                keys.extend(random.map(|value| new_bound + 1 + (value >> 8) % 1400));
            }
            keys.sort_unstable();
            keys.dedup();
            let updates: Vec<_> = keys.into_iter().map(|key| WindowRecord { key, bucket_root: digest }).collect();

            let mut expected = committed.clone().split_off(&(new_bound + 1));
            expected.extend(updates.iter().map(|record| (record.key, *record)));
            let expected_root = commit_records(&workers, Tag::Window, &Vec::from_iter(expected.values().copied()));
            assert_eq!(roots.compute_root(&workers, new_bound + 1, &updates), expected_root, "step {step}");
            if step % 5 != 0 {
                roots.remove_records(new_bound + 1);
                roots.merge_updates(&updates);
                (committed, bound) = (expected, new_bound);
                assert_eq!(roots.compute_root(&workers, bound + 1, &[]), expected_root, "step {step}");
            }
        }
    }
}
