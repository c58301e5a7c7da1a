//! Where a validator's intake goes, and how the own lane's batches leave (C26 to C28).

use std::collections::BTreeSet;
use std::sync::Arc;

use qledger_replica::{Effect, Event, Settings};
use qledger_types::testing::{build_genesis, derive_operator_key, derive_validator_key};
use qledger_types::{
    Approval, ApprovedChange, Batch, Body, Change, ChangeAction, Hash, LaneCut, LaneMessage, LaneTip, Message,
    Operation, PeerStatus, Probe, PublicKey, Records, Registry, Rules, Signable, Transaction, ValidatorId,
};

use crate::fixture::{
    CHAIN_ID, Fixture, Options, build_block, build_empty_block, build_limited_settings, get_validator_key,
};

const VALIDATOR_COUNT: u16 = 64;
/// From validator 0 to each region. Validator `id` is in region `id % 4`.
const ROUND_TRIPS_MS: [u64; 4] = [0, 20, 60, 80];

fn build_transactions(transaction_count: usize) -> Records<Transaction> {
    Records::from_bytes(vec![1; transaction_count * size_of::<Transaction>()]).unwrap()
}

fn find_id(fixture: &Fixture, key: &PublicKey) -> ValidatorId {
    fixture.tip.registry.membership.find_by_key(key).unwrap()
}

/// Boots validator 0 at a time when its own lane is not active, and answers its probes.
fn boot_entry_node(validator_count: u16) -> Fixture {
    boot_entry_node_with_registry(validator_count, |_| {})
}

fn boot_entry_node_with_registry(validator_count: u16, edit_registry: impl FnOnce(&mut Registry)) -> Fixture {
    let stakes: Vec<_> = (0..validator_count).map(|id| ((id % 4) as u8, 1)).collect();
    let mut tip = build_genesis(&stakes, Hash::ZERO, 1).build_tip();
    edit_registry(&mut tip.registry);
    let unix_ms = u64::from(validator_count) * 1_000_000 + 1000;
    let mut fixture = Fixture::boot_validator(0, Options { tip, unix_ms, ..Options::default() });
    let pings = fixture.take_effects(|effect| match effect {
        Effect::Send { peer, message: Message::Probe(Probe::Ping { sent_ms }) } => Some((peer, sent_ms)),
        _ => None,
    });
    for (region, round_trip_ms) in (0..).zip(ROUND_TRIPS_MS) {
        fixture.advance_time(round_trip_ms - fixture.now.monotonic_ms);
        for (peer, sent_ms) in pings.iter().copied() {
            let id = find_id(&fixture, &peer);
            if id % 4 == region {
                fixture.deliver_message(id, Message::Probe(Probe::Pong { sent_ms }));
            }
        }
    }
    fixture.complete_recovery();
    fixture
}

/// What left the intake since the previous call.
#[derive(Debug, Default, PartialEq)]
struct Routed {
    sealed_count: usize,
    forwards: Vec<(ValidatorId, usize)>,
}

fn take_routed(fixture: &mut Fixture) -> Routed {
    let mut routed = Routed::default();
    for effect in fixture.take_effects(Some) {
        match effect {
            Effect::StoreBatch { batch, .. } if batch.get_header().lane == 0 => {
                routed.sealed_count += batch.get_transactions().len()
            }
            Effect::Send { peer, message: Message::Forward(transactions) } => {
                routed.forwards.push((find_id(fixture, &peer), transactions.len()))
            }
            _ => {}
        }
    }
    routed
}

/// Submits 10 transactions, and returns the lane that they are forwarded to without a delay.
fn submit_and_forward(fixture: &mut Fixture) -> ValidatorId {
    fixture.deliver_event(Event::Intake(build_transactions(10)));
    let routed = take_routed(fixture);
    let (0, &[(lane, 10)]) = (routed.sealed_count, &routed.forwards[..]) else { panic!("{routed:?}") };
    lane
}

/// Delivers the first batch of `lane`, in which the forward follows 3 other transactions.
fn deliver_sealed_forward(fixture: &mut Fixture, lane: ValidatorId) -> LaneTip {
    let mut transactions = Records::from_bytes(vec![2; 3 * size_of::<Transaction>()]).unwrap();
    transactions.extend_from_slice(&build_transactions(10));
    let batch = Arc::new(Batch::seal(&CHAIN_ID, &derive_validator_key(lane), lane, LaneTip::EMPTY, transactions));
    fixture.deliver_message(lane, Message::Batch(batch.clone()));
    LaneTip { sequence: 1, hash: batch.compute_hash() }
}

