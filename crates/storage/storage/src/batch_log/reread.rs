//! Reads the batches again that the disk failed to read.

use std::collections::HashSet;
use std::sync::Arc;

use qledger_types::{ChainTip, LaneTip};

use super::segment::{self, is_unfinalized};
use super::{BatchLog, is_obsolete};
use crate::error::Result;
use crate::monitor::ReadOutcome;

impl BatchLog {
    /// Returns whether nothing is unreadable any more. `initial_tip` is the one at which the log was opened.
    pub fn reread_batches(&self, initial_tip: &ChainTip) -> Result<bool> {
        let (locations, segments) = {
            let catalog = &mut *self.catalog.lock();
            catalog.unreadable.retain(|hash| catalog.entries.contains_key(hash));
            catalog.restored.retain(|hash| catalog.entries.contains_key(hash));
            let locations =
                Vec::from_iter(catalog.unreadable.iter().map(|hash| (catalog.entries[hash].location, *hash)));
            (locations, catalog.incomplete_segments.clone())
        };
        for (location, hash) in locations.iter().take_while(|_| !self.monitor.is_stopping()) {
            self.read_batch(*location, hash)?;
        }
        for (segment, mut known_offsets) in segments {
            let is_complete = self.copy_hidden_batches(segment, &mut known_offsets, initial_tip)?;
            let incomplete_segments = &mut self.catalog.lock().incomplete_segments;
            if is_complete {
                incomplete_segments.remove(&segment);
            } else {
                incomplete_segments.insert(segment, known_offsets);
            }
        }
        let catalog = self.catalog.lock();
        Ok(catalog.unreadable.is_empty() && catalog.incomplete_segments.is_empty())
    }

    /// Stores the batches of `segment` again that the start did not find, because manifests may already state that it
    /// holds none of a later block. Returns whether it has read all of them.
    fn copy_hidden_batches(&self, segment: u64, known_offsets: &mut HashSet<u64>, tip: &ChainTip) -> Result<bool> {
        let (batches, mut is_complete) = segment::scan_segment(&self.directory, segment, &self.monitor)?;
        for (header, location) in batches {
            let hash = header.compute_hash();
            if !is_unfinalized(&tip.registry.progress.lane_tips, header.lane, header.sequence)
                || is_obsolete(tip, &header)
                || known_offsets.contains(&location.extent.offset)
                || self.locate_batch(&hash).is_some()
            {
                continue;
            }
            match self.monitor.classify_read(segment::read_batch(&self.directory, location, &hash))? {
                ReadOutcome::Found(batch) => {
                    self.store_batch(Arc::new(batch), None);
                    self.catalog.lock().restored.insert(hash);
                    known_offsets.insert(location.extent.offset);
                }
                ReadOutcome::Absent => _ = known_offsets.insert(location.extent.offset),
                ReadOutcome::Unreadable(_) => is_complete = false,
            }
        }
        Ok(is_complete)
    }

    /// Whether a batch beyond `lane_tips` is readable again, and no peer has supplied it meanwhile.
    pub fn has_restored_batch(&self, lane_tips: &[LaneTip]) -> bool {
        let catalog = self.catalog.lock();
        let mut entries = catalog.restored.iter().filter_map(|hash| catalog.entries.get(hash));
        entries.any(|entry| is_unfinalized(lane_tips, entry.header.lane, entry.header.sequence))
    }
}
