//! Whether C8 would let this node prevote the blocks that the others finalize, without slowing the chain.
//! Only reports and the admission of changes use it.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use qledger_consensus::MAX_CLOCK_LEAD_MS;
use qledger_registry::select_proposer;
use qledger_types::FinalizedBlock;

use crate::Now;
use crate::context::Context;

const MIN_SAMPLE_COUNT: usize = 4;
const MAX_SAMPLE_COUNT: usize = 10;
/// A node's first block may be old or its own, and so hide a slow clock.
const MIN_CONFIRMING_SAMPLE_COUNT: usize = 2;
/// The three base timeouts of C8, and one for the time from a block's prevotes until it reaches an observer.
const OBSERVER_AGE_TIMEOUT_COUNT: u64 = 4;

/// For each recent finalized block, the offsets of the wall clock from the monotonic clock with which C8 accepts it.
/// So a step or a correction of the wall clock shows at once, also in a halt.
#[derive(Default)]
pub(crate) struct ClockCheck {
    samples: VecDeque<RangeInclusive<i128>>,
    /// The monotonic time since which every finalized block has had the lowest valid time.
    lowest_since_ms: Option<u64>,
}

impl ClockCheck {
    pub fn record_block_time(&mut self, context: &Context, finalized: &FinalizedBlock) {
        let is_lowest = finalized.block.header.time_ms == context.tip.time_ms.saturating_add(1);
        self.lowest_since_ms = is_lowest.then(|| self.lowest_since_ms.unwrap_or(context.now.monotonic_ms));
    }

    /// Whether a quorum has accepted the lowest times for longer than C8 allows, unless they are ahead of its clocks.
    /// A validator's own blocks are then like any other's.
    pub fn is_chain_time_ahead(&self, context: &Context) -> bool {
        let min_duration_ms = context.settings.clock_tolerance_ms.saturating_mul(2);
        self.lowest_since_ms.is_some_and(|since_ms| context.now.monotonic_ms.saturating_sub(since_ms) > min_duration_ms)
    }

    pub fn record_sample(&mut self, accepted_offsets_ms: RangeInclusive<i128>) {
        self.samples.push_front(accepted_offsets_ms);
        self.samples.truncate(MAX_SAMPLE_COUNT);
    }

    fn count_accepted(&self, now: Now, margin_ms: u64) -> usize {
        let offset_ms = i128::from(now.unix_ms).saturating_sub(now.monotonic_ms.into());
        let (min_ms, max_ms) = (offset_ms.saturating_sub(margin_ms.into()), offset_ms.saturating_add(margin_ms.into()));
        self.samples.iter().filter(|offsets_ms| *offsets_ms.start() <= max_ms && min_ms <= *offsets_ms.end()).count()
    }

    /// A slow clock still accepts some blocks: those with the lowest possible time.
    pub fn is_clock_wrong(&self, now: Now) -> bool {
        self.is_clock_wrong_beyond(now, 0)
    }

    /// Whether the clock misses most samples by more than `margin_ms`.
    pub fn is_clock_wrong_beyond(&self, now: Now, margin_ms: u64) -> bool {
        self.samples.len() >= MIN_SAMPLE_COUNT
            && self.count_accepted(now, margin_ms).saturating_mul(3) < self.samples.len()
    }

    /// Unlike the negation of [`Self::is_clock_wrong`], it is false without samples.
    pub fn is_clock_confirmed(&self, now: Now) -> bool {
        self.count_accepted(now, 0) >= MIN_CONFIRMING_SAMPLE_COUNT && !self.is_clock_wrong(now)
    }
}

/// How long a slow clock may delay a prevote. A longer wait would delay the next block too.
pub(crate) fn compute_max_wait_ms(context: &Context) -> u64 {
    u64::from(context.get_membership().parameters.block_interval_ms).max(context.settings.base_timeout_ms)
}

/// Any slow clock proposes and accepts such a block, so it is no sample. A sole validator has no other blocks.
pub(crate) fn is_own_block_with_lowest_time(context: &Context, finalized: &FinalizedBlock) -> bool {
    let header = &finalized.block.header;
    header.time_ms == context.tip.time_ms.saturating_add(1)
        && context.peers.count_members() > 1
        && context.validator == Some(select_proposer(&context.tip.registry, header.height, header.round))
}

/// The sample of an observer, which receives no proposals. `None` unless `finalized` is the newest block and was built
/// in its last round.
pub(crate) fn estimate_accepted_offsets_ms(
    context: &Context,
    finalized: &FinalizedBlock,
) -> Option<RangeInclusive<i128>> {
    let header = &finalized.block.header;
    // With the highest claim, one Byzantine validator could suppress every sample, and so keep any addition staged.
    let newest_height = context.peers.compute_connected_height(context.get_membership())?;
    let offset_ms = i128::from(header.time_ms).saturating_sub(context.now.monotonic_ms.into());
    let max_age_ms = context.settings.base_timeout_ms.saturating_mul(OBSERVER_AGE_TIMEOUT_COUNT);
    let max_lead_ms = compute_max_wait_ms(context).min(max_age_ms).saturating_add(MAX_CLOCK_LEAD_MS);
    // As for a validator (C8). While the chain's time is ahead of the clocks, every block has the lowest valid time.
    let is_lowest = header.time_ms == context.tip.time_ms.saturating_add(1);
    let min_offset_ms = if is_lowest { i128::MIN } else { offset_ms.saturating_sub(max_lead_ms.into()) };
    (newest_height <= header.height && header.round == finalized.certificate.round)
        .then(|| min_offset_ms..=offset_ms.saturating_add(max_age_ms.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_bug_889_clock_without_samples_is_not_confirmed() {
        let (mut check, now) = (ClockCheck::default(), Now { unix_ms: 0, monotonic_ms: 0 });
        for is_confirmed in [false, false, true] {
            assert_eq!(check.is_clock_confirmed(now), is_confirmed);
            assert!(!check.is_clock_confirmed(Now { unix_ms: 60_000, ..now }));
            check.record_sample(-1000..=1000);
        }
    }

    #[test]
    fn test_bug_3640_margin_covers_slow_finality() {
        let mut check = ClockCheck::default();
        (0..10).for_each(|_| check.record_sample(60_000..=62_000));
        let is_wrong = |unix_ms| check.is_clock_wrong_beyond(Now { unix_ms, monotonic_ms: 0 }, 10_000);
        assert_eq!([49_999, 50_000, 72_000, 72_001].map(is_wrong), [true, false, false, true]);
    }

    #[test]
    fn test_bug_606_own_block_hides_no_slow_clock() {
        let mut check = ClockCheck::default();
        (0..9).for_each(|_| check.record_sample(59_000..=61_000));
        check.record_sample(0..=61_000);
        assert!(check.is_clock_wrong(Now { unix_ms: 0, monotonic_ms: 0 }));
        assert!(!check.is_clock_wrong(Now { unix_ms: 60_000, monotonic_ms: 0 }));
    }
}
