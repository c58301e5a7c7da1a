//! The replay window (E3): a ring of buckets indexed by expiry.

use crate::bucket::Bucket;
use crate::hash_log::{Fingerprint, HashLog, MAX_LOG_LENGTH, PROBE_BATCH};
use crate::merkle::{Digest, Tag, commit_records};
use crate::parallel::{MIN_PARALLEL_RECORDS, process_chunks};
use crate::records::{MAX_LIFETIME, TransactionId, U64};
use anyhow::{Result, ensure};
use bytemuck::{Pod, Zeroable};

/// Larger buckets are deallocated on another thread, because unmapping them takes milliseconds.
const MAX_INLINE_DROP_HASHES: usize = 1 << 16;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct WindowRecord {
    expiry: U64,
    bucket_root: Digest,
}

pub struct Window {
    /// The live expiries span at most `MAX_LIFETIME` consecutive heights, so their indexes are distinct.
    buckets: Vec<Option<Box<Bucket>>>,
}

fn get_ring_index(expiry: u64) -> usize {
    (expiry % MAX_LIFETIME) as usize
}

impl Window {
    pub fn new() -> Self {
        Self { buckets: (0..MAX_LIFETIME).map(|_| None).collect() }
    }

    pub fn insert_bucket(&mut self, expiry: u64, log: HashLog) {
        self.buckets[get_ring_index(expiry)] = Some(Box::new(Bucket::new(log)));
    }

    /// Appends the hashes of the `ids` whose expiry is at least `min_expiry`, in order (E8, E17). A hash that is
    /// already present is appended only if `keep_duplicates`. Calls `on_new_id` with the index of each other id.
    pub fn append_ids(
        &mut self,
        ids: &[TransactionId],
        min_expiry: u64,
        keep_duplicates: bool,
        mut on_new_id: impl FnMut(usize),
    ) -> Result<()> {
        let mut fingerprints = [Fingerprint::default(); PROBE_BATCH];
        for (batch_index, batch) in ids.chunks(PROBE_BATCH).enumerate() {
            for (id, fingerprint) in batch.iter().zip(&mut fingerprints) {
                *fingerprint = Fingerprint::new(&id.hash);
                if let Some(bucket) = &self.buckets[get_ring_index(id.get_expiry())] {
                    bucket.log.prefetch_entry(*fingerprint);
                }
            }
            for (offset, id) in batch.iter().enumerate() {
                let expiry = id.get_expiry();
                if expiry < min_expiry {
                    continue;
                }
                let bucket = &mut self.buckets[get_ring_index(expiry)];
                let log = &mut bucket.get_or_insert_with(|| Box::new(Bucket::new(HashLog::default()))).log;
                ensure!(log.get_hashes().len() < MAX_LOG_LENGTH, "bucket {expiry} exceeds {MAX_LOG_LENGTH} hashes");
                if log.append_hash(&id.hash, fingerprints[offset], keep_duplicates) {
                    on_new_id(batch_index * PROBE_BATCH + offset);
                }
            }
        }
        Ok(())
    }

    /// Computes `window_root` (E16) over the buckets with an expiry from `height + 1` to `max_expiry`.
    pub fn compute_root(&mut self, height: u64, max_expiry: u64) -> Digest {
        let mut dirty_buckets: Vec<_> =
            self.buckets.iter_mut().flatten().filter(|bucket| bucket.count_uncommitted_hashes() > 0).collect();
        let hash_count: usize = dirty_buckets.iter().map(|bucket| bucket.count_uncommitted_hashes()).sum();
        let chunk_length = dirty_buckets.len() / 32 + 1;
        process_chunks(&mut dirty_buckets, chunk_length, hash_count >= MIN_PARALLEL_RECORDS, |_, buckets| {
            buckets.iter_mut().for_each(|bucket| bucket.update_root());
        });
        let records: Vec<_> = (height + 1..=max_expiry)
            .filter_map(|expiry| {
                let bucket = self.buckets[get_ring_index(expiry)].as_ref()?;
                Some(WindowRecord { expiry: U64::new(expiry), bucket_root: bucket.get_root() })
            })
            .collect();
        commit_records(Tag::Window, &records)
    }

    /// Removes the buckets that expire when the height advances from `height` to `new_height` (E11, E17).
    pub fn remove_expired(&mut self, height: u64, new_height: u64) {
        for expiry in height + 1..=new_height.min(height + MAX_LIFETIME) {
            if let Some(bucket) = self.buckets[get_ring_index(expiry)].take()
                && bucket.log.get_hashes().len() > MAX_INLINE_DROP_HASHES
                && rayon::current_num_threads() > 1
            {
                rayon::spawn(move || drop(bucket));
            }
        }
    }

    pub fn commit_version(&mut self) {
        self.buckets.iter_mut().flatten().for_each(|bucket| bucket.commit_version());
    }

    pub fn discard_version(&mut self) {
        for entry in &mut self.buckets {
            match entry {
                Some(bucket) if bucket.has_committed_hashes() => bucket.discard_version(),
                _ => *entry = None,
            }
        }
    }
}
