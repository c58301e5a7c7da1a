//! A machine and the replica process on it: boots, crashes, pauses and inputs.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::sync::Arc;

use qledger_replica::{Boot, Effect, Event, ExecutorId, Now, Replica, ReplicaStatus};
use qledger_types::testing::derive_validator_key;
use qledger_types::{
    ChainTip, Hash, Height, Message, PublicKey, RULE_VERSION, Round, SecretKey, StoredProposal, ValidatorId,
};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::cost_model::{MessageCost, Reservation};
use crate::disk::Disk;
use crate::executor::Executor;
use crate::network::Connection;
use crate::scenario::IMPLEMENTATION_COUNT;
use crate::signer_host::SignerHost;
use crate::world::{START_UNIX_MS, Task, World, trace};
use crate::{Checked, Counter, require};

pub type NodeIndex = usize;

pub enum Input {
    Event(Box<Event>),
    Tick,
    /// Ignored unless `connection` is still the receiver's connection to `peer`.
    Message {
        peer: PublicKey,
        connection: Connection,
        message: Rc<Message>,
    },
    /// A message that has yet to use the receiver's resources.
    Arrived(MessageCost, Box<Input>),
    /// A bulk message in a link's queue. A change of that link's rate reschedules it.
    Queued(Reservation, Box<Input>),
    Disconnected {
        peer: PublicKey,
        connection: Connection,
    },
    /// The `StoreDispute` or `StoreOperations` at the front of the effect queue is durable.
    WriteSynced,
    BatchesSynced {
        ordinal: u64,
        batch_count: usize,
    },
    BlockSynced(Height),
    /// The oldest of `Process::proposal_writes` is durable.
    ProposalsSynced,
    ExecutorFinished(ExecutorId),
    SignerFinished {
        generation: u64,
    },
    /// The remote signer has refused this node, or has not answered it for too long.
    SignerLost,
}

impl Input {
    pub fn attach_reservation(self, reservation: Option<Reservation>) -> Self {
        match reservation {
            Some(reservation) => Self::Queued(reservation, Box::new(self)),
            None => self,
        }
    }
}

pub struct Process {
    pub replica: Replica,
    pub signer: SignerHost,
    /// Effects that have not been started, or the blocking write in progress and those behind it.
    pub effects: VecDeque<Effect>,
    pub is_writing: bool,
    /// The lists of each `StoreProposals` that is not durable yet.
    pub proposal_writes: VecDeque<(Vec<StoredProposal>, Option<Vec<StoredProposal>>)>,
    pub connections: FxHashMap<PublicKey, Connection>,
    /// The keys of the latest `SetMembership`.
    pub validator_keys: FxHashSet<PublicKey>,
    pub executors: BTreeMap<ExecutorId, Executor>,
    /// An executor of this process has reproduced a certified root.
    pub has_ready_executor: bool,
    /// The length of the batch log after each ordinal. Index 0 is its length at boot.
    pub batch_counts: Vec<usize>,
    /// The chain's height at boot.
    pub boot_chain_height: Height,
    /// The proposal that this process named in each of its prevotes.
    pub named_proposals: FxHashMap<(Height, Round), Hash>,
    pub proposal_arrivals: crate::vote_checker::ProposalArrivals,
    /// The process crashes instead of starting the effect after this many more.
    pub crash_countdown: Option<u32>,
    pub paused_inputs: Option<Vec<Input>>,
    pub relay_limiter: qledger_mempool::RelayLimiter,
    pub reads: crate::reads::Reads,
    pub fetched_state: Option<Vec<(Arc<qledger_types::FinalizedBlock>, Arc<ChainTip>)>>,
    tick_ms: u64,
}

