//! When a proposer proposes (C7), and which block times a validator accepts (C8).

use std::sync::Arc;

use qledger_registry::select_proposer;
use qledger_replica::{Effect, Settings};
use qledger_types::{Block, Choice, Message, Phase, Round, ValidatorId};

use crate::fixture::{BOOT_UNIX_MS, Fixture, Options, build_empty_block, build_genesis_tip};

/// The round in which `Fixture::complete_recovery` leaves a replica.
const FIRST_ROUND: Round = 2;
const REPORT_WAIT_MS: u64 = 200;
/// Three times `base_timeout_ms`.
const EXECUTION_TIMEOUT_MS: u64 = 1500;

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
fn block_time_is_accepted_exactly_within_the_clock_tolerance() {
    let tolerance_ms = Settings::default().clock_tolerance_ms;
    for time_ms in [BOOT_UNIX_MS - tolerance_ms, BOOT_UNIX_MS + tolerance_ms] {
        assert!(matches!(take_first_prevote(&mut propose_block(time_ms).0), Some(Choice::Value(_))), "{time_ms}");
    }
    for time_ms in [BOOT_UNIX_MS - tolerance_ms - 1, BOOT_UNIX_MS + tolerance_ms + 1] {
        assert_eq!(take_first_prevote(&mut propose_block(time_ms).0), None, "{time_ms}");
    }
}

#[test]
fn block_outside_the_clock_tolerance_gets_nil_at_the_timeout() {
    for time_ms in [1, u64::MAX] {
        let (mut fixture, _) = propose_block(time_ms);
        fixture.advance_time(EXECUTION_TIMEOUT_MS - 1);
        assert_eq!(take_first_prevote(&mut fixture), None);
        fixture.advance_time(1);
        assert_eq!(take_first_prevote(&mut fixture), Some(Choice::Nil));
    }
}

#[test]
fn prevotes_of_one_third_override_the_clock_tolerance() {
    let (mut fixture, block) = propose_block(1);
    fixture.deliver_failed_prevote(3, &block);
    assert_eq!(take_first_prevote(&mut fixture), None);
    fixture.deliver_failed_prevote(0, &block);
    assert!(matches!(take_first_prevote(&mut fixture), Some(Choice::Value(_))));
}

#[test]
fn proposer_waits_for_tip_reports_of_a_supermajority() {
    let mut fixture = boot_caught_up(get_proposer());
    assert_ne!(get_proposer(), 0, "without validator 0, no set of reporters is a supermajority");
    for reporter in fixture.peer_ids.clone().into_iter().rev() {
        assert_eq!(fixture.take_proposed_blocks(), []);
        fixture.deliver_message(reporter, Message::HeldTips(Vec::new()));
    }
    assert_eq!(fixture.take_proposed_blocks().len(), 1);
}

#[test]
fn proposer_without_tip_reports_proposes_at_the_timeout() {
    let mut fixture = boot_caught_up(get_proposer());
    fixture.advance_time(REPORT_WAIT_MS - 1);
    assert_eq!(fixture.take_proposed_blocks(), []);
    fixture.advance_time(1);
    assert_eq!(fixture.take_proposed_blocks().len(), 1);
}
