//! Writes a plan to the ledger and emits its receipts: E10, E12, V15, V16, V19, V43, V45 and V59 to V61.
//! No function here can fail.

#![deny(clippy::arithmetic_side_effects, clippy::indexing_slicing, clippy::unwrap_used, clippy::expect_used)]

use zerocopy::{FromZeros, IntoBytes};

use crate::block::{Annotation, Kind};
use crate::hashing::{Tag, hash_tagged, truncate_digest};
use crate::ledger::Ledger;
use crate::plan::{Effect, Plan, Rejection, Release, ReleaseCause, Supply, Transfer};
use crate::records::{
    ASSET_SHIFT, Account, AccountEntry, AssetRecord, Body, ENTRY_COUNT_BITS, ENTRY_COUNT_MASK, HAS_CREDIT, Key,
    MemberCounts, NO_ACCOUNT, Receipt, RuleVersion, SUPPLY_RECORD, WindowEntry,
};

const RELEASE_KIND: u8 = 15;

/// The field that an entry sets, besides incrementing the entry count.
enum Update<'a> {
    None,
    Balance(u64),
    Credit { balance: u64, has_credit: bool },
    Key(&'a Key),
    Attributes(u16),
}

#[inline]
pub fn apply_plan(ledger: &mut Ledger, receipts: &mut Vec<Receipt>, body: &Body, annotation: &Annotation, plan: &Plan) {
    let mut receipt = build_receipt(body, annotation);
    match plan {
        Plan::Skip => return,
        Plan::RejectUnconsumed(rejection) | Plan::Reject(rejection) => {
            receipt.status = *rejection as u8;
            receipt.asset = ledger.accounts.get_record(body.from.get()).map_or(0, |sender| ledger.get_asset(sender));
        }
        Plan::Settle(effect) => apply_effect(ledger, receipts, effect, &mut receipt),
    }
    receipts.push(receipt);
    consume_payment_id(ledger, body, annotation, plan);
}

/// Applies the `plans` of a group's `legs`. In a net group, every credit precedes every debit (V60).
pub fn apply_group<'a>(
    ledger: &mut Ledger,
    receipts: &mut Vec<Receipt>,
    legs: impl Iterator<Item = (&'a Body, &'a Annotation)>,
    plans: &[Plan],
) {
    let mut net_debits = Vec::new();
    for (plan, (body, annotation)) in plans.iter().zip(legs) {
        match plan {
            Plan::Settle(Effect::Transfer(transfer)) if body.is_net() => {
                let mut receipt = build_receipt(body, annotation);
                (receipt.recipient, receipt.asset) =
                    record_entry(ledger, transfer.to, Update::Balance(transfer.recipient_balance));
                net_debits.push(transfer.sender_balance);
                receipts.push(receipt);
                consume_payment_id(ledger, body, annotation, plan);
            }
            _ => apply_plan(ledger, receipts, body, annotation, plan),
        }
    }
    let first_index = receipts.len().saturating_sub(net_debits.len());
    for (receipt, balance) in receipts.iter_mut().skip(first_index).zip(net_debits) {
        (receipt.sender, _) = record_entry(ledger, receipt.from.get(), Update::Balance(balance));
    }
}

#[inline(always)]
fn consume_payment_id(ledger: &mut Ledger, body: &Body, annotation: &Annotation, plan: &Plan) {
    if ledger.version == RuleVersion::V4 {
        let is_duplicate = matches!(plan, Plan::Reject(Rejection::Duplicate));
        ledger.pending_keys.append_key(annotation.get_window_key(body), annotation.payment.fingerprint, is_duplicate);
    } else if body.is_unique() && !matches!(plan, Plan::RejectUnconsumed(_)) {
        ledger.pending_payments.append_hash(&annotation.payment);
    }
}

/// Returns the released hold's `to`.
pub fn apply_release(ledger: &mut Ledger, receipts: &mut Vec<Receipt>, release: &Release, cause: ReleaseCause) -> u32 {
    let hold = ledger.holds.remove_hold(release.slot_index);
    let hash = truncate_digest(&hash_tagged(Tag::Payment, &[hold.from.as_bytes(), &hold.reference]));
    let (sender, asset) = record_entry(ledger, hold.from.get(), Update::Balance(release.balance));
    receipts.push(Receipt {
        transaction_id: WindowEntry { height: 0.into(), hash },
        reference: hold.reference,
        kind: RELEASE_KIND,
        detail: (cause as u16).into(),
        from: hold.from,
        to: hold.to,
        amount: hold.amount,
        asset,
        sender,
        ..Receipt::new_zeroed()
    });
    hold.to.get()
}

/// Returns a receipt with the fields that do not depend on the outcome.
#[inline]
fn build_receipt(body: &Body, annotation: &Annotation) -> Receipt {
    let value = body.value.get();
    let (to, amount, detail) = match annotation.kind {
        Kind::Transfer => (body.get_recipient_id(), value, (body.get_returns() != 0).into()),
        Kind::Leg => (body.get_recipient_id(), value, body.is_net().into()),
        Kind::Fund | Kind::Defund | Kind::Hold => (body.get_recipient_id(), value, 0),
        Kind::SetCredit => (body.get_recipient_id(), 0, 0),
        Kind::OpenAccount | Kind::Post => (NO_ACCOUNT, value, 0),
        Kind::RotateKey | Kind::Cancel | Kind::Void | Kind::RecordBatch => (NO_ACCOUNT, 0, 0),
        Kind::OpenMemberAccount | Kind::JoinMember => (NO_ACCOUNT, 0, value as u16),
        Kind::Freeze => (body.get_recipient_id(), 0, value as u16),
        Kind::ReplaceKey => (value as u32, 0, 0),
    };
    Receipt {
        transaction_id: WindowEntry { height: body.expiry_height.get().into(), hash: annotation.transaction.hash },
        reference: body.reference,
        kind: body.kind,
        version_marker: if body.version == 4 { 4 } else { body.is_unique().into() },
        detail: detail.into(),
        from: body.from,
        to: to.into(),
        amount: amount.into(),
        ..Receipt::new_zeroed()
    }
}

