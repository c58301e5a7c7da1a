//! No forward, whatever its length, uses the capacity that a lane keeps for its owner's clients (C27, C32).

use qledger_replica::{Effect, Event};
use qledger_types::{LaneMessage, MAX_BATCH_TRANSACTIONS, Message, Records, Transaction, ValidatorId};

use crate::fixture::{Fixture, Options, build_limited_settings, get_validator_key};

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

/// Delivers one forward to an idle validator. Returns whether it was accepted, and the remaining intake capacity.
fn deliver_forward(sender: ValidatorId, transaction_count: usize) -> (bool, u64) {
    let mut receiver = boot_node(0);
    receiver.complete_recovery();
    receiver.deliver_event(Event::PeerConnected(get_validator_key(OBSERVER)));
    receiver.deliver_message(sender, Message::Forward(build_transactions(transaction_count)));
    let refusals = receiver.take_effects(|effect| {
        matches!(effect, Effect::Send { message: Message::Lane(LaneMessage::ForwardRefusal(_)), .. }).then_some(())
    });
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

#[test]
fn test_bug_866_observer_forwards_a_resend_to_another_validator_than_the_nearest() {
    let mut observer = boot_node(OBSERVER);
    observer.deliver_message(3, Message::Probe(qledger_types::Probe::Pong { sent_ms: 0 }));
    let forward_transaction = |_| {
        observer.deliver_event(Event::Intake(build_transactions(1)));
        observer.advance_time(5000);
        let select_receiver = |effect| match effect {
            Effect::Send { peer, message: Message::Forward(_) } => Some(peer),
            _ => None,
        };
        observer.take_effects(select_receiver)[0]
    };
    let receivers = Vec::from_iter((0..5).map(forward_transaction));
    assert_eq!([receivers[0], receivers[4]], [crate::fixture::get_validator_key(3); 2]);
    assert_eq!(std::collections::BTreeSet::from_iter(receivers).len(), 4);
}
