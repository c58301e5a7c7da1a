//! One payment filter for many of the largest runs, so that a lookup probes a few filters however long the history is.
//!
//! History never changes, so the filter stays valid while those runs are rebuilt or pruned.

use std::fs::File;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use qledger_types::Height;

use super::paced_file::PacedFile;
use super::payment_filter::PaymentFilter;
use super::posting::{Posting, get_filter_key};
use super::run::{Cursor, Run, merge_cursors, write_filter};
use crate::error::{IoContext, Result};
use crate::files::remove_file;
use crate::monitor::Monitor;

const NAME_SUFFIX: &str = ".combined1";
/// The number of runs under a filter, in descending order.
const RUN_COUNTS: [u64; 4] = [256, 64, 16, 4];

pub struct CombinedFilter {
    pub heights: Range<Height>,
    path: PathBuf,
    filter: PaymentFilter,
}

impl CombinedFilter {
    /// Returns `None` unless the file has a filter's name and the length that the name implies.
    pub fn open(path: &Path) -> Option<Self> {
        let (heights, key_count) = super::parse_file_name(path, NAME_SUFFIX)?;
        Some(Self { heights, path: path.into(), filter: PaymentFilter::map_file(&File::open(path).ok()?, key_count)? })
    }

    /// False only if no block in `heights` has a posting with the payment key of `posting`.
    pub fn may_contain(&self, posting: Posting) -> bool {
        get_filter_key(posting).is_none_or(|key| self.filter.may_contain(key))
    }

    fn covers_heights(&self, heights: &Range<Height>) -> bool {
        self.heights.start <= heights.start && heights.end <= self.heights.end
    }
}

/// No filter covers another.
#[derive(Default)]
pub struct CombinedFilters(Mutex<Vec<Arc<CombinedFilter>>>);

impl CombinedFilters {
    pub fn find_filter(&self, heights: &Range<Height>) -> Option<Arc<CombinedFilter>> {
        self.0.lock().iter().find(|filter| filter.covers_heights(heights)).cloned()
    }

    /// Deletes the filters that `filter` covers, or `filter` itself if another covers it.
    pub fn insert_filter(&self, filter: CombinedFilter) -> Result<()> {
        if self.find_filter(&filter.heights).is_some() {
            return remove_file(&filter.path);
        }
        let filter = Arc::new(filter);
        self.0.lock().push(Arc::clone(&filter));
        self.remove_filters(|other| other.path != filter.path && filter.covers_heights(&other.heights))
    }

    pub fn remove_filters(&self, predicate: impl Fn(&CombinedFilter) -> bool) -> Result<()> {
        let removed: Vec<_> = self.0.lock().extract_if(.., |filter| predicate(filter)).collect();
        removed.iter().try_for_each(|filter| remove_file(&filter.path))
    }

    /// Writes a filter for each complete, aligned group of `runs` that has none. They are ascending, and each spans
    /// `run_span` heights.
    pub fn combine_runs(&self, directory: &Path, runs: &[Arc<Run>], run_span: u64, monitor: &Monitor) -> Result<()> {
        for run_count in RUN_COUNTS {
            let span = run_count * run_span;
            for inputs in super::list_complete_groups(runs, span) {
                let heights = inputs[0].heights.start..inputs[0].heights.start + span;
                if self.find_filter(&heights).is_none() {
                    let path = write_file(directory, heights, inputs, monitor)?;
                    CombinedFilter::open(&path).into_iter().try_for_each(|filter| self.insert_filter(filter))?;
                }
            }
        }
        Ok(())
    }
}

fn write_file(directory: &Path, heights: Range<Height>, inputs: &[Arc<Run>], monitor: &Monitor) -> Result<PathBuf> {
    let mut cursors = inputs.iter().map(|run| Cursor::open(run)).collect::<Result<Vec<_>>>()?;
    let key_count = cursors.iter_mut().map(Cursor::seek_payments).sum::<Result<u64>>()?;
    let height_count = heights.end - heights.start;
    let path = directory.join(format!("{:012}-{height_count}-{key_count}{NAME_SUFFIX}", heights.start));
    let file = File::create(&path).map_write_error(&path)?;
    write_filter(PacedFile::build_writer(&file, height_count), &path, key_count, merge_cursors(cursors)?, monitor)?;
    file.sync_data().map_write_error(&path)?;
    Ok(path)
}
