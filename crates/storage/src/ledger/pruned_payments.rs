//! The payment ids of the last day's pruned blocks, so that admission does not depend on retention.

use std::ops::{ControlFlow, Range, RangeInclusive};
use std::time::{Duration, Instant};

use qledger_types::{FinalizedBlock, Header, Height, PaymentId, Receipt, Value};

use super::payment_keys::{FIRST_POSTING_COUNT, KeySet};
use super::{Ledger, Shared};
use crate::block_log::{SEGMENT_HEIGHTS, compute_segment_start};
use crate::error::{Result, StorageError};
use crate::index::posting::{
    Posting, build_link_postings, build_links_range, build_pruned_postings, build_times_range, compute_payment_keys,
    decode_time_key, has_hash_suffix,
};
use crate::index::{LARGE_MERGE_SPANS, MERGE_FACTOR, Query};

/// A run is deleted only as a whole, so a larger one would keep much more than a day.
const MAX_RUN_HEIGHTS: u64 = LARGE_MERGE_SPANS[1];

/// A pruned receipt that may be a payment's result. One of version 1 sorts first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct PrunedResult {
    pub is_unique: bool,
    pub height: Height,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PrunedLookup {
    /// Every block from this height to the end of the search was searched.
    pub known_from: Height,
    /// For each payment, the lowest.
    pub results: Vec<Option<PrunedResult>>,
}

impl Shared {
    fn index_pruned_block(&self, header: &Header, receipts: &[Receipt]) -> Result<()> {
        self.stores.pruned_payments.index_postings(header.height, build_pruned_postings(header, receipts))
    }

    /// Indexes the oldest segment below `floor` that needs it. Returns the height below which blocks may be deleted.
    pub(super) fn index_before_pruning(&self, mut floor: Height) -> Result<Height> {
        let (index, blocks) = (&self.stores.pruned_payments, &self.stores.blocks);
        let (mut unindexed, mut has_indexed) = (index.subtract_indexed(self.list_readable_heights(floor - 1)), false);
        if floor <= self.find_payment_floor(floor)? {
            unindexed.clear();
        }
        while let Some(start) = unindexed.first().map(|heights| compute_segment_start(heights.start)) {
            if has_indexed {
                // New blocks must not wait for the index.
                self.trigger_maintenance();
                floor = start;
                break;
            }
            let heights = start..floor.min(start + SEGMENT_HEIGHTS);
            if heights.end > self.find_payment_floor(heights.end)? {
                for height in heights.clone().filter(|height| unindexed.contains(height)) {
                    if let Some(summary) = blocks.read_summary(height)?
                        && let Some(receipts) = blocks.read_receipts(height, 0..u32::MAX)?
                    {
                        self.index_pruned_block(&summary.block.header, &receipts)?;
                    }
                }
                has_indexed = true;
            }
            unindexed.remove(heights);
        }
        // Only a merged run is durable.
        index.merge_runs(MERGE_FACTOR).map(|()| floor)
    }

    /// Merges the runs of the pruned payments into ones of `span` heights, or deletes the oldest once it is a day old.
    pub(super) fn maintain_pruned_payments(&self, span: u64) -> Result<()> {
        let index = &self.stores.pruned_payments;
        index.load_filters(span..=span)?;
        if span <= MAX_RUN_HEIGHTS {
            index.merge_runs(span)?;
        }
        if span == MAX_RUN_HEIGHTS {
            index.combine_filters(span)?;
            // The block that shows the age must stay, for the next start.
            index.prune_runs(self.find_payment_floor(index.get_second_run_start().unwrap_or(1))?)?;
        }
        Ok(())
    }

    /// Visits the first `limit` postings of `ranges` in the indexed part of `heights`. Returns the height from which all of
    /// `heights` were searched, or `None` if a run was dropped meanwhile.
    fn search_pruned_index(
        &self,
        ranges: &[Range<Posting>],
        heights: Range<Height>,
        limit: usize,
        mut visit: impl FnMut(usize, Posting, Height),
    ) -> Result<Option<Height>> {
        let (index, blocks) = (&self.stores.pruned_payments, &self.stores.blocks);
        let indexed = &index.list_heights() & &[heights.clone()].into();
        let queries: Vec<_> =
            ranges.iter().map(|range| Query { postings: range.clone(), heights: heights.clone() }).collect();
        let search = index.visit_first_postings(blocks, &indexed, &queries, 0, limit, |index, posting, position| {
            visit(index, posting, position.height);
            ControlFlow::Continue(())
        });
        let known_from = indexed.get(&(heights.end - 1)).map_or(heights.end, |range| range.start);
        match search {
            Err(StorageError::IndexLagging { .. }) => Ok(None),
            search => Ok(search?.map(|()| known_from)),
        }
    }

    /// Empty if `height` is not indexed.
    fn read_pruned_postings(&self, height: Height, range: Range<Posting>) -> Result<Vec<Posting>> {
        let mut postings = Vec::new();
        let visit = |_, posting, _| postings.push(posting);
        let is_complete = self.stores.pruned_payments.list_heights().contains(&height)
            && self.search_pruned_index(&[range], height..height + 1, usize::MAX, visit)?.is_some();
        Ok(if is_complete { postings } else { Vec::new() })
    }

