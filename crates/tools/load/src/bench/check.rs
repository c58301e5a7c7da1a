//! The checks at the end of a run.

use std::cmp::Reverse;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use qledger_client::Client;
use qledger_types::Height;
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::balances::{AccountState, BalanceModel};
use super::summary::RowSummary;
use super::{Run, build_client};

/// This many of the busiest accounts, and as many others, are read back with proofs.
const SAMPLE_ACCOUNT_COUNT: usize = 128;
/// A read takes two round trips, so serial reads of the sample would exceed `BALANCE_TIMEOUT` from 60 ms per round trip.
const MAX_CONCURRENT_READS: usize = 16;
/// How long a node may take to reach the last height of the run.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);
const BALANCE_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Debug, Clone, Default, Serialize)]
pub struct CheckReport {
    /// No violation was found, and every check could be completed.
    pub passed: bool,
    /// The last block that was checked.
    pub height: Height,
    /// Results that equal the receipt in the certified block.
    pub receipts_checked: u64,
    /// Accounts whose balances in the receipts were recomputed from the amounts.
    pub accounts_replayed: u64,
    /// Accounts whose recomputed balance equals the proved one.
    pub balances_checked: u64,
    /// Nodes that hold the certified block hash and state root at `height`.
    pub agreeing_nodes: u64,
    /// Nodes that did not answer for `height`. They do not fail the check unless no node answered.
    pub unreachable_nodes: Vec<usize>,
    pub violation_count: u64,
    /// The first few violations.
    pub violations: Vec<String>,
    /// The checks that could not be completed, each with the reason.
    pub incomplete: Vec<String>,
}

pub async fn check_run(run: &Run, rows: &RowSummary, height: Height, balances: &BalanceModel) -> CheckReport {
    let mut report =
        CheckReport { height, accounts_replayed: balances.accounts.len() as u64, ..rows.report.check.clone() };
    if let unchecked_count @ 1.. = rows.unchecked_count {
        report.incomplete.push(format!("{unchecked_count} results name blocks above the last certified one, {height}"));
    }
    if let Some(client) = check_roots(run, &mut report).await
        && timeout(BALANCE_TIMEOUT, check_balances(run, &client, balances, &mut report)).await.is_err()
    {
        report.incomplete.push(format!("the balances were not read within {BALANCE_TIMEOUT:?}"));
    }
    (report.violation_count, report.violations) = run.violations.lock().clone();
    report.passed = report.violation_count == 0 && report.incomplete.is_empty();
    report
}

/// Returns a client of the nodes that answered, unless the check is incomplete.
async fn check_roots(run: &Run, report: &mut CheckReport) -> Option<Client> {
    let height = report.height;
    let mut requests = JoinSet::new();
    for node_index in 0..run.get_nodes().count_nodes() {
        let node = run.get_nodes().get_node(node_index).with_min_height(height);
        let fetch_block = async move {
            loop {
                match node.get_block(height).await {
                    Ok(block) => return Some(block),
                    Err(qledger_client::ClientError::Connect { .. }) => return None,
                    Err(_) => sleep(RETRY_DELAY).await,
                }
            }
        };
        requests.spawn(async move { (node_index, timeout(CATCH_UP_TIMEOUT, fetch_block).await.ok().flatten()) });
    }
    let mut blocks = Vec::new();
    for (node_index, block) in requests.join_all().await {
        match block {
            Some(block) => blocks.push((node_index, block.hash, block.state_root)),
            None => report.unreachable_nodes.push(node_index),
        }
    }
    report.unreachable_nodes.sort_unstable();
    let urls: Vec<_> =
        blocks.iter().map(|(node_index, ..)| run.get_nodes().get_node(*node_index).get_url().to_owned()).collect();
    let verify_header = async {
        anyhow::ensure!(!urls.is_empty(), "no node answered");
        // The balances must only be from `height` or later.
        let client = build_client(&run.target, &run.options, &urls, BALANCE_TIMEOUT)?.with_stale_reads();
        Ok((client.get_header(height).await?, client))
    };
    let record_failure = |error| report.incomplete.push(format!("cannot verify block {height}: {error}"));
    let (header, client) = verify_header.await.map_err(record_failure).ok()?;
    for (node_index, block_hash, state_root) in blocks {
        if (block_hash, state_root) == (header.block_hash, header.result.state_root) {
            report.agreeing_nodes += 1;
        } else {
            run.record_violation(|| {
                format!("node {node_index} holds block {block_hash} with root {state_root}, expected {header:?}")
            });
        }
    }
    Some(client)
}

async fn check_balances(run: &Run, client: &Client, model: &BalanceModel, report: &mut CheckReport) {
    let mut accounts: Vec<_> = model.accounts.iter().map(|(account, state)| (*account, *state)).collect();
    if accounts.len() > 2 * SAMPLE_ACCOUNT_COUNT {
        accounts.select_nth_unstable_by_key(SAMPLE_ACCOUNT_COUNT, |(_, state)| Reverse(state.entry_count));
    }
    let (busiest, others) = accounts.split_at(accounts.len().min(SAMPLE_ACCOUNT_COUNT));
    let stride = others.len().div_ceil(SAMPLE_ACCOUNT_COUNT).max(1);
    let sample = Vec::from_iter(busiest.iter().chain(others.iter().step_by(stride)).copied());
    let mut reads = stream::iter(sample)
        .map(|(account, expected)| async move { (account, expected, client.get_account(account).await) })
        .buffered(MAX_CONCURRENT_READS);
    while let Some((account, expected, result)) = reads.next().await {
        let view = match result {
            Ok(view) => view,
            Err(error) => return report.incomplete.push(format!("cannot read account {account}: {error}")),
        };
        let actual = AccountState { balance: view.balance.0, entry_count: view.entry_count };
        // Another client may have used the account since, and the model may be one block ahead of the node.
        let is_other_height = view.height != model.height
            && view.height.cmp(&model.height) == actual.entry_count.cmp(&expected.entry_count);
        if actual == expected {
            report.balances_checked += 1;
        } else if !is_other_height {
            run.record_violation(|| {
                format!("account {account} is {actual:?} at {}, expected {expected:?}", view.height)
            });
        }
    }
}
