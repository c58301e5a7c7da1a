//! The limits of a state sync, and its progress.

use qledger_types::{Height, PublicKey};
use serde::Serialize;

/// Catching up with 1 ms of a fully loaded chain takes about as long as the download of this many accounts.
const ACCOUNTS_PER_CATCH_UP_MS: u64 = 2000;

/// None of these affects safety, and no operator changes them. A count of 0 acts as 1.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SyncSettings {
    /// A node that is at most this far below the newest checkpoint fetches blocks instead, if a peer has them.
    pub max_catch_up_heights: u64,
    /// So does a node whose selected checkpoint has a block time below this. See [`Self::extend_catch_up`].
    pub max_catch_up_time_ms: u64,
    /// How long a node that has a state waits for a first answer. A node without one waits indefinitely.
    pub discovery_timeout_ms: u64,
    /// How long after the first answer the other peers' offers are awaited.
    pub offer_wait_ms: u64,
    pub request_timeout_ms: u64,
    /// Once every chunk is requested, one that is this late is requested from another peer too.
    pub hedge_delay_ms: u64,
    /// How long a peer that lied, stalled or was replaced as slow is not asked.
    pub suspension_ms: u64,
    /// Requests for chunks in flight. Each takes up to 1.5 MiB of memory.
    pub max_requests: usize,
    pub max_requests_per_peer: usize,
    /// Chunks that are verified and written at once.
    pub thread_count: usize,
}

impl SyncSettings {
    /// Prefers blocks for longer, the larger the state is. `time_ms` is that of the node's last block.
    pub fn extend_catch_up(&mut self, time_ms: u64, account_count: u64) {
        self.max_catch_up_time_ms = time_ms.saturating_add(account_count / ACCOUNTS_PER_CATCH_UP_MS);
    }
}

impl Default for SyncSettings {
    fn default() -> Self {
        Self {
            max_catch_up_heights: 256,
            max_catch_up_time_ms: 0,
            discovery_timeout_ms: 1500,
            offer_wait_ms: 300,
            request_timeout_ms: 10_000,
            hedge_delay_ms: 500,
            suspension_ms: 20_000,
            max_requests: 24,
            max_requests_per_peer: 6,
            thread_count: 4,
        }
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SyncPhase {
    #[default]
    Discovering,
    Downloading,
    Finished,
}

/// The latest misbehaviour of one peer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct PeerFault {
    pub peer: PublicKey,
    pub reason: String,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct SyncProgress {
    pub phase: SyncPhase,
    /// The height of the checkpoint that is being downloaded.
    pub height: Option<Height>,
    /// 0 until the manifest has arrived.
    pub chunk_count: u64,
    pub verified_chunk_count: u64,
    /// Connected peers that offer that checkpoint and are not suspended.
    pub source_count: u64,
    pub faults: Vec<PeerFault>,
}
