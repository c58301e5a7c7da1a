//! Checks messages from peers and records what they say.

use std::sync::Arc;

use qledger_consensus::RETAINED_ROUND_COUNT;
use qledger_quorum::{verify_certificate, verify_vote};
use qledger_registry::{check_block, select_proposer};
use qledger_types::{
    Block, Certificate, Height, Lock, Membership, Message, Operation, PeerStatus, Phase, Proposal, PublicKey, Round,
    Signed, ValidBlock, ValidatorId, Vote,
};

use crate::mempool::Mempool;
use crate::{Replica, Report, Stage};

/// Why a message was ignored, for the operator's log.
pub(crate) type Checked = Result<(), Box<dyn std::error::Error>>;

const SIGNATURE_CHECK_UNITS: u32 = 2;

/// Work units charged to the sender, where one unit is about 25 µs.
fn estimate_cost(membership: &Membership, mempool: &Mempool, sender: Option<ValidatorId>, message: &Message) -> u32 {
    match message {
        Message::Valid(_) | Message::RecoveryQuery { .. } => 256,
        Message::Operation(Operation::Evidence(evidence)) => {
            let offender = membership.validators.get(usize::from(evidence.get_offender()));
            32 + SIGNATURE_CHECK_UNITS * offender.map_or(0, |offender| offender.former_keys.len() as u32)
        }
        Message::LateProposal(_) | Message::Operation(_) => 32,
        Message::Vote { proposal: Some(_), .. } if sender.is_none() => 32,
        _ => mempool.estimate_cost(sender, message),
    }
}

impl Replica {
    pub(crate) fn receive_message(&mut self, peer: PublicKey, message: Message) {
        let now_ms = self.context.now.monotonic_ms;
        let cost = estimate_cost(
            self.context.get_membership(),
            &self.mempool,
            self.context.peers.get_validator_id(&peer),
            &message,
        );
        // Bulk messages have their own connection, and may outlive the control connection.
        let is_allowed = match self.context.peers.get_mut(&peer) {
            Some(state) => state.charge_cost(cost, now_ms),
            None => message.is_bulk() && cost == 0,
        };
        if is_allowed && let Err(reason) = self.dispatch_message(peer, message) {
            self.reject_input(peer, &reason.to_string());
        }
    }

    pub(crate) fn reject_input(&mut self, peer: PublicKey, reason: &str) {
        if let Some(state) = self.context.peers.get_mut(&peer) {
            state.record_invalid();
        }
        self.outbox.push_report(Report::InvalidInput { peer, reason: reason.into() });
    }

    /// Handles the messages that were ahead of this node, after it has entered a round or height.
    pub(crate) fn replay_deferred(&mut self) {
        for (peer, message) in self.context.peers.take_deferred() {
            self.receive_message(peer, message);
        }
    }

    fn dispatch_message(&mut self, peer: PublicKey, message: Message) -> Checked {
        let sender = self.context.peers.get_validator_id(&peer);
        if let Some((height, round)) = get_slot(&message) {
            self.record_position(peer, height.saturating_sub(1), round);
            if let Message::Vote { vote, .. } = &message
                && Some(vote.validator) == sender
            {
                self.context.peers.record_vote(vote);
            }
            // C4: nothing is allocated for a slot that this node may never reach.
            if self.is_future_slot(height, round) {
                if let Some(state) = self.context.peers.get_mut(&peer).filter(|_| sender.is_some()) {
                    state.defer_message(message);
                }
                return Ok(());
            }
        }
        match (message, sender) {
            (Message::Read(message), _) => {
                self.read_barrier.receive_message(&self.context, &mut self.outbox, peer, message)
            }
            (Message::Status(status), _) => self.receive_status(peer, status),
            (Message::RecoveryQuery { nonce }, _) => self.answer_recovery_query(peer, nonce),
            (Message::Batch(batch), _) => self.mempool.receive_batch(&self.context, &mut self.outbox, peer, batch),
            (Message::Operation(operation), _) => {
                self.evidence.receive_operation(&self.context, &mut self.outbox, operation)
            }
            // The sender may have rotated its key or left in the block that it voted on.
            (Message::Vote { proposal: Some(proposal), .. }, None) => {
                self.evidence.compare_known_proposal(&self.context, &mut self.outbox, proposal)
            }
            // The rest needs a validator. An honest sender may be one in a membership that this node has not reached.
            (_, None) => {}
            (Message::Proposal { proposal, block, justification }, Some(sender)) => {
                return self.receive_proposal(sender, proposal, block, justification);
            }
            (Message::Vote { vote, proposal }, Some(sender)) => return self.receive_vote(sender, vote, proposal),
            (Message::LateProposal(proposal), _) => {
                return self
                    .evidence
                    .inspect_proposal(&self.context, &mut self.outbox, self.machine.get_round(), &proposal)
                    .map(drop);
            }
            (Message::Valid(valid), _) => return self.receive_valid(valid),
            (Message::RecoveryAnswer(answer), _) => self.receive_recovery_answer(peer, *answer),
            (Message::HeldTips(tips), Some(sender)) => {
                self.mempool.receive_held_tips(&self.context, sender, tips)?;
            }
            (Message::BatchRequest(request), _) => {
                self.mempool.serve_batches(&self.context, &mut self.outbox, peer, request)
            }
            (Message::Forward(transactions), Some(sender)) => {
                self.mempool.receive_forward(&self.context, sender, &transactions)
            }
        }
        Ok(())
    }

