//! Sizes the number of transactions in admission to the node's speed, so that overload is refused instead of queued.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use crate::budget::Budget;
use crate::error::ApiResult;

/// How long a request waits for capacity in the window.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(1);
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

    pub fn get_budget(&self) -> &Budget {
        &self.budget
    }

    pub async fn run_admission<T>(
        &self,
        transaction_count: usize,
        admission: impl Future<Output = ApiResult<T>>,
    ) -> ApiResult<T> {
        let unit_count = transaction_count * self.divisor.load(Ordering::Relaxed);
        let _reservation = self.budget.reserve_within(unit_count, QUEUE_TIMEOUT).await?;
        let started_at = Instant::now();
        let result = admission.await;
        // A lost update only delays the next step.
        let divisor = self.divisor.load(Ordering::Relaxed);
        if started_at.elapsed() > TARGET_DURATION {
            self.divisor.store((divisor * 2).min(MAX_DIVISOR), Ordering::Relaxed);
        } else if 2 * self.budget.count_reserved() >= self.limit {
            self.divisor.store(divisor.div_ceil(2), Ordering::Relaxed);
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn request_behind_a_stalled_admission_is_refused() {
        let window = AdmissionWindow::new(1024);
        let nested = window.run_admission(1, async { Ok(()) });
        assert!(window.run_admission(1024, nested).await.is_err());
        assert!(window.run_admission(1024, async { Ok(()) }).await.is_ok());
    }
}
