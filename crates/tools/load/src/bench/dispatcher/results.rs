//! Records each row's result, from a node's answer or from the certified blocks.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use qledger_client::{BatchOutcomes, COPY_MARK_DURATION, ClientError, MAX_RETRY_DELAY};
use qledger_schema::{ErrorCode, Outcome, Refusal};
use qledger_types::{Action, Height, Receipt, TransactionBody};

use super::{Dispatcher, Submission};
use crate::bench::signer::parse_reference;
use crate::bench::transfer::UNKNOWN_ID;
use crate::bench::{BlockRecord, Execution, Transfer, TransferResult};

impl Dispatcher {
    pub(super) fn handle_answer(&mut self, submission: Arc<Submission>, answer: Result<BatchOutcomes, ClientError>) {
        let Submission { id, node_index, is_waiting, .. } = *submission;
        self.nodes[node_index].waiting_request_count -= usize::from(is_waiting);
        self.nodes[node_index].immediate_request_count -= usize::from(!is_waiting);
        self.waiting_request_count -= usize::from(is_waiting);
        // An untracked submission was rerouted already. Its results are still recorded and compared.
        let is_tracked = self.submissions.remove(&id).is_some();
        self.lowest_rows_in_flight.remove(&id);
        self.bypassed.remove(&id);
        let is_executed = |outcome: &Outcome| matches!(outcome, Outcome::Executed { .. });
        if answer.as_ref().is_ok_and(|answer| answer.outcomes.iter().all(is_executed)) {
            let latency = Duration::from_micros(self.now_us - submission.sent_us);
            self.run.get_nodes().record_latency(submission.get_kind(), latency);
        }
        let is_refused = answer.is_err();
        let (mut pending_rows, failed_rows) = match answer {
            Ok(answer) => {
                // An expiry claims that no block up to the node's height has the row.
                if answer.outcomes.contains(&Outcome::Expired) {
                    self.answered_height = self.answered_height.max(answer.height);
                }
                self.record_outcomes(&submission, answer.outcomes, is_tracked)
            }
            // The original is probably still pending, and the rows are hedged again when they are late.
            Err(error) if submission.original_sent_us.is_some() && error.get_code() == Some(ErrorCode::RateLimited) => {
                (submission.rows.clone(), Vec::new())
            }
            Err(error) => {
                self.counters.failed_request_count += 1;
                self.counters.last_error = Some(error.to_string());
                if is_tracked && error.get_code() == Some(ErrorCode::RateLimited) {
                    return self.retry_limited_rows(&submission.rows, node_index, error.get_retry_after());
                }
                (Vec::new(), submission.rows.clone())
            }
        };
        if !is_tracked {
            return;
        }
        if !failed_rows.is_empty() {
            self.nodes[node_index].is_refusing = true;
            self.reroute_rows(&failed_rows, node_index);
        }
        pending_rows.retain(|row| !self.resolve_from_blocks(*row));
        if !pending_rows.is_empty() {
            self.unawaited_retries
                .extend(pending_rows.iter().filter(|row| self.transfers[**row].original_row != **row));
            self.submissions.insert(id, Arc::new(Submission { rows: pending_rows, is_refused, ..*submission }));
        }
    }

    /// Returns the rows that are pending at the node, and the rows that another node must get.
    fn record_outcomes(
        &mut self,
        submission: &Submission,
        outcomes: Vec<Outcome>,
        is_tracked: bool,
    ) -> (Vec<usize>, Vec<usize>) {
        let (mut pending_rows, mut failed_rows) = (Vec::new(), Vec::new());
        let node = Some(submission.node_index as u32);
        for (row, outcome) in submission.rows.iter().copied().zip(outcomes) {
            match outcome {
                Outcome::Executed { height, index, status } => {
                    self.record_result(row, TransferResult::Executed(Execution { height, index, status }), node);
                }
                Outcome::Expired => self.record_result(row, TransferResult::Expired, node),
                Outcome::Duplicate { height, .. } => {
                    self.run
                        .record_violation(|| format!("the new reference of row {row} has a result at height {height}"));
                }
                Outcome::Pending => pending_rows.push(row),
                // Another node, or this one after its next block, has the outcome or admits the row.
                Outcome::Unknown | Outcome::Refused(Refusal::BacklogFull | Refusal::TooOld | Refusal::TooEarly) => {
                    failed_rows.push(row)
                }
                Outcome::Refused(refusal) if refusal.is_retryable() => {
                    if is_tracked {
                        self.retry_limited_rows(&[row], submission.node_index, MAX_RETRY_DELAY);
                    }
                }
                Outcome::Refused(refusal) => self.record_result(row, TransferResult::Refused(refusal), node),
            }
        }
        (pending_rows, failed_rows)
    }

