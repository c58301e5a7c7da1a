//! Checks every message that an honest node sends against its disk and against all earlier messages, and P5.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use qledger_replica::Effect;
use qledger_signer::Request;
use qledger_types::{
    Block, Choice, CollectorMessage, Evidence, Hash, Height, Lock, Membership, Message, Operation, Phase, Proposal,
    Round, Signed, ValidatorId, Value, Vote,
};
use rustc_hash::FxHashMap;

use crate::node::NodeIndex;
use crate::quorum_oracle::{Support, Supporters, is_quorum};
use crate::world::World;
use crate::{Checked, Counter, require};

/// From C8.
const MAX_CLOCK_LEAD_MS: u64 = 250;
/// More than the size of any simulated block adds to its permitted age.
const MAX_WORK_MS: u64 = 50;
/// From C15: the extension's limit is `clock_tolerance_ms`, at least this, plus 25 work allowances.
const MIN_EXTENSION_LIMIT_MS: u64 = 5000;
const MAX_EXTENSION_WORK_MS: u64 = 25 * MAX_WORK_MS;

/// The inputs of one process that bound the extension in C8.
#[derive(Default)]
pub struct ProposalArrivals {
    first_times_ms: FxHashMap<(Round, Hash), u64>,
    /// The extension is 0 until then (C15).
    has_failed_round: bool,
}

impl ProposalArrivals {
    pub fn record_message(&mut self, message: &Message, now_ms: u64) {
        if let Message::Proposal { proposal, .. }
        | Message::Vote { proposal: Some(proposal), .. }
        | Message::LateProposal(proposal) = message
        {
            self.first_times_ms.entry((proposal.round, proposal.block_hash)).or_insert(now_ms);
        }
    }

    fn compute_max_extension_ms(&self, round: Round, block_hash: Hash, now_ms: u64, tolerance_ms: u64) -> u64 {
        let limit_ms = tolerance_ms.max(MIN_EXTENSION_LIMIT_MS) + MAX_EXTENSION_WORK_MS;
        let arrival_ms = self.first_times_ms.get(&(round, block_hash)).filter(|_| self.has_failed_round);
        arrival_ms.map_or(0, |arrival_ms| (now_ms - arrival_ms).min(limit_ms))
    }
}

#[derive(Default)]
pub struct VoteChecker {
    blocks: FxHashMap<Hash, Arc<Block>>,
    proposals: BTreeMap<(ValidatorId, Height, Round), Hash>,
    votes: BTreeMap<(ValidatorId, Height, Round, Phase), Vote>,
    /// Everyone who prevoted each value, Byzantine validators included.
    prevotes: BTreeMap<(Height, Value), BTreeMap<Round, Supporters>>,
    requested_prevotes: BTreeSet<(ValidatorId, Round, Hash)>,
    /// Each validator's latest precommit for a value.
    locks: BTreeMap<(ValidatorId, Height), Lock>,
    /// The highest height at which each validator has sent a signed message.
    signed_heights: BTreeMap<ValidatorId, Height>,
    /// The highest signed height that each validator lost together with its signing record.
    forgotten_heights: BTreeMap<ValidatorId, Height>,
    /// The highest height at which each validator has locked a value or signed after round 0.
    certified_heights: BTreeMap<ValidatorId, Height>,
    /// Each validator's entry of `certified_heights` when it lost its signing record.
    abstention_heights: BTreeMap<ValidatorId, Height>,
    /// The heights at which a validator rejoined without the lock that it may have had.
    rejoins: BTreeSet<(ValidatorId, Height)>,
    /// The heights at which an undetectable rollback lets a validator contradict itself.
    exemptions: BTreeSet<(ValidatorId, Height)>,
    /// The double proposals whose evidence is on each honest node's disk.
    stored_offenses: BTreeMap<NodeIndex, Vec<Proposal>>,
}

impl VoteChecker {
    /// Every slot of a new incarnation is fresh, and the earlier one's evidence is void.
    pub fn enter_incarnation(&mut self) {
        *self = Self { blocks: std::mem::take(&mut self.blocks), ..Self::default() };
    }