/// Finalizes three blocks, of which the first includes `cut`, and returns the resubmitted ranges.
fn finalize_blocks(fixture: &mut Fixture, cut: Vec<LaneCut>) -> Vec<(Hash, std::ops::Range<usize>)> {
    fixture.fetch_block(build_block(
        &fixture.tip,
        0,
        fixture.now.unix_ms,
        Body { cut, operations: Vec::new(), transaction_count: None },
    ));
    for _ in 0..2 {
        fixture.advance_time(750);
        fixture.fetch_block(build_empty_block(&fixture.tip, 0, fixture.now.unix_ms));
    }
    fixture.take_effects(|effect| match effect {
        Effect::ResubmitTransactions { batch, range } => Some((batch, range)),
        _ => None,
    })
}

#[test]
fn intake_is_forwarded_at_once_to_a_lane_in_the_own_region() {
    let mut fixture = boot_entry_node(VALIDATOR_COUNT);
    assert_eq!(submit_and_forward(&mut fixture) % 4, 0);
}

#[test]
fn test_bug_3020_status_has_the_age_of_the_lane_that_holds_a_forward() {
    let mut fixture = boot_entry_node(VALIDATOR_COUNT);
    let lane = submit_and_forward(&mut fixture);
    assert_eq!(fixture.get_status().queue_age_ms, None);
    let tip = deliver_sealed_forward(&mut fixture, lane);
    fixture.advance_time(700);
    assert_eq!(fixture.get_status().queue_age_ms, Some(700));
    finalize_blocks(&mut fixture, vec![LaneCut { lane, tip }]);
    assert_eq!(fixture.get_status().queue_age_ms, None);
}

#[test]
fn block_with_missing_batches_asks_one_validator_of_each_region() {
    let mut fixture = boot_entry_node(VALIDATOR_COUNT);
    let cut = vec![LaneCut { lane: 1, tip: LaneTip { sequence: 50, hash: Hash([1; 32]) } }];
    let body = Body { cut, operations: Vec::new(), transaction_count: None };
    fixture.deliver_proposal(&build_block(&fixture.tip, 2, fixture.now.unix_ms, body));
    fixture.advance_time(10);
    let peers = fixture.take_effects(|effect| match effect {
        Effect::Send { peer, message: Message::Lane(LaneMessage::HeaderRequest { .. }) } => Some(peer),
        _ => None,
    });
    let mut regions = Vec::from_iter(peers.iter().map(|peer| find_id(&fixture, peer) % 4));
    regions.sort_unstable();
    assert_eq!(regions, [0, 0, 1, 2, 3]);
}

#[test]
fn forward_that_appears_in_no_batch_is_sealed_in_the_own_lane() {
    let mut fixture = boot_entry_node(VALIDATOR_COUNT);
    let failed_lane = submit_and_forward(&mut fixture);
    fixture.advance_time(300);
    assert_eq!(take_routed(&mut fixture), Routed { sealed_count: 10, forwards: Vec::new() });
    assert_ne!(submit_and_forward(&mut fixture), failed_lane);
}

#[test]
fn refused_forward_is_sealed_in_the_own_lane_at_once() {
    let mut fixture = boot_entry_node(VALIDATOR_COUNT);
    let refusal = Message::Lane(LaneMessage::ForwardRefusal(build_transactions(1)[0].body.compute_id(&CHAIN_ID)));
    let refusing_lane = submit_and_forward(&mut fixture);
    fixture.deliver_message(refusing_lane, refusal);
    assert_eq!(take_routed(&mut fixture), Routed { sealed_count: 10, forwards: Vec::new() });
    fixture.advance_time(10);
    assert_ne!(submit_and_forward(&mut fixture), refusing_lane);
}

#[test]
fn busy_entry_node_seals_its_own_intake() {
    let mut fixture = boot_entry_node(VALIDATOR_COUNT);
    fixture.deliver_event(Event::Intake(build_transactions(4000)));
    assert_eq!(take_routed(&mut fixture), Routed { sealed_count: 4000, forwards: Vec::new() });
}

