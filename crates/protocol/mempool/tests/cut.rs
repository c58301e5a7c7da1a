//! Which batches a proposer includes (C29).

use std::collections::BTreeSet;

use qledger_mempool::{BatchSource, CutError, CutLimits, Lanes, MAX_LANE_BATCHES, TipReports};
use qledger_types::testing::{DEFAULT_STAKES, build_genesis};
use qledger_types::{BatchHeader, Hash, HeldTip, LaneCut, LaneTip, MAX_BATCH_TRANSACTIONS, Registry, ValidatorId};

/// Every lane's finalized tip has `finalized_sequence`, and lane `i` holds `batch_counts[i]` full batches beyond it.
fn build_lanes(finalized_sequence: u64, batch_counts: [u64; 4]) -> (Registry, Lanes) {
    build_sized_lanes(finalized_sequence, batch_counts, MAX_BATCH_TRANSACTIONS as u32)
}

fn build_sized_lanes(finalized_sequence: u64, batch_counts: [u64; 4], transaction_count: u32) -> (Registry, Lanes) {
    build_mixed_lanes(finalized_sequence, batch_counts, [transaction_count; 4])
}

fn build_mixed_lanes(finalized_sequence: u64, batch_counts: [u64; 4], batch_sizes: [u32; 4]) -> (Registry, Lanes) {
    let mut registry = build_genesis(&DEFAULT_STAKES, Hash::ZERO, 1).build_tip().registry;
    registry.progress.lane_tips.fill(LaneTip { sequence: finalized_sequence, hash: Hash::ZERO });
    let mut headers = Vec::new();
    for ((lane, validator), batch_count) in registry.membership.list_active().zip(batch_counts) {
        let mut parent = Hash::ZERO;
        for sequence in finalized_sequence + 1..=finalized_sequence + batch_count {
            let (signer, transaction_count) = (validator.key, batch_sizes[usize::from(lane)]);
            let header = BatchHeader { lane, sequence, parent, signer, transaction_count, payload_hash: Hash::ZERO };
            parent = header.compute_hash();
            headers.push(header);
        }
    }
    let lanes = Lanes::new(&registry, u64::MAX, None, &headers);
    (registry, lanes)
}

const NO_LIMITS: CutLimits = CutLimits {
    max_arrival_ms: 0,
    own_head: LaneCut { lane: 9, tip: LaneTip::EMPTY },
    returning_lanes: &BTreeSet::new(),
    draining_lanes: &BTreeSet::new(),
    expected_reporters: &[],
    failed_block_count: 0,
    timely_limit: u64::MAX,
    pending_parent: None,
};

/// The sequence number of each lane's cut and whether the block is full. Each report is a validator and the sequence
/// number that it holds of lane 0.
fn build_cut(registry: &Registry, lanes: &Lanes, held_sequences: &[(ValidatorId, u64)]) -> (Vec<u64>, bool) {
    build_limited_cut(registry, lanes, held_sequences, NO_LIMITS)
}

fn build_limited_cut(
    registry: &Registry,
    lanes: &Lanes,
    held_sequences: &[(ValidatorId, u64)],
    limits: CutLimits,
) -> (Vec<u64>, bool) {
    let mut reports = TipReports::default();
    for (reporter, sequence) in held_sequences {
        reports.set_report(*reporter, 0, vec![HeldTip { lane: 0, sequence: *sequence as u32, fingerprint: None }]);
    }
    let cut = reports.build_cut(&registry.membership, lanes, limits);
    (cut.lanes.iter().map(|cut| cut.tip.sequence).collect(), cut.is_full)
}

#[test]
fn a_long_lane_does_not_starve_the_others() {
    let (registry, lanes) = build_lanes(0, [500, 3, 1, 500]);
    assert_eq!(build_cut(&registry, &lanes, &[]), (vec![62, 3, 1, 62], true));
}

#[test]
fn full_batches_do_not_starve_a_lane_of_small_ones() {
    let (registry, lanes) = build_mixed_lanes(0, [500, 1024, 0, 0], [4096, 64, 0, 0]);
    assert_eq!(build_cut(&registry, &lanes, &[]), (vec![112, 1024], true));
}

#[test]
fn test_bug_3023_lanes_of_small_batches_keep_their_load_in_a_block_of_one_refill() {
    let (registry, lanes) = build_mixed_lanes(0, [500, 100, 100, 100], [4096, 50, 50, 50]);
    let cut = build_limited_cut(&registry, &lanes, &[], CutLimits { timely_limit: 32_768, ..NO_LIMITS });
    assert_eq!(cut, (vec![4, 100, 100, 100], true));
}

