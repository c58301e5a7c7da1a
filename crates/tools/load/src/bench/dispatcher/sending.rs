//! Queues the rows that are due, and sends each node's queue as one request.

use std::sync::Arc;
use std::time::Duration;

use qledger_client::RequestKind;
use qledger_schema::{CLIENT_BATCH_TRANSACTIONS, MAX_SUBMISSION_TRANSACTIONS};
use tokio::sync::mpsc::{self, error::TryRecvError};

use super::{Dispatcher, Event, Submission};
use crate::bench::Transfer;
use crate::bench::signer::Slice;

/// How long a request waits at the node. Afterwards its rows get their results from the certified blocks.
const WAIT_DURATION: Duration = Duration::from_secs(10);
const MAX_WAITING_REQUESTS_PER_NODE: usize = 320;
/// Requests per node that do not wait. Beyond it, rows accumulate into larger requests.
const MAX_IMMEDIATE_REQUESTS_PER_NODE: usize = 8;
/// Without a block for this many intervals, the chain counts as halted.
const HALT_INTERVAL_COUNT: u32 = 4;
/// Larger groups during a halt keep the number of tracked submissions small.
const HALT_GROUP_INTERVAL_US: u64 = 100_000;

impl Dispatcher {
    /// Returns false after the last row.
    pub(super) fn admit_due_rows(&mut self, signed: &mut Slice, slices: &mut mpsc::Receiver<Slice>) -> bool {
        let routes = self.route_entry_nodes();
        loop {
            while let Some(mut transfer) = signed.next_if(|transfer| transfer.scheduled_us <= self.now_us) {
                let (row, node_index) = (self.transfers.count_rows(), routes[transfer.entry_node as usize]);
                if transfer.original_row != row {
                    let Transfer { transaction, id, original_row, .. } = self.transfers[transfer.original_row];
                    transfer = Transfer { transaction, id, original_row, ..transfer };
                }
                self.counters.max_lateness_us = self.counters.max_lateness_us.max(self.now_us - transfer.scheduled_us);
                self.transfers.push_transfer(transfer);
                self.last_activity_us = self.now_us;
                match node_index {
                    _ if self.run.options.is_single => self.start_payment(row),
                    Some(node_index) => self.nodes[node_index].queue.push(row),
                    None => self.overflow.push_back(row),
                }
            }
            if signed.peek().is_some() {
                return true;
            }
            match slices.try_recv() {
                Ok(slice) => *signed = slice,
                Err(error) => return error == TryRecvError::Empty,
            }
        }
    }

    pub(super) fn flush_queues(&mut self) {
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
            let is_waiting = is_current && self.allows_waiting_request(node_index);
            let node = &mut self.nodes[node_index];
            if !node.queue.is_empty() && (is_waiting || node.immediate_request_count < MAX_IMMEDIATE_REQUESTS_PER_NODE)
            {
                let rows: Vec<_> = node.queue.drain(..node.queue.len().min(MAX_SUBMISSION_TRANSACTIONS)).collect();
                for request_rows in self.pack_requests(&rows) {
                    self.send_submission(node_index, request_rows, is_waiting, None);
                }
            }
        }
    }

    fn allows_waiting_request(&self, node_index: usize) -> bool {
        self.waiting_request_count < self.run.options.max_waiting_requests
            && self.nodes[node_index].waiting_request_count < MAX_WAITING_REQUESTS_PER_NODE
    }

    /// A marked request must hold no other rows, so it bypasses the node's queue.
    pub(super) fn send_copy(&mut self, node_index: usize, rows: &[usize], original_sent_us: u64) {
        for request_rows in self.pack_requests(rows) {
            let is_waiting = self.allows_waiting_request(node_index);
            self.send_submission(node_index, request_rows, is_waiting, Some(original_sent_us));
        }
    }

    /// A row of a bulk is sent with all the others, also those that are resolved or queued elsewhere.
    fn pack_requests(&self, rows: &[usize]) -> Vec<Vec<usize>> {
        let is_linked =
            |row: &usize| self.transfers.get_transfer(*row).is_some_and(|transfer| transfer.transaction.is_linked());
        let (mut requests, mut unit) = (Vec::<Vec<usize>>::new(), 0..0);
        for &row in rows {
            if !unit.contains(&row) && !self.is_row_resolved(row) {
                let preceding_count = (0..row).rev().take_while(is_linked).count();
                unit = row - preceding_count..row + 1 + (row..).take_while(is_linked).count();
                match requests.last_mut().filter(|request| request.len() + unit.len() <= CLIENT_BATCH_TRANSACTIONS) {
                    Some(request) => request.extend(unit.clone()),
                    None => requests.push(unit.clone().collect()),
                }
            }
        }
        requests
    }

    fn send_submission(
        &mut self,
        node_index: usize,
        rows: Vec<usize>,
        is_waiting: bool,
        original_sent_us: Option<u64>,
    ) {
        let transaction_count = rows.iter().filter(|row| self.transfers[**row].submission_count == 0).count();
        self.run.get_nodes().record_request(RequestKind::Submission { transaction_count });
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
        self.lowest_rows_in_flight.extend(rows.iter().min().map(|row| (id, *row)));
        let (sent_us, is_refused) = (self.now_us, false);
        let submission =
            Arc::new(Submission { id, node_index, sent_us, original_sent_us, is_refused, is_waiting, rows });
        self.submissions.insert(id, submission.clone());
        let (run, events) = (self.run.clone(), self.events.clone());
        tokio::spawn(async move {
            let wait = if is_waiting { WAIT_DURATION } else { Duration::ZERO };
            let node = run.get_nodes().get_node(node_index).with_copy_mark(original_sent_us.is_some());
            let answer = node.submit_batch(&run.chain_id, &transactions, wait).await;
            let _ = events.send(Event::Answer { submission, answer }).await;
        });
    }
}