    fn record_position(&mut self, peer: PublicKey, finalized_height: Height, round: Round) {
        if let Some(state) = self.context.peers.get_mut(&peer) {
            state.record_position(finalized_height, round);
        }
        self.block_sync.record_claim(finalized_height);
        if let Some(validator) =
            self.context.peers.get_validator_id(&peer).filter(|_| finalized_height == self.context.tip.height)
        {
            self.ballot.note_round(validator, round);
        }
    }

    fn receive_status(&mut self, peer: PublicKey, status: PeerStatus) {
        self.record_position(peer, status.finalized_height, status.round);
        if let Some(state) = self.context.peers.get_mut(&peer) {
            state.is_diverged = status.is_diverged;
        }
        if let Some(lane) = self.context.peers.get_validator_id(&peer) {
            self.mempool.receive_lane_head(&self.context, lane, status.lane_head);
        }
    }

    /// C4: whether the slot lies beyond the next round.
    pub(crate) fn is_future_slot(&self, height: Height, round: Round) -> bool {
        (height, round) > (self.context.get_height(), self.machine.get_round().saturating_add(1))
    }

    /// C4: whether the slot lies before the retained rounds.
    fn is_past_slot(&self, height: Height, round: Round) -> bool {
        (height, round) < (self.context.get_height(), self.machine.get_round().saturating_sub(RETAINED_ROUND_COUNT))
    }

    fn receive_proposal(
        &mut self,
        sender: ValidatorId,
        proposal: Signed<Proposal>,
        block: Arc<Block>,
        justification: Option<Certificate>,
    ) -> Checked {
        let Proposal { height, round, proposer, block_hash } = proposal.content;
        if proposer != sender {
            return Err(format!("validator {sender} sent a proposal of validator {proposer}").into());
        }
        if self.is_past_slot(height, round) {
            return self.evidence.receive_late_proposal(
                &self.context,
                &mut self.outbox,
                self.machine.get_round(),
                proposal,
            );
        }
        if proposer != select_proposer(&self.context.tip.registry, height, round) {
            return Err(format!("validator {proposer} is not the proposer of height {height}, round {round}").into());
        }
        self.evidence.inspect_proposal(&self.context, &mut self.outbox, self.machine.get_round(), &proposal)?;
        if self.ballot.get_proposal(round).is_some() {
            return Ok(());
        }
        match self.check_proposed_block(&proposal, &block, justification.as_ref()) {
            Ok(()) => {
                self.ballot.add_proposal(proposal, Some(Arc::clone(&block)), justification.as_ref().map(Lock::from));
                if let Some(certificate) = justification {
                    self.ballot.add_valid(ValidBlock { block, certificate });
                }
                self.outbox.report_stage(self.context.get_height(), Stage::ProposalReceived);
                Ok(())
            }
            Err(reason) => {
                self.ballot.add_proposal(proposal, None, None);
                Err(format!("the proposed block {block_hash:?} is invalid: {reason}").into())
            }
        }
    }

    fn check_proposed_block(
        &mut self,
        proposal: &Proposal,
        block: &Block,
        justification: Option<&Certificate>,
    ) -> Checked {
        if block.header.compute_hash() != proposal.block_hash || block.header.round > proposal.round {
            return Err("the proposal names another block, or an earlier round than the header".into());
        }
        check_block(&self.context.tip, &*self.context.verifier, block)?;
        justification.map_or(Ok(()), |certificate| self.check_prevote_quorum(block, certificate))
    }