#[test]
fn test_bug_3020_lane_counts_as_queued_only_while_blocks_include_it() {
    let (mut registry, mut lanes) = build_lanes(0, [20, 20, 0, 0]);
    for sequence in 1..=19 {
        registry.progress.lane_tips[0] = lanes.get_lane(0).unwrap().get_preferred(sequence).unwrap();
        lanes.finalize_tips(&registry, None);
        let are_queued = [0, 1, 2].map(|lane| lanes.find_queue_start_ms(lane).is_some());
        assert_eq!(are_queued, [true, sequence <= 8, false], "after {sequence} blocks");
    }
}

#[test]
fn cut_holds_750_ms_at_the_previous_rate_and_at_least_16_full_batches() {
    let (registry, lanes) = build_lanes(0, [500, 0, 0, 0]);
    for (transaction_count, duration_ms, expected) in [(230_000, 2000, 21), (100, 1000, 16), (65_536, 60, 128)] {
        let timely_limit = qledger_mempool::compute_timely_limit(transaction_count, duration_ms);
        let cut = build_limited_cut(&registry, &lanes, &[], CutLimits { timely_limit, ..NO_LIMITS });
        assert_eq!(cut, (vec![expected], true));
    }
}

#[test]
fn batch_is_left_out_only_if_a_third_of_the_stake_lacks_it() {
    let (registry, lanes) = build_lanes(0, [3, 2, 0, 0]);
    assert_eq!(build_cut(&registry, &lanes, &[(1, 0), (2, 0)]), (vec![3, 2], false));
    assert_eq!(build_cut(&registry, &lanes, &[(1, 0), (2, 0), (3, 1)]), (vec![1, 2], false));
    assert_eq!(build_cut(&registry, &lanes, &[(0, 0)]), (vec![2], false));
}

#[test]
fn returning_lane_is_cut_only_as_far_as_nearly_all_reports_hold_it_and_at_a_limited_rate() {
    let (registry, lanes) = build_lanes(0, [30, 2, 0, 0]);
    let own_head = LaneCut { lane: 3, tip: LaneTip::EMPTY };
    let limits = CutLimits { own_head, returning_lanes: &BTreeSet::from([0]), ..NO_LIMITS };
    let build_cut = |held_sequences: &[_]| build_limited_cut(&registry, &lanes, held_sequences, limits).0;
    assert_eq!(build_cut(&[]), [2]);
    assert_eq!(build_cut(&[(1, 30), (2, 30)]), [2]);
    // With the proposer's stake, validator 0 is a supermajority.
    assert_eq!(build_cut(&[(0, 3)]), [3, 2]);
    assert_eq!(build_cut(&[(0, 3), (1, 1)]), [1, 2]);
    assert_eq!(build_cut(&[(0, 30)]), [7, 2]);

    let limits = CutLimits { expected_reporters: &[1], ..limits };
    assert_eq!(build_limited_cut(&registry, &lanes, &[(0, 3)], limits).0, [2]);
    assert_eq!(build_limited_cut(&registry, &lanes, &[(0, 3), (1, 3)], limits).0, [3, 2]);
    // A withheld report delays a batch by 4 s.
    for (max_arrival_ms, expected) in [(3999, vec![2]), (4000, vec![3, 2])] {
        assert_eq!(build_limited_cut(&registry, &lanes, &[(0, 3)], CutLimits { max_arrival_ms, ..limits }).0, expected);
    }
}

#[test]
fn false_return_with_a_backlog_delays_another_returning_lane_by_at_most_4_s() {
    let (mut registry, lanes) = build_lanes(0, [30, 2, 0, 0]);
    std::sync::Arc::make_mut(&mut registry.membership).parameters.block_interval_ms = 100;
    let limits = CutLimits { returning_lanes: &BTreeSet::from([0, 1]), max_arrival_ms: 4000, ..NO_LIMITS };
    assert_eq!(build_limited_cut(&registry, &lanes, &[], limits).0, [30, 2]);
}

#[test]
fn test_bug_3402_draining_lanes_get_a_quarter_of_a_block_and_what_the_others_leave() {
    let limits = CutLimits { draining_lanes: &BTreeSet::from([1, 2, 3]), timely_limit: 24 * 4096, ..NO_LIMITS };
    for (batch_count, expected) in [(12, [12, 4, 4, 4]), (500, [18, 2, 2, 2])] {
        let (registry, lanes) = build_lanes(0, [batch_count, 500, 500, 500]);
        assert_eq!(build_limited_cut(&registry, &lanes, &[], limits), (expected.to_vec(), true));
    }
}

#[test]
fn recent_and_unsent_batches_are_left_out() {
    let (registry, mut lanes) = build_lanes(0, [3, 0, 0, 0]);
    let signer = registry.membership.validators[1].key;
    let header = BatchHeader {
        lane: 1,
        sequence: 1,
        parent: Hash::ZERO,
        signer,
        transaction_count: 1,
        payload_hash: Hash::ZERO,
    };
    lanes.set_quota_clock(10);
    lanes.admit_batch(&header, BatchSource::Owner).unwrap();
    let own_head = LaneCut { lane: 0, tip: lanes.get_lane(0).unwrap().get_preferred(2).unwrap() };
    let build_cut = |max_arrival_ms| {
        TipReports::default()
            .build_cut(&registry.membership, &lanes, CutLimits { max_arrival_ms, own_head, ..NO_LIMITS })
            .lanes
    };
    assert_eq!(build_cut(9), [own_head]);
    assert_eq!(build_cut(10).len(), 2);
}

