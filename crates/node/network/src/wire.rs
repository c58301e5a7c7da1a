//! Frames and handshake records.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{BufMut, Bytes};
use qledger_types::{Hash, encode};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::VersionRange;
use crate::error::ConnectionError;

/// Identifies the form of the hello, which no later wire version changes. Earlier releases sent their only version here.
const HELLO_VERSION: u16 = 5;
pub const MAX_REQUEST_BYTES: usize = 256 << 10;
pub const MAX_RESPONSE_BYTES: usize = 6 << 20;
/// The limit on everything except messages, request bodies and response bodies.
const MAX_RECORD_BYTES: usize = 2048;
/// Keeps [`ResponseHeader::Refused`] within [`MAX_RECORD_BYTES`].
pub(crate) const MAX_REASON_BYTES: usize = 1024;
/// Replaces a frame's length on a control connection. A `u64` count of bulk messages follows.
pub(crate) const HEARTBEAT_MARKER: u32 = u32::MAX;
/// Replaces a frame's length on a control connection, and asks its dialer for a [`Purpose::Reverse`] connection.
pub(crate) const REVERSE_MARKER: u32 = u32::MAX - 1;
const MAGIC: [u8; 4] = *b"QLNW";

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Purpose {
    Control,
    Bulk {
        session_number: u64,
    },
    Request,
    /// A request connection on which the dialer is the server.
    Reverse,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub(crate) enum Refusal {
    #[error("both ends have the same key")]
    SameKey,
    #[error("the dialer's key is neither in its registry nor in its network.observers_file")]
    UnknownKey,
    #[error("the key is unknown, and max_unknown_peers ({0}) is reached")]
    UnknownPeerLimit(u64),
    #[error("a session already exists")]
    Duplicate,
    #[error("no session is waiting for this connection")]
    UnknownSession,
    #[error("the limit on request connections is reached")]
    RequestLimit,
    #[error("another process with this key is connected")]
    KeyInUse,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Hello {
    pub versions: VersionRange,
    pub chain_id: Hash,
    /// Random for each process and key, so that a restart is detected.
    pub incarnation: u64,
    /// Rises with each node that a remote signer is assigned to, and is 0 for any other key (N3).
    pub assignment: u64,
    /// The sender's timeout for this connection. The receiver derives its heartbeat interval from it.
    pub timeout_ms: u64,
    /// The dialer's claim to be a validator, which grants no access (N18), or whether the listener serves the dialer.
    pub is_dialer_known: bool,
    /// The dialer's purpose, or the listener's echo or refusal of it.
    pub purpose: Result<Purpose, Refusal>,
}

/// The arbiter's decision on a control connection: a session number, or a refusal.
pub(crate) type Decision = Result<u64, Refusal>;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum ResponseHeader {
    /// A heartbeat while the response is computed. Another header follows.
    Pending,
    /// A body of this length follows.
    Body(u32),
    Refused(String),
    Busy,
}

pub(crate) fn check_length(length: u32, limit: usize) -> Result<usize, ConnectionError> {
    let length = length as usize;
    if length > limit { Err(ConnectionError::FrameTooLarge { length, limit }) } else { Ok(length) }
}

/// Appends exactly `length` bytes to `buffer`.
pub(crate) async fn read_into(
    reader: &mut (impl AsyncRead + Unpin),
    buffer: &mut Vec<u8>,
    length: usize,
) -> io::Result<()> {
    let mut remainder = buffer.limit(length);
    while remainder.has_remaining_mut() {
        if reader.read_buf(&mut remainder).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(())
}

pub(crate) async fn read_payload(
    reader: &mut (impl AsyncRead + Unpin),
    length: u32,
    limit: usize,
) -> Result<Bytes, ConnectionError> {
    let length = check_length(length, limit)?;
    let mut payload = Vec::with_capacity(length);
    read_into(reader, &mut payload, length).await?;
    Ok(payload.into())
}

pub(crate) async fn read_frame(reader: &mut (impl AsyncRead + Unpin), limit: usize) -> Result<Bytes, ConnectionError> {
    let length = reader.read_u32_le().await?;
    read_payload(reader, length, limit).await
}

pub(crate) async fn read_record<T: BorshDeserialize>(
    reader: &mut (impl AsyncRead + Unpin),
) -> Result<T, ConnectionError> {
    borsh::from_slice(&read_frame(reader, MAX_RECORD_BYTES).await?).map_err(|_| ConnectionError::Protocol)
}

pub(crate) async fn write_and_flush(writer: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
    writer.write_all(bytes).await?;
    writer.flush().await
}

/// A frame is the Borsh encoding of a byte string: a little-endian `u32` length, then the bytes.
pub(crate) fn encode_record(record: &impl BorshSerialize) -> Vec<u8> {
    encode(&encode(record))
}

pub(crate) fn encode_hello(hello: &Hello) -> Vec<u8> {
    encode(&(MAGIC, HELLO_VERSION, encode(hello)))
}

pub(crate) async fn read_hello(
    reader: &mut (impl AsyncRead + Unpin),
    chain_id: Hash,
) -> Result<Hello, ConnectionError> {
    if reader.read_u32().await?.to_be_bytes() != MAGIC {
        return Err(ConnectionError::Protocol);
    }
    let version = reader.read_u16_le().await?;
    if version != HELLO_VERSION {
        return Err(ConnectionError::Version(VersionRange { lowest: version, highest: version }));
    }
    let hello: Hello = read_record(reader).await?;
    if hello.chain_id != chain_id {
        return Err(ConnectionError::Chain { expected: chain_id, actual: hello.chain_id });
    }
    Ok(hello)
}
