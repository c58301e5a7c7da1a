//! Whether C8 would let this node prevote the blocks that the others finalize. Only reports use it.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use crate::Now;

const MIN_SAMPLE_COUNT: usize = 4;
const MAX_SAMPLE_COUNT: usize = 10;

/// For each recent finalized block, the offsets of the wall clock from the monotonic clock with which C8 accepts it.
/// So a step or a correction of the wall clock shows at once, also in a halt.
#[derive(Default)]
pub(crate) struct ClockCheck(VecDeque<RangeInclusive<i128>>);

impl ClockCheck {
    pub fn record_sample(&mut self, accepted_offsets_ms: RangeInclusive<i128>) {
        self.0.push_front(accepted_offsets_ms);
        self.0.truncate(MAX_SAMPLE_COUNT);
    }

    /// A slow clock still accepts some blocks: its own, which have the lowest possible time.
    pub fn is_clock_wrong(&self, now: Now) -> bool {
        let offset_ms = i128::from(now.unix_ms).saturating_sub(now.monotonic_ms.into());
        let accepted_count = self.0.iter().filter(|offsets_ms| offsets_ms.contains(&offset_ms)).count();
        self.0.len() >= MIN_SAMPLE_COUNT && accepted_count.saturating_mul(3) < self.0.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_bug_606_own_block_hides_no_slow_clock() {
        let mut check = ClockCheck::default();
        (0..9).for_each(|_| check.record_sample(59_000..=61_000));
        check.record_sample(0..=61_000);
        assert!(check.is_clock_wrong(Now { unix_ms: 0, monotonic_ms: 0 }));
        assert!(!check.is_clock_wrong(Now { unix_ms: 60_000, monotonic_ms: 0 }));
    }
}
