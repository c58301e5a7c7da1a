//! The lane count, rates and delays that follow from the network's size and load. See `journal/dissemination.md`.

use qledger_mempool::{Lanes, compute_bandwidth_rate, compute_group_size};

use crate::context::{Context, RoundView};

/// Longer round trips, and unknown ones, count as this.
pub(super) const MAX_ROUND_TRIP_MS: u64 = 400;
/// In transactions per second. Only the load above it delays seals and cuts, or a paced member would delay the others.
const MAX_UNDELAYED_RATE: u64 = 30_000;
/// In a halt, where it keeps the batch headers few.
pub(super) const MAX_SEAL_INTERVAL_MS: u64 = 250;

/// The earliest time at which the next block that has not been proposed is due.
pub(super) fn compute_next_due_ms(context: &Context, round: &RoundView) -> u64 {
    let block_interval_ms = u64::from(context.get_membership().parameters.block_interval_ms);
    round.due_ms.saturating_add(if round.has_proposal { block_interval_ms } else { 0 })
}

#[derive(Clone, Copy)]
pub(super) struct Pacing {
    /// Enough for the whole load, because all of it may enter in one region.
    pub lanes_per_region: u64,
    /// The transactions per second that `lane_bytes_per_second` allows one lane.
    pub bandwidth_rate: u64,
    pub seal_interval_ms: u64,
    /// How long a proposer holds a batch before it assumes that the voters will have it.
    pub min_batch_age_ms: u64,
    /// How long a missing batch may still be on its way, or in the verification queue.
    pub fetch_delay_ms: u64,
}

impl Pacing {
    /// `load_rate` is in transactions per second.
    pub fn new(context: &Context, lanes: &Lanes, load_rate: u64) -> Self {
        let fanout = compute_group_size(lanes.get_active_count());
        let bytes_per_second = context.settings.lane_bytes_per_second.min(lanes.get_limits().lane_bytes_per_second);
        let bandwidth_rate = compute_bandwidth_rate(bytes_per_second, fanout).max(1);
        // An owner sends about 2,000 copies per second. A heavy load needs larger batches, which cost less CPU.
        let block_interval_ms = u64::from(context.get_membership().parameters.block_interval_ms);
        let excess_rate = load_rate.saturating_sub(MAX_UNDELAYED_RATE);
        let seal_interval_ms = (fanout / 2).max(excess_rate / 5000).max(block_interval_ms / 100).clamp(4, 60);
        Self {
            lanes_per_region: load_rate.div_ceil(bandwidth_rate).max(1),
            bandwidth_rate,
            seal_interval_ms: if context.is_halted() { MAX_SEAL_INTERVAL_MS } else { seal_interval_ms },
            min_batch_age_ms: (excess_rate / 8000).clamp(1, 50),
            fetch_delay_ms: (load_rate / 2000).saturating_add(10).min(250),
        }
    }
}
