//! Evaluates the checks and effects of `table.rs` for one transaction.
//!
//! A result of `None` means that an account or a hold is missing, or that a sum overflows, although the preceding
//! checks passed. Only a state that violates V25 causes that.

use crate::holds::StoredHold;
use crate::ledger::Ledger;
use crate::records::{
    ADMITTED, Account, Body, CREDITS_FROZEN, DEBITS_FROZEN, Hold, MAX_ACCOUNTS, MAX_HOLDS, MEMBER_MASK, Member,
    OPENED_BY_MEMBER, Receipt,
};
use crate::screening::Candidate;
use crate::table::Role::{Recipient, Sender};
use crate::table::{Check, Effect, Role, Rule, SETTLED};

/// The operands of the checks and effects.
pub struct Transaction<'a> {
    pub body: &'a Body,
    pub candidate: &'a Candidate,
    pub rule: &'static Rule,
    /// The sender's record index in the working set.
    pub sender_index: usize,
    pub recipient_index: usize,
    /// The hold that a post or a void names.
    pub named_hold: Option<StoredHold>,
    pub receipt: Receipt,
}

impl Transaction<'_> {
    fn get_record_index(&self, role: Role) -> usize {
        match role {
            Sender => self.sender_index,
            Recipient => self.recipient_index,
        }
    }

    /// Returns `value` for a kind in which it is a member id, which V7 limits to 12 bits.
    fn get_member_id(&self) -> u16 {
        self.body.value as u16
    }
}

