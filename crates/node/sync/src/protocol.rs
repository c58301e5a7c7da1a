//! The request and response formats (Y1, Y2).

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use qledger_types::{CertifiedHeader, Hash, Height, Progress, encode};

pub const SYNC_VERSION: u16 = 1;
pub const MAX_REQUEST_BYTES: usize = 4096;
/// Holds the largest item that is not split: a transition of 2,048 validators with 64 former keys each.
pub const MAX_RESPONSE_BYTES: usize = 6 << 20;
/// Holds a full block's outputs.
pub const MAX_BLOCK_BYTES: usize = 128 << 20;
/// Holds the largest account list, and 600,000 buckets.
pub const MAX_MANIFEST_BYTES: usize = 32 << 20;
pub const BLOCK_RANGE_BYTES: usize = 4 << 20;
/// The limit for the items of a list of batches or transitions, unless it has only one.
pub const MAX_LIST_BYTES: usize = 4 << 20;
pub const MAX_OFFERS: usize = 8;
pub const MAX_TRANSITIONS: usize = 32;
const MAX_REASON_BYTES: usize = 256;
const PREFIX_BYTES: usize = 3;

/// Each variant names the payload of its response.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// The length of the encoded `FinalizedBlock` as a `u32`, then the bytes of its range `index`.
    Block { height: Height, index: u32 },
    /// A `Vec<Batch>`: the batch `hash` of the block at `height`, then its ancestors, at most `count` in all.
    Batches { height: Height, hash: Hash, count: u64 },
    /// A `Vec<MembershipTransition>` into the epochs that follow `after_epoch`.
    Transitions { after_epoch: u64 },
    /// A `Vec<Offer>` of the checkpoints at or above `min_height`.
    Offers { min_height: Height },
    /// Like [`Self::Block`], for the `Manifest` of the checkpoint at `height`.
    Manifest { height: Height, index: u32 },
    /// The chunk's bytes, without a length.
    Chunk { height: Height, index: u32 },
    /// A `CertifiedHeader`.
    Header { height: Height },
    /// A `HistoryDigest`.
    Digest { max_height: Height, max_epoch: u64 },
    /// A `Vec<u64>`: for each entry of the block's cut, the lane's finalized sequence number before the block.
    ParentSequences { height: Height },
    /// The `Vec<Evidence>` that the block recorded. Retention does not delete it.
    Evidence { height: Height },
    /// A `CertifiedHeader` of the block log, also above the head. It does not confirm that block.
    StoredHeader { height: Height },
    /// The `RestartNotice` of the first incarnation above `after_incarnation`. The node answers it, also without a ledger.
    Restart { after_incarnation: qledger_types::Incarnation },
    /// A `Vec<Hash>`: the accumulator's nodes 10 levels below `subtree`, or its leaves.
    AncestorPage { subtree: qledger_types::Subtree },
    /// An `AncestryProof` that links `height` to the header at `descendant_height`.
    Ancestry { height: Height, descendant_height: Height },
}

/// Identifies a history at the requested height and epoch, or at the peer's own where those are lower.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryDigest {
    pub height: Height,
    /// `None` if the peer lacks that block.
    pub block_hash: Option<Hash>,
    pub epoch: u64,
    /// The hash of the block that committed to the membership of `epoch`.
    pub epoch_hash: Hash,
}

/// A checkpoint that a peer serves, with what a joiner needs to derive the chain tip at its height.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Offer {
    Genesis,
    Certified { certified: Box<CertifiedHeader>, progress: Progress },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Status {
    Found,
    Absent,
    /// The payload is the reason, in UTF-8.
    Refused,
}

/// Why a request yielded nothing usable.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    #[error("the peer does not have the item")]
    Absent,
    /// An honest peer can cause this: a lost connection, overload or another version.
    #[error("the request failed: {0}")]
    Unavailable(String),
    #[error("no response within {0} ms")]
    Timeout(u64),
    #[error("the response is invalid: {0}")]
    Invalid(String),
}

impl Failure {
    pub(crate) fn from_invalid(reason: impl ToString) -> Self {
        Self::Invalid(reason.to_string())
    }
}

impl Request {
    pub fn encode_bytes(&self) -> Vec<u8> {
        encode(&(SYNC_VERSION, self))
    }

    pub fn decode_bytes(bytes: &[u8]) -> Result<Self, String> {
        if bytes.len() > MAX_REQUEST_BYTES {
            return Err(format!("the request has {} bytes, expected at most {MAX_REQUEST_BYTES}", bytes.len()));
        }
        borsh::from_slice(strip_version(bytes)?).map_err(|error| format!("the request is malformed: {error}"))
    }

    /// Returns the payload of a response to this request.
    pub fn open_response(&self, response: &Bytes) -> Result<Bytes, Failure> {
        open_response(response)
    }
}

pub(crate) fn open_response(response: &Bytes) -> Result<Bytes, Failure> {
    if !(PREFIX_BYTES..=MAX_RESPONSE_BYTES).contains(&response.len()) {
        let reason = format!("it has {} bytes, expected {PREFIX_BYTES} to {MAX_RESPONSE_BYTES}", response.len());
        return Err(Failure::Invalid(reason));
    }
    let (status, payload) = strip_version(response).map_err(Failure::Unavailable)?.split_at(1);
    match decode_payload(status)? {
        Status::Found => Ok(response.slice(PREFIX_BYTES..)),
        Status::Absent => Err(Failure::Absent),
        Status::Refused => {
            let reason = String::from_utf8_lossy(&payload[..payload.len().min(MAX_REASON_BYTES)]);
            Err(Failure::Unavailable(format!("refused with {reason:?}")))
        }
    }
}

pub fn encode_response(status: Status, payload: &[u8]) -> Vec<u8> {
    [&encode(&(SYNC_VERSION, status)), payload].concat()
}

/// The payload for [`Request::Block`] or [`Request::Manifest`]. `None` if `block` has no range `index`.
pub fn encode_block_range(block: &[u8], index: u32) -> Option<Vec<u8>> {
    let range = block.chunks(BLOCK_RANGE_BYTES).nth(index as usize)?;
    Some([&u32::try_from(block.len()).ok()?.to_le_bytes(), range].concat())
}

pub(crate) fn decode_payload<T: BorshDeserialize>(payload: &[u8]) -> Result<T, Failure> {
    borsh::from_slice(payload).map_err(Failure::from_invalid)
}

fn strip_version(bytes: &[u8]) -> Result<&[u8], String> {
    let (version, rest) = bytes.split_first_chunk().ok_or("the message has no version")?;
    match u16::from_le_bytes(*version) {
        SYNC_VERSION => Ok(rest),
        version => Err(format!("the sync version is {version}, expected {SYNC_VERSION}")),
    }
}
