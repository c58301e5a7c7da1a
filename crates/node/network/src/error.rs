//! Errors of the public interface and of single connections.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use qledger_types::{Hash, PublicKey};

use crate::VersionRange;
use crate::wire::Refusal;

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot listen on {address}: {source}")]
    Bind { address: SocketAddr, source: io::Error },
    #[error("network.limits.{name} is {value}, expected {minimum} to {maximum}")]
    InvalidLimit { name: &'static str, value: u64, minimum: u64, maximum: u64 },
    #[error("cannot configure TLS: {0}")]
    Tls(#[from] rustls::Error),
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    #[error("no address is known for peer {0}")]
    UnknownPeer(PublicKey),
    #[error("request has {length} bytes, and the limit is {limit}")]
    TooLarge { length: usize, limit: usize },
    #[error("peer {peer} is at its limit of concurrent requests")]
    Busy { peer: PublicKey },
    #[error("request timed out after {timeout:?}")]
    Timeout { timeout: Duration },
    #[error("peer refused the request: {0}")]
    Refused(String),
    #[error("request connection failed: {0}")]
    Connection(String),
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum ConnectionError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("{operation} timed out after {timeout:?}")]
    Timeout { operation: &'static str, timeout: Duration },
    #[error("peer does not speak the qledger mesh protocol")]
    Protocol,
    #[error(
        "peer uses wire {0}, which this node does not accept; the one with the lower version needs a newer release"
    )]
    Version(VersionRange),
    #[error("peer is on chain {actual}, expected {expected}")]
    Chain { expected: Hash, actual: Hash },
    #[error("peer has key {actual}, expected {expected}")]
    Key { expected: PublicKey, actual: PublicKey },
    #[error("peer announced a frame of {length} bytes, and the limit is {limit}")]
    FrameTooLarge { length: usize, limit: usize },
    #[error("refused by the peer: {0}")]
    RefusedByPeer(Refusal),
    #[error("refused locally: {0}")]
    RefusedLocally(Refusal),
}

impl ConnectionError {
    /// Whether an immediate retry would fail the same way, so that the operator should be told.
    pub(crate) fn is_persistent(&self) -> bool {
        match self {
            Self::Io(error) => error.kind() == io::ErrorKind::InvalidData,
            Self::Timeout { .. } | Self::RefusedLocally(_) => false,
            Self::RefusedByPeer(refusal) => matches!(refusal, Refusal::UnknownKey | Refusal::UnknownPeerLimit(_)),
            Self::Protocol | Self::Version(_) | Self::Chain { .. } | Self::Key { .. } | Self::FrameTooLarge { .. } => {
                true
            }
        }
    }
}

pub(crate) async fn run_with_timeout<T, E: Into<ConnectionError>>(
    operation: &'static str,
    timeout: Duration,
    future: impl Future<Output = Result<T, E>>,
) -> Result<T, ConnectionError> {
    match tokio::time::timeout(timeout, future).await {
        Ok(result) => result.map_err(Into::into),
        Err(_) => Err(ConnectionError::Timeout { operation, timeout }),
    }
}
