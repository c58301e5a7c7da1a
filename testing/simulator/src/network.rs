//! Connections and their faults. Like TCP, each channel of a connection delivers in order.

use std::collections::BTreeMap;
use std::rc::Rc;

use qledger_replica::Event;
use qledger_types::{CollectorMessage, Height, Message, Phase, PublicKey};

use crate::cost_model::MessageCost;
use crate::node::{Input, Node, NodeIndex};
use crate::world::{Task, World};
use crate::{Checked, Counter, Fault};

const MAX_CONNECT_DELAY_MS: u64 = 200;
const FETCH_TIMEOUT_MS: u64 = 2000;
/// What the mesh's bulk queue of 64 MiB holds at 200 Mbit/s.
const MAX_BULK_QUEUE_MS: u64 = 2700;

/// One end's view of a connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Connection {
    /// The other end.
    pub node: NodeIndex,
    id: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Impairment {
    /// Up to this many more milliseconds per message.
    Delay(u64),
    /// This percentage of the messages is dropped.
    Loss(u8),
    /// The votes and collected certificates of this phase are dropped, or the proposals if it is `None`.
    PhaseLoss(Option<Phase>),
    /// This percentage of the proposals and prevotes is dropped, and every prevote quorum outside a proposal.
    ConsensusLoss(u8),
    /// Every message is dropped, and no connection can be made.
    Drop,
    /// Every message is delivered only after the impairment ends, and no connection can be made.
    Stall,
}

fn get_certificate_phase(message: &Message) -> Option<Phase> {
    let Message::Collector(CollectorMessage::Collected(collected)) = message else { return None };
    Some(collected.certificate.phase)
}

/// One direction between two nodes.
#[derive(Clone, Default)]
struct Link {
    connection_id: Option<u64>,
    /// The latest arrival time on the control and the bulk channel.
    arrival_ms: [u64; 2],
    /// With its end time.
    impairment: Option<(Impairment, u64)>,
}

pub struct Network {
    /// Indexed by sender, then receiver.
    links: Vec<Vec<Link>>,
    last_connection_id: u64,
}

impl Network {
    pub fn new(node_count: usize) -> Self {
        Self { links: vec![vec![Link::default(); node_count]; node_count], last_connection_id: 0 }
    }

    pub fn impair_link(&mut self, sender: NodeIndex, receiver: NodeIndex, impairment: Impairment, end_ms: u64) {
        self.links[sender][receiver].impairment = Some((impairment, end_ms));
    }

    fn get_impairment(&self, sender: NodeIndex, receiver: NodeIndex, now_ms: u64) -> Option<(Impairment, u64)> {
        self.links[sender][receiver].impairment.filter(|(_, end_ms)| now_ms < *end_ms)
    }

    fn is_partitioned(&self, first: NodeIndex, second: NodeIndex, now_ms: u64) -> bool {
        [(first, second), (second, first)].into_iter().any(|(sender, receiver)| {
            matches!(self.get_impairment(sender, receiver, now_ms), Some((Impairment::Drop | Impairment::Stall, _)))
        })
    }

    pub fn is_connected(&self, first: NodeIndex, second: NodeIndex) -> bool {
        self.links[first][second].connection_id.is_some()
    }
}

impl World {
    /// Whether both nodes run, one of them dials the other, and no twin rule separates them.
    pub fn should_connect(&self, first: NodeIndex, second: NodeIndex) -> bool {
        // A new session needs the signer's signature, or the client key.
        let can_authenticate =
            [first, second].iter().all(|node| self.nodes[*node].has_signer || self.is_unassigned(*node));
        let (first, second) = (&self.nodes[first], &self.nodes[second]);
        let (Some(first_process), Some(second_process)) = (&first.process, &second.process) else { return false };
        can_authenticate
            && (first.validator != second.validator || first.has_signer != second.has_signer)
            && (first.side == second.side || !(first.is_twin || second.is_twin))
            && ((first_process.validator_keys.contains(&second.public_key) && !self.is_joiner(first.validator))
                || (second_process.validator_keys.contains(&first.public_key) && !self.is_joiner(second.validator))
                || self.is_seed_of(first, second)
                || self.is_seed_of(second, first))
    }

    /// An observer is configured with one validator's address, since every key that it knows may have been rotated.
    fn is_seed_of(&self, seed: &Node, observer: &Node) -> bool {
        let membership = self.checker.get_membership();
        let mut honest_ids =
            membership.list_active().map(|(id, _)| id).filter(|id| !self.scenario.byzantine.contains(id));
        membership.get_active(observer.validator).is_none() && honest_ids.next() == Some(seed.validator)
    }

