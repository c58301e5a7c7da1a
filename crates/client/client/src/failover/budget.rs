//! Limits hedged copies to a fraction of the traffic, so that they cannot multiply an overload.

use parking_lot::Mutex;
use tokio::time::Instant;

/// The tokens that one unit of first-time traffic earns.
const HEDGE_RATIO: f64 = 0.1;
/// The bucket holds this many seconds of its base rate.
const BURST_SECONDS: f64 = 8.0;

/// A token bucket that fills with time and with traffic.
pub(super) struct HedgeBudget {
    tokens_per_second: f64,
    /// The token count, and when it was computed.
    state: Mutex<(f64, Instant)>,
}

impl HedgeBudget {
    pub fn new(tokens_per_second: f64) -> Self {
        Self { tokens_per_second, state: Mutex::new((tokens_per_second * BURST_SECONDS, Instant::now())) }
    }

    pub fn add_credit(&self, unit_count: usize) {
        self.state.lock().0 += unit_count as f64 * HEDGE_RATIO;
    }

    pub fn reserve_tokens(&self, unit_count: usize) -> bool {
        let (token_count, updated) = &mut *self.state.lock();
        let elapsed = std::mem::replace(updated, Instant::now()).elapsed();
        *token_count += elapsed.as_secs_f64() * self.tokens_per_second;
        *token_count = token_count.min(self.tokens_per_second * BURST_SECONDS);
        let is_granted = *token_count >= unit_count as f64;
        if is_granted {
            *token_count -= unit_count as f64;
        }
        is_granted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hedges_stay_near_a_tenth_when_every_request_is_late() {
        let budget = HedgeBudget::new(1.0);
        let hedge_count = (0..100_000).inspect(|_| budget.add_credit(1)).filter(|_| budget.reserve_tokens(1)).count();
        assert!((10_000..10_100).contains(&hedge_count), "{hedge_count} hedges");
    }
}
