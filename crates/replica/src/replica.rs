//! Routes events to the components, and each component's results to the next.
//!
//! Event handlers only record what arrived. `advance_state` then does whatever the new state allows, so no rule depends
//! on the order of arrival.

use std::sync::Arc;

use qledger_consensus::Role;
use qledger_quorum::verify_vote;
use qledger_registry::{build_tip, check_block};
use qledger_signer::{Output, Request, Response, State};
use qledger_types::{
    Block, Body, Declaration, FinalizedBlock, Height, Message, Operation, PeerStatus, Phase, Proposal, PublicKey,
    RecoveryAnswer, Registry, Rejoin, Round, RoundCertificate, Signed, SignerRecord, ValidatorId, Vote,
};

use crate::block_sync::BlockSync;
use crate::consensus::{Action, Consensus, Finding};
use crate::context::Context;
use crate::evidence::EvidencePool;
use crate::execution::Execution;
use crate::fork_detector::ForkDetector;
use crate::mempool::Mempool;
use crate::outbox::Outbox;
use crate::peers::{Peers, estimate_cost};
use crate::read_barrier::{ReadBarrier, SigningPosition};
use crate::recovery::Recovery;
use crate::round_environment::RoundEnvironment;
use crate::signing::{Purpose, SignerClient};
use crate::timers::Timers;
use crate::upgrades::Upgrades;
use crate::{Boot, Effect, Event, InvalidInput, Now, ReadRefusal, ReplicaStatus, Report, Stage, Timer, VerifiedBulk};

/// Finalized blocks that may wait for the disk. Block sync pauses beyond this.
pub(crate) const MAX_UNSYNCED_BLOCKS: u64 = 4;
/// Pending operations are sent again to the proposers after this many heights, in case a message was lost.
const OPERATION_REPEAT_HEIGHTS: u64 = 2;

pub struct Replica {
    pub(crate) context: Context,
    outbox: Outbox,
    pub(crate) signer: SignerClient,
    pub(crate) consensus: Consensus,
    pub(crate) recovery: Recovery,
    pub(crate) mempool: Mempool,
    pub(crate) execution: Execution,
    block_sync: BlockSync,
    pub(crate) evidence: EvidencePool,
    pub(crate) fork_detector: ForkDetector,
    read_barrier: ReadBarrier,
    upgrades: Upgrades,
    /// A round has started since the deferred messages were last handled.
    has_new_round: bool,
    /// The value of `PeerStatus::is_diverged` that the peers were last sent.
    was_diverged: bool,
}

impl Replica {
    pub fn new(boot: Boot, now: Now) -> (Self, Vec<Effect>) {
        let mut peers = Peers::default();
        boot.tip_header.iter().flat_map(|tip| tip.certificate.list_votes()).for_each(|vote| peers.record_vote(&vote));
        let context = Context {
            chain_id: boot.chain_id,
            public_key: boot.key.get_public_key(),
            validator: None,
            settings: boot.settings,
            verifier: boot.verifier,
            now,
            durable_height: boot.tip.height,
            tip: Arc::new(boot.tip),
            finalized_at_ms: now.monotonic_ms,
            peers,
        };
        let mut outbox = Outbox::new(now.monotonic_ms, boot.nonce);
        let mut replica = Self {
            signer: SignerClient::new(&context, &mut outbox, boot.tip_header),
            consensus: Consensus::new(&context, boot.disputed),
            recovery: Recovery::default(),
            mempool: Mempool::new(&context, boot.key, &boot.batches),
            execution: Execution::default(),
            block_sync: BlockSync::default(),
            evidence: EvidencePool::new(&context, boot.operations),
            fork_detector: ForkDetector::new(&context, boot.fork),
            read_barrier: ReadBarrier::new(boot.nonce),
            upgrades: Upgrades::default(),
            has_new_round: false,
            was_diverged: false,
            context,
            outbox,
        };
        replica.adopt_membership();
        replica.start_height();
        let effects = replica.step(now, Event::Tick);
        (replica, effects)
    }

