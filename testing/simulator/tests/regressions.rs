//! Scenario families that force the faults behind a bug that the simulation found. Only the test of bug 1183 pins a
//! generated seed: one RNG draws every delay, so any change in message order gives that seed another schedule.

use qledger_simulator::{
    Behavior, BugKind, Counter, ExecutorBug, Fault, Scenario, ScriptedFault, run_scenario, run_seeds,
};
use qledger_types::testing::DEFAULT_STAKES;

/// Runs `seed_count` seeds of the default network after `configure_scenario` has added its faults.
fn assert_no_violation(seed_count: u64, configure_scenario: impl Fn(&mut Scenario) + Sync) {
    let summary = run_seeds(0..seed_count, |seed| {
        let mut scenario = Scenario::build_fault_free(seed, DEFAULT_STAKES.into());
        configure_scenario(&mut scenario);
        run_scenario(&scenario, false)
    });
    assert_eq!(summary.violations, []);
}

#[test]
fn faulty_cross_check_does_not_block_independence() {
    for kind in [BugKind::WrongStateRoot, BugKind::Crash, BugKind::Hang] {
        assert_no_violation(4, |scenario| {
            scenario.settings.warm_cross_checks = false;
            scenario.bug = Some(ExecutorBug { implementation: 3, kind, start_ms: 0 });
            scenario.has_permanent_faults = true;
        });
    }
}

#[test]
fn false_round_in_a_recovery_answer_does_not_halt_the_chain() {
    assert_no_violation(40, |scenario| {
        scenario.byzantine = [3].into();
        scenario.behaviors = vec![Behavior::ForgeReplies];
        scenario.faults = vec![Fault::Crash];
    });
}

#[test]
fn largest_lane_sequence_does_not_panic() {
    assert_no_violation(10, |scenario| {
        scenario.byzantine = [3].into();
        scenario.behaviors = vec![Behavior::Flood];
    });
}

#[test]
fn prevote_from_before_its_sender_joined_does_not_panic() {
    assert_no_violation(200, |scenario| {
        scenario.byzantine = [4].into();
        scenario.behaviors = vec![Behavior::Collude];
        scenario.faults = vec![Fault::MembershipChange, Fault::Delay];
        scenario.mean_fault_gap_ms = 300;
    });
}

/// The validators swap over 256 times in total, and each stays under its own sequence limit.
#[test]
fn operator_counts_declaration_sequences_per_validator() {
    assert_no_violation(2, |scenario| {
        scenario.faults = vec![Fault::Swap];
        scenario.mean_fault_gap_ms = 100;
        scenario.heal_ms = 20_000;
    });
}

/// A flooder outside the membership is an observer, and forwards its accumulated intake.
#[test]
fn flood_through_an_observer_does_not_block_honest_lanes() {
    assert_no_violation(60, |scenario| {
        scenario.use_small_quotas();
        scenario.byzantine = [3, 4].into();
        scenario.behaviors = vec![Behavior::FloodLanes];
        scenario.faults = vec![Fault::MembershipChange];
        scenario.mean_fault_gap_ms = 300;
        scenario.heal_ms = 20_000;
    });
}

#[test]
fn node_returns_after_its_peers_have_rotated_their_keys_and_pruned_their_blocks() {
    assert_no_violation(20, |scenario| {
        scenario.add_long_outage();
        scenario.faults = vec![Fault::KeyRotation];
    });
}

/// Four validators with equal stakes, of which validator 1 floods its lane for ever.
fn configure_permanent_flood(scenario: &mut Scenario) {
    scenario.stakes = vec![(0, 30_000), (1, 30_000), (2, 30_000), (3, 30_000)];
    scenario.use_small_quotas();
    (scenario.max_latency_ms, scenario.has_permanent_faults) = (2, true);
    (scenario.byzantine, scenario.behaviors) = ([1].into(), vec![Behavior::FloodLanes]);
}

/// Panics with `known issue {bug_number}` if a correct validator signs nothing after the heal.
fn assert_all_vote_during_flood(bug_number: u32, configure_scenario: impl Fn(&mut Scenario) + Sync) {
    let summary = run_seeds(0..32, |seed| {
        let mut scenario = Scenario::build_fault_free(seed, DEFAULT_STAKES.into());
        configure_permanent_flood(&mut scenario);
        configure_scenario(&mut scenario);
        run_scenario(&scenario, false)
    });
    let (known, other): (Vec<_>, Vec<_>) =
        summary.violations.iter().partition(|(_, violation)| violation.ends_with("does not vote"));
    assert!(other.is_empty(), "{other:?}");
    assert!(known.is_empty(), "known issue {bug_number} in {} schedules: {known:?}", known.len());
}

/// The flood leaves no block empty, and the others finalize each one long before node 4 has executed it.
#[test]
#[should_panic(expected = "known issue 978")]
fn test_bug_978_slow_validator_votes_during_a_flood() {
    assert_all_vote_during_flood(978, |scenario| {
        scenario.stakes.push((1, 100));
        scenario.script = vec![(1000, ScriptedFault::SetExecutionDelay { node: 4, delay_ms: 4800 })];
    });
}

