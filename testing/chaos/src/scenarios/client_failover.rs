//! One machine fails while every transfer is one call of the verifying client.

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use qledger_client::{Client, ClientOptions, StateLocation, TransactionOutcome};
use qledger_registry::select_proposer;
use qledger_schema::Outcome;
use qledger_types::Rules;

use super::dead_proposer::{self, advance_tip};
use super::outage::{compute_percentile, convert_to_ms, kill_nodes, restart_until_voting};
use super::{Scenario, build_cases};
use crate::harness::Harness;

pub const SCENARIO: Scenario = Scenario {
    name: "client-failover",
    description: "a node is paused, throttled, killed or restarted; reports the Rust client's p99 in each window",
    list_cases: || build_cases(&["first-node-paused", THROTTLED, NEXT_PROPOSER, KILLED, ROLLING_RESTART]),
    plan_network: |case, options| {
        let mut plan = (dead_proposer::SCENARIO.plan_network)(case, options)?;
        plan.parameters.block_interval_ms = options.block_interval_ms;
        plan.rules = Some(Rules::default());
        Ok(plan)
    },
    run: run_scenario,
};

const THROTTLED: &str = "first-node-throttled";
const NEXT_PROPOSER: &str = "next-proposer-paused";
const KILLED: &str = "first-node-killed";
const ROLLING_RESTART: &str = "rolling-restart";
const WINDOW_DURATION: Duration = Duration::from_secs(5);
const THROTTLE_PAUSE_DURATION: Duration = Duration::from_millis(90);
const THROTTLE_RUN_DURATION: Duration = Duration::from_millis(10);

fn run_scenario(harness: &mut Harness, case: &str) -> Result<()> {
    harness.start_network()?;
    let (layout, first_index) = (harness.devnet.get_layout(), harness.list_group("tenth")[0]);
    let mut urls = layout.list_api_urls()?;
    urls.rotate_left(first_index);
    let state = StateLocation::Directory(layout.get_directory().join("client-state"));
    let options = ClientOptions { state, timeout: harness.scale_timeout(30), ..ClientOptions::default() };
    let client = Client::new(harness.devnet.get_genesis().clone(), &urls, options)?;
    harness.runtime.block_on(client.get_latest_header())?;
    let start = Instant::now();
    harness.load.set_client(Some(client));
    harness.wait_while_checking(WINDOW_DURATION, |_| Ok(()))?;
    inject_fault(harness, case, first_index)?;
    // The return of a node is measured too.
    harness.wait_while_checking(WINDOW_DURATION, |_| Ok(()))?;
    harness.load.set_client(None);
    harness.settle_load()?;
    let p99s = check_client_calls(harness, start)?;
    ensure!(p99s.len() >= 2, "calls were made in {} windows, expected at least 2", p99s.len());
    harness.log(format!("p99 was {} ms without the fault, and {:?} ms in its windows", p99s[0], &p99s[1..]));
    harness.record_measurement("baseline_p99_ms", p99s[0]);
    harness.record_measurement("window_p99_ms", &p99s[1..]);
    Ok(())
}

/// Returns once the fault has ended.
fn inject_fault(harness: &mut Harness, case: &str, mut node_index: usize) -> Result<()> {
    let duration = harness.options.get_fault_duration(30, 5);
    match case {
        THROTTLED => {
            let (end, height) = (Instant::now() + duration, harness.get_height());
            while Instant::now() < end {
                harness.devnet.pause_node(node_index)?;
                sleep(THROTTLE_PAUSE_DURATION);
                harness.devnet.resume_node(node_index)?;
                sleep(THROTTLE_RUN_DURATION);
            }
            ensure!(harness.get_height() > height, "no block followed {height} while node {node_index} was throttled");
        }
        KILLED => {
            kill_nodes(harness, &[node_index])?;
            wait_for_client_receipts(harness, duration)?;
            restart_until_voting(harness, &[node_index])?;
        }
        ROLLING_RESTART => {
            for node_index in 0..harness.devnet.count_nodes() {
                harness.devnet.stop_nodes(&[node_index])?;
                harness.devnet.start_node(node_index)?;
                harness.devnet.wait_until_ready(harness.scale_timeout(60))?;
            }
        }
        _ => {
            if case == NEXT_PROPOSER {
                let mut tip = harness.devnet.get_genesis().build_tip();
                advance_tip(harness, &mut tip, &[])?;
                harness.wait_for_blocks(1)?;
                advance_tip(harness, &mut tip, &[])?;
                node_index = select_proposer(&tip.registry, tip.height + 1, 0).into();
            }
            harness.devnet.pause_node(node_index)?;
            wait_for_client_receipts(harness, duration)?;
            harness.devnet.resume_node(node_index)?;
        }
    }
    harness.log(format!("height {}: the fault has ended", harness.get_height()));
    Ok(())
}

/// Waits for `duration`, and until a call that started within it has a receipt.
fn wait_for_client_receipts(harness: &mut Harness, duration: Duration) -> Result<()> {
    let first_index = harness.history.lock().submissions.len();
    harness.wait_while_checking(duration, |_| Ok(()))?;
    harness.wait_until("the client gets a receipt during the fault", harness.scale_timeout(60), |harness| {
        let calls = harness.load.client_calls.lock();
        let mut new_calls = calls.iter().filter(|call| call.submission_index >= first_index);
        Ok(new_calls.any(|call| matches!(call.outcome, TransactionOutcome::Executed(_))).then_some(()))
    })
}

/// Requires that every call returned the receipt that the history holds. Returns each window's p99 in milliseconds.
fn check_client_calls(harness: &Harness, start: Instant) -> Result<Vec<u64>> {
    let (history, mut windows) = (harness.history.lock(), BTreeMap::<u64, Vec<Duration>>::new());
    for call in harness.load.client_calls.lock().iter() {
        let submission = &history.submissions[call.submission_index];
        match (&call.outcome, submission.outcomes[call.offset]) {
            (TransactionOutcome::Executed(receipt), Outcome::Executed { height, index, .. })
                if (receipt.height, receipt.index) == (height, index) => {}
            (actual, expected) => bail!("the client returned {actual:?}, expected {expected:?}"),
        }
        let window_index = submission.created_at.saturating_duration_since(start).as_secs() / WINDOW_DURATION.as_secs();
        windows.entry(window_index).or_default().push(call.returned_at - submission.created_at);
    }
    Ok(windows.into_values().filter_map(|latencies| compute_percentile(latencies, 99)).map(convert_to_ms).collect())
}
