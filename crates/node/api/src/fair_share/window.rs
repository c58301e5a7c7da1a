//! Limits the transactions in one stage to what the stage completes within a period, which bounds their delay.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::time::Instant;

pub struct Window {
    outstanding_count: Arc<AtomicUsize>,
    /// Approximates the completions of the last period by exponential decay. Idle time does not count, so that this
    /// measures the stage's speed and not the client's.
    completed_count: f64,
    update_time: Option<Instant>,
}

/// Transactions that count against a window until this is dropped.
pub struct Share {
    count: usize,
    outstanding_count: Arc<AtomicUsize>,
}

impl Window {
    /// `completed_count` stands in for the first period.
    pub fn new(completed_count: f64) -> Self {
        Self { outstanding_count: Arc::default(), completed_count, update_time: None }
    }

    pub fn count_outstanding(&self) -> usize {
        self.outstanding_count.load(Ordering::Relaxed)
    }

    fn advance_time(&mut self, now: Instant, period: Duration) {
        if let Some(time) = self.update_time.replace(now).filter(|_| self.count_outstanding() > 0) {
            self.completed_count *= (-(now - time).div_duration_f64(period)).exp();
        }
    }

    /// An empty window is never full. Call this before [`Self::add_share`].
    pub fn is_full(&mut self, now: Instant, period: Duration) -> bool {
        self.advance_time(now, period);
        self.count_outstanding() as f64 >= self.completed_count.max(1.0)
    }

    pub fn add_share(&self, count: usize) -> Share {
        self.outstanding_count.fetch_add(count, Ordering::Relaxed);
        Share { count, outstanding_count: Arc::clone(&self.outstanding_count) }
    }

    /// Completes all but `remaining_count` transactions of `share`.
    pub fn complete_share(&mut self, share: &mut Share, remaining_count: usize, now: Instant, period: Duration) {
        self.advance_time(now, period);
        self.completed_count += share.reduce_to(remaining_count) as f64;
    }
}

impl Share {
    /// Returns the number of removed transactions.
    fn reduce_to(&mut self, count: usize) -> usize {
        let removed_count = self.count.saturating_sub(count);
        self.count -= removed_count;
        self.outstanding_count.fetch_sub(removed_count, Ordering::Relaxed);
        removed_count
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.reduce_to(0);
    }
}
