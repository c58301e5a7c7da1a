//! Local settings. Peers need not agree on any of them except the chain id.

use std::net::SocketAddr;
use std::sync::Arc;

use qledger_types::{Hash, MAX_MESSAGE_BYTES, SigningKey};

use crate::StartError;

const MIN_TIMEOUT_MS: u64 = 100;
const MAX_TIMEOUT_MS: u64 = 3_600_000;
const MAX_SERVED_REQUESTS: usize = 65_536;

#[derive(Debug, Clone)]
pub struct Config {
    pub chain_id: Hash,
    pub key: Arc<dyn SigningKey>,
    pub listen_address: SocketAddr,
    /// `host:port` of nodes to stay connected to, whichever key they have. Being a seed grants no access.
    pub seeds: Vec<String>,
    pub limits: Limits,
}

/// Only tests change the skipped fields.
#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Sessions with unknown keys, which receive nothing.
    pub max_unknown_peers: usize,
    /// Inbound handshakes in progress, in addition to two for each validator.
    pub max_pending_handshakes: usize,
    /// Validators' requests that are served at once, in addition to one each.
    pub max_validator_requests: usize,
    /// Observers' requests that are served at once.
    pub max_observer_requests: usize,
    /// Per peer. Overflow closes the session.
    #[serde(skip)]
    pub control_queue_bytes: usize,
    /// Per peer. Overflow drops the message.
    #[serde(skip)]
    pub bulk_queue_bytes: usize,
    /// Of all peers together. A bulk queue holds at most what is free of it, but always has space for one message.
    #[serde(skip)]
    pub total_bulk_queue_bytes: usize,
    /// A further cap on each of the two queues to a peer that is not a validator.
    #[serde(skip)]
    pub observer_queue_bytes: usize,
    /// Closes a session whose control connection delivers nothing. The peer sends heartbeats at a third of it.
    pub silence_timeout_ms: u64,
    /// Closes a bulk or request connection that has data outstanding and makes no progress.
    #[serde(skip)]
    pub stall_timeout_ms: u64,
    #[serde(skip)]
    pub handshake_timeout_ms: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_unknown_peers: 64,
            max_pending_handshakes: 128,
            max_validator_requests: 32,
            max_observer_requests: 8,
            control_queue_bytes: 16 << 20,
            bulk_queue_bytes: 64 << 20,
            total_bulk_queue_bytes: 256 << 20,
            observer_queue_bytes: 16 << 20,
            silence_timeout_ms: 3000,
            stall_timeout_ms: 10_000,
            handshake_timeout_ms: 5000,
        }
    }
}

impl Limits {
    pub fn validate_values(&self) -> Result<(), StartError> {
        let queue_range = (2 * MAX_MESSAGE_BYTES as u64, 1 << 40);
        let timeout_range = (MIN_TIMEOUT_MS, MAX_TIMEOUT_MS);
        for (name, value, (minimum, maximum)) in [
            ("max_pending_handshakes", self.max_pending_handshakes as u64, (1, 1 << 20)),
            ("max_validator_requests", self.max_validator_requests as u64, (1, MAX_SERVED_REQUESTS as u64)),
            ("max_observer_requests", self.max_observer_requests as u64, (0, MAX_SERVED_REQUESTS as u64)),
            ("control_queue_bytes", self.control_queue_bytes as u64, queue_range),
            ("bulk_queue_bytes", self.bulk_queue_bytes as u64, queue_range),
            ("total_bulk_queue_bytes", self.total_bulk_queue_bytes as u64, queue_range),
            ("observer_queue_bytes", self.observer_queue_bytes as u64, queue_range),
            ("silence_timeout_ms", self.silence_timeout_ms, timeout_range),
            ("stall_timeout_ms", self.stall_timeout_ms, timeout_range),
            ("handshake_timeout_ms", self.handshake_timeout_ms, timeout_range),
        ] {
            if !(minimum..=maximum).contains(&value) {
                return Err(StartError::InvalidLimit { name, value, minimum, maximum });
            }
        }
        Ok(())
    }
}
