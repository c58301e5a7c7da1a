//! Replaces a released volume that lacks batches, if peers have them (AR16). Only backfill fetches batches, so the
//! volume's blocks return to the ledger. The volume stays released until they are complete, so a failure changes nothing.

use std::time::Duration;

use anyhow::{Result, bail};
use qledger_storage::Ledger;
use qledger_types::Height;

use crate::backfill_wait::BackfillWait;
use crate::format::Volume;
use crate::history::ArchivedHistory;
use crate::store::wait_for_future;

const BATCH_TIMEOUT: Duration = Duration::from_mins(1);

pub enum CompletionStep {
    /// With the number of bytes read.
    Restored(usize),
    Waiting,
    Finished,
}

pub struct VolumeCompletion {
    volume: Volume,
    /// The next block that gets the batches which the volume has.
    batch_height: Height,
    backfill_wait: BackfillWait,
}

impl VolumeCompletion {
    pub fn new(volume: Volume) -> Self {
        Self { volume, batch_height: volume.segments.first_height, backfill_wait: BackfillWait::default() }
    }

    /// Stores the blocks from the top down, because the ledger checks each against its child, and then the batches.
    pub fn run_step(&mut self, archive: &ArchivedHistory, ledger: &Ledger) -> Result<CompletionStep> {
        let heights = self.volume.get_heights();
        let fetch_block = |height| wait_for_future(archive.fetch_block(&self.volume, height));
        if let Some(gap) = ledger.list_stored_heights().gaps(&heights).last() {
            let block = fetch_block(gap.end - 1)?;
            ledger.restore_archived_block(&block.finalized)?;
            self.batch_height = heights.start;
            return Ok(CompletionStep::Restored(block.count_bytes()));
        }
        if self.batch_height < heights.end {
            let block = fetch_block(self.batch_height)?;
            ledger.search_archived_parents(self.batch_height)?;
            ledger.insert_batches(self.batch_height, &block.batches)?;
            self.batch_height += 1;
            return Ok(CompletionStep::Restored(block.count_bytes()));
        }
        let Some(incomplete) = ledger.list_incomplete_heights().overlapping(&heights).next().cloned() else {
            // The uploader then archives these blocks like those of a gap.
            archive.update_catalog(|catalog| catalog.volumes.retain(|volume| *volume != self.volume))?;
            return Ok(CompletionStep::Finished);
        };
        ledger.search_archived_parents(incomplete.start)?;
        if self.backfill_wait.has_stalled(ledger, incomplete.start, BATCH_TIMEOUT) {
            bail!("the archive lacks the batches of heights {incomplete:?}, and no peer supplies them");
        }
        Ok(CompletionStep::Waiting)
    }
}
