//! The implementation with 62% of the stake computes a wrong result, and no operator acts.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use qledger_bugs::list_execution_bugs;
use qledger_replica::NodeState;

use super::{Scenario, build_cases};
use crate::harness::{Harness, NetworkPlan};

pub const SCENARIO: Scenario = Scenario {
    name: "standing-swap",
    description: "62% of the stake computes a wrong result; standing swaps end the halt after their timeout",
    list_cases: || build_cases(&["flat"]),
    plan_network: |_, _| Ok(NetworkPlan::default()),
    run,
};

const SWAP_TIMEOUT: Duration = Duration::from_secs(3);

fn run(harness: &mut Harness, case: &str) -> Result<()> {
    let bug = list_execution_bugs(case).next().with_context(|| format!("{case} has no seeded bug"))?;
    harness.install_bug(&bug)?;
    harness.devnet.get_layout().enable_standing_swaps(harness.devnet.get_genesis(), SWAP_TIMEOUT.as_millis() as u64)?;
    harness.start_network()?;
    let triggered_at = Instant::now();
    let trigger_submission = harness.trigger_bug(&bug)?.context("the bug needs no transaction")?;
    let disputed_at = harness.wait_until("the prevotes have two results", harness.scale_timeout(30), |harness| {
        Ok((harness.fetch_halt_report()?.votes.results.len() > 1).then(Instant::now))
    })?;
    let height = harness.wait_for_results(trigger_submission)?;
    harness.wait_for_height(height)?;
    let resumed_at = harness.history.lock().find_observation_time(height).context("the block was not observed")?;
    ensure!(resumed_at >= triggered_at + SWAP_TIMEOUT, "the halt ended before the timeout of {SWAP_TIMEOUT:?}");
    let (delay, limit) = (resumed_at.saturating_duration_since(disputed_at + SWAP_TIMEOUT), harness.scale_timeout(1));
    harness.log(format!("RESUMED: height {height} is finalized {delay:.2?} after the timeout"));
    harness.record_measurement("timeout_to_finality_ms", delay.as_millis() as u64);
    harness.check_speed_goal("the time from the timeout to finality", delay, limit)?;

    let faulty = harness.devnet.list_nodes_of(case);
    harness.wait_for_statuses("they are live with another executor", &faulty, |status| {
        status.state == NodeState::Live && status.height >= height + 3 && status.implementation.as_deref() != Some(case)
    })?;
    Ok(())
}
