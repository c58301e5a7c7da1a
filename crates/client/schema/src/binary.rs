//! The binary formats: a header that names the content and its version, then fixed-size little-endian records.

use qledger_types::{Hash, Height, OrderId, Receipt, ReceiptScheme, Record, Reference, Salt, Transaction};
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::ErrorCode;

pub const BINARY_VERSION: u16 = 1;
/// A list of these versions has the block's salt after its header. Only the receipts of V22 and of V64 use them.
const SALTED_VERSION: u16 = 2;
const BLINDED_VERSION: u16 = 3;
pub const BINARY_CONTENT_TYPE: &str = "application/octet-stream";
/// Marks a binary submission whose transactions are still pending at another node (D8). Its value is ignored.
pub const COPY_HEADER: &str = "qledger-copy";
/// The most transactions in one binary submission.
pub const MAX_SUBMISSION_TRANSACTIONS: usize = 16_384;
/// The most that a client should send at once: it fits nginx's default body limit of 1 MiB.
pub const CLIENT_BATCH_TRANSACTIONS: usize = 4096;
const _: () = assert!(size_of::<BinaryHeader>() + CLIENT_BATCH_TRANSACTIONS * size_of::<Transaction>() <= 1 << 20);

#[derive(Debug, Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct BinaryHeader {
    pub magic: [u8; 4],
    pub version: U16,
    pub reserved: [u8; 2],
    pub record_count: U64,
    /// A block's height; in submission results, the node's height; in a submission, 0.
    pub height: U64,
    pub chain_id: Hash,
}

/// A record type that has a binary list format.
pub trait BinaryRecord: Record {
    const MAGIC: [u8; 4];
}

impl BinaryRecord for Transaction {
    const MAGIC: [u8; 4] = *b"QLTX";
}

impl BinaryRecord for Receipt {
    const MAGIC: [u8; 4] = *b"QLRC";
}

impl BinaryRecord for OrderRecord {
    const MAGIC: [u8; 4] = *b"QLOR";
}

/// The 28-byte encoding of an [`OrderId`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct OrderRecord {
    from: U32,
    reference: Reference,
    created_ms: U64,
}

impl From<OrderId> for OrderRecord {
    fn from(OrderId { from, reference, created_ms }: OrderId) -> Self {
        Self { from: from.into(), reference, created_ms: created_ms.into() }
    }
}

impl From<OrderRecord> for OrderId {
    fn from(OrderRecord { from, reference, created_ms }: OrderRecord) -> Self {
        Self { from: from.get(), reference, created_ms: created_ms.get() }
    }
}

impl BinaryRecord for SubmissionResult {
    const MAGIC: [u8; 4] = *b"QLRS";
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BinaryError {
    #[error("the body does not start with a 56-byte header whose magic is {0:?} and whose reserved bytes are zero")]
    Header(String),
    #[error("the binary format version is {0}, expected {BINARY_VERSION}")]
    Version(u16),
    #[error("the chain id is {actual}, expected {expected}")]
    WrongChain { actual: Hash, expected: Hash },
    #[error("{byte_count} bytes follow the header, expected {record_count} records of {record_size} bytes")]
    Length { byte_count: usize, record_count: u64, record_size: usize },
}

pub fn encode_records<T: BinaryRecord>(chain_id: &Hash, height: Height, records: &[T]) -> Vec<u8> {
    encode_salted_records(chain_id, height, ReceiptScheme::Grouped, records)
}

pub fn encode_salted_records<T: BinaryRecord>(
    chain_id: &Hash,
    height: Height,
    scheme: ReceiptScheme,
    records: &[T],
) -> Vec<u8> {
    let version = match scheme {
        ReceiptScheme::Grouped => BINARY_VERSION,
        ReceiptScheme::Salted(_) => SALTED_VERSION,
        ReceiptScheme::Blinded(_) => BLINDED_VERSION,
    };
    let header = BinaryHeader {
        magic: T::MAGIC,
        version: version.into(),
        reserved: [0; 2],
        record_count: (records.len() as u64).into(),
        height: height.into(),
        chain_id: *chain_id,
    };
    [header.as_bytes(), scheme.get_salt().map_or(&[], Salt::as_bytes), records.as_bytes()].concat()
}

/// Returns the header's height and the records, without copying them.
pub fn decode_records<'a, T: BinaryRecord>(chain_id: &Hash, bytes: &'a [u8]) -> Result<(Height, &'a [T]), BinaryError> {
    decode_salted_records(chain_id, bytes).map(|(height, _, records)| (height, records))
}

pub fn decode_salted_records<'a, T: BinaryRecord>(
    chain_id: &Hash,
    bytes: &'a [u8],
) -> Result<(Height, ReceiptScheme, &'a [T]), BinaryError> {
    let (header, payload) = BinaryHeader::ref_from_prefix(bytes)
        .ok()
        .filter(|(header, _)| header.magic == T::MAGIC && header.reserved == [0; 2])
        .ok_or_else(|| BinaryError::Header(String::from_utf8_lossy(&T::MAGIC).into()))?;
    let (scheme, payload) = match (header.version.get(), Salt::read_from_prefix(payload)) {
        (BINARY_VERSION, _) => (ReceiptScheme::Grouped, payload),
        (SALTED_VERSION, Ok((salt, payload))) if T::MAGIC == Receipt::MAGIC => (ReceiptScheme::Salted(salt), payload),
        (BLINDED_VERSION, Ok((salt, payload))) if T::MAGIC == Receipt::MAGIC => (ReceiptScheme::Blinded(salt), payload),
        (version, _) => return Err(BinaryError::Version(version)),
    };
    if header.chain_id != *chain_id {
        return Err(BinaryError::WrongChain { actual: header.chain_id, expected: *chain_id });
    }
    let record_count = header.record_count.get();
    let records = <[T]>::ref_from_bytes(payload).ok().filter(|records| records.len() as u64 == record_count);
    let error = BinaryError::Length { byte_count: payload.len(), record_count, record_size: size_of::<T>() };
    Ok((header.height.get(), scheme, records.ok_or(error)?))
}

