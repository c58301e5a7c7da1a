//! A run: the immutable, sorted postings of a range of heights.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::hash_map::Entry;
use std::collections::{BinaryHeap, HashMap};
use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use qledger_files::evict_pages;
use qledger_types::Height;
use zerocopy::{FromBytes, IntoBytes};

use super::paced_file::PacedFile;
use super::page::{MAX_PAGE_POSTINGS, PAGE_BYTES, Page};
use super::payment_filter::{FilterWriter, PaymentFilter};
use super::posting::{Posting, build_payments_range, get_filter_key};
use crate::error::{IoContext, Result, StorageError};
use crate::files::{allow_missing, read_bytes, remove_file};
use crate::monitor::Monitor;

/// Runs of another version are deleted and rebuilt.
const NAME_SUFFIX: &str = ".v3.run";
pub const FILTER_EXTENSION: &str = "filter1";
/// A run of one height with at most this many postings (4 MiB) has no file.
const MAX_MEMORY_POSTINGS: usize = 1 << 18;
/// Smaller runs are not synced: a lost one is quickly rebuilt.
pub const MIN_DURABLE_HEIGHTS: u64 = 256;

pub struct Run {
    pub heights: Range<Height>,
    page_count: u64,
    /// Set if the run has no file.
    memory_postings: Option<Vec<Posting>>,
    path: PathBuf,
    is_obsolete: AtomicBool,
    /// Until it is set, every payment lookup searches the run.
    payment_filter: OnceLock<PaymentFilter>,
}

impl Drop for Run {
    /// Deleting here lets readers finish with a run that was merged or pruned meanwhile.
    fn drop(&mut self) {
        if *self.is_obsolete.get_mut()
            && self.memory_postings.is_none()
            && let Err(error) = remove_file(&self.build_filter_path()).and_then(|()| remove_file(&self.path))
        {
            tracing::warn!(%error, "cannot delete an obsolete index run");
        }
    }
}

impl Run {
    fn new(directory: &Path, heights: Range<Height>, page_count: u64) -> Self {
        let path =
            directory.join(format!("{:012}-{}-{page_count}{NAME_SUFFIX}", heights.start, heights.end - heights.start));
        Self {
            heights,
            page_count,
            memory_postings: None,
            path,
            is_obsolete: false.into(),
            payment_filter: OnceLock::new(),
        }
    }

    /// Returns `None` unless the file has a run's name and the length that the name implies.
    pub fn open(path: &Path) -> Option<Self> {
        let (heights, page_count) = super::parse_file_name(path, NAME_SUFFIX)?;
        let run = Self::new(path.parent()?, heights, page_count);
        let length = page_count.checked_mul(PAGE_BYTES)?;
        (run.path == path && path.metadata().ok()?.len() == length).then_some(run)
    }

    pub fn count_heights(&self) -> u64 {
        self.heights.end - self.heights.start
    }

    pub fn count_pages(&self) -> u64 {
        self.page_count
    }

    /// Reads `pages` from the disk and verifies them. Returns their size.
    pub fn scrub_pages(&self, mut pages: Range<u64>) -> Result<u64> {
        let (file, offset, length) =
            (self.open_file()?, pages.start * PAGE_BYTES, (pages.end - pages.start) * PAGE_BYTES);
        evict_pages(&file, offset, length);
        pages.try_for_each(|page_index| self.read_page(&file, page_index, |_| Some(())))?;
        evict_pages(&file, offset, length);
        Ok(length)
    }

    fn open_file(&self) -> Result<File> {
        let file = allow_missing(File::open(&self.path)).map_read_error(&self.path)?;
        file.ok_or_else(|| StorageError::Damaged { path: self.path.clone(), offset: 0 })
    }

