//! What a swap would do to the quorum rule.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use qledger_quorum::{Voter, can_form_quorum, evaluate_quorum, list_implementation_stakes};
use qledger_types::{ImplementationId, Membership, ValidatorId};

use crate::output::{format_share, print_line, print_progress};

/// The new implementation of each swapped validator.
pub type Targets = BTreeMap<ValidatorId, ImplementationId>;

pub fn apply_targets(membership: &Membership, targets: &Targets) -> Membership {
    let mut membership = membership.clone();
    for (id, validator) in (0..).zip(&mut membership.validators) {
        validator.entry.implementation = targets.get(&id).copied().unwrap_or(validator.implementation);
    }
    membership
}

/// Whether all validators together would be a quorum.
fn is_quorum_possible(membership: &Membership) -> bool {
    can_form_quorum(membership, membership.list_active().map(|(id, _)| id))
}

/// Refuses the swap that makes a quorum impossible. Once it is impossible, any swap may be a step of the recovery.
pub fn check_quorum_remains(current: &Membership, targets: &Targets, allow_no_quorum: bool) -> Result<()> {
    if is_quorum_possible(&apply_targets(current, targets)) {
        return Ok(());
    }
    let count = current.parameters.min_implementations;
    let problem =
        format!("this swap leaves no possible quorum: {count} implementations must each hold 2% of all stake");
    ensure!(
        allow_no_quorum || !is_quorum_possible(current),
        "{problem}. Nothing was swapped. Choose another --to or fewer validators, or add --allow-no-quorum to halt \
         finality until a further swap"
    );
    print_progress!("warning: {problem}. Finality halts until a further swap");
    Ok(())
}

/// The connected validators that are swapped or already run an implementation that nobody leaves.
fn list_agreeing_voters(current: &Membership, connected: &[ValidatorId], targets: &Targets) -> BTreeSet<ValidatorId> {
    let get_implementation = |id: &ValidatorId| current.get_active(*id).map(|validator| validator.implementation);
    let abandoned: BTreeSet<_> = targets.keys().map(get_implementation).collect();
    let connected = connected.iter().copied();
    connected.filter(|id| !abandoned.contains(&get_implementation(id))).chain(targets.keys().copied()).collect()
}

pub fn print_effect(current: &Membership, connected: &[ValidatorId], targets: &Targets, suggested: &Targets) {
    let (swapped, total_stake) = (apply_targets(current, targets), current.sum_stake());
    let [stakes_before, stakes_after] = [current, &swapped].map(list_implementation_stakes);
    print_line!("implementation  stake now  after the swap");
    for ((name, before), after) in current.implementations.iter().zip(stakes_before).zip(stakes_after) {
        print_line!("{name:<14}  {:>9}  {:>14}", format_share(before, total_stake), format_share(after, total_stake));
    }

    let voters = list_agreeing_voters(current, connected, targets);
    let evaluation = evaluate_quorum(&swapped, voters.into_iter().map(Voter::assume_best_case));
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
    print_suggestion(current, targets, suggested);
}

/// The most diverse choice leaves a possible quorum, and the smallest largest implementation.
fn print_suggestion(current: &Membership, targets: &Targets, suggested: &Targets) {
    let find_largest_stake = |targets: &Targets| {
        let swapped = Some(apply_targets(current, targets)).filter(is_quorum_possible)?;
        list_implementation_stakes(&swapped).into_iter().max()
    };
    let is_abandoned = |id| targets.keys().any(|key| current.validators[usize::from(*key)].implementation == id);
    let single_targets = (0..).zip(&current.implementations).filter(|(id, _)| !is_abandoned(*id)).map(|(id, name)| {
        (format!("--to {name}"), find_largest_stake(&targets.keys().map(|validator| (*validator, id)).collect()))
    });
    let spread = ("each validator's cross-check (omit --to)".to_owned(), find_largest_stake(suggested));
    let choices = single_targets.chain([spread]).filter_map(|(choice, stake)| Some((choice, stake?)));
    if let Some((choice, stake)) = choices.min_by_key(|(_, stake)| *stake) {
        let share = format_share(stake, current.sum_stake());
        print_line!("\nMost diverse target: {choice}, which leaves no implementation above {share}.");
    }
}
