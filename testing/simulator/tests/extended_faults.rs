//! The triggers of bugs 401 to 407 and 893, each run with several message schedules.

use qledger_simulator::{
    Behavior, BugKind, CostModel, Counter, Coverage, ExecutorBug, Fault, Scenario, ScriptedFault, run_scenario,
    run_seeds,
};
use qledger_types::testing::DEFAULT_STAKES;

/// Runs the default network, and returns the counts of all schedules.
fn run_schedules(seed_count: u64, configure_scenario: impl Fn(&mut Scenario) + Sync) -> Coverage {
    let summary = run_seeds(0..seed_count, |seed| {
        let mut scenario = Scenario::build_fault_free(seed, DEFAULT_STAKES.into());
        configure_scenario(&mut scenario);
        run_scenario(&scenario, false)
    });
    assert_eq!(summary.violations, []);
    summary.coverage
}

/// The primary and validator 3 hold a supermajority, and miss the blocks that the standby signs.
#[test]
fn test_bug_401_replaced_primary_confirms_no_stale_read() {
    let coverage = run_schedules(8, |scenario| {
        (scenario.standby_validator, scenario.heal_ms) = (Some(0), 20_000);
        scenario.script = vec![
            (3000, ScriptedFault::Isolate { nodes: vec![0, 3], duration_ms: 15_000 }),
            (3000, ScriptedFault::Disconnect { nodes: vec![0, 3] }),
            (3000, ScriptedFault::MoveSigner { to_standby: true, detection_ms: 15_000 }),
        ];
    });
    assert!(coverage.get_count(Counter::StandbyPrecommit) > 8, "{coverage:?}");
    assert!(coverage.get_count(Counter::UnconfirmedRead) > 8, "{coverage:?}");
}

#[test]
fn test_bug_402_overlong_lane_does_not_halt_finality() {
    let coverage = run_schedules(1, |scenario| {
        scenario.stakes = vec![(0, 1), (1, 1), (2, 1), (3, 1)];
        (scenario.byzantine, scenario.behaviors) = ([3].into(), vec![Behavior::SendToNobody]);
        (scenario.small_batch_count, scenario.heal_ms, scenario.has_permanent_faults) = (65_537, 35_000, true);
        scenario.script = vec![(2000, ScriptedFault::SendSmallBatches { node: 3 })];
    });
    assert!(coverage.get_count(Counter::FinalizedFloodTransactions) >= 2048, "{coverage:?}");
}

/// Validator 3 must fetch the blocks of a load over a link of 2 Mbit/s. The transfer itself (Y13) is a model.
#[test]
fn lagging_validator_catches_up_over_a_limited_link() {
    let coverage = run_schedules(2, |scenario| {
        *scenario = Scenario::build_loaded(scenario.seed, 4, 1000, 10_000);
        scenario.stakes = DEFAULT_STAKES.into();
        (scenario.cost_model, scenario.faults) = (Some(CostModel::build_bandwidth_only()), vec![Fault::LimitedLink]);
        (scenario.mean_fault_gap_ms, scenario.heal_ms) = (u32::MAX.into(), 16_000);
        scenario.load.iter_mut().for_each(|load| load.entry_nodes = vec![0, 1]);
        scenario.script = vec![
            (2500, ScriptedFault::Crash { node: 3, downtime_ms: 12_000 }),
            (2500, ScriptedFault::SetLink { node: 3, bytes_per_second: Some(250_000) }),
        ];
    });
    assert!(coverage.get_count(Counter::BlockFetched) >= 20, "{coverage:?}");
}

/// C8: a block passes `clock_tolerance_ms` during its execution with the first skew, and before its arrival with the second.
#[test]
fn extension_covers_only_the_time_since_the_arrival_of_a_proposal() {
    for skew_ms in [7000, 12_000] {
        let coverage = run_schedules(4, |scenario| {
            (scenario.stakes, scenario.heal_ms) = (vec![(0, 62), (1, 20), (2, 18)], 120_000);
            scenario.script = vec![
                (3000, ScriptedFault::SetExecutionDelay { node: 2, delay_ms: 4800 }),
                (3000, ScriptedFault::SetClocks { nodes: vec![2], skew_ms }),
            ];
        });
        assert_eq!(coverage.get_count(Counter::PrevoteInExtension) > 0, skew_ms == 7000, "{skew_ms}: {coverage:?}");
    }
}

