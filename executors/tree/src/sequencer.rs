//! Alternates between the rules and the applier, in block order (E6, V11, V17).

#![deny(clippy::arithmetic_side_effects, clippy::indexing_slicing, clippy::unwrap_used, clippy::expect_used)]

use crate::applier::Ledger;
use crate::ledger_view::{Party, Transaction};
use crate::posting::{Rejection, ReleaseCause};
use crate::preparation::TransactionCursor;
use crate::rules::{authenticate_sender, decide_group, decide_transaction};
use anyhow::{Context, Result, ensure};

/// V11.1.
pub fn release_expired_holds(ledger: &mut Ledger, expired_slots: &[u32]) -> Result<()> {
    for (expiry_index, &slot_index) in expired_slots.iter().enumerate() {
        let from = ledger.holds.get_hold(slot_index).from.get();
        let owner = ledger.accounts.find_account(from, ledger.accounts.get_expiry_hint(expiry_index));
        let owner = owner.with_context(|| format!("account {from} of slot {slot_index} does not exist"))?;
        ledger.release_hold(slot_index, owner, ReleaseCause::Expiry)?;
    }
    Ok(())
}

/// V11.2. `transactions` omits the skipped bodies, so each leg in it is part of a whole group.
pub fn process_transactions(ledger: &mut Ledger, mut transactions: TransactionCursor) -> Result<()> {
    let mut legs = Vec::new();
    while let Some(transaction) = transactions.read_transaction(&ledger.get_view()) {
        if let Some(first_leg) = transaction.action.get_leg() {
            let (view, leg_count) = (ledger.get_view(), first_leg.leg_count.get().into());
            let other_legs = std::iter::from_fn(|| transactions.read_transaction(&view));
            legs.clear();
            legs.extend([transaction].into_iter().chain(other_legs).take(leg_count));
            ensure!(first_leg.leg_index.get() == 0 && legs.len() == leg_count, "a group is partly skipped");
            process_group(ledger, &legs)?;
        } else {
            let decision = match admit_transaction(ledger, &transaction) {
                Ok(sender) => decide_transaction(&ledger.get_view(), &transaction, sender),
                Err(rejection) => Err(rejection),
            };
            ledger.apply_decision(&transaction, &decision)?;
        }
    }
    Ok(())
}

/// V13.
#[inline(always)]
fn admit_transaction(ledger: &mut Ledger, transaction: &Transaction) -> Result<Party, Rejection> {
    let sender = authenticate_sender(&ledger.get_view(), transaction)?;
    ledger.consume_payment(transaction);
    Ok(sender)
}

/// V17.2 to V17.4. No posting is applied until every leg is decided, so there is no rollback.
fn process_group(ledger: &mut Ledger, legs: &[Transaction]) -> Result<()> {
    let (mut senders, mut failures) = (Vec::with_capacity(legs.len()), Vec::new());
    for (leg_index, leg) in legs.iter().enumerate() {
        match admit_transaction(ledger, leg) {
            Ok(sender) => senders.push(sender),
            Err(rejection) => failures.push((leg_index, rejection)),
        }
    }
    if failures.is_empty() {
        match decide_group(&ledger.get_view(), legs, &senders) {
            Ok(lists) => {
                return legs.iter().zip(lists).try_for_each(|(leg, list)| ledger.apply_decision(leg, &Ok(list)));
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
