//! Proposes, votes and changes rounds, and repeats messages that may have been lost.

use std::collections::BTreeSet;
use std::sync::Arc;

use qledger_consensus::{Environment, Guarded, Instruction, Verdict};
use qledger_registry::{build_header, select_proposer};
use qledger_types::{
    Block, Body, Choice, Hash, ImplementationSet, LaneTip, Lock, Message, PeerStatus, Phase, Proposal, PublicKey,
    Signed, ValidatorId, Vote,
};

use crate::{Effect, Replica, Report, Stage};

/// How long a proposer delays a due block for tip reports. Without them its cut would be empty.
const REPORT_WAIT_MS: u64 = 200;
/// How often a proposer with a large backlog checks whether a full block is widely held.
const FULL_CUT_INTERVAL_MS: u64 = 10;
/// A round that lasts this long repeats this node's messages, again and again.
const REPEAT_INTERVAL_MS: u64 = 1500;

#[derive(Default)]
pub(crate) struct Voting {
    /// The proposers of the current and the next round.
    pub proposers: [ValidatorId; 2],
    own_proposal: Option<Message>,
    next_cut_check_ms: u64,
    next_repeat_ms: u64,
    /// The stages of the current height that were reported.
    pub reported_stages: BTreeSet<Stage>,
    has_voted: bool,
    was_diverged: bool,
}

impl Environment for Replica {
    fn get_verdict(&self, block_hash: &Hash) -> Verdict {
        self.evaluate_block(block_hash)
    }

    fn estimate_work_ms(&self, block_hash: &Hash) -> u64 {
        self.candidates.estimate_work_ms(block_hash)
    }

    fn is_available(&self, validator: ValidatorId) -> bool {
        Some(validator) == self.validator
            || self.peers.get_peer(&self.get_key(validator)).is_some_and(|peer| !peer.is_diverged)
    }

    fn get_proposer(&self) -> ValidatorId {
        self.voting.proposers[0]
    }

    /// C17: the parent is durable, so its lock may be forgotten; recovery is complete; the executor is proven.
    fn get_signer(&self) -> Option<ValidatorId> {
        self.validator.filter(|_| {
            self.is_tip_durable()
                && self.recovery.is_caught_up()
                && !self.is_abstaining()
                && self.executors.can_vote()
                && self.guard.can_sign(self.get_height(), self.machine.get_round())
        })
    }

    fn get_lock(&self) -> Option<Lock> {
        self.guard.get_lock(self.get_height())
    }
}

impl Replica {
    /// Takes one step in the current round, and returns whether there was one.
    pub(crate) fn advance_round(&mut self) -> bool {
        if self.propose_when_due() {
            return true;
        }
        let (machine, instruction) = self.machine.poll_instruction(&self.ballot, self, self.now.monotonic_ms);
        self.machine = machine;
        match instruction {
            Instruction::Vote { phase, choice, attested } => self.cast_vote(phase, choice, attested),
            Instruction::RoundChanged { failed_round, is_disputed } => {
                self.outbox.push_report(Report::RoundFailed {
                    height: self.get_height(),
                    round: failed_round,
                    is_disputed,
                });
                self.demand_cross_check(failed_round);
                self.start_round();
            }
            Instruction::Wait { deadline_ms } => {
                self.outbox.poll_timer(deadline_ms);
                return false;
            }
        }
        true
    }

    /// Sets up the round that the machine has entered.
    pub(crate) fn start_round(&mut self) {
        let (height, round) = (self.get_height(), self.machine.get_round());
        self.ballot.prune_rounds(round);
        self.candidates.retain_blocks(|block_hash| self.ballot.get_block(block_hash).is_some());
        if let Some(validator) = self.validator {
            self.ballot.note_round(validator, round);
        }
        self.voting.proposers =
            [round, round.saturating_add(1)].map(|round| select_proposer(&self.tip.registry, height, round));
        self.voting.own_proposal = None;
        self.voting.next_repeat_ms = self.now.monotonic_ms.max(self.machine.get_due_ms()) + REPEAT_INTERVAL_MS;
        self.dissemination.require_report();
        self.share_valid_block();
        self.replay_deferred();
    }

