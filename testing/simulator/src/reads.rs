//! Clients that read without `min_height`, and the check that their reads are linearizable (P3).

use std::collections::BTreeMap;

use qledger_replica::{Effect, Event, NodeState, ReadRefusal};
use qledger_types::Height;

use crate::node::NodeIndex;
use crate::world::{Task, World};
use crate::{Checked, Counter, require};

const MAX_READ_GAP_MS: u64 = 200;

#[derive(Clone, Copy)]
struct Read {
    /// The highest height that any node had finalized when the read arrived.
    chain_height: Height,
    /// The signer's connection at the start of the barrier.
    signer_connection: Option<u64>,
}

/// One process's reads. The latest read of a barrier stands for all of them.
#[derive(Default)]
pub struct Reads {
    unassigned: Option<Read>,
    by_barrier: BTreeMap<u64, Read>,
    pub has_answered_after_heal: bool,
}

impl Reads {
    pub fn assign_reads(&mut self, effects: &[Effect], signer_connection: Option<u64>) {
        for effect in effects {
            if let Effect::StartReads { barrier } = effect {
                self.by_barrier
                    .extend(self.unassigned.take().map(|read| (*barrier, Read { signer_connection, ..read })));
            }
        }
    }
}

impl World {
    pub fn request_read(&mut self) -> Checked {
        let delay_ms = self.rng.u64(1..=MAX_READ_GAP_MS);
        self.schedule_task(delay_ms, Task::RequestRead);
        let random_node = self.rng.usize(..self.nodes.len());
        for node in 0..self.nodes.len() {
            let read = Read { chain_height: self.checker.get_tip().height, signer_connection: None };
            let is_required = self.is_healed() && !self.nodes[node].is_byzantine;
            if !self.nodes[node].is_responsive() {
                continue;
            }
            let reads = &mut self.nodes[node].get_process().reads;
            let is_selected = node == random_node || (is_required && !reads.has_answered_after_heal);
            if is_selected && reads.unassigned.replace(read).is_none() {
                self.step_node(node, Event::ReadRequested)?;
            }
        }
        Ok(())
    }

    pub fn finish_reads(&mut self, node: NodeIndex, barrier: u64, result: Result<Height, ReadRefusal>) -> Checked {
        let reads = &mut self.nodes[node].get_process().reads;
        let read = reads.by_barrier.remove(&barrier).ok_or(format!("node {node} has no read for barrier {barrier}"))?;
        if result.is_ok() && !self.confirm_signer_status(node, read.signer_connection) {
            return Ok(());
        }
        self.nodes[node].get_process().reads.has_answered_after_heal |= self.is_healed() && result.is_ok();
        self.coverage.increment_count(match result {
            Ok(_) => Counter::ReadAnswered,
            Err(ReadRefusal::CutOff { .. }) => Counter::ReadCutOff,
            Err(_) => Counter::ReadUndecided,
        });
        let (Ok(height), Some(status)) = (result, self.get_status(node)) else { return Ok(()) };
        self.coverage.add_count(Counter::ReadAnsweredDuringHalt, status.state == NodeState::Halted);
        let is_promised = self.are_reads_promised(&self.checker.get_tip_at(height).registry.membership);
        require!(
            height >= read.chain_height || !is_promised,
            "P3: node {node} answered a read at height {height}, but {} was final before it arrived",
            read.chain_height
        );
        Ok(())
    }
}
