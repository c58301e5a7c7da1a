//! Constants and record layouts of the specification. Records are cast to and from bytes without copying.

use bytemuck::{Pod, Zeroable};

const _: () = assert!(cfg!(target_endian = "little"), "record casts require a little-endian target");

pub const MAX_LIFETIME: u64 = 1024;
pub const MAX_BLOCK_TRANSACTIONS: usize = 524_288;
pub const MAX_ACCOUNTS: usize = u32::MAX as usize;
/// Exclusive upper bound of the height (E1).
pub const HEIGHT_LIMIT: u64 = 1 << 63;

pub type Digest = [u8; 32];
pub type ChainId = [u8; 32];
pub type TransactionHash = [u8; 24];

/// E2.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub struct Account {
    pub key: [u8; 32],
    pub balance: u64,
    pub entry_count: u64,
}

/// E4.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub struct Body {
    pub version: u8,
    pub kind: u8,
    pub reserved: [u8; 2],
    pub from: u32,
    pub amount: u64,
    pub expiry_height: u64,
    pub deadline_ms: u64,
    pub reference: [u8; 16],
    pub key: [u8; 32],
    pub target: [u8; 32],
}

impl Body {
    /// Returns the `to` field, which is meaningful only in a transfer.
    pub fn get_recipient_id(&self) -> u32 {
        bytemuck::pod_read_unaligned(&self.target[..4])
    }
}

/// E5.
#[derive(Clone, Copy, Pod, Zeroable, PartialEq)]
#[repr(C)]
pub struct TransactionId {
    expiry_big_endian: [u8; 8],
    pub hash: TransactionHash,
}

impl TransactionId {
    pub fn new(expiry: u64, hash: TransactionHash) -> Self {
        Self { expiry_big_endian: expiry.to_be_bytes(), hash }
    }

    pub fn get_expiry(&self) -> u64 {
        u64::from_be_bytes(self.expiry_big_endian)
    }
}

/// E12.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub struct Receipt {
    pub transaction_id: TransactionId,
    pub reference: [u8; 16],
    pub kind: u8,
    pub status: u8,
    pub padding: [u8; 6],
    pub from: u32,
    pub to: u32,
    pub amount: u64,
    pub sender_balance: u64,
    pub sender_entry_count: u64,
    pub recipient_balance: u64,
    pub recipient_entry_count: u64,
}

/// E13.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub struct Change {
    pub id: u32,
    pub account: Account,
}
