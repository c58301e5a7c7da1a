//! Constants and record layouts of the specification. Records are cast to and from bytes without copying.

use bytemuck::{Pod, Zeroable};

const _: () = assert!(cfg!(target_endian = "little"), "record casts require a little-endian target");

pub const MAX_LIFETIME: u64 = 1024;
pub const LIFETIME_LIMIT: u64 = 65_535;
pub const MAX_BLOCK_EXPIRIES: usize = 32_768;
pub const MAX_GROUP_LEGS: u16 = 4096;
pub const MAX_MEMBERS: u16 = 4095;
pub const MAX_HOLDS: usize = 1 << 24;
pub const NO_ACCOUNT: u32 = u32::MAX;
pub const MAX_ACCOUNTS: usize = u32::MAX as usize;
/// Exclusive upper bound of the height (E1).
pub const HEIGHT_LIMIT: u64 = 1 << 63;

pub type Digest = [u8; 32];
pub type ChainId = [u8; 32];
pub type TransactionHash = [u8; 24];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum RuleVersion {
    One = 1,
    Two = 2,
    Three = 3,
}

impl RuleVersion {
    pub fn from_number(number: u32) -> Option<Self> {
        [Self::One, Self::Two, Self::Three].into_iter().find(|version| *version as u32 == number)
    }

    /// Returns the largest difference between a bucket's expiry and the height (E3, V1).
    pub fn get_lifetime_limit(self) -> u64 {
        if self == Self::One { MAX_LIFETIME } else { LIFETIME_LIMIT }
    }

    pub fn get_max_block_transactions(self) -> usize {
        if self == Self::One { 524_288 } else { 245_760 }
    }
}

// The bits of `attributes` (V2).
pub const MEMBER_MASK: u16 = 0x0FFF;
pub const DEBITS_FROZEN: u16 = 1 << 12;
pub const CREDITS_FROZEN: u16 = 1 << 13;
pub const OPENED_BY_MEMBER: u16 = 1 << 14;
pub const ADMITTED: u16 = 1 << 15;
const ATTRIBUTES_SHIFT: u32 = 48;

/// E2, V2.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub struct Account {
    pub key: [u8; 32],
    pub balance: u64,
    /// Rule version 1 reads all 64 bits as the entry count.
    entry_count_and_attributes: u64,
}

impl Account {
    /// Returns the bits of `attributes` that are in `mask`.
    pub fn get_attributes(&self, mask: u16) -> u16 {
        (self.entry_count_and_attributes >> ATTRIBUTES_SHIFT) as u16 & mask
    }

    pub fn update_attributes(&mut self, cleared_bits: u16, set_bits: u16) {
        self.entry_count_and_attributes &= !(u64::from(cleared_bits) << ATTRIBUTES_SHIFT);
        self.entry_count_and_attributes |= u64::from(set_bits) << ATTRIBUTES_SHIFT;
    }

    pub fn get_member(&self) -> u16 {
        self.get_attributes(MEMBER_MASK)
    }

    pub fn get_hold_pool(&self) -> u16 {
        if self.get_attributes(ADMITTED) == 0 { 0 } else { self.get_member() }
    }

    /// Returns the new entry count.
    pub fn increment_entry_count(&mut self, version: RuleVersion) -> u64 {
        let mask = if version == RuleVersion::One { u64::MAX } else { (1 << ATTRIBUTES_SHIFT) - 1 };
        let entry_count = self.entry_count_and_attributes.wrapping_add(1) & mask;
        self.entry_count_and_attributes = self.entry_count_and_attributes & !mask | entry_count;
        entry_count
    }
}

/// A slot of the hold table (V4). It is free if `amount` is 0.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub struct Hold {
    pub from: u32,
    pub to: u32,
    pub reference: [u8; 16],
    pub amount: u64,
    pub expires_ms: u64,
    pub member: u16,
    pub padding: [u8; 6],
}

impl Hold {
    pub fn get_payment_id(&self) -> PaymentId {
        PaymentId { from: self.from, reference: self.reference }
    }
}

/// V8.
#[derive(Clone, Copy, Pod, Zeroable, PartialEq, Eq, Hash)]
#[repr(C)]
pub struct PaymentId {
    pub from: u32,
    pub reference: [u8; 16],
}

/// V10.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Member {
    pub account: u32,
    pub account_quota: u32,
}

/// V10. No rule of version 1 reads them.
#[derive(Default)]
pub struct Settings {
    pub max_lifetime: u64,
    pub hold_quota: u32,
    pub issuer: u32,
    pub members: Vec<Member>,
}

pub struct Block<'a> {
    pub version: RuleVersion,
    pub chain_id: &'a ChainId,
    pub height: u64,
    pub time_ms: u64,
    pub body_count: usize,
    pub settings: Settings,
}

/// V20.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Summary {
    pub salt: [u8; 16],
    pub supply: u64,
    pub payments_after: u64,
}

/// E4, V7.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub struct Body {
    pub version: u8,
    pub kind: u8,
    pub lifetime: u16,
    pub from: u32,
    pub value: u64,
    pub expiry_height: u64,
    pub deadline_ms: u64,
    pub reference: [u8; 16],
    pub key: [u8; 32],
    pub target: [u8; 32],
}

/// E5. A payment of V23 has the same layout, with its height as the expiry.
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

/// E12, V19.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub struct Receipt {
    pub transaction_id: TransactionId,
    pub reference: [u8; 16],
    pub kind: u8,
    pub status: u8,
    pub is_unique: u8,
    pub reserved: u8,
    pub detail: u16,
    pub padding: [u8; 2],
    pub from: u32,
    pub to: u32,
    pub amount: u64,
    pub sender: AccountEntry,
    pub recipient: AccountEntry,
}

/// An account's values just after a transaction.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub struct AccountEntry {
    pub balance: u64,
    pub entry_count: u64,
}

/// A change (E13) or a hold change (V20).
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub struct Change<T> {
    pub id: u32,
    pub record: T,
}