    pub fn record_prevote(&mut self, vote: &Vote) {
        if let (Phase::Prevote, Choice::Value(value)) = (vote.phase, vote.choice) {
            let supporters = self.prevotes.entry((vote.height, value)).or_default().entry(vote.round).or_default();
            let held = supporters.entry(vote.validator).or_insert(Support::from(vote));
            let attested = held.attested | vote.attested.0;
            // A Byzantine validator may sign both a standing and a plain vote, and the plain one counts for more.
            *held = Support { attested, ..if held.is_standing { Support::from(vote) } else { *held } };
        }
    }

    /// A node cannot always detect a rollback to `record_height`. It always detects a missing record (`None`).
    pub fn record_disk_loss(&mut self, validator: ValidatorId, record_height: Option<Height>) {
        let signed_height = self.get_signed_height(validator);
        self.forgotten_heights.insert(validator, signed_height);
        self.abstention_heights.extend(self.certified_heights.get_key_value(&validator));
        record_height.into_iter().for_each(|height| self.exempt_heights(validator, height));
        self.stored_offenses.remove(&usize::from(validator));
    }

    pub fn exempt_heights(&mut self, validator: ValidatorId, first_height: Height) {
        // An early proposal lies one height above the validator's votes.
        let proposed = self.proposals.range((validator, 0, 0)..=(validator, Height::MAX, 0)).next_back();
        let last_height = self.get_signed_height(validator).max(proposed.map_or(0, |((_, height, _), _)| *height));
        self.exemptions.extend((first_height..=last_height).map(|height| (validator, height)));
    }

    pub fn record_rejoin(&mut self, validator: ValidatorId, height: Height) {
        if self.has_forgotten(validator, height) {
            self.rejoins.insert((validator, height));
        }
    }

    pub fn has_forgotten(&self, validator: ValidatorId, height: Height) -> bool {
        self.forgotten_heights.get(&validator).is_some_and(|forgotten| height <= *forgotten)
    }

    /// C19: of a forgotten height, only the rounds after an unlocked round 0 stay open without a rejoin.
    fn must_abstain(&self, validator: ValidatorId, height: Height, round: Round) -> bool {
        self.has_forgotten(validator, height)
            && (round == 0 || self.abstention_heights.get(&validator) >= Some(&height))
            && !self.exemptions.contains(&(validator, height))
            && !self.rejoins.contains(&(validator, height))
    }

    fn record_certified_height(&mut self, validator: ValidatorId, height: Height) {
        let certified_height = self.certified_heights.entry(validator).or_default();
        *certified_height = height.max(*certified_height);
    }

    pub fn get_signed_height(&self, validator: ValidatorId) -> Height {
        self.signed_heights.get(&validator).copied().unwrap_or(0)
    }

    /// Each with the node that has stored its evidence.
    pub fn list_unrecorded_offenses(&self, membership: &Membership) -> impl Iterator<Item = (NodeIndex, Proposal)> {
        let stored =
            self.stored_offenses.iter().flat_map(|(node, offenses)| offenses.iter().map(|offense| (*node, *offense)));
        stored.filter(|(_, proposal)| !is_recorded(membership, proposal))
    }

    /// Whether the block has a prevote quorum, with any result.
    fn has_block_quorum(&self, membership: &Membership, block_hash: Hash) -> bool {
        let mut values = self.prevotes.keys().filter(|(_, value)| value.block_hash == block_hash);
        values.any(|(height, value)| self.has_prevote_quorum(membership, *height, *value, 0..=Round::MAX))
    }

    fn has_prevote_quorum(
        &self,
        membership: &Membership,
        height: Height,
        value: Value,
        rounds: std::ops::RangeInclusive<Round>,
    ) -> bool {
        let by_round = self.prevotes.get(&(height, value));
        by_round.is_some_and(|by_round| by_round.range(rounds).any(|(_, voters)| is_quorum(membership, voters)))
    }
}

fn is_recorded(membership: &Membership, offense: &Proposal) -> bool {
    let offender = &membership.validators[usize::from(offense.proposer)];
    offender.has_double_proposal || offender.pardoned_height >= offense.height
}

fn get_double_proposal(operation: &Operation) -> Option<Proposal> {
    match operation {
        Operation::Evidence(Evidence::DoubleProposal { first, .. }) => Some(first.content),
        _ => None,
    }
}

impl World {
    pub fn record_block(&mut self, block_hash: Hash, block: &Arc<Block>) {
        self.vote_checker.blocks.insert(block_hash, Arc::clone(block));
    }

