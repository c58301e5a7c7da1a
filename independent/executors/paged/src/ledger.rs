//! The mutable state of a block, and the order in which expiries, transactions and groups run (V11, V13, V16, V17,
//! V39, V40, V44, V60).
//!
//! A result of `None` has the same meaning as in `interpreter.rs`.

use std::cell::OnceCell;
use std::ops::Range;

use ahash::AHashSet;
use bytemuck::Zeroable;

use crate::hashing::{Tag, hash_parts, truncate_digest};
use crate::holds::{HoldOverlay, StoredHold};
use crate::interpreter::Transaction;
use crate::mapped::{PREFETCH_DISTANCE, prefetch_record};
use crate::records::{
    AccountEntry, Block, Body, Hold, Receipt, RuleVersion, TransactionHash, TransactionId, WindowKey,
};
use crate::screening::Candidate;
use crate::table::{
    Cause, GROUP_FAILED, NET_LEG_CREDIT, NET_LEG_DEBIT, ORDER_SENDER_CHECKS, ORDER_SKIP_CHECKS, Rule, SENDER_CHECKS,
    SETTLED, Value,
};
use crate::totals::Totals;
use crate::working_set::WorkingSet;

const RELEASE_KIND: u8 = 15;

pub struct Ledger<'a> {
    pub block: &'a Block<'a>,
    pub bodies: &'a [Body],
    pub candidates: &'a [Candidate],
    pub accounts: &'a mut WorkingSet,
    pub holds: HoldOverlay<'a>,
    pub supply: u64,
    pub opened_counts: Totals,
    pub authorities: OnceCell<AHashSet<u32>>,
    /// Whether this block consumed a payment id, by `Candidate::payment_index`.
    pub consumed_flags: Vec<bool>,
    pub payment_hashes: &'a mut Vec<TransactionHash>,
    /// Whether this block added a key, by `Candidate::key_index`.
    pub executed_flags: Vec<bool>,
    /// The additions to the window of version 4.
    pub added_keys: &'a mut Vec<WindowKey>,
    /// The unwritten part of the receipt buffer.
    pub unused_receipts: std::slice::IterMut<'a, Receipt>,
}

impl<'a> Ledger<'a> {
    /// Steps 1 and 2 of V11 and of V39.
    pub fn execute_block(&mut self, expired_holds: &[StoredHold]) -> Option<()> {
        for stored in expired_holds {
            if stored.hold.is_record() {
                self.holds.free_slot(stored);
            } else {
                self.release_hold(stored, self.accounts.find_record_index(stored.hold.from)?, Cause::Expired)?;
            }
        }
        for (index, (body, candidate)) in self.bodies.iter().zip(self.candidates).enumerate() {
            prefetch_record(self.bodies, index.saturating_add(PREFETCH_DISTANCE));
            prefetch_record(self.unused_receipts.as_slice(), PREFETCH_DISTANCE);
            if candidate.is_leg() {
                // Screening leaves only whole groups, and the first leg executes all of its group.
                let leg = body.get_leg();
                if leg.leg_index == 0 {
                    self.execute_group(index..index.checked_add(leg.leg_count.into())?)?;
                }
            } else if candidate.rule.is_some() {
                let mut transaction = self.decode_transaction(index)?;
                if !self.admit_transactions(std::slice::from_ref(&transaction))? {
                    continue;
                }
                if self.authenticate_transaction(&mut transaction)? {
                    self.settle_transaction(transaction.rule, &mut transaction)?;
                }
                *self.unused_receipts.next()? = transaction.receipt;
            }
        }
        Some(())
    }

