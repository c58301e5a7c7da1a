//! Journals the label of an attempt, unless another copy may give that attempt the label of an equal row (K22).

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use qledger_client::{MARKER_FLAG, Payment, TransactionOutcome};
use qledger_types::{Action, Hash, HashTag};

use super::attempt::Attempt;
use super::batch::RowId;
use super::input::PaymentRow;
use super::journal::Entry;
use super::numbering::compute_label_digest;
use super::sender::Sender;
use crate::sending::SenderKeys;

impl Sender {
    /// Journals each label whose pairing is certain. A pending attempt needs `owns_attempt` of its index and group id.
    pub fn save_labels(&self, owns_attempt: impl Fn(usize, RowId) -> bool) -> Result<()> {
        let (pairing, mut labels) = (self.pair_rows()?, Vec::new());
        for (row, index) in self.payment_rows.iter().zip(pairing.matches) {
            let Some(index) = index else { continue };
            let (journal, group_id) = (self.journal.lock(), RowId::from(&row.payment));
            let (attempt, label) = (&journal.get_attempts()[index], compute_label_digest(&row.payment.reference));
            let is_certain = !pairing.uncertain_groups.contains_key(&group_id);
            let is_known = match attempt.resolution {
                Some(_) => is_certain,
                None => owns_attempt(index, group_id) && (is_certain || attempt.label.is_none()),
            };
            if is_known && attempt.label != Some(label) {
                labels.push((index, label));
            }
        }
        if labels.is_empty() { Ok(()) } else { self.append_entry(Entry::Labels(labels)).map(drop) }
    }

    /// Two copies can sign one order for different labels. Consensus admits the pairing marker of only one of them.
    pub async fn label_pending_orders(&self, keys: &SenderKeys) -> Result<()> {
        let (groups, mut owned_indexes) = (self.list_groups_with_distinct_labels(), HashSet::new());
        if !groups.is_empty() && !self.arguments.cancel && self.stop_reason.get().is_none() {
            let (indexes, markers) = self.build_pairing_markers(&groups).await?;
            let outcomes = self.client.send_payments(&markers, &|from| keys.get_key(from)).await;
            for (index, outcome) in indexes.into_iter().zip(outcomes) {
                match outcome {
                    TransactionOutcome::Cancelled(_) => _ = owned_indexes.insert(index),
                    TransactionOutcome::Unknown { reason } => drop(self.stop_reason.set(reason)),
                    _ => {}
                }
            }
        }
        self.save_labels(|index, group_id| !groups.contains(&group_id) || owned_indexes.contains(&index))
    }

    fn list_groups_with_distinct_labels(&self) -> HashSet<RowId> {
        let (mut first_labels, payments) = (HashMap::new(), self.payment_rows.iter().map(|row| &row.payment));
        let labels = payments.map(|payment| (RowId::from(payment), &payment.reference));
        labels.filter(|&(id, label)| *first_labels.entry(id).or_insert(label) != label).map(|(id, _)| id).collect()
    }

    /// One marker for each pending order in `groups`, with the index of its attempt. Its reference depends only on the
    /// order, so that every version of the file competes for it.
    async fn build_pairing_markers(&self, groups: &HashSet<RowId>) -> Result<(Vec<usize>, Vec<Payment>)> {
        let unused_through = self.get_bound().await?;
        let pending_orders = HashMap::<_, _>::from_iter(self.list_unresolved(Attempt::get_order));
        let build_marker = |(row, index): (&PaymentRow, Option<usize>)| {
            let order = pending_orders.get(&index?).filter(|order| groups.contains(&order.row.get_group_id()))?;
            let reference =
                Hash::from_value(HashTag::BatchReference, &(&self.batch_id, 3u8, order.row, order.generation));
            let digest = Hash::from_value(HashTag::BatchContent, &(&self.batch_id, &row.payment.reference));
            let deadline_ms = MARKER_FLAG | u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"));
            let cancel = Payment::new(order.row.from, reference.into(), Action::Cancel);
            Some((index?, Payment { deadline_ms, unused_through, ..cancel }))
        };
        Ok(self.payment_rows.iter().zip(self.pair_rows()?.matches).filter_map(build_marker).unzip())
    }
}