impl Ledger<'_> {
    /// Returns the status of the first of `checks` that holds, or else `SETTLED`.
    #[inline(always)]
    pub fn run_checks(&self, checks: &[Check], transaction: &Transaction) -> Option<u8> {
        for &check in checks {
            if self.evaluate_check(check, transaction)? {
                return Some(check.get_status());
            }
        }
        Some(SETTLED)
    }

    #[inline(always)]
    fn evaluate_check(&self, check: Check, transaction: &Transaction) -> Option<bool> {
        let Transaction { body, candidate, .. } = transaction;
        let (amount, member_id, settings) = (body.value, transaction.get_member_id(), &self.block.settings);
        let get_account = |role| self.accounts.get_account(transaction.get_record_index(role));
        Some(match check {
            Check::UnknownSender => get_account(Sender).is_none(),
            Check::WrongKey => get_account(Sender)?.key != body.key,
            Check::Duplicate => {
                candidate.is_unique
                    && (candidate.is_consumed || *self.consumed_flags.get(candidate.payment_index as usize)?)
            }
            Check::DeadlinePassed => self.has_time_passed(body.deadline_ms),
            Check::UnknownRecipient => get_account(Recipient).is_none(),
            Check::SelfTransfer => transaction.receipt.to == body.from,
            Check::ZeroAmount => amount == 0,
            Check::InsufficientFunds(role) => amount > get_account(role)?.balance,
            Check::BalanceOverflow => get_account(Recipient)?.balance.checked_add(amount).is_none(),
            Check::AccountLimit => self.accounts.get_account_count() == MAX_ACCOUNTS,
            Check::UnusableKey => !candidate.has_usable_key,
            Check::DebitsFrozen(role) => get_account(role)?.get_attributes(DEBITS_FROZEN) != 0,
            Check::CreditsFrozen => get_account(Recipient)?.get_attributes(CREDITS_FROZEN) != 0,
            Check::UnknownMember => self.find_member(member_id).is_none(),
            Check::NotNamedMember => !self.can_act_for_member(body.from, get_account(Sender)?, member_id),
            Check::NotRecipientMember => {
                !self.can_act_for_member(body.from, get_account(Sender)?, get_account(Recipient)?.get_member())
                    || self.is_authority(transaction.receipt.to)
            }
            Check::NotIssuer => body.from != settings.issuer || get_account(Sender)?.get_member() != 0,
            Check::AccountQuota => {
                self.opened_counts.get_count(member_id) >= i64::from(self.find_member(member_id)?.account_quota)
            }
            Check::HasMember => get_account(Sender)?.get_member() != 0,
            Check::NoMember => get_account(Recipient)?.get_member() == 0,
            Check::SupplyOverflow => self.supply.checked_add(amount).is_none(),
            Check::UnknownHold => transaction.named_hold.is_none(),
            Check::HoldExpired => self.has_time_passed(transaction.named_hold?.hold.expires_ms),
            Check::NewHoldExpired => self.has_time_passed(body.get_hold_expiry_ms()),
            Check::HoldExists => self.holds.find_hold(&body.get_payment_id()).is_some(),
            Check::HoldQuota => {
                self.holds.get_pool_count(get_account(Sender)?.get_hold_pool()) >= i64::from(settings.hold_quota)
                    || self.holds.get_hold_count() == MAX_HOLDS
            }
            Check::ExceedsHold => amount > transaction.named_hold?.hold.amount,
        })
    }

    #[inline(always)]
    pub fn apply_effect(&mut self, effect: Effect, transaction: &mut Transaction) -> Option<()> {
        let (body, amount, member_id) = (transaction.body, transaction.body.value, transaction.get_member_id());
        match effect {
            Effect::Debit(role) => {
                let account = self.modify_account(transaction, role)?;
                account.balance = account.balance.checked_sub(amount)?;
            }
            Effect::CreditRecipient => {
                let account = self.modify_account(transaction, Recipient)?;
                account.balance = account.balance.checked_add(amount)?;
            }
            Effect::RecordRecipientEntry => {
                transaction.receipt.recipient = self.record_entry(transaction.recipient_index)?
            }
            Effect::AppendAccount => {
                (transaction.receipt.to, transaction.recipient_index) = self.accounts.append_account()
            }
            Effect::SetKey(role) => self.modify_account(transaction, role)?.key = body.target,
            Effect::AssignOpeningMember => {
                self.modify_account(transaction, Recipient)?
                    .update_attributes(0, member_id | OPENED_BY_MEMBER | ADMITTED);
                self.opened_counts.add_count(member_id.into(), 1);
            }
            Effect::JoinMember => {
                let admitted_bit = if self.find_member(member_id)?.account == body.from { ADMITTED } else { 0 };
                let account = self.modify_account(transaction, Sender)?;
                account.update_attributes(MEMBER_MASK | OPENED_BY_MEMBER | ADMITTED, member_id | admitted_bit);
            }
            Effect::SetFreezeFlags => {
                // V29. Under rule version 2, `value` is at most 3, so `kept_bits` is 0.
                let frozen_bits = DEBITS_FROZEN.checked_mul(body.value as u16 & 0b11)?;
                let kept_bits = DEBITS_FROZEN.checked_mul(body.value as u16 >> 2)?;
                let account = self.modify_account(transaction, Recipient)?;
                account.update_attributes((DEBITS_FROZEN | CREDITS_FROZEN) & !kept_bits, frozen_bits | ADMITTED);
            }
            Effect::IncreaseSupply => self.supply = self.supply.checked_add(amount)?,
            Effect::DecreaseSupply => self.supply = self.supply.checked_sub(amount)?,
            Effect::StoreHold => self.holds.store_hold(Hold {
                from: body.from,
                to: transaction.receipt.to,
                reference: body.reference,
                amount,
                expires_ms: body.get_hold_expiry_ms(),
                member: self.accounts.get_account(transaction.sender_index)?.get_hold_pool(),
                padding: [0; 6],
            }),
            Effect::ReleaseHold(cause) => {
                let stored = transaction.named_hold?;
                self.release_hold(&stored, transaction.sender_index, cause)?;
                transaction.receipt.to = stored.hold.to;
            }
        }
        Some(())
    }

    #[inline]
    fn modify_account(&mut self, transaction: &Transaction, role: Role) -> Option<&mut Account> {
        self.accounts.modify_account(transaction.get_record_index(role))
    }

    fn has_time_passed(&self, limit_ms: u64) -> bool {
        limit_ms != 0 && self.block.time_ms > limit_ms
    }

    fn find_member(&self, member_id: u16) -> Option<&Member> {
        self.block.settings.members.get(usize::from(member_id).checked_sub(1)?)
    }

    fn can_act_for_member(&self, sender_id: u32, sender: &Account, member_id: u16) -> bool {
        self.find_member(member_id).is_some_and(|member| member.account == sender_id)
            && [0, member_id].contains(&sender.get_member())
    }

    fn is_authority(&self, id: u32) -> bool {
        let settings = &self.block.settings;
        let list_authorities =
            || settings.members.iter().map(|member| member.account).chain([settings.issuer]).collect();
        self.authorities.get_or_init(list_authorities).contains(&id)
    }
}
