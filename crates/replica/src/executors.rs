//! Which executors run, what they have computed, and swaps (C22 to C24).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use qledger_quorum::{evaluate_quorum, plan_cross_checks, verify_declaration};
use qledger_types::{
    Choice, Declaration, ExecutionResult, Hash, Height, ImplementationId, ImplementationSet, Membership, Outputs,
    Phase, Signed, Value,
};

use crate::outbox::Outbox;
use crate::{Effect, ExecutionRequest, ExecutorId, ExecutorState, ExecutorStatus, Replica, Report};

/// Results kept per executor: the valid block and the current proposal.
const MAX_RESULT_COUNT: usize = 2;
const BASE_RESTART_DELAY_MS: u64 = 250;
const MAX_RESTART_DELAY_MS: u64 = 8000;

pub(crate) struct Execution {
    block_hash: Hash,
    pub result: ExecutionResult,
    pub outputs: Option<Arc<Outputs>>,
    pub finished_at_ms: u64,
}

struct Slot {
    id: ExecutorId,
    state: ExecutorState,
    /// The block of the latest request.
    requested: Option<Hash>,
    /// Discarded with the process, so that a block is executed again after a swap or a patch.
    executions: VecDeque<Execution>,
    failure_count: u32,
    restart_at_ms: u64,
    last_failure: Option<String>,
}

impl Slot {
    fn is_running(&self) -> bool {
        matches!(self.state, ExecutorState::Importing | ExecutorState::Ready)
    }

    fn reset_state(&mut self, state: ExecutorState) {
        (self.state, self.requested) = (state, None);
        self.executions.clear();
    }

    fn find_execution(&self, block_hash: &Hash) -> Option<&Execution> {
        self.executions.iter().rev().find(|execution| execution.block_hash == *block_hash)
    }
}

#[derive(Default)]
pub(crate) struct Executors {
    slots: BTreeMap<ImplementationId, Slot>,
    primary: Option<ImplementationId>,
    last_generation: u64,
    /// The voting gate: a primary executor of this process has reproduced a certified root.
    has_passed_gate: bool,
    /// Rounds stalled on Q3, so at least this many cross-checks run whatever the plan says.
    demanded_count: usize,
    /// The running set already matches the membership, the declaration and the demand.
    is_planned: bool,
}

impl Executors {
    fn find_running(&mut self, id: ExecutorId) -> Option<&mut Slot> {
        self.slots.get_mut(&id.implementation).filter(|slot| slot.id == id && slot.is_running())
    }

    pub fn get_primary(&self) -> Option<ImplementationId> {
        self.primary
    }

    pub fn get_primary_state(&self) -> Option<ExecutorState> {
        Some(self.slots.get(&self.primary?)?.state)
    }

    pub fn is_diverged(&self) -> bool {
        self.get_primary_state() == Some(ExecutorState::Contradicted)
    }

    pub fn can_vote(&self) -> bool {
        self.has_passed_gate && !self.is_diverged()
    }

    pub fn request_plan(&mut self) {
        self.is_planned = false;
    }

    pub fn note_ready(&mut self, id: ExecutorId) {
        if let Some(slot) = self.find_running(id) {
            slot.state = ExecutorState::Ready;
        }
    }

    pub fn note_result(
        &mut self,
        id: ExecutorId,
        block_hash: Hash,
        result: ExecutionResult,
        outputs: Option<Arc<Outputs>>,
        finished_at_ms: u64,
    ) {
        let Some(slot) = self.find_running(id) else { return };
        slot.failure_count = 0;
        slot.executions.retain(|execution| execution.block_hash != block_hash);
        if slot.executions.len() == MAX_RESULT_COUNT {
            slot.executions.pop_front();
        }
        slot.executions.push_back(Execution { block_hash, result, outputs, finished_at_ms });
    }

    pub fn note_failure(&mut self, id: ExecutorId, reason: String, now_ms: u64) {
        let Some(slot) = self.find_running(id) else { return };
        slot.reset_state(ExecutorState::Failed);
        slot.restart_at_ms = now_ms + (BASE_RESTART_DELAY_MS << slot.failure_count.min(8)).min(MAX_RESTART_DELAY_MS);
        slot.failure_count += 1;
        slot.last_failure = Some(reason);
    }

    fn start_executor(&mut self, implementation: ImplementationId, membership: &Membership, outbox: &mut Outbox) {
        self.last_generation += 1;
        let id = ExecutorId { implementation, generation: self.last_generation };
        let previous = self.slots.remove(&implementation);
        let slot = Slot {
            id,
            state: ExecutorState::Importing,
            requested: None,
            executions: VecDeque::new(),
            failure_count: previous.as_ref().map_or(0, |slot| slot.failure_count),
            restart_at_ms: 0,
            last_failure: previous.and_then(|slot| slot.last_failure),
        };
        self.slots.insert(implementation, slot);
        let name = membership.implementations[usize::from(implementation)].clone();
        outbox.push_effect(Effect::StartExecutor { executor: id, name });
    }

