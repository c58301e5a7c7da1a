//! Errors of both clients.

use std::path::PathBuf;
use std::time::Duration;

use qledger_schema::{ErrorCode, ErrorDetail};
use qledger_types::{AccountId, Hash, Height};

use crate::ProofError;

const MAX_REMOTE_TEXT_CHARS: usize = 1024;

#[derive(Debug, Clone, thiserror::Error)]
pub enum ClientError {
    #[error("{0}")]
    Config(String),
    /// No connection was made, so the node did not receive the request.
    #[error("cannot connect to {url}: {reason}")]
    Connect { url: String, reason: String },
    /// The node may have received the request.
    #[error("the request to {url} failed: {reason}")]
    Transport { url: String, reason: String },
    #[error("{url} answered: {detail}")]
    Api { url: String, detail: ErrorDetail },
    /// The answer cannot be decoded, or failed verification.
    #[error("{url} sent an invalid answer: {reason}")]
    InvalidResponse { url: String, reason: String },
    /// The node's own claim, so it is final only if every node makes it.
    #[error("{url} serves chain {actual}, expected {expected}; check the genesis file and the node URLs")]
    WrongChain { url: String, actual: Hash, expected: Hash },
    #[error(
        "no node proves the hold's release, or that it is open at height {height}; list an archive node. A payee's member token can prove only the release"
    )]
    NoRelease { height: Height },
    /// Proved by the state root.
    #[error("account {id} does not exist: the ledger has {account_count} accounts, verified at height {height}")]
    NoAccount { id: AccountId, account_count: u64, height: Height },
    /// Two valid certificates contradict each other. Every later call with this state directory fails too (K7).
    #[error(
        "CONFLICT: {0}. Do not rely on any listed node until the network's operators have examined them. Then move \
         that file out of the state directory, or run `qledger restart accept` if they have restarted the chain"
    )]
    Conflict(String),
    /// Every later call with this state directory fails too, until [`crate::accept_restart`] (F11).
    #[error(
        "DISCARDED: the operators have restarted the chain without block {head}, which this client has verified. Its \
         receipts and earlier ones may be void: check your recent payments again after `qledger restart accept {incarnation}`"
    )]
    Discarded { head: Box<qledger_types::BlockId>, incarnation: qledger_types::Incarnation },
    #[error("cannot use the client state in {}: {reason}", path.display())]
    State { path: PathBuf, reason: String },
    /// A header that the caller supplied is not confirmed.
    #[error(transparent)]
    Proof(#[from] ProofError),
    #[error("no node gave a valid answer within {timeout:?}; last error: {last_error}")]
    Timeout { timeout: Duration, last_error: String },
}

impl ClientError {
    /// The node's error code, if it answered with one.
    pub fn get_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Api { detail, .. } => Some(detail.code),
            Self::NoAccount { .. } => Some(ErrorCode::NotFound),
            _ => None,
        }
    }

    /// Whether the node says that the token may not read or submit this.
    pub fn is_forbidden(&self) -> bool {
        self.get_code() == Some(ErrorCode::Forbidden)
    }

    /// How long the node asked the client to wait. Zero if it did not.
    pub fn get_retry_after(&self) -> Duration {
        match self {
            Self::Api { detail, .. } => Duration::from_millis(detail.retry_after_ms.unwrap_or(0)),
            _ => Duration::ZERO,
        }
    }

    /// Whether the same request may succeed later, or at another node.
    pub fn is_retryable(&self) -> bool {
        !matches!(self, Self::Config(_) | Self::NoRelease { .. } | Self::Proof(_))
            && !self.is_fatal()
            && self.get_code().is_none_or(ErrorCode::is_retryable)
    }

    /// Whether no node's answer can make the call succeed.
    pub fn is_fatal(&self) -> bool {
        matches!(self, Self::Conflict(_) | Self::Discarded { .. } | Self::State { .. })
    }
}

/// Bounds a node's text and replaces its control characters, because callers print errors to terminals and logs.
pub(crate) fn sanitize_text(text: &str) -> String {
    let replace_control = |character: char| if character.is_control() { ' ' } else { character };
    text.chars().take(MAX_REMOTE_TEXT_CHARS).map(replace_control).collect()
}

/// Joins the whole chain of causes, because the outermost error of an HTTP request names none.
pub(crate) fn describe_error(error: &dyn std::error::Error) -> String {
    let causes = std::iter::successors(Some(error), |error| error.source());
    causes.map(ToString::to_string).collect::<Vec<_>>().join(": ")
}
