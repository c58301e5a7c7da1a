//! Turns an admitted body or group into a plan, without modifying the state: E9, V13, V14, V17 and V30.

#![deny(clippy::arithmetic_side_effects, clippy::indexing_slicing, clippy::unwrap_used, clippy::expect_used)]

use std::collections::{HashMap, HashSet};

use crate::block::{Annotation, BlockHeader, Kind};
use crate::keys::is_usable_key;
use crate::ledger::Ledger;
use crate::plan::{Effect, Plan, Rejection, Release, Transfer};
use crate::records::{
    ADMITTED, Account, Body, CREDITS_FROZEN, DEBITS_FROZEN, Hold, Key, MAX_ACCOUNTS, Member, OPENED_BY_MEMBER,
    PaymentHash, RuleVersion,
};

type Checked<T> = Result<T, Rejection>;

/// Reusable memory for the validation of a group.
#[derive(Default)]
pub struct GroupBuffers {
    plans: Vec<Plan>,
    /// The payment ids that the earlier legs will consume.
    payment_hashes: HashSet<PaymentHash>,
    /// The balances that the earlier legs will leave, by account id.
    balances: HashMap<u32, u64>,
}

pub struct Validator<'a> {
    pub ledger: &'a Ledger,
    pub header: &'a BlockHeader,
}

