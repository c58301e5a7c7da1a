//! Moves rows between the nodes' queues. The client's `NodeSet` decides when a node is unavailable, when a submission
//! is late, and whether it may be hedged.

use std::time::Duration;

use qledger_client::{COPY_MARK_DURATION, ClientOptions, NodeHealth, RETRY_DELAY, RequestKind, compute_backoff};
use qledger_schema::Refusal;

use super::{Dispatcher, Submission};
use crate::bench::TransferResult;

/// A check visits every tracked submission, and a backlog has thousands.
const HEDGE_CHECK_INTERVAL_US: u64 = 25_000;

impl Dispatcher {
    /// The best-ranked accepting node after `previous_index`, or else that node itself if it accepts.
    fn find_accepting_after(&self, previous_index: usize) -> Option<usize> {
        let (node_set, is_accepting) = (self.run.get_nodes(), |index: &usize| self.nodes[*index].is_accepting());
        let others = node_set.list_indexes(previous_index).skip(1).filter(is_accepting);
        node_set.select_node(others).or(Some(previous_index).filter(is_accepting))
    }

    /// For each entry node, the node that gets its new rows. Those of unhealthy nodes are spread over the others.
    pub(super) fn route_entry_nodes(&mut self) -> Vec<Option<usize>> {
        let node_set = self.run.get_nodes();
        let mut usable = Vec::from_iter((0..self.nodes.len()).filter(|index| self.nodes[*index].is_accepting()));
        let is_healthy = |index: &usize| node_set.get_health(*index) == NodeHealth::Healthy;
        let healthy = Vec::from_iter(usable.iter().copied().filter(is_healthy));
        // If most nodes are slow, the cause is the load, which must not be concentrated on the others.
        if healthy.len() * 2 >= usable.len() {
            usable = healthy;
        }
        self.fallback_index += 1;
        let fallback = usable.get(self.fallback_index % usable.len().max(1)).copied();
        (0..self.nodes.len()).map(|index| usable.binary_search(&index).map_or(fallback, |_| Some(index))).collect()
    }

    /// Resolves what the certified blocks decide, and queues the other rows for the next node, so that repeated
    /// failures lead a row to every node in turn.
    pub(super) fn reroute_rows(&mut self, rows: &[usize], failed_index: usize) {
        let rows: Vec<_> = rows.iter().copied().filter(|row| !self.resolve_from_blocks(*row)).collect();
        if rows.is_empty() {
            return;
        }
        // The ranking could alternate between two nodes that both lose the rows.
        let next_index = match self.transfers[rows[0]].submission_count {
            0..=1 => self.find_accepting_after(failed_index),
            _ => self.run.get_nodes().list_indexes(failed_index + 1).find(|index| self.nodes[*index].is_accepting()),
        };
        match next_index {
            Some(node_index) => self.nodes[node_index].queue.extend(rows),
            None => self.overflow.extend(rows),
        }
    }

    /// Whether a client's call for `row` would have ended.
    fn has_timed_out(&self, row: usize) -> bool {
        Duration::from_micros(self.now_us - self.transfers[row].scheduled_us) >= ClientOptions::default().timeout
    }

    /// Sends rate-limited rows to the next node: at once after their first submission, else after `delay` (K8).
    pub(super) fn retry_limited_rows(&mut self, rows: &[usize], node_index: usize, delay: Duration) {
        let step_us = RETRY_DELAY.as_micros() as u64;
        for &row in rows {
            if self.resolve_from_blocks(row) {
                continue;
            }
            let transfer = &mut self.transfers[row];
            transfer.limited_count = transfer.limited_count.saturating_add(1);
            // A refused resend says nothing about a copy that a node has accepted.
            if transfer.limited_count >= transfer.submission_count && self.has_timed_out(row) {
                self.record_result(row, TransferResult::Refused(Refusal::BacklogFull), Some(node_index as u32));
                continue;
            }
            // Rounded, so that the rows of one request stay in few requests.
            let age = Duration::from_micros((self.now_us - self.transfers[row].scheduled_us) / step_us * step_us);
            let backoff_us = compute_backoff(delay, age).as_micros() as u64;
            let retry_us = self.now_us + if self.transfers[row].submission_count > 1 { backoff_us } else { 0 };
            self.backoff.entry((retry_us, node_index)).or_default().push(row);
        }
    }

