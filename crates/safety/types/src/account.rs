//! Accounts, holds and batch records (E2, V2, V4, V34, V52).

use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::{AccountId, AssetId, MAX_ASSETS, MAX_MEMBERS, MemberId, PaymentId, PublicKey, RecordDigest, Reference};

/// The `to` of a receipt that names no second account.
pub const NO_ACCOUNT: AccountId = u32::MAX;
pub const MAX_HOLDS: u64 = 1 << 24;
/// A batch record expires 400 days after its creation time.
pub const RECORD_RETENTION_MS: u64 = 400 * 24 * 3_600_000;

const DEBITS_FROZEN: u16 = 1 << 12;
const CREDITS_FROZEN: u16 = 1 << 13;
const OPENED_BY_MEMBER: u16 = 1 << 14;
const ADMITTED: u16 = 1 << 15;

const ASSET_SHIFT: u32 = 42;
const HAS_CREDIT: u64 = 1 << 47;

/// 48 little-endian bits: the count modulo 2^42, the asset and `has_credit` (V52). Before rule version 4 all are the
/// count, but no chain reaches the high ones.
#[derive(Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(transparent)]
pub struct EntryCount([u8; 6]);

impl EntryCount {
    pub fn get(self) -> u64 {
        self.get_bits() % (1 << ASSET_SHIFT)
    }

    /// The inverse of `From<u64>`.
    pub fn get_bits(self) -> u64 {
        let [a, b, c, d, e, f] = self.0;
        u64::from_le_bytes([a, b, c, d, e, f, 0, 0])
    }
}

impl From<u64> for EntryCount {
    fn from(count: u64) -> Self {
        let [low @ .., _, _] = count.to_le_bytes();
        Self(low)
    }
}

impl From<EntryCount> for U64 {
    fn from(count: EntryCount) -> Self {
        count.get().into()
    }
}

impl std::ops::Add<u64> for EntryCount {
    type Output = Self;

    fn add(self, increment: u64) -> Self {
        (self.get_bits() - self.get() + self.get().wrapping_add(increment) % (1 << ASSET_SHIFT)).into()
    }
}

impl std::fmt::Debug for EntryCount {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.get_bits().fmt(formatter)
    }
}

/// Under rule version 1, `attributes` holds the high bits of the entry count, which no chain reaches.
#[derive(Debug, Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Account {
    pub key: PublicKey,
    /// Without the amounts of its holds.
    pub balance: U64,
    pub entry_count: EntryCount,
    pub attributes: U16,
}

impl Account {
    /// An account as genesis holds it.
    pub fn new(key: PublicKey, balance: u64) -> Self {
        Self { key, balance: balance.into(), entry_count: 0.into(), attributes: U16::ZERO }
    }

    /// An account that `member` has admitted, as a genesis can hold it. Only one of asset 0 may have a balance (V62).
    pub fn new_admitted(key: PublicKey, balance: u64, member: MemberId, asset: AssetId) -> Self {
        let entry_count = (u64::from(asset) << ASSET_SHIFT).into();
        Self { entry_count, attributes: (member | ADMITTED).into(), ..Self::new(key, balance) }
    }

    pub fn with_credit_flag(self, has_credit: bool) -> Self {
        let bits = self.entry_count.get_bits() & !HAS_CREDIT | if has_credit { HAS_CREDIT } else { 0 };
        Self { entry_count: bits.into(), ..self }
    }

    pub fn get_asset(&self) -> AssetId {
        (self.entry_count.get_bits() >> ASSET_SHIFT) as AssetId % MAX_ASSETS as AssetId
    }

    /// Whether a credit record names it.
    pub fn has_credit(&self) -> bool {
        self.entry_count.get_bits() & HAS_CREDIT != 0
    }

    pub fn is_admitted(&self) -> bool {
        self.attributes.get() & ADMITTED != 0
    }

    pub fn get_member(&self) -> Option<MemberId> {
        Some(self.attributes.get() & MAX_MEMBERS as u16).filter(|member| *member != 0)
    }

    pub fn are_debits_frozen(&self) -> bool {
        self.attributes.get() & DEBITS_FROZEN != 0
    }

    pub fn are_credits_frozen(&self) -> bool {
        self.attributes.get() & CREDITS_FROZEN != 0
    }

    pub fn is_opened_by_member(&self) -> bool {
        self.attributes.get() & OPENED_BY_MEMBER != 0
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct AccountChange {
    pub id: U32,
    pub account: Account,
}

/// A slot of the hold table. A free one is all zero. Any other with `amount` 0 is a [`BatchRecord`], a
/// [`crate::CreditRecord`] or a [`crate::SupplyRecord`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Hold {
    pub from: U32,
    pub to: U32,
    pub reference: Reference,
    pub amount: U64,
    /// 0 if it never expires.
    pub expires_ms: U64,
    pub member: U16,
    pub reserved: [u8; 6],
}

impl Hold {
    /// `None` for a free slot and for a record.
    pub fn get_id(&self) -> Option<PaymentId> {
        (self.amount != 0).then_some(PaymentId { from: self.from.get(), reference: self.reference })
    }

    pub fn is_free(&self) -> bool {
        self.amount == 0 && self.expires_ms == 0 && self.member == 0
    }

    /// The sender and the reference of a hold or the `record_id` of a batch record, or the key of a record of V54.
    /// `None` for a free slot.
    pub fn get_slot_id(&self) -> Option<PaymentId> {
        let id = PaymentId { from: self.from.get(), reference: self.reference };
        self.get_banking_id().or((!self.is_free()).then_some(id))
    }

    pub fn is_batch_record(&self) -> bool {
        self.amount == 0 && !self.is_free() && self.get_banking_id().is_none()
    }

    pub fn get_record(&self) -> Option<BatchRecord> {
        let created_ms = self.expires_ms.get().checked_sub(RECORD_RETENTION_MS).filter(|_| self.is_batch_record())?;
        let mut digest = RecordDigest::ZERO;
        digest.0[..4].copy_from_slice(self.to.as_bytes());
        digest.0[4..].copy_from_slice(&self.reserved);
        let (from, member) = (self.from.get(), self.member.get());
        Some(BatchRecord { from, record_id: self.reference, digest, created_ms, member })
    }
}

/// Fixes the creation time of a payment file's orders (V34, O10).
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BatchRecord {
    pub from: AccountId,
    pub record_id: Reference,
    pub digest: RecordDigest,
    /// Of the body that stored it.
    pub created_ms: u64,
    /// The hold pool of `from`.
    pub member: MemberId,
}

impl BatchRecord {
    pub fn build_slot(&self) -> Hold {
        let [a, b, c, d, reserved @ ..] = self.digest.0;
        Hold {
            from: self.from.into(),
            to: U32::from_bytes([a, b, c, d]),
            reference: self.record_id,
            amount: U64::ZERO,
            expires_ms: self.created_ms.saturating_add(RECORD_RETENTION_MS).into(),
            member: self.member.into(),
            reserved,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct HoldChange {
    pub slot_index: U32,
    pub hold: Hold,
}
