//! Proposes, votes and changes rounds, and repeats messages that may have been lost.

use std::sync::Arc;

use qledger_consensus::{Environment, Guarded, Instruction, Verdict};
use qledger_registry::{build_header, select_proposer};
use qledger_types::{
    Block, Body, Choice, Hash, ImplementationSet, Lock, Message, PeerStatus, Phase, Proposal, PublicKey, Signed,
    ValidatorId, Vote,
};

use crate::context::RoundView;
use crate::{Effect, Replica, Report, Stage, Timer};

/// A round that lasts this long repeats this node's messages, again and again.
const REPEAT_INTERVAL_MS: u64 = 1500;

#[derive(Default)]
pub(crate) struct Voting {
    /// The proposers of the current and the next round.
    pub proposers: [ValidatorId; 2],
    own_proposal: Option<Message>,
    next_repeat_ms: u64,
    has_voted: bool,
    was_diverged: bool,
}

impl Environment for Replica {
    fn get_verdict(&self, block_hash: &Hash) -> Verdict {
        let Some(block) = self.ballot.get_block(block_hash) else { return Verdict::Invalid };
        match self.execution.evaluate_block(&self.context, block_hash) {
            Verdict::Invalid => Verdict::Invalid,
            _ if !self.is_block_time_acceptable(block_hash, block.header.time_ms) => Verdict::Unresolved,
            verdict => verdict,
        }
    }

    fn estimate_work_ms(&self, block_hash: &Hash) -> u64 {
        self.execution.estimate_work_ms(block_hash)
    }

    fn is_available(&self, validator: ValidatorId) -> bool {
        Some(validator) == self.context.validator
            || self.context.peers.get_peer(&self.context.get_key(validator)).is_some_and(|peer| !peer.is_diverged)
    }

    fn get_proposer(&self) -> ValidatorId {
        self.voting.proposers[0]
    }

    /// C17: the parent is durable, so its lock may be forgotten; recovery is complete; the executor is proven.
    fn get_signer(&self) -> Option<ValidatorId> {
        self.context.validator.filter(|_| {
            self.context.is_tip_durable()
                && self.recovery.is_caught_up()
                && !self.is_abstaining()
                && self.execution.can_vote()
                && self.guard.can_sign(self.context.get_height(), self.machine.get_round())
        })
    }

    fn get_lock(&self) -> Option<Lock> {
        self.guard.get_lock(self.context.get_height())
    }
}

impl Replica {
    /// Takes one step in the current round, and returns whether there was one.
    pub(crate) fn advance_round(&mut self) -> bool {
        if self.propose_when_due() {
            return true;
        }
        let (machine, instruction) = self.machine.poll_instruction(&self.ballot, self, self.context.now.monotonic_ms);
        self.machine = machine;
        match instruction {
            Instruction::Vote { phase, choice, attested } => self.cast_vote(phase, choice, attested),
            Instruction::RoundChanged { failed_round, is_disputed } => {
                self.outbox.push_report(Report::RoundFailed {
                    height: self.context.get_height(),
                    round: failed_round,
                    is_disputed,
                });
                if let Some(tally) = self.ballot.get_tally(failed_round, Phase::Prevote)
                    && let Some(Choice::Value(value)) =
                        self.context.validator.and_then(|id| Some(tally.get_vote(id)?.choice))
                {
                    let evaluation =
                        qledger_quorum::evaluate_quorum(self.context.get_membership(), tally.list_voters(value));
                    self.execution.demand_cross_check(&value, &evaluation);
                }
                self.start_round();
            }
            Instruction::Wait { deadline_ms } => {
                self.outbox.timers.set_timer(Timer::RoundStep, deadline_ms);
                return false;
            }
        }
        true
    }

    /// Sets up the round that the machine has entered.
    pub(crate) fn start_round(&mut self) {
        let (height, round) = (self.context.get_height(), self.machine.get_round());
        self.ballot.prune_rounds(round);
        self.execution.retain_blocks(|block_hash| self.ballot.get_block(block_hash).is_some());
        if let Some(validator) = self.context.validator {
            self.ballot.note_round(validator, round);
        }
        self.voting.proposers =
            [round, round.saturating_add(1)].map(|round| select_proposer(&self.context.tip.registry, height, round));
        self.voting.own_proposal = None;
        self.voting.next_repeat_ms = self.context.now.monotonic_ms.max(self.machine.get_due_ms()) + REPEAT_INTERVAL_MS;
        self.mempool.require_report();
        self.share_valid_block();
        self.replay_deferred();
    }

    /// C11: the coming proposers must know the highest prevote quorum, or locked validators would refuse their block.
    fn share_valid_block(&mut self) {
        if let Some(valid) = self.ballot.get_valid().cloned() {
            self.outbox.send_to_proposers(&self.context, self.voting.proposers, &Message::Valid(valid));
        }
    }

