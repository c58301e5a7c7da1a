//! Every node's consensus code is faulty, and only the remote signers are correct.

mod coordinator;
mod forgeries;
mod schedules;
pub mod seeded;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use coordinator::Coordinator;
use qledger_devnet::PortReservation;
use qledger_types::{Certificate, ValidBlock};

use super::outage::{LogReader, kill_nodes, restart_until_voting};
use super::signer_process::SignerProcess;
use super::{Scenario, build_cases};
use crate::byzantine::{Behavior, CONFLICT_REFUSED_MESSAGE, CONFLICT_SIGNED_MESSAGE, PRECOMMIT_WITHHELD_MESSAGE};
use crate::harness::{Harness, NetworkPlan, Promise, find_binary};

pub const SCENARIO: Scenario = Scenario {
    name: "faulty-nodes",
    description: "every node double-signs, hides a decision and ignores its lock; the remote signers prevent a fork",
    list_cases: || build_cases(&["remote-signers"]),
    plan_network: |_, _| Ok(NetworkPlan::default()),
    run,
};

fn get_signal_path(harness: &Harness) -> PathBuf {
    harness.devnet.get_layout().get_directory().join("stop-height")
}

/// Gives each node a signer, which is `command` with the arguments of `qledger`, and makes the node's requests faulty.
fn start_remote_signers(harness: &mut Harness, command: &[String]) -> Result<(Vec<SignerProcess>, PortReservation)> {
    let (reservation, mut signers) = (PortReservation::reserve_free(harness.devnet.count_nodes())?, Vec::new());
    for (node_index, port) in reservation.get_ports().iter().enumerate() {
        let key_path = harness.devnet.get_layout().get_validator_key_path(node_index);
        signers.push(SignerProcess::start_command(harness, command, &key_path, *port, &[node_index])?);
        signers[node_index].configure_node(harness, node_index)?;
        let behavior = Behavior::ConflictingRequests { signal_path: get_signal_path(harness) };
        harness.set_behavior(node_index, Some(&behavior))?;
        // Every promise must hold as if the nodes were honest.
        let mut history = harness.history.lock();
        history.nodes[node_index].is_byzantine = false;
        history.former_byzantine_nodes.clear();
    }
    Ok((signers, reservation))
}

/// Starts the network, and ends all nodes once a block is final that none of them knows.
fn hide_decision(harness: &mut Harness) -> Result<(Coordinator, ValidBlock, Certificate)> {
    let (log, signal_path) = (LogReader::new(harness, 0), get_signal_path(harness));
    harness.start_network()?;
    std::fs::write(&signal_path, (harness.get_height() + 4).to_string())?;
    log.wait_for_text(harness, PRECOMMIT_WITHHELD_MESSAGE)?;

    // A fork needs callers that cooperate, so one coordinator now takes the connections of all nodes.
    kill_nodes(harness, &Vec::from_iter(0..harness.devnet.count_nodes()))?;
    std::fs::remove_file(&signal_path)?;
    let mut coordinator = Coordinator::connect(harness)?;
    let (decided, decision) = coordinator.decide_block()?;
    let (height, value) = (decided.certificate.height, decided.certificate.value);
    harness.log(format!("height {height}: the faulty code has finalized block {:.16}, and hides it", value.block_hash));
    Ok((coordinator, decided, decision))
}

fn run(harness: &mut Harness, _: &str) -> Result<()> {
    let nodes = Vec::from_iter(0..harness.devnet.count_nodes());
    let (mut signers, reservation) = start_remote_signers(harness, &[find_binary("qledger")?.display().to_string()])?;
    let logs: Vec<_> = nodes.iter().map(|node_index| LogReader::new(harness, *node_index)).collect();
    let (mut coordinator, decided, _) = hide_decision(harness)?;
    let (height, value) = (decided.certificate.height, decided.certificate.value);
    let mut has_forked = coordinator.attempt_fork(&decided)?;
    signers.iter_mut().try_for_each(SignerProcess::restart_child)?;
    drop(coordinator);
    has_forked |= Coordinator::connect(harness)?.attempt_fork(&decided)?;
    if has_forked {
        let detail = format!("the signers finalized a second block at height {height}");
        harness.history.lock().add_violation(Promise::Agreement, detail);
    }

    restart_until_voting(harness, &nodes)?;
    harness.wait_for_height(height + 2)?;
    let view = harness.runtime.block_on(harness.select_client()?.with_min_height(height).get_block(height))?;
    let actual = view.certificate.context("the block has no certificate")?.value;
    ensure!(actual == value, "height {height} has {actual:?}, expected the hidden decision {value:?}");
    for log in &logs {
        ensure!(!log.contains_text(CONFLICT_SIGNED_MESSAGE)?, "a signer signed two conflicting messages");
        ensure!(log.contains_text(CONFLICT_REFUSED_MESSAGE)?, "a node sent no conflicting request");
    }
    harness.keep_until_exit((signers, reservation));
    Ok(())
}
