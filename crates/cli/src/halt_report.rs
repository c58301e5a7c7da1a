//! Selects among the listed nodes' halt reports, because a node may see only a part of the validators.

use std::time::Duration;

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use qledger_client::{Client, RawClient};
use qledger_schema::HaltReport;

const REPORT_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns a report for which `is_preferred` holds, or the first if none of `nodes` sends one within `REPORT_TIMEOUT`.
pub async fn fetch_halt_report(
    client: &Client,
    nodes: &[RawClient],
    is_preferred: impl Fn(&HaltReport) -> bool,
) -> Result<HaltReport> {
    let first_report = client.get_halt_report().await?;
    if is_preferred(&first_report) {
        return Ok(first_report);
    }
    let mut reports: FuturesUnordered<_> = nodes.iter().map(RawClient::get_halt).collect();
    let deadline = tokio::time::Instant::now() + REPORT_TIMEOUT;
    while let Ok(Some(report)) = tokio::time::timeout_at(deadline, reports.next()).await {
        if let Some(report) = report.ok().filter(&is_preferred) {
            return Ok(report);
        }
    }
    Ok(first_report)
}
