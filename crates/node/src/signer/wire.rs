//! The protocol between a node and `qledger signer` (`spec/signer.md`).

use std::io::{Read, Write};

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use qledger_types::{Domain, Hash, encode};

pub(super) const WIRE_VERSION: u16 = 3;
/// The refusal of a [`Hello`] that is otherwise valid.
pub(super) const BUSY_REASON: &str = "another node is connected";
/// Above the largest membership, of 2,048 validators with 64 former keys each, and its certificate.
const MAX_FRAME_BYTES: u32 = 8 << 20;

/// Each purpose has its own connection, so that a batch never waits for the sync of a vote.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) enum Purpose {
    /// A [`qledger_signer::Request`] gets a [`qledger_signer::Response`].
    Consensus,
    /// A [`KeyRequest`] gets a [`SignatureReply`], which is `None` for a heartbeat.
    Key,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum KeyRequest {
    /// `is_isolated` means that the node has a session with none of the other validators.
    Heartbeat {
        is_isolated: bool,
    },
    Sign(Vec<u8>),
    /// Replaces the signer's list, unless it is empty. The reply is that list instead of a [`SignatureReply`].
    ExchangeAddresses(PeerAddresses),
}

pub(super) type PeerAddresses = Vec<(qledger_types::PublicKey, String)>;

pub(super) type SignatureReply = Option<Result<qledger_types::Signature, String>>;

/// The node's first frame. The reply is a `Result<(), String>`.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Hello {
    pub version: u16,
    pub chain_id: Hash,
    /// Random for each node process.
    pub incarnation: u64,
    pub purpose: Purpose,
}

/// Whether `message` is a batch header or a TLS 1.3 handshake (RFC 8446, section 4.4.3). Every other signed message
/// starts with another namespace, so no such signature is valid for a vote, a proposal, a timeout or a statement.
pub(super) fn is_batch_or_handshake(chain_id: &Hash, message: &[u8]) -> bool {
    let is_handshake = message.strip_prefix(&[b' '; 64]).is_some_and(|content| content.starts_with(b"TLS 1.3, "));
    is_handshake || message.starts_with(&Domain::Batch.build_message(chain_id, &[]))
}

pub(super) fn write_frame(stream: &mut impl Write, value: &impl BorshSerialize) -> Result<()> {
    // A list of bytes is encoded as its length and its content.
    stream.write_all(&encode(&encode(value)))?;
    Ok(stream.flush()?)
}

pub(super) fn read_frame<T: BorshDeserialize>(stream: &mut impl Read) -> Result<T> {
    let mut length = [0; 4];
    stream.read_exact(&mut length)?;
    let length = u32::from_le_bytes(length);
    ensure!(length <= MAX_FRAME_BYTES, "a frame has {length} bytes, expected at most {MAX_FRAME_BYTES}");
    let mut bytes = vec![0; length as usize];
    stream.read_exact(&mut bytes)?;
    Ok(borsh::from_slice(&bytes)?)
}