    /// Resolves the operands of body `index`, and fills the receipt fields that come from the body (V19).
    #[inline(always)]
    fn decode_transaction(&self, index: usize) -> Option<Transaction<'a>> {
        let (body, candidate) = (self.bodies.get(index)?, self.candidates.get(index)?);
        let rule = candidate.rule?;
        let [sender_index, mut recipient_index] = self.accounts.get_record_indexes(index);
        let named_slot = body.get_slot_id(rule).and_then(|id| self.holds.find_slot(&id));
        if let Some(stored) = &named_slot
            && rule.pays_hold()
            && stored.hold.is_hold()
        {
            recipient_index = self.accounts.find_record_index(stored.hold.to)?;
        }
        let receipt = Receipt {
            transaction_id: candidate.id,
            reference: body.reference,
            kind: body.kind,
            is_unique: if self.block.version == RuleVersion::Four { 4 } else { candidate.is_unique.into() },
            detail: body.get_detail(rule),
            asset: self.get_asset(sender_index).unwrap_or(0),
            from: body.from,
            to: body.get_recipient_id(rule),
            amount: if rule.value == Value::Amount { body.value } else { 0 },
            ..Receipt::zeroed()
        };
        Some(Transaction { body, candidate, rule, sender_index, recipient_index, named_slot, receipt })
    }

    /// V40 and V44.1. Returns false if one of `transactions` is skipped, and else marks the keys of all as added.
    #[inline(always)]
    fn admit_transactions(&mut self, transactions: &[Transaction]) -> Option<bool> {
        if self.block.version < RuleVersion::Four {
            return Some(true);
        }
        for (index, transaction) in transactions.iter().enumerate() {
            if self.run_checks(ORDER_SKIP_CHECKS, transaction)? != SETTLED {
                for admitted in transactions.get(..index)? {
                    *self.executed_flags.get_mut(admitted.candidate.key_index as usize)? = false;
                }
                return Some(false);
            }
            *self.executed_flags.get_mut(transaction.candidate.key_index as usize)? = true;
        }
        Some(true)
    }

    /// V13, or the rest of V40. Returns whether the transaction passed.
    #[inline(always)]
    fn authenticate_transaction(&mut self, transaction: &mut Transaction) -> Option<bool> {
        if self.block.version == RuleVersion::Four {
            transaction.receipt.status = self.run_checks(ORDER_SENDER_CHECKS, transaction)?;
            *self.consumed_flags.get_mut(transaction.candidate.payment_index as usize)? = true;
            self.added_keys.push(transaction.candidate.get_window_key());
            return Some(transaction.receipt.status == SETTLED);
        }
        transaction.receipt.status = self.run_checks(SENDER_CHECKS, transaction)?;
        let (has_passed, candidate) = (transaction.receipt.status == SETTLED, transaction.candidate);
        if has_passed && candidate.is_unique {
            *self.consumed_flags.get_mut(candidate.payment_index as usize)? = true;
            self.payment_hashes.push(candidate.payment_hash);
        }
        Some(has_passed)
    }

    /// Evaluates the checks of `rule` and, if none holds, applies its effects. Returns whether it applied them.
    #[inline(always)]
    fn interpret_rule(&mut self, rule: &Rule, transaction: &mut Transaction) -> Option<bool> {
        transaction.receipt.status = self.run_checks(rule.checks, transaction)?;
        if transaction.receipt.status != SETTLED {
            return Some(false);
        }
        for &effect in rule.effects {
            self.apply_effect(effect, transaction)?;
        }
        Some(true)
    }

    /// V14 and V15. Returns whether the transaction settled.
    #[inline(always)]
    fn settle_transaction(&mut self, rule: &Rule, transaction: &mut Transaction) -> Option<bool> {
        let has_settled = self.interpret_rule(rule, transaction)?;
        if has_settled {
            transaction.receipt.sender = self.record_entry(transaction.sender_index)?;
        }
        Some(has_settled)
    }

    /// Steps 2 to 4 of V17, or V44.
    fn execute_group(&mut self, indexes: Range<usize>) -> Option<()> {
        let mut legs: Vec<_> = indexes.map(|index| self.decode_transaction(index)).collect::<Option<_>>()?;
        if !self.admit_transactions(&legs)? {
            return Some(());
        }
        let mut has_failed = false;
        for leg in &mut legs {
            has_failed |= !self.authenticate_transaction(leg)?;
        }
        let mut undo_log = Vec::new();
        for leg in &mut legs {
            if !has_failed {
                undo_log.extend(self.accounts.save_account(leg.sender_index));
                undo_log.extend(self.accounts.save_account(leg.recipient_index));
                has_failed = !if leg.body.is_net() {
                    self.interpret_rule(&NET_LEG_CREDIT, leg)?
                } else {
                    self.settle_transaction(leg.rule, leg)?
                };
            }
        }
        for leg in legs.iter_mut().filter(|leg| leg.body.is_net()) {
            has_failed = has_failed || !self.settle_transaction(&NET_LEG_DEBIT, leg)?;
        }
        if has_failed {
            undo_log.into_iter().rev().for_each(|saved| self.accounts.restore_account(saved));
        }
        for Transaction { mut receipt, .. } in legs {
            if has_failed {
                let status = if receipt.status == SETTLED { GROUP_FAILED } else { receipt.status };
                receipt = Receipt { status, sender: Zeroable::zeroed(), recipient: Zeroable::zeroed(), ..receipt };
            }
            *self.unused_receipts.next()? = receipt;
        }
        Some(())
    }

    /// V16. `sender_index` is the record index of the hold's `from`.
    pub fn release_hold(&mut self, stored: &StoredHold, sender_index: usize, cause: Cause) -> Option<()> {
        let Hold { from, to, reference, amount, .. } = stored.hold;
        let account = self.accounts.modify_account(sender_index)?;
        account.balance = account.balance.checked_add(amount)?;
        self.holds.free_slot(stored);
        let payment_digest = hash_parts(Tag::Payment, &[bytemuck::bytes_of(&stored.hold.get_payment_id())]);
        *self.unused_receipts.next()? = Receipt {
            transaction_id: TransactionId::new(0, truncate_digest(payment_digest)),
            reference,
            kind: RELEASE_KIND,
            detail: cause as u16,
            asset: self.get_asset(sender_index)?,
            from,
            to,
            amount,
            sender: self.record_entry(sender_index)?,
            ..Receipt::zeroed()
        };
        Some(())
    }

    /// Returns an account's asset, which is 0 before rule version 4.
    #[inline]
    pub fn get_asset(&self, record_index: usize) -> Option<u8> {
        let account = self.accounts.get_account(record_index)?;
        Some(if self.block.version == RuleVersion::Four { account.get_asset() } else { 0 })
    }

    /// Increments an account's entry count, and returns the values for the receipt.
    #[inline]
    pub fn record_entry(&mut self, record_index: usize) -> Option<AccountEntry> {
        let account = self.accounts.modify_account(record_index)?;
        Some(AccountEntry { balance: account.balance, entry_count: account.increment_entry_count(self.block.version) })
    }
}
