//! Everything received at one height: proposals, blocks and votes. It counts, and decides nothing.

use std::collections::BTreeMap;
use std::sync::Arc;

use qledger_quorum::{Voter, evaluate_quorum, is_at_least_one_third, is_supermajority};
use qledger_types::{
    Block, Certificate, Choice, Hash, Height, Lock, Membership, Phase, Proposal, Round, Signed, ValidBlock,
    ValidatorId, Value, Vote,
};

use crate::Tally;

/// Earlier rounds are pruned, so that a long halt needs constant memory. Their quorums survive in `valid`.
pub const RETAINED_ROUND_COUNT: Round = 4;

#[derive(Debug, Default)]
struct RoundVotes {
    proposal: Option<Signed<Proposal>>,
    /// The prevote quorum that came with the proposal.
    justification: Option<Lock>,
    prevotes: Tally,
    precommits: Tally,
}

#[derive(Debug)]
pub struct Ballot {
    height: Height,
    membership: Arc<Membership>,
    total_stake: u64,
    rounds: BTreeMap<Round, RoundVotes>,
    /// Only blocks that passed the registry's checks.
    blocks: BTreeMap<Hash, Arc<Block>>,
    /// The round that each validator has reached, if above 0.
    validator_rounds: BTreeMap<ValidatorId, Round>,
    /// Each validator's latest prevote that names a block.
    latest_prevotes: BTreeMap<ValidatorId, Vote>,
    valid: Option<ValidBlock>,
    disputed: Option<(Round, Hash)>,
    decision: Option<Certificate>,
}

impl Ballot {
    pub fn new(height: Height, membership: Arc<Membership>) -> Self {
        Self {
            height,
            total_stake: membership.sum_stake(),
            membership,
            rounds: BTreeMap::new(),
            blocks: BTreeMap::new(),
            validator_rounds: BTreeMap::new(),
            latest_prevotes: BTreeMap::new(),
            valid: None,
            disputed: None,
            decision: None,
        }
    }

    pub fn get_height(&self) -> Height {
        self.height
    }

    pub fn get_membership(&self) -> &Arc<Membership> {
        &self.membership
    }

    pub fn get_proposal(&self, round: Round) -> Option<&Signed<Proposal>> {
        self.rounds.get(&round)?.proposal.as_ref()
    }

    pub fn get_block(&self, block_hash: &Hash) -> Option<&Arc<Block>> {
        self.blocks.get(block_hash)
    }

    pub fn get_tally(&self, round: Round, phase: Phase) -> Option<&Tally> {
        self.rounds.get(&round).map(|votes| match phase {
            Phase::Prevote => &votes.prevotes,
            Phase::Precommit => &votes.precommits,
        })
    }

    /// The block with the highest known prevote quorum.
    pub fn get_valid(&self) -> Option<&ValidBlock> {
        self.valid.as_ref()
    }

    pub fn get_decision(&self) -> Option<&Certificate> {
        self.decision.as_ref()
    }

    pub fn get_latest_prevotes(&self) -> &BTreeMap<ValidatorId, Vote> {
        &self.latest_prevotes
    }

    /// C7: the valid block if there is one, else the disputed block of the highest round.
    pub fn get_block_to_repropose(&self) -> Option<&Arc<Block>> {
        let valid_block = self.valid.as_ref().map(|valid| &valid.block);
        valid_block.or_else(|| self.blocks.get(&self.disputed?.1))
    }

    /// Records the first proposal of a round. `block` is `None` if it is invalid.
    pub fn add_proposal(&mut self, proposal: Signed<Proposal>, block: Option<Arc<Block>>, justification: Option<Lock>) {
        let (round, block_hash) = (proposal.round, proposal.block_hash);
        let votes = self.rounds.entry(round).or_default();
        if votes.proposal.is_none() {
            (votes.proposal, votes.justification) = (Some(proposal), justification);
            self.blocks.extend(block.map(|block| (block_hash, block)));
            self.update_valid_and_disputed(round, block_hash);
        }
    }

