//! Keeps a payment from settling beside an open order that a lost or restored journal has signed for its id. That order
//! may have any time and sender, so the ledger may forget one of the two before the other executes.
//!
//! A **fence** is a cancel with the payment's reference, whose time is not before that of any earlier order. Once it has
//! executed, those orders are duplicates until they expire (V40), and the statement shows whether one has settled.
//! Each of the bank's accounts gets one. The sender's is a **claim**: it gives the time of the **claimed order**, whose
//! reference has the last bit set. The first settled claim counts, so every journal derives the same claimed order.
//!
//! Only the second of a time is in an order's key, so the milliseconds tell these bodies apart in a statement.

use std::sync::Arc;

use anyhow::{Result, bail};
use qledger_client::{Payment, TransactionOutcome};
use qledger_schema::{ReceiptView, StatementEntry};
use qledger_types::{AccountId, Action, Reference, TransactionId, TransactionKind};
use serde::{Deserialize, Serialize};

use crate::gateway::Gateway;
use crate::indexer::run_on_current_journal;
use crate::journal::{Database, Debit};
use crate::record::{Record, build_duplicate_reason};

/// The milliseconds of a fence that is no claim. Those of an order and of its cancel are 0.
const PLAIN_FENCE_MS: u64 = 1;
/// A claim adds the seconds by which its order precedes it.
const FIRST_CLAIM_MS: u64 = 2;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fence {
    #[default]
    None,
    /// The payment has no order until [`resolve_fences`] has selected one.
    Required,
    Claimed,
    /// Its order has executed or can no longer settle. It is sent only for its result.
    Unclaimed,
}

impl Fence {
    pub fn is_none(&self) -> bool {
        *self == Self::None
    }
}

/// The reference under which the journal has the payment of an order, a fence or a claimed order.
pub fn to_payment_reference(mut reference: Reference) -> Reference {
    reference.0[15] &= !1;
    reference
}

pub fn to_claimed_reference(mut reference: Reference) -> Reference {
    reference.0[15] |= 1;
    reference
}

pub fn truncate_to_second(time_ms: u64) -> u64 {
    time_ms - time_ms % 1000
}

/// Only for a transaction with a payment's reference.
pub fn is_fence(kind: TransactionKind, id: TransactionId) -> bool {
    kind == TransactionKind::Cancel && id.get_created_ms() % 1000 >= PLAIN_FENCE_MS
}

/// The receipt of an order or its cancel, of any time. A fence, a duplicate and an expiry leave room for a claimed order.
fn get_result(outcome: Option<&TransactionOutcome>) -> Option<&ReceiptView> {
    outcome?.get_receipt().filter(|receipt| !receipt.is_duplicate() && !is_fence(receipt.kind, receipt.id))
}

/// Whether such a receipt has the time of the order of `record`.
pub fn has_own_result(record: &Record, outcome: Option<&TransactionOutcome>) -> bool {
    get_result(outcome).is_some_and(|receipt| receipt.id.get_created_ms() == truncate_to_second(record.created_ms))
}

/// An order that is too old for the milliseconds gets no claim, and so is rejected.
fn compute_fence_time(order_ms: u64, earlier_orders_end_ms: u64, is_sender: bool) -> u64 {
    let second = order_ms.max(earlier_orders_end_ms) / 1000;
    let claim_ms = Some(FIRST_CLAIM_MS + second - order_ms / 1000).filter(|claim_ms| is_sender && *claim_ms < 1000);
    second * 1000 + claim_ms.unwrap_or(PLAIN_FENCE_MS)
}

/// The time of the claimed order, if the fence of `fence_ms` is a claim.
fn decode_claim(fence_ms: u64) -> Option<u64> {
    let age_s = (fence_ms % 1000).checked_sub(FIRST_CLAIM_MS)?;
    truncate_to_second(fence_ms).checked_sub(age_s * 1000)
}

/// The sender, time and kind of the payment's one order: that which has a result in `debits`, or else the first claim's.
fn select_order(reference: Reference, debits: &[Debit]) -> Option<(AccountId, u64, Fence)> {
    if let Some((account, entry)) = select_result(debits) {
        let fence = if entry.reference == reference { Fence::Unclaimed } else { Fence::Claimed };
        return Some((*account, entry.id.get_created_ms(), fence));
    }
    debits
        .iter()
        .find_map(|(account, entry)| Some((*account, decode_claim(entry.id.get_created_ms())?, Fence::Claimed)))
}

/// Of one payment's `debits`, the first transfer, or without one the first cancel that is no fence.
pub fn select_result(debits: &[Debit]) -> Option<&Debit> {
    let is_cancel = |entry: &StatementEntry| entry.kind == TransactionKind::Cancel;
    debits.iter().filter(|(_, entry)| !is_fence(entry.kind, entry.id)).min_by_key(|(_, entry)| is_cancel(entry))
}

