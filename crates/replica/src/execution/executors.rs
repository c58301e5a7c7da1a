//! Which executors run, what they have computed, and swaps (C22 to C24).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use qledger_quorum::{Evaluation, plan_cross_checks, verify_declaration};
use qledger_types::{
    Declaration, ExecutionResult, Hash, Height, ImplementationId, ImplementationSet, Membership, Outputs, Signed, Value,
};

use super::Execution;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::{Effect, ExecutionRequest, ExecutorId, ExecutorState, ExecutorStatus, Report, Timer};

/// Results kept per executor: the valid block and the current proposal.
const MAX_RESULT_COUNT: usize = 2;
const BASE_RESTART_DELAY_MS: u64 = 250;
const MAX_RESTART_DELAY_MS: u64 = 8000;

pub(crate) struct ExecutedBlock {
    block_hash: Hash,
    pub result: ExecutionResult,
    pub outputs: Option<Arc<Outputs>>,
    pub finished_at_ms: u64,
}

struct Executor {
    id: ExecutorId,
    state: ExecutorState,
    /// The block of the latest request.
    requested: Option<Hash>,
    /// Discarded with the process, so that a block is executed again after a swap or a patch.
    executions: VecDeque<ExecutedBlock>,
    failure_count: u32,
    restart_at_ms: u64,
    last_failure: Option<String>,
}

impl Executor {
    fn is_running(&self) -> bool {
        matches!(self.state, ExecutorState::Importing | ExecutorState::Ready)
    }

    fn reset_state(&mut self, state: ExecutorState) {
        (self.state, self.requested) = (state, None);
        self.executions.clear();
    }

    fn find_execution(&self, block_hash: &Hash) -> Option<&ExecutedBlock> {
        self.executions.iter().rev().find(|execution| execution.block_hash == *block_hash)
    }
}

#[derive(Default)]
pub(crate) struct Executors {
    processes: BTreeMap<ImplementationId, Executor>,
    primary: Option<ImplementationId>,
    last_generation: u64,
    /// The voting gate: a primary executor of this process has reproduced a certified root.
    has_reproduced_root: bool,
    /// Rounds stalled on Q3, so at least this many cross-checks run whatever the plan says.
    demanded_count: usize,
    /// The running set already matches the membership, the declaration and the demand.
    is_planned: bool,
}

impl Executors {
    fn find_running(&mut self, id: ExecutorId) -> Option<&mut Executor> {
        self.processes.get_mut(&id.implementation).filter(|process| process.id == id && process.is_running())
    }

    pub fn get_primary(&self) -> Option<ImplementationId> {
        self.primary
    }

    pub fn get_primary_state(&self) -> Option<ExecutorState> {
        Some(self.processes.get(&self.primary?)?.state)
    }

    pub fn is_diverged(&self) -> bool {
        self.get_primary_state() == Some(ExecutorState::Contradicted)
    }

    pub fn can_vote(&self) -> bool {
        self.has_reproduced_root && !self.is_diverged()
    }

    pub fn request_plan(&mut self) {
        self.is_planned = false;
    }

    pub fn record_ready(&mut self, id: ExecutorId) {
        if let Some(process) = self.find_running(id) {
            process.state = ExecutorState::Ready;
        }
    }

    pub fn record_result(
        &mut self,
        id: ExecutorId,
        block_hash: Hash,
        result: ExecutionResult,
        outputs: Option<Arc<Outputs>>,
        finished_at_ms: u64,
    ) {
        let Some(process) = self.find_running(id) else { return };
        process.failure_count = 0;
        process.executions.retain(|execution| execution.block_hash != block_hash);
        if process.executions.len() == MAX_RESULT_COUNT {
            process.executions.pop_front();
        }
        process.executions.push_back(ExecutedBlock { block_hash, result, outputs, finished_at_ms });
    }

    pub fn record_failure(&mut self, id: ExecutorId, reason: String, now_ms: u64) {
        let Some(process) = self.find_running(id) else { return };
        process.reset_state(ExecutorState::Failed);
        process.restart_at_ms =
            now_ms + (BASE_RESTART_DELAY_MS << process.failure_count.min(8)).min(MAX_RESTART_DELAY_MS);
        process.failure_count += 1;
        process.last_failure = Some(reason);
    }

    fn start_executor(&mut self, implementation: ImplementationId, membership: &Membership, outbox: &mut Outbox) {
        self.last_generation += 1;
        let id = ExecutorId { implementation, generation: self.last_generation };
        let previous = self.processes.remove(&implementation);
        let process = Executor {
            id,
            state: ExecutorState::Importing,
            requested: None,
            executions: VecDeque::new(),
            failure_count: previous.as_ref().map_or(0, |process| process.failure_count),
            restart_at_ms: 0,
            last_failure: previous.and_then(|process| process.last_failure),
        };
        self.processes.insert(implementation, process);
        let name = membership.implementations[usize::from(implementation)].clone();
        outbox.push_effect(Effect::StartExecutor { executor: id, name });
    }