    /// Counts a verified vote of this height.
    pub fn add_vote(&mut self, vote: Signed<Vote>) {
        let (round, phase, block_hash) = (vote.round, vote.phase, vote.choice.get_block_hash());
        self.note_prevote(&vote);
        let votes = self.rounds.entry(round).or_default();
        match phase {
            Phase::Prevote => votes.prevotes.add_vote(&self.membership, self.total_stake, vote),
            Phase::Precommit => votes.precommits.add_vote(&self.membership, self.total_stake, vote),
        }
        if self.decision.is_none() {
            self.decision = votes.precommits.get_certificate().cloned();
        }
        if let (Phase::Prevote, Some(block_hash)) = (phase, block_hash) {
            self.update_valid_and_disputed(round, block_hash);
        }
    }

    /// Records a prevote for reports only, without counting it.
    pub fn note_prevote(&mut self, vote: &Vote) {
        let is_latest = self.latest_prevotes.get(&vote.validator).is_none_or(|held| held.round <= vote.round);
        if vote.phase == Phase::Prevote && vote.choice != Choice::Nil && is_latest {
            self.latest_prevotes.insert(vote.validator, vote.clone());
        }
    }

    fn update_valid_and_disputed(&mut self, round: Round, block_hash: Hash) {
        let (Some(votes), Some(block)) = (self.rounds.get(&round), self.blocks.get(&block_hash)) else { return };
        if is_supermajority(votes.prevotes.sum_block_stake(&block_hash), self.total_stake) {
            self.disputed = self.disputed.max(Some((round, block_hash)));
        }
        if let Some(certificate) = votes.prevotes.get_certificate()
            && certificate.value.block_hash == block_hash
            && self.is_above_valid(round)
        {
            self.valid = Some(ValidBlock { block: Arc::clone(block), certificate: certificate.clone() });
        }
    }

    pub fn is_above_valid(&self, round: Round) -> bool {
        self.valid.as_ref().is_none_or(|valid| valid.certificate.round < round)
    }

    /// Adopts a verified block and prevote certificate, if its round is the highest so far.
    pub fn add_valid(&mut self, valid: ValidBlock) {
        if self.is_above_valid(valid.certificate.round) {
            self.blocks.insert(valid.certificate.value.block_hash, Arc::clone(&valid.block));
            self.valid = Some(valid);
        }
    }

    /// C9: whether a prevote quorum for `value` is known from `lock`'s round or a later one.
    pub(crate) fn is_unlocked(&self, lock: &Lock, round: Round, value: &Value) -> bool {
        let justification = self.rounds.get(&round).and_then(|votes| votes.justification);
        let valid = self.valid.as_ref().map(|valid| Lock::from(&valid.certificate));
        [justification, valid].into_iter().flatten().any(|quorum| quorum.value == *value && quorum.round >= lock.round)
    }

    /// C8: whether an honest validator has already accepted this block's time.
    pub fn has_honest_prevote(&self, block_hash: &Hash) -> bool {
        let voters = self.latest_prevotes.values().filter(|vote| vote.choice.get_block_hash() == Some(*block_hash));
        self.valid.as_ref().is_some_and(|valid| valid.certificate.value.block_hash == *block_hash)
            || self.disputed.is_some_and(|(_, disputed)| disputed == *block_hash)
            || is_at_least_one_third(voters.map(|vote| self.get_stake(vote.validator)).sum(), self.total_stake)
    }

    fn get_stake(&self, validator: ValidatorId) -> u64 {
        self.membership.validators[usize::from(validator)].stake
    }

    /// Records that `validator` signs nothing more before `round`.
    pub fn note_round(&mut self, validator: ValidatorId, round: Round) {
        if round > 0 {
            let reached = self.validator_rounds.entry(validator).or_default();
            *reached = round.max(*reached);
        }
    }

    /// A false claim would otherwise make every later round of this height skip that proposer, even after its repair.
    pub fn forget_round(&mut self, validator: ValidatorId) {
        self.validator_rounds.remove(&validator);
    }

