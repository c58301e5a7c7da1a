//! Finds unique payments by their sender and reference.

use qledger_types::{Height, PaymentId, Receipt, TransactionId, TransactionKind};

use super::{Ledger, LocatedReceipt};
use crate::error::Result;
use crate::index::posting::compute_payment_key;

/// The receipts read for one key. Only a reference that bodies of version 1 repeat has more.
const MAX_KEY_RECEIPTS: u64 = 16;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct PaymentRecord {
    /// The payment's result among the stored receipts (K18).
    pub result: Option<LocatedReceipt>,
    /// If the payment is a hold, the receipt that released it.
    pub release: Option<LocatedReceipt>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PaymentLookup {
    pub height: Height,
    /// Every block from this height to `height` was searched. It is 1 on a node with the whole history.
    pub known_from: Height,
    pub records: Vec<PaymentRecord>,
}

impl Ledger {
    /// Reads the disk: one page of each index run for each payment.
    pub fn find_payments(&self, payments: &[PaymentId]) -> Result<PaymentLookup> {
        let ids: Vec<_> =
            payments.iter().flat_map(|id| [true, false].map(|is_unique| compute_payment_key(id, is_unique))).collect();
        self.repeat_until_stable(|| self.try_find_payments(payments, &ids))
    }

    fn try_find_payments(&self, payments: &[PaymentId], ids: &[TransactionId]) -> Result<Option<PaymentLookup>> {
        let height = self.get_height();
        let readable = self.shared.list_readable_heights(height);
        let Some(mut candidates) = self.search_past_ids(ids, (0..ids.len()).collect(), &readable)? else {
            return Ok(None);
        };
        candidates.sort_unstable();
        let mut receipt_counts = vec![0; ids.len()];
        candidates.retain(|(_, index)| {
            receipt_counts[*index] += 1;
            receipt_counts[*index] <= MAX_KEY_RECEIPTS
        });
        let (positions, indexes): (Vec<_>, Vec<_>) = candidates.into_iter().unzip();
        let Some(receipts) = self.read_positions(&positions)? else { return Ok(None) };
        let mut records = vec![PaymentRecord::default(); payments.len()];
        for (located, index) in receipts.into_iter().zip(indexes) {
            let record = &mut records[index / 2];
            if located.receipt.get_decided_payment() == Some(payments[index / 2]) {
                record.result =
                    record.result.into_iter().chain([located]).min_by_key(|item| rank_result(&item.receipt));
            } else if located.receipt.id == ids[index] {
                record.release.get_or_insert(located);
            }
        }
        let known_from = readable.get(&height).map_or(height + 1, |heights| heights.start);
        Ok(Some(PaymentLookup { height, known_from, records }))
    }
}

/// The lowest rank is the result: a settlement precedes a cancel or rejection, and then a unique body one of version 1.
fn rank_result(receipt: &Receipt) -> (bool, bool) {
    (receipt.status != 0 || receipt.kind == TransactionKind::Cancel as u8, receipt.is_unique == 0)
}
