//! A rate limit for each of many sources.

use std::collections::HashMap;
use std::hash::Hash;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Assigns each source's events to time slots, in order of arrival.
pub struct RateLimiter<Source> {
    interval: Duration,
    /// How far a source may be ahead of the rate.
    burst_duration: Duration,
    last_slot_times: Mutex<HashMap<Source, Instant>>,
}

impl<Source: Eq + Hash> RateLimiter<Source> {
    pub fn new(events_per_second: u32, burst_count: u32) -> Self {
        let interval = Duration::from_secs(1) / events_per_second;
        Self { interval, burst_duration: interval * burst_count, last_slot_times: Mutex::default() }
    }

    /// Returns the delay until the reserved slot.
    pub fn reserve_slot(&self, source: Source, now: Instant) -> Duration {
        self.reserve_slots(source, 1, now)
    }

    /// Returns the delay until the last of the reserved slots.
    pub fn reserve_slots(&self, source: Source, slot_count: u32, now: Instant) -> Duration {
        let mut last_slot_times = self.last_slot_times.lock();
        let slot_time = last_slot_times.entry(source).or_insert(now);
        *slot_time = now.max(*slot_time) + self.interval * slot_count;
        (*slot_time - now).saturating_sub(self.burst_duration)
    }

    /// Undoes one reservation.
    pub(crate) fn release_slot(&self, source: &Source) {
        if let Some(slot_time) = self.last_slot_times.lock().get_mut(source) {
            *slot_time -= self.interval;
        }
    }

    /// Bounds the memory of an unbounded set of sources. It changes no delay.
    pub(crate) fn remove_idle_sources(&self, now: Instant) {
        self.last_slot_times.lock().retain(|_, slot_time| *slot_time > now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flood_delays_only_its_source_and_only_beyond_the_burst() {
        let (limiter, now) = (RateLimiter::new(1000, 500), Instant::now());
        let delays: Vec<_> = (0..1500).map(|_| limiter.reserve_slot(0, now)).collect();
        assert_eq!((delays[499], delays[1499]), (Duration::ZERO, Duration::from_secs(1)));
        assert_eq!(limiter.reserve_slot(1, now), Duration::ZERO);
        limiter.release_slot(&0);
        limiter.remove_idle_sources(now + Duration::from_secs(1));
        assert_eq!(limiter.last_slot_times.lock().len(), 1);
        assert_eq!(limiter.reserve_slot(0, now), Duration::from_secs(1));
        assert_eq!(limiter.reserve_slot(0, now + Duration::from_secs(2)), Duration::ZERO);
    }
}
