//! Explains the votes at a height: which clause each result fails, and what would restore finality.
//!
//! It never says which result is correct, because the node cannot know. Only a failed check rules one out.

mod cause;
mod findings;
mod next_steps;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use qledger_quorum::{Evaluation, IMPLEMENTATION_FLOOR_DIVISOR};
use qledger_replica::{NodeState, ReplicaStatus, ResultSupport, VoteSummary};
use qledger_schema::{HaltReport, MissingOperator, ResultReport, VoteReport};
use qledger_types::{Height, Membership, ValidatorId};

use self::cause::Voters;
use self::findings::list_findings;
pub use self::findings::{LedgerDetails, TransactionCache};
use self::next_steps::list_next_steps;
use crate::Assessment;
use crate::assessment::format_share;

pub fn build_halt_report(
    status: &ReplicaStatus,
    assessment: &Assessment,
    state: NodeState,
    height: Height,
    details: LedgerDetails,
) -> HaltReport {
    let (membership, is_halted) = (&*status.membership, assessment.is_halted);
    let unavailable: BTreeSet<_> = assessment.list_unavailable_validators().collect();
    // Outside a halt, an available validator's vote is only late.
    let build_recent_report = |votes: &VoteSummary, is_overdue: bool| {
        let missing = votes.missing_validators.iter().copied().filter(|id| is_overdue || unavailable.contains(id));
        VoteReport { missing_operators: group_by_operator(membership, missing), ..build_vote_report(membership, votes) }
    };
    let votes = build_recent_report(&status.current_votes, is_halted && !status.current_votes.results.is_empty());
    let voters = is_halted.then(|| Voters::new(status, &votes));
    let cause = voters.as_ref().and_then(|voters| voters.find_cause(status));
    let next_steps = voters.map_or(Vec::new(), |voters| list_next_steps(status, &votes, &voters, cause));
    HaltReport {
        state,
        is_halted,
        cause,
        height,
        round: status.round,
        is_isolated: assessment.is_isolated,
        finality_age_ms: assessment.finality_age_ms,
        pending_count: assessment.pending_count,
        margin_stake: assessment.get_margin_stake(),
        unavailable_operators: group_by_operator(membership, unavailable.iter().copied()),
        backlog_count: status.backlog_count,
        total_stake: membership.sum_stake(),
        implementations: membership.implementations.clone(),
        min_implementations: membership.parameters.min_implementations,
        findings: if is_halted { list_findings(status, &details) } else { Vec::new() },
        remedies: next_steps.iter().map(|step| step.text.clone()).collect(),
        next_steps,
        votes,
        previous_votes: status.previous_votes.as_ref().map(|votes| build_recent_report(votes, false)),
        contradicted_implementations: status.contradicted_implementations.clone(),
        first_difference: details.difference.map(|(difference, _)| difference),
        disputed_transaction: details.transaction,
        declarations: status.declarations.clone(),
        swap_states: status.swap_states.clone(),
        disputes: status.disputes.iter().map(|votes| build_vote_report(membership, votes)).collect(),
    }
}

/// Whether, at the height being decided, an executor gave no result or two gave different results for one block.
pub fn has_contested_result(status: &ReplicaStatus) -> bool {
    let votes = build_vote_report(&status.membership, &status.current_votes);
    votes.results.iter().any(|report| is_contested(&votes, report))
}

fn is_contested(votes: &VoteReport, report: &ResultReport) -> bool {
    report.result.is_none()
        || votes.results.iter().any(|other| other.block_hash == report.block_hash && other.result != report.result)
}

fn build_vote_report(membership: &Membership, votes: &VoteSummary) -> VoteReport {
    VoteReport {
        height: votes.height,
        results: votes.results.iter().map(|support| build_result_report(membership, support)).collect(),
        missing_operators: group_by_operator(membership, votes.missing_validators.iter().copied()),
    }
}

fn build_result_report(membership: &Membership, support: &ResultSupport) -> ResultReport {
    let stakes = membership.implementations.iter().cloned().zip(support.stake_by_implementation.iter().copied());
    ResultReport {
        block_hash: support.block_hash,
        result: support.result,
        validators: support.validators.clone(),
        stake: support.stake_by_implementation.iter().sum(),
        stake_by_implementation: stakes.collect(),
        failed_clauses: support.evaluation.list_failed_clauses().into_iter().map(String::from).collect(),
        shortfalls: match support.result {
            Some(_) => list_shortfalls(membership, &support.evaluation),
            None => vec!["these validators' executors gave no result, which counts towards no quorum".into()],
        },
        evaluation: support.evaluation.clone(),
    }
}

fn list_shortfalls(membership: &Membership, evaluation: &Evaluation) -> Vec<String> {
    let Evaluation { total_stake, voted_stake, .. } = *evaluation;
    let tallies = || membership.implementations.iter().zip(&evaluation.implementations);
    let mut shortfalls = Vec::new();
    if !evaluation.has_supermajority {
        shortfalls.push(format!(
            "Q1: its voters hold {} of the stake, and need over 2/3",
            format_share(voted_stake, total_stake)
        ));
    }
    if !evaluation.has_diversity {
        let share = membership.parameters.implementation_quorum;
        let gaps = tallies().filter(|(_, tally)| !tally.agrees).map(|(name, tally)| {
            let required = (u128::from(tally.registered_stake) * u128::from(share.numerator))
                .div_ceil(share.denominator.into())
                .max(u128::from(total_stake).div_ceil(IMPLEMENTATION_FLOOR_DIVISOR.into()));
            let [voted, required] = [tally.voted_stake, required as u64].map(|stake| format_share(stake, total_stake));
            format!("{name} has {voted} of the {required} that it needs")
        });
        shortfalls.push(format!(
            "Q2: {} of the required {} implementations agree ({})",
            tallies().filter(|(_, tally)| tally.agrees).count(),
            membership.parameters.min_implementations,
            gaps.collect::<Vec<_>>().join(", ")
        ));
    }
    let weakest = tallies().min_by_key(|(_, tally)| tally.independent_stake);
    if let Some((name, tally)) = weakest.filter(|_| !evaluation.has_independence) {
        shortfalls.push(format!(
            "Q3: {} of the stake computed it with an implementation other than {name}, and 1/3 must",
            format_share(tally.independent_stake, total_stake)
        ));
    }
    shortfalls
}

fn group_by_operator(membership: &Membership, validators: impl Iterator<Item = ValidatorId>) -> Vec<MissingOperator> {
    let mut by_name: BTreeMap<&str, MissingOperator> = BTreeMap::new();
    for (id, validator) in validators.filter_map(|id| Some((id, membership.get_active(id)?))) {
        let entry = by_name.entry(&validator.operator).or_insert_with(|| MissingOperator {
            operator: validator.operator.clone(),
            validators: Vec::new(),
            validator_names: Vec::new(),
            stake: 0,
        });
        entry.validators.push(id);
        entry.validator_names.push(validator.name.clone());
        entry.stake += validator.stake;
    }
    let mut operators: Vec<_> = by_name.into_values().collect();
    operators.sort_by_key(|operator| Reverse(operator.stake));
    operators
}
