//! Writes a plan to the ledger and emits its receipts: E10, E12, V15, V16 and V19. No function here can fail.

#![deny(clippy::arithmetic_side_effects, clippy::indexing_slicing, clippy::unwrap_used, clippy::expect_used)]

use zerocopy::{FromZeros, IntoBytes};

use crate::block::{Annotation, Kind};
use crate::hashing::{Tag, hash_tagged, truncate_digest};
use crate::ledger::Ledger;
use crate::plan::{Effect, Plan, Release, ReleaseCause, Transfer};
use crate::records::{
    Account, AccountEntry, Body, ENTRY_COUNT_BITS, ENTRY_COUNT_MASK, Key, MemberCounts, NO_ACCOUNT, Receipt,
    RuleVersion, WindowEntry,
};

const RELEASE_KIND: u8 = 15;

/// The field that an entry sets, besides incrementing the entry count.
enum Update<'a> {
    None,
    Balance(u64),
    Key(&'a Key),
    Attributes(u16),
}

#[inline]
pub fn apply_plan(ledger: &mut Ledger, receipts: &mut Vec<Receipt>, body: &Body, annotation: &Annotation, plan: &Plan) {
    if body.is_unique() && !matches!(plan, Plan::RejectUnconsumed(_)) {
        ledger.pending_payments.append_hash(&annotation.payment);
    }
    let mut receipt = build_receipt(body, annotation);
    match plan {
        Plan::RejectUnconsumed(rejection) | Plan::Reject(rejection) => receipt.status = *rejection as u8,
        Plan::Settle(effect) => apply_effect(ledger, receipts, effect, &mut receipt),
    }
    receipts.push(receipt);
}

/// Returns the released hold's `to`.
pub fn apply_release(ledger: &mut Ledger, receipts: &mut Vec<Receipt>, release: &Release, cause: ReleaseCause) -> u32 {
    let hold = ledger.holds.remove_hold(release.slot_index);
    let hash = truncate_digest(&hash_tagged(Tag::Payment, &[hold.from.as_bytes(), &hold.reference]));
    receipts.push(Receipt {
        transaction_id: WindowEntry { height: 0.into(), hash },
        reference: hold.reference,
        kind: RELEASE_KIND,
        detail: (cause as u16).into(),
        from: hold.from,
        to: hold.to,
        amount: hold.amount,
        sender: record_entry(ledger, hold.from.get(), Update::Balance(release.balance)),
        ..Receipt::new_zeroed()
    });
    hold.to.get()
}

/// Returns a receipt with the fields that do not depend on the outcome.
#[inline]
fn build_receipt(body: &Body, annotation: &Annotation) -> Receipt {
    let value = body.value.get();
    let (to, amount, detail) = match annotation.kind {
        Kind::Transfer | Kind::Fund | Kind::Defund | Kind::Hold | Kind::Leg => (body.get_recipient_id(), value, 0),
        Kind::OpenAccount | Kind::Post => (NO_ACCOUNT, value, 0),
        Kind::RotateKey | Kind::Cancel | Kind::Void => (NO_ACCOUNT, 0, 0),
        Kind::OpenMemberAccount | Kind::JoinMember => (NO_ACCOUNT, 0, value as u16),
        Kind::Freeze => (body.get_recipient_id(), 0, value as u16),
        Kind::ReplaceKey => (value as u32, 0, 0),
    };
    Receipt {
        transaction_id: WindowEntry { height: body.expiry_height.get().into(), hash: annotation.transaction.hash },
        reference: body.reference,
        kind: body.kind,
        is_unique: body.is_unique().into(),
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
        &Effect::OpenAccount { sender_balance, key, balance, attributes } => {
            let mut account = Account { key, ..Account::new_zeroed() };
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
            ledger.supply = supply.into();
            (Update::None, Some((to, Update::Balance(balance))))
        }
        &Effect::Hold { sender_balance, hold } => {
            ledger.holds.insert_hold(hold);
            (Update::Balance(sender_balance), None)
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
    receipt.sender = record_entry(ledger, receipt.from.get(), sender_update);
    if let Some((to, update)) = recipient_update {
        receipt.recipient = record_entry(ledger, to, update);
    }
}

/// Applies `update` to account `id` and increments its entry count.
#[inline(always)]
fn record_entry(ledger: &mut Ledger, id: u32, update: Update) -> AccountEntry {
    let account = ledger.accounts.modify_record(id);
    match update {
        Update::None => {}
        Update::Balance(balance) => account.balance.set(balance),
        Update::Key(key) => account.key = *key,
        Update::Attributes(attributes) => set_attributes(account, attributes, &mut ledger.opened_counts),
    }
    let mut entry_count = account.counter.get().wrapping_add(1) & ENTRY_COUNT_MASK;
    account.counter.set(account.counter.get() & !ENTRY_COUNT_MASK | entry_count);
    if ledger.version == RuleVersion::V1 {
        // The count has 64 bits, so it carries into the bits that an upgrade will read as attributes.
        if entry_count == 0 {
            set_attributes(account, account.get_attributes().wrapping_add(1), &mut ledger.opened_counts);
        }
        entry_count = account.counter.get();
    }
    AccountEntry { balance: account.balance, entry_count: entry_count.into() }
}

fn set_attributes(account: &mut Account, attributes: u16, opened_counts: &mut MemberCounts) {
    opened_counts.add_record(account, -1);
    account.counter.set(u64::from(attributes) << ENTRY_COUNT_BITS | account.counter.get() & ENTRY_COUNT_MASK);
    opened_counts.add_record(account, 1);
}
