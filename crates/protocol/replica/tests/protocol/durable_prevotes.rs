//! A prevote that names a block promises that the block's batches are synced (C9).

use std::sync::Arc;

use qledger_registry::select_proposer;
use qledger_replica::{Effect, Event, VotingError};
use qledger_types::testing::derive_validator_key;
use qledger_types::{Batch, Block, Body, Choice, Hash, LaneCut, LaneTip, Message, Phase, Records, Transaction};

use crate::fixture::{BOOT_UNIX_MS, CHAIN_ID, Fixture, Options, build_block, compute_value, sign_vote};

/// Delivers a batch of lane 3, and the proposal of round 2 that cuts it.
fn propose_batch(fixture: &mut Fixture) -> Arc<Block> {
    let transactions = Records::from_bytes(vec![1; size_of::<Transaction>()]).unwrap();
    let batch = Batch::seal(&CHAIN_ID, &derive_validator_key(3), 3, LaneTip::EMPTY, transactions);
    let cut = vec![LaneCut { lane: 3, tip: LaneTip { sequence: 1, hash: batch.compute_hash() } }];
    let block =
        build_block(&fixture.tip, 2, BOOT_UNIX_MS, Body { cut, operations: Vec::new(), transaction_count: None });
    fixture.complete_recovery();
    fixture.deliver_message(3, Message::Batch(batch.into()));
    fixture.deliver_proposal(&block);
    block
}

fn take_choices(fixture: &mut Fixture) -> Vec<(Phase, Choice)> {
    fixture.take_votes().into_iter().map(|vote| (vote.phase, vote.choice)).collect()
}

#[test]
fn votes_for_a_value_wait_for_the_batch_sync() {
    let mut fixture = Fixture::boot_validator(2, Options::default());
    let choice = Choice::Value(compute_value(&propose_batch(&mut fixture)));
    [0, 1, 3].into_iter().for_each(|validator| fixture.deliver_vote(sign_vote(validator, 2, Phase::Prevote, choice)));
    fixture.advance_time(300);
    assert_eq!(take_choices(&mut fixture), []);
    fixture.deliver_event(Event::BatchesSynced { ordinal: 1 });
    assert_eq!(take_choices(&mut fixture), [(Phase::Prevote, choice), (Phase::Precommit, choice)]);
}

#[test]
fn failed_prevote_waits_for_the_batch_sync() {
    let mut fixture = Fixture::boot_validator(2, Options::default());
    let executors = fixture.take_effects(|effect| match effect {
        Effect::StartExecutor { executor, .. } => Some(executor),
        _ => None,
    });
    // Without their effects, the executors stay down.
    for executor in executors {
        fixture.replica.step(fixture.now, Event::ExecutorFailed { executor, reason: "killed".into() });
    }
    let block = propose_batch(&mut fixture);
    assert_eq!(take_choices(&mut fixture), []);
    fixture.deliver_event(Event::BatchesSynced { ordinal: 1 });
    assert_eq!(take_choices(&mut fixture), [(Phase::Prevote, Choice::Failed(block.header.compute_hash()))]);
}

#[test]
fn stalled_sync_gives_a_nil_prevote_at_the_deadline() {
    let mut fixture = Fixture::boot_validator(2, Options::default());
    propose_batch(&mut fixture);
    fixture.advance_time(1499);
    assert_eq!(take_choices(&mut fixture), []);
    fixture.advance_time(1);
    assert_eq!(take_choices(&mut fixture)[0], (Phase::Prevote, Choice::Nil));
}

#[test]
fn execution_overlaps_the_batch_sync() {
    let mut fixture = Fixture::boot_validator(2, Options::default());
    propose_batch(&mut fixture);
    let effect_names = fixture.take_effects(|effect| match effect {
        Effect::SyncBatches { .. } => Some("SyncBatches"),
        Effect::Execute { .. } => Some("Execute"),
        _ => None,
    });
    assert_eq!(effect_names, ["SyncBatches", "Execute"]);
}

#[test]
fn test_bug_407_lost_batch_is_fetched_and_synced_before_the_prevote() {
    let mut fixture = Fixture::boot_validator(2, Options::default());
    let choice = Choice::Value(compute_value(&propose_batch(&mut fixture)));
    let stored = fixture.take_effects(|effect| match effect {
        Effect::StoreBatch { batch, .. } => Some(batch),
        _ => None,
    });
    fixture.deliver_event(Event::BatchesLost(vec![stored[0].compute_hash()]));
    fixture.deliver_event(Event::BatchesSynced { ordinal: 1 });
    fixture.advance_time(300);
    let requested = fixture.take_effects(|effect| match effect {
        Effect::Send { message: Message::BatchRequest(request), .. } => Some(request.batches[0].hash),
        _ => None,
    });
    assert_eq!(requested.first(), Some(&stored[0].compute_hash()));
    fixture.deliver_message(3, Message::Batch(Arc::clone(&stored[0])));
    assert_eq!(take_choices(&mut fixture), []);
    fixture.deliver_event(Event::BatchesSynced { ordinal: 2 });
    assert_eq!(take_choices(&mut fixture), [(Phase::Prevote, choice)]);
}

#[test]
fn test_bug_883_status_names_batches_that_two_rounds_have_lacked() {
    let mut fixture = Fixture::boot_validator(2, Options::default());
    fixture.complete_recovery();
    let cut = vec![LaneCut { lane: 3, tip: LaneTip { sequence: 1, hash: Hash([1; 32]) } }];
    // The replica's own proposal would have no batches.
    let rounds = Vec::from_iter((2..20).filter(|round| select_proposer(&fixture.tip.registry, 1, *round) != 2).take(3));
    for (round, expected_error) in rounds.into_iter().zip([None, None, Some(VotingError::MissingBatches)]) {
        fixture.enter_round(round);
        assert_eq!(fixture.get_status().voting_error, expected_error, "round {round}");
        let body = Body { cut: cut.clone(), operations: Vec::new(), transaction_count: None };
        fixture.deliver_proposal(&build_block(&fixture.tip, round, BOOT_UNIX_MS, body));
    }
}
