//! Every vote collector of 16 consecutive heights is Byzantine.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use qledger_replica::list_collectors;
use qledger_types::Height;

use super::outage::LogReader;
use super::{Scenario, build_cases};
use crate::byzantine::{Behavior, CERTIFICATE_FORGED_MESSAGE, VOTE_COLLECTED_MESSAGE};
use crate::harness::{Harness, NetworkPlan};

pub const SCENARIO: Scenario = Scenario {
    name: "byzantine-collectors",
    description: "all vote collectors withhold and forge certificates; finality continues",
    list_cases: || build_cases(&["all"]),
    plan_network: |_, _| {
        let mut plan = NetworkPlan { default_validator_count: 12, ..NetworkPlan::default() };
        plan.parameters.block_interval_ms = 200;
        Ok(plan)
    },
    run,
};

/// These heights have the same collectors (R1).
const ATTACKED_HEIGHTS: Range<Height> = 32..48;
/// What a height takes if its votes are broadcast only after a timeout (R6).
const FALLBACK_MS: u64 = 500;

fn run(harness: &mut Harness, _: &str) -> Result<()> {
    let collectors = list_collectors(&harness.devnet.get_genesis().build_membership(), ATTACKED_HEIGHTS.start);
    let collectors = Vec::from_iter(collectors.into_iter().map(usize::from));
    harness.edit_all_configs(|config| config.replica.max_direct_voters = 0)?;
    let (mut logs, mut honest_logs) = (Vec::new(), Vec::new());
    for node_index in 0..harness.devnet.count_nodes() {
        let (behavior, logs) = if collectors.contains(&node_index) {
            (Behavior::CorruptCollector, &mut logs)
        } else {
            (Behavior::VoteObserver, &mut honest_logs)
        };
        harness.set_behavior(node_index, Some(&behavior))?;
        logs.push(LogReader::new(harness, node_index));
    }
    harness.start_network()?;
    harness.wait_for_height(ATTACKED_HEIGHTS.end)?;
    logs.iter().try_for_each(|log| log.wait_for_text(harness, CERTIFICATE_FORGED_MESSAGE))?;
    check_collected_heights(harness, &honest_logs)?;
    // Two of the first heights' collectors are honest.
    let baseline_ms = compute_median_interval_ms(harness, 3..15)?;
    let attacked_ms = compute_median_interval_ms(harness, ATTACKED_HEIGHTS)?;
    harness
        .log(format!("the median block interval was {baseline_ms} ms before the attack, and {attacked_ms} ms in it"));
    harness.record_measurement("median_interval_ms", attacked_ms);
    let [interval, goal] = [attacked_ms, FALLBACK_MS.max(2 * baseline_ms) - 1].map(Duration::from_millis);
    harness.check_speed_goal("the median block interval in the attack", interval, goal)
}

/// A validator waits for the collectors only at a height at which it sends a vote to them alone.
fn check_collected_heights(harness: &mut Harness, honest_logs: &[LogReader]) -> Result<()> {
    let mut heights = BTreeSet::<Height>::new();
    for log in honest_logs {
        for line in log.list_lines(VOTE_COLLECTED_MESSAGE)? {
            let height = line.rsplit(' ').next().and_then(|height| height.parse::<Height>().ok());
            heights.insert(height.with_context(|| format!("{line:?} does not end with a height"))?);
        }
    }
    ensure!(heights.range(..ATTACKED_HEIGHTS.start).next().is_some(), "no vote was collected before the attack");
    let attacked_heights = Vec::from_iter(heights.range(ATTACKED_HEIGHTS));
    harness.record_measurement("collected_height_count", attacked_heights.len());
    ensure!(
        2 * attacked_heights.len() < ATTACKED_HEIGHTS.count(),
        "the validators kept waiting for the collectors, at heights {attacked_heights:?}"
    );
    Ok(())
}

fn compute_median_interval_ms(harness: &Harness, heights: Range<Height>) -> Result<u64> {
    let mut times_ms = Vec::new();
    for height in heights {
        let block = harness.runtime.block_on(harness.select_client()?.with_min_height(height).get_block(height))?;
        times_ms.push(block.header.context("the block has no header")?.time_ms);
    }
    let mut intervals_ms = Vec::from_iter(times_ms.windows(2).map(|pair| pair[1] - pair[0]));
    intervals_ms.sort_unstable();
    harness.log(format!("block intervals in ms: {intervals_ms:?}"));
    Ok(intervals_ms[intervals_ms.len() / 2])
}