    /// Called when `message` leaves the replica of `node`, before any Byzantine alteration.
    pub fn inspect_message(&mut self, node: NodeIndex, message: &Message) -> Checked {
        match message {
            Message::Proposal { proposal, .. } if proposal.proposer != self.nodes[node].validator => {
                self.coverage.increment_count(Counter::ProposalRelayed);
            }
            Message::Collector(CollectorMessage::Collected(_)) => {
                self.coverage.increment_count(Counter::CertificatePublished)
            }
            Message::Proposal { proposal, block, justification } => {
                self.coverage.add_count(Counter::ValidBlockReproposed, justification.is_some());
                let is_disputed = justification.is_none() && block.header.round < proposal.round;
                self.coverage.add_count(Counter::DisputedBlockReproposed, is_disputed);
                if !self.nodes[node].is_byzantine {
                    self.check_proposal(node, proposal)?;
                }
            }
            // C19: a new connection returns the peer's own latest vote.
            Message::Vote { vote, .. } if vote.validator != self.nodes[node].validator => {}
            Message::Vote { vote, proposal } => {
                self.update_digest(vote.signature);
                self.vote_checker.record_prevote(vote);
                if let Some(Proposal { height, round, block_hash, .. }) = proposal.as_deref() {
                    self.nodes[node].get_process().named_proposals.insert((*height, *round), *block_hash);
                }
                if !self.nodes[node].is_byzantine {
                    self.check_vote(node, vote, proposal.as_ref())?;
                }
            }
            Message::Timeout(_) => self.coverage.increment_count(Counter::TimeoutSigned),
            Message::RoundCertificate(_) => self.coverage.increment_count(Counter::RoundCertificateSent),
            Message::Disputed(_) => self.coverage.increment_count(Counter::DisputeCertificateSent),
            Message::LateProposal(_) => self.coverage.increment_count(Counter::LateProposalRelayed),
            Message::Forward(_) => self.coverage.increment_count(Counter::IntakeForwarded),
            Message::Lane(qledger_types::LaneMessage::ForwardRefusal(_)) => {
                self.coverage.increment_count(Counter::ForwardRefused)
            }
            Message::Lane(qledger_types::LaneMessage::Headers(_)) => {
                self.coverage.increment_count(Counter::HeadersServed)
            }
            Message::HeldTips(_) => self.coverage.increment_count(Counter::TipsReported),
            _ => {}
        }
        Ok(())
    }

    /// C8. Called with the effects and the clock of one step, because a message may leave the node much later.
    pub fn check_block_times(&mut self, node: NodeIndex, effects: &[Effect], unix_ms: u64) -> Checked {
        for effect in effects {
            match effect {
                Effect::Broadcast(message @ Message::Proposal { proposal, block, .. }) => {
                    self.record_block(proposal.block_hash, block);
                    self.nodes[node].get_process().proposal_arrivals.record_message(message, self.now_ms);
                }
                Effect::Sign(request) => match &**request {
                    Request::SignPrevote { vote, .. } => self.check_block_time(node, vote, unix_ms)?,
                    Request::EnterRound(_) => self.nodes[node].get_process().proposal_arrivals.has_failed_round = true,
                    _ => {}
                },
                _ => {}
            }
        }
        Ok(())
    }

    fn check_block_time(&mut self, node: NodeIndex, prevote: &Vote, unix_ms: u64) -> Checked {
        let (Vote { height, round, validator, .. }, Choice::Value(value)) = (prevote, prevote.choice) else {
            return Ok(());
        };
        let (time_ms, parent) =
            (self.vote_checker.blocks[&value.block_hash].header.time_ms, self.checker.get_tip_at(height - 1));
        let tolerance_ms = self.scenario.settings.clock_tolerance_ms;
        let earliest_ms = unix_ms - tolerance_ms - MAX_WORK_MS;
        let is_timely = (earliest_ms..=(unix_ms + MAX_CLOCK_LEAD_MS).max(parent.time_ms + 1)).contains(&time_ms);
        // A repeated prevote was checked when it was first requested.
        if self.vote_checker.requested_prevotes.insert((*validator, *round, value.block_hash)) && !is_timely {
            let arrivals = &self.nodes[node].get_process().proposal_arrivals;
            let extension_ms = arrivals.compute_max_extension_ms(*round, value.block_hash, self.now_ms, tolerance_ms);
            let has_quorum = self.vote_checker.has_block_quorum(&parent.registry.membership, value.block_hash);
            require!(
                has_quorum || (earliest_ms - extension_ms..earliest_ms).contains(&time_ms),
                "C8: node {node} prevoted a block with time {time_ms} and no prevote quorum at local time {unix_ms}"
            );
            let counter = if has_quorum { Counter::PrevoteBeyondClockTolerance } else { Counter::PrevoteInExtension };
            self.coverage.increment_count(counter);
        }
        Ok(())
    }

