//! Times the stages of each block, and of a sample of this node's intake from its arrival to its durable receipt.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use qledger_replica::{Effect, Event, Report, Stage};
use qledger_types::{Batch, FinalizedBlock, Height, Reference, Round, ValidatorId};

use crate::metrics::Metrics;

const MAX_PENDING_SAMPLES: usize = 1024;
/// A sample without a receipt is dropped after this time, because its transaction may have expired.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(60);
/// A transfer or a block is logged if it takes this much longer than one block interval.
const SLOW_TRANSFER_MARGIN: Duration = Duration::from_millis(200);
const SLOW_BLOCK_MARGIN: Duration = Duration::from_millis(100);
const MIN_LOG_INTERVAL: Duration = Duration::from_millis(500);

/// Selects one reference in 256. The multiplication mixes references that are counters.
fn is_sampled(reference: &Reference) -> bool {
    u128::from_le_bytes(reference.0).wrapping_mul(0x9E37_79B9_7F4A_7C15_F39C_C060_5CED_C835) >> 120 == 0
}

struct Sample {
    intake_time: Instant,
    /// The arrival and the lane of the first batch that holds the transaction.
    batch: Option<(Instant, ValidatorId)>,
}

#[derive(Default)]
struct BlockTrace {
    stage_times: BTreeMap<Stage, Instant>,
    samples: Vec<(Reference, Sample)>,
    round: Round,
    receipt_count: usize,
}

pub struct LatencyTrace {
    metrics: Arc<Metrics>,
    pending: HashMap<Reference, Sample>,
    /// The heights that are not durable yet.
    blocks: BTreeMap<Height, BlockTrace>,
    block_interval: Duration,
    last_finality_time: Instant,
    next_block_log_time: Instant,
    next_transfer_log_time: Instant,
}

/// Returns whether `next_log_time` has passed, and then moves it by [`MIN_LOG_INTERVAL`].
fn poll_log_time(next_log_time: &mut Instant, now: Instant) -> bool {
    (now >= *next_log_time).then(|| *next_log_time = now + MIN_LOG_INTERVAL).is_some()
}

impl LatencyTrace {
    pub fn new(metrics: Arc<Metrics>) -> Self {
        let now = Instant::now();
        Self {
            metrics,
            pending: HashMap::new(),
            blocks: BTreeMap::new(),
            block_interval: Duration::ZERO,
            last_finality_time: now,
            next_block_log_time: now,
            next_transfer_log_time: now,
        }
    }

    pub fn record_event(&mut self, event: &Event, now: Instant) {
        match event {
            Event::Intake(transactions) => {
                let references = transactions.iter().map(|transaction| transaction.body.reference).filter(is_sampled);
                for reference in references.take(MAX_PENDING_SAMPLES - self.pending.len()) {
                    self.pending.entry(reference).or_insert(Sample { intake_time: now, batch: None });
                }
            }
            Event::Committed { height } => {
                while let Some(entry) = self.blocks.first_entry().filter(|entry| entry.key() <= height) {
                    let (height, block) = entry.remove_entry();
                    self.record_durable_block(height, &block, now);
                }
            }
            _ => {}
        }
    }

    pub fn record_effect(&mut self, effect: &Effect, now: Instant) {
        match effect {
            Effect::StoreBatch { batch, .. } if !self.pending.is_empty() => self.record_batch(batch, now),
            Effect::Report(Report::Stage { height, stage }) => {
                let stage_times = &mut self.blocks.entry(*height).or_default().stage_times;
                if !stage_times.contains_key(stage) {
                    if let Some(proposal_time) = stage_times.get(&Stage::ProposalReceived) {
                        self.metrics.record_stage(*stage, now - *proposal_time);
                    }
                    stage_times.insert(*stage, now);
                }
            }
            Effect::Commit { finalized, tip } => {
                let interval_ms = tip.registry.membership.parameters.block_interval_ms;
                self.block_interval = Duration::from_millis(interval_ms.into());
                self.record_finalized_block(finalized, now);
            }
            _ => {}
        }
    }

    fn record_batch(&mut self, batch: &Batch, now: Instant) {
        let references = batch.get_transactions().iter().map(|transaction| transaction.body.reference);
        for reference in references.filter(is_sampled) {
            if let Some(sample) = self.pending.get_mut(&reference) {
                sample.batch.get_or_insert((now, batch.get_header().lane));
            }
        }
    }

    fn record_finalized_block(&mut self, finalized: &FinalizedBlock, now: Instant) {
        let (height, receipts) = (finalized.block.header.height, finalized.outputs.get_receipts());
        let block = self.blocks.entry(height).or_default();
        (block.round, block.receipt_count) = (finalized.certificate.round, receipts.len());
        if !self.pending.is_empty() {
            let references = receipts.iter().map(|receipt| receipt.reference).filter(is_sampled);
            block.samples = references.filter_map(|reference| self.pending.remove_entry(&reference)).collect();
            self.pending.retain(|_, sample| now - sample.intake_time < MAX_SAMPLE_AGE);
        }
        let parent_time = std::mem::replace(&mut self.last_finality_time, now);
        self.metrics.record_step("height", now - parent_time);
        if now - parent_time > self.block_interval + SLOW_BLOCK_MARGIN
            && poll_log_time(&mut self.next_block_log_time, now)
        {
            let stages_ms = block.stage_times.iter().map(|(stage, time)| (stage, (*time - parent_time).as_millis()));
            let (round, receipt_count) = (block.round, block.receipt_count);
            tracing::info!(height, round, receipt_count, since_parent_ms = ?BTreeMap::from_iter(stages_ms), "slow block");
        }
    }

    fn record_durable_block(&mut self, height: Height, block: &BlockTrace, now: Instant) {
        let get_time = |stage| block.stage_times.get(&stage).copied();
        if let Some(finality_time) = get_time(Stage::Finalized) {
            self.metrics.record_step("commit", now - finality_time);
        }
        // `benchmarks/time_budget.py` reads this line.
        let ages_us = block.stage_times.iter().map(|(stage, time)| (stage, (now - *time).as_micros()));
        let (round, receipt_count) = (block.round, block.receipt_count);
        tracing::debug!(height, round, receipt_count, ages_us = ?BTreeMap::from_iter(ages_us), "block is durable");
        let earliest_time = block.samples.iter().map(|(_, sample)| sample.intake_time).min();
        for (reference, sample) in &block.samples {
            let end_times = [
                ("batch", sample.batch.map(|(time, _)| time)),
                ("proposal", get_time(Stage::ProposalReceived)),
                ("prevote", get_time(Stage::Prevoted)),
                ("finality", get_time(Stage::Finalized)),
                ("commit", Some(now)),
            ];
            // The time of a stage that this node skipped counts towards the next one.
            let mut start_time = sample.intake_time;
            let stages_ms = end_times.map(|(stage, end_time)| {
                let duration = end_time.unwrap_or(start_time) - start_time;
                start_time += duration;
                self.metrics.record_transfer_stage(stage, duration);
                (stage, duration.as_millis())
            });
            let total = now - sample.intake_time;
            self.metrics.record_transfer_stage("total", total);
            if total > self.block_interval + SLOW_TRANSFER_MARGIN
                && earliest_time == Some(sample.intake_time)
                && poll_log_time(&mut self.next_transfer_log_time, now)
            {
                let lane = sample.batch.map(|(_, lane)| lane);
                tracing::info!(%reference, height, lane, total_ms = total.as_millis(), ?stages_ms, "slow transfer");
            }
        }
    }
}