    pub fn step(&mut self, now: Now, event: Event) -> Vec<Effect> {
        self.context.now = now;
        match self.fork_detector.get_fork_height() {
            None => self.route_event(event),
            Some(_) => self.route_event_after_fork(event),
        }
        match self.fork_detector.get_fork_height() {
            None => self.advance_state(),
            Some(height) => {
                self.outbox.timers = Timers::new(now.monotonic_ms);
                self.read_barrier.refuse_reads(&mut self.outbox, ReadRefusal::Forked { height });
            }
        }
        self.fork_detector.compare_periodically(&self.context, &mut self.outbox);
        self.outbox.take_effects()
    }

    /// The monotonic time at which the replica needs an [`Event::Tick`].
    pub fn get_deadline_ms(&self) -> u64 {
        self.outbox.timers.get_earliest().0
    }

    /// The timer that expires at [`Self::get_deadline_ms`].
    pub fn get_next_timer(&self) -> Timer {
        self.outbox.timers.get_earliest().1
    }

    pub fn get_status(&self, now: Now) -> ReplicaStatus {
        crate::snapshot::build_status(self, now)
    }

    /// Checks that `declaration` is a new swap of this node's validator.
    pub fn check_declaration(&self, declaration: &Signed<Declaration>) -> Result<(), String> {
        self.execution.check_declaration(&self.context, declaration)
    }

    /// Checks that a block at the current height could record `operation`.
    pub fn check_operation(&self, operation: &Operation) -> Result<(), String> {
        self.evidence.check_operation(&self.context, operation)?;
        self.upgrades.check_operation(self.context.get_membership(), operation)
    }

    /// Checks that `rejoin` is this validator's operator's permission for the current height.
    pub fn check_rejoin(&self, rejoin: &Signed<Rejoin>) -> Result<(), String> {
        Recovery::check_rejoin(&self.context, rejoin)
    }

    /// F4: the node only passes on its proof.
    fn route_event_after_fork(&mut self, event: Event) {
        match event {
            Event::PeerConnected(peer) => self.context.peers.connect_peer(peer),
            Event::PeerDisconnected(_) | Event::ReadRequested | Event::Message { message: Message::Chain(_), .. } => {
                self.route_event(event)
            }
            _ => {}
        }
    }

    fn route_event(&mut self, event: Event) {
        let (context, outbox) = (&mut self.context, &mut self.outbox);
        match event {
            Event::Tick => {}
            Event::PeerConnected(peer) => self.connect_peer(peer),
            Event::PeerDisconnected(peer) => {
                context.peers.disconnect_peer(&peer);
                self.upgrades.forget_peer(&peer);
                self.block_sync.reset_peer(&peer);
            }
            Event::Message { peer, message } if message.is_bulk() => {
                self.reject_input(peer, "an unverified bulk message".into())
            }
            Event::Message { peer, message } | Event::Bulk { peer, message: VerifiedBulk(message) } => {
                self.receive_message(peer, message)
            }
            Event::Intake(transactions) => self.mempool.add_intake(&transactions),
            Event::ReadRequested => self.read_barrier.request_barrier(),
            Event::BlockFetched { peer, height, finalized } => {
                self.block_sync.receive_fetched_block(context, peer, height, finalized);
            }
            Event::ProposalLoaded { stored, received } => {
                self.evidence.compare_stored_proposal(context, outbox, stored, received);
            }
            Event::CertificateLoaded { search, stored } => {
                self.fork_detector.continue_search(context, outbox, search, stored)
            }
            Event::StateFetched { height } => self.block_sync.receive_fetched_state(context, outbox, height),
            Event::Signer(response) => self.route_signer_response(*response),
            Event::SignerReset => {
                self.signer.start_signer(context, outbox);
                self.recovery.reset_signer();
            }
            Event::BatchesSynced { ordinal } => self.execution.record_synced(ordinal),
            Event::Committed { height } => context.durable_height = context.durable_height.max(height),
            Event::ExecutorOutdated(executor) => self.execution.record_outdated(executor),
            Event::ExecutorReady(executor) => self.execution.record_ready(executor),
            Event::Executed { executor, block_hash, result, outputs } => {
                self.execution.record_result(context, executor, block_hash, result, outputs);
            }
            Event::ExecutorFailed { executor, reason } => self.execution.record_failure(context, executor, reason),
            Event::ExecutorContradicted { executor, height } => {
                self.execution.contradict_executor(outbox, executor, height)
            }
            Event::ProgramReplaced(implementation) => self.execution.replace_program(outbox, implementation),
            Event::Swap(declaration) => {
                if self.swap_primary(&declaration) {
                    self.signer.send_request(
                        &mut self.outbox,
                        Purpose::Declaration,
                        Request::StoreDeclaration(declaration),
                    );
                }
            }
            Event::SubmitOperation(operation) => self.evidence.publish_operation(context, outbox, operation),
            Event::Rejoin(rejoin) => self.recovery.permit_rejoin(context, rejoin),
        }
    }

