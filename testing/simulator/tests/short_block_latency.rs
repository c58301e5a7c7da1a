//! Latency with short blocks under the cost model, while machines fail and return (C7, C13).

use qledger_simulator::{Counter, MachineFault, Outcome, Scenario, ScriptedFault, run_scenario};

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

/// The region's last proposal and batches then reach only a part of the others, whose quorum needs nearly all of them.
#[test]
fn region_that_is_cut_off_gradually_keeps_latency_under_600_ms() {
    let region = Vec::from_iter((3..VALIDATOR_COUNT).step_by(4));
    let receivers = Vec::from_iter((0..VALIDATOR_COUNT).filter(|node| node % 4 != 3 && node % 3 == 0));
    let mut latencies_ms = Vec::new();
    for max_direct_voters in [u64::MAX, 0] {
        for start_ms in (1000..1200).step_by(50) {
            let mut scenario = build_scenario(VALIDATOR_COUNT, 1000, 1800);
            scenario.settings.max_direct_voters = max_direct_voters;
            let load_start_ms = scenario.load.as_ref().unwrap().period_ms.start;
            let (senders, receivers) = (region.clone(), receivers.clone());
            scenario
                .script
                .push((load_start_ms + start_ms, ScriptedFault::DropMessages { senders, receivers, duration_ms: 60 }));
            scenario.add_machine_fault(MachineFault::Isolation, &region, start_ms + 60..3000);
            latencies_ms.push(run_without_violation(&scenario).load_report.max_ms);
        }
    }
    assert!(latencies_ms.iter().all(|max_ms| *max_ms < 600), "{latencies_ms:?}");
}
