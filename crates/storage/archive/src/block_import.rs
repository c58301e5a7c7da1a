//! Copies blocks and batches that the node lacks from the store's packs to its ledger (AR14). The segments of an
//! unfinished volume are in no catalog of the store, and the peers may have pruned them.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use qledger_storage::{ArchivedBlock, Ledger, RemoteHistory, SEGMENT_HEIGHTS, compute_segment_start};
use qledger_types::{Hash, Height, Value};
use rangemap::RangeSet;

use crate::history::ArchivedHistory;
use crate::listing::ArchiveListing;
use crate::volume_check::{Certification, SignatureCheck, is_block_of_value};

const RETRY_INTERVAL: Duration = Duration::from_mins(10);
const ERROR_RETRY_INTERVAL: Duration = Duration::from_secs(15);

pub struct BlockImport {
    listing: ArchiveListing,
    /// The heights whose block, and whose batches, are not looked up again before `retry_time`.
    tried_blocks: RangeSet<Height>,
    tried_batches: RangeSet<Height>,
    /// The same, for the search of a block inside a gap.
    tried_gaps: RangeSet<Height>,
    retry_time: Instant,
    /// The imported heights that were older than `local_seconds`.
    old_heights: RangeSet<Height>,
    /// The imported heights whose parent sequences were not searched for yet.
    unsearched_heights: RangeSet<Height>,
}

impl BlockImport {
    pub fn new(archive: &ArchivedHistory, chain_id: Hash) -> Self {
        Self {
            listing: ArchiveListing::new(Arc::clone(&archive.store), chain_id),
            tried_blocks: RangeSet::new(),
            tried_batches: RangeSet::new(),
            tried_gaps: RangeSet::new(),
            retry_time: Instant::now(),
            old_heights: RangeSet::new(),
            unsearched_heights: RangeSet::new(),
        }
    }

    /// Imports one block or its batches. Returns their length, or `None` if there is nothing to do now.
    /// From `first_certifiable_height` on, certificates can replace a hash link. `Height::MAX` defers the search inside gaps.
    pub fn run_step(
        &mut self,
        archive: &ArchivedHistory,
        ledger: &Ledger,
        check: &SignatureCheck,
        needs_whole_history: bool,
        first_certifiable_height: Height,
    ) -> Result<Option<usize>> {
        if Instant::now() >= self.retry_time {
            self.retry_time = Instant::now() + RETRY_INTERVAL;
            (self.tried_blocks, self.tried_batches, self.tried_gaps) = Default::default();
        }
        // Without catalogs, the store's whole history would be on the disk at once.
        self.old_heights = &self.old_heights & &ledger.list_stored_heights();
        let old_count: u64 = self.old_heights.iter().map(|heights| heights.end - heights.start).sum();
        if needs_whole_history || old_count < archive.get_volume_heights() {
            for gap in ledger.list_insertable_gaps().into_iter().rev() {
                if let Some(byte_count) = self.import_block(archive, ledger, check, *gap.end())? {
                    return Ok(Some(byte_count));
                }
                if let Some(byte_count) =
                    self.import_unlinked_block(archive, ledger, check, gap, first_certifiable_height)?
                {
                    return Ok(Some(byte_count));
                }
            }
        }
        if let Some(height) = self.unsearched_heights.first().map(|heights| heights.start) {
            self.unsearched_heights.remove(height..height + 1);
            ledger.search_archived_parents(height)?;
            return Ok(Some(0));
        }
        self.import_batches(ledger, check)
    }

    fn import_unlinked_block(
        &mut self,
        archive: &ArchivedHistory,
        ledger: &Ledger,
        check: &SignatureCheck,
        heights: RangeInclusive<Height>,
        first_certifiable_height: Height,
    ) -> Result<Option<usize>> {
        if first_certifiable_height == Height::MAX || self.tried_gaps.contains(heights.end()) {
            return Ok(None);
        }
        self.tried_gaps.insert(*heights.end()..heights.end() + 1);
        let found = self.find_linked_value(ledger, check, heights, first_certifiable_height);
        let Some((height, value)) = found.inspect_err(|_| self.retry_time = Instant::now() + ERROR_RETRY_INTERVAL)?
        else {
            return Ok(None);
        };
        ledger.record_finalized_value(height, value);
        self.import_block(archive, ledger, check, height)
    }

