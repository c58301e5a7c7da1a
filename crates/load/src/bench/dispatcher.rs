//! Submits rows on schedule, sends them again after failures, and records their results.
//!
//! An unresolved row is in exactly one of: a node's queue, the overflow queue, or a tracked submission.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use qledger_client::{BatchOutcomes, ClientError};
use qledger_schema::{MAX_SUBMISSION_TRANSACTIONS, Outcome, Refusal};
use qledger_types::{Action, Height, MAX_BLOCK_TRANSACTIONS, Receipt};
use tokio::sync::mpsc::{self, error::TryRecvError};
use tokio::time::MissedTickBehavior;

use super::signer::parse_reference;
use super::{BlockRecord, Execution, Progress, Run, Transfer, TransferLog, TransferResult};

/// How long a request waits at the node. Afterwards its rows get their results from the certified blocks.
const WAIT_DURATION: Duration = Duration::from_secs(10);
const MAX_WAITING_REQUESTS_PER_NODE: usize = 320;
/// Requests per node that do not wait. Beyond it, rows accumulate into larger requests.
const MAX_IMMEDIATE_REQUESTS_PER_NODE: usize = 8;
/// Without a block for this many intervals, the chain counts as halted.
const HALT_INTERVAL_COUNT: u32 = 4;
/// Larger groups during a halt keep the number of tracked submissions small.
const HALT_GROUP_INTERVAL_US: u64 = 100_000;
/// Limits overdue resends to this fraction of each block, so that they cannot multiply an overload.
const RESEND_BUDGET_DIVISOR: usize = 10;
const MIN_RESEND_BUDGET: usize = 16_384;
const MAX_BACKOFF_EXPONENT: u16 = 3;

pub enum Event {
    Answer { submission: Arc<Submission>, answer: Result<BatchOutcomes, ClientError> },
    NodeAvailable { node_index: usize, intake_capacity: u64, backlog_count: u64 },
    NodeUnavailable { node_index: usize },
    Receipts { height: Height, receipts: Arc<Vec<Receipt>>, range: Range<usize> },
    BlockEnd(BlockRecord),
}

/// The rows of one request.
pub struct Submission {
    id: u64,
    node_index: usize,
    sent_us: u64,
    is_waiting: bool,
    rows: Vec<usize>,
}

#[derive(Debug, Default)]
pub struct Counters {
    pub request_count: u64,
    pub failed_request_count: u64,
    pub last_error: Option<String>,
    /// The longest delay from a row's scheduled time to its routing, which is the generator's own lateness.
    pub max_lateness_us: u64,
    pub followed_height: Height,
}

#[derive(Clone, Default)]
struct EntryNode {
    queue: Vec<usize>,
    waiting_request_count: usize,
    immediate_request_count: usize,
    is_unavailable: bool,
    /// Set by a refusal or a failed request, and cleared by the next status with intake capacity.
    is_refusing: bool,
    /// How many rows of the overflow queue the node may get before its next status.
    overflow_credit: usize,
}

impl EntryNode {
    fn is_accepting(&self) -> bool {
        !self.is_unavailable && !self.is_refusing
    }
}

pub struct Dispatcher {
    run: Arc<Run>,
    events: mpsc::Sender<Event>,
    transfers: TransferLog,
    nodes: Vec<EntryNode>,
    /// Rows that no node accepts at the moment.
    overflow: VecDeque<usize>,
    submissions: BTreeMap<u64, Arc<Submission>>,
    /// Retry rows without a waiting request. A receipt's reference names only the original row.
    unawaited_retries: Vec<usize>,
    waiting_request_count: usize,
    fallback_index: usize,
    resolved_count: usize,
    /// The highest height that any result depends on. The run follows the chain at least that far.
    answered_height: Height,
    backlog_count: u64,
    now_us: u64,
    last_activity_us: u64,
    last_flush_us: u64,
    last_block_us: u64,
    counters: Counters,
}

impl Dispatcher {
    pub fn new(run: Arc<Run>, first_height: Height, events: mpsc::Sender<Event>) -> Self {
        Self {
            nodes: vec![EntryNode::default(); run.nodes.count_nodes()],
            transfers: TransferLog::default(),
            overflow: VecDeque::new(),
            submissions: BTreeMap::new(),
            unawaited_retries: Vec::new(),
            waiting_request_count: 0,
            fallback_index: 0,
            resolved_count: 0,
            answered_height: first_height,
            backlog_count: 0,
            now_us: 0,
            last_activity_us: 0,
            last_flush_us: 0,
            last_block_us: 0,
            counters: Counters { followed_height: first_height, ..Counters::default() },
            run,
            events,
        }
    }

