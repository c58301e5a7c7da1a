//! Stored operations outlast a power loss that drops the blocks below their height (C21).

use qledger_types::testing::{derive_operator_key, derive_validator_key};
use qledger_types::{Body, Evidence, Hash, Height, Operation, Proposal, Rotation, Signable, ValidatorId};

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
