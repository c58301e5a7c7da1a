//! A node withholds no change, and no change blocks a later one.

use qledger_replica::{Effect, Event};
use qledger_signer::{Output, Request};
use qledger_types::testing::{derive_operator_key, derive_validator_key};
use qledger_types::{
    Approval, ApprovedChange, Body, Change, ChangeAction, Choice, Declaration, DisputedBlock, Hash, Message, Operation,
    Phase, PublicKey, Rotation, Rules, Signable, Signed, ValidatorEntry, Vote,
};

use crate::fixture::{
    BOOT_UNIX_MS, CHAIN_ID, Fixture, Options, build_block, build_genesis_tip, build_nil_prevote, compute_value,
    get_validator_key, sign_vote,
};

fn approve_change(action: ChangeAction) -> Operation {
    let change = Change { sequence: 1, action };
    let approvals = Vec::from_iter((0..4).map(derive_operator_key).map(|key| Approval {
        operator_key: key.get_public_key(),
        signature: change.clone().sign(&CHAIN_ID, &key).signature,
    }));
    Operation::Change(ApprovedChange { change, approvals })
}

fn approve_upgrade() -> Operation {
    approve_change(ChangeAction::SetRules(Rules::default().get_settings()))
}

/// Replaces the operator key of validator 3.
fn approve_replacement(new_key: PublicKey) -> Operation {
    approve_change(ChangeAction::ReplaceOperatorKey { old_key: derive_operator_key(3).get_public_key(), new_key })
}

/// A rotation of validator 3, whose operator need not hold the secret of `key`.
fn sign_rotation(key: PublicKey) -> Operation {
    let rotation = Rotation { validator: 3, sequence: 1, key, address: "localhost:1".into() };
    Operation::Rotation(rotation.sign(&CHAIN_ID, &derive_operator_key(3)))
}

/// The operations of the next block that the replica proposes.
fn list_proposed_operations(fixture: &mut Fixture) -> Vec<Operation> {
    fixture.complete_recovery();
    let block = (3..40).find_map(|round| {
        fixture.enter_round(round);
        fixture.advance_time(1200);
        fixture.take_proposed_blocks().pop()
    });
    block.unwrap().body.operations.clone()
}

fn take_stored_operations(fixture: &mut Fixture) -> Vec<Vec<Operation>> {
    fixture.take_effects(|effect| match effect {
        Effect::StoreOperations(operations) => Some(operations),
        _ => None,
    })
}

#[test]
fn accepted_upgrade_is_proposed_after_a_validator_disconnects() {
    let mut fixture = Fixture::boot_validator(1, Options::default());
    fixture.deliver_event(Event::SubmitOperation(approve_upgrade()));
    fixture.deliver_event(Event::PeerDisconnected(get_validator_key(3)));
    fixture.deliver_event(Event::PeerConnected(get_validator_key(3)));
    assert_eq!(list_proposed_operations(&mut fixture), [approve_upgrade()]);
}

#[test]
fn latest_change_is_proposed_also_after_a_restart() {
    let replacement = approve_replacement(derive_operator_key(77).get_public_key());
    let mut fixture = Fixture::boot_validator(1, Options::default());
    fixture.deliver_event(Event::SubmitOperation(approve_upgrade()));
    assert_eq!(fixture.replica.check_operation(&replacement), Ok(()));
    // Peers repeat both changes. That must neither reorder them nor cause another sync.
    for operation in [replacement.clone(), approve_upgrade(), replacement.clone(), approve_upgrade()] {
        fixture.deliver_message(0, Message::Operation(operation));
    }
    let [_, operations] = take_stored_operations(&mut fixture).try_into().unwrap();
    let restarted = Fixture::boot_validator(1, Options { operations, ..Options::default() });
    for mut fixture in [fixture, restarted] {
        assert_eq!(list_proposed_operations(&mut fixture), std::slice::from_ref(&replacement));
    }
}

