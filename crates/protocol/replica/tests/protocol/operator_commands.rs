//! A swap or rejoin needs the signature of this validator's operator, on this chain (C20, C24).

use std::sync::Arc;

use qledger_registry::DOUBLE_VOTE_DELAY_HEIGHTS;
use qledger_replica::{Effect, Event, Report};
use qledger_types::testing::{derive_operator_key, derive_validator_key};
use qledger_types::{
    Block, Body, Choice, Declaration, Evidence, Hash, Header, Membership, Message, Operation, Phase, Rejoin, Rules,
    Signable, Signed, ValidatorId, Vote,
};

use crate::fixture::{
    BOOT_UNIX_MS, CHAIN_ID, Fixture, Options, build_answer, build_block, build_empty_block, build_genesis_tip,
    build_nil_prevote, sign_vote,
};

const VALIDATOR: ValidatorId = 1;
const OTHER_VALIDATOR: ValidatorId = 2;

/// Commands that the operator of `VALIDATOR` did not sign for it on this chain.
fn list_unauthorized<T: Signable>(build_command: impl Fn(ValidatorId) -> T) -> Vec<Signed<T>> {
    vec![
        build_command(VALIDATOR).sign(&CHAIN_ID, &derive_validator_key(VALIDATOR)),
        build_command(VALIDATOR).sign(&CHAIN_ID, &derive_operator_key(OTHER_VALIDATOR)),
        build_command(VALIDATOR).sign(&Hash::ZERO, &derive_operator_key(VALIDATOR)),
        build_command(OTHER_VALIDATOR).sign(&CHAIN_ID, &derive_operator_key(OTHER_VALIDATOR)),
        build_command(OTHER_VALIDATOR).sign(&CHAIN_ID, &derive_operator_key(VALIDATOR)),
    ]
}

#[test]
fn swap_requires_the_operator_signature() {
    let mut fixture = Fixture::boot_validator(VALIDATOR, Options::default());
    let build_declaration = |validator| Declaration { validator, implementation: 3, sequence: 1 };
    for declaration in list_unauthorized(build_declaration) {
        assert!(fixture.replica.check_declaration(&declaration).is_err(), "{declaration:?}");
        fixture.deliver_event(Event::Swap(declaration));
        assert_eq!((fixture.get_status().implementation, fixture.record.declaration.is_some()), (Some(1), false));
    }
    fixture.deliver_event(Event::Swap(build_declaration(VALIDATOR).sign(&CHAIN_ID, &derive_operator_key(VALIDATOR))));
    assert_eq!((fixture.get_status().implementation, fixture.record.declaration.is_some()), (Some(3), true));
}

#[test]
fn test_bug_3431_swap_to_a_hung_target_waits_after_a_failed_round_without_a_dispute() {
    // A target that has imported has still reproduced no certified result.
    for (is_import_hung, failed_voters, expected) in [(true, &[0][..], 1), (false, &[0], 1), (true, &[0, 2, 3], 3)] {
        let mut fixture = Fixture::boot_validator(VALIDATOR, Options::default());
        let executors = fixture.take_effects(|effect| match effect {
            Effect::StartExecutor { executor, .. } => Some(executor).filter(|id| id.implementation == 1),
            _ => None,
        });
        fixture.deliver_event(Event::ExecutorCommitted { executor: executors[0], height: 0 });
        fixture.is_import_hung = is_import_hung;
        fixture.complete_recovery();
        fixture.advance_time(1000);
        let block = build_empty_block(&fixture.tip, 2, fixture.now.unix_ms);
        fixture.deliver_proposal(&block);
        failed_voters.iter().for_each(|voter| fixture.deliver_failed_prevote(*voter, &block));
        fixture.enter_round(3);
        let declaration = Declaration { validator: VALIDATOR, implementation: 3, sequence: 1 };
        fixture.deliver_event(Event::Swap(declaration.sign(&CHAIN_ID, &derive_operator_key(VALIDATOR))));
        assert_eq!(fixture.get_status().implementation, Some(expected), "{is_import_hung}, {failed_voters:?}");
    }
}

