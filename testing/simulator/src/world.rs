//! The simulated clock, the task queue and everything that the tasks act on.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{Hash as _, Hasher};
use std::sync::Arc;

use fastrand::Rng;
use qledger_types::testing::build_genesis;
use qledger_types::{GENESIS_VERSION, Genesis, Hash, Height, ValidatorId};
use rustc_hash::FxHasher;

use crate::adversary::Adversary;
use crate::checker::Checker;
use crate::clients::Clients;
use crate::network::Network;
use crate::node::{Input, Node, NodeIndex};
use crate::operator::Operator;
use crate::scenario::build_full_size_settings;
use crate::verifier::MemoizingVerifier;
use crate::vote_checker::VoteChecker;
use crate::{Behavior, Checked, Counter, Coverage, Fault, Scenario, ScriptedFault, require};

/// The Unix time at which the simulated clock reads 0.
pub const START_UNIX_MS: u64 = 1_800_000_000_000;
/// Nodes that run as observers until a membership change adds them.
const SPARE_NODE_COUNT: usize = 1;
const SUPERVISION_INTERVAL_MS: u64 = 500;
/// Per pair of nodes and simulated millisecond. More means a message loop that takes no time.
const MAX_TASK_RATE: usize = 1000;

pub enum Task {
    /// Ignored unless the node still runs the process with this `incarnation`.
    Input {
        node: NodeIndex,
        incarnation: u64,
        input: Input,
    },
    Boot(NodeIndex),
    Resume(NodeIndex),
    Connect(NodeIndex, NodeIndex),
    InjectFault,
    InjectScriptedFault(ScriptedFault),
    SubmitTransactions,
    SubmitLoad,
    SendSmallBatches,
    RequestRead,
    Supervise,
}

pub struct World {
    pub scenario: Scenario,
    pub rng: Rng,
    pub now_ms: u64,
    pub has_shared_bug: bool,
    pub implementation_delays_ms: BTreeMap<qledger_types::ImplementationId, u64>,
    pub genesis: Genesis,
    pub chain_id: Hash,
    pub verifier: Arc<MemoizingVerifier>,
    pub start_signer: crate::SignerFactory,
    /// Validator `i` runs on node `i`. Twins and the standby follow.
    pub nodes: Vec<Node>,
    pub network: Network,
    pub adversary: Adversary,
    pub operator: Operator,
    /// The manifests that the operators have signed, in order.
    pub restarts: Vec<crate::restart::Restart>,
    pub small_lane: Option<crate::small_batches::SmallLane>,
    pub join: Option<crate::joiner::Join>,
    pub link_cuts: Option<crate::link_cuts::LinkCuts>,
    pub clients: Clients,
    pub load_recorder: crate::load::LoadRecorder,
    /// The correct execution of each block, by its hash. Under a load, all executors share it.
    pub executions: rustc_hash::FxHashMap<Hash, (qledger_types::ExecutionResult, Arc<qledger_types::Outputs>)>,
    pub checker: Checker,
    pub vote_checker: VoteChecker,
    pub coverage: Coverage,
    /// The height of the chain at the heal time.
    pub healed_height: Option<Height>,
    pub is_traced: bool,
    tasks: BTreeMap<u64, VecDeque<Task>>,
    digest: FxHasher,
}

macro_rules! trace {
    ($world:expr, $($message:tt)+) => {
        if $world.is_traced {
            println!("{:>7} {}", $world.now_ms, format_args!($($message)+));
        }
    };
}
pub(crate) use trace;

impl World {
    pub fn new(scenario: Scenario, is_traced: bool, start_signer: crate::SignerFactory) -> Self {
        let mut rng = Rng::with_seed(scenario.seed);
        let mut genesis = build_genesis(&scenario.stakes, Hash::ZERO, 1);
        (genesis.time_ms, genesis.parameters.block_interval_ms) = (START_UNIX_MS, scenario.block_interval_ms);
        if scenario.rules.is_some() {
            (genesis.version, genesis.rules) = (GENESIS_VERSION, scenario.rules.clone());
        }
        let chain_id = genesis.compute_chain_id();

        let has_spare = scenario.faults.iter().any(|fault| matches!(fault, Fault::MembershipChange | Fault::Joiner));
        let spare_count = if has_spare { SPARE_NODE_COUNT } else { 0 };
        let ids = 0..(scenario.stakes.len() + spare_count) as ValidatorId;
        let mut nodes: Vec<Node> = ids.map(|id| Node::new(id, scenario.byzantine.contains(&id), rng.bool())).collect();
        for id in scenario.byzantine.iter().filter(|_| scenario.behaviors.contains(&Behavior::Twins)) {
            let original = &mut nodes[usize::from(*id)];
            original.is_twin = true;
            let twin = Node { is_twin: true, clock_skew_ms: 1, ..Node::new(*id, true, !original.side) };
            nodes.push(twin);
        }
        nodes.extend(
            scenario.standby_validator.map(|id| Node { has_signer: false, ..Node::new(id, false, rng.bool()) }),
        );
        Self {
            rng,
            now_ms: 0,
            has_shared_bug: false,
            implementation_delays_ms: BTreeMap::new(),
            chain_id,
            verifier: Arc::new(MemoizingVerifier::new(chain_id)),
            start_signer,
            network: Network::new(nodes.len()),
            nodes,
            adversary: Adversary::new(&scenario),
            operator: Operator::default(),
            restarts: Vec::new(),
            small_lane: None,
            join: None,
            link_cuts: None,
            clients: Clients::new(&genesis.build_tip()),
            load_recorder: Default::default(),
            executions: Default::default(),
            checker: Checker::new(genesis.build_tip()),
            vote_checker: VoteChecker::default(),
            coverage: Coverage::default(),
            healed_height: None,
            is_traced,
            tasks: BTreeMap::new(),
            digest: FxHasher::default(),
            scenario,
            genesis,
        }
    }

