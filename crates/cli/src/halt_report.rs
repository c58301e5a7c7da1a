//! Selects among the listed nodes' halt reports, because a node may see only a part of the validators.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use qledger_client::{Client, RawClient};
use qledger_registry::READINESS_POLL_INTERVAL;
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
    let fetch_report = |index: usize, delay| async move {
        tokio::time::sleep(delay).await;
        (index, nodes[index].get_halt().await)
    };
    let mut reports: FuturesUnordered<_> = (0..nodes.len()).map(|index| fetch_report(index, Duration::ZERO)).collect();
    let mut unanswered_indexes = BTreeSet::from_iter(0..nodes.len());
    let deadline = tokio::time::Instant::now() + REPORT_TIMEOUT;
    while !unanswered_indexes.is_empty()
        && let Ok(Some((index, report))) = tokio::time::timeout_at(deadline, reports.next()).await
    {
        if let Some(report) = report.ok().filter(&is_preferred) {
            return Ok(report);
        }
        unanswered_indexes.remove(&index);
        // This node may detect a halt while an unresponsive node is awaited.
        reports.push(fetch_report(index, READINESS_POLL_INTERVAL));
    }
    Ok(first_report)
}
