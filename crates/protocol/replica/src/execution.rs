//! The executors, the blocks that they work on, and swaps (C22 to C24).

mod candidates;
mod differences;
mod executors;
mod planning;
mod programs;
mod standing_swaps;
mod swaps;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use qledger_types::{
    Declaration, ExecutionResult, Hash, Height, ImplementationId, ImplementationSet, Outputs, Signed, Value,
};

use self::candidates::Candidates;
use self::executors::Executors;
use self::planning::Plan;
use self::standing_swaps::StandingState;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::{ExecutionRequest, ExecutorId, ExecutorState, ExecutorStatus};

/// How long a node that is one block behind waits for its own votes and executor before it fetches.
const OWN_PROGRESS_WAIT_MS: u64 = 250;

#[derive(Default)]
pub(crate) struct Execution {
    executors: Executors,
    candidates: Candidates,
    plan: Plan,
    /// The value with the highest known prevote quorum at this height.
    valid_value: Option<Value>,
    /// The operator's latest swap, which a block may have recorded since.
    declaration: Option<Signed<Declaration>>,
    is_declaration_revoked: bool,
    /// SW8: the operator's swap that waits for its target to become healthy.
    held_declaration: Option<Signed<Declaration>>,
    /// The implementations whose current build has contradicted a certificate on this node.
    pub contradicted: ImplementationSet,
    standing: StandingState,
    /// The latest [`crate::Event::ProgramChecked`] of each implementation.
    pub program_versions: std::collections::BTreeMap<ImplementationId, Option<u16>>,
    first_difference: Option<qledger_types::FirstDifference>,
}

impl Execution {
    pub fn get_primary(&self) -> Option<ImplementationId> {
        self.executors.get_primary()
    }

    pub fn is_diverged(&self) -> bool {
        self.executors.is_diverged()
    }

    pub fn can_vote(&self) -> bool {
        self.executors.can_vote()
    }

    pub fn count_primary_failures(&self) -> u32 {
        self.executors.count_primary_failures()
    }

    pub fn is_primary_ready(&self) -> bool {
        self.executors.get_primary_state() == Some(ExecutorState::Ready)
    }

    pub fn list_statuses(&self) -> Vec<ExecutorStatus> {
        self.executors.list_statuses()
    }

    pub fn get_request(&self, block_hash: &Hash) -> Option<&Arc<ExecutionRequest>> {
        self.candidates.get_request(block_hash)
    }

    /// The primary executor's outputs, if they match `value`.
    pub fn find_outputs(&self, value: &Value) -> Option<&Arc<Outputs>> {
        let execution = self.executors.find_primary_execution(&value.block_hash)?;
        execution.outputs.as_ref().filter(|outputs| outputs.matches_result(&value.result))
    }

    /// The time that the block's size adds to each timeout.
    pub fn estimate_work_ms(&self, block_hash: &Hash) -> u64 {
        self.candidates.estimate_work_ms(block_hash)
    }

    /// How long the primary executor may still take to produce the current height's outputs.
    pub fn estimate_own_progress_ms(&self, decided_hash: Option<Hash>) -> u64 {
        match decided_hash {
            _ if self.executors.get_primary_state() != Some(ExecutorState::Ready) => 0,
            Some(block_hash) if self.executors.find_primary_execution(&block_hash).is_some() => 0,
            Some(block_hash) => OWN_PROGRESS_WAIT_MS.saturating_add(self.estimate_work_ms(&block_hash)),
            None => OWN_PROGRESS_WAIT_MS,
        }
    }

    pub fn record_synced(&mut self, ordinal: u64) {
        self.candidates.record_synced(ordinal);
    }

    pub fn record_outdated(&mut self, executor: ExecutorId, rule_version: u16) {
        self.executors.record_outdated(executor, rule_version);
    }

    pub fn lacks_rule_version(&self, required: u16) -> bool {
        self.executors.lacks_rule_version(required)
    }

    pub fn record_ready(&mut self, executor: ExecutorId) {
        self.program_versions.remove(&executor.implementation);
        self.executors.record_ready(executor);
    }

    pub fn record_result(
        &mut self,
        context: &Context,
        executor: ExecutorId,
        block_hash: Hash,
        result: ExecutionResult,
        outputs: Option<Arc<Outputs>>,
    ) {
        self.executors.record_result(executor, block_hash, result, outputs, context.now.monotonic_ms);
        if let Some(value) = self.get_primary().and_then(|primary| self.executors.find_value(primary, block_hash)) {
            self.standing.record_shared_value(value);
        }
    }

    pub fn record_commit(&mut self, executor: ExecutorId, height: Height) {
        self.executors.record_commit(executor, height);
    }

    pub fn record_check(&mut self, executor: ExecutorId, value: &Value, violation: Option<String>) {
        self.executors.record_check(executor, value, violation);
    }

    pub fn set_valid_value(&mut self, value: Option<Value>) {
        self.valid_value = value;
    }

    pub fn record_failure(&mut self, context: &Context, executor: ExecutorId, reason: String) {
        self.executors.record_failure(executor, reason, context.now.monotonic_ms);
    }

    /// Other executors may be needed, for example in a new membership.
    pub fn request_plan(&mut self) {
        self.plan.is_current = false;
    }

    pub fn retain_blocks(&mut self, is_needed: impl Fn(&Hash) -> bool) {
        self.candidates.retain_blocks(is_needed);
    }

    /// Discards the results of `height`, and stops the executors that contradict `value`. Returns their values.
    pub fn finalize_value(&mut self, outbox: &mut Outbox, height: Height, value: &Value) -> Vec<Value> {
        self.plan.start_height();
        self.first_difference = None;
        let contradicted = self.executors.finalize_value(value);
        for (executor, _) in &contradicted {
            self.contradict_executor(outbox, *executor, height);
        }
        contradicted.into_iter().map(|(_, wrong_value)| wrong_value).collect()
    }
}
