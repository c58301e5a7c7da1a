//! Collects the receipts from which a payment's view follows (W1).

use std::ops::Range;

use qledger_schema::{PaymentView, ReceiptView, Related};
use qledger_storage::{Ledger, LocatedReceipt};
use qledger_types::{Action, Height, Transaction};

use crate::error::ApiResult;

pub(super) fn build_receipt_view(located: LocatedReceipt) -> ReceiptView {
    ReceiptView::new(located.height, located.index, &located.receipt)
}

/// The view at `height`. Reads the disk.
pub(super) fn read_view(ledger: &Ledger, receipt: &ReceiptView, height: Height) -> ApiResult<PaymentView> {
    if receipt.defers_to_reference()
        && let Some(first) = ledger.find_payments(&[receipt.get_payment_id()])?.records[0].result
        && first.height <= height
        && let first = build_receipt_view(first)
        && let Some(is_retry) = compare_actions(ledger, receipt, &first)?
    {
        return Ok(read_view(ledger, &first, height)?.with_duplicate(receipt, is_retry));
    }
    Ok(PaymentView::new(receipt, read_related(ledger, receipt, height)?.as_deref()))
}

/// The `is_retry` of W6, or `None` if the node lacks a body that decides it.
fn compare_actions(ledger: &Ledger, receipt: &ReceiptView, first: &ReceiptView) -> ApiResult<Option<bool>> {
    // A duplicate of version 4 is another order, whatever its fields.
    if receipt.created_ms.is_some() {
        return Ok(Some(false));
    }
    let actions = read_action(ledger, receipt)?.zip(read_action(ledger, first)?);
    Ok(actions.map(|(action, first_action)| action.is_retry_of(first_action)))
}

/// `None` if this node lacks a block that holds them, or could.
fn read_related(ledger: &Ledger, receipt: &ReceiptView, height: Height) -> ApiResult<Option<Vec<ReceiptView>>> {
    let position = match receipt.locate_related() {
        None => return Ok(Some(Vec::new())),
        Some(Related::Indexes(indexes)) => Some((receipt.height, indexes)),
        Some(Related::Group) => {
            read_action(ledger, receipt)?.and_then(|leg| Some((receipt.height, receipt.locate_group(leg)?)))
        }
        Some(Related::Release) => {
            let (hold_height, index) = (receipt.height, receipt.index);
            let hold = ledger.read_receipts(hold_height, index..index + 1)?.and_then(|mut receipts| receipts.pop());
            let Some(hold) = hold else { return Ok(None) };
            let lookup = ledger.find_releases(&[LocatedReceipt { height: hold_height, index, receipt: hold }])?;
            match lookup.records[0].release.filter(|release| release.height <= height).map(build_receipt_view) {
                Some(release) => receipt.locate_release(&release).map(|indexes| (release.height, indexes)),
                None => return Ok((lookup.known_from <= receipt.height).then(Vec::new)),
            }
        }
    };
    position.map_or(Ok(None), |(height, indexes)| read_receipts(ledger, height, indexes))
}

fn read_receipts(ledger: &Ledger, height: Height, indexes: Range<u32>) -> ApiResult<Option<Vec<ReceiptView>>> {
    let Some(receipts) = ledger.read_receipts(height, indexes.clone())? else { return Ok(None) };
    Ok(Some(indexes.zip(&receipts).map(|(index, receipt)| ReceiptView::new(height, index, receipt)).collect()))
}

/// `None` if the node lacks the transactions of the receipt's block.
fn read_action(ledger: &Ledger, receipt: &ReceiptView) -> ApiResult<Option<Action>> {
    receipt.extract_action().map_or_else(|| read_body_action(ledger, receipt), |action| Ok(Some(action)))
}

/// Like [`read_action`], with the fields that no receipt has.
pub(super) fn read_body_action(ledger: &Ledger, receipt: &ReceiptView) -> ApiResult<Option<Action>> {
    Ok(read_transaction(ledger, receipt)?.and_then(|transaction| transaction.body.parse_action().ok()))
}

/// `None` if the node lacks the transactions of the receipt's block.
pub(super) fn read_transaction(ledger: &Ledger, receipt: &ReceiptView) -> ApiResult<Option<Transaction>> {
    let (chain_id, batches) = (ledger.get_chain_id(), ledger.read_block_batches(receipt.height)?.unwrap_or_default());
    let has_id = |Transaction { body, .. }: &&Transaction| {
        body.reference == receipt.reference && body.compute_id(&chain_id) == receipt.id
    };
    Ok(batches.iter().flat_map(|batch| batch.get_transactions()).find(has_id).copied())
}
