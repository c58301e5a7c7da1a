//! Which validators would vote after a swap, and whether a chain that finalizes blocks would continue with them.

use std::collections::BTreeSet;

use qledger_node::admin::AdminStatus;
use qledger_quorum::VoterModel;
use qledger_schema::HaltReport;
use qledger_types::{Membership, SwapState, ValidatorId};

use super::effect::Targets;

/// Each cause can end by itself.
#[derive(Debug, thiserror::Error)]
pub enum UnavailableValidators {
    #[error(
        "this swap would halt finality, because validators {0:?} are disconnected or do not vote. Nothing was swapped. Choose \
         another --to, or add --allow-no-quorum"
    )]
    Known(Vec<ValidatorId>),
    #[error(
        "this swap would halt finality, because validators {0:?} would not vote after their swap either: each is \
         disconnected or behind, or has a fault of its signer or clock, which its status names. Nothing was swapped. Repair \
         that first, or add --allow-no-quorum"
    )]
    Swapped(Vec<ValidatorId>),
    #[error(
        "this swap might halt finality: no listed node knows which validators vote, because each is syncing, stalled, \
         isolated, without its signer, or an observer that does not reach every validator. Nothing was swapped. Swap at the \
         node that holds the signer, or through the API of a live validator, or add --allow-no-quorum"
    )]
    Unknown,
    #[error(
        "this swap might halt finality: the node reports no halt, but sees no quorum without validators {0:?}, which may \
         still vote through other links. Nothing was swapped. List a validator that reaches them, repeat the swap once \
         `qledger status` reports a halt, or add --allow-no-quorum"
    )]
    PartialView(Vec<ValidatorId>),
    #[error(
        "this swap would halt finality, because Q3 would need cross-checks whose programs are unusable. The validators' logs \
         name them. Nothing was swapped. Repair them, choose another --to, or add --allow-no-quorum"
    )]
    CrossChecks,
}

/// One node's view of the validators.
pub struct Availability {
    is_halted: bool,
    /// `None` if the node cannot know which validators vote.
    validators: Option<BTreeSet<ValidatorId>>,
    /// For each result at the height being decided, its prevoters.
    prevoters: Vec<Vec<ValidatorId>>,
}

fn list_active_ids(membership: &Membership) -> BTreeSet<ValidatorId> {
    membership.list_active().map(|(id, _)| id).collect()
}

impl Availability {
    pub fn from_status(status: &AdminStatus) -> Self {
        let prevoters = status.current_votes.results.iter().map(|support| support.validators.clone()).collect();
        Self { is_halted: status.is_halted, validators: status.available_validators.clone(), prevoters }
    }

    /// `unavailable_operators` is also empty on a node that cannot observe the validators, where `margin_stake` is `None`.
    pub fn from_report(report: &HaltReport, membership: &Membership) -> Self {
        let unavailable = report.unavailable_operators.iter().flat_map(|entry| &entry.validators).copied().collect();
        let is_known = report.margin_stake.is_some() || !report.unavailable_operators.is_empty();
        Self {
            is_halted: report.is_halted,
            validators: is_known.then(|| &list_active_ids(membership) - &unavailable),
            prevoters: report.votes.results.iter().map(|report| report.validators.clone()).collect(),
        }
    }

    pub fn is_known(&self) -> bool {
        self.validators.is_some()
    }

    /// The validators that vote, and those of `targets` that only their executor keeps from it. All, if that is unknown.
    pub fn list_voters(&self, model: &VoterModel, states: &[SwapState], targets: &Targets) -> BTreeSet<ValidatorId> {
        let repaired = states.iter().filter(|state| state.needs_only_swap && targets.contains_key(&state.validator));
        let mut voters = self.validators.clone().unwrap_or_else(|| list_active_ids(model.recorded));
        voters.extend(repaired.map(|state| state.validator));
        voters
    }

    /// A halt with such a quorum is only a delay, and the chain resumes by itself.
    fn has_agreeing_quorum(&self, model: &VoterModel) -> bool {
        self.prevoters.len() <= 1 && self.validators.as_ref().is_some_and(|ids| model.can_form_quorum(ids))
    }

    /// Also true before a node reports the halt, if no result can get a quorum. A validator that is unavailable to this
    /// node counts as undecided, because its votes may reach the others.
    fn has_stopped(&self, model: &VoterModel) -> bool {
        let undecided = &list_active_ids(model.recorded) - &self.prevoters.iter().flatten().copied().collect();
        let can_finalize = |ids: &Vec<_>| model.can_form_quorum(&undecided.iter().chain(ids).copied().collect());
        (self.is_halted && !self.has_agreeing_quorum(model))
            || !model.is_quorum_possible()
            || (self.prevoters.len() > 1 && !self.prevoters.iter().any(can_finalize))
    }

    /// Refuses the swap after which a chain that finalizes blocks might need validators that do not vote.
    /// Returns those validators, or `None` if the swap cannot stop such a chain.
    pub fn check_finality_continues(
        &self,
        model: &VoterModel,
        states: &[SwapState],
        targets: &Targets,
    ) -> Result<Option<BTreeSet<ValidatorId>>, UnavailableValidators> {
        let (swapped, voters) = (model.apply_swaps(targets.clone()), self.list_voters(model, states, targets));
        if self.has_stopped(model) || !swapped.is_quorum_possible() {
            return Ok(None);
        }
        if !self.is_known() {
            return Err(UnavailableValidators::Unknown);
        }
        let unavailable = &list_active_ids(model.recorded) - &voters;
        let selected = BTreeSet::from_iter(targets.keys().copied());
        if swapped.evaluate_lasting_quorum(&voters).is_quorum() {
            Ok(Some(unavailable))
        } else if !unavailable.is_empty() && !model.can_form_quorum(&voters) {
            Err(UnavailableValidators::PartialView(Vec::from_iter(unavailable)))
        } else if swapped.clone().assume_usable_programs().evaluate_lasting_quorum(&voters).is_quorum() {
            Err(UnavailableValidators::CrossChecks)
        } else if swapped.evaluate_lasting_quorum(&(&voters | &selected)).is_quorum() {
            Err(UnavailableValidators::Swapped(Vec::from_iter(&selected - &voters)))
        } else {
            Err(UnavailableValidators::Known(Vec::from_iter(unavailable)))
        }
    }
}
