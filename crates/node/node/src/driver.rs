//! The replica thread. It outlives each replica, so that it can pass the connected peers and the intake to the next one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::Result;
use crossbeam_channel::{Receiver, Select};
use qledger_replica::Event;
use qledger_types::{Height, Message, PeerStatus, PublicKey};
use tokio::sync::OwnedSemaphorePermit;

use crate::inbox::{InboxReceivers, Input};
use crate::node::Node;
use crate::session::ReplicaSession;

/// After this many other inputs a waiting bulk input goes first, so that a flood of votes cannot starve the lanes.
const MAX_CONSECUTIVE_CONTROL_INPUTS: u32 = 16;
/// Bounds the time for which one step delays effects and timers.
const MAX_MESSAGES_PER_STEP: usize = 64;

struct Driver {
    node: Arc<Node>,
    receivers: InboxReceivers,
    /// Completions addressed to the current session. Replacing it discards those of the previous one.
    local_events: Receiver<Event>,
    session: Option<ReplicaSession>,
    connected_peers: BTreeSet<PublicKey>,
    /// The latest `Status` of each of `connected_peers`.
    peer_statuses: BTreeMap<PublicKey, PeerStatus>,
    /// Accepted transactions that wait for the next replica. The permits keep them within the inbox's limit.
    held_intake: Vec<(Event, Option<OwnedSemaphorePermit>)>,
    /// The height of the latest replica that was stopped. Only a state sync starts the next one above it.
    stopped_height: Option<Height>,
    consecutive_control_count: u32,
}

/// Runs until a fatal error, after which nothing more is signed.
pub fn run_driver(node: Arc<Node>, receivers: InboxReceivers) {
    let (local_events, connected_peers) = (crossbeam_channel::never(), BTreeSet::new());
    let mut driver = Driver {
        node,
        receivers,
        local_events,
        session: None,
        connected_peers,
        peer_statuses: BTreeMap::new(),
        held_intake: Vec::new(),
        stopped_height: None,
        consecutive_control_count: 0,
    };
    loop {
        if let Err(error) = driver.process_next() {
            return driver.node.report_failure(&error);
        }
    }
}

impl Driver {
    fn process_next(&mut self) -> Result<()> {
        if let Some(session) = &mut self.session {
            session.run_timers()?;
        }
        if let Some(input) = self.take_input() {
            return self.process_group(input);
        }
        let mut select = Select::new();
        select.recv(&self.receivers.control);
        select.recv(&self.receivers.bulk);
        select.recv(&self.local_events);
        match &self.session {
            Some(session) => _ = select.ready_timeout(session.compute_idle_time()),
            None => _ = select.ready(),
        }
        Ok(())
    }

    fn take_input(&mut self) -> Option<Input> {
        let take_control = || {
            let local = self.local_events.try_recv().map(|event| Input::Event(event, None));
            local.or_else(|_| self.receivers.control.try_recv()).ok()
        };
        if self.consecutive_control_count < MAX_CONSECUTIVE_CONTROL_INPUTS
            && let Some(input) = take_control()
        {
            self.consecutive_control_count += 1;
            return Some(input);
        }
        self.consecutive_control_count = 0;
        self.receivers.bulk.try_recv().ok().or_else(take_control)
    }

    /// Passes consecutive peer messages to the replica in one step, and then the input that follows them.
    fn process_group(&mut self, first_input: Input) -> Result<()> {
        let (mut messages, mut permits, mut next_input) = (Vec::new(), Vec::new(), Some(first_input));
        let is_message = |input: &mut Input| matches!(input, Input::Event(event, _) if event.is_peer_message());
        while let Some(Input::Event(event, permit)) = next_input.take_if(is_message) {
            if let Event::Message { peer, message: Message::Status(status) } = &event
                && self.connected_peers.contains(peer)
            {
                self.peer_statuses.insert(*peer, *status);
            }
            messages.push(event);
            permits.push(permit);
            next_input = if messages.len() < MAX_MESSAGES_PER_STEP { self.take_input() } else { None };
        }
        if let Some(session) = self.session.as_mut().filter(|_| !messages.is_empty()) {
            session.process_messages(messages)?;
        }
        drop(permits);
        next_input.map_or(Ok(()), |input| self.process_input(input))
    }

    fn process_input(&mut self, input: Input) -> Result<()> {
        match &input {
            Input::Event(Event::PeerConnected(peer), _) => _ = self.connected_peers.insert(*peer),
            Input::Event(Event::PeerDisconnected(peer), _) => {
                self.connected_peers.remove(peer);
                self.peer_statuses.remove(peer);
            }
            _ => {}
        }
        match (input, &mut self.session) {
            (Input::Event(event, _permit), Some(session)) => session.process_event(event),
            (Input::Call(call), Some(session)) => call(session),
            (Input::Event(Event::ReadRequested, _), None) => {
                self.node.waiting_reads.refuse_all();
                Ok(())
            }
            (Input::Event(event @ Event::Intake(_), permit), None) => {
                self.held_intake.push((event, permit));
                Ok(())
            }
            (Input::Event(..) | Input::Call(_), None) => Ok(()),
            (Input::StartReplica(ledger, sync_commands), _) => {
                let (sender, receiver) = crossbeam_channel::unbounded();
                self.local_events = receiver;
                self.node.inbox.has_replica.store(true, Ordering::SeqCst);
                let session =
                    self.session.insert(ReplicaSession::start(self.node.clone(), ledger, sender, sync_commands)?);
                self.connected_peers.iter().try_for_each(|peer| session.process_event(Event::PeerConnected(*peer)))?;
                if self.stopped_height.is_some_and(|height| height < session.get_height()) {
                    session.process_event(Event::StateInstalled)?;
                }
                // N20: an unserved key receives no `ResendRequest`.
                for (&peer, &status) in &self.peer_statuses {
                    if !self.node.network.get_role(&peer).is_served() {
                        session.process_event(Event::Message { peer, message: Message::Status(status) })?;
                    }
                }
                self.held_intake.drain(..).try_for_each(|(event, _permit)| session.process_event(event))
            }
            (Input::StopReplica(acknowledgement), _) => {
                self.node.inbox.has_replica.store(false, Ordering::SeqCst);
                let local_events = std::mem::replace(&mut self.local_events, crossbeam_channel::never());
                let resubmitted =
                    local_events.try_iter().filter(|event| matches!(event, Event::Intake(_) | Event::Resubmitted(_)));
                self.held_intake.extend(resubmitted.map(|event| (event, None)));
                let height = self.session.as_ref().map_or(0, ReplicaSession::get_height);
                if let Some(mut session) = self.session.take() {
                    self.stopped_height = Some(height);
                    let unsent = session.replica.take_unsent_transactions();
                    self.held_intake.push((Event::Intake(unsent[..].into()), None));
                }
                let _ = acknowledgement.send(height);
                Ok(())
            }
        }
    }
}
