//! Which peers a validator asks for missing batches.

use std::collections::BTreeSet;

use qledger_replica::Effect;
use qledger_types::testing::{build_genesis, derive_validator_key};
use qledger_types::{
    Batch, Body, Hash, HeldTip, LaneCut, LaneMessage, LaneTip, Message, PublicKey, Records, Transaction, ValidatorId,
};

use crate::fixture::{CHAIN_ID, Fixture, Options, build_block, get_validator_key};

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

/// Proposes the second batch of lane 3, delivers the first `batch_count` after `delay_ms`, and returns the first report.
fn report_late_batches(delay_ms: u64, batch_count: usize) -> Option<Vec<HeldTip>> {
    let mut fixture = Fixture::boot_validator(0, Options::default());
    fixture.complete_recovery();
    let mut tip = LaneTip::EMPTY;
    let batches = [1, 2].map(|sequence| {
        let transactions = Records::from_bytes(vec![1; size_of::<Transaction>()]).unwrap();
        let batch = Batch::seal(&CHAIN_ID, &derive_validator_key(3), 3, tip, transactions);
        tip = LaneTip { sequence, hash: batch.compute_hash() };
        Message::Batch(batch.into())
    });
    let body = Body { cut: vec![LaneCut { lane: 3, tip }], operations: Vec::new(), transaction_count: None };
    fixture.deliver_proposal(&build_block(&fixture.tip, 2, fixture.now.unix_ms, body));
    fixture.advance_time(delay_ms);
    batches.into_iter().take(batch_count).for_each(|batch| fixture.deliver_message(3, batch));
    fixture.advance_time(2000);
    let reports = fixture.take_effects(|effect| match effect {
        Effect::Send { message: Message::HeldTips(tips), .. } => Some(tips),
        _ => None,
    });
    reports.into_iter().next()
}

/// A near peer has what a relay dropped. If it lacks the batch too, the owner has sent selectively.
#[test]
fn lane_is_reported_once_a_block_has_waited_for_it() {
    assert_eq!(report_late_batches(100, 2), None);
    assert_eq!(report_late_batches(500, 2), Some(vec![HeldTip { lane: 3, sequence: 2, fingerprint: None }]));
}

#[test]
fn tip_that_the_proposer_invented_does_not_make_a_lane_suspected() {
    assert_eq!([0, 1].map(|batch_count| report_late_batches(500, batch_count)), [None, None]);
}

#[test]
fn lagging_node_fetches_no_gap_until_it_has_caught_up() {
    let mut fixture = Fixture::boot_validator(3, Options::default());
    fixture.complete_recovery();
    fixture.deliver_height_claim(0, 3);
    fixture.deliver_lane_head(1, MISSING_BATCH);
    fixture.advance_time(1000);
    assert_eq!(take_requests(&mut fixture), []);
    fixture.fetch_block(build_block(&fixture.tip, 0, fixture.now.unix_ms, Body::default()));
    fixture.advance_time(100);
    assert_ne!(take_requests(&mut fixture), []);
}
