//! Reads what other versions of the file did to the rejected rows of this one, and to rows that equal them (K22).

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::{Result, bail};
use qledger_client::TransactionOutcome;

use super::attempt::Attempt;
use super::batch::{Order, RowId, build_alias_search};
use super::journal::Entry;
use super::labels::build_label_marker;
use super::matching::map_current_attempts;
use super::numbering::pair_rows;
use super::sender::{CHUNK_SIZE, Sender};

pub const RENUMBERED_MESSAGE: &str =
    "another copy of the file has meanwhile added equal rows. Run the same command again";

#[derive(Default)]
pub struct OtherVersions {
    /// The groups that were read.
    pub group_ids: HashSet<RowId>,
    /// The attempts whose result is a marker.
    pub closed_indexes: HashSet<usize>,
    /// The occurrences with a result. Journaling one that the file lacks would make the journal refuse this file.
    pub are_settled: HashMap<RowId, bool>,
}

impl Sender {
    /// Returns whether the file now has other row ids than before.
    pub async fn fetch_other_versions(&self) -> Result<bool> {
        let mut indexes = Vec::from_iter(self.match_rows()?.into_iter().flatten());
        indexes.retain(|&index| self.journal.lock().get_attempts()[index].get_rejection_height().is_some());
        let closed_indexes = self.find_marker_deadlines(&indexes).await?.into_keys().collect();
        let mut other = OtherVersions { closed_indexes, ..OtherVersions::default() };
        let (mut rows, decided_rows) = self.list_open_rows();
        other.group_ids = rows.iter().map(|row| row.get_group_id()).collect();
        let mut visited_rows = HashSet::<_>::from_iter(rows.iter().copied());
        while !rows.is_empty() {
            // A label marker precedes the results that it decides, so it is read after them.
            let undecided_rows = Vec::from_iter(rows.iter().copied().filter(|row| !decided_rows.contains(row)));
            self.fetch_settlements(undecided_rows, &mut other.are_settled).await?;
            self.fetch_label_markers(&rows).await?;
            let journal = self.journal.lock();
            rows.retain(|row| other.are_settled.contains_key(row) || journal.get_label_markers().contains_key(row));
            let list_neighbours = |row: RowId| [row.get_group_id(), RowId { occurrence: row.occurrence + 1, ..row }];
            rows = rows.into_iter().flat_map(list_neighbours).filter(|row| visited_rows.insert(*row)).collect();
        }
        *self.other_versions.lock() = other;
        Ok(self.renumber_rows())
    }

    /// The occurrences of each group whose pairing the journal alone does not decide, through the first unknown one.
    /// Also returns the file's rows that have a result in the journal.
    fn list_open_rows(&self) -> (Vec<RowId>, HashSet<RowId>) {
        let journal = self.journal.lock();
        let pairing = pair_rows(&self.payment_rows, &journal, &OtherVersions::default());
        let indexes = map_current_attempts(journal.get_attempts());
        let get_attempt = |row: &RowId| indexes.get(row).map(|&index| &journal.get_attempts()[index]);
        let has_result = |attempt: &Attempt| attempt.is_settled() || attempt.get_rejection_height().is_some();
        let mut last_occurrences = HashMap::<RowId, u32>::new();
        for row in pairing.rows.iter().chain(indexes.keys()).chain(journal.get_label_markers().keys()) {
            let last = last_occurrences.entry(row.get_group_id()).or_default();
            *last = row.occurrence.max(*last);
        }
        let is_open = |row: &&RowId| {
            let (attempt, has_equal_row) = (get_attempt(row), last_occurrences[&row.get_group_id()] > 0);
            !attempt.is_some_and(Attempt::is_settled) && (has_equal_row || attempt.is_some_and(has_result))
        };
        let open_groups = pairing.rows.iter().filter(is_open).map(|row| row.get_group_id());
        let group_ids = BTreeSet::from_iter(open_groups.chain(pairing.uncertain_groups.into_keys()));
        // A row has a label marker only if it has an equal row.
        let list_rows = |group_id: RowId| {
            let last = last_occurrences[&group_id];
            (u32::from(last == 0)..=last + 1).map(move |occurrence| RowId { occurrence, ..group_id })
        };
        let decided_rows = pairing.rows.iter().copied().filter(|row| get_attempt(row).is_some_and(has_result));
        (group_ids.into_iter().flat_map(list_rows).collect(), decided_rows.collect())
    }

    /// Inserts each of `rows` that has a result, with whether one of its generations has settled.
    pub async fn fetch_settlements(&self, rows: Vec<RowId>, are_settled: &mut HashMap<RowId, bool>) -> Result<()> {
        let unused_through = self.get_bound().await?;
        let mut queue = Vec::from_iter(rows.into_iter().map(|row| Order { row, generation: 0, unused_through }));
        while !queue.is_empty() {
            let orders = queue.split_off(queue.len().saturating_sub(CHUNK_SIZE));
            let payments = Vec::from_iter(orders.iter().map(|order| order.build_payment(&self.batch_id)));
            let find_alias = build_alias_search(&orders, &self.batch_id, true);
            for (order, outcome) in orders.iter().zip(self.client.find_results(&payments, &find_alias).await?) {
                let Some(outcome) = outcome else { continue };
                if let TransactionOutcome::Unknown { reason } = outcome {
                    bail!(reason);
                }
                are_settled.insert(order.row, outcome.is_settled());
                queue.extend((!outcome.is_settled()).then_some(Order { generation: order.generation + 1, ..*order }));
            }
        }
        Ok(())
    }

    /// Journals the label markers of `rows`.
    async fn fetch_label_markers(&self, rows: &[RowId]) -> Result<()> {
        let unused_through = self.get_bound().await?;
        let mut rows = rows.to_vec();
        rows.retain(|row| !self.journal.lock().get_label_markers().contains_key(row));
        let markers = Vec::from_iter(rows.iter().map(|row| build_label_marker(&self.batch_id, *row, unused_through)));
        let outcomes = self.client.find_results(&markers, &|_, _| None).await?;
        let find_receipt = |(row, outcome): (RowId, Option<TransactionOutcome>)| {
            outcome?.get_receipt().map(|receipt| (row, (receipt.height, receipt.id)))
        };
        let (rows, receipts): (Vec<_>, Vec<_>) = rows.into_iter().zip(outcomes).filter_map(find_receipt).unzip();
        if rows.is_empty() {
            return Ok(());
        }
        let bodies = self.client.get_bodies(&receipts).await?;
        let deadlines = receipts.iter().map(|(_, id)| bodies[id].deadline_ms.get());
        self.append_entry(Entry::LabelMarkers(rows.into_iter().zip(deadlines).collect())).map(drop)
    }
}
