//! Chooses another node for the rows of a failed, stalled or overdue submission.

use super::Dispatcher;

/// Limits overdue resends to this fraction of each block, so that they cannot multiply an overload.
const RESEND_BUDGET_DIVISOR: usize = 10;
const MIN_RESEND_BUDGET: usize = 16_384;
const MAX_BACKOFF_EXPONENT: u16 = 3;

impl Dispatcher {
    /// The first accepting node after `previous_index`, wrapping around to that node itself.
    fn find_accepting_after(&self, previous_index: usize) -> Option<usize> {
        let mut indexes = (1..=self.nodes.len()).map(|offset| (previous_index + offset) % self.nodes.len());
        indexes.find(|index| self.nodes[*index].is_accepting())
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

    /// Reroutes what the node may not have passed on. Older submissions are left to [`Self::reroute_overdue`].
    pub(super) fn handle_unavailable_node(&mut self, node_index: usize) {
        let was_unavailable = std::mem::replace(&mut self.nodes[node_index].is_unavailable, true);
        if was_unavailable || self.nodes.iter().all(|node| node.is_unavailable) {
            return;
        }
        let cutoff_us = self.now_us.saturating_sub(3 * self.run.options.stall_timeout.as_micros() as u64);
        let recent = self.submissions.values().rev().take_while(|submission| submission.sent_us >= cutoff_us);
        for submission in Vec::from_iter(recent.filter(|submission| submission.node_index == node_index).cloned()) {
            self.submissions.remove(&submission.id);
            self.reroute_rows(&submission.rows, node_index);
        }
    }

    /// Reroutes submissions that a whole block has passed over. The timeout doubles with each attempt.
    pub(super) fn reroute_overdue(&mut self, previous_block_us: u64, receipt_count: usize) {
        let mut row_budget = MIN_RESEND_BUDGET.max(receipt_count / RESEND_BUDGET_DIVISOR);
        let timeout_us = self.run.options.stall_timeout.max(self.run.get_block_interval()).as_micros() as u64;
        let old = self.submissions.values().take_while(|submission| submission.sent_us < previous_block_us);
        let overdue = old.filter(|submission| {
            let exponent = (self.transfers[submission.rows[0]].submission_count - 1).min(MAX_BACKOFF_EXPONENT);
            self.now_us - submission.sent_us > (timeout_us * 3 / 2) << exponent
        });
        for submission in Vec::from_iter(overdue.cloned()) {
            if row_budget == 0 {
                break;
            }
            let unresolved_count = submission.rows.iter().filter(|row| !self.resolve_from_blocks(**row)).count();
            row_budget = row_budget.saturating_sub(unresolved_count);
            self.submissions.remove(&submission.id);
            self.reroute_rows(&submission.rows, submission.node_index);
        }
    }
}
