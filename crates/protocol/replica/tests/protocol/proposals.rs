//! When a proposer proposes (C7), and which block times a validator accepts (C8).

use std::sync::Arc;

use qledger_registry::select_proposer;
use qledger_replica::Effect;
use qledger_types::{Block, ChainTip, Choice, Message, Phase, Round, ValidatorId};

use crate::fixture::{BOOT_UNIX_MS, Fixture, Options, build_empty_block, build_genesis_tip, build_valid_block};

/// The round in which `Fixture::complete_recovery` leaves a replica.
const FIRST_ROUND: Round = 2;
/// Three times `base_timeout_ms`.
const EXECUTION_TIMEOUT_MS: u64 = 1500;
const MAX_CLOCK_LEAD_MS: u64 = 250;
const HOUR_MS: u64 = 3_600_000;

fn get_proposer() -> ValidatorId {
    select_proposer(&build_genesis_tip().registry, 1, FIRST_ROUND)
}

fn boot_caught_up(validator: ValidatorId) -> Fixture {
    let mut fixture = Fixture::boot_validator(validator, Options::default());
    fixture.complete_recovery();
    fixture
}

/// Boots a validator with under a third of the stake, and proposes a block with `time_ms` to it.
fn propose_block(time_ms: u64) -> (Fixture, Arc<Block>) {
    let mut fixture = boot_caught_up(if get_proposer() == 1 { 2 } else { 1 });
    let block = build_empty_block(&fixture.tip, FIRST_ROUND, time_ms);
    fixture.deliver_proposal(&block);
    (fixture, block)
}

fn take_first_prevote(fixture: &mut Fixture) -> Option<Choice> {
    let prevotes = fixture.take_effects(|effect| match effect {
        Effect::Broadcast(Message::Vote { vote, .. }) if vote.phase == Phase::Prevote => Some(vote.choice),
        _ => None,
    });
    prevotes.first().copied()
}

#[test]
fn block_time_is_accepted_exactly_within_the_clock_window() {
    for time_ms in [BOOT_UNIX_MS - EXECUTION_TIMEOUT_MS, BOOT_UNIX_MS + MAX_CLOCK_LEAD_MS] {
        assert!(matches!(take_first_prevote(&mut propose_block(time_ms).0), Some(Choice::Value(_))), "{time_ms}");
    }
    for time_ms in [BOOT_UNIX_MS - EXECUTION_TIMEOUT_MS - 1, BOOT_UNIX_MS + MAX_CLOCK_LEAD_MS + 1] {
        assert_eq!(take_first_prevote(&mut propose_block(time_ms).0), None, "{time_ms}");
    }
}

#[test]
fn block_slightly_ahead_is_prevoted_when_the_clock_reaches_it() {
    let (mut fixture, _) = propose_block(BOOT_UNIX_MS + MAX_CLOCK_LEAD_MS + 700);
    fixture.advance_time(699);
    assert_eq!(take_first_prevote(&mut fixture), None);
    fixture.advance_time(1);
    assert!(matches!(take_first_prevote(&mut fixture), Some(Choice::Value(_))));
}

/// Otherwise one block from clocks that were all an hour ahead would halt the chain for that hour.
#[test]
fn lowest_valid_time_is_accepted_after_a_parent_from_the_future() {
    let tip = ChainTip { time_ms: BOOT_UNIX_MS + HOUR_MS, ..build_genesis_tip() };
    for (offset_ms, is_accepted) in [(1, true), (2, false)] {
        let mut fixture = Fixture::boot_validator(0, Options { tip: tip.clone(), ..Options::default() });
        fixture.complete_recovery();
        fixture.deliver_proposal(&build_empty_block(&tip, FIRST_ROUND, tip.time_ms + offset_ms));
        assert_eq!(matches!(take_first_prevote(&mut fixture), Some(Choice::Value(_))), is_accepted);
    }
}

#[test]
fn block_outside_the_clock_tolerance_gets_nil_at_the_timeout() {
    for time_ms in [BOOT_UNIX_MS + 9000, BOOT_UNIX_MS - 9000, 1, u64::MAX] {
        let (mut fixture, _) = propose_block(time_ms);
        fixture.advance_time(EXECUTION_TIMEOUT_MS - 1);
        assert_eq!(take_first_prevote(&mut fixture), None);
        fixture.advance_time(1);
        assert_eq!(take_first_prevote(&mut fixture), Some(Choice::Nil));
    }
}

#[test]
fn prevotes_of_one_third_do_not_override_the_clock() {
    for time_ms in [BOOT_UNIX_MS + HOUR_MS, BOOT_UNIX_MS - 14_000] {
        let (mut fixture, block) = propose_block(time_ms);
        [3, 0].into_iter().for_each(|validator| fixture.deliver_failed_prevote(validator, &block));
        fixture.advance_time(EXECUTION_TIMEOUT_MS);
        assert_eq!(take_first_prevote(&mut fixture), Some(Choice::Nil));
    }
}

#[test]
fn prevote_quorum_overrides_the_clock() {
    let (mut fixture, block) = propose_block(1);
    fixture.deliver_message(0, Message::Valid(build_valid_block(&block, FIRST_ROUND, &fixture.peer_ids)));
    assert!(matches!(take_first_prevote(&mut fixture), Some(Choice::Value(_))));
}

#[test]
fn due_block_is_proposed_without_tip_reports() {
    let mut fixture = Fixture::boot_validator(get_proposer(), Options::default());
    fixture.complete_recovery();
    assert_eq!(fixture.take_proposed_blocks().len(), 1);
}

#[test]
fn test_bug_864_justification_counts_although_the_first_copy_lacked_it() {
    let mut fixture = Fixture::boot_validator(2, Options::default());
    fixture.complete_recovery();
    // Its time is too old for a prevote without its quorum (C8).
    let block = build_empty_block(&fixture.tip, 2, 1);
    let stripped = fixture.build_proposal(&block);
    let qledger_types::Message::Proposal { proposal, .. } = stripped.clone() else { unreachable!() };
    let (proposer, justification) =
        (proposal.proposer, Some(crate::fixture::build_valid_block(&block, 1, &[0, 1, 3]).certificate));
    fixture.deliver_message(3, stripped);
    assert_eq!(fixture.take_votes(), []);
    fixture
        .deliver_message(proposer, qledger_types::Message::Proposal { proposal, block: block.clone(), justification });
    assert_eq!(fixture.take_votes()[0].choice, qledger_types::Choice::Value(crate::fixture::compute_value(&block)));
}