    /// C7.
    fn propose_when_due(&mut self) -> bool {
        let (height, round) = (self.context.get_height(), self.machine.get_round());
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
        let Some(block) = known.or_else(|| self.build_block()) else {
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
        self.evidence.record_own_proposal(&self.context, &proposal);
        self.ballot.add_proposal(proposal.clone(), Some(Arc::clone(&block)), justification.as_ref().map(Lock::from));
        let message = Message::Proposal { proposal, block, justification };
        self.outbox.broadcast_message(message.clone());
        self.voting.own_proposal = Some(message);
        self.outbox.report_stage(self.context.get_height(), Stage::ProposalReceived);
        true
    }

    /// Builds a fresh block once it is due, or earlier if it is full.
    fn build_block(&mut self) -> Option<Arc<Block>> {
        let round = self.get_round_view();
        let cut = self.mempool.poll_cut(&self.context, &mut self.outbox, &round)?;
        let body = Body { cut, operations: self.evidence.select_operations(&self.context) };
        let time_ms = self.context.now.unix_ms.max(self.context.tip.time_ms + 1);
        let (header, _) =
            build_header(&self.context.tip, &*self.context.verifier, self.machine.get_round(), time_ms, &body)
                .expect("the cut extends the finalized tips and the operations were tried in order");
        Some(Arc::new(Block { header, body }))
    }

    fn cast_vote(&mut self, phase: Phase, choice: Choice, attested: ImplementationSet) {
        let (height, round) = (self.context.get_height(), self.machine.get_round());
        let validator = self.context.validator.expect("the round machine votes only for a signer");
        // C12: a repeated vote keeps its declaration.
        let declaration = match self.ballot.get_tally(round, phase).and_then(|tally| tally.get_vote(validator)) {
            Some(earlier) => earlier.declaration.clone(),
            None => self.execution.get_own_declaration(&self.context).cloned(),
        };
        let vote = Vote { height, round, phase, choice, validator, attested, declaration };
        let guarded = self.guard.sign_vote(vote, self.ballot.get_valid());
        let vote = self.release_message(guarded);
        self.outbox.broadcast_message(self.build_vote_message(&vote));
        if let Some(declaration) = &vote.declaration {
            self.evidence.record_declaration(&self.context, declaration.clone());
        }
        self.ballot.add_vote(vote);
        if matches!(choice, Choice::Value(_)) {
            self.outbox.report_stage(
                self.context.get_height(),
                if phase == Phase::Prevote { Stage::Prevoted } else { Stage::Precommitted },
            );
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
        Message::Status(PeerStatus {
            finalized_height: self.context.tip.height,
            round: self.machine.get_round(),
            lane_head: self.mempool.get_own_head(&self.context),
            is_diverged: self.execution.is_diverged(),
        })
    }

    /// Everything that a peer needs from this node in the current round.
    fn list_round_messages(&self) -> Vec<Message> {
        let own_votes = [Phase::Prevote, Phase::Precommit].into_iter().filter_map(|phase| {
            self.ballot.get_tally(self.machine.get_round(), phase)?.get_vote(self.context.validator?)
        });
        (std::iter::once(self.build_status_message()).chain(self.voting.own_proposal.clone()))
            .chain(own_votes.map(|vote| self.build_vote_message(vote)))
            .collect()
    }

    pub(crate) fn send_initial_messages(&mut self, peer: PublicKey) {
        let mut messages = vec![self.build_status_message()];
        if self.context.peers.get_validator_id(&peer).is_some() {
            messages = self.list_round_messages();
            messages.extend(self.evidence.list_gossiped().cloned().map(Message::Operation));
            messages.extend(self.build_recovery_query());
            self.mempool.require_report();
        }
        messages.into_iter().for_each(|message| self.outbox.send_message(peer, message));
    }

    pub(crate) fn repeat_when_stalled(&mut self) {
        if self.outbox.timers.poll_timer(Timer::RoundRepeat, self.voting.next_repeat_ms) {
            self.voting.next_repeat_ms = self.outbox.timers.start_timer(Timer::RoundRepeat, REPEAT_INTERVAL_MS);
            self.list_round_messages().into_iter().for_each(|message| self.outbox.broadcast_message(message));
            self.share_valid_block();
        }
        let is_diverged = self.execution.is_diverged();
        if std::mem::replace(&mut self.voting.was_diverged, is_diverged) != is_diverged {
            self.outbox.broadcast_message(self.build_status_message());
        }
    }

    /// The block to work on: the decided one, else this round's prevote quorum, else this round's proposal.
    fn select_candidate(&self) -> Option<Hash> {
        let round = self.machine.get_round();
        let quorum = self.ballot.get_valid().map(|valid| &valid.certificate).filter(|quorum| quorum.round == round);
        let certified = self.ballot.get_decision().into_iter().chain(quorum).map(|quorum| quorum.value.block_hash);
        let proposed = self.ballot.get_proposal(round).map(|proposal| proposal.block_hash);
        certified.chain(proposed).find(|block_hash| self.ballot.get_block(block_hash).is_some())
    }

    /// C8: `time_ms` is within `clock_tolerance_ms` of the local clock, or an honest validator has accepted it.
    fn is_block_time_acceptable(&self, block_hash: &Hash, time_ms: u64) -> bool {
        time_ms.abs_diff(self.context.now.unix_ms) <= self.context.settings.clock_tolerance_ms
            || self.ballot.has_honest_prevote(block_hash)
            || self.recovery.is_confirmed_dispute(block_hash)
    }

    pub(crate) fn advance_candidate(&mut self) {
        let Some(block_hash) = self.select_candidate() else { return };
        let Some(block) = self.ballot.get_block(&block_hash) else { return };
        if self.execution.begin_resolution(block_hash, self.mempool.get_last_ordinal()) {
            let cut = self.mempool.resolve_cut(&self.context, block_hash, &block.body.cut);
            self.execution.finish_resolution(
                &mut self.outbox,
                block_hash,
                &block.header,
                self.context.get_membership(),
                cut,
            );
        }
        self.execution.execute_block(&self.context, &mut self.outbox, &block_hash);
    }

    pub(crate) fn get_round_view(&self) -> RoundView {
        RoundView {
            proposers: self.voting.proposers,
            has_proposal: self.ballot.get_proposal(self.machine.get_round()).is_some(),
            due_ms: self.machine.get_due_ms(),
            round_start_ms: self.machine.get_round_start_ms(),
        }
    }
}
