//! Accounts and holds (E2, V2, V4).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::{AccountId, Hash, HashTag, Height, MAX_MEMBERS, MemberId, PaymentId, PublicKey, Reference};

/// The `to` of a receipt that names no second account.
pub const NO_ACCOUNT: AccountId = u32::MAX;
pub const MAX_HOLDS: u64 = 1 << 24;

const DEBITS_FROZEN: u16 = 1 << 12;
const CREDITS_FROZEN: u16 = 1 << 13;
const OPENED_BY_MEMBER: u16 = 1 << 14;

/// A little-endian counter modulo 2^48.
#[derive(Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(transparent)]
pub struct EntryCount([u8; 6]);

impl EntryCount {
    pub fn get(self) -> u64 {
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
        self.get().wrapping_add(increment).into()
    }
}

impl std::fmt::Debug for EntryCount {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.get().fmt(formatter)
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

/// A slot of the hold table. A free one is all zero.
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
    /// `None` for a free slot.
    pub fn get_id(&self) -> Option<PaymentId> {
        (self.amount != 0).then_some(PaymentId { from: self.from.get(), reference: self.reference })
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct HoldChange {
    pub slot_index: U32,
    pub hold: Hold,
}

/// The inputs of `auxiliary_root` (V21). They prove the supply.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct AuxiliaryState {
    pub window_root: Hash,
    pub payments_root: Hash,
    pub holds_root: Hash,
    pub supply: u64,
    pub payments_after: Height,
}

impl AuxiliaryState {
    pub fn compute_root(&self) -> Hash {
        Hash::from_value(HashTag::Auxiliary, self)
    }
}
