//! A validator returns with an old backup, a torn log and an empty disk.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use qledger_storage::Archive;
use qledger_types::Height;
use serde_json::Map;

use super::dispute::{find_bug, halt_on_bug};
use super::outage::{Restart, convert_to_ms, erase_disk, kill_nodes};
use super::{Scenario, build_cases};
use crate::harness::{Harness, NetworkPlan, Promise, SwapTarget, pause_and_wait};

pub const SCENARIO: Scenario = Scenario {
    name: "stale-disk",
    description: "a validator returns with an old backup, a torn log or an empty disk; it contradicts nothing",
    list_cases: || build_cases(&[VOTE_NEEDED, "live", HALTED]),
    plan_network: |_, _| Ok(NetworkPlan::default()),
    run,
};

/// The validators hold most of the stake, so no quorum exists without them.
const VOTE_NEEDED: &str = "vote-needed";
/// The validator has voted in a dispute at the halted height, and the quorum after the swap needs it.
const HALTED: &str = "halted";
const TRUNCATION_STEP_BYTES: u64 = 997;

#[derive(Debug, Clone, Copy)]
enum Damage {
    OldBackup,
    TornLog,
    EmptyDisk,
}

fn run(harness: &mut Harness, case: &str) -> Result<()> {
    let bug = find_bug("self-transfer-mint")?;
    if case == HALTED {
        harness.install_bug(&bug)?;
    }
    harness.start_network()?;
    let majority = harness.devnet.list_nodes_of("flat");
    let victims = if case == VOTE_NEEDED { majority.clone() } else { harness.devnet.list_nodes_of("sharded") };
    for &node_index in &victims {
        pause_and_wait(&harness.devnet, node_index)?;
        copy_directory(&harness.devnet.get_layout().get_data_dir(node_index), &get_backup_path(harness, node_index))?;
        harness.devnet.resume_node(node_index)?;
    }
    harness.wait_for_blocks(harness.options.get_fault_duration(10, 3).as_secs().max(3))?;
    let halt = (case == HALTED).then(|| halt_on_bug(harness, &bug, &majority)).transpose()?;

    let mut vote_times = Map::new();
    for damage in [Damage::OldBackup, Damage::TornLog, Damage::EmptyDisk] {
        harness.wait_until_converged()?;
        let served_height = harness.get_height();
        kill_nodes(harness, &victims)?;
        if case == VOTE_NEEDED {
            harness.wait_for_halt(None)?;
        }
        for &node_index in &victims {
            let stored_height = damage_disk(harness, node_index, damage, served_height)?;
            ensure!(stored_height < served_height, "{damage:?} left height {stored_height} of {served_height}");
            harness.log(format!("node {node_index} served height {served_height}; {damage:?} leaves {stored_height}"));
        }
        let restarts: Vec<_> = victims.iter().map(|index| Restart::start(harness, *index)).collect::<Result<_>>()?;
        victims.iter().try_for_each(|node_index| check_first_read(harness, *node_index, served_height))?;
        for restart in &restarts {
            let elapsed = restart.wait_for_first_vote(harness)?;
            vote_times.insert(format!("{damage:?}"), convert_to_ms(elapsed).into());
        }
        harness.log(format!("height {}: nodes {victims:?} vote again", harness.get_height()));
        match &halt {
            Some(halt) => halt.check_for_duration(harness, harness.options.get_fault_duration(3, 1))?,
            None => harness.wait_for_blocks(3)?,
        }
    }
    harness.record_measurement("restart_to_first_vote_ms", vote_times);
    if let Some(halt) = halt {
        halt.resume_finality(harness, false, |harness| harness.swap_executors(&majority, SwapTarget::Spread))?;
    }
    // A conflicting message becomes evidence in a block, which the checker reports.
    harness.wait_for_blocks(2)
}

/// Polls without `min_height` from the start of the process on. The first answer must not be from the past.
fn check_first_read(harness: &mut Harness, node_index: usize, served_height: Height) -> Result<()> {
    let client = harness.get_client(node_index);
    let view = harness.wait_until("the restarted node answers a read", harness.scale_timeout(60), |harness| {
        Ok(harness.runtime.block_on(client.get_account(0, false)).ok())
    })?;
    let mut history = harness.history.lock();
    if view.height < served_height {
        let detail = format!("node {node_index} answered at height {} after height {served_height}", view.height);
        history.add_violation(Promise::Reads, detail);
    }
    history.account_reads.push((node_index, view));
    Ok(())
}

fn get_backup_path(harness: &Harness, node_index: usize) -> PathBuf {
    harness.devnet.get_layout().get_node_directory(node_index).join("backup")
}

/// Returns the highest height that the data directory still holds.
fn damage_disk(harness: &Harness, node_index: usize, damage: Damage, served_height: Height) -> Result<Height> {
    let path = harness.devnet.get_layout().get_data_dir(node_index);
    let read_stored_height = || {
        let archive = Archive::open(&path, harness.devnet.get_genesis().compute_chain_id())?;
        anyhow::Ok(archive.list_stored_heights().last().map_or(0, |heights| *heights.end()))
    };
    match damage {
        Damage::EmptyDisk => return erase_disk(harness, node_index).map(|()| 0),
        // The old signing record is restored too, against the advice of docs/operating/storage.md.
        Damage::OldBackup => {
            erase_disk(harness, node_index)?;
            fs::rename(get_backup_path(harness, node_index), &path)?;
        }
        Damage::TornLog => {
            harness.history.lock().nodes[node_index].may_lack_history = true;
            truncate_last_file(&path.join("batches"))?;
            while read_stored_height()? >= served_height {
                truncate_last_file(&path.join("blocks"))?;
            }
        }
    }
    read_stored_height()
}

fn truncate_last_file(directory: &Path) -> Result<()> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        files.push((entry.path(), entry.metadata()?.len()));
    }
    let last = files.into_iter().filter(|(_, length)| *length > 0).max();
    let (path, length) = last.with_context(|| format!("{} holds no data", directory.display()))?;
    Ok(File::options().write(true).open(path)?.set_len(length.saturating_sub(TRUNCATION_STEP_BYTES))?)
}

/// Skips the admin socket.
fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    fs::create_dir_all(destination)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let (file_type, target) = (entry.file_type()?, destination.join(entry.file_name()));
        if file_type.is_dir() {
            copy_directory(&entry.path(), &target)?;
        } else if file_type.is_file() {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}
