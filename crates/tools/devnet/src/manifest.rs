//! `devnet.json`, which describes a running devnet to other programs.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

pub const MANIFEST_VERSION: u32 = 1;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    #[serde(default = "get_manifest_version")]
    pub version: u32,
    pub nodes: Vec<ManifestNode>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestNode {
    /// The API's base URL.
    pub api: String,
    /// `None` for a node that was not running when the manifest was written.
    pub pid: Option<u32>,
    /// As of the time when the manifest was written. `None` for an observer.
    pub implementation: Option<String>,
    pub stake: u64,
    pub data_dir: PathBuf,
    /// The argument list that starts the node again.
    pub command: Vec<String>,
}

fn get_manifest_version() -> u32 {
    MANIFEST_VERSION
}

impl Manifest {
    pub fn load(path: &Path) -> Result<Self> {
        let name = path.display();
        let bytes = fs::read(path).with_context(|| format!("cannot read {name}; has the devnet finalized a block?"))?;
        let manifest: Self = serde_json::from_slice(&bytes).with_context(|| format!("cannot parse {name}"))?;
        ensure!(
            manifest.version == MANIFEST_VERSION,
            "{name} has version {}, expected {MANIFEST_VERSION}",
            manifest.version
        );
        Ok(manifest)
    }
}

/// Writes through a rename, so that a program that polls for `path` never reads a partial file.
pub(crate) fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    qledger_files::write_atomically(path, (serde_json::to_string_pretty(value)? + "\n").as_bytes())
        .with_context(|| format!("cannot write {}", path.display()))
}
