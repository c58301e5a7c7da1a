//! Membership operations that another tool signed.

use qledger_node::key_file::read_key;
use qledger_types::{
    Approval, ApprovedChange, ChainVerifier, Change, ChangeAction, Operation, PublicKey, Rotation, SecretKey, Signable,
    ValidatorEntry,
};

use crate::fixture::Workspace;

#[test]
fn node_refuses_a_new_operation_with_an_unusable_key_that_history_may_hold() {
    let workspace = Workspace::create();
    let devnet = workspace.start_devnet();
    let (layout, genesis) = (devnet.get_layout(), devnet.get_genesis());
    let chain_id = genesis.compute_chain_id();
    let operator_keys = [0, 1, 2, 3].map(|index| read_key(&layout.get_operator_key_path(index)).unwrap());
    let build_addition = |key, operator_key| {
        let entry = ValidatorEntry { key, operator_key, stake: 1, ..genesis.validators[0].clone() };
        let change = Change { sequence: 1, action: ChangeAction::AddValidator(entry) };
        let approvals = operator_keys.each_ref().map(|key| Approval {
            operator_key: key.get_public_key(),
            signature: change.clone().sign(&chain_id, key).signature,
        });
        Operation::Change(ApprovedChange { change, approvals: approvals.into() })
    };
    let rotation =
        Rotation { validator: 1, sequence: 1, key: PublicKey::ZERO, address: genesis.validators[1].address.clone() };
    let usable_key = SecretKey::generate().get_public_key();
    for operation in [
        Operation::Rotation(rotation.sign(&chain_id, &operator_keys[1])),
        build_addition(PublicKey::ZERO, usable_key),
        build_addition(usable_key, PublicKey::ZERO),
    ] {
        let apply_under = |rules| {
            let mut membership = qledger_types::Membership { rules, ..genesis.build_membership() };
            qledger_registry::apply_operation(&mut membership, &ChainVerifier(chain_id), 1, &operation)
        };
        apply_under(None).unwrap();
        apply_under(genesis.rules.clone()).unwrap_err();
        let error = layout.build_admin_client(0).submit_operation(operation).unwrap_err();
        assert!(format!("{error:#}").contains("small order"), "{error:#}");
    }
}