    pub(super) fn read_pruned_time(&self, height: Height) -> Result<Option<u64>> {
        Ok(self.read_pruned_postings(height, build_times_range())?.pop().map(decode_time_key))
    }
}

impl Ledger {
    /// Searches the pruned blocks below `end`. Pass the `known_from` of an earlier [`Self::find_local_payments`], so
    /// that a block that is pruned meanwhile is in one of the two searches.
    pub fn find_pruned_payments(&self, payments: &[PaymentId], end: Height) -> Result<PrunedLookup> {
        if end <= 1 || self.shared.stores.pruned_payments.list_heights().is_empty() {
            return Ok(PrunedLookup { known_from: end, results: vec![None; payments.len()] });
        }
        let ids = compute_payment_keys(payments);
        let keys = KeySet::new(&ids);
        self.repeat_until_stable(|| {
            let mut postings = vec![Vec::new(); keys.ranges.len()];
            let visit = |key_index: usize, posting, height| postings[key_index].push((posting, height));
            let Some(known_from) = self.shared.search_pruned_index(&keys.ranges, 1..end, FIRST_POSTING_COUNT, visit)?
            else {
                return Ok(None);
            };
            let find_result = |id_index: usize| {
                let postings = &postings[keys.key_indexes[id_index]];
                let matching = postings.iter().find(|(posting, _)| has_hash_suffix(*posting, &ids[id_index]));
                // A posting that was not read counts as a match.
                let (_, height) = matching.or(postings.get(FIRST_POSTING_COUNT - 1))?;
                Some(PrunedResult { is_unique: id_index.is_multiple_of(2), height: *height })
            };
            let results = (0..payments.len()).map(|index| (2 * index..2 * index + 2).filter_map(find_result).min());
            Ok(Some(PrunedLookup { known_from, results: results.collect() }))
        })
    }

    /// The newest heights below the required blocks whose payment ids admission lacks, once it lacks none above.
    pub fn find_payment_gap(&self) -> Result<Option<RangeInclusive<Height>>> {
        let retained = self.shared.get_retained_heights(self.get_height());
        let (required_start, mut stored) =
            (self.find_required_start()?.max(retained.start), self.list_stored_heights());
        if retained.start < required_start {
            // Admission continues only in the pruned index below a gap, and no pruning will index these blocks.
            stored.remove(retained.start..required_start);
        }
        let known = &stored | &self.shared.stores.pruned_payments.list_heights();
        let gap = known.gaps(&(1..retained.end)).last().unwrap_or(1..1);
        if self.is_horizon_covered(gap.end)? {
            *self.shared.payment_gap_time.lock() = None;
            return Ok(None);
        }
        self.shared.payment_gap_time.lock().get_or_insert_with(Instant::now);
        // Whole groups, because only a merged run is durable.
        let first_height = gap.end.saturating_sub(1 + 8 * MERGE_FACTOR) / MERGE_FACTOR * MERGE_FACTOR + 1;
        Ok((gap.end <= required_start).then(|| gap.start.max(first_height)..=gap.end - 1))
    }

    /// How long admission has lacked payment ids of the last day, of any height, as of [`Self::find_payment_gap`].
    pub fn get_payment_gap_duration(&self) -> Option<Duration> {
        self.shared.payment_gap_time.lock().map(|time| time.elapsed())
    }

    /// Whether this ledger's chain has finalized `value` at `height`. `None` if neither a stored block nor the link of a
    /// pruned one decides it. May read the disk.
    pub fn compare_finalized_value(&self, height: Height, value: &Value) -> Result<Option<bool>> {
        if let Some(expected) = self.read_finalized_value(height, false)? {
            return Ok(Some(expected == *value));
        }
        let link = self.shared.read_pruned_postings(height + 1, build_links_range())?;
        Ok((!link.is_empty()).then(|| link == build_link_postings(height + 1, value)))
    }

    /// Whether the header and the outputs are those to which the block's child commits. A certificate does not show
    /// that, because former keys and an abandoned branch have valid ones too. May read the disk.
    pub fn is_block_linked(&self, finalized: &FinalizedBlock) -> Result<bool> {
        let (header, result) = (&finalized.block.header, finalized.certificate.value.result);
        let value = Value { block_hash: header.compute_hash(), result };
        Ok(self.compare_finalized_value(header.height, &value)? == Some(true)
            && finalized.outputs.matches_result(&result))
    }

    /// Indexes the last block of [`Self::find_payment_gap`] without storing it, after checking it against its child.
    pub fn insert_pruned_block(&self, finalized: &FinalizedBlock) -> Result<()> {
        let FinalizedBlock { block, outputs, .. } = finalized;
        let (height, stores) = (block.header.height, &self.shared.stores);
        if !self.is_block_linked(finalized)? {
            return Err(StorageError::InvalidInput(format!(
                "cannot index block {height}: no known child commits to it"
            )));
        }
        let _guard = self.shared.insertion_lock.lock();
        if !stores.pruned_payments.list_heights().contains(&height) {
            let result = self.shared.index_pruned_block(&block.header, outputs.get_receipts());
            stores.monitor.escalate_write_error(result)?;
            self.shared.trigger_maintenance();
        }
        Ok(())
    }
}
