//! The first block of a restart is later than every order that a discarded block can have executed (F13).

use std::sync::Arc;

use qledger_registry::select_proposer;
use qledger_types::{
    Body, Choice, MAX_CLOCK_SKEW_MS, Message, Operation, Proposal, RecoveryAnswer, RecoveryStatement, Round,
    RoundCertificate, RoundExit, Timeout, ValidatorId,
};

use crate::fixture::{
    BOOT_UNIX_MS, Fixture, Options, build_answer, build_block, build_genesis_tip, get_validator_key, sign_after_restart,
};

/// The first round in which a recovered signer signs.
const FIRST_ROUND: Round = 2;
const MAX_CLOCK_LEAD_MS: u64 = 250;
/// With an adoption at `BOOT_UNIX_MS`.
const MIN_TIME_MS: u64 = BOOT_UNIX_MS + MAX_CLOCK_SKEW_MS + 1000;

fn get_proposer() -> ValidatorId {
    select_proposer(&build_genesis_tip().registry, 1, FIRST_ROUND)
}

/// Returns a validator that has adopted a manifest at `unix_ms` and is in `FIRST_ROUND`, and the first block's body.
fn boot_after_adoption(validator: ValidatorId, unix_ms: u64) -> (Fixture, Body) {
    let options = Options { unix_ms, ..Options::default() }.with_restart();
    let approved = (*options.restart.as_ref().unwrap().approved).clone();
    let mut fixture = Fixture::boot_validator(validator, options);
    for peer_id in fixture.peer_ids.clone() {
        let (nonce, responder) = (fixture.signer.get_status().nonce, get_validator_key(peer_id));
        let statement = sign_after_restart(RecoveryStatement { nonce, responder, ..build_answer(0, 0) }, peer_id);
        let answer = RecoveryAnswer { statement, latest_vote: None };
        fixture.deliver_message(peer_id, Message::RecoveryAnswer(Box::new(answer)));
    }
    let (height, round) = (1, FIRST_ROUND - 1);
    let exits = (0..4).map(|id| RoundExit::Timeout(sign_after_restart(Timeout { height, round, validator: id }, id)));
    let certificate = Arc::new(RoundCertificate { height, round, exits: exits.collect() });
    fixture.deliver_message(fixture.peer_ids[0], Message::RoundCertificate(certificate));
    (fixture, Body { operations: vec![Operation::Restart(approved.into())], ..Body::default() })
}

/// Whether a validator that adopted at `BOOT_UNIX_MS` prevotes a first block of `time_ms`, which arrives at that time.
fn is_prevoted(time_ms: u64, clock_step_ms: u64) -> bool {
    let proposer = get_proposer();
    let (mut fixture, body) = boot_after_adoption(if proposer == 1 { 2 } else { 1 }, BOOT_UNIX_MS);
    fixture.now.unix_ms += clock_step_ms;
    fixture.advance_time(time_ms - fixture.now.unix_ms);
    let block = build_block(&fixture.tip, FIRST_ROUND, time_ms, body);
    let proposal = Proposal { height: 1, round: FIRST_ROUND, proposer, block_hash: block.header.compute_hash() };
    let proposal = sign_after_restart(proposal, proposer);
    fixture.deliver_message(proposer, Message::Proposal { proposal, block, justification: None });
    fixture.advance_time(10_000);
    fixture.take_votes().iter().any(|vote| matches!(vote.choice, Choice::Value(_)))
}

#[test]
fn test_bug_1910_first_block_is_proposed_in_the_second_after_the_latest_discarded_order() {
    for offset_ms in [0, 660, 749, 750, 999] {
        let adoption_ms = BOOT_UNIX_MS + offset_ms;
        let (mut fixture, _) = boot_after_adoption(get_proposer(), adoption_ms);
        fixture.advance_time(2 * MAX_CLOCK_SKEW_MS);
        let time_ms = fixture.take_proposed_blocks()[0].header.time_ms;
        let max_created_ms = adoption_ms + MAX_CLOCK_LEAD_MS + MAX_CLOCK_SKEW_MS;
        assert_eq!(time_ms, (max_created_ms / 1000 + 1) * 1000, "the adoption is at {adoption_ms}");
    }
}

#[test]
fn test_bug_1910_first_block_that_would_keep_a_discarded_order_valid_gets_no_prevote() {
    let verdicts = [BOOT_UNIX_MS + 330, MIN_TIME_MS - 1, MIN_TIME_MS].map(|time_ms| is_prevoted(time_ms, 0));
    assert_eq!(verdicts, [false, false, true]);
}

#[test]
fn clock_step_does_not_shorten_the_restart_delay() {
    let verdicts = [MIN_TIME_MS + 29_999, MIN_TIME_MS + 30_000].map(|time_ms| is_prevoted(time_ms, 30_000));
    assert_eq!(verdicts, [false, true]);
}