/// 20 s of intake leaves in 5 s, from 1 s after the reconnection. A stopping validator seals it at once.
#[test]
fn isolated_validator_defers_its_intake_and_releases_it_gradually() {
    for is_stopping in [false, true] {
        let mut fixture = boot_entry_node(VALIDATOR_COUNT);
        let far_keys: Vec<_> = (1..VALIDATOR_COUNT).filter(|id| id % 4 > 0).map(get_validator_key).collect();
        far_keys.iter().for_each(|key| fixture.deliver_event(Event::PeerDisconnected(*key)));
        for _ in 0..20 {
            fixture.deliver_event(Event::Intake(build_transactions(1000)));
            fixture.advance_time(1000);
        }
        assert_eq!((take_routed(&mut fixture), fixture.get_status().backlog_count), (Routed::default(), 20_000));
        if is_stopping {
            fixture.deliver_event(Event::Stopping);
            assert_eq!(take_routed(&mut fixture).sealed_count, 20_000);
            continue;
        }
        far_keys.iter().for_each(|key| fixture.deliver_event(Event::PeerConnected(*key)));
        let counts = [900, 1100, 1000, 1000, 1000, 1100].map(|duration_ms| {
            fixture.advance_time(duration_ms);
            take_routed(&mut fixture).sealed_count
        });
        fixture.advance_time(10_000);
        assert!(counts[0] == 0 && counts.iter().all(|count| *count < 8000), "{counts:?}");
        assert_eq!(counts.iter().sum::<usize>() + take_routed(&mut fixture).sealed_count, 20_000);
    }
}

#[test]
fn test_bug_890_replica_returns_its_forwarded_unsynced_and_deferred_intake() {
    let mut fixture = boot_entry_node(VALIDATOR_COUNT);
    fixture.deliver_message(1, Message::Forward(build_transactions(200)));
    fixture.advance_time(250);
    assert_eq!(take_routed(&mut fixture).sealed_count, 200);
    submit_and_forward(&mut fixture);
    (1..VALIDATOR_COUNT).for_each(|id| fixture.deliver_event(Event::PeerDisconnected(get_validator_key(id))));
    fixture.deliver_event(Event::Intake(build_transactions(3000)));
    assert_eq!(fixture.replica.take_unsent_transactions().len(), 3210);
    assert_eq!(fixture.replica.count_unsent_transactions(), 0);
}

#[test]
fn membership_change_that_ends_an_isolation_releases_the_intake() {
    let mut fixture = boot_entry_node(VALIDATOR_COUNT);
    let far_keys = (1..VALIDATOR_COUNT).filter(|id| id % 4 > 0).map(get_validator_key);
    far_keys.for_each(|key| fixture.deliver_event(Event::PeerDisconnected(key)));
    fixture.deliver_event(Event::Intake(build_transactions(10)));
    let change = Change { sequence: 1, action: ChangeAction::SetStake { validator: 4, stake: 20 } };
    let approvals = Vec::from_iter((0..VALIDATOR_COUNT).map(derive_operator_key).map(|key| Approval {
        operator_key: key.get_public_key(),
        signature: change.clone().sign(&CHAIN_ID, &key).signature,
    }));
    let body = Body { operations: vec![Operation::Change(ApprovedChange { change, approvals })], ..Body::default() };
    assert_eq!(take_routed(&mut fixture), Routed::default());
    // The block comes from the first of them.
    fixture.peer_ids.sort_by_key(|id| id % 4);
    fixture.fetch_block(build_block(&fixture.tip, 0, fixture.now.unix_ms, body));
    fixture.advance_time(1000);
    assert_eq!(take_routed(&mut fixture).sealed_count, 10);
}

#[test]
fn test_bug_1073_second_relayed_block_ends_the_deferral_despite_further_disconnections() {
    let mut fixture = boot_entry_node(VALIDATOR_COUNT);
    let far_keys = (1..VALIDATOR_COUNT).filter(|id| id % 4 > 0).map(get_validator_key);
    far_keys.for_each(|key| fixture.deliver_event(Event::PeerDisconnected(key)));
    fixture.peer_ids.sort_by_key(|id| id % 4);
    let sealed_counts = [52, 56, 60].map(|near_id| {
        fixture.deliver_event(Event::Intake(build_transactions(10)));
        fixture.fetch_block(build_block(&fixture.tip, 0, fixture.now.unix_ms, Body::default()));
        fixture.deliver_event(Event::PeerDisconnected(get_validator_key(near_id)));
        fixture.advance_time(2000);
        take_routed(&mut fixture).sealed_count
    });
    assert_eq!(sealed_counts, [0, 20, 10]);
}