    /// C11: the coming proposers must know the highest prevote quorum, or locked validators would refuse their block.
    fn share_valid_block(&mut self) {
        if let Some(valid) = self.ballot.get_valid().cloned() {
            self.send_to_proposers(&Message::Valid(valid));
        }
    }

    pub(crate) fn send_to_proposers(&mut self, message: &Message) {
        for proposer in BTreeSet::from(self.voting.proposers) {
            if Some(proposer) != self.validator {
                self.outbox.send_message(self.get_key(proposer), message.clone());
            }
        }
    }

    /// C7.
    fn propose_when_due(&mut self) -> bool {
        let (height, round) = (self.get_height(), self.machine.get_round());
        let Some(proposer) = self.get_signer().filter(|signer| *signer == self.get_proposer()) else { return false };
        let has_prevoted =
            self.ballot.get_tally(round, Phase::Prevote).is_some_and(|tally| tally.get_vote(proposer).is_some());
        if self.ballot.get_proposal(round).is_some() || has_prevoted {
            return false;
        }
        let known = self.ballot.get_block_to_repropose().cloned().or_else(|| {
            // C18: a reported block that fails C8 would use up the round's execution timeout and get `nil` prevotes.
            let block = self.recovery.take_reported_dispute()?;
            self.is_block_time_acceptable(&block.header.compute_hash(), block.header.time_ms).then_some(block)
        });
        let Some(block) = known.or_else(|| self.build_block(proposer)) else {
            return false;
        };
        // Its votes have come from a later round, which this node is about to join.
        if block.header.round > round {
            return false;
        }
        let block_hash = block.header.compute_hash();
        let guarded = self.guard.sign_proposal(Proposal { height, round, proposer, block_hash });
        let proposal = self.release_message(guarded);
        let justification = self.ballot.get_valid().map(|valid| valid.certificate.clone());
        self.proposal_history.insert_proposal(&proposal, self.public_key);
        self.ballot.add_proposal(proposal.clone(), Some(Arc::clone(&block)), justification.as_ref().map(Lock::from));
        let message = Message::Proposal { proposal, block, justification };
        self.outbox.broadcast_message(message.clone());
        self.voting.own_proposal = Some(message);
        self.report_stage(Stage::ProposalReceived);
        true
    }

    /// Builds a fresh block once it is due, or earlier if it is full.
    fn build_block(&mut self, proposer: ValidatorId) -> Option<Arc<Block>> {
        let now_ms = self.now.monotonic_ms;
        let is_due = self.outbox.poll_timer(self.machine.get_due_ms());
        if !is_due {
            if !self.lanes.may_fill_block() || !self.outbox.poll_timer(self.voting.next_cut_check_ms) {
                return None;
            }
            self.voting.next_cut_check_ms = self.outbox.start_timer(FULL_CUT_INTERVAL_MS);
        }
        let (membership, reports) = (&self.tip.registry.membership, &mut self.dissemination.tip_reports);
        reports.set_report(proposer, now_ms, self.lanes.list_held_tips());
        if !reports.has_fresh_supermajority(membership, now_ms)
            && !self
                .outbox
                .poll_timer(self.machine.get_round_start_ms().max(self.machine.get_due_ms()) + REPORT_WAIT_MS)
        {
            return None;
        }
        let cut = reports.build_cut(membership, &self.lanes);
        if !is_due && !cut.is_full {
            return None;
        }
        let body = Body { cut: cut.lanes, operations: self.select_operations() };
        let time_ms = self.now.unix_ms.max(self.tip.time_ms + 1);
        let (header, _) = build_header(&self.tip, &*self.verifier, self.machine.get_round(), time_ms, &body)
            .expect("the cut extends the finalized tips and the operations were tried in order");
        Some(Arc::new(Block { header, body }))
    }

