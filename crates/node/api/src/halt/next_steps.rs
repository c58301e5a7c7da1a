//! What would restore finality.

use std::collections::BTreeSet;

use qledger_quorum::{VoterModel, plan_cross_checks};
use qledger_replica::ReplicaStatus;
use qledger_schema::{HaltCause, NextStep, ResultReport, VoteReport};
use qledger_types::{Membership, Validator, ValidatorId};

use super::cause::Voters;
use super::findings::has_failed_check;
use super::{group_by_operator, is_contested};
use crate::assessment::format_share;

/// `votes` lists every validator.
const MAX_LISTED_OPERATORS: usize = 8;

/// The names of operators whose other validators complete a quorum with `present`, without `excluded`. None of them is superfluous.
fn list_needed_operators(
    model: &VoterModel,
    present: &BTreeSet<ValidatorId>,
    excluded: &BTreeSet<ValidatorId>,
) -> String {
    let membership = model.recorded;
    let absent =
        membership.list_active().map(|(id, _)| id).filter(|id| !present.contains(id) && !excluded.contains(id));
    let mut needed = group_by_operator(membership, absent);
    for index in (0..needed.len()).rev() {
        let removed = needed.remove(index);
        let others = needed.iter().flat_map(|operator| &operator.validators);
        if !model.can_form_quorum(&present.iter().chain(others).copied().collect()) {
            needed.insert(index, removed);
        }
    }
    needed.into_iter().map(|operator| operator.operator).collect::<Vec<_>>().join(", ")
}

/// What else a quorum needs after `swapping` have swapped to their default targets. Empty if `working` then suffice.
fn describe_swap_shortfall(
    model: &VoterModel,
    swapping: &BTreeSet<ValidatorId>,
    working: &BTreeSet<ValidatorId>,
) -> String {
    let (current, voters) = (model.build_membership(), working | swapping);
    let abandoned = BTreeSet::from_iter(swapping.iter().filter_map(|id| Some(current.get_active(*id)?.implementation)));
    let swapped = model.apply_swaps(swapping.iter().filter_map(|id| {
        let mut candidates = plan_cross_checks(model.recorded, *id).candidates.into_iter();
        Some((*id, candidates.find(|target| !abandoned.contains(target))?))
    }));
    if swapped.can_form_quorum(&voters) {
        return String::new();
    }
    let target = (0..).zip(&current.implementations).find(|(target, _)| {
        !abandoned.contains(target)
            && current.list_active().any(|(_, validator)| validator.implementation == *target)
            && model.apply_swaps(swapping.iter().map(|id| (*id, *target))).can_form_quorum(&voters)
    });
    let requirement = if swapped.is_quorum_possible() {
        format!("the validators of {} must also vote", list_needed_operators(&swapped, &voters, &BTreeSet::new()))
    } else {
        "a patched build must be named under `[executors]`, and loaded with `qledger node reload`".into()
    };
    let alternative = target.map_or(String::new(), |(_, name)| format!(", or the swaps need `--to {name}`"));
    format!(" Swaps to the default targets do not suffice: {requirement}{alternative}.")
}

/// A validator that swaps and then falls silent raises its target's threshold, and may never return. Names the smallest
/// operator whose swap gives `working` a quorum without it.
fn build_counter_swap_step(model: &VoterModel, working: &BTreeSet<ValidatorId>) -> Option<NextStep> {
    let current = model.build_membership();
    let has_swapped = |(id, validator): (ValidatorId, &Validator)| {
        !working.contains(&id)
            && (validator.declaration_sequence > 0 || model.recorded.get_active(id) != Some(validator))
    };
    if !current.list_active().any(has_swapped) || model.can_form_quorum(working) {
        return None;
    }
    group_by_operator(&current, working.iter().copied()).into_iter().rev().find_map(|entry| {
        let (name, ids) = (0..).zip(&current.implementations).find_map(|(target, name)| {
            // `swap` refuses a validator that already runs the target.
            let needs_swap = |id: &&ValidatorId| current.get_active(**id).is_some_and(|own| own.implementation != target);
            let ids = entry.validators.iter().filter(needs_swap);
            let is_enough = model.apply_swaps(ids.clone().map(|id| (*id, target))).can_form_quorum(working);
            is_enough.then(|| (name, Vec::from_iter(ids.map(ToString::to_string)).join(",")))
        })?;
        Some(build_step(format!(
            "A missing validator has swapped. If it does not return, {} can end the halt with `qledger swap --validators \
             {ids} --to {name}`, provided that it has a correct program for {name}.",
            entry.operator
        )))
    })
}

fn list_implementation_names(membership: &Membership, validators: &BTreeSet<ValidatorId>) -> Vec<String> {
    let find_name =
        |id: &ValidatorId| membership.implementations.get(usize::from(membership.get_active(*id)?.implementation));
    Vec::from_iter(BTreeSet::from_iter(validators.iter().filter_map(find_name).cloned()))
}