/// The limit of bug 978: from 10 s on, implementation 0 gives no result, so every quorum needs node 3.
#[test]
fn slow_validator_votes_during_a_flood_once_the_quorum_needs_it() {
    assert_no_violation(8, |scenario| {
        configure_permanent_flood(scenario);
        scenario.heal_ms = 15_000;
        scenario.bug = Some(ExecutorBug { implementation: 0, kind: BugKind::Crash, start_ms: 10_000 });
        scenario.script = vec![(1000, ScriptedFault::SetExecutionDelay { node: 3, delay_ms: 4800 })];
        // A flood outlasts the heal only if the honest validators can form a quorum.
        scenario.stakes[1].1 = 100;
        scenario.stakes.push((1, 30_000));
    });
}

/// The others finalize each block before the validator without the lane requests its batches.
#[test]
fn test_bug_979_validator_votes_while_a_lane_is_withheld_from_it() {
    assert_all_vote_during_flood(979, |scenario| {
        (scenario.block_interval_ms, scenario.heal_ms) = (200, 15_000);
        (scenario.max_sync_ms, scenario.max_execution_ms) = (2, 2);
        scenario.behaviors.extend([Behavior::WithholdLane, Behavior::Equivocate]);
        scenario.script = vec![(1000, ScriptedFault::Crash { node: 0, downtime_ms: 12_000 })];
    });
}

/// With this seed, c2c08686 left node 1 five heights behind after a restart on a link of 100 kB/s. The seed no longer
/// reproduces that, so a unit test of the replica's recovery forces its cause.
#[test]
fn test_bug_1183_validator_with_a_limited_link_recovers_after_a_restart() {
    assert_eq!(run_scenario(&Scenario::generate(420_190_252, None), false).violation, None);
}

#[test]
fn upgrade_is_activated_without_warm_cross_checks() {
    let summary = run_seeds(0..8, |seed| {
        let mut scenario = Scenario::build_fault_free(seed, DEFAULT_STAKES.into());
        (scenario.rules, scenario.settings.warm_cross_checks) = (None, false);
        scenario.faults = vec![Fault::MembershipChange];
        run_scenario(&scenario, false)
    });
    assert_eq!(summary.violations, []);
    assert!(summary.coverage.get_count(Counter::RulesUpgraded) > 0, "{:?}", summary.coverage);
}

#[test]
fn test_bug_1430_joiner_is_added_while_the_chains_time_is_ahead() {
    let summary = run_seeds(0..8, |seed| {
        let mut scenario = Scenario::build_fault_free(seed, DEFAULT_STAKES.into());
        let set_clocks = |skew_ms| ScriptedFault::SetClocks { nodes: (0..4).collect(), skew_ms };
        scenario.script = vec![(0, set_clocks(3_600_000)), (2000, set_clocks(0))];
        (scenario.faults, scenario.heal_ms) = (vec![Fault::Joiner], 20_000);
        run_scenario(&scenario, false)
    });
    assert_eq!(summary.violations, []);
    assert!(summary.coverage.get_count(Counter::JoinerAdded) > 0, "{:?}", summary.coverage);
}

/// After its pause, node 3 holds the batches of later blocks while it finalizes earlier ones.
#[test]
fn test_bug_1451_validator_with_a_slow_clock_keeps_unexpired_batches() {
    assert_no_violation(16, |scenario| {
        scenario.block_interval_ms = 200;
        scenario.script = vec![
            (0, ScriptedFault::SetClocks { nodes: vec![3], skew_ms: -3_600_000 }),
            (3000, ScriptedFault::Pause { node: 3, duration_ms: 2000 }),
            (9000, ScriptedFault::SetClocks { nodes: vec![3], skew_ms: 0 }),
        ];
    });
}

#[test]
fn test_bug_1540_joiner_is_added_while_a_validator_claims_a_false_height() {
    let summary = run_seeds(0..16, |seed| {
        let mut scenario = Scenario::build_fault_free(seed, DEFAULT_STAKES.into());
        (scenario.byzantine, scenario.behaviors) = ([1].into(), vec![Behavior::Flood]);
        // Without validator 1, the new quorum needs most joiners.
        scenario.bug = Some(ExecutorBug { implementation: 1, kind: BugKind::WrongStateRoot, start_ms: 0 });
        (scenario.faults, scenario.has_permanent_faults) = (vec![Fault::MembershipChange], true);
        run_scenario(&scenario, false)
    });
    assert_eq!(summary.violations, []);
    assert!(summary.coverage.get_count(Counter::ValidatorAdded) > 0, "{:?}", summary.coverage);
}

/// Seed 3 also showed bug 1541.
#[test]
fn clock_jump_after_the_upgrade_gives_every_order_a_receipt_or_an_expiry() {
    let summary = run_seeds(0..24, |seed| {
        let mut scenario = Scenario::build_fault_free(seed, DEFAULT_STAKES.into());
        (scenario.rules, scenario.faults, scenario.heal_ms) = (None, vec![Fault::MembershipChange], 12_000);
        // An order expires if it arrives while the first block after the jump is being decided.
        scenario.max_latency_ms = 200;
        let jump = ScriptedFault::SetClocks { nodes: (0..4).collect(), skew_ms: 3_600_000 };
        scenario.script = vec![(5000 + 250 * seed, jump)];
        run_scenario(&scenario, false)
    });
    assert_eq!(summary.violations, []);
    assert!(summary.coverage.get_count(Counter::OrderExpired) > 0, "{:?}", summary.coverage);
}
