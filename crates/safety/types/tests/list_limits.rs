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

#[test]
fn burst_pool_fields_extend_the_older_encodings() {
    for (value, flag) in [(None, 0), (Some(7), 0x80)] {
        let body = Body { transaction_count: value, ..Body::default() };
        let value_bytes = value.map_or(Vec::new(), |value| value.to_le_bytes().into());
        let bytes = [&[0, 0, 0, flag], &value_bytes[..], &[0; 4]].concat();
        assert_eq!((borsh::to_vec(&body).unwrap(), borsh::from_slice(&bytes).ok()), (bytes, Some(body)));
        let progress = qledger_types::Progress {
            ancestors: None,
            staged: Vec::new(),
            lane_tips: vec![],
            penalties: vec![],
            burst_usage: value.map(u64::from),
            excused_heights: Default::default(),
        };
        let bytes = [&[0; 7][..], &[flag], &value_bytes, &vec![0; value_bytes.len()]].concat();
        assert_eq!((borsh::to_vec(&progress).unwrap(), borsh::from_slice(&bytes).ok()), (bytes, Some(progress)));
    }
}
