//! Scenario families that force the faults behind a bug that the simulation found. No test pins a generated seed: one
//! RNG draws every delay, so any change in message order gives that seed another schedule.

use qledger_simulator::{Behavior, BugKind, ExecutorBug, Fault, Scenario, run_scenario, run_seeds};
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
