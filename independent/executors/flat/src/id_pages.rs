//! Storage for the id hashes of version 4: all buckets take small pages from one array, so a hash never moves and a
//! 29-bit position identifies it.

use std::borrow::Cow;
use std::ops::Range;

use anyhow::{Result, ensure};
use zerocopy::little_endian::U64;

use crate::array::{Array, HUGE_PAGE_BYTES, prefetch_element};
use crate::layout::IdHash;
use crate::parallel::map_chunks;

pub const POSITION_BITS: u32 = 29;
/// Bounds the unused memory of a bucket to 496 bytes.
const PAGE_LEN: usize = 32;
const MAX_PAGE_COUNT: usize = (1 << POSITION_BITS) / PAGE_LEN;

/// The hashes of one bucket. Every page but the last is full.
#[derive(Default)]
pub struct PageList {
    pages: Vec<u32>,
    hash_count: usize,
}

impl PageList {
    #[inline]
    pub fn get_count(&self) -> usize {
        self.hash_count
    }

    /// Returns the positions of the hashes at `indexes`, one range for each page.
    fn get_spans(&self, indexes: Range<usize>) -> impl Iterator<Item = Range<usize>> {
        (indexes.start / PAGE_LEN..indexes.end.div_ceil(PAGE_LEN)).map(move |page_index| {
            let (first_index, first_position) = (page_index * PAGE_LEN, self.pages[page_index] as usize * PAGE_LEN);
            first_position + indexes.start.saturating_sub(first_index)
                ..first_position + PAGE_LEN.min(indexes.end - first_index)
        })
    }

    pub fn get_positions(&self, indexes: Range<usize>) -> impl Iterator<Item = u32> {
        self.get_spans(indexes).flat_map(|span| span.start as u32..span.end as u32)
    }
}

#[derive(Default)]
pub struct Pages {
    hashes: Array<IdHash>,
    /// The second of each page's bucket.
    seconds: Array<U64>,
    free_pages: Vec<u32>,
}

impl Pages {
    /// Stores `buckets`, which are seconds with their hash counts, and returns the list of each.
    /// `read_hashes(bucket_index, offset, hashes)` must fill `hashes` from that offset of the bucket.
    pub fn from_buckets(
        buckets: &[(u64, usize)],
        read_hashes: impl Fn(usize, usize, &mut [IdHash]) -> Result<()> + Sync,
    ) -> Result<(Self, Vec<PageList>)> {
        let mut pages = Self::default();
        pages.check_capacity(buckets.iter().map(|(_, hash_count)| hash_count.div_ceil(PAGE_LEN)).sum())?;
        let (mut lists, mut first_positions) = (Vec::new(), Vec::new());
        for &(second, hash_count) in buckets {
            let page_indexes = pages.seconds.len()..pages.seconds.len() + hash_count.div_ceil(PAGE_LEN);
            pages.seconds.set_len(page_indexes.end);
            pages.seconds[page_indexes.start..].fill(second.into());
            first_positions.push(page_indexes.start * PAGE_LEN);
            lists.push(PageList { pages: page_indexes.map(|page| page as u32).collect(), hash_count });
        }
        pages.hashes.set_len(pages.seconds.len() * PAGE_LEN);
        let results = map_chunks(&mut pages.hashes, HUGE_PAGE_BYTES / size_of::<IdHash>(), |chunk_start, chunk| {
            let chunk_end = chunk_start + chunk.len();
            let first_index = first_positions.partition_point(|&position| position <= chunk_start) - 1;
            for index in first_index..first_positions.partition_point(|&position| position < chunk_end) {
                let start = first_positions[index].max(chunk_start);
                let end = (first_positions[index] + buckets[index].1).min(chunk_end);
                read_hashes(index, start - first_positions[index], &mut chunk[start - chunk_start..end - chunk_start])?;
            }
            Ok(())
        });
        results.into_iter().collect::<Result<()>>()?;
        Ok((pages, lists))
    }

    /// Fails unless `additional_count` pages can be allocated.
    pub fn check_capacity(&self, additional_count: usize) -> Result<()> {
        let page_count = self.seconds.len() - self.free_pages.len() + additional_count;
        ensure!(page_count <= MAX_PAGE_COUNT, "the window's page_count {page_count} exceeds {MAX_PAGE_COUNT}");
        Ok(())
    }

    #[inline]
    pub fn get_hash(&self, position: u32) -> &IdHash {
        &self.hashes[position as usize]
    }

    #[inline]
    pub fn get_second(&self, position: u32) -> u64 {
        self.seconds[position as usize / PAGE_LEN].get()
    }

    #[inline]
    pub fn prefetch_hash(&self, position: u32) {
        prefetch_element(&self.hashes, position as usize);
    }

    pub fn get_hashes(&self, list: &PageList, indexes: Range<usize>) -> Cow<'_, [IdHash]> {
        let spans: Vec<_> = list.get_spans(indexes).collect();
        match (spans.first(), spans.last()) {
            (Some(first), Some(last)) if spans.windows(2).all(|pair| pair[0].end == pair[1].start) => {
                self.hashes[first.start..last.end].into()
            }
            _ => spans.into_iter().map(|span| &self.hashes[span]).collect::<Vec<_>>().concat().into(),
        }
    }

    /// Appends `hash` to `list`, which belongs to the bucket of `second`, and returns its position.
    #[inline]
    pub fn append_hash(&mut self, list: &mut PageList, second: u64, hash: &IdHash) -> u32 {
        if list.hash_count.is_multiple_of(PAGE_LEN) {
            let page = self.free_pages.pop().unwrap_or_else(|| {
                self.seconds.push(U64::ZERO);
                self.hashes.set_len(self.seconds.len() * PAGE_LEN);
                self.seconds.len() as u32 - 1
            });
            self.seconds[page as usize] = second.into();
            list.pages.push(page);
        }
        let position = list.pages[list.hash_count / PAGE_LEN] as usize * PAGE_LEN + list.hash_count % PAGE_LEN;
        self.hashes[position] = *hash;
        list.hash_count += 1;
        position as u32
    }

    /// The removed hashes stay readable until the next append.
    pub fn truncate_list(&mut self, list: &mut PageList, hash_count: usize) {
        // The reversal makes consecutive pages consecutive again when they are reused.
        self.free_pages.extend(list.pages.drain(hash_count.div_ceil(PAGE_LEN)..).rev());
        list.hash_count = hash_count;
    }
}