    /// The store's last block inside the gap `heights`, if it is in the ledger's chain.
    fn find_linked_value(
        &mut self,
        ledger: &Ledger,
        check: &SignatureCheck,
        heights: RangeInclusive<Height>,
        first_certifiable_height: Height,
    ) -> Result<Option<(Height, Value)>> {
        let height = self.listing.find_last_height_up_to(*heights.end())?.unwrap_or(0);
        // The ledger knows the hash of a gap's last block, which no certificate overrides.
        if !(*heights.start()..*heights.end()).contains(&height) {
            return Ok(None);
        }
        let has_other_branch = height < first_certifiable_height || self.listing.has_conflict(height)?;
        let block = self.listing.find_copy(height, |block| {
            Ok(is_block_of_value(&block.finalized, height, block.finalized.certificate.value)
                && check(ledger, block)?.is_linked(has_other_branch))
        })?;
        Ok(block.map(|block| (height, block.finalized.certificate.value)))
    }

    fn import_block(
        &mut self,
        archive: &ArchivedHistory,
        ledger: &Ledger,
        check: &SignatureCheck,
        height: Height,
    ) -> Result<Option<usize>> {
        if self.tried_blocks.contains(&height) {
            return Ok(None);
        }
        // A damaged child must not delay the other gaps.
        self.tried_blocks.insert(height..height + 1);
        let found = self.find_block(ledger, check, height);
        let Some(mut block) = found.inspect_err(|_| self.retry_time = Instant::now() + ERROR_RETRY_INTERVAL)? else {
            return Ok(None);
        };
        // The certificate does not cover it.
        Arc::make_mut(&mut block.finalized).proposal = None;
        ledger.insert_block(&block.finalized)?;
        self.tried_blocks.remove(height..height + 1);
        self.tried_batches.remove(height..height + 1);
        self.unsearched_heights.insert(height..height + 1);
        let age_ms = ledger.get_head().tip.time_ms.saturating_sub(block.finalized.block.header.time_ms);
        if age_ms / 1000 >= archive.config.local_seconds {
            self.old_heights.insert(height..height + 1);
        }
        Ok(Some(block.count_bytes()))
    }

    /// The ledger stores only the batches that the hash chains of the block's cut reach.
    fn import_batches(&mut self, ledger: &Ledger, check: &SignatureCheck) -> Result<Option<usize>> {
        let mut heights = ledger.list_heights_awaiting_batches();
        // No node has uploaded the current segment.
        heights.remove(compute_segment_start(ledger.get_height() + 1)..Height::MAX);
        self.tried_batches.iter().for_each(|tried| heights.remove(tried.clone()));
        let Some(height) = heights.first().map(|heights| heights.start) else { return Ok(None) };
        let Some(block) = self.find_block(ledger, check, height)? else {
            let end = if self.listing.has_listed_pack() { height } else { height.next_multiple_of(SEGMENT_HEIGHTS) };
            self.tried_batches.insert(height..end + 1);
            return Ok(Some(0));
        };
        self.tried_batches.insert(height..height + 1);
        ledger.insert_batches(height, &block.batches)?;
        Ok(Some(block.count_bytes()))
    }

    /// A copy of the block that the node's chain has at `height`, with valid signatures.
    fn find_block(&mut self, ledger: &Ledger, check: &SignatureCheck, height: Height) -> Result<Option<ArchivedBlock>> {
        let Some(value) = ledger.read_finalized_value(height, true)? else { return Ok(None) };
        self.listing.find_copy(height, |block| {
            Ok(is_block_of_value(&block.finalized, height, value) && check(ledger, block)? != Certification::Invalid)
        })
    }
}
