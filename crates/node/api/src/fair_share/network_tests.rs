//! Every node's admission in front of one model chain, whose blocks take equal shares from the lanes (C29).

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::ops::Range;

use qledger_types::MAX_BATCH_TRANSACTIONS;
use zerocopy::FromZeros;

use super::*;

/// A block takes this long plus one millisecond for each `TRANSACTIONS_PER_MS`.
const EMPTY_BLOCK_DELAY_MS: usize = 60;
const TRANSACTIONS_PER_MS: usize = 110;
/// Floods and overloads start at this time.
const LOAD_START_MS: usize = 10_000;
const STEP_MS: usize = 10;
/// Each node gets one request in this time.
const REQUEST_INTERVAL_MS: usize = 50;
/// Transactions per second, in blocks of about 70,000.
const CAPACITY: usize = 100_000;

struct Model {
    lane_count: usize,
    block_interval_ms: usize,
    block_limit: usize,
    duration_ms: usize,
    /// The last lanes always have full batches, which no admission limits.
    flooding_lane_count: usize,
    halt_ms: Range<usize>,
    /// The transactions per second that a lane is offered at a time.
    get_rate: Box<dyn Fn(usize, usize) -> usize>,
}

#[derive(Clone, Copy)]
struct Request {
    lane: usize,
    arrival_ms: usize,
    transaction_count: usize,
    /// `None` until it is executed.
    latency_ms: Option<usize>,
    is_refused: bool,
}

impl Model {
    fn new(lane_count: usize, duration_ms: usize, get_rate: impl Fn(usize, usize) -> usize + 'static) -> Self {
        let (block_interval_ms, block_limit, get_rate) = (100, 70_000, Box::new(get_rate));
        Self {
            lane_count,
            block_interval_ms,
            block_limit,
            duration_ms,
            flooding_lane_count: 0,
            halt_ms: 0..0,
            get_rate,
        }
    }

    /// Returns the requests of the honest lanes.
    fn run_load(&self) -> Vec<Request> {
        let (start, name, honest_count) = (Instant::now(), "".into(), self.lane_count - self.flooding_lane_count);
        let mut nodes = Vec::from_iter((0..honest_count).map(|_| FairShare::default()));
        let (mut requests, mut lanes) = (Vec::<Request>::new(), vec![VecDeque::<usize>::new(); honest_count]);
        let (mut block, mut receipt_count, mut proposal_ms, mut final_ms) = (Vec::<usize>::new(), 0, 0, 0);
        let block_interval = Duration::from_millis(self.block_interval_ms as u64);
        let build_id = |index: usize| {
            let mut id = TransactionId::ZERO;
            id.0[..8].copy_from_slice(&(index as u64).to_le_bytes());
            id
        };
        for now_ms in (0..self.duration_ms).step_by(STEP_MS) {
            let now = start + Duration::from_millis(now_ms as u64);
            if now_ms == final_ms {
                for index in block.drain(..) {
                    let request = &mut requests[index];
                    request.latency_ms = Some(now_ms - request.arrival_ms);
                    nodes[request.lane].record_receipts(&[Receipt { id: build_id(index), ..Receipt::new_zeroed() }]);
                }
                let (lane_count, delay_ms) = (self.lane_count, (now_ms - proposal_ms) as f64);
                let sample = BlockSample {
                    block_interval,
                    lane_count,
                    receipt_count,
                    remote_count: 0,
                    delay_ms,
                    has_singles: true,
                    drain: Default::default(),
                };
                nodes.iter_mut().for_each(|node| node.finish_block(&sample, now));
            }
            for lane in (0..honest_count).filter(|lane| (now_ms + lane * STEP_MS).is_multiple_of(REQUEST_INTERVAL_MS)) {
                let transaction_count = (self.get_rate)(lane, now_ms) * REQUEST_INTERVAL_MS / 1000;
                let grant = nodes[lane].request_grant(&name, RequestClass::Small, transaction_count, now);
                let is_refused = grant.is_none();
                if let Some(mut grant) = grant {
                    nodes[lane].record_checks(&mut grant, 0, now);
                    nodes[lane].record_admission(grant, build_id(requests.len()), transaction_count, now);
                    lanes[lane].push_back(requests.len());
                }
                requests.push(Request { lane, arrival_ms: now_ms, transaction_count, latency_ms: None, is_refused });
            }
            if now_ms >= final_ms.max(proposal_ms + self.block_interval_ms) && !self.halt_ms.contains(&now_ms) {
                let mut open_lanes = BinaryHeap::from_iter((0..self.lane_count).map(|lane| Reverse((0, lane))));
                receipt_count = 0;
                while receipt_count < self.block_limit
                    && let Some(Reverse((taken_count, lane))) = open_lanes.pop()
                {
                    // An honest lane seals one batch for each request.
                    let batch_count = match lanes.get_mut(lane).map(VecDeque::pop_front) {
                        None if now_ms >= LOAD_START_MS => MAX_BATCH_TRANSACTIONS,
                        Some(Some(index)) => {
                            block.push(index);
                            requests[index].transaction_count
                        }
                        _ => continue,
                    };
                    receipt_count += batch_count;
                    open_lanes.push(Reverse((taken_count + batch_count, lane)));
                }
                let delay_ms = EMPTY_BLOCK_DELAY_MS + receipt_count / TRANSACTIONS_PER_MS;
                (proposal_ms, final_ms) = (now_ms, now_ms + delay_ms.next_multiple_of(STEP_MS));
            }
        }
        requests
    }
}

