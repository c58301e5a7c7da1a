//! When a round ends, and when its timeout grows (C13, C15).

use qledger_replica::{Effect, Event, Report};
use qledger_types::testing::build_genesis;
use qledger_types::{Hash, LaneTip, Message, PeerStatus, Round, ValidatorId};

use crate::fixture::{Fixture, Options, get_validator_key};

fn claim_last_round(fixture: &mut Fixture, peer_ids: [ValidatorId; 2]) {
    let status = PeerStatus { finalized_height: 0, round: Round::MAX, lane_head: LaneTip::EMPTY, is_diverged: false };
    peer_ids.into_iter().for_each(|peer_id| fixture.deliver_message(peer_id, Message::Status(status)));
}

/// Validator 0 holds 62%, and validators 1 and 3, with 27%, count as `nil` in every round.
#[test]
fn round_that_ends_on_nil_lasts_at_least_25_ms() {
    let mut fixture = Fixture::boot_validator(0, Options::default());
    fixture.complete_recovery();
    fixture.deliver_event(Event::PeerDisconnected(get_validator_key(2)));
    claim_last_round(&mut fixture, [1, 3]);
    let first_round = fixture.get_status().round;
    for _ in 0..2000 {
        let round = fixture.get_status().round;
        fixture.advance_time(24);
        assert!(fixture.get_status().round <= round + 1, "round {round} and the next ended within 24 ms");
    }
    assert!(fixture.get_status().round > first_round + 10);
}

/// Validator 0 alone is a supermajority. The votes that would complete its quorum may only be slow.
#[test]
fn claim_of_a_later_round_does_not_make_a_round_disputed() {
    let tip = build_genesis(&[(0, 70), (1, 20), (2, 10)], Hash::ZERO, 1).build_tip();
    let mut fixture = Fixture::boot_validator(0, Options { tip, ..Options::default() });
    fixture.complete_recovery();
    claim_last_round(&mut fixture, [1, 2]);
    fixture.advance_time(10_000);
    let disputed_flags = fixture.take_effects(|effect| match effect {
        Effect::Report(Report::RoundFailed { is_disputed, .. }) => Some(is_disputed),
        _ => None,
    });
    assert!(disputed_flags.len() > 4 && !disputed_flags.contains(&true), "{disputed_flags:?}");
}

#[test]
fn new_connection_ends_the_claim_of_a_later_round() {
    let mut fixture = Fixture::boot_validator(0, Options::default());
    fixture.complete_recovery();
    claim_last_round(&mut fixture, [1, 3]);
    fixture.advance_time(5000);
    [1, 3].into_iter().for_each(|peer_id| fixture.deliver_event(Event::PeerConnected(get_validator_key(peer_id))));
    // Validator 0 alone is no supermajority, so only a round that had already ended can be left.
    let round = fixture.get_status().round;
    fixture.advance_time(60_000);
    assert!(fixture.get_status().round <= round + 1, "rounds {round} to {} ended", fixture.get_status().round);
}
