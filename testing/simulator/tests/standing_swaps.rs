//! Standing swaps (SW1, SW2). Every run also checks agreement, validity and each certificate.

use qledger_simulator::{Behavior, BugKind, Counter, ExecutorBug, Scenario, ScriptedFault, run_scenario};

fn build_scenario(seed: u64, kind: BugKind) -> Scenario {
    Scenario {
        heal_ms: 20_000,
        bug: Some(ExecutorBug { implementation: 0, kind, start_ms: 3000 }),
        standing_swap_after_ms: Some(1000),
        ..Scenario::build_fault_free(seed, vec![(0, 25), (0, 37), (1, 20), (2, 11), (3, 7)])
    }
}

fn count_events<const N: usize>(scenario: &Scenario, counters: [Counter; N]) -> [u64; N] {
    let outcome = run_scenario(scenario, false);
    assert_eq!(outcome.violation, None, "{scenario:?}");
    counters.map(|counter| outcome.coverage.get_count(counter))
}

#[test]
fn finality_continues_with_a_faulty_majority_implementation() {
    use BugKind::*;
    for (seed, kind) in (0..).zip([WrongStateRoot, WrongReceipts, NondeterministicRoot, Crash, Hang]) {
        let [block_count, recorded_count] =
            count_events(&build_scenario(seed, kind), [Counter::FinalizedOnStandingVotes, Counter::Swap]);
        assert!(block_count >= 8, "{kind:?}: {block_count} blocks were finalized on standing votes");
        assert_eq!(recorded_count, 0);
    }
}

#[test]
fn halt_continues_while_only_two_other_implementations_agree() {
    for seed in 0..4 {
        let mut scenario = build_scenario(seed, BugKind::WrongStateRoot);
        scenario.script = vec![(2000, ScriptedFault::Pause { node: 4, duration_ms: 18_000 })];
        // The bug is patched before validator 4 resumes.
        let inactive = ExecutorBug { implementation: 0, kind: BugKind::WrongStateRoot, start_ms: 1_000_000 };
        scenario.script.push((15_000, ScriptedFault::ReplaceBug(inactive)));
        assert_eq!(count_events(&scenario, [Counter::StandingSwapBegun, Counter::FinalizedOnStandingVotes]), [0, 0]);
    }
}

#[test]
fn no_swap_begins_before_the_timeout() {
    let scenario = Scenario { standing_swap_after_ms: Some(60_000), ..build_scenario(0, BugKind::Crash) };
    assert_eq!(count_events(&scenario, [Counter::StandingSwapBegun]), [0]);
}

/// S3: the colluders' votes carry standing declarations for every implementation in turn.
#[test]
fn byzantine_majority_implementation_cannot_fork_with_standing_declarations() {
    for seed in 0..12 {
        let scenario = Scenario {
            bug: None,
            byzantine: [0, 1].into(),
            byzantine_implementation: Some(0),
            behaviors: vec![Behavior::Collude, Behavior::Equivocate],
            ..build_scenario(seed, BugKind::WrongStateRoot)
        };
        assert_ne!(count_events(&scenario, [Counter::ColludingVote]), [0]);
    }
}

#[test]
fn standing_votes_finalize_through_collectors_and_early_proposals() {
    for (seed, kind) in (0..).zip([BugKind::WrongStateRoot, BugKind::Crash]) {
        let mut scenario = Scenario { block_interval_ms: 100, heal_ms: 10_000, ..build_scenario(seed, kind) };
        (scenario.settings.max_direct_voters, scenario.max_latency_ms) = (0, 80);
        scenario.bug = Some(ExecutorBug { implementation: 0, kind, start_ms: 0 });
        let counters = [Counter::FinalizedOnStandingVotes, Counter::CertificatePublished, Counter::EarlyProposal];
        let counts = count_events(&scenario, counters);
        assert!(counts.iter().all(|count| *count >= 8), "{kind:?}: {counts:?}");
    }
}

/// S2: one minority implementation is faulty, and the other two are Byzantine and vote for its result. So three
/// implementations agree with a faulty cross-check, correct validators swap to it, and only Q3 prevents its finality.
#[test]
fn standing_swap_to_a_faulty_cross_check_finalizes_no_wrong_result() {
    let mut swap_count = 0;
    for (seed, (implementation, byzantine)) in (0..6).zip([(1, [3, 4]), (2, [2, 4]), (3, [2, 3])].into_iter().cycle()) {
        let mut scenario = Scenario {
            bug: Some(ExecutorBug { implementation, kind: BugKind::WrongStateRoot, start_ms: 3000 }),
            byzantine: byzantine.into(),
            behaviors: vec![Behavior::Collude, Behavior::EndorseWrongResult],
            standing_swap_after_ms: Some(0),
            ..build_scenario(seed, BugKind::WrongStateRoot)
        };
        scenario.settings.max_direct_voters = if seed < 3 { 0 } else { u64::MAX };
        swap_count += count_events(&scenario, [Counter::StandingSwapBegun])[0];
    }
    assert!(swap_count > 0);
}

/// `QLEDGER_TEST_EXTENDED` selects the full size, which takes minutes.
#[test]
fn test_bug_702_large_network_finalizes_on_standing_votes() {
    let validator_count = if std::env::var_os("QLEDGER_TEST_EXTENDED").is_some() { 320 } else { 40 };
    let stakes = Scenario::build_loaded(0, validator_count, 0, 0).stakes;
    let scenario = Scenario { stakes, heal_ms: 8000, ..build_scenario(0, BugKind::WrongStateRoot) };
    let [block_count] = count_events(&scenario, [Counter::FinalizedOnStandingVotes]);
    assert!(block_count >= 2, "{block_count} blocks were finalized on standing votes");
}

/// The majority swaps because its correct executor is slow. Then another implementation fails, so that standing votes no
/// longer count, and each round ends before the registered implementation has a result.
#[test]
fn test_bug_986_result_of_an_earlier_round_ends_the_standing_swap() {
    for (seed, implementation) in (0..).zip(1..4) {
        let bug = ExecutorBug { implementation, kind: BugKind::Crash, start_ms: 19_000 };
        let scenario = Scenario {
            bug: Some(bug),
            script: vec![(2000, ScriptedFault::SetImplementationDelay { implementation: 0, delay_ms: 4800 })],
            has_permanent_faults: true,
            ..build_scenario(seed, bug.kind)
        };
        let counts = count_events(&scenario, [Counter::FinalizedOnStandingVotes, Counter::StandingSwapEnded]);
        assert!(counts.iter().all(|count| *count >= 2), "implementation {implementation}: {counts:?}");
    }
}
