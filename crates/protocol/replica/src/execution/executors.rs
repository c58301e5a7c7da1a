//! The executor processes, and what each has computed.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use qledger_types::{ExecutionResult, Hash, Height, ImplementationId, ImplementationSet, Membership, Outputs, Value};

use crate::outbox::Outbox;
use crate::{Effect, ExecutionRequest, ExecutorId, ExecutorState, ExecutorStatus, Timer};

/// Results kept per executor: the valid block and the current proposal.
const MAX_RESULT_COUNT: usize = 2;
const BASE_RESTART_DELAY_MS: u64 = 250;
const MAX_RESTART_DELAY_MS: u64 = 8000;
/// After this many failures without a result, a cross-check no longer counts as warm.
const PERSISTENT_FAILURE_COUNT: u32 = 3;
/// Each retry of a contradicted cross-check imports the state, so it is rare unless finality waits for one.
const MAX_RETRY_DELAY_MS: u64 = 600_000;
/// An import counts as hung after this time, and this multiple of the longest completed one.
const MIN_OVERDUE_IMPORT_MS: u64 = 4000;
const OVERDUE_IMPORT_FACTOR: u64 = 3;

/// A commit shows that an executor is healthy for this many heights.
const RECENT_HEIGHT_COUNT: Height = 8;

fn compute_backoff_ms(attempt_count: u32, max_ms: u64) -> u64 {
    BASE_RESTART_DELAY_MS.saturating_mul(2_u64.saturating_pow(attempt_count)).min(max_ms)
}

pub(crate) struct ExecutedBlock {
    block_hash: Hash,
    pub result: ExecutionResult,
    pub outputs: Option<Arc<Outputs>>,
    pub finished_at_ms: u64,
    /// `None` until the node has checked the outputs (V26).
    pub has_passed_check: Option<bool>,
}

pub(super) struct Executor {
    id: ExecutorId,
    state: ExecutorState,
    /// The block of the latest request.
    requested: Option<Hash>,
    /// The block for which this cross-check must return its outputs.
    compared_block: Option<Hash>,
    /// Discarded with the process, so that a block is executed again after a swap or a patch.
    executions: VecDeque<ExecutedBlock>,
    /// The latest height whose certified result this process has reproduced and committed.
    committed_height: Option<Height>,
    failure_count: u32,
    /// The rounds of this height that lacked only Q3, and for which it was ready but had no result.
    late_round_count: u32,
    /// Set in the step in which the import starts, and cleared in the one in which it succeeds.
    import_start_ms: Option<u64>,
    is_import_overdue: bool,
    restart_at_ms: u64,
    last_failure: Option<String>,
    /// Why its latest checked result of the current height failed the node's check.
    violation: Option<String>,
    contradiction_count: u32,
    /// Set in the step in which the executor is contradicted.
    contradicted_at_ms: Option<u64>,
    may_retry: bool,
    is_outdated: bool,
    /// The rule version of the last process that became ready, if it was outdated. It outlasts a restart.
    outdated_version: Option<u16>,
}

impl Executor {
    fn is_running(&self) -> bool {
        matches!(self.state, ExecutorState::Importing | ExecutorState::Ready)
    }

    fn reset_state(&mut self, state: ExecutorState) {
        self.state = state;
        self.requested = None;
        self.late_round_count = 0;
        self.violation = None;
        self.executions.clear();
    }

    fn has_other_result(&self, value: &Value) -> bool {
        self.find_execution(&value.block_hash).is_some_and(|execution| execution.result != value.result)
    }

    fn find_execution(&self, block_hash: &Hash) -> Option<&ExecutedBlock> {
        self.executions.iter().rev().find(|execution| execution.block_hash == *block_hash)
    }
}