pub struct Node {
    pub validator: ValidatorId,
    pub key: SecretKey,
    pub public_key: PublicKey,
    pub is_byzantine: bool,
    /// A twin connects only to nodes on its side.
    pub is_twin: bool,
    /// The adversary treats the two sides differently.
    pub side: bool,
    pub is_retired: bool,
    /// The next boot follows a state sync.
    pub has_installed_state: bool,
    /// False while the validator's signer serves its other node.
    pub has_signer: bool,
    pub disk: Disk,
    /// What a rollback restores.
    pub backup: Option<Disk>,
    pub clock_skew_ms: i64,
    pub slow_disk_until_ms: u64,
    pub execution_delay_ms: u64,
    pub resources: crate::cost_model::Resources,
    pub has_patched_program: bool,
    pub incarnation: u64,
    pub process: Option<Process>,
}

impl Node {
    pub fn new(validator: ValidatorId, is_byzantine: bool, side: bool) -> Self {
        let key = derive_validator_key(validator);
        Self {
            validator,
            public_key: key.get_public_key(),
            key,
            is_byzantine,
            is_twin: false,
            side,
            is_retired: false,
            has_installed_state: false,
            has_signer: true,
            disk: Disk::default(),
            backup: None,
            clock_skew_ms: 0,
            slow_disk_until_ms: 0,
            execution_delay_ms: 0,
            resources: Default::default(),
            has_patched_program: false,
            incarnation: 0,
            process: None,
        }
    }

    pub fn get_process(&mut self) -> &mut Process {
        self.process.as_mut().expect("the caller checked that the node is running")
    }

    /// Whether the node is running and not paused.
    pub fn is_responsive(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.paused_inputs.is_none())
    }
}

impl World {
    fn read_clocks(&self, node: NodeIndex) -> Now {
        let skew_ms = if self.is_healed() { 0 } else { self.nodes[node].clock_skew_ms };
        Now { monotonic_ms: self.now_ms, unix_ms: (START_UNIX_MS + self.now_ms).saturating_add_signed(skew_ms) }
    }

    pub fn get_status(&self, node: NodeIndex) -> Option<ReplicaStatus> {
        Some(self.nodes[node].process.as_ref()?.replica.get_status(self.read_clocks(node)))
    }

    pub fn get_node_tip(&self, node: NodeIndex) -> &Arc<ChainTip> {
        self.nodes[node].disk.blocks.last().map_or(self.checker.get_tip_at(0), |(_, tip)| tip)
    }

    pub fn schedule_input(&mut self, node: NodeIndex, delay_ms: u64, input: Input) {
        self.schedule_task(delay_ms, Task::Input { node, incarnation: self.nodes[node].incarnation, input });
    }

    pub fn schedule_event(&mut self, node: NodeIndex, delay_ms: u64, event: Event) {
        self.schedule_input(node, delay_ms, Input::Event(Box::new(event)));
    }