#[test]
fn swap_survives_a_restart_before_recovery_has_ended() {
    let mut fixture = Fixture::boot_validator(VALIDATOR, Options { record: Default::default(), ..Options::default() });
    let declaration = Declaration { validator: VALIDATOR, implementation: 3, sequence: 1 };
    fixture.deliver_event(Event::Swap(declaration.sign(&CHAIN_ID, &derive_operator_key(VALIDATOR))));
    let restarted = Fixture::boot_validator(VALIDATOR, Options { record: fixture.record, ..Options::default() });
    assert_eq!((restarted.get_status().implementation, restarted.get_status().is_abstaining), (Some(3), true));
}

#[test]
fn rejoin_requires_the_operator_signature_and_the_current_height() {
    let mut fixture = Fixture::boot_validator(VALIDATOR, Options { record: Default::default(), ..Options::default() });
    // Validator 3 does not answer, and validators 0 and 2 are no quorum.
    for peer_id in [0, 2] {
        fixture.deliver_answer(peer_id, build_answer(0, 0));
    }
    fixture.advance_time(1500);
    assert!(fixture.get_status().caught_up_height.is_some());
    fixture.enter_round(1);
    for peer_id in [0, 2] {
        fixture.deliver_answer(peer_id, build_answer(0, 1));
    }
    let sign_rejoin = |height| Rejoin { validator: VALIDATOR, height }.sign(&CHAIN_ID, &derive_operator_key(VALIDATOR));
    let unauthorized = list_unauthorized(|validator| Rejoin { validator, height: 1 });
    for rejoin in unauthorized.into_iter().chain([0, 2].map(sign_rejoin)) {
        assert!(fixture.replica.check_rejoin(&rejoin).is_err(), "{rejoin:?}");
        fixture.deliver_event(Event::Rejoin(rejoin));
        assert!(fixture.get_status().is_abstaining);
    }
    fixture.deliver_event(Event::Rejoin(sign_rejoin(1)));
    assert!(!fixture.get_status().is_abstaining);
}

/// A validator that lags at every height sends only late votes.
#[test]
fn declaration_in_a_late_vote_becomes_pending() {
    let mut fixture = Fixture::boot_validator(OTHER_VALIDATOR, Options::default());
    for _ in 0..2 {
        fixture.fetch_block(build_empty_block(&fixture.tip, 0, fixture.now.unix_ms));
    }
    let declaration = Declaration { validator: VALIDATOR, implementation: 3, sequence: 1 };
    let declaration = declaration.sign(&CHAIN_ID, &derive_operator_key(VALIDATOR));
    let vote = Vote { declaration: Some(declaration.clone()), ..build_nil_prevote(VALIDATOR, 1) };
    let vote = vote.sign(&CHAIN_ID, &derive_validator_key(VALIDATOR));
    fixture.deliver_message(VALIDATOR, Message::Vote { vote, proposal: None });
    assert_eq!(fixture.get_status().declarations, [declaration.content]);
}

/// The vote was valid at its height, under a key that has been rotated since.
#[test]
fn relayed_late_vote_of_a_former_key_is_ignored_without_a_rejection() {
    let mut fixture = Fixture::boot_validator(OTHER_VALIDATOR, Options::default());
    fixture.fetch_block(build_empty_block(&fixture.tip, 0, fixture.now.unix_ms));
    let declaration = Declaration { validator: VALIDATOR, implementation: 3, sequence: 1 };
    let vote = Vote {
        declaration: Some(declaration.sign(&CHAIN_ID, &derive_operator_key(VALIDATOR))),
        ..build_nil_prevote(VALIDATOR, 1)
    };
    fixture.deliver_message(0, Message::Vote { vote: vote.sign(&CHAIN_ID, &derive_validator_key(99)), proposal: None });
    let rejections =
        fixture.take_effects(|effect| matches!(effect, Effect::Report(Report::InvalidInput { .. })).then_some(()));
    assert_eq!((rejections.len(), fixture.get_status().declarations), (0, vec![]));
}