#[derive(Default)]
pub(crate) struct Executors {
    processes: BTreeMap<ImplementationId, Executor>,
    primary: Option<ImplementationId>,
    /// The primary that a swap in a halt has replaced, and the height after which it stops. Until then a certificate
    /// can contradict it.
    retired: Option<(ImplementationId, Height)>,
    last_generation: u64,
    longest_import_ms: u64,
    /// The voting gate: a primary executor of this process has reproduced a certified root.
    has_reproduced_root: bool,
}

impl Executors {
    fn find_running(&mut self, id: ExecutorId) -> Option<&mut Executor> {
        self.processes.get_mut(&id.implementation).filter(|process| process.id == id && process.is_running())
    }

    pub fn get_primary(&self) -> Option<ImplementationId> {
        self.primary
    }

    pub fn get_primary_state(&self) -> Option<ExecutorState> {
        self.get_state(self.primary?)
    }

    pub fn get_primary_violation(&self) -> Option<&str> {
        self.processes.get(&self.primary?)?.violation.as_deref()
    }

    pub fn is_diverged(&self) -> bool {
        self.get_primary_state() == Some(ExecutorState::Contradicted)
    }

    /// The failures since the primary's last result.
    pub fn count_primary_failures(&self) -> u32 {
        self.get_primary().and_then(|id| self.processes.get(&id)).map_or(0, |process| process.failure_count)
    }

    pub fn can_vote(&self) -> bool {
        self.has_reproduced_root && !self.is_diverged()
    }

    pub fn get_state(&self, implementation: ImplementationId) -> Option<ExecutorState> {
        self.processes.get(&implementation).map(|process| process.state)
    }

    pub fn may_retry(&self, implementation: ImplementationId) -> bool {
        self.processes.get(&implementation).is_some_and(|process| process.may_retry)
    }

    pub fn has_other_result(&self, implementation: ImplementationId, value: &Value) -> bool {
        self.processes.get(&implementation).is_some_and(|process| process.has_other_result(value))
    }

    fn list_cross_checks(&self) -> impl Iterator<Item = &Executor> {
        let others = self.processes.values().filter(|process| Some(process.id.implementation) != self.primary);
        let others = others.filter(|process| self.retired.is_none_or(|(id, _)| id != process.id.implementation));
        others.filter(|process| process.state != ExecutorState::Contradicted)
    }

    pub fn count_cross_checks(&self) -> usize {
        self.list_cross_checks().count()
    }

    /// The cross-checks with at least `PERSISTENT_FAILURE_COUNT` failures since their last result.
    pub fn list_failed_cross_checks(&self) -> impl Iterator<Item = ImplementationId> {
        let failed = self.list_cross_checks().filter(|process| process.failure_count >= PERSISTENT_FAILURE_COUNT);
        failed.map(|process| process.id.implementation)
    }

    /// C22: the cross-checks that do not count as warm.
    pub fn count_lost_cross_checks(&self, has_failed_round: bool) -> usize {
        let is_hung = |process: &Executor| has_failed_round && self.has_reproduced_root && process.is_import_overdue;
        let is_lost = |process: &&Executor| process.failure_count >= PERSISTENT_FAILURE_COUNT || is_hung(process);
        self.list_cross_checks().filter(is_lost).count()
    }

    /// SW8. A halt has no commits, so there an import and the latest result suffice.
    pub fn is_healthy(&self, implementation: ImplementationId, tip_height: Height, is_halted: bool) -> bool {
        self.processes.get(&implementation).is_some_and(|process| {
            let is_recent = |height| tip_height.saturating_sub(height) < RECENT_HEIGHT_COUNT;
            let has_executed = process.requested.is_none() || !process.executions.is_empty();
            process.state == ExecutorState::Ready
                && (process.committed_height.is_some_and(is_recent) || (is_halted && has_executed))
        })
    }

    pub fn list_cross_check_ids(&self) -> impl Iterator<Item = ImplementationId> {
        self.list_cross_checks().map(|process| process.id.implementation)
    }

