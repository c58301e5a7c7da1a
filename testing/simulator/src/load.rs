//! A steady open-loop load, and the latency and traffic that it causes.

use std::ops::Range;

use qledger_replica::{Event, Stage};
use qledger_types::{Batch, Hash, Height, Outputs, Reference};
use rustc_hash::FxHashMap;

use crate::Checked;
use crate::cost_model::Traffic;
use crate::node::NodeIndex;
use crate::world::{Task, World};

#[derive(Debug, Clone)]
pub struct Load {
    pub transfers_per_second: u64,
    pub period_ms: Range<u64>,
    /// Each millisecond's transfers enter at a random one of these. No client resends.
    pub entry_nodes: Vec<usize>,
    /// Transfers that enter at these count only for [`LoadReport::faulty_p99_ms`].
    pub faulty_nodes: Vec<usize>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct LoadReport {
    /// From the submission until the entry node finalizes the transfer. `u64::MAX` if it never does.
    pub p50_ms: u64,
    pub p99_ms: u64,
    pub max_ms: u64,
    /// The highest p99 of the finalized transfers that were submitted within 5 s of any whole second.
    pub window_p99_ms: u64,
    pub faulty_p99_ms: u64,
    /// From the submission until over two thirds of the nodes hold a batch with the transfer.
    pub spread_p50_ms: u64,
    pub spread_p99_ms: u64,
    /// Means at the entry nodes that are not faulty: from the submission to the batch, and from there to the proposal.
    pub mean_batch_wait_ms: u64,
    pub mean_proposal_wait_ms: u64,
    /// Between the first finalizations of consecutive heights.
    pub block_interval_p50_ms: u64,
    pub block_interval_p99_ms: u64,
    pub max_block_transaction_count: u64,
    /// The longest time from a proposal's arrival until a node that is not faulty held its batches, or had fetched the block.
    pub max_batch_wait_ms: u64,
    /// Means over the nodes, during the load.
    pub control_messages_per_second: u64,
    pub bulk_messages_per_second: u64,
    pub mean_upload_bytes_per_second: u64,
    pub max_upload_bytes_per_second: u64,
}

#[derive(Default)]
pub struct LoadRecorder {
    /// The entry node and submission time of each transfer that no block includes yet.
    submissions: FxHashMap<Reference, (NodeIndex, u64)>,
    /// The submission times of the included transfers, until their entry node finalizes that height.
    included: FxHashMap<(Height, NodeIndex), Vec<u64>>,
    recorded_height: Height,
    /// Each with its submission time.
    latencies_ms: Vec<(u64, u64)>,
    submitted_count: usize,
    proposal_times_ms: FxHashMap<(NodeIndex, Height), u64>,
    max_batch_wait_ms: u64,
    faulty_nodes: Vec<usize>,
    faulty_latencies_ms: Vec<u64>,
    holder_counts: FxHashMap<Hash, usize>,
    spread_times_ms: FxHashMap<Reference, u64>,
    batch_waits_ms: FxHashMap<Reference, u64>,
    first_proposal_times_ms: FxHashMap<(NodeIndex, Height), u64>,
    /// From each submission until its entry node had the proposal.
    proposal_latencies_ms: Vec<u64>,
    /// The time of the first finalization, and the transaction count, of each block with a submitted transfer.
    blocks: Vec<(u64, u64)>,
    /// Of each node, during the load.
    traffic: Vec<Traffic>,
}

fn compute_percentile(mut samples: Vec<u64>, percent: usize) -> u64 {
    samples.sort_unstable();
    samples.get(samples.len() * percent / 100).copied().unwrap_or(0)
}

fn compute_mean(samples: impl ExactSizeIterator<Item = u64>) -> u64 {
    let sample_count = samples.len().max(1) as u64;
    samples.sum::<u64>() / sample_count
}

impl LoadRecorder {
    pub fn record_holder(&mut self, holder: NodeIndex, hash: Hash, batch: &Batch, node_count: usize, now_ms: u64) {
        // A sample, because every node stores every transaction.
        for reference in batch.get_transactions().iter().step_by(16).map(|transaction| transaction.body.reference) {
            if let Some((node, time_ms)) = self.submissions.get(&reference)
                && *node == holder
                && !self.faulty_nodes.contains(node)
            {
                self.batch_waits_ms.entry(reference).or_insert(now_ms - time_ms);
            }
        }
        let holder_count = self.holder_counts.entry(hash).or_default();
        *holder_count += 1;
        if *holder_count != node_count * 2 / 3 + 1 {
            return;
        }
        for reference in batch.get_transactions().iter().map(|transaction| transaction.body.reference) {
            if let Some((node, time_ms)) = self.submissions.get(&reference)
                && !self.faulty_nodes.contains(node)
            {
                self.spread_times_ms.entry(reference).or_insert(now_ms - time_ms);
            }
        }
    }

    pub fn record_stage(&mut self, node: NodeIndex, height: Height, stage: Stage, now_ms: u64) {
        if self.submitted_count == 0 || self.faulty_nodes.contains(&node) {
            return;
        }
        if stage == Stage::ProposalReceived {
            self.proposal_times_ms.insert((node, height), now_ms);
            self.first_proposal_times_ms.entry((node, height)).or_insert(now_ms);
        } else if matches!(stage, Stage::BatchesResolved | Stage::Finalized)
            && let Some(proposal_ms) = self.proposal_times_ms.remove(&(node, height))
        {
            self.max_batch_wait_ms = self.max_batch_wait_ms.max(now_ms - proposal_ms);
        }
    }

