//! The read-only inputs of the rules.

#![deny(clippy::arithmetic_side_effects, clippy::indexing_slicing, clippy::unwrap_used, clippy::expect_used)]

use crate::body::{Action, Body};
use crate::holds::HoldTable;
use crate::payment_window::{BlockPayments, PaymentHandle};
use crate::records::{Attributes, Member, RuleVersion, TransactionId};
use crate::totals::Totals;
use crate::working_set::{AccountHandle, WorkingSet};

/// V10. Rule version 1 reads none of them.
#[derive(Default)]
pub struct Settings {
    pub max_lifetime: u64,
    pub hold_quota: u32,
    pub issuer: u32,
    members: Vec<Member>,
    /// Ascending account ids.
    authorities: Vec<u32>,
}

impl Settings {
    pub fn new(max_lifetime: u64, hold_quota: u32, issuer: u32, members: Vec<Member>) -> Self {
        let mut authorities: Vec<_> = members.iter().map(|member| member.account.get()).chain([issuer]).collect();
        authorities.sort_unstable();
        Self { max_lifetime, hold_quota, issuer, members, authorities }
    }

    pub fn find_member(&self, member: u16) -> Option<&Member> {
        self.members.get(usize::from(member.checked_sub(1)?))
    }

    pub fn is_authority(&self, account_id: u32) -> bool {
        self.authorities.binary_search(&account_id).is_ok()
    }
}

pub struct Block {
    pub version: RuleVersion,
    pub height: u64,
    pub time_ms: u64,
    pub body_count: usize,
    pub settings: Settings,
}

/// A body that is not skipped, with the values that the parallel stages derived from it.
#[derive(Clone, Copy)]
pub struct Transaction<'a> {
    pub id: &'a TransactionId,
    pub body: &'a Body,
    pub action: Action<'a>,
    /// Present if the body is unique.
    pub payment: Option<PaymentHandle>,
    /// V18. Always false under rule version 1.
    pub has_unusable_key: bool,
    /// Hints for `WorkingSet::find_account`.
    pub sender_hint: AccountHandle,
    pub recipient_hint: AccountHandle,
    /// The hint for `HoldTable::find_slot`.
    pub slot_hint: Option<u32>,
}

/// An account as it stands before a transaction.
#[derive(Clone, Copy)]
pub struct Party {
    pub id: u32,
    pub handle: AccountHandle,
    pub balance: u64,
    /// Always 0 under rule version 1.
    pub attributes: Attributes,
}

/// The state between two transactions of `block`.
#[derive(Clone, Copy)]
pub struct LedgerView<'a> {
    pub block: &'a Block,
    pub accounts: &'a WorkingSet,
    pub holds: &'a HoldTable,
    pub payments: &'a BlockPayments,
    pub totals: &'a Totals,
}

impl LedgerView<'_> {
    #[inline(always)]
    pub fn find_party(&self, id: u32, hint: AccountHandle) -> Option<Party> {
        let handle = self.accounts.find_account(id, hint)?;
        let account = self.accounts.get_account(handle);
        let attributes = if self.block.version == RuleVersion::One { Attributes(0) } else { account.get_attributes() };
        Some(Party { id, handle, balance: account.balance.get(), attributes })
    }

    /// Returns whether the block's time is after `limit_ms`, of which 0 means never.
    pub fn is_after(&self, limit_ms: u64) -> bool {
        limit_ms != 0 && self.block.time_ms > limit_ms
    }
}
