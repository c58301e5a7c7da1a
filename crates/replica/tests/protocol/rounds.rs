//! When a round ends (C13).

use qledger_replica::Event;
use qledger_types::{LaneTip, Message, PeerStatus, Round};

use crate::fixture::{Fixture, Options, get_validator_key};

/// Validator 0 holds 62%, and validators 1 and 3, with 27%, count as `nil` in every round.
#[test]
fn round_that_ends_on_nil_lasts_at_least_25_ms() {
    let mut fixture = Fixture::boot_validator(0, Options::default());
    fixture.complete_recovery();
    fixture.deliver_event(Event::PeerDisconnected(get_validator_key(2)));
    let status = PeerStatus { finalized_height: 0, round: Round::MAX, lane_head: LaneTip::EMPTY, is_diverged: false };
    [1, 3].into_iter().for_each(|peer_id| fixture.deliver_message(peer_id, Message::Status(status)));
    let first_round = fixture.get_status().round;
    for _ in 0..2000 {
        let round = fixture.get_status().round;
        fixture.advance_time(24);
        assert!(fixture.get_status().round <= round + 1, "round {round} and the next ended within 24 ms");
    }
    assert!(fixture.get_status().round > first_round + 10);
}