#[test]
fn relayed_declaration_swaps_only_with_an_ordinary_operator_signature() {
    let mut fixture = Fixture::boot_validator(VALIDATOR, Options::default());
    let build_declaration = |validator| Declaration { validator, implementation: 3, sequence: 1 };
    let sign_declaration = |content: Declaration| content.sign(&CHAIN_ID, &derive_operator_key(VALIDATOR));
    let mut deliver_declaration = |declaration| {
        fixture.deliver_message(0, Message::Operation(qledger_types::Operation::Declaration(declaration)));
        fixture.get_status().implementation
    };
    for declaration in list_unauthorized(build_declaration) {
        assert_eq!(deliver_declaration(declaration), Some(1));
    }
    assert_eq!(deliver_declaration(sign_declaration(Declaration::build_standing(VALIDATOR, 3))), Some(1));
    assert_eq!(deliver_declaration(sign_declaration(build_declaration(VALIDATOR))), Some(3));
}

fn sign_rejoin(validator: ValidatorId, operator: ValidatorId, height: u64) -> Signed<Rejoin> {
    Rejoin { validator, height }.sign(&CHAIN_ID, &derive_operator_key(operator))
}

#[test]
fn test_bug_416_rejoined_validator_announces_its_permit_and_never_proposes_at_that_height() {
    let mut fixture = rejoin_with_permit();
    let is_announcement = |effect| matches!(effect, Effect::Broadcast(Message::Rejoin(_))).then_some(());
    assert_eq!(fixture.take_effects(is_announcement).len(), 1);
    assert_eq!(list_proposed_rounds(&mut fixture, 5..=71), [0; 0]);
}

#[test]
fn test_bug_416_own_operators_permit_excuses_the_double_votes_of_its_height() {
    for (operator, height, expected_count) in [(0, 1, 0), (1, 1, 1), (0, 2, 1)] {
        let mut fixture = Fixture::boot_validator(3, Options::default());
        let evidence = Message::Operation(build_double_vote());
        for message in [evidence.clone(), Message::Rejoin(sign_rejoin(0, operator, height)), evidence] {
            fixture.deliver_message(1, message);
        }
        assert_eq!(fixture.get_status().pending_operations.len(), expected_count);
    }
}

fn build_double_vote() -> Operation {
    let [first, second] =
        [Choice::Nil, Choice::Failed(Hash::ZERO)].map(|choice| Box::new(sign_vote(0, 0, Phase::Prevote, choice)));
    Operation::Evidence(Evidence::DoubleVote { first, second })
}

fn boot_under_rule_version(version: u16, finalized_height: u64, operations: Vec<Operation>) -> Fixture {
    let mut options = Options { operations, ..Options::default() };
    Arc::make_mut(&mut options.tip.registry.membership).rules = Some(Rules { version, ..Rules::default() });
    options.tip.height = finalized_height;
    let mut fixture = Fixture::boot_validator(2, options);
    fixture.complete_recovery();
    fixture
}

/// The operations of the first block that the validator proposes.
fn list_proposed_operations(fixture: &mut Fixture) -> Vec<Operation> {
    let find_block = |round| {
        fixture.enter_round(round);
        fixture.advance_time(300);
        fixture.take_proposed_blocks().pop()
    };
    (3..20).find_map(find_block).unwrap().body.operations.clone()
}

#[test]
fn test_bug_416_block_with_excused_double_votes_gets_no_prevote_for_its_value() {
    let body = Body { operations: vec![build_double_vote()], ..Body::default() };
    let block = build_block(&build_genesis_tip(), 2, BOOT_UNIX_MS, body);
    for rule_version in [2, 3] {
        let mut fixture = boot_under_rule_version(rule_version, 0, Vec::new());
        let mut membership = Membership { epoch: 1, ..Membership::clone(&fixture.tip.registry.membership) };
        membership.validators[0].has_double_vote = true;
        let header = Header { next_membership_hash: membership.compute_hash(), ..block.header.clone() };
        fixture.deliver_proposal(&Arc::new(Block { header, body: block.body.clone() }));
        assert_eq!(matches!(fixture.take_votes()[0].choice, Choice::Value(_)), rule_version == 2);
    }
}

