//! The cost of a block with honest and with Byzantine vote collectors.

use qledger_replica::list_collectors;
use qledger_simulator::{Behavior, Counter, Coverage, Scenario, run_scenario};
use qledger_types::Hash;
use qledger_types::testing::build_genesis;

const VALIDATOR_COUNT: u64 = 36;
const COLLECTOR_COUNT: usize = 11;

/// Runs about 14 heights, which have the same collectors.
fn run_network(seed: u64, byzantine_collector_count: usize, behaviors: &[Behavior]) -> Coverage {
    let stakes = Vec::from_iter((0..VALIDATOR_COUNT).map(|id| ((id % 4) as u8, 10)));
    let registry = build_genesis(&stakes, Hash::ZERO, 1).build_tip().registry;
    let collectors = list_collectors(&registry.membership, 1);
    assert_eq!(collectors.len(), COLLECTOR_COUNT);
    let mut scenario = Scenario::build_fault_free(seed, stakes);
    scenario.byzantine = collectors.into_iter().take(byzantine_collector_count).collect();
    scenario.behaviors = behaviors.into();
    scenario.has_permanent_faults = true;
    let outcome = run_scenario(&scenario, false);
    assert_eq!(outcome.violation, None);
    outcome.coverage
}

#[test]
fn byzantine_collectors_cost_at_most_one_block() {
    let honest = run_network(1, 0, &[]);
    let block_count = honest.get_count(Counter::FinalizedBlocks);
    assert_eq!(honest.get_count(Counter::VoteBroadcast), 0);
    for byzantine_collector_count in [COLLECTOR_COUNT - 1, COLLECTOR_COUNT] {
        let coverage = run_network(1, byzantine_collector_count, &[Behavior::CorruptCollector]);
        assert!(coverage.get_count(Counter::WithheldCertificate) > 0, "{coverage:?}");
        assert!(coverage.get_count(Counter::FinalizedBlocks) + 1 >= block_count, "{coverage:?}");
        assert_eq!(coverage.get_count(Counter::RoundFailedAfterStart), 0);
    }
}

#[test]
fn test_bug_1386_no_round_fails_if_all_collectors_are_byzantine() {
    for seed in [0, 7] {
        let coverage = run_network(seed, COLLECTOR_COUNT, &[Behavior::CorruptCollector]);
        assert_eq!(coverage.get_count(Counter::RoundFailedAfterStart), 0, "seed {seed}");
    }
}

#[test]
fn byzantine_collectors_hide_no_double_proposal() {
    let coverage = run_network(1, COLLECTOR_COUNT, &[Behavior::CorruptCollector, Behavior::Equivocate]);
    assert!(coverage.get_count(Counter::DoubleProposalRecorded) > 0, "{coverage:?}");
}