    fn remove_executor(&mut self, implementation: ImplementationId, outbox: &mut Outbox) {
        if let Some(process) = self.processes.remove(&implementation).filter(Executor::is_running) {
            outbox.push_effect(Effect::StopExecutor(process.id));
        }
    }

    /// Makes `primary` the primary. A warm cross-check is promoted without an import, and the old primary stops.
    fn set_primary(&mut self, primary: Option<ImplementationId>, membership: &Membership, outbox: &mut Outbox) {
        if self.primary != primary {
            if let Some(previous) = std::mem::replace(&mut self.primary, primary) {
                self.remove_executor(previous, outbox);
            }
            if let Some(process) = primary.and_then(|primary| self.processes.get_mut(&primary)) {
                // Its results so far lack the outputs that a primary must give.
                process.reset_state(if process.is_running() { process.state } else { ExecutorState::Failed });
            }
        }
        match primary {
            Some(primary) if !self.processes.contains_key(&primary) => self.start_executor(primary, membership, outbox),
            Some(_) => {}
            None => {
                while let Some(implementation) = self.processes.keys().next().copied() {
                    self.remove_executor(implementation, outbox);
                }
            }
        }
    }

    /// Asks every running executor for its result of this block, unless it has one or was asked last.
    pub fn request_execution(&mut self, request: &Arc<ExecutionRequest>, outbox: &mut Outbox) {
        for process in self.processes.values_mut().filter(|process| process.is_running()) {
            let with_outputs = Some(process.id.implementation) == self.primary;
            let execution = process.find_execution(&request.block_hash);
            let is_answered = execution.is_some_and(|execution| execution.outputs.is_some() || !with_outputs);
            if !is_answered && process.requested != Some(request.block_hash) {
                process.requested = Some(request.block_hash);
                outbox.push_effect(Effect::Execute {
                    executor: process.id,
                    request: Arc::clone(request),
                    with_outputs,
                });
            }
        }
    }

    pub fn find_primary_execution(&self, block_hash: &Hash) -> Option<&ExecutedBlock> {
        self.processes.get(&self.primary?)?.find_execution(block_hash).filter(|execution| execution.outputs.is_some())
    }

    /// The implementations that computed exactly `value`, and whether a ready executor has yet to answer.
    pub fn list_attested(&self, value: &Value) -> (ImplementationSet, bool) {
        let get_result =
            |process: &Executor| process.find_execution(&value.block_hash).map(|execution| execution.result);
        let agreeing = self.processes.iter().filter(|(_, process)| get_result(process) == Some(value.result));
        let is_awaited = self
            .processes
            .values()
            .any(|process| process.state == ExecutorState::Ready && get_result(process).is_none());
        (agreeing.map(|(implementation, _)| *implementation).collect(), is_awaited)
    }

    /// Discards the results of a finalized height, and returns the executors whose result contradicts `value`.
    pub fn finalize_value(&mut self, value: &Value) -> Vec<ExecutorId> {
        let mut contradicted = Vec::new();
        for process in self.processes.values_mut() {
            if process.find_execution(&value.block_hash).is_some_and(|execution| execution.result != value.result) {
                contradicted.push(process.id);
            }
            process.reset_state(process.state);
        }
        contradicted
    }

    pub fn list_statuses(&self) -> Vec<ExecutorStatus> {
        let describe = |process: &Executor| ExecutorStatus {
            implementation: process.id.implementation,
            is_primary: Some(process.id.implementation) == self.primary,
            state: process.state,
            last_failure: process.last_failure.clone(),
        };
        self.processes.values().map(describe).collect()
    }
}

impl Execution {
    /// The operator's swap, until a block records it.
    pub fn get_own_declaration(&self, context: &Context) -> Option<&Signed<Declaration>> {
        let (membership, validator) = (context.get_membership(), context.validator?);
        let recorded_sequence = membership.validators[usize::from(validator)].declaration_sequence;
        self.declaration.as_ref().filter(|declaration| {
            declaration.validator == validator
                && declaration.sequence > recorded_sequence
                && usize::from(declaration.implementation) < membership.implementations.len()
        })
    }

    /// Checks that `declaration` is a new swap of this node's validator.
    pub fn check_declaration(&self, context: &Context, declaration: &Signed<Declaration>) -> Result<(), String> {
        if Some(declaration.validator) != context.validator {
            return Err(format!("the declaration is for validator {}, which this node is not", declaration.validator));
        }
        if let Some(pending) = self.get_own_declaration(context)
            && pending.sequence >= declaration.sequence
            && pending != declaration
        {
            return Err(format!("sequence {} is not above the pending {}", declaration.sequence, pending.sequence));
        }
        // The next sequence is always accepted, so that the limit never blocks a swap during a halt.
        let recorded = context.get_membership().validators[usize::from(declaration.validator)].declaration_sequence;
        let latest = self.get_own_declaration(context).map_or(recorded, |pending| pending.sequence);
        let limit = qledger_registry::compute_sequence_limit(context.get_height()).max(latest.saturating_add(1));
        if declaration.sequence > limit {
            return Err(format!("sequence is {}, expected at most {limit}", declaration.sequence));
        }
        verify_declaration(context.get_membership(), &*context.verifier, declaration).map_err(|error| error.to_string())
    }

