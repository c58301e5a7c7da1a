//! What a batch id determines: each row's reference, and the markers that bind the id to one file (K22, K23).

use std::collections::{BTreeSet, HashMap};

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use qledger_client::{MARKER_FLAG, Payment, SentPayments, TransactionOutcome};
use qledger_schema::ReceiptView;
use qledger_types::{AccountId, Action, Hash, HashTag, Height, PaymentId, Reference, TransactionKind};

const MAX_BATCH_ID_BYTES: usize = 256;
/// A statement is searched for every generation of a row, so their number is limited.
pub const MAX_GENERATIONS: u32 = 128;

pub fn parse_batch_id(text: &str) -> Result<String> {
    let id = text.trim();
    ensure!((1..=MAX_BATCH_ID_BYTES).contains(&id.len()), "expected 1 to {MAX_BATCH_ID_BYTES} bytes of text");
    Ok(id.into())
}

/// What identifies a row in any copy of a file. Its line, its label and the file's formatting do not.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct RowId {
    pub from: AccountId,
    pub to: AccountId,
    pub amount: u64,
    /// The number of earlier rows with the same three fields.
    pub occurrence: u32,
}

impl RowId {
    /// The id that all rows with the same three fields share.
    pub fn get_group_id(self) -> Self {
        Self { occurrence: 0, ..self }
    }
}

impl From<&super::input::Payment> for RowId {
    fn from(payment: &super::input::Payment) -> Self {
        Self { from: payment.from, to: payment.to, amount: payment.amount, occurrence: 0 }
    }
}

/// One unique payment for a row.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Order {
    pub row: RowId,
    /// The number of rejected orders for this row. A rejected payment needs a new reference.
    pub generation: u32,
    pub unused_through: Option<Height>,
}

impl Order {
    pub fn derive_reference(&self, batch_id: &str) -> Reference {
        Hash::from_value(HashTag::RowReference, &(batch_id, self.row, self.generation)).into()
    }

    pub fn list_generations(self) -> impl Iterator<Item = Self> {
        (0..MAX_GENERATIONS).map(move |generation| Self { generation, ..self })
    }

    pub fn build_payment(&self, batch_id: &str) -> Payment {
        let RowId { from, to, amount, .. } = self.row;
        let payment = Payment::new(from, self.derive_reference(batch_id), Action::Transfer { to, amount });
        Payment { unused_through: self.unused_through, ..payment }
    }
}

/// Finds in a statement the generation that paid the row of one of `orders`, or else its next cancelled one.
pub fn build_alias_search(
    orders: &[Order],
    batch_id: &str,
    is_known_file: bool,
) -> impl Fn(PaymentId, &SentPayments) -> Option<ReceiptView> + Sync {
    let orders_by_reference = std::sync::LazyLock::new(move || {
        orders.iter().map(|order| (order.derive_reference(batch_id), order)).collect::<HashMap<_, _>>()
    });
    move |id, sent| {
        let order = orders_by_reference[&id.reference];
        // Saves 128 hashes per row of a new batch, in which no row has a cancel.
        let is_possible = is_known_file || sent.has_payment(order.row.to, order.row.amount);
        let generations = order.list_generations().take_while(|_| is_possible);
        let receipts = generations.filter_map(|other| {
            let receipt = sent.find_receipt(&other.derive_reference(batch_id))?;
            (receipt.kind != TransactionKind::Cancel || other.generation > order.generation).then_some(receipt)
        });
        receipts.min_by_key(|receipt| receipt.kind == TransactionKind::Cancel)
    }
}

/// Describes the first file of a batch.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Registration {
    digest: u64,
    /// Sorted. A journal of version 2 has only the 16 lowest.
    senders: Vec<AccountId>,
}

impl Registration {
    /// Transactions of version 1 consume no reference. With `has_version_1_rows` the digest therefore differs from that
    /// of any run without this journal, which is then refused.
    pub fn new(rows: &[RowId], has_version_1_rows: bool) -> Self {
        let mut rows = rows.to_vec();
        rows.sort_unstable();
        let hash = Hash::from_value(HashTag::BatchContent, &(&rows, has_version_1_rows));
        let digest = u64::from_le_bytes(*hash.0.first_chunk().expect("a digest has 32 bytes"));
        let senders = BTreeSet::from_iter(rows.iter().map(|row| row.from));
        Self { digest, senders: senders.into_iter().collect() }
    }

    pub fn get_marker_deadline(&self) -> u64 {
        MARKER_FLAG | self.digest
    }

    /// Whether the result of a marker is this file's. Its older form is a rejected transfer to its own sender.
    pub fn is_marker(&self, outcome: &TransactionOutcome) -> bool {
        let TransactionOutcome::Executed(receipt) = outcome else {
            return matches!(outcome, TransactionOutcome::Cancelled(_));
        };
        (receipt.kind, receipt.to, receipt.amount.0) == (TransactionKind::Transfer, Some(receipt.from), self.digest)
    }

    pub fn get_senders(&self) -> &[AccountId] {
        &self.senders
    }

    pub fn get_lowest_sender(&self) -> AccountId {
        self.senders[0]
    }

    /// One sender records every version, so that two copies cannot each take a version number for some of the senders.
    pub fn build_version_marker(&self, batch_id: &str, version: u32, deadline_ms: u64) -> Payment {
        let reference = Hash::from_value(HashTag::BatchReference, &(batch_id, 2u8, version)).into();
        Payment { deadline_ms, ..Payment::new(self.get_lowest_sender(), reference, Action::Cancel) }
    }

    pub fn build_marker(&self, from: AccountId, batch_id: &str) -> Payment {
        let cancel = Payment::new(from, derive_marker_reference(batch_id), Action::Cancel);
        Payment { deadline_ms: self.get_marker_deadline(), ..cancel }
    }
}

/// The `deadline_ms` of the markers that describe an edited file.
pub fn compute_file_deadline(rows: &[RowId]) -> u64 {
    Registration::new(rows, false).get_marker_deadline()
}

pub fn derive_marker_reference(batch_id: &str) -> Reference {
    Hash::from_value(HashTag::BatchReference, &batch_id).into()
}

pub fn derive_fence_reference(batch_id: &str) -> Reference {
    Hash::from_value(HashTag::BatchReference, &(batch_id, 1u8)).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Another derivation would pay every earlier batch again. The values were computed from K22 and K23 with hashlib.
    #[test]
    fn references_and_digest_match_the_specification() {
        let row = RowId { from: 1, to: 2, amount: 3, occurrence: 4 };
        let reference = Order { row, generation: 5, unused_through: None }.derive_reference("2027-01");
        assert_eq!(reference.to_string(), "9360663743501385ca0dc0c372121362");
        let registration = Registration::new(&[row], false);
        let reference = registration.build_version_marker("2027-01", 6, 0).id.reference;
        assert_eq!(reference.to_string(), "413698243e128acfe934ead15e626c0f");
        let marker = registration.build_marker(1, "2027-01");
        assert_eq!(marker.id.reference.to_string(), "841607b8b035f888a61c6b83ea47983c");
        assert_eq!(derive_fence_reference("2027-01").to_string(), "cb5cd50febfa6c6eb354b789486f3709");
        assert_eq!((marker.action, marker.deadline_ms), (Action::Cancel, (1 << 63) + 8_088_733_953_811_504_292));
    }
}
