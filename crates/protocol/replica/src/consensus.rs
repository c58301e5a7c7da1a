//! The current height's rounds: what to propose and sign, and which messages to repeat (C7 to C15).

mod certificates;
mod collectors;
mod early_proposal;
mod inbound;
mod proposer_readiness;
mod reports;
mod route_search;
mod subscribers;
mod vote_history;
mod vote_queue;
mod vote_relay;
mod vote_routing;

use std::collections::BTreeMap;
use std::sync::Arc;

use qledger_consensus::{BlockStatus, Environment, Instruction, Role, RoundMachine, Timeouts, VoteKeeper};
use qledger_quorum::{Evaluation, evaluate_quorum, is_at_least_one_third};
use qledger_registry::{build_header, select_proposer};
use qledger_signer::{Request, Status};
use qledger_types::{
    Block, Body, Certificate, Choice, Declaration, DisputedBlock, Evidence, Hash, Height, Message, Phase, Proposal,
    PublicKey, Round, RoundCertificate, Signed, Timeout, ValidatorId, Value, Vote,
};

use self::certificates::{CertificateRequests, Stored};
pub use self::collectors::list_collectors;
use self::early_proposal::{EarlyProposal, has_tip_as_parent};
use self::proposer_readiness::ProposerReadiness;
use self::route_search::RouteSearch;
use self::subscribers::Subscribers;
use self::vote_queue::VoteQueue;
use self::vote_relay::VoteRelay;
use self::vote_routing::VoteRouting;
use crate::context::{Context, RoundView};
use crate::outbox::Outbox;
use crate::{InvalidInput, Report, Stage, Timer};

/// A round that lasts this long repeats this node's messages at this interval.
const REPEAT_INTERVAL_MS: u64 = 1500;

/// What consensus has learned that concerns another component.
#[derive(Debug)]
pub(crate) enum Finding {
    Evidence(Evidence),
    Declaration(Signed<Declaration>),
    /// A verified vote or certificate of this slot names `block_hash`.
    VotedBlock {
        height: Height,
        round: Round,
        block_hash: Hash,
    },
    /// A verified vote that did not come from its signer.
    RelayedVote(Box<Signed<Vote>>),
    /// `route` was the first to deliver a vote or timeout of `signer`.
    Route {
        signer: ValidatorId,
        route: ValidatorId,
    },
    /// A queued vote from `peer` has failed verification.
    InvalidVote {
        peer: PublicKey,
        error: InvalidInput,
    },
}

pub(crate) enum Action {
    Sign(Box<Request>),
    EnterRound(Arc<RoundCertificate>),
}

#[derive(Default)]
enum OwnProposal {
    #[default]
    Absent,
    /// The block and its justification, until the signer answers.
    Requested(Arc<Block>, Option<Certificate>),
    Sent(Box<Message>),
    /// The early proposal of this slot has a parent that was not finalized.
    Obsolete,
}

pub(crate) struct Consensus {
    votes: VoteKeeper,
    vote_queues: BTreeMap<Phase, VoteQueue>,
    routing: VoteRouting,
    route_search: RouteSearch,
    vote_relay: VoteRelay,
    subscribers: BTreeMap<Height, Subscribers>,
    machine: RoundMachine,
    pub readiness: ProposerReadiness,
    /// The proposers of the current and the next round.
    proposers: [ValidatorId; 2],
    own_proposal: OwnProposal,
    pub early_proposal: EarlyProposal,
    next_repeat_ms: u64,
    /// A verified certificate whose following round is entered without a wait.
    received_certificate: Option<Arc<RoundCertificate>>,
    certificate_requests: CertificateRequests,
    stored: Stored,
    findings: Vec<Finding>,
    has_voted: bool,
    is_parent_early: bool,
    /// The node is about to shut down.
    is_stopping: bool,
    /// The last finalized height. A wrong result often arrives after finality, and must still be reported.
    previous_votes: Option<VoteKeeper>,
    history: vote_history::VoteHistory,
    /// How many of this height's latest proposed blocks lacked batches here when their round ended. Only for reports.
    pub unresolved_round_count: u32,
}

