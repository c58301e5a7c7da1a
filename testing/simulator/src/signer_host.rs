//! Runs each node's production `Signer` beside its replica, one request at a time.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;

use qledger_replica::Event;
use qledger_signer::{Refusal, Request, Response, Signer, State, Status, call_with_memberships};
use qledger_types::{Genesis, Hash, HashTag, SignatureVerifier, SignerRecord, SigningKey};

use crate::node::{Input, NodeIndex};
use crate::world::World;
use crate::{Checked, Counter, require};

/// The arguments of [`Signer::new`], and the bytes of a guard's record.
pub struct SignerStart<'a> {
    pub genesis: &'a Genesis,
    pub key: Arc<dyn SigningKey>,
    pub verifier: Arc<dyn SignatureVerifier>,
    pub record: SignerRecord,
    pub seed: Hash,
    pub guard_record: &'a [u8],
}

/// The records that must be synced before a response.
#[derive(Default)]
pub struct RecordWrites {
    pub signer: Option<SignerRecord>,
    pub guard: Option<Vec<u8>>,
}

/// A signer, with or without a guard.
pub trait SignerProgram {
    fn get_status(&self) -> Status;

    /// `Ok(None)` closes the connection, so that the node starts the signer again. An error is a violation.
    fn handle_request(&mut self, request: Request, writes: &mut RecordWrites) -> Checked<Option<Response>>;
}

pub type SignerFactory = fn(SignerStart) -> Box<dyn SignerProgram>;
pub const PLAIN_SIGNER: SignerFactory =
    |start| Box::new(Signer::new(start.genesis, start.key, start.verifier, start.record, start.seed));

impl SignerProgram for Signer {
    fn get_status(&self) -> Status {
        Signer::get_status(self)
    }

    fn handle_request(&mut self, request: Request, writes: &mut RecordWrites) -> Checked<Option<Response>> {
        let Ok(response) = Signer::handle_request(self, request, |record| {
            writes.signer = Some(record.clone());
            Ok::<_, Infallible>(())
        });
        Ok(Some(response))
    }
}

pub struct SignerHost {
    signer: Box<dyn SignerProgram>,
    /// Distinguishes this connection's [`Input::SignerFinished`] from an earlier one's.
    pub generation: u64,
    requests: VecDeque<Request>,
    /// False until the first [`Request::Start`]. Earlier requests were meant for the previous connection.
    is_started: bool,
    /// False while the signer serves another node.
    pub is_served: bool,
    /// The result of the request in progress, as for [`SignerProgram::handle_request`].
    completion: Option<(Option<Response>, RecordWrites)>,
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
        let (record, guard_record) = (machine.disk.record.clone(), &machine.disk.guard_record[..]);
        let (genesis, verifier) = (&self.genesis, self.verifier.clone());
        let signer = (self.start_signer)(SignerStart { genesis, key, verifier, record, seed, guard_record });
        let is_served = machine.has_signer || self.is_unassigned(node);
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
        let mut writes = RecordWrites::default();
        let call = |request| host.signer.handle_request(request, &mut writes).map_err(Some)?.ok_or(None::<String>);
        let response = match call_with_memberships(request, call, |epoch| disk.find_transition(epoch)) {
            Err(Some(violation)) => return Err(format!("node {node}: {violation}")),
            response => response.ok(),
        };
        let (status, generation) = (host.signer.get_status(), host.generation);
        let must_sync = writes.signer.is_some() || writes.guard.is_some();
        // C17: a later height drops the lock, which only the durable block can replace.
        require!(
            status.height <= previous.height.max(disk.synced_height + 1),
            "node {node} moved its signer to height {} with blocks synced to {}",
            status.height,
            disk.synced_height
        );
        // Only a foreign vote changes the signer's state while a request is on its way.
        if let Some(Err(
            refusal @ (Refusal::Equivocation { .. }
            | Refusal::Locked { .. }
            | Refusal::MissingQuorum { .. }
            | Refusal::Invalid(_)),
        )) = response.as_ref().map(|response| &response.result)
        {
            require!(machine.is_byzantine, "the signer of node {node} refused a request: {refusal}");
        }
        host.completion = Some((response, writes));
        if (previous.state, status.state) == (State::Abstaining, State::Active) && previous.height == status.height {
            self.vote_checker.record_rejoin(machine.validator, status.height);
        }
        let delay_ms = if must_sync { self.draw_sync_delay_ms(node) } else { 0 };
        self.schedule_input(node, delay_ms + self.scenario.signer_round_trip_ms, Input::SignerFinished { generation });
        Ok(())
    }

    pub fn finish_signer_request(&mut self, node: NodeIndex) -> Checked {
        let completion = self.nodes[node].get_process().signer.completion.take();
        let (response, writes) = completion.expect("each SignerFinished input has one request in progress");
        let disk = &mut self.nodes[node].disk;
        if let Some(record) = writes.signer {
            disk.record = record;
        }
        if let Some(bytes) = writes.guard {
            disk.guard_record = bytes;
        }
        if response.is_none() {
            let host = &mut self.nodes[node].get_process().signer;
            (host.requests, host.is_started) = (VecDeque::new(), false);
        }
        self.step_node(node, response.map_or(Event::SignerReset, |response| Event::Signer(Box::new(response))))?;
        self.start_signer_request(node)
    }

    /// Each write in progress reaches the disk half of the time.
    pub fn interrupt_signer(&mut self, node: NodeIndex) {
        let Some((_, writes)) = self.nodes[node].get_process().signer.completion.take() else { return };
        if let Some(bytes) = writes.guard.filter(|_| self.rng.bool()) {
            self.nodes[node].disk.guard_record = bytes;
        }
        if let Some(record) = writes.signer {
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
