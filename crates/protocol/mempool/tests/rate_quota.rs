//! The lanes' rate quota (C32) and the limits on forwarding (C27).

use std::sync::Arc;

use qledger_mempool::{BatchSource, CutLimits, LaneLimits, Lanes, QuotaReports, TipReports};
use qledger_types::testing::build_genesis;
use qledger_types::{
    BatchHeader, Hash, LaneCut, LaneTip, MAX_BATCH_TRANSACTIONS, MAX_BLOCK_TRANSACTIONS, MAX_LIFETIME, PublicKey,
    QuotaUsage, Registry, Rules, ValidatorId,
};

const NETWORK_RATE: u64 = 500_000;
const BACKLOG_LIMIT: u64 = 30_000_000;
const FULL_BATCH_COUNT: u64 = MAX_BATCH_TRANSACTIONS as u64;
/// The lane rate and the full bucket at 320 validators.
const LANE_RATE: u64 = NETWORK_RATE / 320;
const BURST_COUNT: u64 = LANE_RATE * 1800;
/// What a receiver admits beyond the owner's quota.
const SLACK_COUNT: u64 = LANE_RATE + FULL_BATCH_COUNT;

/// One node's lanes, in a network in which every validator holds every batch.
struct Fixture {
    registry: Registry,
    lanes: Lanes,
    now_ms: u64,
}

impl Fixture {
    fn new(validator_count: u16, backlog_count: u64) -> Self {
        let limits = LaneLimits { backlog_count, network_rate: NETWORK_RATE, ..LaneLimits::default() };
        Self::with_limits(validator_count, backlog_count, Some(limits))
    }

    fn with_limits(validator_count: u16, intake_limit: u64, fixed_limits: Option<LaneLimits>) -> Self {
        let stakes: Vec<_> = (0..validator_count).map(|id| ((id % 4) as u8, 1)).collect();
        let registry = build_genesis(&stakes, Hash::ZERO, 1).build_tip().registry;
        let mut fixture = Self { lanes: Lanes::new(&registry, intake_limit, fixed_limits, &[]), registry, now_ms: 0 };
        fixture.advance_time(0);
        fixture
    }

    fn advance_time(&mut self, duration_ms: u64) {
        self.now_ms += duration_ms;
        self.lanes.set_quota_clock(self.now_ms);
    }

    fn add_transactions(&mut self, lane: ValidatorId, total_count: u64) {
        assert!(self.offer_transactions(lane, total_count, BatchSource::Required));
    }

    /// Returns whether all were admitted.
    fn offer_transactions(&mut self, lane: ValidatorId, total_count: u64, source: BatchSource) -> bool {
        for offset in (0..total_count).step_by(MAX_BATCH_TRANSACTIONS) {
            let head = self.lanes.get_lane(lane).unwrap().get_head();
            let header = BatchHeader {
                lane,
                sequence: head.sequence + 1,
                parent: head.hash,
                signer: self.registry.membership.get_active(lane).unwrap().key,
                transaction_count: (total_count - offset).min(FULL_BATCH_COUNT) as u32,
                payload_hash: Hash::ZERO,
            };
            if self.lanes.admit_batch(&header, source).is_none() {
                return false;
            }
        }
        true
    }

    fn set_window_limit(&mut self, window_limit: u64) {
        Arc::make_mut(&mut self.registry.membership).rules =
            Some(Rules { window_limit, max_lifetime_ms: 1_024_000, ..Rules::default() });
        self.lanes.finalize_tips(&self.registry, None);
    }

    fn count_held(&self, lane: ValidatorId) -> u64 {
        self.lanes.get_lane(lane).unwrap().get_transaction_count()
    }

