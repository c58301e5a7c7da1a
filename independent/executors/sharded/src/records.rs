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
pub const MAX_ASSETS: usize = 32;
pub const MAX_CREDIT_RECORDS: usize = 65_536;
pub const MAX_PENDING_BLOCKS: usize = 8;
pub const ACCOUNTS_PER_BRANCH: usize = 64;
pub const NO_ACCOUNT: u32 = u32::MAX;
pub const MAX_ACCOUNTS: u64 = u32::MAX as u64;
pub const MAX_CLOCK_SKEW_MS: u64 = 60_000;
pub const UPGRADE_PAUSE_MS: u64 = 5000;
pub const MAX_OPEN_BUCKETS: usize = 65_536;
pub const MAX_BLOCK_SEALED_KEYS: usize = 262_144;
pub const RECORD_RETENTION_MS: u64 = 34_560_000_000;
/// Under version 4, every `time_ms` is below this value (V38).
pub const TIME_LIMIT_MS: u64 = 1 << 63;
/// Every bucket's second is below this value (V50).
pub const SECOND_LIMIT: u64 = 1 << 54;
/// Every height is below this value (E1).
pub const HEIGHT_LIMIT: u64 = 1 << 63;

pub type Digest = [u8; 32];
pub type TransactionHash = [u8; 24];
pub type PaymentHash = [u8; 24];
pub type IdHash = [u8; 16];
pub type Reference = [u8; 16];
/// By member id (X12).
pub type OpenedCounts = [U32; MAX_MEMBERS as usize + 1];
pub type Key = [u8; 32];

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum RuleVersion {
    V1 = 1,
    V2 = 2,
    V3 = 3,
    V4 = 4,
}

impl RuleVersion {
    pub fn from_number(number: u32) -> Option<Self> {
        [Self::V1, Self::V2, Self::V3, Self::V4].into_iter().find(|&version| version as u32 == number)
    }

    /// Returns the version of the state on which these rules execute. Version 3 uses the state of version 2 (V27).
    pub fn get_state_version(self) -> Self {
        match self {
            Self::V1 => Self::V1,
            Self::V2 | Self::V3 => Self::V2,
            Self::V4 => Self::V4,
        }
    }

    /// The most heights by which a bucket's expiry exceeds the state's height (E3, V1).
    pub fn get_window_span(self) -> u64 {
        match self {
            Self::V1 => MAX_LIFETIME,
            Self::V2 | Self::V3 => LIFETIME_LIMIT,
            Self::V4 => 0,
        }
    }

    pub fn get_max_block_transactions(self) -> usize {
        match self {
            Self::V1 => 524_288,
            Self::V2 | Self::V3 | Self::V4 => 245_760,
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
    /// The asset of that amount, under version 4.
    fn get_asset(&self) -> u8;
    /// The member whose quota the record uses.
    fn get_quota_member(&self) -> Option<u16>;
}

/// The sums of V5 over a set of records, or the difference between two sets.
#[derive(Default)]
pub struct Totals {
    amount: i128,
    asset_0_amount: i128,
    pub member_counts: MemberCounts,
}

impl Totals {
    /// `sign` is 1 to add the record and -1 to subtract it.
    #[inline]
    pub fn add_record(&mut self, record: &impl Record, sign: i64) {
        let amount = i128::from(sign) * i128::from(record.get_amount());
        self.amount += amount;
        self.asset_0_amount += if record.get_asset() == 0 { amount } else { 0 };
        self.member_counts.add_record(record, sign);
    }

    /// V5 and V53.
    pub fn get_supply(&self, version: RuleVersion) -> i128 {
        if version == RuleVersion::V4 { self.asset_0_amount } else { self.amount }
    }
}

impl std::iter::Sum for Totals {
    fn sum<I: Iterator<Item = Self>>(terms: I) -> Self {
        terms.fold(Self::default(), |mut sum, term| {
            sum.amount += term.amount;
            sum.asset_0_amount += term.asset_0_amount;
            sum.member_counts.add_counts(&term.member_counts);
            sum
        })
    }
}

/// A record count for each member id. Ids past the end have count 0.
#[derive(Clone, Default)]
pub struct MemberCounts(Vec<i64>);

impl MemberCounts {
    pub fn from_opened_counts(counts: &OpenedCounts) -> Self {
        let length = counts.iter().rposition(|&count| count != 0).map_or(0, |member| member + 1);
        Self(counts[..length].iter().map(|count| count.get().into()).collect())
    }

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
// Version 4 divides those 48 bits (V52).
pub const ASSET_SHIFT: u32 = 42;
pub const HAS_CREDIT: u64 = 1 << 47;

/// E2, V2 and V52.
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

    #[inline]
    fn get_asset(&self) -> u8 {
        (self.counter.get() >> ASSET_SHIFT) as u8 % MAX_ASSETS as u8
    }

    fn get_quota_member(&self) -> Option<u16> {
        self.has_attribute(OPENED_BY_MEMBER).then(|| self.get_member())
    }
}

/// A slot of the hold table (V4). A batch record (V34) has amount 0, and its digest in `to` and `padding`.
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
        self.as_bytes() == [0; size_of::<Self>()]
    }