    fn remove_executor(&mut self, implementation: ImplementationId, outbox: &mut Outbox) {
        if let Some(slot) = self.slots.remove(&implementation).filter(Slot::is_running) {
            outbox.push_effect(Effect::StopExecutor(slot.id));
        }
    }

    /// Makes `primary` the primary. A warm cross-check is promoted without an import, and the old primary stops.
    fn set_primary(&mut self, primary: Option<ImplementationId>, membership: &Membership, outbox: &mut Outbox) {
        if self.primary != primary {
            if let Some(previous) = std::mem::replace(&mut self.primary, primary) {
                self.remove_executor(previous, outbox);
            }
            if let Some(slot) = primary.and_then(|primary| self.slots.get_mut(&primary)) {
                // Its results so far lack the outputs that a primary must give.
                slot.reset_state(if slot.is_running() { slot.state } else { ExecutorState::Failed });
            }
        }
        match primary {
            Some(primary) if !self.slots.contains_key(&primary) => self.start_executor(primary, membership, outbox),
            Some(_) => {}
            None => {
                while let Some(implementation) = self.slots.keys().next().copied() {
                    self.remove_executor(implementation, outbox);
                }
            }
        }
    }

    /// Asks every running executor for its result of this block, unless it has one or was asked last.
    pub fn request_execution(&mut self, request: &Arc<ExecutionRequest>, outbox: &mut Outbox) {
        for slot in self.slots.values_mut().filter(|slot| slot.is_running()) {
            let with_outputs = Some(slot.id.implementation) == self.primary;
            let execution = slot.find_execution(&request.block_hash);
            let is_answered = execution.is_some_and(|execution| execution.outputs.is_some() || !with_outputs);
            if !is_answered && slot.requested != Some(request.block_hash) {
                slot.requested = Some(request.block_hash);
                outbox.push_effect(Effect::Execute { executor: slot.id, request: Arc::clone(request), with_outputs });
            }
        }
    }

    pub fn find_primary_execution(&self, block_hash: &Hash) -> Option<&Execution> {
        self.slots.get(&self.primary?)?.find_execution(block_hash).filter(|execution| execution.outputs.is_some())
    }

    /// The implementations that computed exactly `value`, and whether a ready executor has yet to answer.
    pub fn list_attested(&self, value: &Value) -> (ImplementationSet, bool) {
        let get_result = |slot: &Slot| slot.find_execution(&value.block_hash).map(|execution| execution.result);
        let agreeing = self.slots.iter().filter(|(_, slot)| get_result(slot) == Some(value.result));
        let is_awaited =
            self.slots.values().any(|slot| slot.state == ExecutorState::Ready && get_result(slot).is_none());
        (agreeing.map(|(implementation, _)| *implementation).collect(), is_awaited)
    }

    /// Discards the results of a finalized height, and returns the executors whose result contradicts `value`.
    pub fn finalize_value(&mut self, value: &Value) -> Vec<ExecutorId> {
        let mut contradicted = Vec::new();
        for slot in self.slots.values_mut() {
            if slot.find_execution(&value.block_hash).is_some_and(|execution| execution.result != value.result) {
                contradicted.push(slot.id);
            }
            slot.reset_state(slot.state);
        }
        contradicted
    }

    pub fn list_statuses(&self) -> Vec<ExecutorStatus> {
        let describe = |slot: &Slot| ExecutorStatus {
            implementation: slot.id.implementation,
            is_primary: Some(slot.id.implementation) == self.primary,
            state: slot.state,
            last_failure: slot.last_failure.clone(),
        };
        self.slots.values().map(describe).collect()
    }
}

impl Replica {
    /// The operator's swap, until a block records it.
    pub(crate) fn get_own_declaration(&self) -> Option<&Signed<Declaration>> {
        let (membership, validator) = (self.get_membership(), self.validator?);
        let recorded_sequence = membership.validators[usize::from(validator)].declaration_sequence;
        self.guard.get_record().declaration.as_ref().filter(|declaration| {
            declaration.validator == validator
                && declaration.sequence > recorded_sequence
                && usize::from(declaration.implementation) < membership.implementations.len()
        })
    }

    /// Checks that `declaration` is a new swap of this node's validator.
    pub fn check_declaration(&self, declaration: &Signed<Declaration>) -> Result<(), String> {
        if Some(declaration.validator) != self.validator {
            return Err(format!("the declaration is for validator {}, which this node is not", declaration.validator));
        }
        if let Some(pending) = self.get_own_declaration()
            && pending.sequence >= declaration.sequence
            && pending != declaration
        {
            return Err(format!("sequence {} is not above the pending {}", declaration.sequence, pending.sequence));
        }
        // The next sequence is always accepted, so that the limit never blocks a swap during a halt.
        let recorded = self.get_membership().validators[usize::from(declaration.validator)].declaration_sequence;
        let latest = self.get_own_declaration().map_or(recorded, |pending| pending.sequence);
        let limit = qledger_registry::compute_sequence_limit(self.get_height()).max(latest.saturating_add(1));
        if declaration.sequence > limit {
            return Err(format!("sequence is {}, expected at most {limit}", declaration.sequence));
        }
        verify_declaration(self.get_membership(), &*self.verifier, declaration).map_err(|error| error.to_string())
    }