/// Completes `receipt`. A release appends its own receipt to `receipts`.
#[inline]
fn apply_effect(ledger: &mut Ledger, receipts: &mut Vec<Receipt>, effect: &Effect, receipt: &mut Receipt) {
    let split_transfer = |transfer: &Transfer| {
        (Update::Balance(transfer.sender_balance), Some((transfer.to, Update::Balance(transfer.recipient_balance))))
    };
    let (sender_update, recipient_update) = match effect {
        Effect::Transfer(transfer) => split_transfer(transfer),
        &Effect::OpenAccount { sender_balance, key, balance, attributes, asset } => {
            let mut account = Account { key, balance: 0.into(), counter: (u64::from(asset) << ASSET_SHIFT).into() };
            set_attributes(&mut account, attributes, &mut ledger.opened_counts);
            receipt.to.set(ledger.accounts.append_record(account));
            split_transfer(&Transfer { to: receipt.to.get(), sender_balance, recipient_balance: balance })
        }
        Effect::RotateKey { key } => (Update::Key(key), None),
        Effect::Cancel => (Update::None, None),
        &Effect::JoinMember { attributes } => (Update::Attributes(attributes), None),
        &Effect::Freeze { to, attributes } => (Update::None, Some((to, Update::Attributes(attributes)))),
        Effect::ReplaceKey { to, key } => (Update::None, Some((*to, Update::Key(key)))),
        &Effect::ChangeSupply { to, balance, supply } => {
            write_supply(ledger, supply);
            (Update::None, Some((to, Update::Balance(balance))))
        }
        Effect::SetCredit(credit) => {
            let (to, has_credit) = (credit.record.id.get(), credit.record.amount != 0);
            if let Some(supply) = credit.supply {
                write_supply(ledger, supply);
            }
            if has_credit {
                ledger.holds.write_asset_record(credit.record);
            } else {
                ledger.holds.remove_credit_record(to);
            }
            receipt.amount.set(credit.amount);
            receipt.detail.set(credit.is_decrease.into());
            (Update::None, Some((to, Update::Credit { balance: credit.balance, has_credit })))
        }
        &Effect::Hold { sender_balance, hold } => {
            ledger.holds.insert_hold(hold);
            (Update::Balance(sender_balance), None)
        }
        &Effect::StoreRecord(record) => {
            ledger.holds.insert_hold(record);
            (Update::None, None)
        }
        Effect::Post(release, transfer) => {
            receipt.to.set(apply_release(ledger, receipts, release, ReleaseCause::Post));
            split_transfer(transfer)
        }
        Effect::Void(release) => {
            receipt.to.set(apply_release(ledger, receipts, release, ReleaseCause::Void));
            (Update::None, None)
        }
    };
    (receipt.sender, receipt.asset) = record_entry(ledger, receipt.from.get(), sender_update);
    if let Some((to, update)) = recipient_update {
        (receipt.recipient, receipt.asset) = record_entry(ledger, to, update);
    }
}

fn write_supply(ledger: &mut Ledger, Supply { asset, amount }: Supply) {
    if asset == 0 {
        ledger.supply = amount.into();
    } else {
        let (id, amount, slot_type) = (u32::from(asset).into(), amount.into(), SUPPLY_RECORD.into());
        ledger.holds.write_asset_record(AssetRecord { id, amount, slot_type, ..AssetRecord::default() });
    }
}

/// Applies `update` to account `id` and increments its entry count. Also returns the account's asset.
#[inline(always)]
fn record_entry(ledger: &mut Ledger, id: u32, update: Update) -> (AccountEntry, u8) {
    let account = ledger.accounts.modify_record(id);
    match update {
        Update::None => {}
        Update::Balance(balance) => account.balance.set(balance),
        Update::Credit { balance, has_credit } => {
            account.balance.set(balance);
            account.counter.set(account.counter.get() & !HAS_CREDIT | if has_credit { HAS_CREDIT } else { 0 });
        }
        Update::Key(key) => account.key = *key,
        Update::Attributes(attributes) => set_attributes(account, attributes, &mut ledger.opened_counts),
    }
    let mask = if ledger.version == RuleVersion::V4 { !(u64::MAX << ASSET_SHIFT) } else { ENTRY_COUNT_MASK };
    let mut entry_count = account.counter.get().wrapping_add(1) & mask;
    account.counter.set(account.counter.get() & !mask | entry_count);
    if ledger.version == RuleVersion::V1 {
        // The count has 64 bits, so it carries into the bits that an upgrade will read as attributes.
        if entry_count == 0 {
            set_attributes(account, account.get_attributes().wrapping_add(1), &mut ledger.opened_counts);
        }
        entry_count = account.counter.get();
    }
    let account = *account;
    (AccountEntry { balance: account.balance, entry_count: entry_count.into() }, ledger.get_asset(&account))
}

fn set_attributes(account: &mut Account, attributes: u16, opened_counts: &mut MemberCounts) {
    opened_counts.add_record(account, -1);
    account.counter.set(u64::from(attributes) << ENTRY_COUNT_BITS | account.counter.get() & ENTRY_COUNT_MASK);
    opened_counts.add_record(account, 1);
}