/// Every quorum needs the three validators.
#[test]
fn test_bug_404_slow_executor_of_a_needed_validator_finishes_its_blocks() {
    let coverage = run_schedules(4, |scenario| {
        scenario.stakes = vec![(0, 62), (1, 20), (2, 18)];
        scenario.script = vec![(3000, ScriptedFault::SetExecutionDelay { node: 2, delay_ms: 4800 })];
    });
    assert!(coverage.get_count(Counter::SlowExecution) > 8, "{coverage:?}");
}

/// The peers serve the primary when the standby takes the signer, and the standby when the primary takes it back.
#[test]
fn test_bug_405_node_without_the_signer_releases_its_peers() {
    let coverage = run_schedules(8, |scenario| {
        (scenario.standby_validator, scenario.heal_ms) = (Some(0), 20_000);
        scenario.script = vec![(3000, ScriptedFault::MoveSigner { to_standby: true, detection_ms: 4000 })];
    });
    assert!(coverage.get_count(Counter::StandbyPrecommit) > 8, "{coverage:?}");
}

#[test]
fn test_bug_406_joiner_votes_while_another_validator_is_down() {
    let coverage = run_schedules(8, |scenario| {
        (scenario.faults, scenario.mean_fault_gap_ms) = (vec![Fault::Joiner], u32::MAX.into());
        scenario.script = vec![(5000, ScriptedFault::StartJoin { absent_node: 3 })];
    });
    assert_eq!(coverage.get_count(Counter::JoinerAdded), 8);
}

/// A pause of validator 2 halts the chain, so that validator 0 holds a backlog. Every quorum needs both.
#[test]
fn test_bug_407_damaged_batches_are_fetched_again() {
    let coverage = run_schedules(8, |scenario| {
        scenario.stakes = vec![(0, 62), (1, 20), (2, 18)];
        scenario.script = vec![
            (3000, ScriptedFault::Pause { node: 2, duration_ms: 6000 }),
            (8000, ScriptedFault::DamageBatches { node: 0 }),
        ];
    });
    assert!(coverage.get_count(Counter::DamageDetected) >= 8, "{coverage:?}");
}

/// Validator 2 leaves a wrong implementation for the only third one, which no block records before the quorum has its vote.
#[test]
fn test_bug_893_round_waits_for_a_slow_validator_that_has_swapped() {
    let coverage = run_schedules(4, |scenario| {
        scenario.stakes = vec![(0, 45), (1, 30), (2, 10), (2, 10), (3, 1)];
        (scenario.heal_ms, scenario.has_permanent_faults) = (60_000, true);
        scenario.bug = Some(ExecutorBug { implementation: 2, kind: BugKind::WrongStateRoot, start_ms: 3000 });
        scenario.script = vec![
            (6000, ScriptedFault::SetExecutionDelay { node: 2, delay_ms: 1500 }),
            (6000, ScriptedFault::Swap { validator: 2, implementation: 3 }),
        ];
    });
    assert!(coverage.get_count(Counter::FinalizedBlocks) >= 4 * 20, "{coverage:?}");
}

/// The standby, node 4, is the only witness, and its messages are lost until after the failback at the heal time.
fn configure_standby_witness(scenario: &mut Scenario) {
    (scenario.standby_validator, scenario.byzantine, scenario.heal_ms) = (Some(3), [2].into(), 12_000);
    scenario.script = vec![
        (2000, ScriptedFault::MoveSigner { to_standby: true, detection_ms: 1 }),
        (9000, ScriptedFault::DropMessages { senders: vec![4], receivers: vec![0, 1, 2], duration_ms: 7500 }),
        (10_000, ScriptedFault::SubmitDoubleProposal { node: 4, proposer: 2 }),
    ];
}

#[test]
fn test_bug_1014_evidence_of_a_demoted_node_is_recorded_without_another_failover() {
    let coverage = run_schedules(8, configure_standby_witness);
    assert_eq!(coverage.get_count(Counter::DoubleProposalRecorded), 8);
    assert_eq!(coverage.get_count(Counter::SignerMoved), 2 * 8);
}
