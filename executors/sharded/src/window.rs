//! The replay window (E3): a queue of buckets by ascending expiry height.

use std::collections::VecDeque;

use anyhow::{Result, ensure};

use crate::bucket::{Bucket, check_hash_count};
use crate::hash_index::LookupKey;
use crate::hashing::Tag;
use crate::merkle::commit_records;
use crate::parallel::Schedule;
use crate::records::{BucketRecord, Digest, WindowEntry};

/// Freeing a bucket with at least this many hashes takes long enough to move it off the request path.
const MIN_BACKGROUND_DROP_HASHES: usize = 1 << 20;

pub struct Window {
    /// The bucket that expires in the pending block stays here until commit, so discard need not restore it.
    buckets: VecDeque<Option<Box<Bucket>>>,
    /// The expiry at index 0: the committed height plus 1.
    first_expiry: u64,
}

impl Window {
    /// Takes buckets whose expiries are distinct and within the range of E3 or V1.
    pub fn from_buckets(height: u64, buckets: Vec<(u64, Bucket)>) -> Self {
        let mut window = Self { buckets: VecDeque::new(), first_expiry: height + 1 };
        for (expiry, bucket) in buckets {
            *window.reserve_entry(expiry) = Some(Box::new(bucket));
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

    /// Fails unless every bucket has room for `additional_count` more hashes.
    pub fn check_capacity(&self, additional_count: usize) -> Result<()> {
        self.buckets
            .iter()
            .flatten()
            .try_for_each(|bucket| check_hash_count(bucket.get_hash_count() + additional_count))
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
        self.reserve_entry(expiry).get_or_insert_with(|| Box::new(Bucket::with_capacity(0))).append_hash(key);
    }

    /// Returns `window_root` (E16) at `height`, which excludes the buckets that expire at or before it (E11).
    pub fn compute_root(&mut self, height: u64, schedule: Schedule) -> Digest {
        let buckets = self.buckets.iter_mut().flatten();
        schedule.map_tasks(buckets.filter(|bucket| bucket.is_root_stale()), |bucket| bucket.update_root());
        let mut records = Vec::new();
        for (expiry, entry) in (self.first_expiry..).zip(&self.buckets) {
            if let Some(bucket) = entry
                && expiry > height
            {
                records.push(BucketRecord { height: expiry.into(), root: bucket.get_root() });
            }
        }
        commit_records(Tag::Window, &records, schedule)
    }

    /// Keeps the pending hashes and removes the bucket that expires at `height` (E11).
    pub fn commit_block(&mut self, height: u64) {
        self.remove_expired_buckets(height);
        self.buckets.iter_mut().flatten().for_each(|bucket| bucket.commit_block());
    }

    pub fn discard_block(&mut self, schedule: Schedule) {
        schedule.map_tasks(self.buckets.iter_mut().flatten(), |bucket| bucket.discard_block());
        for entry in &mut self.buckets {
            entry.take_if(|bucket| bucket.get_hash_count() == 0);
        }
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
        let mut additions = vec![Vec::new(); (max_expiry - new_height) as usize];
        for id in ids {
            if let Some(index) = id.height.get().checked_sub(self.first_expiry) {
                additions[index as usize].push(id.hash);
            }
        }
        let tasks = self.buckets.iter_mut().zip(additions).filter(|(_, hashes)| !hashes.is_empty());
        let results = schedule.map_tasks(tasks, |(entry, hashes)| {
            entry.get_or_insert_with(|| Box::new(Bucket::with_capacity(hashes.len()))).append_committed_hashes(&hashes)
        });
        results.into_iter().collect()
    }

    fn remove_expired_buckets(&mut self, height: u64) {
        let expired_count = self.buckets.len().min((height + 1 - self.first_expiry) as usize);
        for bucket in self.buckets.drain(..expired_count).flatten() {
            if bucket.get_hash_count() >= MIN_BACKGROUND_DROP_HASHES && rayon::current_num_threads() > 1 {
                rayon::spawn(move || drop(bucket));
            }
        }
        self.first_expiry = height + 1;
    }
}