#[test]
fn finalized_forward_is_not_repeated() {
    let mut fixture = boot_entry_node(VALIDATOR_COUNT);
    let lane = submit_and_forward(&mut fixture);
    let tip = deliver_sealed_forward(&mut fixture, lane);
    fixture.advance_time(1000);
    assert_eq!(take_routed(&mut fixture), Routed::default());
    assert_eq!(finalize_blocks(&mut fixture, vec![LaneCut { lane, tip }]), []);
}

/// The owner sends the batch only to the entry node, or gets another branch finalized.
#[test]
fn forward_in_a_skipped_or_orphaned_batch_is_resubmitted_once() {
    for is_orphaned in [false, true] {
        let mut fixture = boot_entry_node(VALIDATOR_COUNT);
        let lane = submit_and_forward(&mut fixture);
        let tip = deliver_sealed_forward(&mut fixture, lane);
        let cut = is_orphaned.then_some(LaneCut { lane, tip: LaneTip { hash: Hash([9; 32]), ..tip } });
        assert_eq!(finalize_blocks(&mut fixture, Vec::from_iter(cut)), [(tip.hash, 3..13)]);
    }
}

/// Only a full block excuses a skipped forward, and not a backlog that the owner sent to the entry node alone.
#[test]
fn private_backlog_of_an_owner_does_not_prevent_the_resubmission() {
    let mut fixture = boot_entry_node(VALIDATOR_COUNT);
    let lane = submit_and_forward(&mut fixture);
    let tip = deliver_sealed_forward(&mut fixture, lane);
    let (mut head, block_limit) = (tip, fixture.tip.registry.membership.get_block_limit());
    for _ in 0..=block_limit / 4096 {
        let batch = Batch::seal(&CHAIN_ID, &derive_validator_key(lane), lane, head, build_transactions(4096));
        head = LaneTip { sequence: head.sequence + 1, hash: batch.compute_hash() };
        fixture.deliver_message(lane, Message::Batch(batch.into()));
    }
    assert!(fixture.get_status().backlog_count > block_limit);
    assert_eq!(finalize_blocks(&mut fixture, Vec::new()), [(tip.hash, 3..13)]);
}

#[test]
fn stopping_validator_refuses_forwards_and_sends_its_intake() {
    let mut fixture = Fixture::boot_validator(0, Options::default());
    fixture.complete_recovery();
    fixture.deliver_event(Event::Stopping);
    fixture.deliver_message(1, Message::Forward(build_transactions(5)));
    fixture.deliver_event(Event::Intake(build_transactions(10)));
    assert_eq!(fixture.replica.count_unsent_transactions(), 10);
    fixture.deliver_event(Event::BatchesSynced { ordinal: 1 });
    assert_eq!(fixture.replica.count_unsent_transactions(), 0);
}

#[test]
fn test_bug_962_validator_forwards_the_transactions_that_its_key_cannot_sign() {
    for is_stopping in [true, false] {
        let mut fixture = boot_entry_node(VALIDATOR_COUNT);
        fixture.is_key_unavailable = true;
        if is_stopping {
            fixture.deliver_event(Event::Stopping);
            fixture.deliver_event(Event::Intake(build_transactions(10)));
        } else {
            fixture.deliver_message(1, Message::Forward(build_transactions(10)));
        }
        fixture.advance_time(10);
        let routed = take_routed(&mut fixture);
        assert!(matches!((routed.sealed_count, &routed.forwards[..]), (0, [(_, 10)])), "{is_stopping}: {routed:?}");
        // The receiver misses its deadline, and the own lane takes them back.
        fixture.is_key_unavailable = false;
        (0..4).for_each(|_| fixture.advance_time(500));
        assert_eq!(take_routed(&mut fixture), Routed { sealed_count: 10, forwards: Vec::new() });
    }
}