    /// C16 and C17.
    fn check_signing_allowed(&mut self, node: NodeIndex, height: Height, round: Round) -> Checked {
        let synced_slot = self.nodes[node].disk.record.used_slot;
        require!(
            synced_slot >= (height, round),
            "node {node} sent a message for height {height}, round {round} with the synced record at {synced_slot:?}"
        );
        require!(
            self.nodes[node].get_process().has_ready_executor,
            "node {node} signed at height {height} before it passed the voting gate"
        );
        let validator = self.nodes[node].validator;
        require!(
            !self.vote_checker.must_abstain(validator, height, round),
            "node {node} signed at height {height}, round {round}, where it must abstain after losing its record"
        );
        if round > 0 {
            self.vote_checker.record_certified_height(validator, height);
        }
        let signed_height = self.vote_checker.signed_heights.entry(validator).or_default();
        *signed_height = height.max(*signed_height);
        Ok(())
    }

    fn check_proposal(&mut self, node: NodeIndex, proposal: &Proposal) -> Checked {
        let Proposal { height, round, proposer, block_hash } = *proposal;
        // G7: the synced record is at the height before, and closes this round after a restart.
        let record = &self.nodes[node].disk.record;
        let has_used_parent_height = record.used_slot.0 + 1 == height;
        if round == 0 && has_used_parent_height && record.skip_first_round_through >= height {
            require!(
                !self.vote_checker.must_abstain(proposer, height, 0),
                "node {node} proposed early while abstaining"
            );
            self.coverage.increment_count(Counter::EarlyProposal);
        } else {
            self.check_signing_allowed(node, height, round)?;
        }
        let earlier = self.vote_checker.proposals.insert((proposer, height, round), block_hash);
        if earlier.is_some_and(|earlier| earlier != block_hash) {
            let is_exempt = self.vote_checker.exemptions.contains(&(proposer, height));
            require!(is_exempt, "honest node {node} proposed twice: {proposal:?} after {earlier:?}");
            self.coverage.increment_count(Counter::DoubleSignAfterRollback);
        }
        Ok(())
    }

    fn check_vote(&mut self, node: NodeIndex, vote: &Vote, proposal: Option<&Signed<Proposal>>) -> Checked {
        let Vote { height, round, phase, choice, validator, .. } = *vote;
        // A repeated vote needs no new signature: a restarted node may have it from a round certificate.
        let earlier = self.vote_checker.votes.get(&(validator, height, round, phase));
        if earlier
            .is_some_and(|earlier| earlier.choice == choice && !vote.attested.is_strict_superset_of(earlier.attested))
        {
            return Ok(());
        }
        self.check_signing_allowed(node, height, round)?;
        let is_exempt = self.vote_checker.exemptions.contains(&(validator, height));
        if let Some(earlier) = self.vote_checker.votes.insert((validator, height, round, phase), vote.clone()) {
            if earlier.choice == choice {
                self.coverage.add_count(Counter::EnlargedVote, earlier.attested != vote.attested);
                return Ok(());
            }
            require!(is_exempt, "honest node {node} voted twice: {vote:?} after {earlier:?}");
            self.coverage.increment_count(Counter::DoubleSignAfterRollback);
        }
        if let Some(block_hash) = choice.get_block_hash() {
            self.check_batches_synced(node, phase, &self.vote_checker.blocks[&block_hash])?;
        }
        let membership = &self.checker.get_tip_at(height - 1).registry.membership;
        let has_rejoined = self.vote_checker.rejoins.contains(&(validator, height));
        let lock = self.vote_checker.locks.get(&(validator, height)).filter(|_| !is_exempt && !has_rejoined);
        match (phase, choice, lock) {
            (Phase::Prevote, Choice::Failed(_), _) => self.coverage.increment_count(Counter::FailedPrevote),
            (Phase::Prevote, Choice::Nil, Some(lock)) => {
                let is_other_block = proposal.is_some_and(|proposal| proposal.block_hash != lock.value.block_hash);
                self.coverage.add_count(Counter::LockedNilPrevote, is_other_block);
            }
            (Phase::Prevote, Choice::Value(value), Some(lock)) if lock.value != value => {
                let is_unlocked =
                    self.vote_checker.has_prevote_quorum(membership, height, value, lock.round..=Round::MAX);
                require!(is_unlocked, "P1: node {node} ignored {lock:?} in {vote:?}");
                self.coverage.increment_count(Counter::UnlockedPrevote);
            }
            (Phase::Precommit, Choice::Value(value), _) => {
                let has_quorum = self.vote_checker.has_prevote_quorum(membership, height, value, round..=round);
                require!(has_quorum, "P4: node {node} precommitted without a prevote quorum: {vote:?}");
                self.coverage.add_count(Counter::StandbyPrecommit, self.is_standby(node));
                self.check_precommit_durable(node, height, Lock { round, value })?;
                self.vote_checker.locks.insert((validator, height), Lock { round, value });
                self.vote_checker.record_certified_height(validator, height);
            }
            _ => {}
        }
        Ok(())
    }