    pub fn boot_node(&mut self, node: NodeIndex) -> Checked {
        let machine = &self.nodes[node];
        if machine.process.is_some() || machine.is_retired || self.is_absent(machine.validator) {
            return Ok(());
        }
        self.select_role_key(node);
        let restart = self.follow_restart(node)?;
        let signer = self.build_signer_host(node);
        let machine = &self.nodes[node];
        let (disk, tip) = (&machine.disk, ChainTip::clone(self.get_node_tip(node)));
        trace!(self, "node {node} boots at height {} with {:?}", tip.height, disk.record.used_slot);
        let has_lock = disk.record.lock.as_ref().is_some_and(|lock| lock.certificate.height > tip.height);
        let has_dispute = disk.disputed.as_ref().is_some_and(|disputed| disputed.block.header.height > tip.height);
        self.coverage.add_count(Counter::DisputeRestored, has_dispute);
        self.coverage.add_count(Counter::LockRestored, has_lock);
        self.coverage.add_count(Counter::TwinStarted, machine.is_twin);
        let boot = Boot {
            chain_id: self.chain_id,
            key: Arc::new(machine.key.clone()),
            settings: self.build_settings(node),
            verifier: self.verifier.clone(),
            tip_header: disk.blocks.last().map(|(finalized, _)| finalized.build_certified_header()),
            disputed: disk.disputed.clone(),
            batches: disk.list_unfinalized_batches(&tip),
            operations: disk.operations.clone(),
            proposals: [&disk.current_proposals[..], &disk.lost_proposals].concat(),
            fork: None,
            restart,
            nonce: self.rng.u64(..),
            secret: Hash::ZERO,
            tip,
        };
        let (replica, effects) = Replica::new(boot, self.read_clocks(node));
        self.nodes[node].process = Some(Process {
            replica,
            signer,
            effects: VecDeque::new(),
            is_writing: false,
            proposal_writes: VecDeque::new(),
            connections: FxHashMap::default(),
            validator_keys: FxHashSet::default(),
            executors: BTreeMap::new(),
            has_ready_executor: false,
            batch_counts: vec![disk.get_batch_count()],
            boot_chain_height: self.checker.get_tip().height,
            named_proposals: FxHashMap::default(),
            crash_countdown: None,
            paused_inputs: None,
            relay_limiter: Default::default(),
            reads: Default::default(),
            proposal_arrivals: Default::default(),
            fetched_state: None,
            tick_ms: u64::MAX,
        });
        self.finish_step(node, effects)?;
        // A node tests its idle programs. Without warm cross-checks, its readiness for an upgrade needs them (C34).
        for implementation in 0..IMPLEMENTATION_COUNT {
            self.schedule_event(node, 1, Event::ProgramChecked { implementation, rule_version: Some(RULE_VERSION) });
        }
        if std::mem::take(&mut self.nodes[node].has_installed_state) && self.nodes[node].process.is_some() {
            self.step_node(node, Event::StateInstalled)?;
        }
        Ok(())
    }

    /// Kills the process, drops unsynced writes, and boots the node again after `downtime_ms`.
    pub fn crash_node(&mut self, node: NodeIndex, downtime_ms: u64) {
        if self.nodes[node].process.is_some() {
            self.interrupt_signer(node);
        }
        let Some(mut process) = self.nodes[node].process.take() else { return };
        trace!(self, "node {node} crashes for {downtime_ms} ms");
        self.nodes[node].incarnation += 1;
        if let Some(write) = process.effects.pop_front().filter(|_| process.is_writing && self.rng.bool()) {
            self.apply_write(node, write);
        }
        self.nodes[node].disk.lose_unsynced_writes(&mut self.rng, &mut self.coverage);
        // Peers notice a killed process at once, and a power loss only after a timeout.
        let max_detection_ms = if self.rng.bool() { 0 } else { 3000 };
        (0..self.nodes.len()).for_each(|peer| self.disconnect_nodes(node, peer, max_detection_ms));
        self.schedule_task(downtime_ms, Task::Boot(node));
    }

    pub fn resume_node(&mut self, node: NodeIndex) -> Checked {
        let incarnation = self.nodes[node].incarnation;
        let inputs = self.nodes[node].process.as_mut().and_then(|process| process.paused_inputs.take());
        inputs.into_iter().flatten().try_for_each(|input| self.deliver_input(node, incarnation, input))
    }

