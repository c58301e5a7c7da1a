//! G8 to G11.

use qledger_signer::State::{Abstaining, Active, Recovering};
use qledger_signer::{RecoveryProof, Refusal, Request};
use qledger_types::Phase::Prevote;
use qledger_types::testing::{derive_operator_key, derive_validator_key};
use qledger_types::{Choice, Hash, Lock, RecoveryStatement, Rejoin, Signable};

use crate::fixture::{Fixture, PEERS};

fn start_from_copy() -> Fixture {
    let mut fixture = Fixture::start_active();
    fixture.synced_record.is_complete = false;
    fixture.restart_signer();
    fixture
}

#[test]
fn a_recovering_signer_signs_timeouts_but_no_vote() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.request_vote(Prevote, &fixture.build_valid(0, 1)), Err(Refusal::Inactive(Recovering)));
    fixture.send_request(Request::SignTimeout { height: 2, round: 0 }).unwrap();
    assert_eq!(fixture.recover_with(&[0, 1, 1], (2, 0)), Recovering);
    assert_eq!(fixture.recover_with(&[1, 2], (2, 0)), Active);
    assert_eq!(fixture.get_status().first_open_round, 2);
}

#[test]
fn replayed_unproven_and_forged_statements_do_not_count() {
    let mut fixture = Fixture::new();
    let edits: [fn(&mut RecoveryStatement); 4] = [
        |statement| statement.nonce = Hash::ZERO,
        |statement| statement.height = 3,
        |statement| statement.round = 1,
        |statement| statement.lock_round = Some(0),
    ];
    for edit in edits {
        assert_eq!(fixture.apply_proof(fixture.build_proof(&PEERS, (2, 0), edit)), Recovering);
    }
    let mut proof = fixture.build_proof(&PEERS, (2, 0), |_| {});
    proof.statements.iter_mut().for_each(|statement| statement.content.height = 1);
    assert_eq!(fixture.apply_proof(proof), Recovering);
    let proof = fixture.build_proof(&PEERS, (2, 0), |_| {});
    fixture.send_request(Request::Start).unwrap();
    assert_eq!(fixture.apply_proof(proof), Recovering);
}

#[test]
fn restored_validators_confirm_each_other_only_if_all_have_answered() {
    let mut fixture = start_from_copy();
    for (responders, expected) in [(&[1, 2][..], Recovering), (&PEERS, Abstaining)] {
        // Validators 0 and 2 are restored, and cannot form a quorum (F10).
        let proof = fixture.build_proof(responders, (2, 0), |statement| {
            statement.is_abstaining = statement.responder == derive_validator_key(2).get_public_key();
        });
        assert_eq!(fixture.apply_proof(proof), expected);
    }
}

#[test]
fn restored_quorum_resumes_neither_with_all_answers_nor_with_a_permit() {
    let mut fixture = start_from_copy();
    let permit = Rejoin { validator: 0, height: 2 }.sign(&fixture.chain_id, &derive_operator_key(0));
    for responders in [&[1, 2][..], &PEERS] {
        let proof = fixture.build_proof(responders, (2, 0), |statement| statement.is_abstaining = true);
        assert_eq!(fixture.apply_proof(RecoveryProof { permit: Some(permit.clone()), ..proof }), Recovering);
    }
}

#[test]
fn abstention_survives_a_restart_and_ends_in_round_1_of_the_next_height() {
    let mut fixture = start_from_copy();
    for _ in 0..2 {
        fixture.restart_signer();
        assert_eq!(fixture.recover_with(&[1, 2], (2, 0)), Abstaining);
    }
    fixture.send_request(Request::SignTimeout { height: 2, round: 0 }).unwrap();
    fixture.enter_next_height(&PEERS);
    assert_eq!((fixture.get_status().state, fixture.get_status().first_open_round), (Active, 1));
}

#[test]
fn a_rejoin_needs_everyone_in_a_later_round_and_adopts_their_lock() {
    let mut fixture = start_from_copy();
    fixture.recover_with(&PEERS, (2, 0));
    fixture.end_round(0, &PEERS).unwrap();
    assert_eq!(fixture.recover_with(&PEERS, (2, 0)), Abstaining);
    assert_eq!(fixture.recover_with(&[1, 2], (2, 1)), Abstaining);
    let proof = fixture.build_proof(&PEERS, (2, 1), |statement| statement.lock_round = Some(0));
    assert_eq!(fixture.apply_proof(proof.clone()), Abstaining);
    let valid = fixture.build_valid(0, 1);
    assert_eq!(fixture.apply_proof(RecoveryProof { valid: Some(valid.clone()), ..proof }), Active);
    assert_eq!(fixture.get_status().lock, Some(Lock::from(&valid.certificate)));
}

#[test]
fn only_the_own_operators_current_permit_lowers_all_to_a_supermajority() {
    let mut fixture = start_from_copy();
    fixture.recover_with(&PEERS, (2, 0));
    fixture.end_round(0, &PEERS).unwrap();
    for (operator, height, expected) in [(1, 2, Abstaining), (0, 0, Abstaining), (0, 3, Abstaining), (0, 2, Active)] {
        let proof = fixture.build_proof(&[1, 2], (2, 1), |_| ());
        let permit = Rejoin { validator: 0, height }.sign(&fixture.chain_id, &derive_operator_key(operator));
        assert_eq!(fixture.apply_proof(RecoveryProof { permit: Some(permit), ..proof }), expected);
    }
}

#[test]
fn a_vote_that_the_record_does_not_cover_makes_it_incomplete_once() {
    let mut fixture = Fixture::start_active();
    assert!(fixture.send_request(Request::ObserveVote(fixture.build_vote(0, Prevote, Choice::Nil, 1))).is_err());
    assert_eq!(fixture.get_status().state, Active);
    let observation = Request::ObserveVote(fixture.build_vote(0, Prevote, Choice::Nil, 0));
    fixture.send_request(observation.clone()).unwrap();
    assert!(!fixture.synced_record.is_complete);
    assert_eq!(fixture.recover_with(&PEERS, (2, 0)), Abstaining);
    fixture.send_request(observation).unwrap();
    assert_eq!(fixture.get_status().state, Abstaining);
}

#[test]
fn a_duplicate_never_votes_while_certificates_hold_the_originals_precommits() {
    let mut fixture = start_from_copy();
    for height in [2, 4] {
        assert_eq!(fixture.recover_with(&PEERS, (height, 0)), Abstaining);
        fixture.enter_next_height(&[0, 1, 2]);
        assert!(!fixture.get_status().can_sign(height + 1, 0));
        fixture.enter_next_height(&[0, 1, 2]);
        let status = fixture.get_status();
        assert_eq!((status.state, status.foreign_vote_height), (Recovering, Some(height + 1)));
    }
}

#[test]
fn a_prevote_quorum_becomes_the_lock_only_if_a_responder_is_locked_at_its_height() {
    for (height, lock_round, is_adopted) in [(2, None, false), (1, Some(0), false), (2, Some(0), true)] {
        let mut fixture = Fixture::new();
        let proof = fixture.build_proof(&PEERS, (height, 0), |statement| statement.lock_round = lock_round);
        let valid = Some(fixture.build_valid(0, 1));
        assert_eq!(fixture.apply_proof(RecoveryProof { valid, ..proof }), Active);
        assert_eq!(fixture.get_status().lock.is_some(), is_adopted, "height {height}, lock round {lock_round:?}");
    }
}
