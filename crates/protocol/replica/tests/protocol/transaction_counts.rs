//! A block must state the exact number of its transactions (C6).

use qledger_replica::Event;
use qledger_types::testing::derive_validator_key;
use qledger_types::{Batch, Body, Choice, LaneCut, LaneTip, Message, Phase, Records, Signable, Transaction, Vote};

use crate::fixture::{BOOT_UNIX_MS, CHAIN_ID, Fixture, Options, build_block, compute_value, sign_vote};

#[test]
fn block_with_a_wrong_transaction_count_gets_a_nil_prevote() {
    for declared_count in [1, 2, 3] {
        let mut options = Options::default();
        options.tip.registry.progress.burst_usage = Some(0);
        let mut fixture = Fixture::boot_validator(2, options);
        fixture.complete_recovery();
        let transactions = Records::from_bytes(vec![1; 2 * size_of::<Transaction>()]).unwrap();
        let batch = Batch::seal(&CHAIN_ID, &derive_validator_key(3), 3, LaneTip::EMPTY, transactions);
        let cut = vec![LaneCut { lane: 3, tip: LaneTip { sequence: 1, hash: batch.compute_hash() } }];
        let body = Body { cut, operations: Vec::new(), transaction_count: Some(declared_count) };
        let block = build_block(&fixture.tip, 2, BOOT_UNIX_MS, body);
        fixture.deliver_message(3, Message::Batch(batch.into()));
        fixture.deliver_proposal(&block);
        fixture.deliver_event(Event::BatchesSynced { ordinal: 1 });
        let expected = if declared_count == 2 { Choice::Value(compute_value(&block)) } else { Choice::Nil };
        assert_eq!(Vec::from_iter(fixture.take_votes().iter().map(|vote| vote.choice)), [expected]);
    }
}

#[test]
fn test_bug_421_backlog_makes_a_block_due_early_only_with_burst_credit() {
    for (credit, is_early) in [(0, false), (4096, false), (1 << 20, true)] {
        let mut options = Options::default();
        let registry = &mut options.tip.registry;
        let membership = std::sync::Arc::make_mut(&mut registry.membership);
        membership.rules =
            Some(qledger_types::Rules { window_limit: 1 << 22, max_lifetime_ms: 1_024_000, ..Default::default() });
        membership.parameters.block_interval_ms = 1000;
        registry.progress.burst_usage = Some((1 << 21) - credit);
        let proposer = qledger_registry::select_proposer(registry, 2, 0);
        let mut fixture = Fixture::boot_validator(proposer, options);
        fixture.complete_recovery();
        fixture.fetch_block(build_block(&fixture.tip, 0, BOOT_UNIX_MS, Body::default()));
        let (lane, mut tip) = (fixture.peer_ids[0], LaneTip::EMPTY);
        fixture.advance_time(100);
        for sequence in 1..=9 {
            let transactions = Records::from_bytes(vec![1; 4096 * size_of::<Transaction>()]).unwrap();
            let batch = Batch::seal(&CHAIN_ID, &derive_validator_key(lane), lane, tip, transactions);
            tip = LaneTip { sequence, hash: batch.compute_hash() };
            fixture.deliver_message(lane, Message::Batch(batch.into()));
        }
        let mut has_proposed = |duration_ms| {
            fixture.advance_time(duration_ms);
            fixture.take_proposed_blocks().iter().any(|block| block.header.height == 2)
        };
        assert_eq!([has_proposed(500), has_proposed(200)], [is_early, !is_early], "credit {credit}");
    }
}

/// C7: a backlog must not make a proposal wait for the finality and the commit of its parent.
#[test]
fn locked_proposer_proposes_a_full_block_on_a_full_parent() {
    let mut options = Options::default();
    let registry = &mut options.tip.registry;
    let membership = std::sync::Arc::make_mut(&mut registry.membership);
    membership.rules =
        Some(qledger_types::Rules { window_limit: 1 << 24, max_lifetime_ms: 1_024_000, ..Default::default() });
    membership.parameters.block_interval_ms = 1000;
    // The pool is empty, so each block holds at most two batches.
    registry.progress.burst_usage = Some(1 << 23);
    let mut fixture = Fixture::boot_validator(qledger_registry::select_proposer(registry, 3, 0), options);
    fixture.complete_recovery();
    fixture.fetch_block(build_block(&fixture.tip, 0, BOOT_UNIX_MS - 2000, Body::default()));
    let (lane, mut tips) = (fixture.peer_ids[0], vec![LaneTip::EMPTY]);
    for sequence in 1..=5 {
        let transactions = Records::from_bytes(vec![1; 4096 * size_of::<Transaction>()]).unwrap();
        let batch = Batch::seal(&CHAIN_ID, &derive_validator_key(lane), lane, tips[tips.len() - 1], transactions);
        tips.push(LaneTip { sequence, hash: batch.compute_hash() });
        fixture.deliver_message(lane, Message::Batch(batch.into()));
    }
    fixture.deliver_event(Event::BatchesSynced { ordinal: 5 });
    let build_body =
        |tip| Body { cut: vec![LaneCut { lane, tip }], operations: Vec::new(), transaction_count: Some(2 * 4096) };
    let parent = build_block(&fixture.tip, 0, BOOT_UNIX_MS - 700, build_body(tips[2]));
    fixture.deliver_proposal(&parent);
    for validator in fixture.peer_ids.clone() {
        let vote = sign_vote(validator, 0, Phase::Prevote, Choice::Value(compute_value(&parent)));
        fixture.deliver_vote(Vote { height: 2, ..vote.content }.sign(&CHAIN_ID, &derive_validator_key(validator)));
    }
    fixture.advance_time(100);
    let proposed =
        Vec::from_iter(fixture.take_proposed_blocks().iter().map(|block| (block.header.height, block.body.clone())));
    assert_eq!((fixture.tip.height, proposed), (1, vec![(3, build_body(tips[4]))]));
}