#[test]
fn recorded_rotation_to_the_new_operator_key_does_not_void_the_replacement() {
    let new_key = derive_operator_key(77).get_public_key();
    let mut fixture = Fixture::boot_validator(1, Options::default());
    fixture.deliver_event(Event::SubmitOperation(approve_replacement(new_key)));
    let body = Body { operations: vec![sign_rotation(new_key)], ..Body::default() };
    fixture.fetch_block(build_block(&fixture.tip, 0, fixture.now.unix_ms, body));
    assert_eq!(fixture.get_status().finalized_height, 1);
    assert_eq!(fixture.get_status().pending_operations, [approve_replacement(new_key)]);
}

#[test]
fn change_is_proposed_instead_of_a_conflicting_rotation() {
    let new_key = derive_validator_key(77).get_public_key();
    let existing = build_genesis_tip().registry.membership.validators[0].entry.clone();
    let addition = approve_change(ChangeAction::AddValidator(ValidatorEntry { key: new_key, stake: 1, ..existing }));
    for change in [addition, approve_replacement(new_key)] {
        let mut fixture = Fixture::boot_validator(1, Options::default());
        fixture.deliver_message(3, Message::Operation(sign_rotation(new_key)));
        fixture.deliver_event(Event::SubmitOperation(change.clone()));
        assert_eq!(list_proposed_operations(&mut fixture), [change]);
    }
}

#[test]
fn stolen_operator_key_records_no_declaration_beside_its_replacement() {
    let declaration = Declaration { validator: 3, implementation: 0, sequence: 1 };
    let declaration = Some(declaration.sign(&CHAIN_ID, &derive_operator_key(3)));
    let replacement = approve_replacement(derive_operator_key(77).get_public_key());
    let mut fixture = Fixture::boot_validator(1, Options::default());
    fixture.deliver_vote(Vote { declaration, ..build_nil_prevote(3, 1) }.sign(&CHAIN_ID, &derive_validator_key(3)));
    fixture.deliver_event(Event::SubmitOperation(replacement.clone()));
    assert_eq!(list_proposed_operations(&mut fixture), [replacement]);
}

#[test]
fn test_bug_1421_swap_after_a_dispute_precedes_the_replacement_before_any_contradiction_is_announced() {
    let declaration = Declaration { validator: 3, implementation: 0, sequence: 1 };
    let declaration = declaration.sign(&CHAIN_ID, &derive_operator_key(3));
    let replacement = approve_replacement(derive_operator_key(77).get_public_key());
    for (has_disagreed, block_count) in [(true, 1), (false, 1), (true, 2)] {
        let block = build_block(&build_genesis_tip(), 2, BOOT_UNIX_MS, Body::default());
        let failed = Choice::Failed(block.header.compute_hash());
        let last_choice = if has_disagreed { Choice::Value(compute_value(&block)) } else { failed };
        let prevotes = [(0, failed), (1, failed), (3, last_choice)];
        let prevotes = prevotes.map(|(id, choice)| sign_vote(id, 2, Phase::Prevote, choice)).into();
        let disputed = Some(DisputedBlock { block, round: 2, prevotes }.into());
        let mut fixture = Fixture::boot_validator(1, Options { disputed, ..Options::default() });
        for _ in 0..block_count {
            fixture.advance_time(1000);
            fixture.fetch_block(build_block(&fixture.tip, 0, fixture.now.unix_ms, Body::default()));
        }
        let vote = Vote { declaration: Some(declaration.clone()), ..build_nil_prevote(3, block_count + 1) };
        fixture.deliver_vote(vote.sign(&CHAIN_ID, &derive_validator_key(3)));
        fixture.deliver_event(Event::SubmitOperation(replacement.clone()));
        let swap = (has_disagreed && block_count == 1).then(|| Operation::Declaration(declaration.clone()));
        let expected = Vec::from_iter(swap.into_iter().chain([replacement.clone()]));
        assert_eq!(list_proposed_operations(&mut fixture), expected, "{has_disagreed}, {block_count} blocks");
    }
}

#[test]
fn only_the_latest_eight_changes_stay_pending() {
    let mut fixture = Fixture::boot_validator(1, Options::default());
    let changes =
        Vec::from_iter((0..10).map(|index| approve_change(ChangeAction::AddImplementation(format!("i{index}")))));
    changes.iter().for_each(|change| fixture.deliver_event(Event::SubmitOperation(change.clone())));
    assert_eq!(fixture.get_status().pending_operations, changes[2..]);
}

