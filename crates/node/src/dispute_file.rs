//! `disputes.json`: the recent disputes and the contradicted programs, so that reports and `swap` keep them after a restart.

use std::path::PathBuf;
use std::sync::Weak;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use qledger_execution::Program;
use qledger_replica::{Replica, ReplicaStatus, VoteSummary};
use qledger_types::{ImplementationId, Membership};
use serde::{Deserialize, Serialize};

use crate::node::Node;

const VERSION: u32 = 1;
const WRITE_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct DisputeFile {
    version: u32,
    disputes: Vec<VoteSummary>,
    contradicted: Vec<ProgramIdentity>,
}

/// Differs once the operator has configured another program or installed another build.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct ProgramIdentity {
    implementation: ImplementationId,
    pub program: Program,
    length_and_time: Option<(u64, SystemTime)>,
}

pub fn identify_program(
    node: &Node,
    membership: &Membership,
    implementation: ImplementationId,
) -> Option<ProgramIdentity> {
    let program = node.programs.get_program(membership.implementations.get(usize::from(implementation))?);
    let length_and_time = program.path.metadata().and_then(|metadata| Ok((metadata.len(), metadata.modified()?))).ok();
    Some(ProgramIdentity { implementation, program, length_and_time })
}

fn get_path(node: &Node) -> PathBuf {
    node.config.data_dir.join("disputes.json")
}

/// No protocol rule depends on the file, so an unusable one counts as empty.
fn read_file(node: &Node) -> DisputeFile {
    let path = get_path(node);
    let parse_file = || -> Result<DisputeFile> {
        let file: DisputeFile = serde_json::from_slice(&std::fs::read(&path)?)?;
        ensure!(file.version == VERSION, "its version is {}, expected {VERSION}", file.version);
        Ok(file)
    };
    let result = path.exists().then(parse_file).transpose();
    let result =
        result.inspect_err(|error| tracing::warn!(path = %path.display(), %error, "ignoring earlier disputes"));
    result.ok().flatten().unwrap_or(DisputeFile { version: VERSION, ..Default::default() })
}

pub fn restore_disputes(node: &Node, membership: &Membership, replica: &mut Replica) {
    let DisputeFile { disputes, mut contradicted, .. } = read_file(node);
    contradicted.retain(|stored| identify_program(node, membership, stored.implementation).as_ref() == Some(stored));
    replica.restore_disputes(disputes, contradicted.iter().map(|stored| stored.implementation).collect());
}

/// Returns the file's content afterwards.
fn update_file(node: &Node, status: &ReplicaStatus, stored: DisputeFile) -> DisputeFile {
    let contradicted = status.contradicted_implementations.iter().filter_map(|id| {
        // A build that is installed while the node runs is not the contradicted one.
        let known = stored.contradicted.iter().find(|identity| identity.implementation == *id);
        known.cloned().or_else(|| identify_program(node, &status.membership, *id))
    });
    let file =
        DisputeFile { version: VERSION, disputes: status.disputes.clone(), contradicted: contradicted.collect() };
    let write_file = || qledger_files::write_atomically(&get_path(node), &serde_json::to_vec(&file)?);
    if file != stored
        && let Err(error) = write_file()
    {
        tracing::warn!(path = %get_path(node).display(), %error, "cannot store the recent disputes");
    }
    file
}

/// Follows the replica's snapshots, so that the replica thread never waits for this file.
pub async fn store_disputes(weak_node: Weak<Node>) {
    let mut stored = None;
    loop {
        tokio::time::sleep(WRITE_INTERVAL).await;
        let Some(node) = weak_node.upgrade() else { return };
        let Some(status) = node.get_status() else { continue };
        let update = move || update_file(&node, &status, stored.unwrap_or_else(|| read_file(&node)));
        stored = tokio::task::spawn_blocking(update).await.ok();
    }
}