    fn cast_vote(&mut self, phase: Phase, choice: Choice, attested: ImplementationSet) {
        let (height, round) = (self.get_height(), self.machine.get_round());
        let validator = self.validator.expect("the round machine votes only for a signer");
        // C12: a repeated vote keeps its declaration.
        let declaration = match self.ballot.get_tally(round, phase).and_then(|tally| tally.get_vote(validator)) {
            Some(earlier) => earlier.declaration.clone(),
            None => self.get_own_declaration().cloned(),
        };
        let vote = Vote { height, round, phase, choice, validator, attested, declaration };
        let guarded = self.guard.sign_vote(vote, self.ballot.get_valid());
        let vote = self.release_message(guarded);
        self.outbox.broadcast_message(self.build_vote_message(&vote));
        if let Some(declaration) = &vote.declaration {
            self.note_declaration(declaration.clone());
        }
        self.ballot.add_vote(vote);
        if matches!(choice, Choice::Value(_)) {
            self.report_stage(if phase == Phase::Prevote { Stage::Prevoted } else { Stage::Precommitted });
        }
        if !std::mem::replace(&mut self.voting.has_voted, true) {
            self.outbox.push_report(Report::FirstVote { height });
        }
    }

    /// C16: the record's sync precedes every effect that could carry the message.
    fn release_message<T>(&mut self, guarded: Guarded<T>) -> Signed<T> {
        if let Some(record) = guarded.record {
            self.outbox.push_effect(Effect::Persist(record));
        }
        guarded.signed
    }

    fn build_vote_message(&self, vote: &Signed<Vote>) -> Message {
        let proposal = self.ballot.get_proposal(vote.round).filter(|_| vote.phase == Phase::Prevote).cloned();
        Message::Vote { vote: vote.clone(), proposal }
    }

    pub(crate) fn build_status_message(&self) -> Message {
        let own_lane = self.validator.and_then(|lane| self.lanes.get_lane(lane));
        Message::Status(PeerStatus {
            finalized_height: self.tip.height,
            round: self.machine.get_round(),
            lane_head: own_lane.map_or(LaneTip::EMPTY, |lane| lane.get_head()),
            is_diverged: self.executors.is_diverged(),
        })
    }

    /// Everything that a peer needs from this node in the current round.
    fn list_round_messages(&self) -> Vec<Message> {
        let own_votes = [Phase::Prevote, Phase::Precommit]
            .into_iter()
            .filter_map(|phase| self.ballot.get_tally(self.machine.get_round(), phase)?.get_vote(self.validator?));
        (std::iter::once(self.build_status_message()).chain(self.voting.own_proposal.clone()))
            .chain(own_votes.map(|vote| self.build_vote_message(vote)))
            .collect()
    }

    pub(crate) fn send_initial_messages(&mut self, peer: PublicKey) {
        let mut messages = vec![self.build_status_message()];
        if self.peers.get_validator_id(&peer).is_some() {
            messages = self.list_round_messages();
            messages.extend(self.operations.list_gossiped().cloned().map(Message::Operation));
            messages.extend(self.build_recovery_query());
            self.dissemination.require_report();
        }
        messages.into_iter().for_each(|message| self.outbox.send_message(peer, message));
    }

    pub(crate) fn repeat_when_stalled(&mut self) {
        if self.outbox.poll_timer(self.voting.next_repeat_ms) {
            self.voting.next_repeat_ms = self.outbox.start_timer(REPEAT_INTERVAL_MS);
            self.list_round_messages().into_iter().for_each(|message| self.outbox.broadcast_message(message));
            self.share_valid_block();
        }
        let is_diverged = self.executors.is_diverged();
        if std::mem::replace(&mut self.voting.was_diverged, is_diverged) != is_diverged {
            self.outbox.broadcast_message(self.build_status_message());
        }
    }

    /// Reports each stage once per height.
    pub(crate) fn report_stage(&mut self, stage: Stage) {
        if self.voting.reported_stages.insert(stage) {
            self.outbox.push_report(Report::Stage { height: self.get_height(), stage });
        }
    }
}
