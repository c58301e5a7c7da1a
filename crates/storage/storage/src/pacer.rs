//! Limits the share of a core and of the disk that one background job takes (journal/background-writes.md).

use std::time::{Duration, Instant};

use crate::error::Result;
use crate::monitor::Monitor;

/// The job sleeps this many times as long as each step took, so it slows down by itself on a slow or busy disk.
const DELAY_FACTOR: u32 = 7;
/// Bounds the wait of a shutdown, and lets the job finish on a machine whose every step is slow.
const MAX_DELAY: Duration = Duration::from_millis(100);
/// Shorter steps share one delay.
const MIN_STEP_DURATION: Duration = Duration::from_millis(1);

pub struct Pacer<'a> {
    monitor: &'a Monitor,
    /// What remains of the total delay that the job may take.
    delay_budget: Duration,
    step_start: Instant,
}

impl<'a> Pacer<'a> {
    pub fn new(monitor: &'a Monitor, delay_budget: Duration) -> Self {
        Self { monitor, delay_budget, step_start: Instant::now() }
    }

    /// Sleeps for the work since the previous delay. Fails once the ledger has stopped.
    pub fn begin_step(&mut self) -> Result<()> {
        let duration = self.step_start.elapsed();
        if duration >= MIN_STEP_DURATION {
            let delay = (DELAY_FACTOR * duration).min(MAX_DELAY).min(self.delay_budget);
            self.delay_budget -= delay;
            std::thread::sleep(delay);
            self.step_start = Instant::now();
        }
        self.monitor.begin_write().map(drop)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[test]
    fn test_bug_1209_each_step_is_followed_by_a_longer_delay_until_the_budget_is_spent() {
        let (monitor, step) = (Monitor::new(Arc::new(drop), Arc::default()), Duration::from_millis(2));
        let (start, budget) = (Instant::now(), 3 * DELAY_FACTOR * step);
        let mut pacer = Pacer::new(&monitor, budget);
        for _ in 0..4 {
            std::thread::sleep(step);
            pacer.begin_step().unwrap();
        }
        assert!(start.elapsed() >= 4 * step + budget);
        assert_eq!(pacer.delay_budget, Duration::ZERO);
        monitor.stop_writes();
        assert!(pacer.begin_step().is_err());
    }
}
