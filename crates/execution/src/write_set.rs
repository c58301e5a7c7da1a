//! Certified write sets as executors apply them (E17, X6).

use qledger_types::{AccountChange, Height, Outputs, TransactionId};
use zerocopy::IntoBytes;

use crate::pipe::MAX_REQUEST_BYTES;

const HEADER_BYTES: usize = 16;

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct WriteSet {
    pub new_height: Height,
    /// By strictly ascending id.
    pub changes: Vec<AccountChange>,
    pub transaction_ids: Vec<TransactionId>,
}

impl WriteSet {
    /// Merges the outputs of consecutive blocks, the last of which is at `new_height`.
    pub fn merge_outputs<'a>(new_height: Height, blocks: impl IntoIterator<Item = &'a Outputs>) -> Self {
        let mut merged = Self { new_height, ..Self::default() };
        for outputs in blocks {
            merged.changes.extend_from_slice(outputs.get_changes());
            merged.transaction_ids.extend(outputs.get_receipts().iter().map(|receipt| receipt.id));
        }
        // The sort is stable and merges sorted runs, so each account's latest record comes last.
        merged.changes.sort_by_key(|change| change.id.get());
        merged.changes.dedup_by(|later, kept| {
            let is_same_account = later.id == kept.id;
            if is_same_account {
                *kept = *later;
            }
            is_same_account
        });
        merged
    }

    pub fn fits_request(&self) -> bool {
        HEADER_BYTES + size_of_val(&*self.changes) + size_of_val(&*self.transaction_ids) <= MAX_REQUEST_BYTES
    }

    /// The payload of an `apply` request.
    pub fn encode(&self) -> Vec<u8> {
        let header = encode_apply_header(self.new_height, &self.changes, &self.transaction_ids);
        [&header, self.changes.as_bytes(), self.transaction_ids.as_bytes()].concat()
    }
}

pub(crate) fn encode_apply_header(new_height: Height, changes: &[AccountChange], ids: &[TransactionId]) -> Vec<u8> {
    [&new_height.to_le_bytes()[..], &(changes.len() as u32).to_le_bytes(), &(ids.len() as u32).to_le_bytes()].concat()
}
