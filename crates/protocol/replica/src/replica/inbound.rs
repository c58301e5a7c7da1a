//! Admits peers' messages, and routes each to its component.

use qledger_quorum::verify_vote;
use qledger_types::{
    CollectorMessage, Height, Message, Operation, PeerStatus, Proposal, PublicKey, RecoveryAnswer, Round, Signed,
    ValidatorId, Vote,
};

use super::Replica;
use crate::budgets::{estimate_cost, uses_shared_budget};
use crate::consensus::Finding;
use crate::signing::Purpose;
use crate::snapshot::SYNCING_LAG;
use crate::{ForkSearch, InvalidInput, Report, StoredCertificate};

const LAG_STATUS_INTERVAL_MS: u64 = 1500;

impl Replica {
    pub(super) fn connect_peer(&mut self, peer: PublicKey) {
        self.context.peers.connect_peer(peer);
        self.block_sync.reset_peer(&peer);
        self.send_current_state(peer);
    }

    /// Sends what `peer` may have missed before its connection or its replica started (N20).
    fn send_current_state(&mut self, peer: PublicKey) {
        crate::round_trips::send_probe(&mut self.context, &mut self.outbox, peer);
        self.fork_detector.send_chain(&self.context, &mut self.outbox, peer);
        let mut messages = vec![self.build_status_message()];
        messages.extend(self.diagnoses.get_own(&self.context).map(Message::Diagnosis));
        if self.context.peers.get_validator_id(&peer).is_some() {
            messages.extend(self.evidence.list_rejoin_messages(&self.context, &peer));
            messages.extend(self.consensus.list_round_messages(&self.context));
            messages.extend(self.evidence.list_gossiped().cloned().map(Message::Operation));
            messages.extend(self.build_declaration_message());
            messages.extend(self.recovery.build_query(&self.context));
            // C19: another process may have used the peer's key while it was away.
            let latest_vote = self.context.peers.get_latest_vote(&peer).cloned();
            messages.extend(latest_vote.map(|vote| Message::Vote { vote, proposal: None }));
            self.mempool.connect_validator(&self.context, &mut self.outbox, peer);
        }
        messages.into_iter().for_each(|message| self.outbox.send_message(peer, message));
    }

    pub(super) fn build_status_message(&self) -> Message {
        Message::Status(PeerStatus {
            finalized_height: self.context.tip.height,
            round: self.consensus.get_round(),
            lane_head: self.mempool.get_own_head(&self.context),
            is_diverged: self.execution.is_diverged(),
            can_vote: crate::availability::can_vote(self),
            swap_state: self.build_swap_state(),
        })
    }

    pub(super) fn receive_message(&mut self, peer: PublicKey, message: Message) {
        let sender = self.context.peers.get_validator_id(&peer);
        let lane_cost = self.mempool.estimate_cost(sender, &message);
        let cost = estimate_cost(self.context.get_membership(), sender, &message).saturating_add(lane_cost);
        // Bulk messages have their own connection, and may outlive the control connection.
        let is_allowed = match self.context.peers.get_mut(&peer) {
            Some(state) => {
                state.has_sent_message = true;
                self.budgets.charge_cost(peer, cost, self.context.now.monotonic_ms)
            }
            None => message.is_bulk() && cost == 0,
        };
        if !is_allowed {
            return;
        }
        if let Some((height, round, signer)) = message.get_signed_slot() {
            match &message {
                Message::Vote { vote, .. } if Some(signer) == self.context.validator => {
                    self.observe_own_vote(vote.clone());
                    return;
                }
                Message::Vote { vote, .. } if Some(signer) == sender => self.context.peers.record_vote(vote),
                _ => {}
            }
            // C7: a proposal of round 0 may precede its parent's finality.
            let may_be_early = round == 0 && matches!(message, Message::Proposal { .. });
            if sender.is_none_or(|sender| sender == signer) {
                self.record_claim(peer, height.saturating_sub(if may_be_early { 2 } else { 1 }), round, None);
            }
            // C4: no votes are counted for a slot that this node may never reach.
            if self.consensus.is_future_slot(height, round) {
                // C21: the deferred message ends with its connection.
                if let Message::Proposal { proposal, .. } | Message::Vote { proposal: Some(proposal), .. } = &message
                    && sender.is_some()
                    && (proposal.height, proposal.round) == (height, round)
                {
                    self.evidence.keep_future_proposal(&self.context, self.consensus.get_round(), proposal);
                }
                if let Some(state) = self.context.peers.get_mut(&peer).filter(|_| sender.is_some()) {
                    state.defer_message(message);
                }
                return;
            }
        }
        let (is_shared, now_ms) = (uses_shared_budget(&message), self.context.now.monotonic_ms);
        if is_shared && !self.budgets.begin_checks(peer, now_ms) {
            return;
        }
        if let Err(reason) = self.route_message(peer, sender, message) {
            self.reject_input(peer, reason.to_string());
        }
        if is_shared {
            self.budgets.finish_checks(peer, self.context.peers.count_connected(), now_ms);
        }
    }