    pub(super) fn handle_receipt(&mut self, height: Height, index: u32, receipt: &Receipt) {
        let Some(row) = parse_reference(self.run.id, receipt.reference) else { return };
        let matches_receipt = |id, body: &TransactionBody| {
            let action = Action::Transfer { to: receipt.to.get(), amount: receipt.amount.get() };
            [UNKNOWN_ID, receipt.id].contains(&id) && body.from == receipt.from && body.parse_action() == Ok(action)
        };
        if row < self.transfers.get_first_row() {
            let body = self.retired_refusals.remove(&row);
            if !body.is_some_and(|body| matches_receipt(body.compute_id(&self.run.chain_id), &body)) {
                self.run
                    .record_violation(|| format!("row {row} had its final result before block {height} executed it"));
            }
            return;
        }
        let transfer = self.transfers.get_transfer(row);
        if !transfer.is_some_and(|transfer| matches_receipt(transfer.id, &transfer.transaction.body)) {
            return self.run.record_violation(|| format!("receipt {index} of block {height} differs from row {row}"));
        }
        let transfer = &mut self.transfers[row];
        transfer.id = receipt.id;
        if let Some(earlier) = transfer.certified {
            return self.run.record_violation(|| format!("row {row} executed at {earlier:?} and in block {height}"));
        }
        transfer.certified = Some(Execution { height, index, status: receipt.status });
        if !transfer.is_awaited {
            self.resolve_from_blocks(row);
        }
    }

    pub(super) fn handle_block_end(&mut self, block: BlockRecord) {
        self.counters.followed_height = block.height;
        let network_height = self.run.network_height.fetch_max(block.height, Ordering::Relaxed);
        let previous_block_us = std::mem::replace(&mut self.last_block_us, self.now_us);
        if block.height <= self.answered_height {
            self.last_activity_us = self.now_us;
        }
        let mut retries = std::mem::take(&mut self.unawaited_retries);
        retries.retain(|row| !self.resolve_from_blocks(*row));
        self.unawaited_retries = retries;
        // After a full block, or while this client lags, a missing receipt does not mean that the transfer is late.
        if network_height <= block.height + self.run.count_blocks_in(Duration::from_millis(500)) / 2 {
            // With the burst pool (C6), blocks can exceed this size for minutes, so they only delay a hedge.
            let is_full = block.receipt_count as u64 > self.run.membership.get_block_limit() * 7 / 8;
            let queue_delay_us = if is_full { COPY_MARK_DURATION.as_micros() as u64 } else { 0 };
            self.passed_over_us = self.passed_over_us.max(previous_block_us.saturating_sub(queue_delay_us));
        }
        self.record_bypassed_nodes();
    }

    pub(super) fn is_row_resolved(&self, row: usize) -> bool {
        self.transfers.get_transfer(row).is_none_or(Transfer::is_resolved)
    }

    /// Stops relying on a waiting request for the row, and returns whether the row is now resolved.
    pub(super) fn resolve_from_blocks(&mut self, row: usize) -> bool {
        if self.is_row_resolved(row) {
            return true;
        }
        self.transfers[row].is_awaited = false;
        let Some(execution) = self.transfers[self.transfers[row].original_row].certified else { return false };
        self.record_result(row, TransferResult::Executed(execution), None);
        true
    }

    pub(super) fn record_result(&mut self, row: usize, result: TransferResult, answering_node: Option<u32>) {
        let transfer = &mut self.transfers[row];
        if transfer.is_resolved() {
            let first = transfer.result;
            if first != result && !matches!(result, TransferResult::Refused(_)) {
                self.run.record_violation(|| format!("row {row} was {first:?}, then {result:?} at {answering_node:?}"));
            }
            return;
        }
        (transfer.result, transfer.resolved_us, transfer.answering_node) = (result, self.now_us, answering_node);
        if let TransferResult::Executed(execution) = result {
            self.answered_height = self.answered_height.max(execution.height);
        }
        self.resolved_count += 1;
        self.last_activity_us = self.now_us;
    }
}