impl Consensus {
    /// Call [`Self::start_height`] next.
    pub fn new(context: &Context, disputed: Option<Arc<DisputedBlock>>) -> Self {
        let timeouts = Timeouts {
            base_ms: context.settings.base_timeout_ms,
            max_ms: context.settings.max_timeout_ms,
            max_block_age_ms: context.settings.clock_tolerance_ms,
        };
        Self {
            votes: VoteKeeper::new(context.get_height(), Arc::clone(context.get_membership())),
            vote_queues: BTreeMap::new(),
            routing: VoteRouting::default(),
            route_search: RouteSearch::new(context),
            vote_relay: VoteRelay::default(),
            subscribers: BTreeMap::new(),
            machine: RoundMachine::new(timeouts),
            readiness: ProposerReadiness::default(),
            proposers: [0; 2],
            own_proposal: OwnProposal::Absent,
            early_proposal: EarlyProposal::default(),
            next_repeat_ms: 0,
            received_certificate: None,
            certificate_requests: CertificateRequests::default(),
            stored: Stored::new(disputed),
            findings: Vec::new(),
            has_voted: false,
            is_parent_early: false,
            is_stopping: false,
            previous_votes: None,
            history: Default::default(),
            unresolved_round_count: 0,
        }
    }

    pub fn get_votes(&self) -> &VoteKeeper {
        &self.votes
    }

    pub fn get_round(&self) -> Round {
        self.votes.get_round()
    }

    pub fn get_round_view(&self) -> RoundView {
        RoundView {
            proposers: self.proposers,
            has_proposal: self.votes.get_proposal(self.get_round()).is_some(),
            failed_block_count: self.votes.get_failed_block_count(),
            is_parent_early: self.is_parent_early,
            due_ms: self.machine.get_due_ms(),
        }
    }

    pub fn has_prevoted(&self, context: &Context) -> bool {
        context.validator.is_some_and(|validator| self.votes.get_vote(Phase::Prevote, validator).is_some())
    }

    pub fn take_findings(&mut self) -> Vec<Finding> {
        std::mem::take(&mut self.findings)
    }

    /// The block to execute: the decided one, else that of this round's prevote quorum, else this round's proposal.
    pub fn select_candidate(&self) -> Option<(Hash, &Arc<Block>)> {
        let round = self.get_round();
        let quorum = self.votes.get_valid().map(|valid| &valid.certificate).filter(|quorum| quorum.round == round);
        let certified = self.votes.get_decision().into_iter().chain(quorum).map(|quorum| quorum.value.block_hash);
        let proposed = self.votes.get_proposal(round).map(|proposal| proposal.block_hash);
        certified.chain(proposed).find_map(|block_hash| Some((block_hash, self.votes.get_block(&block_hash)?)))
    }

    /// Enters round 0 of the height after the tip of `context`.
    pub fn start_height(&mut self, context: &Context, outbox: &mut Outbox) {
        if self.votes.get_height() != context.get_height() {
            self.verify_all_queued_votes(context);
            self.publish_certificate(context, outbox);
            self.subscribers = self.subscribers.split_off(&context.tip.height);
            self.broadcast_dissenting_votes(outbox);
            let votes = VoteKeeper::new(context.get_height(), Arc::clone(context.get_membership()));
            let finished = std::mem::replace(&mut self.votes, votes);
            self.archive_votes(finished);
            self.unresolved_round_count = 0;
        }
        // The block is due one interval after its parent's time, but a wrong clock cannot delay it further.
        let interval_ms = u64::from(context.get_membership().parameters.block_interval_ms);
        let delay_ms = context.tip.time_ms.saturating_add(interval_ms).saturating_sub(context.now.unix_ms);
        let due_ms =
            context.now.monotonic_ms.saturating_add(delay_ms.min(interval_ms)).max(context.compute_min_due_ms());
        self.is_parent_early = context.tip.time_ms < self.machine.get_parent_time_ms().saturating_add(interval_ms);
        self.machine.start_height(context.now.monotonic_ms, due_ms, context.tip.time_ms);
        self.routing.start_height(context, outbox);
        self.received_certificate = None;
        self.restore_certificates(context);
        self.start_round(context, outbox);
        self.adopt_early_proposal(context, outbox);
    }

