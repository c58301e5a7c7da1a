//! G1 to G7.

use std::sync::Arc;

use qledger_signer::{Refusal, Request, call_with_memberships};
use qledger_types::Phase::{Precommit, Prevote};
use qledger_types::{Hash, Membership, Proposal, Signature};

use crate::fixture::{Fixture, PEERS};

#[test]
fn a_failed_sync_releases_no_signature_even_for_a_repeated_request() {
    let mut fixture = Fixture::start_active();
    let request = fixture.build_request(Prevote, fixture.build_valid(0, 1).certificate.value, None);
    for _ in 0..2 {
        assert_eq!(fixture.signer.handle_request(request.clone(), |record| Err(record.used_slot)), Err((2, 0)));
    }
}

#[test]
fn the_record_keeps_the_parents_signatures_until_it_holds_a_lock() {
    let mut fixture = Fixture::start_active();
    for _ in 0..2 {
        let valid = fixture.build_valid(0, 1);
        for (phase, expected_count) in [(Prevote, PEERS.len()), (Precommit, 0)] {
            fixture.request_vote(phase, &valid).unwrap();
            let parent = &fixture.synced_record.parent.as_ref().unwrap().certificate;
            assert_eq!((parent.value, parent.endorsements.len()), (fixture.parent, expected_count));
        }
        assert_eq!(fixture.synced_record.lock, Some(valid));
        fixture.enter_next_height(&PEERS);
    }
}

#[test]
fn a_slot_takes_one_choice_per_phase_and_repeats_it() {
    let mut fixture = Fixture::start_active();
    let [first, second] = [1, 2].map(|time_ms| fixture.build_valid(0, time_ms));
    for phase in [Prevote, Precommit] {
        let vote = fixture.request_vote(phase, &first).unwrap();
        assert_eq!(fixture.request_vote(phase, &second), Err(Refusal::Equivocation { height: 2, round: 0 }));
        assert_eq!(fixture.request_vote(phase, &first), Ok(vote));
    }
}

#[test]
fn a_round_needs_a_supermajority_of_distinct_validators() {
    let mut fixture = Fixture::start_active();
    assert!(fixture.send_request(Request::SignTimeout { height: 2, round: 1 }).is_err());
    for voters in [&[1, 2][..], &[1, 2, 2], &[1, 2, 9]] {
        assert!(matches!(fixture.end_round(0, voters), Err(Refusal::Invalid(_))), "{voters:?}");
    }
    fixture.end_round(4, &PEERS).unwrap();
    fixture.end_round(0, &PEERS).unwrap();
    assert_eq!(fixture.get_status().round, 5);
}

#[test]
fn only_a_genuine_later_quorum_unlocks() {
    let mut fixture = Fixture::start_active();
    fixture.end_round(0, &PEERS).unwrap();
    fixture.request_vote(Precommit, &fixture.build_valid(1, 1)).unwrap();
    fixture.end_round(2, &PEERS).unwrap();
    for round in [0, 1] {
        assert_eq!(fixture.request_vote(Prevote, &fixture.build_valid(round, 2)), Err(Refusal::Locked { round: 1 }));
    }
    let mut forged = fixture.build_valid(2, 2);
    forged.certificate.endorsements[1].signature = Signature([1; 64]);
    let expected = Refusal::Invalid("the signature of validator 2 is invalid".into());
    assert_eq!(fixture.request_vote(Prevote, &forged), Err(expected));
    fixture.request_vote(Prevote, &fixture.build_valid(2, 2)).unwrap();
}

#[test]
fn a_precommit_needs_this_rounds_quorum_for_a_child_of_the_parent() {
    let mut fixture = Fixture::start_active();
    assert_eq!(fixture.request_vote(Precommit, &fixture.build_valid(1, 1)), Err(Refusal::MissingQuorum { round: 0 }));
    fixture.parent.block_hash = Hash::ZERO;
    let refusal = fixture.request_vote(Precommit, &fixture.build_valid(0, 1)).unwrap_err();
    assert!(refusal.to_string().contains("does not extend"), "{refusal}");
}

