//! Faults at fixed times, each run with several message schedules.

use qledger_simulator::{BugKind, Counter, ExecutorBug, Outcome, Scenario, ScriptedFault, run_scenario};
use qledger_types::testing::DEFAULT_STAKES;

/// From C8.
const MAX_CLOCK_LEAD_MS: u64 = 250;

fn run_schedules(configure_scenario: impl Fn(&mut Scenario)) -> Vec<Outcome> {
    let run_schedule = |seed| {
        let mut scenario = Scenario::build_fault_free(seed, DEFAULT_STAKES.into());
        scenario.heal_ms = 30_000;
        configure_scenario(&mut scenario);
        let outcome = run_scenario(&scenario, false);
        assert_eq!(outcome.violation, None, "seed {seed}");
        outcome
    };
    (0..4).map(run_schedule).collect()
}

#[test]
fn supermajority_restored_from_file_copies_does_not_fork() {
    run_schedules(|scenario| {
        let restore = ScriptedFault::Restore { nodes: vec![0, 2, 3], downtime_ms: 15_000 };
        scenario.script = vec![(3500, ScriptedFault::BackUp), (8500, restore)];
    });
}

#[test]
fn clock_step_of_over_one_third_finalizes_no_future_time() {
    let outcomes = run_schedules(|scenario| {
        scenario.stakes = vec![(0, 35), (1, 25), (2, 20), (3, 20)];
        let set_clock = |skew_ms| ScriptedFault::SetClocks { nodes: vec![0], skew_ms };
        scenario.script = vec![(3000, set_clock(3_600_000)), (15_000, set_clock(0))];
    });
    outcomes
        .iter()
        .for_each(|outcome| assert!(outcome.max_time_lead_ms <= MAX_CLOCK_LEAD_MS, "{}", outcome.max_time_lead_ms));
}

#[test]
fn chain_continues_after_a_step_of_all_clocks_is_corrected() {
    let outcomes = run_schedules(|scenario| {
        let set_clocks = |skew_ms| ScriptedFault::SetClocks { nodes: vec![0, 1, 2, 3], skew_ms };
        scenario.script = vec![(3000, set_clocks(3_600_000)), (6000, set_clocks(0))];
    });
    assert!(outcomes.iter().all(|outcome| outcome.max_time_lead_ms > 3_000_000));
}

/// A block from the future would reject transfers before their deadlines.
#[test]
fn fast_clock_of_a_proposer_finalizes_no_future_time() {
    for outcome in run_schedules(|scenario| {
        scenario.script = vec![(0, ScriptedFault::SetClocks { nodes: vec![1], skew_ms: 9000 })]
    }) {
        assert!(outcome.max_time_lead_ms <= MAX_CLOCK_LEAD_MS, "{}", outcome.max_time_lead_ms);
        assert!(outcome.coverage.get_count(Counter::FinalizedBlocks) >= 28, "{:?}", outcome.coverage);
    }
}

/// The run ends about 3 blocks after the heal time, so the other blocks were finalized during the skew.
#[test]
fn timeouts_adapt_to_the_wrong_clock_of_a_required_validator() {
    for skew_ms in [-3000, 3000] {
        for outcome in
            run_schedules(|scenario| scenario.script = vec![(0, ScriptedFault::SetClocks { nodes: vec![0], skew_ms })])
        {
            let block_count = outcome.coverage.get_count(Counter::FinalizedBlocks);
            assert!(block_count >= 8, "{block_count} blocks with skew_ms {skew_ms}");
        }
    }
}

/// A block with the time of the halt's start would settle transfers after their deadlines.
#[test]
fn block_that_ends_a_dispute_has_a_current_time() {
    for outcome in run_schedules(|scenario| {
        scenario.bug = Some(ExecutorBug { implementation: 0, kind: BugKind::WrongStateRoot, start_ms: 5000 })
    }) {
        assert!(outcome.coverage.get_count(Counter::DisputedBlockReproposed) > 30, "{:?}", outcome.coverage);
        assert!(outcome.max_time_lag_ms < 1500, "{}", outcome.max_time_lag_ms);
    }
}

#[test]
fn result_that_all_executors_share_is_not_finalized_if_it_breaks_an_invariant() {
    for outcome in run_schedules(|scenario| {
        scenario.script = vec![(5000, ScriptedFault::StartSharedBug), (25_000, ScriptedFault::PatchSharedBug)];
    }) {
        assert!(outcome.coverage.get_count(Counter::FailedPrevote) > 0, "{:?}", outcome.coverage);
    }
}