    pub async fn run_to_end(
        mut self,
        mut slices: mpsc::Receiver<Vec<Transfer>>,
        mut events: mpsc::Receiver<Event>,
    ) -> (TransferLog, Counters) {
        let mut ticks = tokio::time::interval_at(self.run.start.into(), self.run.options.group_interval);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut signed = VecDeque::new();
        loop {
            let event = tokio::select! {
                _ = ticks.tick() => None,
                event = events.recv() => event,
            };
            self.now_us = self.run.get_elapsed_us();
            if let Some(event) = event {
                self.handle_event(event);
                continue;
            }
            if !self.run.is_stopped.load(Ordering::Relaxed) && !self.admit_due_rows(&mut signed, &mut slices) {
                self.run.is_stopped.store(true, Ordering::Relaxed);
            }
            self.flush_queues();
            *self.run.progress.lock() = Progress {
                sent_count: self.transfers.count_rows() as u64,
                resolved_count: self.resolved_count as u64,
                height: self.counters.followed_height,
            };
            if self.is_finished() {
                return (self.transfers, self.counters);
            }
        }
    }

    fn is_finished(&self) -> bool {
        let is_complete =
            self.resolved_count == self.transfers.count_rows() && self.counters.followed_height >= self.answered_height;
        let is_idle = Duration::from_micros(self.now_us - self.last_activity_us) > self.run.options.drain_timeout;
        self.run.is_stopped.load(Ordering::Relaxed)
            && (is_complete || is_idle || self.run.is_aborted.load(Ordering::Relaxed))
    }

    /// Returns false after the last row.
    fn admit_due_rows(&mut self, signed: &mut VecDeque<Transfer>, slices: &mut mpsc::Receiver<Vec<Transfer>>) -> bool {
        let mut fallback_index = None;
        loop {
            while let Some(mut transfer) = signed.pop_front_if(|transfer| transfer.scheduled_us <= self.now_us) {
                let (row, mut node_index) = (self.transfers.count_rows(), Some(transfer.entry_node as usize));
                if transfer.original_row != row {
                    let Transfer { transaction, id, original_row, .. } = self.transfers[transfer.original_row];
                    transfer = Transfer { transaction, id, original_row, ..transfer };
                }
                if !self.nodes[transfer.entry_node as usize].is_accepting() {
                    node_index = *fallback_index.get_or_insert_with(|| self.select_fallback());
                }
                match node_index {
                    Some(node_index) => self.nodes[node_index].queue.push(row),
                    None => self.overflow.push_back(row),
                }
                self.counters.max_lateness_us = self.counters.max_lateness_us.max(self.now_us - transfer.scheduled_us);
                self.transfers.push_transfer(transfer);
                self.last_activity_us = self.now_us;
            }
            if !signed.is_empty() {
                return true;
            }
            match slices.try_recv() {
                Ok(slice) => *signed = slice.into(),
                Err(error) => return error == TryRecvError::Empty,
            }
        }
    }

    /// The first accepting node after `previous_index`, wrapping around to that node itself.
    fn find_accepting_after(&self, previous_index: usize) -> Option<usize> {
        let mut indexes = (1..=self.nodes.len()).map(|offset| (previous_index + offset) % self.nodes.len());
        indexes.find(|index| self.nodes[*index].is_accepting())
    }

    /// Spreads the new rows of nodes that do not accept over all that do.
    fn select_fallback(&mut self) -> Option<usize> {
        self.fallback_index = self.find_accepting_after(self.fallback_index)?;
        Some(self.fallback_index)
    }

    /// Resolves what the certified blocks decide, and queues the other rows for the next node, so that repeated
    /// failures lead a row to every node in turn.
    fn reroute_rows(&mut self, rows: &[usize], failed_index: usize) {
        let rows: Vec<_> = rows.iter().copied().filter(|row| !self.resolve_from_blocks(*row)).collect();
        if rows.is_empty() {
            return;
        }
        match self.find_accepting_after(failed_index) {
            Some(node_index) => self.nodes[node_index].queue.extend(rows),
            None => self.overflow.extend(rows),
        }
    }

