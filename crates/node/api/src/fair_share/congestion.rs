//! Finds the rate at which heavy flows do not slow the network's blocks noticeably.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use super::ORDINARY_RATE;
use crate::drain::Drain;

/// The tolerated growth of the block delay, as a part of the usual latency.
const TOLERANCE: f64 = 0.07;
/// A batch needs about the usual block delay to reach the proposer, and at least this.
const MIN_DISSEMINATION_MS: f64 = 40.0;
const INITIAL_PACING_RATE: f64 = 8192.0;
const MIN_PACING_RATE: f64 = 4096.0;
const MAX_PACING_RATE: f64 = 1e7;
/// Per block.
const DECREASE_FACTOR: f64 = 0.85;
const INCREASE_PER_SECOND: f64 = 10_000.0;
/// The median of this many blocks hides a failed round and one proposer's clock error.
const DELAY_SAMPLE_COUNT: usize = 5;
/// The weight of one block in the usual delay.
const USUAL_DELAY_WEIGHT: f64 = 0.05;
/// Over which a rate is measured.
pub const RATE_PERIOD: Duration = Duration::from_secs(1);

/// Approximates the sum of the last `period` by exponential decay.
#[derive(Default)]
pub struct DecayingSum(Option<(f64, Instant)>);

impl DecayingSum {
    pub fn get_sum(&self, now: Instant, period: Duration) -> f64 {
        self.0.map_or(0.0, |(sum, time)| sum * (-(now - time).div_duration_f64(period)).exp())
    }

    pub fn add_count(&mut self, count: usize, now: Instant, period: Duration) {
        self.0 = Some((self.get_sum(now, period) + count as f64, now));
    }
}

pub struct BlockSample {
    pub block_interval: Duration,
    pub lane_count: usize,
    pub receipt_count: usize,
    /// The receipts of transactions that entered through other nodes.
    pub remote_count: usize,
    /// From the block's time to its publication here. It includes the difference between two clocks.
    pub delay_ms: f64,
    /// Whether it is known to hold a transaction outside any bulk or group.
    pub has_singles: bool,
    pub drain: Drain,
}

pub struct Congestion {
    /// Transactions per second for each paced flow.
    pub pacing_rate: f64,
    receipts: DecayingSum,
    recent_delays_ms: VecDeque<f64>,
    /// The block delay under ordinary load.
    usual_delay_ms: f64,
    block_count: u64,
}

impl Default for Congestion {
    fn default() -> Self {
        let (receipts, recent_delays_ms, usual_delay_ms, block_count) = Default::default();
        Self { pacing_rate: INITIAL_PACING_RATE, receipts, recent_delays_ms, usual_delay_ms, block_count }
    }
}

impl Congestion {
    /// `is_limiting`: a flow waits for the pacing rate. `pending_age`: of the oldest request that missed `block`.
    pub fn record_block(&mut self, block: &BlockSample, is_limiting: bool, pending_age: Duration, now: Instant) {
        self.receipts.add_count(block.receipt_count, now, RATE_PERIOD);
        self.recent_delays_ms.truncate(DELAY_SAMPLE_COUNT - 1);
        self.recent_delays_ms.push_front(block.delay_ms);
        let mut delays_ms = Vec::from(self.recent_delays_ms.clone());
        delays_ms.sort_by(f64::total_cmp);
        let delay_ms = delays_ms[delays_ms.len() / 2];

        let is_ordinary = self.receipts.get_sum(now, RATE_PERIOD) <= ORDINARY_RATE;
        self.block_count += 1;
        let usual_ms = &mut self.usual_delay_ms;
        // A delay that remains at the lowest pacing rate has another cause.
        if is_ordinary || delay_ms < *usual_ms || self.pacing_rate <= MIN_PACING_RATE {
            *usual_ms += USUAL_DELAY_WEIGHT.max(1.0 / self.block_count as f64) * (delay_ms - *usual_ms);
        }
        let tolerance_ms = TOLERANCE * (block.block_interval.as_secs_f64() * 1000.0 + usual_ms.max(0.0));
        let wait_ms = pending_age.as_secs_f64() * 1000.0 - block.delay_ms.max(0.0);
        let has_queue = wait_ms > usual_ms.max(MIN_DISSEMINATION_MS);
        let step = INCREASE_PER_SECOND * block.block_interval.as_secs_f64();
        if !is_ordinary && (has_queue || delay_ms.min(block.delay_ms) > *usual_ms + tolerance_ms) {
            self.pacing_rate *= DECREASE_FACTOR;
        } else if is_limiting {
            self.pacing_rate += step;
        } else {
            self.pacing_rate += (INITIAL_PACING_RATE - self.pacing_rate).clamp(-step, step);
        }
        self.pacing_rate = self.pacing_rate.clamp(MIN_PACING_RATE, MAX_PACING_RATE);
    }
}
