//! What one barrier's answers prove about the height after the tip (L3, L4).

use std::collections::{BTreeMap, BTreeSet};

use qledger_quorum::{Voter, evaluate_quorum, is_at_least_one_third, is_supermajority};
use qledger_types::{Height, Membership, PrecommitBound, Round, ValidatorId};

#[derive(Default)]
pub(super) struct Answers(BTreeMap<ValidatorId, Option<PrecommitBound>>);

/// Whether `bound` excludes every precommit for a value above `height`.
pub(super) fn confirms_height(bound: Option<PrecommitBound>, height: Height) -> bool {
    bound.is_some_and(|bound| bound.height.saturating_sub(bound.rounds.is_none().into()) <= height)
}

impl Answers {
    /// Keeps the first bound of each validator, which is its lowest.
    pub fn insert_answer(&mut self, sender: ValidatorId, bound: Option<PrecommitBound>) {
        let held = self.0.entry(sender).or_default();
        *held = held.or(bound);
    }

    pub fn has_answer(&self, validator: ValidatorId) -> bool {
        self.0.contains_key(&validator)
    }

    pub fn has_bound(&self, validator: ValidatorId) -> bool {
        self.0.get(&validator).is_some_and(Option::is_some)
    }

    pub fn list_responders(&self) -> impl Iterator<Item = ValidatorId> {
        self.0.keys().copied()
    }

    pub fn list_unconfirming(&self, height: Height) -> impl Iterator<Item = ValidatorId> {
        self.0.iter().filter(move |(_, bound)| !confirms_height(**bound, height)).map(|(id, _)| *id)
    }

    pub fn has_supermajority(&self, membership: &Membership, height: Height) -> bool {
        let confirming = self.0.iter().filter(|(_, bound)| confirms_height(**bound, height)).map(|(id, _)| *id);
        is_supermajority(membership.sum_validator_stakes(confirming), membership.sum_stake())
    }

    /// Whether no round of `height + 1` can have a precommit quorum.
    pub fn excludes_every_quorum(&self, membership: &Membership, height: Height) -> bool {
        // The set of possible voters grows only in these rounds.
        let first_rounds = self.0.values().filter_map(|bound| Some(bound.as_ref()?.rounds?.first_round));
        let rounds: BTreeSet<Round> = first_rounds.chain([0]).collect();
        !rounds.into_iter().any(|round| self.may_have_quorum(membership, height, round))
    }

    fn may_have_quorum(&self, membership: &Membership, height: Height, round: Round) -> bool {
        let find_voter = |id| match self.0.get(&id).copied().flatten() {
            bound if confirms_height(bound, height) => None,
            Some(PrecommitBound { height: next, rounds: Some(rounds) }) if next.saturating_sub(1) == height => {
                let voter = PossibleVoter { id, may_have_swapped: rounds.may_have_swapped };
                (rounds.first_round..=rounds.last_round).contains(&round).then_some(voter)
            }
            _ => Some(PossibleVoter { id, may_have_swapped: true }),
        };
        may_form_quorum(membership, &Vec::from_iter(membership.list_active().filter_map(|(id, _)| find_voter(id))))
    }
}

/// Whether every quorum includes one of the distinct `validators`.
pub(super) fn can_exclude_every_quorum(membership: &Membership, validators: &[ValidatorId]) -> bool {
    let others = membership.list_active().filter(|(id, _)| !validators.contains(id));
    let others = others.map(|(id, _)| PossibleVoter { id, may_have_swapped: true });
    is_at_least_one_third(membership.sum_validator_stakes(validators.iter().copied()), membership.sum_stake())
        || !may_form_quorum(membership, &Vec::from_iter(others))
}

struct PossibleVoter {
    id: ValidatorId,
    may_have_swapped: bool,
}

/// An upper bound over all swaps: each implementation is evaluated as if every possible swap had chosen it.
fn may_form_quorum(membership: &Membership, voters: &[PossibleVoter]) -> bool {
    let stake = membership.sum_validator_stakes(voters.iter().map(|voter| voter.id));
    let may_agree = |implementation: &u8| {
        let build_voter = |voter: &PossibleVoter| Voter {
            declared_implementation: voter.may_have_swapped.then_some(*implementation),
            ..Voter::assume_best_case(voter.id)
        };
        let tallies = evaluate_quorum(membership, voters.iter().map(build_voter)).implementations;
        tallies.get(usize::from(*implementation)).is_some_and(|tally| tally.agrees)
    };
    let required_count = usize::from(membership.parameters.min_implementations);
    is_supermajority(stake, membership.sum_stake())
        && voters.len() >= required_count
        && (0..=u8::MAX).take(membership.implementations.len()).filter(may_agree).count() >= required_count
}
