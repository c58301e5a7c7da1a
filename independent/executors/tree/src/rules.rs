//! The transaction rules of all versions (E9, E10, V13 to V17, V30, V40, V43, V44, V58 to V60), as pure functions from a
//! state and a transaction to a rejection or a list of postings. Nothing here can modify the state.
//!
//! Version 1 is the special case in which no account has attributes and every key is usable. Before version 4, every
//! account holds asset 0 without credit, the perimeter is open, and no member is suspended.

#![deny(clippy::arithmetic_side_effects, clippy::indexing_slicing, clippy::unwrap_used, clippy::expect_used)]

use crate::body::{Action, RecordTarget};
use crate::ledger_view::{LedgerView, Party, Transaction};
use crate::posting::Effect::{CountOnly, Credit, Debit, SetAttributes, SetKey};
use crate::posting::Posting::{self, CreditRecord, NewAccount, NewHold, NewRecord, Recipient, Release, Sender, Supply};
use crate::posting::{Decision, Postings, Rejection, ReleaseCause};
use crate::records::{Attributes, CreditLine, Key, MAX_ACCOUNTS, MAX_HOLDS, Reference, RuleVersion};
use ahash::AHashMap;
use std::cmp::Ordering;

const RECORD_RETENTION_MS: u64 = 34_560_000_000;
const MAX_CREDIT_RECORDS: usize = 65_536;

type Check<T = ()> = Result<T, Rejection>;
/// A failure has the index and the rejection of the first leg that fails.
type GroupCheck<T> = Result<T, (usize, Rejection)>;

#[inline(always)]
fn require_that(condition: bool, rejection: Rejection) -> Check {
    if condition { Ok(()) } else { Err(rejection) }
}