    /// Finalizes an honest proposer's cut, and returns its transaction count.
    fn finalize_block(&mut self) -> u64 {
        let limits = CutLimits {
            failed_block_count: 0,
            timely_limit: u64::MAX,
            pending_parent: None,
            max_arrival_ms: self.now_ms,
            own_head: LaneCut { lane: u16::MAX, tip: LaneTip::EMPTY },
            returning_lanes: &Default::default(),
            draining_lanes: &Default::default(),
            expected_reporters: &[],
        };
        let cut = TipReports::default().build_cut(&self.registry.membership, &self.lanes, limits).lanes;
        let transaction_count = self.lanes.resolve_cut(&cut).unwrap().transaction_count;
        cut.iter().for_each(|cut| self.registry.progress.lane_tips[usize::from(cut.lane)] = cut.tip);
        self.lanes.finalize_tips(&self.registry, None);
        transaction_count
    }

    /// Finalizes the lane's head regardless of its quota, as a Byzantine proposer may.
    fn finalize_head(&mut self, lane: ValidatorId) {
        self.registry.progress.lane_tips[usize::from(lane)] = self.lanes.get_lane(lane).unwrap().get_head();
        self.lanes.finalize_tips(&self.registry, None);
    }
}

#[test]
fn flooding_lane_gets_its_quota_and_does_not_delay_another() {
    let mut fixture = Fixture::new(320, BACKLOG_LIMIT);
    let mut flood_count = 0;
    for _ in 0..MAX_LIFETIME {
        fixture.advance_time(1000);
        assert!(!fixture.offer_transactions(0, 10_000_000, BatchSource::Owner));
        assert!(fixture.offer_transactions(1, 1000, BatchSource::Peer));
        flood_count += fixture.finalize_block() - 1000;
        assert_eq!(fixture.count_held(1), 0);
    }
    let quota_count = BURST_COUNT + SLACK_COUNT + (MAX_LIFETIME - 1) * LANE_RATE;
    assert!((quota_count..quota_count + FULL_BATCH_COUNT).contains(&flood_count), "{flood_count} of {quota_count}");
    assert!(!fixture.lanes.may_fill_block());
    assert_eq!(fixture.lanes.compute_intake_capacity(0), 0);
}

#[test]
fn debt_from_an_oversized_cut_delays_a_lane_by_one_batch() {
    let mut fixture = Fixture::new(320, BACKLOG_LIMIT);
    fixture.add_transactions(0, 2 * BURST_COUNT);
    fixture.finalize_head(0);
    fixture.advance_time(FULL_BATCH_COUNT * 1000 / LANE_RATE);
    assert!(!fixture.offer_transactions(0, 1, BatchSource::Owner));
    fixture.advance_time(2);
    assert!(fixture.offer_transactions(0, 1, BatchSource::Owner));
    assert_eq!(fixture.finalize_block(), 1);
}

#[test]
fn batch_larger_than_the_bucket_is_finalized() {
    let mut fixture = Fixture::new(4, 10);
    for _ in 0..2 {
        assert!(fixture.offer_transactions(0, FULL_BATCH_COUNT, BatchSource::Peer));
        assert_eq!(fixture.finalize_block(), FULL_BATCH_COUNT);
        fixture.advance_time(1000);
    }
}

/// Each block takes a branch that this node has not seen, which frees the lane's backlog.
#[test]
fn batches_that_are_never_finalized_are_charged() {
    let (mut fixture, mut admitted_count) = (Fixture::new(320, BACKLOG_LIMIT), 0);
    for sequence in 1..=10 {
        fixture.offer_transactions(0, 1_000_000, BatchSource::Owner);
        admitted_count += fixture.count_held(0);
        fixture.registry.progress.lane_tips[0] = LaneTip { sequence, hash: Hash([9; 32]) };
        fixture.lanes.finalize_tips(&fixture.registry, None);
    }
    assert!((BURST_COUNT..BURST_COUNT + SLACK_COUNT + FULL_BATCH_COUNT).contains(&admitted_count), "{admitted_count}");
}

