//! What a swap would do to the quorum rule.

use std::collections::{BTreeMap, BTreeSet};

use qledger_node::admin::AdminStatus;
use qledger_quorum::{Evaluation, Voter, evaluate_quorum};
use qledger_types::{ImplementationId, Membership, ValidatorId};

use crate::output::{format_share, print_line};

/// The new implementation of each swapped validator.
pub type Targets = BTreeMap<ValidatorId, ImplementationId>;

fn apply_targets(membership: &Membership, targets: &Targets) -> Membership {
    let mut membership = membership.clone();
    for (id, validator) in (0..).zip(&mut membership.validators) {
        validator.entry.implementation = targets.get(&id).copied().unwrap_or(validator.implementation);
    }
    membership
}

fn evaluate_voters(membership: &Membership, voters: &BTreeSet<ValidatorId>) -> Evaluation {
    evaluate_quorum(membership, voters.iter().copied().map(Voter::assume_best_case))
}

fn list_stakes(membership: &Membership) -> Vec<u64> {
    evaluate_quorum(membership, []).implementations.iter().map(|tally| tally.registered_stake).collect()
}

/// The connected validators that are swapped or already run an implementation that nobody leaves.
fn list_agreeing_voters(status: &AdminStatus, current: &Membership, targets: &Targets) -> BTreeSet<ValidatorId> {
    let get_implementation = |id: &ValidatorId| current.get_active(*id).map(|validator| validator.implementation);
    let abandoned: BTreeSet<_> = targets.keys().map(get_implementation).collect();
    let connected = status.connected_validators.iter().copied();
    connected.filter(|id| !abandoned.contains(&get_implementation(id))).chain(targets.keys().copied()).collect()
}

pub fn print_effect(status: &AdminStatus, targets: &Targets, suggested: &Targets) {
    let mut declarations = status.declarations.clone();
    declarations.sort_by_key(|declaration| declaration.sequence);
    let declared = declarations.iter().map(|declaration| (declaration.validator, declaration.implementation));
    let current = apply_targets(&status.membership, &declared.collect());
    let (swapped, total_stake) = (apply_targets(&current, targets), current.sum_stake());

    print_line!("implementation  stake now  after the swap");
    for ((name, before), after) in current.implementations.iter().zip(list_stakes(&current)).zip(list_stakes(&swapped))
    {
        print_line!("{name:<14}  {:>9}  {:>14}", format_share(before, total_stake), format_share(after, total_stake));
    }

    let voters = list_agreeing_voters(status, &current, targets);
    let evaluation = evaluate_voters(&swapped, &voters);
    let format_verdict = |holds| if holds { "holds" } else { "FAILS" };
    print_line!("\nIf the swapped validators agree with the connected validators of the other implementations:");
    print_line!(
        "  Q1 {}: {} of the stake votes, and over 2/3 must",
        format_verdict(evaluation.has_supermajority),
        format_share(evaluation.voted_stake, total_stake)
    );
    print_line!(
        "  Q2 {}: {} implementations agree, and {} must",
        format_verdict(evaluation.has_diversity),
        evaluation.implementations.iter().filter(|tally| tally.agrees).count(),
        current.parameters.min_implementations
    );
    let largest_voted = evaluation.implementations.iter().map(|tally| tally.voted_stake).max().unwrap_or(0);
    print_line!(
        "  Q3 {}: {} votes outside the largest implementation, and cross-checks raise that to {}; 1/3 must",
        format_verdict(evaluation.has_independence),
        format_share(evaluation.voted_stake - largest_voted, total_stake),
        format_share(evaluation.voted_stake, total_stake)
    );
    print_suggestion(&current, targets, suggested);
}

/// The most diverse choice is the one that leaves the smallest largest implementation.
fn print_suggestion(current: &Membership, targets: &Targets, suggested: &Targets) {
    let find_largest_stake = |targets: &Targets| list_stakes(&apply_targets(current, targets)).into_iter().max();
    let is_abandoned = |id| targets.keys().any(|key| current.validators[usize::from(*key)].implementation == id);
    let single_targets = (0..).zip(&current.implementations).filter(|(id, _)| !is_abandoned(*id)).map(|(id, name)| {
        (format!("--to {name}"), find_largest_stake(&targets.keys().map(|validator| (*validator, id)).collect()))
    });
    let spread = ("each validator's cross-check (omit --to)".to_owned(), find_largest_stake(suggested));
    if let Some((choice, Some(stake))) = single_targets.chain([spread]).min_by_key(|(_, stake)| *stake) {
        let share = format_share(stake, current.sum_stake());
        print_line!("\nMost diverse target: {choice}, which leaves no implementation above {share}.");
    }
}
