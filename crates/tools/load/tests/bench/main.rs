//! The benchmark against mock nodes that stall, refuse, lose transfers, lie or halt.

mod mock;

use std::time::{Duration, Instant};

use mock::{ACCOUNT_COUNT, Fault, Network};
use qledger_load::bench::{Bench, BenchOptions, Progress, Target};
use qledger_load::traffic::{Shape, Traffic, TrafficOptions};
use tokio::runtime::Runtime;

const MAX_WAITING_REQUESTS: usize = 16;

fn start_bench(target: Target, seconds: Option<f64>) -> Bench {
    start_shape(target, Shape::Retries, seconds)
}

fn start_shape(target: Target, shape: Shape, seconds: Option<f64>) -> Bench {
    let traffic = TrafficOptions { shape, rate: 400, seconds, seed: 1, account_count: ACCOUNT_COUNT, node_count: 4 };
    let options = BenchOptions {
        max_waiting_requests: MAX_WAITING_REQUESTS,
        thread_count: 2,
        window_seconds: 1,
        has_retries: shape == Shape::Retries,
        keeps_results: true,
        ..Default::default()
    };
    Bench::start(target, options, Traffic::new(traffic).unwrap()).unwrap()
}

fn wait_for_progress(bench: &Bench, condition: impl Fn(Progress) -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition(bench.get_progress()) {
        assert!(Instant::now() < deadline, "the benchmark stopped at {:?}", bench.get_progress());
        std::thread::sleep(Duration::from_millis(10));
    }
}

fn wait_for_rows(bench: &Bench, row_count: u64) {
    wait_for_progress(bench, |progress| progress.sent_count >= row_count);
}

#[test]
fn one_healthy_node_settles_what_the_others_stall_refuse_or_lose() {
    let runtime = Runtime::new().unwrap();
    let (network, target) = Network::start(&runtime);
    network.chain.lock().faults =
        [Fault::None, Fault::NeverAnswers, Fault::RefusesSubmissions, Fault::DropsSubmissions];
    let report = start_bench(target, Some(0.5)).wait_for_output().unwrap().report;
    assert_eq!((report.sent, report.settled, report.check.receipts_checked), (200, 200, 200), "{report:?}");
    assert!(report.check.passed && report.check.balances_checked > 0 && report.resent > 0, "{report:?}");
    assert_eq!(report.check.unreachable_nodes, [1]);
}

#[test]
fn rate_limited_rows_are_retried_and_reported_per_window() {
    let runtime = Runtime::new().unwrap();
    let (network, target) = Network::start(&runtime);
    network.chain.lock().faults = [Fault::LimitsRate; 4];
    let bench = start_bench(target, Some(2.0));
    wait_for_progress(&bench, |progress| progress.sent_count >= 200 && network.chain.lock().limited_count > 0);
    network.chain.lock().faults = [Fault::None; 4];
    let report = bench.wait_for_output().unwrap().report;
    assert!(report.check.passed && report.settled == 800 && report.resent > 0, "{report:?}");
    assert_eq!(Vec::from_iter(report.windows.iter().map(|window| (window.start_s, window.sent))), [(0, 400), (1, 400)]);
}

#[test]
fn retired_rows_are_counted_and_a_second_receipt_fails_the_check() {
    let runtime = Runtime::new().unwrap();
    let (network, target) = Network::start(&runtime);
    let bench = start_shape(target, Shape::Uniform, None);
    wait_for_rows(&bench, qledger_types::MAX_UNIT_TRANSACTIONS as u64 + 800);
    network.replay_first_transfer();
    wait_for_rows(&bench, bench.get_progress().sent_count + 100);
    bench.stop_schedule();
    let report = bench.wait_for_output().unwrap().report;
    assert_eq!((report.settled, report.check.receipts_checked), (report.sent, report.sent));
    assert!(report.check.violation_count == 1 && report.check.violations[0].starts_with("row "), "{report:?}");
}

#[test]
fn wrong_receipt_position_fails_the_check() {
    let runtime = Runtime::new().unwrap();
    let (network, target) = Network::start(&runtime);
    network.chain.lock().faults = [Fault::ReportsWrongIndexes; 4];
    // A row whose receipt arrives before the node's answer would get the correct position.
    network.withholds_receipts.send_replace(true);
    let bench = start_bench(target, Some(0.2));
    wait_for_progress(&bench, |progress| progress.resolved_count == 80);
    network.withholds_receipts.send_replace(false);
    let check = bench.wait_for_output().unwrap().report.check;
    assert!(!check.passed && check.violations.iter().any(|text| text.contains("certified blocks hold")), "{check:?}");
}

#[test]
fn false_expiry_fails_the_check() {
    let runtime = Runtime::new().unwrap();
    let (network, target) = Network::start(&runtime);
    network.chain.lock().faults = [Fault::ReportsExpiry; 4];
    // A row whose receipt arrives before the node's answer would count as settled.
    network.withholds_receipts.send_replace(true);
    let bench = start_bench(target, Some(1.0));
    wait_for_progress(&bench, |progress| progress.resolved_count == 400);
    network.withholds_receipts.send_replace(false);
    let report = bench.wait_for_output().unwrap().report;
    assert!(report.expired == report.sent && !report.check.passed, "{report:?}");
    assert!(report.check.violations.iter().any(|text| text.contains("was Expired")), "{report:?}");
}

#[test]
fn schedule_continues_through_a_halt_and_a_full_backlog() {
    let runtime = Runtime::new().unwrap();
    let (network, target) = Network::start(&runtime);
    network.chain.lock().is_halted = true;
    let bench = start_bench(target, None);
    wait_for_rows(&bench, 200);
    network.chain.lock().faults = [Fault::RefusesSubmissions; 4];
    wait_for_rows(&bench, 400);
    bench.stop_schedule();
    assert_eq!(bench.get_progress().resolved_count, 0);
    assert!(network.chain.lock().max_waiting_count <= MAX_WAITING_REQUESTS);

    network.chain.lock().faults = [Fault::None; 4];
    // The answers could otherwise resolve every row before the first block is read.
    network.chain.lock().hides_executions = true;
    network.chain.lock().is_halted = false;
    wait_for_progress(&bench, |progress| progress.resolved_count > 0);
    network.chain.lock().hides_executions = false;
    let output = bench.wait_for_output().unwrap();
    let report = output.report;
    assert!(report.check.passed && report.settled == report.sent && report.resolved_from_blocks > 0, "{report:?}");
    assert!(output.transfers[0].latency_ms > 900.0, "latency includes the halt");
}

/// With two serial requests per block, the 60 blocks of this run would take 24 s, and the follower would end over 400
/// blocks behind. A lag of 80 blocks is 4 s, and does not grow while the machine delays the mock's blocks too.
#[test]
fn block_follower_keeps_up_through_a_long_round_trip() {
    let runtime = Runtime::new().unwrap();
    let (network, target) = Network::start(&runtime);
    network.chain.lock().faults = [Fault::AnswersLate; 4];
    let report = start_bench(target, Some(3.0)).wait_for_output().unwrap().report;
    assert!(report.check.passed && report.settled == report.sent, "{report:?}");
    let max_lag = *network.chain.lock().receipt_lags.values().max().unwrap();
    assert!(max_lag < 80, "the follower was {max_lag} blocks behind");
}
