//! Every validator of one smaller implementation is killed, and then those of two.

use std::cell::Cell;

use anyhow::{Result, bail, ensure};
use qledger_replica::ExecutorState;
use qledger_schema::{HaltCause, Status};
use serde_json::Map;

use super::outage::{
    check_absent_from_certificate, convert_to_ms, find_longest_block_interval, kill_nodes, restart_until_voting,
};
use super::{Scenario, build_cases};
use crate::harness::{Harness, NetworkPlan};

pub const SCENARIO: Scenario = Scenario {
    name: "lost-implementation",
    description: "finality continues without one smaller implementation, stops without two, and resumes on restart",
    list_cases: || build_cases(&["warm", "on-demand"]),
    plan_network: |_, _| Ok(NetworkPlan::default()),
    run,
};

const MINORITIES: [&str; 3] = ["sharded", "paged", "tree"];
const MAX_RESTART_COUNT: usize = 3;

fn count_ready_executors(status: &Status) -> usize {
    status.executors.iter().filter(|executor| executor.state == ExecutorState::Ready).count()
}

fn run(harness: &mut Harness, case: &str) -> Result<()> {
    let is_warm = case == "warm";
    harness.edit_all_configs(|config| config.replica.warm_cross_checks = is_warm)?;
    harness.start_network()?;
    let mut pauses = Map::new();
    for implementation in MINORITIES {
        pauses.insert(implementation.into(), lose_one(harness, implementation, is_warm)?.into());
    }
    harness.record_measurement("longest_block_interval_ms", pauses);

    let mut resume_times = Map::new();
    let pair_count = if harness.options.short { 1 } else { MINORITIES.len() };
    for offset in (harness.options.seed as usize % MINORITIES.len()..).take(pair_count) {
        let pair = [offset, offset + 1].map(|index| MINORITIES[index % MINORITIES.len()]);
        resume_times.insert(pair.join("+"), lose_two(harness, pair)?.into());
    }
    harness.record_measurement("restart_to_finality_ms", resume_times);
    Ok(())
}

/// A cross-check keeps running once started, and would hide the cost of a loss. One late vote after the restart starts
/// one too (C23), so only another restart can then establish this precondition.
fn restart_without_cross_checks(harness: &mut Harness, majority: &[usize]) -> Result<()> {
    for _ in 0..MAX_RESTART_COUNT {
        kill_nodes(harness, majority)?;
        restart_until_voting(harness, majority)?;
        harness.wait_for_blocks(2)?;
        let has_cross_check = Cell::new(false);
        harness.wait_for_statuses("they run an executor", majority, |status| {
            has_cross_check.set(has_cross_check.get() || status.executors.len() > 1);
            !status.executors.is_empty()
        })?;
        if !has_cross_check.get() {
            return Ok(());
        }
        harness.log("a cross-check has started although every validator runs");
    }
    bail!("nodes {majority:?} started a cross-check after each of {MAX_RESTART_COUNT} restarts, expected none")
}

/// Returns the longest block interval without `implementation`, in milliseconds.
fn lose_one(harness: &mut Harness, implementation: &str, is_warm: bool) -> Result<u64> {
    let (majority, victims) = (harness.devnet.list_nodes_of("flat"), harness.devnet.list_nodes_of(implementation));
    if is_warm {
        harness
            .wait_for_statuses("their cross-checks are ready", &majority, |status| count_ready_executors(status) > 1)?;
    } else {
        restart_without_cross_checks(harness, &majority)?;
    }
    let first_height = harness.get_height();
    kill_nodes(harness, &victims)?;
    harness.wait_for_blocks(harness.options.get_fault_duration(10, 4).as_secs().max(3))?;
    check_absent_from_certificate(harness, harness.get_height(), &victims)?;
    let interval = find_longest_block_interval(harness, first_height);
    harness.log(format!("finality continues without {implementation}; the longest block interval was {interval:.2?}"));
    restart_until_voting(harness, &victims)?;
    harness.wait_until_converged()?;
    Ok(convert_to_ms(interval))
}

/// Returns the time from the restart to the next block, in milliseconds.
fn lose_two(harness: &mut Harness, pair: [&str; 2]) -> Result<u64> {
    let victims = pair.map(|implementation| harness.devnet.list_nodes_of(implementation)).concat();
    kill_nodes(harness, &victims)?;
    let report = harness.wait_for_halt(None)?;
    ensure!(report.cause == Some(HaltCause::MissingVotes), "the cause is {:?}, expected missing votes", report.cause);
    harness.log(format!("HALTED at height {} without {}", report.height, pair.join(" and ")));
    let duration = harness.options.get_fault_duration(10, 2);
    harness.wait_while_checking(duration, |harness| harness.check_halted_at(report.height))?;
    let started_at = std::time::Instant::now();
    harness.devnet.start_all()?;
    harness.wait_for_height(report.height + 1)?;
    let elapsed = started_at.elapsed();
    harness.log(format!("RESUMED {elapsed:.2?} after the restart"));
    harness.wait_for_blocks(2)?;
    harness.wait_until_converged()?;
    Ok(convert_to_ms(elapsed))
}
