//! History that has moved to an archive (`spec/archive.md`).
//!
//! Only the view that [`Ledger::attach_archive`] returns reads the archive, so consensus and sync cannot wait for it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use qledger_types::{AccountId, Batch, FinalizedBlock, Height, TransactionId};
use rangemap::RangeSet;

use super::payment_keys::FirstReceipts;
use super::{Ledger, LocatedReceipt, Stores, count_output_bytes};
use crate::block_log::{RecordKind, compute_segment_start};
use crate::error::{Result, StorageError};
use crate::index::IndexExport;
use crate::index::posting::{Position, Posting, build_statement_range};

/// After this time, a lookup starts to read no further block.
pub(super) const BLOCK_READS_TIMEOUT: Duration = Duration::from_secs(2);
/// A statement page ends after blocks of this size, which the archive's cache still holds when their times are read.
const MAX_PAGE_BLOCK_BYTES: usize = 32 << 20;
const MAX_PAGE_BLOCKS: usize = 256;
const MAX_SEARCHED_POSTINGS: usize = 1 << 18;

#[derive(Clone)]
pub struct ArchivedBlock {
    pub finalized: Arc<FinalizedBlock>,
    /// Empty if the node never obtained them.
    pub batches: Vec<Arc<Batch>>,
}

impl ArchivedBlock {
    pub fn count_bytes(&self) -> usize {
        let batch_bytes: usize = self.batches.iter().map(|batch| size_of_val(batch.get_transactions())).sum();
        batch_bytes + count_output_bytes(&self.finalized.outputs)
    }

    fn locate_receipt(&self, Position { height, index }: Position) -> Result<LocatedReceipt> {
        let receipt = self.finalized.outputs.get_receipts().get(index as usize);
        Ok(LocatedReceipt { height, index, receipt: *receipt.ok_or(StorageError::ArchiveUnavailable)? })
    }
}

pub struct PositionQuery {
    pub postings: Range<Posting>,
    /// Postings that ascend with their heights and precede `postings`: a statement's earlier entries. Can be empty.
    pub earlier_postings: Range<Posting>,
    pub heights: Range<Height>,
    pub limit: usize,
}

/// Returns only verified data. The first three methods do no I/O.
pub trait RemoteHistory: Send + Sync {
    /// The number of heights that are released together.
    fn get_volume_heights(&self) -> u64;
    fn list_heights(&self) -> RangeSet<Height>;
    /// The heights that the ledger may delete.
    fn list_released_heights(&self) -> RangeSet<Height>;
    fn read_block(&self, height: Height) -> Result<Option<ArchivedBlock>>;
    /// Returns the first positions, and whether they are all. A search that ends early continues when it is repeated.
    fn find_oldest_positions(&self, query: &PositionQuery) -> Result<(Vec<Position>, bool)>;
    /// Searches the sorted, disjoint `ranges` from the end of `heights` down, until an error or a timeout. Returns the
    /// earliest `limit` postings that it found of each range, and the height from which every later one was searched.
    fn search_newest_postings(
        &self,
        ranges: &[Range<Posting>],
        heights: Range<Height>,
        limit: usize,
    ) -> (Vec<(Posting, Position)>, Height);
}

/// Refuses every read of archived heights.
struct OfflineHistory {
    archive: Arc<dyn RemoteHistory>,
    was_needed: AtomicBool,
}

impl OfflineHistory {
    fn refuse_heights(&self, heights: Range<Height>) -> Result<()> {
        if heights.is_empty() || !self.list_heights().overlaps(&heights) {
            return Ok(());
        }
        self.was_needed.store(true, Ordering::Relaxed);
        Err(StorageError::ArchiveUnavailable)
    }
}

impl RemoteHistory for OfflineHistory {
    fn get_volume_heights(&self) -> u64 {
        self.archive.get_volume_heights()
    }

    fn list_heights(&self) -> RangeSet<Height> {
        self.archive.list_heights()
    }

    fn list_released_heights(&self) -> RangeSet<Height> {
        self.archive.list_released_heights()
    }

    fn read_block(&self, height: Height) -> Result<Option<ArchivedBlock>> {
        self.refuse_heights(height..height + 1).map(|()| None)
    }

    fn find_oldest_positions(&self, query: &PositionQuery) -> Result<(Vec<Position>, bool)> {
        self.refuse_heights(query.heights.clone()).map(|()| (Vec::new(), true))
    }

    fn search_newest_postings(
        &self,
        _: &[Range<Posting>],
        heights: Range<Height>,
        _: usize,
    ) -> (Vec<(Posting, Position)>, Height) {
        _ = self.refuse_heights(heights.clone());
        (Vec::new(), heights.end)
    }
}

fn require_block(archive: &dyn RemoteHistory, height: Height) -> Result<ArchivedBlock> {
    archive.read_block(height)?.ok_or(StorageError::ArchiveUnavailable)
}

