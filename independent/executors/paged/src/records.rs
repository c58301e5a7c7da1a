//! Constants and record layouts of the specification. Records are cast to and from bytes without copying.

use bytemuck::{Pod, Zeroable};

const _: () = assert!(cfg!(target_endian = "little"), "record casts require a little-endian target");

pub const MAX_LIFETIME: u64 = 1024;
pub const LIFETIME_LIMIT: u64 = 65_535;
pub const MAX_BLOCK_EXPIRIES: usize = 32_768;
pub const MAX_GROUP_LEGS: u16 = 4096;
pub const MAX_MEMBERS: u16 = 4095;
pub const MAX_HOLDS: usize = 1 << 24;
pub const MAX_PENDING_BLOCKS: usize = 8;
pub const MAX_ASSETS: u32 = 32;
pub const MAX_CREDIT_RECORDS: i64 = 65_536;
pub const MAX_CLOCK_SKEW_MS: u64 = 60_000;
pub const RECORD_RETENTION_MS: u64 = 34_560_000_000;
/// Exclusive upper bound of `time_ms` under rule version 4 (V38).
pub const TIME_LIMIT_MS: u64 = 1 << 63;
/// Exclusive upper bound of a bucket's second (V50).
pub const SECOND_LIMIT: u64 = 1 << 54;
pub const NO_ACCOUNT: u32 = u32::MAX;
pub const MAX_ACCOUNTS: usize = u32::MAX as usize;
/// Exclusive upper bound of the height (E1).
pub const HEIGHT_LIMIT: u64 = 1 << 63;

pub type Digest = [u8; 32];
pub type ChainId = [u8; 32];
pub type TransactionHash = [u8; 24];
pub type IdHash = [u8; 16];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum RuleVersion {
    One = 1,
    Two = 2,
    Three = 3,
    Four = 4,
}

impl RuleVersion {
    pub fn from_number(number: u32) -> Option<Self> {
        [Self::One, Self::Two, Self::Three, Self::Four].into_iter().find(|version| *version as u32 == number)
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
// The fields that V52 takes from the entry count.
const ASSET_SHIFT: u32 = 42;
const HAS_CREDIT: u64 = 1 << 47;

// The slot types of V54. A lower value is the hold pool of a hold or a batch record.
const CREDIT_RECORD: u16 = 0x8000;
const SUPPLY_RECORD: u16 = 0x8001;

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

    /// Meaningful only under rule version 4, as is `has_credit`.
    pub fn get_asset(&self) -> u8 {
        (self.entry_count_and_attributes >> ASSET_SHIFT) as u8 % MAX_ASSETS as u8
    }

    /// The account is new, so its `asset` is 0.
    pub fn assign_asset(&mut self, asset: u8) {
        self.entry_count_and_attributes |= u64::from(asset) << ASSET_SHIFT;
    }

    pub fn has_credit(&self) -> bool {
        self.entry_count_and_attributes & HAS_CREDIT != 0
    }

    pub fn set_has_credit(&mut self, has_credit: bool) {
        self.entry_count_and_attributes &= !HAS_CREDIT;
        self.entry_count_and_attributes |= if has_credit { HAS_CREDIT } else { 0 };
    }

    /// Returns the new entry count.
    pub fn increment_entry_count(&mut self, version: RuleVersion) -> u64 {
        let mask = match version {
            RuleVersion::One => u64::MAX,
            RuleVersion::Two | RuleVersion::Three => (1 << ATTRIBUTES_SHIFT) - 1,
            RuleVersion::Four => (1 << ASSET_SHIFT) - 1,
        };
        let entry_count = self.entry_count_and_attributes.wrapping_add(1) & mask;
        self.entry_count_and_attributes = self.entry_count_and_attributes & !mask | entry_count;
        entry_count
    }
}

/// A slot of the hold table (V4). A batch record (V34) has an `amount` of 0, and its digest in `to` and `padding`.
/// A record of V54 has its type in `member`, and its two amounts in `reference`. A hold has its asset in `padding[0]`.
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
    pub fn is_hold(&self) -> bool {
        self.amount != 0
    }

