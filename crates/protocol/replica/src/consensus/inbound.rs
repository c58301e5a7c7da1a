//! Verifies and counts proposals, votes and timeouts. Any validator may relay them (C4).

use std::sync::Arc;

use qledger_consensus::{RETAINED_ROUND_COUNT, VoteKeeper};
use qledger_quorum::{verify_timeout, verify_vote};
use qledger_registry::{check_block, select_proposer};
use qledger_types::{
    Block, Certificate, Hash, Height, Proposal, Round, Signed, Timeout, ValidBlock, ValidatorId, Vote, VoteRequest,
};

use super::early_proposal::has_tip_as_parent;
use super::vote_relay::LogEntry;
use super::{Consensus, Finding};
use crate::context::Context;
use crate::outbox::Outbox;
use crate::{InvalidInput, Stage};

/// Checks that the header and the body of `block` are those that `block_hash` names.
pub(super) fn check_block_hash(block: &Block, block_hash: Hash) -> Result<(), InvalidInput> {
    let is_match = block.header.compute_hash() == block_hash && block.body.compute_hash() == block.header.body_hash;
    is_match.then_some(()).ok_or(InvalidInput::WrongBlock { block_hash })
}

/// C6, as far as it needs no batches.
pub(super) fn check_block_rules(context: &Context, block: &Block) -> Result<(), InvalidInput> {
    let checked = check_block(&context.tip, &*context.verifier, block);
    checked.map(drop).map_err(|error| InvalidInput::Block { block_hash: block.header.compute_hash(), error })
}

impl Consensus {
    /// C4: whether the slot lies beyond the next round.
    pub fn is_future_slot(&self, height: Height, round: Round) -> bool {
        (height, round) > (self.votes.get_height(), self.get_round().saturating_add(1))
    }

    /// C4: whether the slot lies before the retained rounds.
    pub fn is_past_slot(&self, height: Height, round: Round) -> bool {
        (height, round) < (self.votes.get_height(), self.get_round().saturating_sub(RETAINED_ROUND_COUNT))
    }

    /// The votes that a slot belongs to, if they are retained. The slot must not be a future one.
    pub(super) fn find_keeper(&mut self, height: Height, round: Round) -> Option<&mut VoteKeeper> {
        if !self.is_past_slot(height, round) {
            return Some(&mut self.votes);
        }
        self.previous_votes.as_mut().filter(|previous| previous.get_height() == height && previous.has_round(round))
    }

    /// The caller has verified the signature of `proposal`, whose slot is neither past nor future.
    pub fn receive_proposal(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        proposal: Signed<Proposal>,
        block: Arc<Block>,
        justification: Option<Certificate>,
    ) -> Result<(), InvalidInput> {
        let Proposal { height, round, proposer, block_hash } = proposal.content;
        // C7: an honest proposer may have built on a locked value that was not finalized.
        if round == 0 && !has_tip_as_parent(context, &block) {
            return Ok(());
        }
        if proposer != select_proposer(&context.tip.registry, height, round) {
            return Err(InvalidInput::WrongProposer { proposer, height, round });
        }
        if self.votes.get_proposal(round).is_some() {
            // A relay may have removed the justification from the first copy.
            return justification
                .map_or(Ok(()), |certificate| self.receive_valid(context, ValidBlock { block, certificate }));
        }
        // A relay can replace what the signature does not cover, so these errors do not make the proposal invalid.
        check_block_hash(&block, block_hash)?;
        let justification =
            justification.map(|quorum| self.verify_prevote_quorum(context, block_hash, quorum)).transpose()?;

        let checked = match block.header.round {
            header_round if header_round > round => Err(InvalidInput::HeaderRound { header_round, round }),
            _ => check_block_rules(context, &block),
        };
        self.votes.add_proposal(proposal, checked.is_ok().then_some(block), justification);
        self.relay_proposal(context, outbox, round, self.list_subscribers());
        checked.map(|()| outbox.report_stage(height, Stage::ProposalReceived))
    }

