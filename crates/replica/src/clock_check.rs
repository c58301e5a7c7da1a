//! Whether C8 would let this node prevote the blocks that the others finalize. Only reports and the admission of changes use it.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use qledger_types::FinalizedBlock;

use crate::Now;
use crate::context::Context;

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

/// The sample of an observer, which receives no proposals. `None` unless `finalized` is the newest block and was built
/// in its last round. It allows the widest limit of C8, because the block arrives only after its finality.
pub(crate) fn estimate_accepted_offsets_ms(
    context: &Context,
    finalized: &FinalizedBlock,
) -> Option<RangeInclusive<i128>> {
    let header = &finalized.block.header;
    let max_height = context.peers.list_validators().map(|(_, _, peer)| peer.finalized_height).max()?;
    let offset_ms = i128::from(header.time_ms).saturating_sub(context.now.monotonic_ms.into());
    let tolerance_ms = context.settings.clock_tolerance_ms.into();
    (max_height <= header.height && header.round == finalized.certificate.round)
        .then(|| offset_ms.saturating_sub(tolerance_ms)..=offset_ms.saturating_add(tolerance_ms))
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
