//! Journals the label of an attempt, unless another copy may give that attempt the label of an equal row (K22).

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::Result;
use qledger_client::{MARKER_FLAG, Payment, TransactionOutcome};
use qledger_types::{AccountId, Action, Hash, HashTag};

use super::attempt::Attempt;
use super::batch::RowId;
use super::journal::Entry;
use super::numbering::compute_label_digest;
use super::sender::Sender;
use crate::sending::SenderKeys;

impl Sender {
    /// Journals each label whose pairing is certain. A pending attempt needs `owns_group` of its group id.
    pub fn save_labels(&self, owns_group: impl Fn(RowId) -> bool) -> Result<()> {
        let (pairing, mut labels) = (self.pair_rows()?, Vec::new());
        for (row, index) in self.payment_rows.iter().zip(pairing.matches) {
            let Some(index) = index else { continue };
            let (journal, group_id) = (self.journal.lock(), RowId::from(&row.payment));
            let (attempt, label) = (&journal.get_attempts()[index], compute_label_digest(&row.payment.reference));
            let is_certain = !pairing.uncertain_groups.contains_key(&group_id);
            let is_known = match attempt.resolution {
                Some(_) => is_certain,
                None => owns_group(group_id) && (is_certain || attempt.label.is_none()),
            };
            if is_known && attempt.label != Some(label) {
                labels.push((index, label));
            }
        }
        if labels.is_empty() { Ok(()) } else { self.append_entry(Entry::Labels(labels)).map(drop) }
    }

    /// Two copies can sign one order for different labels. Consensus admits the pairing marker of only one of them.
    pub async fn label_pending_orders(&self, keys: &SenderKeys) -> Result<()> {
        let (groups, mut owned_senders) = (self.list_groups_with_distinct_labels(), HashSet::new());
        if !self.arguments.cancel && self.stop_reason.get().is_none() {
            let markers = self.build_pairing_markers(&groups).await?;
            for outcome in self.client.send_payments(&markers, &|from| keys.get_key(from)).await {
                match outcome {
                    TransactionOutcome::Cancelled(receipt) => _ = owned_senders.insert(receipt.from),
                    TransactionOutcome::Unknown { reason } => drop(self.stop_reason.set(reason)),
                    _ => {}
                }
            }
        }
        self.save_labels(|group_id| !groups.contains(&group_id) || owned_senders.contains(&group_id.from))
    }

    fn list_groups_with_distinct_labels(&self) -> HashSet<RowId> {
        let (mut first_labels, payments) = (HashMap::new(), self.payment_rows.iter().map(|row| &row.payment));
        let labels = payments.map(|payment| (RowId::from(payment), &payment.reference));
        labels.filter(|&(id, label)| *first_labels.entry(id).or_insert(label) != label).map(|(id, _)| id).collect()
    }

    /// One marker for each sender that has a pending order in `groups`.
    async fn build_pairing_markers(&self, groups: &HashSet<RowId>) -> Result<Vec<Payment>> {
        let unused_through = self.get_bound().await?;
        let pending = self.list_unresolved(Attempt::get_order).into_iter().map(|(_, order)| order.row.get_group_id());
        let mut labels_by_sender: BTreeMap<AccountId, BTreeMap<RowId, &String>> =
            pending.filter(|id| groups.contains(id)).map(|id| (id.from, BTreeMap::new())).collect();
        for (row, index) in self.payment_rows.iter().zip(self.pair_rows()?.matches) {
            if let Some(labels) = labels_by_sender.get_mut(&row.payment.from)
                && let Some(index) = index.filter(|_| groups.contains(&RowId::from(&row.payment)))
            {
                labels.insert(self.journal.lock().get_attempts()[index].get_row(), &row.payment.reference);
            }
        }
        let build_marker = |(from, labels): (_, BTreeMap<RowId, &String>)| {
            let reference =
                Hash::from_value(HashTag::BatchReference, &(&self.batch_id, 3u8, Vec::from_iter(labels.keys())));
            let digest = Hash::from_value(HashTag::BatchContent, &(&self.batch_id, labels));
            let deadline_ms = MARKER_FLAG | u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"));
            Payment { deadline_ms, unused_through, ..Payment::new(from, reference.into(), Action::Cancel) }
        };
        Ok(labels_by_sender.into_iter().map(build_marker).collect())
    }
}