#[inline(always)]
fn list_postings<const COUNT: usize>(postings: [Posting<'_>; COUNT]) -> Decision<'_> {
    const { assert!(COUNT <= 4) };
    let mut list = Postings::new();
    postings.iter().for_each(|&posting| list.push(posting));
    Ok(list)
}

/// Returns the sender if it exists and has the body's key.
#[inline(always)]
fn find_sender(ledger: &LedgerView, transaction: &Transaction) -> Check<Party> {
    let sender =
        ledger.find_party(transaction.body.from.get(), transaction.sender_hint).ok_or(Rejection::UnknownSender)?;
    require_that(ledger.accounts.get_account(sender.handle).key == transaction.body.key, Rejection::WrongKey)?;
    Ok(sender)
}

/// V40, for a body of version 4. Returns `None` if it is skipped, and else its sender or `Rejection::Duplicate`.
#[inline(always)]
pub fn authenticate_order(ledger: &LedgerView, transaction: &Transaction) -> Option<Check<Party>> {
    let (sender, presence) = (find_sender(ledger, transaction).ok()?, ledger.orders.get_presence(transaction.order?));
    (!presence.in_own_bucket).then(|| require_that(!presence.in_any_bucket, Rejection::Duplicate).map(|()| sender))
}

/// V44.1 and V44.3. Returns `None` if the group is skipped, and else the result of `authenticate_order` for each leg.
pub fn authenticate_order_group(ledger: &LedgerView, legs: &[Transaction]) -> Option<Vec<Check<Party>>> {
    let mut hash_indexes = legs.iter().map(|leg| Some(leg.order?.hash_index)).collect::<Option<Vec<_>>>()?;
    hash_indexes.sort_unstable();
    hash_indexes.dedup();
    if hash_indexes.len() < legs.len() {
        return None;
    }
    legs.iter().map(|leg| authenticate_order(ledger, leg)).collect()
}

/// V13. Returns the sender. A unique transaction that passes consumes its payment id, whatever its decision is.
#[inline(always)]
pub fn authenticate_sender(ledger: &LedgerView, transaction: &Transaction) -> Check<Party> {
    let sender = find_sender(ledger, transaction)?;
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
        Action::Transfer { to, amount, returns } => {
            decide_transfer(ledger, sender, context.find_recipient(to)?, amount, returns)
        }
        Action::Leg { target, amount, .. } => {
            decide_transfer(ledger, sender, context.find_recipient(target.to.get())?, amount, 0)
        }
        Action::OpenAccount { key, amount } => context.decide_open_account(key, amount),
        Action::RotateKey { key } => context.decide_rotate_key(key),
        Action::Cancel => list_postings([Sender(sender.handle, CountOnly)]),
        Action::OpenMemberAccount { key, member, asset } => context.decide_open_member_account(key, member, asset),
        Action::JoinMember { member } => context.decide_join_member(member),
        Action::Freeze { to, flags } => context.decide_freeze(to, flags),
        Action::ReplaceKey { to, key } => context.decide_replace_key(to, key),
        Action::Fund { to, amount } => context.decide_fund(to, amount),
        Action::Defund { to, amount } => context.decide_defund(to, amount),
        Action::Hold { to, amount, expires_ms } => context.decide_hold(to, amount, expires_ms),
        Action::Post { hold_reference, amount } => context.decide_post(hold_reference, amount),
        Action::Void { hold_reference } => context.decide_void(hold_reference),
        Action::RecordBatch { target } => context.decide_record_batch(target),
        Action::SetCredit { to, limit, expires_ms } => context.decide_set_credit(to, limit, expires_ms),
    }
}

/// The balances that the legs of a group have changed so far. Legs change nothing else that a check reads.
struct RunningBalances(AHashMap<u32, u64>);

impl RunningBalances {
    fn new(legs: &[Transaction]) -> Self {
        Self(AHashMap::with_capacity(legs.len().saturating_mul(2)))
    }

    fn update_party(&self, party: Party) -> Party {
        Party { balance: self.0.get(&party.id).copied().unwrap_or(party.balance), ..party }
    }

    /// Status 8.
    fn add_credit(&mut self, party: Party, amount: u64) -> Check {
        let balance = self.update_party(party).balance.checked_add(amount).ok_or(Rejection::BalanceOverflow)?;
        self.0.insert(party.id, balance);
        Ok(())
    }

    /// Status 7.
    fn subtract_debit(&mut self, ledger: &LedgerView, party: Party, amount: u64) -> Check {
        let party = self.update_party(party);
        check_funds(ledger, party, amount)?;
        self.0.insert(party.id, party.balance.saturating_sub(amount));
        Ok(())
    }
}

/// Calls `decide_leg` with each leg and its sender, up to the first rejection.
fn decide_legs<T>(
    legs: &[Transaction],
    senders: &[Party],
    mut decide_leg: impl FnMut(&Transaction, Party) -> Check<T>,
) -> GroupCheck<Vec<T>> {
    let decisions = legs.iter().zip(senders).map(|(leg, &sender)| decide_leg(leg, sender));
    decisions.enumerate().map(|(leg_index, decision)| decision.map_err(|rejection| (leg_index, rejection))).collect()
}

/// Takes the checks of a leg that read no balance. Returns its recipient and its amount.
fn check_leg(ledger: &LedgerView, transaction: &Transaction, sender: Party) -> Check<(Party, u64)> {
    let context = Context { ledger, transaction, sender };
    context.check_deadline()?;
    let to = transaction.action.get_recipient_id().ok_or(Rejection::UnknownRecipient)?;
    let (recipient, amount) = (context.find_recipient(to)?, transaction.action.get_amount());
    check_payment(ledger, sender, recipient, amount, 0)?;
    Ok((recipient, amount))
}

/// V17.4, for `legs` whose `senders` are all authenticated. Returns the postings of every leg.
pub fn decide_group(
    ledger: &LedgerView,
    legs: &[Transaction],
    senders: &[Party],
) -> GroupCheck<Vec<Postings<'static>>> {
    let mut balances = RunningBalances::new(legs);
    decide_legs(legs, senders, |leg, sender| {
        let (recipient, amount) = check_leg(ledger, leg, sender)?;
        balances.subtract_debit(ledger, sender, amount)?;
        balances.add_credit(recipient, amount)?;
        list_postings([Sender(sender.handle, Debit(amount)), Recipient(recipient.handle, Credit(amount))])
    })
}

