//! The payment ids of the last day's pruned blocks, so that admission does not depend on retention.

use std::ops::{ControlFlow, Range, RangeInclusive};
use std::sync::atomic::Ordering;

use qledger_types::{FinalizedBlock, Height, PaymentId, Receipt};

use super::payment_keys::{FIRST_POSTING_COUNT, KeySet};
use super::{Ledger, Shared};
use crate::block_log::{SEGMENT_HEIGHTS, compute_segment_start};
use crate::error::{Result, StorageError};
use crate::index::posting::{
    Posting, build_pruned_postings, build_times_range, compute_payment_keys, decode_time_key, has_hash_suffix,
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
    fn index_pruned_block(&self, height: Height, time_ms: u64, receipts: &[Receipt]) -> Result<()> {
        self.stores.pruned_payments.index_postings(height, build_pruned_postings(height, time_ms, receipts))
    }

    /// Indexes the oldest segment below `floor` that needs it. Returns the height below which blocks may be deleted.
    pub(super) fn index_before_pruning(&self, mut floor: Height) -> Result<Height> {
        let (index, blocks) = (&self.stores.pruned_payments, &self.stores.blocks);
        let (mut unindexed, mut has_indexed) = (index.subtract_indexed(self.list_readable_heights(floor - 1)), false);
        if self.is_horizon_covered(floor)? {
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
            if !self.is_horizon_covered(heights.end)? {
                for height in heights.clone().filter(|height| unindexed.contains(height)) {
                    if let Some(summary) = blocks.read_summary(height)?
                        && let Some(receipts) = blocks.read_receipts(height, 0..u32::MAX)?
                    {
                        self.index_pruned_block(height, summary.block.header.time_ms, &receipts)?;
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
            if let Some(height) = index.get_second_run_start() {
                self.is_horizon_covered(height)?;
            }
            index.prune_runs(self.horizon_height.load(Ordering::Relaxed))?;
        }
        Ok(())
    }

    /// Visits the first postings of `ranges` in the indexed part of `heights`. Returns the height from which all of
    /// `heights` were searched, or `None` if a run was dropped meanwhile.
    fn search_pruned_index(
        &self,
        ranges: &[Range<Posting>],
        heights: Range<Height>,
        mut visit: impl FnMut(usize, Posting, Height),
    ) -> Result<Option<Height>> {
        let (index, blocks) = (&self.stores.pruned_payments, &self.stores.blocks);
        let indexed = &index.list_heights() & &[heights.clone()].into();
        let queries: Vec<_> =
            ranges.iter().map(|range| Query { postings: range.clone(), heights: heights.clone() }).collect();
        let search = index.visit_first_postings(
            blocks,
            &indexed,
            &queries,
            0,
            FIRST_POSTING_COUNT,
            |index, posting, position| {
                visit(index, posting, position.height);
                ControlFlow::Continue(())
            },
        );
        let known_from = indexed.get(&(heights.end - 1)).map_or(heights.end, |range| range.start);
        match search {
            Err(StorageError::IndexLagging { .. }) => Ok(None),
            search => Ok(search?.map(|()| known_from)),
        }
    }

    pub(super) fn read_pruned_time(&self, height: Height) -> Result<Option<u64>> {
        let mut time_ms = None;
        if self.stores.pruned_payments.list_heights().contains(&height) {
            let visit = |_, posting, _| time_ms = Some(decode_time_key(posting));
            self.search_pruned_index(&[build_times_range()], height..height + 1, visit)?;
        }
        Ok(time_ms)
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
            let Some(known_from) = self.shared.search_pruned_index(&keys.ranges, 1..end, visit)? else {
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

    /// The newest heights below retention whose payment ids admission lacks, once it lacks none above.
    pub fn find_payment_gap(&self) -> Result<Option<RangeInclusive<Height>>> {
        let retained = self.shared.get_retained_heights(self.get_height());
        let known = &self.list_stored_heights() | &self.shared.stores.pruned_payments.list_heights();
        match known.gaps(&(1..retained.end)).last() {
            Some(gap) if gap.end <= retained.start && !self.is_horizon_covered(gap.end)? => {
                // Whole groups, because only a merged run is durable.
                let first_height = gap.end.saturating_sub(1 + 8 * MERGE_FACTOR) / MERGE_FACTOR * MERGE_FACTOR + 1;
                Ok(Some(gap.start.max(first_height)..=gap.end - 1))
            }
            _ => Ok(None),
        }
    }

    /// Indexes a block of [`Self::find_payment_gap`] without storing it. The caller verifies that it is finalized.
    pub fn insert_pruned_block(&self, finalized: &FinalizedBlock) -> Result<()> {
        let FinalizedBlock { block, certificate, outputs, .. } = finalized;
        let (height, stores) = (block.header.height, &self.shared.stores);
        if !outputs.matches_result(&certificate.value.result) {
            return Err(StorageError::InvalidInput(format!("the outputs of block {height} do not match its result")));
        }
        if !stores.pruned_payments.list_heights().contains(&height) {
            let result = self.shared.index_pruned_block(height, block.header.time_ms, outputs.get_receipts());
            stores.monitor.escalate_write_error(result)?;
            self.shared.trigger_maintenance();
        }
        Ok(())
    }
}
