//! The replay window (E3): one hash log per expiry.

use crate::bucket_roots::{Addition, BucketRoots, count_hashes};
use crate::hash_index::{Fingerprint, HashIndex};
use crate::hash_log::HashLog;
use crate::parallel::{MIN_PARALLEL_RECORDS, drop_in_background, process_chunks};
use crate::records::TransactionId;
use std::collections::BTreeMap;

/// A larger bucket has a sharded index, so that no rebuild stalls a block, and is deallocated on another thread.
const MAX_SMALL_BUCKET_HASHES: usize = 1 << 15;
const LARGE_BUCKET_SHARDS: usize = 256;

#[derive(Default)]
pub struct ReplayWindow {
    logs: BTreeMap<u64, Box<HashLog>>,
    /// The expiry and the previous end of each log that the pending version extends.
    undo_log: Vec<(u64, u64)>,
    pub roots: BucketRoots,
}

/// The ids of a list that are not yet expired, grouped by expiry.
pub struct GroupedIds {
    pub additions: Vec<Addition>,
    /// For each hash of `additions`, in order: its expiry minus `min_expiry`, and its index in the list.
    order: Vec<(u16, u32)>,
}

impl GroupedIds {
    /// Omits the ids below `min_expiry`. Every expiry must be below `min_expiry + LIFETIME_LIMIT`.
    pub fn new(ids: &[TransactionId], min_expiry: u64) -> Self {
        let mut order = Vec::with_capacity(ids.len());
        order.extend(
            (0..).zip(ids).filter_map(|(index, id)| Some((id.get_expiry().checked_sub(min_expiry)? as u16, index))),
        );
        if !order.is_sorted_by_key(|&(offset, _)| offset) {
            radsort::sort_by_key(&mut order, |&(offset, _)| offset);
        }
        let create_addition = |group: &[(u16, u32)]| Addition {
            key: min_expiry + u64::from(group[0].0),
            hashes: group.iter().map(|&(_, index)| ids[index as usize].hash).collect(),
        };
        Self { additions: order.chunk_by(|left, right| left.0 == right.0).map(create_addition).collect(), order }
    }
}

impl ReplayWindow {
    pub fn contains_id(&self, id: &TransactionId) -> bool {
        self.logs.get(&id.get_expiry()).is_some_and(|log| log.contains_hash(Fingerprint::new(&id.hash), &id.hash))
    }

    /// Removes the log for `addition` from the map, or creates it, with an index that suits its new size.
    fn take_log(&mut self, addition: &Addition) -> Box<HashLog> {
        let log = self.logs.remove(&addition.key);
        let end = log.as_ref().map_or(0, |log| log.get_end());
        self.undo_log.push((addition.key, end));
        let hash_count = end as usize + addition.hashes.len();
        let shard_count = if hash_count > MAX_SMALL_BUCKET_HASHES { LARGE_BUCKET_SHARDS } else { 1 };
        let mut log = log.unwrap_or_else(|| Box::new(HashLog::new(HashIndex::new(shard_count, hash_count))));
        if log.count_shards() < shard_count {
            log.replace_index(HashIndex::new(shard_count, hash_count));
        }
        log
    }

    /// Inserts the hashes into the logs. Returns, for each addition, the indexes of those that were present.
    fn index_hashes(&mut self, additions: &[Addition]) -> Vec<Vec<usize>> {
        let mut tasks: Vec<_> =
            additions.iter().map(|addition| (addition, self.take_log(addition), Vec::new())).collect();
        let is_parallel = count_hashes(additions) >= 8 * MIN_PARALLEL_RECORDS;
        process_chunks(&mut tasks, additions.len() / 16 + 1, is_parallel, |_, tasks| {
            for (addition, log, repeated_indexes) in tasks {
                *repeated_indexes = log.insert_hashes(&addition.hashes);
            }
        });
        let restore_log = |(addition, log, repeated_indexes): (&Addition, _, _)| {
            self.logs.insert(addition.key, log);
            repeated_indexes
        };
        tasks.into_iter().map(restore_log).collect()
    }

    /// Appends every hash, repeated or not (E17, E18).
    pub fn append_hashes(&mut self, additions: &[Addition]) {
        self.index_hashes(additions);
        self.roots.append_hashes(additions);
    }

    /// Inserts the ids of the block at `height` (E7.4, E8). Returns whether each is executed, and the additions that
    /// the caller must pass to `roots`.
    pub fn insert_ids(&mut self, ids: &[TransactionId], height: u64) -> (Vec<bool>, Vec<Addition>) {
        let mut is_executed: Vec<_> = ids.iter().map(|id| id.get_expiry() >= height).collect();
        let GroupedIds { mut additions, order } = GroupedIds::new(ids, height);
        let mut remaining_order = order.as_slice();
        for (repeated_indexes, addition) in self.index_hashes(&additions).iter().zip(&mut additions) {
            let group;
            (group, remaining_order) = remaining_order.split_at(addition.hashes.len());
            if !repeated_indexes.is_empty() {
                repeated_indexes.iter().for_each(|&index| is_executed[group[index].1 as usize] = false);
                let indexes = group.iter().map(|&(_, index)| index as usize);
                addition.hashes = indexes.filter(|&index| is_executed[index]).map(|index| ids[index].hash).collect();
            }
        }
        additions.retain(|addition| !addition.hashes.is_empty());
        (is_executed, additions)
    }

    /// Also removes the buckets that have expired at `height` (E11, E17).
    pub fn commit_version(&mut self, height: u64) {
        self.undo_log.clear();
        self.roots.commit_version(height + 1);
        self.remove_hashes(height);
    }

    /// Irreversibly removes the logs that have expired at `height`.
    pub fn remove_hashes(&mut self, height: u64) {
        for (_, log) in self.logs.extract_if(..=height, |_, _| true) {
            if log.count_shards() > 1 {
                drop_in_background(log);
            }
        }
    }

    pub fn discard_version(&mut self) {
        self.roots.discard_version();
        for (expiry, end) in self.undo_log.drain(..).rev() {
            if end == 0 {
                self.logs.remove(&expiry);
            } else if let Some(log) = self.logs.get_mut(&expiry) {
                log.remove_suffix(end);
            }
        }
    }
}
