//! No forward, whatever its length, uses the capacity that a lane keeps for its owner's clients (C27, C32).

use std::sync::Arc;

use qledger_replica::{Effect, Event};
use qledger_types::testing::derive_validator_key;
use qledger_types::{
    Batch, LaneMessage, LaneTip, MAX_BATCH_TRANSACTIONS, Message, Records, Rules, Transaction, TransactionId,
    ValidatorId,
};

use crate::fixture::{CHAIN_ID, Fixture, Options, build_limited_settings, get_validator_key};

/// Not in the genesis membership.
const OBSERVER: ValidatorId = 9;
/// Also the size of each lane's bucket.
const BACKLOG_LIMIT: u64 = 1000;

fn build_transactions(transaction_count: usize) -> Records<Transaction> {
    Records::from_bytes(vec![1; transaction_count * size_of::<Transaction>()]).unwrap()
}

fn boot_node(id: ValidatorId) -> Fixture {
    let settings = build_limited_settings(BACKLOG_LIMIT, 500_000);
    Fixture::boot_validator(id, Options { settings, ..Options::default() })
}

fn select_refusal(effect: Effect) -> Option<()> {
    matches!(effect, Effect::Send { message: Message::Lane(LaneMessage::ForwardRefusal(_)), .. }).then_some(())
}

/// Delivers one forward to an idle validator. Returns whether it was accepted, and the remaining intake capacity.
fn deliver_forward(sender: ValidatorId, transaction_count: usize) -> (bool, u64) {
    let mut receiver = boot_node(0);
    receiver.complete_recovery();
    receiver.deliver_event(Event::PeerConnected(get_validator_key(OBSERVER)));
    receiver.deliver_message(sender, Message::Forward(build_transactions(transaction_count)));
    let refusals = receiver.take_effects(select_refusal);
    (refusals.is_empty(), receiver.get_status().intake_capacity)
}

fn assert_reserve_is_kept(sender: ValidatorId) {
    assert_eq!(deliver_forward(sender, 700), (true, 300));
    for transaction_count in [MAX_BATCH_TRANSACTIONS, 800] {
        assert_eq!(deliver_forward(sender, transaction_count), (false, BACKLOG_LIMIT));
    }
}

#[test]
fn observer_forward_that_exceeds_the_unreserved_capacity_is_refused() {
    assert_reserve_is_kept(OBSERVER);
}

#[test]
fn validator_forward_that_exceeds_the_unreserved_capacity_is_refused() {
    assert_reserve_is_kept(1);
}

#[test]
fn test_bug_3500_observer_has_intake_capacity_only_while_a_validator_serves_it() {
    let mut observer = boot_node(OBSERVER);
    assert_eq!(observer.get_status().intake_capacity, 0);
    observer.deliver_height_claim(3, 0);
    assert!(observer.get_status().intake_capacity > 0);
    observer.deliver_event(Event::PeerDisconnected(get_validator_key(3)));
    observer.deliver_event(Event::PeerConnected(get_validator_key(3)));
    assert_eq!(observer.get_status().intake_capacity, 0);
}

/// An observer has no lane to fall back on, so it would repeat an oversized forward indefinitely.
#[test]
fn observer_splits_its_intake_into_forwards_that_an_idle_lane_accepts() {
    let mut observer = boot_node(OBSERVER);
    observer.deliver_event(Event::Intake(build_transactions(MAX_BATCH_TRANSACTIONS)));
    let forward_lengths = observer.take_effects(|effect| match effect {
        Effect::Send { message: Message::Forward(transactions), .. } => Some(transactions.len()),
        _ => None,
    });
    assert_eq!(forward_lengths.iter().sum::<usize>(), MAX_BATCH_TRANSACTIONS);
    assert_eq!(deliver_forward(OBSERVER, forward_lengths.into_iter().max().unwrap()), (true, 750));
}

/// The receivers of the forwards since the previous call.
fn take_receivers(observer: &mut Fixture) -> Vec<ValidatorId> {
    let membership = observer.tip.registry.membership.clone();
    observer.take_effects(|effect| match effect {
        Effect::Send { peer, message: Message::Forward(_) } => membership.find_by_key(&peer),
        _ => None,
    })
}

fn deliver_answer(observer: &mut Fixture, sender: ValidatorId, build_answer: fn(TransactionId) -> LaneMessage) {
    observer.deliver_message(sender, Message::Lane(build_answer(build_transactions(1)[0].body.compute_id(&CHAIN_ID))));
}

/// An observer that has sent one forward to validator 3.
fn boot_forwarding_observer() -> Fixture {
    let mut observer = boot_node(OBSERVER);
    observer.deliver_message(3, Message::Probe(qledger_types::Probe::Pong { sent_ms: 0 }));
    observer.deliver_event(Event::Intake(build_transactions(10)));
    assert_eq!(take_receivers(&mut observer), [3]);
    observer
}

#[test]
fn test_bug_890_observer_repeats_an_unanswered_forward_to_another_validator() {
    let mut observer = boot_forwarding_observer();
    observer.advance_time(2500);
    let [receiver @ 0..3] = take_receivers(&mut observer)[..] else { panic!("expected one repetition") };
    deliver_answer(&mut observer, receiver, LaneMessage::ForwardAcceptance);
    observer.advance_time(10_000);
    assert_eq!((take_receivers(&mut observer), observer.replica.count_unsent_transactions()), (vec![], 0));
}