    fn flush_queues(&mut self) {
        let since_block = Duration::from_micros(self.now_us - self.last_block_us);
        let is_halted = since_block > self.run.get_block_interval() * HALT_INTERVAL_COUNT;
        if is_halted && self.now_us - self.last_flush_us < HALT_GROUP_INTERVAL_US {
            return;
        }
        self.last_flush_us = self.now_us;
        for node_index in 0..self.nodes.len() {
            let node = &mut self.nodes[node_index];
            if !node.is_accepting() {
                let rows = std::mem::take(&mut node.queue);
                self.reroute_rows(&rows, node_index);
                continue;
            }
            let room = MAX_SUBMISSION_TRANSACTIONS.saturating_sub(node.queue.len());
            let overflow_count = self.overflow.len().min(node.overflow_credit).min(room);
            node.overflow_credit -= overflow_count;
            node.queue.extend(self.overflow.drain(..overflow_count));
            // Catching up on a long queue must be paced by the node's answers, which waiting requests are not.
            let is_current = !is_halted && overflow_count == 0 && room > 0;
            let is_waiting = is_current
                && self.waiting_request_count < self.run.options.max_waiting_requests
                && node.waiting_request_count < MAX_WAITING_REQUESTS_PER_NODE;
            if !node.queue.is_empty() && (is_waiting || node.immediate_request_count < MAX_IMMEDIATE_REQUESTS_PER_NODE)
            {
                let rows = node.queue.drain(..node.queue.len().min(MAX_SUBMISSION_TRANSACTIONS)).collect();
                self.send_submission(node_index, rows, is_waiting);
            }
        }
    }

