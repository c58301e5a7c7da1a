//! Which blocks are a day old. Block times alone do not show it, because they jump with a quorum's clocks.

use std::collections::VecDeque;
use std::time::{Duration, Instant, UNIX_EPOCH};

use parking_lot::Mutex;
use qledger_types::Height;

use super::{PAYMENT_HORIZON_MS, Shared};
use crate::error::Result;

/// For each `min_payment_age_ms`.
const HEAD_SAMPLE_COUNT: u32 = 256;

#[derive(Clone, Copy, Default)]
struct BlockTime {
    height: Height,
    time_ms: u64,
}

#[derive(Default)]
pub(super) struct Horizon {
    /// The highest block that was found to be a day old. That can become false when the clock is corrected.
    block: Mutex<BlockTime>,
    head_samples: Mutex<HeadSamples>,
}

/// Past heights of the head, by the monotonic clock. Ascending.
#[derive(Default)]
struct HeadSamples(VecDeque<(Instant, Height)>);

impl HeadSamples {
    /// Records `height`, and returns one that the head had reached `age` before `now`, or 0.
    fn advance_head(&mut self, now: Instant, height: Height, age: Duration) -> Height {
        if self.0.back().is_none_or(|(time, _)| now - *time >= age / HEAD_SAMPLE_COUNT) {
            self.0.push_back((now, height));
        }
        let aged_count = self.0.partition_point(|(time, _)| now - *time >= age);
        self.0.drain(..aged_count.saturating_sub(1));
        if aged_count > 0 { self.0[0].1 } else { 0 }
    }
}

impl Shared {
    /// The highest block that is a day old without any wall clock: by this ledger's uptime, or by the block interval.
    fn compute_aged_height(&self) -> Height {
        let (tip, age_ms) = (&self.get_head().tip, self.stores.options.settings.min_payment_age_ms);
        let height_count = age_ms.div_ceil(tip.registry.membership.parameters.block_interval_ms.into());
        let mut samples = self.horizon.head_samples.lock();
        let sampled_height = samples.advance_head(Instant::now(), tip.height, Duration::from_millis(age_ms));
        sampled_height.max(tip.height.saturating_sub(height_count))
    }

    /// By the head's time, and by a second measure.
    fn is_day_old(&self, BlockTime { height, time_ms }: BlockTime) -> bool {
        let head_time_ms = self.get_head().certified.as_ref().map_or(0, |certified| certified.header.time_ms);
        let clock_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let is_old_at = |now_ms: u64| now_ms.saturating_sub(time_ms) >= PAYMENT_HORIZON_MS;
        is_old_at(head_time_ms) && (is_old_at(clock_ms) || height <= self.compute_aged_height())
    }

    fn compute_horizon_height(&self) -> Height {
        let block = *self.horizon.block.lock();
        if self.is_day_old(block) { block.height } else { 0 }
    }

    pub(super) fn is_horizon_covered(&self, first_height: Height) -> Result<bool> {
        if first_height <= 1 || first_height <= self.compute_horizon_height() {
            return Ok(true);
        }
        let time_ms = match self.get_block_summary(first_height)? {
            Some(summary) => Some(summary.block.header.time_ms),
            None => self.read_pruned_time(first_height)?,
        };
        let block = time_ms.map(|time_ms| BlockTime { height: first_height, time_ms });
        let Some(block) = block.filter(|block| self.is_day_old(*block)) else { return Ok(false) };
        let mut known = self.horizon.block.lock();
        if known.height < block.height || !self.is_day_old(*known) {
            *known = block;
        }
        Ok(true)
    }

    /// The height below which payment ids may be deleted, after examining the block at `height`. A deletion is final,
    /// so it never rests on the local clock, which may have jumped with the others.
    pub(super) fn find_payment_floor(&self, height: Height) -> Result<Height> {
        self.is_horizon_covered(height)?;
        Ok(self.compute_horizon_height().min(self.compute_aged_height()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn samples_return_the_height_of_a_day_ago_and_stay_bounded() {
        let (mut samples, start_time) = (HeadSamples::default(), Instant::now());
        for minute in 0..5000 {
            let now = start_time + Duration::from_mins(minute);
            let aged_height = samples.advance_head(now, minute, Duration::from_hours(24));
            assert!((minute.saturating_sub(1446)..=minute.saturating_sub(1440)).contains(&aged_height), "{minute}");
            assert!(samples.0.len() <= HEAD_SAMPLE_COUNT as usize + 2);
        }
    }
}
