//! Model executors. The state is a hash chain, and the receipts name the executed transactions. Under rule
//! version 4 they have a floor (V35, V40, V41), but seal no keys, which the replica never reads.

use std::collections::BTreeSet;
use std::sync::Arc;

use qledger_replica::{Event, ExecutionRequest, ExecutorId};
use qledger_types::{
    Batch, Certificate, ExecutionResult, Hash, HashTag, Height, MAX_CLOCK_SKEW_MS, OutputExtension, OutputSummary,
    Outputs, Receipt, Records, Salt, Seal, Transaction, UPGRADE_PAUSE_MS, Value, WindowKey, WindowSettings,
};

use crate::node::{Input, NodeIndex};
use crate::scenario::IMPLEMENTATION_COUNT;
use crate::world::{START_UNIX_MS, World};
use crate::{BugKind, Checked, Counter, ExecutorBug, require};

const MAX_IMPORT_MS: u64 = 300;
const HANG_TIMEOUT_MS: u64 = 4000;
/// The only wrong result that the node's check detects, so that the quorum rule alone must stop all others.
const SHARED_BUG_ROOT: Hash = Hash([0x77; 32]);

struct Job {
    request: Arc<ExecutionRequest>,
    batches: Vec<Arc<Batch>>,
    with_outputs: bool,
}

pub struct Executor {
    bug: Option<ExecutorBug>,
    /// The event that the import or execution in progress will end with.
    completion: Option<Event>,
    queued: Option<Job>,
    /// The latest result that is neither committed nor discarded.
    pending: Option<Value>,
}

fn build_receipt(chain_id: &Hash, transaction: &Transaction) -> Receipt {
    let body = &transaction.body;
    Receipt {
        id: body.compute_id(chain_id),
        reference: body.reference,
        kind: body.kind,
        status: 0,
        is_unique: body.get_created_ms().map_or(0, |_| u16::from(body.version)).into(),
        detail: 0.into(),
        reserved: [0; 2],
        from: body.from,
        to: body.from,
        amount: body.amount,
        from_balance: 0.into(),
        from_entry_count: 0.into(),
        to_balance: 0.into(),
        to_entry_count: 0.into(),
    }
}

fn build_outputs(receipts: Records<Receipt>, floor_ms: Option<u64>) -> Outputs {
    let Some(window_floor) = floor_ms else { return Outputs::new(receipts, Records::default()) };
    let summary = OutputSummary { salt: Salt::ZERO, supply: 0, window_floor };
    let seal = Seal { start: WindowKey::ZERO, end: WindowKey::ZERO, keys: Records::default() };
    Outputs::with_seal(
        receipts,
        Records::default(),
        OutputExtension { summary, hold_changes: Records::default() },
        seal,
    )
}

impl World {
    fn build_block_settings(&self, height: Height, time_ms: u64) -> Option<qledger_types::BlockSettings> {
        let parent = self.checker.get_tip_at(height - 1);
        parent.build_block_settings(
            time_ms,
            self.get_incarnation_at(height) > parent.registry.membership.get_incarnation(),
        )
    }

    /// The floor before and after the block. `None` before rule version 4.
    fn compute_floors(&self, height: Height, time_ms: u64) -> Option<(u64, u64)> {
        let settings = self.build_block_settings(height, time_ms)?;
        let WindowSettings::Floor { lifetime_ms, max_floor_step_ms, .. } = settings.window else { return None };
        let target_ms = time_ms.saturating_sub(lifetime_ms.into());
        let initial_ms = if height == 1 { target_ms } else { time_ms + UPGRADE_PAUSE_MS };
        let floor_ms = self.checker.get_floor_at(height - 1).unwrap_or(initial_ms);
        let limit_ms = if max_floor_step_ms == u32::MAX { u64::MAX } else { floor_ms + u64::from(max_floor_step_ms) };
        Some((floor_ms, floor_ms.max(target_ms.min(limit_ms))))
    }

