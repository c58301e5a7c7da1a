//! A validator with an empty disk and no genesis checkpoint syncs from peers of which only one answers correctly.

use anyhow::{Result, ensure};
use qledger_replica::NodeState;

use super::dispute::find_bug;
use super::outage::{
    FIRST_VOTE_MESSAGE, LogReader, Restart, check_absent_from_certificate, convert_to_ms, erase_disk, kill_nodes,
    read_metric,
};
use super::{Scenario, build_cases};
use crate::byzantine::{Behavior, SYNC_LIE_MESSAGE, SyncLie};
use crate::harness::{Harness, NetworkPlan, STATE_INSTALLED_MESSAGE, SwapTarget, pause_and_wait};

pub const SCENARIO: Scenario = Scenario {
    name: "lying-sync",
    description: "a joiner syncs the right state although most peers lie, and never votes after a wrong import",
    list_cases: || build_cases(&["join", HONEST_PEER_PAUSED, WRONG_IMPORT]),
    plan_network: |case, _| {
        let mut groups = vec![("byzantine", "flat", 62), ("byzantine", "sharded", 20), ("honest", "paged", 11)];
        if case == WRONG_IMPORT {
            groups[0].2 -= 10;
            groups.extend([("byzantine", "tree", 7), ("joiner", "flat", 10)]);
        } else {
            groups.push(("joiner", "tree", 7));
        }
        Ok(NetworkPlan { default_validator_count: LIES.len() + 2, ..NetworkPlan::new(&groups) })
    },
    run,
};

/// The one honest peer is paused, which halts the chain, until every other peer has lied.
const HONEST_PEER_PAUSED: &str = "honest-peer-paused";
const WRONG_IMPORT: &str = "wrong-import";
/// Assigned to the lying peers in turn.
const LIES: [SyncLie; 5] = [SyncLie::Wrong, SyncLie::Stalled, SyncLie::WrongRoot, SyncLie::Truncated, SyncLie::Stale];
/// A smaller state gets frequent checkpoints, so that the run is short.
const MIN_ACCOUNTS_FOR_DEFAULT_INTERVAL: u32 = 1_000_000;

fn run(harness: &mut Harness, case: &str) -> Result<()> {
    let (joiner, honest) = (harness.list_group("joiner")[0], harness.list_group("honest")[0]);
    let peers = Vec::from_iter((0..harness.devnet.count_nodes()).filter(|index| *index != joiner));
    let byzantine_nodes =
        Vec::from_iter(peers.iter().copied().filter(|index| *index != honest).zip(LIES.into_iter().cycle()));
    for (node_index, lie) in &byzantine_nodes {
        harness.set_behavior(*node_index, Some(&Behavior::SyncLie(*lie)))?;
        // Their votes and their API are honest, so clients use them and the checker checks them.
        let mut history = harness.history.lock();
        history.nodes[*node_index].is_byzantine = false;
        history.former_byzantine_nodes.clear();
    }
    if harness.options.accounts < MIN_ACCOUNTS_FOR_DEFAULT_INTERVAL {
        harness.edit_all_configs(|config| config.storage.checkpoint_interval = 1)?;
    }
    harness.start_network()?;
    kill_nodes(harness, &[joiner])?;
    erase_disk(harness, joiner)?;
    harness.devnet.get_layout().edit_config(joiner, |config| config.genesis_checkpoint_path = None)?;
    if case == WRONG_IMPORT {
        harness.install_bug_on(&find_bug("wrong-import")?, [joiner])?;
    }
    harness.wait_until("every peer has a checkpoint", harness.scale_timeout(1200), |harness| {
        let has_checkpoint = |index: &usize| read_metric(harness, *index, "checkpoint_height") > Some(0);
        Ok(peers.iter().all(has_checkpoint).then_some(()))
    })?;
    // The blocks after the checkpoint come from the same peers.
    harness.wait_for_blocks(harness.options.get_fault_duration(10, 2).as_secs())?;

    let byzantine_logs =
        Vec::from_iter(byzantine_nodes.iter().map(|(node_index, _)| LogReader::new(harness, *node_index)));
    if case == HONEST_PEER_PAUSED {
        pause_and_wait(&harness.devnet, honest)?;
    }
    harness.log(format!(
        "height {}: node {joiner} starts with an empty disk; {byzantine_nodes:?} lie",
        harness.get_height()
    ));
    let restart = Restart::start(harness, joiner)?;
    if case == HONEST_PEER_PAUSED {
        byzantine_logs.iter().try_for_each(|log| log.wait_for_text(harness, SYNC_LIE_MESSAGE))?;
        ensure!(
            !restart.log.contains_text(STATE_INSTALLED_MESSAGE)?,
            "the joiner installed a state without an honest peer"
        );
        harness.log("every other peer has lied; the honest peer resumes");
        harness.devnet.resume_node(honest)?;
    }
    restart.log.wait_for_text(harness, STATE_INSTALLED_MESSAGE)?;
    harness.record_measurement("empty_disk_to_state_ms", convert_to_ms(restart.started_at.elapsed()));
    if case == WRONG_IMPORT {
        expect_no_vote(harness, joiner, &restart)?;
    }
    let elapsed = restart.wait_for_first_vote(harness)?;
    harness.log(format!("node {joiner} voted {elapsed:.2?} after its start"));
    harness.record_measurement("empty_disk_to_first_vote_ms", convert_to_ms(elapsed));

    let accusations = restart.log.list_lines("state sync replaced a peer")?.join("\n");
    let is_named =
        |node_index: usize| accusations.contains(&harness.devnet.get_genesis().validators[node_index].key.to_string());
    let named = Vec::from_iter(byzantine_nodes.iter().filter(|(node_index, _)| is_named(*node_index)));
    ensure!(!named.is_empty(), "the joiner named no lying peer");
    ensure!(!is_named(honest), "the joiner named the honest node {honest}:\n{accusations}");
    harness.log(format!("the joiner named {named:?}"));
    let lie_counts = byzantine_logs.iter().map(|log| Ok(log.list_lines(SYNC_LIE_MESSAGE)?.len()));
    harness.record_measurement("false_answer_counts", lie_counts.collect::<Result<Vec<_>>>()?);
    // The checker compares the joiner's roots and reads with its replay.
    harness.wait_for_blocks(2)
}

/// Ends by installing a correct executor.
fn expect_no_vote(harness: &mut Harness, joiner: usize, restart: &Restart) -> Result<()> {
    harness.wait_for_statuses("it reports `diverged`", &[joiner], |status| status.state == NodeState::Diverged)?;
    // Longer than the abstention after an empty disk.
    for _ in 0..5 {
        harness.wait_for_blocks(1)?;
        check_absent_from_certificate(harness, harness.get_height(), &[joiner])?;
    }
    harness.wait_until_converged()?;
    ensure!(!restart.log.contains_text(FIRST_VOTE_MESSAGE)?, "the joiner voted after a wrong import");
    harness.log("the joiner follows the chain, reports `diverged` and has not voted");
    harness.swap_executors(&[joiner], SwapTarget::Patched("flat"))
}
