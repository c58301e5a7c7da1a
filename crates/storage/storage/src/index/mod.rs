//! The rebuildable index from transaction ids, orders, references and statement entries to receipts.
//!
//! Each block gets a sorted run, and aligned groups of runs merge into larger ones. A search reads the receipts of
//! any height that no run covers, so a lagging or damaged index costs time but never changes an answer.

mod export;
mod open_orders;
mod paced_file;
mod page;
mod payment_filter;
pub mod posting;
mod run;

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range, RangeBounds};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use qledger_types::{Height, Receipt};
use rangemap::RangeSet;

pub use self::export::{IndexExport, decode_index_page};
pub use self::open_orders::OpenOrders;
use self::posting::{Position, Posting, build_postings, decode_position, get_filter_key};
use self::run::{Cursor, FILTER_EXTENSION, Run};
use crate::block_log::BlockLog;
use crate::error::{IoContext, Result, StorageError};
use crate::files::{list_paths, remove_file};
use crate::monitor::{Monitor, ReadOutcome};

/// The number of runs that a merge reads, and so the heights per run after the first merge, which runs between blocks.
pub const MERGE_FACTOR: u64 = 16;
/// The heights per run after each later merge. Each has its own thread.
pub const LARGE_MERGE_SPANS: [u64; 3] = [256, 4096, 65_536];
/// Lookups wait for the rebuild of a dropped run, so a short outage of the volume must not drop it.
const MAX_FAILED_REREADS: u32 = 5;
const SCRUB_STEP_PAGES: usize = 2048;
/// How many queries ahead a search prefetches a run's payment filter.
const PREFETCH_DISTANCE: usize = 32;

pub struct Query {
    /// A range that starts at a payment key must hold no other key.
    pub postings: Range<Posting>,
    /// The heights that can hold such postings.
    pub heights: Range<Height>,
}

enum Source {
    Run(Arc<Run>),
    Block(Height),
}

pub struct Index {
    directory: PathBuf,
    monitor: Arc<Monitor>,
    /// Disjoint, by first height.
    runs: Mutex<BTreeMap<Height, Arc<Run>>>,
    /// By the path of a run, the index of a page that failed a read, and the number of failed rereads.
    unreadable_pages: Mutex<BTreeMap<PathBuf, (u64, u32)>>,
}

/// Parses `FIRST_HEIGHT-HEIGHTS-COUNT` followed by `suffix`.
fn parse_file_name(path: &Path, suffix: &str) -> Option<(Range<Height>, u64)> {
    let name = path.file_name()?.to_str()?.strip_suffix(suffix)?;
    let fields: Vec<u64> = name.split('-').map(|field| field.parse().ok()).collect::<Option<_>>()?;
    let [first_height, height_count @ (1..), count] = fields[..] else { return None };
    Some((first_height..first_height.checked_add(height_count)?, count))
}

/// The groups of the ascending `runs` that each fill an aligned range of `span` heights.
fn list_complete_groups(runs: &[Arc<Run>], span: u64) -> impl Iterator<Item = &[Arc<Run>]> {
    runs.chunk_by(move |left, right| (left.heights.start - 1) / span == (right.heights.start - 1) / span)
        .filter(move |group| group.iter().map(|run| run.count_heights()).sum::<u64>() == span)
}

fn is_overlapping(left: &Range<Height>, right: &Range<Height>) -> bool {
    left.start < right.end && right.start < left.end
}

fn has_run(filter_path: &Path) -> bool {
    filter_path.extension().is_some_and(|extension| extension == FILTER_EXTENSION)
        && Run::open(&filter_path.with_extension("run")).is_some()
}

