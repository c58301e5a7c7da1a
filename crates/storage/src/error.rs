//! The crate's error type.

use std::io;
use std::path::{Path, PathBuf};

pub type Result<T> = std::result::Result<T, StorageError>;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum StorageError {
    #[error("data directory {} is locked by another process", path.display())]
    Locked { path: PathBuf },
    #[error("cannot use data directory {}: {reason}", path.display())]
    Format { path: PathBuf, reason: String },
    #[error("cannot read {}: {reason}", path.display())]
    Read { path: PathBuf, reason: String },
    /// Fatal: after a failed write or sync, the contents of the page cache say nothing about the disk.
    #[error("cannot write or sync {}: {reason}; free space or repair the disk, then restart the node", path.display())]
    Write { path: PathBuf, reason: String },
    #[error("{} is damaged at offset {offset}", path.display())]
    Damaged { path: PathBuf, offset: u64 },
    #[error("{0}")]
    InvalidInput(String),
    #[error("the certified state failed: {0}")]
    State(String),
    /// See [`crate::Ledger::is_state_damaged`].
    #[error("{0}; the node is rebuilding its state")]
    StateDamaged(String),
    #[error("{unindexed_height_count} heights are not indexed yet; retry later")]
    IndexLagging { unindexed_height_count: u64 },
    /// The node's log has the cause, which can name the store.
    #[error("the node's archive is unavailable or damaged; retry later, or ask another node")]
    ArchiveUnavailable,
    #[error("the search of the node's archive reached its limit for one request; repeat the request to continue it")]
    ArchiveSearchIncomplete,
    #[error("the search for a payment reached its limit for one request; repeat the request to continue it")]
    PaymentSearchIncomplete,
    #[error("storage has stopped: {0}")]
    Stopped(String),
}

impl From<qledger_state::StateError> for StorageError {
    fn from(error: qledger_state::StateError) -> Self {
        match error {
            qledger_state::StateError::InvalidCheckpoint { .. } => Self::StateDamaged(error.to_string()),
            _ => Self::State(error.to_string()),
        }
    }
}

/// Adds the path and the direction to an I/O error.
pub(crate) trait IoContext<T> {
    fn map_read_error(self, path: &Path) -> Result<T>;
    fn map_write_error(self, path: &Path) -> Result<T>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn map_read_error(self, path: &Path) -> Result<T> {
        self.map_err(|error| StorageError::Read { path: path.into(), reason: error.to_string() })
    }

    fn map_write_error(self, path: &Path) -> Result<T> {
        self.map_err(|error| StorageError::Write { path: path.into(), reason: error.to_string() })
    }
}