#[test]
fn a_lock_allows_one_proposal_for_the_next_height() {
    let mut fixture = Fixture::start_active();
    let build_request =
        |byte| Request::SignProposal(Proposal { height: 3, round: 0, proposer: 0, block_hash: Hash([byte; 32]) });
    assert_eq!(fixture.send_request(build_request(1)), Err(Refusal::WrongSlot { height: 3, round: 0 }));
    fixture.request_vote(Precommit, &fixture.build_valid(0, 1)).unwrap();
    let proposal = fixture.send_request(build_request(1)).unwrap();
    assert_eq!(fixture.send_request(build_request(2)), Err(Refusal::Equivocation { height: 3, round: 0 }));
    assert_eq!(fixture.send_request(build_request(1)), Ok(proposal));
    fixture.restart_signer();
    assert!(fixture.get_status().lock.is_some());
    fixture.enter_next_height(&PEERS);
    fixture.recover_with(&PEERS, (2, 0));
    assert_eq!(fixture.send_request(build_request(2)), Err(Refusal::WrongSlot { height: 3, round: 0 }));
}

#[test]
fn an_early_proposal_keeps_its_slot_after_the_next_one_replaces_it() {
    let mut fixture = Fixture::start_active();
    let build_request =
        |height, byte| Request::SignProposal(Proposal { height, round: 0, proposer: 0, block_hash: Hash([byte; 32]) });
    fixture.request_vote(Precommit, &fixture.build_valid(0, 1)).unwrap();
    fixture.send_request(build_request(3, 1)).unwrap();
    fixture.enter_next_height(&PEERS);
    fixture.request_vote(Precommit, &fixture.build_valid(0, 1)).unwrap();
    fixture.send_request(build_request(4, 1)).unwrap();
    assert_eq!(fixture.send_request(build_request(3, 2)), Err(Refusal::Equivocation { height: 3, round: 0 }));
}

#[test]
fn precommit_height_follows_the_lock_and_is_unknown_during_a_recovery() {
    let mut fixture = Fixture::start_active();
    assert_eq!(fixture.get_status().precommit_height, Some(1));
    fixture.request_vote(Precommit, &fixture.build_valid(0, 1)).unwrap();
    assert_eq!(fixture.get_status().precommit_height, Some(2));
    fixture.restart_signer();
    assert_eq!(fixture.get_status().precommit_height, None);
}

#[test]
fn a_skipped_height_is_verified_through_each_membership_transition() {
    let mut fixture = Fixture::start_active();
    // Validator 3 is removed, and then validator 2 as well, which leaves a quorum of 0 and 1.
    let transitions = [(1, 3, &PEERS[..]), (2, 2, &[0, 1, 2])].map(|(epoch, removed, voters)| {
        let mut membership = Membership { epoch, ..fixture.membership.clone() };
        membership.validators[removed].entry.stake = 0;
        membership.parameters.min_implementations = 2;
        fixture.finalize_block(voters, membership)
    });
    let mut parent = fixture.finalize_block(&[0, 1], fixture.membership.clone()).certified;
    let request = Request::EnterHeight { parent: Arc::new(parent.clone()), membership: None };
    assert_eq!(fixture.send_request(request.clone()), Err(Refusal::MissingMembership { epoch: 1 }));

    let send_with_transitions = |fixture: &mut Fixture, request, stake| {
        let load_transition = |epoch: u64| {
            let mut transition = transitions[epoch as usize - 1].clone();
            transition.membership.validators[1].entry.stake = stake;
            Some(transition)
        };
        call_with_memberships(request, |request| fixture.call_signer(request), load_transition).unwrap().result
    };
    assert_eq!(send_with_transitions(&mut fixture, request.clone(), 99), Err(Refusal::MissingMembership { epoch: 1 }));
    fixture.height = parent.header.height;
    parent.certificate = fixture.certify_value(0, Precommit, fixture.parent, &PEERS);
    let by_former_validators = Request::EnterHeight { parent: Arc::new(parent), membership: None };
    assert!(matches!(send_with_transitions(&mut fixture, by_former_validators, 25), Err(Refusal::Invalid(_))));
    fixture.restart_signer();
    send_with_transitions(&mut fixture, request, 25).unwrap();
    assert_eq!(fixture.get_status().height, 5);
}
