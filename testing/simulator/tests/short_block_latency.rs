//! Latency with short blocks under the cost model, while machines fail and return (C7, C13).

use qledger_simulator::{Counter, MachineFault, Outcome, Scenario, run_scenario};

const VALIDATOR_COUNT: usize = 40;

fn build_scenario(validator_count: usize, transfers_per_second: u64, load_ms: u64) -> Scenario {
    Scenario { block_interval_ms: 70, ..Scenario::build_loaded(0, validator_count, transfers_per_second, load_ms) }
}

fn run_without_violation(scenario: &Scenario) -> Outcome {
    let outcome = run_scenario(scenario, false);
    assert_eq!(outcome.violation, None);
    println!("{:?}", outcome.load_report);
    outcome
}

/// Each of `nodes` has a turn to propose during the fault or soon after it.
fn check_fault(fault: MachineFault, nodes: &[usize]) {
    let mut scenario = build_scenario(VALIDATOR_COUNT, 1000, 10_000);
    scenario.add_machine_fault(fault, nodes, 1000..7000);
    let report = run_without_violation(&scenario).load_report;
    assert!(report.window_p99_ms.max(report.p99_ms) < 500);
}

#[test]
fn early_proposals_keep_latency_under_215_ms() {
    let outcome = run_without_violation(&build_scenario(16, 5000, 8000));
    assert!(outcome.load_report.p99_ms < 215);
    assert!(outcome.coverage.get_count(Counter::EarlyProposal) > 0);
}

#[test]
fn crashed_validators_keep_latency_under_500_ms() {
    check_fault(MachineFault::Crash, &[0, 1, 2, 3, 4]);
}

#[test]
fn paused_validators_keep_latency_under_500_ms() {
    check_fault(MachineFault::Pause, &[0, 1, 2, 3, 4]);
}

#[test]
fn slow_processors_keep_latency_under_500_ms() {
    check_fault(MachineFault::SlowCpu, &[0, 1, 2, 3, 4]);
}

#[test]
fn slow_disks_keep_latency_under_500_ms() {
    check_fault(MachineFault::SlowDisk, &[0, 1, 2, 3, 4]);
}

#[test]
fn slow_links_keep_latency_under_500_ms() {
    check_fault(MachineFault::SlowLink, &[0, 1, 2, 3, 4]);
}

#[test]
fn delayed_links_keep_latency_under_500_ms() {
    check_fault(MachineFault::Delay, &[0, 1, 2, 3, 4]);
}

#[test]
fn isolated_region_keeps_latency_under_500_ms() {
    check_fault(MachineFault::Isolation, &Vec::from_iter((3..VALIDATOR_COUNT).step_by(4)));
}
