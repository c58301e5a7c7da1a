//! A second process opens a running node's data directory, and then that node's writes fail.

use std::process::Command;

use anyhow::{Result, ensure};

use super::outage::{Restart, check_absent_from_certificate, kill_nodes, restart_until_voting};
use super::{Scenario, build_cases};
use crate::harness::{Harness, NetworkPlan, find_binary};

pub const SCENARIO: Scenario = Scenario {
    name: "full-disk",
    description: "a second process is refused; a failed write stops the node with a clear message, and loses nothing",
    list_cases: || build_cases(&["file-size-limit"]),
    plan_network: |_, _| Ok(NetworkPlan::default()),
    run,
};

/// The unit of `ulimit -f` in a POSIX shell.
const LIMIT_UNIT_BYTES: u64 = 512;
/// The node runs for about this long before its batch log reaches the limit.
const HEADROOM_SECONDS: u64 = 3;

fn run(harness: &mut Harness, _case: &str) -> Result<()> {
    harness.start_network()?;
    let node_index = harness.devnet.list_nodes_of("paged")[0];
    let program = find_binary("qledger")?.display().to_string();
    let config_path = harness.devnet.get_layout().get_config_path(node_index).display().to_string();
    let output = Command::new(&program).args(["node", "run", "--config", &config_path]).output()?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(!output.status.success() && message.contains("another process"), "the second process wrote {message:?}");
    harness.log(format!("a second process is refused: {}", message.trim()));

    // A file size limit makes writes fail as a full disk does, and needs no privilege.
    kill_nodes(harness, &[node_index])?;
    let transfer_count = harness.history.lock().sent_count + HEADROOM_SECONDS * harness.rate;
    let limit = transfer_count * size_of::<qledger_types::Transaction>() as u64 / LIMIT_UNIT_BYTES;
    let script = format!("trap '' XFSZ; ulimit -f {limit}; exec \"$0\" node run --config \"$1\"");
    harness.devnet.set_command(node_index, vec!["sh".into(), "-c".into(), script, program, config_path])?;
    harness.is_exit_expected = true;
    let restart = Restart::start(harness, node_index)?;
    let (exited_index, status) = harness
        .wait_until("the node stops", harness.scale_timeout(60), |harness| Ok(harness.devnet.reap_exited()?.pop()))?;
    harness.is_exit_expected = false;
    ensure!(exited_index == node_index && status.code() == Some(1), "node {exited_index} exited with {status}");
    let lines = restart.log.list_lines("File too large")?;
    let data_directory = harness.devnet.get_layout().get_data_dir(node_index).display().to_string();
    ensure!(lines.iter().any(|line| line.contains(&data_directory)), "no log line names the file and the cause");
    harness.log(format!("node {node_index} stopped: {}", lines[lines.len() - 1]));

    harness.wait_for_blocks(3)?;
    check_absent_from_certificate(harness, harness.get_height(), &[node_index])?;
    harness.set_behavior(node_index, None)?;
    restart_until_voting(harness, &[node_index])?;
    harness.log("without the limit it recovers and votes");
    harness.wait_for_blocks(2)
}
