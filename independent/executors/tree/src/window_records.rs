//! The list of window records (E16), with a cache of its subtree roots.
//!
//! Removing the first bucket shifts every group of E15, so no node of the previous block's tree is reusable. But an
//! alignment recurs after `SUBTREE_RECORDS` removals, so the cache keeps one subtree root for each first record.

use crate::hashing::{Digest, LANE_COUNT, Tag, hash_batch, hash_chunks};
use crate::merkle::{GROUP_SIZE, hash_commitment, reduce_levels, reduce_to_root};
use crate::parallel::process_chunks;
use crate::records::U64;
use arrayvec::ArrayVec;
use bytemuck::{Pod, Zeroable, cast_slice};

const SUBTREE_LEVELS: usize = 3;
const SUBTREE_RECORDS: usize = GROUP_SIZE << SUBTREE_LEVELS;
const GROUP_BYTES: usize = GROUP_SIZE * size_of::<WindowRecord>();

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct WindowRecord {
    key: U64,
    bucket_root: Digest,
}

#[derive(Default)]
pub struct WindowRecords {
    /// By ascending key. May start with removed buckets.
    records: Vec<WindowRecord>,
    /// For each record, the root of the `SUBTREE_RECORDS` records that start with it, if known.
    subtree_roots: Vec<Option<Digest>>,
}

impl WindowRecords {
    fn count_below(&self, key: u64) -> usize {
        self.records.partition_point(|record| record.key.get() < key)
    }

    /// Sets the `bucket_root` of each key, or removes its record for `None`. The keys must strictly ascend.
    pub fn write_roots(&mut self, roots: impl Iterator<Item = (u64, Option<Digest>)>) {
        // The records from the first insertion or removal on are moved out once, and merged back in.
        let mut suffix = Vec::new().into_iter().peekable();
        for (key, bucket_root) in roots {
            let is_lower = |(record, _): &(WindowRecord, _)| record.key.get() <= key;
            while let Some((record, subtree_root)) = suffix.next_if(is_lower) {
                self.records.push(record);
                self.subtree_roots.push(subtree_root);
            }
            let end = self.count_below(key + 1);
            let start = end - usize::from(end > 0 && self.records[end - 1].key.get() == key);
            let record = bucket_root.map(|bucket_root| WindowRecord { key: U64::new(key), bucket_root });
            if end < self.records.len() && end - start != record.iter().len() {
                let entries: Vec<_> = self.records.drain(end..).zip(self.subtree_roots.drain(end..)).collect();
                suffix = entries.into_iter().peekable();
            }
            self.records.splice(start..end, record);
            self.subtree_roots.splice(start..end, record.map(|_| None));
            self.subtree_roots[start.saturating_sub(SUBTREE_RECORDS - 1)..start].fill(None);
        }
        for (record, subtree_root) in suffix {
            self.records.push(record);
            self.subtree_roots.push(subtree_root);
        }
    }

    /// Commits to the records whose key is at least `min_key`.
    pub fn compute_window_root(&mut self, min_key: u64) -> Digest {
        let start = self.count_below(min_key);
        let (records, cached_roots) = (&self.records[start..], &mut self.subtree_roots[start..]);
        let (subtrees, remainder) = records.as_chunks::<SUBTREE_RECORDS>();
        let entries = subtrees.iter().zip(cached_roots.iter_mut().step_by(SUBTREE_RECORDS));
        let mut misses: Vec<_> = entries.filter(|(_, root)| root.is_none()).collect();
        process_chunks(&mut misses, LANE_COUNT, true, |_, misses| hash_subtrees(misses));

        let mut level = Vec::with_capacity(subtrees.len() + 1);
        level.extend(cached_roots.iter().step_by(SUBTREE_RECORDS).take(subtrees.len()).flatten());
        if !remainder.is_empty() {
            let mut leaves = vec![[0; 32]; remainder.len().div_ceil(GROUP_SIZE)];
            hash_chunks(Tag::Leaf, cast_slice(remainder), GROUP_BYTES, &mut leaves);
            level.push(reduce_to_root(&mut leaves));
        }
        hash_commitment(Tag::Window, records.len(), &reduce_to_root(&mut level))
    }

    /// Deallocates the records below `min_key`, once they are numerous enough to justify moving the others.
    pub fn remove_prefix(&mut self, min_key: u64) {
        let removed_count = self.count_below(min_key);
        if removed_count * 8 > self.records.len() {
            self.records.drain(..removed_count);
            self.subtree_roots.drain(..removed_count);
        }
    }
}

fn hash_subtrees(subtrees: &mut [(&[WindowRecord; SUBTREE_RECORDS], &mut Option<Digest>)]) {
    let groups = subtrees.iter().flat_map(|(records, _)| cast_slice(&records[..]).chunks(GROUP_BYTES));
    let groups: ArrayVec<&[u8], { LANE_COUNT << SUBTREE_LEVELS }> = groups.collect();
    let leaves = &mut [[0; 32]; LANE_COUNT << SUBTREE_LEVELS][..groups.len()];
    for (groups, leaves) in groups.chunks(LANE_COUNT).zip(leaves.chunks_mut(LANE_COUNT)) {
        hash_batch(Tag::Leaf, groups, leaves);
    }
    drop(groups);
    let roots = reduce_levels(leaves, SUBTREE_LEVELS);
    subtrees.iter_mut().zip(roots).for_each(|((_, cached_root), root)| **cached_root = Some(*root));
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hashing::hash_parts;
    use crate::merkle::commit_records;
    use std::collections::BTreeMap;

    #[test]
    fn cached_root_matches_recomputation_after_insertions_replacements_and_removals() {
        let (mut records, mut model) = (WindowRecords::default(), BTreeMap::new());
        for height in 0..3000u64 {
            let digest = hash_parts(Tag::Salt, &[&height.to_le_bytes()]);
            let random_words: [u32; 8] = bytemuck::cast(digest);
            let mut writes = BTreeMap::from([(height + 600, Some(digest))]);
            // Long intervals without interior writes let every alignment enter the cache.
            let write_count = if height % 200 < 150 { 0 } else { random_words[0] as usize % 5 };
            for &word in &random_words[1..][..write_count] {
                writes.insert(height + u64::from(word % 600), (word >> 31 == 0).then_some(digest));
            }
            records.write_roots(writes.clone().into_iter());
            model.extend(writes);
            let create_record =
                |(&key, root): (&u64, &Option<_>)| Some(WindowRecord { key: U64::new(key), bucket_root: (*root)? });
            for min_key in [height + 1, height + 2] {
                let expected: Vec<_> = model.range(min_key..).filter_map(create_record).collect();
                assert_eq!(records.compute_window_root(min_key), commit_records(Tag::Window, &expected));
            }
            records.remove_prefix(height + 1);
        }
    }
}