#[test]
fn restarted_node_adopts_the_usage_that_a_third_of_the_stake_reports() {
    let [mut peer, mut restarted] = [(); 2].map(|()| Fixture::new(320, BACKLOG_LIMIT));
    peer.add_transactions(0, 2_000_000);
    peer.finalize_head(0);
    peer.add_transactions(0, 500_000);
    let mut reports = QuotaReports::default();
    for liar in 0..106 {
        reports.apply_report(&mut restarted.lanes, liar, &[QuotaUsage { lane: 0, finalized_count: i64::MAX }]);
    }
    assert_eq!(restarted.lanes.compute_intake_capacity(0), BURST_COUNT);
    for reporter in 106..319 {
        reports.apply_report(&mut restarted.lanes, reporter, &peer.lanes.build_quota_report());
    }
    // The unfinalized batches are charged once, when they arrive.
    restarted.add_transactions(0, 500_000);
    assert_eq!(restarted.lanes.compute_intake_capacity(0), BURST_COUNT - 2_500_000);
}

#[test]
fn key_rotation_does_not_refill_the_bucket() {
    let mut fixture = Fixture::new(320, BACKLOG_LIMIT);
    fixture.add_transactions(0, BURST_COUNT);
    fixture.finalize_head(0);
    Arc::make_mut(&mut fixture.registry.membership).validators[0].entry.key = PublicKey::ZERO;
    fixture.lanes.finalize_tips(&fixture.registry, None);
    assert_eq!(fixture.lanes.compute_intake_capacity(0), 0);
}

/// 30 minutes at 15,000/s through validator 0, which keeps what its headroom allows and forwards the rest.
#[test]
fn backlog_of_a_long_halt_is_accepted_and_drains_in_full_blocks() {
    for validator_count in [4, 16, 320] {
        let mut fixture = Fixture::new(validator_count, BACKLOG_LIMIT);
        let mut lane_ids = (0..validator_count).cycle();
        for _ in 0..1800 * 15_000 / 3000 {
            fixture.advance_time(200);
            assert!(fixture.lanes.compute_intake_capacity(0) >= 3000);
            let lane = lane_ids.next().filter(|lane| fixture.lanes.accepts_forwards(*lane, 0));
            assert!(fixture.offer_transactions(lane.unwrap_or(0), 3000, BatchSource::Peer));
        }
        while fixture.lanes.get_backlog_count() > MAX_BLOCK_TRANSACTIONS as u64 {
            assert!(fixture.lanes.may_fill_block());
            assert!(fixture.finalize_block() > MAX_BLOCK_TRANSACTIONS as u64 - FULL_BATCH_COUNT);
        }
        fixture.finalize_block();
        assert_eq!(fixture.lanes.get_backlog_count(), 0);
    }
}

#[test]
fn forwards_leave_headroom_for_clients() {
    let mut fixture = Fixture::new(320, BACKLOG_LIMIT);
    for expected in [true, true, false] {
        fixture.add_transactions(0, BURST_COUNT * 3 / 10);
        assert_eq!(fixture.lanes.accepts_forwards(0, 0), expected);
    }
    assert!(fixture.lanes.compute_intake_capacity(0) > 0);
}

#[test]
fn full_backlog_in_one_lane_does_not_stop_forwards_to_the_others() {
    let mut fixture = Fixture::new(320, BACKLOG_LIMIT);
    fixture.add_transactions(0, BACKLOG_LIMIT);
    assert_eq!([0, 1].map(|lane| fixture.lanes.accepts_forwards(lane, 0)), [false, true]);
    assert!(!fixture.lanes.accepts_forwards(1, BACKLOG_LIMIT / 320));
}

#[test]
fn test_bug_710_lane_is_congested_only_if_the_burst_pool_cannot_settle_the_backlog() {
    for (burst_usage, expected) in [(Some(0), false), (Some(1 << 21), true)] {
        let mut fixture = Fixture::new(4, BACKLOG_LIMIT);
        fixture.registry.progress.burst_usage = burst_usage;
        fixture.set_window_limit(1 << 22);
        fixture.add_transactions(0, 1 << 21);
        assert_eq!([0, 1].map(|lane| fixture.lanes.is_congested(lane, 0)), [expected, false]);
        assert_eq!(fixture.lanes.is_congested(1, 1 << 21), expected);
    }
}

