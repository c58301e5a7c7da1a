use qledger_types::testing::{DEFAULT_STAKES, derive_validator_key};
use qledger_types::{Signable, ValidatorId};

use super::*;
use crate::test_context::{CHAIN_ID, build_context, build_signer_status, collect_effects};

fn start_recovery() -> (Context, Outbox, Recovery) {
    let (context, mut outbox, mut recovery) =
        (build_context(&DEFAULT_STAKES, 3), Outbox::new(0, 0), Recovery::default());
    recovery.set_status(&context, &mut outbox, Some(build_signer_status(State::Recovering)));
    (context, outbox, recovery)
}

fn sign_statement(validator: ValidatorId, nonce: Hash, round: Round) -> Signed<RecoveryStatement> {
    let key = derive_validator_key(validator);
    RecoveryStatement {
        nonce,
        responder: key.get_public_key(),
        height: 1,
        round,
        lock_round: None,
        is_abstaining: false,
    }
    .sign(&CHAIN_ID, &key)
}

#[test]
fn statement_needs_the_current_nonce_and_its_senders_signature() {
    let (context, mut outbox, mut recovery) = start_recovery();
    let forged = Signed { signature: sign_statement(1, Hash::ZERO, 0).signature, ..sign_statement(0, Hash::ZERO, 0) };
    assert!(recovery.receive_statement(&context, &mut outbox, context.get_key(0), forged).is_err());
    assert!(
        recovery.receive_statement(&context, &mut outbox, context.get_key(0), sign_statement(1, Hash::ZERO, 0)).is_ok()
    );
    assert!(
        recovery
            .receive_statement(&context, &mut outbox, context.get_key(0), sign_statement(0, Hash([1; 32]), 0))
            .is_ok()
    );
    assert!(recovery.attempt.statements.is_empty());
}

#[test]
fn false_round_delays_the_proof_and_only_its_author_is_asked_again() {
    let (context, mut outbox, mut recovery) = start_recovery();
    for (validator, round) in [(0, 0), (1, 0), (2, Round::MAX)] {
        recovery
            .receive_statement(
                &context,
                &mut outbox,
                context.get_key(validator),
                sign_statement(validator, Hash::ZERO, round),
            )
            .unwrap();
    }
    let queries = collect_effects(&context, |outbox| recovery.send_queries(&context, outbox, None));
    assert!(matches!(queries[..], [crate::Effect::Send { peer, .. }] if peer == context.get_key(2)), "{queries:?}");
    assert_eq!(recovery.poll_proof(&context, &mut outbox, context.get_membership(), None), None);
    let request =
        recovery.poll_proof(&context, &mut Outbox::new(REMAINING_ANSWER_WAIT_MS, 0), context.get_membership(), None);
    assert!(matches!(request, Some(Request::Recover(_))));
}

#[test]
fn repeated_query_needs_a_signature_only_after_the_status_has_changed() {
    let (context, mut outbox, mut recovery) = start_recovery();
    let peer = context.get_key(0);
    recovery.send_answer(&context, &mut outbox, peer, sign_statement(3, Hash::ZERO, 0));
    assert_eq!(recovery.receive_query(&context, &mut outbox, peer, Hash::ZERO), None);
    assert!(recovery.receive_query(&context, &mut outbox, peer, Hash([1; 32])).is_some());
    recovery.set_status(&context, &mut outbox, Some(Status { round: 1, ..build_signer_status(State::Recovering) }));
    assert!(recovery.receive_query(&context, &mut outbox, peer, Hash::ZERO).is_some());
}

#[test]
fn repeated_query_of_an_observer_is_relayed_once_per_interval_and_responder() {
    let (context, _, mut recovery) = start_recovery();
    let (observer, nonce) = (derive_validator_key(9).get_public_key(), Hash([9; 32]));
    let query_counts = [(); 3].map(|()| {
        collect_effects(&context, |outbox| {
            recovery.receive_query(&context, outbox, observer, nonce);
            recovery.relay_next_query(&context, outbox);
        })
        .len()
    });
    assert_eq!(query_counts, [0, 1, 0]);
    let forged = Signed { signature: sign_statement(0, nonce, 0).signature, ..sign_statement(1, nonce, 0) };
    let answer_counts = [sign_statement(0, nonce, 0), sign_statement(0, nonce, 1), forged].map(|statement| {
        let peer = statement.responder;
        collect_effects(&context, |outbox| recovery.receive_statement(&context, outbox, peer, statement).unwrap()).len()
    });
    assert_eq!(answer_counts, [1, 0, 0]);
}

#[test]
fn test_bug_977_observers_share_eight_separate_relays_per_second() {
    for (observer_count, expected_relay_count) in [(1, 4), (2, 4), (8, 4), (16, 2)] {
        let (mut context, _, mut recovery) = start_recovery();
        let mut relay_counts = vec![0; usize::from(observer_count)];
        for now_ms in (0..4250).step_by(25) {
            context.now.monotonic_ms = now_ms;
            let effects = collect_effects(&context, |outbox| {
                for index in (0..observer_count).filter(|_| now_ms.is_multiple_of(250)) {
                    recovery.receive_query(&context, outbox, PublicKey([index; 32]), Hash([index; 32]));
                }
                recovery.relay_next_query(&context, outbox);
            });
            for effect in effects {
                let crate::Effect::Broadcast(Message::RecoveryQuery { nonce }) = effect else { panic!("{effect:?}") };
                assert!(now_ms.is_multiple_of(125), "relay at {now_ms} ms");
                relay_counts[usize::from(nonce.0[0])] += 1;
            }
        }
        assert!(relay_counts.iter().all(|count| *count == expected_relay_count), "{relay_counts:?}");
    }
}

#[test]
fn test_bug_944_only_an_active_signer_answers_a_relayed_barrier() {
    let (context, mut outbox, mut recovery) = start_recovery();
    let nonce = Hash(*b"QLREADNC........................");
    for (state, expected_count) in [(State::Recovering, 0), (State::Abstaining, 0), (State::Active, 1)] {
        recovery.set_status(&context, &mut outbox, Some(build_signer_status(state)));
        let statement = sign_statement(3, nonce, 0);
        let effects =
            collect_effects(&context, |outbox| recovery.send_answer(&context, outbox, context.get_key(0), statement));
        assert_eq!(effects.len(), expected_count);
    }
}

#[test]
fn test_bug_1080_emptied_observer_repeats_its_query_until_a_third_of_the_stake_has_answered() {
    let (mut context, mut outbox, mut recovery) = start_recovery();
    (context.validator, context.settings.is_emptied) = (None, true);
    for (validator, expects_repetition) in [(2, true), (0, false)] {
        let responder = context.get_key(validator);
        recovery.receive_statement(&context, &mut outbox, responder, sign_statement(validator, Hash::ZERO, 0)).unwrap();
        recovery.attempt.next_query_ms = 0;
        let queries = collect_effects(&context, |outbox| recovery.send_queries(&context, outbox, None));
        let is_repeated =
            queries.iter().any(|query| matches!(query, crate::Effect::Send { peer, .. } if *peer == responder));
        assert_eq!(is_repeated, expects_repetition, "validator {validator}: {queries:?}");
    }
}
