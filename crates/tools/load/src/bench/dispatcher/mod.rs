//! Submits rows on schedule, sends them again after failures, and records their results.
//!
//! An unresolved row is in exactly one of: a node's queue, the overflow queue, the backoff queue, or a
//! tracked submission.

mod results;
mod retirement;
mod routing;
mod sending;
mod single;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use qledger_client::{BatchOutcomes, ClientError, RequestKind, TransactionOutcome};
use qledger_types::{Height, Receipt, TransactionBody};
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;
use tokio::time::MissedTickBehavior;

use super::signer::Slice;
use super::summary::RetiredRows;
use super::{BlockRecord, Progress, Run, TransferLog};

pub enum Event {
    Answer { submission: Arc<Submission>, answer: Result<BatchOutcomes, ClientError> },
    NodeAvailable { node_index: usize, intake_capacity: u64 },
    NodeUnavailable { node_index: usize },
    Receipts { height: Height, receipts: Arc<Vec<Receipt>>, range: Range<usize> },
    BlockEnd(BlockRecord),
}

/// The rows of one request.
pub struct Submission {
    id: u64,
    node_index: usize,
    sent_us: u64,
    /// Of a marked copy, when the original was sent.
    original_sent_us: Option<u64>,
    /// A node refused this marked copy. Its original may have failed too, so the rows may be at no node.
    is_refused: bool,
    is_waiting: bool,
    rows: Vec<usize>,
}

impl Submission {
    fn get_kind(&self) -> RequestKind {
        RequestKind::Submission { transaction_count: self.rows.len() }
    }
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
    /// The result of the latest probe.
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
    /// Rate-limited rows, by retry time and by the node that refused them last.
    backoff: BTreeMap<(u64, usize), Vec<usize>>,
    /// Submissions that were hedged while their node had given no result.
    bypassed: BTreeMap<u64, Arc<Submission>>,
    /// By submission id, for each request without an answer.
    lowest_rows_in_flight: FxHashMap<u64, usize>,
    /// The rows below it have results that the followed blocks cover.
    final_row_count: usize,
    retired_rows: std::sync::mpsc::Sender<RetiredRows>,
    /// The retired rows that may still get a receipt.
    retired_refusals: FxHashMap<usize, TransactionBody>,
    /// Rows whose `send_payment` call ended without a receipt.
    abandoned_count: usize,
    /// The row, return time and outcome of each `send_payment` call that ended since the last tick. The event queue
    /// would limit their rate to its length per scheduling delay.
    returned_calls: Arc<parking_lot::Mutex<Vec<(usize, u64, TransactionOutcome)>>>,
    submissions: BTreeMap<u64, Arc<Submission>>,
    /// Retry rows without a waiting request. A receipt's reference names only the original row.
    unawaited_retries: Vec<usize>,
    waiting_request_count: usize,
    fallback_index: usize,
    resolved_count: usize,
    /// The highest height that any result depends on. The run follows the chain at least that far.
    answered_height: Height,
    now_us: u64,
    last_activity_us: u64,
    last_flush_us: u64,
    last_block_us: u64,
    last_hedge_check_us: u64,
    /// The blocks have passed over the submissions from before this time.
    passed_over_us: u64,
    counters: Counters,
}

impl Dispatcher {
    pub fn new(
        run: Arc<Run>,
        first_height: Height,
        events: mpsc::Sender<Event>,
        retired_rows: std::sync::mpsc::Sender<RetiredRows>,
    ) -> Self {
        Self {
            nodes: vec![EntryNode::default(); run.get_nodes().count_nodes()],
            transfers: TransferLog::default(),
            overflow: VecDeque::new(),
            backoff: BTreeMap::new(),
            bypassed: BTreeMap::new(),
            lowest_rows_in_flight: FxHashMap::default(),
            final_row_count: 0,
            retired_rows,
            retired_refusals: FxHashMap::default(),
            abandoned_count: 0,
            returned_calls: Arc::default(),
            submissions: BTreeMap::new(),
            unawaited_retries: Vec::new(),
            waiting_request_count: 0,
            fallback_index: 0,
            resolved_count: 0,
            answered_height: first_height,
            now_us: 0,
            last_activity_us: 0,
            last_flush_us: 0,
            last_block_us: 0,
            last_hedge_check_us: 0,
            passed_over_us: 0,
            counters: Counters { followed_height: first_height, ..Counters::default() },
            run,
            events,
        }
    }

    pub async fn run_to_end(
        mut self,
        mut slices: mpsc::Receiver<Slice>,
        mut events: mpsc::Receiver<Event>,
    ) -> Counters {
        let mut ticks = tokio::time::interval_at(self.run.start.into(), self.run.options.group_interval);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut signed = Vec::new().into_iter().flatten().peekable();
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
            self.record_returned_calls();
            self.retry_due_rows();
            self.hedge_late_submissions();
            self.flush_queues();
            self.retire_final_rows();
            *self.run.progress.lock() = Progress {
                sent_count: self.transfers.count_rows() as u64,
                resolved_count: self.resolved_count as u64,
                height: self.counters.followed_height,
            };
            if self.is_finished() {
                self.retire_all_rows();
                return self.counters;
            }
        }
    }

    fn is_finished(&self) -> bool {
        let is_complete = self.resolved_count + self.abandoned_count == self.transfers.count_rows()
            && self.counters.followed_height >= self.answered_height;
        let is_idle = Duration::from_micros(self.now_us - self.last_activity_us) > self.run.options.drain_timeout;
        self.run.is_stopped.load(Ordering::Relaxed)
            && (is_complete || is_idle || self.run.is_aborted.load(Ordering::Relaxed))
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Answer { submission, answer } => self.handle_answer(submission, answer),
            Event::NodeAvailable { node_index, intake_capacity } => {
                let node = &mut self.nodes[node_index];
                (node.is_unavailable, node.is_refusing) = (false, intake_capacity == 0);
                node.overflow_credit = intake_capacity as usize;
            }
            Event::NodeUnavailable { node_index } => self.handle_unavailable_node(node_index),
            Event::Receipts { height, receipts, range } => {
                range.for_each(|index| self.handle_receipt(height, index as u32, &receipts[index]));
            }
            Event::BlockEnd(block) => self.handle_block_end(block),
        }
    }
}