#[test]
fn test_bug_710_full_batch_does_not_wait_for_an_older_backlog_of_another_lane() {
    let mut fixture = Fixture::new(4, BACKLOG_LIMIT);
    // The pool is empty, and each block has capacity for one full batch.
    let burst_capacity = FULL_BATCH_COUNT * MAX_LIFETIME;
    fixture.registry.progress.burst_usage = Some(burst_capacity);
    fixture.set_window_limit(2 * burst_capacity);
    fixture.add_transactions(0, 100 * FULL_BATCH_COUNT);
    fixture.add_transactions(1, 2 * FULL_BATCH_COUNT);
    (0..4).for_each(|_| assert_eq!(fixture.finalize_block(), FULL_BATCH_COUNT));
    assert_eq!(fixture.count_held(1), 0);
}

#[test]
fn limits_follow_the_window_limit_and_the_lifetime() {
    let mut membership = build_genesis(&[(0, 1)], Hash::ZERO, 1).build_membership();
    let default_limits = LaneLimits { backlog_count: 1 << 25, network_rate: 1 << 19, lane_bytes_per_second: 64 << 20 };
    assert_eq!(LaneLimits::from_membership(&membership), default_limits, "rule version 1");
    for (block_interval_ms, max_lifetime_ms, window_limit, expected) in [
        (1000, 1_024_000, 1 << 26, [1 << 25, 1 << 19, 64 << 20]),
        (1000, 300_000, 1 << 26, [1 << 25, 1_789_569, 1_789_569 * 128]),
        (100, 1_024_000, 1 << 26, [1 << 25, 1 << 19, 64 << 20]),
        (1000, 1_024_000, 1 << 22, [1 << 21, 1 << 15, 64 << 20]),
        (250, 60_000, 1 << 25, [1 << 24, 1 << 22, 512 << 20]),
        (1000, 1_024_000, u64::MAX, [245_761 * 512, 245_761 * 8, 245_761 * 1024]),
    ] {
        membership.parameters.block_interval_ms = block_interval_ms;
        membership.rules = Some(Rules { max_lifetime_ms, window_limit, ..Rules::default() });
        let LaneLimits { backlog_count, network_rate, lane_bytes_per_second } =
            LaneLimits::from_membership(&membership);
        assert_eq!([backlog_count, network_rate, lane_bytes_per_second], expected, "window_limit {window_limit}");
    }
}

#[test]
fn local_backlog_limit_applies_only_to_the_own_intake() {
    let [mut owner, mut receiver] = [u64::MAX, 1000].map(|limit| Fixture::with_limits(4, limit, None));
    let capacity = owner.lanes.compute_intake_capacity(0);
    assert_eq!((capacity, receiver.lanes.compute_intake_capacity(1)), (1 << 25, 1000));
    assert!(receiver.offer_transactions(0, capacity, BatchSource::Owner));
    assert_eq!(receiver.lanes.compute_intake_capacity(1), 250);
    assert!(!owner.offer_transactions(0, 2 * capacity, BatchSource::Owner));
}

#[test]
fn lower_window_limit_leaves_a_debt_of_a_few_batches() {
    let mut fixture = Fixture::with_limits(4, u64::MAX, None);
    fixture.add_transactions(0, 1 << 25);
    fixture.finalize_head(0);
    fixture.set_window_limit(1 << 22);
    fixture.advance_time(3000);
    assert_eq!(fixture.lanes.compute_intake_capacity(0), 8192);
}

#[test]
fn report_from_before_a_lower_rate_charges_nothing() {
    let (mut fixture, mut reports) = (Fixture::with_limits(4, u64::MAX, None), QuotaReports::default());
    let report = [QuotaUsage { lane: 0, finalized_count: 0 }];
    fixture.advance_time(3_600_000);
    (1..3).for_each(|reporter| reports.apply_report(&mut fixture.lanes, reporter, &report));
    fixture.set_window_limit(1 << 22);
    reports.apply_report(&mut fixture.lanes, 3, &report);
    assert_eq!(fixture.lanes.compute_intake_capacity(0), 1 << 21);
}