    /// Makes the early proposal that of round 0 of the new height.
    fn adopt_early_proposal(&mut self, context: &Context, outbox: &mut Outbox) {
        self.own_proposal = match std::mem::take(&mut self.early_proposal) {
            EarlyProposal::Requested(block) | EarlyProposal::Sent(block, _) if !has_tip_as_parent(context, &block) => {
                OwnProposal::Obsolete
            }
            EarlyProposal::Requested(block) => OwnProposal::Requested(block, None),
            EarlyProposal::Sent(block, proposal) => {
                self.votes.add_proposal(proposal.clone(), Some(Arc::clone(&block)), None);
                outbox.report_stage(proposal.height, Stage::ProposalReceived);
                OwnProposal::Sent(Box::new(Message::Proposal { proposal, block, justification: None }))
            }
            _ => OwnProposal::Absent,
        };
    }

    pub fn find_early_parent(&mut self, context: &Context, status: &Status) -> Option<Arc<qledger_types::ChainTip>> {
        self.early_proposal.find_parent(context, &self.votes, status)
    }

    /// Enters the round after `certificate`. Returns the value of the own prevote in the failed round, and its support.
    pub fn enter_round(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        environment: &impl Environment,
        certificate: Arc<RoundCertificate>,
    ) -> Option<(Value, Evaluation)> {
        self.verify_all_queued_votes(context);
        self.routing.leave_round(outbox);
        let (round, support) = (self.get_round(), self.evaluate_own_prevote(context));
        self.archive_round();
        if let Some((proposal, ..)) = self.votes.get_proposed_block(round) {
            let is_unresolved = environment.get_block_status(&proposal.block_hash) == BlockStatus::Unresolved;
            self.unresolved_round_count = if is_unresolved { self.unresolved_round_count.saturating_add(1) } else { 0 };
        }
        let proposer = self.proposers[0];
        let cause = self.machine.find_failure_cause(&self.votes, environment, proposer);
        let duration_ms = context.now.monotonic_ms.saturating_sub(self.machine.get_round_start_ms());
        outbox.push_report(Report::RoundFailed { height: context.get_height(), round, proposer, cause, duration_ms });
        self.machine.enter_round(&mut self.votes, environment, certificate);
        self.start_round(context, outbox);
        support
    }

    fn evaluate_own_prevote(&self, context: &Context) -> Option<(Value, Evaluation)> {
        let prevotes = self.votes.get_tally(self.get_round(), Phase::Prevote)?;
        let Choice::Value(value) = prevotes.get_vote(context.validator?)?.choice else { return None };
        Some((value, evaluate_quorum(context.get_membership(), prevotes.list_voters(value))))
    }

    fn start_round(&mut self, context: &Context, outbox: &mut Outbox) {
        let rounds = [self.get_round(), self.get_round().saturating_add(1)];
        self.proposers = rounds.map(|round| select_proposer(&context.tip.registry, context.get_height(), round));
        self.own_proposal = OwnProposal::Absent;
        self.next_repeat_ms =
            context.now.monotonic_ms.max(self.machine.get_due_ms()).saturating_add(REPEAT_INTERVAL_MS);
        self.certificate_requests.restart_delay(context);
        self.share_valid_block(context, outbox);
        self.vote_relay.start_round(&self.votes);
        self.request_routed_votes(context, outbox);
    }

    /// C11: the coming proposers must know the highest prevote quorum, or locked validators would refuse their block.
    fn share_valid_block(&self, context: &Context, outbox: &mut Outbox) {
        if let Some(valid) = self.votes.get_valid() {
            outbox.send_to_proposers(context, self.proposers, &Message::Valid(valid.clone()));
        }
    }

    /// What a signer with `status` signs in the current round. `can_vote` is false without a proven executor (C17).
    pub fn get_role(&self, context: &Context, status: &Status, can_vote: bool) -> Option<(ValidatorId, Role)> {
        let (validator, round) = (context.validator?, self.get_round());
        if status.height != context.get_height() || status.round < round {
            return None;
        }
        let membership = context.get_membership();
        // No round can succeed without a third of the stake, so skipping its rounds would only repeat without end.
        let is_required =
            || is_at_least_one_third(membership.sum_validator_stakes([validator]), membership.sum_stake());
        let must_decline = self.is_stopping || self.readiness.is_lagging(context);
        let role = if must_decline && round == 0 && self.must_propose(context) && !is_required() {
            Role::Skipping
        } else if can_vote && status.can_sign(status.height, round) {
            Role::Voting { lock: status.lock }
        } else if status.first_open_round == Round::MAX && is_required() {
            Role::Waiting
        } else if round < status.first_open_round.max(status.round)
            || (validator == self.proposers[0] && !is_required())
        {
            Role::Skipping
        } else {
            Role::Waiting
        };
        Some((validator, role))
    }