impl Index {
    /// Deletes incomplete files, and the inputs of a merge that finished.
    pub fn open(directory: PathBuf, monitor: Arc<Monitor>) -> Result<Self> {
        let mut found = Vec::new();
        for path in list_paths(&directory)? {
            match Run::open(&path) {
                Some(run) => found.push(run),
                // A mounted volume has `lost+found`.
                None if has_run(&path) || path.is_dir() => {}
                None => remove_file(&path)?,
            }
        }
        found.sort_by_key(|run| (run.heights.start, Reverse(run.heights.end)));
        let (mut runs, mut end) = (BTreeMap::new(), 0);
        for run in found {
            if run.heights.start < end {
                run.mark_obsolete();
            } else {
                end = run.heights.end;
                runs.insert(run.heights.start, Arc::new(run));
            }
        }
        Ok(Self { directory, monitor, runs: Mutex::new(runs), unreadable_pages: Mutex::default() })
    }

    fn list_runs(&self) -> Vec<Arc<Run>> {
        self.runs.lock().values().cloned().collect()
    }

    /// The part of `heights` that no run covers.
    pub fn subtract_indexed(&self, mut heights: RangeSet<Height>) -> RangeSet<Height> {
        self.runs.lock().values().for_each(|run| heights.remove(run.heights.clone()));
        heights
    }

    pub fn index_block(&self, height: Height, receipts: &[Receipt]) -> Result<()> {
        self.insert_run(Run::from_block(&self.directory, height, build_postings(height, receipts), &self.monitor)?)
    }

    fn insert_run(&self, run: Run) -> Result<()> {
        match self.monitor.classify_read(run.load_filter(&self.monitor))? {
            ReadOutcome::Found(()) => self.replace_runs(run),
            ReadOutcome::Absent => {}
            ReadOutcome::Unreadable(error) => self.monitor.report_unreadable(&error),
        }
        Ok(())
    }

    /// Loads the payment filters of the runs found at the start whose number of heights is in `spans`.
    pub fn load_filters(&self, spans: impl RangeBounds<u64>) -> Result<()> {
        let mut runs = self.list_runs().into_iter().rev().filter(|run| spans.contains(&run.count_heights()));
        runs.try_for_each(|run| self.drop_damaged_run(run.load_filter(&self.monitor)).map(drop))
    }

    /// Inserts `run` in place of the runs that it overlaps.
    fn replace_runs(&self, run: Run) {
        let mut runs = self.runs.lock();
        let replaced: Vec<_> = runs.extract_if(.., |_, other| is_overlapping(&other.heights, &run.heights)).collect();
        runs.insert(run.heights.start, Arc::new(run));
        drop(runs);
        replaced.iter().for_each(|(_, run)| run.mark_obsolete());
    }

    /// Returns whether it removed any.
    fn remove_runs(&self, mut predicate: impl FnMut(&Run) -> bool) -> bool {
        let removed: Vec<_> = self.runs.lock().extract_if(.., |_, run| predicate(run)).collect();
        removed.iter().for_each(|(_, run)| run.mark_obsolete());
        !removed.is_empty()
    }

    /// Drops the run that `result` reports as damaged, and then returns `None`.
    fn drop_damaged_run<T>(&self, result: Result<T>) -> Result<Option<T>> {
        match &result {
            // Of concurrent searches, only the one that removes the run reports it.
            Err(StorageError::Damaged { path, .. }) if !self.remove_runs(|run| run.get_path() == path) => {
                return Ok(None);
            }
            Err(StorageError::Unreadable { path, offset }) => {
                self.unreadable_pages.lock().entry(path.clone()).or_insert((offset / page::PAGE_BYTES, 0));
            }
            _ => {}
        }
        self.monitor.filter_damage(result)
    }

    /// Reads each page again whose read has failed, and drops its run after [`MAX_FAILED_REREADS`]. Returns whether no
    /// page is unreadable any more, and whether it has dropped a run.
    pub fn reread_runs(&self) -> (bool, bool) {
        let (pages, mut has_dropped_run) = (std::mem::take(&mut *self.unreadable_pages.lock()), false);
        for (path, (page_index, failure_count)) in pages {
            let run = self.list_runs().into_iter().find(|run| run.get_path() == path);
            let Some(Err(error)) = run.map(|run| run.scrub_pages(page_index..page_index + 1)) else { continue };
            if failure_count + 1 < MAX_FAILED_REREADS {
                self.unreadable_pages.lock().insert(path, (page_index, failure_count + 1));
            } else {
                self.drop_run(&path, &error);
                has_dropped_run = true;
            }
        }
        (self.unreadable_pages.lock().is_empty(), has_dropped_run)
    }

