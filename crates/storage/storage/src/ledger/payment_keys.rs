//! Reads the receipts under payment keys. A key is a truncated hash, and bodies of version 1 can repeat a reference,
//! so one key can have any number of postings, of several payments.

use std::collections::HashSet;
use std::ops::{ControlFlow, Range};
use std::time::{Duration, Instant};

use qledger_types::{Height, Receipt};
use rangemap::RangeSet;

use super::lookup::MAX_UNINDEXED_HEIGHTS;
use super::payments::rank_result;
use super::{Ledger, LocatedReceipt, PositionQuery};
use crate::error::{Result, StorageError};
use crate::index::Query;
use crate::index::posting::{INDEX_BITS, KEY_SHIFT, Position, Posting, get_filter_key, truncate_bits};

/// The postings of a key that a search reads at first: one more than those of a hold and its release.
pub(super) const FIRST_POSTING_COUNT: usize = 3;
pub(super) const SCAN_CACHE_BYTES: u64 = 16 << 20;
const SCAN_OVERHEAD_BYTES: usize = 512;
const SCAN_PAGE_POSTINGS: usize = 1024;
/// After this time, a request reads no further page of a key's local postings.
pub(super) const LOCAL_SCAN_TIMEOUT: Duration = Duration::from_millis(200);

/// The distinct keys of some lookups, so that the work does not grow with the repetitions in a request.
pub(super) struct KeySet {
    /// Sorted and disjoint.
    pub ranges: Vec<Range<Posting>>,
    /// For each lookup, the index of its key in `ranges`.
    pub key_indexes: Vec<usize>,
}

impl KeySet {
    pub fn new(ranges: impl Iterator<Item = Range<Posting>>) -> Self {
        let mut sorted: Vec<_> = ranges.zip(0..).collect();
        sorted.sort_unstable_by_key(|(range, _)| range.start);
        let (mut ranges, mut key_indexes) = (Vec::new(), vec![0; sorted.len()]);
        for (range, id_index) in sorted {
            if ranges.last() != Some(&range) {
                ranges.push(range);
            }
            key_indexes[id_index] = ranges.len() - 1;
        }
        Self { ranges, key_indexes }
    }
}

/// The receipts of the earliest [`FIRST_POSTING_COUNT`] postings of each key.
pub(super) struct FirstReceipts {
    /// Each with the index of its key.
    pub receipts: Vec<(LocatedReceipt, usize)>,
    /// By key. At [`FIRST_POSTING_COUNT`], the key may have more.
    pub posting_counts: Vec<usize>,
}

/// What has been read of one key's postings. History never changes, so it stays valid.
#[derive(Clone, Default)]
pub(super) struct KeyScan {
    /// Each is `height << INDEX_BITS | index`.
    positions: RangeSet<u64>,
    /// In execution order. For each payment, the earliest release and the earliest result of each rank.
    receipts: Vec<LocatedReceipt>,
}

impl KeyScan {
    fn insert_receipts(&mut self, receipts: Vec<LocatedReceipt>) {
        self.receipts.extend(receipts);
        self.receipts.sort_by_key(|located| (located.height, located.index));
        let mut classes = HashSet::new();
        self.receipts.retain(|LocatedReceipt { receipt, .. }| {
            let Receipt { from, reference, .. } = *receipt;
            classes.insert((from.get(), reference, receipt.get_decided_payment().map(|_| rank_result(receipt))))
        });
    }

    fn count_bytes(&self) -> usize {
        SCAN_OVERHEAD_BYTES + size_of_val(&*self.receipts) + self.positions.len() * size_of::<Range<u64>>()
    }
}

impl Ledger {
    /// Reads the receipts at `candidates`, and pairs each with its value. Returns `None` as [`Self::read_positions`].
    pub(super) fn read_candidates(
        &self,
        mut candidates: Vec<(Position, usize)>,
    ) -> Result<Option<Vec<(LocatedReceipt, usize)>>> {
        candidates.sort_unstable();
        candidates.dedup();
        let (positions, values): (Vec<_>, Vec<_>) = candidates.into_iter().unzip();
        Ok(self.read_positions(&positions)?.map(|receipts| receipts.into_iter().zip(values).collect()))
    }

    /// Reads the first `limit` postings of each of `ranges`. Returns `None` if damage or pruning interrupted it.
    pub(super) fn read_first_receipts(
        &self,
        ranges: &[Range<Posting>],
        heights: &RangeSet<Height>,
        limit: usize,
    ) -> Result<Option<FirstReceipts>> {
        let queries: Vec<_> =
            ranges.iter().map(|range| Query { postings: range.clone(), heights: 1..Height::MAX }).collect();
        let (stores, mut candidates, mut posting_counts) = (&self.shared.stores, Vec::new(), vec![0; ranges.len()]);
        let visit = |key_index: usize, _, position| {
            candidates.push((position, key_index));
            posting_counts[key_index] += 1;
            ControlFlow::Continue(())
        };
        let search =
            stores.index.visit_first_postings(&stores.blocks, heights, &queries, MAX_UNINDEXED_HEIGHTS, limit, visit);
        let Some(()) = search? else { return Ok(None) };
        Ok(self.read_candidates(candidates)?.map(|receipts| FirstReceipts { receipts, posting_counts }))
    }

