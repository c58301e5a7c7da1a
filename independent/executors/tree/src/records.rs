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
pub const MAX_ASSETS: u8 = 32;
pub const MAX_CLOCK_SKEW_MS: u64 = 60_000;
/// Exclusive upper bound of a second (V50).
pub const SECOND_LIMIT: u64 = 1 << 54;
/// Exclusive upper bound of a height (E1).
pub const HEIGHT_LIMIT: u64 = 1 << 63;

/// A transaction hash (E5), a payment hash (V8) or a group hash (V9).
pub type ShortHash = [u8; 24];
/// V32.
pub type IdHash = [u8; 16];
pub type Key = [u8; 32];
pub type Reference = [u8; 16];

#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum RuleVersion {
    One = 1,
    Two = 2,
    Three = 3,
    Four = 4,
}

impl RuleVersion {
    pub fn from_number(number: u32) -> Option<Self> {
        [Self::One, Self::Two, Self::Three, Self::Four].into_iter().find(|&version| version as u32 == number)
    }

    /// Returns the version of the state and of its checkpoints under this rule version (V27).
    pub fn get_state_version(self) -> Self {
        if self == Self::Three { Self::Two } else { self }
    }

    /// The most heights by which a bucket's expiry can exceed the state's height (E3, V1).
    pub fn get_lifetime_limit(self) -> u64 {
        if self == Self::One { MAX_LIFETIME } else { LIFETIME_LIMIT }
    }

    pub fn get_max_body_count(self) -> usize {
        if self == Self::One { 524_288 } else { 245_760 }
    }

    /// The bits of `Account::entry_word` that hold the entry count (E2, V2, V52).
    pub fn get_entry_count_mask(self) -> u64 {
        match self {
            Self::One => u64::MAX,
            Self::Two | Self::Three => (1 << 48) - 1,
            Self::Four => (1 << Account::ASSET_SHIFT) - 1,
        }
    }
}

