//! Takes a block from its proposal to a verdict: fetch its batches, sync them and execute it.

use std::collections::BTreeMap;
use std::sync::Arc;

use qledger_consensus::Verdict;
use qledger_mempool::CutError;
use qledger_types::{Hash, Value};

use crate::{Effect, ExecutionRequest, ExecutorState, Replica, Stage};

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
    pub fn note_synced(&mut self, ordinal: u64) {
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

impl Replica {
    /// The block to work on: the decided one, else this round's prevote quorum, else this round's proposal.
    fn select_candidate(&self) -> Option<Hash> {
        let round = self.machine.get_round();
        let quorum = self.ballot.get_valid().map(|valid| &valid.certificate).filter(|quorum| quorum.round == round);
        let certified = self.ballot.get_decision().into_iter().chain(quorum).map(|quorum| quorum.value.block_hash);
        let proposed = self.ballot.get_proposal(round).map(|proposal| proposal.block_hash);
        certified.chain(proposed).find(|block_hash| self.ballot.get_block(block_hash).is_some())
    }

    pub(crate) fn advance_candidate(&mut self) {
        let Some(block_hash) = self.select_candidate() else { return };
        let attempt = Some((block_hash, self.lanes.get_last_ordinal()));
        if !self.candidates.resolved.contains_key(&block_hash) && self.candidates.last_attempt != attempt {
            self.candidates.last_attempt = attempt;
            self.resolve_candidate(block_hash);
        }
        let Some(request) = self.candidates.get_request(&block_hash) else { return };
        self.executors.request_execution(request, &mut self.outbox);
        if let Some(execution) = self.executors.find_primary_execution(&block_hash) {
            self.outbox.poll_timer(execution.finished_at_ms + self.get_grace_ms(&block_hash));
            self.report_stage(Stage::Executed);
        }
    }

    fn get_grace_ms(&self, block_hash: &Hash) -> u64 {
        CROSS_CHECK_GRACE_MS + self.candidates.estimate_work_ms(block_hash) / 16
    }

    fn resolve_candidate(&mut self, block_hash: Hash) {
        let Some(block) = self.ballot.get_block(&block_hash).cloned() else { return };
        let resolved = match self.lanes.resolve_cut(&block.body.cut) {
            Ok(cut) => {
                let (height, time_ms) = (block.header.height, block.header.time_ms);
                if cut.last_ordinal > self.candidates.synced_ordinal {
                    self.outbox.push_effect(Effect::SyncBatches { ordinal: cut.last_ordinal });
                }
                self.report_stage(Stage::BatchesResolved);
                let request = Arc::new(ExecutionRequest { height, time_ms, block_hash, batches: cut.batches });
                Some(Resolved { request, transaction_count: cut.transaction_count, last_ordinal: cut.last_ordinal })
            }
            Err(CutError::Invalid) => None,
            Err(CutError::Missing(missing)) => return self.require_batches(block_hash, &missing),
        };
        self.candidates.resolved.insert(block_hash, resolved);
    }

    pub(crate) fn evaluate_block(&self, block_hash: &Hash) -> Verdict {
        let Some(block) = self.ballot.get_block(block_hash) else { return Verdict::Invalid };
        let resolved = match self.candidates.resolved.get(block_hash) {
            None => return Verdict::Unresolved,
            Some(None) => return Verdict::Invalid,
            Some(Some(resolved)) => resolved,
        };
        if !self.is_block_time_acceptable(block_hash, block.header.time_ms) {
            return Verdict::Unresolved;
        }
        let Some(execution) = self.executors.find_primary_execution(block_hash) else {
            let is_ready = self.executors.get_primary_state() == Some(ExecutorState::Ready);
            return if is_ready { Verdict::Executing } else { Verdict::Failed };
        };
        let result = execution.result;
        let (attested, is_awaited) = self.executors.list_attested(&Value { block_hash: *block_hash, result });
        if is_awaited && self.now.monotonic_ms < execution.finished_at_ms + self.get_grace_ms(block_hash) {
            return Verdict::Executing;
        }
        Verdict::Executed { result, attested, is_durable: resolved.last_ordinal <= self.candidates.synced_ordinal }
    }

    /// C8: `time_ms` is within `clock_tolerance_ms` of the local clock, or an honest validator has accepted it.
    pub(crate) fn is_block_time_acceptable(&self, block_hash: &Hash, time_ms: u64) -> bool {
        time_ms.abs_diff(self.now.unix_ms) <= self.settings.clock_tolerance_ms
            || self.ballot.has_honest_prevote(block_hash)
            || self.recovery.is_confirmed_dispute(block_hash)
    }
}
