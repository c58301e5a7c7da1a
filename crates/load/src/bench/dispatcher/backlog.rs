//! Detects an overload from the age of the rows in each block. When processors are the limit, blocks are not full and
//! nodes report a small backlog, but a copy of a waiting row would only lengthen the queues.

use std::time::Duration;

#[derive(Default)]
pub(super) struct Backlog {
    /// The scheduled time of each row in the block that is being received.
    schedule_us: Vec<u64>,
    /// Their median in the latest block.
    median_us: Option<u64>,
    /// Whether most rows of the latest block were late.
    pub is_present: bool,
}

impl Backlog {
    pub fn record_row(&mut self, scheduled_us: u64) {
        self.schedule_us.push(scheduled_us);
    }

    pub fn finish_block(&mut self, now_us: u64, hedge_delay: Duration) {
        let row_count = self.schedule_us.len();
        self.median_us = (row_count > 0).then(|| *self.schedule_us.select_nth_unstable(row_count / 2).1);
        self.is_present = self.median_us.is_some_and(|time_us| Duration::from_micros(now_us - time_us) > hedge_delay);
        self.schedule_us.clear();
    }

    /// A block has not passed over a row that is newer than most of its own.
    pub fn limit_passed_over_us(&self, previous_block_us: u64) -> u64 {
        self.median_us.map_or(previous_block_us, |median_us| median_us.min(previous_block_us))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_block_of_mostly_late_rows_shows_a_backlog() {
        let mut backlog = Backlog::default();
        let cases = [(&[950, 10, 920][..], (false, 900)), (&[950, 10, 20], (true, 20)), (&[], (false, 900))];
        for (schedule_us, expected) in cases {
            schedule_us.iter().for_each(|time_us| backlog.record_row(*time_us));
            backlog.finish_block(1000, Duration::from_micros(500));
            assert_eq!((backlog.is_present, backlog.limit_passed_over_us(900)), expected, "{schedule_us:?}");
        }
    }
}
