//! Records the label of each occurrence: in the journal, and on the ledger if equal rows differ in it (K22).

use std::collections::{BTreeMap, HashSet};

use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream};
use qledger_client::{BULK_SIZE, MARKER_FLAG, Payment, TransactionOutcome};
use qledger_types::{Action, Hash, HashTag, Height};

use super::attempt::Attempt;
use super::batch::RowId;
use super::journal::Entry;
use super::matching::map_current_attempts;
use super::numbering::Uncertainty;
use super::other_versions::RENUMBERED_MESSAGE;
use super::sender::{MAX_CONCURRENT_CHUNKS, Sender};
use crate::sending::SenderKeys;

const UNREAD_MARKERS_MESSAGE: &str =
    "another copy of the file has sent label markers that the lookup did not return. Run the same command again";

pub type LabelDigest = u64;

/// The label of a result that another copy has signed. It matches no row.
pub const UNVERIFIED_LABEL: LabelDigest = 0;

pub fn compute_label_digest(label: &str) -> LabelDigest {
    compute_digest(&label)
}

/// The `deadline_ms` of a label marker.
pub fn compute_label_deadline(batch_id: &str, label: LabelDigest) -> u64 {
    MARKER_FLAG | compute_digest(&(batch_id, label))
}

fn compute_digest(value: &impl borsh::BorshSerialize) -> u64 {
    u64::from_le_bytes(*Hash::from_value(HashTag::BatchContent, value).0.first_chunk().expect("a digest has 32 bytes"))
}

/// The label marker of `row`, without its label.
pub fn build_label_marker(batch_id: &str, row: RowId, unused_through: Option<Height>) -> Payment {
    let reference = Hash::from_value(HashTag::BatchReference, &(batch_id, 3u8, row)).into();
    Payment { deadline_ms: MARKER_FLAG, unused_through, ..Payment::new(row.from, reference, Action::Cancel) }
}

/// By group id, the missing markers of the occurrences that have one quotient by [`BULK_SIZE`].
type MarkerRound = BTreeMap<RowId, Vec<Payment>>;

/// Keeps the markers of each group in one bulk, so that of two copies with other row orders one takes them all.
fn pack_groups(round: MarkerRound) -> Vec<Vec<Payment>> {
    let mut bulks = Vec::<Vec<_>>::new();
    for markers in round.into_values() {
        match bulks.last_mut() {
            Some(bulk) if bulk.len() + markers.len() <= BULK_SIZE => bulk.extend(markers),
            _ => bulks.push(markers),
        }
    }
    bulks
}

impl Sender {
    /// The id and label of each row whose occurrence no other label can own.
    pub fn list_certain_labels(&self) -> Vec<(RowId, LabelDigest)> {
        let pairing = self.pair_rows();
        let is_certain = |row: &RowId| {
            let group_id = row.get_group_id();
            !pairing.unpaired_groups.contains(&group_id)
                && pairing.uncertain_groups.get(&group_id) != Some(&Uncertainty::Unverified)
        };
        let labels = self.payment_rows.iter().map(|row| compute_label_digest(&row.payment.reference));
        pairing.rows.iter().copied().zip(labels).filter(|(row, _)| is_certain(row)).collect()
    }

    /// Journals the certain labels that differ from those of their attempts.
    pub fn save_labels(&self) -> Result<()> {
        let (labels, journal) = (self.list_certain_labels(), self.journal.lock());
        let indexes = map_current_attempts(journal.get_attempts());
        let labels = labels.into_iter().filter_map(|(row, label)| Some((*indexes.get(&row)?, label)));
        let labels =
            Vec::from_iter(labels.filter(|&(index, label)| journal.get_attempts()[index].label != Some(label)));
        drop(journal);
        if labels.is_empty() { Ok(()) } else { self.append_entry(Entry::Labels(labels)).map(drop) }
    }

    /// Sends the missing label markers of each group with a pending order, and reads which labels the ledger accepted.
    pub async fn send_label_markers(&self, keys: &SenderKeys) -> Result<()> {
        let mut previous_missing_count = usize::MAX;
        loop {
            let rounds = self.build_marker_rounds(self.get_bound().await?);
            if rounds.is_empty() || self.stop_reason.get().is_some() {
                return Ok(());
            }
            let missing_count = rounds.iter().flat_map(BTreeMap::values).map(Vec::len).sum();
            ensure!(missing_count < previous_missing_count, UNREAD_MARKERS_MESSAGE);
            previous_missing_count = missing_count;
            // A later round could repeat a label that another copy's marker has put in this one.
            let mut rounds = rounds.into_iter();
            for round in rounds.by_ref() {
                if !self.send_marker_round(round, keys).await {
                    break;
                }
            }
            if self.stop_reason.get().is_some() {
                return Ok(());
            }
            ensure!(!self.fetch_other_versions().await?, RENUMBERED_MESSAGE);
            if rounds.len() == 0 {
                return Ok(());
            }
        }
    }

    /// In ascending order of occurrences.
    fn build_marker_rounds(&self, unused_through: Option<Height>) -> Vec<MarkerRound> {
        let pairing = self.pair_rows();
        let pending_orders = self.list_unresolved(Attempt::get_order).into_iter();
        let group_ids: HashSet<_> = pending_orders.map(|(_, order)| order.row.get_group_id()).collect();
        let mut rounds = BTreeMap::<_, MarkerRound>::new();
        for index in pairing.unmarked_indexes {
            let (row, label) = (pairing.rows[index], compute_label_digest(&self.payment_rows[index].payment.reference));
            if group_ids.contains(&row.get_group_id()) {
                let deadline_ms = compute_label_deadline(&self.batch_id, label);
                let marker = Payment { deadline_ms, ..build_label_marker(&self.batch_id, row, unused_through) };
                let round = rounds.entry(row.occurrence as usize / BULK_SIZE).or_default();
                round.entry(row.get_group_id()).or_default().push(marker);
            }
        }
        rounds.into_values().collect()
    }

    /// Returns whether the ledger has exactly these markers. An unknown outcome sets `stop_reason`.
    async fn send_marker_round(&self, round: MarkerRound, keys: &SenderKeys) -> bool {
        let (bulks, get_key) = (pack_groups(round), |from| keys.get_key(from));
        let calls = Vec::from_iter(bulks.iter().map(|markers| self.client.send_payments(markers, &get_key)));
        let mut outcomes = stream::iter(calls).buffer_unordered(MAX_CONCURRENT_CHUNKS).flat_map(stream::iter);
        let mut are_accepted = true;
        while let Some(outcome) = outcomes.next().await {
            if let TransactionOutcome::Unknown { reason } = outcome {
                drop(self.stop_reason.set(reason));
                return false;
            }
            are_accepted &= matches!(outcome, TransactionOutcome::Cancelled(_));
        }
        are_accepted
    }
}