/// V60. Returns the credit of every leg, and the debits that follow them all.
pub fn decide_net_group(
    ledger: &LedgerView,
    legs: &[Transaction],
    senders: &[Party],
) -> GroupCheck<(Vec<Postings<'static>>, Vec<Posting<'static>>)> {
    let mut balances = RunningBalances::new(legs);
    let credits = decide_legs(legs, senders, |leg, sender| {
        let (recipient, amount) = check_leg(ledger, leg, sender)?;
        balances.add_credit(recipient, amount)?;
        list_postings([Recipient(recipient.handle, Credit(amount))])
    })?;
    let debits = decide_legs(legs, senders, |leg, sender| {
        let amount = leg.action.get_amount();
        balances.subtract_debit(ledger, sender, amount)?;
        Ok(Sender(sender.handle, Debit(amount)))
    })?;
    Ok((credits, debits))
}

#[inline(always)]
fn decide_transfer<'a>(
    ledger: &LedgerView,
    sender: Party,
    recipient: Party,
    amount: u64,
    returns: u64,
) -> Decision<'a> {
    check_payment(ledger, sender, recipient, amount, returns)?;
    check_funds(ledger, sender, amount)?;
    require_that(recipient.balance.checked_add(amount).is_some(), Rejection::BalanceOverflow)?;
    list_postings([Sender(sender.handle, Debit(amount)), Recipient(recipient.handle, Credit(amount))])
}

/// Statuses 5, 6, 32, 27, 28, 29, 12, 30 and 13.
#[inline(always)]
fn check_payment(ledger: &LedgerView, sender: Party, recipient: Party, amount: u64, returns: u64) -> Check {
    require_that(recipient.id != sender.id, Rejection::SelfTransfer)?;
    require_that(amount > 0, Rejection::ZeroAmount)?;
    require_that(returns == 0 || (1..ledger.block.height).contains(&(returns >> 20)), Rejection::UnknownPayment)?;
    require_that(sender.asset == recipient.asset, Rejection::AssetMismatch)?;
    check_sender(ledger, sender)?;
    check_recipient(ledger, recipient)
}

/// Statuses 28, 29 and 12.
#[inline(always)]
fn check_sender(ledger: &LedgerView, sender: Party) -> Check {
    require_that(!ledger.is_outside_perimeter(sender), Rejection::SenderNotAdmitted)?;
    require_that(!ledger.is_suspended(sender.attributes.get_member()), Rejection::MemberSuspended)?;
    check_debits_allowed(sender)
}

/// Statuses 30 and 13.
#[inline(always)]
fn check_recipient(ledger: &LedgerView, recipient: Party) -> Check {
    require_that(!ledger.is_outside_perimeter(recipient), Rejection::RecipientNotAdmitted)?;
    require_that(!recipient.attributes.has_flag(Attributes::CREDITS_FROZEN), Rejection::CreditsFrozen)
}

#[inline(always)]
fn check_debits_allowed(party: Party) -> Check {
    require_that(!party.attributes.has_flag(Attributes::DEBITS_FROZEN), Rejection::DebitsFrozen)
}