    pub fn deliver_input(&mut self, node: NodeIndex, incarnation: u64, input: Input) -> Checked {
        let machine = &mut self.nodes[node];
        let Some(process) = machine.process.as_mut().filter(|_| machine.incarnation == incarnation) else {
            return Ok(());
        };
        if let Some(inputs) = &mut process.paused_inputs {
            inputs.push(input);
            return Ok(());
        }
        let event = match input {
            Input::Event(event) => *event,
            Input::Arrived(cost, input) => {
                let model = self.scenario.cost_model.as_ref().expect("only a cost model schedules Input::Arrived");
                let (delay_ms, reservation) = model.charge_receiver(&mut machine.resources, self.now_ms, cost);
                self.schedule_input(node, delay_ms, input.attach_reservation(reservation));
                return Ok(());
            }
            Input::Queued(_, input) => return self.deliver_input(node, incarnation, *input),
            Input::Tick if process.tick_ms > self.now_ms => return Ok(()),
            Input::Tick => {
                process.tick_ms = u64::MAX;
                Event::Tick
            }
            Input::Message { peer, connection, .. } | Input::Disconnected { peer, connection }
                if process.connections.get(&peer) != Some(&connection) =>
            {
                return Ok(());
            }
            Input::Message { peer, connection, message } => {
                let exposed = self.find_exposed_proposal(node, connection.node, &message);
                let mut message = Rc::unwrap_or_clone(message);
                // Votes forged under its key would make a Byzantine replica abstain or jump to a flooded round.
                let machine = &self.nodes[node];
                match &mut message {
                    Message::RelayedBatch(relayed) if !relayed.targets.is_empty() => {
                        self.relay_batch(node, peer, relayed)?
                    }
                    Message::BatchRequest(request) => self.serve_small_batches(node, connection.node, request),
                    Message::RecoveryAnswer(answer) if machine.is_byzantine => answer.latest_vote = None,
                    Message::Vote { vote, .. } if machine.is_byzantine && vote.validator == machine.validator => {
                        return Ok(());
                    }
                    _ => {}
                }
                self.step_node(node, Event::from_trusted_message(peer, message))?;
                return exposed.map_or(Ok(()), |proposal| self.check_exposure(node, &proposal));
            }
            Input::Disconnected { peer, .. } => {
                process.connections.remove(&peer);
                Event::PeerDisconnected(peer)
            }
            Input::WriteSynced => {
                process.is_writing = false;
                let write = process.effects.pop_front().expect("the write in progress is the first effect");
                self.apply_write(node, write);
                return self.run_effects(node);
            }
            Input::BatchesSynced { ordinal, batch_count } => {
                machine.disk.sync_batches(batch_count);
                Event::BatchesSynced { ordinal }
            }
            Input::ProposalsSynced => {
                let (current, lost) = process.proposal_writes.pop_front().expect("each input has one write");
                machine.disk.current_proposals = current;
                lost.into_iter().for_each(|lost| machine.disk.lost_proposals = lost);
                return Ok(());
            }
            Input::BlockSynced(height) => {
                machine.disk.synced_height = machine.disk.synced_height.max(height);
                Event::Committed { height }
            }
            Input::SignerFinished { generation } if generation != process.signer.generation => return Ok(()),
            Input::SignerFinished { .. } => return self.finish_signer_request(node),
            Input::SignerLost => {
                self.crash_node(node, 1);
                return Ok(());
            }
            Input::ExecutorFinished(executor) => return self.finish_executor_job(node, executor),
        };
        self.step_node(node, event)
    }

    /// Does nothing if the node is not running.
    pub fn step_node(&mut self, node: NodeIndex, event: Event) -> Checked {
        if !matches!(event, Event::Tick) {
            trace!(self, "node {node} <- {event:?}");
        }
        self.update_digest((node, std::mem::discriminant(&event)));
        self.coverage.increment_count(Counter::Steps);
        let now = self.read_clocks(node);
        let Some(process) = &mut self.nodes[node].process else { return Ok(()) };
        process.has_ready_executor |= matches!(event, Event::ExecutorReady(_));
        if let Event::Message { message, .. } = &event {
            process.proposal_arrivals.record_message(message, now.monotonic_ms);
        }
        let effects = process.replica.step(now, event);
        self.finish_step(node, effects)
    }

    fn finish_step(&mut self, node: NodeIndex, effects: Vec<Effect>) -> Checked {
        self.check_block_times(node, &effects, self.read_clocks(node).unix_ms)?;
        let process = self.nodes[node].get_process();
        process.reads.assign_reads(&effects, process.signer.get_connection());
        process.effects.extend(effects);
        let (deadline_ms, timer) = (process.replica.get_deadline_ms(), process.replica.get_next_timer());
        require!(deadline_ms > self.now_ms, "node {node} busy-waits: {timer:?} expires at {deadline_ms}");
        if deadline_ms < process.tick_ms {
            process.tick_ms = deadline_ms;
            self.schedule_input(node, deadline_ms - self.now_ms, Input::Tick);
        }
        self.run_effects(node)
    }
}
