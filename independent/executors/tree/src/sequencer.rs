//! Alternates between the rules and the applier, in block order (E6, V11, V17, V39, V44, V60).

#![deny(clippy::arithmetic_side_effects, clippy::indexing_slicing, clippy::unwrap_used, clippy::expect_used)]

use crate::applier::Ledger;
use crate::ledger_view::{Party, Transaction};
use crate::posting::{Rejection, ReleaseCause};
use crate::preparation::TransactionCursor;
use crate::rules::{
    authenticate_order, authenticate_order_group, authenticate_sender, decide_group, decide_net_group,
    decide_transaction,
};
use anyhow::{Context, Result, ensure};

/// V11.1, V39.1.
pub fn release_expired_holds(ledger: &mut Ledger, expired_slots: &[u32]) -> Result<()> {
    for (expiry_index, &slot_index) in expired_slots.iter().enumerate() {
        if ledger.holds.get_hold(slot_index).is_batch_record() {
            ledger.holds.remove_hold(slot_index);
            continue;
        }
        let from = ledger.holds.get_hold(slot_index).from.get();
        let owner = ledger.accounts.find_account(from, ledger.accounts.get_expiry_hint(expiry_index));
        let owner = owner.with_context(|| format!("account {from} of slot {slot_index} does not exist"))?;
        ledger.release_hold(slot_index, owner, ReleaseCause::Expiry)?;
    }
    Ok(())
}

/// V11.2, V39.2. Each leg in `transactions` is part of a whole group.
pub fn process_transactions(ledger: &mut Ledger, mut transactions: TransactionCursor) -> Result<()> {
    let mut legs = Vec::new();
    while let Some(transaction) = transactions.read_transaction(&ledger.get_view()) {
        if let Some(first_leg) = transaction.action.get_leg() {
            let (view, leg_count) = (ledger.get_view(), first_leg.leg_count.get().into());
            let other_legs = std::iter::from_fn(|| transactions.read_transaction(&view));
            legs.clear();
            legs.extend([transaction].into_iter().chain(other_legs).take(leg_count));
            ensure!(first_leg.leg_index.get() == 0 && legs.len() == leg_count, "a group is partly skipped");
            if let Some(admissions) = admit_group(ledger, &legs) {
                process_group(ledger, &legs, admissions)?;
            }
        } else if let Some(admission) = admit_transaction(ledger, &transaction) {
            let decision = match admission {
                Ok(sender) => decide_transaction(&ledger.get_view(), &transaction, sender),
                Err(rejection) => Err(rejection),
            };
            ledger.apply_decision(&transaction, &decision)?;
        }
    }
    Ok(())
}

/// The sender of an executed body, or its rejection by V13 or V40.
type Admission = Result<Party, Rejection>;

/// V13, V40. Returns `None` if `transaction` is skipped.
#[inline(always)]
fn admit_transaction(ledger: &mut Ledger, transaction: &Transaction) -> Option<Admission> {
    if transaction.order.is_some() {
        let admission = authenticate_order(&ledger.get_view(), transaction)?;
        ledger.record_order(transaction);
        return Some(admission);
    }
    Some(authenticate_sender(&ledger.get_view(), transaction).inspect(|_| ledger.consume_payment(transaction)))
}

/// V17.2, or V44.1 and V44.2. Returns `None` if the group is skipped.
fn admit_group(ledger: &mut Ledger, legs: &[Transaction]) -> Option<Vec<Admission>> {
    if legs.first()?.order.is_none() {
        return legs.iter().map(|leg| admit_transaction(ledger, leg)).collect();
    }
    let admissions = authenticate_order_group(&ledger.get_view(), legs)?;
    legs.iter().for_each(|leg| ledger.record_order(leg));
    Some(admissions)
}

/// V17.3, V17.4 and V60. No posting is applied until every leg is decided, so there is no rollback.
fn process_group(ledger: &mut Ledger, legs: &[Transaction], admissions: Vec<Admission>) -> Result<()> {
    let (mut senders, mut failures) = (Vec::with_capacity(legs.len()), Vec::new());
    for (leg_index, admission) in admissions.into_iter().enumerate() {
        match admission {
            Ok(sender) => senders.push(sender),
            Err(rejection) => failures.push((leg_index, rejection)),
        }
    }
    if failures.is_empty() {
        let decision = if legs.first().is_some_and(|leg| leg.body.is_net_leg()) {
            decide_net_group(&ledger.get_view(), legs, &senders)
        } else {
            decide_group(&ledger.get_view(), legs, &senders).map(|lists| (lists, Vec::new()))
        };
        match decision {
            Ok((lists, net_debits)) => {
                let first_receipt_index = ledger.receipts.len();
                legs.iter().zip(lists).try_for_each(|(leg, list)| ledger.apply_decision(leg, &Ok(list)))?;
                let mut net_debits = (first_receipt_index..).zip(net_debits);
                return net_debits.try_for_each(|(receipt_index, debit)| ledger.apply_net_debit(receipt_index, debit));
            }
            Err(failure) => failures.push(failure),
        }
    }
    let mut failures = failures.into_iter().peekable();
    legs.iter().enumerate().try_for_each(|(leg_index, leg)| {
        let failure = failures.next_if(|&(failed_index, _)| failed_index == leg_index);
        ledger.apply_decision(leg, &Err(failure.map_or(Rejection::GroupFailed, |(_, rejection)| rejection)))
    })
}