    /// Distinguishes a batch record from a hold, in a slot that has one of the two.
    pub fn is_record(&self) -> bool {
        self.amount.get() == 0
    }

    pub fn as_asset_record(&self) -> Option<&AssetRecord> {
        [CREDIT_RECORD, SUPPLY_RECORD].contains(&self.member.get()).then(|| zerocopy::transmute_ref!(self))
    }
}

// The values of an asset record's `slot_type`.
pub const CREDIT_RECORD: u16 = 0x8000;
pub const SUPPLY_RECORD: u16 = 0x8001;

/// A slot with a credit record or a supply record (V54).
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct AssetRecord {
    /// The account or the asset.
    pub id: U32,
    pub id_padding: [u8; 4],
    /// `granted`, or the supply.
    pub amount: U64,
    pub limit: U64,
    pub limit_padding: [u8; 8],
    pub expires_ms: U64,
    pub slot_type: U16,
    pub padding: [u8; 6],
}

impl Record for Hold {
    const NAME: &str = "slot";
    const TAG: Tag = Tag::Holds;
    const MAX_COUNT: u64 = MAX_HOLDS;

    fn get_amount(&self) -> u64 {
        self.amount.get()
    }

    fn get_asset(&self) -> u8 {
        self.padding[0]
    }

    fn get_quota_member(&self) -> Option<u16> {
        (!self.is_free() && self.as_asset_record().is_none()).then(|| self.member.get())
    }
}

/// E4, V7 and V36.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Body {
    pub version: u8,
    pub kind: u8,
    /// `is_net` in a leg of version 4.
    pub lifetime: U16,
    pub from: U32,
    pub value: U64,
    /// `created_ms` in a body of version 4.
    pub expiry_height: U64,
    pub deadline_ms: U64,
    pub reference: [u8; 16],
    pub key: [u8; 32],
    pub target: [u8; 32],
}

impl Body {
    #[inline]
    pub fn is_unique(&self) -> bool {
        self.version >= 2
    }

    #[inline]
    pub fn get_created_ms(&self) -> u64 {
        self.expiry_height.get()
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

    /// Returns `returns` of a transfer (V57), which is padding before version 4.
    #[inline]
    pub fn get_returns(&self) -> u64 {
        self.read_target::<U64>(4).get()
    }

    /// Returns `is_net` of a well-formed leg (V57).
    pub fn is_net(&self) -> bool {
        self.version == 4 && self.lifetime.get() == 1
    }

    pub fn get_expires_ms(&self) -> U64 {
        self.read_target(4)
    }

    pub fn get_hold_reference(&self) -> Reference {
        self.read_target(0)
    }

    /// Returns bytes 0 to 3 and 4 to 9 of a record batch's `digest`. `get_hold_reference` returns its `record_id`.
    pub fn get_record_digest(&self) -> (U32, [u8; 6]) {
        (self.read_target(16), self.read_target(20))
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

/// A key of the window of version 4 (V33). The derived order is that of its bytes.
#[derive(
    Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned,
)]
#[repr(C)]
pub struct WindowKey {
    pub second: big_endian::U64,
    pub hash: IdHash,
}

impl WindowKey {
    /// Returns `first_key(second)`.
    pub fn from_second(second: u64) -> Self {
        Self { second: second.into(), hash: IdHash::default() }
    }
}

/// The settings of V38.
#[derive(Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct FloorSettings {
    pub lifetime_ms: U32,
    pub max_floor_step_ms: U32,
    pub window_limit: U64,
}

/// An account's values just after a transaction (E12).
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct AccountEntry {
    pub balance: U64,
    pub entry_count: U64,
}

/// E12, V19 and V61.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Receipt {
    pub transaction_id: WindowEntry,
    pub reference: [u8; 16],
    pub kind: u8,
    pub status: u8,
    /// 0, 1 or 4 for a body of version 1, 2 or 4 (V19, V45).
    pub version_marker: u8,
    pub reserved: u8,
    pub detail: U16,
    pub asset: u8,
    pub padding: u8,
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
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct BucketRecord {
    pub height: U64,
    pub root: Digest,
}

/// V10.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Member {
    pub account: U32,
    pub account_quota: U32,
}

/// V20, and the first 32 bytes of V46.
#[derive(Default, IntoBytes, Immutable)]
#[repr(C)]
pub struct Summary {
    pub salt: [u8; 16],
    pub supply: U64,
    /// `payments_after`, or `floor_ms` under version 4.
    pub window_bound: U64,
}