    fn send_submission(&mut self, node_index: usize, rows: Vec<usize>, is_waiting: bool) {
        let mut transactions = Vec::with_capacity(rows.len());
        for row in &rows {
            let transfer = &mut self.transfers[*row];
            transfer.submission_count = transfer.submission_count.saturating_add(1);
            transfer.is_awaited = is_waiting;
            transactions.push(transfer.transaction);
        }
        self.nodes[node_index].waiting_request_count += usize::from(is_waiting);
        self.nodes[node_index].immediate_request_count += usize::from(!is_waiting);
        self.waiting_request_count += usize::from(is_waiting);
        self.counters.request_count += 1;
        let id = self.counters.request_count;
        let submission = Arc::new(Submission { id, node_index, sent_us: self.now_us, is_waiting, rows });
        self.submissions.insert(id, submission.clone());
        let (run, events) = (self.run.clone(), self.events.clone());
        tokio::spawn(async move {
            let wait = if is_waiting { WAIT_DURATION } else { Duration::ZERO };
            let answer = run.nodes.get_node(node_index).client.submit_batch(&run.chain_id, &transactions, wait).await;
            let _ = events.send(Event::Answer { submission, answer }).await;
        });
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Answer { submission, answer } => self.handle_answer(submission, answer),
            Event::NodeAvailable { node_index, intake_capacity, backlog_count } => {
                let node = &mut self.nodes[node_index];
                (node.is_unavailable, node.is_refusing) = (false, intake_capacity == 0);
                node.overflow_credit = intake_capacity as usize;
                self.backlog_count = backlog_count;
            }
            Event::NodeUnavailable { node_index } => self.handle_unavailable_node(node_index),
            Event::Receipts { height, receipts, range } => {
                range.for_each(|index| self.handle_receipt(height, index as u32, &receipts[index]));
            }
            Event::BlockEnd(block) => self.handle_block_end(block),
        }
    }

    fn handle_answer(&mut self, submission: Arc<Submission>, answer: Result<BatchOutcomes, ClientError>) {
        let Submission { id, node_index, is_waiting, .. } = *submission;
        self.nodes[node_index].waiting_request_count -= usize::from(is_waiting);
        self.nodes[node_index].immediate_request_count -= usize::from(!is_waiting);
        self.waiting_request_count -= usize::from(is_waiting);
        // An untracked submission was rerouted already. Its results are still recorded and compared.
        let is_tracked = self.submissions.remove(&id).is_some();
        let (mut pending_rows, mut failed_rows) = (Vec::new(), Vec::new());
        match answer {
            Err(error) => {
                self.counters.failed_request_count += 1;
                self.counters.last_error = Some(error.to_string());
                failed_rows.clone_from(&submission.rows);
            }
            Ok(answer) => {
                for (row, outcome) in submission.rows.iter().copied().zip(answer.outcomes) {
                    let result = match outcome {
                        Outcome::Executed { height, index, status } => {
                            TransferResult::Executed(Execution { height, index, status })
                        }
                        Outcome::Expired => TransferResult::Expired,
                        Outcome::Pending => {
                            pending_rows.push(row);
                            continue;
                        }
                        Outcome::Unknown | Outcome::Refused(Refusal::BacklogFull | Refusal::ExpiryTooFar) => {
                            failed_rows.push(row);
                            continue;
                        }
                        Outcome::Refused(refusal) => TransferResult::Refused(refusal),
                    };
                    self.record_result(row, result, Some(node_index as u32));
                }
            }
        }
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
            self.submissions.insert(id, Arc::new(Submission { rows: pending_rows, ..*submission }));
        }
    }

    /// Reroutes what the node may not have passed on. Older submissions are left to [`Self::reroute_overdue`].
    fn handle_unavailable_node(&mut self, node_index: usize) {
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

    fn handle_receipt(&mut self, height: Height, index: u32, receipt: &Receipt) {
        let Some(row) = parse_reference(self.run.id, receipt.reference) else { return };
        let is_faithful = |transfer: &Transfer| {
            let body = &transfer.transaction.body;
            let action = Action::Transfer { to: receipt.to.get(), amount: receipt.amount.get() };
            transfer.id == receipt.id && body.from == receipt.from && body.parse_action() == Ok(action)
        };
        if row >= self.transfers.count_rows() || !is_faithful(&self.transfers[row]) {
            return self.run.record_violation(|| format!("receipt {index} of block {height} differs from row {row}"));
        }
        let transfer = &mut self.transfers[row];
        if let Some(earlier) = transfer.certified {
            return self.run.record_violation(|| format!("row {row} executed at {earlier:?} and in block {height}"));
        }
        transfer.certified = Some(Execution { height, index, status: receipt.status });
        if !transfer.is_awaited {
            self.resolve_from_blocks(row);
        }
    }

    fn handle_block_end(&mut self, block: BlockRecord) {
        self.counters.followed_height = block.height;
        let network_height = self.run.network_height.fetch_max(block.height, Ordering::Relaxed);
        let previous_block_us = std::mem::replace(&mut self.last_block_us, self.now_us);
        if block.height <= self.answered_height {
            self.last_activity_us = self.now_us;
        }
        let mut retries = std::mem::take(&mut self.unawaited_retries);
        retries.retain(|row| !self.resolve_from_blocks(*row));
        self.unawaited_retries = retries;
        // While a backlog drains, or this client lags, a missing receipt does not mean that the transfer was lost.
        let is_draining = self.backlog_count > 2 * MAX_BLOCK_TRANSACTIONS as u64
            || block.receipt_count > MAX_BLOCK_TRANSACTIONS * 7 / 8;
        if !is_draining && network_height <= block.height + self.run.count_blocks_in(Duration::from_millis(500)) / 2 {
            self.reroute_overdue(previous_block_us, MIN_RESEND_BUDGET.max(block.receipt_count / RESEND_BUDGET_DIVISOR));
        }
    }

    /// Reroutes submissions that a whole block has passed over. The timeout doubles with each attempt.
    fn reroute_overdue(&mut self, previous_block_us: u64, mut row_budget: usize) {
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

    /// Gives up any waiting request for the row, and returns whether the row is now resolved.
    fn resolve_from_blocks(&mut self, row: usize) -> bool {
        self.transfers[row].is_awaited = false;
        let transfer = &self.transfers[row];
        if transfer.is_resolved() {
            return true;
        }
        let result = match self.transfers[transfer.original_row].certified {
            Some(execution) => TransferResult::Executed(execution),
            None if transfer.id.get_expiry_height() <= self.counters.followed_height => TransferResult::Expired,
            None => return false,
        };
        self.record_result(row, result, None);
        true
    }

    fn record_result(&mut self, row: usize, result: TransferResult, answering_node: Option<u32>) {
        let transfer = &mut self.transfers[row];
        if transfer.is_resolved() {
            let first = transfer.result;
            if first != result && !matches!(result, TransferResult::Refused(_)) {
                self.run.record_violation(|| format!("row {row} was {first:?}, then {result:?} at {answering_node:?}"));
            }
            return;
        }
        (transfer.result, transfer.resolved_us, transfer.answering_node) = (result, self.now_us, answering_node);
        self.answered_height = self.answered_height.max(match result {
            TransferResult::Executed(execution) => execution.height,
            TransferResult::Expired => transfer.id.get_expiry_height(),
            _ => 0,
        });
        self.resolved_count += 1;
        self.last_activity_us = self.now_us;
    }
}
