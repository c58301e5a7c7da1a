//! Injects the scenario's network, process and disk faults until the heal time.

use qledger_replica::Event;
use qledger_types::testing::derive_validator_key;
use qledger_types::{Evidence, Hash, Operation, Phase, Proposal, Signable, ValidatorId};

use crate::disk::Disk;
use crate::network::Impairment;
use crate::node::NodeIndex;
use crate::scenario::select_item;
use crate::standby::SIGNER_TIMEOUT_MS;
use crate::world::{Task, World, trace};
use crate::{Checked, Counter, Fault, ScriptedFault};

/// Beyond the default `clock_tolerance_ms`.
const MAX_CLOCK_SKEW_MS: i64 = 25_000;
const CLOCK_STEP_MS: i64 = 3_600_000;

impl World {
    /// A fault duration that ends by the heal time.
    pub fn draw_duration_ms(&mut self) -> u64 {
        let max_ms = select_item(&mut self.rng, &[100, 1000, 1000, 5000]);
        self.rng.u64(1..=max_ms).min(self.scenario.heal_ms.saturating_sub(self.now_ms))
    }

    /// One node, or a random subset.
    fn select_nodes(&mut self) -> Vec<NodeIndex> {
        let mut nodes: Vec<NodeIndex> = (0..self.nodes.len()).collect();
        self.rng.shuffle(&mut nodes);
        nodes.truncate(if self.rng.bool() { 1 } else { self.rng.usize(1..=nodes.len()) });
        nodes
    }

    pub fn inject_fault(&mut self) -> Checked {
        if self.is_healed() {
            return Ok(());
        }
        let delay_ms = self.rng.u64(1..=2 * self.scenario.mean_fault_gap_ms);
        self.schedule_task(delay_ms, Task::InjectFault);
        self.run_adversary();
        let Some(fault) = self.rng.choice(&self.scenario.faults).copied() else { return Ok(()) };
        let (nodes, duration_ms) = (self.select_nodes(), self.draw_duration_ms());
        trace!(self, "fault {fault:?} on nodes {nodes:?} for {duration_ms} ms");
        let end_ms = self.now_ms + duration_ms;
        match fault {
            Fault::Delay | Fault::Loss | Fault::PhaseLoss => self.degrade_links(fault, &nodes, end_ms),
            Fault::ConsensusLoss => {
                let receivers: Vec<NodeIndex> = (0..self.nodes.len()).collect();
                self.degrade_links(fault, &receivers, self.scenario.heal_ms);
            }
            Fault::Partition | Fault::OneWayPartition => self.partition_network(fault, nodes, end_ms),
            Fault::Crash => self.crash_nodes(nodes, Counter::Crash),
            Fault::TotalPowerLoss => {
                self.crash_nodes((0..self.nodes.len()).collect(), Counter::TotalPowerLoss);
                self.check_finalized_batches()?;
            }
            Fault::Swap => self.swap_validators(&nodes),
            Fault::MembershipChange => self.propose_change(nodes[0]),
            Fault::KeyRotation => self.propose_rotation(nodes[0]),
            Fault::Patch => self.patch_program(nodes[0]),
            Fault::Rejoin => nodes.into_iter().for_each(|node| self.permit_rejoin(node)),
            Fault::DiskLoss => nodes.into_iter().for_each(|node| self.lose_disk(node)),
            Fault::ExecutorKill => nodes.into_iter().for_each(|node| self.kill_executor(node)),
            Fault::Pause => nodes.into_iter().for_each(|node| self.pause_node(node, duration_ms)),
            Fault::Disconnect => {
                self.coverage.increment_count(Counter::Disconnect);
                let peers = self.select_nodes();
                nodes.iter().for_each(|node| peers.iter().for_each(|peer| self.disconnect_nodes(*node, *peer, 0)));
            }
            Fault::ClockSkew => {
                self.coverage.increment_count(Counter::ClockSkew);
                let max_ms = select_item(&mut self.rng, &[0, 500, MAX_CLOCK_SKEW_MS]);
                nodes.into_iter().for_each(|node| self.nodes[node].clock_skew_ms = self.rng.i64(-max_ms..=max_ms));
            }
            Fault::ClockStep => {
                self.coverage.increment_count(Counter::ClockStep);
                let skew_ms = select_item(&mut self.rng, &[CLOCK_STEP_MS, -CLOCK_STEP_MS]);
                self.inject_scripted_fault(ScriptedFault::SetClocks { nodes: nodes.clone(), skew_ms });
                self.schedule_task(
                    duration_ms,
                    Task::InjectScriptedFault(ScriptedFault::SetClocks { nodes, skew_ms: 0 }),
                );
            }
            Fault::MassRestore => self.draw_mass_restore(nodes, duration_ms),
            Fault::SignerRestart => nodes.into_iter().try_for_each(|node| self.restart_signer(node))?,
            Fault::SlowDisk => {
                self.coverage.increment_count(Counter::SlowDisk);
                nodes.into_iter().for_each(|node| self.nodes[node].slow_disk_until_ms = end_ms);
            }
            Fault::SlowExecutor => {
                let (node, delay_ms) = (nodes[0], select_item(&mut self.rng, &[300, 1500, 4800]));
                let set_delay = |delay_ms| ScriptedFault::SetExecutionDelay { node, delay_ms };
                self.inject_lasting_fault(set_delay(delay_ms), set_delay(0), duration_ms);
            }
            Fault::LimitedLink => {
                self.coverage.increment_count(Counter::LimitedLink);
                let (node, rate) = (nodes[0], select_item(&mut self.rng, &[100_000, 300_000, 1_000_000]));
                let set_link = |bytes_per_second| ScriptedFault::SetLink { node, bytes_per_second };
                self.inject_lasting_fault(set_link(Some(rate)), set_link(None), duration_ms);
            }
            Fault::SmallBatches => {
                let byzantine_nodes = Vec::from_iter((0..self.nodes.len()).filter(|node| self.is_misbehaving(*node)));
                self.rng.choice(byzantine_nodes).into_iter().for_each(|node| self.start_small_lane(node));
            }
            Fault::DamagedBatch => nodes.into_iter().for_each(|node| self.damage_batches(node)),
            Fault::Standby => {
                let (to_standby, detection_ms) = (self.rng.bool(), self.rng.u64(1..=SIGNER_TIMEOUT_MS));
                self.move_signer(to_standby, detection_ms);
            }
            Fault::Joiner => self.start_join(nodes[0]),
            Fault::CrashBetweenEffects => {
                for node in nodes {
                    if let Some(process) = &mut self.nodes[node].process {
                        process.crash_countdown = Some(self.rng.u32(1..40));
                    }
                }
            }
        }
        Ok(())
    }

