//! The constants and fixed-size record layouts of the specification.

use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned, big_endian};

use crate::hashing::Tag;

pub const MAX_LIFETIME: u64 = 1024;
pub const LIFETIME_LIMIT: u64 = 65_535;
pub const MAX_BLOCK_EXPIRIES: usize = 32_768;
pub const MAX_GROUP_LEGS: usize = 4096;
pub const MAX_MEMBERS: u16 = 4095;
pub const MAX_HOLDS: u64 = 1 << 24;
pub const NO_ACCOUNT: u32 = u32::MAX;
pub const MAX_ACCOUNTS: u64 = u32::MAX as u64;
/// Every height is below this value (E1).
pub const HEIGHT_LIMIT: u64 = 1 << 63;

pub type Digest = [u8; 32];
pub type TransactionHash = [u8; 24];
pub type PaymentHash = [u8; 24];
pub type Reference = [u8; 16];
pub type Key = [u8; 32];

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum RuleVersion {
    V1 = 1,
    V2 = 2,
    V3 = 3,
}

impl RuleVersion {
    pub fn from_number(number: u32) -> Option<Self> {
        [Self::V1, Self::V2, Self::V3].into_iter().find(|&version| version as u32 == number)
    }

    /// Returns the version of the state on which these rules execute. Version 3 uses the state of version 2 (V27).
    pub fn get_state_version(self) -> Self {
        match self {
            Self::V1 => Self::V1,
            Self::V2 | Self::V3 => Self::V2,
        }
    }

    /// The most heights by which a bucket's expiry exceeds the state's height (E3, V1).
    pub fn get_window_span(self) -> u64 {
        match self {
            Self::V1 => MAX_LIFETIME,
            Self::V2 | Self::V3 => LIFETIME_LIMIT,
        }
    }

    pub fn get_max_block_transactions(self) -> usize {
        match self {
            Self::V1 => 524_288,
            Self::V2 | Self::V3 => 245_760,
        }
    }
}

/// An element of a sharded table: an account or a hold slot.
pub trait Record: Copy + FromBytes + IntoBytes + Immutable + KnownLayout + Unaligned + Send + Sync {
    const NAME: &str;
    const TAG: Tag;
    const MAX_COUNT: u64;

    /// The record's contribution to the supply.
    fn get_amount(&self) -> u64;
    /// The member whose quota the record uses.
    fn get_quota_member(&self) -> Option<u16>;
}

/// The sums of V5 over a set of records, or the difference between two sets.
#[derive(Default)]
pub struct Totals {
    pub amount: i128,
    pub member_counts: MemberCounts,
}

impl Totals {
    /// `sign` is 1 to add the record and -1 to subtract it.
    #[inline]
    pub fn add_record(&mut self, record: &impl Record, sign: i64) {
        self.amount += i128::from(sign) * i128::from(record.get_amount());
        self.member_counts.add_record(record, sign);
    }
}

impl std::iter::Sum for Totals {
    fn sum<I: Iterator<Item = Self>>(terms: I) -> Self {
        terms.fold(Self::default(), |mut sum, term| {
            sum.amount += term.amount;
            sum.member_counts.add_counts(&term.member_counts);
            sum
        })
    }
}

/// A record count for each member id. Ids past the end have count 0.
#[derive(Clone, Default)]
pub struct MemberCounts(Vec<i64>);

impl MemberCounts {
    pub fn get_count(&self, member: u16) -> i64 {
        self.0.get(usize::from(member)).copied().unwrap_or(0)
    }

    #[inline]
    pub fn add_record(&mut self, record: &impl Record, sign: i64) {
        if let Some(member) = record.get_quota_member() {
            self.add_count(member.into(), sign);
        }
    }

    pub fn add_counts(&mut self, other: &Self) {
        other.0.iter().enumerate().for_each(|(member, &count)| self.add_count(member, count));
    }

    fn add_count(&mut self, member: usize, count: i64) {
        if member >= self.0.len() {
            self.0.resize(member + 1, 0);
        }
        self.0[member] += count;
    }
}

// The bits of an account's `attributes` (V2).
pub const DEBITS_FROZEN: u16 = 1 << 12;
pub const CREDITS_FROZEN: u16 = 1 << 13;
pub const OPENED_BY_MEMBER: u16 = 1 << 14;
pub const ADMITTED: u16 = 1 << 15;
pub const ENTRY_COUNT_BITS: u32 = 48;
pub const ENTRY_COUNT_MASK: u64 = (1 << ENTRY_COUNT_BITS) - 1;

