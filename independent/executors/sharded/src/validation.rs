//! Turns an admitted body or group into a plan, without modifying the state: E9, V13, V14, V17, V30, V40, V43, V44
//! and V55 to V60.

#![deny(clippy::arithmetic_side_effects, clippy::indexing_slicing, clippy::unwrap_used, clippy::expect_used)]

use std::collections::{HashMap, HashSet};

use zerocopy::little_endian::U32;

use crate::block::{Annotation, BlockHeader, Kind, Presence};
use crate::keys::is_usable_key;
use crate::ledger::Ledger;
use crate::plan::{Credit, Effect, Plan, Rejection, Release, Supply, Transfer};
use crate::records::{
    ADMITTED, Account, AssetRecord, Body, CREDIT_RECORD, CREDITS_FROZEN, DEBITS_FROZEN, HAS_CREDIT, Hold, Key,
    MAX_ACCOUNTS, MAX_CREDIT_RECORDS, Member, NO_ACCOUNT, OPENED_BY_MEMBER, PaymentHash, RECORD_RETENTION_MS,
    Reference, RuleVersion, SUPPLY_RECORD,
};

/// The low bits of `returns`, which hold the receipt index (V57).
const RECEIPT_INDEX_BITS: u32 = 20;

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
            Err(plan) => plan,
        }
    }

    /// Returns one plan per leg (V17, steps 2 to 4, or V44). Either all of them settle or none does, so none is rolled back.
    /// A skipped group has no plans.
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

        let is_version_4 = self.is_version_4();
        plans.extend(legs.clone().map(|(body, annotation)| match self.authenticate_sender(body, annotation) {
            _ if is_version_4 && !payment_hashes.insert(annotation.payment.hash) => Plan::Skip,
            Ok(_) if is_version_4 || payment_hashes.insert(annotation.payment.hash) => {
                Plan::Reject(Rejection::GroupFailed)
            }
            Ok(_) => Plan::RejectUnconsumed(Rejection::Duplicate),
            Err(plan) => plan,
        }));
        if plans.iter().any(|plan| matches!(plan, Plan::Skip)) {
            plans.clear();
        }
        if !plans.iter().all(|plan| matches!(plan, Plan::Reject(Rejection::GroupFailed))) {
            return plans;
        }
        let bodies = legs.map(|(body, _)| body);
        let mut is_settled = plans.iter_mut().zip(bodies.clone()).all(|(plan, body)| {
            *plan = self.plan_leg(body, balances).map_or_else(Plan::Reject, Plan::Settle);
            matches!(plan, Plan::Settle(_))
        });
        // V60, step 2.
        is_settled = is_settled
            && plans.iter_mut().zip(bodies).filter(|(_, body)| body.is_net()).all(|(plan, body)| {
                match (self.plan_leg_debit(body, balances), &mut *plan) {
                    (Ok(balance), Plan::Settle(Effect::Transfer(transfer))) => transfer.sender_balance = balance,
                    (result, _) => *plan = Plan::Reject(result.err().unwrap_or(Rejection::GroupFailed)),
                }
                matches!(plan, Plan::Settle(_))
            });
        if !is_settled {
            for plan in plans.iter_mut().filter(|plan| matches!(plan, Plan::Settle(_))) {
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

    /// Returns the sender, or else the plan of a body that does not reach V14.
    #[inline(always)]
    fn authenticate_sender(&self, body: &Body, annotation: &Annotation) -> Result<&Account, Plan> {
        if self.header.version < RuleVersion::V4 {
            return self.check_sender_and_payment(body, annotation).map_err(Plan::RejectUnconsumed);
        }
        // V40, conditions 3 and 4.
        let sender = self.get_sender(body).ok().filter(|sender| sender.key == body.key).ok_or(Plan::Skip)?;
        let key = annotation.get_window_key(body);
        match annotation.presence.max(self.ledger.pending_keys.find_key(&key, annotation.payment.fingerprint)) {
            Presence::Absent => Ok(sender),
            Presence::OtherBucket => Err(Plan::Reject(Rejection::Duplicate)),
            Presence::OwnBucket => Err(Plan::Skip),
        }
    }

    /// V13.
    #[inline]
    fn check_sender_and_payment(&self, body: &Body, annotation: &Annotation) -> Checked<&Account> {
        let sender = self.get_sender(body)?;
        reject_if(sender.key != body.key, Rejection::WrongKey)?;
        let is_consumed =
            || annotation.is_payment_in_window || self.ledger.pending_payments.contains_hash(&annotation.payment);
        reject_if(body.is_unique() && is_consumed(), Rejection::Duplicate)?;
        Ok(sender)
    }

    /// V14 and V58.
    #[inline(always)]
    fn plan_effect(&self, body: &Body, kind: Kind, sender: &Account) -> Checked<Effect> {
        self.check_time(body.deadline_ms.get(), Rejection::DeadlinePassed)?;
        let value = body.value.get();
        match kind {
            Kind::Transfer | Kind::Leg => {
                let (to, recipient) = self.check_payment(body, sender, body.get_returns())?;
                let sender_balance = self.check_funds(body.from.get(), sender, sender.balance.get(), value)?;
                let recipient_balance = credit_balance(recipient.balance.get(), value)?;
                Ok(Effect::Transfer(Transfer { to, sender_balance, recipient_balance }))
            }
            Kind::OpenAccount => {
                reject_if(self.header.settings.is_perimeter_closed, Rejection::NotAuthorized)?;
                reject_if(value == 0, Rejection::ZeroAmount)?;
                self.check_sender(sender)?;
                let sender_balance = self.check_funds(body.from.get(), sender, sender.balance.get(), value)?;
                self.plan_opening(body, sender_balance, value, 0, self.ledger.get_asset(sender))
            }
            Kind::RotateKey => Ok(Effect::RotateKey { key: self.check_new_key(body)? }),
            Kind::Cancel => Ok(Effect::Cancel),
            Kind::OpenMemberAccount => self.plan_member_opening(body, sender, value as u16, (value >> 16) as u8),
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
            Kind::SetCredit => self.plan_credit(body, sender),
            Kind::Hold => self.plan_hold(body, sender),
            Kind::RecordBatch => self.plan_record(body, sender),
            Kind::Post => self.plan_post(body, sender),
            Kind::Void => {
                self.get_hold(body).map(|(slot_index, hold)| Effect::Void(self.plan_release(slot_index, hold)))
            }
        }
    }

    /// A leg changes only balances and entry counts, so `balances` is all that later legs need to see.
    /// The debit of a net leg is left to a later pass.
    fn plan_leg(&self, body: &Body, balances: &mut HashMap<u32, u64>) -> Checked<Effect> {
        self.check_time(body.deadline_ms.get(), Rejection::DeadlinePassed)?;
        let (to, recipient) = self.check_payment(body, self.get_sender(body)?, 0)?;
        let sender_balance = if body.is_net() { 0 } else { self.plan_leg_debit(body, balances)? };
        let balance = balances.entry(to).or_insert(recipient.balance.get());
        *balance = credit_balance(*balance, body.value.get())?;
        Ok(Effect::Transfer(Transfer { to, sender_balance, recipient_balance: *balance }))
    }

    /// Returns the sender's new balance.
    fn plan_leg_debit(&self, body: &Body, balances: &mut HashMap<u32, u64>) -> Checked<u64> {
        let (from, sender) = (body.from.get(), self.get_sender(body)?);
        let balance = balances.entry(from).or_insert(sender.balance.get());
        *balance = self.check_funds(from, sender, *balance, body.value.get())?;
        Ok(*balance)
    }

    fn plan_opening(
        &self,
        body: &Body,
        sender_balance: u64,
        balance: u64,
        attributes: u16,
        asset: u8,
    ) -> Checked<Effect> {
        reject_if(self.ledger.accounts.get_record_count() == MAX_ACCOUNTS, Rejection::AccountLimit)?;
        Ok(Effect::OpenAccount { sender_balance, key: self.check_new_key(body)?, balance, attributes, asset })
    }

    fn plan_member_opening(&self, body: &Body, sender: &Account, member_id: u16, asset: u8) -> Checked<Effect> {
        let member = self.header.settings.get_member(member_id).ok_or(Rejection::UnknownMember)?;
        check_member_authority(body, sender, member_id, member)?;
        reject_if(usize::from(asset) >= self.header.settings.issuers.len(), Rejection::UnknownAsset)?;
        let opened_count = self.ledger.opened_counts.get_count(member_id);
        reject_if(opened_count >= i64::from(member.account_quota.get()), Rejection::AccountQuota)?;
        self.plan_opening(body, sender.balance.get(), 0, member_id | OPENED_BY_MEMBER | ADMITTED, asset)
    }

    fn plan_join(&self, body: &Body, sender: &Account, member_id: u16) -> Checked<Effect> {
        let member = self.header.settings.get_member(member_id).ok_or(Rejection::UnknownMember)?;
        reject_if(sender.get_member() != 0, Rejection::HasMember)?;
        let frozen_bits = sender.get_attributes() & (DEBITS_FROZEN | CREDITS_FROZEN);
        let admitted_bit = if member.account == body.from { ADMITTED } else { 0 };
        Ok(Effect::JoinMember { attributes: member_id | frozen_bits | admitted_bit })
    }

    fn plan_supply_change(&self, body: &Body, kind: Kind, sender: &Account) -> Checked<Effect> {
        let asset = self.check_issuer(body, sender)?;
        let (to, recipient) = self.check_recipient_and_amount(body)?;
        reject_if(recipient.get_member() == 0, Rejection::NoMember)?;
        let amount = body.value.get();
        if kind == Kind::Fund {
            self.check_recipient(recipient)?;
            let supply = self.plan_supply(asset, amount, 0)?;
            self.check_new_records(Some(supply), false)?;
            Ok(Effect::ChangeSupply { to, balance: credit_balance(recipient.balance.get(), amount)?, supply })
        } else {
            self.check_debits(recipient)?;
            let balance = self.check_funds(to, recipient, recipient.balance.get(), amount)?;
            Ok(Effect::ChangeSupply { to, balance, supply: self.plan_supply(asset, 0, amount)? })
        }
    }

    /// V59.
    fn plan_credit(&self, body: &Body, sender: &Account) -> Checked<Effect> {
        let (asset, to, limit) = (self.check_issuer(body, sender)?, body.get_recipient_id(), body.value);
        let recipient = self.get_recipient(to)?;
        reject_if(body.from == to, Rejection::SelfTransfer)?;
        reject_if(recipient.get_member() == 0, Rejection::NoMember)?;
        let granted = self.find_credit_record(to, recipient).map_or(0, |record| record.amount.get());
        let new_granted = limit.get().max(granted.saturating_sub(recipient.balance.get()));
        let (increase, decrease) = (new_granted.saturating_sub(granted), granted.saturating_sub(new_granted));
        let supply = (new_granted != granted).then(|| self.plan_supply(asset, increase, decrease)).transpose()?;
        self.check_new_records(supply, granted == 0 && new_granted > 0)?;
        Ok(Effect::SetCredit(Credit {
            record: AssetRecord {
                id: to.into(),
                amount: new_granted.into(),
                limit,
                expires_ms: body.get_expires_ms(),
                slot_type: CREDIT_RECORD.into(),
                ..AssetRecord::default()
            },
            balance: debit_balance(credit_balance(recipient.balance.get(), increase)?, decrease)?,
            supply,
            amount: increase.max(decrease),
            is_decrease: decrease > 0,
        }))
    }

    /// Check 15 of a fund, defund or set credit, which follows check 4 under version 4. Returns the asset.
    fn check_issuer(&self, body: &Body, sender: &Account) -> Checked<u8> {
        let asset =
            if self.is_version_4() { self.ledger.get_asset(self.get_recipient(body.get_recipient_id())?) } else { 0 };
        let issuer = self.header.settings.issuers.get(usize::from(asset));
        reject_if(issuer != Some(&body.from) || sender.get_member() != 0, Rejection::NotAuthorized)?;
        Ok(asset)
    }

    /// Check 19.
    fn plan_supply(&self, asset: u8, increase: u64, decrease: u64) -> Checked<Supply> {
        let supply = match asset {
            0 => self.ledger.supply as u64,
            _ => self.find_supply_record(asset).map_or(0, |record| record.amount.get()),
        };
        let amount = supply.checked_add(increase).and_then(|sum| sum.checked_sub(decrease));
        Ok(Supply { asset, amount: amount.ok_or(Rejection::SupplyOverflow)? })
    }

    /// Check 33.
    fn check_new_records(&self, supply: Option<Supply>, creates_credit_record: bool) -> Checked<()> {
        let holds = &self.ledger.holds;
        let creates_supply_record =
            supply.is_some_and(|Supply { asset, .. }| asset != 0 && self.find_supply_record(asset).is_none());
        let new_slot_count = u64::from(creates_supply_record).saturating_add(creates_credit_record.into());
        let exceeds_credit_limit = creates_credit_record && holds.get_credit_record_count() >= MAX_CREDIT_RECORDS;
        reject_if(exceeds_credit_limit || new_slot_count > holds.count_available_slots(), Rejection::RecordLimit)
    }

    fn find_supply_record(&self, asset: u8) -> Option<&AssetRecord> {
        self.ledger.holds.find_asset_record(SUPPLY_RECORD, asset.into())
    }

    #[inline]
    fn find_credit_record(&self, id: u32, account: &Account) -> Option<&AssetRecord> {
        let has_credit = self.is_version_4() && account.counter.get() & HAS_CREDIT != 0;
        if has_credit { self.ledger.holds.find_asset_record(CREDIT_RECORD, id) } else { None }
    }

    /// Check 7, with the locked amount (V55) of `account`. Returns `balance` less `amount`.
    #[inline]
    fn check_funds(&self, id: u32, account: &Account, balance: u64, amount: u64) -> Checked<u64> {
        let new_balance = debit_balance(balance, amount)?;
        if let Some(record) = self.find_credit_record(id, account) {
            let limit = if self.has_passed(record.expires_ms.get()) { 0 } else { record.limit.get() };
            reject_if(new_balance < record.amount.get().saturating_sub(limit), Rejection::InsufficientFunds)?;
        }
        Ok(new_balance)
    }

    fn plan_hold(&self, body: &Body, sender: &Account) -> Checked<Effect> {
        let (holds, pool, expires_ms) = (&self.ledger.holds, sender.get_hold_pool(), body.get_expires_ms());
        let &Body { from, reference, value: amount, .. } = body;
        let (to, _) = self.check_payment(body, sender, 0)?;
        let sender_balance = self.check_funds(from.get(), sender, sender.balance.get(), amount.get())?;
        self.check_time(expires_ms.get(), Rejection::HoldExpired)?;
        self.check_new_slot(from, &reference, holds.get_hold_count(pool))?;
        let padding = [self.ledger.get_asset(sender), 0, 0, 0, 0, 0];
        let hold = Hold { from, to: to.into(), reference, amount, expires_ms, member: pool.into(), padding };
        Ok(Effect::Hold { sender_balance, hold })
    }

    /// V34 and V43. V40 bounds `created_ms`, so the sum is exact.
    fn plan_record(&self, body: &Body, sender: &Account) -> Checked<Effect> {
        let (from, reference, pool) = (body.from, body.get_hold_reference(), sender.get_hold_pool());
        self.check_new_slot(from, &reference, self.ledger.holds.get_record_count(pool))?;
        let (to, padding) = body.get_record_digest();
        let expires_ms = body.get_created_ms().saturating_add(RECORD_RETENTION_MS).into();
        Ok(Effect::StoreRecord(Hold {
            from,
            to,
            reference,
            amount: 0.into(),
            expires_ms,
            member: pool.into(),
            padding,
        }))
    }

    /// Checks 26, 22 and 23. `pool_count` is the hold count or the record count of the sender's pool.
    fn check_new_slot(&self, from: U32, reference: &Reference, pool_count: i64) -> Checked<()> {
        reject_if(self.find_hold(from, reference)?.is_some(), Rejection::HoldExists)?;
        let is_pool_full = pool_count >= i64::from(self.header.settings.hold_quota);
        reject_if(is_pool_full || self.ledger.holds.count_available_slots() == 0, Rejection::HoldQuota)
    }

    /// Check 26. Returns the slot index and the hold, if there is one.
    fn find_hold(&self, from: U32, reference: &Reference) -> Checked<Option<(u32, &Hold)>> {
        let slot = self.ledger.holds.find_hold(from, reference);
        reject_if(slot.is_some_and(|(_, slot)| slot.is_record()), Rejection::RecordExists)?;
        Ok(slot)
    }

    fn plan_post(&self, body: &Body, sender: &Account) -> Checked<Effect> {
        let (slot_index, hold) = self.get_hold(body)?;
        let (to, amount) = (hold.to.get(), body.value.get());
        self.check_time(hold.expires_ms.get(), Rejection::HoldExpired)?;
        reject_if(amount == 0, Rejection::ZeroAmount)?;
        reject_if(amount > hold.amount.get(), Rejection::ExceedsHold)?;
        self.check_sender(sender)?;
        let recipient = self.get_recipient(to)?;
        self.check_recipient(recipient)?;
        let release = self.plan_release(slot_index, hold);
        let sender_balance = debit_balance(release.balance, amount)?;
        let recipient_balance = credit_balance(recipient.balance.get(), amount)?;
        Ok(Effect::Post(release, Transfer { to, sender_balance, recipient_balance }))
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
        self.find_hold(body.from, &body.get_hold_reference())?.ok_or(Rejection::UnknownHold)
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

    /// Checks 4, 5, 6, 32, 27, 28, 29, 12, 30 and 13. `returns` is 0 unless the body is a return.
    #[inline(always)]
    fn check_payment(&self, body: &Body, sender: &Account, returns: u64) -> Checked<(u32, &Account)> {
        let (to, recipient) = self.check_recipient_and_amount(body)?;
        let is_past_height = (1..self.header.height).contains(&(returns >> RECEIPT_INDEX_BITS));
        reject_if(returns != 0 && !is_past_height, Rejection::UnknownPayment)?;
        reject_if(self.ledger.get_asset(sender) != self.ledger.get_asset(recipient), Rejection::AssetMismatch)?;
        self.check_sender(sender)?;
        self.check_recipient(recipient)?;
        Ok((to, recipient))
    }

    /// Checks 28, 29 and 12.
    #[inline]
    fn check_sender(&self, sender: &Account) -> Checked<()> {
        reject_if(self.is_outside_perimeter(sender), Rejection::SenderNotAdmitted)?;
        let member = self.header.settings.get_member(sender.get_member());
        let is_suspended = self.is_version_4() && member.is_some_and(|member| member.account == NO_ACCOUNT);
        reject_if(is_suspended, Rejection::MemberSuspended)?;
        self.check_debits(sender)
    }

    #[inline]
    fn check_debits(&self, account: &Account) -> Checked<()> {
        reject_if(self.is_after_version_1() && account.has_attribute(DEBITS_FROZEN), Rejection::DebitsFrozen)
    }

    /// Checks 30 and 13.
    #[inline]
    fn check_recipient(&self, account: &Account) -> Checked<()> {
        reject_if(self.is_outside_perimeter(account), Rejection::RecipientNotAdmitted)?;
        reject_if(self.is_after_version_1() && account.has_attribute(CREDITS_FROZEN), Rejection::CreditsFrozen)
    }

    fn is_outside_perimeter(&self, account: &Account) -> bool {
        self.header.settings.is_perimeter_closed && !account.has_attribute(ADMITTED)
    }

    fn check_new_key(&self, body: &Body) -> Checked<Key> {
        reject_if(self.is_after_version_1() && !is_usable_key(&body.target), Rejection::UnusableKey)?;
        Ok(body.target)
    }

    fn check_time(&self, limit_ms: u64, rejection: Rejection) -> Checked<()> {
        reject_if(self.has_passed(limit_ms), rejection)
    }

    /// Returns whether the block's time is past `limit_ms`, where 0 means no limit.
    fn has_passed(&self, limit_ms: u64) -> bool {
        limit_ms != 0 && self.header.time_ms > limit_ms
    }

    fn is_version_4(&self) -> bool {
        self.header.version == RuleVersion::V4
    }

    fn is_after_version_1(&self) -> bool {
        self.header.version > RuleVersion::V1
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