    /// Injects `repair` after `duration_ms`, unless the scenario has permanent faults.
    fn inject_lasting_fault(&mut self, fault: ScriptedFault, repair: ScriptedFault, duration_ms: u64) {
        self.inject_scripted_fault(fault);
        if !self.scenario.has_permanent_faults {
            self.schedule_task(duration_ms, Task::InjectScriptedFault(repair));
        }
    }

    pub fn inject_scripted_fault(&mut self, fault: ScriptedFault) {
        trace!(self, "fault {fault:?}");
        match fault {
            ScriptedFault::SetClocks { nodes, skew_ms } => {
                nodes.into_iter().for_each(|node| self.nodes[node].clock_skew_ms = skew_ms)
            }
            ScriptedFault::Pause { node, duration_ms } => self.pause_node(node, duration_ms),
            ScriptedFault::Crash { node, downtime_ms } => self.crash_node(node, downtime_ms),
            ScriptedFault::SlowDisk { node } => self.nodes[node].slow_disk_until_ms = self.scenario.heal_ms,
            ScriptedFault::SetLink { node, bytes_per_second } => self.set_link_rate(node, bytes_per_second),
            ScriptedFault::SetDelay { node, delay_ms } => self.nodes[node].resources.extra_delay_ms = delay_ms,
            ScriptedFault::SetCpuTime { node, percent } => self.nodes[node].resources.cpu_time_percent = Some(percent),
            ScriptedFault::Isolate { nodes, duration_ms } => {
                for (inner, outer) in self.list_crossing_links(&nodes) {
                    self.network.impair_link(inner, outer, Impairment::Drop, self.now_ms + duration_ms);
                    self.network.impair_link(outer, inner, Impairment::Drop, self.now_ms + duration_ms);
                }
            }
            ScriptedFault::DropMessages { senders, receivers, duration_ms } => {
                for (sender, receiver) in self.list_crossing_links(&senders) {
                    if receivers.contains(&receiver) {
                        self.network.impair_link(sender, receiver, Impairment::Drop, self.now_ms + duration_ms);
                    }
                }
            }
            ScriptedFault::Disconnect { nodes } => self
                .list_crossing_links(&nodes)
                .into_iter()
                .for_each(|(inner, outer)| self.disconnect_nodes(inner, outer, 0)),
            ScriptedFault::CloseConnection { nodes: [first, second] } => self.disconnect_nodes(first, second, 0),
            ScriptedFault::BackUp => (0..self.nodes.len()).for_each(|node| self.back_up_disk(node)),
            ScriptedFault::Restore { nodes, downtime_ms } => self.restore_copies(&nodes, downtime_ms),
            ScriptedFault::ReplaceBug(bug) => self.replace_bug(bug),
            ScriptedFault::StartSharedBug => self.has_shared_bug = true,
            ScriptedFault::PatchSharedBug => self.patch_shared_bug(),
            ScriptedFault::SetExecutionDelay { node, delay_ms } => self.nodes[node].execution_delay_ms = delay_ms,
            ScriptedFault::SetImplementationDelay { implementation, delay_ms } => {
                self.implementation_delays_ms.insert(implementation, delay_ms);
            }
            ScriptedFault::SubmitDoubleProposal { node, proposer } => self.submit_double_proposal(node, proposer),
            ScriptedFault::Swap { validator, implementation } => self.swap_validator(validator, implementation),
            ScriptedFault::SendSmallBatches { node } => self.start_small_lane(node),
            ScriptedFault::DamageBatches { node } => self.damage_batches(node),
            ScriptedFault::MoveSigner { to_standby, detection_ms } => self.move_signer(to_standby, detection_ms),
            ScriptedFault::StartJoin { absent_node } => self.start_join(absent_node),
        }
    }

