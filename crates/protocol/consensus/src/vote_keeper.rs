//! Everything received at one height: proposals, blocks, votes and timeouts. It counts, and decides nothing.

use std::collections::BTreeMap;
use std::sync::Arc;

use qledger_quorum::{Voter, evaluate_quorum, is_supermajority};
use qledger_types::{
    Block, Certificate, Choice, DisputedBlock, Hash, Height, ImplementationSet, Membership, Phase, Proposal, Round,
    RoundCertificate, Signed, Timeout, ValidBlock, ValidatorId, Vote,
};

use crate::round_votes::{PhaseCount, RoundVotes};
use crate::{Environment, Tally, get_stake};

/// Earlier rounds are pruned, so that a long halt needs constant memory. Their certificates remain.
pub const RETAINED_ROUND_COUNT: Round = 4;

#[derive(Debug)]
pub struct VoteKeeper {
    height: Height,
    membership: Arc<Membership>,
    total_stake: u64,
    rounds: BTreeMap<Round, RoundVotes>,
    /// Only blocks that passed the registry's checks.
    blocks: BTreeMap<Hash, Arc<Block>>,
    /// The certificate that ended the round before the current one.
    round_certificate: Option<Arc<RoundCertificate>>,
    valid: Option<ValidBlock>,
    disputed: Option<Arc<DisputedBlock>>,
    /// The round changes since `disputed` was adopted.
    dispute_age_rounds: Round,
    failed_block_count: u32,
    decision: Option<Certificate>,
}

impl VoteKeeper {
    pub fn new(height: Height, membership: Arc<Membership>) -> Self {
        Self {
            height,
            total_stake: membership.sum_stake(),
            membership,
            rounds: BTreeMap::new(),
            blocks: BTreeMap::new(),
            round_certificate: None,
            valid: None,
            disputed: None,
            dispute_age_rounds: 0,
            failed_block_count: 0,
            decision: None,
        }
    }

    pub fn get_height(&self) -> Height {
        self.height
    }

    /// C14: the round after the highest round certificate.
    pub fn get_round(&self) -> Round {
        self.round_certificate.as_ref().map_or(0, |certificate| certificate.round.saturating_add(1))
    }

    pub fn get_round_certificate(&self) -> Option<&Arc<RoundCertificate>> {
        self.round_certificate.as_ref()
    }

    pub fn get_membership(&self) -> &Arc<Membership> {
        &self.membership
    }

    /// Whether a message of `round` is retained.
    pub fn has_round(&self, round: Round) -> bool {
        self.rounds.contains_key(&round)
    }

    pub fn get_proposal(&self, round: Round) -> Option<&Signed<Proposal>> {
        self.rounds.get(&round)?.proposal.as_ref()
    }

    /// The proposal of `round` with its block and justification, unless the block is invalid.
    pub fn get_proposed_block(&self, round: Round) -> Option<(&Signed<Proposal>, &Arc<Block>, Option<&Certificate>)> {
        let votes = self.rounds.get(&round)?;
        let proposal = votes.proposal.as_ref()?;
        Some((proposal, self.get_block(&proposal.block_hash)?, votes.justification.as_ref()))
    }

    pub fn get_block(&self, block_hash: &Hash) -> Option<&Arc<Block>> {
        self.blocks.get(block_hash)
    }

    pub fn get_tally(&self, round: Round, phase: Phase) -> Option<&Tally> {
        self.rounds.get(&round).map(|votes| votes.get_tally(phase))
    }

    /// The vote of `validator` in the current round.
    pub fn get_vote(&self, phase: Phase, validator: ValidatorId) -> Option<&Signed<Vote>> {
        self.get_tally(self.get_round(), phase)?.get_vote(validator)
    }

    pub fn get_timeout(&self, round: Round, validator: ValidatorId) -> Option<&Signed<Timeout>> {
        self.rounds.get(&round)?.timeouts.get(&validator)
    }

    /// The block with the highest known prevote quorum.
    pub fn get_valid(&self) -> Option<&ValidBlock> {
        self.valid.as_ref()
    }

    /// The block with the highest known dispute certificate.
    pub fn get_disputed(&self) -> Option<&Arc<DisputedBlock>> {
        self.disputed.as_ref()
    }