    /// C13: from now on, the node gives up its turns in round 0. It keeps later ones, in case all nodes are stopping.
    pub fn begin_shutdown(&mut self) {
        self.is_stopping = true;
    }

    pub fn must_propose(&self, context: &Context) -> bool {
        context.validator == Some(self.proposers[0])
            && matches!(self.own_proposal, OwnProposal::Absent)
            && self.votes.get_proposal(self.get_round()).is_none()
            && !self.has_prevoted(context)
            // A prevote quorum of this round or a later one means that this node is behind.
            && self.votes.is_above_valid(self.get_round())
    }

    /// Builds a block with the current time. `body` must be valid on top of the tip.
    pub fn build_block(context: &Context, header_round: Round, body: Body) -> Option<Arc<Block>> {
        let time_ms = context.now.unix_ms.max(context.tip.time_ms.saturating_add(1));
        let (header, _) = build_header(&context.tip, &*context.verifier, header_round, time_ms, &body).ok()?;
        Some(Arc::new(Block { header, body }))
    }

    /// `block` must be the valid block, if there is one.
    pub fn request_proposal(&mut self, block: Arc<Block>) -> Request {
        let (height, block_hash) = (block.header.height, block.header.compute_hash());
        let justification = self.votes.get_valid().map(|valid| valid.certificate.clone());
        self.own_proposal = OwnProposal::Requested(block, justification);
        Request::SignProposal(Proposal { height, round: self.get_round(), proposer: self.proposers[0], block_hash })
    }

    /// Counts the queued votes that matter, sends a new certificate to the subscribers, and pursues an overdue one.
    pub fn advance_votes(&mut self, context: &Context, outbox: &mut Outbox, environment: &impl Environment) {
        // R12: a queued vote cannot be passed on, and its requester may need it for a supermajority.
        if self.vote_relay.has_requesters() {
            self.verify_all_queued_votes(context);
        }
        self.verify_decisive_votes(context);
        self.vote_relay.send_messages(context, outbox, &self.votes);
        self.search_routes(context, outbox);
        self.publish_certificate(context, outbox);
        let proposal = self.votes.get_proposal(self.get_round());
        self.await_certificate(
            context,
            outbox,
            proposal.map_or(0, |proposal| environment.estimate_work_ms(&proposal.block_hash)),
        );
    }

    /// Returns the next step of the round. `declaration` is the own swap that no block has recorded yet.
    pub fn poll_action(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        environment: &impl Environment,
        signer: Option<(ValidatorId, Role)>,
        declaration: Option<&Signed<Declaration>>,
    ) -> Option<Action> {
        let (height, round) = (self.votes.get_height(), self.get_round());
        if matches!(signer, Some((_, Role::Voting { .. }))) {
            self.readiness.record_ready(context, outbox);
        }
        self.machine.set_proposer_silence(self.readiness.find_silence_start_ms(context, self.proposers[0]));
        let build_vote = |phase, choice, attested| {
            let (validator, _) = signer?;
            // C12: a repeated vote keeps its declaration.
            let earlier = self.votes.get_vote(phase, validator);
            let declaration = earlier.map_or(declaration, |earlier| earlier.declaration.as_ref()).cloned();
            Some(Vote { height, round, phase, choice, validator, attested, declaration })
        };
        let request = match self.machine.poll_instruction(&self.votes, environment, self.proposers[0], signer) {
            Instruction::Prevote { choice, attested, justification } => {
                Request::SignPrevote { vote: build_vote(Phase::Prevote, choice, attested)?, justification }
            }
            Instruction::Precommit { choice, attested } => {
                let valid = self.votes.get_valid().filter(|_| choice != Choice::Nil).cloned();
                Request::SignPrecommit { vote: build_vote(Phase::Precommit, choice, attested)?, valid }
            }
            Instruction::Timeout => Request::SignTimeout { height, round },
            Instruction::EnterRound(certificate) => return Some(Action::EnterRound(certificate)),
            Instruction::Wait { deadline_ms } => {
                outbox.timers.set_timer(Timer::RoundStep, deadline_ms);
                return None;
            }
        };
        Some(Action::Sign(Box::new(request)))
    }

