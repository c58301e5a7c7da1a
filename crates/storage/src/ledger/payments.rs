//! Finds unique payments by their sender and reference.

use qledger_types::{Height, PaymentId, TransactionId};

use super::{Ledger, LocatedReceipt};
use crate::error::Result;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct PaymentRecord {
    /// The earliest stored receipt that consumed the payment id.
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
        let ids: Vec<_> = payments.iter().map(PaymentId::compute_release_id).collect();
        self.repeat_until_stable(|| self.try_find_payments(payments, &ids))
    }

    fn try_find_payments(&self, payments: &[PaymentId], ids: &[TransactionId]) -> Result<Option<PaymentLookup>> {
        let height = self.get_height();
        let readable = self.shared.list_readable_heights(height);
        let Some(mut candidates) = self.search_past_ids(ids, (0..ids.len()).collect(), &readable)? else {
            return Ok(None);
        };
        candidates.sort_unstable();
        let (positions, indexes): (Vec<_>, Vec<_>) = candidates.into_iter().unzip();
        let Some(receipts) = self.read_positions(&positions)? else { return Ok(None) };
        let mut records = vec![PaymentRecord::default(); payments.len()];
        for (located, index) in receipts.into_iter().zip(indexes) {
            if located.receipt.get_consumed_payment() == Some(payments[index]) {
                records[index].result.get_or_insert(located);
            } else if located.receipt.id == ids[index] {
                records[index].release.get_or_insert(located);
            }
        }
        let known_from = readable.get(&height).map_or(height + 1, |heights| heights.start);
        Ok(Some(PaymentLookup { height, known_from, records }))
    }
}
