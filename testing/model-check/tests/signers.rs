//! Explores every state of three production signers. The patches `testing/defects/signer-*` must fail these tests.

use std::collections::BTreeSet;

use qledger_model_check::signers::Step::{LoseRecord, Restart};
use qledger_model_check::signers::{NO_EQUIVOCATION, RESUMPTION, Signers};
use qledger_model_check::{AGREEMENT, UNLOCKING};
use qledger_types::testing::DEFAULT_STAKES;
use stateright::{Checker, HasDiscoveries, Model};

const EQUAL_STAKES: [(u8, u64); 4] = [(0, 25), (1, 25), (2, 25), (3, 25)];

fn assert_safe(model: Signers, expected_discoveries: &[&str]) {
    let failures = [AGREEMENT, NO_EQUIVOCATION].into_iter().filter(|name| !expected_discoveries.contains(name));
    let checker = model.checker().finish_when(HasDiscoveries::AnyOf(failures.collect())).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    let discoveries = checker.discoveries();
    for (name, path) in discoveries.iter().filter(|(name, _)| !expected_discoveries.contains(name)) {
        println!("violated: {name}: {:?}", path.clone().into_actions());
    }
    assert_eq!(BTreeSet::from_iter(discoveries.keys()), BTreeSet::from_iter(expected_discoveries));
}

#[test]
fn arbitrary_callers_cannot_fork() {
    assert_safe(Signers::new(&EQUAL_STAKES, &[0, 1, 2], &[]), &[UNLOCKING]);
}

#[test]
fn restarts_of_every_signer_cannot_fork() {
    let faults = [(0, Restart), (1, Restart), (2, Restart)];
    assert_safe(Signers::new(&DEFAULT_STAKES, &[0, 2], &faults), &[UNLOCKING, RESUMPTION]);
}

#[test]
fn a_lost_record_of_the_majority_cannot_fork() {
    let stakes = [(0, 55), (1, 22), (2, 16), (3, 7)];
    assert_safe(Signers::new(&stakes, &[0, 2], &[(0, LoseRecord)]), &[UNLOCKING, RESUMPTION]);
}

/// Together they sign round certificates that no responder has seen, so nothing bounds the lost rounds.
#[test]
fn a_lost_record_and_byzantine_stake_above_two_thirds_equivocate_but_cannot_fork() {
    let model = Signers::new(&DEFAULT_STAKES, &[0, 2], &[(0, LoseRecord)]);
    assert_safe(model, &[UNLOCKING, RESUMPTION, NO_EQUIVOCATION]);
}

#[test]
fn a_fault_in_a_round_or_height_that_no_peer_has_reached_causes_no_equivocation() {
    for fault in [LoseRecord, Restart] {
        assert_safe(Signers::new(&DEFAULT_STAKES, &[1], &[(0, fault), (0, Restart)]).add_next_height(), &[]);
    }
}
