//! Stored operations outlast a power loss that drops the blocks below their height (C21).

use qledger_registry::select_proposer;
use qledger_types::testing::{derive_operator_key, derive_validator_key};
use qledger_types::{Body, Evidence, Hash, Height, Message, Operation, Proposal, Rotation, Signable, ValidatorId};

use crate::fixture::{CHAIN_ID, Fixture, Options, build_block, build_empty_block};

const EVIDENCE_HEIGHT: Height = 3;

fn build_double_proposal(proposer: ValidatorId, key_index: u16) -> Operation {
    let [first, second] = [1, 2].map(|block_byte| {
        let proposal = Proposal { height: EVIDENCE_HEIGHT, round: 0, proposer, block_hash: Hash([block_byte; 32]) };
        Box::new(proposal.sign(&CHAIN_ID, &derive_validator_key(key_index)))
    });
    Operation::Evidence(Evidence::DoubleProposal { first, second })
}

/// The unknown key could belong to a rotation in a dropped block, so only the evidence's own height can refuse it.
#[test]
fn evidence_of_a_later_height_is_checked_at_that_height() {
    let operations = vec![build_double_proposal(1, 1), build_double_proposal(2, 99)];
    let mut fixture = Fixture::boot_validator(0, Options { operations: operations.clone(), ..Options::default() });
    for _ in 1..EVIDENCE_HEIGHT {
        assert_eq!(fixture.get_status().pending_operations, operations);
        fixture.fetch_block(build_empty_block(&fixture.tip, 0, fixture.now.unix_ms));
    }
    assert_eq!(fixture.get_status().pending_operations, operations[..1]);
}

#[test]
fn test_bug_712_evidence_of_a_later_height_is_not_accepted_from_a_peer() {
    let (mut fixture, evidence) = (Fixture::boot_validator(0, Options::default()), build_double_proposal(1, 1));
    for _ in 1..EVIDENCE_HEIGHT {
        fixture.deliver_message(2, Message::Operation(evidence.clone()));
        assert_eq!(fixture.get_status().pending_operations, []);
        fixture.fetch_block(build_empty_block(&fixture.tip, 0, fixture.now.unix_ms));
    }
    fixture.deliver_message(2, Message::Operation(evidence.clone()));
    assert_eq!(fixture.get_status().pending_operations, [evidence]);
}

#[test]
fn test_bug_712_stored_evidence_is_proposed_only_from_its_height() {
    let operations = vec![build_double_proposal(1, 1)];
    let mut fixture = Fixture::boot_validator(0, Options { operations: operations.clone(), ..Options::default() });
    fixture.complete_recovery();
    for height in 1..=EVIDENCE_HEIGHT {
        let round = (3..).find(|round| select_proposer(&fixture.tip.registry, height, *round) == 0).unwrap();
        fixture.take_proposed_blocks();
        fixture.enter_round(round);
        fixture.advance_time(1000);
        let block = fixture.take_proposed_blocks().pop().unwrap();
        let expected = if height < EVIDENCE_HEIGHT { &[] } else { &operations[..] };
        assert_eq!((block.header.height, &block.body.operations[..]), (height, expected));
        fixture.fetch_block(block);
    }
}

#[test]
fn rotation_that_depends_on_a_dropped_block_survives_the_restart() {
    let [first, second] = [1, 2].map(|sequence| {
        let (key, address) = (derive_validator_key(1).get_public_key(), format!("127.0.0.1:{sequence}"));
        Operation::Rotation(Rotation { validator: 1, sequence, key, address }.sign(&CHAIN_ID, &derive_operator_key(1)))
    });
    let mut fixture = Fixture::boot_validator(0, Options { operations: vec![second.clone()], ..Options::default() });
    let body = Body { operations: vec![first], ..Body::default() };
    fixture.fetch_block(build_block(&fixture.tip, 0, fixture.now.unix_ms, body));
    assert_eq!(fixture.get_status().pending_operations, [second]);
}
