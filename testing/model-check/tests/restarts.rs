//! Explores every state of three production signers with restart manifests. The patches `testing/defects/restart-*` must
//! fail these tests.

use std::collections::BTreeSet;

use qledger_model_check::AGREEMENT;
use qledger_model_check::restarts::Manifest::{First, Rival, Second, Unapproved};
use qledger_model_check::restarts::Step::{LoseRecord, Restart};
use qledger_model_check::restarts::{AUTHORIZATION, NO_FALSE_EVIDENCE, NO_SILENT_RESTART, RESTART, REVERSAL, Restarts};
use qledger_types::testing::DEFAULT_STAKES;
use stateright::{Checker, HasDiscoveries, Model};

/// Validator 0 and the Byzantine one hold at most two thirds, so that a lost record has a bound on its rounds.
const STAKES: [(u8, u64); 4] = [(0, 55), (1, 22), (2, 16), (3, 7)];

fn assert_safe(model: Restarts, expected_discoveries: &[&str]) {
    let failures = [AGREEMENT, NO_FALSE_EVIDENCE, AUTHORIZATION, NO_SILENT_RESTART];
    let checker = model.checker().finish_when(HasDiscoveries::AnyOf(failures.into())).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    let discoveries = checker.discoveries();
    for (name, path) in discoveries.iter().filter(|(name, _)| failures.contains(name)) {
        println!("violated: {name}: {:?}", path.clone().into_actions());
    }
    assert_eq!(BTreeSet::from_iter(discoveries.keys()), BTreeSet::from_iter(expected_discoveries));
}

#[test]
fn missed_repeated_or_unapproved_manifest_causes_no_fork_and_no_evidence() {
    assert_safe(Restarts::new(&DEFAULT_STAKES, &[First, Unapproved], &[]), &[RESTART, REVERSAL]);
}

#[test]
fn competing_manifests_of_one_incarnation_open_no_slot_twice() {
    assert_safe(Restarts::new(&DEFAULT_STAKES, &[First, Rival], &[(0, Restart)]).lose_all_records(), &[RESTART]);
}

#[test]
fn competing_manifests_of_two_incarnations_are_ordered() {
    assert_safe(Restarts::new(&DEFAULT_STAKES, &[First, Second], &[]).lose_all_records(), &[RESTART, REVERSAL]);
}

#[test]
fn manifest_that_is_repeated_after_another_loss_opens_no_slot_twice() {
    assert_safe(Restarts::new(&STAKES, &[First], &[(0, LoseRecord)]).lose_all_records(), &[RESTART]);
}

#[test]
fn locks_hold_within_an_incarnation() {
    assert_safe(Restarts::new(&DEFAULT_STAKES, &[First], &[]).lose_all_records().add_round(), &[RESTART]);
}
