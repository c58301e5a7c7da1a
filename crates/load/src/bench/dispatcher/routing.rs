//! Moves rows between the nodes' queues. The client's `NodeSet` decides when a node is unavailable, when a submission
//! is late, and whether it may be hedged.

use std::time::Duration;

use qledger_client::{ClientOptions, MAX_RETRY_DELAY, RequestKind};

use super::Dispatcher;

impl Dispatcher {
    /// The first accepting node after `previous_index`, wrapping around to that node itself.
    fn find_accepting_after(&self, previous_index: usize) -> Option<usize> {
        self.run.get_nodes().list_indexes(previous_index + 1).find(|index| self.nodes[*index].is_accepting())
    }

    /// Spreads the new rows of nodes that do not accept over all that do.
    pub(super) fn select_fallback(&mut self) -> Option<usize> {
        self.fallback_index = self.find_accepting_after(self.fallback_index)?;
        Some(self.fallback_index)
    }

    /// Resolves what the certified blocks decide, and queues the other rows for the next node, so that repeated
    /// failures lead a row to every node in turn.
    pub(super) fn reroute_rows(&mut self, rows: &[usize], failed_index: usize) {
        let rows: Vec<_> = rows.iter().copied().filter(|row| !self.resolve_from_blocks(*row)).collect();
        if rows.is_empty() {
            return;
        }
        match self.find_accepting_after(failed_index) {
            Some(node_index) => self.nodes[node_index].queue.extend(rows),
            None => self.overflow.extend(rows),
        }
    }

    /// Whether a client's call for `row` would have ended.
    pub(super) fn has_timed_out(&self, row: usize) -> bool {
        Duration::from_micros(self.now_us - self.transfers[row].scheduled_us) >= ClientOptions::default().timeout
    }

    /// Sends `row` to the next node at once, or after [`MAX_RETRY_DELAY`] if every node has refused it (K8).
    pub(super) fn retry_limited_row(&mut self, row: usize, node_index: usize) {
        if usize::from(self.transfers[row].submission_count).is_multiple_of(self.nodes.len()) {
            self.transfers[row].is_awaited = false;
            self.backoff.push_back((self.now_us + MAX_RETRY_DELAY.as_micros() as u64, node_index, row));
        } else {
            self.reroute_rows(&[row], node_index);
        }
    }

    pub(super) fn retry_due_rows(&mut self) {
        while let Some((_, node_index, row)) = self.backoff.pop_front_if(|(retry_us, ..)| *retry_us <= self.now_us) {
            self.reroute_rows(&[row], node_index);
        }
    }

    /// Reroutes what the node may not have passed on. Older submissions are left to [`Self::reroute_overdue`].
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

    /// Hedges the late submissions that a whole block has passed over.
    pub(super) fn reroute_overdue(&mut self, previous_block_us: u64) {
        let old = self.submissions.values().take_while(|submission| submission.sent_us < previous_block_us);
        let overdue = old.filter(|submission| {
            let kind = RequestKind::Submission { transaction_count: submission.rows.len() };
            let hedge_count = self.transfers[submission.rows[0]].submission_count - 1;
            let age = Duration::from_micros(self.now_us - submission.sent_us);
            age > self.run.get_nodes().get_hedge_delay(kind, hedge_count.into())
        });
        for submission in Vec::from_iter(overdue.cloned()) {
            let transaction_count = submission.rows.iter().filter(|row| !self.resolve_from_blocks(**row)).count();
            if transaction_count > 0
                && !self.run.get_nodes().reserve_hedge(RequestKind::Submission { transaction_count })
            {
                break;
            }
            self.submissions.remove(&submission.id);
            self.reroute_rows(&submission.rows, submission.node_index);
        }
    }
}
