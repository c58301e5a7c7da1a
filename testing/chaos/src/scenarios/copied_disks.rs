//! Validators that form a quorum are restored from copies, and start before the only one that has the latest blocks.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};

use super::outage::{FIRST_VOTE_MESSAGE, Restart, kill_nodes};
use super::{Scenario, build_cases};
use crate::harness::{Harness, NetworkPlan, pause_and_wait};

pub const SCENARIO: Scenario = Scenario {
    name: "copied-disks",
    description: "80% of the stake is restored with `cp -a` and starts first; it waits for a manifest, and does not fork",
    list_cases: || build_cases(&["new-files", IN_PLACE]),
    plan_network: |_, _| Ok(NetworkPlan::default()),
    run,
};

/// The restore overwrites the signing record's file, which keeps its inode and birth time.
const IN_PLACE: &str = "in-place";

fn run(harness: &mut Harness, case: &str) -> Result<()> {
    harness.start_network()?;
    let (layout, intact) = (harness.devnet.get_layout().clone(), harness.devnet.list_nodes_of("sharded"));
    let all_nodes = Vec::from_iter(0..harness.devnet.count_nodes());
    let restored: Vec<_> = all_nodes.iter().copied().filter(|node_index| !intact.contains(node_index)).collect();
    let get_backup_path = |node_index| layout.get_node_directory(node_index).join("backup");
    for &node_index in &restored {
        pause_and_wait(&harness.devnet, node_index)?;
        copy_contents(&layout.get_data_dir(node_index), &get_backup_path(node_index))?;
        harness.devnet.resume_node(node_index)?;
    }
    harness.wait_for_blocks(4)?;
    harness.wait_until_converged()?;
    // A node that lags fetches a block before its transactions. The majority has executed each block, and supplies them.
    let majority = harness.devnet.list_nodes_of("flat");
    kill_nodes(harness, &Vec::from_iter(restored.iter().copied().filter(|index| !majority.contains(index))))?;
    let chain_id = harness.devnet.get_genesis().compute_chain_id();
    for height in 1..=harness.wait_for_halt(None)?.height {
        let client = harness.get_client(intact[0]).with_min_height(height);
        harness.read_from_node(&client, async |client| client.get_block_transactions(&chain_id, height).await)?;
    }
    kill_nodes(harness, &majority)?;
    kill_nodes(harness, &intact)?;

    for &node_index in &restored {
        let data_directory = layout.get_data_dir(node_index);
        for entry in fs::read_dir(&data_directory)? {
            match entry?.path() {
                path if case == IN_PLACE && path.ends_with("signing") => {}
                path if path.is_dir() => fs::remove_dir_all(path)?,
                path => fs::remove_file(path)?,
            }
        }
        copy_contents(&get_backup_path(node_index), &data_directory)?;
    }
    harness.log(format!("height {}: starting the restored nodes {restored:?}", harness.get_height()));
    let restarts: Vec<_> = restored.iter().map(|index| Restart::start(harness, *index)).collect::<Result<_>>()?;
    // The history reports a fork during this wait.
    harness.wait_while_checking(harness.options.get_fault_duration(15, 5), |_| Ok(()))?;
    for restart in &restarts {
        ensure!(
            !restart.log.contains_text(FIRST_VOTE_MESSAGE)?,
            "a restored node voted before the intact ones started"
        );
    }
    intact.iter().try_for_each(|node_index| Restart::start(harness, *node_index).map(drop))?;
    harness.restart_chain()?;
    restarts.iter().try_for_each(|restart| restart.wait_for_first_vote(harness).map(drop))?;
    harness.wait_for_blocks(3)
}

fn copy_contents(source: &Path, destination: &Path) -> Result<()> {
    let status = Command::new("cp").arg("-a").arg(source.join(".")).arg(destination).status()?;
    ensure!(status.success(), "cp -a {} exited with {status}", source.display());
    Ok(())
}
