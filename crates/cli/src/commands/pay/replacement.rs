//! Closes the unpaid rows that an edit removed, so that no other copy pays one in addition to its correction (K23).

use std::collections::HashMap;

use anyhow::{Context, Result, bail, ensure};
use qledger_client::{MARKER_FLAG, Payment, TransactionOutcome};
use qledger_schema::ROW_MARKER_BITS;
use qledger_types::TransactionKind;

use super::attempt::{REPLACED_REASON, Resolution};
use super::batch::{Order, RowId, compute_file_deadline};
use super::journal::Entry;
use super::matching::{list_removed_attempts, map_current_attempts};
use super::sender::Sender;
use super::unique::Candidate;
use crate::sending::SenderKeys;

impl Sender {
    /// Each iteration decides one generation of every removed row. Fails if one has settled, or was replaced by a
    /// file other than this one and its earlier versions, which have the `earlier_deadlines`.
    pub async fn close_removed_rows(&self, earlier_deadlines: &[u64]) -> Result<()> {
        let deadline_ms = compute_file_deadline(&self.get_rows());
        let expected_deadlines = [earlier_deadlines, &[deadline_ms]].concat();
        loop {
            let mut indexes = list_removed_attempts(&self.get_rows(), self.journal.lock().get_attempts())?;
            let deadlines = self.find_marker_deadlines(&indexes).await?;
            self.record_replacements(&deadlines, &expected_deadlines)?;
            indexes.retain(|index| !deadlines.contains_key(index));
            if indexes.is_empty() {
                return Ok(());
            }
            self.send_row_markers(self.list_successors(&indexes).await?, ROW_MARKER_BITS | deadline_ms).await?;
        }
    }

    /// The `deadline_ms` of each of these attempts whose result is a marker, by attempt index.
    pub async fn find_marker_deadlines(&self, indexes: &[usize]) -> Result<HashMap<usize, u64>> {
        let find_cancel = |&index: &usize| Some((index, self.journal.lock().get_attempts()[index].get_cancel()?));
        let (indexes, cancels): (Vec<_>, Vec<_>) = indexes.iter().filter_map(find_cancel).unzip();
        let bodies = self.client.get_bodies(&cancels).await?;
        let deadlines = indexes.into_iter().zip(cancels.iter().map(|(_, id)| bodies[id].deadline_ms.get()));
        Ok(deadlines.filter(|(_, deadline_ms)| *deadline_ms >= MARKER_FLAG).collect())
    }

    fn record_replacements(&self, deadlines: &HashMap<usize, u64>, expected_deadlines: &[u64]) -> Result<()> {
        let mut results = Vec::new();
        for (&attempt_index, &deadline_ms) in deadlines {
            let attempt = self.journal.lock().get_attempts()[attempt_index].clone();
            let RowId { from, to, amount, .. } = attempt.get_row();
            ensure!(
                // A marker of 04284e4 has the whole digest.
                expected_deadlines.iter().any(|expected| ROW_MARKER_BITS | expected == ROW_MARKER_BITS | deadline_ms),
                "another copy of the file has already replaced this row: from {from}, to {to}, amount {amount}. \
                 Continue the batch with that copy"
            );
            if let Some(Resolution::Rejected { height, index, .. }) = attempt.resolution {
                let resolution = Resolution::Rejected { height, index, reason: REPLACED_REASON.into() };
                results.push((attempt_index, resolution, attempt.receipt_id));
            }
        }
        if results.is_empty() { Ok(()) } else { self.append_entry(Entry::Decided(results)).map(drop) }
    }

    async fn list_successors(&self, indexes: &[usize]) -> Result<Vec<Candidate>> {
        let (unused_through, journal) = (self.get_bound().await?, self.journal.lock());
        // A transaction of version 1 has no recorded occurrence.
        let rows: HashMap<_, _> =
            map_current_attempts(journal.get_attempts()).into_iter().map(|(row, index)| (index, row)).collect();
        let build_successor = |&index: &usize| {
            let attempt = &journal.get_attempts()[index];
            let row = rows.get(&index).copied().unwrap_or(attempt.get_row());
            (Order { row, generation: attempt.get_next_generation(), unused_through }, Some(index))
        };
        Ok(indexes.iter().map(build_successor).collect())
    }

    async fn send_row_markers(&self, candidates: Vec<Candidate>, deadline_ms: u64) -> Result<()> {
        let senders = candidates.iter().map(|(order, _)| order.row.from).collect();
        let keys = SenderKeys::load_keys(&self.client, &self.arguments.key_paths, senders).await;
        let keys = keys.context("the sender of a row that the file no longer has must cancel that row")?;
        let build_marker = |order: &Order| Payment { deadline_ms, ..order.build_payment(&self.batch_id).to_cancel() };
        let mut results = Vec::new();
        let outcomes = self.decide_generations(&candidates, &keys, build_marker, std::convert::identity).await?;
        for (candidate, outcome) in candidates.into_iter().zip(outcomes) {
            results.push(match outcome {
                TransactionOutcome::Unknown { reason } => bail!("cannot cancel a removed row: {reason}"),
                TransactionOutcome::Mismatch(receipt) if receipt.kind == TransactionKind::Cancel => {
                    (candidate, TransactionOutcome::Cancelled(receipt))
                }
                outcome => (candidate, outcome),
            });
        }
        self.record_found_orders(results).map(drop)
    }
}
