//! Where two executors' outputs for one block first differ.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{AccountId, Height, ImplementationId, Outputs, TransactionId};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema, BorshSerialize, BorshDeserialize)]
pub struct FirstDifference {
    pub primary: ImplementationId,
    pub cross_check: ImplementationId,
    /// The first transaction whose receipts differ. Null if all are equal.
    pub transaction_id: Option<TransactionId>,
    /// The lowest account that differs after the block. Null if all changed accounts are equal.
    pub account: Option<AccountId>,
}

/// What a validator has found out about the results at `height`. It is unverified, and only reports use it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Diagnosis {
    pub height: Height,
    pub first_difference: Option<FirstDifference>,
    /// The result of its primary executor failed the node's check (V26).
    pub has_failed_check: bool,
}

impl Outputs {
    /// The index of the first receipt that differs.
    pub fn find_differing_receipt(&self, other: &Self) -> Option<usize> {
        let [left, right] = [self, other].map(Self::get_receipts);
        (0..left.len().max(right.len())).find(|index| left.get(*index) != right.get(*index))
    }

    pub fn find_differing_account(&self, other: &Self) -> Option<AccountId> {
        let [left, right]: [BTreeMap<_, _>; 2] = [self, other]
            .map(|outputs| outputs.get_changes().iter().map(|change| (change.id.get(), &change.account)).collect());
        left.keys().chain(right.keys()).filter(|id| left.get(id) != right.get(id)).min().copied()
    }
}
