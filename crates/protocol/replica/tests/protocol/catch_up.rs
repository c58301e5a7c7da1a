//! A node that is behind replaces a peer that stalls or sends an invalid block (C25).

use qledger_registry::{build_tip, check_block, select_proposer};
use qledger_replica::{Effect, Event};
use qledger_types::testing::derive_validator_key;
use qledger_types::{ChainVerifier, Hash, Height, Message, Phase, Proposal, PublicKey, Signable, Vote};

use crate::fixture::{CHAIN_ID, Fixture, Options, build_empty_block, build_finalized_block, get_validator_key};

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

/// A fetched block arrives a round trip after its claim, so block sync alone never reaches the network's height.
#[test]
fn test_bug_3044_node_that_is_12_heights_behind_follows_the_messages_of_those_heights() {
    const LAST_HEIGHT: Height = 13;
    const OWN_ID: u16 = 3;
    let mut fixture = Fixture::boot_validator(OWN_ID, Options::default());
    let mut tip = fixture.tip.clone();
    for height in 1..=LAST_HEIGHT {
        let round = (0..).find(|round| select_proposer(&tip.registry, height, *round) != OWN_ID).unwrap();
        let block = build_empty_block(&tip, round, height);
        let certificate = build_finalized_block(&tip, block.clone()).certificate;
        if height > 1 {
            let (proposer, block_hash) = (select_proposer(&tip.registry, height, round), certificate.value.block_hash);
            let proposal =
                Proposal { height, round, proposer, block_hash }.sign(&CHAIN_ID, &derive_validator_key(proposer));
            fixture
                .deliver_message(proposer, Message::Proposal { proposal, block: block.clone(), justification: None });
            for vote in certificate.list_votes().filter(|vote| vote.validator != OWN_ID) {
                for phase in [Phase::Prevote, Phase::Precommit] {
                    let attested = qledger_types::ImplementationSet(0b1111);
                    let vote = Vote { round, phase, attested, ..vote.content.clone() };
                    let key = derive_validator_key(vote.validator);
                    fixture.deliver_vote(vote.sign(&CHAIN_ID, &key));
                }
            }
        }
        let registry = check_block(&tip, &ChainVerifier(CHAIN_ID), &block).unwrap();
        tip = build_tip(&block.header, certificate.value.result, registry);
    }
    let peer = fixture.take_effects(|effect| match effect {
        Effect::FetchBlock { peer, height: 1 } => Some(peer),
        _ => None,
    })[0];
    let round = (0..).find(|round| select_proposer(&fixture.tip.registry, 1, *round) != OWN_ID).unwrap();
    let finalized = Some(build_finalized_block(&fixture.tip, build_empty_block(&fixture.tip, round, 1)));
    fixture.deliver_event(Event::BlockFetched { peer, height: 1, finalized });
    assert_eq!(fixture.tip.height, LAST_HEIGHT);
}