    pub fn has_run(&self, path: &Path) -> bool {
        self.runs.lock().values().any(|run| run.get_path() == path)
    }

    /// The blocks rebuild it.
    pub fn drop_run(&self, path: &Path, error: &StorageError) {
        self.remove_runs(|run| run.get_path() == path);
        self.monitor.report_damage(error);
    }

    /// Merges every complete, aligned group of runs that spans `span` heights.
    pub fn merge_runs(&self, span: u64) -> Result<()> {
        let mut runs = self.list_runs();
        runs.retain(|run| run.count_heights() == span / MERGE_FACTOR);
        for inputs in list_complete_groups(&runs, span) {
            let heights = inputs[0].heights.start..inputs[0].heights.start + span;
            let merged = self.drop_damaged_run(Run::merge_runs(&self.directory, heights, inputs, &self.monitor))?;
            merged.into_iter().try_for_each(|run| self.insert_run(run))?;
        }
        Ok(())
    }

    /// Each step verifies a part of a run and yields its size, or drops a damaged run and yields `None`.
    pub fn scrub_runs(&self) -> impl Iterator<Item = Result<Option<u64>>> {
        // Weak, so that the scrub keeps no merged run on disk.
        let runs: Vec<_> = self.list_runs().iter().map(Arc::downgrade).collect();
        runs.into_iter().flat_map(move |run| {
            (0..).step_by(SCRUB_STEP_PAGES).map_while(move |first_page| {
                let run = run.upgrade().filter(|run| first_page < run.count_pages())?;
                let pages = first_page..run.count_pages().min(first_page + SCRUB_STEP_PAGES as u64);
                Some(self.drop_damaged_run(run.scrub_pages(pages)))
            })
        })
    }

    pub fn prune_runs(&self, first_kept_height: Height) {
        self.remove_runs(|run| run.heights.end <= first_kept_height);
    }

    /// Durably deletes the runs with a height above `last_height`. No search may be running.
    pub fn remove_runs_above(&self, last_height: Height) -> Result<()> {
        self.remove_runs(|run| run.heights.end > last_height + 1);
        qledger_files::sync_path(&self.directory).map_write_error(&self.directory)
    }

    /// Visits the postings within `heights` that match `queries`, which are sorted and disjoint. For each query,
    /// earlier runs come first. Returns `None` if damage or pruning interrupted the search, which the caller repeats.
    pub fn visit_postings(
        &self,
        blocks: &BlockLog,
        heights: &RangeSet<Height>,
        queries: &[Query],
        max_unindexed_count: u64,
        visit: impl FnMut(usize, Posting, Position) -> ControlFlow<()>,
    ) -> Result<Option<()>> {
        self.visit_first_postings(blocks, heights, queries, max_unindexed_count, usize::MAX, visit)
    }

