//! Accounts, receipts and write sets (E2, E12, E13, E16).

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::merkle::{self, GROUP_SIZE};
use crate::{AccountId, Hash, HashTag, PublicKey, Records, Reference, TransactionId};

/// The `to` of a receipt that has no recipient.
pub const NO_ACCOUNT: AccountId = u32::MAX;

#[derive(Debug, Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Account {
    pub key: PublicKey,
    pub balance: U64,
    pub entry_count: U64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct AccountChange {
    pub id: U32,
    pub account: Account,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Receipt {
    pub id: TransactionId,
    pub reference: Reference,
    pub kind: u8,
    pub status: u8,
    pub reserved: [u8; 6],
    pub from: U32,
    pub to: U32,
    pub amount: U64,
    pub from_balance: U64,
    pub from_entry_count: U64,
    pub to_balance: U64,
    pub to_entry_count: U64,
}

impl Receipt {
    pub fn is_settled(&self) -> bool {
        self.status == 0
    }

    /// The name of the status in E9, or `None` if the transaction settled.
    pub fn get_rejection_reason(&self) -> Option<&'static str> {
        Some(match self.status {
            0 => return None,
            1 => "unknown_sender",
            2 => "wrong_key",
            3 => "deadline_passed",
            4 => "unknown_recipient",
            5 => "self_transfer",
            6 => "zero_amount",
            7 => "insufficient_funds",
            8 => "balance_overflow",
            9 => "account_limit",
            _ => "unknown_status",
        })
    }
}

#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
pub struct ExecutionResult {
    pub state_root: Hash,
    pub receipts_root: Hash,
    pub write_set_digest: Hash,
}

/// A block's receipts and changes. Their digests are computed on construction and on decoding, never trusted.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize)]
pub struct Outputs {
    receipts: Records<Receipt>,
    changes: Records<AccountChange>,
    #[borsh(skip)]
    receipts_root: Hash,
    #[borsh(skip)]
    write_set_digest: Hash,
}

impl Outputs {
    pub fn new(receipts: Records<Receipt>, changes: Records<AccountChange>) -> Self {
        let receipts_root = merkle::commit_records(HashTag::Receipts, &receipts, GROUP_SIZE);
        let write_set_digest = merkle::commit_records(HashTag::Changes, &changes, GROUP_SIZE);
        Self { receipts, changes, receipts_root, write_set_digest }
    }

    pub fn get_receipts(&self) -> &[Receipt] {
        &self.receipts
    }

    pub fn get_changes(&self) -> &[AccountChange] {
        &self.changes
    }

    pub fn build_result(&self, state_root: Hash) -> ExecutionResult {
        ExecutionResult { state_root, receipts_root: self.receipts_root, write_set_digest: self.write_set_digest }
    }

    pub fn matches_result(&self, result: &ExecutionResult) -> bool {
        self.build_result(result.state_root) == *result
    }
}

impl BorshDeserialize for Outputs {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self::new(Records::deserialize_reader(reader)?, Records::deserialize_reader(reader)?))
    }
}