macro_rules! define_little_endian {
    ($name:ident, $integer:ty) => {
        #[derive(Clone, Copy, Default, Pod, Zeroable)]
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
    /// The entry count. From rule version 2 on, the high 16 bits are the attributes. Under version 4, the 6 bits
    /// below them are the asset and `has_credit` (V52).
    pub entry_word: U64,
}

impl Account {
    const ASSET_SHIFT: u32 = 42;
    const HAS_CREDIT: u64 = 1 << 47;

    /// Returns an account whose entry count and attributes are 0.
    pub fn new(key: Key, balance: u64, asset: u8) -> Self {
        Self { key, balance: U64::new(balance), entry_word: U64::new(u64::from(asset) << Self::ASSET_SHIFT) }
    }

    #[inline(always)]
    pub fn get_asset(&self, version: RuleVersion) -> u8 {
        if version == RuleVersion::Four { (self.entry_word.get() >> Self::ASSET_SHIFT) as u8 % MAX_ASSETS } else { 0 }
    }

    #[inline(always)]
    pub fn has_credit(&self, version: RuleVersion) -> bool {
        version == RuleVersion::Four && self.entry_word.get() & Self::HAS_CREDIT != 0
    }

    pub fn set_has_credit(&mut self, has_credit: bool) {
        let flag = if has_credit { Self::HAS_CREDIT } else { 0 };
        self.entry_word = U64::new((self.entry_word.get() & !Self::HAS_CREDIT) | flag);
    }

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

/// A slot of the hold table (V4). In a batch record (V34), `to` and `padding` hold the digest. In a hold, the
/// first byte of `padding` is the asset (V53). In a record of V54, `member` is the type.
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

#[derive(Clone, Copy, PartialEq)]
pub enum SlotType {
    Free,
    Hold,
    BatchRecord,
    CreditRecord,
    SupplyRecord,
}

/// The fields of a credit record (V54).
#[derive(Clone, Copy, Default)]
pub struct CreditLine {
    pub granted: u64,
    pub limit: u64,
    pub expires_ms: u64,
}

impl Hold {
    const CREDIT_RECORD: u16 = 0x8000;
    const SUPPLY_RECORD: u16 = 0x8001;

    pub fn from_credit_line(account_id: u32, line: CreditLine) -> Self {
        let reference = bytemuck::cast([line.granted, line.limit].map(U64::new));
        let (expires_ms, member) = (U64::new(line.expires_ms), U16::new(Self::CREDIT_RECORD));
        Self { from: U32::new(account_id), reference, expires_ms, member, ..Self::zeroed() }
    }

    pub fn from_supply(asset: u8, supply: u64) -> Self {
        let reference = bytemuck::cast([supply, 0].map(U64::new));
        Self { from: U32::new(asset.into()), reference, member: U16::new(Self::SUPPLY_RECORD), ..Self::zeroed() }
    }

    pub fn get_type(&self) -> SlotType {
        match (self.member.get(), self.amount.get(), self.expires_ms.get()) {
            (Self::CREDIT_RECORD, _, _) => SlotType::CreditRecord,
            (Self::SUPPLY_RECORD, _, _) => SlotType::SupplyRecord,
            (_, 0, 0) => SlotType::Free,
            (_, 0, _) => SlotType::BatchRecord,
            _ => SlotType::Hold,
        }
    }

    pub fn is_free(&self) -> bool {
        self.get_type() == SlotType::Free
    }

    pub fn is_batch_record(&self) -> bool {
        self.get_type() == SlotType::BatchRecord
    }

    /// Only such a slot belongs to a hold pool, and can expire.
    pub fn has_slot_reference(&self) -> bool {
        matches!(self.get_type(), SlotType::Hold | SlotType::BatchRecord)
    }

    /// Valid for a credit record.
    pub fn get_credit_line(&self) -> CreditLine {
        let [granted, limit] = bytemuck::cast::<_, [U64; 2]>(self.reference).map(U64::get);
        CreditLine { granted, limit, expires_ms: self.expires_ms.get() }
    }

    /// Valid for a supply record.
    pub fn get_supply(&self) -> u64 {
        bytemuck::cast::<_, [U64; 2]>(self.reference)[0].get()
    }

    /// Returns what the slot adds to the supply of asset 0 (V53).
    pub fn get_base_amount(&self) -> u128 {
        if self.padding[0] == 0 { self.amount.get().into() } else { 0 }
    }
}

/// V38.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub struct WindowSettings {
    pub lifetime_ms: U32,
    pub max_floor_step_ms: U32,
    pub window_limit: U64,
}

/// V33. The derived order is that of the bytes.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C)]
pub struct WindowKey {
    second_big_endian: [u8; 8],
    pub hash: IdHash,
}

impl WindowKey {
    pub fn new(second: u64, hash: IdHash) -> Self {
        Self { second_big_endian: second.to_be_bytes(), hash }
    }

    /// Returns `first_key(second)`.
    pub fn from_second(second: u64) -> Self {
        Self::new(second, [0; 16])
    }

    pub fn get_second(&self) -> u64 {
        u64::from_be_bytes(self.second_big_endian)
    }
}

/// V32.
pub fn get_id_hash(payment_hash: &ShortHash) -> IdHash {
    let [prefix @ .., _, _, _, _, _, _, _, _] = *payment_hash;
    prefix
}

/// V10.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Member {
    pub account: U32,
    pub account_quota: U32,
}

/// V20, and the first 32 bytes of V46.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Summary {
    pub salt: [u8; 16],
    pub supply: U64,
    /// `payments_after`, or `floor_ms` under rule version 4.
    pub window_floor: U64,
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

/// E12, V19, V61.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Receipt {
    pub transaction_id: TransactionId,
    pub reference: [u8; 16],
    pub kind: u8,
    pub status: u8,
    /// 0 for a release or a body of version 1, 1 for a body of version 2, and 4 for one of version 4.
    pub uniqueness: u8,
    pub reserved: u8,
    pub detail: U16,
    pub asset: u8,
    pub padding: u8,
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

/// Counts the ascending `changes` whose id is below `end_id`. The search stays near the start if they are few.
pub fn count_changes_below<T>(changes: &[Change<T>], end_id: u32) -> usize {
    let is_below = |change: &Change<T>| change.id.get() < end_id;
    let mut bound = 512;
    while changes.get(bound).is_some_and(is_below) {
        bound *= 2;
    }
    changes[..bound.min(changes.len())].partition_point(is_below)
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
