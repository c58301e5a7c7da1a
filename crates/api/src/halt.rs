//! Explains the votes at a height: which clause each result fails, and what would restore finality.
//!
//! It never says which result is correct, because the node cannot know.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use qledger_quorum::{Evaluation, IMPLEMENTATION_FLOOR_DIVISOR, can_form_quorum};
use qledger_replica::{NodeState, ReplicaStatus, ResultSupport, VoteSummary};
use qledger_schema::{HaltCause, HaltReport, MissingOperator, ResultReport, VoteReport};
use qledger_types::{Height, Membership, ValidatorId};

use crate::Assessment;

pub fn build_halt_report(
    status: &ReplicaStatus,
    assessment: &Assessment,
    state: NodeState,
    height: Height,
) -> HaltReport {
    let (membership, is_halted) = (&*status.membership, assessment.is_halted);
    let unavailable: BTreeSet<_> = assessment.list_unavailable_validators().collect();
    // Outside a halt, an available validator's vote is only late.
    let build_recent_report = |votes: &VoteSummary, is_overdue: bool| {
        let missing = votes.missing_validators.iter().copied().filter(|id| is_overdue || unavailable.contains(id));
        VoteReport { missing_operators: group_by_operator(membership, missing), ..build_vote_report(membership, votes) }
    };
    let votes = build_recent_report(&status.current_votes, is_halted && !status.current_votes.results.is_empty());
    let cause = is_halted.then(|| find_cause(status));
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
        remedies: if is_halted { list_remedies(status, &votes) } else { Vec::new() },
        votes,
        previous_votes: status.previous_votes.as_ref().map(|votes| build_recent_report(votes, false)),
        contradicted_implementations: status.contradicted_implementations.clone(),
        first_difference: status.first_difference,
        declarations: status.declarations.clone(),
        disputes: status.disputes.iter().map(|votes| build_vote_report(membership, votes)).collect(),
    }
}

