//! The transaction rules of all versions (E9, E10, V13 to V17, V30), as pure functions from a state and a transaction
//! to a rejection or a list of postings. Nothing here can modify the state.
//!
//! Version 1 is the special case in which no account has attributes and every key is usable.

#![deny(clippy::arithmetic_side_effects, clippy::indexing_slicing, clippy::unwrap_used, clippy::expect_used)]

use crate::body::Action;
use crate::ledger_view::{LedgerView, Party, Transaction};
use crate::posting::Effect::{CountOnly, Credit, Debit, SetAttributes, SetKey};
use crate::posting::Posting::{self, NewAccount, NewHold, Recipient, Release, Sender, Supply};
use crate::posting::{Decision, Postings, Rejection, ReleaseCause};
use crate::records::{Attributes, Key, MAX_ACCOUNTS, MAX_HOLDS, Reference};
use ahash::AHashMap;

type Check<T = ()> = Result<T, Rejection>;

#[inline(always)]
fn require_that(condition: bool, rejection: Rejection) -> Check {
    if condition { Ok(()) } else { Err(rejection) }
}

#[inline(always)]
fn list_postings<const COUNT: usize>(postings: [Posting<'_>; COUNT]) -> Decision<'_> {
    const { assert!(COUNT <= 3) };
    let mut list = Postings::new();
    postings.iter().for_each(|&posting| list.push(posting));
    Ok(list)
}

/// V13. Returns the sender. A unique transaction that passes consumes its payment id, whatever its decision is.
#[inline(always)]
pub fn authenticate_sender(ledger: &LedgerView, transaction: &Transaction) -> Check<Party> {
    let sender =
        ledger.find_party(transaction.body.from.get(), transaction.sender_hint).ok_or(Rejection::UnknownSender)?;
    require_that(ledger.accounts.get_account(sender.handle).key == transaction.body.key, Rejection::WrongKey)?;
    let is_duplicate = transaction.payment.is_some_and(|payment| ledger.payments.is_consumed(payment));
    require_that(!is_duplicate, Rejection::Duplicate)?;
    Ok(sender)
}

/// V14 and V15, for a transaction whose `sender` is authenticated.
#[inline(always)]
pub fn decide_transaction<'a>(ledger: &LedgerView, transaction: &Transaction<'a>, sender: Party) -> Decision<'a> {
    let context = Context { ledger, transaction, sender };
    context.check_deadline()?;
    match transaction.action {
        Action::Transfer { to, amount } => decide_transfer(sender, context.find_recipient(to)?, amount),
        Action::Leg { target, amount } => decide_transfer(sender, context.find_recipient(target.to.get())?, amount),
        Action::OpenAccount { key, amount } => context.decide_open_account(key, amount),
        Action::RotateKey { key } => context.decide_rotate_key(key),
        Action::Cancel => list_postings([Sender(sender.handle, CountOnly)]),
        Action::OpenMemberAccount { key, member } => context.decide_open_member_account(key, member),
        Action::JoinMember { member } => context.decide_join_member(member),
        Action::Freeze { to, flags } => context.decide_freeze(to, flags),
        Action::ReplaceKey { to, key } => context.decide_replace_key(to, key),
        Action::Fund { to, amount } => context.decide_fund(to, amount),
        Action::Defund { to, amount } => context.decide_defund(to, amount),
        Action::Hold { to, amount, expires_ms } => context.decide_hold(to, amount, expires_ms),
        Action::Post { hold_reference, amount } => context.decide_post(hold_reference, amount),
        Action::Void { hold_reference } => context.decide_void(hold_reference),
    }
}

/// V17.4, for `legs` whose `senders` are all authenticated. Returns the postings of every leg, or the index and the
/// rejection of the first that fails. Legs change only balances, so the running balances stand for the earlier legs.
pub fn decide_group<'a>(
    ledger: &LedgerView,
    legs: &[Transaction<'a>],
    senders: &[Party],
) -> Result<Vec<Postings<'a>>, (usize, Rejection)> {
    let mut balances = AHashMap::<u32, u64>::with_capacity(legs.len().saturating_mul(2));
    let mut decide_leg = |transaction: &Transaction<'a>, sender: Party| {
        let context = Context { ledger, transaction, sender };
        context.check_deadline()?;
        let to = transaction.action.get_recipient_id().ok_or(Rejection::UnknownRecipient)?;
        let [sender, recipient] = [sender, context.find_recipient(to)?]
            .map(|party| Party { balance: balances.get(&party.id).copied().unwrap_or(party.balance), ..party });
        let amount = transaction.action.get_amount();
        let postings = decide_transfer(sender, recipient, amount)?;
        balances.insert(sender.id, sender.balance.checked_sub(amount).ok_or(Rejection::InsufficientFunds)?);
        balances.insert(recipient.id, recipient.balance.checked_add(amount).ok_or(Rejection::BalanceOverflow)?);
        Ok(postings)
    };
    let decisions = legs.iter().zip(senders).map(|(leg, &sender)| decide_leg(leg, sender));
    decisions.enumerate().map(|(leg_index, decision)| decision.map_err(|rejection| (leg_index, rejection))).collect()
}