    fn check_precommit_durable(&self, node: NodeIndex, height: Height, lock: Lock) -> Checked {
        let disk = &self.nodes[node].disk;
        let synced_lock = disk.record.lock.as_ref().map(|lock| Lock::from(&lock.certificate));
        // A precommit can wait behind a blocking write while the signer moves on.
        let lock_slot = disk.record.lock.as_ref().map(|lock| (lock.certificate.height, lock.certificate.round));
        let is_superseded = lock_slot > Some((height, lock.round))
            || disk.record.parent.as_ref().is_some_and(|parent| parent.header.height >= height);
        require!(
            synced_lock == Some(lock) || is_superseded,
            "node {node} precommitted {lock:?} with the synced lock {synced_lock:?}"
        );
        Ok(())
    }

    /// C9.
    fn check_batches_synced(&self, node: NodeIndex, phase: Phase, block: &Block) -> Checked {
        let disk = &self.nodes[node].disk;
        // Another block may have been finalized, and this one's batches dropped, while the signer synced the prevote.
        if phase == Phase::Prevote && disk.get_height() >= block.header.height {
            return Ok(());
        }
        for batch in self.checker.resolve_batches(block)? {
            let hash = batch.compute_hash();
            require!(disk.is_batch_synced(&hash), "C9: node {node} sent a {phase:?} before batch {hash:?} was synced");
        }
        Ok(())
    }

    pub fn check_accusation(&self, evidence: &Evidence) -> Checked {
        let (offender, (height, _)) = (evidence.get_offender(), evidence.get_slot());
        require!(
            self.scenario.byzantine.contains(&offender) || self.vote_checker.exemptions.contains(&(offender, height)),
            "P5: honest validator {offender} is accused by {evidence:?}"
        );
        Ok(())
    }

    /// The proposal in a prevote between two honest validators, if the receiver's own prevote named another one.
    pub fn find_exposed_proposal(&self, node: NodeIndex, sender: NodeIndex, message: &Message) -> Option<Proposal> {
        let Message::Vote { proposal: Some(proposal), .. } = message else { return None };
        let (receiver, sender) = (&self.nodes[node], &self.nodes[sender]);
        let named_hash = receiver.process.as_ref()?.named_proposals.get(&(proposal.height, proposal.round))?;
        let is_exposed = *named_hash != proposal.block_hash && !(receiver.is_byzantine || sender.is_byzantine);
        is_exposed.then_some(proposal.content)
    }

    /// P5: the node must now hold the evidence, or know that it is recorded.
    pub fn check_exposure(&mut self, node: NodeIndex, proposal: &Proposal) -> Checked {
        let Some(status) = self.get_status(node) else { return Ok(()) };
        let mut pending = status.pending_operations.iter().filter_map(get_double_proposal);
        require!(
            is_recorded(&status.membership, proposal) || pending.any(|known| known.proposer == proposal.proposer),
            "P5: node {node} received the conflicting {proposal:?} and has no evidence"
        );
        self.coverage.increment_count(Counter::DoubleProposalExposed);
        Ok(())
    }

    pub fn record_stored_operations(&mut self, node: NodeIndex, operations: &[Operation]) {
        if !self.nodes[node].is_byzantine {
            let offenses = self.vote_checker.stored_offenses.entry(node).or_default();
            offenses.extend(operations.iter().filter_map(get_double_proposal));
        }
    }
}
