//! Byzantine validators: unmodified replicas whose outgoing messages are altered, and messages made up for them.

use std::rc::Rc;
use std::sync::Arc;

use qledger_registry::build_header;
use qledger_replica::Event;
use qledger_types::{
    Batch, Block, Body, Choice, CollectorMessage, FinalizedBlock, Hash, ImplementationSet, LaneCut, LaneTip, Message,
    Outputs, PeerStatus, Phase, Proposal, Records, RecoveryAnswer, RecoveryStatement, RelayedBatch, Round, Timeout,
    ValidatorId, Vote,
};
use rustc_hash::FxHashMap;

use crate::node::NodeIndex;
use crate::scenario::{IMPLEMENTATION_COUNT, select_item};
use crate::world::{World, trace};
use crate::{Behavior, Counter, Scenario};

const ALL_IMPLEMENTATIONS: ImplementationSet = ImplementationSet((1 << IMPLEMENTATION_COUNT) - 1);
const FLOOD_VOTE_COUNT: Round = 12;
const FLOOD_INTAKE_COUNT: usize = 300;
const FLOOD_FORWARD_COUNT: usize = 100;

pub struct Adversary {
    behaviors: Vec<Behavior>,
    /// The counterpart of each batch on its lane's forked branch.
    forked_tips: FxHashMap<Hash, LaneTip>,
    /// The latest batch that each node sealed.
    lane_heads: FxHashMap<NodeIndex, LaneTip>,
    /// Caches signed colluding votes by their encoding, since most voters receive the same ones.
    colluding_votes: FxHashMap<Vec<u8>, Rc<Message>>,
}

impl Adversary {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            behaviors: if scenario.byzantine.is_empty() { Vec::new() } else { scenario.behaviors.clone() },
            forked_tips: FxHashMap::default(),
            lane_heads: FxHashMap::default(),
            colluding_votes: FxHashMap::default(),
        }
    }

    pub fn is_active(&self) -> bool {
        !self.behaviors.is_empty()
    }

    fn has_behavior(&self, behavior: Behavior) -> bool {
        self.behaviors.contains(&behavior)
    }
}

impl World {
    pub fn is_misbehaving(&self, node: NodeIndex) -> bool {
        self.nodes[node].is_byzantine && self.adversary.is_active()
    }

    fn list_byzantine_nodes(&self) -> Vec<NodeIndex> {
        (0..self.nodes.len()).filter(|node| self.nodes[*node].is_byzantine).collect()
    }

    /// Retires the second twins, and restarts the other Byzantine nodes as correct ones.
    pub fn stop_adversary(&mut self) {
        if std::mem::take(&mut self.adversary.behaviors).is_empty() {
            return;
        }
        trace!(self, "the adversary stops");
        for node in self.list_byzantine_nodes() {
            self.crash_node(node, 1);
            let machine = &mut self.nodes[node];
            (machine.is_twin, machine.is_retired) = (false, node != usize::from(machine.validator));
        }
    }

    /// Moves an honest node to the other side, and floods.
    pub fn run_adversary(&mut self) {
        let node = self.rng.usize(..self.nodes.len());
        if self.adversary.is_active() && !self.nodes[node].is_byzantine {
            self.nodes[node].side ^= true;
            for twin in self.list_byzantine_nodes() {
                if !self.should_connect(node, twin) {
                    self.disconnect_nodes(node, twin, 0);
                }
            }
            self.schedule_connections(node);
        }
        if self.adversary.has_behavior(Behavior::Flood) {
            self.list_byzantine_nodes().into_iter().for_each(|node| self.flood_future_rounds(node));
        }
        if self.adversary.has_behavior(Behavior::FloodLanes) {
            self.list_byzantine_nodes().into_iter().for_each(|node| self.flood_lanes(node));
        }
    }

    fn flood_lanes(&mut self, node: NodeIndex) {
        self.coverage.increment_count(Counter::LaneFlood);
        let intake = self.clients.build_flood(FLOOD_INTAKE_COUNT);
        self.schedule_event(node, 1, Event::Intake(intake));
        for receiver in 0..self.nodes.len() {
            let forward = Rc::new(Message::Forward(self.clients.build_flood(FLOOD_FORWARD_COUNT)));
            self.transmit_message(node, receiver, &forward);
        }
    }