    /// How many rounds this node has entered since it adopted the highest dispute certificate.
    pub fn get_dispute_age_rounds(&self) -> Round {
        self.dispute_age_rounds
    }

    /// C29: how many rounds this node has left in which it knew a block with batches that no supermajority prevoted.
    pub fn get_failed_block_count(&self) -> u32 {
        self.failed_block_count
    }

    fn has_failed_block(&self, round: Round) -> bool {
        self.get_proposed_block(round).is_some_and(|(_, block, _)| !block.body.cut.is_empty())
            && self.get_tally(round, Phase::Prevote).and_then(|tally| self.find_supermajority_block(tally)).is_none()
    }

    pub fn get_decision(&self) -> Option<&Certificate> {
        self.decision.as_ref()
    }

    /// The decision, or else the current round's prevote quorum.
    pub fn get_latest_certificate(&self) -> Option<&Certificate> {
        self.get_decision().or_else(|| self.get_tally(self.get_round(), Phase::Prevote)?.get_certificate())
    }

    /// Whether a third of the stake has voted `nil` or timed out in one phase of the current round.
    pub fn has_nil_third(&self) -> bool {
        [Phase::Prevote, Phase::Precommit]
            .into_iter()
            .any(|phase| self.count_phase(self.get_round(), phase).has_nil_third)
    }

    /// Records the first proposal of a round. `block` is `None` if it is invalid.
    pub fn add_proposal(
        &mut self,
        proposal: Signed<Proposal>,
        block: Option<Arc<Block>>,
        justification: Option<Certificate>,
    ) {
        let (round, block_hash) = (proposal.round, proposal.block_hash);
        let votes = self.rounds.entry(round).or_default();
        if votes.proposal.is_some() {
            return;
        }
        votes.proposal = Some(proposal);
        votes.justification.clone_from(&justification);
        let Some(block) = block else { return };
        self.blocks.insert(block_hash, Arc::clone(&block));
        if let Some(certificate) = justification {
            self.add_valid(ValidBlock { block, certificate });
        }
        self.update_certificates(round);
    }

    /// Counts a verified vote of this height.
    pub fn add_vote(&mut self, vote: Signed<Vote>) {
        let round = vote.round;
        self.report_prevote(&vote);
        let votes = self.rounds.entry(round).or_default();
        votes.get_tally_mut(vote.phase).add_vote(&self.membership, self.total_stake, vote);
        if self.decision.is_none() {
            self.decision = votes.precommits.get_certificate().cloned();
        }
        self.update_certificates(round);
    }

    /// Counts a verified timeout of this height.
    pub fn add_timeout(&mut self, timeout: Signed<Timeout>) {
        self.rounds.entry(timeout.round).or_default().timeouts.insert(timeout.validator, timeout);
    }

    /// Records a prevote for reports only, without counting it.
    pub fn report_prevote(&mut self, vote: &Vote) {
        if vote.phase == Phase::Prevote && vote.choice != Choice::Nil {
            self.rounds.entry(vote.round).or_default().reported_prevotes.insert(vote.validator, vote.clone());
        }
    }

    /// The reported prevotes of the current round, which include those that await verification. There are none
    /// after a decision, because the reports may then hold unsigned claims (R7).
    pub fn list_current_prevotes(&self) -> impl Iterator<Item = &Vote> {
        let votes = self.rounds.get(&self.get_round()).filter(|_| self.decision.is_none());
        votes.into_iter().flat_map(|votes| votes.reported_prevotes.values())
    }

    /// By validator id, the attested set of each reported prevote for the decision, or else an empty set.
    pub fn list_prevoters(&self) -> Vec<ImplementationSet> {
        let find_attested = |validator| {
            let decision = self.decision.as_ref()?;
            let prevote = self.rounds.get(&decision.round)?.reported_prevotes.get(&validator)?;
            (prevote.choice == Choice::Value(decision.value)).then_some(prevote.attested)
        };
        (0..)
            .take(self.membership.validators.len())
            .map(|validator| find_attested(validator).unwrap_or_default())
            .collect()
    }