    pub(super) fn receive_deferred_messages(&mut self) {
        let (height, mut messages) = (self.context.get_height(), Vec::new());
        // The proposal would only make a node that is behind execute a block whose outputs it already has.
        if !self.block_sync.has_fetched_block(height) {
            messages = self.context.peers.take_displaced(height);
        }
        messages.extend(self.context.peers.take_deferred());
        messages.into_iter().for_each(|(peer, message)| self.receive_message(peer, message));
    }

    /// The peer's certificate is verified only now, and its earlier ones may have used up its budget meanwhile.
    pub(super) fn continue_fork_search(&mut self, search: ForkSearch, stored: Option<StoredCertificate>) {
        let (peer, now_ms) = (search.peer, self.context.now.monotonic_ms);
        let is_allowed = self.budgets.begin_checks(peer, now_ms);
        let (stored, is_suspect) = (stored.filter(|_| is_allowed), self.budgets.is_near_invalid_limit(peer, now_ms));
        if let Err(reason) =
            self.fork_detector.continue_search(&self.context, &mut self.outbox, search, stored, is_suspect)
        {
            self.reject_input(peer, reason.to_string());
        }
        self.budgets.finish_checks(peer, self.context.peers.count_connected(), now_ms);
    }

    pub(super) fn reject_input(&mut self, peer: PublicKey, reason: String) {
        self.budgets.record_invalid(peer, self.context.now.monotonic_ms);
        self.outbox.push_report(Report::InvalidInput { peer, reason });
    }