/// `None` unless standing votes fail SW1, and so keep `working` from a quorum.
fn build_standing_step(model: &VoterModel, working: &BTreeSet<ValidatorId>) -> Option<NextStep> {
    let (membership, evaluation) = (model.recorded, model.evaluate_quorum(working));
    if evaluation.is_quorum() || evaluation.voted_stake == membership.sum_validator_stakes(working.iter().copied()) {
        return None;
    }
    let standing = BTreeSet::from_iter(model.list_standing_validators());
    let swap_from = list_implementation_names(membership, &standing);
    let text = format!(
        "The standing swaps from {} do not count, because too few other implementations vote. Replace them with ordinary \
         swaps.{}",
        swap_from.join(" and "),
        describe_swap_shortfall(model, &standing, working)
    );
    Some(NextStep { text, swap_from })
}

/// The validators that have swapped, and whose reported prevote is from their former executor or from before their new
/// one was ready.
fn list_outdated_voters(status: &ReplicaStatus, votes: &VoteReport) -> BTreeSet<ValidatorId> {
    let outdated = status.declarations.iter().filter(|swap| {
        let report = votes.results.iter().find(|report| report.validators.contains(&swap.validator));
        let target = status.membership.implementations.get(usize::from(swap.implementation));
        report.zip(target).is_some_and(|(report, target)| {
            report.stake_by_implementation.get(target).is_none_or(|stake| *stake == 0)
                || (report.result.is_none() && status.silent_validators.contains(&swap.validator))
        })
    });
    outdated.map(|swap| swap.validator).collect()
}

/// The swaps that would give the result of `report` a quorum. `None` if every other voter is in `outdated`.
fn build_swap_step(
    model: &VoterModel,
    working: &BTreeSet<ValidatorId>,
    votes: &VoteReport,
    report: &ResultReport,
    outdated: &BTreeSet<ValidatorId>,
) -> Option<NextStep> {
    fn list_names(report: &ResultReport) -> impl Iterator<Item = String> {
        report.stake_by_implementation.iter().filter(|(_, stake)| **stake > 0).map(|(name, _)| name.clone())
    }
    let (membership, total_stake) = (model.recorded, report.evaluation.total_stake);
    let others =
        votes.results.iter().filter(|other| other.block_hash == report.block_hash && other.result != report.result);
    let swapping = &BTreeSet::from_iter(others.flat_map(|other| &other.validators).copied()) - outdated;
    if swapping.is_empty() {
        return None;
    }
    let swap_from = list_implementation_names(&model.build_membership(), &swapping);
    let operators = group_by_operator(membership, swapping.iter().copied());
    let listed = operators.iter().take(MAX_LISTED_OPERATORS);
    let listed = listed.map(|entry| format!("{} ({})", entry.operator, format_share(entry.stake, total_stake)));
    let omitted =
        (operators.len() > MAX_LISTED_OPERATORS).then(|| format!("{} more", operators.len() - MAX_LISTED_OPERATORS));
    let required = match (2 * total_stake / 3 + 1).saturating_sub(report.evaluation.voted_stake) {
        0 => "more validators".into(),
        stake => format!("at least {} of the stake", format_share(stake, total_stake)),
    };
    let mut text = format!(
        "If the result of {} is correct, {required} must swap from {}. Operators: {}.",
        Vec::from_iter(list_names(report)).join(", "),
        swap_from.join(" or "),
        Vec::from_iter(listed.chain(omitted)).join(", ")
    );
    let remaining_count = membership.implementations.len().saturating_sub(swap_from.len());
    let min_count = usize::from(membership.parameters.min_implementations);
    if remaining_count < min_count {
        let patch_count = min_count - remaining_count;
        text += &format!(
            " Swaps alone do not suffice, because {min_count} implementations must agree: {patch_count} of these must \
             be patched, named under `[executors]`, and loaded with `qledger node reload`."
        );
    } else {
        text += &describe_swap_shortfall(model, &swapping, &(working | outdated));
    }
    Some(NextStep { text, swap_from })
}

fn build_step(text: impl Into<String>) -> NextStep {
    NextStep { text: text.into(), swap_from: Vec::new() }
}