#[test]
fn reports_survive_the_wrap_of_their_32_bit_sequence() {
    let finalized_sequence = u64::from(u32::MAX) - 1;
    let (registry, lanes) = build_lanes(finalized_sequence, [5, 0, 0, 0]);
    assert_eq!(build_cut(&registry, &lanes, &[(0, finalized_sequence + 4)]), (vec![finalized_sequence + 4], false));
}

#[test]
fn cut_above_the_target_size_is_due_and_takes_the_whole_backlog() {
    for (batch_count, is_due) in [(8, false), (9, true), (50, true)] {
        let (registry, lanes) = build_lanes(0, [batch_count, 0, 0, 0]);
        assert_eq!((build_cut(&registry, &lanes, &[]), lanes.may_fill_block()), ((vec![batch_count], is_due), is_due));
    }
}

#[test]
fn nothing_is_cut_until_the_burst_pool_allows_a_full_batch() {
    let (mut registry, _) = build_lanes(0, [0; 4]);
    let rules = qledger_types::Rules { window_limit: 1 << 22, max_lifetime_ms: 1_024_000, ..Default::default() };
    std::sync::Arc::make_mut(&mut registry.membership).rules = Some(rules);
    // Each height adds 2,048 to the pool.
    for (credit, expected_limit) in [(0, 0), (2047, 0), (2048, 4096)] {
        registry.progress.burst_usage = Some((1 << 21) - credit);
        assert_eq!(Lanes::new(&registry, 1, None, &[]).get_cut_limit(), expected_limit);
    }
}

#[test]
fn test_bug_402_each_failed_block_reduces_the_cut_but_never_empties_it() {
    let list_sequences = |(registry, lanes): (Registry, Lanes)| {
        [0, 1, 2, 6, u32::MAX].map(|failed_block_count| {
            build_limited_cut(&registry, &lanes, &[], CutLimits { failed_block_count, ..NO_LIMITS }).0[0]
        })
    };
    assert_eq!(list_sequences(build_sized_lanes(0, [65_537, 0, 0, 0], 1)), [2048, 512, 128, 1, 1]);
    assert_eq!(list_sequences(build_lanes(0, [500, 0, 0, 0])), [128, 64, 32, 1, 1]);
}

#[test]
fn test_bug_402_holder_refuses_a_cut_that_no_voter_fetches() {
    let limit = MAX_LANE_BATCHES as u64;
    let (_, lanes) = build_sized_lanes(0, [limit + 1, 0, 0, 0], 1);
    let errors = [limit, limit + 1].map(|sequence| {
        let tip = lanes.get_lane(0).unwrap().get_preferred(sequence).unwrap();
        lanes.resolve_cut(&[LaneCut { lane: 0, tip }]).err()
    });
    assert_eq!(errors, [None, Some(CutError::Invalid)]);
}

/// One walk per stored batch would take two billion steps.
#[test]
fn test_bug_832_start_does_not_walk_the_batches_above_a_gap() {
    let (registry, lanes) = build_sized_lanes(0, [MAX_LANE_BATCHES as u64, 0, 0, 0], 1);
    let head = LaneCut { lane: 0, tip: lanes.get_lane(0).unwrap().get_head() };
    let headers = Vec::from_iter(lanes.list_headers(head, MAX_LANE_BATCHES - 1).into_iter().rev());
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || sender.send(Lanes::new(&registry, u64::MAX, None, &headers).get_backlog_count()));
    assert_eq!(receiver.recv_timeout(std::time::Duration::from_secs(30)), Ok(MAX_LANE_BATCHES as u64 - 1));
}

#[test]
fn cut_on_a_full_pending_parent_is_full_and_continues_its_lanes() {
    let (registry, lanes) = build_lanes(0, [500, 3, 1, 500]);
    let mut parent = registry.clone();
    for cut in TipReports::default().build_cut(&registry.membership, &lanes, NO_LIMITS).lanes {
        parent.progress.lane_tips[usize::from(cut.lane)] = cut.tip;
    }
    let build_child_cut =
        |parent| build_limited_cut(&registry, &lanes, &[], CutLimits { pending_parent: Some(parent), ..NO_LIMITS });
    assert_eq!(build_child_cut(&parent), (vec![62 + 64, 62 + 64], true));

    // The held batches of lane 0 do not extend this parent.
    let mut forked_parent = parent.clone();
    forked_parent.progress.lane_tips[0].hash = Hash::ZERO;
    assert_eq!(build_child_cut(&forked_parent), (vec![62 + 128], true));
}
