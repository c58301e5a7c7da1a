//! The constants and fixed-size record layouts of the specification.

use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, big_endian};

pub const MAX_LIFETIME: u64 = 1024;
pub const MAX_BLOCK_TRANSACTIONS: usize = 524_288;
pub const MAX_ACCOUNTS: u64 = u32::MAX as u64;
/// Every height is below this value (E1).
pub const HEIGHT_LIMIT: u64 = 1 << 63;

pub type Digest = [u8; 32];
pub type TransactionHash = [u8; 24];

/// E2.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Account {
    pub key: [u8; 32],
    pub balance: U64,
    pub entry_count: U64,
}

/// E4.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Body {
    pub version: u8,
    pub kind: u8,
    pub reserved: [u8; 2],
    pub from: U32,
    pub amount: U64,
    pub expiry_height: U64,
    pub deadline_ms: U64,
    pub reference: [u8; 16],
    pub key: [u8; 32],
    pub target: [u8; 32],
}

impl Body {
    /// Returns `to`, which is meaningful only in a transfer.
    pub fn get_recipient_id(&self) -> u32 {
        u32::from_le_bytes([self.target[0], self.target[1], self.target[2], self.target[3]])
    }
}

/// E5.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct TransactionId {
    pub expiry_height: big_endian::U64,
    pub hash: TransactionHash,
}

/// An account's values just after a transaction (E12).
#[derive(Clone, Copy, Default, IntoBytes, Immutable)]
#[repr(C)]
pub struct AccountEntry {
    pub balance: U64,
    pub entry_count: U64,
}

/// E12.
#[derive(IntoBytes, Immutable)]
#[repr(C)]
pub struct Receipt {
    pub transaction_id: TransactionId,
    pub reference: [u8; 16],
    pub kind: u8,
    pub status: u8,
    pub reserved: [u8; 6],
    pub from: U32,
    pub to: U32,
    pub amount: U64,
    pub sender: AccountEntry,
    pub recipient: AccountEntry,
}

/// E13.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Change {
    pub id: U32,
    pub account: Account,
}
