//! A replica leads its signer through recovery (C17 to C20).

use qledger_replica::{Effect, Event, Report};
use qledger_signer::State;
use qledger_types::{Choice, Phase, SignerRecord, ValidatorId};

use crate::fixture::{
    BOOT_UNIX_MS, Fixture, Options, build_answer, build_empty_block, build_finalized_block, compute_value,
    get_validator_key, sign_vote,
};

fn boot_without_record(validator: ValidatorId) -> Fixture {
    Fixture::boot_validator(validator, Options { record: SignerRecord::default(), ..Options::default() })
}

fn fetch_next_block(fixture: &mut Fixture) {
    fixture.fetch_block(build_empty_block(&fixture.tip, 0, fixture.tip.time_ms + 1));
}

#[test]
fn signer_enters_a_height_only_after_its_parent_is_durable() {
    let mut fixture = Fixture::boot_validator(3, Options::default());
    fixture.is_commit_deferred = true;
    fetch_next_block(&mut fixture);
    fixture.complete_recovery();
    assert_eq!((fixture.signer.get_status().height, fixture.get_status().caught_up_height.is_some()), (1, false));
    fixture.deliver_event(Event::Committed { height: 1 });
    assert_eq!((fixture.signer.get_status().height, fixture.get_status().caught_up_height.is_some()), (2, true));
}

#[test]
fn recovery_ends_while_commits_lag_by_one_block() {
    let mut fixture = Fixture::boot_validator(3, Options::default());
    fixture.is_commit_deferred = true;
    fetch_next_block(&mut fixture);
    fixture.complete_recovery();
    fetch_next_block(&mut fixture);
    fixture.deliver_event(Event::Committed { height: 1 });
    assert!(fixture.get_status().caught_up_height.is_some());
}

#[test]
fn restored_supermajority_waits_for_the_remaining_validators() {
    let mut fixture = boot_without_record(0);
    for peer_id in [2, 3] {
        fixture.deliver_answer(peer_id, qledger_types::RecoveryStatement { is_abstaining: true, ..build_answer(0, 0) });
    }
    fixture.advance_time(60_000);
    assert_eq!((fixture.get_status().caught_up_height.is_some(), fixture.take_votes()), (false, vec![]));
}

#[test]
fn vote_above_the_record_reveals_a_rollback() {
    let mut fixture = Fixture::boot_validator(3, Options::default());
    fixture.deliver_answer_with_vote(0, build_answer(0, 0), Some(sign_vote(3, 1, Phase::Prevote, Choice::Nil)));
    fixture.complete_recovery();
    assert_eq!(fixture.signer.get_status().state, State::Abstaining);
}

/// Every certificate has a vote of the first node, which runs with the same key.
#[test]
fn second_node_with_a_running_key_never_votes() {
    let mut fixture = boot_without_record(3);
    let mut alert_count = 0;
    for height in 1..=8 {
        (0..3).for_each(|peer_id| fixture.deliver_answer(peer_id, build_answer(height - 1, 0)));
        fixture.deliver_height_claim(0, height);
        fixture.advance_time(1000);
        let finalized = Some(build_finalized_block(&fixture.tip, build_empty_block(&fixture.tip, 0, height)));
        fixture.deliver_event(Event::BlockFetched { peer: get_validator_key(0), height, finalized });
        for effect in fixture.take_effects(Some) {
            assert!(!matches!(effect, Effect::Broadcast(qledger_types::Message::Vote { .. })), "{effect:?}");
            alert_count += usize::from(matches!(effect, Effect::Report(Report::ForeignVote { .. })));
        }
    }
    assert_eq!(fixture.tip.height, 8);
    assert!(alert_count > 0);
}

#[test]
fn lock_survives_a_restart() {
    let mut fixture = Fixture::boot_validator(2, Options::default());
    fixture.complete_recovery();
    let block = build_empty_block(&fixture.tip, 2, BOOT_UNIX_MS);
    fixture.deliver_proposal(&block);
    for validator in [0, 1] {
        fixture.deliver_vote(sign_vote(validator, 2, Phase::Prevote, Choice::Value(compute_value(&block))));
    }
    let mut restarted = Fixture::boot_validator(2, Options { record: fixture.record, ..Options::default() });
    restarted.complete_recovery();
    restarted.enter_round(4);
    restarted.deliver_proposal(&build_empty_block(&restarted.tip, 4, BOOT_UNIX_MS));
    assert_eq!(restarted.take_votes()[0].choice, Choice::Nil);
    restarted.enter_round(5);
    assert_eq!(restarted.take_proposed_blocks(), [block]);
}

#[test]
fn signer_reset_repeats_the_recovery_while_clients_are_served() {
    let mut fixture = Fixture::boot_validator(3, Options::default());
    fixture.complete_recovery();
    // It has proposed in round 2, and prevoted.
    fixture.take_votes();
    fixture.deliver_event(Event::SignerReset);
    assert_eq!(
        (fixture.signer.get_status().state, fixture.get_status().caught_up_height.is_some()),
        (State::Recovering, true)
    );
    (0..3).for_each(|peer_id| fixture.deliver_answer(peer_id, build_answer(0, 2)));
    fixture.enter_round(4);
    fixture.advance_time(500);
    assert_eq!(fixture.take_votes()[0].round, 4);
}

#[test]
fn test_bug_418_own_vote_of_an_earlier_incarnation_does_not_stop_voting() {
    let vote = qledger_types::Vote { round: 1, ..crate::fixture::build_nil_prevote(2, 50) };
    let key = qledger_types::testing::derive_validator_key(2);
    let earlier = qledger_types::Signable::sign(vote.clone(), &crate::fixture::CHAIN_ID, &key);
    for (vote, is_complete) in [(earlier, true), (crate::fixture::sign_after_restart(vote, 2), false)] {
        let mut fixture = Fixture::boot_validator(2, Options::default().with_restart());
        fixture.deliver_message(0, qledger_types::Message::Vote { vote, proposal: None });
        assert_eq!((fixture.record.get_incarnation(), fixture.record.is_complete), (1, is_complete));
    }
}
