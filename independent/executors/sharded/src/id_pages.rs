//! The id window's hashes, in pages of one Merkle leaf each, and the lookup of a hash in them (V32, V40).
//!
//! One sender can put a hash in every bucket, so `latest_index` has only the occurrence with the highest second, which
//! is the last to be removed. `earlier_index` has the others, by hash and second. A lookup takes at most two probes.

use std::cmp::Ordering;
use std::ops::Range;

use anyhow::{Result, ensure};

use crate::block::Presence;
use crate::hash_index::compute_hash_fingerprint;
use crate::location_index::{Entry, LocationIndex};
use crate::merkle::HASHES_PER_LEAF;
use crate::records::{IdHash, WindowKey};

/// A location is a page id times this value, plus an index in the page.
const PAGE_CAPACITY: u32 = HASHES_PER_LEAF as u32;
const MAX_PAGE_COUNT: usize = (u32::MAX / PAGE_CAPACITY) as usize;

#[derive(Default)]
pub struct Page {
    pub second: u64,
    pub hashes: Vec<IdHash>,
}

#[derive(Default)]
pub struct IdPages {
    pub pages: Vec<Page>,
    free_page_ids: Vec<u32>,
    latest_index: LocationIndex,
    earlier_index: LocationIndex,
}

#[inline]
pub fn compute_id_fingerprint(hash: &IdHash) -> u32 {
    compute_key_fingerprint(WindowKey { second: 0.into(), hash: *hash })
}

#[inline]
fn compute_key_fingerprint(key: WindowKey) -> u32 {
    compute_hash_fingerprint(&zerocopy::transmute!(key))
}

#[inline]
fn get_key(pages: &[Page], location: u32) -> WindowKey {
    let page = &pages[(location / PAGE_CAPACITY) as usize];
    WindowKey { second: page.second.into(), hash: page.hashes[(location % PAGE_CAPACITY) as usize] }
}

pub fn get_locations(page_id: u32, indexes: Range<usize>) -> Range<u32> {
    page_id * PAGE_CAPACITY + indexes.start as u32..page_id * PAGE_CAPACITY + indexes.end as u32
}

impl IdPages {
    pub fn allocate_page(&mut self, second: u64) -> Result<u32> {
        let page_id = self.free_page_ids.pop().unwrap_or_else(|| {
            self.pages.push(Page::default());
            self.pages.len() as u32 - 1
        });
        ensure!(self.pages.len() <= MAX_PAGE_COUNT, "the window exceeds {MAX_PAGE_COUNT} pages of id hashes");
        self.pages[page_id as usize].second = second;
        Ok(page_id)
    }

    /// The page's hashes must not be indexed.
    pub fn free_page(&mut self, page_id: u32) {
        self.pages[page_id as usize] = Page::default();
        self.free_page_ids.push(page_id);
    }

    pub fn reserve_distinct_hashes(&mut self, hash_count: usize) -> Result<()> {
        self.latest_index.reserve_entries(hash_count)
    }

    #[inline]
    pub fn prefetch_slot(&self, fingerprint: u32) {
        self.latest_index.prefetch_slot(fingerprint);
    }

    /// Ignores the pages below `min_second`, which `key` is not. `fingerprint` is that of `key.hash`.
    #[inline]
    pub fn find_key(&self, key: &WindowKey, fingerprint: u32, min_second: u64) -> Presence {
        let latest_key = self
            .latest_index
            .find_location(fingerprint, |location| get_key(&self.pages, location).hash == key.hash)
            .map(|location| get_key(&self.pages, location));
        let is_match = |location| get_key(&self.pages, location) == *key;
        match latest_key.filter(|latest_key| latest_key.second.get() >= min_second) {
            None => Presence::Absent,
            Some(latest_key) if latest_key == *key => Presence::OwnBucket,
            Some(_) => match self.earlier_index.find_location(compute_key_fingerprint(*key), is_match) {
                Some(_) => Presence::OwnBucket,
                None => Presence::OtherBucket,
            },
        }
    }

    /// A key that is already indexed, as the carry bucket may repeat one (V35), gets no second entry.
    /// `on_displaced` gets the location and the second of each key that enters `earlier_index`.
    pub fn index_locations(&mut self, ranges: &[Range<u32>], mut on_displaced: impl FnMut(u32, u64)) -> Result<()> {
        let Self { pages, latest_index, earlier_index, .. } = self;
        let get_key = |location| get_key(pages, location);
        latest_index.update_entries(
            ranges,
            |location| compute_id_fingerprint(&get_key(location).hash),
            |table, entry| {
                let is_match = |location| get_key(location).hash == get_key(entry.location).hash;
                let latest_location = table.find_location(entry.fingerprint, is_match);
                if let Some(location) = latest_location {
                    match get_key(entry.location).cmp(&get_key(location)) {
                        Ordering::Less => return Ok(Some(entry.location)),
                        Ordering::Equal => return Ok(None),
                        Ordering::Greater => table.remove_entry(Entry { location, ..entry })?,
                    };
                }
                table.insert_entry(entry).map(|()| latest_location)
            },
            |earlier_ranges| {
                earlier_ranges.iter().for_each(|range| on_displaced(range.start, get_key(range.start).second.get()));
                earlier_index.update_entries(
                    earlier_ranges,
                    |location| compute_key_fingerprint(get_key(location)),
                    |table, entry| {
                        let is_match = |location| get_key(location) == get_key(entry.location);
                        if table.find_location(entry.fingerprint, is_match).is_none() {
                            table.insert_entry(entry)?;
                        }
                        Ok(None)
                    },
                    |_| Ok(()),
                )
            },
        )
    }

    /// Removes the pages from the indexes and frees them. Their seconds are below that of every bucket in the window.
    pub fn reclaim_pages(&mut self, page_ids: &[u32]) -> Result<()> {
        let ranges: Vec<_> =
            page_ids.iter().map(|&id| get_locations(id, 0..self.pages[id as usize].hashes.len())).collect();
        self.unindex_locations(&ranges)?;
        page_ids.iter().for_each(|&page_id| self.free_page(page_id));
        Ok(())
    }

    /// Indexes again those of the displaced `locations` that still hold a hash, after a discard has removed newer keys.
    pub fn reindex_locations(&mut self, locations: impl Iterator<Item = u32>) -> Result<()> {
        let ranges: Vec<_> = locations
            .filter(|location| {
                ((location % PAGE_CAPACITY) as usize) < self.pages[(location / PAGE_CAPACITY) as usize].hashes.len()
            })
            .map(|location| location..location + 1)
            .collect();
        self.unindex_locations(&ranges)?;
        self.index_locations(&ranges, |_, _| {})
    }

    pub fn unindex_locations(&mut self, ranges: &[Range<u32>]) -> Result<()> {
        let Self { pages, latest_index, earlier_index, .. } = self;
        latest_index.update_entries(
            ranges,
            |location| compute_id_fingerprint(&get_key(pages, location).hash),
            |table, entry| Ok((!table.remove_entry(entry)?).then_some(entry.location)),
            |earlier_ranges| {
                earlier_index.update_entries(
                    earlier_ranges,
                    |location| compute_key_fingerprint(get_key(pages, location)),
                    |table, entry| table.remove_entry(entry).map(|_| None),
                    |_| Ok(()),
                )
            },
        )
    }
}
