//! The seeded subset of the simulation that runs with every test suite.

use qledger_simulator::{Counter, Scenario, run_scenario};
use qledger_types::testing::DEFAULT_STAKES;

#[test]
fn fault_free_network_finalizes_transfers() {
    let outcome = run_scenario(&Scenario::build_fault_free(0, DEFAULT_STAKES.into()), false);
    assert_eq!(outcome.violation, None);
    assert!(outcome.coverage.get_count(Counter::FinalizedBlocks) >= 10, "{:?}", outcome.coverage);
    assert!(outcome.coverage.get_count(Counter::FinalizedTransactions) >= 50, "{:?}", outcome.coverage);
}
