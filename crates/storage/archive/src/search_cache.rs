//! What earlier searches have excluded, so that the next page or a repeated request continues where they ended (AR11).

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use qledger_storage::{ByteCache, Posting};
use qledger_types::{Hash, Height};
use rangemap::RangeMap;

use crate::format::{Volume, compute_hash};

const CACHE_BYTES: u64 = 32 << 20;
const SEARCH_OVERHEAD_BYTES: usize = 512;
const BOUND_BYTES: usize = 64;

/// By height, an exclusive upper bound of the postings that match a search.
type PostingBounds = Arc<Mutex<RangeMap<Height, Posting>>>;

pub struct SearchCache(Mutex<ByteCache<Hash, PostingBounds>>);

/// Dropping it stores its bounds, so a search that times out keeps them too.
pub struct SearchProgress<'a> {
    cache: &'a SearchCache,
    key: Hash,
    first_posting: Posting,
    bounds: PostingBounds,
}

impl SearchCache {
    pub fn new() -> Self {
        Self(Mutex::new(ByteCache::new(CACHE_BYTES)))
    }

    pub fn clear_bounds(&self) {
        *self.0.lock() = ByteCache::new(CACHE_BYTES);
    }

    /// Searches share their bounds if they differ only in their first posting, like the pages of one statement.
    pub fn resume_search(&self, ranges: &[Range<Posting>]) -> SearchProgress<'_> {
        let mut limits = ranges.iter().flat_map(|range| [range.start, range.end]);
        let first_posting = limits.next().unwrap_or(0);
        let key = compute_hash(&limits.flat_map(Posting::to_le_bytes).collect::<Vec<_>>());
        let bounds = self.0.lock().get(&key).unwrap_or_default();
        SearchProgress { cache: self, key, first_posting, bounds }
    }
}

impl SearchProgress<'_> {
    pub fn is_excluded(&self, volume: &Volume) -> bool {
        let (heights, bounds) = (volume.get_heights(), self.bounds.lock());
        let entry = bounds.get_key_value(&heights.start);
        entry.is_some_and(|(bounded, bound)| heights.end <= bounded.end && *bound <= self.first_posting)
    }

    /// Records that `volume` has no matching posting at or above `bound`.
    pub fn record_bound(&self, volume: &Volume, bound: Posting) {
        self.bounds.lock().insert(volume.get_heights(), bound);
    }
}

impl Drop for SearchProgress<'_> {
    fn drop(&mut self) {
        let byte_count = SEARCH_OVERHEAD_BYTES + BOUND_BYTES * self.bounds.lock().len();
        self.cache.0.lock().insert(self.key, Arc::clone(&self.bounds), byte_count as u64);
    }
}