    /// Like [`Self::visit_postings`], but ends each query after `limit` postings.
    pub fn visit_first_postings(
        &self,
        blocks: &BlockLog,
        heights: &RangeSet<Height>,
        queries: &[Query],
        max_unindexed_count: u64,
        limit: usize,
        mut visit: impl FnMut(usize, Posting, Position) -> ControlFlow<()>,
    ) -> Result<Option<()>> {
        if queries.is_empty() {
            return Ok(Some(()));
        }
        let remaining_counts = vec![Cell::new(limit); queries.len()];
        let is_active = |query_index: usize| remaining_counts[query_index].get() > 0;
        let (mut sources, mut unindexed) = (BTreeMap::new(), heights.clone());
        for run in self.list_runs().into_iter().filter(|run| heights.overlaps(&run.heights)) {
            unindexed.remove(run.heights.clone());
            sources.insert(run.heights.start, Source::Run(run));
        }
        let unindexed_height_count = count_heights(&unindexed);
        if unindexed_height_count > max_unindexed_count {
            return Err(StorageError::IndexLagging { unindexed_height_count });
        }
        sources.extend(unindexed.into_iter().flatten().map(|height| (height, Source::Block(height))));
        for (first_height, source) in sources {
            // It usually holds every posting's height, and saves a search of `heights`.
            let first_range = heights.overlapping(first_height..Height::MAX).next().cloned().unwrap_or_default();
            let mut visit_posting = |query_index, posting| {
                let position = decode_position(posting, first_height);
                let is_searched = first_range.contains(&position.height) || heights.contains(&position.height);
                if is_searched && is_active(query_index) {
                    remaining_counts[query_index].update(|count| count - 1);
                    visit(query_index, posting, position)
                } else {
                    ControlFlow::Continue(())
                }
            };
            let flow = match source {
                Source::Run(run) => self.drop_damaged_run(search_run(&run, queries, is_active, &mut visit_posting))?,
                Source::Block(height) => blocks
                    .read_receipts(height, 0..u32::MAX)?
                    .map(|receipts| search_postings(&build_postings(height, &receipts), queries, &mut visit_posting)),
            };
            if flow != Some(ControlFlow::Continue(())) {
                return Ok(flow.map(drop));
            }
        }
        Ok(Some(()))
    }
}

pub fn count_heights(heights: &RangeSet<Height>) -> u64 {
    heights.iter().map(|range| range.end - range.start).sum()
}

fn search_run(
    run: &Run,
    queries: &[Query],
    is_active: impl Fn(usize) -> bool,
    visit: &mut impl FnMut(usize, Posting) -> ControlFlow<()>,
) -> Result<ControlFlow<()>> {
    // The two adjacent queries of a payment share one probe.
    let mut last_probe = (None, true);
    let mut may_match = |query: &Query| {
        let key = get_filter_key(query.postings.start);
        if key != last_probe.0 {
            last_probe = (key, run.may_contain(query.postings.start));
        }
        last_probe.1 && is_overlapping(&query.heights, &run.heights)
    };
    let all_queries = queries.iter().enumerate();
    let mut later_queries = all_queries.clone().skip(PREFETCH_DISTANCE);
    let mut matching_queries = all_queries
        .inspect(|_| later_queries.next().into_iter().for_each(|(_, query)| run.prefetch_filter(query.postings.start)))
        .filter(|(query_index, query)| may_match(query) && is_active(*query_index))
        .peekable();
    if matching_queries.peek().is_none() {
        return Ok(ControlFlow::Continue(()));
    }
    let mut cursor = Cursor::open(run)?;
    for (query_index, query) in matching_queries {
        cursor.seek_posting(query.postings.start)?;
        while is_active(query_index)
            && let Some(posting) = cursor.read_next()?.filter(|posting| *posting < query.postings.end)
        {
            if visit(query_index, posting).is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
    }
    Ok(ControlFlow::Continue(()))
}

/// `postings` are in receipt order, which for one account is also entry order.
fn search_postings(
    postings: &[Posting],
    queries: &[Query],
    visit: &mut impl FnMut(usize, Posting) -> ControlFlow<()>,
) -> ControlFlow<()> {
    let find_query = |posting: &Posting| {
        let query_index = queries.partition_point(|query| query.postings.end <= *posting);
        queries.get(query_index)?.postings.contains(posting).then_some((query_index, *posting))
    };
    let mut matches = Vec::from_iter(postings.iter().filter_map(find_query));
    // In a net group, an account's entries are not in the order of the receipts (V60).
    matches.sort_unstable();
    matches.into_iter().try_for_each(|(query_index, posting)| visit(query_index, posting))
}
