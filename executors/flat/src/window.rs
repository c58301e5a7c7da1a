//! The replay window (E3) as a ring of buckets indexed by expiry height modulo `MAX_LIFETIME`.

use anyhow::{Context, Result, ensure};

use crate::bucket::{Bucket, compute_table_key};
use crate::hashing::Tag;
use crate::layout::{Digest, MAX_LIFETIME, TransactionHash, TransactionId, WindowRecord};
use crate::merkle::MerkleTree;
use crate::parallel::map_chunks;

const RING_SIZE: usize = MAX_LIFETIME as usize;

/// At any time the live expiries span at most `MAX_LIFETIME` consecutive heights, so they never collide.
fn get_ring_index(expiry_height: u64) -> usize {
    (expiry_height % MAX_LIFETIME) as usize
}

pub struct Window {
    buckets: Box<[Option<Box<Bucket>>; RING_SIZE]>,
}

impl Default for Window {
    fn default() -> Self {
        Self { buckets: Box::new([const { None }; RING_SIZE]) }
    }
}

impl Window {
    #[inline]
    pub fn get_or_create_bucket(&mut self, expiry_height: u64) -> &mut Bucket {
        self.buckets[get_ring_index(expiry_height)].get_or_insert_default()
    }

    /// Reserves one table slot for each of `expiry_heights`.
    pub fn reserve_slots(&mut self, expiry_heights: impl Iterator<Item = u64>) -> Result<()> {
        let mut counts = [0; RING_SIZE];
        expiry_heights.for_each(|expiry_height| counts[get_ring_index(expiry_height)] += 1);
        let mut requests: Vec<_> = self.buckets.iter_mut().zip(counts).filter(|(_, count)| *count > 0).collect();
        let results = map_chunks(&mut requests, 1, |_, chunk| {
            chunk.iter_mut().try_for_each(|(bucket, count)| bucket.get_or_insert_default().reserve_slots(*count))
        });
        results.into_iter().collect::<Result<()>>().context("cannot grow a bucket")
    }

    #[inline]
    pub fn prefetch_hash(&self, expiry_height: u64, hash: &TransactionHash) {
        if let Some(bucket) = &self.buckets[get_ring_index(expiry_height)] {
            bucket.prefetch_slots(compute_table_key(hash));
        }
    }

    /// Calls `visit`, possibly in parallel, for each bucket that has uncommitted hashes.
    pub fn visit_dirty_buckets(&mut self, visit: impl Fn(&mut Bucket) + Sync) {
        let mut buckets: Vec<_> =
            self.buckets.iter_mut().flatten().filter(|bucket| bucket.has_uncommitted_hashes()).collect();
        map_chunks(&mut buckets, 1, |_, chunk| chunk.iter_mut().for_each(|bucket| visit(bucket)));
    }

    /// Returns `window_root` (E16) over the expiries `first_expiry..=last_expiry`.
    pub fn compute_root(&self, first_expiry: u64, last_expiry: u64) -> Digest {
        let records: Vec<_> = (first_expiry..=last_expiry)
            .filter_map(|expiry_height| {
                let bucket_root = self.buckets[get_ring_index(expiry_height)].as_ref()?.get_root()?;
                Some(WindowRecord { expiry_height: expiry_height.into(), bucket_root })
            })
            .collect();
        MerkleTree::<WindowRecord, 8>::new(Tag::Window).update_suffix(&records, 0)
    }

    /// Commits the block at `height`. The removal of E11 is deferred to here, so that it needs no undo.
    pub fn commit_block(&mut self, height: u64) {
        self.buckets[get_ring_index(height)] = None;
        self.buckets.iter_mut().flatten().for_each(|bucket| bucket.commit_hashes());
    }

    pub fn discard_block(&mut self) {
        for entry in self.buckets.iter_mut() {
            entry.take_if(|bucket| {
                bucket.discard_hashes();
                bucket.get_root().is_none()
            });
        }
    }

    /// E17, steps 2 and 3, on a state at `height`. Step 3 runs first to vacate the ring entries.
    pub fn apply_ids(&mut self, height: u64, new_height: u64, ids: &[TransactionId]) -> Result<()> {
        let max_expiry = ids.iter().map(|id| id.expiry_height.get()).max().unwrap_or(0);
        ensure!(
            max_expiry <= new_height + MAX_LIFETIME,
            "expiry {max_expiry} exceeds new_height {new_height} by more than {MAX_LIFETIME}"
        );
        for expiry_height in (height + 1..=new_height).take(RING_SIZE) {
            self.buckets[get_ring_index(expiry_height)] = None;
        }
        let live_ids = ids.iter().filter(|id| id.expiry_height.get() > new_height);
        self.reserve_slots(live_ids.clone().map(|id| id.expiry_height.get()))?;
        for id in live_ids {
            self.get_or_create_bucket(id.expiry_height.get()).append_unindexed_hashes(1)[0] = id.hash;
        }
        self.visit_dirty_buckets(Bucket::commit_unindexed_hashes);
        Ok(())
    }
}
