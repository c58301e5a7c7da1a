//! The read-only inputs of the rules.

#![deny(clippy::arithmetic_side_effects, clippy::indexing_slicing, clippy::unwrap_used, clippy::expect_used)]

use crate::block_orders::{BlockOrders, OrderHandle};
use crate::body::{Action, Body};
use crate::holds::HoldTable;
use crate::payment_window::{BlockPayments, PaymentHandle};
use crate::records::{Attributes, Member, NO_ACCOUNT, RuleVersion, TransactionId, WindowSettings};
use crate::totals::Totals;
use crate::working_set::{AccountHandle, WorkingSet};

/// V10, V38, V56. Rule version 1 reads none of them.
#[derive(Default)]
pub struct Settings {
    /// Only for rule versions 2 and 3.
    pub max_lifetime: u64,
    /// Only for rule version 4.
    pub window: WindowSettings,
    /// Always false before rule version 4.
    pub is_perimeter_closed: bool,
    pub hold_quota: u32,
    /// By asset.
    issuers: Vec<u32>,
    members: Vec<Member>,
    /// Ascending account ids.
    authorities: Vec<u32>,
}

impl Settings {
    pub fn set_authorities(&mut self, issuers: Vec<u32>, members: Vec<Member>) {
        self.authorities = members.iter().map(|member| member.account.get()).chain(issuers.iter().copied()).collect();
        self.authorities.sort_unstable();
        (self.issuers, self.members) = (issuers, members);
    }

    /// Returns `None` if `asset` does not exist.
    pub fn find_issuer(&self, asset: u8) -> Option<u32> {
        self.issuers.get(usize::from(asset)).copied()
    }

    #[inline(always)]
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

/// A body that no earlier stage has skipped, with the values that the parallel stages derived from it.
#[derive(Clone, Copy)]
pub struct Transaction<'a> {
    pub id: &'a TransactionId,
    pub body: &'a Body,
    pub action: Action<'a>,
    /// Present if the body is unique.
    pub payment: Option<PaymentHandle>,
    /// Present if the body has version 4.
    pub order: Option<OrderHandle>,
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
    /// Like `has_credit`, always 0 before rule version 4.
    pub asset: u8,
    pub has_credit: bool,
}

/// The state between two transactions of `block`.
#[derive(Clone, Copy)]
pub struct LedgerView<'a> {
    pub block: &'a Block,
    pub accounts: &'a WorkingSet,
    pub holds: &'a HoldTable,
    pub payments: &'a BlockPayments,
    pub orders: &'a BlockOrders,
    pub totals: &'a Totals,
}

impl LedgerView<'_> {
    #[inline(always)]
    pub fn find_party(&self, id: u32, hint: AccountHandle) -> Option<Party> {
        let handle = self.accounts.find_account(id, hint)?;
        let account = self.accounts.get_account(handle);
        let attributes = if self.block.version == RuleVersion::One { Attributes(0) } else { account.get_attributes() };
        let (asset, has_credit) = (account.get_asset(self.block.version), account.has_credit(self.block.version));
        Some(Party { id, handle, balance: account.balance.get(), attributes, asset, has_credit })
    }

    /// V55.
    #[inline(always)]
    pub fn get_locked_amount(&self, party: Party) -> u64 {
        match party.has_credit.then(|| self.holds.find_credit_line(party.id)).flatten() {
            None => 0,
            Some(line) if self.is_after(line.expires_ms) => line.granted,
            Some(line) => line.granted.saturating_sub(line.limit),
        }
    }

    /// V53. Returns `None` for an asset from 1 on that has no supply record.
    pub fn find_supply(&self, asset: u8) -> Option<u128> {
        if asset == 0 { Some(self.totals.supply) } else { self.holds.find_supply(asset).map(u128::from) }
    }

    /// V56.
    #[inline(always)]
    pub fn is_suspended(&self, member: u16) -> bool {
        let registration = self.block.settings.find_member(member);
        self.block.version == RuleVersion::Four && registration.is_some_and(|member| member.account.get() == NO_ACCOUNT)
    }

    /// V56.
    #[inline(always)]
    pub fn is_outside_perimeter(&self, party: Party) -> bool {
        self.block.settings.is_perimeter_closed && !party.attributes.has_flag(Attributes::ADMITTED)
    }

    /// Returns whether the block's time is after `limit_ms`, of which 0 means never.
    pub fn is_after(&self, limit_ms: u64) -> bool {
        limit_ms != 0 && self.block.time_ms > limit_ms
    }
}
