//! Decides how long the uploader waits for missing blocks and batches (AR3).

use std::ops::Range;
use std::time::{Duration, Instant};

use qledger_storage::Ledger;
use qledger_types::Height;
use rangemap::RangeSet;

/// The state of backfill up to `ledger_height` when it last made progress.
struct Progress {
    ledger_height: Height,
    stored_counts: [u64; 2],
    start_time: Instant,
}

#[derive(Default)]
pub struct BackfillWait {
    progress: Option<Progress>,
    is_waiting: bool,
    /// Backfill has stalled for everything that is missing up to this height.
    pub stalled_height: Height,
}

/// The stored and the incomplete blocks up to `last_height`.
fn count_stored_blocks(ledger: &Ledger, last_height: Height) -> [u64; 2] {
    let count_range = |range: &Range<Height>| range.end.min(last_height + 1).saturating_sub(range.start);
    let count_heights = |heights: RangeSet<Height>| heights.iter().map(count_range).sum();
    [ledger.list_stored_heights(), ledger.list_incomplete_heights()].map(count_heights)
}

impl BackfillWait {
    /// Ends the wait unless the previous step continued it.
    pub fn begin_step(&mut self) {
        if !std::mem::take(&mut self.is_waiting) {
            self.progress = None;
        }
    }

    /// Waits for `height`. Returns whether backfill has made no progress for `timeout`.
    pub fn has_stalled(&mut self, ledger: &Ledger, height: Height, timeout: Duration) -> bool {
        if height > self.stalled_height {
            self.is_waiting = true;
            self.progress.take_if(|progress| {
                progress.ledger_height < height
                    || progress.stored_counts != count_stored_blocks(ledger, progress.ledger_height)
            });
            let progress = self.progress.get_or_insert_with(|| {
                let (ledger_height, start_time) = (ledger.get_height(), Instant::now());
                Progress { ledger_height, stored_counts: count_stored_blocks(ledger, ledger_height), start_time }
            });
            if progress.start_time.elapsed() >= timeout {
                self.stalled_height = progress.ledger_height;
            }
        }
        height <= self.stalled_height
    }
}