    fn submit_double_proposal(&mut self, node: NodeIndex, proposer: ValidatorId) {
        let [first, second] = [1, 2].map(|byte| {
            let proposal = Proposal { height: 1, round: 0, proposer, block_hash: Hash([byte; 32]) };
            Box::new(proposal.sign(&self.chain_id, &derive_validator_key(proposer)))
        });
        let evidence = Operation::Evidence(Evidence::DoubleProposal { first, second });
        self.schedule_event(node, 1, Event::SubmitOperation(evidence));
    }

    fn list_crossing_links(&self, nodes: &[NodeIndex]) -> Vec<(NodeIndex, NodeIndex)> {
        let others = (0..self.nodes.len()).filter(|node| !nodes.contains(node));
        others.flat_map(|outer| nodes.iter().map(move |inner| (*inner, outer))).collect()
    }

    fn back_up_disk(&mut self, node: NodeIndex) {
        let machine = &mut self.nodes[node];
        machine
            .backup
            .insert(machine.disk.clone())
            .lose_unsynced_writes(&mut self.rng, &mut crate::Coverage::default());
    }

    /// Takes backups, or restores `nodes` except one that holds the whole chain.
    fn draw_mass_restore(&mut self, mut nodes: Vec<NodeIndex>, downtime_ms: u64) {
        if self.nodes.iter().any(|node| node.backup.is_none()) {
            return self.inject_scripted_fault(ScriptedFault::BackUp);
        }
        let holders: Vec<NodeIndex> = (0..self.nodes.len())
            .filter(|node| self.nodes[*node].disk.synced_height == self.checker.get_tip().height)
            .collect();
        if let Some(holder) = self.rng.choice(holders) {
            nodes.retain(|node| *node != holder);
            self.inject_scripted_fault(ScriptedFault::Restore { nodes, downtime_ms });
        }
    }

    fn restore_copies(&mut self, nodes: &[NodeIndex], downtime_ms: u64) {
        self.coverage.increment_count(Counter::MassRestore);
        (0..self.nodes.len())
            .for_each(|node| self.crash_node(node, if nodes.contains(&node) { 1 } else { downtime_ms }));
        let mut destroyed_batches = Vec::new();
        for node in nodes {
            let machine = &mut self.nodes[*node];
            let headers = machine.disk.list_unfinalized_batches(self.checker.get_tip());
            destroyed_batches.extend(headers.iter().map(|header| header.compute_hash()));
            machine.disk = machine.backup.take().unwrap_or_default();
            (machine.disk.record.is_complete, machine.disk.record.record_id) = (false, None);
            self.vote_checker.record_disk_loss(machine.validator, None);
            // No running process or intact disk need know of what these nodes signed above the chain's height.
            self.vote_checker.exempt_heights(machine.validator, self.checker.get_tip().height + 1);
        }
        destroyed_batches.retain(|hash| self.nodes.iter().all(|node| node.disk.load_batch(hash).is_none()));
        self.checker.destroyed_batches.extend(destroyed_batches);
        self.checker.record_disk_loss();
    }

