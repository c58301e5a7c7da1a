//! The lane count, rates and delays that follow from the network's size and load. See `journal/dissemination.md`.

use qledger_mempool::{compute_bandwidth_rate, compute_group_size};

use crate::context::{Context, RoundView};

/// Longer round trips, and unknown ones, count as this.
pub(super) const MAX_ROUND_TRIP_MS: u64 = 400;
/// Enough for most validators to have an active lane nearby.
const MIN_ACTIVE_LANES: u64 = 4;
/// The active lanes can carry this multiple of the load, because all of it may enter in one region.
const CAPACITY_FACTOR: u64 = 4;
/// What all active lanes together seal while a proposal is imminent.
const TARGET_BATCHES_PER_SECOND: u64 = 400;
/// It also keeps a long halt's batch headers few.
pub(super) const MAX_SEAL_INTERVAL_MS: u64 = 250;

/// The earliest time at which the next block that has not been proposed is due.
pub(super) fn compute_next_due_ms(context: &Context, round: &RoundView) -> u64 {
    let block_interval_ms = u64::from(context.get_membership().parameters.block_interval_ms);
    round.due_ms.saturating_add(if round.has_proposal { block_interval_ms } else { 0 })
}

#[derive(Clone, Copy)]
pub(super) struct Pacing {
    /// Every lane is active, and its owner sends each batch to all validators itself.
    pub is_direct: bool,
    pub active_lane_count: u64,
    /// The transactions per second that `lane_bytes_per_second` allows one lane.
    pub bandwidth_rate: u64,
    /// While a proposal is imminent, and at other times.
    pub seal_interval_ms: u64,
    pub relaxed_seal_interval_ms: u64,
    /// How long a proposer holds a batch before it assumes that the voters will have it.
    pub min_batch_age_ms: u64,
    /// How long a missing batch may still be on its way, or in the verification queue.
    pub fetch_delay_ms: u64,
}

impl Pacing {
    /// `load_rate` is in transactions per second.
    pub fn new(context: &Context, validator_count: u64, load_rate: u64) -> Self {
        let settings = &context.settings;
        let is_direct = validator_count <= settings.max_direct_validators;
        let fanout = if is_direct { validator_count.saturating_sub(1) } else { compute_group_size(validator_count) };
        let bandwidth_rate = compute_bandwidth_rate(settings.lane_bytes_per_second, fanout).max(1);
        let (active_lane_count, default_interval_ms) = if is_direct {
            (validator_count, validator_count / 5)
        } else {
            let loaded_count = load_rate.saturating_mul(CAPACITY_FACTOR).div_ceil(bandwidth_rate).max(1);
            let count = MIN_ACTIVE_LANES.min(validator_count / 4).saturating_add(loaded_count).min(validator_count);
            (count, count.saturating_mul(1000) / TARGET_BATCHES_PER_SECOND)
        };
        let seal_interval_ms = settings.seal_interval_ms.unwrap_or(default_interval_ms.clamp(10, 60));
        let min_relaxed_ms = if context.is_halted() { MAX_SEAL_INTERVAL_MS } else { 100 };
        let relaxed_ms = seal_interval_ms.saturating_mul(5).clamp(min_relaxed_ms, MAX_SEAL_INTERVAL_MS);
        Self {
            is_direct,
            active_lane_count,
            bandwidth_rate,
            seal_interval_ms,
            relaxed_seal_interval_ms: relaxed_ms.max(seal_interval_ms),
            min_batch_age_ms: (load_rate / 4000).clamp(2, 50),
            fetch_delay_ms: (load_rate / 2000).saturating_add(25).min(250),
        }
    }
}
