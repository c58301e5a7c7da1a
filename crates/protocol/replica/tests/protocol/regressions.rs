//! Bugs of `journal/simulation.md` that simulated scenarios reach too rarely to serve as their tests.

use std::sync::Arc;

use qledger_registry::select_proposer;
use qledger_replica::{Effect, Event};
use qledger_types::testing::derive_validator_key;
use qledger_types::{
    Batch, Body, HeldTip, LaneCut, LaneTip, Message, Operation, Proposal, Records, Signable, Transaction,
};

use crate::fixture::{
    BOOT_UNIX_MS, CHAIN_ID, Fixture, Options, build_block, build_empty_block, build_genesis_tip, build_valid_block,
};

#[test]
fn holder_reports_the_announced_branch() {
    let mut fixture = Fixture::boot_validator(0, Options::default());
    fixture.complete_recovery();
    let (lane, owner_key) = (1, derive_validator_key(1));
    let branches = [1, 2].map(|byte| {
        let transactions = Records::from_bytes(vec![byte; size_of::<Transaction>()]).unwrap();
        let batch = Arc::new(Batch::seal(&CHAIN_ID, &owner_key, lane, LaneTip::EMPTY, transactions));
        let tip = LaneTip { sequence: 1, hash: batch.compute_hash() };
        // A block waits for the first batch, so the lane is suspected.
        if byte == 1 {
            let body = Body { cut: vec![LaneCut { lane, tip }], operations: Vec::new(), transaction_count: None };
            fixture.deliver_proposal(&build_block(&fixture.tip, 2, fixture.now.unix_ms, body));
            fixture.advance_time(500);
        }
        fixture.deliver_message(lane, Message::Batch(batch));
        tip
    });

    for lane_head in branches {
        fixture.deliver_lane_head(lane, lane_head);
        // A new connection prompts a report.
        let effects = fixture.replica.step(fixture.now, Event::PeerConnected(owner_key.get_public_key()));
        let reported = effects.into_iter().find_map(|effect| match effect {
            Effect::Send { message: Message::HeldTips(tips), .. } => Some(tips[0]),
            _ => None,
        });
        assert_eq!(reported, Some(HeldTip::new(lane, lane_head)));
    }
}

#[test]
fn proposer_does_not_repropose_a_block_of_a_later_round() {
    let tip = build_genesis_tip();
    let options = Options { unix_ms: tip.time_ms + 800, ..Options::default() };
    let mut fixture = Fixture::boot_validator(select_proposer(&tip.registry, 1, 2), options);
    fixture.complete_recovery();
    // The prevote quorum arrives 200 ms before the block is due.
    let valid = build_valid_block(&build_empty_block(&tip, 3, BOOT_UNIX_MS), 3, &fixture.peer_ids);
    fixture.deliver_message(0, Message::Valid(valid));
    fixture.advance_time(300);
    assert_eq!((fixture.get_status().round, fixture.take_proposed_blocks()), (2, vec![]));
}

/// No batch arrives between the two proposals, and the rounds between them have no proposal.
#[test]
fn pruned_block_is_resolved_again_when_it_is_proposed_again() {
    let tip = build_genesis_tip();
    let get_proposer = |round| select_proposer(&tip.registry, 1, round);
    let validator = if get_proposer(2) == 3 { 2 } else { 3 };
    let mut fixture = Fixture::boot_validator(validator, Options::default());
    fixture.complete_recovery();
    let block = build_empty_block(&tip, 2, BOOT_UNIX_MS);
    let block_hash = fixture.deliver_proposal(&block).block_hash;

    let round = (20..).find(|round| get_proposer(*round) != validator).unwrap();
    fixture.enter_round(round);
    let proposer = get_proposer(round);
    let proposal = Proposal { height: 1, round, proposer, block_hash }.sign(&CHAIN_ID, &derive_validator_key(proposer));
    fixture.deliver_message(proposer, Message::Proposal { proposal, block, justification: None });

    let prevoted_hashes = fixture.take_effects(|effect| match effect {
        Effect::Broadcast(Message::Vote { vote, .. }) if vote.round == round => Some(vote.choice.get_block_hash()),
        _ => None,
    });
    assert_eq!(prevoted_hashes, [Some(block_hash)]);
}

#[test]
fn conflicting_votes_become_evidence() {
    let mut fixture = Fixture::boot_validator(0, Options::default());
    for time_ms in [1, 2] {
        fixture.deliver_failed_prevote(3, &build_empty_block(&fixture.tip, 0, time_ms));
    }
    let offenders = fixture.take_effects(|effect| match effect {
        Effect::Broadcast(Message::Operation(Operation::Evidence(evidence))) => Some(evidence.get_offender()),
        _ => None,
    });
    assert_eq!(offenders, [3]);
}

/// The finalized block may have orphaned the batches that the precommit would promise (C9).
#[test]
fn precommit_that_is_signed_after_another_block_became_final_is_not_sent() {
    for (is_other_block_final, expected_count) in [(false, 1), (true, 0)] {
        let mut fixture = Fixture::boot_validator(3, Options::default());
        fixture.complete_recovery();
        fixture.deferred_responses = Some(Vec::new());
        let block = build_empty_block(&fixture.tip, 2, fixture.now.unix_ms);
        fixture.deliver_proposal(&block);
        fixture.deliver_message(0, Message::Valid(build_valid_block(&block, 2, &[0, 1, 2])));
        if is_other_block_final {
            fixture.fetch_block(build_empty_block(&fixture.tip, 0, fixture.now.unix_ms));
        }
        fixture.take_votes();
        let responses = fixture.deferred_responses.take().unwrap();
        assert!(!responses.is_empty());
        responses.into_iter().for_each(|event| fixture.deliver_event(event));
        let late_count = fixture.take_votes().iter().filter(|vote| vote.height == 1).count();
        assert_eq!(late_count, expected_count, "is_other_block_final is {is_other_block_final}");
    }
}
