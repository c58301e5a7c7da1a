//! A lane's pending transactions survive a rotation, and a loss of batches at the owner (C26, C30).

use std::sync::Arc;

use qledger_replica::{Effect, Event};
use qledger_types::testing::derive_validator_key;
use qledger_types::{Batch, Hash, LaneMessage, LaneTip, Message, Records, Transaction, ValidatorId};

use crate::fixture::{CHAIN_ID, Fixture, Options, build_genesis_tip, get_validator_key};
use crate::former_keys::build_rotation_block;

const OWNER: ValidatorId = 0;
const FORMER_KEY_ID: ValidatorId = 98;

fn build_transactions() -> Records<Transaction> {
    Records::from_bytes(vec![1; size_of::<Transaction>()]).unwrap()
}

fn get_tip(batch: &Batch) -> LaneTip {
    LaneTip { sequence: batch.get_header().sequence, hash: batch.compute_hash() }
}

fn build_lane() -> [Arc<Batch>; 3] {
    let mut tip = LaneTip::EMPTY;
    [(); 3].map(|()| {
        let batch = Batch::seal(&CHAIN_ID, &derive_validator_key(OWNER), OWNER, tip, build_transactions());
        tip = get_tip(&batch);
        Arc::new(batch)
    })
}

fn boot_holder(validator: ValidatorId) -> Fixture {
    let mut fixture = Fixture::boot_validator(validator, Options::default());
    for batch in build_lane() {
        fixture.deliver_message(OWNER, Message::Batch(batch));
    }
    fixture
}

/// A genesis in which `derive_validator_key(FORMER_KEY_ID)` is the former key of `OWNER`.
fn build_rotated_options() -> Options {
    let mut tip = build_genesis_tip();
    let former_key = derive_validator_key(FORMER_KEY_ID).get_public_key();
    Arc::make_mut(&mut tip.registry.membership).validators[usize::from(OWNER)].former_keys.push(former_key);
    Options { tip, ..Options::default() }
}

fn seal_with_key(key_id: ValidatorId, parent: LaneTip) -> Arc<Batch> {
    Arc::new(Batch::seal(&CHAIN_ID, &derive_validator_key(key_id), OWNER, parent, build_transactions()))
}

#[test]
fn rotation_keeps_the_lane_at_its_owner_and_its_holders() {
    for validator in [OWNER, 1] {
        let batches = Vec::from_iter(build_lane().map(|batch| batch.get_header().content));
        let mut fixture = Fixture::boot_validator(validator, Options { batches, ..Options::default() });
        fixture.fetch_block(build_rotation_block(&fixture, OWNER));
        fixture.advance_time(60_000);
        let new_key = fixture.tip.registry.membership.validators[usize::from(OWNER)].key;
        let heads = fixture.take_effects(|effect| match effect {
            Effect::DropBatches { .. } | Effect::ResubmitBatches(_) => panic!("validator {validator} ran {effect:?}"),
            Effect::Send { peer, message: Message::Lane(LaneMessage::HeldHead(head)) } if peer == new_key => Some(head),
            _ => None,
        });
        assert_eq!((heads, fixture.get_status().backlog_count), (vec![get_tip(&build_lane()[2])], 3));
    }
}

#[test]
fn owner_seals_on_the_batches_of_its_former_key() {
    let batch = seal_with_key(FORMER_KEY_ID, LaneTip::EMPTY);
    let options = Options { batches: vec![batch.get_header().content], ..build_rotated_options() };
    let mut fixture = Fixture::boot_validator(OWNER, options);
    fixture.complete_recovery();
    fixture.deliver_event(Event::Resubmitted(build_transactions()));
    fixture.advance_time(250);
    assert_eq!(take_sealed_parents(&mut fixture), [get_tip(&batch)]);
}

#[test]
fn batch_of_a_former_key_is_admitted_only_once_the_owner_has_named_it() {
    let batch = seal_with_key(FORMER_KEY_ID, LaneTip::EMPTY);
    let mut fixture = Fixture::boot_validator(1, build_rotated_options());
    fixture.deliver_message(2, Message::Batch(Arc::clone(&batch)));
    assert_eq!(fixture.get_status().backlog_count, 0);
    fixture.deliver_lane_head(OWNER, get_tip(&batch));
    fixture.deliver_message(2, Message::Batch(batch));
    assert_eq!(fixture.get_status().backlog_count, 1);
}

#[test]
fn former_key_does_not_extend_a_finalized_batch_of_the_current_key() {
    let batch = seal_with_key(OWNER, LaneTip::EMPTY);
    let options = Options { batches: vec![batch.get_header().content], ..build_rotated_options() };
    let mut fixture = Fixture::boot_validator(1, options);
    let cut = vec![qledger_types::LaneCut { lane: OWNER, tip: get_tip(&batch) }];
    let body = qledger_types::Body { cut, ..Default::default() };
    fixture.fetch_block(crate::fixture::build_block(&fixture.tip, 0, fixture.now.unix_ms, body));
    for (key_id, expected_count) in [(FORMER_KEY_ID, 0), (OWNER, 1)] {
        fixture.deliver_message(OWNER, Message::Batch(seal_with_key(key_id, get_tip(&batch))));
        assert_eq!(fixture.get_status().backlog_count, expected_count);
    }
}

#[test]
fn test_bug_862_holder_tells_the_owner_its_head() {
    let mut fixture = boot_holder(1);
    fixture.deliver_event(Event::PeerConnected(get_validator_key(OWNER)));
    let heads = fixture.take_effects(|effect| match effect {
        Effect::Send { peer, message: Message::Lane(LaneMessage::HeldHead(head)) } => Some((peer, head)),
        _ => None,
    });
    assert_eq!(heads, [(get_validator_key(OWNER), get_tip(&build_lane()[2]))]);
}