    /// Adds a collector's [`Self::list_prevoters`] to the reports. It replaces no prevote that this node has received.
    pub fn report_prevoters(&mut self, prevoters: &[ImplementationSet]) {
        let Some(&Certificate { height, round, value, .. }) = self.decision.as_ref() else { return };
        let (phase, choice) = (Phase::Prevote, Choice::Value(value));
        let reported = &mut self.rounds.entry(round).or_default().reported_prevotes;
        for (validator, attested) in (0..).zip(prevoters.iter().copied()) {
            if self.membership.get_active(validator).is_some_and(|member| attested.contains(member.implementation)) {
                reported.entry(validator).or_insert(Vote {
                    height,
                    round,
                    phase,
                    choice,
                    validator,
                    attested,
                    declaration: None,
                });
            }
        }
    }

    /// Adopts the prevote quorum or the dispute certificate that the prevotes of `round` form.
    fn update_certificates(&mut self, round: Round) {
        let Some(prevotes) = self.get_tally(round, Phase::Prevote) else { return };
        if let Some(certificate) = prevotes.get_certificate() {
            if let Some(block) = self.blocks.get(&certificate.value.block_hash).filter(|_| self.is_above_valid(round)) {
                self.add_valid(ValidBlock { block: Arc::clone(block), certificate: certificate.clone() });
            }
        } else if round < self.get_round()
            && self.is_above_disputed(round)
            && let Some(block_hash) = self.find_supermajority_block(prevotes)
            && let Some(block) = self.blocks.get(&block_hash).cloned()
        {
            let prevotes = prevotes.list_votes().filter(|vote| vote.choice.get_block_hash() == Some(block_hash));
            self.add_disputed(Arc::new(DisputedBlock { block, round, prevotes: prevotes.cloned().collect() }));
        }
    }

    /// The block that over two thirds of the stake have named, with any result or none.
    fn find_supermajority_block(&self, prevotes: &Tally) -> Option<Hash> {
        let mut stakes = prevotes.sum_block_stakes().into_iter();
        stakes.find_map(|(block_hash, stake)| is_supermajority(stake, self.total_stake).then_some(block_hash))
    }

    pub fn is_above_valid(&self, round: Round) -> bool {
        self.valid.as_ref().is_none_or(|valid| valid.certificate.round < round)
    }

    pub fn is_above_disputed(&self, round: Round) -> bool {
        self.disputed.as_ref().is_none_or(|disputed| disputed.round < round)
    }

    /// Adopts a verified block and prevote quorum, if its round is the highest so far.
    pub fn add_valid(&mut self, valid: ValidBlock) {
        if self.is_above_valid(valid.certificate.round) {
            self.blocks.insert(valid.certificate.value.block_hash, Arc::clone(&valid.block));
            self.valid = Some(valid);
        }
    }

    /// Adopts a verified block and dispute certificate, if its round is the highest so far.
    pub fn add_disputed(&mut self, disputed: Arc<DisputedBlock>) {
        if self.is_above_disputed(disputed.round) {
            self.disputed = Some(disputed);
            self.dispute_age_rounds = 0;
        }
    }

    /// Adopts a verified certificate of this height.
    pub fn add_certificate(&mut self, certificate: &Certificate) {
        match certificate.phase {
            Phase::Prevote => certificate.list_votes().for_each(|vote| self.report_prevote(&vote)),
            Phase::Precommit => _ = self.decision.get_or_insert_with(|| certificate.clone()),
        }
        if let Some(votes) = self.rounds.get_mut(&certificate.round) {
            votes.get_tally_mut(certificate.phase).add_certificate(certificate);
        }
        self.update_certificates(certificate.round);
    }

    /// Whether the votes and timeouts of `phase` in the current round, with `added_stake` more, are a supermajority.
    pub fn would_have_supermajority(&self, phase: Phase, added_stake: u64) -> bool {
        is_supermajority(self.count_phase(self.get_round(), phase).stake.saturating_add(added_stake), self.total_stake)
    }

    /// The known prevote quorums that may justify a prevote in the current round (C8, C9).
    pub(crate) fn list_prevote_quorums(&self) -> impl Iterator<Item = &Certificate> {
        let justification = self.rounds.get(&self.get_round()).and_then(|votes| votes.justification.as_ref());
        self.valid.iter().map(|valid| &valid.certificate).chain(justification)
    }

    pub(crate) fn count_phase(&self, round: Round, phase: Phase) -> PhaseCount {
        let votes = self.rounds.get(&round);
        votes.map(|votes| votes.count_phase(&self.membership, self.total_stake, phase)).unwrap_or_default()
    }

