//! A run: an immutable file of the sorted postings of a range of heights.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BinaryHeap, HashMap};
use std::fs::File;
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use qledger_files::{evict_pages, throttle_writeback};
use qledger_types::Height;

use super::payment_filter::{FilterWriter, PaymentFilter};
use super::posting::{Posting, build_payments_range, get_filter_key};
use crate::error::{IoContext, Result, StorageError};
use crate::files::{allow_missing, compute_checksum, read_replaceable_bytes, remove_file};
use crate::monitor::Monitor;

/// Runs without the version lack the references of version 1 transactions, so they are deleted and rebuilt.
const NAME_SUFFIX: &str = ".v2.run";
pub const FILTER_EXTENSION: &str = "filter1";
const PAGE_POSTINGS: u64 = 256;
const POSTING_BYTES: usize = size_of::<Posting>();
const PAGE_BYTES: u64 = 4 + PAGE_POSTINGS * POSTING_BYTES as u64;
const WRITE_BUFFER_BYTES: usize = 256 << 10;
/// Smaller runs are not synced: a lost one is quickly rebuilt.
const MIN_DURABLE_HEIGHTS: u64 = 256;
/// A merge writes back every 2 MiB. Left to the kernel, a whole run would queue ahead of the logs' syncs. A run of one
/// height is exempt, because it is usually merged and deleted before the kernel writes it.
const WRITEBACK_PAGES: u64 = 512;

pub struct Run {
    pub heights: Range<Height>,
    posting_count: u64,
    path: PathBuf,
    is_obsolete: AtomicBool,
    /// Until it is set, every payment lookup searches the run.
    payment_filter: OnceLock<PaymentFilter>,
}

impl Drop for Run {
    /// Deleting here lets readers finish with a run that was merged or pruned meanwhile.
    fn drop(&mut self) {
        if *self.is_obsolete.get_mut()
            && let Err(error) = remove_file(&self.build_filter_path()).and_then(|()| remove_file(&self.path))
        {
            tracing::warn!(%error, "cannot delete an obsolete index run");
        }
    }
}

impl Run {
    fn new(directory: &Path, heights: Range<Height>, posting_count: u64) -> Self {
        let path = directory.join(format!(
            "{:012}-{}-{posting_count}{NAME_SUFFIX}",
            heights.start,
            heights.end - heights.start
        ));
        Self { heights, posting_count, path, is_obsolete: false.into(), payment_filter: OnceLock::new() }
    }

    /// Returns `None` unless the file has a run's name and the length that the name implies.
    pub fn open(path: &Path) -> Option<Self> {
        let name = path.file_name()?.to_str()?.strip_suffix(NAME_SUFFIX)?;
        let fields: Vec<u64> = name.split('-').map(|field| field.parse().ok()).collect::<Option<_>>()?;
        let [first_height, height_count @ (1..), posting_count] = fields[..] else { return None };
        let run = Self::new(path.parent()?, first_height..first_height.checked_add(height_count)?, posting_count);
        let length = posting_count.checked_mul(POSTING_BYTES as u64)?.checked_add(4 * run.count_pages())?;
        (run.path == path && path.metadata().ok()?.len() == length).then_some(run)
    }

    pub fn count_heights(&self) -> u64 {
        self.heights.end - self.heights.start
    }

    pub fn count_pages(&self) -> u64 {
        self.posting_count.div_ceil(PAGE_POSTINGS)
    }