#[inline(always)]
fn decide_transfer<'a>(sender: Party, recipient: Party, amount: u64) -> Decision<'a> {
    check_payment(sender, recipient, amount)?;
    require_that(recipient.balance.checked_add(amount).is_some(), Rejection::BalanceOverflow)?;
    list_postings([Sender(sender.handle, Debit(amount)), Recipient(recipient.handle, Credit(amount))])
}

/// Statuses 5, 6, 12, 13 and 7.
#[inline(always)]
fn check_payment(sender: Party, recipient: Party, amount: u64) -> Check {
    require_that(recipient.id != sender.id, Rejection::SelfTransfer)?;
    require_that(amount > 0, Rejection::ZeroAmount)?;
    check_debits_allowed(sender)?;
    check_credits_allowed(recipient)?;
    require_that(amount <= sender.balance, Rejection::InsufficientFunds)
}

fn check_debits_allowed(party: Party) -> Check {
    require_that(!party.attributes.has_flag(Attributes::DEBITS_FROZEN), Rejection::DebitsFrozen)
}

fn check_credits_allowed(party: Party) -> Check {
    require_that(!party.attributes.has_flag(Attributes::CREDITS_FROZEN), Rejection::CreditsFrozen)
}

/// The arguments that the rules of all kinds share.
struct Context<'state, 'body> {
    ledger: &'state LedgerView<'state>,
    transaction: &'state Transaction<'body>,
    sender: Party,
}

