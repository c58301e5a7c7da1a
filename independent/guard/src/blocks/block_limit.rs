//! The block limit and the burst pool (formats.md).

use crate::formats::{Membership, RuleSettings};

const MAX_VERSION_1_TRANSACTIONS: u64 = 524_288;
const MAX_BLOCK_TRANSACTIONS: u64 = 245_760;

impl RuleSettings {
    /// Returns `max_lifetime` of V10.
    pub fn get_lifetime_heights(&self, block_interval_ms: u32) -> u32 {
        self.max_lifetime_ms.div_ceil(block_interval_ms.max(1))
    }

    pub fn get_window_heights(&self, block_interval_ms: u32) -> u64 {
        self.get_lifetime_heights(block_interval_ms).max(if self.version >= 4 { 256 } else { 1024 }).into()
    }
}

/// The burst pool of consensus version 2.
#[derive(Clone, Copy, Default)]
pub struct BurstPool {
    pub capacity: u64,
    pub refill: u64,
}

impl BurstPool {
    pub fn from_membership(membership: &Membership) -> Self {
        membership.rules.as_ref().map_or_else(BurstPool::default, |rules| {
            let capacity = rules.settings.window_limit / 2;
            let refill = capacity / rules.settings.get_window_heights(membership.parameters.block_interval_ms);
            BurstPool { capacity, refill }
        })
    }

    pub fn compute_next_usage(&self, burst_usage: u64, transaction_count: Option<u32>) -> u64 {
        let transaction_count = transaction_count.map_or(self.refill, u64::from);
        burst_usage.saturating_add(transaction_count).saturating_sub(self.refill).min(self.capacity)
    }
}

/// Returns the most transactions of a block. `has_count` says whether its body states a `transaction_count`.
pub fn compute_block_limit(membership: &Membership, burst_usage: Option<u64>, has_count: bool) -> u64 {
    let Some(rules) = &membership.rules else { return MAX_VERSION_1_TRANSACTIONS };
    let pool = BurstPool::from_membership(membership);
    let limit = match burst_usage {
        None => {
            rules.settings.window_limit / rules.settings.get_window_heights(membership.parameters.block_interval_ms)
        }
        Some(usage) if has_count => pool.capacity.saturating_sub(usage) + pool.refill,
        Some(_) => pool.refill,
    };
    limit.min(MAX_BLOCK_TRANSACTIONS)
}