    /// Reads `pages` from the disk and verifies them. Returns their size.
    pub fn scrub_pages(&self, mut pages: Range<u64>) -> Result<u64> {
        let (mut cursor, offset, length) =
            (Cursor::open(self)?, pages.start * PAGE_BYTES, (pages.end - pages.start) * PAGE_BYTES);
        evict_pages(&cursor.file, offset, length);
        pages.try_for_each(|page_index| cursor.load_page(page_index))?;
        evict_pages(&cursor.file, offset, length);
        Ok(length)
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

    /// Maps the payment filter's file, or builds the filter. Only a durable run's filter has a file.
    pub fn load_filter(&self, monitor: &Monitor) -> Result<()> {
        if self.payment_filter.get().is_some() {
            return Ok(());
        }
        let (mut cursor, postings, path) = (Cursor::open(self)?, build_payments_range(), self.build_filter_path());
        let key_count = cursor.seek_posting(postings.end)? - cursor.seek_posting(postings.start)?;
        let mut write_filter = |output: &mut dyn Write| {
            let mut writer = FilterWriter::new(output, key_count);
            while let Some(key) = cursor.read_next()?.and_then(get_filter_key) {
                if monitor.is_stopping() {
                    return Err(monitor.build_stop_error());
                }
                writer.insert_key(key).map_write_error(&path)?;
            }
            writer.finish_output().map_write_error(&path)
        };
        let map_filter = || PaymentFilter::map_file(&File::open(&path).ok()?, key_count);
        let filter = if self.count_heights() < MIN_DURABLE_HEIGHTS {
            let mut bytes = Vec::new();
            write_filter(&mut bytes)?;
            Some(PaymentFilter::Memory(bytes))
        } else if let Some(filter) = map_filter() {
            Some(filter)
        } else {
            let file = File::create(&path).map_write_error(&path)?;
            write_filter(&mut BufWriter::with_capacity(WRITE_BUFFER_BYTES, &file))?;
            file.sync_data().map_write_error(&path)?;
            map_filter()
        };
        filter.into_iter().for_each(|filter| _ = self.payment_filter.set(filter));
        Ok(())
    }

    pub fn mark_obsolete(&self) {
        self.is_obsolete.store(true, Ordering::Relaxed);
    }

    fn compute_page_checksum(&self, page_index: u64, postings: &[u8]) -> [u8; 4] {
        compute_checksum(&[&self.heights.start.to_le_bytes(), &page_index.to_le_bytes(), postings])
    }

    /// `next_posting` is called `posting_count` times. The file is deleted on an error.
    fn write_file(mut self, monitor: &Monitor, mut next_posting: impl FnMut() -> Result<Posting>) -> Result<Self> {
        // A reader may still have a damaged run of the same name open.
        remove_file(&self.path)?;
        self.mark_obsolete();
        let file = File::create(&self.path).map_write_error(&self.path)?;
        let mut writer = BufWriter::with_capacity(WRITE_BUFFER_BYTES, &file);
        let mut page = Vec::new();
        for page_index in 0..self.count_pages() {
            if monitor.is_stopping() {
                return Err(monitor.build_stop_error());
            }
            page.clear();
            for _ in 0..PAGE_POSTINGS.min(self.posting_count - page_index * PAGE_POSTINGS) {
                page.extend_from_slice(&next_posting()?.to_le_bytes());
            }
            page.extend(self.compute_page_checksum(page_index, &page));
            writer.write_all(&page).map_write_error(&self.path)?;
            if self.count_heights() > 1 && (page_index + 1) % WRITEBACK_PAGES == 0 {
                throttle_writeback(&file).map_write_error(&self.path)?;
            }
        }
        writer.flush().map_write_error(&self.path)?;
        if self.count_heights() >= MIN_DURABLE_HEIGHTS {
            file.sync_data().map_write_error(&self.path)?;
        }
        *self.is_obsolete.get_mut() = false;
        Ok(self)
    }

    pub fn write_block(
        directory: &Path,
        height: Height,
        mut postings: Vec<Posting>,
        monitor: &Monitor,
    ) -> Result<Self> {
        postings.sort_unstable();
        let run = Self::new(directory, height..height + 1, postings.len() as u64);
        let mut postings = postings.into_iter();
        run.write_file(monitor, || Ok(postings.next().expect("posting_count is the list's length")))
    }

    /// `inputs` together cover `heights`.
    pub fn merge_runs(
        directory: &Path,
        heights: Range<Height>,
        inputs: &[Arc<Run>],
        monitor: &Monitor,
    ) -> Result<Self> {
        let mut cursors = inputs.iter().map(|run| Cursor::open(run)).collect::<Result<Vec<_>>>()?;
        let mut heap = BinaryHeap::new();
        for (index, cursor) in cursors.iter_mut().enumerate() {
            heap.extend(cursor.read_next()?.map(|posting| Reverse((posting, index))));
        }
        Self::new(directory, heights, inputs.iter().map(|run| run.posting_count).sum()).write_file(monitor, || {
            let mut smallest = heap.peek_mut().expect("posting_count is the sum over the inputs");
            let Reverse((posting, index)) = *smallest;
            match cursors[index].read_next()? {
                Some(next) => *smallest = Reverse((next, index)),
                None => _ = PeekMut::pop(smallest),
            }
            Ok(posting)
        })
    }
}

pub struct Cursor<'a> {
    run: &'a Run,
    file: File,
    page: Vec<Posting>,
    next_page_index: u64,
    index_in_page: usize,
    /// The last posting of each page that a seek has read, which makes a bulk lookup about one read per key.
    last_postings: HashMap<u64, Posting>,
}