    fn sign_vote(&mut self, node: NodeIndex, vote: Vote) -> Rc<Message> {
        self.vote_checker.record_prevote(&vote);
        Rc::new(Message::Vote { vote: self.sign_in_incarnation(vote, &self.nodes[node].key), proposal: None })
    }

    fn flood_future_rounds(&mut self, node: NodeIndex) {
        self.coverage.increment_count(Counter::FutureRoundFlood);
        let finalized_height = self.checker.get_tip().height + select_item(&mut self.rng, &[0, 0, 1, 1 << 40]);
        let first_round = select_item(&mut self.rng, &[1, 1000, Round::MAX - FLOOD_VOTE_COUNT + 1]);
        let lane_head = LaneTip { sequence: select_item(&mut self.rng, &[0, 1000, u64::MAX]), hash: Hash::ZERO };
        let status = PeerStatus {
            finalized_height,
            round: first_round,
            lane_head,
            is_diverged: false,
            can_vote: false,
            swap_state: None,
        };
        let mut messages = vec![Rc::new(Message::Status(status))];
        for round in first_round..=first_round + (FLOOD_VOTE_COUNT - 1) {
            let (height, validator) = (finalized_height + 1, self.nodes[node].validator);
            let (phase, attested) =
                (select_item(&mut self.rng, &[Phase::Prevote, Phase::Precommit]), ALL_IMPLEMENTATIONS);
            let vote = Vote { height, round, phase, choice: Choice::Nil, validator, attested, declaration: None };
            let timeout = Timeout { height, round, validator };
            messages.push(if self.rng.bool() {
                self.sign_vote(node, vote)
            } else {
                Rc::new(Message::Timeout(self.sign_in_incarnation(timeout, &self.nodes[node].key)))
            });
        }
        for receiver in 0..self.nodes.len() {
            if self.rng.bool() {
                messages.iter().for_each(|message| self.transmit_message(node, receiver, message));
            }
        }
    }

    /// Answers the prevote of `voter` with a prevote and a precommit for the same choice from every colluder.
    pub fn collude_with_voter(&mut self, voter: NodeIndex, message: &Message) {
        let Message::Vote { vote, .. } = message else { return };
        if vote.phase != Phase::Prevote
            || vote.validator != self.nodes[voter].validator
            || !self.adversary.has_behavior(Behavior::Collude)
        {
            return;
        }
        let mut receivers = voter..voter + 1;
        if self.adversary.has_behavior(Behavior::EndorseWrongResult) {
            let is_faulty = self.scenario.bug.is_some_and(|bug| vote.attested.contains(bug.implementation));
            receivers = 0..if is_faulty { self.nodes.len() } else { 0 };
        }
        for colluder in self.list_byzantine_nodes() {
            for phase in [Phase::Prevote, Phase::Precommit] {
                let (validator, attested) = (self.nodes[colluder].validator, ALL_IMPLEMENTATIONS);
                let declaration = self.sign_colluding_declaration(validator, vote);
                let copy = Vote { phase, validator, attested, declaration, ..vote.content };
                let encoding = qledger_types::encode(&copy);
                let cached = self.adversary.colluding_votes.get(&encoding).cloned();
                let message = cached.unwrap_or_else(|| self.sign_vote(colluder, copy));
                self.coverage.increment_count(Counter::ColludingVote);
                receivers.clone().for_each(|receiver| self.transmit_message(colluder, receiver, &message));
                self.adversary.colluding_votes.insert(encoding, message);
            }
        }
    }