    pub fn record_commit(&mut self, id: ExecutorId, height: Height) {
        if let Some(process) = self.find_running(id) {
            process.committed_height = Some(height);
        }
    }

    /// Keeps the primary running beside `successor`, up to `last_height`.
    pub fn retire_primary(&mut self, successor: ImplementationId, last_height: Height, outbox: &mut Outbox) {
        self.retired.take_if(|(id, _)| *id == successor);
        self.stop_retired(Height::MAX, outbox);
        self.retired = self.primary.take().map(|id| (id, last_height));
    }

    /// Returns whether it has stopped an executor.
    pub fn stop_retired(&mut self, tip_height: Height, outbox: &mut Outbox) -> bool {
        let due = self.retired.take_if(|(_, last_height)| *last_height <= tip_height);
        due.and_then(|(id, _)| self.remove_executor(id, outbox)).is_some()
    }

    /// A round on `block_hash` has lacked only Q3.
    pub fn record_stalled_round(&mut self, block_hash: &Hash) {
        for process in self.processes.values_mut() {
            let is_late = process.state == ExecutorState::Ready && process.find_execution(block_hash).is_none();
            process.late_round_count = process.late_round_count.saturating_add(is_late.into());
        }
    }

    pub fn measure_imports(&mut self, now_ms: u64) {
        let limit_ms = self.longest_import_ms.saturating_mul(OVERDUE_IMPORT_FACTOR).max(MIN_OVERDUE_IMPORT_MS);
        for process in self.processes.values_mut() {
            process.is_import_overdue = process.state == ExecutorState::Importing
                && now_ms.saturating_sub(*process.import_start_ms.get_or_insert(now_ms)) > limit_ms;
            if let Some(start_ms) = process.import_start_ms.take_if(|_| process.state == ExecutorState::Ready) {
                self.longest_import_ms = self.longest_import_ms.max(now_ms.saturating_sub(start_ms));
            }
        }
    }

    /// The cross-checks that have crashed since their last result, were late twice, are overdue with their import, or
    /// disagree with `value`.
    pub fn count_suspects(&self, value: &Value) -> usize {
        self.list_cross_checks()
            .filter(|process| {
                process.failure_count > 0
                    || process.late_round_count > 1
                    || process.is_import_overdue
                    || process.has_other_result(value)
            })
            .count()
    }

    pub fn record_outdated(&mut self, id: ExecutorId, rule_version: u16) {
        if let Some(process) = self.find_running(id) {
            (process.is_outdated, process.outdated_version) = (true, Some(rule_version));
        }
    }

    /// Whether the primary executor implements only rule versions below `required`.
    pub fn lacks_rule_version(&self, required: u16) -> bool {
        let version = self.primary.and_then(|id| self.processes.get(&id)?.outdated_version);
        version.is_some_and(|version| version < required)
    }

    /// The executors that are ready, and implement the newest rule version.
    pub fn list_upgraded(&self) -> ImplementationSet {
        let ready = self.processes.iter().filter(|(_, process)| process.state == ExecutorState::Ready);
        ready.filter(|(_, process)| !process.is_outdated).map(|(id, _)| *id).collect()
    }

