//! Stored evidence outlasts a power loss that drops the blocks below its height (C21).

use qledger_types::testing::derive_validator_key;
use qledger_types::{Evidence, Hash, Height, Operation, Proposal, Signable, ValidatorId};

use crate::fixture::{CHAIN_ID, Fixture, Options, build_empty_block};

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