impl<'a> Cursor<'a> {
    pub fn open(run: &'a Run) -> Result<Self> {
        let file = allow_missing(File::open(&run.path)).map_read_error(&run.path)?;
        let file = file.ok_or_else(|| StorageError::Damaged { path: run.path.clone(), offset: 0 })?;
        Ok(Self { run, file, page: Vec::new(), next_page_index: 0, index_in_page: 0, last_postings: HashMap::new() })
    }

    fn load_page(&mut self, page_index: u64) -> Result<()> {
        if self.next_page_index != page_index + 1 {
            let (run, offset) = (self.run, page_index * PAGE_BYTES);
            let length = PAGE_POSTINGS.min(run.posting_count - page_index * PAGE_POSTINGS) as usize * POSTING_BYTES;
            let bytes = read_replaceable_bytes(&self.file, &run.path, offset, length + 4)?;
            let (postings, checksum) = bytes.split_at(length);
            if run.compute_page_checksum(page_index, postings) != checksum {
                return Err(StorageError::Damaged { path: run.path.clone(), offset });
            }
            self.page.clear();
            self.page.extend(postings.as_chunks().0.iter().map(|bytes| Posting::from_le_bytes(*bytes)));
        }
        (self.next_page_index, self.index_in_page) = (page_index + 1, 0);
        Ok(())
    }

    /// Positions the cursor before the first posting that is at least `target`, and returns that posting's index.
    pub fn seek_posting(&mut self, target: Posting) -> Result<u64> {
        let is_in_page = self.page.first().is_some_and(|first| *first < target) && self.page.last() >= Some(&target);
        if !is_in_page && self.run.posting_count > 0 {
            let (mut low, mut high) = (0, self.run.count_pages() - 1);
            while low < high {
                let middle = low.midpoint(high);
                if !self.last_postings.contains_key(&middle) {
                    self.load_page(middle)?;
                    self.last_postings.insert(middle, self.page[self.page.len() - 1]);
                }
                (low, high) = if self.last_postings[&middle] < target { (middle + 1, high) } else { (low, middle) };
            }
            self.load_page(low)?;
        }
        self.index_in_page = self.page.partition_point(|posting| *posting < target);
        Ok(self.next_page_index.saturating_sub(1) * PAGE_POSTINGS + self.index_in_page as u64)
    }

    #[inline]
    pub fn read_next(&mut self) -> Result<Option<Posting>> {
        if self.index_in_page == self.page.len() {
            if self.next_page_index == self.run.count_pages() {
                return Ok(None);
            }
            self.load_page(self.next_page_index)?;
        }
        self.index_in_page += 1;
        Ok(Some(self.page[self.index_in_page - 1]))
    }
}
