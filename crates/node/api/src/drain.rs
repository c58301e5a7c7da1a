//! What admission knows about the lanes that its transactions wait in (D5).

use std::time::Duration;

use qledger_storage::Ledger;
use qledger_types::MAX_BATCH_TRANSACTIONS;
use tokio::time::Instant;

use crate::NodeHandle;

/// An observer holds no batches, so it assumes a queue of this age while the burst pool is empty.
const OBSERVER_QUEUE_AGE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Default)]
pub struct Drain {
    /// What the node admitted from this time on may still be queued. `None` if nothing is.
    pub queue_start: Option<Instant>,
    /// The most transactions per second that blocks hold, if the burst pool is empty.
    pub refill_rate: Option<f64>,
}

impl Drain {
    pub fn from_node(node: &dyn NodeHandle, ledger: &Ledger, now: Instant) -> Self {
        let registry = &ledger.get_head().tip.registry;
        let interval_ms = registry.membership.parameters.block_interval_ms;
        let refill_rate = (registry.get_burst_credit() < MAX_BATCH_TRANSACTIONS as u64)
            .then(|| registry.membership.get_burst_refill() as f64 * 1000.0 / f64::from(interval_ms));
        let queue_age = node.get_replica_status().and_then(|status| match status.validator {
            Some(_) => Some(Duration::from_millis(status.queue_age_ms?) + node.get_status_age()),
            None => refill_rate.map(|_| OBSERVER_QUEUE_AGE),
        });
        Self { queue_start: queue_age.and_then(|age| now.checked_sub(age)), refill_rate }
    }
}
