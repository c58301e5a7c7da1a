//! Data that the disk failed to read. It stays on the disk, and is unavailable until a later read succeeds or backfill
//! stores a verified copy.

use std::ops::Range;
use std::time::Duration;

use crossbeam_channel::{Receiver, RecvTimeoutError};
use qledger_types::{ChainTip, Height, Outputs};
use rangemap::RangeSet;

use super::{Ledger, Shared};
use crate::block_log::{RecordKind, compute_segment_start};
use crate::error::{Result, StorageError};
use crate::manifest::Manifest;
use crate::monitor::ReadOutcome;

const MIN_REREAD_INTERVAL: Duration = Duration::from_millis(500);
/// A bad sector can occupy the disk for seconds with each read.
const MAX_REREAD_INTERVAL: Duration = Duration::from_secs(8);

impl Shared {
    /// Runs until `stop_requests` yields a message.
    pub(super) fn run_rereads(&self, initial_tip: &ChainTip, stop_requests: Receiver<()>) -> Result<()> {
        let mut interval = MIN_REREAD_INTERVAL;
        while stop_requests.recv_timeout(interval) == Err(RecvTimeoutError::Timeout) {
            let mut is_readable = true;
            for result in [
                self.stores.memberships.reread_records(),
                self.batches.reread_batches(initial_tip),
                self.reread_heights(),
                self.reread_index(),
            ] {
                is_readable &= tolerate_failed_read(result)?;
            }
            interval = if is_readable { MIN_REREAD_INTERVAL } else { MAX_REREAD_INTERVAL.min(2 * interval) };
        }
        Ok(())
    }

    fn reread_index(&self) -> Result<bool> {
        let (is_readable, has_dropped_run) = self.stores.index.reread_runs();
        if has_dropped_run {
            self.trigger_maintenance();
        }
        Ok(is_readable)
    }

    /// Returns whether no height is listed as unreadable any more.
    fn reread_heights(&self) -> Result<bool> {
        let (blocks, mut is_readable, mut last_scan) = (&self.stores.blocks, true, None);
        let coverage = blocks.get_coverage();
        let heights = (&coverage.unreadable | &coverage.unreadable_batches).into_iter().flatten();
        for height in heights.take_while(|_| !self.stores.monitor.is_stopping()) {
            let start = compute_segment_start(height);
            let is_scan_complete = match last_scan {
                Some((scanned_start, is_complete)) if scanned_start == start => is_complete,
                _ => last_scan.insert((start, tolerate_failed_read(blocks.complete_scan(height))?)).1,
            };
            is_readable &= tolerate_failed_read(self.reread_block(height, is_scan_complete))?;
            is_readable &= tolerate_failed_read(self.reread_manifest(height, is_scan_complete))?;
        }
        Ok(is_readable)
    }

    fn reread_block(&self, height: Height, is_scan_complete: bool) -> Result<bool> {
        let blocks = &self.stores.blocks;
        if !blocks.is_unreadable(height, RecordKind::Block) {
            return Ok(true);
        }
        match blocks.probe_block(height)? {
            ReadOutcome::Found(finalized) if height <= self.get_height() => {
                self.insert_open_orders(height, &finalized.outputs)
            }
            ReadOutcome::Found(_) => {}
            ReadOutcome::Absent if is_scan_complete => {}
            _ => return Ok(false),
        }
        blocks.set_unreadable(height, RecordKind::Block, false)?;
        self.trigger_maintenance();
        Ok(true)
    }

    fn reread_manifest(&self, height: Height, is_scan_complete: bool) -> Result<bool> {
        let (blocks, mut has_damage) = (&self.stores.blocks, false);
        if !blocks.is_unreadable(height, RecordKind::Manifest) {
            return Ok(true);
        }
        let manifest = match blocks.probe_manifest(height)? {
            ReadOutcome::Unreadable(_) => return Ok(false),
            outcome => outcome.into_found(),
        };
        if !is_scan_complete && !manifest.as_ref().is_some_and(Manifest::is_complete) {
            return Ok(false);
        }
        for (hash, location) in manifest.iter().flat_map(Manifest::list_located) {
            match self.batches.read_batch(*location, hash)? {
                ReadOutcome::Found(_) => {}
                ReadOutcome::Absent => has_damage = true,
                ReadOutcome::Unreadable(_) => return Ok(false),
            }
        }
        let mut pending_manifests = self.pending_manifests.lock();
        pending_manifests.remove(&height);
        blocks.set_unreadable(height, RecordKind::Manifest, false)?;
        drop(pending_manifests);
        if has_damage { self.verify_batches(height).map(|()| true) } else { Ok(true) }
    }

