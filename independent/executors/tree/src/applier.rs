//! Applies postings to the state and writes the receipts (E12, V16, V19, V61). It decides nothing.

#![deny(clippy::arithmetic_side_effects, clippy::indexing_slicing, clippy::unwrap_used, clippy::expect_used)]

use crate::block_orders::BlockOrders;
use crate::holds::HoldTable;
use crate::ledger_view::{Block, LedgerView, Transaction};
use crate::payment_window::BlockPayments;
use crate::posting::{Decision, Effect, Posting, ReleaseCause};
use crate::records::{Account, Entry, Hold, NO_ACCOUNT, Receipt, U16, U32, U64};
use crate::totals::Totals;
use crate::working_set::{AccountHandle, WorkingSet};
use anyhow::{Context, Result, bail};
use bytemuck::Zeroable;

pub const RELEASE_KIND: u8 = 15;

/// The mutable state during a block.
pub struct Ledger<'a> {
    pub block: &'a Block,
    pub accounts: &'a mut WorkingSet,
    pub holds: &'a mut HoldTable,
    pub payments: &'a mut BlockPayments,
    pub orders: &'a mut BlockOrders,
    pub totals: &'a mut Totals,
    pub receipts: &'a mut Vec<Receipt>,
}

#[inline(always)]
fn encode_entry([balance, entry_count]: [u64; 2]) -> Entry {
    Entry { balance: U64::new(balance), entry_count: U64::new(entry_count) }
}