#[test]
fn test_bug_416_proposer_records_a_permit_at_once_and_double_votes_after_their_delay() {
    let rejoin = sign_rejoin(1, 1, 1);
    for (height, expected_evidence) in [(DOUBLE_VOTE_DELAY_HEIGHTS - 1, None), (DOUBLE_VOTE_DELAY_HEIGHTS, Some(()))] {
        let mut fixture = boot_under_rule_version(3, height, Vec::new());
        fixture.deliver_message(1, Message::Operation(build_double_vote()));
        fixture.deliver_message(1, Message::Rejoin(rejoin.clone()));
        let evidence = expected_evidence.map(|()| build_double_vote());
        let expected = Vec::from_iter(evidence.into_iter().chain([Operation::Rejoin(rejoin.clone())]));
        assert_eq!(list_proposed_operations(&mut fixture), expected);
    }
}

#[test]
fn test_bug_416_recorded_permit_removes_pending_double_votes() {
    let mut fixture = boot_under_rule_version(3, 0, vec![build_double_vote()]);
    assert_eq!(fixture.get_status().pending_operations, [build_double_vote()]);
    let body = Body { operations: vec![Operation::Rejoin(sign_rejoin(0, 0, 1))], ..Body::default() };
    fixture.fetch_block(build_block(&fixture.tip, 0, 1, body));
    fixture.deliver_message(1, Message::Operation(build_double_vote()));
    assert_eq!(fixture.get_status().pending_operations, []);
}

#[test]
fn test_bug_416_own_permit_survives_a_restart_of_all_validators() {
    let mut fixture = Fixture::boot_validator(0, Options { record: Default::default(), ..Options::default() });
    fixture.deliver_event(Event::Rejoin(sign_rejoin(0, 0, 1)));
    [1, 2].into_iter().for_each(|id| fixture.deliver_answer(id, build_answer(0, 0)));
    fixture.advance_time(1000);
    let mut stored = fixture.take_effects(|effect| match effect {
        Effect::StoreOperations(operations) => Some(operations),
        _ => None,
    });
    let mut fixture = Fixture::boot_validator(0, Options { operations: stored.pop().unwrap(), ..Options::default() });
    let is_permit = |effect| matches!(effect, Effect::Send { message: Message::Rejoin(_), .. }).then_some(());
    assert_eq!(fixture.take_effects(is_permit).len(), 3);
}

/// Validator 0 has rejoined height 1 with a permit, and is in round 4.
fn rejoin_with_permit() -> Fixture {
    let mut fixture = Fixture::boot_validator(0, Options { record: Default::default(), ..Options::default() });
    fixture.deliver_event(Event::Rejoin(sign_rejoin(0, 0, 1)));
    [1, 2].into_iter().for_each(|id| fixture.deliver_answer(id, build_answer(0, 0)));
    fixture.advance_time(1000);
    fixture.enter_round(4);
    [1, 2].into_iter().for_each(|id| fixture.deliver_answer(id, build_answer(0, 4)));
    fixture
}

fn list_proposed_rounds(fixture: &mut Fixture, rounds: impl Iterator<Item = u32>) -> Vec<u32> {
    for round in rounds {
        fixture.enter_round(round);
        fixture.advance_time(300);
    }
    fixture.take_proposed_blocks().iter().map(|block| block.header.round).collect()
}

#[test]
fn test_bug_867_rejoined_validator_declines_its_turns_at_the_next_height() {
    let mut fixture = rejoin_with_permit();
    fixture.fetch_block(build_empty_block(&fixture.tip, 0, 1));
    [1, 2, 3]
        .into_iter()
        .for_each(|id| fixture.deliver_event(Event::PeerConnected(crate::fixture::get_validator_key(id))));
    assert_eq!(list_proposed_rounds(&mut fixture, 1..=20), [0; 0]);
}

