//! Orders the nodes by their health and their measured round trip (K8, K9).

use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::Instant;

use super::{NodeSet, RequestKind};

/// Round trips within this margin of the shortest count as equal, so that the list order decides.
const ROUND_TRIP_MARGIN: Duration = Duration::from_millis(40);
/// A probe is slow after twice the node's round trip plus this margin.
const SLOW_PROBE_MARGIN: Duration = Duration::from_millis(100);
/// The round trip falls to a shorter sample at once, and rises by this fraction of the difference.
const ROUND_TRIP_RISE_DIVISOR: u32 = 256;
const SLOW_PROBE_PENALTY: Duration = Duration::from_secs(1);
const MIN_BYPASS_PENALTY: Duration = Duration::from_secs(2);
const MAX_BYPASS_PENALTY: Duration = Duration::from_secs(60);
/// The most copies of one request that are sent before its hedge delay, because its node is slow.
const MAX_EARLY_HEDGES: u32 = 2;
/// After this time, a node that sent a short or slow page is asked for a page again.
const PAGE_RATE_DURATION: Duration = Duration::from_secs(10);

/// In order of preference.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum NodeHealth {
    Healthy,
    /// It answered a probe late, or another node answered a request that it got first.
    Slow,
    /// It reports that it finalizes no blocks.
    Halted,
    Unavailable,
}

#[derive(Default)]
pub(super) struct NodeTiming {
    round_trip: Option<Duration>,
    slow_probe_until: Option<Instant>,
    /// The end and the duration of the latest penalty for a bypassed request.
    bypass_penalty: Option<(Instant, Duration)>,
    pub halted_until: Option<Instant>,
    /// The expiry and the entries per second of its latest page, if that was short or slow.
    page_rate: Option<(Instant, f64)>,
}

impl NodeTiming {
    pub fn record_round_trip(&mut self, sample: Duration) {
        let previous = self.round_trip.unwrap_or(sample);
        self.round_trip = Some(sample.min(previous + sample.saturating_sub(previous) / ROUND_TRIP_RISE_DIVISOR));
    }

    /// `None` until the node has answered once.
    pub fn get_slow_threshold(&self) -> Option<Duration> {
        Some(self.round_trip? * 2 + SLOW_PROBE_MARGIN)
    }

    pub fn record_slow_probe(&mut self) {
        self.slow_probe_until = Some(Instant::now() + SLOW_PROBE_PENALTY);
    }
}

impl NodeSet {
    pub fn get_health(&self, index: usize) -> NodeHealth {
        let timing = self.nodes[index].timing.lock();
        let is_active = |end: Option<Instant>| end.is_some_and(|end| Instant::now() < end);
        if !self.is_available(index) {
            NodeHealth::Unavailable
        } else if is_active(timing.halted_until) {
            NodeHealth::Halted
        } else if is_active(timing.slow_probe_until.max(timing.bypass_penalty.map(|(end, _)| end))) {
            NodeHealth::Slow
        } else {
            NodeHealth::Healthy
        }
    }

    /// The first of the healthiest `candidates` whose round trip is near the shortest among them.
    pub fn select_node(&self, candidates: impl Iterator<Item = usize>) -> Option<usize> {
        let get_rank = |index| (self.get_health(index), self.nodes[index].timing.lock().round_trip, index);
        let mut ranks = Vec::from_iter(candidates.map(get_rank));
        let best_health = ranks.iter().map(|(health, ..)| *health).min()?;
        ranks.retain(|(health, ..)| *health == best_health);
        let shortest = ranks.iter().filter_map(|(_, round_trip, _)| *round_trip).min().unwrap_or_default();
        let nearest = ranks.iter().find(|(_, trip, _)| trip.is_some_and(|trip| trip <= shortest + ROUND_TRIP_MARGIN));
        nearest.or(ranks.first()).map(|(.., index)| *index)
    }

    /// The node for the next page of a statement. A page's duration depends on its size, so the rates decide (K29).
    /// Health only breaks ties: a halted node serves history as fast, and a faulty one can report that it is healthy.
    pub(crate) fn select_page_node(&self) -> usize {
        let get_rank = |index: usize| {
            let rate = self.nodes[index].timing.lock().page_rate.filter(|(expiry, _)| Instant::now() < *expiry);
            (index, (self.is_available(index), rate.map_or(f64::INFINITY, |(_, rate)| rate)))
        };
        let ranks = Vec::from_iter(self.list_indexes(self.preferred_index.load(Ordering::Relaxed)).map(get_rank));
        let highest =
            ranks.iter().fold((false, 0.0), |highest, &(_, rank)| if rank > highest { rank } else { highest });
        self.select_node(ranks.iter().filter(|(_, rank)| *rank >= highest).map(|(index, _)| *index)).unwrap_or(0)
    }

    pub(crate) fn record_page(&self, index: usize, entry_count: usize, is_short: bool, duration: Duration) {
        let rate = entry_count as f64 / duration.as_secs_f64().max(f64::EPSILON);
        self.nodes[index].timing.lock().page_rate =
            (is_short || duration > self.options.stall_timeout).then(|| (Instant::now() + PAGE_RATE_DURATION, rate));
    }

    /// Records that another node answered a request that node `index` got first. The penalty doubles if that recurs
    /// right after the previous one, so one lost race costs little, and a node that stays slow is rarely tried.
    pub fn record_bypass(&self, index: usize) {
        let (penalty, now) = (&mut self.nodes[index].timing.lock().bypass_penalty, Instant::now());
        let duration = match *penalty {
            Some((end, _)) if now < end => return,
            Some((end, duration)) if now < end + duration * 2 => MAX_BYPASS_PENALTY.min(duration * 2),
            _ => MIN_BYPASS_PENALTY,
        };
        *penalty = Some((now + duration, duration));
    }

    /// Whether a request whose latest copy is at node `index` may go to `next_index` before its hedge delay.
    pub fn allows_early_hedge(&self, kind: RequestKind, hedge_count: u32, index: usize, next_index: usize) -> bool {
        !kind.is_bulk()
            && hedge_count < MAX_EARLY_HEDGES
            && self.get_health(index) != NodeHealth::Healthy
            && self.get_health(next_index) == NodeHealth::Healthy
    }
}
