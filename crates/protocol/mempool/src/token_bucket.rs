//! A token bucket that counts transactions, on a clock that the caller supplies.

use qledger_types::MAX_BATCH_TRANSACTIONS;

const MS_PER_SECOND: u64 = 1000;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Quota {
    pub rate_per_second: u64,
    /// The credit of a full bucket.
    pub burst_count: u64,
}

impl Quota {
    /// A quota whose bucket fills in `burst_ms`.
    pub fn from_duration(rate_per_second: u64, burst_ms: u64) -> Self {
        Self { rate_per_second, burst_count: rate_per_second.saturating_mul(burst_ms) / MS_PER_SECOND }
    }
}

/// Starts full. Each call takes the quota, because it changes with the validator count.
#[derive(Debug, Clone, Copy, Default)]
pub struct TokenBucket {
    /// What the bucket lacked at `charged_at_ms`, in thousandths of a transaction.
    deficit: u64,
    charged_at_ms: u64,
}

impl TokenBucket {
    fn compute_deficit(&self, quota: Quota, now_ms: u64) -> u64 {
        self.deficit.saturating_sub(quota.rate_per_second.saturating_mul(now_ms.saturating_sub(self.charged_at_ms)))
    }

    /// What the bucket lacks, in transactions.
    pub fn count_used(&self, quota: Quota, now_ms: u64) -> u64 {
        self.compute_deficit(quota, now_ms).div_ceil(MS_PER_SECOND)
    }

    pub fn compute_credit(&self, quota: Quota, now_ms: u64) -> u64 {
        quota.burst_count.saturating_sub(self.count_used(quota, now_ms))
    }

    /// Charges `count` even without credit. The debt is at most one batch, so the bucket soon has credit again.
    pub fn charge_count(&mut self, quota: Quota, now_ms: u64, count: u64) {
        let max_deficit = quota.burst_count.saturating_add(MAX_BATCH_TRANSACTIONS as u64).saturating_mul(MS_PER_SECOND);
        self.deficit =
            self.compute_deficit(quota, now_ms).saturating_add(count.saturating_mul(MS_PER_SECOND)).min(max_deficit);
        self.charged_at_ms = now_ms;
    }

    /// Charges `count` if there is any credit, and returns whether it did.
    pub fn try_overdraw_count(&mut self, quota: Quota, now_ms: u64, count: u64) -> bool {
        let has_credit = self.compute_credit(quota, now_ms) > 0;
        if has_credit {
            self.charge_count(quota, now_ms, count);
        }
        has_credit
    }

    /// Charges `count` if the credit covers it, and returns whether it did.
    pub fn try_charge_count(&mut self, quota: Quota, now_ms: u64, count: u64) -> bool {
        let has_credit = count <= self.compute_credit(quota, now_ms);
        if has_credit {
            self.charge_count(quota, now_ms, count);
        }
        has_credit
    }
}
