//! Collects the receipts from which a payment's view follows (W1).

use std::ops::Range;

use qledger_schema::{PaymentView, ReceiptView, Related};
use qledger_storage::{Ledger, LocatedReceipt};
use qledger_types::{Action, Height};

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
        && let Some((action, first_action)) = read_action(ledger, receipt)?.zip(read_action(ledger, &first)?)
    {
        return Ok(read_view(ledger, &first, height)?.with_duplicate(receipt, action.is_retry_of(first_action)));
    }
    Ok(PaymentView::new(receipt, read_related(ledger, receipt, height)?.as_deref()))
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
            let lookup = ledger.find_payments(&[receipt.get_payment_id()])?;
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

fn read_action(ledger: &Ledger, receipt: &ReceiptView) -> ApiResult<Option<Action>> {
    if let Some(action) = receipt.extract_action() {
        return Ok(Some(action));
    }
    let (chain_id, batches) = (ledger.get_chain_id(), ledger.read_block_batches(receipt.height)?.unwrap_or_default());
    let mut bodies = batches.iter().flat_map(|batch| batch.get_transactions()).map(|transaction| &transaction.body);
    let body = bodies.find(|body| body.reference == receipt.reference && body.compute_id(&chain_id) == receipt.id);
    Ok(body.and_then(|body| body.parse_action().ok()))
}
