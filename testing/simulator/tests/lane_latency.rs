//! What a faulty lane owner or relay costs other validators' clients, under the cost model (C27 to C30).

use qledger_simulator::{Behavior, Counter, MachineFault, Outcome, Scenario, ScriptedFault, run_scenario};

/// Every lane is active once during the load.
const VALIDATOR_COUNT: usize = 20;
const LOAD_MS: u64 = 20_000;
const FAULTY_NODE: usize = 0;
/// With one-second blocks and no fault, no transfer takes longer than this.
const FAULT_FREE_MAX_MS: u64 = 1300;

fn run_with_fault(configure_scenario: impl Fn(&mut Scenario, u64)) -> Outcome {
    let mut scenario = Scenario::build_loaded(0, VALIDATOR_COUNT, 1000, LOAD_MS);
    let load = scenario.load.as_mut().unwrap();
    load.entry_nodes.retain(|node| *node != FAULTY_NODE);
    let start_ms = load.period_ms.start;
    configure_scenario(&mut scenario, start_ms);
    let outcome = run_scenario(&scenario, false);
    assert_eq!(outcome.violation, None);
    println!("{:?}", outcome.load_report);
    outcome
}

#[test]
fn fault_free_network_neither_fetches_nor_repeats() {
    let outcome = run_with_fault(|_, _| {});
    assert!(outcome.load_report.max_ms < FAULT_FREE_MAX_MS);
    let counters = [Counter::DuplicateSkipped, Counter::TipsReported, Counter::BatchesServed];
    assert_eq!(counters.map(|counter| outcome.coverage.get_count(counter)), [0; 3]);
}

#[test]
fn withholding_owner_and_relay_costs_at_most_one_block() {
    for behavior in [Behavior::WithholdLane, Behavior::ForkLane, Behavior::SendToFew, Behavior::SendToNobody] {
        let outcome =
            run_with_fault(|scenario, _| (scenario.byzantine, scenario.behaviors) = ([0].into(), vec![behavior]));
        let get_count = |counter| outcome.coverage.get_count(counter);
        assert!(get_count(Counter::WithheldBatch) + get_count(Counter::ForkedBatch) > 10, "{behavior:?}");
        assert!(outcome.load_report.max_ms < FAULT_FREE_MAX_MS + 1000, "{behavior:?}");
    }
}

#[test]
fn slow_or_paused_validator_keeps_p99_under_1600_ms() {
    let node = FAULTY_NODE;
    let faults = [
        (LOAD_MS, ScriptedFault::SlowDisk { node }),
        // Half of the load's bytes, as 10 Mbit/s is of 15,000 transfers per second.
        (LOAD_MS, ScriptedFault::SetLink { node, bytes_per_second: Some(90_000) }),
        (100, ScriptedFault::Pause { node, duration_ms: 90 }),
        (LOAD_MS, ScriptedFault::Pause { node, duration_ms: LOAD_MS }),
    ];
    for (interval_ms, fault) in faults {
        let outcome = run_with_fault(|scenario, start_ms| {
            // With this stake it is never the proposer, which these rules do not cover.
            scenario.stakes[node].1 = 1;
            let times_ms = (start_ms..start_ms + LOAD_MS).step_by(interval_ms as usize);
            scenario.script = times_ms.map(|time_ms| (time_ms, fault.clone())).collect();
        });
        assert!(outcome.load_report.p99_ms < 1600, "{fault:?}");
    }
}

/// Its connections stay open, so only its missing prevotes show that it would drop the batches.
#[test]
fn validator_without_recent_prevotes_relays_no_batch() {
    let mut scenario = Scenario { block_interval_ms: 100, ..Scenario::build_loaded(0, VALIDATOR_COUNT, 1000, 2000) };
    scenario.stakes[FAULTY_NODE].1 = 1;
    let load = scenario.load.as_mut().unwrap();
    load.entry_nodes.retain(|node| *node != FAULTY_NODE);
    scenario.script = vec![(load.period_ms.start - 500, ScriptedFault::Pause { node: FAULTY_NODE, duration_ms: 2500 })];
    let Outcome { violation, load_report: report, .. } = run_scenario(&scenario, false);
    assert_eq!(violation, None);
    assert!(report.spread_p99_ms < MAX_SPREAD_MS && report.max_batch_wait_ms < 10, "{report:?}");
}