    /// Returns whether `declaration` is valid.
    fn swap_primary(&mut self, declaration: &Signed<Declaration>) -> bool {
        let is_valid = self.check_declaration(declaration).is_ok();
        if is_valid {
            self.evidence.record_declaration(&self.context, declaration.clone());
            self.execution.swap_primary(declaration.clone());
        }
        is_valid
    }

    fn connect_peer(&mut self, peer: PublicKey) {
        self.context.peers.connect_peer(peer);
        self.block_sync.reset_peer(&peer);
        self.fork_detector.send_chain(&self.context, &mut self.outbox, peer);
        let mut messages = vec![self.build_status_message()];
        messages.extend(self.upgrades.build_message(&self.context));
        if self.context.peers.get_validator_id(&peer).is_some() {
            messages.extend(self.consensus.list_round_messages(&self.context));
            messages.extend(self.evidence.list_gossiped().cloned().map(Message::Operation));
            messages.extend(self.recovery.build_query(&self.context));
            // C19: another process may have used the peer's key while it was away.
            let latest_vote = self.context.peers.get_latest_vote(&peer).cloned();
            messages.extend(latest_vote.map(|vote| Message::Vote { vote, proposal: None }));
            self.mempool.require_report();
        }
        messages.into_iter().for_each(|message| self.outbox.send_message(peer, message));
    }

    fn build_status_message(&self) -> Message {
        Message::Status(PeerStatus {
            finalized_height: self.context.tip.height,
            round: self.consensus.get_round(),
            lane_head: self.mempool.get_own_head(&self.context),
            is_diverged: self.execution.is_diverged(),
        })
    }

    fn route_signer_response(&mut self, response: Response) {
        let (context, outbox) = (&self.context, &mut self.outbox);
        let output = self.signer.receive_response(context, outbox, response);
        self.recovery.set_status(context, outbox, self.signer.get_status().copied());
        match output {
            Some((_, Output::Record(record))) => self.restore_record(record),
            Some((_, Output::Proposal(proposal))) => {
                if self.consensus.send_own_proposal(outbox, &proposal) {
                    self.evidence.record_own_proposal(context, &proposal);
                }
            }
            Some((_, Output::Vote(vote))) => {
                let proposal =
                    (vote.phase == Phase::Prevote).then(|| self.evidence.attach_proposal(vote.height, vote.round));
                self.consensus.send_own_vote(outbox, vote, proposal.flatten());
            }
            Some((_, Output::Timeout(timeout))) => self.consensus.send_own_timeout(outbox, timeout),
            Some((Purpose::Answer(peer), Output::Statement(statement))) => {
                self.recovery.send_answer(context, outbox, peer, statement);
            }
            Some((_, Output::Done | Output::Statement(_))) | None => {}
        }
    }

    fn restore_record(&mut self, record: Box<SignerRecord>) {
        let own = self.execution.get_own_declaration(&self.context).cloned();
        match (own, record.declaration.clone()) {
            // The signer has not received the latest swap.
            (Some(own), stored) if stored.as_ref().is_none_or(|stored| stored.sequence < own.sequence) => {
                self.signer.send_request(&mut self.outbox, Purpose::Declaration, Request::StoreDeclaration(own));
            }
            (_, Some(stored)) => {
                self.execution.swap_primary(stored);
                self.execution.verify_own_declaration(&self.context);
            }
            _ => {}
        }
        record
            .lock
            .iter()
            .flat_map(|lock| lock.certificate.list_votes())
            .for_each(|vote| self.context.peers.record_vote(&vote));
        self.consensus.restore_record(&self.context, record);
    }