    /// The stored receipts in `heights` under the one key of `postings`. Of a payment key, those that [`Self::scan_key`] keeps.
    /// Also returns the unsearchable heights that it skipped.
    pub(super) fn read_stored_key(
        &self,
        postings: Range<Posting>,
        heights: Range<Height>,
    ) -> Result<(Vec<LocatedReceipt>, RangeSet<Height>)> {
        let limit = if get_filter_key(postings.start).is_some() { FIRST_POSTING_COUNT } else { usize::MAX };
        let (first, skipped) = self.search_stored_keys(std::slice::from_ref(&postings), &heights, limit)?;
        if first.posting_counts[0] < limit {
            return Ok((first.receipts.into_iter().map(|(located, _)| located).collect(), skipped));
        }
        let mut stored = self.list_readable_range(&heights);
        let skipped = self.take_unsearchable_heights(&mut stored);
        let mut receipts = self.scan_stored_key(postings.start, &stored, Instant::now() + LOCAL_SCAN_TIMEOUT)?;
        receipts.retain(|located| stored.contains(&located.height));
        Ok((receipts, skipped))
    }

    /// Like [`Self::read_first_receipts`], in the stored part of `heights`. Also returns the heights that it skipped.
    fn search_stored_keys(
        &self,
        ranges: &[Range<Posting>],
        heights: &Range<Height>,
        limit: usize,
    ) -> Result<(FirstReceipts, RangeSet<Height>)> {
        self.repeat_until_stable(|| {
            let mut stored = self.list_readable_range(heights);
            let skipped = self.take_unsearchable_heights(&mut stored);
            Ok(self.read_first_receipts(ranges, &stored, limit)?.map(|first| (first, skipped)))
        })
    }

    /// The first `limit` receipts in `heights` of each of `ranges`. A view also searches the archive. The flag is false
    /// if that search ended early, or if a stored height is unsearchable.
    pub(super) fn read_keys(
        &self,
        ranges: &[Range<Posting>],
        heights: Range<Height>,
        limit: usize,
    ) -> Result<(FirstReceipts, bool)> {
        let (mut first, skipped) = self.search_stored_keys(ranges, &heights, limit)?;
        let (archived, searched) = self.search_archived_keys(ranges, heights.clone(), limit);
        first.receipts.extend(archived.receipts);
        first.posting_counts.iter_mut().zip(archived.posting_counts).for_each(|(sum, count)| *sum += count);
        let mut unsearched = self.list_available_heights();
        let excluded = [0..heights.start, searched, heights.end.min(self.get_pruned_heights().end)..Height::MAX];
        excluded.into_iter().filter(|heights| !heights.is_empty()).for_each(|heights| unsearched.remove(heights));
        Ok((first, skipped.is_empty() && (self.view.is_none() || unsearched.is_empty())))
    }

    /// The part of `heights` that is published and stored.
    pub(super) fn list_readable_range(&self, heights: &Range<Height>) -> RangeSet<Height> {
        let mut stored = self.shared.list_readable_heights(self.get_height().min(heights.end - 1));
        stored.remove(0..heights.start);
        stored
    }

    /// Like [`Self::scan_key`], in the stored `heights`.
    pub(super) fn scan_stored_key(
        &self,
        key: Posting,
        heights: &RangeSet<Height>,
        deadline: Instant,
    ) -> Result<Vec<LocatedReceipt>> {
        self.scan_key(key, heights, deadline, |query| {
            let page = self.read_first_receipts(&[query.postings], &[query.heights].into(), query.limit)?;
            let receipts = page.ok_or(StorageError::PaymentSearchIncomplete)?.receipts;
            Ok((receipts.iter().map(|(located, _)| *located).collect(), receipts.len() < query.limit))
        })
    }

    /// Reads every posting of `key` in `heights` that no earlier call has read, and returns the receipts that can be a
    /// payment's result or release, also from other heights. Fails at `deadline`, and the next call continues there.
    ///
    /// `read_page` returns the receipts of a query's first postings, and whether they are all.
    pub(super) fn scan_key(
        &self,
        key: Posting,
        heights: &RangeSet<Height>,
        deadline: Instant,
        read_page: impl Fn(PositionQuery) -> Result<(Vec<LocatedReceipt>, bool)>,
    ) -> Result<Vec<LocatedReceipt>> {
        let mut scan = self.shared.key_scans.lock().get(&key).unwrap_or_default();
        for positions in heights.iter().map(|heights| heights.start << INDEX_BITS..heights.end << INDEX_BITS) {
            while let Some(gap) = scan.positions.gaps(&positions).next() {
                if Instant::now() >= deadline {
                    return Err(StorageError::PaymentSearchIncomplete);
                }
                // A posting has only the low bits of its position, so a query must end where they wrap.
                let end = gap.end.min((gap.start + 1).next_multiple_of(1 << KEY_SHIFT));
                let first_posting = key | Posting::from(truncate_bits(gap.start, KEY_SHIFT));
                let (receipts, is_complete) = read_page(PositionQuery {
                    postings: first_posting..first_posting + Posting::from(end - gap.start),
                    earlier_postings: 0..0,
                    heights: gap.start >> INDEX_BITS..end.div_ceil(1 << INDEX_BITS),
                    limit: SCAN_PAGE_POSTINGS,
                })?;
                let read_end = match receipts.last() {
                    _ if is_complete => end,
                    Some(last) => (last.height << INDEX_BITS | u64::from(last.index)) + 1,
                    None => return Err(StorageError::ArchiveSearchIncomplete),
                };
                scan.positions.insert(gap.start..read_end);
                scan.insert_receipts(receipts);
                self.shared.key_scans.lock().insert(key, scan.clone(), scan.count_bytes() as u64);
            }
        }
        Ok(scan.receipts)
    }
}
