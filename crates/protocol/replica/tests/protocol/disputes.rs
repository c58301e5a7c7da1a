//! A halt stays on the disputed body, with a current time, also across restarts (C7).

use std::sync::Arc;

use qledger_registry::select_proposer;
use qledger_replica::{Effect, Event, ExecutorId};
use qledger_types::testing::derive_operator_key;
use qledger_types::{
    Block, Body, Choice, Declaration, DisputedBlock, ExecutionResult, Hash, Height, LaneCut, LaneTip, Message,
    Operation, Phase, Signable, ValidatorId, Value,
};

use crate::fixture::{
    BOOT_UNIX_MS, CHAIN_ID, Fixture, Options, build_block, build_empty_block, build_genesis_tip, compute_value,
    sign_vote,
};

const VALIDATOR: ValidatorId = 2;

/// A body that the validator would not build itself.
fn build_disputed_body() -> Body {
    let declaration =
        Declaration { validator: 1, implementation: 2, sequence: 1 }.sign(&CHAIN_ID, &derive_operator_key(1));
    Body { cut: Vec::new(), operations: vec![Operation::Declaration(declaration)], transaction_count: None }
}

fn build_dispute(body: Body) -> DisputedBlock {
    let block = build_block(&build_genesis_tip(), 2, BOOT_UNIX_MS, body);
    let prevotes = [0, 1].map(|id| sign_vote(id, 2, Phase::Prevote, Choice::Failed(block.header.compute_hash())));
    DisputedBlock { block, round: 2, prevotes: prevotes.into() }
}

fn boot_validator(disputed: Option<Arc<DisputedBlock>>) -> Fixture {
    let mut fixture = Fixture::boot_validator(VALIDATOR, Options { disputed, ..Options::default() });
    fixture.complete_recovery();
    fixture
}

/// Lets round 2 end with a dispute.
fn observe_dispute() -> Fixture {
    let (mut fixture, disputed) = (boot_validator(None), build_dispute(build_disputed_body()));
    fixture.deliver_proposal(&disputed.block);
    disputed.prevotes.into_iter().for_each(|vote| fixture.deliver_vote(vote));
    fixture.enter_round(3);
    fixture
}

fn propose_in_own_round(fixture: &mut Fixture) -> Arc<Block> {
    fixture.take_proposed_blocks();
    fixture.enter_round((20..).find(|round| select_proposer(&fixture.tip.registry, 1, *round) == VALIDATOR).unwrap());
    fixture.advance_time(300);
    fixture.take_proposed_blocks().pop().unwrap()
}

/// With the original time, a transfer would settle long after its deadline.
#[test]
fn disputed_body_is_proposed_again_with_the_current_time() {
    let mut fixture = observe_dispute();
    fixture.advance_time(24_000);
    let proposed = propose_in_own_round(&mut fixture);
    assert_eq!((&proposed.body, proposed.header.time_ms), (&build_disputed_body(), BOOT_UNIX_MS + 24_000));
}

#[test]
fn disputed_block_survives_a_restart_of_all_validators() {
    let mut stored = observe_dispute().take_effects(|effect| match effect {
        Effect::StoreDispute(disputed) => Some(disputed),
        _ => None,
    });
    assert_eq!(stored.len(), 1);
    assert_eq!(propose_in_own_round(&mut boot_validator(stored.pop())).body, build_disputed_body());
}

#[test]
fn dispute_from_a_peer_or_the_disk_needs_a_valid_certificate() {
    let alterations: [fn(&mut DisputedBlock); 6] = [
        |_| {},
        |disputed| disputed.prevotes.truncate(1),
        |disputed| disputed.prevotes[1] = disputed.prevotes[0].clone(),
        |disputed| disputed.prevotes[1].signature = disputed.prevotes[0].signature,
        |disputed| disputed.round += 1,
        |disputed| Arc::make_mut(&mut disputed.block).header.time_ms += 1,
    ];
    for (index, alter_dispute) in alterations.into_iter().enumerate() {
        let mut disputed = Arc::new(build_dispute(build_disputed_body()));
        alter_dispute(Arc::make_mut(&mut disputed));
        let mut informed = boot_validator(None);
        informed.deliver_message(3, Message::Disputed(Arc::clone(&disputed)));
        for mut fixture in [informed, boot_validator(Some(disputed))] {
            assert_eq!(
                propose_in_own_round(&mut fixture).body == build_disputed_body(),
                index == 0,
                "alteration {index}"
            );
        }
    }
}

