//! Runs each node's production `Signer` beside its replica, one request at a time.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;

use qledger_replica::Event;
use qledger_signer::{Refusal, Request, Response, Signer, State, call_with_memberships};
use qledger_types::{Hash, HashTag, SignerRecord};

use crate::node::{Input, NodeIndex};
use crate::world::World;
use crate::{Checked, Counter, require};

pub struct SignerHost {
    signer: Signer,
    /// Distinguishes this connection's [`Input::SignerFinished`] from an earlier one's.
    pub generation: u64,
    requests: VecDeque<Request>,
    /// False until the first [`Request::Start`]. Earlier requests were meant for the previous connection.
    is_started: bool,
    /// False while the signer serves another node.
    pub is_served: bool,
    /// The response of the request in progress, and the record that must be synced before it.
    completion: Option<(Response, Option<SignerRecord>)>,
}

impl SignerHost {
    /// The generation of the connection on which the replica has started the signer, unless that has closed.
    pub fn get_connection(&self) -> Option<u64> {
        (self.is_served && self.is_started).then_some(self.generation)
    }
}

impl World {
    pub fn build_signer_host(&mut self, node: NodeIndex) -> SignerHost {
        let (machine, generation) = (&self.nodes[node], self.rng.u64(..));
        let (key, seed) = (Arc::new(machine.key.clone()), Hash::from_value(HashTag::RecoveryNonce, &generation));
        let signer = Signer::new(&self.genesis, key, self.verifier.clone(), machine.disk.record.clone(), seed);
        let is_served = machine.has_signer;
        SignerHost { signer, generation, requests: VecDeque::new(), is_started: false, is_served, completion: None }
    }

    pub fn queue_signer_request(&mut self, node: NodeIndex, request: Request) -> Checked {
        let host = &mut self.nodes[node].get_process().signer;
        host.is_started |= host.is_served && request == Request::Start;
        host.requests.extend(host.is_started.then_some(request));
        self.start_signer_request(node)
    }

    fn start_signer_request(&mut self, node: NodeIndex) -> Checked {
        let machine = &mut self.nodes[node];
        let Some(host) = machine.process.as_mut().map(|process| &mut process.signer) else { return Ok(()) };
        let Some(request) = host.requests.pop_front_if(|_| host.completion.is_none()) else { return Ok(()) };
        let (previous, disk) = (host.signer.get_status(), &machine.disk);
        let mut unsynced_record = None;
        let call = |request| {
            host.signer.handle_request(request, |record| {
                unsynced_record = Some(record.clone());
                Ok::<_, Infallible>(())
            })
        };
        let Ok(response) = call_with_memberships(request, call, |epoch| disk.find_transition(epoch));
        let (status, generation, must_sync) = (response.status, host.generation, unsynced_record.is_some());
        // C17: a later height drops the lock, which only the durable block can replace.
        require!(
            status.height <= previous.height.max(disk.synced_height + 1),
            "node {node} moved its signer to height {} with blocks synced to {}",
            status.height,
            disk.synced_height
        );
        // Only a foreign vote changes the signer's state while a request is on its way.
        if let Err(
            refusal @ (Refusal::Equivocation { .. }
            | Refusal::Locked { .. }
            | Refusal::MissingQuorum { .. }
            | Refusal::Invalid(_)),
        ) = &response.result
        {
            require!(machine.is_byzantine, "the signer of node {node} refused a request: {refusal}");
        }
        host.completion = Some((response, unsynced_record));
        if (previous.state, status.state) == (State::Abstaining, State::Active) && previous.height == status.height {
            self.vote_checker.record_rejoin(machine.validator, status.height);
        }
        let delay_ms = if must_sync { self.draw_sync_delay_ms(node) } else { 0 };
        self.schedule_input(node, delay_ms + self.scenario.signer_round_trip_ms, Input::SignerFinished { generation });
        Ok(())
    }

    pub fn finish_signer_request(&mut self, node: NodeIndex) -> Checked {
        let completion = self.nodes[node].get_process().signer.completion.take();
        let (response, record) = completion.expect("each SignerFinished input has one request in progress");
        if let Some(record) = record {
            self.nodes[node].disk.record = record;
        }
        self.step_node(node, Event::Signer(Box::new(response)))?;
        self.start_signer_request(node)
    }

    /// The write in progress reaches the disk half of the time.
    pub fn interrupt_signer(&mut self, node: NodeIndex) {
        if let Some((_, Some(record))) = self.nodes[node].get_process().signer.completion.take() {
            if self.rng.bool() {
                self.nodes[node].disk.record = record;
            } else {
                self.coverage.increment_count(Counter::UnsyncedRecordLost);
            }
        }
    }

    /// Restarts a remote signer under a running replica.
    pub fn restart_signer(&mut self, node: NodeIndex) -> Checked {
        let is_idle = |process: &crate::node::Process| process.signer.is_started && process.paused_inputs.is_none();
        if !self.nodes[node].process.as_ref().is_some_and(is_idle) {
            return Ok(());
        }
        self.coverage.increment_count(Counter::SignerRestart);
        self.interrupt_signer(node);
        self.nodes[node].get_process().signer = self.build_signer_host(node);
        self.step_node(node, Event::SignerReset)
    }
}