    /// A claim only prompts requests for the blocks and certificates that would prove it.
    fn record_claim(&mut self, peer: PublicKey, finalized_height: Height, round: Round, lock_round: Option<Round>) {
        if let Some(state) = self.context.peers.get_mut(&peer) {
            state.record_position(finalized_height, round, lock_round);
        }
        self.block_sync.record_claim(finalized_height);
        self.consensus.inspect_claim(&self.context, &peer);
        // R8: without the other validators' votes, only their answers to a status show the network's height.
        if self.context.uses_collectors()
            && finalized_height >= self.context.tip.height.saturating_add(SYNCING_LAG)
            && self.context.now.monotonic_ms >= self.next_lag_status_ms
        {
            self.next_lag_status_ms = self.context.now.monotonic_ms.saturating_add(LAG_STATUS_INTERVAL_MS);
            self.outbox.broadcast_message(self.build_status_message());
        }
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
            (Message::Chain(message), _) => self.fork_detector.receive_message(context, outbox, peer, message),
            (Message::ResendRequest, _) => self.send_current_state(peer),
            (Message::Status(status), _) => self.route_status(peer, status),
            // One request per peer bounds the signer's queue. The peer repeats an unanswered query.
            (Message::RecoveryQuery { .. }, _) if self.signer.is_pending(Purpose::Answer(peer)) => {}
            (Message::RecoveryQuery { nonce }, _) => {
                // SW4: the peer may have lost its swap with its disk.
                if let Some(declaration) = sender.and_then(|sender| self.evidence.get_declaration(sender)) {
                    outbox.send_message(peer, Message::Operation(declaration.clone()));
                }
                if let Some(request) = self.recovery.receive_query(context, outbox, peer, nonce) {
                    self.signer.send_request(outbox, Purpose::Answer(peer), request);
                }
            }
            (Message::CertificateRequest { height }, _) => self.consensus.send_certificates(outbox, peer, height),
            (Message::Batch(batch), _) => self.mempool.receive_batch(context, outbox, sender, batch),
            (Message::RelayedBatch(relayed), _) => self.mempool.receive_relayed_batch(context, outbox, peer, relayed),
            (Message::Operation(Operation::Declaration(declaration)), Some(id)) if id == declaration.validator => {
                self.store_peer_declaration(declaration)
            }
            (Message::Operation(Operation::Declaration(declaration)), _) => self.route_declaration(declaration, false),
            (Message::Operation(Operation::Activation(activation)), _) => {
                self.staging.receive_signature(context, outbox, activation, sender.is_some())
            }
            (Message::Operation(operation), _) => self.evidence.receive_operation(context, outbox, operation),
            // The sender may have rotated its key or left in the block that it voted on.
            (Message::Vote { proposal: Some(proposal), .. }, None) => {
                self.evidence.compare_known_proposal(context, outbox, proposal);
            }
            // An observer may have stored it as a validator's node (G15).
            (Message::LateProposal(proposal), _) => {
                self.evidence.receive_relayed_proposal(context, outbox, round, peer, &proposal)?
            }
            (Message::Forward(transactions), _) => self.mempool.receive_forward(context, outbox, peer, &transactions),
            // The rest needs a validator. An honest sender may be one in a membership that this node has not reached.
            (_, None) | (Message::Probe(_) | Message::Certification(_), _) => {}
            (Message::Proposal { proposal, .. }, _) if self.consensus.is_past_slot(proposal.height, proposal.round) => {
                self.evidence.receive_late_proposal(context, outbox, round, proposal)?;
            }
            (Message::Proposal { proposal, block, justification }, _) => {
                self.evidence.inspect_proposal(context, outbox, round, &proposal)?;
                self.consensus.receive_proposal(context, outbox, proposal, block, justification)?;
            }
            (Message::ProposalAck(proposal), Some(sender)) => self.evidence.record_proposal_holder(sender, &proposal),
            (Message::Vote { vote, proposal }, Some(sender)) => self.route_vote(sender, vote, proposal)?,
            (Message::Collector(CollectorMessage::Subscribe { height, rank }), Some(sender)) => {
                self.consensus.add_subscriber(context, outbox, sender, height, rank);
                self.record_claim(peer, height.saturating_sub(1), 0, None);
            }
            (Message::Collector(CollectorMessage::Collected(collected)), Some(sender)) => {
                self.consensus.receive_collected_votes(context, sender, &collected)?
            }
            (Message::Rejoin(rejoin), _) => {
                if self.evidence.record_rejoin(context, outbox, &rejoin) && context.validator == Some(rejoin.validator)
                {
                    self.recovery.restore_permitted_height(rejoin.height);
                }
            }
            (Message::Diagnosis(diagnosis), Some(sender)) => self.diagnoses.record_diagnosis(sender, diagnosis),
            (Message::Collector(CollectorMessage::ProposerReady { height }), _) => {
                if let Some(state) = self.context.peers.get_mut(&peer) {
                    state.proposer_ready_height = height;
                }
                self.record_claim(peer, height.saturating_sub(1), 0, None);
            }
            (Message::Collector(CollectorMessage::VoteRequest(request)), Some(sender)) => {
                self.consensus.receive_vote_request(context, sender, &request)?;
                self.mempool.send_routed_heads(outbox, peer, &request.signers);
                self.record_claim(peer, request.height.saturating_sub(1), request.round, None);
            }
            (Message::Timeout(timeout), Some(sender)) => {
                self.consensus.receive_timeout(context, outbox, sender, timeout)?
            }
            (Message::RoundCertificate(certificate), _) => {
                self.consensus.receive_round_certificate(context, certificate)?
            }
            (Message::Valid(valid), _) => self.consensus.receive_valid(context, valid)?,
            (Message::Disputed(disputed), _) => self.consensus.receive_disputed(context, disputed)?,
            (Message::RelayedNonces(nonces), Some(sender)) => self.read_barrier.receive_relayed_nonces(sender, &nonces),
            (Message::RecoveryAnswer(answer), _) => self.route_recovery_answer(peer, *answer)?,
            (Message::HeldTips(tips), Some(sender)) => {
                self.mempool.receive_held_tips(context, sender, tips).map_err(InvalidInput::Lane)?;
            }
            (Message::BatchRequest(request), _) => self.mempool.serve_batches(outbox, peer, &request),
            (Message::Lane(message), Some(sender)) => self.mempool.receive_message(context, outbox, sender, message),
        }
        Ok(())
    }

    fn route_status(&mut self, peer: PublicKey, status: PeerStatus) {
        self.record_claim(peer, status.finalized_height, status.round, None);
        if self.context.uses_collectors()
            && status.finalized_height.saturating_add(SYNCING_LAG) <= self.context.tip.height
        {
            self.outbox.send_message(peer, self.build_status_message());
        }
        if let Some(state) = self.context.peers.get_mut(&peer) {
            state.is_diverged = status.is_diverged;
            state.swap_state = status.swap_state;
            state.cannot_vote = !status.can_vote;
            state.ready_height = status.can_vote.then_some(status.finalized_height.min(self.context.tip.height));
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
            self.evidence.record_proposal_holder(sender, &proposal);
        }
        // A validator that lags at every height sends only late votes, and its swap must still be recorded.
        if let Some(declaration) = vote.declaration.as_ref().filter(|_| vote.height < context.get_height())
            && self.evidence.is_new_declaration(context, declaration)
            // A failure is no invalid input: a block may have replaced the validator's or the operator's key since.
            && verify_vote(context.get_membership(), &*context.verifier, &vote).is_ok()
        {
            self.evidence.record_declaration(context, declaration.clone());
        }
        self.consensus.receive_vote(context, sender, vote)
    }

    fn route_recovery_answer(&mut self, peer: PublicKey, answer: RecoveryAnswer) -> Result<(), InvalidInput> {
        let RecoveryAnswer { statement, latest_vote } = answer;
        if statement.responder == peer {
            self.record_claim(peer, statement.height.saturating_sub(1), statement.round, statement.lock_round);
        }
        latest_vote.into_iter().for_each(|vote| self.observe_own_vote(vote));
        self.read_barrier.receive_statement(&self.context, &statement)?;
        self.recovery.receive_statement(&self.context, &mut self.outbox, peer, statement)
    }

    pub(super) fn route_findings(&mut self) {
        for finding in self.consensus.take_findings() {
            let (context, outbox) = (&mut self.context, &mut self.outbox);
            match finding {
                Finding::Evidence(evidence) => self.evidence.publish_evidence(context, outbox, evidence),
                Finding::Declaration(declaration) => self.evidence.record_declaration(context, declaration),
                Finding::Route { signer, route } => context.peers.record_route(signer, route, context.now.monotonic_ms),
                Finding::InvalidVote { peer, error } => self.reject_input(peer, error.to_string()),
                Finding::VotedBlock { height, round, block_hash } => {
                    self.evidence.compare_voted_block(context, outbox, (height, round), block_hash);
                }
                Finding::RelayedVote(vote) if Some(vote.validator) == context.validator => self.observe_own_vote(*vote),
                Finding::RelayedVote(vote) => context.peers.record_vote(&vote),
            }
        }
    }
}
