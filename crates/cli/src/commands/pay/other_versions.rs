//! Reads what other versions of the file did to the rejected rows of this one, and to rows that equal them (K22).

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::{Result, bail};
use qledger_client::TransactionOutcome;

use super::batch::{Order, RowId, build_alias_search};
use super::matching::list_removed_attempts;
use super::sender::{CHUNK_SIZE, Sender};

#[derive(Default)]
pub struct OtherVersions {
    /// The attempts whose result is a marker.
    pub closed_indexes: HashSet<usize>,
    /// By group id: the number of settled occurrences that the file lacks.
    pub settled_counts: HashMap<RowId, usize>,
}

impl Sender {
    pub async fn fetch_other_versions(&self) -> Result<()> {
        // The last row of a group has its highest occurrence.
        let last_rows: HashMap<_, _> = self.rows.iter().map(|row| (row.get_group_id(), *row)).collect();
        let get_group_id = |index: usize| self.journal.lock().get_attempts()[index].get_row().get_group_id();
        let mut indexes = Vec::from_iter(self.match_rows()?.into_iter().flatten());
        indexes.retain(|&index| self.journal.lock().get_attempts()[index].get_rejection_height().is_some());
        let rejected_groups = BTreeSet::from_iter(indexes.iter().map(|&index| last_rows[&get_group_id(index)]));
        let removed = list_removed_attempts(&self.rows, self.journal.lock().get_attempts())?;
        indexes.extend(removed.into_iter().filter(|&index| last_rows.contains_key(&get_group_id(index))));
        let closed_indexes = self.find_marker_deadlines(&indexes).await?.into_keys().collect();
        let settled_counts = self.count_later_settlements(rejected_groups).await?;
        *self.other_versions.lock() = OtherVersions { closed_indexes, settled_counts };
        Ok(())
    }

    /// Counts the settled occurrences after each of `last_rows`. Journaling them would make the journal refuse this file.
    async fn count_later_settlements(&self, last_rows: BTreeSet<RowId>) -> Result<HashMap<RowId, usize>> {
        let get_next_occurrence = |row: RowId| (RowId { occurrence: row.occurrence + 1, ..row }, 0);
        let (mut queue, mut counts) = (Vec::from_iter(last_rows.into_iter().map(get_next_occurrence)), HashMap::new());
        while !queue.is_empty() {
            let unused_through = self.get_bound().await?;
            let chunk = queue.drain(..queue.len().min(CHUNK_SIZE));
            let orders = Vec::from_iter(chunk.map(|(row, generation)| Order { row, generation, unused_through }));
            let payments = Vec::from_iter(orders.iter().map(|order| order.build_payment(&self.batch_id)));
            let find_alias = build_alias_search(&orders, &self.batch_id, true);
            for (order, outcome) in orders.iter().zip(self.client.find_results(&payments, &find_alias).await?) {
                match outcome {
                    None => continue,
                    Some(TransactionOutcome::Unknown { reason }) => bail!(reason),
                    Some(outcome) if outcome.is_settled() => *counts.entry(order.row.get_group_id()).or_default() += 1,
                    Some(_) => queue.push((order.row, order.generation + 1)),
                }
                if order.generation == 0 {
                    queue.push(get_next_occurrence(order.row));
                }
            }
        }
        Ok(counts)
    }
}
