//! The protocol between a node and `qledger signer` (`spec/signer.md`).

use std::io::{Read, Write};

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use qledger_types::{Domain, Hash, Height, encode};
use serde::{Deserialize, Serialize};

use super::assignment::Assignment;

pub(super) const WIRE_VERSION: u16 = 4;
/// The refusal of a [`Hello`] that is otherwise valid.
pub(super) const KEY_IN_USE_REASON: &str = "another process with this client key is connected";
/// Above the largest membership, of 2,048 validators with 64 former keys each, and its certificate.
const MAX_FRAME_BYTES: u32 = 8 << 20;

/// Each purpose has its own connection, so that a batch never waits for the sync of a vote.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) enum Purpose {
    /// A [`qledger_signer::Request`] gets a [`qledger_signer::Response`]. Only the assigned node may open it.
    Consensus,
    /// A [`KeyRequest`] gets a `Result<_, String>` of a signature, or else of a [`SignerState`].
    Key,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum KeyRequest {
    /// The report counts only if the sender is assigned.
    Heartbeat(NodeReport),
    Sign(Vec<u8>),
    /// Assigns the sender, unless the assignment's number is no longer `previous_number`.
    Assign {
        previous_number: u64,
    },
}

#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct NodeReport {
    /// Whether the node has sessions with validators that form a quorum with its own.
    pub reaches_quorum: bool,
    /// `None` while it has no primary executor.
    pub program: Option<PrimaryProgram>,
}

/// What a node runs as its primary executor.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub(crate) struct PrimaryProgram {
    pub implementation: String,
    /// Of the program's file and arguments. `None` for the built-in program, so that the nodes can upgrade in turn.
    pub hash: Option<Hash>,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct SignerState {
    pub assignment: Assignment,
    /// The height that the signer is deciding.
    pub height: Height,
    /// The time since the assigned node's last heartbeat, or since the assignment or the signer's start.
    pub silence_ms: u64,
    /// Like `silence_ms`, for the heartbeats with [`NodeReport::reaches_quorum`].
    pub isolation_ms: u64,
}

/// The node's first frame. The reply is a `Result<(), String>`.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Hello {
    /// The node's highest. After an `Ok` reply, the signer sends the version that it has selected.
    pub version: u16,
    pub chain_id: Hash,
    /// Random for each node process.
    pub incarnation: u64,
    pub purpose: Purpose,
}

/// A release that raises [`WIRE_VERSION`] keeps the previous one, so that a node and its signer restart in any order.
const VERSIONS: std::ops::RangeInclusive<u16> = 4..=WIRE_VERSION;

/// The highest version that this build shares with an end that implements none above `highest`.
pub(super) fn select_version(highest: u16) -> Result<u16> {
    let version = highest.min(*VERSIONS.end());
    ensure!(
        VERSIONS.contains(&version),
        "the other end has wire version {highest}, expected {VERSIONS:?}; it needs a newer release"
    );
    Ok(version)
}

/// Whether `message` is a batch header, a readiness, a delegation or a TLS 1.3 handshake (RFC 8446, section 4.4.3). Every other signed message
/// starts with another namespace, so no such signature is valid for a vote, a proposal, a timeout or a statement.
pub(super) fn is_batch_or_handshake(chain_id: &Hash, message: &[u8]) -> bool {
    let is_handshake = message.strip_prefix(&[b' '; 64]).is_some_and(|content| content.starts_with(b"TLS 1.3, "));
    is_handshake
        || [Domain::Batch, Domain::Readiness, Domain::Delegation]
            .iter()
            .any(|domain| message.starts_with(&domain.build_message(chain_id, &[])))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_release_gets_this_version_and_an_earlier_one_is_refused() {
        assert_eq!([0, 1].map(|step| select_version(WIRE_VERSION + step).unwrap()), [WIRE_VERSION; 2]);
        assert!(select_version(3).unwrap_err().to_string().contains("wire version 3"));
    }
}
