//! Explores every state of small networks, and shows that each weakened rule is detected.

use std::collections::BTreeSet;

use qledger_model_check::*;
use qledger_types::testing::DEFAULT_STAKES;
use stateright::{Checker, HasDiscoveries, Model};

/// The properties with a counterexample (for "always") or an example (for "sometimes").
fn explore_states(network: Network, finish_when: HasDiscoveries) -> BTreeSet<&'static str> {
    let label = format!("byzantine {:?}, {} rounds", network.byzantine, network.round_count);
    let checker = network.checker().threads(2).finish_when(finish_when).spawn_dfs().join();
    println!("{label}: {} states", checker.unique_state_count());
    checker.discoveries().into_keys().collect()
}

fn assert_safe(network: Network, expected_examples: &[&'static str]) {
    assert_eq!(explore_states(network, HasDiscoveries::AnyFailures), expected_examples.iter().copied().collect());
}

fn assert_violated(network: Network, property: &'static str) {
    assert!(explore_states(network, HasDiscoveries::AnyOf([property].into())).contains(property));
}

#[test]
fn a_faulty_majority_with_two_byzantine_implementations_is_safe() {
    for byzantine in [[1, 2], [1, 3], [2, 3]] {
        assert_safe(Network::new(&DEFAULT_STAKES, &byzantine), &[FINALITY, RECOVERY, UNLOCKING]);
    }
}

#[test]
fn a_faulty_majority_with_one_byzantine_implementation_is_safe() {
    assert_safe(Network::new(&DEFAULT_STAKES, &[1]), &[FINALITY, RECOVERY, UNLOCKING]);
}

#[test]
fn a_byzantine_half_of_the_faulty_majority_is_safe() {
    let network = Network::new(&[(0, 31), (0, 31), (1, 20), (2, 11), (3, 7)], &[1]);
    assert_safe(Network { round_count: 2, ..network }, &[FINALITY, RECOVERY, UNLOCKING]);
}

#[test]
fn a_double_signing_majority_cannot_fork() {
    assert_safe(Network { swap_target: None, ..Network::new(&DEFAULT_STAKES, &[0]) }, &[FINALITY, UNLOCKING]);
}

#[test]
fn dropping_q2_forks() {
    let network = Network { swap_target: None, ..Network::new(&DEFAULT_STAKES, &[0]) };
    let is_quorum =
        |evaluation: &qledger_quorum::Evaluation| evaluation.has_supermajority && evaluation.has_independence;
    assert_violated(Network { is_quorum, ..network }, AGREEMENT);
}

#[test]
fn dropping_q3_accepts_a_wrong_result() {
    let is_quorum = |evaluation: &qledger_quorum::Evaluation| evaluation.has_supermajority && evaluation.has_diversity;
    assert_violated(Network { is_quorum, ..Network::new(&DEFAULT_STAKES, &[2, 3]) }, VALIDITY);
}

#[test]
fn ignoring_locks_forks() {
    assert_violated(Network { has_locks: false, ..Network::new(&DEFAULT_STAKES, &[2, 3]) }, AGREEMENT);
}