    /// Applies `forget_batches` to a copy of the manifest that only memory holds, so that backfill fetches them.
    pub(super) fn list_unreadable_batches(
        &self,
        height: Height,
        error: &StorageError,
        forget_batches: impl FnOnce(&mut Manifest),
    ) -> Result<()> {
        let (blocks, mut pending_manifests) = (&self.stores.blocks, self.pending_manifests.lock());
        let is_listed = blocks.is_unreadable(height, RecordKind::Manifest);
        let pending = pending_manifests.remove(&height).filter(|_| is_listed);
        let Some(mut manifest) = pending.map_or_else(|| blocks.read_manifest(height), |pending| Ok(Some(pending)))?
        else {
            return Ok(());
        };
        forget_batches(&mut manifest);
        pending_manifests.insert(height, manifest);
        if !is_listed {
            self.stores.monitor.report_unreadable(error);
        }
        blocks.set_unreadable(height, RecordKind::Manifest, true)
    }

    /// For a published block that was missing or unreadable.
    pub(super) fn insert_open_orders(&self, height: Height, outputs: &Outputs) {
        let first_second = self.window.lock().map_or(0, |window| window.get_first_second());
        self.open_orders.insert_block(height, outputs, first_second);
    }
}

/// Fails with the highest of the `skipped` heights within `heights`, because a result may be in that block.
pub(super) fn check_searched(skipped: &RangeSet<Height>, heights: Range<Height>) -> Result<()> {
    let last = skipped.iter().rfind(|range| range.start.max(heights.start) < range.end.min(heights.end));
    last.map_or(Ok(()), |range| Err(StorageError::BlockUnavailable { height: range.end.min(heights.end) - 1 }))
}

/// Maps any error but a write error to false.
fn tolerate_failed_read(result: Result<bool>) -> Result<bool> {
    match result {
        Err(error @ StorageError::Write { .. }) => Err(error),
        result => Ok(result.unwrap_or(false)),
    }
}

impl Ledger {
    pub(super) fn subtract_unreadable(&self, mut heights: RangeSet<Height>) -> RangeSet<Height> {
        self.shared.stores.blocks.get_coverage().unreadable.into_iter().for_each(|range| heights.remove(range));
        heights
    }

    /// Moves to its result those of `heights` that no search can read: no run covers them, and their block is unreadable.
    pub(super) fn take_unsearchable_heights(&self, heights: &mut RangeSet<Height>) -> RangeSet<Height> {
        let mut unsearchable = &self.shared.stores.blocks.get_coverage().unreadable & heights;
        if !unsearchable.is_empty() {
            unsearchable = self.shared.stores.index.subtract_indexed(unsearchable);
            unsearchable.iter().for_each(|range| heights.remove(range.clone()));
        }
        unsearchable
    }

    /// Fails if a block of `heights`, or one of its batches, is listed as unreadable.
    pub fn check_readable(&self, heights: Range<Height>) -> Result<()> {
        let coverage = self.shared.stores.blocks.get_coverage();
        let mut unreadable = (&coverage.unreadable | &coverage.unreadable_batches).into_iter().flatten();
        let height = unreadable.find(|height| heights.contains(height));
        height.map_or(Ok(()), |height| Err(StorageError::BlockUnavailable { height }))
    }

    /// The result of a read that has not found the local record of `kind`.
    pub(super) fn confirm_absence<T>(&self, height: Height, kind: RecordKind) -> Result<Option<T>> {
        if height <= self.get_height() {
            self.shared.stores.blocks.check_absence(height, kind)?;
        }
        Ok(None)
    }
}
