//! Constants and byte layouts of the specification. Every record has alignment 1 and no padding.

use zerocopy::big_endian;
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned, transmute};

pub const MAX_LIFETIME: u64 = 1024;
pub const LIFETIME_LIMIT: u64 = 65_535;
pub const MAX_BLOCK_EXPIRIES: usize = 32_768;
pub const MAX_GROUP_LEGS: u16 = 4096;
pub const MAX_MEMBERS: usize = 4095;
pub const MAX_HOLDS: usize = 1 << 24;
pub const NO_ACCOUNT: u32 = u32::MAX;
pub const MAX_ACCOUNTS: usize = u32::MAX as usize;
/// Exclusive upper bound of a height (E1).
pub const HEIGHT_LIMIT: u64 = 1 << 63;
/// The width of an entry count under rule version 2 (V2).
const ENTRY_COUNT_BITS: u32 = 48;
const ENTRY_COUNT_MASK: u64 = (1 << ENTRY_COUNT_BITS) - 1;

pub type Digest = [u8; 32];
pub type PublicKey = [u8; 32];
pub type TransactionHash = [u8; 24];
pub type PaymentHash = [u8; 24];
pub type Reference = [u8; 16];
pub type Salt = [u8; 16];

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

    /// Returns the version of the state and of the checkpoint format that this rule version uses (V27).
    pub fn get_state_version(self) -> Self {
        if self == Self::One { Self::One } else { Self::Two }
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
    /// E2 and V2.
    pub struct Account {
        pub key: PublicKey,
        pub balance: U64,
        /// Under rule version 2, the high 16 bits are the attributes.
        pub packed_entry_count: U64,
    }

    /// E4 and V7.
    pub struct Body {
        pub version: u8,
        pub kind: u8,
        pub lifetime: U16,
        pub from: U32,
        pub value: U64,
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

    /// The `target` of a hold (V7).
    struct HoldTarget {
        to: U32,
        expires_ms: U64,
        padding: [u8; 20],
    }

    /// V8.
    pub struct PaymentId {
        from: U32,
        reference: Reference,
    }

    /// V4. A free slot is zero.
    pub struct Hold {
        pub from: U32,
        pub to: U32,
        pub reference: Reference,
        pub amount: U64,
        pub expires_ms: U64,
        pub member: U16,
        pub reserved: [u8; 6],
    }

    /// The fixed-size settings (V10) in an execute request.
    pub struct SettingsHeader {
        pub max_lifetime: U32,
        pub hold_quota: U32,
        pub issuer: U32,
        pub member_count: U32,
    }

    /// V10.
    pub struct Member {
        pub account: U32,
        pub account_quota: U32,
    }

    /// V20.
    pub struct Summary {
        pub salt: Salt,
        pub supply: U64,
        pub payments_after: U64,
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

    /// E12 and V19.
    pub struct Receipt {
        pub transaction_id: TransactionId,
        pub reference: Reference,
        pub kind: u8,
        pub status: u8,
        pub is_unique: u8,
        pub padding: u8,
        pub detail: U16,
        pub reserved: [u8; 2],
        pub from: U32,
        pub to: U32,
        pub amount: U64,
        pub sender: Counters,
        pub recipient: Counters,
    }

    /// A change (E13) or a hold change (V20).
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

    /// Returns the new entry count, which wraps at the width that `version` defines.
    #[inline]
    pub fn increment_entry_count(&mut self, version: RuleVersion) -> u64 {
        let mask = if version == RuleVersion::One { u64::MAX } else { ENTRY_COUNT_MASK };
        let packed = self.packed_entry_count.get();
        let entry_count = packed.wrapping_add(1) & mask;
        self.packed_entry_count.set(packed & !mask | entry_count);
        entry_count
    }
}

/// An accessor of `target` is meaningful only for the kinds that have its field (V7).
impl Body {
    pub fn is_unique(&self) -> bool {
        self.version == 2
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

    pub fn get_hold_expiry_ms(&self) -> U64 {
        let target: HoldTarget = transmute!(self.target);
        target.expires_ms
    }

    pub fn get_hold_reference(&self) -> Reference {
        let [reference, _]: [Reference; 2] = transmute!(self.target);
        reference
    }
}