    /// Sends the signed proposal, unless its round has ended. Returns whether it did.
    pub fn send_own_proposal(&mut self, context: &Context, outbox: &mut Outbox, proposal: &Signed<Proposal>) -> bool {
        if proposal.height > self.votes.get_height() {
            self.early_proposal.send_proposal(outbox, proposal);
            return false;
        }
        let OwnProposal::Requested(block, justification) = &self.own_proposal else { return false };
        if (proposal.height, proposal.round) != (self.votes.get_height(), self.votes.get_round()) {
            return false;
        }
        let (block, justification) = (Arc::clone(block), justification.clone());
        self.votes.add_proposal(proposal.clone(), Some(Arc::clone(&block)), justification.clone());
        let message = Message::Proposal { proposal: proposal.clone(), block, justification };
        // R4: the collectors relay it while the broadcast is still being sent.
        self.routing.send_to_collectors(context, outbox, &message);
        outbox.broadcast_message(message.clone());
        outbox.report_stage(proposal.height, Stage::ProposalReceived);
        self.own_proposal = OwnProposal::Sent(Box::new(message));
        true
    }

    /// Sends and counts the signed vote. `proposal` is the one that a prevote carries (C21).
    pub fn send_own_vote(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        vote: Signed<Vote>,
        proposal: Option<Signed<Proposal>>,
    ) {
        self.route_own_vote(context, outbox, &vote, Message::Vote { vote: vote.clone(), proposal });
        if !std::mem::replace(&mut self.has_voted, true) {
            outbox.push_report(Report::FirstVote { height: vote.height });
        }
        if matches!(vote.choice, Choice::Value(_)) && vote.height == self.votes.get_height() {
            let stage = if vote.phase == Phase::Prevote { Stage::Prevoted } else { Stage::Precommitted };
            outbox.report_stage(vote.height, stage);
        }
        self.findings.extend(vote.declaration.clone().map(Finding::Declaration));
        if let Some(votes) = self.find_keeper(vote.height, vote.round) {
            votes.add_vote(vote);
        }
    }

    pub fn send_own_timeout(&mut self, outbox: &mut Outbox, timeout: Signed<Timeout>) {
        outbox.broadcast_message(Message::Timeout(timeout.clone()));
        if let Some(votes) = self.find_keeper(timeout.height, timeout.round) {
            votes.add_timeout(timeout);
        }
    }

    /// Everything that this node has signed in the current round.
    pub fn list_round_messages(&self, context: &Context) -> Vec<Message> {
        let Some(validator) = context.validator else { return Vec::new() };
        let mut messages = Vec::new();
        if let OwnProposal::Sent(message) = &self.own_proposal {
            messages.push(Message::clone(message));
        }
        for phase in [Phase::Prevote, Phase::Precommit] {
            let proposal = self.votes.get_proposal(self.get_round()).filter(|_| phase == Phase::Prevote).cloned();
            messages
                .extend(self.votes.get_vote(phase, validator).cloned().map(|vote| Message::Vote { vote, proposal }));
        }
        messages.extend(self.votes.get_timeout(self.get_round(), validator).cloned().map(Message::Timeout));
        messages
    }

    /// C11: repeats the round's messages every `REPEAT_INTERVAL_MS`, and returns whether it did.
    pub fn repeat_messages(&mut self, context: &Context, outbox: &mut Outbox) -> bool {
        let is_due = outbox.timers.poll_timer(Timer::RoundRepeat, self.next_repeat_ms);
        if is_due {
            self.next_repeat_ms = outbox.timers.start_timer(Timer::RoundRepeat, REPEAT_INTERVAL_MS);
            self.list_round_messages(context).into_iter().for_each(|message| outbox.broadcast_message(message));
            self.share_valid_block(context, outbox);
        }
        is_due
    }
}
