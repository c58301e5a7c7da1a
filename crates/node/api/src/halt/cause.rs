//! Which fault keeps a halted chain from a quorum. One validator's vote or claim names it only if a quorum needs that validator.

use std::collections::BTreeSet;

use qledger_quorum::{VoterModel, is_at_least_one_third};
use qledger_replica::{ReplicaStatus, VotingError};
use qledger_schema::{HaltCause, ResultReport, VoteReport};
use qledger_types::ValidatorId;

use super::is_contested;

pub(super) struct Voters<'a> {
    pub model: VoterModel<'a>,
    /// This node and the connected validators, without `dissenters`.
    pub online: BTreeSet<ValidatorId>,
    /// Those of `online` that report no fault.
    pub working: BTreeSet<ValidatorId>,
    /// Differing or failed results prevent a quorum.
    pub is_dispute: bool,
    /// Unless `is_dispute`, the validators with no result, or another than the one that can get a quorum without them.
    pub dissenters: BTreeSet<ValidatorId>,
}

/// The validators that prevoted anything but the result of `report`. `None` is a result that nobody has prevoted yet.
fn list_dissenters(votes: &VoteReport, report: Option<&ResultReport>) -> BTreeSet<ValidatorId> {
    let others = votes.results.iter().filter(|other| Some(*other) != report && is_contested(votes, other));
    others.flat_map(|other| &other.validators).copied().collect()
}

/// Whether the result of `report` lacks only Q3, and the votes of `dissenters` would supply it.
fn needs_dissenters_for_q3(model: &VoterModel, report: &ResultReport, dissenters: &BTreeSet<ValidatorId>) -> bool {
    let (evaluation, added_stake) =
        (&report.evaluation, model.recorded.sum_validator_stakes(dissenters.iter().copied()));
    let mut stakes = evaluation.implementations.iter().map(|tally| tally.independent_stake + added_stake);
    evaluation.lacks_only_independence() && stakes.all(|stake| is_at_least_one_third(stake, evaluation.total_stake))
}

/// The dissenters of a result that needs none of them: first with the `working` validators, or else, if those would form no
/// quorum even in agreement, with all. `None` if there is no such result.
fn find_needless_dissenters(
    model: &VoterModel,
    votes: &VoteReport,
    working: &BTreeSet<ValidatorId>,
) -> Option<BTreeSet<ValidatorId>> {
    if list_dissenters(votes, None).is_empty() {
        return Some(BTreeSet::new());
    }
    let present = working | &list_dissenters(votes, None);
    let candidates = if model.can_form_quorum(&present) {
        present
    } else {
        model.recorded.list_active().map(|(id, _)| id).collect()
    };
    let reports = votes.results.iter().filter(|report| report.result.is_some()).map(Some);
    reports.chain([None]).find_map(|report| {
        let dissenters = list_dissenters(votes, report);
        let is_needed = report.is_some_and(|report| needs_dissenters_for_q3(model, report, &dissenters));
        (!is_needed && model.can_form_quorum(&(&candidates - &dissenters))).then_some(dissenters)
    })
}

impl<'a> Voters<'a> {
    pub fn new(status: &'a ReplicaStatus, votes: &VoteReport) -> Self {
        // Missing cross-checks are a cause of their own, which the votes show.
        let model =
            VoterModel::new(&status.membership, &status.declarations, &status.swap_states).assume_usable_programs();
        let online: BTreeSet<_> = status.connected_validators.iter().copied().chain(status.validator).collect();
        let working: BTreeSet<_> = online.iter().copied().filter(|id| !status.silent_validators.contains(id)).collect();
        let dissenters = find_needless_dissenters(&model, votes, &working);
        let (is_dispute, dissenters) = (dissenters.is_none(), dissenters.unwrap_or_default());
        Self { model, online: &online - &dissenters, working: &working - &dissenters, is_dispute, dissenters }
    }

    pub fn find_cause(&self, status: &ReplicaStatus) -> Option<HaltCause> {
        let membership = &status.membership;
        Some(if status.fork_height.is_some() {
            HaltCause::Fork
        } else if status.validator.is_none() {
            // A diagnosis is unsigned and unverified, so its senders must include an honest validator.
            let stake = membership.sum_validator_stakes(status.diagnoses.keys().copied());
            is_at_least_one_third(stake, membership.sum_stake()).then_some(HaltCause::Dispute)?
        } else if self.is_dispute {
            HaltCause::Dispute
        } else if status.voting_error == Some(VotingError::MissingBatches) && self.model.can_form_quorum(&self.working)
        {
            HaltCause::MissingBatches
        } else if status.current_votes.results.iter().any(|support| support.evaluation.lacks_only_independence()) {
            HaltCause::MissingCrossChecks
        } else {
            HaltCause::MissingVotes
        })
    }
}
