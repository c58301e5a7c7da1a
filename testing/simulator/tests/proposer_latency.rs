//! What a paused or slow proposer costs other validators' clients, under the cost model (C7, C15).

use qledger_simulator::{Scenario, ScriptedFault, run_scenario};

const VALIDATOR_COUNT: usize = 20;
const LOAD_MS: u64 = 20_000;

/// Repeats the fault of each of `nodes` every `interval_ms`. Each has at least one turn to propose.
fn check_latency(nodes: &[usize], interval_ms: u64, build_fault: impl Fn(usize) -> ScriptedFault) {
    for max_direct_voters in [u64::MAX, 0] {
        let mut scenario = Scenario::build_loaded(0, VALIDATOR_COUNT, 1000, LOAD_MS);
        scenario.settings.max_direct_voters = max_direct_voters;
        let load = scenario.load.as_mut().unwrap();
        load.entry_nodes.retain(|node| !nodes.contains(node));
        for time_ms in load.period_ms.clone().step_by(interval_ms as usize) {
            scenario.script.extend(nodes.iter().map(|node| (time_ms, build_fault(*node))));
        }
        let outcome = run_scenario(&scenario, false);
        assert_eq!(outcome.violation, None);
        println!("{:?} of {nodes:?}: {:?}", build_fault(0), outcome.load_report);
        assert!(
            outcome.load_report.window_p99_ms.max(outcome.load_report.p99_ms) < 1600,
            "max_direct_voters is {max_direct_voters}"
        );
    }
}

#[test]
fn paused_proposer_keeps_latency_under_1600_ms() {
    check_latency(&[0], LOAD_MS, |node| ScriptedFault::Pause { node, duration_ms: LOAD_MS });
}

#[test]
fn paused_region_keeps_latency_under_1600_ms() {
    check_latency(&[0, 4, 8, 12, 16], LOAD_MS, |node| ScriptedFault::Pause { node, duration_ms: LOAD_MS });
}

#[test]
fn proposer_with_a_slow_processor_keeps_latency_under_1600_ms() {
    check_latency(&[0], 100, |node| ScriptedFault::Pause { node, duration_ms: 90 });
}

#[test]
fn proposer_with_a_slow_disk_keeps_latency_under_1600_ms() {
    check_latency(&[0], LOAD_MS, |node| ScriptedFault::SlowDisk { node });
}

/// The link carries half of the load, so the proposal is on time but omits most batches.
#[test]
fn proposer_with_a_slow_link_keeps_latency_under_1600_ms() {
    check_latency(&[0], LOAD_MS, |node| ScriptedFault::SetLink { node, bytes_per_second: Some(90_000) });
}