    pub fn has_left_round(&self, validator: ValidatorId, round: Round) -> bool {
        self.validator_rounds.get(&validator).is_some_and(|reached| *reached > round)
    }

    /// C14: the highest round above `round` that a third of the stake, or a prevote quorum, has reached.
    pub(crate) fn find_round_to_join(&self, round: Round) -> Option<Round> {
        let ahead = self.validator_rounds.iter().filter(|(_, reached)| **reached > round);
        let claims = ahead.map(|(validator, reached)| (*reached, self.get_stake(*validator)));
        let valid_round = self.valid.as_ref().map(|valid| valid.certificate.round).filter(|valid| *valid > round);
        find_highest_of_one_third(claims, 0, self.total_stake).max(valid_round)
    }

    /// C13: a validator that has left `round` without a vote counts as `nil`.
    pub(crate) fn count_phase(&self, round: Round, phase: Phase) -> PhaseCount {
        let tally = self.get_tally(round, phase);
        let skipped_stake: u64 = (self.validator_rounds.iter())
            .filter(|(id, reached)| **reached > round && tally.is_none_or(|tally| tally.get_vote(**id).is_none()))
            .map(|(id, _)| self.get_stake(*id))
            .sum();
        let has_supermajority = |stake| is_supermajority(stake + skipped_stake, self.total_stake);
        PhaseCount {
            is_any_supermajority: has_supermajority(tally.map_or(0, Tally::get_stake)),
            is_nil_supermajority: has_supermajority(tally.map_or(0, Tally::get_nil_stake)),
        }
    }

    /// C15: whether a supermajority prevoted one block, and no wait for the `is_available` rest could give a quorum.
    pub(crate) fn is_disputed(&self, round: Round, is_available: impl Fn(ValidatorId) -> bool) -> bool {
        let Some(tally) = self.get_tally(round, Phase::Prevote) else { return false };
        let active = self.membership.list_active().map(|(id, _)| id);
        let awaited = active.filter(|id| tally.get_vote(*id).is_none() && is_available(*id));
        let awaited = awaited.map(Voter::assume_best_case);
        self.disputed.is_some_and(|(disputed_round, _)| disputed_round == round)
            && !tally.list_values().any(|value| {
                // A late cross-check needs no longer timeout: its result is kept for the next round.
                evaluate_quorum(&self.membership, tally.list_voters(value).chain(awaited.clone())).is_quorum()
            })
    }

    /// Drops the rounds and blocks that a validator in `round` no longer needs.
    pub fn prune_rounds(&mut self, round: Round) {
        self.rounds = self.rounds.split_off(&round.saturating_sub(RETAINED_ROUND_COUNT));
        let proposed = self.rounds.values().filter_map(|votes| Some(votes.proposal.as_ref()?.block_hash));
        let certificates = self.valid.iter().map(|valid| &valid.certificate).chain(&self.decision);
        let needed: Vec<Hash> = proposed
            .chain(certificates.map(|certificate| certificate.value.block_hash))
            .chain(self.disputed.map(|(_, block_hash)| block_hash))
            .collect();
        self.blocks.retain(|block_hash, _| needed.contains(block_hash));
    }
}

pub(crate) struct PhaseCount {
    pub is_any_supermajority: bool,
    pub is_nil_supermajority: bool,
}

/// The highest claim that, with all higher claims and `own_stake`, holds a third of the stake.
pub fn find_highest_of_one_third<T: Ord>(
    claims: impl IntoIterator<Item = (T, u64)>,
    own_stake: u64,
    total_stake: u64,
) -> Option<T> {
    let mut claims: Vec<_> = claims.into_iter().collect();
    claims.sort_unstable();
    let mut sum = own_stake;
    claims.into_iter().rev().find_map(|(claim, stake)| {
        sum += stake;
        is_at_least_one_third(sum, total_stake).then_some(claim)
    })
}
