//! `disputes.json`: the recent disputes and the contradicted builds, so that reports and `swap` keep them after a restart.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Weak;
use std::time::Duration;

use anyhow::{Result, ensure};
use qledger_replica::VoteSummary;
use qledger_types::Hash;
use serde::{Deserialize, Serialize};

use crate::node::Node;

const FILE_NAME: &str = "disputes.json";
const VERSION: u32 = 1;
const WRITE_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct DisputeFile {
    version: u32,
    disputes: Vec<VoteSummary>,
    #[serde(default)]
    contradicted_builds: VecDeque<Hash>,
}

/// No protocol rule depends on the file, so an unusable one counts as empty.
fn read_file(data_dir: &Path) -> DisputeFile {
    let path = data_dir.join(FILE_NAME);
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

pub fn read_disputes(data_dir: &Path) -> Vec<VoteSummary> {
    read_file(data_dir).disputes
}

pub fn read_contradicted_builds(data_dir: &Path) -> VecDeque<Hash> {
    read_file(data_dir).contradicted_builds
}

/// Returns the file's content afterwards.
fn update_file(node: &Node, disputes: Vec<VoteSummary>, stored: Option<DisputeFile>) -> DisputeFile {
    let file = DisputeFile { version: VERSION, disputes, contradicted_builds: node.programs.list_contradicted() };
    let path = node.config.data_dir.join(FILE_NAME);
    let write_file = || qledger_files::write_atomically(&path, &serde_json::to_vec(&file)?);
    if file != stored.unwrap_or_else(|| read_file(&node.config.data_dir))
        && let Err(error) = write_file()
    {
        tracing::warn!(path = %path.display(), %error, "cannot store the recent disputes");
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
        stored = tokio::task::spawn_blocking(move || update_file(&node, status.disputes.clone(), stored)).await.ok();
    }
}