fn boot_without_disputed_batches() -> (Fixture, Body) {
    let cut = vec![LaneCut { lane: 1, tip: LaneTip { sequence: 1, hash: Hash([1; 32]) } }];
    let body = Body { cut, operations: Vec::new(), transaction_count: None };
    (boot_validator(Some(Arc::new(build_dispute(body.clone())))), body)
}

#[test]
fn proposer_without_the_disputed_batches_proposes_the_disputed_cut() {
    let (mut fixture, body) = boot_without_disputed_batches();
    assert_eq!(propose_in_own_round(&mut fixture).body, body);
}

#[test]
fn disputed_cut_with_lost_batches_is_replaced() {
    let (mut fixture, _) = boot_without_disputed_batches();
    (3..9).for_each(|round| fixture.enter_round(round));
    assert_eq!(propose_in_own_round(&mut fixture).body, Body::default());
}

#[test]
fn status_reports_the_prevotes_of_one_round() {
    let mut fixture = observe_dispute();
    let before = fixture.get_status();
    assert!(before.disputed_block.is_some());
    // Only the own prevote for the new block has arrived.
    propose_in_own_round(&mut fixture);
    let after = fixture.get_status();
    assert_eq!((after.current_votes, after.disputed_block), (before.current_votes, before.disputed_block));
}

/// Returns the last executor that it started, the block of height 1, and a wrong value for that block.
fn prepare_contradiction() -> (Fixture, ExecutorId, Arc<Block>, Value) {
    let mut fixture = boot_validator(None);
    let mut executors = fixture.take_effects(|effect| match effect {
        Effect::StartExecutor { executor, .. } => Some(executor),
        _ => None,
    });
    let block = build_empty_block(&fixture.tip, 2, BOOT_UNIX_MS);
    let mut value = compute_value(&block);
    value.result.state_root = Hash([1; 32]);
    (fixture, executors.pop().unwrap(), block, value)
}

/// The height and result of each dispute's entries without a voter.
fn list_unvoted_results(fixture: &Fixture) -> Vec<(Height, ExecutionResult)> {
    let mut results = Vec::new();
    for dispute in fixture.get_status().disputes {
        let unvoted = dispute.results.iter().filter(|support| support.validators.is_empty());
        results.extend(unvoted.map(|support| (dispute.height, support.result.unwrap())));
    }
    results
}

#[test]
fn test_bug_3087_wrong_result_after_the_certificate_is_a_dispute() {
    for later_block_count in [0, 2] {
        let (mut fixture, executor, block, value) = prepare_contradiction();
        fixture.fetch_block(block);
        for _ in 0..later_block_count {
            fixture.fetch_block(build_empty_block(&fixture.tip, 0, fixture.now.unix_ms));
        }
        fixture.deliver_event(Event::ExecutorContradicted { executor, height: 1, value: Some(value) });
        assert_eq!(list_unvoted_results(&fixture), [(1, value.result)]);
    }
}

#[test]
fn test_bug_3087_wrong_result_without_a_prevote_is_a_dispute() {
    let (mut fixture, executor, block, Value { block_hash, result }) = prepare_contradiction();
    fixture.deliver_proposal(&block);
    fixture.deliver_event(Event::Executed { executor, block_hash, result, outputs: None });
    fixture.fetch_block(block);
    assert_eq!(list_unvoted_results(&fixture), [(1, result)]);
}

#[test]
fn wrong_import_is_no_dispute() {
    let (mut fixture, executor, block, _) = prepare_contradiction();
    fixture.fetch_block(block);
    fixture.deliver_event(Event::ExecutorContradicted { executor, height: 1, value: None });
    assert_eq!(fixture.get_status().disputes, []);
}