/// Why a node did not admit a transaction. It says nothing about copies that were sent before or elsewhere.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[repr(u8)]
pub enum Refusal {
    #[error("the transaction is malformed")]
    Malformed = 1,
    #[error("the signature is not valid for this transaction, key and chain")]
    InvalidSignature = 2,
    #[error("the sender's account does not exist")]
    UnknownSender = 4,
    #[error("the signing key does not own the sender's account")]
    WrongKey = 5,
    #[error("the backlog is full; send the same bytes again later")]
    BacklogFull = 6,
    #[error("the sender or its member has used up the budget for account openings; send the same bytes again later")]
    OpeningBudget = 8,
    #[error("the chain's rule version is below 4, so it admits nothing; its operators must run `qledger upgrade`")]
    RuleVersion = 9,
    #[error("another order has the key of a leg of its group, or has paid a reference of its unit under another time")]
    UsedReference = 10,
    #[error("the body's version is 1 or 2, expected 4; update the client, which must sign `created_ms`")]
    OldVersion = 12,
    #[error("created_ms is more than 60 s ahead of the node's clock; send the same bytes again later")]
    TooEarly = 13,
    #[error(
        "created_ms is below the chain's floor_ms and the order has no receipt; ask again for its proof of absence"
    )]
    TooOld = 14,
    #[error(
        "created_ms precedes the upgrade to rule version 4, so the order can neither execute nor get a proof of absence; \
         look its reference up"
    )]
    BeforeUpgrade = 15,
    #[error("the sender's account does not exist, or neither belongs to the token's member nor has signed this")]
    Forbidden = 16,
}

impl Refusal {
    fn from_code(code: u8) -> Option<Self> {
        use Refusal::*;
        [
            Malformed,
            InvalidSignature,
            UnknownSender,
            WrongKey,
            BacklogFull,
            OpeningBudget,
            RuleVersion,
            UsedReference,
            OldVersion,
            TooEarly,
            TooOld,
            BeforeUpgrade,
            Forbidden,
        ]
        .into_iter()
        .find(|refusal| *refusal as u8 == code)
    }

    pub fn get_error_code(self) -> ErrorCode {
        match self {
            Self::Malformed => ErrorCode::MalformedTransaction,
            Self::RuleVersion => ErrorCode::UpgradeRequired,
            Self::OldVersion => ErrorCode::OldVersion,
            Self::TooEarly => ErrorCode::TooEarly,
            Self::TooOld => ErrorCode::TooOld,
            Self::BeforeUpgrade => ErrorCode::BeforeUpgrade,
            Self::Forbidden => ErrorCode::Forbidden,
            Self::InvalidSignature => ErrorCode::InvalidSignature,
            Self::UnknownSender => ErrorCode::UnknownSender,
            Self::WrongKey => ErrorCode::WrongKey,
            Self::UsedReference => ErrorCode::ReferenceUsed,
            Self::BacklogFull => ErrorCode::BacklogFull,
            Self::OpeningBudget => ErrorCode::RateLimited,
        }
    }

    /// Whether the same node may admit the same bytes later, or answer them with a proof.
    pub fn is_retryable(self) -> bool {
        self.get_error_code().is_retryable()
    }
}

/// What a node answers for one submitted transaction, or one order of a lookup.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    /// No terminal result yet.
    Pending,
    /// The order's own receipt, at `index` of block `height`, has this `status`: 0 if it settled, else a code of E9.
    Executed {
        height: Height,
        index: u32,
        status: u8,
    },
    /// The same, if the own receipt is that of another body than the submitted one. That may have other fields.
    Duplicate {
        height: Height,
        index: u32,
        status: u8,
    },
    /// The order's key is sealed without a receipt. Only its proof of absence shows that.
    Expired,
    /// The node lacks the history to know, or the search reached its time limit before this order.
    Unknown,
    Refused(Refusal),
}

/// The 16-byte encoding of an [`Outcome`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct SubmissionResult {
    outcome: u8,
    reason: u8,
    reserved: [u8; 2],
    index: U32,
    height: U64,
}

impl From<Outcome> for SubmissionResult {
    fn from(outcome: Outcome) -> Self {
        let (outcome, reason, index, height) = match outcome {
            Outcome::Pending => (0, 0, 0, 0),
            Outcome::Executed { height, index, status: 0 } => (1, 0, index, height),
            Outcome::Executed { height, index, status } => (2, status, index, height),
            Outcome::Duplicate { height, index, status } => (6, status, index, height),
            Outcome::Expired => (3, 0, 0, 0),
            Outcome::Unknown => (4, 0, 0, 0),
            Outcome::Refused(refusal) => (5, refusal as u8, 0, 0),
        };
        Self { outcome, reason, reserved: [0; 2], index: index.into(), height: height.into() }
    }
}

impl From<SubmissionResult> for Outcome {
    /// A code of a later version reads as [`Outcome::Unknown`].
    fn from(result: SubmissionResult) -> Self {
        match (result.outcome, result.reason) {
            (0, _) => Self::Pending,
            (1, status @ 0) | (2, status @ 1..) => {
                Self::Executed { height: result.height.get(), index: result.index.get(), status }
            }
            (3, _) => Self::Expired,
            (5, code) => Refusal::from_code(code).map_or(Self::Unknown, Self::Refused),
            (6, status) => Self::Duplicate { height: result.height.get(), index: result.index.get(), status },
            _ => Self::Unknown,
        }
    }
}
