//! Whether the backfill of one ledger is still fetching history that the node must hold (Y15).

use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use qledger_storage::Ledger;
use qledger_types::Height;
use rangemap::RangeSet;

use super::batches::RECENT_HEIGHTS;

#[derive(Default)]
pub struct BackfillProgress {
    /// Whether no peer supplies the required blocks that the ledger still lacks, if any. False before the first pass.
    pub(super) has_available_blocks: AtomicBool,
    /// The incomplete blocks whose batches no peer supplies.
    pub(super) unavailable_batch_heights: Mutex<RangeSet<Height>>,
}

impl BackfillProgress {
    /// Ignores recent blocks above `caught_up_height`: a node that follows the chain can get each before its batches.
    pub fn is_fetching(&self, ledger: &Ledger, caught_up_height: Height) -> bool {
        let last_height = caught_up_height.max(ledger.get_height().saturating_sub(RECENT_HEIGHTS));
        // Backfill turns a missing block into an incomplete one, so the blocks are checked first.
        !self.has_available_blocks.load(Ordering::SeqCst) || {
            let (incomplete, unavailable) = (ledger.list_incomplete_heights(), self.unavailable_batch_heights.lock());
            let first_gap = incomplete.iter().find_map(|heights| unavailable.gaps(heights).next());
            first_gap.is_some_and(|heights| heights.start <= last_height)
        }
    }
}
