//! Finds where the hash chains of a backfilled block end: at each lane's tip in the earlier blocks.

use std::collections::BTreeMap;

use qledger_types::{Block, Height, ValidatorId};

use super::{Ledger, Shared};
use crate::error::Result;

/// For one call of [`Ledger::search_archived_parents`].
const MAX_ARCHIVED_READS: usize = 64;

/// A search that reached a gap. It continues there once that block is readable.
#[derive(Clone)]
pub(super) struct ParentSearch {
    next_height: Height,
    /// One entry for each lane of the block's cut.
    sequences: BTreeMap<ValidatorId, Option<u64>>,
}

fn list_cut_sequences(block: &Block) -> Vec<(ValidatorId, u64)> {
    block.body.cut.iter().map(|cut| (cut.lane, cut.tip.sequence)).collect()
}

impl Ledger {
    /// The blocks whose search has stopped at an archived height, ascending.
    pub fn list_archived_parent_searches(&self) -> Vec<Height> {
        let Some(archive) = self.shared.stores.archive.get() else { return Vec::new() };
        let (archived, blocks) = (archive.list_heights(), &self.shared.stores.blocks);
        let mut searches = self.shared.parent_searches.lock();
        searches.retain(|height, _| blocks.has_block(*height) && !blocks.has_manifest(*height));
        searches
            .iter()
            .filter(|(_, search)| archived.contains(&search.next_height))
            .map(|(height, _)| *height)
            .collect()
    }

    /// Continues the search for the block at `height` in the archive, which backfill itself does not read.
    pub fn search_archived_parents(&self, height: Height) -> Result<()> {
        if self.shared.stores.blocks.has_manifest(height) {
            return Ok(());
        }
        let sequences = self.shared.search_parent_sequences(height, MAX_ARCHIVED_READS)?;
        sequences.map_or(Ok(()), |sequences| self.insert_parent_sequences(height, &sequences))
    }
}

impl Shared {
    fn read_known_sequences(&self, height: Height) -> Result<Option<Vec<(ValidatorId, u64)>>> {
        if let Some(manifest) = self.stores.blocks.read_manifest(height)? {
            return Ok(Some(manifest.list_known_sequences()));
        }
        let summary = self.get_block_summary(height)?;
        Ok(summary.map(|summary| list_cut_sequences(&summary.block)))
    }

    /// Returns `None` if a lane of the block's cut is in no block between it and the next gap below.
    pub(super) fn search_parent_sequences(
        &self,
        height: Height,
        mut max_archived_reads: usize,
    ) -> Result<Option<Vec<u64>>> {
        let Some(summary) = self.get_block_summary(height)? else { return Ok(None) };
        let mut search = self.parent_searches.lock().get(&height).cloned().unwrap_or_else(|| ParentSearch {
            next_height: height - 1,
            sequences: summary.block.body.cut.iter().map(|cut| (cut.lane, None)).collect(),
        });
        while search.next_height > 0 && search.sequences.values().any(Option::is_none) {
            drop(self.stores.monitor.begin_write()?);
            let mut known = self.read_known_sequences(search.next_height)?;
            if let Some(archive) = self.stores.archive.get().filter(|_| known.is_none() && max_archived_reads > 0) {
                max_archived_reads -= 1;
                known = archive.read_block(search.next_height)?.map(|block| list_cut_sequences(&block.finalized.block));
            }
            let Some(known) = known else {
                let (mut searches, blocks) = (self.parent_searches.lock(), &self.stores.blocks);
                searches.retain(|height, _| blocks.has_block(*height) && !blocks.has_manifest(*height));
                if searches.get(&height).is_none_or(|other| search.next_height < other.next_height) {
                    searches.insert(height, search);
                }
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