/// The farthest region is 40 ms away.
const MAX_SPREAD_MS: u64 = 50;

/// Runs 16 validators with 100 ms blocks at 15,000 transfers per second. Every lane is active once during the fault.
fn assert_fault_does_not_delay_batches(fault: MachineFault, nodes: &[usize]) {
    let mut scenario = Scenario::build_loaded(0, 16, 15_000, 24_000);
    scenario.block_interval_ms = 100;
    scenario.add_machine_fault(fault, nodes, 1000..17_000);
    nodes.iter().for_each(|node| scenario.stakes[*node].1 = 1);
    let Outcome { violation, load_report: report, .. } = run_scenario(&scenario, false);
    assert_eq!(violation, None);
    assert!(
        report.spread_p99_ms < MAX_SPREAD_MS
            && report.max_batch_wait_ms < 100
            && report.window_p99_ms < 500
            && report.max_ms < 1000,
        "{report:?}"
    );
}

#[test]
fn crash_does_not_delay_other_batches() {
    assert_fault_does_not_delay_batches(MachineFault::Crash, &[0]);
}

#[test]
fn pause_does_not_delay_other_batches() {
    assert_fault_does_not_delay_batches(MachineFault::Pause, &[0]);
}

#[test]
fn slow_link_does_not_delay_other_batches() {
    assert_fault_does_not_delay_batches(MachineFault::SlowLink, &[0]);
}

#[test]
fn long_round_trip_does_not_delay_other_batches() {
    assert_fault_does_not_delay_batches(MachineFault::Delay, &[0]);
}

#[test]
fn slow_disk_does_not_delay_other_batches() {
    assert_fault_does_not_delay_batches(MachineFault::SlowDisk, &[0]);
}

#[test]
fn slow_cpu_does_not_delay_other_batches() {
    assert_fault_does_not_delay_batches(MachineFault::SlowCpu, &[0]);
}

#[test]
fn returning_region_does_not_delay_other_batches() {
    assert_fault_does_not_delay_batches(MachineFault::Isolation, &[3, 7, 11, 15]);
}

/// The nearest region then holds the returning lanes' batches long before the others do.
#[test]
fn returning_region_with_small_windows_does_not_delay_blocks() {
    let (mut scenario, nodes) = (Scenario::build_loaded(0, 16, 15_000, 30_000), [3, 7, 11, 15]);
    scenario.block_interval_ms = 100;
    scenario.cost_model.as_mut().unwrap().window_bytes = 120_000;
    scenario.add_machine_fault(MachineFault::Isolation, &nodes, 1000..17_000);
    nodes.iter().for_each(|node| scenario.stakes[*node].1 = 1);
    let Outcome { violation, load_report: report, .. } = run_scenario(&scenario, false);
    assert_eq!(violation, None);
    assert!(report.window_p99_ms < 500, "{report:?}");
    assert!(report.max_batch_wait_ms < 100, "{report:?}");
}

/// The slow node's queues must drain at the restored rate, so its transfers wait for no longer than the fault lasts.
#[test]
fn test_bug_971_queued_batches_move_at_the_restored_link_rate() {
    const FAULT_MS: u64 = 8000;
    let mut scenario = Scenario::build_loaded(0, 16, 15_000, FAULT_MS + 2000);
    scenario.block_interval_ms = 100;
    scenario.add_machine_fault(MachineFault::SlowLink, &[FAULTY_NODE], 1000..1000 + FAULT_MS);
    scenario.stakes[FAULTY_NODE].1 = 1;
    let Outcome { violation, load_report: report, .. } = run_scenario(&scenario, false);
    assert_eq!(violation, None);
    assert!((1000..FAULT_MS).contains(&report.faulty_p99_ms), "{report:?}");
}
