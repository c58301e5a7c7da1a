//! Which peers a validator asks for missing batches.

use std::collections::BTreeSet;

use qledger_replica::Effect;
use qledger_types::testing::build_genesis;
use qledger_types::{Body, Hash, HeldTip, LaneCut, LaneMessage, LaneTip, Message, PublicKey, ValidatorId};

use crate::fixture::{Fixture, Options, build_block, get_validator_key};

const MISSING_BATCH: LaneTip = LaneTip { sequence: 1, hash: Hash([1; 32]) };

/// The lane and the asked peer of each request.
fn take_requests(fixture: &mut Fixture) -> Vec<(ValidatorId, PublicKey)> {
    fixture.take_effects(|effect| match effect {
        Effect::Send { peer, message: Message::BatchRequest(request) } => Some((request.lane, peer)),
        Effect::Send { peer, message: Message::Lane(LaneMessage::HeaderRequest { lane, .. }) } => Some((lane, peer)),
        _ => None,
    })
}

/// Three fetches that retry in step would each get the same one of three peers from a shared rotation.
#[test]
fn each_concurrent_fetch_asks_every_peer() {
    let mut fixture = Fixture::boot_validator(0, Options::default());
    fixture.complete_recovery();
    for lane in fixture.peer_ids.clone() {
        fixture.deliver_lane_head(lane, MISSING_BATCH);
    }
    fixture.advance_time(5000);
    assert_eq!(BTreeSet::from_iter(take_requests(&mut fixture)).len(), fixture.peer_ids.len().pow(2));
}

/// If the owner's reply is lost, it may be the only holder, and a rotation through 319 peers would take half an hour.
#[test]
fn gap_fetch_returns_to_the_owner_every_fourth_request() {
    let stakes: Vec<_> = (0..320).map(|id| ((id % 4) as u8, 1)).collect();
    let tip = build_genesis(&stakes, Hash::ZERO, 1).build_tip();
    let mut fixture = Fixture::boot_validator(0, Options { tip, ..Options::default() });
    fixture.deliver_lane_head(100, MISSING_BATCH);
    fixture.advance_time(20_000);
    let peers = take_requests(&mut fixture).into_iter().map(|(_, peer)| peer);
    let owner_indexes = peers.enumerate().filter(|(_, peer)| *peer == get_validator_key(100)).map(|(index, _)| index);
    assert_eq!(Vec::from_iter(owner_indexes), [1, 5, 9]);
}

/// A near peer has what a relay dropped. If it lacks the batch too, the owner has sent selectively.
#[test]
fn lane_is_reported_once_a_block_has_waited_for_it() {
    let mut fixture = Fixture::boot_validator(0, Options::default());
    fixture.complete_recovery();
    let body = Body { cut: vec![LaneCut { lane: 3, tip: MISSING_BATCH }], operations: Vec::new() };
    fixture.deliver_proposal(&build_block(&fixture.tip, 2, fixture.now.unix_ms, body));
    let mut take_report_after = |duration_ms| {
        fixture.advance_time(duration_ms);
        let reports = fixture.take_effects(|effect| match effect {
            Effect::Send { message: Message::HeldTips(tips), .. } => Some(tips),
            _ => None,
        });
        reports.into_iter().next()
    };
    assert_eq!(take_report_after(100), None);
    assert_eq!(take_report_after(400), Some(vec![HeldTip { lane: 3, sequence: 0, fingerprint: None }]));
}