impl<'a> Context<'_, 'a> {
    #[inline(always)]
    fn check_deadline(&self) -> Check {
        let deadline_ms = self.transaction.body.deadline_ms.get();
        require_that(!self.ledger.is_after(deadline_ms), Rejection::DeadlinePassed)
    }

    #[inline(always)]
    fn find_recipient(&self, to: u32) -> Check<Party> {
        self.ledger.find_party(to, self.transaction.recipient_hint).ok_or(Rejection::UnknownRecipient)
    }

    fn find_hold_slot(&self, hold_reference: &Reference) -> Check<u32> {
        let slot_index = self.ledger.holds.find_slot(self.sender.id, hold_reference, self.transaction.slot_hint);
        slot_index.ok_or(Rejection::UnknownHold)
    }

    fn check_new_key(&self) -> Check {
        require_that(!self.transaction.has_unusable_key, Rejection::UnusableKey)
    }

    /// Statuses 9 and 11.
    fn check_new_account(&self) -> Check {
        require_that(self.ledger.accounts.get_account_count() < MAX_ACCOUNTS, Rejection::AccountLimit)?;
        self.check_new_key()
    }

    /// Status 15: the sender is `authority_id`, and no member other than `member` can replace its key.
    fn check_authority(&self, authority_id: u32, member: u16) -> Check {
        let is_independent = [0, member].contains(&self.sender.attributes.get_member());
        require_that(self.sender.id == authority_id && is_independent, Rejection::NotAuthorized)
    }

    /// Statuses 4, 18 and 15: returns account `to` if the sender administers it as its member.
    fn find_administered_account(&self, to: u32) -> Check<Party> {
        let (recipient, settings) = (self.find_recipient(to)?, &self.ledger.block.settings);
        let member = recipient.attributes.get_member();
        require_that(member != 0, Rejection::NoMember)?;
        self.check_authority(settings.find_member(member).ok_or(Rejection::NotAuthorized)?.account.get(), member)?;
        require_that(!settings.is_authority(to), Rejection::NotAuthorized)?;
        Ok(recipient)
    }

    /// Statuses 15, 4, 5, 6 and 18: returns account `to` if the sender may fund or defund it with `amount`.
    fn find_fundable_account(&self, to: u32, amount: u64) -> Check<Party> {
        self.check_authority(self.ledger.block.settings.issuer, 0)?;
        let recipient = self.find_recipient(to)?;
        require_that(to != self.sender.id, Rejection::SelfTransfer)?;
        require_that(amount > 0, Rejection::ZeroAmount)?;
        require_that(recipient.attributes.get_member() != 0, Rejection::NoMember)?;
        Ok(recipient)
    }

    fn decide_open_account(&self, key: &'a Key, amount: u64) -> Decision<'a> {
        require_that(amount > 0, Rejection::ZeroAmount)?;
        check_debits_allowed(self.sender)?;
        require_that(amount <= self.sender.balance, Rejection::InsufficientFunds)?;
        self.check_new_account()?;
        list_postings([
            Sender(self.sender.handle, Debit(amount)),
            NewAccount { key, balance: amount, attributes: Attributes(0) },
        ])
    }

    fn decide_rotate_key(&self, key: &'a Key) -> Decision<'a> {
        self.check_new_key()?;
        list_postings([Sender(self.sender.handle, SetKey(key))])
    }

    fn decide_open_member_account(&self, key: &'a Key, member: u16) -> Decision<'a> {
        let registration = self.ledger.block.settings.find_member(member).ok_or(Rejection::UnknownMember)?;
        self.check_authority(registration.account.get(), member)?;
        let opened_count = self.ledger.totals.get_opened_count(member);
        require_that(opened_count < registration.account_quota.get(), Rejection::AccountQuota)?;
        self.check_new_account()?;
        let attributes = Attributes(member | Attributes::OPENED | Attributes::ADMITTED);
        list_postings([Sender(self.sender.handle, CountOnly), NewAccount { key, balance: 0, attributes }])
    }

    fn decide_join_member(&self, member: u16) -> Decision<'a> {
        let registration = self.ledger.block.settings.find_member(member).ok_or(Rejection::UnknownMember)?;
        require_that(self.sender.attributes.get_member() == 0, Rejection::HasMember)?;
        let admission = if registration.account.get() == self.sender.id { Attributes::ADMITTED } else { 0 };
        let attributes = Attributes((self.sender.attributes.0 & Attributes::FREEZE_MASK) | member | admission);
        list_postings([Sender(self.sender.handle, SetAttributes(attributes))])
    }

    /// V30. Bits 0 and 1 of `flags` set the freeze bits, and bits 2 and 3 keep them.
    fn decide_freeze(&self, to: u32, flags: u16) -> Decision<'a> {
        let recipient = self.find_administered_account(to)?;
        let (set_bits, kept_bits) = ((flags & 0b11) << 12, (flags >> 2) << 12);
        let overwritten_bits = Attributes::FREEZE_MASK & !kept_bits;
        let attributes = Attributes((recipient.attributes.0 & !overwritten_bits) | set_bits | Attributes::ADMITTED);
        list_postings([Sender(self.sender.handle, CountOnly), Recipient(recipient.handle, SetAttributes(attributes))])
    }

    fn decide_replace_key(&self, to: u32, key: &'a Key) -> Decision<'a> {
        let recipient = self.find_administered_account(to)?;
        self.check_new_key()?;
        list_postings([Sender(self.sender.handle, CountOnly), Recipient(recipient.handle, SetKey(key))])
    }

    fn decide_fund(&self, to: u32, amount: u64) -> Decision<'a> {
        let recipient = self.find_fundable_account(to, amount)?;
        check_credits_allowed(recipient)?;
        let supply = check_supply(self.ledger.totals.supply.checked_add(amount.into()))?;
        list_postings([
            Sender(self.sender.handle, CountOnly),
            Recipient(recipient.handle, Credit(amount)),
            Supply(supply),
        ])
    }

    fn decide_defund(&self, to: u32, amount: u64) -> Decision<'a> {
        let recipient = self.find_fundable_account(to, amount)?;
        check_debits_allowed(recipient)?;
        require_that(amount <= recipient.balance, Rejection::InsufficientFunds)?;
        let supply = check_supply(self.ledger.totals.supply.checked_sub(amount.into()))?;
        list_postings([
            Sender(self.sender.handle, CountOnly),
            Recipient(recipient.handle, Debit(amount)),
            Supply(supply),
        ])
    }

    fn decide_hold(&self, to: u32, amount: u64, expires_ms: u64) -> Decision<'a> {
        let (holds, from, reference) = (self.ledger.holds, self.sender.id, &self.transaction.body.reference);
        check_payment(self.sender, self.find_recipient(to)?, amount)?;
        require_that(!self.ledger.is_after(expires_ms), Rejection::HoldExpired)?;
        require_that(holds.find_slot(from, reference, None).is_none(), Rejection::HoldExists)?;
        let pool = self.sender.attributes.get_hold_pool();
        require_that(holds.count_pool_holds(pool) < self.ledger.block.settings.hold_quota, Rejection::HoldQuota)?;
        require_that(holds.count_holds() < MAX_HOLDS, Rejection::HoldQuota)?;
        list_postings([
            Sender(self.sender.handle, Debit(amount)),
            NewHold { from, to, reference, amount, expires_ms, pool },
        ])
    }

    fn decide_post(&self, hold_reference: &Reference, amount: u64) -> Decision<'a> {
        let slot_index = self.find_hold_slot(hold_reference)?;
        let (hold, owner) = (self.ledger.holds.get_hold(slot_index), self.sender.handle);
        require_that(!self.ledger.is_after(hold.expires_ms.get()), Rejection::HoldExpired)?;
        require_that(amount > 0, Rejection::ZeroAmount)?;
        require_that(amount <= hold.amount.get(), Rejection::ExceedsHold)?;
        check_debits_allowed(self.sender)?;
        let recipient = self.find_recipient(hold.to.get())?;
        check_credits_allowed(recipient)?;
        list_postings([
            Release { slot_index, owner, cause: ReleaseCause::Post },
            Sender(owner, Debit(amount)),
            Recipient(recipient.handle, Credit(amount)),
        ])
    }

    fn decide_void(&self, hold_reference: &Reference) -> Decision<'a> {
        let slot_index = self.find_hold_slot(hold_reference)?;
        let owner = self.sender.handle;
        list_postings([Release { slot_index, owner, cause: ReleaseCause::Void }, Sender(owner, CountOnly)])
    }
}

/// Status 19.
fn check_supply(supply: Option<u128>) -> Check<u64> {
    supply.and_then(|supply| u64::try_from(supply).ok()).ok_or(Rejection::SupplyOverflow)
}