#[test]
fn test_bug_872_rejoined_validator_declines_its_turns_after_a_restart() {
    let mut fixture = rejoin_with_permit();
    list_proposed_rounds(&mut fixture, 5..=6);
    let mut fixture = Fixture::boot_validator(0, Options { record: fixture.record, ..Options::default() });
    [1, 2, 3].into_iter().for_each(|id| fixture.deliver_answer(id, build_answer(0, 0)));
    assert_eq!(list_proposed_rounds(&mut fixture, 10..=39), [0; 0]);
}

/// Validator 1 sends its blocks only to validator 0, which gives it a dispute certificate in each rotation.
fn list_proposed_rounds_in_dispute(fixture: &mut Fixture) -> Vec<u32> {
    let mut proposed_rounds = Vec::new();
    for round in 5..=15 {
        if !list_proposed_rounds(fixture, round..=round).is_empty() {
            proposed_rounds.push(round);
        }
        if round % 4 == 0 {
            let block = build_empty_block(&fixture.tip, round, fixture.now.unix_ms);
            fixture.deliver_proposal(&block);
            fixture.deliver_failed_prevote(1, &block);
        }
    }
    proposed_rounds
}

#[test]
fn test_bug_919_restarted_validator_proposes_if_its_recovery_needed_no_permit() {
    for has_unused_permit in [false, true] {
        let mut fixture = Fixture::boot_validator(0, Options { record: Default::default(), ..Options::default() });
        if has_unused_permit {
            fixture.deliver_event(Event::Rejoin(sign_rejoin(0, 0, 1)));
        }
        [1, 2, 3].into_iter().for_each(|id| fixture.deliver_answer(id, build_answer(0, 0)));
        fixture.enter_round(4);
        [1, 2, 3].into_iter().for_each(|id| fixture.deliver_answer(id, build_answer(0, 4)));
        assert!(!fixture.get_status().is_abstaining);

        let mut fixture = Fixture::boot_validator(0, Options { record: fixture.record, ..Options::default() });
        [1, 2, 3].into_iter().for_each(|id| fixture.deliver_answer(id, build_answer(0, 4)));
        assert_eq!(list_proposed_rounds_in_dispute(&mut fixture), [7, 11, 15]);
    }
}

#[test]
fn test_bug_919_no_permit_lets_a_whole_quorum_rejoin() {
    let mut fixture = Fixture::boot_validator(0, Options { record: Default::default(), ..Options::default() });
    fixture.deliver_event(Event::Rejoin(sign_rejoin(0, 0, 1)));
    for id in [1, 2] {
        fixture.deliver_answer(id, qledger_types::RecoveryStatement { is_abstaining: true, ..build_answer(0, 0) });
    }
    fixture.advance_time(1000);
    let status = fixture.get_status();
    assert_eq!(
        (status.requires_manifest, status.caught_up_height, fixture.record.permitted_height),
        (true, None, None)
    );
}

#[test]
fn new_network_reports_that_it_waits_for_all_validators_and_needs_no_manifest() {
    let mut fixture = Fixture::boot_validator(0, Options { record: Default::default(), ..Options::default() });
    let deliver_answers = |fixture: &mut Fixture| {
        let answer = qledger_types::RecoveryStatement { is_abstaining: true, ..build_answer(0, 0) };
        [1, 2].into_iter().for_each(|id| fixture.deliver_answer(id, answer));
        fixture.advance_time(1000);
        fixture.take_effects(|effect| match effect {
            Effect::Report(report @ (Report::ManifestRequired | Report::AllValidatorsRequired)) => Some(report),
            _ => None,
        })
    };
    assert!(matches!(deliver_answers(&mut fixture)[..], [Report::AllValidatorsRequired]));
    // A block shows that the network has run before.
    fixture.fetch_block(build_empty_block(&fixture.tip, 0, fixture.now.unix_ms));
    assert!(matches!(deliver_answers(&mut fixture)[..], [Report::ManifestRequired]));
}