    pub fn send_byzantine_message(&mut self, node: NodeIndex, receivers: &[NodeIndex], message: &Rc<Message>) {
        if let Message::Proposal { proposal, block, .. } = &**message
            && let Some(linking) = self.build_linking_proposal(node, proposal, block)
        {
            let linking = Rc::new(linking);
            return receivers.iter().for_each(|receiver| self.transmit_message(node, *receiver, &linking));
        }
        if let Some(batch) = message.get_batch()
            && (self.adversary.has_behavior(Behavior::SendToFew) || self.adversary.has_behavior(Behavior::SendToNobody))
        {
            self.coverage.increment_count(Counter::WithheldBatch);
            if self.adversary.has_behavior(Behavior::SendToFew) {
                let direct = Rc::new(Message::Batch(Arc::clone(batch)));
                (1..self.nodes.len()).step_by(3).for_each(|receiver| self.transmit_message(node, receiver, &direct));
            }
            return;
        }
        let message = &self.forge_certificate(message).unwrap_or_else(|| Rc::clone(message));
        let is_colluding_vote =
            matches!(**message, Message::Vote { .. }) && self.adversary.has_behavior(Behavior::Collude);
        let altered = self.alter_message(node, message);
        for receiver in receivers.iter().copied() {
            let target = &self.nodes[receiver];
            let selected = match (target.is_byzantine, target.side) {
                (true, _) => Some(message),
                (false, _) if is_colluding_vote => None,
                (false, false) => Some(message),
                (false, true) => altered.as_ref(),
            };
            if let Some(selected) = selected {
                self.transmit_message(node, receiver, selected);
            }
        }
    }

    /// Half of the time, a published certificate with a value that nobody signed.
    fn forge_certificate(&mut self, message: &Message) -> Option<Rc<Message>> {
        let Message::Collector(CollectorMessage::Collected(collected)) = message else { return None };
        if !self.adversary.has_behavior(Behavior::CorruptCollector) || self.rng.bool() {
            return None;
        }
        self.coverage.increment_count(Counter::ForgedCertificate);
        let mut forged = Arc::clone(collected);
        Arc::make_mut(&mut forged).certificate.value.result.state_root = Hash::ZERO;
        Some(Rc::new(Message::Collector(CollectorMessage::Collected(forged))))
    }

    /// What the second side receives instead of `message`.
    fn alter_message(&mut self, node: NodeIndex, message: &Rc<Message>) -> Option<Rc<Message>> {
        let altered = match &**message {
            Message::Proposal { proposal, .. } if proposal.proposer != self.nodes[node].validator => {
                return (!self.adversary.has_behavior(Behavior::CorruptCollector)).then(|| Rc::clone(message));
            }
            Message::Collector(CollectorMessage::Collected(_))
                if self.adversary.has_behavior(Behavior::CorruptCollector) =>
            {
                self.coverage.increment_count(Counter::WithheldCertificate);
                return None;
            }
            Message::Proposal { proposal, block, .. } => self.alter_proposal(node, proposal, block),
            Message::Batch(batch) | Message::RelayedBatch(RelayedBatch { batch, .. }) => {
                let header = batch.get_header();
                let is_own = header.lane == self.nodes[node].validator;
                if is_own {
                    self.adversary
                        .lane_heads
                        .insert(node, LaneTip { sequence: header.sequence, hash: batch.compute_hash() });
                }
                if is_own && self.adversary.has_behavior(Behavior::ForkLane) {
                    Some(self.fork_batch(node, batch))
                } else if self.adversary.has_behavior(Behavior::WithholdLane) {
                    self.coverage.increment_count(Counter::WithheldBatch);
                    return None;
                } else {
                    None
                }
            }
            Message::RecoveryAnswer(answer) if self.adversary.has_behavior(Behavior::ForgeReplies) => {
                self.coverage.increment_count(Counter::FalseRecoveryAnswer);
                let honest = answer.statement.content;
                let statement = RecoveryStatement {
                    height: select_item(&mut self.rng, &[0, honest.height, u64::MAX]),
                    round: select_item(&mut self.rng, &[0, honest.round.saturating_add(3), Round::MAX]),
                    lock_round: select_item(&mut self.rng, &[None, None, Some(honest.round), Some(Round::MAX)]),
                    is_abstaining: self.rng.bool(),
                    ..honest
                };
                let statement = self.sign_in_incarnation(statement, &self.nodes[node].key);
                Some(Message::RecoveryAnswer(Box::new(RecoveryAnswer { statement, latest_vote: None })))
            }
            _ => None,
        };
        Some(altered.map_or_else(|| Rc::clone(message), Rc::new))
    }

