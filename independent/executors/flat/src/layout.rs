//! Constants and byte layouts of the specification. Every record has alignment 1 and no padding.

use std::fmt;

use zerocopy::big_endian;
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout, Unaligned, transmute};

pub const MAX_LIFETIME: u64 = 1024;
pub const LIFETIME_LIMIT: u64 = 65_535;
pub const MAX_BLOCK_EXPIRIES: usize = 32_768;
pub const MAX_GROUP_LEGS: u16 = 4096;
pub const MAX_MEMBERS: usize = 4095;
pub const MAX_HOLDS: usize = 1 << 24;
pub const MAX_ASSETS: usize = 32;
pub const MAX_CREDIT_RECORDS: usize = 65_536;
pub const MAX_CLOCK_SKEW_MS: u64 = 60_000;
pub const UPGRADE_PAUSE_MS: u64 = 5000;
pub const MAX_OPEN_BUCKETS: usize = 65_536;
pub const MAX_BLOCK_SEALED_KEYS: usize = 262_144;
pub const RECORD_RETENTION_MS: u64 = 34_560_000_000;
/// Exclusive upper bounds of a block's time (V38) and of a bucket's second (V50) under rule version 4.
pub const TIME_LIMIT_MS: u64 = 1 << 63;
pub const SECOND_LIMIT: u64 = 1 << 54;
pub const MAX_PENDING_BLOCKS: usize = 8;
/// X12.
pub const LEAF_LEN: usize = 8;
pub const BRANCH_LEN: usize = 64;
pub const NO_ACCOUNT: u32 = u32::MAX;
pub const MAX_ACCOUNTS: usize = u32::MAX as usize;
/// Exclusive upper bound of a height (E1).
pub const HEIGHT_LIMIT: u64 = 1 << 63;
/// The width of an entry count under rule version 2 (V2).
const ENTRY_COUNT_BITS: u32 = 48;
const ENTRY_COUNT_MASK: u64 = (1 << ENTRY_COUNT_BITS) - 1;
/// Rule version 4 ends the entry count here, and divides the rest of its bits (V52).
const ASSET_SHIFT: u32 = 42;
const CREDIT_FLAG: u64 = 1 << 47;
/// The values of `member` that mark the slots of V54.
const CREDIT_SLOT: u16 = 0x8000;
const SUPPLY_SLOT: u16 = 0x8001;

