//! Limits the rate of control messages by backpressure, so that a flood cannot occupy the replica thread.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use qledger_types::PublicKey;
use tokio::time::Instant;

/// 1,000 messages per second. An honest validator sends at most a few hundred.
const MESSAGE_INTERVAL: Duration = Duration::from_millis(1);
/// How far a source may be ahead of that rate.
const BURST_DURATION: Duration = Duration::from_millis(500);

/// A validator, or `None` for all observers together, because anyone can create their keys.
type Source = Option<PublicKey>;

/// Reserves slots in order of arrival, so that flooding observers cannot starve an honest one.
#[derive(Default)]
pub struct ControlRateLimiter {
    next_slot_times: Mutex<HashMap<Source, Instant>>,
}

impl ControlRateLimiter {
    pub async fn wait_for_slot(&self, source: Source) {
        let delay = self.reserve_slot(source, Instant::now());
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
    }

    /// Returns the delay until the reserved slot.
    fn reserve_slot(&self, source: Source, now: Instant) -> Duration {
        let mut next_slot_times = self.next_slot_times.lock();
        let slot_time = next_slot_times.entry(source).or_insert(now);
        *slot_time = now.max(*slot_time) + MESSAGE_INTERVAL;
        (*slot_time - now).saturating_sub(BURST_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flood_delays_only_its_source_and_only_beyond_the_burst() {
        let (limiter, now) = (ControlRateLimiter::default(), Instant::now());
        let delays: Vec<_> = (0..1500).map(|_| limiter.reserve_slot(None, now)).collect();
        assert_eq!((delays[499], delays[1499]), (Duration::ZERO, Duration::from_secs(1)));
        assert_eq!(limiter.reserve_slot(Some(PublicKey::ZERO), now), Duration::ZERO);
        assert_eq!(limiter.reserve_slot(None, now + Duration::from_secs(2)), Duration::ZERO);
    }
}
