//! The entry node's own check that a payment id is unused, for the results that consensus may have forgotten.

use qledger_schema::{ErrorCode, ReceiptView, Refusal};
use qledger_storage::{Ledger, LocatedReceipt, Outcome};
use qledger_types::{Action, PaymentId, Reference, Transaction, TransactionBody};

use crate::admission::{Lifetimes, Lookup, list_units, refuse_unit};
use crate::error::{ApiError, ApiResult};

/// Gives each pending body the first result of its payment id, and refuses the rest of its unit. A unique result
/// above the body's `unused_through` is left to consensus, which rejects the body and settles the rest of a bulk (V13).
pub fn apply_first_results(
    ledger: &Ledger,
    transactions: &[Transaction],
    lookup: &mut Lookup,
    lifetimes: &Lifetimes,
    allow_incomplete_history: bool,
) -> ApiResult<()> {
    let (indexes, payments): (Vec<_>, Vec<_>) = (transactions.iter().map(|transaction| &transaction.body).enumerate())
        .filter(|(index, _)| lookup.verdicts[*index] == Ok(Outcome::Unexpired))
        .filter(|(_, body)| body.is_unique() || body.reference != Reference::ZERO)
        .map(|(index, body)| (index, PaymentId { from: body.from.get(), reference: body.reference }))
        .unzip();
    if payments.is_empty() || ledger.get_head().tip.registry.membership.rules.is_none() {
        return Ok(());
    }
    let history = ledger.find_local_payments(&payments)?;
    let pruned = ledger.find_pruned_payments(&payments, history.known_from)?;
    let is_day_covered = ledger.is_horizon_covered(pruned.known_from)?;
    let mut refusals = vec![None; transactions.len()];
    for ((index, record), pruned_result) in indexes.into_iter().zip(history.records).zip(pruned.results) {
        let body = &transactions[index].body;
        let first_height = *body.list_heights().start();
        // No answer may hold a receipt above its height. The window still covers a unique one at the body's expiry.
        let is_left_to_consensus = |height, is_unique| {
            let is_executable = || lifetimes.check_body(body) != Err(Refusal::ExpiryTooFar);
            body.is_unique() && is_unique && (height > lookup.height || height >= first_height && is_executable())
        };
        let is_unresolved = pruned_result.is_some_and(|pruned| {
            !is_left_to_consensus(pruned.height, pruned.is_unique)
                && record.result.is_none_or(|first| first.height > pruned.height)
        });
        // The waiver vouches only for the blocks up to `unused_through`. A later one may have a body of version 1.
        let is_sufficient = is_day_covered || allow_incomplete_history && pruned.known_from <= first_height;
        refusals[index] = match record.result {
            // Earlier bodies of version 1 may be other orders. `check_body` refuses this one if it is new.
            result if !body.is_unique() && result.is_none_or(|first| first.receipt.is_unique == 0) => None,
            _ if is_unresolved => Some(Refusal::HistoryIncomplete),
            Some(first) if is_left_to_consensus(first.height, first.receipt.is_unique == 1) => None,
            Some(first) if first.height > lookup.height => Some(Refusal::HistoryIncomplete),
            Some(first) => {
                lookup.verdicts[index] = Ok(Outcome::Executed(first));
                Some(Refusal::UsedReference)
            }
            None => (!is_sufficient).then_some(Refusal::HistoryIncomplete),
        };
    }
    for unit in list_units(transactions) {
        if let Some(refusal) = refusals[unit.clone()].iter().flatten().min_by_key(|refusal| refusal.is_retryable()) {
            refuse_unit(&mut lookup.verdicts[unit], *refusal);
        }
    }
    Ok(())
}

/// Fails unless `first`, the result of the payment id of `body`, is that of the same order. May read the disk.
pub fn check_same_order(ledger: &Ledger, body: &TransactionBody, first: &LocatedReceipt) -> ApiResult<()> {
    let LocatedReceipt { height, index, receipt } = first;
    let first_action = ReceiptView::new(*height, *index, receipt).extract_action();
    let order = match first_action.map_or_else(|| read_action(ledger, first), |action| Ok(Some(action)))? {
        Some(first_action) if body.parse_action().is_ok_and(|action| action.is_retry_of(first_action)) => return Ok(()),
        None if receipt.kind == body.kind => "an order that this node cannot compare",
        _ => "a different order",
    };
    let (reference, from, id) = (body.reference, body.from, receipt.id);
    let message =
        format!("reference {reference} of account {from} was used by {order}: transaction {id} at height {height}");
    Err(ApiError::new(ErrorCode::ReferenceUsed, message))
}

/// `None` if the node lacks the transactions of the receipt's block.
fn read_action(ledger: &Ledger, located: &LocatedReceipt) -> ApiResult<Option<Action>> {
    let (batches, receipt) = (ledger.read_block_batches(located.height)?.unwrap_or_default(), &located.receipt);
    let mut bodies = batches.iter().flat_map(|batch| batch.get_transactions()).map(|stored| &stored.body);
    let body = bodies
        .find(|body| body.reference == receipt.reference && body.compute_id(&ledger.get_chain_id()) == receipt.id);
    Ok(body.and_then(|body| body.parse_action().ok()))
}
