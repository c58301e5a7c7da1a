//! A node that is behind replaces a peer that stalls or sends an invalid block (C25).

use qledger_replica::{Effect, Event};
use qledger_types::{Hash, Height, PublicKey};

use crate::fixture::{Fixture, Options, build_empty_block, build_finalized_block, get_validator_key};

const HEDGE_DELAY_MS: u64 = 1000;

/// Boots a replica whose peers all claim height 1, and returns the peer that it asks for that block.
fn request_first_block() -> (Fixture, PublicKey) {
    let mut fixture = Fixture::boot_validator(0, Options::default());
    let peers = claim_height(&mut fixture, 1);
    assert_eq!(peers.len(), 1);
    (fixture, peers[0])
}

/// Every peer claims `height`. Returns the peers that the replica then asks for a block.
fn claim_height(fixture: &mut Fixture, height: Height) -> Vec<PublicKey> {
    fixture.peer_ids.clone().into_iter().for_each(|peer_id| fixture.deliver_height_claim(peer_id, height));
    take_requested_peers(fixture)
}

fn take_requested_peers(fixture: &mut Fixture) -> Vec<PublicKey> {
    fixture.take_effects(|effect| match effect {
        Effect::FetchBlock { peer, .. } => Some(peer),
        _ => None,
    })
}

fn deliver_next_block(fixture: &mut Fixture, peer: PublicKey) {
    let height = fixture.tip.height + 1;
    let finalized = build_finalized_block(&fixture.tip, build_empty_block(&fixture.tip, 0, height));
    fixture.deliver_event(Event::BlockFetched { peer, height, finalized: Some(finalized) });
    assert_eq!(fixture.tip.height, height);
}

#[test]
fn stalled_peer_is_replaced_and_not_asked_for_later_blocks() {
    const LAST_HEIGHT: Height = 7;
    let (mut fixture, stalled_peer) = request_first_block();
    fixture.advance_time(HEDGE_DELAY_MS - 1);
    assert_eq!(take_requested_peers(&mut fixture), []);
    fixture.advance_time(1);
    let [replacement] = take_requested_peers(&mut fixture)[..] else { panic!("expected one repeated request") };
    assert_ne!(replacement, stalled_peer);

    // While block 1 is missing, the claims of all peers arrive before any reply. The stalled peer's comes last.
    fixture.peer_ids.sort_by_key(|id| get_validator_key(*id) == stalled_peer);
    let first_peers = claim_height(&mut fixture, LAST_HEIGHT);
    deliver_next_block(&mut fixture, replacement);
    // The first claimant has none of the blocks, so each is requested again with all three peers as claimants.
    for (height, peer) in (2..=LAST_HEIGHT).zip(first_peers) {
        fixture.deliver_event(Event::BlockFetched { peer, height, finalized: None });
    }
    let later_peers = take_requested_peers(&mut fixture);
    assert_eq!(later_peers.len(), 6);
    assert!(!later_peers.contains(&stalled_peer));
    later_peers.into_iter().for_each(|peer| deliver_next_block(&mut fixture, peer));
}

#[test]
fn peer_with_an_invalid_block_is_replaced_at_once() {
    let (mut fixture, peer) = request_first_block();
    let mut finalized = build_finalized_block(&fixture.tip, build_empty_block(&fixture.tip, 0, 1));
    finalized.certificate.value.result.state_root = Hash([1; 32]);
    fixture.deliver_event(Event::BlockFetched { peer, height: 1, finalized: Some(finalized) });
    assert_eq!(fixture.tip.height, 0);
    let [replacement] = take_requested_peers(&mut fixture)[..] else { panic!("expected one repeated request") };
    assert_ne!(replacement, peer);
    deliver_next_block(&mut fixture, replacement);
}
