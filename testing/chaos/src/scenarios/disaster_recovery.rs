//! Every validator loses its disk under load, and is restored from a stale backup, the archive store or both.

use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use qledger_archive::{ArchiveConfig, BlockSource};
use qledger_node::backup::create_backup;
use qledger_schema::Outcome;
use qledger_storage::Archive;
use qledger_types::{Height, Parameters};

use super::outage::{Restart, convert_to_ms, erase_disk, kill_nodes};
use super::{Scenario, build_cases};
use crate::harness::{Harness, NetworkPlan, find_binary};

pub const SCENARIO: Scenario = Scenario {
    name: "disaster-recovery",
    description: "every disk is lost; stale backups and the archive store restore every payment that any of them holds",
    list_cases: || build_cases(&["archive-newest", BACKUP_NEWEST]),
    plan_network: |_, _| {
        let parameters = Parameters { block_interval_ms: 100, ..Parameters::default() };
        Ok(NetworkPlan { parameters, ..NetworkPlan::default() })
    },
    run,
};

/// The smallest validator's backup has blocks that no node has uploaded.
const BACKUP_NEWEST: &str = "backup-newest";
/// Between the backups of two validators.
const BACKUP_INTERVAL_BLOCKS: u64 = 8;
/// Finalized after the last copy, so that the disks also take blocks that nothing else holds.
const LOST_BLOCK_COUNT: u64 = 3;

/// The validators take turns.
#[derive(Debug, Clone, Copy)]
enum Procedure {
    /// The backup is copied into place, and the node starts.
    PlainCopy,
    /// `node restore` without a backup.
    ArchiveOnly,
    /// The node starts on an empty disk.
    EmptyDisk,
    /// `node restore --backup`.
    BackupAndArchive,
}

const PROCEDURES: [Procedure; 4] =
    [Procedure::BackupAndArchive, Procedure::PlainCopy, Procedure::ArchiveOnly, Procedure::EmptyDisk];

fn run(harness: &mut Harness, case: &str) -> Result<()> {
    let (layout, nodes) = (harness.devnet.get_layout().clone(), Vec::from_iter(0..harness.devnet.count_nodes()));
    let store_directory = layout.get_node_directory(0).join("store");
    fs::create_dir(&store_directory)?;
    let store = ArchiveConfig { directory: Some(store_directory), ..ArchiveConfig::default() };
    harness.edit_all_configs(|config| config.archive_store = Some(store.clone()))?;
    let mut source = BlockSource::open(&store, harness.devnet.get_genesis().compute_chain_id())?;
    harness.start_network()?;

    let back_up_node = |harness: &Harness, node_index| {
        let backup =
            create_backup(&layout.load_config(node_index)?, &layout.get_node_directory(node_index).join("backups"))?;
        harness.log(format!("backed up node {node_index} at height {}", backup.height));
        anyhow::Ok(backup)
    };
    let mut backups = Vec::new();
    for &node_index in &nodes {
        backups.push(back_up_node(harness, node_index)?);
        harness.wait_for_blocks(BACKUP_INTERVAL_BLOCKS.min(64 / nodes.len() as u64))?;
    }
    let stale_height = harness.get_height();
    let archived_height =
        harness.wait_until("the store has later blocks than every backup", harness.scale_timeout(120), |_| {
            Ok(source.find_last_height()?.filter(|height| *height > stale_height))
        })?;
    let mut procedures = Vec::from_iter(PROCEDURES.into_iter().cycle().take(nodes.len()));
    if case == BACKUP_NEWEST {
        let node_index = nodes.len() - 1;
        harness.wait_for_blocks(BACKUP_INTERVAL_BLOCKS)?;
        // A node that lags stores a block before its transactions, and this backup becomes their only copy.
        let backup = harness.wait_until("a backup has all transactions", harness.scale_timeout(120), |harness| {
            let backup = back_up_node(harness, node_index)?;
            let archive = Archive::open(&backup.path, harness.devnet.get_genesis().compute_chain_id())?;
            for height in archived_height + 1..=backup.height {
                if archive.read_block_batches(height)?.is_none() {
                    return Ok(None);
                }
            }
            Ok(Some(backup))
        })?;
        (backups[node_index], procedures[node_index]) = (backup, Procedure::BackupAndArchive);
    }
    harness.wait_for_blocks(LOST_BLOCK_COUNT)?;

    kill_nodes(harness, &nodes)?;
    nodes.iter().try_for_each(|node_index| erase_disk(harness, *node_index))?;
    let (start_time, archived_height) = (Instant::now(), source.find_last_height()?.context("the store is empty")?);
    let kept_height = backups.iter().map(|backup| backup.height).fold(archived_height, Height::max);
    harness.log(format!(
        "every disk is lost at height {}; the store ends at {archived_height}, and the copies at {kept_height}",
        harness.get_height()
    ));
    // From here on, the history reports any change of a block or a receipt up to `kept_height`.
    let discarded_count = harness.load.discard_results_above(kept_height);
    let kept_count = count_receipts(harness);
    ensure!(kept_count > 0, "no payment has a receipt up to height {kept_height}");
    for ((&node_index, procedure), backup) in nodes.iter().zip(procedures).zip(&backups) {
        harness.log(format!("restoring node {node_index}: {procedure:?}"));
        restore_node(procedure, &layout.get_config_path(node_index), &layout.get_data_dir(node_index), &backup.path)?;
    }
    start_restored_validators(harness, &nodes)?;
    harness.wait_for_height(kept_height + 1)?;
    harness.record_measurement("recovery_ms", convert_to_ms(start_time.elapsed()));
    harness.record_measurement("kept_height", kept_height);
    harness.record_measurement("kept_receipts", kept_count);
    harness.record_measurement("resent_receipts", discarded_count);
    harness.wait_for_blocks(10)
}

fn start_restored_validators(harness: &mut Harness, node_indexes: &[usize]) -> Result<()> {
    let restarts = node_indexes.iter().map(|index| Restart::start(harness, *index)).collect::<Result<Vec<_>>>()?;
    // A validator logs this only after it has replayed its store.
    restarts.iter().try_for_each(|restart| restart.log.wait_for_text(harness, "restart manifest"))?;
    harness.restart_chain()?;
    restarts.iter().try_for_each(|restart| restart.wait_for_first_vote(harness).map(drop))
}

fn count_receipts(harness: &Harness) -> usize {
    let history = harness.history.lock();
    let outcomes = history.submissions.iter().flat_map(|submission| &submission.outcomes);
    outcomes.filter(|outcome| matches!(outcome, Outcome::Executed { .. })).count()
}

fn restore_node(procedure: Procedure, config_path: &Path, data_dir: &Path, backup_path: &Path) -> Result<()> {
    let restore: [&OsStr; 4] = ["node".as_ref(), "restore".as_ref(), "--config".as_ref(), config_path.as_ref()];
    let (program, arguments): (PathBuf, Vec<&OsStr>) = match procedure {
        Procedure::EmptyDisk => return Ok(()),
        Procedure::PlainCopy => ("cp".into(), vec!["-a".as_ref(), backup_path.as_ref(), data_dir.as_ref()]),
        Procedure::ArchiveOnly => (find_binary("qledger")?, restore.into()),
        Procedure::BackupAndArchive => {
            (find_binary("qledger")?, [&restore[..], &["--backup".as_ref(), backup_path.as_ref()]].concat())
        }
    };
    let output = Command::new(program).args(arguments).output()?;
    ensure!(output.status.success(), "{procedure:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