pub(super) fn list_next_steps(
    status: &ReplicaStatus,
    votes: &VoteReport,
    voters: &Voters,
    cause: Option<HaltCause>,
) -> Vec<NextStep> {
    if let Some(height) = status.fork_height {
        return vec![build_step(format!(
            "Two certificates conflict at height {height}; `fork.json` in the data directory has both. The operators \
             must choose a branch with a restart manifest (docs/operating/recovery.md)."
        ))];
    }
    let is_absent = |id: &ValidatorId| Some(*id) != status.validator && !status.connected_validators.contains(id);
    let absent =
        group_by_operator(&status.membership, status.membership.list_active().map(|(id, _)| id).filter(is_absent));
    let absent_names = absent.into_iter().map(|operator| operator.operator).collect::<Vec<_>>().join(", ");
    let absent_advice = format!("Start or reconnect the validators of these operators: {absent_names}.");
    if status.requires_manifest {
        let cause = "without a complete signing record could form a quorum, so a final block may be missing. Start every \
                     node that has data, and then restart the chain with a manifest (docs/operating/recovery.md).";
        // Empty disks look like a new network, which needs no manifest (F10).
        if status.network_height == 0 && !absent_names.is_empty() {
            return vec![
                build_step(format!("A new network starts once all of its validators are connected. {absent_advice}")),
                build_step(format!("If this network has run before: validators {cause}")),
            ];
        }
        return vec![build_step(format!("Validators {cause}"))];
    }
    if status.validator.is_none() {
        return vec![build_step("An observer gets no votes. A validator's status shows what would restore finality.")];
    }
    let &Voters { ref model, ref online, ref working, is_dispute, ref dissenters } = voters;
    let (mut steps, outdated) = (Vec::new(), list_outdated_voters(status, votes));
    if !model.is_quorum_possible() {
        steps.push(build_step(format!(
            "The current swaps leave no possible quorum, because {} implementations must each hold 2% of the stake. \
             Validators must swap to an implementation that has less, with `qledger swap --to`.",
            status.membership.parameters.min_implementations
        )));
    } else if !model.can_form_quorum(online) {
        steps.push(build_step(format!(
            "The validators connected to this node cannot form a quorum. Restarting or reconnecting the validators of \
             these operators is enough: {}.",
            list_needed_operators(model, online, dissenters)
        )));
    } else if !is_dispute && status.is_abstaining && !absent_names.is_empty() {
        steps.push(build_step(format!(
            "This validator has no complete signing record, so it votes only once the others finalize a block or every \
             validator has answered it. {absent_advice}"
        )));
    } else if !is_dispute && !model.can_form_quorum(working) {
        steps.push(build_step(format!(
            "Enough validators are connected, but too few vote; each one's status has the cause. Votes from these \
             operators are enough: {}.",
            list_needed_operators(model, working, dissenters)
        )));
    }
    if cause == Some(HaltCause::MissingBatches) {
        steps.push(build_step(
            "This node lacks batches of the proposed blocks, and no peer has supplied them. Start every node that may have \
             them. If none has, restart the chain with a manifest (docs/operating/recovery.md).",
        ));
    }
    if !outdated.is_empty() {
        steps.push(build_step(format!(
            "Validators with {} of the stake have swapped, and this node has no result from their new executors yet. If \
             none follows, each one's status has the cause.",
            format_share(status.membership.sum_validator_stakes(outdated.iter().copied()), status.membership.sum_stake())
        )));
    }
    steps.extend(build_counter_swap_step(model, working).filter(|_| !is_dispute));
    steps.extend(build_standing_step(model, working));
    for report in votes.results.iter().filter(|report| report.result.is_some() && !has_failed_check(status, report)) {
        let voters: BTreeSet<_> = report.validators.iter().copied().collect();
        if voters.is_subset(&outdated) || voters.is_subset(dissenters) {
            continue;
        }
        if is_dispute && is_contested(votes, report) {
            steps.extend(build_swap_step(model, working, votes, report, &outdated));
        } else if report.evaluation.lacks_only_independence() {
            steps.push(build_step(format!(
                "More voters must cross-check with a second implementation. Check `executors` in their status, and \
                 replace a faulty cross-check in `[executors.NAME]` and restart that node. {}.",
                report.shortfalls.join("; ")
            )));
        } else if steps.is_empty() && !model.can_form_quorum(&voters) {
            steps.push(build_step(format!(
                "Enough validators report no fault, but too few have voted in this round. One that has just restarted \
                 votes in the next round. Otherwise its log has the cause of each failed round, such as a late executor \
                 or missing batches. Votes from these operators are enough: {}.",
                list_needed_operators(model, &voters, dissenters)
            )));
        }
    }
    if is_dispute || status.violation.is_some() {
        steps.push(build_step(
            "To confirm which result is correct, replay the block on every executor, as the halt runbook describes.",
        ));
    }
    if steps.is_empty() {
        steps.push(build_step(
            "Enough validators are connected, but they finalize no block. Check the status and the clock of each, and \
             the connections between them.",
        ));
    }
    if !dissenters.is_empty() {
        steps.push(build_step(format!(
            "Validators with {} of the stake prevoted another result or none. A quorum does not need them.",
            format_share(
                status.membership.sum_validator_stakes(dissenters.iter().copied()),
                status.membership.sum_stake()
            )
        )));
    }
    steps
}