    pub fn schedule_task(&mut self, delay_ms: u64, task: Task) {
        self.tasks.entry(self.now_ms + delay_ms).or_default().push_back(task);
    }

    /// Removes the scheduled tasks that `is_selected`, and returns them in order, each with its time.
    pub fn take_tasks(&mut self, is_selected: impl Fn(&Task) -> bool) -> Vec<(u64, Task)> {
        let mut taken = Vec::new();
        for (time_ms, tasks) in &mut self.tasks {
            let selected: VecDeque<_>;
            (selected, *tasks) = tasks.drain(..).partition(&is_selected);
            taken.extend(selected.into_iter().map(|task| (*time_ms, task)));
        }
        taken
    }

    pub fn is_healed(&self) -> bool {
        self.now_ms >= self.scenario.heal_ms
    }

    pub fn update_digest(&mut self, value: impl std::hash::Hash) {
        (self.now_ms, value).hash(&mut self.digest);
    }

    pub fn get_digest(&self) -> u64 {
        self.digest.finish()
    }

    pub fn run_to_completion(&mut self) -> Checked {
        trace!(self, "{:?}", self.scenario);
        self.count_scenario();
        for node in 0..self.nodes.len() {
            let delay_ms = self.rng.u64(..50);
            self.schedule_task(delay_ms, Task::Boot(node));
        }
        self.schedule_task(self.scenario.mean_fault_gap_ms, Task::InjectFault);
        for (time_ms, fault) in self.scenario.script.clone() {
            self.schedule_task(time_ms, Task::InjectScriptedFault(fault));
        }
        self.schedule_task(0, Task::SubmitTransactions);
        self.schedule_task(self.scenario.load.as_ref().map_or(0, |load| load.period_ms.start), Task::SubmitLoad);
        self.schedule_task(0, Task::RequestRead);
        self.schedule_task(0, Task::Supervise);
        let mut task_count = 0;
        loop {
            let (time_ms, tasks) = self.tasks.pop_first().expect("Task::Supervise is always scheduled");
            task_count = tasks.len() + if time_ms == self.now_ms { task_count } else { 0 };
            require!(task_count <= MAX_TASK_RATE * self.nodes.len().pow(2), "{task_count} tasks in one millisecond");
            self.now_ms = time_ms;
            for task in tasks {
                match task {
                    Task::Input { node, incarnation, input } => self.deliver_input(node, incarnation, input)?,
                    Task::Boot(node) => self.boot_node(node)?,
                    Task::Resume(node) => self.resume_node(node)?,
                    Task::Connect(first, second) => self.connect_nodes(first, second)?,
                    Task::InjectFault => self.inject_fault()?,
                    Task::InjectScriptedFault(fault) => self.inject_scripted_fault(fault),
                    Task::SubmitTransactions => self.submit_transactions()?,
                    Task::SubmitLoad => self.submit_load()?,
                    Task::SendSmallBatches => self.send_small_batches(),
                    Task::RequestRead => self.request_read()?,
                    Task::Supervise => {
                        self.schedule_task(SUPERVISION_INTERVAL_MS, Task::Supervise);
                        self.run_operators()?;
                        if self.is_healed() && self.check_progress()? {
                            return Ok(());
                        }
                    }
                }
            }
        }
    }

    fn count_scenario(&mut self) {
        self.coverage.increment_count(match self.scenario.stakes.len() {
            ..8 => Counter::SeedsWith4To7Validators,
            8..32 => Counter::SeedsWith8To31Validators,
            32..320 => Counter::SeedsWith32To319Validators,
            320.. => Counter::SeedsWith320Validators,
        });
        let has_defaults =
            self.scenario.settings == build_full_size_settings() && self.scenario.rules == Some(Default::default());
        self.coverage.add_count(Counter::SeedsWithDefaultSettingsAndRules, has_defaults);
        let has_byzantine_implementation = self.scenario.byzantine_implementation.is_some();
        self.coverage.add_count(Counter::WholeImplementationByzantine, has_byzantine_implementation);
    }
}