    fn receive_message(&mut self, peer: PublicKey, message: Message) {
        let sender = self.context.peers.get_validator_id(&peer);
        let lane_cost = self.mempool.estimate_cost(sender, &message);
        let cost = estimate_cost(self.context.get_membership(), sender, &message).saturating_add(lane_cost);
        // Bulk messages have their own connection, and may outlive the control connection.
        let is_allowed = match self.context.peers.get_mut(&peer) {
            Some(state) => state.charge_cost(cost, self.context.now.monotonic_ms),
            None => message.is_bulk() && cost == 0,
        };
        if !is_allowed {
            return;
        }
        if let Some((height, round, signer)) = message.get_signed_slot() {
            match &message {
                Message::Vote { vote, .. } if Some(signer) == self.context.validator => {
                    return self.observe_own_vote(vote.clone());
                }
                Message::Vote { vote, .. } if Some(signer) == sender => self.context.peers.record_vote(vote),
                _ => {}
            }
            if sender.is_none_or(|sender| sender == signer) {
                self.record_claim(peer, height.saturating_sub(1), round, None);
            }
            // C4: nothing is allocated for a slot that this node may never reach.
            if self.consensus.is_future_slot(height, round) {
                if let Some(state) = self.context.peers.get_mut(&peer).filter(|_| sender.is_some()) {
                    state.defer_message(message);
                }
                return;
            }
        }
        if let Err(reason) = self.route_message(peer, sender, message) {
            self.reject_input(peer, reason.to_string());
        }
    }

    fn reject_input(&mut self, peer: PublicKey, reason: String) {
        if let Some(state) = self.context.peers.get_mut(&peer) {
            state.record_invalid();
        }
        self.outbox.push_report(Report::InvalidInput { peer, reason });
    }

    /// A claim only prompts requests for the blocks and certificates that would prove it.
    fn record_claim(&mut self, peer: PublicKey, finalized_height: Height, round: Round, lock_round: Option<Round>) {
        if let Some(state) = self.context.peers.get_mut(&peer) {
            state.record_position(finalized_height, round, lock_round);
        }
        self.block_sync.record_claim(finalized_height);
        self.consensus.inspect_claim(&self.context, &peer);
    }

