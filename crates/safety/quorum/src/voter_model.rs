//! Predicts quorums for the operators' tools, from the swaps that the next votes will carry.

use std::collections::{BTreeMap, BTreeSet};

use qledger_types::{Declaration, ImplementationId, ImplementationSet, Membership, SwapState, ValidatorId};

use crate::analysis::{
    compute_agreement_margin, compute_independence_margin, compute_supermajority_margin, list_implementation_margins,
};
use crate::rule::MIN_STANDING_IMPLEMENTATIONS;
use crate::{Evaluation, Voter, compute_live_margin, evaluate_quorum};

/// Each validator attests every implementation that it can run, because it starts the cross-checks that a quorum needs (C23).
#[derive(Clone)]
pub struct VoterModel<'a> {
    /// Without the swaps that no block has recorded.
    pub recorded: &'a Membership,
    swapped: BTreeMap<ValidatorId, Voter>,
    unusable: BTreeMap<ValidatorId, ImplementationSet>,
}

impl<'a> VoterModel<'a> {
    /// A `pending` ordinary swap replaces its validator's standing swap in `states`.
    pub fn new(recorded: &'a Membership, pending: &[Declaration], states: &[SwapState]) -> Self {
        let standing = states.iter().filter_map(|state| state.declaration).filter(|swap| swap.is_standing());
        let build_entry = |swap: Declaration| (swap.validator, Voter::assume_declared(swap.validator, Some(swap)));
        let unusable = states.iter().map(|state| (state.validator, state.unusable)).collect();
        Self { recorded, swapped: standing.chain(pending.iter().copied()).map(build_entry).collect(), unusable }
    }

    /// The model after every unusable program is repaired.
    pub fn assume_usable_programs(self) -> Self {
        Self { unusable: BTreeMap::new(), ..self }
    }

    /// The model after an ordinary swap of each validator in `targets`.
    pub fn apply_swaps(&self, targets: impl IntoIterator<Item = (ValidatorId, ImplementationId)>) -> Self {
        let build_entry =
            |(id, target)| (id, Voter { declared_implementation: Some(target), ..Voter::assume_best_case(id) });
        let mut model = self.clone();
        model.swapped.extend(targets.into_iter().map(build_entry));
        model
    }

    /// The membership once the ordinary swaps are recorded.
    pub fn build_membership(&self) -> Membership {
        let mut membership = self.recorded.clone();
        for voter in self.swapped.values().filter(|voter| !voter.is_standing) {
            if let Some(validator) = membership.validators.get_mut(usize::from(voter.validator)) {
                validator.entry.implementation = voter.declared_implementation.unwrap_or(validator.implementation);
            }
        }
        membership
    }

    pub fn list_standing_validators(&self) -> impl Iterator<Item = ValidatorId> {
        self.swapped.values().filter(|voter| voter.is_standing).map(|voter| voter.validator)
    }

    fn get_voter(&self, id: ValidatorId) -> Voter {
        self.swapped.get(&id).copied().unwrap_or(Voter::assume_best_case(id))
    }

    fn evaluate_voters(&self, membership: &Membership, voters: impl Iterator<Item = Voter>) -> Evaluation {
        let get_unusable = |id| self.unusable.get(&id).copied().unwrap_or_default();
        let limit_voter = |voter: Voter| voter.exclude_cross_checks(membership, get_unusable(voter.validator));
        evaluate_quorum(membership, voters.map(limit_voter))
    }

    pub fn evaluate_quorum(&self, validators: &BTreeSet<ValidatorId>) -> Evaluation {
        self.evaluate_voters(self.recorded, validators.iter().map(|id| self.get_voter(*id)))
    }

    /// Like [`Self::evaluate_quorum`], but a quorum must also remain once a block has recorded the swaps. From then on, a
    /// swapped validator raises its target's threshold even if it does not vote.
    pub fn evaluate_lasting_quorum(&self, validators: &BTreeSet<ValidatorId>) -> Evaluation {
        let evaluation = self.evaluate_quorum(validators);
        if !evaluation.is_quorum() {
            return evaluation;
        }
        let get_later_voter = |id: &ValidatorId| {
            Some(self.get_voter(*id)).filter(|voter| voter.is_standing).unwrap_or(Voter::assume_best_case(*id))
        };
        self.evaluate_voters(&self.build_membership(), validators.iter().map(get_later_voter))
    }

    pub fn can_form_quorum(&self, validators: &BTreeSet<ValidatorId>) -> bool {
        self.evaluate_quorum(validators).is_quorum()
    }

    /// Whether all validators together would be a quorum.
    pub fn is_quorum_possible(&self) -> bool {
        self.can_form_quorum(&self.recorded.list_active().map(|(id, _)| id).collect())
    }

    /// Like [`compute_live_margin`]. With standing swaps it is a lower bound: the larger of the margins of the quorum
    /// with and without the standing votes.
    pub fn compute_margin(&self, live: &BTreeSet<ValidatorId>) -> u64 {
        let (recorded, current) = (self.recorded, self.build_membership());
        let (standing, ordinary): (Vec<_>, Vec<_>) = live.iter().partition(|id| self.get_voter(**id).is_standing);
        let get_registered = |id: &ValidatorId| recorded.get_active(*id).map(|validator| validator.implementation);
        let unswapped = ordinary.iter().copied().filter(|id| {
            self.get_voter(*id).declared_implementation.is_none_or(|target| Some(target) == get_registered(id))
        });
        let registry_margins = list_implementation_margins(recorded, unswapped);
        let min_count = recorded.parameters.min_implementations;
        // SW1
        let standing_margins = BTreeSet::from_iter(standing.iter().filter_map(get_registered)).into_iter().map(|own| {
            let others = (0..).zip(&registry_margins).filter(|(id, _)| own != *id).map(|(_, margin)| *margin);
            compute_agreement_margin(others.collect(), min_count.max(MIN_STANDING_IMPLEMENTATIONS))
        });
        let margin =
            compute_supermajority_margin(recorded.sum_validator_stakes(live.iter().copied()), recorded.sum_stake())
                .min(compute_agreement_margin(list_implementation_margins(&current, ordinary.clone()), min_count));
        // Q3 limits a margin only if cross-checks are unusable.
        let standing_margin =
            standing_margins.fold(margin, u64::min).min(compute_independence_margin(&self.evaluate_quorum(live)));
        let evaluation = self.evaluate_voters(&current, ordinary.iter().copied().map(Voter::assume_best_case));
        standing_margin.max(compute_live_margin(&current, ordinary).min(compute_independence_margin(&evaluation)))
    }
}