fn select_requests(requests: &[Request], arrival_ms: Range<usize>) -> impl Iterator<Item = &Request> {
    requests.iter().filter(move |request| arrival_ms.contains(&request.arrival_ms))
}

fn find_max_latency_ms(requests: &[Request], arrival_ms: Range<usize>) -> usize {
    let admitted = select_requests(requests, arrival_ms).filter(|request| !request.is_refused);
    admitted.map(|request| request.latency_ms.unwrap_or(usize::MAX)).max().unwrap()
}

fn count_refusals(requests: &[Request], arrival_ms: Range<usize>) -> usize {
    select_requests(requests, arrival_ms).filter(|request| request.is_refused).count()
}

#[test]
fn twice_the_capacity_keeps_the_rate_and_ends_within_5_seconds_at_any_size() {
    for (lane_count, block_interval_ms) in [(4, 100), (16, 100), (320, 100), (4, 1000), (16, 1000), (320, 1000)] {
        let get_rate = move |_, now_ms| match now_ms {
            LOAD_START_MS..130_000 => 2 * CAPACITY / lane_count,
            _ => CAPACITY / 2 / lane_count,
        };
        let block_limit = if block_interval_ms == 100 { 70_000 } else { 100_000 };
        let requests = Model { block_interval_ms, block_limit, ..Model::new(lane_count, 145_000, get_rate) }.run_load();
        let admitted = select_requests(&requests, 20_000..130_000).filter(|request| !request.is_refused);
        let rate = admitted.map(|request| request.transaction_count).sum::<usize>() / 110;
        let [usual_ms, loaded_ms, recovered_ms] =
            [5000..8000, 10_000..130_000, 135_000..140_000].map(|range| find_max_latency_ms(&requests, range));
        let case =
            format!("{lane_count} lanes, {block_interval_ms} ms: {rate}/s; {usual_ms}, {loaded_ms}, {recovered_ms} ms");
        println!("{case}");
        assert!(10 * rate >= 9 * CAPACITY && loaded_ms < 5000 && 10 * recovered_ms <= 13 * usual_ms, "{case}");
    }
}

#[test]
fn overload_at_other_nodes_refuses_nothing_below_an_equal_share() {
    let requests =
        Model::new(16, 60_000, |lane, now_ms| if lane == 0 || now_ms < LOAD_START_MS { 3000 } else { 20_000 })
            .run_load();
    assert!(requests.iter().any(|request| request.is_refused));
    assert!(requests.iter().all(|request| !request.is_refused || request.lane != 0));
}

/// Each block is full and takes up to 4.8 s, so every request is late.
#[test]
fn flooding_lanes_cause_no_refusal_below_an_equal_share() {
    for (lane_count, flooding_lane_count, rate) in [(4, 1, 15_000), (16, 5, 15_000), (320, 2, 15_000), (320, 50, 1000)]
    {
        for block_limit in [245_760, 524_288] {
            let model = Model::new(lane_count, 120_000, move |lane, _| if lane == 0 { rate } else { 40 });
            let requests = Model { block_limit, flooding_lane_count, ..model }.run_load();
            let refusal_count = count_refusals(&requests, 0..120_000);
            assert_eq!(refusal_count, 0, "{flooding_lane_count} of {lane_count} lanes, block_limit {block_limit}");
        }
    }
}

#[test]
fn halt_of_30_minutes_refuses_nothing_and_its_backlog_drains() {
    let model = Model::new(4, 2_160_000, |_, _| 15_000 / 4);
    let requests = Model { halt_ms: 10_000..1_810_000, ..model }.run_load();
    assert_eq!(count_refusals(&requests, 0..2_160_000), 0);
    assert!(find_max_latency_ms(&requests, 2_150_000..2_159_000) < 300);
}

#[test]
fn backlog_of_a_halt_drains_during_an_overload() {
    let requests = Model { halt_ms: 10_000..20_000, ..Model::new(4, 120_000, |_, _| CAPACITY / 2) }.run_load();
    assert!(find_max_latency_ms(&requests, 100_000..110_000) < 3000);
}

#[test]
fn lost_requests_limit_their_flow_only_until_they_are_forgotten() {
    let (mut fair_share, start, name) = (FairShare::default(), Instant::now(), "".into());
    let block_interval = Duration::from_secs(1);
    let block = BlockSample {
        block_interval,
        lane_count: 4,
        receipt_count: 0,
        remote_count: 0,
        delay_ms: 0.0,
        has_singles: false,
        drain: Default::default(),
    };
    let mut grant = fair_share.request_grant(&name, RequestClass::Small, 5000, start).unwrap();
    fair_share.record_checks(&mut grant, 0, start);
    fair_share.record_admission(grant, TransactionId::ZERO, 5000, start);
    for seconds in 1..=12 {
        let now = start + block_interval * seconds;
        fair_share.finish_block(&block, now);
        let is_refused = fair_share.request_grant(&name, RequestClass::Small, 1, now).is_none();
        assert_eq!([is_refused, fair_share.is_overloaded(now)], [(2..=8).contains(&seconds); 2], "after {seconds} s");
    }
    assert!(fair_share.sequences.is_empty());
}