fn find_cause(status: &ReplicaStatus) -> HaltCause {
    if status.fork_height.is_some() {
        HaltCause::Fork
    } else if has_contested_result(status) {
        HaltCause::Dispute
    } else if status.current_votes.results.iter().any(|support| support.evaluation.lacks_only_independence()) {
        HaltCause::MissingCrossChecks
    } else {
        HaltCause::MissingVotes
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
        let required = 2 * total_stake / 3 + 1;
        shortfalls.push(format!("Q1: its voters hold {voted_stake} of {total_stake} stake, and need {required}"));
    }
    if !evaluation.has_diversity {
        let share = membership.parameters.implementation_quorum;
        let gaps = tallies().filter(|(_, tally)| !tally.agrees).map(|(name, tally)| {
            let required = (u128::from(tally.registered_stake) * u128::from(share.numerator))
                .div_ceil(share.denominator.into())
                .max(u128::from(total_stake).div_ceil(IMPLEMENTATION_FLOOR_DIVISOR.into()));
            format!("{name} has {} of the {required} stake that it needs", tally.voted_stake)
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
            "Q3: {} stake computed it with an implementation other than {name}, and {} must",
            tally.independent_stake,
            total_stake.div_ceil(3)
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

/// The names of operators whose other validators complete a quorum with `present`. None of them is superfluous.
fn list_needed_operators(membership: &Membership, present: &BTreeSet<ValidatorId>) -> String {
    let absent = membership.list_active().map(|(id, _)| id).filter(|id| !present.contains(id));
    let mut needed = group_by_operator(membership, absent);
    for index in (0..needed.len()).rev() {
        let removed = needed.remove(index);
        let others = needed.iter().flat_map(|operator| &operator.validators);
        if !can_form_quorum(membership, present.iter().chain(others).copied()) {
            needed.insert(index, removed);
        }
    }
    needed.into_iter().map(|operator| operator.operator).collect::<Vec<_>>().join(", ")
}

fn describe_first_difference(status: &ReplicaStatus) -> Option<String> {
    let difference = status.first_difference?;
    let get_name = |id| status.membership.implementations.get(usize::from(id));
    Some(format!(
        "This node compared {} with {}. First differing transaction: {}. First differing account: {}.",
        get_name(difference.primary)?,
        get_name(difference.cross_check)?,
        difference.transaction_id.map_or("none".into(), |id| id.to_string()),
        difference.account.map_or("none".into(), |id| id.to_string())
    ))
}

/// The stake that `report` lacks for Q1, the operators that voted otherwise, and their command.
fn describe_missing_swaps(status: &ReplicaStatus, votes: &VoteReport, report: &ResultReport) -> String {
    let others =
        votes.results.iter().filter(|other| other.block_hash == report.block_hash && other.result != report.result);
    let operators = group_by_operator(&status.membership, others.clone().flat_map(|other| &other.validators).copied());
    let operators = operators.iter().map(|entry| format!("{} ({})", entry.operator, entry.stake));
    let stakes = others.flat_map(|other| &other.stake_by_implementation);
    let names: BTreeSet<_> = stakes.filter(|(_, stake)| **stake > 0).map(|(name, _)| name).collect();
    let commands = names.iter().map(|name| format!("`qledger swap --from {name} --operator-key \"$OPERATOR_KEY\"`"));
    format!(
        " Stake still missing for Q1: {}. Operators that would have to swap, with their stake: {}. Each runs {}.",
        (2 * report.evaluation.total_stake / 3 + 1).saturating_sub(report.evaluation.voted_stake),
        Vec::from_iter(operators).join(", "),
        Vec::from_iter(commands).join(" or ")
    )
}

fn list_remedies(status: &ReplicaStatus, votes: &VoteReport) -> Vec<String> {
    if let Some(height) = status.fork_height {
        return vec![format!(
            "Two certificates conflict at height {height}; `fork.json` in the data directory has both. The operators \
             must choose a branch, as the halt runbook describes."
        )];
    }
    let membership = &*status.membership;
    let mut remedies = Vec::new();
    let online: BTreeSet<_> = status.connected_validators.iter().copied().chain(status.validator).collect();
    if !can_form_quorum(membership, online.iter().copied()) {
        remedies.push(format!(
            "The validators connected to this node cannot form a quorum. Restarting or reconnecting the validators of \
             these operators is enough: {}.",
            list_needed_operators(membership, &online)
        ));
    }
    for report in &votes.results {
        let Some(result) = report.result else { continue };
        let voters: BTreeSet<_> = report.validators.iter().copied().collect();
        let (root, shortfalls) = (result.state_root, report.shortfalls.join("; "));
        if is_contested(votes, report) {
            let names = report.stake_by_implementation.iter().filter(|(_, stake)| **stake > 0);
            remedies.push(format!(
                "If the result of {} (state root {root:?}, receipts root {:?}) is correct, validators with another \
                 result or none must move to a correct executor with `qledger swap`, until it meets every clause. \
                 {shortfalls}.{}",
                names.map(|(name, _)| name.as_str()).collect::<Vec<_>>().join(", "),
                result.receipts_root,
                describe_missing_swaps(status, votes, report)
            ));
        } else if report.evaluation.lacks_only_independence() {
            remedies.push(format!(
                "More voters must cross-check with a second implementation. Check `executors` in their status, and \
                 replace a faulty cross-check with `qledger swap --program`. {shortfalls}."
            ));
        } else if remedies.is_empty() && !can_form_quorum(membership, voters.iter().copied()) {
            remedies.push(format!(
                "Enough validators are connected, but too few vote: they may be syncing, abstaining or diverged. \
                 Votes from these operators are enough: {}.",
                list_needed_operators(membership, &voters)
            ));
        }
    }
    if votes.results.iter().any(|report| is_contested(votes, report)) {
        remedies.extend(describe_first_difference(status));
        remedies.push("`qledger dispute` names the first transaction and account on which executors differ.".into());
    }
    if remedies.is_empty() {
        remedies.push(
            "Enough validators are connected, but they finalize no block. Check `is_abstaining`, the executors and the \
             clock on each, and the connections between them."
                .into(),
        );
    }
    remedies
}
