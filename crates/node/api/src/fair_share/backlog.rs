//! One flow's transactions without a receipt, and their limit (D5). It depends only on this node's own receipts, so
//! nothing that other lanes merely send can lower it.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;
use qledger_types::TransactionId;
use tokio::time::Instant;

/// A flow that a block included whole may have this multiple of what it sent during that block, however slow blocks are.
/// A steady flow needs 2. What exceeds the whole block is an overload, and does not count.
const INCLUDED_FLOW_FACTOR: f64 = 3.0;
/// A backlog above the limit, such as a halt's, drains with this part of the flow's receipts.
const DRAIN_FRACTION: f64 = 0.25;

pub struct AdmittedRequest {
    /// Its position among all of the node's admissions.
    pub sequence: u64,
    pub last_id: TransactionId,
    pub transaction_count: usize,
    /// Pacing is excluded.
    pub start_time: Instant,
}

/// What all flows of a node share at one block.
pub struct BlockUpdate {
    /// Requests that started earlier are late.
    pub late_time: Option<Instant>,
    /// The requests up to it are executed, or lost, unless they started after `queue_start`.
    pub completed_sequence: u64,
    pub queue_start: Option<Instant>,
    /// Requests that started earlier had time to enter this block.
    pub omitted_time: Option<Instant>,
    pub receipt_count: usize,
    pub block_gap: Duration,
    pub target_delay: Duration,
    /// Added to each limit, so that the flows converge to equal rates.
    pub guaranteed_count: f64,
    pub follows_halt: bool,
}

#[derive(Default)]
pub struct Backlog {
    requests: VecDeque<AdmittedRequest>,
    transaction_count: usize,
    /// Approximates the receipts within the target delay by exponential decay.
    recent_receipt_count: f64,
    /// `None` unless a request was late at the latest block.
    limit: Option<f64>,
}

impl Backlog {
    pub fn is_late(&self) -> bool {
        self.limit.is_some()
    }

    pub fn is_full(&self, unchecked_count: usize) -> bool {
        self.limit.is_some_and(|limit| (self.transaction_count + unchecked_count) as f64 >= limit)
    }

    pub fn get_oldest_time(&self) -> Option<Instant> {
        self.requests.front().map(|request| request.start_time)
    }

    pub fn push_request(&mut self, request: AdmittedRequest) {
        self.transaction_count += request.transaction_count;
        self.requests.push_back(request);
    }

    /// Removes the completed requests, and sets the limit until the next block. `open_ids` are the `last_id`s without a receipt.
    pub fn finish_block(
        &mut self,
        update: &BlockUpdate,
        unchecked_count: usize,
        open_ids: &mut HashMap<TransactionId, u64>,
    ) {
        let is_late = self.get_oldest_time().is_some_and(|time| Some(time) < update.late_time);
        let (outstanding_count, mut receipt_count) = ((self.transaction_count + unchecked_count) as f64, 0.0);
        let mut queued = Vec::new();
        while let Some(request) = self.requests.pop_front_if(|request| request.sequence <= update.completed_sequence) {
            let may_be_queued = update.queue_start.is_some_and(|start| request.start_time >= start);
            if may_be_queued && open_ids.contains_key(&request.last_id) {
                queued.push(request);
                continue;
            }
            self.transaction_count -= request.transaction_count;
            receipt_count += request.transaction_count as f64;
            open_ids.remove(&request.last_id);
        }
        queued.into_iter().rev().for_each(|request| self.requests.push_front(request));
        let decay_exponent = update.block_gap.div_duration_f64(update.target_delay);
        self.recent_receipt_count = self.recent_receipt_count * (-decay_exponent).exp() + receipt_count;
        // One request may exceed the limit, and must not raise it.
        let previous_limit = self.limit.filter(|_| !update.follows_halt).unwrap_or(f64::INFINITY);
        let draining_limit = outstanding_count.min(previous_limit) - DRAIN_FRACTION * receipt_count;
        let is_included = self.get_oldest_time() >= update.omitted_time;
        let sent_count = self.transaction_count.min(update.receipt_count) as f64;
        let included_limit = if is_included { INCLUDED_FLOW_FACTOR * sent_count } else { 0.0 };
        let target_limit = self.recent_receipt_count.max(included_limit) + update.guaranteed_count;
        self.limit = is_late.then(|| draining_limit.max(target_limit));
    }
}
