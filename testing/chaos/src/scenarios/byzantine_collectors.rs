//! Every vote collector of 16 consecutive heights is Byzantine.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use qledger_replica::list_collectors;
use qledger_types::Height;

use super::outage::LogReader;
use super::{Scenario, build_cases};
use crate::byzantine::{Behavior, CERTIFICATE_FORGED_MESSAGE};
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
    collectors
        .iter()
        .try_for_each(|node_index| harness.set_behavior(*node_index, Some(&Behavior::CorruptCollector)))?;
    let logs = Vec::from_iter(collectors.iter().map(|node_index| LogReader::new(harness, *node_index)));
    harness.start_network()?;
    harness.wait_for_height(ATTACKED_HEIGHTS.end)?;
    logs.iter().try_for_each(|log| log.wait_for_text(harness, CERTIFICATE_FORGED_MESSAGE))?;
    // Two of the first heights' collectors are honest.
    let baseline_ms = compute_median_interval_ms(harness, 3..15)?;
    let attacked_ms = compute_median_interval_ms(harness, ATTACKED_HEIGHTS)?;
    harness
        .log(format!("the median block interval was {baseline_ms} ms before the attack, and {attacked_ms} ms in it"));
    harness.record_measurement("median_interval_ms", attacked_ms);
    ensure!(attacked_ms < FALLBACK_MS.max(2 * baseline_ms), "the validators kept waiting for the collectors");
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
