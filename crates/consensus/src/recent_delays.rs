//! The median of recent delays, such as those of proposals (C7, C15).

use std::collections::VecDeque;

const MIN_SAMPLE_COUNT: usize = 3;
const MAX_SAMPLE_COUNT: usize = 15;

#[derive(Debug, Default)]
pub(crate) struct RecentDelays(VecDeque<u64>);

impl RecentDelays {
    pub fn record_delay(&mut self, delay_ms: u64) {
        self.0.push_front(delay_ms);
        self.0.truncate(MAX_SAMPLE_COUNT);
    }

    /// The median ignores a minority of slow or Byzantine proposers.
    pub fn compute_median_ms(&self) -> Option<u64> {
        let mut delays_ms = Vec::from_iter(self.0.iter().copied());
        delays_ms.sort_unstable();
        delays_ms.get(delays_ms.len() / 2).copied().filter(|_| delays_ms.len() >= MIN_SAMPLE_COUNT)
    }
}