    fn read_page<T>(&self, file: &File, page_index: u64, decode_page: impl FnOnce(&Page) -> Option<T>) -> Result<T> {
        let offset = page_index * PAGE_BYTES;
        let bytes = read_bytes(file, &self.path, offset, PAGE_BYTES as usize)?;
        (Page::ref_from_bytes(&bytes).ok())
            .filter(|page| page.checksum == page.compute_checksum(self.heights.start, page_index))
            .and_then(decode_page)
            .ok_or_else(|| StorageError::Damaged { path: self.path.clone(), offset })
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn build_filter_path(&self) -> PathBuf {
        self.path.with_extension(FILTER_EXTENSION)
    }

    /// False only if the run has no posting with the payment key of `posting`.
    pub fn may_contain(&self, posting: Posting) -> bool {
        self.payment_filter.get().zip(get_filter_key(posting)).is_none_or(|(filter, key)| filter.may_contain(key))
    }

    /// Prepares [`Self::may_contain`].
    pub fn prefetch_filter(&self, posting: Posting) {
        if let Some((filter, key)) = self.payment_filter.get().zip(get_filter_key(posting)) {
            filter.prefetch_block(key);
        }
    }

    /// Maps the payment filter's file, or builds the filter. Only a durable run's filter has a file.
    pub fn load_filter(&self, monitor: &Monitor) -> Result<()> {
        if self.payment_filter.get().is_some() {
            return Ok(());
        }
        let (mut cursor, path) = (Cursor::open(self)?, self.build_filter_path());
        let key_count = cursor.seek_payments()?;
        let map_filter = || PaymentFilter::map_file(&File::open(&path).ok()?, key_count);
        let filter = if self.count_heights() < MIN_DURABLE_HEIGHTS {
            let mut bytes = Vec::new();
            write_filter(&mut bytes, &path, key_count, || cursor.read_next(), monitor)?;
            Some(PaymentFilter::Memory(bytes))
        } else if let Some(filter) = map_filter() {
            Some(filter)
        } else {
            let file = File::create(&path).map_write_error(&path)?;
            let writer = PacedFile::build_writer(&file, self.count_heights());
            write_filter(writer, &path, key_count, || cursor.read_next(), monitor)?;
            file.sync_data().map_write_error(&path)?;
            map_filter()
        };
        filter.into_iter().for_each(|filter| _ = self.payment_filter.set(filter));
        Ok(())
    }

    pub fn mark_obsolete(&self) {
        self.is_obsolete.store(true, Ordering::Relaxed);
    }

    /// Writes the postings that `next_posting` yields before its first `None`. The file is deleted on an error.
    fn write_file(
        directory: &Path,
        heights: Range<Height>,
        monitor: &Monitor,
        mut next_posting: impl FnMut() -> Result<Option<Posting>>,
    ) -> Result<Self> {
        let mut partial = Self::new(directory, heights.clone(), 0);
        partial.path.set_extension("partial.tmp");
        partial.mark_obsolete();
        let file = File::create(&partial.path).map_write_error(&partial.path)?;
        let mut writer = PacedFile::build_writer(&file, partial.count_heights());
        let (mut pending, mut page_count, mut posting_count) = (Vec::new(), 0, 0);
        loop {
            if monitor.is_stopping() {
                return Err(monitor.build_stop_error());
            }
            while pending.len() < MAX_PAGE_POSTINGS
                && let Some(posting) = next_posting()?
            {
                pending.push(posting);
            }
            if pending.is_empty() {
                break;
            }
            let mut page = Page::from_postings(&pending, posting_count);
            page.checksum = page.compute_checksum(heights.start, page_count);
            writer.write_all(page.as_bytes()).map_write_error(&partial.path)?;
            pending.drain(..page.count_postings());
            (page_count, posting_count) = (page_count + 1, posting_count + page.count_postings() as u64);
        }
        writer.flush().map_write_error(&partial.path)?;
        if partial.count_heights() >= MIN_DURABLE_HEIGHTS {
            file.sync_data().map_write_error(&partial.path)?;
        }
        let run = Self::new(directory, heights, page_count);
        std::fs::rename(&partial.path, &run.path).map_write_error(&run.path)?;
        *partial.is_obsolete.get_mut() = false;
        Ok(run)
    }

    pub fn from_block(directory: &Path, height: Height, mut postings: Vec<Posting>, monitor: &Monitor) -> Result<Self> {
        postings.sort_unstable();
        if postings.len() > MAX_MEMORY_POSTINGS {
            let mut postings = postings.into_iter();
            return Self::write_file(directory, height..height + 1, monitor, || Ok(postings.next()));
        }
        let mut run = Self::new(directory, height..height + 1, 0);
        run.memory_postings = Some(postings);
        Ok(run)
    }

    /// `inputs` together cover `heights`.
    pub fn merge_runs(
        directory: &Path,
        heights: Range<Height>,
        inputs: &[Arc<Run>],
        monitor: &Monitor,
    ) -> Result<Self> {
        Self::write_file(directory, heights, monitor, merge_postings(inputs)?)
    }
}

/// Returns a function that yields the postings of `inputs` in order.
pub fn merge_postings(inputs: &[Arc<Run>]) -> Result<impl FnMut() -> Result<Option<Posting>>> {
    let mut cursors = inputs.iter().map(|run| Cursor::open(run)).collect::<Result<Vec<_>>>()?;
    let mut heap = BinaryHeap::new();
    for (index, cursor) in cursors.iter_mut().enumerate() {
        heap.extend(cursor.read_next()?.map(|posting| Reverse((posting, index))));
    }
    Ok(move || {
        let Some(mut smallest) = heap.peek_mut() else { return Ok(None) };
        let Reverse((posting, index)) = *smallest;
        match cursors[index].read_next()? {
            Some(next) => *smallest = Reverse((next, index)),
            None => _ = PeekMut::pop(smallest),
        }
        Ok(Some(posting))
    })
}

/// `next_posting` first yields the `key_count` payment postings, in order. Errors name `path`.
fn write_filter(
    output: impl Write,
    path: &Path,
    key_count: u64,
    mut next_posting: impl FnMut() -> Result<Option<Posting>>,
    monitor: &Monitor,
) -> Result<()> {
    let mut writer = FilterWriter::new(output, key_count);
    while let Some(key) = next_posting()?.and_then(get_filter_key) {
        if monitor.is_stopping() {
            return Err(monitor.build_stop_error());
        }
        writer.insert_key(key).map_write_error(path)?;
    }
    writer.finish_output().map_write_error(path)
}

pub struct Cursor<'a> {
    run: &'a Run,
    /// `None` for a run in memory, all of whose postings are in `page`.
    file: Option<File>,
    page: Cow<'a, [Posting]>,
    /// The number of postings before `page`.
    preceding_count: u64,
    next_page_index: u64,
    index_in_page: usize,
    /// The last posting of each page that a seek has read, which makes a bulk lookup about one read per key.
    last_postings: HashMap<u64, Posting>,
}

