//! Background work: indexing, merging and retention.

use std::sync::atomic::Ordering;

use crossbeam_channel::{Receiver, Sender};
use qledger_types::Height;

use super::{Shared, Stores};
use crate::block_log::compute_segment_start;
use crate::error::{Result, StorageError};
use crate::index::MERGE_FACTOR;

/// A run is deleted only as a whole, so none may span more than this fraction of `retain_heights`.
const RETAINED_RUN_COUNT: u64 = 4;

impl Stores {
    /// A restart may replay the blocks above this height. No replay crosses a gap, such as that of a state sync.
    pub(super) fn get_fallback_height(&self) -> Height {
        let replayed = 1..self.checkpoints.get_newest_height() + 1;
        let last_missing_height =
            self.blocks.get_coverage().list_held_heights().gaps(&replayed).last().map_or(0, |gap| gap.end - 1);
        self.checkpoints.get_fallback_height().max(last_missing_height)
    }

    /// The first height that retention keeps.
    pub(super) fn compute_retention_floor(&self, height: Height) -> Height {
        self.options.settings.retain_heights.map_or(self.compute_archive_floor(), |retain_heights| {
            compute_segment_start(height.saturating_sub(retain_heights).min(self.get_fallback_height()) + 1)
        })
    }

    /// Keeps copies of the checkpoint files unless the genesis state and the blocks up to `height` can rebuild them, and stay.
    pub(super) fn update_copy_policy(&self, height: Height) {
        let is_replayable = self.options.settings.retain_heights.is_none()
            && self.archive.get().is_none()
            && self.checkpoints.list_heights().contains(&0)
            && self.blocks.get_coverage().stored.gaps(&(1..height + 1)).next().is_none();
        self.checkpoints.repair.keeps_copies.fetch_or(!is_replayable, Ordering::Relaxed);
    }

    fn merge_runs(&self, span: u64) -> Result<()> {
        let retain_heights = self.options.settings.retain_heights.unwrap_or(u64::MAX);
        let volume_heights = self.archive.get().map_or(u64::MAX, |archive| archive.get_volume_heights());
        let max_span = (retain_heights / RETAINED_RUN_COUNT).min(volume_heights).max(MERGE_FACTOR);
        self.index.load_filters(if span == MERGE_FACTOR { 1..=span } else { span..=span })?;
        if span <= max_span { self.index.merge_runs(span) } else { Ok(()) }
    }
}

/// Only a write error is fatal: a read is tried again after the next block.
fn tolerate_read_error(result: Result<()>) -> Result<()> {
    match result {
        Ok(()) | Err(StorageError::Stopped(_)) => {}
        Err(error @ StorageError::Write { .. }) => return Err(error),
        Err(error) => tracing::warn!(%error, "index maintenance failed"),
    }
    Ok(())
}

impl Shared {
    /// Runs `step` after each trigger.
    fn run_steps(&self, triggers: Receiver<()>, mut step: impl FnMut() -> Result<()>) -> Result<()> {
        while !self.stores.monitor.is_stopping() && triggers.recv().is_ok() {
            tolerate_read_error(step())?;
        }
        Ok(())
    }

    pub(super) fn run_maintenance(&self, triggers: Receiver<()>, merge_triggers: Vec<Sender<()>>) -> Result<()> {
        let mut pruned_floor = 1;
        self.run_steps(triggers, || {
            self.stores.checkpoints.remove_unused_files(self.stores.options.settings.retain_heights.is_none())?;
            self.stores.update_copy_policy(self.get_height());
            let floor = self.stores.compute_retention_floor(self.get_height());
            // It falls while blocks that fill an old gap of the archive are stored.
            pruned_floor = pruned_floor.min(floor);
            if floor > pruned_floor {
                tolerate_read_error(self.prune_history(floor).map(|()| pruned_floor = floor))?;
            }
            tolerate_read_error(self.index_newest_blocks())?;
            tolerate_read_error(self.stores.merge_runs(MERGE_FACTOR))?;
            merge_triggers.iter().for_each(|trigger| _ = trigger.try_send(()));
            Ok(())
        })
    }

    pub(super) fn run_large_merges(&self, span: u64, triggers: Receiver<()>) -> Result<()> {
        self.run_steps(triggers, || self.stores.merge_runs(span))
    }

    /// Indexes the newest unindexed heights, a few at a time, so that a rebuild delays neither new blocks nor pruning.
    pub(super) fn index_newest_blocks(&self) -> Result<()> {
        let Stores { index, blocks, monitor, .. } = &self.stores;
        let unindexed =
            index.subtract_indexed(&self.list_readable_heights(self.get_height()) & &blocks.get_coverage().stored);
        let (mut indexed_count, mut unreadable_start) = (0, Height::MAX);
        let heights = unindexed.iter().rev().flat_map(|heights| heights.clone().rev());
        for height in heights.take_while(|_| !monitor.is_stopping()) {
            if height >= unreadable_start {
                continue;
            }
            if indexed_count == MERGE_FACTOR {
                self.trigger_maintenance();
                break;
            }
            let cached = self.cache.lock().get(&height);
            match cached.ok_or_else(|| blocks.read_receipts(height, 0..u32::MAX)) {
                Ok(cached) => index.index_block(height, cached.finalized.outputs.get_receipts())?,
                Err(Ok(receipts)) => receipts.map_or(Ok(()), |receipts| index.index_block(height, &receipts))?,
                Err(Err(error)) => {
                    tolerate_read_error(Err(error))?;
                    unreadable_start = compute_segment_start(height);
                    continue;
                }
            }
            indexed_count += 1;
        }
        Ok(())
    }

    fn prune_history(&self, floor: Height) -> Result<()> {
        // A block below `floor` may have been inserted since it was computed.
        let _guard = self.insertion_lock.lock();
        let floor = floor.min(self.stores.compute_retention_floor(self.get_height()));
        self.retention_floor.fetch_max(floor, Ordering::Relaxed);
        self.stores.blocks.prune_segments(floor)?;
        self.stores.index.prune_runs(floor);
        match self.stores.blocks.read_manifest(floor)?.and_then(|manifest| manifest.first_segment) {
            Some(first_segment) => self.batches.prune_segments(first_segment),
            None => Ok(()),
        }
    }
}