#[test]
fn test_bug_890_observer_repeats_a_forward_after_a_late_refusal() {
    let mut observer = boot_forwarding_observer();
    observer.advance_time(1500);
    deliver_answer(&mut observer, 3, LaneMessage::ForwardRefusal);
    assert_eq!(take_receivers(&mut observer).len(), 1);
}

#[test]
fn test_bug_890_observer_repeats_a_forward_after_a_reconnection_of_its_receiver() {
    for is_accepted in [false, true] {
        let mut observer = boot_forwarding_observer();
        observer.advance_time(100);
        if is_accepted {
            deliver_answer(&mut observer, 3, LaneMessage::ForwardAcceptance);
        }
        observer.deliver_event(Event::PeerDisconnected(get_validator_key(3)));
        observer.deliver_event(Event::PeerConnected(get_validator_key(3)));
        observer.advance_time(1000);
        assert_eq!(take_receivers(&mut observer).len(), 1);
    }
}

#[test]
fn observer_repeats_no_forward_while_a_slow_validator_answers() {
    let mut observer = boot_forwarding_observer();
    for byte in 2..5 {
        let transactions = Records::<Transaction>::from_bytes(vec![byte; size_of::<Transaction>()]).unwrap();
        observer.advance_time(10);
        observer.deliver_event(Event::Intake(transactions));
    }
    let first_ids = observer.take_effects(|effect| match effect {
        Effect::Send { message: Message::Forward(forward), .. } => Some(forward[0].body.compute_id(&CHAIN_ID)),
        _ => None,
    });
    deliver_answer(&mut observer, 3, LaneMessage::ForwardAcceptance);
    for first_id in first_ids {
        observer.advance_time(1900);
        observer.deliver_message(3, Message::Lane(LaneMessage::ForwardAcceptance(first_id)));
    }
    observer.advance_time(10_000);
    assert!(take_receivers(&mut observer).is_empty());
}

#[test]
fn test_bug_890_validator_accepts_an_observers_forward_only_once_it_has_caught_up() {
    let mut receiver = boot_node(0);
    receiver.deliver_event(Event::PeerConnected(get_validator_key(OBSERVER)));
    for is_caught_up in [false, true] {
        receiver.deliver_message(OBSERVER, Message::Forward(build_transactions(10)));
        let answers = receiver.take_effects(|effect| match effect {
            Effect::Send { message: Message::Lane(LaneMessage::ForwardAcceptance(_)), .. } => Some(true),
            Effect::Send { message: Message::Lane(LaneMessage::ForwardRefusal(_)), .. } => Some(false),
            _ => None,
        });
        assert_eq!(answers, [is_caught_up]);
        receiver.complete_recovery();
    }
}

#[test]
fn test_bug_866_observer_forwards_a_resend_to_another_validator_than_the_nearest() {
    let mut observer = boot_node(OBSERVER);
    observer.deliver_message(3, Message::Probe(qledger_types::Probe::Pong { sent_ms: 0 }));
    let forward_transaction = |_| {
        observer.deliver_event(Event::Intake(build_transactions(1)));
        let [receiver] = take_receivers(&mut observer)[..] else { panic!("expected one forward") };
        deliver_answer(&mut observer, receiver, LaneMessage::ForwardAcceptance);
        observer.advance_time(5000);
        receiver
    };
    let receivers = Vec::from_iter((0..5).map(forward_transaction));
    assert_eq!([receivers[0], receivers[4]], [3; 2]);
    assert_eq!(std::collections::BTreeSet::from_iter(receivers).len(), 4);
}

/// The pool's refill is 2,048 transactions, so each of the four lanes takes 1,024 of forwards.
#[test]
fn test_bug_710_no_forward_exceeds_the_share_of_a_lane_while_the_burst_pool_is_empty() {
    let mut options = Options::default();
    let membership = Arc::make_mut(&mut options.tip.registry.membership);
    membership.rules = Some(Rules { window_limit: 1 << 22, max_lifetime_ms: 1_024_000, ..Rules::default() });
    options.tip.registry.progress.burst_usage = Some(membership.get_burst_capacity());
    let mut receiver = Fixture::boot_validator(0, options);
    receiver.complete_recovery();
    let transactions = build_transactions(MAX_BATCH_TRANSACTIONS);
    let batch = Batch::seal(&CHAIN_ID, &derive_validator_key(3), 3, LaneTip::EMPTY, transactions);
    receiver.deliver_message(3, Message::Batch(batch.into()));
    let is_accepted = |transaction_count| {
        receiver.deliver_message(3, Message::Forward(build_transactions(transaction_count)));
        receiver.take_effects(select_refusal).is_empty()
    };
    assert_eq!([MAX_BATCH_TRANSACTIONS, 1000, 25, 24].map(is_accepted), [false, true, false, true]);
}

#[test]
fn test_bug_930_stopping_observer_forwards_its_intake() {
    let mut observer = boot_node(OBSERVER);
    observer.deliver_event(Event::Stopping);
    observer.deliver_event(Event::Intake(build_transactions(10)));
    assert_eq!(take_receivers(&mut observer).len(), 1);
}

#[test]
fn test_bug_930_stopping_observer_repeats_an_unanswered_forward() {
    let mut observer = boot_forwarding_observer();
    observer.deliver_event(Event::Stopping);
    observer.advance_time(2500);
    assert!(matches!(take_receivers(&mut observer)[..], [0..3]));
}
