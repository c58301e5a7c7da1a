//! The replay window (E3, V1): buckets by expiry height.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, ensure};
use foldhash::fast::RandomState;

use crate::bucket::{Bucket, update_roots};
use crate::layout::{Digest, TransactionHash, TransactionId};
use crate::parallel::map_chunks;
use crate::window_tree::WindowTree;

/// Bounds the temporary memory of an apply request.
const IDS_PER_PARTITION: usize = 1 << 18;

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
    roots: WindowTree,
}

impl Window {
    /// Returns a committed window with the results of [`Bucket::from_hashes`].
    pub fn from_buckets(buckets: impl Iterator<Item = (u64, Box<Bucket>)>) -> Self {
        let mut window = Self { open_buckets: buckets.collect(), ..Self::default() };
        window.update_roots();
        window.close_buckets();
        window
    }

    fn open_bucket(&mut self, expiry_height: u64) -> &mut Bucket {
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
        update_roots(self.open_buckets.values_mut().map(Box::as_mut));
        self.copy_open_roots();
    }

    fn copy_open_roots(&mut self) {
        self.roots.set_roots(self.open_buckets.iter().map(|(&key, bucket)| (key, bucket.get_root())).collect());
    }

    /// Returns `window_root` (E16) of a state at `height`.
    pub fn compute_root(&mut self, height: u64) -> Digest {
        self.roots.compute_root(height + 1)
    }

    /// Commits the block at `height`. The removal of E11 is deferred to here, so that it needs no undo.
    pub fn commit_block(&mut self, height: u64) {
        self.close_buckets();
        self.remove_expired_buckets(height);
    }

    pub fn discard_block(&mut self) {
        self.open_buckets.values_mut().for_each(|bucket| bucket.discard_hashes());
        self.copy_open_roots();
        self.close_buckets();
    }

    /// Commits the open buckets, and drops the empty ones.
    fn close_buckets(&mut self) {
        for (expiry_height, mut bucket) in std::mem::take(&mut self.open_buckets) {
            bucket.commit_hashes();
            if bucket.get_root().is_some() {
                self.closed_buckets.insert(expiry_height, bucket);
            }
        }
    }

    fn remove_expired_buckets(&mut self, height: u64) {
        remove_entries_through(&mut self.closed_buckets, height);
        self.roots.remove_roots_below(height + 1);
    }

    /// E17, steps 2 and 3. Step 3 runs first to lower peak memory.
    pub fn apply_ids(&mut self, new_height: u64, lifetime_limit: u64, ids: &[TransactionId]) -> Result<()> {
        let max_expiry = ids.iter().map(|id| id.height.get()).max().unwrap_or(0);
        ensure!(
            max_expiry <= new_height + lifetime_limit,
            "expiry {max_expiry} exceeds new_height {new_height} by more than {lifetime_limit}"
        );
        self.remove_expired_buckets(new_height);
        for chunk in ids.chunks(IDS_PER_PARTITION) {
            let mut hashes = HashMap::<u64, Vec<TransactionHash>, RandomState>::default();
            for id in chunk.iter().filter(|id| id.height.get() > new_height) {
                hashes.entry(id.height.get()).or_default().push(id.hash);
            }
            for &expiry_height in hashes.keys() {
                self.open_bucket(expiry_height);
            }
            let results = self.map_open_buckets(|expiry_height, bucket| {
                hashes.get(&expiry_height).map_or(Ok(()), |hashes| bucket.append_hashes(hashes))
            });
            results.into_iter().collect::<Result<()>>().context("cannot grow a bucket")?;
        }
        self.update_roots();
        self.close_buckets();
        Ok(())
    }
}
