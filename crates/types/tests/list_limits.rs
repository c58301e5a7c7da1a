//! Lists whose items grow when decoded are refused by their length.

use qledger_types::testing::{DEFAULT_STAKES, build_certificate, build_genesis};
use qledger_types::{
    ApprovedChange, Body, Certificate, Change, ChangeAction, Hash, MAX_BLOCK_OPERATIONS, MAX_VALIDATORS, Operation,
    Value, encode,
};

#[test]
fn body_with_too_many_operations_is_refused() {
    let change = Change { sequence: 1, action: ChangeAction::Unjail(0) };
    let operation = Operation::Change(ApprovedChange { change, approvals: Vec::new() });
    for count in [MAX_BLOCK_OPERATIONS, MAX_BLOCK_OPERATIONS + 1] {
        let body = Body { cut: Vec::new(), operations: vec![operation.clone(); count], transaction_count: None };
        assert_eq!(borsh::from_slice::<Body>(&encode(&body)).ok(), (count == MAX_BLOCK_OPERATIONS).then_some(body));
    }
}

#[test]
fn certificate_with_too_many_endorsements_is_refused() {
    let tip = build_genesis(&DEFAULT_STAKES, Hash::ZERO, 1).build_tip();
    let value = Value { block_hash: tip.block_hash, result: tip.result };
    let mut certificate = build_certificate(&Hash::ZERO, &tip.registry.membership, 1, value);
    for count in [MAX_VALIDATORS, MAX_VALIDATORS + 1] {
        certificate.endorsements.resize(count, certificate.endorsements[0].clone());
        assert_eq!(borsh::from_slice::<Certificate>(&encode(&certificate)).is_ok(), count == MAX_VALIDATORS);
    }
}