/// Status 7.
#[inline(always)]
fn check_funds(ledger: &LedgerView, party: Party, amount: u64) -> Check {
    let required_balance = amount.checked_add(ledger.get_locked_amount(party));
    require_that(required_balance.is_some_and(|required| required <= party.balance), Rejection::InsufficientFunds)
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

    /// Status 26: returns the slot of the sender's hold with `slot_reference`, if there is one.
    fn find_slot(&self, slot_reference: &Reference) -> Check<Option<u32>> {
        let holds = self.ledger.holds;
        let slot_index = holds.find_slot(self.sender.id, slot_reference, self.transaction.slot_hint);
        require_that(slot_index.is_none_or(|index| !holds.get_hold(index).is_batch_record()), Rejection::RecordExists)?;
        Ok(slot_index)
    }

    /// Statuses 26 and 20.
    fn find_hold_slot(&self, hold_reference: &Reference) -> Check<u32> {
        self.find_slot(hold_reference)?.ok_or(Rejection::UnknownHold)
    }

    /// Statuses 26, 22 and 23. `pool_count` is the hold count or the record count of the sender's hold pool.
    fn check_new_slot(&self, slot_reference: &Reference, pool_count: u32) -> Check {
        require_that(self.find_slot(slot_reference)?.is_none(), Rejection::HoldExists)?;
        require_that(pool_count < self.ledger.block.settings.hold_quota, Rejection::HoldQuota)?;
        require_that(self.ledger.holds.count_occupied_slots() < MAX_HOLDS, Rejection::HoldQuota)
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

    /// Status 15.
    fn check_issuer(&self, asset: u8) -> Check {
        self.check_authority(self.ledger.block.settings.find_issuer(asset).ok_or(Rejection::NotAuthorized)?, 0)
    }

    /// Statuses 4, 15, 5, 6 and 18: returns account `to` if the sender may change its balance as its issuer. A set
    /// credit has no `amount`.
    fn find_fundable_account(&self, to: u32, amount: Option<u64>) -> Check<Party> {
        if self.ledger.block.version < RuleVersion::Four {
            self.check_issuer(0)?; // V14 has status 15 before status 4.
        }
        let recipient = self.find_recipient(to)?;
        self.check_issuer(recipient.asset)?;
        require_that(to != self.sender.id, Rejection::SelfTransfer)?;
        require_that(amount != Some(0), Rejection::ZeroAmount)?;
        require_that(recipient.attributes.get_member() != 0, Rejection::NoMember)?;
        Ok(recipient)
    }

    /// Status 19: returns the posting that adds `increase` to the supply of `asset` and subtracts `decrease`.
    fn change_supply(&self, asset: u8, increase: u64, decrease: u64) -> Check<Posting<'a>> {
        let supply = self.ledger.find_supply(asset).unwrap_or(0).saturating_add(increase.into());
        let supply = u64::try_from(supply.saturating_sub(decrease.into())).map_err(|_| Rejection::SupplyOverflow)?;
        Ok(Supply { asset, supply })
    }

    /// Status 33, for a transaction that raises the supply of `asset`.
    fn check_new_records(&self, asset: u8, creates_credit_record: bool) -> Check {
        let holds = self.ledger.holds;
        require_that(
            !creates_credit_record || holds.count_credit_records() < MAX_CREDIT_RECORDS,
            Rejection::RecordLimit,
        )?;
        let new_count =
            u32::from(creates_credit_record).saturating_add(self.ledger.find_supply(asset).is_none().into());
        require_that(holds.count_occupied_slots().saturating_add(new_count) <= MAX_HOLDS, Rejection::RecordLimit)
    }

    fn decide_open_account(&self, key: &'a Key, amount: u64) -> Decision<'a> {
        require_that(!self.ledger.block.settings.is_perimeter_closed, Rejection::NotAuthorized)?;
        require_that(amount > 0, Rejection::ZeroAmount)?;
        check_sender(self.ledger, self.sender)?;
        check_funds(self.ledger, self.sender, amount)?;
        self.check_new_account()?;
        list_postings([
            Sender(self.sender.handle, Debit(amount)),
            NewAccount { key, balance: amount, attributes: Attributes(0), asset: self.sender.asset },
        ])
    }

    fn decide_rotate_key(&self, key: &'a Key) -> Decision<'a> {
        self.check_new_key()?;
        list_postings([Sender(self.sender.handle, SetKey(key))])
    }

    fn decide_open_member_account(&self, key: &'a Key, member: u16, asset: u8) -> Decision<'a> {
        let registration = self.ledger.block.settings.find_member(member).ok_or(Rejection::UnknownMember)?;
        self.check_authority(registration.account.get(), member)?;
        self.ledger.block.settings.find_issuer(asset).ok_or(Rejection::UnknownAsset)?;
        let opened_count = self.ledger.totals.get_opened_count(member);
        require_that(opened_count < registration.account_quota.get(), Rejection::AccountQuota)?;
        self.check_new_account()?;
        let attributes = Attributes(member | Attributes::OPENED | Attributes::ADMITTED);
        list_postings([Sender(self.sender.handle, CountOnly), NewAccount { key, balance: 0, attributes, asset }])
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
        let recipient = self.find_fundable_account(to, Some(amount))?;
        check_recipient(self.ledger, recipient)?;
        let supply = self.change_supply(recipient.asset, amount, 0)?;
        self.check_new_records(recipient.asset, false)?;
        list_postings([Sender(self.sender.handle, CountOnly), Recipient(recipient.handle, Credit(amount)), supply])
    }

    fn decide_defund(&self, to: u32, amount: u64) -> Decision<'a> {
        let recipient = self.find_fundable_account(to, Some(amount))?;
        check_debits_allowed(recipient)?;
        check_funds(self.ledger, recipient, amount)?;
        let supply = self.change_supply(recipient.asset, 0, amount)?;
        list_postings([Sender(self.sender.handle, CountOnly), Recipient(recipient.handle, Debit(amount)), supply])
    }

    /// V59.
    fn decide_set_credit(&self, to: u32, limit: u64, expires_ms: u64) -> Decision<'a> {
        let Party { handle, balance, asset, .. } = self.find_fundable_account(to, None)?;
        let previous = self.ledger.holds.find_credit_line(to).unwrap_or_default().granted;
        let granted = limit.max(previous.saturating_sub(balance));
        let supply = self.change_supply(asset, granted, previous)?;
        let sender = Sender(self.sender.handle, CountOnly);
        let record = CreditRecord { account_id: to, handle, line: CreditLine { granted, limit, expires_ms } };
        let difference = granted.abs_diff(previous);
        match granted.cmp(&previous) {
            Ordering::Equal => list_postings([sender, Recipient(handle, CountOnly), record]),
            Ordering::Less => list_postings([sender, Recipient(handle, Debit(difference)), supply, record]),
            Ordering::Greater => {
                self.check_new_records(asset, previous == 0)?;
                list_postings([sender, Recipient(handle, Credit(difference)), supply, record])
            }
        }
    }

    fn decide_hold(&self, to: u32, amount: u64, expires_ms: u64) -> Decision<'a> {
        let (holds, from, reference) = (self.ledger.holds, self.sender.id, &self.transaction.body.reference);
        check_payment(self.ledger, self.sender, self.find_recipient(to)?, amount, 0)?;
        check_funds(self.ledger, self.sender, amount)?;
        require_that(!self.ledger.is_after(expires_ms), Rejection::HoldExpired)?;
        let pool = self.sender.attributes.get_hold_pool();
        self.check_new_slot(reference, holds.count_pool_holds(pool))?;
        list_postings([
            Sender(self.sender.handle, Debit(amount)),
            NewHold { from, to, reference, amount, expires_ms, pool, asset: self.sender.asset },
        ])
    }

    fn decide_record_batch(&self, target: &'a RecordTarget) -> Decision<'a> {
        let pool = self.sender.attributes.get_hold_pool();
        self.check_new_slot(&target.record_id, self.ledger.holds.count_pool_records(pool))?;
        // V38 and V40.2 keep the sum far below 2^64.
        let expires_ms = self.transaction.body.expiry_height.get().saturating_add(RECORD_RETENTION_MS);
        list_postings([
            Sender(self.sender.handle, CountOnly),
            NewRecord { from: self.sender.id, target, expires_ms, pool },
        ])
    }

    fn decide_post(&self, hold_reference: &Reference, amount: u64) -> Decision<'a> {
        let slot_index = self.find_hold_slot(hold_reference)?;
        let (hold, owner) = (self.ledger.holds.get_hold(slot_index), self.sender.handle);
        require_that(!self.ledger.is_after(hold.expires_ms.get()), Rejection::HoldExpired)?;
        require_that(amount > 0, Rejection::ZeroAmount)?;
        require_that(amount <= hold.amount.get(), Rejection::ExceedsHold)?;
        check_sender(self.ledger, self.sender)?;
        let recipient = self.find_recipient(hold.to.get())?;
        check_recipient(self.ledger, recipient)?;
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
