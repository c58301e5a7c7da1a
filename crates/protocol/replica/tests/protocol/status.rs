//! The state that a node reports after a restart.

use qledger_replica::NodeState;
use qledger_types::{ChainTip, ValidatorId};

use crate::fixture::{BOOT_UNIX_MS, Fixture, Options, build_answer, build_empty_block, build_genesis_tip};

const HALT_AGE_MS: u64 = 3500;

fn restart_validator(tip_age_ms: u64) -> Fixture {
    let tip = ChainTip { height: 5, time_ms: BOOT_UNIX_MS - tip_age_ms, ..build_genesis_tip() };
    Fixture::boot_validator(1, Options { tip, ..Options::default() })
}

#[test]
fn restart_during_a_halt_reports_halted_until_the_next_block() {
    let mut fixture = restart_validator(60_000);
    assert_eq!(fixture.get_status().state, NodeState::Syncing);
    fixture.complete_recovery();
    assert_eq!((fixture.get_status().state, fixture.get_status().finality_age_ms), (NodeState::Halted, 60_000));

    // A block with a prevote quorum keeps its time, and can be as old as the halt.
    fixture.fetch_block(build_empty_block(&fixture.tip, 0, fixture.tip.time_ms + 1));
    assert_eq!((fixture.get_status().state, fixture.get_status().finality_age_ms), (NodeState::Live, 0));
}

#[test]
fn blocks_fetched_before_catching_up_do_not_hide_a_halt() {
    let mut fixture = restart_validator(60_000);
    fixture.fetch_block(build_empty_block(&fixture.tip, 0, fixture.tip.time_ms + 1));
    fixture.complete_recovery();
    assert_eq!(fixture.get_status().state, NodeState::Halted);
}

#[test]
fn restart_with_a_recent_tip_reports_live_until_the_halt_age() {
    let mut fixture = restart_validator(HALT_AGE_MS - 1);
    fixture.complete_recovery();
    assert_eq!(fixture.get_status().state, NodeState::Live);
    fixture.advance_time(1);
    assert_eq!(fixture.get_status().state, NodeState::Halted);
}

#[test]
fn old_genesis_time_is_no_halt() {
    let mut fixture = Fixture::boot_validator(1, Options::default());
    fixture.complete_recovery();
    assert_eq!(fixture.get_status().state, NodeState::Live);
    fixture.advance_time(HALT_AGE_MS);
    assert_eq!(fixture.get_status().state, NodeState::Halted);
}

#[test]
fn catch_up_waits_a_second_for_the_remaining_answers() {
    // Validator 0 holds 62% and may have been restored from a backup, while the first two responders may both lie.
    assert_last_answer_is_awaited(0, [2, 3], 1);
    // The two responders hold 82%, but both may run on old backups.
    assert_last_answer_is_awaited(3, [0, 1], 2);
}

fn assert_last_answer_is_awaited(validator: ValidatorId, responders: [ValidatorId; 2], last_responder: ValidatorId) {
    let boot_with_two_answers = || {
        let mut fixture = Fixture::boot_validator(validator, Options::default());
        responders.into_iter().for_each(|peer_id| fixture.deliver_answer(peer_id, build_answer(0, 0)));
        fixture.advance_time(900);
        assert!(fixture.get_status().caught_up_height.is_none());
        fixture
    };
    let mut answered = boot_with_two_answers();
    answered.deliver_answer(last_responder, build_answer(0, 0));
    assert!(answered.get_status().caught_up_height.is_some());
    let mut unanswered = boot_with_two_answers();
    unanswered.advance_time(600);
    assert!(unanswered.get_status().caught_up_height.is_some());
}