    fn route_message(
        &mut self,
        peer: PublicKey,
        sender: Option<ValidatorId>,
        message: Message,
    ) -> Result<(), InvalidInput> {
        let (context, outbox, round) = (&self.context, &mut self.outbox, self.consensus.get_round());
        match (message, sender) {
            (Message::Read(message), _) => self.read_barrier.receive_message(context, outbox, peer, message),
            (Message::RuleSupport(support), _) => self.upgrades.record_support(peer, support),
            (Message::Chain(message), _) => self.fork_detector.receive_message(context, outbox, peer, message),
            (Message::Status(status), _) => self.route_status(peer, status),
            // One request per peer bounds the signer's queue. The peer repeats an unanswered query.
            (Message::RecoveryQuery { .. }, _) if self.signer.is_pending(Purpose::Answer(peer)) => {}
            (Message::RecoveryQuery { nonce }, _) => {
                if let Some(request) = self.recovery.receive_query(context, outbox, peer, nonce) {
                    self.signer.send_request(outbox, Purpose::Answer(peer), request);
                }
            }
            (Message::CertificateRequest { height }, _) => self.consensus.send_certificates(outbox, peer, height),
            (Message::Batch(batch), _) => self.mempool.receive_batch(context, outbox, peer, batch),
            (Message::Operation(operation), _) => self.evidence.receive_operation(context, outbox, operation),
            // The sender may have rotated its key or left in the block that it voted on.
            (Message::Vote { proposal: Some(proposal), .. } | Message::LateProposal(proposal), None) => {
                self.evidence.compare_known_proposal(context, outbox, proposal);
            }
            (Message::Forward(transactions), None) => self.mempool.receive_relay(context, &transactions),
            // The rest needs a validator. An honest sender may be one in a membership that this node has not reached.
            (_, None) => {}
            (Message::Proposal { proposal, .. }, _) if self.consensus.is_past_slot(proposal.height, proposal.round) => {
                self.evidence.receive_late_proposal(context, outbox, round, proposal)?;
            }
            (Message::Proposal { proposal, block, justification }, _) => {
                self.evidence.inspect_proposal(context, outbox, round, &proposal)?;
                self.consensus.receive_proposal(context, outbox, proposal, block, justification)?;
            }
            (Message::LateProposal(proposal), _) => {
                _ = self.evidence.inspect_proposal(context, outbox, round, &proposal)?
            }
            (Message::Vote { vote, proposal }, Some(sender)) => self.route_vote(sender, vote, proposal)?,
            (Message::Timeout(timeout), _) => self.consensus.receive_timeout(context, timeout)?,
            (Message::RoundCertificate(certificate), _) => {
                self.consensus.receive_round_certificate(context, certificate)?
            }
            (Message::Valid(valid), _) => self.consensus.receive_valid(context, valid)?,
            (Message::Disputed(disputed), _) => self.consensus.receive_disputed(context, disputed)?,
            (Message::RecoveryAnswer(answer), _) => self.route_recovery_answer(peer, *answer)?,
            (Message::HeldTips(tips), Some(sender)) => {
                self.mempool.receive_held_tips(context, sender, tips).map_err(InvalidInput::Lane)?;
            }
            (Message::BatchRequest(request), _) => self.mempool.serve_batches(context, outbox, peer, request),
            (Message::Forward(transactions), Some(sender)) => {
                self.mempool.receive_forward(context, sender, &transactions)
            }
        }
        Ok(())
    }

    fn route_status(&mut self, peer: PublicKey, status: PeerStatus) {
        self.record_claim(peer, status.finalized_height, status.round, None);
        if let Some(state) = self.context.peers.get_mut(&peer) {
            state.is_diverged = status.is_diverged;
        }
        if let Some(lane) = self.context.peers.get_validator_id(&peer) {
            self.mempool.receive_lane_head(&self.context, lane, status.lane_head);
        }
    }

    fn route_vote(
        &mut self,
        sender: ValidatorId,
        vote: Signed<Vote>,
        proposal: Option<Signed<Proposal>>,
    ) -> Result<(), InvalidInput> {
        let context = &self.context;
        if let Some(proposal) =
            proposal.filter(|proposal| (proposal.height, proposal.round) == (vote.height, vote.round))
        {
            self.evidence.inspect_proposal(context, &mut self.outbox, self.consensus.get_round(), &proposal)?;
        }
        // A validator that lags at every height sends only late votes, and its swap must still be recorded.
        if let Some(declaration) = vote.declaration.as_ref().filter(|_| vote.height < context.get_height())
            && self.evidence.is_new_declaration(context, declaration)
        {
            match verify_vote(context.get_membership(), &*context.verifier, &vote) {
                Ok(()) => self.evidence.record_declaration(context, declaration.clone()),
                // An honest relay may hold a vote of a key that has been rotated since.
                Err(_) if vote.validator != sender => {}
                Err(error) => return Err(error.into()),
            }
        }
        self.consensus.receive_vote(context, sender, vote)
    }

    fn route_recovery_answer(&mut self, peer: PublicKey, answer: RecoveryAnswer) -> Result<(), InvalidInput> {
        let RecoveryAnswer { statement, latest_vote } = answer;
        self.record_claim(peer, statement.height.saturating_sub(1), statement.round, statement.lock_round);
        latest_vote.into_iter().for_each(|vote| self.observe_own_vote(vote));
        self.recovery.receive_statement(&self.context, peer, statement)
    }

