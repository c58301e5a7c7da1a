//! Every node's consensus code is faulty, and only the remote signers are correct.

mod coordinator;

use std::fs::File;
use std::process::{Child, Command};

use anyhow::{Context, Result, ensure};
use coordinator::Coordinator;
use qledger_devnet::PortReservation;
use qledger_node::key_file::generate_key;
use qledger_node::signer::RemoteSignerConfig;

use super::outage::{LogReader, kill_nodes, restart_until_voting};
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

struct SignerProcess {
    command: Command,
    child: Child,
}

impl SignerProcess {
    /// Also makes the node use the signer instead of its key file.
    fn start(harness: &Harness, node_index: usize, port: u16) -> Result<Self> {
        let layout = harness.devnet.get_layout();
        let (directory, address) = (layout.get_node_directory(node_index), format!("127.0.0.1:{port}"));
        let client_key_path = directory.join("client.key");
        let client_key = generate_key(&client_key_path)?.get_public_key().to_string();
        let log = File::options().create(true).append(true).open(directory.join("signer.log"))?;
        let mut command = Command::new(find_binary("qledger")?);
        command.args(["signer", "--listen-address", &address, "--client-key", &client_key]);
        command.arg("--genesis").arg(layout.get_genesis_path()).arg("--data-dir").arg(directory.join("signer"));
        command.arg("--key").arg(layout.get_validator_key_path(node_index)).stdout(log.try_clone()?).stderr(log);
        let validator_key = harness.devnet.get_genesis().validators[node_index].key;
        layout.edit_config(node_index, |config| {
            config.key_path = None;
            config.signer = Some(RemoteSignerConfig { address, validator_key, client_key_path });
        })?;
        Ok(Self { child: command.spawn()?, command })
    }

    fn kill_child(&mut self) -> Result<()> {
        Ok(self.child.kill().and_then(|()| self.child.wait()).map(drop)?)
    }

    fn restart_child(&mut self) -> Result<()> {
        self.kill_child()?;
        self.child = self.command.spawn()?;
        Ok(())
    }
}

impl Drop for SignerProcess {
    fn drop(&mut self) {
        drop(self.kill_child());
    }
}

fn run(harness: &mut Harness, _: &str) -> Result<()> {
    let nodes = Vec::from_iter(0..harness.devnet.count_nodes());
    let (reservation, mut signers) = (PortReservation::reserve_free(nodes.len())?, Vec::new());
    let signal_path = harness.devnet.get_layout().get_directory().join("stop-height");
    for (node_index, port) in reservation.get_ports().iter().enumerate() {
        signers.push(SignerProcess::start(harness, node_index, *port)?);
        harness.set_behavior(node_index, Some(&Behavior::ConflictingRequests { signal_path: signal_path.clone() }))?;
        // Every promise must hold as if the nodes were honest.
        let mut history = harness.history.lock();
        history.nodes[node_index].is_byzantine = false;
        history.former_byzantine_nodes.clear();
    }
    let logs: Vec<_> = nodes.iter().map(|node_index| LogReader::new(harness, *node_index)).collect();
    harness.start_network()?;
    std::fs::write(&signal_path, (harness.get_height() + 4).to_string())?;
    logs[0].wait_for_text(harness, PRECOMMIT_WITHHELD_MESSAGE)?;

    // A fork needs callers that cooperate, so one coordinator now takes the connections of all nodes.
    kill_nodes(harness, &nodes)?;
    std::fs::remove_file(&signal_path)?;
    let mut coordinator = Coordinator::connect(harness)?;
    let decided = coordinator.decide_block()?;
    let (height, value) = (decided.certificate.height, decided.certificate.value);
    harness.log(format!("height {height}: the faulty code has finalized block {:.16}, and hides it", value.block_hash));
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
    // The checker still needs the signers. They end with the harness's runtime.
    harness.runtime.spawn(async move {
        let _resources = (signers, reservation);
        std::future::pending::<()>().await
    });
    Ok(())
}