/// E2 and V2.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Account {
    pub key: [u8; 32],
    pub balance: U64,
    /// The entry count of version 1. In version 2, its highest 16 bits are `attributes`.
    pub counter: U64,
}

impl Account {
    pub fn get_attributes(&self) -> u16 {
        (self.counter.get() >> ENTRY_COUNT_BITS) as u16
    }

    pub fn has_attribute(&self, mask: u16) -> bool {
        self.get_attributes() & mask != 0
    }

    pub fn get_member(&self) -> u16 {
        self.get_attributes() & MAX_MEMBERS
    }

    pub fn get_hold_pool(&self) -> u16 {
        if self.has_attribute(ADMITTED) { self.get_member() } else { 0 }
    }
}

impl Record for Account {
    const NAME: &str = "account";
    const TAG: Tag = Tag::Accounts;
    const MAX_COUNT: u64 = MAX_ACCOUNTS;

    fn get_amount(&self) -> u64 {
        self.balance.get()
    }

    fn get_quota_member(&self) -> Option<u16> {
        self.has_attribute(OPENED_BY_MEMBER).then(|| self.get_member())
    }
}

/// A slot of the hold table (V4).
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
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

impl Record for Hold {
    const NAME: &str = "slot";
    const TAG: Tag = Tag::Holds;
    const MAX_COUNT: u64 = MAX_HOLDS;

    fn get_amount(&self) -> u64 {
        self.amount.get()
    }

    fn get_quota_member(&self) -> Option<u16> {
        (!self.is_free()).then(|| self.member.get())
    }
}

/// E4 and V7.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Body {
    pub version: u8,
    pub kind: u8,
    pub lifetime: U16,
    pub from: U32,
    pub value: U64,
    pub expiry_height: U64,
    pub deadline_ms: U64,
    pub reference: [u8; 16],
    pub key: [u8; 32],
    pub target: [u8; 32],
}

impl Body {
    #[inline]
    pub fn is_unique(&self) -> bool {
        self.version == 2
    }

    /// Reads the field at byte `offset` of `target`. The kind determines which fields exist.
    #[inline]
    fn read_target<T: FromBytes>(&self, offset: usize) -> T {
        T::read_from_prefix(&self.target[offset..]).expect("the field is within target").0
    }

    #[inline]
    pub fn get_recipient_id(&self) -> u32 {
        self.read_target::<U32>(0).get()
    }

    pub fn get_expires_ms(&self) -> U64 {
        self.read_target(4)
    }

    pub fn get_hold_reference(&self) -> Reference {
        self.read_target(0)
    }

    pub fn get_leg_index(&self) -> usize {
        self.read_target::<U16>(4).into()
    }

    pub fn get_leg_count(&self) -> usize {
        self.read_target::<U16>(6).into()
    }

    pub fn get_group_hash(&self) -> [u8; 24] {
        self.read_target(8)
    }
}

/// A transaction id with its expiry height (E5), or a payment with the height that consumed it (V23).
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct WindowEntry {
    pub height: big_endian::U64,
    pub hash: TransactionHash,
}

/// An account's values just after a transaction (E12).
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct AccountEntry {
    pub balance: U64,
    pub entry_count: U64,
}

/// E12 and V19.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Receipt {
    pub transaction_id: WindowEntry,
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
    pub sender: AccountEntry,
    pub recipient: AccountEntry,
}

/// A change (E13) or a hold change (V20).
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Change<R> {
    pub id: U32,
    pub record: R,
}

/// A bucket's record in `window_root` or `payments_root` (E16, V21).
#[derive(IntoBytes, Immutable)]
#[repr(C)]
pub struct BucketRecord {
    pub height: U64,
    pub root: Digest,
}

/// V10.
#[derive(Clone, Copy, FromBytes, IntoBytes)]
#[repr(C)]
pub struct Member {
    pub account: U32,
    pub account_quota: U32,
}

/// V20.
#[derive(Default, IntoBytes, Immutable)]
#[repr(C)]
pub struct Summary {
    pub salt: [u8; 16],
    pub supply: U64,
    pub payments_after: U64,
}