    fn schedule_connection(&mut self, first: NodeIndex, second: NodeIndex) {
        let is_cut = self.link_cuts.is_some() && self.network.is_partitioned(first, second, self.now_ms);
        if !is_cut && !self.network.is_connected(first, second) && self.should_connect(first, second) {
            let delay_ms = self.rng.u64(1..=MAX_CONNECT_DELAY_MS);
            self.schedule_task(delay_ms, Task::Connect(first, second));
        }
    }

    pub fn schedule_connections(&mut self, node: NodeIndex) {
        (0..self.nodes.len()).for_each(|peer| self.schedule_connection(node, peer));
    }

    pub fn connect_nodes(&mut self, first: NodeIndex, second: NodeIndex) -> Checked {
        if self.network.is_connected(first, second) || !self.should_connect(first, second) {
            return Ok(());
        }
        let is_responsive = self.nodes[first].is_responsive() && self.nodes[second].is_responsive();
        let is_refused = self.is_key_in_use(first, second) || self.is_key_in_use(second, first);
        if !is_responsive || is_refused || self.network.is_partitioned(first, second, self.now_ms) {
            self.schedule_connection(first, second);
            return Ok(());
        }
        self.network.last_connection_id += 1;
        let id = self.network.last_connection_id;
        let ends = [(first, second), (second, first)].map(|(node, peer)| (node, peer, self.nodes[peer].public_key));
        for (node, peer, key) in ends {
            let link = &mut self.network.links[node][peer];
            (link.connection_id, link.arrival_ms) = (Some(id), [0; 2]);
            self.nodes[node].get_process().connections.insert(key, Connection { node: peer, id });
        }
        ends.into_iter().try_for_each(|(node, _, key)| self.step_node(node, Event::PeerConnected(key)))
    }

    /// Each end notices within `max_detection_ms` plus the latency, and receives messages in flight until then.
    pub fn disconnect_nodes(&mut self, first: NodeIndex, second: NodeIndex, max_detection_ms: u64) {
        for (node, peer) in [(first, second), (second, first)] {
            let Some(id) = self.network.links[node][peer].connection_id.take() else { return };
            let delay_ms = self.rng.u64(..=max_detection_ms + self.scenario.max_latency_ms);
            let (peer, connection) = (self.nodes[peer].public_key, Connection { node: peer, id });
            self.schedule_input(node, delay_ms, Input::Disconnected { peer, connection });
        }
        self.schedule_connection(first, second);
    }

    /// Returns `None` if the link drops the message. `message` is `None` for a fetch request or its reply.
    fn draw_latency_ms(&mut self, sender: NodeIndex, receiver: NodeIndex, message: Option<&Message>) -> Option<u64> {
        self.network.links[sender][receiver].connection_id?;
        let extra_ms = match self.network.get_impairment(sender, receiver, self.now_ms) {
            None => 0,
            Some((Impairment::Delay(max_ms), _)) => self.rng.u64(..=max_ms),
            Some((Impairment::Loss(percent), _)) => (self.rng.u8(..100) >= percent).then_some(0)?,
            Some((Impairment::PhaseLoss(phase), _)) => match message {
                Some(Message::Vote { vote, .. }) if phase == Some(vote.phase) => return None,
                Some(message) if phase.is_some() && phase == get_certificate_phase(message) => return None,
                Some(Message::Proposal { .. }) if phase.is_none() => return None,
                _ => 0,
            },
            Some((Impairment::ConsensusLoss(percent), _)) => match message {
                Some(Message::Valid(_)) => return None,
                Some(message) if get_certificate_phase(message) == Some(Phase::Prevote) => return None,
                Some(Message::Vote { vote, .. }) if vote.phase == Phase::Precommit => 0,
                Some(Message::Vote { .. } | Message::Proposal { .. }) if self.rng.u8(..100) < percent => return None,
                _ => 0,
            },
            Some((Impairment::Drop, _)) => return None,
            Some((Impairment::Stall, end_ms)) => end_ms - self.now_ms,
        };
        Some(extra_ms + self.rng.u64(1..=self.scenario.max_latency_ms))
    }

