//! How late recent proposals were, and so how long to wait for the next one (C15).

use std::collections::VecDeque;

const MIN_SAMPLE_COUNT: usize = 3;
const MAX_SAMPLE_COUNT: usize = 15;
const MEDIAN_FACTOR: u64 = 3;

#[derive(Debug, Default)]
pub(crate) struct ProposalDelays(VecDeque<u64>);

impl ProposalDelays {
    pub fn record_delay(&mut self, delay_ms: u64) {
        self.0.push_front(delay_ms);
        self.0.truncate(MAX_SAMPLE_COUNT);
    }

    /// The delay from which a proposal is overdue. The median ignores a minority of slow or Byzantine proposers.
    pub fn compute_overdue_ms(&self, timeout_ms: u64) -> Option<u64> {
        let mut delays_ms = Vec::from_iter(self.0.iter().copied());
        delays_ms.sort_unstable();
        let median_ms = delays_ms.get(delays_ms.len() / 2).filter(|_| delays_ms.len() >= MIN_SAMPLE_COUNT)?;
        Some(median_ms.saturating_mul(MEDIAN_FACTOR).max(timeout_ms / 5))
    }
}