    fn observe_own_vote(&mut self, vote: Signed<Vote>) {
        if let Some(request) = self.recovery.observe_own_vote(&self.context, vote) {
            self.signer.send_request(&mut self.outbox, Purpose::Recovery, request);
        }
    }

    fn route_findings(&mut self) {
        for finding in self.consensus.take_findings() {
            let (context, outbox) = (&mut self.context, &mut self.outbox);
            match finding {
                Finding::Evidence(evidence) => self.evidence.publish_evidence(context, outbox, evidence),
                Finding::Declaration(declaration) => self.evidence.record_declaration(context, declaration),
                Finding::VotedBlock { height, round, block_hash } => {
                    self.evidence.compare_voted_block(context, outbox, (height, round), block_hash);
                }
                Finding::RelayedVote(vote) if Some(vote.validator) == context.validator => self.observe_own_vote(*vote),
                Finding::RelayedVote(vote) => context.peers.record_vote(&vote),
            }
        }
    }

    fn advance_state(&mut self) {
        loop {
            self.outbox.timers = Timers::new(self.context.now.monotonic_ms);
            if std::mem::take(&mut self.has_new_round) {
                self.context
                    .peers
                    .take_deferred()
                    .into_iter()
                    .for_each(|(peer, message)| self.receive_message(peer, message));
            }
            self.route_findings();
            self.advance_execution();
            if !(self.advance_finality() || self.advance_round()) {
                break;
            }
        }
        self.advance_signer();
        self.advance_block_sync();

        let (context, outbox, round) = (&self.context, &mut self.outbox, self.consensus.get_round_view());
        self.consensus.store_disputed(outbox);
        self.consensus.request_certificates(context, outbox);
        let next_prevote_round = self.consensus.get_round().saturating_add(self.consensus.has_prevoted(context).into());
        self.evidence.send_unattached_proposals(context, outbox, next_prevote_round);
        let has_idle_lane = self.mempool.advance_lanes(context, outbox, &round, self.recovery.is_caught_up());
        self.upgrades.announce_support(context, outbox, self.execution.get_rule_support());
        let is_stalled = self.consensus.repeat_messages(context, outbox);
        let is_diverged = self.execution.is_diverged();
        if std::mem::replace(&mut self.was_diverged, is_diverged) != is_diverged || has_idle_lane || is_stalled {
            self.outbox.broadcast_message(self.build_status_message());
        }
        let position =
            self.signer.get_status().filter(|status| status.state == State::Active).map(|status| SigningPosition {
                height: status.height,
                lock_round: status.lock.map(|lock| lock.round),
                // The tip may have recorded a swap that is still pending at the signer's height.
                has_pending_swap: status.height != self.context.get_height()
                    || self.execution.get_own_declaration(&self.context).is_some(),
            });
        self.read_barrier.advance_barriers(&self.context, &mut self.outbox, position);
    }

    /// Moves the signer to the current height and round, and through its recovery.
    fn advance_signer(&mut self) {
        let (context, outbox, votes) = (&self.context, &mut self.outbox, self.consensus.get_votes());
        self.recovery.update_caught_up(context, outbox);
        self.recovery.send_queries(context, outbox, votes.get_valid());
        // A proof is built for the signer's position, so that must not be changing.
        if !self.signer.is_pending(Purpose::Position)
            && self.signer.poll_idle_status(outbox, Purpose::Recovery).is_some()
            && let Some(membership) = self.signer.find_membership(context)
            && let Some(request) = self.recovery.poll_proof(context, outbox, membership, votes.get_valid())
        {
            self.signer.send_request(outbox, Purpose::Recovery, request);
        }
        self.signer.advance_position(context, outbox, votes.get_round_certificate());
    }

    fn advance_execution(&mut self) {
        let (context, outbox) = (&self.context, &mut self.outbox);
        // The signer's record names the primary executor after a swap.
        if self.signer.get_status().is_some() || self.execution.get_primary().is_some() {
            self.execution.advance_executors(context, outbox, self.evidence.list_declarations());
        }
        let Some((block_hash, block)) = self.consensus.select_candidate() else { return };
        if self.execution.begin_resolution(block_hash, self.mempool.get_last_ordinal()) {
            let cut = self.mempool.resolve_cut(context, block_hash, &block.body.cut);
            self.execution.finish_resolution(outbox, block_hash, &block.header, context.get_membership(), cut);
        }
        self.execution.execute_block(context, outbox, &block_hash);
    }

