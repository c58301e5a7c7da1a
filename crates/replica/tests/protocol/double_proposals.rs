//! Every proposal that a validator sees reaches its peers, so that a second one becomes evidence (C21).

use qledger_replica::Effect;
use qledger_types::{Message, Operation, Proposal, Signed, ValidatorId};

use crate::fixture::{BOOT_UNIX_MS, Fixture, Options, build_empty_block};

fn boot_validator(validator: ValidatorId) -> Fixture {
    let mut fixture = Fixture::boot_validator(validator, Options::default());
    fixture.complete_recovery();
    fixture
}

fn take_late_proposals(fixture: &mut Fixture) -> Vec<Signed<Proposal>> {
    fixture.take_effects(|effect| match effect {
        Effect::Broadcast(Message::LateProposal(proposal)) => Some(proposal),
        _ => None,
    })
}

/// Two validators each get their own block for round 2 after `delay_proposal`.
fn assert_late_blocks_become_evidence(delay_proposal: fn(&mut Fixture)) {
    let [mut sender, mut receiver] = [0, 2].map(|validator| {
        let mut fixture = boot_validator(validator);
        let message = fixture.build_proposal(&build_empty_block(&fixture.tip, 2, BOOT_UNIX_MS + u64::from(validator)));
        delay_proposal(&mut fixture);
        fixture.deliver_message(message.get_signed_slot().unwrap().2, message);
        fixture
    });
    for proposal in take_late_proposals(&mut sender) {
        receiver.deliver_message(0, Message::LateProposal(proposal));
    }
    assert!(matches!(receiver.get_status().pending_operations[..], [Operation::Evidence(_)]));
}

#[test]
fn blocks_after_the_nil_prevote_become_evidence() {
    assert_late_blocks_become_evidence(|fixture| {
        fixture.advance_time(500);
        assert_eq!(fixture.take_votes().len(), 1);
    });
}

#[test]
fn blocks_after_their_round_become_evidence() {
    assert_late_blocks_become_evidence(|fixture| fixture.enter_round(20));
}

#[test]
fn blocks_after_their_height_become_evidence() {
    assert_late_blocks_become_evidence(|fixture| fixture.fetch_block(build_empty_block(&fixture.tip, 0, 1)));
}

#[test]
fn proposal_is_sent_once_more_if_a_vote_names_another_block() {
    let mut fixture = boot_validator(2);
    let [block, other_block] = [0, 1].map(|offset_ms| build_empty_block(&fixture.tip, 2, BOOT_UNIX_MS + offset_ms));
    let proposal = fixture.deliver_proposal(&block);
    fixture.deliver_failed_prevote(0, &block);
    assert_eq!(take_late_proposals(&mut fixture), []);
    [1, 3].into_iter().for_each(|validator| fixture.deliver_failed_prevote(validator, &other_block));
    assert_eq!(take_late_proposals(&mut fixture), [proposal]);
}
