//! The postings of a range of heights as one sequence of pages, whichever runs hold them.

use std::ops::Range;
use std::sync::Arc;

use qledger_types::Height;
use zerocopy::{FromBytes, IntoBytes};

use super::page::{MAX_PAGE_POSTINGS, Page};
use super::posting::{Posting, decode_position};
use super::run::{Run, merge_postings};
use super::{Index, is_overlapping};
use crate::error::StorageError;

/// Keeps its runs on disk.
pub struct IndexExport {
    heights: Range<Height>,
    runs: Vec<Arc<Run>>,
}

pub fn decode_index_page(bytes: &[u8]) -> Option<Vec<Posting>> {
    Page::ref_from_bytes(bytes).ok()?.decode_postings()
}

impl Index {
    pub fn begin_export(&self, heights: Range<Height>) -> Option<IndexExport> {
        let mut runs = self.list_runs();
        runs.retain(|run| is_overlapping(&run.heights, &heights));
        let indexed: rangemap::RangeSet<_> = runs.iter().map(|run| run.heights.clone()).collect();
        let is_indexed = indexed.gaps(&heights).next().is_none();
        is_indexed.then_some(IndexExport { heights, runs })
    }
}

impl IndexExport {
    /// Calls `visit` with the last posting and the bytes of each page, in order.
    pub fn visit_pages<E: From<StorageError>>(
        &self,
        mut visit: impl FnMut(Posting, &[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let (mut read_next, mut pending) = (merge_postings(&self.runs)?, Vec::new());
        loop {
            while pending.len() < MAX_PAGE_POSTINGS
                && let Some(posting) = read_next()?
            {
                let height = decode_position(posting, self.runs[0].heights.start).height;
                pending.extend(self.heights.contains(&height).then_some(posting));
            }
            if pending.is_empty() {
                return Ok(());
            }
            let page = Page::from_postings(&pending, 0);
            visit(page.last_posting.get(), page.as_bytes())?;
            pending.drain(..page.count_postings());
        }
    }
}
