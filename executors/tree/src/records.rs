//! Byte layouts of the specification. Every type has alignment 1, so I/O buffers need no decoding pass.

use anyhow::{Context, Result};
use bytemuck::{Pod, Zeroable};
use std::io::Read;

pub const MAX_LIFETIME: u64 = 1024;
pub const MAX_BLOCK_TRANSACTIONS: usize = 524_288;
pub const MAX_ACCOUNTS: u32 = u32::MAX;
/// Exclusive upper bound of a height (E1).
pub const HEIGHT_LIMIT: u64 = 1 << 63;

pub type TransactionHash = [u8; 24];

macro_rules! define_little_endian {
    ($name:ident, $integer:ty) => {
        #[derive(Clone, Copy, Pod, Zeroable)]
        #[repr(transparent)]
        pub struct $name([u8; size_of::<$integer>()]);

        impl $name {
            pub fn new(value: $integer) -> Self {
                Self(value.to_le_bytes())
            }

            pub fn get(self) -> $integer {
                <$integer>::from_le_bytes(self.0)
            }
        }
    };
}

define_little_endian!(U32, u32);
define_little_endian!(U64, u64);

/// E2.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Account {
    pub key: [u8; 32],
    pub balance: U64,
    pub entry_count: U64,
}

/// E4.
#[derive(Clone, Copy, Pod, Zeroable)]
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
    /// Returns `to`, which is meaningful only for a transfer.
    pub fn get_recipient_id(&self) -> u32 {
        let [byte0, byte1, byte2, byte3, ..] = self.target;
        u32::from_le_bytes([byte0, byte1, byte2, byte3])
    }
}

/// E5.
#[derive(Clone, Copy, Pod, Zeroable)]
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
#[repr(C)]
pub struct Receipt {
    pub transaction_id: TransactionId,
    pub reference: [u8; 16],
    pub kind: u8,
    pub status: u8,
    pub padding: [u8; 6],
    pub from: U32,
    pub to: U32,
    pub amount: U64,
    pub sender_balance: U64,
    pub sender_entry_count: U64,
    pub recipient_balance: U64,
    pub recipient_entry_count: U64,
}

/// E13.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Change {
    pub id: U32,
    pub account: Account,
}

/// Reads one fixed-size record; `description` names it in the error.
pub fn read_record<T: Pod>(input: &mut impl Read, description: &str) -> Result<T> {
    let mut record = T::zeroed();
    input
        .read_exact(bytemuck::bytes_of_mut(&mut record))
        .with_context(|| format!("cannot read the {}-byte {description}", size_of::<T>()))?;
    Ok(record)
}

/// Fills `records` from `input`; `description` names them in the error.
pub fn read_records<T: Pod>(input: &mut impl Read, records: &mut [T], description: &str) -> Result<()> {
    input.read_exact(bytemuck::cast_slice_mut(records)).with_context(|| format!("cannot read the {description}"))
}

/// Returns the first `length` elements of a reusable buffer, with unspecified contents.
pub fn reserve_prefix<T: Pod>(buffer: &mut Vec<T>, length: usize) -> &mut [T] {
    if buffer.len() < length {
        buffer.resize(length, T::zeroed());
    }
    &mut buffer[..length]
}
