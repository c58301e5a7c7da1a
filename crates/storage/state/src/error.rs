use std::io;
use std::path::{Path, PathBuf};

use qledger_types::{Hash, Height};

#[derive(Debug, thiserror::Error)]
pub enum StateError {
    #[error("I/O on checkpoint {} failed: {error}", path.display())]
    Io { path: PathBuf, error: io::Error },
    #[error("checkpoint {} is invalid: {reason}", path.display())]
    InvalidCheckpoint { path: PathBuf, reason: String },
    #[error("the state root at height {height} is {actual}, expected the certified {expected}")]
    RootMismatch { height: Height, actual: Hash, expected: Hash },
    #[error("the write set of height {height} is invalid: {reason}")]
    InvalidWriteSet { height: Height, reason: String },
    #[error("the outputs of height {height} break an invariant: {violation}")]
    Violation { height: Height, violation: crate::Violation },
    #[error("the manifest is invalid: {0}")]
    InvalidManifest(String),
    #[error("chunk {index} is invalid: {reason}")]
    InvalidChunk { index: usize, reason: String },
    #[error("another checkpoint is being written")]
    CheckpointInProgress,
    #[error("the checkpoint was cancelled")]
    Cancelled,
    #[error("cannot start a thread: {0}")]
    Thread(String),
}

impl StateError {
    /// Whether stored content is wrong, so that it must be fetched again. False for a failed system call.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::InvalidCheckpoint { .. } | Self::RootMismatch { .. })
    }

    /// Whether the disk failed a read, which says nothing about the stored content.
    pub fn is_unreadable(&self) -> bool {
        matches!(self, Self::Io { error, .. } if error.raw_os_error() == Some(libc::EIO))
    }

    pub(crate) fn wrap_io(path: &Path) -> impl Fn(io::Error) -> Self {
        |error| Self::Io { path: path.to_owned(), error }
    }
}
