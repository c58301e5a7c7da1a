//! How long every job waits for a larger group under a high load (`journal/rate.md`).

use std::time::{Duration, Instant};

/// In signatures per second. Up to this rate, latency matters more than CPU time.
const MAX_UNDELAYED_RATE: f64 = 60_000.0;
/// From this rate on, a group fills within [`MAX_LOAD_DELAY`].
const FULL_DELAY_RATE: f64 = 150_000.0;
pub(super) const MAX_LOAD_DELAY: Duration = Duration::from_millis(28);
const RATE_TIME_CONSTANT: Duration = Duration::from_millis(500);

/// An exponential moving average of the verified signatures per second. A bulk counts as one.
#[derive(Default)]
pub(super) struct Load {
    rate: f64,
    update_time: Option<Instant>,
}

impl Load {
    fn compute_rate(&self, now: Instant) -> f64 {
        let age = self.update_time.map_or(Duration::ZERO, |time| now.saturating_duration_since(time));
        self.rate * (-age.div_duration_f64(RATE_TIME_CONSTANT)).exp()
    }

    pub fn record_signatures(&mut self, signature_count: usize, now: Instant) {
        self.rate = self.compute_rate(now) + signature_count as f64 / RATE_TIME_CONSTANT.as_secs_f64();
        self.update_time = Some(now);
    }

    pub fn compute_delay(&self, now: Instant) -> Duration {
        let share = (self.compute_rate(now) - MAX_UNDELAYED_RATE) / (FULL_DELAY_RATE - MAX_UNDELAYED_RATE);
        MAX_LOAD_DELAY.mul_f64(share.clamp(0.0, 1.0))
    }
}
