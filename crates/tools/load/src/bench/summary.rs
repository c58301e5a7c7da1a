//! Checks and counts the rows that the dispatcher has retired, so that a run need not keep them.

use std::collections::BTreeMap;

use qledger_types::Height;
use rustc_hash::FxHashMap;

use super::{LatencySummary, Report, RowResult, Run, Transfer, TransferResult, WindowReport};

/// Consecutive rows, and the last block whose receipts they reflect.
pub type RetiredRows = (Vec<Transfer>, Height);

/// Counts rows by the bits of their latency in milliseconds, which order like the latencies. Those are whole
/// microseconds, so the percentiles are exact, and the size does not depend on the number of rows.
#[derive(Default)]
struct LatencyCounts(FxHashMap<u32, u64>);

impl LatencyCounts {
    fn build_summary(&self) -> LatencySummary {
        let (counts, row_count) = (BTreeMap::from_iter(&self.0), self.0.values().sum::<u64>());
        let [p50_ms, p99_ms, max_ms] = [50, 99, 100].map(|percent| {
            let mut cumulative_count = 0;
            let percentile = counts.iter().find(|(_, count)| {
                cumulative_count += **count;
                cumulative_count >= (row_count * percent).div_ceil(100)
            });
            percentile.map_or(0.0, |(bits, _)| f32::from_bits(**bits))
        });
        LatencySummary { p50_ms, p99_ms, max_ms }
    }
}

#[derive(Default)]
pub struct RowSummary {
    /// Only the fields that describe rows are set.
    pub report: Report,
    /// Empty unless `keeps_results` is set.
    pub results: Vec<RowResult>,
    /// Results that name a block above the last certified one.
    pub unchecked_count: u64,
    distinct_settled_count: u64,
    end_us: u64,
    window_start_s: u64,
    window_latencies: LatencyCounts,
    latencies: LatencyCounts,
}

impl RowSummary {
    /// `chunks` must be in the order of the schedule.
    pub(super) fn from_chunks(run: &Run, chunks: impl Iterator<Item = RetiredRows>) -> Self {
        let mut summary = Self::default();
        for (transfers, followed_height) in chunks {
            for transfer in &transfers {
                summary.check_result(run, transfer, followed_height);
                summary.count_transfer(run, transfer);
            }
        }
        summary.close_window();
        summary.report.latency = summary.latencies.build_summary();
        summary.report.seconds = summary.end_us as f64 / 1e6;
        if summary.end_us > 0 {
            summary.report.transfers_per_s = summary.distinct_settled_count as f64 / summary.report.seconds;
        }
        summary
    }

    fn check_result(&mut self, run: &Run, transfer: &Transfer, followed_height: Height) {
        let (row, certified) = (self.report.sent as usize, transfer.certified);
        let is_first_submission = transfer.submission_count == 1 && transfer.original_row == row;
        match (transfer.result, certified) {
            (TransferResult::Executed(execution), _) if Some(execution) == certified => {
                self.report.check.receipts_checked += 1;
            }
            (TransferResult::Executed(execution), None) if execution.height > followed_height => {
                self.unchecked_count += 1;
            }
            (TransferResult::Unresolved, _) | (TransferResult::Expired | TransferResult::Refused(_), None) => {}
            // A refusal says nothing about an earlier copy.
            (TransferResult::Refused(_), Some(_)) if !is_first_submission => {}
            (result, _) => run.record_violation(|| {
                let node = transfer.answering_node;
                format!("row {row} was {result:?} at node {node:?}, but the certified blocks hold {certified:?}")
            }),
        }
    }

    fn count_transfer(&mut self, run: &Run, transfer: &Transfer) {
        let report = &mut self.report;
        *match transfer.result {
            result if result.is_settled() => &mut report.settled,
            TransferResult::Executed(_) | TransferResult::Refused(_) => &mut report.rejected,
            TransferResult::Expired => &mut report.expired,
            TransferResult::Unresolved => &mut report.unresolved,
        } += 1;
        let is_original = transfer.original_row as u64 == report.sent;
        let is_from_blocks = transfer.is_resolved() && transfer.answering_node.is_none() && !run.options.is_single;
        report.sent += 1;
        report.refused += u64::from(matches!(transfer.result, TransferResult::Refused(_)));
        report.resent += u64::from(transfer.submission_count > 1);
        report.resolved_from_blocks += u64::from(is_from_blocks);
        self.distinct_settled_count += u64::from(transfer.result.is_settled() && is_original);
        self.end_us = self.end_us.max(transfer.resolved_us).max(transfer.scheduled_us);
        let (scheduled_s, window_seconds) = (transfer.scheduled_us / 1_000_000, run.options.window_seconds);
        if scheduled_s.saturating_sub(self.window_start_s) >= window_seconds {
            self.close_window();
            self.window_start_s = scheduled_s / window_seconds * window_seconds;
        }
        let latency_ms = transfer.get_latency_ms() as f32;
        *self.window_latencies.0.entry(latency_ms.to_bits()).or_default() += 1;
        if run.options.keeps_results {
            self.results.push(RowResult { result: transfer.result, latency_ms });
        }
    }

    fn close_window(&mut self) {
        let (sent, latency) = (self.window_latencies.0.values().sum(), self.window_latencies.build_summary());
        if sent > 0 {
            self.report.windows.push(WindowReport { start_s: self.window_start_s, sent, latency });
        }
        for (bits, count) in self.window_latencies.0.drain() {
            *self.latencies.0.entry(bits).or_default() += count;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counted_percentiles_equal_those_of_the_list() {
        for missing_count in [0, 10, 11] {
            let mut latencies = Vec::from_iter((0..1000).map(|index| (index * 37 % 211) as f32 / 7.0));
            latencies.extend(vec![f32::INFINITY; missing_count]);
            let mut counts = LatencyCounts::default();
            latencies.iter().for_each(|latency| *counts.0.entry(latency.to_bits()).or_default() += 1);
            assert_eq!(counts.build_summary(), LatencySummary::new(&mut latencies));
        }
    }
}