impl Validator<'_> {
    #[inline(always)]
    pub fn plan_body(&self, body: &Body, annotation: &Annotation) -> Plan {
        match self.authenticate_sender(body, annotation) {
            Ok(sender) => self.plan_effect(body, annotation.kind, sender).map_or_else(Plan::Reject, Plan::Settle),
            Err(rejection) => Plan::RejectUnconsumed(rejection),
        }
    }

    /// Returns one plan per leg (V17, steps 2 to 4). Either all of them settle or none does, so none is rolled back.
    pub fn plan_group<'a, 'b>(
        &self,
        legs: impl ExactSizeIterator<Item = (&'a Body, &'a Annotation)> + Clone,
        buffers: &'b mut GroupBuffers,
    ) -> &'b [Plan] {
        let GroupBuffers { plans, payment_hashes, balances } = buffers;
        plans.clear();
        payment_hashes.clear();
        balances.clear();
        // Clearing takes time proportional to the capacity, which an earlier group may have raised.
        payment_hashes.shrink_to(legs.len().saturating_mul(16));
        balances.shrink_to(legs.len().saturating_mul(16));

        plans.extend(legs.clone().map(|(body, annotation)| match self.authenticate_sender(body, annotation) {
            Ok(_) if payment_hashes.insert(annotation.payment.hash) => Plan::Reject(Rejection::GroupFailed),
            Ok(_) => Plan::RejectUnconsumed(Rejection::Duplicate),
            Err(rejection) => Plan::RejectUnconsumed(rejection),
        }));
        if plans.iter().any(|plan| matches!(plan, Plan::RejectUnconsumed(_))) {
            return plans;
        }
        let is_settled = plans.iter_mut().zip(legs).all(|(plan, (body, _))| {
            *plan = self.plan_leg(body, balances).map_or_else(Plan::Reject, Plan::Settle);
            matches!(plan, Plan::Settle(_))
        });
        if !is_settled {
            for plan in plans.iter_mut().take_while(|plan| matches!(plan, Plan::Settle(_))) {
                *plan = Plan::Reject(Rejection::GroupFailed);
            }
        }
        plans
    }

    /// V16. The account exists (V25), and the supply bounds the sum (V5).
    pub fn plan_release(&self, slot_index: u32, hold: &Hold) -> Release {
        let balance = self.ledger.accounts.get_record(hold.from.get()).map_or(0, |account| account.balance.get());
        Release { slot_index, balance: balance.saturating_add(hold.amount.get()) }
    }

    /// V13.
    #[inline]
    fn authenticate_sender(&self, body: &Body, annotation: &Annotation) -> Checked<&Account> {
        let sender = self.get_sender(body)?;
        reject_if(sender.key != body.key, Rejection::WrongKey)?;
        let is_consumed =
            || annotation.is_payment_in_window || self.ledger.pending_payments.contains_hash(&annotation.payment);
        reject_if(body.is_unique() && is_consumed(), Rejection::Duplicate)?;
        Ok(sender)
    }

    /// V14.
    #[inline(always)]
    fn plan_effect(&self, body: &Body, kind: Kind, sender: &Account) -> Checked<Effect> {
        self.check_time(body.deadline_ms.get(), Rejection::DeadlinePassed)?;
        let value = body.value.get();
        match kind {
            Kind::Transfer | Kind::Leg => {
                let (to, recipient) = self.check_payment(body, sender)?;
                plan_transfer(sender.balance.get(), to, recipient.balance.get(), value).map(Effect::Transfer)
            }
            Kind::OpenAccount => {
                reject_if(value == 0, Rejection::ZeroAmount)?;
                self.check_debits(sender)?;
                self.plan_opening(body, debit_balance(sender.balance.get(), value)?, value, 0)
            }
            Kind::RotateKey => Ok(Effect::RotateKey { key: self.check_new_key(body)? }),
            Kind::Cancel => Ok(Effect::Cancel),
            Kind::OpenMemberAccount => self.plan_member_opening(body, sender, value as u16),
            Kind::JoinMember => self.plan_join(body, sender, value as u16),
            Kind::Freeze => {
                let to = body.get_recipient_id();
                // V29: bits 0 and 1 of `value` are the flags, and bits 2 and 3 the mask of the flags to keep.
                let (flags, keep_mask) = (value as u16 & 0b11, value as u16 >> 2);
                let written_bits = (DEBITS_FROZEN | CREDITS_FROZEN) & !(keep_mask << DEBITS_FROZEN.ilog2());
                let retained_bits = self.get_managed_account(body, sender, to)?.get_attributes() & !written_bits;
                Ok(Effect::Freeze { to, attributes: retained_bits | flags << DEBITS_FROZEN.ilog2() | ADMITTED })
            }
            Kind::ReplaceKey => {
                self.get_managed_account(body, sender, value as u32)?;
                Ok(Effect::ReplaceKey { to: value as u32, key: self.check_new_key(body)? })
            }
            Kind::Fund | Kind::Defund => self.plan_supply_change(body, kind, sender),
            Kind::Hold => self.plan_hold(body, sender),
            Kind::Post => self.plan_post(body, sender),
            Kind::Void => {
                self.get_hold(body).map(|(slot_index, hold)| Effect::Void(self.plan_release(slot_index, hold)))
            }
        }
    }

    /// A leg changes only balances and entry counts, so `balances` is all that later legs need to see.
    fn plan_leg(&self, body: &Body, balances: &mut HashMap<u32, u64>) -> Checked<Effect> {
        self.check_time(body.deadline_ms.get(), Rejection::DeadlinePassed)?;
        let (from, sender) = (body.from.get(), self.get_sender(body)?);
        let (to, recipient) = self.check_payment(body, sender)?;
        let get_balance = |id, account: &Account| balances.get(&id).copied().unwrap_or(account.balance.get());
        let transfer = plan_transfer(get_balance(from, sender), to, get_balance(to, recipient), body.value.get())?;
        balances.insert(from, transfer.sender_balance);
        balances.insert(to, transfer.recipient_balance);
        Ok(Effect::Transfer(transfer))
    }

    fn plan_opening(&self, body: &Body, sender_balance: u64, balance: u64, attributes: u16) -> Checked<Effect> {
        reject_if(self.ledger.accounts.get_record_count() == MAX_ACCOUNTS, Rejection::AccountLimit)?;
        Ok(Effect::OpenAccount { sender_balance, key: self.check_new_key(body)?, balance, attributes })
    }

    fn plan_member_opening(&self, body: &Body, sender: &Account, member_id: u16) -> Checked<Effect> {
        let member = self.header.settings.get_member(member_id).ok_or(Rejection::UnknownMember)?;
        check_member_authority(body, sender, member_id, member)?;
        let opened_count = self.ledger.opened_counts.get_count(member_id);
        reject_if(opened_count >= i64::from(member.account_quota.get()), Rejection::AccountQuota)?;
        self.plan_opening(body, sender.balance.get(), 0, member_id | OPENED_BY_MEMBER | ADMITTED)
    }

    fn plan_join(&self, body: &Body, sender: &Account, member_id: u16) -> Checked<Effect> {
        let member = self.header.settings.get_member(member_id).ok_or(Rejection::UnknownMember)?;
        reject_if(sender.get_member() != 0, Rejection::HasMember)?;
        let frozen_bits = sender.get_attributes() & (DEBITS_FROZEN | CREDITS_FROZEN);
        let admitted_bit = if member.account == body.from { ADMITTED } else { 0 };
        Ok(Effect::JoinMember { attributes: member_id | frozen_bits | admitted_bit })
    }

    fn plan_supply_change(&self, body: &Body, kind: Kind, sender: &Account) -> Checked<Effect> {
        reject_if(
            body.from.get() != self.header.settings.issuer || sender.get_member() != 0,
            Rejection::NotAuthorized,
        )?;
        let (to, recipient) = self.check_recipient_and_amount(body)?;
        reject_if(recipient.get_member() == 0, Rejection::NoMember)?;
        let amount = body.value.get();
        let check_supply =
            |supply: Option<i128>| supply.and_then(|sum| u64::try_from(sum).ok()).ok_or(Rejection::SupplyOverflow);
        if kind == Kind::Fund {
            self.check_credits(recipient)?;
            let supply = check_supply(self.ledger.supply.checked_add(amount.into()))?;
            Ok(Effect::ChangeSupply { to, balance: credit_balance(recipient.balance.get(), amount)?, supply })
        } else {
            self.check_debits(recipient)?;
            let balance = debit_balance(recipient.balance.get(), amount)?;
            let supply = check_supply(self.ledger.supply.checked_sub(amount.into()))?;
            Ok(Effect::ChangeSupply { to, balance, supply })
        }
    }

    fn plan_hold(&self, body: &Body, sender: &Account) -> Checked<Effect> {
        let (holds, pool, expires_ms) = (&self.ledger.holds, sender.get_hold_pool(), body.get_expires_ms());
        let &Body { from, reference, value: amount, .. } = body;
        let (to, _) = self.check_payment(body, sender)?;
        let sender_balance = debit_balance(sender.balance.get(), amount.get())?;
        self.check_time(expires_ms.get(), Rejection::HoldExpired)?;
        reject_if(holds.find_hold(from, &reference).is_some(), Rejection::HoldExists)?;
        let is_pool_full = holds.get_hold_count(pool) >= i64::from(self.header.settings.hold_quota);
        reject_if(is_pool_full || holds.is_full(), Rejection::HoldQuota)?;
        let hold = Hold { from, to: to.into(), reference, amount, expires_ms, member: pool.into(), padding: [0; 6] };
        Ok(Effect::Hold { sender_balance, hold })
    }

    fn plan_post(&self, body: &Body, sender: &Account) -> Checked<Effect> {
        let (slot_index, hold) = self.get_hold(body)?;
        let (to, amount) = (hold.to.get(), body.value.get());
        self.check_time(hold.expires_ms.get(), Rejection::HoldExpired)?;
        reject_if(amount == 0, Rejection::ZeroAmount)?;
        reject_if(amount > hold.amount.get(), Rejection::ExceedsHold)?;
        self.check_debits(sender)?;
        let recipient = self.get_recipient(to)?;
        self.check_credits(recipient)?;
        let release = self.plan_release(slot_index, hold);
        let transfer = plan_transfer(release.balance, to, recipient.balance.get(), amount)?;
        Ok(Effect::Post(release, transfer))
    }

    #[inline]
    fn get_sender(&self, body: &Body) -> Checked<&Account> {
        self.ledger.accounts.get_record(body.from.get()).ok_or(Rejection::UnknownSender)
    }

    #[inline]
    fn get_recipient(&self, to: u32) -> Checked<&Account> {
        self.ledger.accounts.get_record(to).ok_or(Rejection::UnknownRecipient)
    }

    fn get_hold(&self, body: &Body) -> Checked<(u32, &Hold)> {
        self.ledger.holds.find_hold(body.from, &body.get_hold_reference()).ok_or(Rejection::UnknownHold)
    }

    /// Checks 4, 18 and 15 of a freeze or a key replacement.
    fn get_managed_account(&self, body: &Body, sender: &Account, to: u32) -> Checked<&Account> {
        let account = self.get_recipient(to)?;
        reject_if(account.get_member() == 0, Rejection::NoMember)?;
        let member = self.header.settings.get_member(account.get_member()).ok_or(Rejection::NotAuthorized)?;
        check_member_authority(body, sender, account.get_member(), member)?;
        reject_if(self.header.settings.is_authority(to), Rejection::NotAuthorized)?;
        Ok(account)
    }

    /// Checks 4, 5 and 6.
    #[inline]
    fn check_recipient_and_amount(&self, body: &Body) -> Checked<(u32, &Account)> {
        let to = body.get_recipient_id();
        let recipient = self.get_recipient(to)?;
        reject_if(to == body.from.get(), Rejection::SelfTransfer)?;
        reject_if(body.value.get() == 0, Rejection::ZeroAmount)?;
        Ok((to, recipient))
    }

    /// Checks 4, 5, 6, 12 and 13.
    #[inline]
    fn check_payment(&self, body: &Body, sender: &Account) -> Checked<(u32, &Account)> {
        let (to, recipient) = self.check_recipient_and_amount(body)?;
        self.check_debits(sender)?;
        self.check_credits(recipient)?;
        Ok((to, recipient))
    }

    fn check_debits(&self, account: &Account) -> Checked<()> {
        reject_if(self.is_version_2() && account.has_attribute(DEBITS_FROZEN), Rejection::DebitsFrozen)
    }

    fn check_credits(&self, account: &Account) -> Checked<()> {
        reject_if(self.is_version_2() && account.has_attribute(CREDITS_FROZEN), Rejection::CreditsFrozen)
    }

    fn check_new_key(&self, body: &Body) -> Checked<Key> {
        reject_if(self.is_version_2() && !is_usable_key(&body.target), Rejection::UnusableKey)?;
        Ok(body.target)
    }

    /// Rejects if the block's time is past `limit_ms`, where 0 means no limit.
    fn check_time(&self, limit_ms: u64, rejection: Rejection) -> Checked<()> {
        reject_if(limit_ms != 0 && self.header.time_ms > limit_ms, rejection)
    }

    /// Whether the block executes on a state of version 2, as rule versions 2 and 3 do (V27).
    fn is_version_2(&self) -> bool {
        self.header.version.get_state_version() == RuleVersion::V2
    }
}

fn reject_if(condition: bool, rejection: Rejection) -> Checked<()> {
    if condition { Err(rejection) } else { Ok(()) }
}

fn check_member_authority(body: &Body, sender: &Account, member_id: u16, member: &Member) -> Checked<()> {
    reject_if(body.from != member.account || ![0, member_id].contains(&sender.get_member()), Rejection::NotAuthorized)
}

fn debit_balance(balance: u64, amount: u64) -> Checked<u64> {
    balance.checked_sub(amount).ok_or(Rejection::InsufficientFunds)
}

fn credit_balance(balance: u64, amount: u64) -> Checked<u64> {
    balance.checked_add(amount).ok_or(Rejection::BalanceOverflow)
}

#[inline]
fn plan_transfer(sender_balance: u64, to: u32, recipient_balance: u64, amount: u64) -> Checked<Transfer> {
    let sender_balance = debit_balance(sender_balance, amount)?;
    Ok(Transfer { to, sender_balance, recipient_balance: credit_balance(recipient_balance, amount)? })
}
