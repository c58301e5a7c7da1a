//! Constants and byte layouts of the specification. Every record has alignment 1 and no padding.

use zerocopy::big_endian;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

pub const MAX_LIFETIME: u64 = 1024;
pub const MAX_BLOCK_TRANSACTIONS: usize = 524_288;
pub const MAX_ACCOUNTS: usize = u32::MAX as usize;
/// Exclusive upper bound of a height (E1).
pub const HEIGHT_LIMIT: u64 = 1 << 63;

pub type Digest = [u8; 32];
pub type PublicKey = [u8; 32];
pub type TransactionHash = [u8; 24];

/// A type that converts to and from bytes at any address without copying.
pub trait Record: Copy + Send + Sync + FromBytes + IntoBytes + Immutable + KnownLayout + Unaligned {}
impl<T: Copy + Send + Sync + FromBytes + IntoBytes + Immutable + KnownLayout + Unaligned> Record for T {}

/// Declares structs that implement [`Record`].
macro_rules! define_records {
    ($($item:item)*) => {$(
        #[derive(Clone, Copy)]
        #[derive(zerocopy::FromBytes, zerocopy::IntoBytes, zerocopy::Immutable)]
        #[derive(zerocopy::KnownLayout, zerocopy::Unaligned)]
        #[repr(C)]
        $item
    )*};
}
pub(crate) use define_records;

define_records! {
    /// E2.
    pub struct Account {
        pub key: PublicKey,
        pub balance: U64,
        pub entry_count: U64,
    }

    /// E4.
    pub struct Body {
        pub version: u8,
        pub kind: u8,
        pub reserved: [u8; 2],
        pub from: U32,
        pub amount: U64,
        pub expiry_height: U64,
        pub deadline_ms: U64,
        pub reference: [u8; 16],
        pub key: PublicKey,
        pub target: [u8; 32],
    }

    /// E5.
    pub struct TransactionId {
        pub expiry_height: big_endian::U64,
        pub hash: TransactionHash,
    }

    /// An account's counters just after a transaction (E12).
    pub struct Counters {
        pub balance: U64,
        pub entry_count: U64,
    }

    /// E12.
    pub struct Receipt {
        pub transaction_id: TransactionId,
        pub reference: [u8; 16],
        pub kind: u8,
        pub status: u8,
        pub reserved: [u8; 6],
        pub from: U32,
        pub to: U32,
        pub amount: U64,
        pub sender: Counters,
        pub recipient: Counters,
    }

    /// E13.
    pub struct Change {
        pub id: U32,
        pub account: Account,
    }

    /// E16.
    pub struct WindowRecord {
        pub expiry_height: U64,
        pub bucket_root: Digest,
    }

    /// E16.
    pub struct ExecutionResult {
        pub state_root: Digest,
        pub receipts_root: Digest,
        pub write_set_digest: Digest,
    }
}

impl Body {
    /// Returns the `to` field, which is meaningful only in a transfer.
    pub fn get_recipient_id(&self) -> u32 {
        let [a, b, c, d, ..] = self.target;
        u32::from_le_bytes([a, b, c, d])
    }
}
