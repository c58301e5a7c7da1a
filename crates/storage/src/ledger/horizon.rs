//! Which blocks are a day old. A jump of a quorum's clocks leaves the same block times as a halt, so neither counts.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use qledger_types::Height;

use super::{PAYMENT_HORIZON_MS, Shared};
use crate::error::Result;

/// The most that the interval between two consecutive blocks adds to the chain's running time.
const MAX_COUNTED_INTERVAL_MS: u64 = 60_000;

#[derive(Default)]
pub(super) struct Horizon {
    /// The highest block that was found to be a day old.
    height: AtomicU64,
    /// The block times that bisection has read in the last day of running time: about two for each minute, and at most
    /// 64 for each longer interval.
    block_times: Mutex<BTreeMap<Height, u64>>,
}

impl Shared {
    fn read_block_time(&self, height: Height) -> Result<Option<u64>> {
        match self.get_block_summary(height)? {
            Some(summary) => Ok(Some(summary.block.header.time_ms)),
            None => self.read_pruned_time(height),
        }
    }

    /// Whether the head's time is [`PAYMENT_HORIZON_MS`] after that of `height`. False if that block is unknown.
    pub(super) fn is_day_before_head(&self, height: Height) -> Result<bool> {
        let head_time_ms = self.get_head().certified.as_ref().map_or(0, |certified| certified.header.time_ms);
        let time_ms = self.read_block_time(height)?;
        Ok(time_ms.is_some_and(|time_ms| head_time_ms.saturating_sub(time_ms) >= PAYMENT_HORIZON_MS))
    }

    /// Whether the consecutive known blocks up to the head, from `first_height` on, have a running time of
    /// `min_payment_age_ms`.
    fn has_min_running_time(&self, first_height: Height) -> Result<bool> {
        let (head, block_times) = (self.get_head(), &self.horizon.block_times);
        let (mut upper_height, mut upper_time_ms) = (head.tip.height, head.tip.time_ms);
        let known = &self.list_readable_heights(upper_height) | &self.stores.pruned_payments.list_heights();
        let first_height = known.get(&upper_height).map_or(upper_height, |heights| heights.start).max(first_height);
        let Some(first_time_ms) = self.read_block_time(first_height)? else { return Ok(false) };
        let mut remaining_ms = self.stores.options.settings.min_payment_age_ms;
        while remaining_ms > 0 {
            if upper_height <= first_height {
                return Ok(false);
            }
            let (lower_height, lower_time_ms) = (block_times.lock().range(first_height..upper_height).next_back())
                .map_or((first_height, first_time_ms), |(height, time_ms)| (*height, *time_ms));
            let interval_ms = upper_time_ms.saturating_sub(lower_time_ms);
            if interval_ms <= MAX_COUNTED_INTERVAL_MS || lower_height + 1 == upper_height {
                remaining_ms = remaining_ms.saturating_sub(interval_ms.min(MAX_COUNTED_INTERVAL_MS));
                (upper_height, upper_time_ms) = (lower_height, lower_time_ms);
            } else {
                let middle_height = lower_height.midpoint(upper_height);
                let Some(time_ms) = self.read_block_time(middle_height)? else { return Ok(false) };
                block_times.lock().insert(middle_height, time_ms);
            }
        }
        block_times.lock().retain(|height, _| *height >= upper_height);
        Ok(true)
    }

    pub(super) fn is_horizon_covered(&self, first_height: Height) -> Result<bool> {
        if first_height <= self.horizon.height.load(Ordering::Relaxed).max(1) {
            return Ok(true);
        }
        let is_covered = self.is_day_before_head(first_height)? && self.has_min_running_time(first_height)?;
        if is_covered {
            self.horizon.height.fetch_max(first_height, Ordering::Relaxed);
        }
        Ok(is_covered)
    }

    /// The height below which payment ids may be deleted, after examining the block at `height`.
    pub(super) fn find_payment_floor(&self, height: Height) -> Result<Height> {
        self.is_horizon_covered(height)?;
        Ok(self.horizon.height.load(Ordering::Relaxed))
    }
}
