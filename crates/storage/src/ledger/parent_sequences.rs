//! Finds where the hash chains of a backfilled block end: at each lane's tip in the earlier blocks.

use std::collections::BTreeMap;

use qledger_types::{Height, ValidatorId};

use super::Shared;
use crate::error::Result;

/// A search that reached a gap. It continues there once backfill has stored that block.
pub(super) struct ParentSearch {
    next_height: Height,
    /// One entry for each lane of the block's cut.
    sequences: BTreeMap<ValidatorId, Option<u64>>,
}

impl Shared {
    fn read_known_sequences(&self, height: Height) -> Result<Option<Vec<(ValidatorId, u64)>>> {
        if let Some(manifest) = self.stores.blocks.read_manifest(height)? {
            return Ok(Some(manifest.list_known_sequences()));
        }
        let summary = self.get_block_summary(height)?;
        Ok(summary.map(|summary| summary.block.body.cut.iter().map(|cut| (cut.lane, cut.tip.sequence)).collect()))
    }

    /// Returns `None` if a lane of the block's cut is in no block between it and the next gap below.
    pub(super) fn search_parent_sequences(&self, height: Height) -> Result<Option<Vec<u64>>> {
        let Some(summary) = self.get_block_summary(height)? else { return Ok(None) };
        let mut search = self.parent_searches.lock().remove(&height).unwrap_or_else(|| ParentSearch {
            next_height: height - 1,
            sequences: summary.block.body.cut.iter().map(|cut| (cut.lane, None)).collect(),
        });
        while search.next_height > 0 && search.sequences.values().any(Option::is_none) {
            drop(self.stores.monitor.begin_write()?);
            let Some(known) = self.read_known_sequences(search.next_height)? else {
                let (mut searches, blocks) = (self.parent_searches.lock(), &self.stores.blocks);
                searches.retain(|height, _| blocks.has_block(*height) && !blocks.has_manifest(*height));
                searches.insert(height, search);
                return Ok(None);
            };
            for (lane, sequence) in known {
                search.sequences.entry(lane).and_modify(|entry| *entry = entry.or(Some(sequence)));
            }
            search.next_height -= 1;
        }
        Ok(Some(search.sequences.into_values().map(|sequence| sequence.unwrap_or(0)).collect()))
    }
}