    fn degrade_links(&mut self, fault: Fault, receivers: &[NodeIndex], end_ms: u64) {
        let phases = [None, Some(Phase::Prevote), Some(Phase::Precommit)];
        let (impairment, counter) = match fault {
            Fault::Delay => (Impairment::Delay(select_item(&mut self.rng, &[200, 1000, 3000])), Counter::Delay),
            Fault::Loss => (Impairment::Loss(self.rng.u8(5..70)), Counter::Loss),
            Fault::ConsensusLoss => (Impairment::ConsensusLoss(self.rng.u8(10..50)), Counter::ConsensusLoss),
            _ => (Impairment::PhaseLoss(select_item(&mut self.rng, &phases)), Counter::PhaseLoss),
        };
        self.coverage.increment_count(counter);
        let senders = if self.rng.bool() { self.select_nodes() } else { (0..self.nodes.len()).collect() };
        for sender in senders {
            receivers.iter().for_each(|receiver| self.network.impair_link(sender, *receiver, impairment, end_ms));
        }
    }

    fn partition_network(&mut self, fault: Fault, mut isolated: Vec<NodeIndex>, end_ms: u64) {
        let is_one_way = fault == Fault::OneWayPartition;
        self.coverage.increment_count(if is_one_way { Counter::OneWayPartition } else { Counter::Partition });
        // A partition along the adversary's sides keeps its conflicting messages apart.
        if self.rng.bool() {
            isolated = (0..self.nodes.len()).filter(|node| self.nodes[*node].side).collect();
        }
        let impairment = select_item(&mut self.rng, &[Impairment::Drop, Impairment::Stall]);
        let (closes_connections, is_outbound) = (!is_one_way && self.rng.bool(), self.rng.bool());
        for outside in (0..self.nodes.len()).filter(|node| !isolated.contains(node)) {
            for inside in isolated.iter().copied() {
                let (sender, receiver) = if is_outbound { (inside, outside) } else { (outside, inside) };
                self.network.impair_link(sender, receiver, impairment, end_ms);
                if !is_one_way {
                    self.network.impair_link(receiver, sender, impairment, end_ms);
                }
                if closes_connections {
                    self.disconnect_nodes(inside, outside, 500);
                }
            }
        }
    }

    fn crash_nodes(&mut self, nodes: Vec<NodeIndex>, counter: Counter) {
        self.coverage.increment_count(counter);
        for node in nodes {
            let downtime_ms = self.draw_duration_ms();
            self.crash_node(node, downtime_ms);
        }
    }

    fn pause_node(&mut self, node: NodeIndex, duration_ms: u64) {
        if self.nodes[node].is_responsive() {
            self.coverage.increment_count(Counter::Pause);
            self.nodes[node].get_process().paused_inputs = Some(Vec::new());
            self.schedule_task(duration_ms, Task::Resume(node));
        }
    }

    /// Takes a backup, restores one, erases the disk or deletes only the signing record, within the fault budget.
    fn lose_disk(&mut self, node: NodeIndex) {
        let machine = &mut self.nodes[node];
        if machine.backup.is_none() && self.rng.u8(..3) > 0 {
            return self.back_up_disk(node);
        }
        let validator = machine.validator;
        if !self.is_within_fault_budget(Some(validator)) {
            return;
        }
        let downtime_ms = self.draw_duration_ms();
        self.crash_node(node, downtime_ms);
        let machine = &mut self.nodes[node];
        let counter = if let Some(backup) = machine.backup.take() {
            machine.disk = backup;
            // The record's file detects a file copy, but not a block-level snapshot.
            let is_snapshot = self.rng.bool();
            machine.disk.record.is_complete &= is_snapshot;
            machine.disk.record.record_id.take_if(|_| !is_snapshot);
            if is_snapshot { Counter::DiskRollback } else { Counter::CopiedDisk }
        } else if self.rng.bool() {
            machine.disk = Disk::default();
            Counter::EmptyDisk
        } else {
            machine.disk.record = Default::default();
            Counter::SigningRecordLoss
        };
        self.coverage.increment_count(counter);
        let record = machine.disk.record.clone();
        // A snapshot from before a manifest covers no slot of its incarnation, also if that manifest names its id.
        let is_earlier = record.get_incarnation() < self.get_incarnation_at(qledger_types::Height::MAX);
        let is_undetected = record.is_complete || (is_earlier && record.record_id.is_some());
        self.vote_checker
            .record_disk_loss(validator, is_undetected.then_some(if is_earlier { 0 } else { record.used_slot.0 }));
        self.checker.record_disk_loss();
        trace!(self, "node {node} suffers {counter:?}");
    }
}
