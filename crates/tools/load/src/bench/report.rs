//! The summary of a run, and the receipts CSV.

use std::io::{BufWriter, Write};

use anyhow::Result;
use serde::Serialize;

use super::dispatcher::Counters;
use super::{BlockRecord, CheckReport, RowResult, TransferResult, ValidatorUsage};

const REPORT_VERSION: u32 = 1;

/// Nearest-rank percentiles. An infinite one is null in JSON.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize)]
pub struct LatencySummary {
    pub p50_ms: f32,
    pub p99_ms: f32,
    pub max_ms: f32,
}

impl LatencySummary {
    pub fn new(latencies_ms: &mut [f32]) -> Self {
        if latencies_ms.is_empty() {
            return Self::default();
        }
        let [p50_ms, p99_ms, max_ms] = [50, 99, 100].map(|percent| {
            let rank = (latencies_ms.len() * percent).div_ceil(100);
            *latencies_ms.select_nth_unstable_by(rank - 1, f32::total_cmp).1
        });
        Self { p50_ms, p99_ms, max_ms }
    }
}

/// The rows scheduled in one window of `window_seconds`.
#[derive(Debug, Clone, Serialize)]
pub struct WindowReport {
    pub start_s: u64,
    pub sent: u64,
    #[serde(flatten)]
    pub latency: LatencySummary,
}

#[derive(Debug, Clone, Serialize)]
pub struct ReadReport {
    pub sent: u64,
    pub failed: u64,
    #[serde(flatten)]
    pub latency: LatencySummary,
}

/// `sent` is the sum of the next four counts. All five count rows, retries included.
#[derive(Debug, Clone, Default, Serialize)]
pub struct Report {
    pub version: u32,
    pub sent: u64,
    pub settled: u64,
    pub rejected: u64,
    pub expired: u64,
    pub unresolved: u64,
    /// The part of `rejected` that an entry node refused, and that has no receipt.
    pub refused: u64,
    /// Distinct settled transfers, divided by `seconds`.
    pub transfers_per_s: f64,
    /// From the scheduled time to the result. A row without a receipt counts as infinite.
    #[serde(flatten)]
    pub latency: LatencySummary,
    pub start_unix_ms: u64,
    /// From the start to the last result.
    pub seconds: f64,
    pub windows: Vec<WindowReport>,
    /// Rows that were sent more than once after a failure, refusal or stall.
    pub resent: u64,
    /// Rows whose result came from a certified block instead of the entry node's answer.
    pub resolved_from_blocks: u64,
    pub requests: u64,
    pub failed_requests: u64,
    pub last_request_error: Option<String>,
    /// How far the generator itself fell behind the schedule. The latencies include it.
    pub max_lateness_ms: f64,
    pub blocks: u64,
    /// Between the times of consecutive block headers.
    pub block_interval: LatencySummary,
    pub reads: Option<ReadReport>,
    pub validators: Vec<ValidatorUsage>,
    pub check: CheckReport,
}

impl Report {
    /// Sets the fields that do not describe rows.
    pub(super) fn add_run_figures(
        &mut self,
        counters: Counters,
        blocks: &[BlockRecord],
        validators: Vec<ValidatorUsage>,
    ) {
        let executed_count: usize = blocks.iter().map(|block| block.receipt_count).sum();
        self.validators = validators;
        for usage in self.validators.iter_mut().filter(|_| executed_count > 0) {
            usage.cpu_us_per_transfer = Some(usage.cpu_seconds * 1e6 / executed_count as f64);
        }
        let mut intervals: Vec<_> =
            blocks.windows(2).map(|pair| pair[1].time_ms.saturating_sub(pair[0].time_ms) as f32).collect();
        self.version = REPORT_VERSION;
        (self.requests, self.failed_requests) = (counters.request_count, counters.failed_request_count);
        self.last_request_error = counters.last_error;
        self.max_lateness_ms = counters.max_lateness_us as f64 / 1000.0;
        (self.blocks, self.block_interval) = (blocks.len() as u64, LatencySummary::new(&mut intervals));
    }
}

/// Writes `row,status,height,index,latency_ms`. The last three are empty for a row without a receipt.
/// `transfer_indexes` is the result of [`crate::trace::sort_trace`], or `None` for a generated schedule.
pub fn write_receipts(
    destination: impl Write,
    transfers: &[RowResult],
    transfer_indexes: Option<&[usize]>,
) -> Result<()> {
    let mut writer = BufWriter::new(destination);
    writeln!(writer, "row,status,height,index,latency_ms")?;
    for row in 0..transfer_indexes.map_or(transfers.len(), <[usize]>::len) {
        // An interrupted run has no transfer for the rows that were not yet due.
        let Some(transfer) = transfers.get(transfer_indexes.map_or(row, |indexes| indexes[row])) else { continue };
        match transfer.result {
            TransferResult::Executed(execution) => {
                let status = if transfer.result.is_settled() { "settled" } else { "rejected" };
                let latency_ms = transfer.latency_ms;
                writeln!(writer, "{row},{status},{},{},{latency_ms:.3}", execution.height, execution.index)
            }
            TransferResult::Refused(_) => writeln!(writer, "{row},rejected,,,"),
            TransferResult::Expired => writeln!(writer, "{row},expired,,,"),
            TransferResult::Unresolved => writeln!(writer, "{row},unresolved,,,"),
        }?;
    }
    Ok(writer.flush()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn missing_receipts_raise_the_percentiles() {
        let mut latencies: Vec<_> = (1..=100).rev().map(|latency| latency as f32).collect();
        assert_eq!(LatencySummary::new(&mut latencies), LatencySummary { p50_ms: 50.0, p99_ms: 99.0, max_ms: 100.0 });
        latencies.extend([f32::INFINITY; 2]);
        assert_eq!(LatencySummary::new(&mut latencies).p99_ms, f32::INFINITY);
    }
}
