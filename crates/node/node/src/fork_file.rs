//! `fork.json`: the two conflicting certificates that stopped the node (`spec/forks.md`).

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use qledger_types::Fork;
use serde::{Deserialize, Serialize};

const FILE_NAME: &str = "fork.json";
const VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct ForkFile {
    version: u32,
    #[serde(flatten)]
    fork: Arc<Fork>,
}

pub fn read_fork(data_dir: &Path) -> Result<Option<Arc<Fork>>> {
    let path = data_dir.join(FILE_NAME);
    let read_file = || {
        let ForkFile { version, fork } = serde_json::from_slice(&std::fs::read(&path)?)?;
        ensure!(version == VERSION, "its version is {version}, expected {VERSION}");
        Ok(fork)
    };
    path.try_exists()?.then(read_file).transpose().with_context(|| format!("cannot read {}", path.display()))
}

pub fn write_fork(data_dir: &Path, fork: Arc<Fork>) -> Result<()> {
    let path = data_dir.join(FILE_NAME);
    tracing::error!(height = fork.own.height, path = %path.display(), "stopped: two conflicting certificates prove a fork");
    let bytes = serde_json::to_vec_pretty(&ForkFile { version: VERSION, fork })?;
    qledger_files::write_atomically(&path, &bytes).with_context(|| format!("cannot write {}", path.display()))
}

/// Keeps the proof of a resolved fork as `fork-HEIGHT-BLOCK_HASH.json`, which no node reads.
pub fn set_fork_aside(data_dir: &Path) -> Result<()> {
    let Some(fork) = read_fork(data_dir)? else { return Ok(()) };
    let target = data_dir.join(format!("fork-{}-{:.16}.json", fork.own.height, fork.other.value.block_hash));
    qledger_files::rename_durably(&data_dir.join(FILE_NAME), &target)
        .with_context(|| format!("cannot write {}", target.display()))
}
