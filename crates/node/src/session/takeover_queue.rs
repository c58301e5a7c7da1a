//! The batches of cleared lanes, until the ledger shows which of their transactions have executed (C26).
//!
//! Other holders may have resubmitted them long ago, and duplicates use the burst pool. The queue owns the batches,
//! because the batch log forgets a cleared lane. The lanes' limits bound its size.

use std::collections::VecDeque;
use std::sync::Arc;

use qledger_replica::{Now, ReplicaStatus};
use qledger_storage::Ledger;
use qledger_types::{Batch, Height, Records, Transaction};

/// A tip that is this much older than a batch's takeover shows that the node lags, as after a pause or a partition.
const MAX_TIP_AGE_MS: u64 = 1000;
/// Limits the wait for a recent tip, which a halt or a clock offset can prevent.
const MAX_LAG_WAIT_MS: u64 = 30_000;

struct QueuedBatch {
    batch: Arc<Batch>,
    takeover_time: Now,
    /// The height that the ledger must reach first. `None` until the node has caught up.
    min_height: Option<Height>,
}

#[derive(Default)]
pub struct TakeoverQueue {
    batches: VecDeque<QueuedBatch>,
    /// A stopping node does not wait for a recent tip, because a duplicate is better than a loss.
    pub is_stopping: bool,
}

impl TakeoverQueue {
    pub fn push_batch(&mut self, batch: Arc<Batch>, now: Now) {
        self.batches.push_back(QueuedBatch { batch, takeover_time: now, min_height: None });
    }

    pub fn count_transactions(&self) -> u64 {
        self.batches.iter().map(|queued| queued.batch.get_transactions().len() as u64).sum()
    }

    /// Before `is_caught_up`, a validator neither seals nor forwards, so that wait needs no limit.
    pub fn record_status(&mut self, status: &ReplicaStatus, tip_time_ms: u64, now: Now) {
        if !status.is_caught_up && status.validator.is_some() {
            return;
        }
        for QueuedBatch { takeover_time, min_height, .. } in &mut self.batches {
            if self.is_stopping
                || takeover_time.unix_ms.saturating_sub(tip_time_ms) <= MAX_TIP_AGE_MS
                || now.monotonic_ms.saturating_sub(takeover_time.monotonic_ms) >= MAX_LAG_WAIT_MS
            {
                min_height.get_or_insert(status.finalized_height);
            }
        }
    }

    pub fn has_due_batch(&self, ledger: &Ledger) -> bool {
        self.batches.front().and_then(|queued| queued.min_height).is_some_and(|height| ledger.get_height() >= height)
    }

    /// Removes the first batch if it is due, and returns its executable units.
    pub fn take_due_units(&mut self, ledger: &Ledger) -> Option<Records<Transaction>> {
        if !self.has_due_batch(ledger) {
            return None;
        }
        let batch = self.batches.pop_front()?.batch;
        Some(ledger.filter_executable_units(batch.get_transactions()).unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot read the outcomes of a cleared lane's batch; resubmitting all of it");
            batch.get_transactions().into()
        }))
    }

    /// Removes all batches without a lookup, for the replica that follows a state sync.
    pub fn take_transactions(&mut self) -> impl Iterator<Item = Records<Transaction>> {
        self.batches.drain(..).map(|queued| queued.batch.get_transactions().into())
    }
}
