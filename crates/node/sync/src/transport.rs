//! Requests to peers, over whatever carries them.

use std::time::Duration;

use bytes::Bytes;
use qledger_types::{FinalizedBlock, Height, Membership, PublicKey};

use crate::TransferBudget;
use crate::block_ranges::request_block_bytes;
use crate::protocol::{Failure, HistoryDigest, MAX_BLOCK_BYTES, Request, decode_payload};

/// For one response, while several others share a link of 100 Mbit/s.
pub(crate) const HISTORY_TIMEOUT_MS: u64 = 10_000;
/// For a header or a digest.
pub(crate) const QUERY_TIMEOUT_MS: u64 = 2000;
/// The peers that one task queries at a time.
pub(crate) const MAX_QUERIES: usize = 32;

pub trait Transport: Send + Sync + 'static {
    /// The peers that are connected now.
    fn list_peers(&self) -> Vec<PublicKey>;

    /// Returns what the peer's [`crate::Server`] answers through [`crate::serve_requests`].
    /// The future is dropped when it times out.
    fn request(&self, peer: PublicKey, request: Vec<u8>) -> impl Future<Output = Result<Bytes, String>> + Send;

    /// The limit for the encoded block at `height` from `peer`.
    fn get_max_block_bytes(&self, _peer: PublicKey, _height: Height) -> usize {
        MAX_BLOCK_BYTES
    }

    /// The budget that a transfer of the block at `height` shares with others.
    fn get_transfer_budget(&self, _height: Height) -> Option<&TransferBudget> {
        None
    }

    /// Whether the node is a validator that is too far behind to vote.
    fn is_lagging_validator(&self) -> bool {
        false
    }

    /// A state sync verified a later membership, whose validators are worth connecting to.
    fn update_membership(&self, _membership: &Membership) {}
}

pub(crate) async fn request_payload(
    transport: &impl Transport,
    peer: PublicKey,
    request: Request,
    timeout_ms: u64,
) -> Result<Bytes, Failure> {
    request.open_response(&exchange_bytes(transport, peer, request.encode_bytes(), timeout_ms).await?)
}

pub(crate) async fn exchange_bytes(
    transport: &impl Transport,
    peer: PublicKey,
    request: Vec<u8>,
    timeout_ms: u64,
) -> Result<Bytes, Failure> {
    let response = tokio::time::timeout(Duration::from_millis(timeout_ms), transport.request(peer, request));
    response.await.map_err(|_| Failure::Timeout(timeout_ms))?.map_err(Failure::Unavailable)
}

pub(crate) async fn fetch_digest(
    transport: &impl Transport,
    peer: PublicKey,
    max_height: Height,
) -> Option<HistoryDigest> {
    let request = Request::Digest { max_height, max_epoch: 0 };
    decode_payload(&request_payload(transport, peer, request, QUERY_TIMEOUT_MS).await.ok()?).ok()
}

/// Runs hashing or disk I/O outside the runtime's worker threads.
pub(crate) async fn run_blocking<T: Send + 'static>(function: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(function).await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and will drop this future.
        Err(Err(_)) => std::future::pending().await,
    }
}

pub(crate) async fn request_block(
    transport: &impl Transport,
    peer: PublicKey,
    height: Height,
    timeout_ms: u64,
) -> Result<Box<FinalizedBlock>, Failure> {
    let payload = request_block_bytes(transport, peer, height, timeout_ms).await?;
    run_blocking(move || decode_block(&payload, height)).await
}

pub(crate) fn decode_block(bytes: &[u8], height: Height) -> Result<Box<FinalizedBlock>, Failure> {
    let finalized: Box<FinalizedBlock> = decode_payload(bytes)?;
    match finalized.block.header.height {
        actual if actual == height => Ok(finalized),
        actual => Err(Failure::Invalid(format!("the block has height {actual}, expected {height}"))),
    }
}

/// The block that `peer` holds at `height`, decoded but not verified. `None` if it is absent or the request failed.
pub async fn fetch_block(transport: &impl Transport, peer: PublicKey, height: Height) -> Option<Box<FinalizedBlock>> {
    let result = request_block(transport, peer, height, HISTORY_TIMEOUT_MS).await;
    result.inspect_err(|failure| tracing::debug!(%peer, height, %failure, "block fetch failed")).ok()
}