    /// `declaration` must have passed [`Self::check_declaration`].
    pub fn swap_primary(&mut self, declaration: Signed<Declaration>) {
        self.declaration = Some(declaration);
        self.executors.request_plan();
    }

    pub fn replace_program(&mut self, outbox: &mut Outbox, implementation: ImplementationId) {
        self.executors.remove_executor(implementation, outbox);
        self.executors.request_plan();
    }

    pub fn contradict_executor(&mut self, outbox: &mut Outbox, id: ExecutorId, height: Height) {
        let Some(process) = self.executors.find_running(id) else { return };
        process.reset_state(ExecutorState::Contradicted);
        process.last_failure = Some(format!("contradicted the certificate of height {height}"));
        outbox.push_effect(Effect::StopExecutor(id));
        self.executors.request_plan();
        if Some(id.implementation) == self.executors.primary {
            outbox.push_report(Report::Diverged { height });
        }
    }

    /// C23: starts a cross-check if the prevotes for `value`, this node's own in a failed round, lacked only Q3.
    pub fn demand_cross_check(&mut self, value: &Value, evaluation: &Evaluation) {
        let Some(own) = self.executors.primary.map(|id| evaluation.implementations[usize::from(id)]) else { return };
        if evaluation.has_supermajority
            && evaluation.has_diversity
            && !qledger_quorum::is_at_least_one_third(own.independent_stake, evaluation.total_stake)
        {
            // No certificate can contradict a faulty cross-check while the chain waits for a correct one.
            let is_suspect = |process: &&Executor| {
                let result = process.find_execution(&value.block_hash).map(|execution| execution.result);
                Some(process.id.implementation) != self.executors.primary
                    && process.state != ExecutorState::Contradicted
                    && (process.failure_count > 0 || result.is_some_and(|result| result != value.result))
            };
            let suspect_count = self.executors.processes.values().filter(is_suspect).count();
            self.executors.demanded_count = self.executors.demanded_count.max(suspect_count + 1);
            self.executors.request_plan();
        }
    }

    /// Starts and restarts executors. `pending` are the declarations that no block has recorded yet.
    pub fn advance_executors(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        pending: impl Iterator<Item = Declaration>,
    ) {
        if !std::mem::replace(&mut self.executors.is_planned, true) {
            self.plan_executors(context, outbox, pending);
        }
        let failed = self.executors.processes.values().filter(|process| process.state == ExecutorState::Failed);
        let due: Vec<_> = failed
            .filter(|process| outbox.timers.poll_timer(Timer::ExecutorRestart, process.restart_at_ms))
            .map(|process| process.id)
            .collect();
        for id in due {
            self.executors.start_executor(id.implementation, &context.tip.registry.membership, outbox);
        }
        self.executors.has_reproduced_root |= self.executors.get_primary_state() == Some(ExecutorState::Ready);
    }

    /// Starts what is missing. A running cross-check is never stopped: it may be the only correct executor here.
    fn plan_executors(&mut self, context: &Context, outbox: &mut Outbox, pending: impl Iterator<Item = Declaration>) {
        let mut membership = Membership::clone(context.get_membership());
        let own_declaration = self.get_own_declaration(context).map(|declaration| declaration.content);
        for declaration in pending.chain(own_declaration) {
            membership.validators[usize::from(declaration.validator)].entry.implementation = declaration.implementation;
        }
        let registered =
            context.validator.map(|id| context.get_membership().validators[usize::from(id)].implementation);
        let primary = own_declaration.map(|declaration| declaration.implementation).or(registered);
        self.executors.set_primary(primary, &membership, outbox);
        let Some(validator) = context.validator else { return };

        let plan = plan_cross_checks(&membership, validator);
        let warm_count = if context.settings.warm_cross_checks { plan.warm_count } else { 0 };
        let expected_count = warm_count.max(self.executors.demanded_count);
        let is_cross_check = |process: &&Executor| {
            Some(process.id.implementation) != primary && process.state != ExecutorState::Contradicted
        };
        let missing_count =
            expected_count.saturating_sub(self.executors.processes.values().filter(is_cross_check).count());
        let unused = plan.candidates.into_iter().filter(|candidate| !self.executors.processes.contains_key(candidate));
        for implementation in unused.take(missing_count).collect::<Vec<_>>() {
            self.executors.start_executor(implementation, &membership, outbox);
        }
    }
}