    pub fn record_commit(&mut self, node: NodeIndex, height: Height, outputs: &Outputs, now_ms: u64) {
        if height > self.recorded_height {
            self.recorded_height = height;
            let transaction_count = outputs.get_receipts().len() as u64;
            self.blocks.extend((!self.submissions.is_empty()).then_some((now_ms, transaction_count)));
            for receipt in outputs.get_receipts() {
                if let Some((entry_node, time_ms)) = self.submissions.remove(&receipt.reference) {
                    self.included.entry((height, entry_node)).or_default().push(time_ms);
                }
            }
        }
        let times_ms = self.included.remove(&(height, node)).unwrap_or_default();
        if self.faulty_nodes.contains(&node) {
            return self.faulty_latencies_ms.extend(times_ms.into_iter().map(|time_ms| now_ms - time_ms));
        }
        let proposal_ms = self.first_proposal_times_ms.remove(&(node, height)).unwrap_or(now_ms);
        self.proposal_latencies_ms.extend(times_ms.iter().map(|time_ms| proposal_ms.saturating_sub(*time_ms)));
        self.latencies_ms.extend(times_ms.into_iter().map(|time_ms| (now_ms - time_ms, time_ms)));
    }

    pub fn build_report(&mut self, load: &Load) -> LoadReport {
        self.latencies_ms.sort_unstable();
        let get_percentile_ms = |percent: usize| {
            self.latencies_ms
                .get(self.submitted_count.saturating_sub(1) * percent / 100)
                .map_or(u64::MAX, |(latency_ms, _)| *latency_ms)
        };
        let compute_window_p99_ms = |start_ms| {
            let samples = self.latencies_ms.iter().filter(|(_, time_ms)| (start_ms..start_ms + 5000).contains(time_ms));
            samples.clone().nth(samples.count() * 99 / 100).map(|(latency_ms, _)| *latency_ms)
        };
        let duration_ms = load.period_ms.end - load.period_ms.start;
        let list_rates = |get_count: fn(&Traffic) -> u64| {
            self.traffic.iter().map(move |traffic| get_count(traffic) * 1000 / duration_ms)
        };
        let mean_batch_wait_ms = compute_mean(self.batch_waits_ms.values().copied());
        let block_intervals_ms = Vec::from_iter(self.blocks.windows(2).map(|pair| pair[1].0 - pair[0].0));
        LoadReport {
            p50_ms: get_percentile_ms(50),
            p99_ms: get_percentile_ms(99),
            max_ms: get_percentile_ms(100),
            window_p99_ms: load
                .period_ms
                .clone()
                .step_by(1000)
                .filter_map(compute_window_p99_ms)
                .max()
                .unwrap_or(u64::MAX),
            faulty_p99_ms: compute_percentile(self.faulty_latencies_ms.clone(), 99),
            spread_p50_ms: compute_percentile(self.spread_times_ms.values().copied().collect(), 50),
            spread_p99_ms: compute_percentile(self.spread_times_ms.values().copied().collect(), 99),
            mean_batch_wait_ms,
            mean_proposal_wait_ms: compute_mean(self.proposal_latencies_ms.iter().copied())
                .saturating_sub(mean_batch_wait_ms),
            block_interval_p50_ms: compute_percentile(block_intervals_ms.clone(), 50),
            block_interval_p99_ms: compute_percentile(block_intervals_ms, 99),
            max_block_transaction_count: self.blocks.iter().map(|(_, count)| *count).max().unwrap_or(0),
            max_batch_wait_ms: self.max_batch_wait_ms,
            control_messages_per_second: compute_mean(list_rates(|traffic| traffic.received_control_count)),
            bulk_messages_per_second: compute_mean(list_rates(|traffic| traffic.received_bulk_count)),
            mean_upload_bytes_per_second: compute_mean(list_rates(|traffic| traffic.sent_bytes)),
            max_upload_bytes_per_second: list_rates(|traffic| traffic.sent_bytes).max().unwrap_or(0),
        }
    }
}

impl World {
    pub fn submit_load(&mut self) -> Checked {
        let Some(Load { transfers_per_second, period_ms, entry_nodes, faulty_nodes }) = &self.scenario.load else {
            return Ok(());
        };
        if self.now_ms == period_ms.start || self.now_ms == period_ms.end {
            self.load_recorder.traffic =
                self.nodes.iter_mut().map(|node| std::mem::take(&mut node.resources.traffic)).collect();
        }
        if self.now_ms == period_ms.end {
            return Ok(());
        }
        let node = entry_nodes[self.rng.usize(..entry_nodes.len())];
        let indexes = transfers_per_second * self.now_ms / 1000..transfers_per_second * (self.now_ms + 1) / 1000;
        let transactions: Vec<_> = indexes.map(|_| self.clients.build_transaction()).collect();
        let recorder = &mut self.load_recorder;
        recorder.faulty_nodes.clone_from(faulty_nodes);
        recorder.submitted_count += if faulty_nodes.contains(&node) { 0 } else { transactions.len() };
        recorder
            .submissions
            .extend(transactions.iter().map(|transaction| (transaction.body.reference, (node, self.now_ms))));
        self.schedule_task(1, Task::SubmitLoad);
        self.step_node(node, Event::Intake(transactions[..].into()))
    }
}
