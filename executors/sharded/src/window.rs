//! The replay window (E3): a ring of buckets, indexed by expiry height modulo `MAX_LIFETIME`.

use anyhow::{Result, ensure};

use crate::bucket::{Bucket, check_hash_count};
use crate::hashing::Tag;
use crate::merkle::commit_records;
use crate::parallel::Schedule;
use crate::records::{Digest, MAX_LIFETIME, TransactionHash, TransactionId};

/// Freeing a bucket with at least this many hashes takes long enough to move it off the request path.
const MIN_BACKGROUND_DROP_HASHES: usize = 1 << 20;

pub struct Window {
    /// The bucket that expires in the pending block stays here until commit, so discard need not restore it.
    ring: Vec<Option<Box<Bucket>>>,
}

fn get_ring_index(expiry: u64) -> usize {
    (expiry % MAX_LIFETIME) as usize
}

impl Window {
    /// Takes buckets whose expiries are distinct and within `MAX_LIFETIME` of the state's height.
    pub fn from_buckets(buckets: Vec<(u64, Bucket)>) -> Self {
        let mut ring: Vec<_> = (0..MAX_LIFETIME).map(|_| None).collect();
        for (expiry, bucket) in buckets {
            ring[get_ring_index(expiry)] = Some(Box::new(bucket));
        }
        Self { ring }
    }

    /// Fails unless every bucket has room for `additional_count` more hashes.
    pub fn check_capacity(&self, additional_count: usize) -> Result<()> {
        self.ring.iter().flatten().try_for_each(|bucket| check_hash_count(bucket.get_hash_count() + additional_count))
    }

    #[inline]
    pub fn prefetch_slot(&self, expiry: u64, fingerprint: u32) {
        if let Some(bucket) = &self.ring[get_ring_index(expiry)] {
            bucket.prefetch_slot(fingerprint);
        }
    }

    /// Appends `hash` to the bucket for `expiry` and returns true, unless the bucket already holds it.
    #[inline]
    pub fn insert_hash(&mut self, expiry: u64, hash: &TransactionHash, fingerprint: u32) -> bool {
        let bucket = self.ring[get_ring_index(expiry)].get_or_insert_with(|| Box::new(Bucket::with_capacity(0)));
        bucket.append_hash(hash, fingerprint, false)
    }

    /// Returns `window_root` (E16) at `height`, which excludes the buckets that expire at or before it (E11).
    ///
    /// `committed_height` is `height`, or `height - 1` while a block is pending.
    pub fn compute_root(&mut self, committed_height: u64, height: u64, schedule: Schedule) -> Digest {
        let buckets = self.ring.iter_mut().flatten();
        schedule.map_tasks(buckets.filter(|bucket| bucket.is_root_stale()), |bucket| bucket.update_root());
        let mut records = Vec::new();
        for expiry in height + 1..=committed_height + MAX_LIFETIME {
            if let Some(bucket) = &self.ring[get_ring_index(expiry)] {
                let mut record = [0; 40];
                record[..8].copy_from_slice(&expiry.to_le_bytes());
                record[8..].copy_from_slice(&bucket.get_root());
                records.push(record);
            }
        }
        commit_records(Tag::Window, &records, Schedule::Serial)
    }

    /// Keeps the pending hashes and removes the bucket that expires at `height` (E11).
    pub fn commit_block(&mut self, height: u64) {
        self.remove_bucket(height);
        self.ring.iter_mut().flatten().for_each(|bucket| bucket.commit_block());
    }

    pub fn discard_block(&mut self, schedule: Schedule) {
        schedule.map_tasks(self.ring.iter_mut().flatten(), |bucket| bucket.discard_block());
        for entry in &mut self.ring {
            entry.take_if(|bucket| bucket.get_hash_count() == 0);
        }
    }

    /// E17, steps 2 and 3. Removal comes first, because it frees the ring entries that new expiries use.
    pub fn apply_ids(&mut self, height: u64, new_height: u64, ids: &[TransactionId], schedule: Schedule) -> Result<()> {
        for expiry in height + 1..=new_height.min(height + MAX_LIFETIME) {
            self.remove_bucket(expiry);
        }
        let mut additions = vec![Vec::new(); self.ring.len()];
        for id in ids {
            let expiry = id.expiry_height.get();
            ensure!(
                expiry <= new_height + MAX_LIFETIME,
                "transaction id expiry {expiry} exceeds new_height {new_height} + MAX_LIFETIME ({MAX_LIFETIME})"
            );
            if expiry > new_height {
                additions[get_ring_index(expiry)].push(id.hash);
            }
        }
        let tasks = self.ring.iter_mut().zip(additions).filter(|(_, hashes)| !hashes.is_empty());
        let results = schedule.map_tasks(tasks, |(entry, hashes)| {
            entry.get_or_insert_with(|| Box::new(Bucket::with_capacity(hashes.len()))).append_committed_hashes(&hashes)
        });
        results.into_iter().collect()
    }

    fn remove_bucket(&mut self, expiry: u64) {
        if let Some(bucket) = self.ring[get_ring_index(expiry)].take()
            && bucket.get_hash_count() >= MIN_BACKGROUND_DROP_HASHES
            && rayon::current_num_threads() > 1
        {
            rayon::spawn(move || drop(bucket));
        }
    }
}