    pub(super) fn retry_due_rows(&mut self) {
        while let Some(entry) = self.backoff.first_entry().filter(|entry| entry.key().0 <= self.now_us) {
            let ((_, node_index), rows) = entry.remove_entry();
            self.reroute_rows(&rows, node_index);
        }
    }

    /// Reroutes what the node may not have passed on. Older submissions are left to [`Self::hedge_late_submissions`].
    pub(super) fn handle_unavailable_node(&mut self, node_index: usize) {
        let was_unavailable = std::mem::replace(&mut self.nodes[node_index].is_unavailable, true);
        if was_unavailable || !self.run.get_nodes().is_any_available() {
            return;
        }
        let cutoff_us = self.now_us.saturating_sub(3 * self.run.options.stall_timeout.as_micros() as u64);
        let recent = self.submissions.values().rev().take_while(|submission| submission.sent_us >= cutoff_us);
        for submission in Vec::from_iter(recent.filter(|submission| submission.node_index == node_index).cloned()) {
            self.submissions.remove(&submission.id);
            self.reroute_rows(&submission.rows, node_index);
        }
    }

    /// Hedges the submissions at slow nodes, and the late ones that were refused or that the blocks have passed over.
    pub(super) fn hedge_late_submissions(&mut self) {
        if self.now_us - self.last_hedge_check_us < HEDGE_CHECK_INTERVAL_US {
            return;
        }
        self.last_hedge_check_us = self.now_us;
        let run = self.run.clone();
        let node_set = run.get_nodes();
        let healths = Vec::from_iter((0..self.nodes.len()).map(|index| node_set.get_health(index)));
        let may_hedge_early = healths.contains(&NodeHealth::Healthy);
        let mut next_id = 0;
        while let Some((_, submission)) = self.submissions.range(next_id..).next() {
            let (submission, kind) = (submission.clone(), submission.get_kind());
            let Submission { id, node_index, sent_us, .. } = *submission;
            next_id = id + 1;
            let may_be_lost = submission.is_refused || sent_us < self.passed_over_us;
            if !may_be_lost && !may_hedge_early {
                continue;
            }
            let Some(row) = submission.rows.iter().copied().find(|row| !self.is_row_resolved(*row)) else {
                self.submissions.remove(&id);
                continue;
            };
            let hedge_count = u32::from(self.transfers[row].submission_count) - 1;
            let age = Duration::from_micros(self.now_us - sent_us);
            let is_late = may_be_lost && age > node_set.get_hedge_delay(kind, hedge_count);
            if !is_late && (!may_hedge_early || healths[node_index] == NodeHealth::Healthy) {
                continue;
            }
            let next_index = self.find_accepting_after(node_index).unwrap_or(node_index);
            if !is_late && !node_set.allows_early_hedge(kind, hedge_count, node_index, next_index) {
                continue;
            }
            let transaction_count = submission.rows.iter().filter(|row| !self.resolve_from_blocks(**row)).count();
            if transaction_count > 0
                && !node_set.reserve_hedge(RequestKind::Submission { transaction_count }, hedge_count, next_index)
            {
                break;
            }
            self.submissions.remove(&id);
            let original_sent_us = submission.original_sent_us.unwrap_or(sent_us);
            if Duration::from_micros(self.now_us - original_sent_us) < COPY_MARK_DURATION
                && !self.nodes[node_index].is_unavailable
            {
                self.send_copy(next_index, &submission.rows, original_sent_us);
            } else {
                self.reroute_rows(&submission.rows, node_index);
            }
            if !kind.is_bulk() && self.lowest_rows_in_flight.contains_key(&id) {
                self.bypassed.insert(id, submission);
            }
        }
    }

    /// Reports each node that still owes the answer to a hedged submission whose rows are all resolved.
    pub(super) fn record_bypassed_nodes(&mut self) {
        let mut bypassed = std::mem::take(&mut self.bypassed);
        let is_resolved = |rows: &[usize]| rows.iter().all(|row| self.is_row_resolved(*row));
        for (_, submission) in bypassed.extract_if(.., |_, submission| is_resolved(&submission.rows)) {
            self.run.get_nodes().record_bypass(submission.node_index);
        }
        self.bypassed = bypassed;
    }
}
