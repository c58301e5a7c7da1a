//! Byte layouts of the specification. Every type has alignment 1, so I/O buffers need no decoding pass.

use anyhow::{Context, Result};
use bytemuck::{Pod, Zeroable};
use std::io::Read;

pub const MAX_LIFETIME: u64 = 1024;
pub const LIFETIME_LIMIT: u64 = 65_535;
pub const MAX_ACCOUNTS: u32 = u32::MAX;
pub const NO_ACCOUNT: u32 = u32::MAX;
pub const MAX_MEMBERS: u16 = 4095;
pub const MAX_HOLDS: u32 = 1 << 24;
/// Exclusive upper bound of a height (E1).
pub const HEIGHT_LIMIT: u64 = 1 << 63;

/// A transaction hash (E5), a payment hash (V8) or a group hash (V9).
pub type ShortHash = [u8; 24];
pub type Key = [u8; 32];
pub type Reference = [u8; 16];

#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum RuleVersion {
    One = 1,
    Two = 2,
    Three = 3,
}

impl RuleVersion {
    pub fn from_number(number: u32) -> Option<Self> {
        [Self::One, Self::Two, Self::Three].into_iter().find(|&version| version as u32 == number)
    }

    /// Returns the version of the state and of its checkpoints under this rule version (V27).
    pub fn get_state_version(self) -> Self {
        if self == Self::One { Self::One } else { Self::Two }
    }

    /// The most heights by which a bucket's expiry can exceed the state's height (E3, V1).
    pub fn get_lifetime_limit(self) -> u64 {
        if self == Self::One { MAX_LIFETIME } else { LIFETIME_LIMIT }
    }

    pub fn get_max_body_count(self) -> usize {
        if self == Self::One { 524_288 } else { 245_760 }
    }

    /// The bits of `Account::entry_word` that hold the entry count (E2, V2).
    pub fn get_entry_count_mask(self) -> u64 {
        if self == Self::One { u64::MAX } else { u64::MAX >> 16 }
    }
}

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

define_little_endian!(U16, u16);
define_little_endian!(U32, u32);
define_little_endian!(U64, u64);

/// E2.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Account {
    pub key: [u8; 32],
    pub balance: U64,
    /// The entry count. From rule version 2 on, the high 16 bits are the attributes.
    pub entry_word: U64,
}

impl Account {
    pub fn get_attributes(&self) -> Attributes {
        Attributes((self.entry_word.get() >> 48) as u16)
    }

    pub fn set_attributes(&mut self, attributes: Attributes) {
        self.entry_word.0[6..].copy_from_slice(&attributes.0.to_le_bytes());
    }
}

/// V2.
#[derive(Clone, Copy, PartialEq)]
pub struct Attributes(pub u16);

impl Attributes {
    pub const DEBITS_FROZEN: u16 = 1 << 12;
    pub const CREDITS_FROZEN: u16 = 1 << 13;
    pub const FREEZE_MASK: u16 = Self::DEBITS_FROZEN | Self::CREDITS_FROZEN;
    pub const OPENED: u16 = 1 << 14;
    pub const ADMITTED: u16 = 1 << 15;

    pub fn get_member(self) -> u16 {
        self.0 & MAX_MEMBERS
    }

    pub fn has_flag(self, flag: u16) -> bool {
        self.0 & flag != 0
    }

    pub fn get_hold_pool(self) -> u16 {
        if self.has_flag(Self::ADMITTED) { self.get_member() } else { 0 }
    }
}

/// A slot of the hold table (V4).
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Hold {
    pub from: U32,
    pub to: U32,
    pub reference: Reference,
    pub amount: U64,
    pub expires_ms: U64,
    pub member: U16,
    pub padding: [u8; 6],
}

impl Hold {
    pub fn is_free(&self) -> bool {
        self.amount.get() == 0
    }
}

/// V10.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Member {
    pub account: U32,
    pub account_quota: U32,
}

/// V20.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Summary {
    pub salt: [u8; 16],
    pub supply: U64,
    pub payments_after: U64,
}

/// E5. A payment (V23) has the same layout, with the height that consumed it as the expiry.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct TransactionId {
    expiry_big_endian: [u8; 8],
    pub hash: ShortHash,
}

impl TransactionId {
    pub fn new(expiry: u64, hash: ShortHash) -> Self {
        Self { expiry_big_endian: expiry.to_be_bytes(), hash }
    }

    pub fn get_expiry(&self) -> u64 {
        u64::from_be_bytes(self.expiry_big_endian)
    }
}

/// An account's balance and entry count just after a posting.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Entry {
    pub balance: U64,
    pub entry_count: U64,
}

/// E12, V19.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Receipt {
    pub transaction_id: TransactionId,
    pub reference: [u8; 16],
    pub kind: u8,
    pub status: u8,
    pub is_unique: u8,
    pub reserved: u8,
    pub detail: U16,
    pub padding: [u8; 2],
    pub from: U32,
    pub to: U32,
    pub amount: U64,
    /// The sender's, then the recipient's.
    pub entries: [Entry; 2],
}

/// A change of an account (E13) or of a slot (V20).
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub struct Change<T> {
    pub id: U32,
    pub record: T,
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
pub fn reserve_prefix<T: Clone + Zeroable>(buffer: &mut Vec<T>, length: usize) -> &mut [T] {
    if buffer.len() < length {
        buffer.resize(length, T::zeroed());
    }
    &mut buffer[..length]
}
