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
fn test_bug_1058_waiting_barriers_share_one_relay() {
    let (context, _, mut recovery) = start_recovery();
    let nonces = Vec::from_iter((0..40).map(|index| crate::read_barrier::combine_nonces(&[Hash([index; 32])])));
    let mut effects = collect_effects(&context, |outbox| {
        for (index, nonce) in (0..).zip(&nonces).chain((0..).zip(&nonces)) {
            recovery.receive_query(&context, outbox, PublicKey([index; 32]), *nonce);
        }
        recovery.relay_next_query(&context, outbox);
    });
    let Some(crate::Effect::Broadcast(Message::RecoveryQuery { nonce })) = effects.pop() else { panic!("{effects:?}") };
    let is_nonce_list = |effect: &crate::Effect| matches!(effect, crate::Effect::Send { message: Message::RelayedNonces(list), .. } if *list == nonces);
    assert!(effects.len() == nonces.len() && effects.iter().all(is_nonce_list), "{effects:?}");
    let statement = sign_statement(0, nonce, 0);
    let answers = collect_effects(&context, |outbox| {
        recovery.receive_statement(&context, outbox, statement.responder, statement).unwrap()
    });
    assert_eq!(answers.len(), nonces.len());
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

/// All other validators have answered, so only C33 can delay the end of the recovery.
fn start_answered_recovery(has_complete_record: bool, are_peers_intact: bool) -> (Context, Recovery) {
    let (context, mut outbox, mut recovery) = start_recovery();
    let status = Status { has_complete_record, ..build_signer_status(State::Recovering) };
    recovery.set_status(&context, &mut outbox, Some(status));
    for validator in 0..3 {
        let statement =
            RecoveryStatement { is_abstaining: !are_peers_intact, ..*sign_statement(validator, Hash::ZERO, 0) };
        let signed = statement.sign(&CHAIN_ID, &derive_validator_key(validator));
        recovery.receive_statement(&context, &mut outbox, context.get_key(validator), signed).unwrap();
    }
    (context, recovery)
}

fn can_end_recovery(context: &Context, recovery: &mut Recovery) -> bool {
    recovery.poll_proof(context, &mut Outbox::new(0, 0), context.get_membership(), None).is_some()
}

#[test]
fn archive_check_holds_the_recovery_and_the_own_statement() {
    use crate::ArchiveCheck::{Passed, Pending, Unavailable};
    for (check, has_complete_record, expected) in [
        (Pending, true, false),
        (Pending, false, false),
        (Unavailable, true, true),
        (Unavailable, false, false),
        (Passed, false, true),
    ] {
        let (mut context, mut recovery) = start_answered_recovery(has_complete_record, true);
        context.settings.archive_check = check;
        let (peer, statement) = (context.get_key(0), sign_statement(3, Hash::ZERO, 0));
        let answers = collect_effects(&context, |outbox| recovery.send_answer(&context, outbox, peer, statement));
        let actual = (can_end_recovery(&context, &mut recovery), !answers.is_empty());
        assert_eq!(actual, (expected, expected), "{check:?}, has_complete_record = {has_complete_record}");
    }
}

#[test]
fn observer_with_later_blocks_holds_only_a_restore_without_intact_responders() {
    let observer = derive_validator_key(9).get_public_key();
    for (has_complete_record, are_peers_intact, expected) in
        [(false, false, false), (false, true, true), (true, false, true)]
    {
        let (mut context, mut recovery) = start_answered_recovery(has_complete_record, are_peers_intact);
        context.peers.connect_peer(observer);
        context.peers.get_mut(&observer).unwrap().record_position(5, 0, None);
        assert_eq!(can_end_recovery(&context, &mut recovery), expected, "{has_complete_record} {are_peers_intact}");
        context.peers.disconnect_peer(&observer);
        assert!(can_end_recovery(&context, &mut recovery));
    }
}

#[test]
fn test_bug_1183_recovery_ends_although_every_answer_is_ahead_of_the_node() {
    let (context, mut outbox, mut recovery) = start_recovery();
    for height in 1..=4 {
        recovery.set_status(&context, &mut outbox, Some(Status { height, ..build_signer_status(State::Recovering) }));
        if can_end_recovery(&context, &mut recovery) {
            return assert_eq!(height, 3);
        }
        for validator in 0..3 {
            let statement = RecoveryStatement { height: height + 2, ..*sign_statement(validator, Hash::ZERO, 0) };
            let signed = statement.sign(&CHAIN_ID, &derive_validator_key(validator));
            recovery.receive_statement(&context, &mut outbox, context.get_key(validator), signed).unwrap();
        }
    }
    panic!("each statement was replaced before the node reached its height");
}
