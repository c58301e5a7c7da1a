//! The limits that validators enforce on each other's lanes. They follow from the chain, so all nodes agree on them.

use qledger_types::{Membership, Rules};

/// The lanes' rate quota, as a multiple of the rate at which the windows fill. Lanes have equal shares and uneven loads.
const RATE_FACTOR: u64 = 8;
/// A lane's bandwidth for each transaction per second of the network's rate quota.
const LANE_BYTES_PER_TRANSACTION: u64 = 128;
const MIN_LANE_BYTES_PER_SECOND: u64 = 64 << 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LaneLimits {
    /// Unfinalized transactions over all lanes (C31).
    pub backlog_count: u64,
    /// The transactions per second of all lanes together (C32).
    pub network_rate: u64,
    /// The upload of one owner that relays support (C28).
    pub lane_bytes_per_second: u64,
}

impl LaneLimits {
    pub fn from_membership(membership: &Membership) -> Self {
        let Some(rules) = &membership.rules else { return Self::default() };
        let heights = membership.get_window_heights();
        // The part of `window_limit` that blocks of the maximum size can fill.
        let window_limit =
            rules.window_limit.min(membership.get_block_limit().saturating_add(1).saturating_mul(heights));
        Self::from_window(window_limit, heights.saturating_mul(membership.parameters.block_interval_ms.into()))
    }

    fn from_window(window_limit: u64, window_ms: u64) -> Self {
        let network_rate = window_limit.saturating_mul(RATE_FACTOR * 1000).checked_div(window_ms).unwrap_or(u64::MAX);
        let lane_bytes_per_second =
            network_rate.saturating_mul(LANE_BYTES_PER_TRANSACTION).max(MIN_LANE_BYTES_PER_SECOND);
        // A full burst pool settles the whole backlog.
        Self { backlog_count: window_limit / 2, network_rate, lane_bytes_per_second }
    }
}

impl Default for LaneLimits {
    /// Those of rule version 1, which equal the defaults of version 2 with one-second blocks.
    fn default() -> Self {
        let rules = Rules::from_version(2, 1000);
        Self::from_window(rules.window_limit, rules.max_lifetime_ms.into())
    }
}