    /// The correct execution of `batches` on top of the finalized state at `height - 1`.
    pub fn execute_block(&self, height: Height, time_ms: u64, batches: &[Arc<Batch>]) -> (ExecutionResult, Outputs) {
        let mut executed = BTreeSet::new();
        let floors = self.compute_floors(height, time_ms);
        let is_executable = |transaction: &&Transaction| match (floors, transaction.body.get_created_ms()) {
            (Some((floor_ms, _)), Some(created_ms)) => (floor_ms..=time_ms + MAX_CLOCK_SKEW_MS).contains(&created_ms),
            (floors, created_ms) => floors.is_none() && created_ms.is_none(),
        };
        let receipts = (batches.iter().flat_map(|batch| batch.get_transactions()).filter(is_executable))
            .map(|transaction| build_receipt(&self.chain_id, transaction))
            .filter(|receipt| self.checker.find_receipt_height(&receipt.id).is_none_or(|earlier| earlier >= height))
            .filter(|receipt| executed.insert(receipt.id));
        let outputs = build_outputs(receipts.collect(), floors.map(|(_, floor_ms)| floor_ms));
        let parent_root = self.checker.get_tip_at(height - 1).result.state_root;
        let state = (parent_root, height, time_ms, outputs.build_result(Hash::ZERO));
        (outputs.build_result(Hash::from_value(HashTag::State, &state)), outputs)
    }

    pub fn start_executor(&mut self, node: NodeIndex, executor: ExecutorId) {
        let is_patched = self.nodes[node].has_patched_program;
        let bug = self.scenario.bug.filter(|bug| bug.implementation == executor.implementation && !is_patched);
        let completion = if bug.is_some_and(|bug| bug.kind == BugKind::BadImport && self.now_ms >= bug.start_ms) {
            self.coverage.increment_count(Counter::BadImport);
            Event::ExecutorContradicted { executor, height: self.nodes[node].disk.get_height(), value: None }
        } else {
            Event::ExecutorReady(executor)
        };
        let model = Executor { bug, completion: Some(completion), queued: None, pending: None };
        self.nodes[node].get_process().executors.insert(executor, model);
        let delay_ms = self.rng.u64(1..=MAX_IMPORT_MS);
        self.schedule_input(node, delay_ms, Input::ExecutorFinished(executor));
    }

    pub fn request_execution(
        &mut self,
        node: NodeIndex,
        executor: ExecutorId,
        request: Arc<ExecutionRequest>,
        with_outputs: bool,
    ) -> Checked {
        let (height, stored_height) = (request.height, self.nodes[node].disk.get_height());
        require!(height == stored_height + 1, "node {node} executes height {height} on top of {stored_height}");
        let expected = self.build_block_settings(height, request.time_ms);
        require!(
            request.settings == expected,
            "node {node} executes with {:?}, expected {expected:?}",
            request.settings
        );
        let batches = self.load_batches(node, &request.batches)?;
        if let Some(model) = self.nodes[node].get_process().executors.get_mut(&executor) {
            model.queued = Some(Job { request, batches, with_outputs });
            self.start_executor_job(node, executor);
        }
        Ok(())
    }

    fn get_executor(&mut self, node: NodeIndex, executor: ExecutorId) -> Option<&mut Executor> {
        self.nodes[node].process.as_mut()?.executors.get_mut(&executor)
    }

    fn start_executor_job(&mut self, node: NodeIndex, executor: ExecutorId) {
        let Some(model) = self.get_executor(node, executor).filter(|model| model.completion.is_none()) else { return };
        let Some(Job { request, batches, with_outputs }) = model.queued.take() else { return };
        let bug_kind = model.bug.filter(|bug| request.time_ms >= START_UNIX_MS + bug.start_ms).map(|bug| bug.kind);
        if self.report_damage(node, &request.batches) {
            return;
        }
        if !self.executions.contains_key(&request.block_hash) || self.scenario.load.is_none() {
            let (result, outputs) = self.execute_block(request.height, request.time_ms, &batches);
            self.executions.insert(request.block_hash, (result, Arc::new(outputs)));
        }
        let (mut result, mut outputs) = self.executions[&request.block_hash].clone();
        let correct_result = result;
        // Bugs in two implementations never give the same wrong result.
        let error_mask = executor.implementation + 1;
        match bug_kind {
            Some(BugKind::WrongStateRoot) => result.state_root.0[0] ^= error_mask,
            Some(BugKind::NondeterministicRoot) => {
                result.state_root = Hash::from_value(HashTag::State, &(error_mask, self.rng.u8(..)))
            }
            Some(BugKind::WrongReceipts) => {
                let alter_receipt =
                    |receipt: &Receipt| Receipt { from_balance: u64::from(error_mask).into(), ..*receipt };
                outputs =
                    build_outputs(outputs.get_receipts().iter().map(alter_receipt).collect(), outputs.get_floor_ms())
                        .into();
                result = outputs.build_result(result.state_root);
            }
            _ => {}
        }
        if self.has_shared_bug {
            result.state_root = SHARED_BUG_ROOT;
        }
        self.coverage.add_count(Counter::WrongResult, result != correct_result);
        let mut delay_ms = self.rng.u64(1..=self.scenario.max_execution_ms);
        if let Some(model) = &self.scenario.cost_model {
            delay_ms += outputs.get_receipts().len() as u64 * model.execution_ns_per_transaction / 1_000_000;
            delay_ms = self.nodes[node].resources.scale_cpu_time(delay_ms);
        }
        if !batches.is_empty() {
            delay_ms += self.nodes[node].execution_delay_ms;
            delay_ms += self.implementation_delays_ms.get(&executor.implementation).unwrap_or(&0);
            self.coverage.add_count(Counter::SlowExecution, self.nodes[node].execution_delay_ms > 0);
        }
        let block_hash = request.block_hash;
        let completion = match bug_kind {
            Some(BugKind::Crash) => {
                self.coverage.increment_count(Counter::ExecutorCrash);
                Event::ExecutorFailed { executor, reason: "crashed".into() }
            }
            Some(BugKind::Hang) => {
                self.coverage.increment_count(Counter::ExecutorHang);
                delay_ms = HANG_TIMEOUT_MS;
                Event::ExecutorFailed { executor, reason: "timed out".into() }
            }
            _ => Event::Executed { executor, block_hash, result, outputs: with_outputs.then_some(outputs) },
        };
        let model = self.get_executor(node, executor).expect("the executor exists above");
        model.pending = matches!(completion, Event::Executed { .. }).then_some(Value { block_hash, result });
        model.completion = Some(completion);
        self.schedule_input(node, delay_ms, Input::ExecutorFinished(executor));
    }

