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
    /// `EIO`, which says nothing about the stored bytes: a bad sector and an outage of the volume look the same.
    #[error("cannot read {} at offset {offset}: input/output error", path.display())]
    Unreadable { path: PathBuf, offset: u64 },
    /// A read of the block or of its batches was [`Self::Unreadable`].
    #[error("the node's disk failed a read of block {height}; retry later, or ask another node")]
    BlockUnavailable { height: u64 },
    /// Fatal: after a failed write or sync, the contents of the page cache say nothing about the disk.
    #[error("cannot write or sync {}: {reason}, then restart the node", path.display())]
    Write { path: PathBuf, reason: String },
    #[error("{} is damaged at offset {offset}", path.display())]
    Damaged { path: PathBuf, offset: u64 },
    /// Fatal: the data directory holds blocks of two histories.
    #[error("stored block {height} is of another history than this node's chain; start with an empty data_dir")]
    HistoryMismatch { height: u64 },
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
            qledger_state::StateError::Io { error: ref cause, .. }
                if matches!(cause.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) =>
            {
                Self::State(format!("{error}; free space on the disk of data_dir"))
            }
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
        self.map_err(|error| {
            let advice = match error.kind() {
                io::ErrorKind::CrossesDevices => "move all of data_dir to one file system",
                _ => "free space or repair the disk",
            };
            StorageError::Write { path: path.into(), reason: format!("{error}; {advice}") }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_bug_883_advice_matches_the_cause_of_a_failed_write() {
        let format_error = |kind| {
            io::Result::<()>::Err(io::Error::from(kind)).map_write_error(Path::new("a")).unwrap_err().to_string()
        };
        assert!(
            format_error(io::ErrorKind::StorageFull).ends_with("free space or repair the disk, then restart the node")
        );
        let message = format_error(io::ErrorKind::CrossesDevices);
        assert!(message.contains("one file system") && !message.contains("free space"), "{message}");
    }

    #[test]
    fn test_bug_883_full_disk_during_a_checkpoint_has_advice() {
        for (kind, has_advice) in [(io::ErrorKind::StorageFull, true), (io::ErrorKind::PermissionDenied, false)] {
            let error = StorageError::from(qledger_state::StateError::Io { path: "a".into(), error: kind.into() });
            assert_eq!(error.to_string().contains("free space"), has_advice, "{error}");
        }
    }
}