    /// Returns whether the slot holds a batch record.
    pub fn is_record(&self) -> bool {
        self.amount == 0 && self.can_expire()
    }

    pub fn is_credit_record(&self) -> bool {
        self.member == CREDIT_RECORD
    }

    /// Returns whether step 1 of V39 ever frees the slot.
    pub fn can_expire(&self) -> bool {
        self.expires_ms != 0 && self.member < CREDIT_RECORD
    }

    pub fn is_free(&self) -> bool {
        self.amount == 0 && self.expires_ms == 0 && self.member < CREDIT_RECORD
    }

    pub fn from_credit(account: u32, Credit { granted, limit, expires_ms }: Credit) -> Self {
        let reference = bytemuck::cast([granted, limit]);
        Self { from: account, reference, expires_ms, member: CREDIT_RECORD, ..Self::zeroed() }
    }

    pub fn get_credit(&self) -> Credit {
        let [granted, limit] = bytemuck::cast(self.reference);
        Credit { granted, limit, expires_ms: self.expires_ms }
    }

    pub fn from_supply(asset: u8, supply: u64) -> Self {
        Self { from: asset.into(), reference: bytemuck::cast([supply, 0]), member: SUPPLY_RECORD, ..Self::zeroed() }
    }

    pub fn get_supply(&self) -> u64 {
        bytemuck::cast::<_, [u64; 2]>(self.reference)[0]
    }

    pub fn get_slot_id(&self) -> SlotId {
        match self.member {
            CREDIT_RECORD => SlotId::Credit { account: self.from },
            SUPPLY_RECORD => SlotId::Supply { asset: self.from as u8 },
            _ => SlotId::Reference(self.get_payment_id()),
        }
    }

    pub fn get_payment_id(&self) -> PaymentId {
        PaymentId { from: self.from, reference: self.reference }
    }
}

/// The values of a credit record (V54).
#[derive(Clone, Copy, Default)]
pub struct Credit {
    pub granted: u64,
    pub limit: u64,
    pub expires_ms: u64,
}

/// Unique among the slots that are not free (V34, V54).
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum SlotId {
    /// A hold or a batch record.
    Reference(PaymentId),
    Credit {
        account: u32,
    },
    Supply {
        asset: u8,
    },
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

/// V10, V38, V56. Those that the block's rule version lacks are 0.
#[derive(Default)]
pub struct Settings {
    pub max_lifetime: u64,
    pub lifetime_ms: u64,
    pub max_floor_step_ms: u64,
    pub window_limit: u64,
    pub hold_quota: u32,
    pub is_perimeter_closed: bool,
    /// Indexed by asset. Rule versions 2 and 3 have one.
    pub issuers: Vec<u32>,
    pub members: Vec<Member>,
}

pub struct Block<'a> {
    pub version: RuleVersion,
    pub chain_id: &'a ChainId,
    pub height: u64,
    pub time_ms: u64,
    pub body_count: usize,
    /// The size of the witness (X15), which only a block on a partial state has.
    pub witness_bytes: usize,
    pub settings: Settings,
}

/// V20, or the first 32 bytes of V46.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Summary {
    pub salt: [u8; 16],
    pub supply: u64,
    /// `payments_after`, or `floor_ms` under rule version 4.
    pub window_bound: u64,
}

/// E4, V7, V36.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub struct Body {
    pub version: u8,
    pub kind: u8,
    /// `is_net` in a body of version 4.
    pub lifetime: u16,
    pub from: u32,
    pub value: u64,
    /// `created_ms` in a body of version 4.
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

/// V33. The derived order is that of the bytes.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable, PartialEq, Eq, PartialOrd, Ord, Hash)]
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
        Self::new(second, IdHash::default())
    }

    pub fn get_second(&self) -> u64 {
        u64::from_be_bytes(self.second_big_endian)
    }
}

/// E12, V19, V45, V61.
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
    pub asset: u8,
    pub padding: u8,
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
