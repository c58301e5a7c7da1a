//! Which local transactions an owner seals itself, and which it forwards (C32).

use qledger_replica::{Effect, Event, Settings};
use qledger_types::testing::build_genesis;
use qledger_types::{Hash, Message, Records, Transaction};

use crate::fixture::{Fixture, Options};

fn build_transactions(transaction_count: usize) -> Records<Transaction> {
    Records::from_bytes(vec![1; transaction_count * size_of::<Transaction>()]).unwrap()
}

/// Validator 0 with a lane rate of 400/s and a bucket of 1,000, of which a peer's forward has used 600.
fn boot_with_low_headroom() -> Fixture {
    let settings = Settings { network_transactions_per_second: 1600, backlog_limit: 1000, ..Settings::default() };
    let mut fixture = Fixture::boot_validator(0, Options { settings, ..Options::default() });
    fixture.complete_recovery();
    fixture.deliver_message(1, Message::Forward(build_transactions(600)));
    assert_eq!(count_sealed_and_forwarded(&mut fixture), (600, 0));
    fixture
}

/// Waits for the next seal, and counts the transactions since the previous call.
fn count_sealed_and_forwarded(fixture: &mut Fixture) -> (usize, usize) {
    fixture.advance_time(250);
    let counts = fixture.take_effects(|effect| match effect {
        Effect::Broadcast(Message::Batch(batch)) => Some((batch.get_transactions().len(), 0)),
        Effect::Send { message: Message::Forward(transactions), .. } => Some((0, transactions.len())),
        _ => None,
    });
    counts.into_iter().fold((0, 0), |total, count| (total.0 + count.0, total.1 + count.1))
}

/// Otherwise validators that flood all honest lanes would receive every local transaction, and could drop it.
#[test]
fn lane_with_low_headroom_keeps_three_quarters_of_its_rate() {
    let mut fixture = boot_with_low_headroom();
    // The intake's bucket holds 250 ms of 300/s.
    fixture.deliver_event(Event::Intake(build_transactions(100)));
    assert_eq!(count_sealed_and_forwarded(&mut fixture), (75, 25));
}

#[test]
fn lane_with_low_headroom_forwards_everything_during_a_halt() {
    let mut fixture = boot_with_low_headroom();
    fixture.advance_time(5000);
    fixture.deliver_event(Event::Intake(build_transactions(100)));
    assert_eq!(count_sealed_and_forwarded(&mut fixture), (0, 100));
}

/// 100,000/s for 40 s with default settings. Each of the 319 pairs allows 157/s, after a burst of 30 s.
#[test]
fn entry_node_of_320_validators_uses_its_forward_quota_and_seals_the_rest() {
    let stakes: Vec<_> = (0..320).map(|id| ((id % 4) as u8, 1)).collect();
    let tip = build_genesis(&stakes, Hash::ZERO, 1).build_tip();
    let mut fixture = Fixture::boot_validator(0, Options { tip, ..Options::default() });
    fixture.complete_recovery();
    let mut total_forwarded_count = 0;
    for _ in 0..160 {
        fixture.deliver_event(Event::Intake(build_transactions(25_000)));
        let (sealed_count, forwarded_count) = count_sealed_and_forwarded(&mut fixture);
        assert_eq!(sealed_count + forwarded_count, 25_000);
        total_forwarded_count += forwarded_count;
    }
    let quota_count = 319 * 157 * (30 + 40);
    assert!((quota_count / 100 * 97..=quota_count).contains(&total_forwarded_count), "{total_forwarded_count}");
}