    /// Changes the rate of `node`'s links, and reschedules the bulk messages in their queues, in the same order.
    pub fn set_link_rate(&mut self, node: NodeIndex, bytes_per_second: Option<u64>) {
        let find_reservation = |task: &Task| match task {
            Task::Input { node: receiver, input: Input::Queued(reservation, _), .. } => {
                Some((*receiver, *reservation)).filter(|_| reservation.sender.unwrap_or(*receiver) == node)
            }
            _ => None,
        };
        let tasks = self.take_tasks(|task| find_reservation(task).is_some());
        let mut reservations = Vec::from_iter(tasks.iter().filter_map(|(_, task)| find_reservation(task)));
        let model = self.scenario.cost_model.as_ref().expect("SetLink needs a cost model");
        let queued = reservations.iter_mut().map(|(receiver, reservation)| (*receiver, reservation));
        model.set_link_rate(&mut self.nodes[node].resources, self.now_ms, bytes_per_second, queued);
        let mut latest_times_ms = BTreeMap::new();
        for ((time_ms, mut task), (receiver, updated)) in tasks.into_iter().zip(reservations) {
            let Task::Input { input: Input::Queued(reservation, _), .. } = &mut task else { unreachable!() };
            let previous = std::mem::replace(reservation, updated);
            let latest_ms = latest_times_ms.entry((updated.sender, receiver)).or_insert(self.now_ms);
            *latest_ms = (time_ms + updated.end_us / 1000).saturating_sub(previous.end_us / 1000).max(*latest_ms);
            if updated.sender.is_some() {
                self.network.links[node][receiver].arrival_ms[1] = *latest_ms;
            }
            self.schedule_task(*latest_ms - self.now_ms, task);
        }
    }

    /// N6. Only the scenarios with limited links model it.
    fn is_bulk_queue_full(&self, sender: NodeIndex, receiver: NodeIndex) -> bool {
        let free_us = self.nodes[sender].resources.uplink_us.max(self.nodes[receiver].resources.downlink_us);
        free_us / 1000 > self.now_ms + MAX_BULK_QUEUE_MS && self.scenario.faults.contains(&Fault::LimitedLink)
    }

    pub fn transmit_message(&mut self, sender: NodeIndex, receiver: NodeIndex, message: &Rc<Message>) {
        let Some(id) = self.network.links[sender][receiver].connection_id else { return };
        if message.is_bulk() && self.is_bulk_queue_full(sender, receiver) {
            return;
        }
        let Some(mut latency_ms) = self.draw_latency_ms(sender, receiver, Some(message)) else { return };
        let (peer, connection) = (self.nodes[sender].public_key, Connection { node: sender, id });
        let mut input = Input::Message { peer, connection, message: Rc::clone(message) };
        if let Some(model) = &self.scenario.cost_model {
            let cost = MessageCost::new(message);
            let (transfer_ms, reservation) =
                model.charge_sender(&mut self.nodes[sender].resources, self.now_ms, [sender, receiver], cost);
            latency_ms += transfer_ms;
            input = Input::Arrived(cost, Box::new(input)).attach_reservation(reservation);
        }
        let arrival_ms = &mut self.network.links[sender][receiver].arrival_ms[usize::from(message.is_bulk())];
        *arrival_ms = (self.now_ms + latency_ms).max(*arrival_ms);
        let delay_ms = *arrival_ms - self.now_ms;
        self.schedule_input(receiver, delay_ms, input);
    }

    pub fn fetch_block(&mut self, node: NodeIndex, peer: PublicKey, height: Height) {
        let server = self.nodes[node].get_process().connections.get(&peer).map(|connection| connection.node);
        let reply = server.filter(|server| self.nodes[*server].is_responsive()).and_then(|server| {
            let delay_ms = self.draw_latency_ms(node, server, None)? + self.draw_latency_ms(server, node, None)?;
            let disk = &self.nodes[server].disk;
            let is_retained = height > disk.synced_height.saturating_sub(self.scenario.retained_block_count);
            let stored = disk.get_synced_block(height).filter(|_| is_retained).map(|block| Box::new((**block).clone()));
            Some((delay_ms, stored.map(|block| self.forge_block(server, block))))
        });
        let (mut delay_ms, finalized) = reply.unwrap_or((FETCH_TIMEOUT_MS, None));
        self.coverage.add_count(Counter::BlockFetched, finalized.is_some());
        let model = self.scenario.cost_model.as_ref().filter(|_| self.scenario.faults.contains(&Fault::LimitedLink));
        let charge = model.zip(server).zip(finalized.as_deref().map(MessageCost::from_block));
        let mut input = Input::Event(Box::new(Event::BlockFetched { peer, height, finalized }));
        if let Some(((model, server), cost)) = charge {
            let (transfer_ms, reservation) =
                model.charge_sender(&mut self.nodes[server].resources, self.now_ms, [server, node], cost);
            delay_ms += transfer_ms;
            input = Input::Arrived(cost, Box::new(input)).attach_reservation(reservation);
        }
        self.schedule_input(node, delay_ms, input);
    }
}
