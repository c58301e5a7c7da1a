//! The replay window (E3): a queue of buckets by ascending expiry height.

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Result, ensure};
use zerocopy::IntoBytes;

use crate::bucket::{Bucket, check_hash_count};
use crate::bucket_list::BucketList;
use crate::hash_index::LookupKey;
use crate::merkle::hash_leaves;
use crate::parallel::{Schedule, drop_in_background, select_items};
use crate::records::{BucketRecord, Digest, WindowEntry};

/// Freeing a bucket with at least this many hashes takes long enough to move it off the request path.
const MIN_BACKGROUND_DROP_HASHES: usize = 1 << 20;

pub struct Window {
    /// The bucket that expires in the pending block stays here until commit, so discard need not restore it.
    buckets: VecDeque<Option<Box<Bucket>>>,
    /// The expiry at index 0: the committed height plus 1.
    first_expiry: u64,
    /// The expiries of the buckets with pending hashes or a stale root, so that a block visits no other bucket.
    dirty_expiries: Vec<u64>,
    records: BucketList,
}

impl Window {
    /// Takes buckets whose expiries are distinct and within the range of E3 or V1.
    pub fn from_buckets(height: u64, buckets: Vec<(u64, Bucket)>) -> Self {
        let mut window = Self {
            buckets: VecDeque::new(),
            first_expiry: height + 1,
            dirty_expiries: Vec::new(),
            records: BucketList::default(),
        };
        for (expiry, bucket) in buckets {
            *window.reserve_entry(expiry) = Some(Box::new(bucket));
            window.dirty_expiries.push(expiry);
        }
        window
    }

    #[inline]
    fn reserve_entry(&mut self, expiry: u64) -> &mut Option<Box<Bucket>> {
        let index = (expiry - self.first_expiry) as usize;
        if index >= self.buckets.len() {
            self.buckets.resize_with(index + 1, || None);
        }
        &mut self.buckets[index]
    }

    #[inline]
    fn get_bucket(&self, expiry: u64) -> Option<&Bucket> {
        self.buckets.get(expiry.checked_sub(self.first_expiry)? as usize)?.as_deref()
    }

    /// Fails if the pending block made a bucket too large.
    pub fn check_hash_counts(&self) -> Result<()> {
        let mut buckets = self.dirty_expiries.iter().filter_map(|&expiry| self.get_bucket(expiry));
        buckets.try_for_each(|bucket| check_hash_count(bucket.get_hash_count()))
    }

    /// Returns the dirty buckets by ascending expiry.
    fn select_dirty_buckets(&mut self) -> Vec<(u64, &mut Bucket)> {
        self.dirty_expiries.sort_unstable();
        self.dirty_expiries.dedup();
        let indexes = self.dirty_expiries.iter().map(|expiry| (expiry - self.first_expiry) as usize);
        let entries = self.dirty_expiries.iter().zip(select_items(self.buckets.iter_mut(), indexes));
        entries.filter_map(|(&expiry, entry)| Some((expiry, entry.as_deref_mut()?))).collect()
    }

    #[inline]
    pub fn prefetch_slot(&self, expiry: u64, fingerprint: u32) {
        if let Some(bucket) = self.get_bucket(expiry) {
            bucket.prefetch_slot(fingerprint);
        }
    }

    #[inline]
    pub fn contains_hash(&self, expiry: u64, key: &LookupKey) -> bool {
        self.get_bucket(expiry).is_some_and(|bucket| bucket.contains_hash(key))
    }

    /// Appends a hash that the bucket for `expiry` does not contain (E8).
    #[inline]
    pub fn append_hash(&mut self, expiry: u64, key: &LookupKey) {
        let bucket = self.reserve_entry(expiry).get_or_insert_with(|| Box::new(Bucket::with_capacity(0)));
        let is_listed = bucket.is_root_stale();
        bucket.append_hash(key);
        if !is_listed {
            self.dirty_expiries.push(expiry);
        }
    }

