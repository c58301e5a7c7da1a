//! A quorum that is connected only through other validators keeps finalizing (R9 to R12).

use qledger_simulator::{BugKind, Counter, ExecutorBug, Scenario, ScriptedFault, run_scenario, run_seeds};

fn build_scenario(seed: u64, validator_count: u8) -> Scenario {
    let stakes = (0..validator_count).map(|id| (id % 4, 10)).collect();
    Scenario { heal_ms: 2000, has_link_cuts: true, ..Scenario::build_fault_free(seed, stakes) }
}

#[test]
fn test_bug_1132_connected_quorum_finalizes_with_direct_votes_and_with_collectors() {
    for (validator_count, seed_count) in [(4, 20), (10, 20), (36, 3)] {
        let summary = run_seeds(0..seed_count, |seed| run_scenario(&build_scenario(seed, validator_count), false));
        assert_eq!(summary.violations, []);
        assert!(summary.coverage.get_count(Counter::VoteRelayed) > 0, "{:?}", summary.coverage);
    }
}

#[test]
fn network_with_working_links_requests_no_votes() {
    for validator_count in [4, 36] {
        let scenario = Scenario { heal_ms: 10_000, has_link_cuts: false, ..build_scenario(0, validator_count) };
        let outcome = run_scenario(&scenario, false);
        assert_eq!((outcome.violation, outcome.coverage.get_count(Counter::VoteRequested)), (None, 0));
    }
}

/// Node 0 is needed for Q2 only, so the others end each round before its timeout, unless they know that it is running.
#[test]
fn rounds_wait_for_a_slow_validator_behind_a_route() {
    let summary = run_seeds(0..40, |seed| {
        let mut scenario = build_scenario(seed, 0);
        scenario.stakes = vec![(1, 10), (1, 10), (0, 62), (2, 11), (3, 7)];
        scenario.max_latency_ms = 80;
        scenario.has_permanent_faults = true;
        scenario.bug = Some(ExecutorBug { implementation: 3, kind: BugKind::Crash, start_ms: 0 });
        scenario.script = vec![(0, ScriptedFault::SetExecutionDelay { node: 0, delay_ms: 4800 })];
        run_scenario(&scenario, false)
    });
    assert_eq!(summary.violations, []);
}

/// Node 0 reaches only node 1, and with these stakes neither proposes.
#[test]
#[should_panic(expected = "known issue 1452")]
fn test_bug_1452_transfers_of_a_validator_without_a_proposing_neighbor_settle() {
    let mut scenario = Scenario::build_loaded(0, 6, 100, 2000);
    (scenario.stakes[0].1, scenario.stakes[1].1) = (1, 1);
    scenario.load.as_mut().unwrap().entry_nodes = vec![0];
    let (cut_node, others) = (vec![0], vec![2, 3, 4, 5]);
    for (senders, receivers) in [(cut_node.clone(), others.clone()), (others.clone(), cut_node)] {
        scenario.script.push((2500, ScriptedFault::DropMessages { senders, receivers, duration_ms: 30_000 }));
    }
    scenario.script.extend(others.into_iter().map(|node| (2500, ScriptedFault::CloseConnection { nodes: [0, node] })));
    let outcome = run_scenario(&scenario, false);
    assert_eq!(outcome.violation, None);
    assert!(outcome.load_report.max_ms < 15_000, "known issue 1452: {:?}", outcome.load_report);
}