impl<'a> Cursor<'a> {
    pub fn open(run: &'a Run) -> Result<Self> {
        let file = run.memory_postings.is_none().then(|| run.open_file()).transpose()?;
        let page = run.memory_postings.as_deref().unwrap_or_default().into();
        Ok(Self {
            run,
            file,
            page,
            preceding_count: 0,
            next_page_index: 0,
            index_in_page: 0,
            last_postings: HashMap::new(),
        })
    }

    fn load_page(&mut self, page_index: u64) -> Result<()> {
        if let Some(file) = self.file.as_ref().filter(|_| self.next_page_index != page_index + 1) {
            let decode_page = |page: &Page| Some((page.decode_postings()?.into(), page.preceding_count.get()));
            (self.page, self.preceding_count) = self.run.read_page(file, page_index, decode_page)?;
        }
        (self.next_page_index, self.index_in_page) = (page_index + 1, 0);
        Ok(())
    }

    /// Positions the cursor before the first posting that is at least `target`, and returns that posting's index.
    pub fn seek_posting(&mut self, target: Posting) -> Result<u64> {
        let is_in_page = self.page.first().is_some_and(|first| *first < target) && self.page.last() >= Some(&target);
        if let Some(file) = self.file.as_ref().filter(|_| !is_in_page && self.run.page_count > 0) {
            let (mut low, mut high) = (0, self.run.page_count - 1);
            while low < high {
                let middle = low.midpoint(high);
                let last_posting = match self.last_postings.entry(middle) {
                    Entry::Occupied(entry) => *entry.get(),
                    Entry::Vacant(entry) => {
                        *entry.insert(self.run.read_page(file, middle, |page| Some(page.last_posting.get()))?)
                    }
                };
                (low, high) = if last_posting < target { (middle + 1, high) } else { (low, middle) };
            }
            self.load_page(low)?;
        }
        self.index_in_page = self.page.partition_point(|posting| *posting < target);
        Ok(self.preceding_count + self.index_in_page as u64)
    }

    /// Positions the cursor before the first payment posting, and returns their number.
    fn seek_payments(&mut self) -> Result<u64> {
        let postings = build_payments_range();
        Ok(self.seek_posting(postings.end)? - self.seek_posting(postings.start)?)
    }

    #[inline]
    pub fn read_next(&mut self) -> Result<Option<Posting>> {
        while self.index_in_page == self.page.len() {
            if self.next_page_index == self.run.page_count {
                return Ok(None);
            }
            self.load_page(self.next_page_index)?;
        }
        self.index_in_page += 1;
        Ok(Some(self.page[self.index_in_page - 1]))
    }
}