    pub fn record_ready(&mut self, id: ExecutorId) {
        if let Some(process) = self.find_running(id) {
            process.state = ExecutorState::Ready;
            process.outdated_version.take_if(|_| !process.is_outdated);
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
        process.executions.push_back(ExecutedBlock {
            block_hash,
            result,
            outputs,
            finished_at_ms,
            has_passed_check: None,
        });
    }

    /// A violation does not restart the executor, which would compute the same result again.
    pub fn record_check(&mut self, id: ExecutorId, value: &Value, violation: Option<String>) {
        let Some(process) = self.find_running(id) else { return };
        let is_match = |execution: &&mut ExecutedBlock| {
            (execution.block_hash, execution.result) == (value.block_hash, value.result)
        };
        if let Some(execution) = process.executions.iter_mut().find(is_match) {
            execution.has_passed_check = Some(violation.is_none());
        }
        process.violation.clone_from(&violation);
        if violation.is_some() {
            process.last_failure = violation;
        }
    }

    pub fn record_failure(&mut self, id: ExecutorId, reason: String, now_ms: u64) {
        let Some(process) = self.find_running(id) else { return };
        process.reset_state(ExecutorState::Failed);
        process.restart_at_ms = now_ms.saturating_add(compute_backoff_ms(process.failure_count, MAX_RESTART_DELAY_MS));
        process.failure_count = process.failure_count.saturating_add(1);
        process.last_failure = Some(reason);
    }

    /// Stops the executor, and returns whether it was running.
    pub fn record_contradiction(&mut self, id: ExecutorId, height: Height, outbox: &mut Outbox) -> bool {
        let Some(process) = self.find_running(id) else { return false };
        process.reset_state(ExecutorState::Contradicted);
        process.contradiction_count = process.contradiction_count.saturating_add(1);
        process.last_failure = Some(format!("contradicted the certificate of height {height}"));
        outbox.push_effect(Effect::StopExecutor(id));
        true
    }

    /// Returns whether a contradicted executor's retry delay has just ended. `is_urgent` selects the shorter limit.
    pub fn poll_retry_delays(&mut self, now_ms: u64, is_urgent: bool, outbox: &mut Outbox) -> bool {
        let max_ms = if is_urgent { MAX_RESTART_DELAY_MS } else { MAX_RETRY_DELAY_MS };
        let mut has_ended = false;
        for process in self.processes.values_mut() {
            if process.state == ExecutorState::Contradicted && !process.may_retry {
                let start_ms = *process.contradicted_at_ms.get_or_insert(now_ms);
                let end_ms = start_ms.saturating_add(compute_backoff_ms(process.contradiction_count, max_ms));
                process.may_retry = outbox.timers.poll_timer(Timer::ExecutorRestart, end_ms);
                has_ended |= process.may_retry;
            }
        }
        has_ended
    }

    pub fn restart_failed(&mut self, membership: &Membership, outbox: &mut Outbox) {
        let failed = self.processes.values().filter(|process| process.state == ExecutorState::Failed);
        let due = failed.filter(|process| outbox.timers.poll_timer(Timer::ExecutorRestart, process.restart_at_ms));
        for implementation in due.map(|process| process.id.implementation).collect::<Vec<_>>() {
            self.start_executor(implementation, membership, outbox);
        }
    }

    pub fn update_voting_gate(&mut self) {
        self.has_reproduced_root |= self.get_primary_state() == Some(ExecutorState::Ready);
    }

    /// Replaces any process of `implementation`.
    pub fn start_executor(&mut self, implementation: ImplementationId, membership: &Membership, outbox: &mut Outbox) {
        let Some(name) = membership.implementations.get(usize::from(implementation)).cloned() else { return };
        self.last_generation = self.last_generation.saturating_add(1);
        let id = ExecutorId { implementation, generation: self.last_generation };
        let previous = self.remove_executor(implementation, outbox);
        let process = Executor {
            id,
            state: ExecutorState::Importing,
            requested: None,
            compared_block: None,
            executions: VecDeque::new(),
            committed_height: None,
            failure_count: previous.as_ref().map_or(0, |process| process.failure_count),
            late_round_count: 0,
            import_start_ms: None,
            is_import_overdue: false,
            restart_at_ms: 0,
            contradiction_count: previous.as_ref().map_or(0, |process| process.contradiction_count),
            contradicted_at_ms: None,
            violation: None,
            may_retry: false,
            is_outdated: false,
            outdated_version: previous.as_ref().and_then(|process| process.outdated_version),
            last_failure: previous.and_then(|process| process.last_failure),
        };
        self.processes.insert(implementation, process);
        outbox.push_effect(Effect::StartExecutor { executor: id, name });
    }

    pub(super) fn remove_executor(
        &mut self,
        implementation: ImplementationId,
        outbox: &mut Outbox,
    ) -> Option<Executor> {
        self.retired.take_if(|(id, _)| *id == implementation);
        let process = self.processes.remove(&implementation)?;
        if process.is_running() {
            outbox.push_effect(Effect::StopExecutor(process.id));
        }
        Some(process)
    }

    /// Changes the primary, and keeps the old one as a cross-check.
    pub fn promote_executor(&mut self, primary: Option<ImplementationId>) {
        self.primary = primary;
        self.retired.take_if(|(id, _)| Some(*id) == primary);
        if let Some(process) = primary.and_then(|primary| self.processes.get_mut(&primary)) {
            // Its results so far lack the outputs that a primary must give.
            process.reset_state(if process.is_running() { process.state } else { ExecutorState::Failed });
        }
    }

    /// Like [`Self::promote_executor`], but keeps the results, so that their absence starts no further standing swap.
    pub fn restore_primary(&mut self, primary: ImplementationId) {
        self.primary = Some(primary);
        self.processes.entry(primary).and_modify(|process| process.requested = None);
    }

    /// Whether a certificate has contradicted the current program of `implementation`.
    pub fn was_contradicted(&self, implementation: ImplementationId) -> bool {
        self.processes.get(&implementation).is_some_and(|process| process.contradiction_count > 0)
    }

    pub fn find_value(&self, implementation: ImplementationId, block_hash: Hash) -> Option<Value> {
        Some(Value { block_hash, result: self.processes.get(&implementation)?.find_execution(&block_hash)?.result })
    }

    pub fn list_values(&self, implementation: ImplementationId) -> impl Iterator<Item = Value> {
        let executions = self.processes.get(&implementation).into_iter().flat_map(|process| &process.executions);
        executions.map(|execution| Value { block_hash: execution.block_hash, result: execution.result })
    }

    /// Makes `primary` the primary. A warm cross-check is promoted without an import, and the old primary stops.
    pub fn set_primary(&mut self, primary: Option<ImplementationId>, membership: &Membership, outbox: &mut Outbox) {
        if self.primary != primary {
            if let Some(previous) = self.primary {
                self.remove_executor(previous, outbox);
            }
            self.promote_executor(primary);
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
    /// `old_primary` gets the same request as the primary.
    pub fn request_execution(
        &mut self,
        request: &Arc<ExecutionRequest>,
        old_primary: Option<ImplementationId>,
        outbox: &mut Outbox,
    ) {
        for process in self.processes.values_mut().filter(|process| process.is_running()) {
            let with_outputs = [self.primary, old_primary].contains(&Some(process.id.implementation))
                || process.compared_block == Some(request.block_hash);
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

    pub fn cancel_request(&mut self, block_hash: &Hash) {
        self.processes.values_mut().for_each(|process| _ = process.requested.take_if(|hash| hash == block_hash));
    }

    /// The outputs of an executor that disagrees with `value`. [`Self::request_execution`] asks for missing ones.
    pub fn poll_differing_outputs(&mut self, value: &Value) -> Option<(ImplementationId, Arc<Outputs>)> {
        let process = self.processes.values_mut().find(|process| process.has_other_result(value))?;
        if process.compared_block.replace(value.block_hash) != Some(value.block_hash) {
            process.requested = None;
        }
        Some((process.id.implementation, process.find_execution(&value.block_hash)?.outputs.clone()?))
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
    pub fn finalize_value(&mut self, value: &Value) -> Vec<(ExecutorId, Value)> {
        let mut contradicted = Vec::new();
        for process in self.processes.values_mut() {
            if let Some(execution) = process.find_execution(&value.block_hash)
                && execution.result != value.result
            {
                contradicted.push((process.id, Value { result: execution.result, ..*value }));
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