/// Sends the fences of those `records` that require them, and gives each its order. It can be repeated.
pub async fn resolve_fences(gateway: &Gateway, records: &mut [Record]) -> Result<()> {
    let records = Vec::from_iter(records.iter_mut().filter(|record| record.fence == Fence::Required));
    if records.is_empty() {
        return Ok(());
    }
    let (sender, mut fences) = (gateway.get_sender(records[0])?.id, Vec::new());
    let end_ms = gateway.journal.run_read(Database::load_earlier_orders_end).await?;
    for account in gateway.accounts.iter() {
        fences.extend(records.iter().map(|record| Payment {
            created_at_ms: Some(compute_fence_time(record.created_ms, end_ms, account.id == sender)),
            ..Payment::new(account.id, record.reference, Action::Cancel)
        }));
    }
    let get_key = |id| Arc::clone(&gateway.find_account(id).expect("each fence has a configured account").key);
    for outcome in gateway.client.cancel_payments(&fences, &get_key).await {
        // The earlier orders expire before their fence does.
        if outcome.get_receipt().is_none() && outcome != TransactionOutcome::Expired {
            bail!("the outcome of a fence is {outcome:?}");
        }
    }
    let references = Vec::from_iter(records.iter().map(|record| record.reference));
    let debits = run_on_current_journal(gateway, |database| database.list_debits(references)).await?;
    for record in records {
        record.fence = Fence::Unclaimed;
        match debits.get(&record.reference).and_then(|debits| select_order(record.reference, debits)) {
            Some((account, ..)) if account != sender => record.cancel_reason = Some(build_duplicate_reason()),
            Some((_, created_ms, fence)) => {
                record.fence = fence;
                // A net group compares the whole time.
                if truncate_to_second(record.created_ms) != created_ms {
                    record.created_ms = created_ms;
                }
            }
            None => {}
        }
    }
    Ok(())
}

/// Looks up each record's order and its claimed order, and sets `fence` to the one that has the outcome.
pub async fn find_either_outcome(gateway: &Gateway, records: &mut [Record]) -> Result<Vec<Option<TransactionOutcome>>> {
    let orders = Vec::from_iter(records.iter().map(|record| record.list_possible_orders()[0]));
    let mut outcomes = gateway.client.find_outcomes(&orders).await?;
    let is_open = |index: &usize| !has_own_result(&records[*index], outcomes[*index].as_ref());
    let open_indexes = Vec::from_iter((0..records.len()).filter(is_open));
    let claimed_orders = Vec::from_iter(open_indexes.iter().map(|index| records[*index].list_possible_orders()[1]));
    records.iter_mut().for_each(|record| record.fence = Fence::Unclaimed);
    for (index, claimed_outcome) in open_indexes.into_iter().zip(gateway.client.find_outcomes(&claimed_orders).await?) {
        // The claimed order of a payment without fences expires too, so that decides nothing while its order is unproved.
        let is_excluded = outcomes[index].as_ref().is_some_and(|outcome| get_result(Some(outcome)).is_none());
        if is_excluded || get_result(claimed_outcome.as_ref()).is_some() {
            (records[index].fence, outcomes[index]) = (Fence::Claimed, claimed_outcome);
        }
    }
    Ok(outcomes)
}

/// Corrects the `outcomes` of sent orders whose payments have their results under the other reference.
pub async fn correct_outcomes(
    gateway: &Gateway,
    records: &mut [Record],
    outcomes: &mut [Option<TransactionOutcome>],
) -> Result<()> {
    let (mut expired_indexes, mut superseded_indexes) = (Vec::new(), Vec::new());
    for (index, (record, outcome)) in records.iter().zip(&*outcomes).enumerate() {
        match (record.fence, outcome) {
            (Fence::Claimed, Some(TransactionOutcome::Expired)) => expired_indexes.push(index),
            (Fence::None, Some(outcome))
                if record.interpret_outcome(outcome).is_some() && !has_own_result(record, Some(outcome)) =>
            {
                superseded_indexes.push(index);
            }
            _ => {}
        }
    }
    // A claim also settles if the ledger has rejected an earlier order and forgotten it.
    let mut expired = Vec::from_iter(expired_indexes.iter().map(|index| records[*index].clone()));
    let earlier_outcomes = find_either_outcome(gateway, &mut expired).await?;
    for (index, outcome) in expired_indexes.into_iter().zip(earlier_outcomes) {
        if has_own_result(&records[index], outcome.as_ref()) {
            (records[index].fence, outcomes[index]) = (Fence::Unclaimed, outcome);
        }
    }
    if superseded_indexes.is_empty() {
        return Ok(());
    }
    // Another instance or journal may have fenced the order, and paid the claimed one. The next attempt follows it.
    let references = Vec::from_iter(superseded_indexes.iter().map(|index| records[*index].reference));
    let fenced_references = run_on_current_journal(gateway, |database| database.require_fences(references)).await?;
    for index in superseded_indexes.into_iter().filter(|index| fenced_references.contains(&records[*index].reference)) {
        outcomes[index] = None;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fence_follows_every_earlier_order_and_claim_gives_the_order_time() {
        let end_ms = 5_000_700;
        for (order_ms, expected_fence_ms, expected_claim_ms) in [
            (6_000_999, 6_000_002, Some(6_000_000)),
            (5_000_000, 5_000_002, Some(5_000_000)),
            (4_999_999, 5_000_003, Some(4_999_000)),
            (4_003_000, 5_000_999, Some(4_003_000)),
            (4_002_999, 5_000_001, None),
        ] {
            let fence_ms = compute_fence_time(order_ms, end_ms, true);
            assert_eq!((fence_ms, decode_claim(fence_ms)), (expected_fence_ms, expected_claim_ms));
            let plain_fence_ms = compute_fence_time(order_ms, end_ms, false);
            assert_eq!((plain_fence_ms, decode_claim(plain_fence_ms)), (truncate_to_second(fence_ms) + 1, None));
        }
    }
}