    fn advance_block_sync(&mut self) {
        let votes = self.consensus.get_votes();
        let decided_hash = votes.get_decision().map(|decision| decision.value.block_hash);
        let can_execute = self.recovery.is_caught_up()
            && decided_hash.is_none_or(|block_hash| votes.get_block(&block_hash).is_some());
        let own_progress_ms = if can_execute { self.execution.estimate_own_progress_ms(decided_hash) } else { 0 };
        self.block_sync.request_blocks(&self.context, &mut self.outbox, votes.get_decision(), own_progress_ms);
        self.block_sync.request_state(&self.context, &mut self.outbox);
    }

    /// Takes one step in the current round, and returns whether there was one.
    fn advance_round(&mut self) -> bool {
        match self.poll_round_action() {
            Some(Action::Sign(request)) => self.signer.send_request(&mut self.outbox, Purpose::Consensus, *request),
            Some(Action::EnterRound(certificate)) => self.enter_round(certificate),
            None => return false,
        }
        true
    }

    fn poll_round_action(&mut self) -> Option<Action> {
        if let Some(certificate) = self.consensus.take_round_certificate() {
            return Some(Action::EnterRound(certificate));
        }
        let status = self.signer.poll_idle_status(&mut self.outbox, Purpose::Consensus);
        let role = status.and_then(|status| self.consensus.get_role(&self.context, &status, self.execution.can_vote()));
        if matches!(role, Some((_, Role::Voting { .. })))
            && self.consensus.must_propose(&self.context)
            && let Some(block) = self.select_block_to_propose()
        {
            return Some(Action::Sign(Box::new(self.consensus.request_proposal(block))));
        }
        let environment = RoundEnvironment { context: &self.context, execution: &self.execution };
        self.consensus.poll_action(
            &mut self.outbox,
            &environment,
            role,
            self.execution.get_own_declaration(&self.context),
        )
    }

    /// C7: the valid block, else the disputed body with the current time, else a fresh block once it is due.
    fn select_block_to_propose(&mut self) -> Option<Arc<Block>> {
        let (context, votes) = (&self.context, self.consensus.get_votes());
        if let Some(valid) = votes.get_valid() {
            return Some(Arc::clone(&valid.block));
        }
        // Prevotes do not wait for a sync, so a power loss can destroy every copy of a disputed block's batches.
        if let Some(block) = votes.get_disputed().map(|disputed| &disputed.block)
            && self.mempool.resolve_cut(context, block.header.compute_hash(), &block.body.cut).is_ok()
        {
            return Consensus::build_block(context, block.header.round.min(votes.get_round()), block.body.clone());
        }
        let cut = self.mempool.poll_cut(context, &mut self.outbox, &self.consensus.get_round_view())?;
        let mut operations = self.evidence.select_operations(context);
        // Later operations may depend on a refused one.
        let is_refused = |operation| self.upgrades.check_operation(context.get_membership(), operation).is_err();
        let accepted_count = operations.iter().position(is_refused);
        operations.truncate(accepted_count.unwrap_or(usize::MAX));
        Consensus::build_block(context, votes.get_round(), Body { cut, operations })
    }

    fn enter_round(&mut self, certificate: Arc<RoundCertificate>) {
        let environment = RoundEnvironment { context: &self.context, execution: &self.execution };
        if let Some((value, support)) =
            self.consensus.enter_round(&self.context, &mut self.outbox, &environment, certificate)
        {
            self.execution.demand_cross_check(&value, &support);
        }
        self.announce_round();
    }

    /// Tells the other components that consensus has entered a round.
    fn announce_round(&mut self) {
        let votes = self.consensus.get_votes();
        self.execution.retain_blocks(|block_hash| votes.get_block(block_hash).is_some());
        self.evidence.record_schedule(votes.get_height(), votes.get_round(), self.consensus.get_round_view().proposers);
        self.mempool.require_report();
        self.has_new_round = true;
    }

