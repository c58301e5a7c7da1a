//! Evaluates the checks and effects of `table.rs` for one transaction.
//!
//! A result of `None` means that an account or a hold is missing, or that a sum overflows, although the preceding
//! checks passed. Only a state that violates V25 or V62 causes that.

use crate::holds::StoredHold;
use crate::ledger::Ledger;
use crate::records::{
    ADMITTED, Account, Body, CREDITS_FROZEN, Credit, DEBITS_FROZEN, Hold, MAX_ACCOUNTS, MAX_CREDIT_RECORDS, MAX_HOLDS,
    MEMBER_MASK, Member, NO_ACCOUNT, OPENED_BY_MEMBER, RECORD_RETENTION_MS, Receipt, SlotId,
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
    /// The hold or record with the body's `from` and slot reference (V43).
    pub named_slot: Option<StoredHold>,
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
            Check::NotIssuer => {
                settings.issuers.first().copied() != Some(body.from) || get_account(Sender)?.get_member() != 0
            }
            Check::AccountQuota => {
                self.opened_counts.get_count(member_id.into()) >= i64::from(self.find_member(member_id)?.account_quota)
            }
            Check::HasMember => get_account(Sender)?.get_member() != 0,
            Check::NoMember => get_account(Recipient)?.get_member() == 0,
            Check::SupplyOverflow => {
                self.get_supply(self.get_asset(transaction.recipient_index)?).checked_add(amount).is_none()
            }
            Check::UnknownHold => transaction.named_slot.is_none(),
            Check::HoldExpired => self.has_time_passed(transaction.named_slot?.hold.expires_ms),
            Check::NewHoldExpired => self.has_time_passed(body.get_expires_ms()),
            Check::HoldExists => transaction.named_slot.is_some_and(|stored| stored.hold.is_hold()),
            Check::RecordExists => transaction.named_slot.is_some_and(|stored| stored.hold.is_record()),
            Check::RepeatedKey => *self.executed_flags.get(candidate.key_index as usize)?,
            Check::HoldQuota | Check::RecordQuota => {
                let pool = get_account(Sender)?.get_hold_pool();
                self.holds.get_pool_count(pool, matches!(check, Check::RecordQuota)) >= i64::from(settings.hold_quota)
                    || self.holds.get_used_slot_count() == MAX_HOLDS
            }
            Check::ExceedsHold => amount > transaction.named_slot?.hold.amount,
            Check::InsufficientUnlockedFunds(role) => {
                let (account, id) =
                    (get_account(role)?, if matches!(role, Sender) { body.from } else { transaction.receipt.to });
                let locked_amount = if account.has_credit() { self.compute_locked_amount(id)? } else { 0 };
                amount.checked_add(locked_amount).is_none_or(|required_amount| required_amount > account.balance)
            }
            Check::PerimeterClosed => settings.is_perimeter_closed,
            Check::NotAssetIssuer => {
                settings.issuers.get(usize::from(get_account(Recipient)?.get_asset())).copied() != Some(body.from)
                    || get_account(Sender)?.get_member() != 0
            }
            Check::CreditSupplyOverflow => {
                let increase =
                    amount.saturating_sub(self.find_credit(transaction.receipt.to).unwrap_or_default().granted);
                self.get_supply(get_account(Recipient)?.get_asset()).checked_add(increase).is_none()
            }
            Check::AssetMismatch => get_account(Sender)?.get_asset() != get_account(Recipient)?.get_asset(),
            Check::OutsidePerimeter(role) => {
                settings.is_perimeter_closed && get_account(role)?.get_attributes(ADMITTED) == 0
            }
            Check::MemberSuspended => {
                self.find_member(get_account(Sender)?.get_member()).is_some_and(|member| member.account == NO_ACCOUNT)
            }
            Check::UnknownAsset => usize::from(body.get_asset()) >= settings.issuers.len(),
            Check::UnknownPayment => {
                body.get_returns() != 0 && !(1..self.block.height).contains(&(body.get_returns() >> 20))
            }
            Check::SupplyRecordLimit => {
                self.holds.get_used_slot_count() == MAX_HOLDS
                    && self.lacks_supply_record(get_account(Recipient)?.get_asset())
            }
            Check::CreditRecordLimit => {
                let [old_granted, new_granted] = self.compute_granted(transaction)?;
                let adds_supply_record =
                    new_granted != old_granted && self.lacks_supply_record(get_account(Recipient)?.get_asset());
                // The slot count at the end has the new credit record, if any, in place of the old one.
                let slot_count = self
                    .holds
                    .get_used_slot_count()
                    .checked_add((new_granted > 0).into())?
                    .checked_add(adds_supply_record.into())?
                    .checked_sub((old_granted > 0).into())?;
                slot_count > MAX_HOLDS
                    || (old_granted == 0
                        && new_granted > 0
                        && self.holds.get_credit_record_count() >= MAX_CREDIT_RECORDS)
            }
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
                transaction.receipt.recipient = self.record_entry(transaction.recipient_index)?;
                transaction.receipt.asset = self.get_asset(transaction.recipient_index)?;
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
            Effect::IncreaseSupply => self.change_supply(self.get_asset(transaction.recipient_index)?, amount, 0)?,
            Effect::DecreaseSupply => self.change_supply(self.get_asset(transaction.recipient_index)?, 0, amount)?,
            Effect::StoreHold => self.holds.store_hold(Hold {
                from: body.from,
                to: transaction.receipt.to,
                reference: body.reference,
                amount,
                expires_ms: body.get_expires_ms(),
                member: self.accounts.get_account(transaction.sender_index)?.get_hold_pool(),
                padding: [self.get_asset(transaction.sender_index)?, 0, 0, 0, 0, 0],
            }),
            Effect::StoreRecord => self.holds.store_hold(Hold {
                from: body.from,
                to: body.get_record().digest_head,
                reference: body.get_record().record_id,
                amount: 0,
                expires_ms: body.get_created_ms().checked_add(RECORD_RETENTION_MS)?,
                member: self.accounts.get_account(transaction.sender_index)?.get_hold_pool(),
                padding: body.get_record().digest_tail,
            }),
            Effect::ReleaseHold(cause) => {
                let stored = transaction.named_slot?;
                self.release_hold(&stored, transaction.sender_index, cause)?;
                transaction.receipt.to = stored.hold.to;
            }
            Effect::AssignSenderAsset => {
                let asset = self.get_asset(transaction.sender_index)?;
                self.modify_account(transaction, Recipient)?.assign_asset(asset);
            }
            Effect::AssignNamedAsset => self.modify_account(transaction, Recipient)?.assign_asset(body.get_asset()),
            Effect::SetCredit => self.set_credit(transaction)?,
        }
        Some(())
    }

    /// The three steps of V59.
    fn set_credit(&mut self, transaction: &mut Transaction) -> Option<()> {
        let (body, id, [old_granted, granted]) =
            (transaction.body, transaction.receipt.to, self.compute_granted(transaction)?);
        let (increase, decrease) = (granted.saturating_sub(old_granted), old_granted.saturating_sub(granted));
        (transaction.receipt.amount, transaction.receipt.detail) = (increase.max(decrease), (decrease > 0).into());
        let account = self.modify_account(transaction, Recipient)?;
        account.balance = account.balance.checked_add(increase)?.checked_sub(decrease)?;
        account.set_has_credit(granted > 0);
        if granted != old_granted {
            self.change_supply(self.get_asset(transaction.recipient_index)?, increase, decrease)?;
        }
        if granted > 0 {
            let credit = Credit { granted, limit: body.value, expires_ms: body.get_expires_ms() };
            self.holds.write_record(Hold::from_credit(id, credit));
        } else if let Some(stored) = self.holds.find_slot(&SlotId::Credit { account: id }) {
            self.holds.free_slot(&stored);
        }
        Some(())
    }

    /// Returns `g` and `new_granted` of a set credit (V59).
    fn compute_granted(&self, transaction: &Transaction) -> Option<[u64; 2]> {
        let granted = self.find_credit(transaction.receipt.to).unwrap_or_default().granted;
        let balance = self.accounts.get_account(transaction.recipient_index)?.balance;
        Some([granted, granted.saturating_sub(balance).max(transaction.body.value)])
    }

    fn find_credit(&self, account: u32) -> Option<Credit> {
        self.holds.find_slot(&SlotId::Credit { account }).map(|stored| stored.hold.get_credit())
    }

    /// V55, for an account that has a credit record.
    fn compute_locked_amount(&self, account: u32) -> Option<u64> {
        let Credit { granted, limit, expires_ms } = self.find_credit(account)?;
        granted.checked_sub(if self.has_time_passed(expires_ms) { 0 } else { limit })
    }

    fn lacks_supply_record(&self, asset: u8) -> bool {
        asset != 0 && self.holds.find_slot(&SlotId::Supply { asset }).is_none()
    }

    fn get_supply(&self, asset: u8) -> u64 {
        match asset {
            0 => self.supply,
            _ => self.holds.find_slot(&SlotId::Supply { asset }).map_or(0, |stored| stored.hold.get_supply()),
        }
    }

    fn change_supply(&mut self, asset: u8, increase: u64, decrease: u64) -> Option<()> {
        let supply = self.get_supply(asset).checked_add(increase)?.checked_sub(decrease)?;
        match asset {
            0 => self.supply = supply,
            _ => self.holds.write_record(Hold::from_supply(asset, supply)),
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
            || settings.members.iter().map(|member| member.account).chain(settings.issuers.iter().copied()).collect();
        self.authorities.get_or_init(list_authorities).contains(&id)
    }
}