#[test]
fn peer_returns_the_unrecorded_swap_of_a_validator_that_lost_its_disk() {
    let declaration = Declaration { validator: 1, implementation: 3, sequence: 1 };
    let declaration = Some(declaration.sign(&CHAIN_ID, &derive_operator_key(1)));
    let mut peer = Fixture::boot_validator(2, Options::default());
    let vote = Vote { declaration, ..build_nil_prevote(1, 1) };
    peer.deliver_vote(vote.sign(&CHAIN_ID, &derive_validator_key(1)));
    peer.deliver_message(1, Message::RecoveryQuery { nonce: Hash::ZERO });

    let mut restored = Fixture::boot_validator(1, Options { record: Default::default(), ..Options::default() });
    let replies = peer.take_effects(|effect| match effect {
        Effect::Send { peer, message } if peer == get_validator_key(1) => Some(message),
        _ => None,
    });
    replies.into_iter().for_each(|message| restored.deliver_message(2, message));
    assert_eq!((restored.get_status().implementation, restored.record.declaration.is_some()), (Some(3), true));
}

fn sign_first_swap(implementation: u8) -> Signed<Declaration> {
    Declaration { validator: 1, implementation, sequence: 1 }.sign(&CHAIN_ID, &derive_operator_key(1))
}

#[test]
fn test_bug_927_swap_in_the_signing_record_replaces_a_stored_one_with_its_sequence() {
    let (confirmed, mut options) = (sign_first_swap(3), Options::default());
    options.record.declaration = Some(confirmed.clone());
    options.operations = vec![Operation::Declaration(sign_first_swap(2))];
    let (mut fixture, expected) = (Fixture::boot_validator(1, options), vec![Operation::Declaration(confirmed)]);
    assert_eq!(list_proposed_operations(&mut fixture), expected);
}

#[test]
fn test_bug_927_swap_does_not_overwrite_a_signing_record_that_is_still_unread() {
    let mut fixture = Fixture::boot_validator(1, Options::default());
    // Another node stores its swap, and the response to this node's next `Start` is late.
    let request = Request::StoreDeclaration(sign_first_swap(3));
    fixture.signer.handle_request(request, |_| Ok::<_, ()>(())).unwrap();
    fixture.deferred_responses = Some(vec![Event::Tick]);
    fixture.deliver_event(Event::SignerReset);
    fixture.deliver_event(Event::Swap(sign_first_swap(2)));
    fixture.deferred_responses.take().unwrap().into_iter().for_each(|event| fixture.deliver_event(event));
    let response = fixture.signer.handle_request(Request::Start, |_| Ok::<_, ()>(())).unwrap();
    let Ok(Output::Record(record)) = response.result else { panic!("expected the signing record") };
    assert_eq!((record.declaration, fixture.get_status().implementation), (Some(sign_first_swap(3)), Some(3)));
}

fn sign_swap_of_validator_3(operator: u16) -> Signed<Declaration> {
    Declaration { validator: 3, implementation: 2, sequence: 1 }.sign(&CHAIN_ID, &derive_operator_key(operator))
}

/// Validator 3, whose signer has stored a swap.
fn boot_swapped_validator() -> Fixture {
    let mut fixture = Fixture::boot_validator(3, Options::default());
    fixture.complete_recovery();
    fixture.deliver_event(Event::Swap(sign_swap_of_validator_3(3)));
    assert_eq!(fixture.get_status().declarations.len(), 1);
    fixture
}

fn record_replacement(fixture: &mut Fixture) {
    let operations = vec![approve_replacement(derive_operator_key(77).get_public_key())];
    fixture.fetch_block(build_block(&fixture.tip, 0, fixture.now.unix_ms, Body { operations, ..Body::default() }));
    assert_eq!(fixture.get_status().finalized_height, 1);
}

