//! Which peers a validator asks for missing batches.

use std::collections::BTreeSet;

use qledger_replica::Effect;
use qledger_types::{Hash, LaneTip, Message, PeerStatus};

use crate::fixture::{Fixture, Options};

/// Three fetches that retry in step would each get the same one of three peers from a shared rotation.
#[test]
fn each_concurrent_fetch_asks_every_peer() {
    let mut fixture = Fixture::boot_validator(0, Options::default());
    fixture.complete_recovery();
    let lane_head = LaneTip { sequence: 1, hash: Hash([1; 32]) };
    for lane in fixture.peer_ids.clone() {
        let status = PeerStatus { finalized_height: 0, round: 0, lane_head, is_diverged: false };
        fixture.deliver_message(lane, Message::Status(status));
    }
    fixture.advance_time(5000);
    let requests = fixture.take_effects(|effect| match effect {
        Effect::Send { peer, message: Message::BatchRequest(request) } => Some((request.lane, peer)),
        _ => None,
    });
    assert_eq!(BTreeSet::from_iter(requests).len(), fixture.peer_ids.len().pow(2));
}