    pub fn finish_executor_job(&mut self, node: NodeIndex, executor: ExecutorId) -> Checked {
        let Some(event) = self.get_executor(node, executor).and_then(|model| model.completion.take()) else {
            return Ok(());
        };
        if matches!(event, Event::ExecutorFailed { .. } | Event::ExecutorContradicted { .. }) {
            self.nodes[node].get_process().executors.remove(&executor);
        }
        if let Event::Executed { block_hash, result, outputs: Some(_), .. } = event {
            let violation = (result.state_root == SHARED_BUG_ROOT).then(|| "the supply changed".to_owned());
            let delay_ms = self.rng.u64(1..=self.scenario.max_sync_ms);
            let value = Value { block_hash, result };
            self.schedule_event(node, delay_ms, Event::OutputsChecked { executor, value, violation });
        }
        self.start_executor_job(node, executor);
        self.step_node(node, event)
    }

    pub fn commit_executors(&mut self, node: NodeIndex, certificate: &Certificate) {
        let value = certificate.value;
        let executors = self.nodes[node].get_process().executors.iter();
        let committed = executors.filter(|(_, model)| model.pending == Some(value)).map(|(executor, _)| *executor);
        for executor in committed.collect::<Vec<_>>() {
            self.schedule_event(node, 1, Event::ExecutorCommitted { executor, height: certificate.height });
        }
        let contradicted = self.nodes[node].get_process().executors.extract_if(.., |_, model| {
            model.queued = None;
            model.pending = model.pending.filter(|pending| pending.block_hash == value.block_hash && *pending != value);
            model.pending.is_some()
        });
        for (executor, model) in contradicted.collect::<Vec<_>>() {
            self.schedule_event(
                node,
                1,
                Event::ExecutorContradicted { executor, height: certificate.height, value: model.pending },
            );
        }
    }

    pub fn replace_bug(&mut self, bug: ExecutorBug) {
        self.coverage.increment_count(Counter::ConsecutiveBug);
        (0..self.nodes.len()).for_each(|node| self.patch_program(node));
        self.scenario.bug = Some(bug);
        for node in &mut self.nodes {
            node.has_patched_program = false;
            let executors = node.process.iter_mut().flat_map(|process| &mut process.executors);
            executors
                .filter(|(id, _)| id.implementation == bug.implementation)
                .for_each(|(_, model)| model.bug = Some(bug));
        }
    }

    pub fn patch_shared_bug(&mut self) {
        self.has_shared_bug = false;
        for node in 0..self.nodes.len() {
            (0..IMPLEMENTATION_COUNT).for_each(|id| self.schedule_event(node, 1, Event::ProgramReplaced(id)));
        }
    }

    pub fn kill_executor(&mut self, node: NodeIndex) {
        let Some(process) = &mut self.nodes[node].process else { return };
        let Some(executor) = self.rng.choice(process.executors.keys().copied()) else { return };
        process.executors.remove(&executor);
        self.coverage.increment_count(Counter::ExecutorKill);
        self.schedule_event(node, 1, Event::ExecutorFailed { executor, reason: "killed".into() });
    }
}
