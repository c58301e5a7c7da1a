//! One node's admission in front of a model network: a first-in, first-out queue whose blocks take longer as they grow.

use std::collections::VecDeque;
use std::ops::Range;

use zerocopy::FromZeros;

use super::RequestClass::{Bulk, Large, Small};
use super::*;

const BLOCK_INTERVAL_MS: usize = 100;
const EMPTY_BLOCK_DELAY_MS: usize = 60;
/// With the next, a capacity of 450,000 transactions per second.
const TRANSACTIONS_PER_MS: usize = 500;
const BLOCK_LIMIT: usize = 245_760;
const DURATION_MS: usize = 30_000;
/// Every client but the first starts at this time.
const LOAD_START_MS: usize = 3000;

/// The member, the class, transactions per request, and milliseconds between requests.
type Client = (&'static str, RequestClass, usize, usize);
const LIGHT_CLIENT: Client = ("light", Small, 75, 5);

#[derive(Default, Clone)]
struct Report {
    latencies_ms: Vec<usize>,
    settled_count: usize,
    refused_count: usize,
    refusal_times_ms: Vec<usize>,
}

impl Report {
    fn compute_p99_ms(&mut self) -> usize {
        self.latencies_ms.sort_unstable();
        self.latencies_ms[self.latencies_ms.len() * 99 / 100]
    }
}

/// The member `remote` enters through another node. No block is proposed during `pause_ms`.
fn run_model(clients: &[Client], pause_ms: Range<usize>) -> Vec<Report> {
    run_with_block_limit(clients, pause_ms, BLOCK_LIMIT)
}

fn run_with_block_limit(clients: &[Client], pause_ms: Range<usize>, block_limit: usize) -> Vec<Report> {
    let (mut fair_share, start) = (FairShare::default(), Instant::now());
    let mut reports = vec![Report::default(); clients.len()];
    let (mut queue, mut block) = (VecDeque::new(), Vec::<(usize, usize, TransactionId)>::new());
    let (mut proposal_ms, mut final_ms, mut receipt_count) = (0, 0, 0);
    for now_ms in 0..DURATION_MS {
        let now = start + Duration::from_millis(now_ms as u64);
        if now_ms == final_ms {
            let requests = block.iter().map(|(index, ..)| clients[*index]);
            let remote_count = requests.filter(|client| client.0 == "remote").map(|client| client.2).sum();
            let has_singles = block.iter().any(|(index, ..)| clients[*index].1 != Bulk);
            for (index, arrival_ms, id) in block.drain(..) {
                fair_share.record_receipts(&[Receipt { id, ..Receipt::new_zeroed() }]);
                reports[index].latencies_ms.push(now_ms - arrival_ms);
                reports[index].settled_count += clients[index].2;
            }
            let (block_interval, delay_ms) =
                (Duration::from_millis(BLOCK_INTERVAL_MS as u64), (now_ms - proposal_ms) as f64);
            fair_share.finish_block(
                &BlockSample {
                    block_interval,
                    lane_count: 4,
                    receipt_count,
                    remote_count,
                    delay_ms,
                    has_singles,
                    drain: Default::default(),
                },
                now,
            );
        }
        for (index, &(member, class, size, interval_ms)) in clients.iter().enumerate() {
            if now_ms % interval_ms != 0 || (index > 0 && now_ms < LOAD_START_MS) {
                continue;
            }
            let (mut id, mut release_time) = (TransactionId::ZERO, now);
            id.0[..8].copy_from_slice(&((now_ms * clients.len() + index) as u64).to_le_bytes());
            if member != "remote" {
                let Some(mut grant) = fair_share.request_grant(&member.into(), class, size, now) else {
                    reports[index].refused_count += size;
                    reports[index].refusal_times_ms.push(now_ms);
                    continue;
                };
                release_time = grant.get_release_time(0).unwrap_or(now);
                fair_share.record_checks(&mut grant, 0, now);
                fair_share.record_admission(grant, id, size, release_time);
            }
            let position = queue.partition_point(|(time, _)| *time <= release_time);
            queue.insert(position, (release_time, (index, now_ms, id)));
        }
        if now_ms >= final_ms.max(proposal_ms + BLOCK_INTERVAL_MS) && !pause_ms.contains(&now_ms) {
            receipt_count = 0;
            while receipt_count < block_limit && queue.front().is_some_and(|(time, _)| *time <= now) {
                let (_, request) = queue.pop_front().unwrap();
                receipt_count += clients[request.0].2;
                block.push(request);
            }
            (proposal_ms, final_ms) = (now_ms, now_ms + EMPTY_BLOCK_DELAY_MS + receipt_count / TRANSACTIONS_PER_MS);
        }
    }
    reports
}

#[test]
fn overload_raises_a_light_p99_by_under_30_percent() {
    let usual_ms = run_model(&[LIGHT_CLIENT], 0..0)[0].compute_p99_ms();
    let cases = [
        ("light", ("heavy", Bulk, 4000, 3)),
        ("light", ("heavy", Large, 4000, 3)),
        ("light", ("heavy", Small, 1000, 1)),
        ("", ("", Bulk, 4000, 3)),
        ("remote", ("heavy", Large, 4000, 3)),
        ("remote", ("", Bulk, 4000, 3)),
    ];
    for (member, heavy_client) in cases {
        let mut reports = run_model(&[(member, Small, 75, 5), heavy_client], 0..0);
        let (p99_ms, heavy_rate) = (reports[0].compute_p99_ms(), reports[1].settled_count * 1000 / DURATION_MS);
        println!("{member:?} beside {heavy_client:?}: {p99_ms} ms, usually {usual_ms} ms; {heavy_rate}/s");
        assert!(10 * p99_ms <= 13 * usual_ms && heavy_rate > 30_000);
        assert!(reports[0].refused_count == 0 && reports[1].refused_count > 0);
    }
}

#[test]
fn member_with_one_payment_in_20_seconds_is_protected() {
    let p99_ms = run_model(&[("light", Small, 1, 20_000), ("heavy", Bulk, 4000, 3)], 0..0)[0].compute_p99_ms();
    assert!(p99_ms <= 2 * BLOCK_INTERVAL_MS, "{p99_ms} ms");
}

/// Such a network queues transactions, although its blocks stay fast.
#[test]
fn queue_before_full_blocks_stays_near_one_block() {
    let usual_ms = run_model(&[LIGHT_CLIENT], 0..0)[0].compute_p99_ms();
    let p99_ms = run_with_block_limit(&[LIGHT_CLIENT, ("heavy", Bulk, 4000, 3)], 0..0, 3000)[0].compute_p99_ms();
    assert!(p99_ms <= usual_ms + BLOCK_INTERVAL_MS * 3 / 2, "{p99_ms} ms");
}

#[test]
fn sole_client_gets_the_whole_capacity_with_a_bounded_queue() {
    for class in [Small, Large, Bulk] {
        assert_eq!(run_model(&[("sole", class, 700, 2)], 0..0)[0].refused_count, 0);
        let mut report = run_model(&[("sole", class, 1350, 1)], 0..0).remove(0);
        let (p99_ms, rate) = (report.compute_p99_ms(), report.settled_count * 1000 / DURATION_MS);
        assert!(rate > 420_000 && p99_ms < 3000 && report.refused_count > 0, "{rate}/s, {p99_ms} ms");
    }
}

#[test]
fn pause_refuses_no_sustainable_load() {
    // After a longer pause, the heavy client's backlog would exceed the latency limit.
    let cases = [(&[LIGHT_CLIENT, ("other", Small, 1, 100)][..], 15_000), (&[("sole", Small, 500, 5)], 2000)];
    for (clients, max_pause_ms) in cases {
        for pause_ms in (1..=15).map(|step| max_pause_ms * step / 15) {
            let reports = run_model(clients, 10_000..10_000 + pause_ms);
            assert!(reports.iter().all(|report| report.refused_count == 0), "{clients:?}, {pause_ms} ms");
        }
    }
}

#[test]
fn long_pause_refuses_a_heavy_client_only_while_its_backlog_drains() {
    let report = run_model(&[("sole", Small, 500, 5)], 10_000..20_000).remove(0);
    assert_eq!(report.refusal_times_ms.iter().find(|time_ms| !(20_000..25_000).contains(*time_ms)), None);
}

/// Offers requests of 2,000 transactions, one every `interval_ms`, to a node that checks one in `check_ms`. No block is
/// finalized. Returns the number of checked requests, and the longest time to the end of a check after the first half.
fn run_checks(interval_ms: u64, check_ms: u64) -> (u64, u64) {
    let (mut fair_share, start, mut queue) = (FairShare::default(), Instant::now(), VecDeque::new());
    let (mut checked_count, mut max_delay_ms) = (0, 0);
    for now_ms in 0..60_000 {
        let now = start + Duration::from_millis(now_ms);
        if let Some((_, mut grant)) = queue.pop_front_if(|(end_ms, _)| *end_ms == now_ms) {
            fair_share.record_checks(&mut grant, 0, now);
            checked_count += 1;
        }
        if now_ms % interval_ms == 0
            && let Some(grant) = fair_share.request_grant(&"".into(), Large, 2000, now)
        {
            let end_ms = queue.back().map_or(now_ms, |(end_ms, _)| *end_ms) + check_ms;
            max_delay_ms = if now_ms < 30_000 { 0 } else { max_delay_ms.max(end_ms - now_ms) };
            queue.push_back((end_ms, grant));
        }
    }
    (checked_count, max_delay_ms)
}

#[test]
fn overloaded_node_stays_busy_and_queues_checks_for_half_a_second() {
    for check_ms in [10, 100, 2000] {
        let (checked_count, max_delay_ms) = run_checks(check_ms / 10, check_ms);
        assert!(checked_count + 1 >= 60_000 / check_ms, "{checked_count} checks of {check_ms} ms");
        assert!(max_delay_ms <= 500 + 2 * check_ms, "{max_delay_ms} ms with checks of {check_ms} ms");
    }
}

#[test]
fn idle_time_does_not_shrink_the_window_of_unchecked_transactions() {
    let (mut fair_share, start, name) = (FairShare::default(), Instant::now(), "".into());
    for (seconds, request_count) in [(0, 4), (10, 8), (20, 15)] {
        let now = start + Duration::from_secs(seconds);
        let grants = (0..request_count).map(|_| fair_share.request_grant(&name, Large, 2000, now).unwrap());
        for mut grant in Vec::from_iter(grants) {
            fair_share.record_checks(&mut grant, 0, now + Duration::from_millis(20));
        }
    }
}