/// The owner has lost its lane, of which a peer reports `head`, and has a transaction to seal.
fn boot_owner(head: LaneTip) -> Fixture {
    let mut fixture = Fixture::boot_validator(OWNER, Options::default());
    fixture.deliver_message(1, Message::Lane(LaneMessage::HeldHead(head)));
    fixture.complete_recovery();
    fixture.deliver_event(Event::Resubmitted(build_transactions()));
    fixture
}

fn take_sealed_parents(fixture: &mut Fixture) -> Vec<LaneTip> {
    fixture.take_effects(|effect| match effect {
        Effect::SealBatch(request) => Some(request.parent),
        _ => None,
    })
}

#[test]
fn test_bug_862_owner_seals_on_the_batches_that_it_lost() {
    let batches = build_lane();
    let head = get_tip(&batches[2]);
    let mut fixture = boot_owner(head);
    for batch in batches {
        fixture.advance_time(4000);
        fixture.deliver_message(1, Message::Batch(batch));
    }
    assert_eq!(take_sealed_parents(&mut fixture), [head]);
}

#[test]
fn invented_head_delays_only_the_first_seal() {
    let invent_head = |sequence| LaneTip { sequence, hash: Hash([9; 32]) };
    let mut fixture = boot_owner(invent_head(5));
    fixture.advance_time(5000);
    assert_eq!(take_sealed_parents(&mut fixture), [LaneTip::EMPTY]);
    fixture.deliver_message(1, Message::Lane(LaneMessage::HeldHead(invent_head(6))));
    fixture.deliver_event(Event::Resubmitted(build_transactions()));
    fixture.advance_time(250);
    assert_eq!(take_sealed_parents(&mut fixture).len(), 1);
}

/// Each peer has lost other batches, so each reply ends after one header.
#[test]
fn test_bug_913_fetch_keeps_the_headers_of_partial_replies() {
    let seal_batch = |parent| Batch::seal(&CHAIN_ID, &derive_validator_key(OWNER), OWNER, parent, build_transactions());
    let lane = std::iter::successors(Some(seal_batch(LaneTip::EMPTY)), |batch| Some(seal_batch(get_tip(batch))));
    let lane = Vec::from_iter(lane.take(12));
    let mut fixture = Fixture::boot_validator(1, Options::default());
    fixture.complete_recovery();
    fixture.deliver_message(OWNER, Message::Lane(LaneMessage::Head(get_tip(&lane[11]))));
    let first_request = (0..20).find_map(|_| {
        fixture.advance_time(4000);
        let request = fixture
            .take_effects(|effect| match effect {
                Effect::Send {
                    message: message @ (Message::BatchRequest(_) | Message::Lane(LaneMessage::HeaderRequest { .. })),
                    ..
                } => Some(message),
                _ => None,
            })
            .into_iter()
            .next()?;
        if let Message::Lane(LaneMessage::HeaderRequest { tip, .. }) = request {
            let header = lane[tip.sequence as usize - 1].get_header().content;
            fixture.deliver_message(2, Message::Lane(LaneMessage::Headers(vec![header])));
        }
        if let Message::BatchRequest(request) = request { Some(request.batches) } else { None }
    });
    assert_eq!(first_request, Some(lane.iter().map(get_tip).collect()));
}

/// The owner holds only the first of three batches, so it cannot tell that the block includes that one.
#[test]
fn test_bug_918_owner_keeps_a_batch_that_a_block_may_include() {
    let lane = build_lane();
    let options = Options { batches: vec![lane[0].get_header().content], ..Options::default() };
    let mut fixture = Fixture::boot_validator(OWNER, options);
    let cut = vec![qledger_types::LaneCut { lane: OWNER, tip: get_tip(&lane[2]) }];
    let body = qledger_types::Body { cut, ..Default::default() };
    fixture.fetch_block(crate::fixture::build_block(&fixture.tip, 0, fixture.now.unix_ms, body));
    let resubmitted = fixture.take_effects(|effect| match effect {
        Effect::DropBatches { batches, .. } if !batches.is_empty() => panic!("the owner dropped {batches:?}"),
        Effect::ResubmitBatches(batches) => Some(batches),
        _ => None,
    });
    assert_eq!(resubmitted.concat(), [lane[0].compute_hash()]);
}

/// The owner has lost the first of its three batches, and has no intake with which it would fork its lane.
#[test]
fn test_bug_987_owner_resubmits_the_batches_above_a_gap_that_no_peer_fills() {
    let lane = build_lane();
    let hashes = lane.each_ref().map(|batch| batch.compute_hash());
    for (is_restarted, is_gap_filled) in [(false, false), (true, false), (false, true), (true, true)] {
        let batches = Vec::from_iter(lane.iter().skip(is_restarted.into()).map(|batch| batch.get_header().content));
        let mut fixture = Fixture::boot_validator(OWNER, Options { batches, ..Options::default() });
        fixture.complete_recovery();
        fixture.deliver_event(Event::BatchesLost(vec![hashes[0]]));
        fixture.advance_time(9000);
        if is_gap_filled {
            fixture.deliver_message(1, Message::Batch(Arc::clone(&lane[0])));
        }
        fixture.advance_time(60_000);
        let resubmitted = fixture.take_effects(|effect| match effect {
            Effect::ResubmitBatches(batches) => Some(batches),
            _ => None,
        });
        assert_eq!(
            resubmitted.concat(),
            if is_gap_filled { &[] } else { &hashes[1..] },
            "is_restarted: {is_restarted}"
        );
    }
}