impl Stores {
    /// The first height to keep: pruning stops at a stored block that is not released, and at the older checkpoint.
    pub(super) fn compute_archive_floor(&self) -> Height {
        let Some(archive) = self.archive.get() else { return 1 };
        let (released, mut unreleased) =
            (archive.list_released_heights(), self.blocks.get_coverage().list_held_heights());
        released.iter().for_each(|heights| unreleased.remove(heights.clone()));
        let end = released.last().map_or(1, |heights| heights.end).min(self.get_fallback_height() + 1);
        compute_segment_start(unreleased.first().map_or(end, |heights| heights.start.min(end)))
    }
}

impl Ledger {
    /// Lets the ledger prune what `archive` releases. Returns a view whose reads of pruned heights go to the archive.
    pub fn attach_archive(self: &Arc<Self>, archive: Arc<dyn RemoteHistory>) -> Arc<Self> {
        let shared = Arc::clone(&self.shared);
        assert!(shared.stores.archive.set(Arc::clone(&archive)).is_ok(), "the ledger already has an archive");
        shared.retention_floor.fetch_max(shared.stores.compute_archive_floor(), Ordering::Relaxed);
        shared.stores.update_copy_policy(self.get_height());
        shared.trigger_maintenance();
        Arc::new(self.build_view(archive))
    }

    fn build_view(self: &Arc<Self>, archive: Arc<dyn RemoteHistory>) -> Self {
        let (shared, tasks, scrub_stop) = (Arc::clone(&self.shared), self.tasks.clone(), self.scrub_stop.clone());
        Self { shared, tasks, scrub_stop, threads: Default::default(), view: Some((Arc::clone(self), archive)) }
    }

    /// Runs `read` as during an outage of the archive, but without any wait. Also returns whether it needed the archive.
    pub fn read_without_archive<T>(&self, read: impl FnOnce(&Self) -> T) -> (T, bool) {
        let Some((owner, archive)) = &self.view else { return (read(self), false) };
        let offline = Arc::new(OfflineHistory { archive: Arc::clone(archive), was_needed: false.into() });
        (read(&owner.build_view(offline.clone())), offline.was_needed.load(Ordering::Relaxed))
    }

    pub fn request_pruning(&self) {
        self.shared.retention_floor.fetch_max(self.shared.stores.compute_archive_floor(), Ordering::Relaxed);
        self.shared.trigger_maintenance();
    }

    /// The published heights whose block is on this node's disk.
    pub fn list_stored_heights(&self) -> RangeSet<Height> {
        self.shared.list_readable_heights(self.get_height())
    }

    /// Returns `None` unless all of `heights` are indexed.
    pub fn begin_index_export(&self, heights: Range<Height>) -> Option<IndexExport> {
        self.shared.stores.index.begin_export(heights)
    }

    /// This ledger without access to the archive.
    pub fn get_local_ledger(&self) -> &Self {
        self.view.as_ref().map_or(self, |(owner, _)| owner)
    }

    fn get_archive(&self) -> Option<&dyn RemoteHistory> {
        self.view.as_ref().map(|(_, archive)| &**archive)
    }

    /// Read it after a local search: the archive then covers whatever was pruned during that search.
    pub(super) fn get_pruned_heights(&self) -> Range<Height> {
        1..self.shared.get_retained_heights(self.get_height()).start
    }

    /// The stored heights up to `last_height`, without those for which a view searches the archive. Blocks that fill
    /// an old gap of the archive are stored between archived ones.
    pub(super) fn list_unpruned_heights(&self, last_height: Height) -> RangeSet<Height> {
        let mut heights = self.shared.list_readable_heights(last_height);
        if self.view.is_some() {
            heights.remove(0..self.get_pruned_heights().end);
        }
        heights
    }

    /// The heights whose block this ledger or view can read.
    pub fn list_available_heights(&self) -> RangeSet<Height> {
        let stored = self.list_unpruned_heights(self.get_height());
        let mut archived = self.get_archive().map(RemoteHistory::list_heights).unwrap_or_default();
        // Searches use the archive only for pruned heights.
        archived.remove(self.get_pruned_heights().end..Height::MAX);
        &stored | &archived
    }

    /// Returns `local`, or else applies `read` to the archived block of `height`. Fails if only an unreadable copy exists.
    pub(super) fn fall_back_to_archive<T>(
        &self,
        local: Option<T>,
        height: Height,
        read: impl FnOnce(ArchivedBlock) -> Option<T>,
    ) -> Result<Option<T>> {
        self.read_archived_or_confirm_absence(local, height, RecordKind::Block, read)
    }

    pub(super) fn read_archived_or_confirm_absence<T>(
        &self,
        local: Option<T>,
        height: Height,
        kind: RecordKind,
        read: impl FnOnce(ArchivedBlock) -> Option<T>,
    ) -> Result<Option<T>> {
        let found = match self.get_archive() {
            Some(archive) if local.is_none() && height <= self.get_height() => {
                archive.read_block(height)?.and_then(read)
            }
            _ => local,
        };
        found.map_or_else(|| self.confirm_absence(height, kind), |value| Ok(Some(value)))
    }

