//! Assets, credit and supply records, message hashes and the links of returns (V52 to V57, O15).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zerocopy::{FromZeros, transmute};

use crate::{AccountId, Hash, HashTag, Height, Hold, MessageHash, NO_ACCOUNT, PaymentId, Reference};

pub const MAX_ASSETS: usize = 32;
/// 10^18 is the highest power of ten that a signed 64-bit integer holds.
pub const MAX_ASSET_SCALE: u8 = 18;

/// The values of a slot's `member` that mark its type (V54).
const CREDIT_RECORD_TYPE: u16 = 0x8000;
const SUPPLY_RECORD_TYPE: u16 = 0x8001;
const POSITION_INDEX_BITS: u32 = 20;

/// An index into [`crate::Rules::assets`]. Asset 0 always exists.
pub type AssetId = u8;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Asset {
    /// 3 to 12 capital letters and digits, such as an ISO 4217 code. It never changes.
    pub code: String,
    /// The number of decimals: with 2, the amount 150 is 1.50. It never changes.
    pub scale: u8,
    /// The account whose key funds and defunds this asset's accounts, and sets their credit limits.
    pub issuer: Option<AccountId>,
}

/// The credit of one account (V54).
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CreditRecord {
    pub account: AccountId,
    /// What was added to the balance and not taken back. It is at least `limit`.
    pub granted: u64,
    pub limit: u64,
    /// After this block time the limit counts as 0. 0 means never.
    pub expires_ms: u64,
}

impl CreditRecord {
    /// The key of an account's record among the slots. No sender has its `from`.
    pub fn build_slot_id(account: AccountId) -> PaymentId {
        build_record_id(CREDIT_RECORD_TYPE, account)
    }

    pub fn build_slot(&self) -> Hold {
        Hold {
            expires_ms: self.expires_ms.into(),
            ..build_record(CREDIT_RECORD_TYPE, self.account, self.granted, self.limit)
        }
    }

    /// The part of the balance that a block of `time_ms` does not let the account spend (V55).
    pub fn compute_locked_amount(&self, time_ms: u64) -> u64 {
        let is_expired = (1..time_ms).contains(&self.expires_ms);
        self.granted.saturating_sub(if is_expired { 0 } else { self.limit })
    }
}

/// The supply of an asset other than 0 (V54).
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SupplyRecord {
    pub asset: AssetId,
    pub supply: u64,
}

impl SupplyRecord {
    /// The key of an asset's record among the slots. No sender has its `from`.
    pub fn build_slot_id(asset: AssetId) -> PaymentId {
        build_record_id(SUPPLY_RECORD_TYPE, asset.into())
    }

    pub fn build_slot(&self) -> Hold {
        build_record(SUPPLY_RECORD_TYPE, self.asset.into(), self.supply, 0)
    }
}

fn build_record_id(record_type: u16, subject: u32) -> PaymentId {
    let reference = Reference((u128::from(record_type) << 32 | u128::from(subject)).to_be_bytes());
    PaymentId { from: NO_ACCOUNT, reference }
}

fn build_record(record_type: u16, subject: u32, first_amount: u64, second_amount: u64) -> Hold {
    let reference = Reference(transmute!([first_amount, second_amount].map(u64::to_le_bytes)));
    Hold { from: subject.into(), reference, member: record_type.into(), ..Hold::new_zeroed() }
}

impl Hold {
    /// `Some` for a credit record and a supply record.
    pub(crate) fn get_banking_id(&self) -> Option<PaymentId> {
        (self.member >= CREDIT_RECORD_TYPE).then(|| build_record_id(self.member.get(), self.from.get()))
    }

    fn read_amounts(&self) -> [u64; 2] {
        let amounts: [[u8; 8]; 2] = transmute!(self.reference.0);
        amounts.map(u64::from_le_bytes)
    }

    pub fn get_credit(&self) -> Option<CreditRecord> {
        let [granted, limit] = self.read_amounts();
        let record = CreditRecord { account: self.from.get(), granted, limit, expires_ms: self.expires_ms.get() };
        (self.member == CREDIT_RECORD_TYPE).then_some(record)
    }

    pub fn get_supply(&self) -> Option<SupplyRecord> {
        let asset = AssetId::try_from(self.from.get()).ok().filter(|_| self.member == SUPPLY_RECORD_TYPE)?;
        Some(SupplyRecord { asset, supply: self.read_amounts()[0] })
    }

    /// Of a hold (V53).
    pub fn get_asset(&self) -> AssetId {
        self.reserved[0]
    }
}

impl MessageHash {
    /// O15. `salt` must be random, and is kept with the message.
    pub fn from_message(salt: &[u8; 32], message: &[u8]) -> Self {
        Self(*Hash::from_parts(HashTag::Message, &[salt, message]).0.first_chunk().expect("a digest has 32 bytes"))
    }

    /// The reference by which a leg of this creation time commits to the message (O15).
    pub fn compute_leg_reference(&self, created_ms: u64) -> Reference {
        Hash::from_parts(HashTag::MessageReference, &[&self.0, &created_ms.to_le_bytes()]).into()
    }
}

/// Where a receipt is. A return names its payment by this (V57).
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReceiptPosition {
    pub height: Height,
    /// Among the block's receipts.
    pub index: u32,
}

impl ReceiptPosition {
    /// `None` for 0, which is no return.
    pub(crate) fn decode(returns: u64) -> Option<Self> {
        let index = (returns % (1 << POSITION_INDEX_BITS)) as u32;
        (returns != 0).then_some(Self { height: returns >> POSITION_INDEX_BITS, index })
    }

    /// `None` if the field cannot hold it. No receipt has such a position.
    pub fn encode(self) -> Option<u64> {
        let returns = self.height << POSITION_INDEX_BITS | u64::from(self.index);
        (Self::decode(returns) == Some(self)).then_some(returns)
    }
}

impl std::fmt::Display for ReceiptPosition {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "receipt {} of block {}", self.index, self.height)
    }
}