    /// Finalizes the current height if its certificate, block and outputs are all here, and returns whether it did.
    fn advance_finality(&mut self) -> bool {
        if self.context.tip.height >= self.context.durable_height.saturating_add(MAX_UNSYNCED_BLOCKS) {
            return false;
        }
        let Some((finalized, registry)) = self.build_decided_block().or_else(|| self.take_fetched_block()) else {
            return false;
        };
        self.finalize_block(finalized, registry);
        true
    }

    fn build_decided_block(&self) -> Option<(FinalizedBlock, Registry)> {
        let votes = self.consensus.get_votes();
        let certificate = votes.get_decision()?;
        let block = Arc::clone(votes.get_block(&certificate.value.block_hash)?);
        let outputs = Arc::clone(self.execution.find_outputs(&certificate.value)?);
        let registry = check_block(&self.context.tip, &*self.context.verifier, &block).ok()?;
        Some((FinalizedBlock { block, certificate: certificate.clone(), proposal: None, outputs }, registry))
    }

    fn take_fetched_block(&mut self) -> Option<(FinalizedBlock, Registry)> {
        let fetched = self.block_sync.take_fetched_block(&self.context)?;
        let (finalized, registry) = fetched.map_err(|(peer, reason)| self.reject_input(peer, reason)).ok()?;
        if let Some(proposal) = &finalized.proposal {
            // A forged proposal does not make the block invalid. It is only not stored.
            let _ =
                self.evidence.inspect_proposal(&self.context, &mut self.outbox, finalized.certificate.round, proposal);
        }
        self.consensus.inspect_certificate(&finalized.certificate);
        self.route_findings();
        Some((finalized, registry))
    }

    fn finalize_block(&mut self, mut finalized: FinalizedBlock, registry: Registry) {
        let (context, outbox) = (&mut self.context, &mut self.outbox);
        let (height, value) = (context.get_height(), finalized.certificate.value);
        finalized.proposal = self.evidence.finalize_proposal(context, outbox, &finalized.certificate);
        outbox.report_stage(height, Stage::Finalized);
        self.execution.finalize_value(outbox, height, &value);

        let has_new_membership = registry.membership.epoch != context.get_membership().epoch;
        let parent = finalized.build_certified_header();
        context.tip = Arc::new(build_tip(&parent.header, value.result, registry));
        context.finalized_at_ms = context.now.monotonic_ms;
        outbox.push_effect(Effect::Commit { finalized: Arc::new(finalized), tip: Arc::clone(&context.tip) });
        self.signer.add_parent(context, parent);
        self.mempool.finalize_lanes(context, outbox);
        if has_new_membership {
            self.adopt_membership();
        } else if self.evidence.needs_recheck(context.get_height()) {
            self.evidence.prune_operations(context, outbox);
        }
        self.start_height();
    }

    fn adopt_membership(&mut self) {
        let membership = Arc::clone(self.context.get_membership());
        self.context.validator = membership.find_by_key(&self.context.public_key);
        self.context.peers.set_membership(&membership);
        self.execution.verify_own_declaration(&self.context);
        self.execution.request_plan();
        self.evidence.prune_operations(&self.context, &mut self.outbox);
        self.outbox.push_effect(Effect::SetMembership(membership));
    }

    fn start_height(&mut self) {
        self.consensus.start_height(&self.context, &mut self.outbox);
        self.block_sync.start_height(self.context.get_height());
        self.announce_round();

        let status = self.build_status_message();
        self.context.peers.list_observers().for_each(|observer| self.outbox.send_message(observer, status.clone()));
        if self.context.tip.height.is_multiple_of(OPERATION_REPEAT_HEIGHTS) {
            let proposers = self.consensus.get_round_view().proposers;
            for operation in self.evidence.list_gossiped().cloned() {
                self.outbox.send_to_proposers(&self.context, proposers, &Message::Operation(operation));
            }
        }
    }
}