    /// The pruned receipt in `heights` with this `id`, whose key is that of `postings`.
    pub(super) fn find_archived_receipt(
        &self,
        id: &TransactionId,
        postings: Range<Posting>,
        heights: Range<Height>,
    ) -> Result<Option<LocatedReceipt>> {
        let heights = heights.start..heights.end.min(self.get_pruned_heights().end);
        let Some(archive) = self.get_archive().filter(|_| !heights.is_empty()) else { return Ok(None) };
        if id.get_prefix() == 0 {
            let receipts =
                self.scan_archived_key(postings.start, heights.clone(), Instant::now() + BLOCK_READS_TIMEOUT)?;
            return Ok(receipts.into_iter().find(|item| item.receipt.id == *id && heights.contains(&item.height)));
        }
        let query = PositionQuery { postings, earlier_postings: 0..0, heights, limit: MAX_SEARCHED_POSTINGS };
        let (positions, is_complete) = archive.find_oldest_positions(&query)?;
        for position in positions {
            let located = require_block(archive, position.height)?.locate_receipt(position)?;
            if located.receipt.id == *id {
                return Ok(Some(located));
            }
        }
        if is_complete { Ok(None) } else { Err(StorageError::ArchiveSearchIncomplete) }
    }

    /// The receipts of the account's entries from `first_entry` on in pruned blocks, and whether no more follow there.
    pub(super) fn read_archived_entries(
        &self,
        account: AccountId,
        first_entry: u64,
        limit: usize,
    ) -> Result<(Vec<LocatedReceipt>, bool)> {
        let Some(archive) = self.get_archive() else { return Ok((Vec::new(), true)) };
        let postings = build_statement_range(account, first_entry);
        let earlier_postings = build_statement_range(account, 1).start..postings.start;
        let query = PositionQuery { postings, earlier_postings, heights: self.get_pruned_heights(), limit };
        let (positions, is_complete) = archive.find_oldest_positions(&query)?;
        // An empty page would claim that no entry follows.
        if positions.is_empty() && !is_complete && limit > 0 {
            return Err(StorageError::ArchiveSearchIncomplete);
        }
        let (deadline, mut byte_count, mut receipts) = (Instant::now() + BLOCK_READS_TIMEOUT, 0, Vec::new());
        for group in positions.chunk_by(|left, right| left.height == right.height).take(MAX_PAGE_BLOCKS) {
            let block = require_block(archive, group[0].height)?;
            group.iter().try_for_each(|position| block.locate_receipt(*position).map(|item| receipts.push(item)))?;
            byte_count += block.count_bytes();
            if byte_count >= MAX_PAGE_BLOCK_BYTES || Instant::now() >= deadline {
                break;
            }
        }
        let is_complete = is_complete && receipts.len() == positions.len();
        Ok((receipts, is_complete))
    }

    /// The first `limit` pruned receipts of each of `ranges`, and the part of `heights` that was searched. An archive that
    /// fails only narrows that part.
    pub(super) fn search_archived_keys(
        &self,
        ranges: &[Range<Posting>],
        heights: Range<Height>,
        limit: usize,
    ) -> (FirstReceipts, Range<Height>) {
        let mut first = FirstReceipts { receipts: Vec::new(), posting_counts: vec![0; ranges.len()] };
        let heights = heights.start..heights.end.min(self.get_pruned_heights().end);
        let Some(archive) = self.get_archive().filter(|_| !heights.is_empty()) else { return (first, 0..0) };
        let (postings, first_height) = archive.search_newest_postings(ranges, heights.clone(), limit);
        let find_key = |posting| ranges.partition_point(|range| range.end <= posting);
        let mut candidates: Vec<_> =
            postings.into_iter().map(|(posting, position)| (position, find_key(posting))).collect();
        candidates.sort_unstable();
        candidates.iter().for_each(|(_, key_index)| first.posting_counts[*key_index] += 1);
        let deadline = Instant::now() + BLOCK_READS_TIMEOUT;
        for (position, key_index) in candidates.into_iter().rev().filter(|item| heights.contains(&item.0.height)) {
            let read_receipt = || require_block(archive, position.height)?.locate_receipt(position);
            let Some(Ok(located)) = (Instant::now() < deadline).then(read_receipt) else {
                return (first, first_height.max(position.height + 1)..heights.end);
            };
            first.receipts.push((located, key_index));
        }
        (first, first_height..heights.end)
    }

    /// Like [`Self::scan_key`], in the archived `heights`.
    pub(super) fn scan_archived_key(
        &self,
        key: Posting,
        heights: Range<Height>,
        deadline: Instant,
    ) -> Result<Vec<LocatedReceipt>> {
        let Some(archive) = self.get_archive().filter(|_| !heights.is_empty()) else { return Ok(Vec::new()) };
        self.scan_key(key, &[heights].into(), deadline, |query| {
            let ((positions, is_complete), mut receipts) = (archive.find_oldest_positions(&query)?, Vec::new());
            // The first read ignores the deadline, so that every request makes progress.
            for position in &positions {
                receipts.push(require_block(archive, position.height)?.locate_receipt(*position)?);
                if Instant::now() >= deadline {
                    break;
                }
            }
            let is_complete = is_complete && receipts.len() == positions.len();
            Ok((receipts, is_complete))
        })
    }
}