    fn alter_proposal(&mut self, node: NodeIndex, proposal: &Proposal, block: &Block) -> Option<Message> {
        // The parent of an early proposal may not be final.
        if proposal.height - 1 > self.checker.get_tip().height {
            return None;
        }
        let parent = Arc::clone(self.checker.get_tip_at(proposal.height - 1));
        let (mut body, lane): (_, ValidatorId) = (block.body.clone(), proposal.proposer);
        // Any small cut is valid without a count.
        body.transaction_count = None;
        let finalized_sequence = parent.registry.progress.lane_tips[usize::from(lane)].sequence;
        let withheld_head = (self.adversary.lane_heads.get(&node))
            .filter(|head| head.sequence > finalized_sequence && self.adversary.has_behavior(Behavior::WithholdLane));
        if let Some(tip) = withheld_head.copied() {
            self.coverage.increment_count(Counter::WithheldCutProposed);
            body.cut.retain(|cut| cut.lane != lane);
            body.cut.push(LaneCut { lane, tip });
            body.cut.sort_unstable();
        } else if self.adversary.has_behavior(Behavior::Equivocate) {
            self.coverage.increment_count(Counter::EquivocatingProposal);
        } else {
            return None;
        }
        self.replace_body(node, proposal, block, body)
    }

    /// Another block for the slot of `proposal`, whose parent must be final.
    pub fn replace_body(&mut self, node: NodeIndex, proposal: &Proposal, block: &Block, body: Body) -> Option<Message> {
        let parent = self.checker.get_tip_at(proposal.height - 1);
        let (header, _) =
            build_header(parent, &*self.verifier, proposal.round, block.header.time_ms + 1, &body).ok()?;
        let (block_hash, block) = (header.compute_hash(), Arc::new(Block { header, body }));
        self.record_block(block_hash, &block);
        let proposal = self.sign_in_incarnation(Proposal { block_hash, ..*proposal }, &self.nodes[node].key);
        Some(Message::Proposal { proposal, block, justification: None })
    }

    /// A sibling of `batch`, or half of the time the continuation of an earlier forked branch.
    fn fork_batch(&mut self, node: NodeIndex, batch: &Batch) -> Message {
        self.coverage.increment_count(Counter::ForkedBatch);
        let header = batch.get_header();
        let forked_parent = self.adversary.forked_tips.get(&header.parent).copied().filter(|_| self.rng.bool());
        let parent = forked_parent.unwrap_or(LaneTip { sequence: header.sequence - 1, hash: header.parent });
        let transactions = [self.clients.build_transaction()][..].into();
        let forked = Batch::seal(&self.chain_id, &self.nodes[node].key, header.lane, parent, transactions);
        let forked_tip = LaneTip { sequence: header.sequence, hash: forked.compute_hash() };
        self.adversary.forked_tips.insert(batch.compute_hash(), forked_tip);
        Message::Batch(Arc::new(forked))
    }

    /// What `server` returns for a request for `finalized`.
    pub fn forge_block(&mut self, server: NodeIndex, mut finalized: Box<FinalizedBlock>) -> Box<FinalizedBlock> {
        if !self.nodes[server].is_byzantine || !self.adversary.has_behavior(Behavior::ForgeReplies) {
            return finalized;
        }
        self.coverage.increment_count(Counter::ForgedBlock);
        match self.rng.u8(..5) {
            0 => finalized.outputs = Arc::new(Outputs::new(Records::default(), Records::default())),
            1 => finalized.certificate.value.result.state_root = Hash::ZERO,
            2 => _ = finalized.certificate.endorsements.pop(),
            3 => Arc::make_mut(&mut finalized.block).body.cut.clear(),
            _ => finalized.proposal.iter_mut().for_each(|proposal| proposal.content.block_hash = Hash::ZERO),
        }
        finalized
    }
}
