//! The token bucket that lets a block exceed its height's share of `window_limit` (C6).

use crate::{MAX_VERSION_2_BLOCK_TRANSACTIONS, Membership, Registry};

impl Membership {
    /// Half of `window_limit`. Rule version 1 has no such limit, and so no pool.
    pub fn get_burst_capacity(&self) -> u64 {
        self.rules.as_ref().map_or(0, |rules| rules.window_limit / 2)
    }

    /// What each height adds to the pool: its share of the other half.
    pub fn get_burst_refill(&self) -> u64 {
        self.get_burst_capacity() / self.get_window_heights()
    }
}

impl Registry {
    /// Whether blocks have the burst pool (C6) and the proposer schedule (C5) of consensus version 2.
    pub fn has_consensus_version_2(&self) -> bool {
        self.progress.burst_usage.is_some()
    }

    /// The most transactions in a valid block at this height. Any `get_window_heights` consecutive blocks hold at most
    /// `window_limit`.
    pub fn get_block_limit(&self) -> u64 {
        let membership = &self.membership;
        self.progress.burst_usage.filter(|_| membership.rules.is_some()).map_or(membership.get_block_limit(), |usage| {
            let credit = membership.get_burst_capacity().saturating_sub(usage) + membership.get_burst_refill();
            credit.min(MAX_VERSION_2_BLOCK_TRANSACTIONS)
        })
    }

    /// What the pool holds before this height's refill. Without a pool it is the block limit.
    pub fn get_burst_credit(&self) -> u64 {
        let membership = &self.membership;
        let usage = self.progress.burst_usage.filter(|_| membership.rules.is_some());
        usage.map_or(membership.get_block_limit(), |usage| membership.get_burst_capacity().saturating_sub(usage))
    }

    /// Whether a block whose body has `declared_count` may hold `transaction_count` transactions. A count above the
    /// true one would drain the pool at no cost.
    pub fn is_count_valid(&self, declared_count: Option<u32>, transaction_count: u64) -> bool {
        match declared_count {
            Some(declared_count) => u64::from(declared_count) == transaction_count,
            None if self.has_consensus_version_2() && self.membership.rules.is_some() => {
                transaction_count <= self.membership.get_burst_refill()
            }
            None => true,
        }
    }

    /// The pool's usage after a block with `declared_count`. A block without one uses up its height's refill.
    pub fn compute_burst_usage(&self, declared_count: Option<u32>) -> Option<u64> {
        let refill = self.membership.get_burst_refill();
        let usage = self.progress.burst_usage?.saturating_add(declared_count.map_or(refill, u64::from));
        Some(usage.saturating_sub(refill).min(self.membership.get_burst_capacity()))
    }
}