    /// The slot of `vote` must not be a future one.
    pub fn receive_vote(
        &mut self,
        context: &Context,
        sender: ValidatorId,
        vote: Signed<Vote>,
    ) -> Result<(), InvalidInput> {
        if self.try_queue_vote(context, sender, &vote) {
            return Ok(());
        }
        let Some(votes) = self.find_keeper(vote.height, vote.round) else { return Ok(()) };
        if let Some(tally) = votes.get_tally(vote.round, vote.phase).filter(|tally| !tally.is_informative(&vote)) {
            // The connection authenticates a direct vote well enough for reports. Its sender may have joined later.
            let is_authentic = vote.validator == sender && votes.get_membership().get_active(sender).is_some();
            if is_authentic && tally.get_vote(sender).is_none() {
                votes.report_prevote(&vote);
            }
            return Ok(());
        }
        verify_vote(votes.get_membership(), &*context.verifier, &vote)?;
        if vote.validator != sender {
            self.findings.push(Finding::RelayedVote(Box::new(vote.clone())));
            self.findings.push(Finding::Route { signer: vote.validator, route: sender });
        }
        self.count_vote(vote);
        Ok(())
    }

    /// Whether `vote` would change its tally. A conflicting vote does not, however often it is sent.
    fn is_new_vote(&self, vote: &Vote) -> bool {
        let held = self.votes.get_tally(vote.round, vote.phase).and_then(|tally| tally.get_vote(vote.validator));
        held.is_none_or(|held| held.choice == vote.choice && vote.attested.is_strict_superset_of(held.attested))
    }

    /// Counts a vote that was verified under the membership of its height.
    pub(super) fn count_vote(&mut self, vote: Signed<Vote>) {
        let Vote { height, round, phase, choice, .. } = vote.content;
        let declaration = vote.declaration.clone().filter(|_| height == self.votes.get_height());
        if height == self.votes.get_height() && self.is_new_vote(&vote) {
            self.vote_relay.record_message(LogEntry { round, signer: vote.validator, phase: Some(phase) });
        }
        let Some(votes) = self.find_keeper(height, round) else { return };
        let conflict = votes.get_tally(round, phase).and_then(|tally| tally.find_conflict(&vote));
        votes.add_vote(vote);
        self.findings.extend(declaration.map(Finding::Declaration));
        self.findings.extend(conflict.map(Finding::Evidence));
        self.findings.extend(choice.get_block_hash().map(|block_hash| Finding::VotedBlock {
            height,
            round,
            block_hash,
        }));
    }

    /// The slot of `timeout` must not be a future one.
    pub fn receive_timeout(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sender: ValidatorId,
        timeout: Signed<Timeout>,
    ) -> Result<(), InvalidInput> {
        // R12: a timeout of the previous round still shows that its signer is running, here or to a requester.
        let is_recent =
            (timeout.height, timeout.round.saturating_add(1)) >= (self.votes.get_height(), self.get_round());
        let is_current = timeout.round >= self.get_round();
        let is_useful = is_current || timeout.validator != sender || self.vote_relay.has_requesters();
        if is_recent && is_useful && self.votes.get_timeout(timeout.round, timeout.validator).is_none() {
            verify_timeout(context.get_membership(), &*context.verifier, &timeout)?;
            // Its proposer may have failed during the broadcast. With collectors, R4 covers that.
            if is_current && !context.uses_collectors() {
                self.relay_proposal(context, outbox, timeout.round, [timeout.validator]);
            }
            if timeout.validator != sender {
                self.findings.push(Finding::Route { signer: timeout.validator, route: sender });
            }
            self.count_timeout(timeout);
        }
        Ok(())
    }

    /// Counts a verified timeout of the current height.
    pub(super) fn count_timeout(&mut self, timeout: Signed<Timeout>) {
        if self.votes.get_timeout(timeout.round, timeout.validator).is_none() {
            self.vote_relay.record_message(LogEntry { round: timeout.round, signer: timeout.validator, phase: None });
        }
        self.votes.add_timeout(timeout);
    }

    pub fn receive_vote_request(
        &mut self,
        context: &Context,
        sender: ValidatorId,
        request: &VoteRequest,
    ) -> Result<(), InvalidInput> {
        self.vote_relay.receive_request(context, sender, request)
    }
}