pub type Digest = [u8; 32];
pub type PublicKey = [u8; 32];
pub type TransactionHash = [u8; 24];
pub type PaymentHash = [u8; 24];
pub type IdHash = [u8; 16];
pub type Reference = [u8; 16];
pub type Salt = [u8; 16];
/// The opened counts as in X12.
pub type CountTable = [U32; MAX_MEMBERS + 1];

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

    /// Returns the version of the state and of the checkpoint format that this rule version uses (V27).
    pub fn get_state_version(self) -> Self {
        if self == Self::Three { Self::Two } else { self }
    }

    /// Returns the largest difference between a bucket's expiry and the state's height (E3, V1).
    pub fn get_lifetime_limit(self) -> u64 {
        if self == Self::One { MAX_LIFETIME } else { LIFETIME_LIMIT }
    }

    pub fn get_max_block_transactions(self) -> usize {
        if self == Self::One { 524_288 } else { 245_760 }
    }
}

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
    /// E2, V2 and V52.
    pub struct Account {
        pub key: PublicKey,
        pub balance: U64,
        /// Under rule version 2, the high 16 bits are the attributes.
        pub packed_entry_count: U64,
    }

    /// E4, V7 and V36.
    pub struct Body {
        pub version: u8,
        pub kind: u8,
        /// In a leg of version 4, this is `is_net`.
        pub lifetime: U16,
        pub from: U32,
        pub value: U64,
        /// In a body of version 4, this is `created_ms`.
        pub expiry_height: U64,
        pub deadline_ms: U64,
        pub reference: Reference,
        pub key: PublicKey,
        pub target: [u8; 32],
    }

    /// The `target` of a leg (V7).
    pub struct LegTarget {
        pub to: U32,
        pub leg_index: U16,
        pub leg_count: U16,
        pub group_hash: [u8; 24],
    }

    /// The `target` of a transfer, a hold or a set credit (V7, V57).
    struct PaymentTarget {
        to: U32,
        /// `returns` in a transfer, and otherwise `expires_ms`.
        argument: U64,
        message_hash: [u8; 20],
    }

    /// The `target` of a record batch (V36), with `digest` split as in its slot (V34).
    pub struct RecordTarget {
        pub record_id: Reference,
        pub digest_head: U32,
        pub digest_tail: [u8; 6],
        padding: [u8; 6],
    }

    /// V33. The derived order is that of the bytes.
    #[derive(PartialEq, Eq, PartialOrd, Ord)]
    pub struct WindowKey {
        pub second: big_endian::U64,
        pub hash: IdHash,
    }

    /// V8.
    pub struct PaymentId {
        from: U32,
        reference: Reference,
    }

    /// V4. A free slot is zero. A batch record (V34) has no amount, and its digest in `to` and `reserved`.
    /// A hold has its asset in `reserved[0]` (V53).
    pub struct Hold {
        pub from: U32,
        pub to: U32,
        pub reference: Reference,
        pub amount: U64,
        pub expires_ms: U64,
        pub member: U16,
        pub reserved: [u8; 6],
    }

    /// V54. The offsets of `owner`, `expires_ms` and `slot_type` are those of `from`, `expires_ms` and `member`.
    pub struct AssetRecord {
        /// The account of a credit record, or the asset of a supply record.
        owner: U32,
        padding: U32,
        /// `granted`, or the supply.
        pub total: U64,
        pub limit: U64,
        amount: U64,
        pub expires_ms: U64,
        slot_type: U16,
        reserved: [u8; 6],
    }

    /// The settings that replace `max_lifetime` under rule version 4 (V38).
    pub struct FloorSettings {
        pub lifetime_ms: U32,
        pub max_floor_step_ms: U32,
        pub window_limit: U64,
    }

    /// V10.
    pub struct Member {
        pub account: U32,
        pub account_quota: U32,
    }

    /// V20, and the first 32 bytes of V46.
    pub struct Summary {
        pub salt: Salt,
        pub supply: U64,
        /// `payments_after`, or `floor_ms` under rule version 4.
        pub window_bound: U64,
    }

    /// E5, with the expiry height. A payment (V23) has the same layout, with the height that consumed it.
    pub struct TransactionId {
        pub height: big_endian::U64,
        pub hash: TransactionHash,
    }

    /// An account's counters just after a transaction (E12).
    pub struct Counters {
        pub balance: U64,
        pub entry_count: U64,
    }

    /// E12, V19 and V61.
    pub struct Receipt {
        pub transaction_id: TransactionId,
        pub reference: Reference,
        pub kind: u8,
        pub status: u8,
        /// `is_unique` (V19), or 4 for a body of version 4 (V45).
        pub uniqueness: u8,
        pub padding: u8,
        pub detail: U16,
        pub asset: u8,
        pub reserved: u8,
        pub from: U32,
        pub to: U32,
        pub amount: U64,
        pub sender: Counters,
        pub recipient: Counters,
    }

    /// A change (E13), a hold change (V20) or a branch change (X17).
    pub struct Change<T> {
        pub id: U32,
        pub record: T,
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

impl WindowKey {
    /// Returns `first_key(second)`.
    pub const fn new_first(second: u64) -> Self {
        Self { second: big_endian::U64::new(second), hash: [0; 16] }
    }
}

impl fmt::Display for WindowKey {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "(second {}, hash {:032x})", self.second, u128::from_be_bytes(self.hash))
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum SlotType {
    Free,
    Hold,
    Batch,
    Credit,
    Supply,
}

impl Hold {
    pub fn get_type(&self) -> SlotType {
        match (self.member.get(), self.amount.get(), self.expires_ms.get()) {
            (CREDIT_SLOT, ..) => SlotType::Credit,
            (SUPPLY_SLOT, ..) => SlotType::Supply,
            (_, 0, 0) => SlotType::Free,
            (_, 0, _) => SlotType::Batch,
            _ => SlotType::Hold,
        }
    }

    pub fn is_record(&self) -> bool {
        self.get_type() == SlotType::Batch
    }

    /// Returns what the slot adds to the supply of asset 0 (V53).
    pub fn get_base_amount(&self) -> u64 {
        if self.reserved[0] == 0 { self.amount.get() } else { 0 }
    }

    pub fn as_asset_record(&self) -> &AssetRecord {
        zerocopy::transmute_ref!(self)
    }

    pub fn new_credit_record(account: u32, granted: u64, limit: U64, expires_ms: U64) -> Self {
        let (owner, total, slot_type) = (account.into(), granted.into(), CREDIT_SLOT.into());
        transmute!(AssetRecord { owner, total, limit, expires_ms, slot_type, ..FromZeros::new_zeroed() })
    }

    pub fn new_supply_record(asset: u8, supply: u64) -> Self {
        let (owner, total, slot_type) = (u32::from(asset).into(), supply.into(), SUPPLY_SLOT.into());
        transmute!(AssetRecord { owner, total, slot_type, ..FromZeros::new_zeroed() })
    }
}

/// V2.
#[derive(Clone, Copy, PartialEq)]
pub struct Attributes(pub u16);

impl Attributes {
    pub const MEMBER: u16 = 0x0FFF;
    pub const DEBITS_FROZEN: u16 = 1 << 12;
    pub const CREDITS_FROZEN: u16 = 1 << 13;
    pub const OPENED: u16 = 1 << 14;
    pub const ADMITTED: u16 = 1 << 15;

    pub fn has_flag(self, flag: u16) -> bool {
        self.0 & flag != 0
    }

    pub fn get_member(self) -> u16 {
        self.0 & Self::MEMBER
    }

    pub fn get_hold_pool(self) -> u16 {
        if self.has_flag(Self::ADMITTED) { self.get_member() } else { 0 }
    }
}

impl Account {
    pub fn get_attributes(&self) -> Attributes {
        Attributes((self.packed_entry_count.get() >> ENTRY_COUNT_BITS) as u16)
    }

    pub fn set_attributes(&mut self, attributes: Attributes) {
        let entry_count = self.packed_entry_count.get() & ENTRY_COUNT_MASK;
        self.packed_entry_count.set(u64::from(attributes.0) << ENTRY_COUNT_BITS | entry_count);
    }

    /// Returns 0 before rule version 4.
    #[inline]
    pub fn get_asset(&self, version: RuleVersion) -> u8 {
        let asset = (self.packed_entry_count.get() >> ASSET_SHIFT) as usize % MAX_ASSETS;
        if version == RuleVersion::Four { asset as u8 } else { 0 }
    }

    /// Returns what the account adds to the supply, which under rule version 4 is that of asset 0 (V53).
    #[inline]
    pub fn get_base_balance(&self, version: RuleVersion) -> u64 {
        if self.get_asset(version) == 0 { self.balance.get() } else { 0 }
    }

    #[inline]
    pub fn has_credit(&self, version: RuleVersion) -> bool {
        version == RuleVersion::Four && self.packed_entry_count.get() & CREDIT_FLAG != 0
    }

    pub fn set_credit_flag(&mut self, has_credit: bool) {
        let flag = if has_credit { CREDIT_FLAG } else { 0 };
        self.packed_entry_count.set(self.packed_entry_count.get() & !CREDIT_FLAG | flag);
    }

    pub fn new(key: PublicKey, balance: u64, asset: u8, attributes: Attributes) -> Self {
        let packed = u64::from(attributes.0) << ENTRY_COUNT_BITS | u64::from(asset) << ASSET_SHIFT;
        Self { key, balance: balance.into(), packed_entry_count: packed.into() }
    }

    /// Returns the new entry count, which wraps at the width that `version` defines.
    #[inline]
    pub fn increment_entry_count(&mut self, version: RuleVersion) -> u64 {
        let mask = match version {
            RuleVersion::One => u64::MAX,
            RuleVersion::Two | RuleVersion::Three => ENTRY_COUNT_MASK,
            RuleVersion::Four => (1 << ASSET_SHIFT) - 1,
        };
        let packed = self.packed_entry_count.get();
        let entry_count = packed.wrapping_add(1) & mask;
        self.packed_entry_count.set(packed & !mask | entry_count);
        entry_count
    }
}

/// An accessor of `target` is meaningful only for the kinds that have its field (V7).
impl Body {
    pub fn is_unique(&self) -> bool {
        matches!(self.version, 2 | 4)
    }

    #[inline]
    pub fn get_created_ms(&self) -> u64 {
        self.expiry_height.get()
    }

    pub fn get_record_target(&self) -> RecordTarget {
        transmute!(self.target)
    }

    pub fn get_payment_id(&self) -> PaymentId {
        PaymentId { from: self.from, reference: self.reference }
    }

    #[inline]
    pub fn get_target_id(&self) -> u32 {
        self.get_leg_target().to.get()
    }

    #[inline]
    pub fn get_leg_target(&self) -> LegTarget {
        transmute!(self.target)
    }

    pub fn get_expiry_ms(&self) -> U64 {
        let target: PaymentTarget = transmute!(self.target);
        target.argument
    }

    #[inline]
    pub fn get_returned_payment(&self) -> u64 {
        let target: PaymentTarget = transmute!(self.target);
        target.argument.get()
    }

    /// Only a leg of a net group (V60) is well-formed with this property.
    #[inline]
    pub fn is_net(&self) -> bool {
        self.version == 4 && self.lifetime == 1
    }

    pub fn get_hold_reference(&self) -> Reference {
        let [reference, _]: [Reference; 2] = transmute!(self.target);
        reference
    }
}
