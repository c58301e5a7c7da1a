//! JSON files named on the command line, or kept in the client's state directory.

use std::fs;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use qledger_types::{Genesis, Hash};
use serde::de::DeserializeOwned;

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    serde_json::from_slice(&bytes).with_context(|| format!("cannot parse {}", path.display()))
}

/// Replaces `path` atomically and durably. The temporary name is unique, so concurrent processes need no lock.
pub fn replace_shared_file(path: &Path, bytes: &[u8]) -> std::io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?;
    file.write_all(bytes)?;
    file.as_file().sync_data()?;
    file.persist(path)?;
    qledger_files::sync_parent(path)
}

pub fn read_genesis(path: &Path) -> Result<Genesis> {
    qledger_node::Config::new(path.into(), Default::default()).load_genesis()
}

pub fn check_version(path: &Path, actual: u32, expected: u32) -> Result<()> {
    ensure!(actual == expected, "{} has version {actual}, expected {expected}", path.display());
    Ok(())
}

pub fn check_chain_id(path: &Path, actual: Hash, expected: Hash) -> Result<()> {
    ensure!(actual == expected, "{} is for chain {actual}, expected {expected}", path.display());
    Ok(())
}
