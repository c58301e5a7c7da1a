//! D5 and D6 while requests stay queued: with copies in other lanes, an empty burst pool or slow blocks.

use zerocopy::FromZeros;

use super::*;
use crate::drain::Drain;

const BLOCK_INTERVAL: Duration = Duration::from_secs(1);

fn build_id(index: u8) -> TransactionId {
    let mut id = TransactionId::ZERO;
    id.0[0] = index;
    id
}

fn try_admit_request(fair_share: &mut FairShare, index: u8, now: Instant) -> bool {
    let Some(mut grant) = fair_share.request_grant(&"".into(), RequestClass::Small, 200, now) else { return false };
    fair_share.record_checks(&mut grant, 0, now);
    fair_share.record_admission(grant, build_id(index), 200, now);
    true
}

/// Whether any of 10 further requests is refused. A draining backlog admits a part of its receipts.
fn is_flow_limited(fair_share: &mut FairShare, now: Instant) -> bool {
    !(100..110).all(|index| try_admit_request(fair_share, index, now))
}

/// A node that has admitted the requests `0..request_count` at `start`.
fn build_node(request_count: u8, start: Instant) -> FairShare {
    let mut fair_share = FairShare::default();
    finish_block(&mut fair_share, &[], Drain::default(), start);
    assert!((0..request_count).all(|index| try_admit_request(&mut fair_share, index, start)));
    fair_share
}

fn finish_block(fair_share: &mut FairShare, executed: &[u8], drain: Drain, now: Instant) {
    for index in executed {
        fair_share.record_receipts(&[Receipt { id: build_id(*index), ..Receipt::new_zeroed() }]);
    }
    let block = BlockSample {
        block_interval: BLOCK_INTERVAL,
        lane_count: 4,
        receipt_count: 200 * executed.len(),
        remote_count: 0,
        delay_ms: 0.0,
        has_singles: false,
        drain,
    };
    fair_share.finish_block(&block, now);
}

#[test]
fn test_bug_3020_receipt_of_a_copy_does_not_complete_the_requests_that_are_queued_before_it() {
    let start = Instant::now();
    for (queue_start, is_queued) in [(Some(start), true), (Some(start + BLOCK_INTERVAL), false), (None, false)] {
        let (mut fair_share, drain) = (build_node(100, start), Drain { queue_start, refill_rate: None });
        finish_block(&mut fair_share, &[99], drain, start + 2 * BLOCK_INTERVAL);
        finish_block(&mut fair_share, &[0], drain, start + 3 * BLOCK_INTERVAL);
        assert_eq!(fair_share.sequences.len(), if is_queued { 98 } else { 0 });
        assert_eq!(is_flow_limited(&mut fair_share, start + 3 * BLOCK_INTERVAL), is_queued);
    }
}

#[test]
fn test_bug_3021_queued_requests_limit_their_flow_until_the_lane_has_passed_them() {
    let start = Instant::now();
    let mut fair_share = build_node(100, start);
    for height in 2..=600 {
        let now = start + height * BLOCK_INTERVAL;
        finish_block(&mut fair_share, &[], Drain { queue_start: Some(start), refill_rate: None }, now);
        assert!(!try_admit_request(&mut fair_share, 100, now), "height {height}");
    }
    let now = start + 601 * BLOCK_INTERVAL;
    finish_block(&mut fair_share, &[], Drain { queue_start: Some(now), refill_rate: None }, now);
    assert!(try_admit_request(&mut fair_share, 100, now));
}

#[test]
fn test_bug_3020_guaranteed_backlog_is_at_most_half_a_second_of_an_empty_pool() {
    let start = Instant::now();
    for (refill_rate, is_admitted) in [(None, true), (Some(111_848.0), true), (Some(2048.0), false)] {
        let (mut fair_share, now) = (build_node(10, start), start + 2 * BLOCK_INTERVAL);
        finish_block(&mut fair_share, &[], Drain { queue_start: Some(start), refill_rate }, now);
        assert_eq!(try_admit_request(&mut fair_share, 10, now), is_admitted, "refill_rate {refill_rate:?}");
    }
}

#[test]
fn test_bug_3022_consecutive_slow_blocks_do_not_lift_the_limit() {
    let start = Instant::now();
    for (gaps_s, age_s, is_limited) in [([20, 20], 59, true), ([20, 20], 61, false), ([1, 20], 14, false)] {
        let (mut fair_share, mut now) = (build_node(100, start), start);
        for (index, gap_s) in (0..).zip(gaps_s) {
            now += Duration::from_secs(gap_s);
            finish_block(&mut fair_share, &[index], Drain { queue_start: Some(start), refill_rate: None }, now);
        }
        now += Duration::from_secs(age_s);
        assert_eq!(is_flow_limited(&mut fair_share, now), is_limited, "{age_s} s after gaps of {gaps_s:?} s");
    }
}