/// A read arrives every 100 ms on average, and the halt is reported for about 20 s.
#[test]
fn reads_are_answered_during_a_dispute() {
    for kind in [BugKind::WrongStateRoot, BugKind::Crash] {
        for outcome in
            run_schedules(|scenario| scenario.bug = Some(ExecutorBug { implementation: 0, kind, start_ms: 5000 }))
        {
            assert!(outcome.coverage.get_count(Counter::ReadAnsweredDuringHalt) > 150, "{:?}", outcome.coverage);
            assert_eq!(outcome.coverage.get_count(Counter::ReadUndecided), 0);
        }
    }
}

/// Every quorum needs the last validator, which proposes in one of 24 rounds.
#[test]
fn test_bug_411_late_clock_of_a_needed_validator_delays_blocks_by_its_offset() {
    for outcome in run_schedules(|scenario| {
        scenario.stakes = (0..24).map(|id| (if id == 23 { 2 } else { id % 2 }, 1)).collect();
        scenario.heal_ms = 120_000;
        scenario.script = vec![(0, ScriptedFault::SetClocks { nodes: vec![23], skew_ms: -6000 })];
    }) {
        assert!(outcome.coverage.get_count(Counter::FinalizedBlocks) >= 18, "{:?}", outcome.coverage);
    }
}

/// Every quorum needs the validator whose clock steps at 3.5 s, until the heal.
#[test]
fn test_bug_889_first_block_follows_a_clock_step_of_a_needed_validator_within_31_s() {
    check_first_block_after_clock_step(23..24);
}

#[test]
fn test_bug_889_first_block_follows_a_clock_step_of_a_third_within_31_s() {
    check_first_block_after_clock_step(15..24);
}

fn check_first_block_after_clock_step(nodes: std::ops::Range<usize>) {
    let count_blocks = |skew_ms, heal_ms| {
        let outcomes = run_schedules(|scenario| {
            scenario.stakes = (0..24).map(|id| (if id == 23 { 2 } else { id % 2 }, 1)).collect();
            scenario.heal_ms = heal_ms;
            scenario.script = vec![(3500, ScriptedFault::SetClocks { nodes: nodes.clone().collect(), skew_ms })];
        });
        Vec::from_iter(outcomes.iter().map(|outcome| outcome.coverage.get_count(Counter::FinalizedBlocks)))
    };
    for skew_ms in [-8500, 8500] {
        // The blocks before the step and after the heal.
        let base_counts = count_blocks(skew_ms, 4000);
        let counts = count_blocks(skew_ms, 34_000);
        assert!(
            counts.iter().zip(&base_counts).all(|(count, base)| count > base),
            "{skew_ms}: {counts:?}, {base_counts:?}"
        );
    }
}

#[test]
#[should_panic(expected = "known issue 898")]
fn test_bug_898_needed_validator_with_any_clock_follows_a_supermajority() {
    for skew_ms in [-60_000, 60_000] {
        for outcome in run_schedules(|scenario| {
            scenario.stakes = (0..24).map(|id| (if id == 23 { 2 } else { id % 2 }, 1)).collect();
            scenario.script = vec![(3500, ScriptedFault::SetClocks { nodes: vec![23], skew_ms })];
        }) {
            assert!(outcome.max_time_lead_ms <= MAX_CLOCK_LEAD_MS, "{}", outcome.max_time_lead_ms);
            let block_count = outcome.coverage.get_count(Counter::FinalizedBlocks);
            assert!(block_count >= 20, "known issue 898: {block_count} blocks with skew_ms {skew_ms}");
        }
    }
}

/// Validators 0 and 1 have 82% of the stake, but only two implementations. The simulator checks C8 at each prevote.
#[test]
fn test_bug_1072_wrong_clocks_of_a_supermajority_do_not_set_the_block_time() {
    for skew_ms in [-3_600_000, 3_600_000] {
        for outcome in run_schedules(|scenario| {
            scenario.script = vec![(3500, ScriptedFault::SetClocks { nodes: vec![0, 1], skew_ms })];
        }) {
            assert!(outcome.max_time_lead_ms <= MAX_CLOCK_LEAD_MS, "{}", outcome.max_time_lead_ms);
        }
    }
}
