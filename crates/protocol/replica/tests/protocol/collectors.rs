//! `spec/collectors.md`, in a network of 40 equal validators.

use qledger_replica::{Effect, Report, list_collectors};
use qledger_types::testing::build_genesis;
use qledger_types::{
    Certificate, Choice, CollectedVotes, CollectorMessage, Endorsement, Hash, ImplementationSet, Message, Phase,
    Signature, Signed, ValidatorId, Value,
};

use crate::fixture::*;

const VALIDATOR_COUNT: ValidatorId = 40;
/// The first round in which a fixture signs.
const ROUND: u32 = 2;
/// Neither a collector nor the proposer.
const VOTER: ValidatorId = 39;
const COLLECTOR: ValidatorId = 0;

/// Returns a validator that has just prevoted the returned value.
fn boot_prevoter(validator: ValidatorId) -> (Fixture, Value) {
    let stakes = Vec::from_iter((0..VALIDATOR_COUNT).map(|id| ((id % 4) as u8, 10)));
    let tip = build_genesis(&stakes, Hash::ZERO, 1).build_tip();
    assert_eq!(list_collectors(&tip.registry.membership, 1), [COLLECTOR, 16, 33, 9, 26, 2, 19, 35, 12, 29, 5, 22, 38]);
    let mut fixture = Fixture::boot_validator(validator, Options { tip, ..Options::default() });
    fixture.complete_recovery();
    fixture.take_votes();
    let block = build_empty_block(&fixture.tip, ROUND, fixture.now.unix_ms);
    fixture.deliver_proposal(&block);
    (fixture, compute_value(&block))
}

/// Delivers the certificate of validators 0 to 35. Validator 36 is also listed as a prevoter.
fn deliver_certificate(fixture: &mut Fixture, phase: Phase, value: Value) {
    let endorsements =
        (0..36).map(|id| Endorsement::from(&sign_vote(id, ROUND, phase, Choice::Value(value)))).collect();
    let certificate = Certificate { height: 1, round: ROUND, phase, value, endorsements };
    let collected = CollectedVotes { certificate, prevoters: vec![ImplementationSet(0b1111); 37] };
    fixture.deliver_message(COLLECTOR, Message::Collector(CollectorMessage::Collected(collected.into())));
}

fn take_subscriptions(fixture: &mut Fixture) -> Vec<qledger_types::PublicKey> {
    fixture.take_effects(|effect| match effect {
        Effect::Send { peer, message: Message::Collector(CollectorMessage::Subscribe { .. }) } => Some(peer),
        _ => None,
    })
}

#[test]
fn certificates_finalize_without_a_broadcast_and_show_who_did_not_vote() {
    let (mut fixture, value) = boot_prevoter(VOTER);
    fixture.advance_time(250);
    deliver_certificate(&mut fixture, Phase::Prevote, value);
    fixture.take_verification_count();
    deliver_certificate(&mut fixture, Phase::Prevote, value);
    assert_eq!(fixture.take_verification_count(), 0);
    deliver_certificate(&mut fixture, Phase::Precommit, value);
    assert_eq!((fixture.tip.height, fixture.take_votes()), (1, vec![]));
    assert_eq!(fixture.get_status().previous_votes.unwrap().missing_validators, [37, 38]);
}

#[test]
fn silent_collectors_cause_retries_and_then_a_broadcast() {
    let (mut fixture, value) = boot_prevoter(VOTER);
    fixture.advance_time(125);
    assert_eq!(take_subscriptions(&mut fixture).len(), 3);
    fixture.advance_time(374);
    assert_eq!(fixture.take_votes(), []);
    fixture.advance_time(1);
    assert_eq!(Vec::from_iter(fixture.take_votes().iter().map(|vote| vote.choice)), [Choice::Value(value)]);
}

#[test]
fn prevote_for_a_minority_result_is_broadcast() {
    let (mut fixture, own_value) = boot_prevoter(VOTER);
    let mut value = own_value;
    value.result.state_root = Hash([1; 32]);
    deliver_certificate(&mut fixture, Phase::Prevote, value);
    let choices = Vec::from_iter(fixture.take_votes().iter().map(|vote| vote.choice));
    assert_eq!(choices, [Choice::Value(own_value), Choice::Nil]);
}

#[test]
fn certificate_for_another_block_broadcasts_the_known_proposal() {
    let (mut fixture, value) = boot_prevoter(VOTER);
    deliver_certificate(&mut fixture, Phase::Precommit, Value { block_hash: Hash([1; 32]), ..value });
    let block_hashes = fixture.take_effects(|effect| match effect {
        Effect::Broadcast(Message::LateProposal(proposal)) => Some(proposal.block_hash),
        _ => None,
    });
    assert_eq!(block_hashes, [value.block_hash]);
}

#[test]
fn leaving_the_round_broadcasts_the_prevote_with_its_proposal() {
    let (mut fixture, value) = boot_prevoter(VOTER);
    fixture.enter_round(ROUND + 2);
    let block_hashes = fixture.take_effects(|effect| match effect {
        Effect::Broadcast(Message::Vote { proposal, .. }) => Some(proposal?.block_hash),
        _ => None,
    });
    assert_eq!(block_hashes, [value.block_hash]);
}

#[test]
fn collector_verifies_votes_at_a_supermajority_and_excludes_a_forged_one() {
    let (mut fixture, value) = boot_prevoter(COLLECTOR);
    let sign_prevote = |id| sign_vote(id, ROUND, Phase::Prevote, Choice::Value(value));
    fixture.deliver_message(VOTER, Message::Collector(CollectorMessage::Subscribe { height: 1, rank: 0 }));
    fixture.take_verification_count();
    fixture.deliver_vote(Signed { signature: Signature::ZERO, ..sign_prevote(1) });
    (2..26).for_each(|id| fixture.deliver_vote(sign_prevote(id)));
    assert_eq!(fixture.take_verification_count(), 0);
    (26..VALIDATOR_COUNT).for_each(|id| fixture.deliver_vote(sign_prevote(id)));
    let results = fixture.take_effects(|effect| match effect {
        Effect::Report(Report::InvalidInput { peer, .. }) => Some((peer, vec![])),
        Effect::Send { peer, message: Message::Collector(CollectorMessage::Collected(collected)) } => {
            Some((peer, collected.certificate.list_votes().map(|vote| vote.validator).collect()))
        }
        _ => None,
    });
    let expected_voters = Vec::from_iter((0..28).filter(|id| *id != 1));
    assert_eq!(results, [(get_validator_key(1), vec![]), (get_validator_key(VOTER), expected_voters)]);
}
