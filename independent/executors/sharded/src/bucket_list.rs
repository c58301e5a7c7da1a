//! The bucket records of one window and their commitment (E16, V21).
//!
//! Expiry shifts the list by about one record per block, so every leaf differs from the previous block's. The same
//! groups recur after eight shifts, so each record caches the digest of the group that starts with it.

use std::collections::VecDeque;

use zerocopy::IntoBytes;

use crate::hashing::Tag;
use crate::merkle::{RECORDS_PER_LEAF, compute_root, hash_commitment, hash_leaves};
use crate::parallel::Schedule;
use crate::records::{BucketRecord, Digest};

struct Entry {
    record: BucketRecord,
    leaf_digest: Option<Digest>,
}

#[derive(Default)]
pub struct BucketList {
    /// By ascending height.
    entries: VecDeque<Entry>,
}

impl BucketList {
    /// Returns the number of records at or below `height`.
    pub fn count_records_through(&self, height: u64) -> usize {
        self.entries.partition_point(|entry| entry.record.height.get() <= height)
    }

    pub fn remove_records_through(&mut self, height: u64) {
        self.entries.drain(..self.count_records_through(height));
    }

    /// Replaces or inserts `records`, whose heights are distinct.
    pub fn write_records(&mut self, records: impl IntoIterator<Item = BucketRecord>) {
        let mut new_entries = Vec::new();
        for record in records {
            match self.entries.binary_search_by_key(&record.height.get(), |entry| entry.record.height.get()) {
                Ok(index) => {
                    self.entries[index].record = record;
                    self.invalidate_leaves(index, index + 1);
                }
                Err(_) => new_entries.push(Entry { record, leaf_digest: None }),
            }
        }
        if let Some(min_height) = new_entries.iter().map(|entry| entry.record.height.get()).min() {
            self.edit_suffix(min_height, |suffix| {
                suffix.append(&mut new_entries);
                suffix.sort_by_key(|entry| entry.record.height.get());
            });
        }
    }

    /// Removes the records, if any, at the ascending `heights`.
    pub fn remove_records(&mut self, heights: &[u64]) {
        if let Some(&min_height) = heights.first() {
            self.edit_suffix(min_height, |suffix| {
                suffix.retain(|entry| heights.binary_search(&entry.record.height.get()).is_err());
            });
        }
    }

    /// Passes the entries from `min_height` on to `edit`, so that any number of insertions shifts the list once.
    fn edit_suffix(&mut self, min_height: u64, edit: impl FnOnce(&mut Vec<Entry>)) {
        let start = self.entries.partition_point(|entry| entry.record.height.get() < min_height);
        let mut suffix = self.entries.drain(start..).collect();
        edit(&mut suffix);
        self.entries.extend(suffix);
        self.invalidate_leaves(start, self.entries.len());
    }

    /// Clears the cached digest of each group that can include an index from `start` to before `end`.
    fn invalidate_leaves(&mut self, start: usize, end: usize) {
        let entries = self.entries.range_mut(start.saturating_sub(RECORDS_PER_LEAF - 1)..end);
        entries.for_each(|entry| entry.leaf_digest = None);
    }

    /// Returns the commitment to the records above `height`.
    pub fn compute_root(&mut self, height: u64, schedule: Schedule) -> Digest {
        self.compute_root_from(height + 1, schedule)
    }

    /// Returns the commitment to the records at or above `min_height`, which is a second under version 4.
    pub fn compute_root_from(&mut self, min_height: u64, schedule: Schedule) -> Digest {
        let indexes = self.entries.partition_point(|entry| entry.record.height.get() < min_height)..self.entries.len();
        let leaf_starts = indexes.clone().step_by(RECORDS_PER_LEAF);
        let stale_starts: Vec<usize> =
            leaf_starts.clone().filter(|&start| self.entries[start].leaf_digest.is_none()).collect();
        let digests = hash_leaves(&stale_starts, schedule, |&start, buffer| {
            let group = self.entries.range(start..).take(RECORDS_PER_LEAF);
            group.for_each(|entry| buffer.extend_from_slice(entry.record.as_bytes()));
        });
        for (start, digest) in stale_starts.into_iter().zip(digests) {
            self.entries[start].leaf_digest = Some(digest);
        }
        let leaves = leaf_starts.filter_map(|start| self.entries[start].leaf_digest).collect();
        hash_commitment(Tag::Window, indexes.len(), &compute_root(leaves))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::hashing::hash_tagged;
    use crate::merkle::commit_records;

    #[test]
    fn cached_root_matches_recomputation_after_writes_and_removals() {
        let (mut list, mut roots) = (BucketList::default(), BTreeMap::new());
        let create_record = |(&height, &root): (&u64, &Digest)| BucketRecord { height: height.into(), root };
        for height in 0..2000_u64 {
            let root = hash_tagged(Tag::Bucket, &[&height.to_le_bytes()]);
            let select_height = |index: usize| height + 1 + u64::from(root[index] % 100);
            let written_heights = [height + 100, select_height(0), select_height(1)];
            let written_heights = &written_heights[..usize::from(root[2] % 4)];
            let writes: BTreeMap<u64, Digest> = written_heights.iter().map(|&height| (height, root)).collect();
            list.write_records(writes.iter().map(create_record));
            roots.extend(writes);
            if root[3] < 32 {
                list.remove_records(&[select_height(4)]);
                roots.remove(&select_height(4));
            }
            let records: Vec<_> = roots.range(height + 1..).map(create_record).collect();
            let expected = commit_records(Tag::Window, &records, Schedule::Serial);
            assert_eq!(list.compute_root(height, Schedule::Serial), expected, "height {height}");
            list.remove_records_through(height);
        }
    }
}
