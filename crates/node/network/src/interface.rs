//! The types that cross the boundary between the network and the node.

use std::net::SocketAddr;
use std::pin::Pin;

use bytes::Bytes;
use qledger_types::PublicKey;

pub type BoxFuture<'a, T> = Pin<Box<dyn Future<Output = T> + Send + 'a>>;

/// Each channel has its own TCP connection, so a control message never queues behind a bulk message.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Channel {
    Control,
    Bulk,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Validator,
    /// Listed by key.
    Observer,
    /// An otherwise unknown key that answered at a configured seed address.
    Seed,
    /// It may be a validator of a membership that this node has not reached.
    Unknown,
}

impl Role {
    /// Whether the peer may receive messages and responses (N17).
    pub fn is_served(self) -> bool {
        matches!(self, Self::Validator | Self::Observer)
    }
}

/// Receives everything inbound. Its methods run on tokio worker threads and must not block.
pub trait Handler: Send + Sync + 'static {
    /// For one peer, this alternates with [`Self::handle_disconnected`], and control messages arrive only between
    /// the two. Sending to `peer` already works inside this call.
    fn handle_connected(&self, peer: PublicKey);

    fn handle_disconnected(&self, peer: PublicKey);

    /// The connection reads nothing more until the future completes. The future is dropped if the session closes.
    /// Bulk messages are ordered neither with control messages nor with [`Self::handle_disconnected`].
    fn handle_message(&self, peer: PublicKey, channel: Channel, message: Bytes) -> BoxFuture<'_, ()>;

    /// `Err` reaches the caller as [`crate::RequestError::Refused`].
    fn handle_request(&self, peer: PublicKey, request: Bytes) -> BoxFuture<'_, Result<Bytes, String>>;
}

#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize)]
pub struct PeerStatus {
    pub key: PublicKey,
    pub remote_address: SocketAddr,
    pub is_validator: bool,
    /// Selects the encoding of the session's messages.
    pub wire_version: u16,
    pub has_bulk_connection: bool,
    pub control_queued_bytes: usize,
    pub bulk_queued_bytes: usize,
    /// The part of `bulk_queued_bytes` from [`crate::Network::send_reply`].
    #[serde(skip)]
    pub reply_queued_bytes: usize,
}

/// Counters since start. Byte counts are payload bytes, and include requests and responses.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, serde::Serialize)]
pub struct Statistics {
    pub sent_messages: u64,
    pub sent_bytes: u64,
    pub received_messages: u64,
    pub received_bytes: u64,
    /// Messages refused by a full queue or by the size limit.
    pub dropped_messages: u64,
    /// Control connections.
    pub established_connections: u64,
    pub failed_handshakes: u64,
}
