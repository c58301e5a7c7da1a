//! Takes a block from its proposal to a result: fetch its batches, sync them and execute it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use qledger_consensus::BlockStatus;
use qledger_mempool::{CutError, ResolvedCut};
use qledger_types::{Block, Hash, Value};

use super::Execution;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::{Effect, ExecutionRequest, ExecutorState, Stage, Timer};

/// How long a prevote waits for the cross-checks after the primary, which saves sending it twice.
const CROSS_CHECK_GRACE_MS: u64 = 10;
/// Timeouts grow by a millisecond for this many transactions in the block.
const TRANSACTIONS_PER_WORK_MS: u64 = 500;

struct Resolved {
    request: Arc<ExecutionRequest>,
    transaction_count: u64,
    last_ordinal: u64,
}

#[derive(Default)]
pub(crate) struct Candidates {
    /// The blocks of this height whose batches are all held, or `None` for an invalid cut.
    resolved: BTreeMap<Hash, Option<Resolved>>,
    /// The block and the lanes' last ordinal at the latest attempt that found batches missing.
    last_attempt: Option<(Hash, u64)>,
    synced_ordinal: u64,
}

impl Candidates {
    pub fn record_synced(&mut self, ordinal: u64) {
        self.synced_ordinal = self.synced_ordinal.max(ordinal);
    }

    pub fn retain_blocks(&mut self, is_needed: impl Fn(&Hash) -> bool) {
        self.resolved.retain(|block_hash, _| is_needed(block_hash));
        // A dropped block may be proposed again, with no new batch in between to prompt another attempt.
        self.last_attempt = None;
    }

    fn get_resolved(&self, block_hash: &Hash) -> Option<&Resolved> {
        self.resolved.get(block_hash)?.as_ref()
    }

    pub fn get_request(&self, block_hash: &Hash) -> Option<&Arc<ExecutionRequest>> {
        self.get_resolved(block_hash).map(|resolved| &resolved.request)
    }

    pub fn estimate_work_ms(&self, block_hash: &Hash) -> u64 {
        self.get_resolved(block_hash).map_or(0, |resolved| resolved.transaction_count / TRANSACTIONS_PER_WORK_MS)
    }
}

impl Execution {
    /// Returns whether the cut of `block_hash` is unresolved and was not tried at the lanes' `last_ordinal` yet.
    pub fn begin_resolution(&mut self, block_hash: Hash, last_ordinal: u64) -> bool {
        let attempt = (block_hash, last_ordinal);
        !self.candidates.resolved.contains_key(&block_hash)
            && self.candidates.last_attempt.replace(attempt) != Some(attempt)
    }

    /// The blocks that include one of the lost batches `hashes` must be resolved and requested again.
    pub fn forget_batches(&mut self, hashes: &BTreeSet<Hash>) {
        let has_lost_batch = |resolved: &Resolved| resolved.request.batches.iter().any(|hash| hashes.contains(hash));
        let affected =
            self.candidates.resolved.extract_if(.., |_, resolved| resolved.as_ref().is_some_and(has_lost_batch));
        affected.for_each(|(block_hash, _)| self.executors.cancel_request(&block_hash));
        self.candidates.last_attempt = None;
    }

    /// Does nothing until the block's cut is resolved.
    pub fn execute_block(&mut self, context: &Context, outbox: &mut Outbox, block_hash: &Hash) {
        let Some(request) = self.candidates.get_request(block_hash) else { return };
        self.executors.request_execution(request, self.get_restorable_primary(), outbox);
        if let Some(execution) = self.executors.find_primary_execution(block_hash) {
            outbox.timers.set_timer(
                Timer::CrossCheckWait,
                execution.finished_at_ms.saturating_add(self.compute_grace_ms(block_hash)),
            );
            outbox.report_stage(context.get_height(), Stage::Executed);
        }
    }

    fn compute_grace_ms(&self, block_hash: &Hash) -> u64 {
        CROSS_CHECK_GRACE_MS.saturating_add(self.candidates.estimate_work_ms(block_hash) / 16)
    }

    pub fn finish_resolution(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        block_hash: Hash,
        block: &Arc<Block>,
        cut: Result<ResolvedCut, CutError>,
    ) {
        let resolved = match cut {
            Ok(cut) if !context.tip.registry.is_count_valid(block.body.transaction_count, cut.transaction_count) => {
                None
            }
            Ok(cut) => {
                let (height, time_ms) = (block.header.height, block.header.time_ms);
                if cut.last_ordinal > self.candidates.synced_ordinal {
                    outbox.push_effect(Effect::SyncBatches { ordinal: cut.last_ordinal });
                }
                outbox.report_stage(height, Stage::BatchesResolved);
                let settings = context.tip.build_block_settings(time_ms, block.body.records_restart());
                let request = Arc::new(ExecutionRequest {
                    height,
                    time_ms,
                    settings,
                    block_hash,
                    block: Arc::clone(block),
                    batches: cut.batches,
                });
                Some(Resolved { request, transaction_count: cut.transaction_count, last_ordinal: cut.last_ordinal })
            }
            Err(CutError::Invalid) => None,
            Err(CutError::Missing(_)) => return,
        };
        self.candidates.resolved.insert(block_hash, resolved);
    }

    pub fn evaluate_block(&self, context: &Context, block_hash: &Hash) -> BlockStatus {
        match self.candidates.resolved.get(block_hash) {
            None => return BlockStatus::Unresolved,
            Some(None) => return BlockStatus::Invalid,
            // C9: a vote that names the block promises its batches. The sync runs beside the execution.
            Some(Some(resolved)) if resolved.last_ordinal > self.candidates.synced_ordinal => {
                return BlockStatus::Unresolved;
            }
            Some(Some(_)) => {}
        }
        let Some(execution) = self.executors.find_primary_execution(block_hash) else {
            let is_ready = self.executors.get_primary_state() == Some(ExecutorState::Ready);
            return if is_ready { BlockStatus::Executing } else { BlockStatus::Failed };
        };
        let result = execution.result;
        let value = Value { block_hash: *block_hash, result };
        // Until the result has a quorum, prevotes keep naming it, because operators need each side of a dispute.
        if execution.has_passed_check == Some(false) && self.valid_value == Some(value) {
            return BlockStatus::Failed;
        }
        let (attested, is_awaited) = self.executors.list_attested(&value);
        if is_awaited
            && context.now.monotonic_ms < execution.finished_at_ms.saturating_add(self.compute_grace_ms(block_hash))
        {
            return BlockStatus::Executing;
        }
        BlockStatus::Executed { result, attested, has_passed_check: execution.has_passed_check == Some(true) }
    }
}