#[test]
fn test_bug_1016_one_failed_signature_forwards_the_queued_batches() {
    let mut fixture = boot_entry_node(4);
    let transaction_count = 3 * qledger_types::MAX_BATCH_TRANSACTIONS;
    fixture.is_key_unavailable = true;
    fixture.deliver_event(Event::Stopping);
    fixture.deliver_event(Event::Intake(build_transactions(transaction_count as _)));
    fixture.advance_time(10);
    let forwards = take_routed(&mut fixture).forwards;
    assert_eq!(forwards.iter().map(|(_, count)| count).sum::<usize>(), transaction_count);
}

#[test]
fn test_bug_975_validator_that_cannot_sign_forwards_to_avoided_lanes() {
    let mut fixture = boot_entry_node(4);
    fixture.is_key_unavailable = true;
    fixture.deliver_event(Event::Intake(build_transactions(10)));
    // Every receiver misses its deadline, and is then avoided for 15 s.
    (0..600).for_each(|_| fixture.advance_time(10));
    let receivers: BTreeSet<_> = take_routed(&mut fixture).forwards.into_iter().map(|(lane, _)| lane).collect();
    assert_eq!(receivers, BTreeSet::from([1, 2, 3]));
    (0..600).for_each(|_| fixture.advance_time(10));
    assert!(!take_routed(&mut fixture).forwards.is_empty());
}

#[test]
fn test_bug_3241_lane_with_a_slow_disk_takes_the_forward_of_a_validator_that_cannot_vote() {
    let mut fixture = Fixture::boot_validator(0, Options::default());
    fixture.complete_recovery();
    fixture.deliver_message(1, Message::Forward(build_transactions(10)));
    (0..2).for_each(|_| fixture.advance_time(250));
    fixture.deliver_event(Event::BatchesSynced { ordinal: 1 });
    assert_eq!(take_routed(&mut fixture).sealed_count, 10);
    let sealed_counts = [true, false, true].map(|can_vote| {
        let lane_head = LaneTip::EMPTY;
        let status =
            PeerStatus { finalized_height: 0, round: 0, lane_head, is_diverged: false, can_vote, swap_state: None };
        fixture.deliver_message(1, Message::Status(status));
        fixture.deliver_message(1, Message::Forward(build_transactions(10)));
        fixture.advance_time(250);
        take_routed(&mut fixture).sealed_count
    });
    assert_eq!(sealed_counts, [0, 10, 0]);
}

/// The node leaves the mesh before a consensus request times out.
#[test]
fn test_bug_3241_validator_denies_can_vote_from_a_failed_seal_until_its_signer_responds() {
    let mut fixture = boot_entry_node(4);
    let take_claims = |fixture: &mut Fixture| {
        fixture.take_effects(|effect| match effect {
            Effect::Broadcast(Message::Status(status)) => Some(status.can_vote),
            _ => None,
        })
    };
    (fixture.deferred_responses, fixture.is_key_unavailable) = (Some(vec![Event::Tick]), true);
    fixture.fetch_block(build_empty_block(&fixture.tip, 0, fixture.now.unix_ms));
    assert_ne!(take_claims(&mut fixture).last(), Some(&false));
    fixture.deliver_message(1, Message::Forward(build_transactions(10)));
    fixture.advance_time(10);
    assert_eq!(take_claims(&mut fixture), [false]);
    fixture.deferred_responses.take().unwrap().into_iter().for_each(|event| fixture.deliver_event(event));
    assert_eq!(take_claims(&mut fixture), [true]);
}

/// Otherwise a crash would lose a batch that peers hold, and the next one would fork the lane.
#[test]
fn own_batch_is_sent_only_after_its_sync() {
    let mut fixture = Fixture::boot_validator(0, Options::default());
    fixture.complete_recovery();
    fixture.deliver_message(1, Message::Forward(build_transactions(10)));
    fixture.advance_time(250);
    let is_batch =
        |effect| matches!(effect, Effect::Send { message, .. } if message.get_batch().is_some()).then_some(());
    assert_eq!(fixture.take_effects(is_batch).len(), 0);
    fixture.deliver_event(Event::BatchesSynced { ordinal: 1 });
    assert_eq!(fixture.take_effects(is_batch).len(), 3);
}

