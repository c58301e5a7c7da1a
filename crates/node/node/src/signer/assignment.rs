//! The durable name of the one node that a signer serves (G14).

use std::io::ErrorKind;
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use qledger_types::PublicKey;
use serde::{Deserialize, Serialize};

use super::wire::PrimaryProgram;

const FILE_NAME: &str = "assignment.json";

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub(crate) struct Assignment {
    pub client_key: PublicKey,
    /// Above that of every earlier assignment. It follows the clock, so that this also holds after a lost disk.
    pub number: u64,
    /// The latest that an assigned node has reported.
    pub program: Option<PrimaryProgram>,
}

impl Assignment {
    /// Assigns the first of `client_keys`, unless the stored assignment names one of them.
    pub(super) fn open(data_directory: &Path, client_keys: &[PublicKey]) -> Result<Self> {
        let (path, first_key) = (data_directory.join(FILE_NAME), *client_keys.first().context("no --client-key")?);
        let read_stored = || match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            bytes => anyhow::Ok(Some(serde_json::from_slice::<Self>(&bytes?)?)),
        };
        let stored = read_stored()
            .with_context(|| format!("cannot read {}; delete it to assign the first --client-key", path.display()))?;
        let previous = match stored {
            Some(stored) if client_keys.contains(&stored.client_key) => return Ok(stored),
            stored => stored.unwrap_or(Self { client_key: first_key, number: 0, program: None }),
        };
        let assignment = previous.build_successor(first_key);
        assignment.write_file(data_directory)?;
        Ok(assignment)
    }

    pub(super) fn build_successor(&self, client_key: PublicKey) -> Self {
        let unix_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        Self { client_key, number: unix_ms.max(self.number + 1), program: self.program.clone() }
    }

    pub(super) fn write_file(&self, data_directory: &Path) -> Result<()> {
        let path = data_directory.join(FILE_NAME);
        qledger_files::write_atomically(&path, &serde_json::to_vec(self)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }
}
