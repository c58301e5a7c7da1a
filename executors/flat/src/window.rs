//! The replay window (E3, V1): buckets by expiry height.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, ensure};
use foldhash::fast::RandomState;

use crate::bucket::Bucket;
use crate::hashing::Tag;
use crate::layout::{Digest, TransactionHash, TransactionId, WindowRecord};
use crate::merkle::MerkleTree;
use crate::parallel::map_chunks;

/// Returns `window_root` (E16) or `payments_root` (V21) over the bucket roots whose key exceeds `removed_through`.
pub fn compute_window_root(roots: &BTreeMap<u64, Digest>, removed_through: u64) -> Digest {
    let mut records = Vec::with_capacity(roots.len());
    let live_roots = roots.range(removed_through + 1..);
    records.extend(live_roots.map(|(&key, &bucket_root)| WindowRecord { expiry_height: key.into(), bucket_root }));
    MerkleTree::<WindowRecord, 8>::new(Tag::Window).update_suffix(&records, 0)
}

/// Removes the entries whose key is at most `max_key`, and returns the value of the last.
pub fn remove_entries_through<T>(map: &mut BTreeMap<u64, T>, max_key: u64) -> Option<T> {
    map.extract_if(..=max_key, |_, _| true).last().map(|(_, value)| value)
}

#[derive(Default)]
pub struct Window {
    /// The buckets that the current request may append to. A request's cost depends on no other bucket's content.
    open_buckets: HashMap<u64, Box<Bucket>, RandomState>,
    closed_buckets: BTreeMap<u64, Box<Bucket>>,
    /// The root of every non-empty bucket.
    roots: BTreeMap<u64, Digest>,
}

impl Window {
    pub fn open_bucket(&mut self, expiry_height: u64) -> &mut Bucket {
        let entry = self.open_buckets.entry(expiry_height);
        entry.or_insert_with(|| self.closed_buckets.remove(&expiry_height).unwrap_or_default())
    }

    /// Opens the bucket for each of `expiry_heights`, and reserves one table slot in it.
    pub fn reserve_slots(&mut self, expiry_heights: impl Iterator<Item = u64>) -> Result<()> {
        let mut counts = HashMap::<u64, usize, RandomState>::default();
        expiry_heights.for_each(|expiry_height| *counts.entry(expiry_height).or_default() += 1);
        for &expiry_height in counts.keys() {
            self.open_bucket(expiry_height);
        }
        let results = self.map_open_buckets(|expiry_height, bucket| bucket.reserve_slots(counts[&expiry_height]));
        results.into_iter().collect::<Result<()>>().context("cannot grow a bucket")
    }

    fn map_open_buckets<R: Send>(&mut self, visit: impl Fn(u64, &mut Bucket) -> R + Sync) -> Vec<R> {
        let mut buckets: Vec<_> = self.open_buckets.iter_mut().collect();
        map_chunks(&mut buckets, 1, |_, chunk| visit(*chunk[0].0, chunk[0].1))
    }

    #[inline]
    pub fn prefetch_hash(&self, expiry_height: u64, hash: &TransactionHash) {
        if let Some(bucket) = self.open_buckets.get(&expiry_height) {
            bucket.prefetch_slots(hash);
        }
    }

    /// The bucket must be open.
    pub fn contains_hash(&self, expiry_height: u64, hash: &TransactionHash) -> bool {
        self.open_buckets[&expiry_height].contains_hash(hash)
    }

    /// Appends `hash` unless it is present, and returns whether it was appended. Requires a reserved slot.
    #[inline]
    pub fn insert_hash(&mut self, expiry_height: u64, hash: &TransactionHash) -> bool {
        self.open_buckets.get_mut(&expiry_height).expect("reserve_slots opened the bucket").insert_hash(hash)
    }

    pub fn update_roots(&mut self) {
        self.map_open_buckets(|_, bucket| bucket.update_root());
        self.roots.extend(self.open_buckets.iter().filter_map(|(&key, bucket)| Some((key, bucket.get_root()?))));
    }

    /// Returns `window_root` (E16) of a state at `height`.
    pub fn compute_root(&self, height: u64) -> Digest {
        compute_window_root(&self.roots, height)
    }

    /// Commits the block at `height`. The removal of E11 is deferred to here, so that it needs no undo.
    pub fn commit_block(&mut self, height: u64) {
        self.close_buckets(Bucket::commit_hashes);
        self.remove_expired_buckets(height);
    }

    pub fn discard_block(&mut self) {
        self.close_buckets(Bucket::discard_hashes);
    }

    /// Indexes, hashes and commits what [`Bucket::append_unindexed_hashes`] appended.
    pub fn commit_unindexed_hashes(&mut self) {
        self.map_open_buckets(|_, bucket| bucket.commit_unindexed_hashes());
        self.close_buckets(|_| ());
    }

    fn close_buckets(&mut self, finish: impl Fn(&mut Bucket)) {
        for (expiry_height, mut bucket) in std::mem::take(&mut self.open_buckets) {
            finish(&mut bucket);
            if let Some(root) = bucket.get_root() {
                self.roots.insert(expiry_height, root);
                self.closed_buckets.insert(expiry_height, bucket);
            } else {
                self.roots.remove(&expiry_height);
            }
        }
    }

    fn remove_expired_buckets(&mut self, height: u64) {
        remove_entries_through(&mut self.closed_buckets, height);
        remove_entries_through(&mut self.roots, height);
    }

    /// E17, steps 2 and 3. Step 3 runs first to lower peak memory.
    pub fn apply_ids(&mut self, new_height: u64, lifetime_limit: u64, ids: &[TransactionId]) -> Result<()> {
        let max_expiry = ids.iter().map(|id| id.height.get()).max().unwrap_or(0);
        ensure!(
            max_expiry <= new_height + lifetime_limit,
            "expiry {max_expiry} exceeds new_height {new_height} by more than {lifetime_limit}"
        );
        self.remove_expired_buckets(new_height);
        let live_ids = ids.iter().filter(|id| id.height.get() > new_height);
        self.reserve_slots(live_ids.clone().map(|id| id.height.get()))?;
        for id in live_ids {
            self.open_bucket(id.height.get()).append_unindexed_hashes(1)[0] = id.hash;
        }
        self.commit_unindexed_hashes();
        Ok(())
    }
}
