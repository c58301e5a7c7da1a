//! Sizes the heavy flows' transactions in admission to the node's speed, so that an overloaded processor refuses
//! quickly instead of queueing. Unlike a flow's window, this also applies while blocks are overdue (D5).

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use crate::budget::{Budget, Reservation};
use crate::error::ApiResult;

/// A slower admission halves the window. A faster one doubles it, if at least half of it is in use.
const TARGET_DURATION: Duration = Duration::from_millis(250);
/// The window starts at, and never falls below, the limit divided by this.
const MAX_DIVISOR: usize = 16;

pub struct AdmissionWindow {
    budget: Budget,
    limit: usize,
    /// The units of `budget` that one transaction takes.
    divisor: AtomicUsize,
}

impl AdmissionWindow {
    pub fn new(limit: u32) -> Self {
        let budget = Budget::new("max_admitting_transactions", limit);
        Self { budget, limit: limit as usize, divisor: MAX_DIVISOR.into() }
    }

    pub async fn reserve_within(&self, transaction_count: usize, timeout: Duration) -> ApiResult<Reservation> {
        self.budget.reserve_within(transaction_count * self.divisor.load(Ordering::Relaxed), timeout).await
    }

    /// `duration` covers the lookups and signature checks of a request that still holds its reservation.
    pub fn record_duration(&self, duration: Duration) {
        // A lost update only delays the next step.
        let divisor = self.divisor.load(Ordering::Relaxed);
        if duration > TARGET_DURATION {
            self.divisor.store((divisor * 2).min(MAX_DIVISOR), Ordering::Relaxed);
        } else if 2 * self.budget.count_reserved() >= self.limit {
            self.divisor.store(divisor.div_ceil(2), Ordering::Relaxed);
        }
    }
}