    pub(crate) fn swap_primary(&mut self, declaration: Signed<Declaration>) {
        if self.check_declaration(&declaration).is_ok() {
            self.note_declaration(declaration.clone());
            let record = self.guard.set_declaration(declaration);
            // Persisting now would make a missing record look trustworthy. Recovery persists it with its own marks.
            if self.recovery.has_record() {
                self.outbox.push_effect(Effect::Persist(record));
            }
            self.executors.request_plan();
        }
    }

    pub(crate) fn replace_program(&mut self, implementation: ImplementationId) {
        self.executors.remove_executor(implementation, &mut self.outbox);
        self.executors.request_plan();
    }

    pub(crate) fn contradict_executor(&mut self, id: ExecutorId, height: Height) {
        let Some(slot) = self.executors.find_running(id) else { return };
        slot.reset_state(ExecutorState::Contradicted);
        slot.last_failure = Some(format!("contradicted the certificate of height {height}"));
        self.outbox.push_effect(Effect::StopExecutor(id));
        self.executors.request_plan();
        if Some(id.implementation) == self.executors.primary {
            self.outbox.push_report(Report::Diverged { height });
        }
    }

    /// C23: starts a cross-check if this node's prevote of the failed `round` had Q1 and Q2, and lacked only Q3.
    pub(crate) fn demand_cross_check(&mut self, round: qledger_types::Round) {
        let Some(tally) = self.ballot.get_tally(round, Phase::Prevote) else { return };
        let Some(Choice::Value(value)) = self.validator.and_then(|id| Some(tally.get_vote(id)?.choice)) else { return };
        let evaluation = evaluate_quorum(self.get_membership(), tally.list_voters(value));
        let Some(own) = self.executors.primary.map(|id| evaluation.implementations[usize::from(id)]) else { return };
        if evaluation.list_failed_clauses() == ["Q3"]
            && !qledger_quorum::is_at_least_one_third(own.independent_stake, evaluation.total_stake)
        {
            // No certificate can contradict a faulty cross-check while the chain waits for a correct one.
            let is_suspect = |slot: &&Slot| {
                let result = slot.find_execution(&value.block_hash).map(|execution| execution.result);
                Some(slot.id.implementation) != self.executors.primary
                    && slot.state != ExecutorState::Contradicted
                    && (slot.failure_count > 0 || result.is_some_and(|result| result != value.result))
            };
            let suspect_count = self.executors.slots.values().filter(is_suspect).count();
            self.executors.demanded_count = self.executors.demanded_count.max(suspect_count + 1);
            self.executors.request_plan();
        }
    }

    pub(crate) fn advance_executors(&mut self) {
        if !std::mem::replace(&mut self.executors.is_planned, true) {
            self.plan_executors();
        }
        let failed = self.executors.slots.values().filter(|slot| slot.state == ExecutorState::Failed);
        let due: Vec<_> =
            failed.filter(|slot| self.outbox.poll_timer(slot.restart_at_ms)).map(|slot| slot.id).collect();
        for id in due {
            self.executors.start_executor(id.implementation, &self.tip.registry.membership, &mut self.outbox);
        }
        self.executors.has_passed_gate |= self.executors.get_primary_state() == Some(ExecutorState::Ready);
    }

    /// Starts what is missing. A running cross-check is never stopped: it may be the only correct executor here.
    fn plan_executors(&mut self) {
        let mut membership = Membership::clone(self.get_membership());
        let own_declaration = self.get_own_declaration().map(|declaration| declaration.content);
        for declaration in self.operations.list_declarations().chain(own_declaration) {
            membership.validators[usize::from(declaration.validator)].entry.implementation = declaration.implementation;
        }
        let registered = self.validator.map(|id| self.get_membership().validators[usize::from(id)].implementation);
        let primary = own_declaration.map(|declaration| declaration.implementation).or(registered);
        self.executors.set_primary(primary, &membership, &mut self.outbox);
        let Some(validator) = self.validator else { return };

        let plan = plan_cross_checks(&membership, validator);
        let warm_count = if self.settings.warm_cross_checks { plan.warm_count } else { 0 };
        let expected_count = warm_count.max(self.executors.demanded_count);
        let is_cross_check =
            |slot: &&Slot| Some(slot.id.implementation) != primary && slot.state != ExecutorState::Contradicted;
        let missing_count = expected_count.saturating_sub(self.executors.slots.values().filter(is_cross_check).count());
        let unused = plan.candidates.into_iter().filter(|candidate| !self.executors.slots.contains_key(candidate));
        for implementation in unused.take(missing_count).collect::<Vec<_>>() {
            self.executors.start_executor(implementation, &membership, &mut self.outbox);
        }
    }
}