    /// Returns `window_root` (E16) at `height`, which excludes the buckets that expire at or before it (E11).
    pub fn compute_root(&mut self, height: u64, schedule: Schedule) -> Digest {
        let mut buckets = self.select_dirty_buckets();
        buckets.retain(|(_, bucket)| bucket.is_root_stale());
        let leaves: Vec<_> = buckets
            .iter()
            .flat_map(|(_, bucket)| bucket.list_stale_leaves().map(|index| bucket.get_leaf_hashes(index)))
            .collect();
        let digests = hash_leaves(&leaves, schedule, |hashes, buffer| buffer.extend_from_slice(hashes.as_bytes()));
        let mut remaining_digests = digests.as_slice();
        let tasks = buckets.into_iter().map(|(expiry, bucket)| {
            let (digests, rest) = remaining_digests.split_at(bucket.list_stale_leaves().len());
            remaining_digests = rest;
            (expiry, bucket, digests)
        });
        let records = schedule.map_tasks(tasks, |(expiry, bucket, digests)| {
            bucket.update_root(digests);
            BucketRecord { height: expiry.into(), root: bucket.get_root() }
        });
        self.records.write_records(records);
        self.records.compute_root(height, schedule)
    }

    /// Keeps the pending hashes and removes the bucket that expires at `height` (E11). Follows `compute_root`.
    pub fn commit_block(&mut self, height: u64) {
        self.remove_expired_buckets(height);
        self.select_dirty_buckets().into_iter().for_each(|(_, bucket)| bucket.commit_block());
        self.dirty_expiries.clear();
    }

    /// The buckets that remain stay dirty, because their roots are stale.
    pub fn discard_block(&mut self, schedule: Schedule) {
        schedule.map_tasks(self.select_dirty_buckets().into_iter(), |(_, bucket)| bucket.discard_block());
        let remove_empty_bucket = |expiry: &mut u64| {
            let entry = &mut self.buckets[(*expiry - self.first_expiry) as usize];
            entry.take_if(|bucket| bucket.get_hash_count() == 0).is_some()
        };
        let removed_expiries: Vec<u64> = self.dirty_expiries.extract_if(.., remove_empty_bucket).collect();
        self.records.remove_records(&removed_expiries);
    }

    /// E17, steps 2 and 3. An expiry may exceed `new_height` by at most `span`.
    pub fn apply_ids(&mut self, new_height: u64, span: u64, ids: &[WindowEntry], schedule: Schedule) -> Result<()> {
        self.remove_expired_buckets(new_height);
        let max_expiry = ids.iter().map(|id| id.height.get()).fold(self.first_expiry, u64::max);
        ensure!(
            max_expiry <= new_height + span,
            "transaction id expiry {max_expiry} exceeds new_height {new_height} + {span}"
        );
        self.reserve_entry(max_expiry);
        let mut additions: BTreeMap<u64, Vec<_>> = BTreeMap::new();
        for run in ids.chunk_by(|left, right| left.height == right.height) {
            if run[0].height.get() > new_height {
                additions.entry(run[0].height.get()).or_default().extend(run.iter().map(|id| id.hash));
            }
        }
        self.dirty_expiries.extend(additions.keys());
        let indexes = additions.keys().map(|expiry| (expiry - self.first_expiry) as usize);
        let tasks = select_items(self.buckets.iter_mut(), indexes).zip(additions.values());
        let results = schedule.map_tasks(tasks, |(entry, hashes)| {
            entry.get_or_insert_with(|| Box::new(Bucket::with_capacity(hashes.len()))).append_committed_hashes(hashes)
        });
        results.into_iter().collect()
    }

    fn remove_expired_buckets(&mut self, height: u64) {
        let expired_count = self.buckets.len().min((height + 1 - self.first_expiry) as usize);
        for bucket in self.buckets.drain(..expired_count).flatten() {
            if bucket.get_hash_count() >= MIN_BACKGROUND_DROP_HASHES {
                drop_in_background(bucket);
            }
        }
        self.first_expiry = height + 1;
        self.dirty_expiries.retain(|&expiry| expiry > height);
        self.records.remove_records_through(height);
    }
}
