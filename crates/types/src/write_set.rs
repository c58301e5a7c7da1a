//! Certified write sets as executors apply them (E17, V23, X6).

use zerocopy::IntoBytes;

use crate::{AccountChange, Height, HoldChange, Outputs, TransactionId, encode};

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct WriteSet {
    pub new_height: Height,
    /// By strictly ascending id.
    pub changes: Vec<AccountChange>,
    pub transaction_ids: Vec<TransactionId>,
    /// `None` under rule version 1, which has neither payments nor holds.
    pub payments_after: Option<Height>,
    /// Each has the form of an id, with the height that consumed it as its expiry.
    pub payments: Vec<TransactionId>,
    /// By strictly ascending slot index.
    pub hold_changes: Vec<HoldChange>,
}

/// Keeps the last record of each key, in ascending order.
fn keep_latest<T: Copy>(records: &mut Vec<T>, get_key: impl Fn(&T) -> u32) {
    // The sort is stable and merges sorted runs.
    records.sort_by_key(&get_key);
    records.dedup_by(|later, kept| {
        let is_same_key = get_key(later) == get_key(kept);
        if is_same_key {
            *kept = *later;
        }
        is_same_key
    });
}

impl WriteSet {
    /// Merges the outputs of consecutive blocks, the last of which is at `new_height`.
    pub fn merge_outputs<'a>(new_height: Height, blocks: impl ExactSizeIterator<Item = &'a Outputs>) -> Self {
        let mut merged = Self { new_height, ..Self::default() };
        for (height, outputs) in (new_height + 1 - blocks.len() as u64..).zip(blocks) {
            merged.changes.extend_from_slice(outputs.get_changes());
            merged.transaction_ids.extend(outputs.get_receipts().iter().map(|receipt| receipt.id));
            merged.payments_after = outputs.get_summary().map(|summary| summary.payments_after);
            merged
                .payments
                .extend(outputs.compute_payment_hashes().iter().map(|hash| TransactionId::new(height, hash)));
            merged.hold_changes.extend_from_slice(outputs.get_hold_changes());
        }
        keep_latest(&mut merged.changes, |change| change.id.get());
        keep_latest(&mut merged.hold_changes, |change| change.slot_index.get());
        merged
    }

    pub fn get_rule_version(&self) -> u16 {
        if self.payments_after.is_some() { 2 } else { 1 }
    }

    /// The payload of an `apply` request is this header, then [`Self::list_sections`].
    pub fn encode_header(&self) -> Vec<u8> {
        let counts = [self.changes.len(), self.transaction_ids.len(), self.payments.len(), self.hold_changes.len()]
            .map(|count| count as u32);
        match self.payments_after {
            None => encode(&(self.new_height, counts[0], counts[1])),
            Some(payments_after) => encode(&(self.new_height, payments_after, counts)),
        }
    }

    pub fn list_sections(&self) -> [&[u8]; 4] {
        [
            self.changes.as_bytes(),
            self.transaction_ids.as_bytes(),
            self.payments.as_bytes(),
            self.hold_changes.as_bytes(),
        ]
    }

    pub fn count_bytes(&self) -> usize {
        self.encode_header().len() + self.list_sections().iter().map(|section| section.len()).sum::<usize>()
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut payload = self.encode_header();
        self.list_sections().iter().for_each(|section| payload.extend_from_slice(section));
        payload
    }
}