#[test]
fn batch_reaches_every_validator_once_through_a_relay_in_its_region() {
    let mut fixture = boot_entry_node(VALIDATOR_COUNT);
    fixture.deliver_message(1, Message::Forward(build_transactions(10)));
    fixture.advance_time(250);
    fixture.deliver_event(Event::BatchesSynced { ordinal: 1 });
    let copies = fixture.take_effects(|effect| match effect {
        Effect::Send { peer, message: Message::RelayedBatch(relayed) } => Some((peer, relayed.targets)),
        Effect::Send { peer, message: Message::Batch(_) } => Some((peer, Vec::new())),
        _ => None,
    });
    assert_eq!(copies.len(), 9);
    let mut receivers = Vec::new();
    for (peer, targets) in copies {
        let relay = find_id(&fixture, &peer);
        assert!(targets.iter().all(|target| target % 4 == relay % 4), "{relay} relays to {targets:?}");
        receivers.extend(targets.into_iter().chain([relay]));
    }
    receivers.sort_unstable();
    assert_eq!(receivers, fixture.peer_ids);
}

/// The lane's bucket holds 1,000 transactions, and a quarter of it is kept for what no other lane takes.
#[test]
fn lane_with_low_headroom_refuses_forwards_and_forwards_its_intake() {
    let settings = build_limited_settings(1000, 1600);
    let mut fixture = Fixture::boot_validator(0, Options { settings, ..Options::default() });
    fixture.complete_recovery();
    fixture.advance_time(250);
    [751, 1].into_iter().for_each(|count| fixture.deliver_message(1, Message::Forward(build_transactions(count))));
    assert_eq!(take_routed(&mut fixture).sealed_count, 751);
    submit_and_forward(&mut fixture);
    assert_eq!(fixture.get_status().intake_capacity, 239);
}

#[test]
fn burst_is_spread_over_lanes_within_their_bandwidth() {
    let mut fixture = boot_entry_node(320);
    fixture.deliver_event(Event::Intake(build_transactions(50_000)));
    let Routed { sealed_count, forwards } = take_routed(&mut fixture);
    assert_eq!((sealed_count, forwards.iter().map(|(_, count)| count).sum()), (4734, 45_266));
    // Half of 60 MB/s to 18 relays, for 250 ms, is 2,367 transactions. The own lane takes twice that.
    assert_eq!(BTreeSet::from_iter(forwards.iter().map(|(lane, _)| lane)).len(), 45_266_usize.div_ceil(2367));
}

#[test]
fn forwards_are_limited_for_each_sender() {
    // Each of the three peers may forward 10 transactions per second, and 600 at once.
    let settings = Settings { forward_transactions_per_second: 30, ..build_limited_settings(30_000_000, 40) };
    let mut fixture = Fixture::boot_validator(0, Options { settings, ..Options::default() });
    fixture.complete_recovery();
    let mut count_accepted = |sender| {
        let capacity = fixture.get_status().intake_capacity;
        fixture.deliver_message(sender, Message::Forward(build_transactions(300)));
        capacity - fixture.get_status().intake_capacity
    };
    assert_eq!([1, 1, 1, 2].map(&mut count_accepted), [300, 300, 0, 300]);
}

/// Otherwise every entry node would repeat its forwards just when the network is at its limit.
#[test]
fn block_that_waits_for_the_burst_pool_causes_no_resubmission() {
    let mut fixture = boot_entry_node_with_registry(VALIDATOR_COUNT, |registry| {
        let membership = Arc::make_mut(&mut registry.membership);
        membership.rules = Some(Rules { window_limit: 4096 * 1024, max_lifetime_ms: 1_024_000, ..Rules::default() });
        registry.progress.burst_usage = Some(membership.get_burst_capacity());
    });
    // The first block is due at the start, so an earlier one sets the time.
    let body = Body { transaction_count: Some(2048), ..Body::default() };
    fixture.fetch_block(build_block(&fixture.tip, 0, fixture.now.unix_ms, body));
    let lane = submit_and_forward(&mut fixture);
    deliver_sealed_forward(&mut fixture, lane);
    // The pool allows 2,048 transactions in the first block, which is less than a full batch, and 4,096 in the second.
    for expected_count in [0, 1] {
        fixture.advance_time(1000);
        let body = Body { transaction_count: Some(0), ..Body::default() };
        fixture.fetch_block(build_block(&fixture.tip, 0, fixture.now.unix_ms, body));
        let is_resubmission = |effect| matches!(effect, Effect::ResubmitTransactions { .. }).then_some(());
        assert_eq!(fixture.take_effects(is_resubmission).len(), expected_count);
    }
}
