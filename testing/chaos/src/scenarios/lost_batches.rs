//! Power fails everywhere when only a small validator has locked its own block, and that validator's copy is lost.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use qledger_types::{Height, ValidatorId};

use super::outage::{LogReader, Restart, kill_nodes};
use super::{Scenario, build_cases};
use crate::byzantine::{Behavior, LOCK_MESSAGE, POWER_LOST_MESSAGE, PowerLoss, PowerLossTrigger};
use crate::harness::{Harness, NetworkPlan};

pub const SCENARIO: Scenario = Scenario {
    name: "lost-batches",
    description: "power fails with one validator locked, and its batches are lost; the prevoters' copies finalize them",
    list_cases: || build_cases(&[LOST_LOG, SECOND_POWER_LOSS, EVERY_COPY]),
    plan_network: |_, _| {
        let mut plan = NetworkPlan::new(&[
            ("owner", "flat", 4),
            ("other", "flat", 58),
            ("other", "sharded", 20),
            ("other", "paged", 11),
            ("other", "tree", 7),
        ]);
        plan.parameters.block_interval_ms = 200;
        Ok(plan)
    },
    run,
};

/// The locked validator loses its batch log.
const LOST_LOG: &str = "lost-log";
/// The others adopt the lock while their syncs stall, power fails again, and the locked validator stays down.
const SECOND_POWER_LOSS: &str = "second-power-loss";
/// Every disk loses its synced copy too, and the operators follow `docs/operating/recovery.md`.
const EVERY_COPY: &str = "every-copy";
const SYNC_DELAY_MS: u64 = 300;
const MAX_TRIGGER_ATTEMPTS: usize = 4;
const HALT_DURATION: Duration = Duration::from_secs(5);

fn run(harness: &mut Harness, case: &str) -> Result<()> {
    let (layout, owner) = (harness.devnet.get_layout().clone(), harness.list_group("owner")[0]);
    let all_nodes = Vec::from_iter(0..harness.devnet.count_nodes());
    harness.start_network()?;
    kill_nodes(harness, &all_nodes)?;
    let trigger = PowerLossTrigger::OwnBlockLocked(owner as ValidatorId);
    let plan = PowerLoss { sync_delay_ms: SYNC_DELAY_MS, trigger, loses_synced_batches: case == EVERY_COPY };
    let logs = lose_power_at_lock(harness, &all_nodes, &plan)?;
    let (height, locked_hash) = read_last_lock(&logs[owner])?;
    harness.log(format!("power failed; only node {owner} has locked block {locked_hash:.8} of height {height}"));

    match case {
        LOST_LOG => fs::remove_dir_all(layout.get_data_dir(owner).join("batches"))?,
        SECOND_POWER_LOSS => lose_power_after_lock_adoption(harness, &all_nodes)?,
        _ => {}
    }
    let (absent, present): (Vec<_>, Vec<_>) =
        all_nodes.iter().partition(|node_index| case == SECOND_POWER_LOSS && **node_index == owner);
    start_nodes(harness, &present, None)?;
    if case == EVERY_COPY {
        abandon_locked_block(harness, height)?;
    }
    harness.wait_until("finality resumes", harness.scale_timeout(60), |harness| {
        Ok((harness.get_height() > height).then_some(()))
    })?;
    let block = harness.runtime.block_on(harness.select_client()?.with_min_height(height).get_block(height))?;
    harness.log(format!("height {height} finalized block {:.8}", block.hash));
    // With only one small validator locked, either outcome is correct.
    ensure!(
        case == LOST_LOG || (block.hash.to_string() == locked_hash) == (case == SECOND_POWER_LOSS),
        "case {case} finalized block {} after a lock on {locked_hash}",
        block.hash
    );
    start_nodes(harness, &absent, None)?;
    harness.wait_for_blocks(3)
}

/// Returns the logs of a run in which every node reached the trigger. A validator that misses the triggering round,
/// for example because its restart closed it, can leave that block without a quorum. The next attempt takes another.
fn lose_power_at_lock(harness: &mut Harness, all_nodes: &[usize], plan: &PowerLoss) -> Result<Vec<LogReader>> {
    for _ in 0..MAX_TRIGGER_ATTEMPTS {
        let logs = start_nodes(harness, all_nodes, Some(plan.clone()))?;
        let count_stopped = || logs.iter().filter(|log| log.contains_text(POWER_LOST_MESSAGE).unwrap_or(false)).count();
        harness.wait_for_turn("a node loses power", 60, || Ok(count_stopped() > 0))?;
        let deadline = Instant::now() + harness.scale_timeout(15);
        harness.wait_until("the other nodes lose power", harness.scale_timeout(60), |_| {
            Ok((count_stopped() == logs.len() || Instant::now() >= deadline).then_some(()))
        })?;
        kill_nodes(harness, all_nodes)?;
        if count_stopped() == logs.len() {
            return Ok(logs);
        }
        harness.log("the triggering block had no prevote quorum; starting the nodes again");
    }
    bail!("no triggering block had a prevote quorum in {MAX_TRIGGER_ATTEMPTS} attempts")
}

fn start_nodes(harness: &mut Harness, node_indexes: &[usize], plan: Option<PowerLoss>) -> Result<Vec<LogReader>> {
    let behavior = plan.map(Behavior::PowerLoss);
    let start_node = |node_index: &usize| {
        harness.set_behavior(*node_index, behavior.as_ref())?;
        // The node stays honest: clients use and check it, and no evidence may name it.
        harness.history.lock().nodes[*node_index].is_byzantine = false;
        harness.history.lock().former_byzantine_nodes.clear();
        Ok(Restart::start(harness, *node_index)?.log)
    };
    node_indexes.iter().map(start_node).collect()
}

fn read_last_lock(log: &LogReader) -> Result<(Height, String)> {
    let line = log.list_lines(LOCK_MESSAGE)?.pop().context("the log names no lock")?;
    let fields = line.split_once(LOCK_MESSAGE).and_then(|(_, fields)| fields.trim().split_once(' '));
    let (height, block_hash) = fields.with_context(|| format!("{line:?} lacks a height and a hash"))?;
    Ok((height.parse()?, block_hash.into()))
}

fn lose_power_after_lock_adoption(harness: &mut Harness, all_nodes: &[usize]) -> Result<()> {
    let signal_path = harness.devnet.get_layout().get_directory().join("power-loss");
    let trigger = PowerLossTrigger::FileExists(signal_path.clone());
    let plan = PowerLoss { sync_delay_ms: u64::MAX, trigger, loses_synced_batches: false };
    let logs = start_nodes(harness, all_nodes, Some(plan))?;
    harness.wait_until("a third of the stake adopts the lock", harness.scale_timeout(60), |harness| {
        let locked =
            all_nodes.iter().copied().filter(|index| logs[*index].contains_text(LOCK_MESSAGE).unwrap_or(false));
        Ok((3.0 * harness.compute_stake_percent(locked) > 100.0).then_some(()))
    })?;
    fs::write(signal_path, [])?;
    logs.iter().try_for_each(|log| log.wait_for_text(harness, POWER_LOST_MESSAGE))?;
    harness.log("the others adopted the lock, and power failed again");
    kill_nodes(harness, all_nodes)
}

/// Checks that the nodes halt instead of deciding another block, and then restarts the chain below it.
fn abandon_locked_block(harness: &mut Harness, height: Height) -> Result<()> {
    harness.wait_for_halt(None)?;
    harness.wait_while_checking(HALT_DURATION, |harness| harness.check_halted_at(height - 1))?;
    harness.log("finality is halted; the operators sign a restart manifest");
    harness.restart_chain()
}