    /// Returns `None` unless over two thirds of the stake have precommitted or timed out in `round`.
    pub(crate) fn build_round_certificate(&self, round: Round) -> Option<Arc<RoundCertificate>> {
        let votes =
            self.rounds.get(&round).filter(|_| self.count_phase(round, Phase::Precommit).has_any_supermajority)?;
        Some(Arc::new(RoundCertificate { height: self.height, round, exits: votes.list_exits() }))
    }

    /// C15: whether the current round has a dispute in which no result could reach Q1 and Q2, even with the prevotes of
    /// all other validators that are available. Q3 is left out, because a slow cross-check can still supply it.
    pub(crate) fn is_deadlocked(&self, environment: &impl Environment) -> bool {
        let Some(prevotes) = self.get_tally(self.get_round(), Phase::Prevote) else { return false };
        self.find_supermajority_block(prevotes).is_some()
            && !self.can_reach_quorum(environment, |id| environment.is_available(id))
    }

    /// Whether a result could reach Q1 and Q2 in the current round, with the missing prevotes that satisfy `is_awaited`.
    /// They count both without and with their announced swaps, so that a false claim shortens no wait.
    pub(crate) fn can_reach_quorum(
        &self,
        environment: &impl Environment,
        is_awaited: impl Fn(ValidatorId) -> bool,
    ) -> bool {
        let Some(prevotes) = self.get_tally(self.get_round(), Phase::Prevote) else { return false };
        let active = self.membership.list_active().map(|(id, _)| id);
        let awaited = active.filter(|id| prevotes.get_vote(*id).is_none() && is_awaited(*id));
        let implementation_count = self.membership.implementations.len();
        let find_swap = |id| {
            environment.get_announced_swap(id).filter(|swap| usize::from(swap.implementation) < implementation_count)
        };
        let can_reach = |with_swaps: bool| {
            let awaited =
                awaited.clone().map(|id| Voter::assume_declared(id, with_swaps.then(|| find_swap(id)).flatten()));
            // `None` is a result that nobody has prevoted yet.
            prevotes.list_values().map(Some).chain([None]).any(|value| {
                let voters = value.into_iter().flat_map(|value| prevotes.list_voters(value));
                let evaluation = evaluate_quorum(&self.membership, voters.chain(awaited.clone()));
                evaluation.has_supermajority && evaluation.has_diversity
            })
        };
        can_reach(false) || can_reach(true)
    }

    /// Enters the round after the verified `certificate`, and drops the rounds and blocks that it does not need.
    pub(crate) fn enter_round(&mut self, certificate: Arc<RoundCertificate>) {
        let failed_round = self.get_round();
        self.failed_block_count = self.failed_block_count.saturating_add(self.has_failed_block(failed_round).into());
        self.round_certificate = Some(certificate);
        self.dispute_age_rounds = self.dispute_age_rounds.saturating_add(1);
        self.update_certificates(failed_round);

        let first_round = self.get_round().saturating_sub(RETAINED_ROUND_COUNT);
        let disputed_round = self.disputed.as_ref().map(|disputed| disputed.round);
        self.rounds.retain(|round, _| *round >= first_round || Some(*round) == disputed_round);
        let proposed = self.rounds.values().filter_map(|votes| Some(votes.proposal.as_ref()?.block_hash));
        let certificates = self.valid.iter().map(|valid| &valid.certificate).chain(&self.decision);
        let needed: Vec<Hash> = proposed.chain(certificates.map(|certificate| certificate.value.block_hash)).collect();
        self.blocks.retain(|block_hash, _| needed.contains(block_hash));
    }

    /// The prevotes that a report shows: those of the deciding round, or else of the latest round among those in which
    /// the most stake named a block. Rounds are not mixed, because a disputed block has another hash in each.
    pub fn list_reported_prevotes(&self) -> impl Iterator<Item = &Vote> + Clone {
        let selected = self.rounds.iter().max_by_key(|(round, votes)| {
            let stake: u64 = votes.reported_prevotes.keys().map(|id| get_stake(&self.membership, *id)).sum();
            (self.decision.as_ref().is_some_and(|decision| decision.round == **round), stake)
        });
        selected.into_iter().flat_map(|(_, votes)| votes.reported_prevotes.values())
    }
}
