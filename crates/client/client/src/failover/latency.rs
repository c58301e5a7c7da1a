//! Measures how long requests usually take, and derives the hedge delays from that (K10).

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::{NodeSet, RequestKind};

const PERIOD_DURATION: Duration = Duration::from_millis(250);
const PERIOD_COUNT: usize = 16;
/// Covers scheduling jitter, which does not shrink with the latency.
const HEDGE_MARGIN: Duration = Duration::from_millis(50);
/// Stands in for the usual latency until a request has been answered.
const INITIAL_LATENCY: Duration = Duration::from_millis(280);
const MAX_BACKOFF_EXPONENT: u32 = 3;

/// The median of the highest latencies of the latest periods that had an answer. A percentile of the latest requests
/// would not do: one slow block delays hundreds of them at once.
#[derive(Default)]
pub(super) struct LatencyEstimator {
    /// Each period's start and highest latency.
    periods: VecDeque<(Instant, Duration)>,
    usual_latency: Option<Duration>,
}

impl LatencyEstimator {
    fn add_sample(&mut self, now: Instant, latency: Duration) {
        match self.periods.back_mut().filter(|(start, _)| now < *start + PERIOD_DURATION) {
            Some((_, highest)) if latency <= *highest => return,
            Some((_, highest)) => *highest = latency,
            None => self.periods.push_back((now, latency)),
        }
        if self.periods.len() > PERIOD_COUNT {
            self.periods.pop_front();
        }
        let mut latencies = Vec::from_iter(self.periods.iter().map(|(_, highest)| *highest));
        self.usual_latency = Some(*latencies.select_nth_unstable(self.periods.len() / 2).1);
    }
}

impl NodeSet {
    fn select_estimator(&self, kind: RequestKind) -> Option<&Mutex<LatencyEstimator>> {
        match kind {
            _ if kind.is_bulk() => None,
            RequestKind::Submission { .. } => Some(&self.submission_latency),
            RequestKind::NextBlock => Some(&self.block_latency),
            _ => Some(&self.read_latency),
        }
    }

    /// Records the time from the sending of one copy of a request to its successful answer.
    pub fn record_latency(&self, kind: RequestKind, latency: Duration) {
        if let Some(estimator) = self.select_estimator(kind) {
            estimator.lock().add_sample(Instant::now(), latency);
        }
    }

    /// K31: whether a further copy of the request would share a link that is known to be slow.
    pub(super) fn is_limited_upload(&self, kind: RequestKind) -> bool {
        matches!(kind, RequestKind::Submission { .. }) && kind.is_bulk() && self.upload_window.is_limited()
    }

    /// How long after its latest copy a request is late, if it was already hedged `hedge_count` times.
    pub fn get_hedge_delay(&self, kind: RequestKind, hedge_count: u32) -> Duration {
        let (stall_timeout, block_interval) = (self.options.stall_timeout, self.get_block_interval());
        if self.is_limited_upload(kind) {
            return self.options.timeout * 2 / 3;
        }
        // Without `max_delay`, a node could raise the delay indefinitely by always answering just before it.
        let (min_delay, max_delay) = match kind {
            RequestKind::Read => (Duration::ZERO, stall_timeout / 2),
            RequestKind::Download => (Duration::ZERO, stall_timeout * 4),
            _ => (block_interval * 3 / 2, stall_timeout.max(block_interval) * 3 / 2),
        };
        let delay = self.select_estimator(kind).map_or(max_delay, |estimator| {
            estimator.lock().usual_latency.unwrap_or(INITIAL_LATENCY) * 5 / 4 + HEDGE_MARGIN
        });
        delay.clamp(min_delay, max_delay) * (1 << hedge_count.min(MAX_BACKOFF_EXPONENT))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_ignores_one_slow_block_and_follows_a_lasting_change() {
        let (mut estimator, mut now) = (LatencyEstimator::default(), Instant::now());
        let mut add_periods = |period_count, sample_count, latency_ms| {
            for _ in 0..period_count {
                now += PERIOD_DURATION;
                (0..sample_count).for_each(|_| estimator.add_sample(now, Duration::from_millis(latency_ms)));
            }
            estimator.usual_latency.unwrap().as_millis()
        };
        assert_eq!([add_periods(16, 50, 200), add_periods(1, 5000, 900), add_periods(8, 50, 600)], [200, 200, 600]);
    }
}
