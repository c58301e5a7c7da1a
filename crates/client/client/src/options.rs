//! The settings of a verifying client.

use std::path::PathBuf;
use std::time::Duration;

use qledger_types::{Hash, Height, TrustedHeader};

use crate::{ClientError, ConnectionOptions};

#[derive(Clone)]
pub struct ClientOptions {
    pub connection: ConnectionOptions,
    /// For one call, over all steps, nodes and retries. Its last steps may take 2 s more. In a proof of expiry it applies
    /// to each statement page.
    pub timeout: Duration,
    /// A node that does not answer a status request within this time is unavailable. A read is hedged after half of it.
    pub stall_timeout: Duration,
    pub state: StateLocation,
    /// No answer comes from below this height, which another machine may have verified.
    pub min_height: Height,
    /// A block that the nodes' history must contain.
    pub trusted_header: Option<TrustedHeader>,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            connection: ConnectionOptions::default(),
            timeout: Duration::from_secs(30),
            stall_timeout: Duration::from_millis(750),
            state: StateLocation::User,
            min_height: 0,
            trusted_header: None,
        }
    }
}

/// Where a client keeps its verified headers and its list of unavailable nodes (`spec/client.md`).
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum StateLocation {
    /// `$XDG_STATE_HOME/qledger`, or else `~/.local/state/qledger`.
    User,
    Directory(PathBuf),
    /// The state ends with the client, so a later client can read from a lower height.
    Memory,
}

impl StateLocation {
    /// Creates and returns the directory of `chain_id`. Returns `None` for [`Self::Memory`].
    pub fn create_directory(&self, chain_id: Hash) -> Result<Option<PathBuf>, ClientError> {
        let root = match self {
            Self::Memory => return Ok(None),
            Self::Directory(path) => path.clone(),
            // The XDG specification requires that a relative path be ignored.
            Self::User => (std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|path| path.is_absolute()))
                .or_else(|| Some(std::env::home_dir()?.join(".local/state")))
                .ok_or_else(|| ClientError::Config("neither XDG_STATE_HOME nor HOME names a directory".into()))?
                .join("qledger"),
        };
        let directory = root.join(chain_id.to_string());
        crate::store::create_directory(&directory).map_err(|error| ClientError::State {
            path: directory.clone(),
            reason: format!("{error}; set XDG_STATE_HOME to a writable directory"),
        })?;
        Ok(Some(directory))
    }
}