#[test]
fn test_bug_956_void_declaration_neither_confirms_nor_replaces_its_repetition_with_the_new_key() {
    let (mut fixture, repetition) = (boot_swapped_validator(), sign_swap_of_validator_3(77));
    record_replacement(&mut fixture);
    fixture.deferred_responses = Some(vec![Event::Tick]);
    fixture.deliver_event(Event::SignerReset);
    fixture.deliver_event(Event::Swap(repetition.clone()));
    assert_eq!(fixture.get_status().declarations, []);
    fixture.deferred_responses.take().unwrap().into_iter().for_each(|event| fixture.deliver_event(event));
    assert_eq!(fixture.get_status().declarations, [repetition.content]);
    assert_eq!(fixture.record.declaration, Some(repetition));
}

#[test]
fn test_bug_1017_swap_is_confirmed_only_once_the_signer_has_synced_the_block_with_its_operator_key() {
    let (mut fixture, declaration) = (boot_swapped_validator(), sign_swap_of_validator_3(77));
    fixture.is_commit_deferred = true;
    record_replacement(&mut fixture);
    fixture.deliver_event(Event::Swap(declaration.clone()));
    assert_ne!(fixture.record.declaration.as_ref(), Some(&declaration));
    assert_eq!(fixture.get_status().declarations, []);
    fixture.deliver_event(Event::SignerReset);
    assert_eq!(fixture.get_status().declarations, []);
    fixture.deliver_event(Event::Committed { height: 1 });
    assert_eq!(fixture.get_status().declarations, [declaration.content]);
    assert_eq!(fixture.record.parent.unwrap().header.height, 1);
}

#[test]
fn swap_that_the_signer_has_not_synced_has_no_effect_and_expires() {
    let mut fixture = Fixture::boot_validator(1, Options::default());
    fixture.deferred_responses = Some(vec![Event::Tick]);
    fixture.deliver_event(Event::SignerReset);
    fixture.deliver_event(Event::Swap(sign_first_swap(3)));
    assert_eq!(fixture.get_status().implementation, Some(1));
    fixture.advance_time(8000);
    fixture.deferred_responses.take().unwrap().into_iter().for_each(|event| fixture.deliver_event(event));
    assert_eq!((fixture.get_status().implementation, fixture.record.declaration), (Some(1), None));
}

#[test]
fn test_bug_966_late_own_vote_does_not_make_a_void_declaration_pending() {
    let mut fixture = boot_swapped_validator();
    let round = (3..).find(|round| qledger_registry::select_proposer(&fixture.tip.registry, 1, *round) == 2).unwrap();
    fixture.enter_round(round);
    fixture.take_votes();
    fixture.deferred_responses = Some(vec![Event::Tick]);
    fixture.deliver_proposal(&build_block(&fixture.tip, round, fixture.now.unix_ms, Body::default()));
    record_replacement(&mut fixture);
    fixture.deferred_responses.take().unwrap().into_iter().for_each(|event| fixture.deliver_event(event));
    assert!(fixture.take_votes().iter().any(|vote| vote.height == 1 && vote.declaration.is_some()));
    assert_eq!(fixture.get_status().declarations, []);
}

#[test]
fn test_bug_989_late_vote_with_a_voided_declaration_is_no_invalid_input() {
    let mut fixture = Fixture::boot_validator(1, Options::default());
    fixture.deliver_vote(build_nil_prevote(2, 1).sign(&CHAIN_ID, &derive_validator_key(2)));
    record_replacement(&mut fixture);
    let vote = Vote { declaration: Some(sign_swap_of_validator_3(3)), ..build_nil_prevote(3, 1) };
    // The membership of the vote's height still rejects a wrong signature.
    for (key_id, expected_rejection_count) in [(99, 1), (3, 0)] {
        fixture.deliver_vote(vote.clone().sign(&CHAIN_ID, &derive_validator_key(key_id)));
        let reasons = fixture.take_effects(|effect| match effect {
            Effect::Report(qledger_replica::Report::InvalidInput { reason, .. }) => Some(reason),
            _ => None,
        });
        assert_eq!(reasons.len(), expected_rejection_count, "{reasons:?}");
        assert_eq!(fixture.get_status().declarations, []);
    }
}
