//! What a swap would do to the quorum rule.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use qledger_quorum::{VoterModel, list_implementation_stakes};
use qledger_types::{ImplementationId, Membership, SwapState, ValidatorId};

use super::availability::Availability;
use crate::output::{format_share, print_line, print_progress};

/// The new implementation of each swapped validator.
pub type Targets = BTreeMap<ValidatorId, ImplementationId>;

/// Refuses the swap that makes a quorum impossible. Once it is impossible, any swap may be a step of the recovery.
pub fn check_quorum_remains(model: &VoterModel, targets: &Targets, allow_no_quorum: bool) -> Result<()> {
    let swapped = model.apply_swaps(targets.clone());
    if swapped.is_quorum_possible() {
        return Ok(());
    }
    let count = model.recorded.parameters.min_implementations;
    let mut problem =
        format!("this swap leaves no possible quorum: {count} implementations must each hold 2% of all stake");
    if swapped.clone().assume_usable_programs().is_quorum_possible() {
        problem = "this swap leaves no possible quorum: Q3 needs cross-checks whose programs are unusable".into();
    } else if swapped.list_standing_validators().next().is_some() {
        problem += ", and a validator with an active standing swap counts for none";
    }
    ensure!(
        allow_no_quorum || !model.is_quorum_possible(),
        "{problem}. Nothing was swapped. Choose another --to or fewer validators, or add --allow-no-quorum to halt \
         finality until a further swap"
    );
    print_progress!("warning: {problem}. Finality halts until a further swap");
    Ok(())
}

/// Those of `voters` that are swapped or already run an implementation that nobody leaves.
fn list_agreeing_voters(
    current: &Membership,
    mut voters: BTreeSet<ValidatorId>,
    targets: &Targets,
) -> BTreeSet<ValidatorId> {
    let get_implementation = |id: &ValidatorId| current.get_active(*id).map(|validator| validator.implementation);
    let abandoned: BTreeSet<_> = targets.keys().map(get_implementation).collect();
    voters.retain(|id| targets.contains_key(id) || !abandoned.contains(&get_implementation(id)));
    voters
}

pub fn print_effect(
    model: &VoterModel,
    states: &[SwapState],
    availability: &Availability,
    targets: &Targets,
    suggested: &Targets,
) {
    let current = &model.build_membership();
    let (swapped, total_stake) = (model.apply_swaps(targets.clone()), current.sum_stake());
    let [stakes_before, stakes_after] = [current, &swapped.build_membership()].map(list_implementation_stakes);
    print_line!("implementation  stake now  after the swap");
    for ((name, before), after) in current.implementations.iter().zip(stakes_before).zip(stakes_after) {
        print_line!("{name:<14}  {:>9}  {:>14}", format_share(before, total_stake), format_share(after, total_stake));
    }

    let voters = list_agreeing_voters(current, availability.list_voters(model, states, targets), targets);
    let evaluation = swapped.evaluate_lasting_quorum(&voters);
    let format_verdict = |holds| if holds { "holds" } else { "FAILS" };
    let assumption = if availability.is_known() { "" } else { ", and all vote, which no listed node knows" };
    print_line!(
        "\nIf the swapped validators agree with the voting validators of the other implementations{assumption}:"
    );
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
    let independent_stake = evaluation.implementations.iter().map(|tally| tally.independent_stake).min().unwrap_or(0);
    print_line!(
        "  Q3 {}: {} votes outside the largest implementation, and cross-checks raise that to {}; 1/3 must",
        format_verdict(evaluation.has_independence),
        format_share(evaluation.voted_stake - largest_voted, total_stake),
        format_share(independent_stake, total_stake)
    );
    let everyone = current.list_active().map(|(id, _)| id).collect();
    let [before, after] = [model, &swapped].map(|model| format_share(model.compute_margin(&everyone), total_stake));
    print_line!("With every validator voting, the halt margin is {before} now, and {after} after the swap.");
    print_suggestion(model, states, targets, suggested);
}

/// The most diverse choice leaves a possible quorum, and the smallest largest implementation.
fn print_suggestion(model: &VoterModel, states: &[SwapState], targets: &Targets, suggested: &Targets) {
    let current = model.build_membership();
    let find_largest_stake = |targets: &Targets| {
        let swapped =
            Some(model.apply_swaps(targets.clone())).filter(VoterModel::is_quorum_possible)?.build_membership();
        list_implementation_stakes(&swapped).into_iter().max()
    };
    let is_abandoned = |id| targets.keys().any(|key| current.validators[usize::from(*key)].implementation == id);
    let is_refused = |id| {
        let mut selected = states.iter().filter(|state| targets.contains_key(&state.validator));
        selected.any(|state| state.contradicted.contains(id) || state.unusable.contains(id))
    };
    let has_stake = |id| current.list_active().any(|(_, validator)| validator.implementation == id);
    let is_candidate = |id| has_stake(id) && !is_abandoned(id) && !is_refused(id);
    let single_targets = (0..).zip(&current.implementations).filter(|(id, _)| is_candidate(*id)).map(|(id, name)| {
        (format!("--to {name}"), find_largest_stake(&targets.keys().map(|validator| (*validator, id)).collect()))
    });
    let spread = ("each validator's cross-check (omit --to)".to_owned(), find_largest_stake(suggested));
    let choices = single_targets.chain([spread]).filter_map(|(choice, stake)| Some((choice, stake?)));
    if let Some((choice, stake)) = choices.min_by_key(|(_, stake)| *stake) {
        let share = format_share(stake, current.sum_stake());
        print_line!("\nMost diverse target: {choice}, which leaves no implementation above {share}.");
    }
}