impl Ledger<'_> {
    #[inline(always)]
    pub fn get_view(&self) -> LedgerView<'_> {
        let Self { block, accounts, holds, payments, orders, totals, .. } = self;
        LedgerView { block, accounts, holds, payments, orders, totals }
    }

    #[inline(always)]
    pub fn consume_payment(&mut self, transaction: &Transaction) {
        if let Some(payment) = transaction.payment {
            self.payments.consume_payment(payment);
        }
    }

    #[inline(always)]
    pub fn record_order(&mut self, transaction: &Transaction) {
        if let Some(order) = transaction.order {
            self.orders.record_order(order);
        }
    }

    /// Applies the postings of `decision`, if any, and appends the receipt. Fails only if the rules are defective.
    #[inline(always)]
    pub fn apply_decision(&mut self, transaction: &Transaction, decision: &Decision) -> Result<()> {
        let Transaction { id, body, action, .. } = *transaction;
        let mut to = action.get_recipient_id().unwrap_or(NO_ACCOUNT);
        let [mut sender_entry, mut recipient_entry] = [[0; 2]; 2];
        let (mut amount, mut detail, mut recipient) = (action.get_amount(), action.get_detail(), None);
        for posting in decision.as_deref().unwrap_or_default() {
            match *posting {
                Posting::Sender(handle, effect) => sender_entry = self.apply_effect(handle, effect)?,
                Posting::Recipient(handle, effect) => {
                    (recipient, recipient_entry) = (Some(handle), self.apply_effect(handle, effect)?)
                }
                Posting::NewAccount { key, balance, attributes, asset } => {
                    to = self.accounts.get_account_count();
                    let handle = self.accounts.open_account(Account::new(*key, balance, asset));
                    recipient = Some(handle);
                    recipient_entry = self.apply_effect(handle, Effect::SetAttributes(attributes))?;
                }
                Posting::NewHold { from, to, reference, amount, expires_ms, pool, asset } => {
                    self.holds.store_hold(Hold {
                        from: U32::new(from),
                        to: U32::new(to),
                        reference: *reference,
                        amount: U64::new(amount),
                        expires_ms: U64::new(expires_ms),
                        member: U16::new(pool),
                        padding: [asset, 0, 0, 0, 0, 0],
                    })
                }
                Posting::NewRecord { from, target, expires_ms, pool } => self.holds.store_hold(Hold {
                    from: U32::new(from),
                    to: target.digest_prefix,
                    reference: target.record_id,
                    amount: U64::new(0),
                    expires_ms: U64::new(expires_ms),
                    member: U16::new(pool),
                    padding: target.digest_suffix,
                }),
                Posting::Release { slot_index, owner, cause } => to = self.release_hold(slot_index, owner, cause)?,
                Posting::Supply { asset: 0, supply } => self.totals.supply = supply.into(),
                Posting::Supply { asset, supply } => self.holds.store_supply(asset, supply),
                Posting::CreditRecord { account_id, handle, line } => {
                    let granted = self.holds.find_credit_line(account_id).unwrap_or_default().granted;
                    (amount, detail) = (line.granted.abs_diff(granted), (line.granted < granted).into());
                    self.holds.store_credit_line(account_id, line);
                    self.accounts.modify_account(handle).set_has_credit(line.granted > 0);
                }
            }
        }
        let asset_holder = recipient.or_else(|| self.accounts.find_account(body.from.get(), transaction.sender_hint));
        let asset = asset_holder.map_or(0, |handle| self.get_asset(handle));
        // Assigning the fields in place avoids store-forwarding stalls on an unaligned temporary.
        let receipt = self.receipts.push_mut(Receipt::zeroed());
        receipt.transaction_id = *id;
        receipt.reference = body.reference;
        receipt.kind = body.kind;
        receipt.status = decision.as_ref().err().map_or(0, |&rejection| rejection as u8);
        receipt.uniqueness = if transaction.order.is_some() { 4 } else { body.is_unique().into() };
        receipt.detail = U16::new(detail);
        receipt.asset = asset;
        receipt.from = body.from;
        receipt.to = U32::new(to);
        receipt.amount = U64::new(amount);
        receipt.entries = [sender_entry, recipient_entry].map(encode_entry);
        Ok(())
    }

    /// V60.2. Applies a leg's debit, and completes its receipt at `receipt_index`.
    pub fn apply_net_debit(&mut self, receipt_index: usize, debit: Posting) -> Result<()> {
        let Posting::Sender(handle, effect) = debit else { bail!("a net debit is not a posting of the sender") };
        let entry = encode_entry(self.apply_effect(handle, effect)?);
        self.receipts.get_mut(receipt_index).context("a net debit has no receipt")?.entries[0] = entry;
        Ok(())
    }

    #[inline(always)]
    fn get_asset(&self, handle: AccountHandle) -> u8 {
        self.accounts.get_account(handle).get_asset(self.block.version)
    }

    /// V16. Returns the hold's `to`. The receipt's id is left for `fill_release_ids`, which hashes in parallel.
    pub fn release_hold(&mut self, slot_index: u32, owner: AccountHandle, cause: ReleaseCause) -> Result<u32> {
        let Hold { from, to, reference, amount, .. } = self.holds.remove_hold(slot_index);
        let entries = [self.apply_effect(owner, Effect::Credit(amount.get()))?, [0; 2]].map(encode_entry);
        let (kind, detail, asset) = (RELEASE_KIND, U16::new(cause as u16), self.get_asset(owner));
        self.receipts.push(Receipt { reference, kind, detail, asset, from, to, amount, entries, ..Receipt::zeroed() });
        Ok(to.get())
    }

    /// Returns the new balance and entry count.
    #[inline(always)]
    fn apply_effect(&mut self, handle: AccountHandle, effect: Effect) -> Result<[u64; 2]> {
        let account = self.accounts.modify_account(handle);
        let (mut balance, previous_attributes) = (account.balance.get(), account.get_attributes());
        match effect {
            Effect::CountOnly => {}
            Effect::Debit(amount) => balance = balance.checked_sub(amount).context("a debit exceeds the balance")?,
            Effect::Credit(amount) => {
                balance = balance.checked_add(amount).context("a credit overflows the balance")?
            }
            Effect::SetKey(key) => account.key = *key,
            Effect::SetAttributes(attributes) => account.set_attributes(attributes),
        }
        let (entry_word, count_mask) = (account.entry_word.get(), self.block.version.get_entry_count_mask());
        let entry_count = entry_word.wrapping_add(1) & count_mask;
        account.balance = U64::new(balance);
        account.entry_word = U64::new((entry_word & !count_mask) | entry_count);
        // Under rule version 1, the increment can carry into the bits that an upgrade reads as attributes.
        self.totals.replace_attributes(previous_attributes, account.get_attributes());
        Ok([balance, entry_count])
    }
}