    fn check_prevote_quorum(&mut self, block: &Block, certificate: &Certificate) -> Checked {
        if (certificate.height, certificate.phase) != (self.context.get_height(), Phase::Prevote)
            || certificate.value.block_hash != block.header.compute_hash()
        {
            return Err("the certificate is not a prevote quorum for its block".into());
        }
        // A quorum that is already known needs no second proof, and `add_valid` ignores this one.
        if self.ballot.get_valid().is_none_or(|valid| Lock::from(&valid.certificate) != Lock::from(certificate)) {
            verify_certificate(self.context.get_membership(), &*self.context.verifier, certificate)?;
            self.inspect_certificate(certificate);
        }
        Ok(())
    }

    pub(crate) fn receive_valid(&mut self, valid: ValidBlock) -> Checked {
        if valid.certificate.height == self.context.get_height() && self.ballot.is_above_valid(valid.certificate.round)
        {
            self.check_prevote_quorum(&valid.block, &valid.certificate)?;
            check_block(&self.context.tip, &*self.context.verifier, &valid.block)?;
            self.ballot.add_valid(valid);
        }
        Ok(())
    }

    /// Looks for double votes between a verified certificate of the current height and the votes held here.
    pub(crate) fn inspect_certificate(&mut self, certificate: &Certificate) {
        let Some(tally) = self.ballot.get_tally(certificate.round, certificate.phase) else { return };
        let conflicts: Vec<_> = certificate.list_votes().filter_map(|vote| tally.find_conflict(&vote)).collect();
        conflicts
            .into_iter()
            .for_each(|evidence| self.evidence.publish_evidence(&self.context, &mut self.outbox, evidence));
    }

    fn receive_vote(&mut self, sender: ValidatorId, vote: Signed<Vote>, seen: Option<Signed<Proposal>>) -> Checked {
        if vote.validator != sender {
            return Err(format!("validator {sender} sent a vote of validator {}", vote.validator).into());
        }
        if let Some(proposal) = seen.filter(|seen| (seen.height, seen.round) == (vote.height, vote.round)) {
            self.evidence.inspect_proposal(&self.context, &mut self.outbox, self.machine.get_round(), &proposal)?;
        }
        let is_current = vote.height == self.context.get_height();
        // A validator that lags at every height sends only late votes, and its swap must still be recorded.
        if !is_current
            && let Some(declaration) =
                vote.declaration.as_ref().filter(|new| self.evidence.is_new_declaration(&self.context, new))
        {
            verify_vote(self.context.get_membership(), &*self.context.verifier, &vote)?;
            self.evidence.record_declaration(&self.context, declaration.clone());
        }
        let is_past = self.is_past_slot(vote.height, vote.round);
        let ballot = match &mut self.previous_ballot {
            _ if !is_past => &mut self.ballot,
            // A wrong result often arrives after finality, and must still be reported.
            Some(previous) if previous.get_height() == vote.height => previous,
            _ => return Ok(()),
        };
        let tally = ballot.get_tally(vote.round, vote.phase);
        if !tally.map_or(is_current, |tally| tally.is_informative(&vote)) {
            // The sender may have joined after the previous height.
            let is_member = ballot.get_membership().get_active(sender).is_some();
            if is_member && tally.is_some_and(|tally| tally.get_vote(sender).is_none()) {
                ballot.note_prevote(&vote);
            }
            return Ok(());
        }
        verify_vote(ballot.get_membership(), &*self.context.verifier, &vote)?;
        let conflict = tally.and_then(|tally| tally.find_conflict(&vote));
        let declaration = vote.declaration.clone().filter(|_| is_current);
        ballot.add_vote(vote);
        if let Some(declaration) = declaration {
            self.evidence.record_declaration(&self.context, declaration);
        }
        if let Some(evidence) = conflict {
            self.evidence.publish_evidence(&self.context, &mut self.outbox, evidence);
        }
        Ok(())
    }
}

fn get_slot(message: &Message) -> Option<(Height, Round)> {
    match message {
        Message::Proposal { proposal, .. } => Some((proposal.height, proposal.round)),
        Message::Vote { vote, .. } => Some((vote.height, vote.round)),
        _ => None,
    }
}
