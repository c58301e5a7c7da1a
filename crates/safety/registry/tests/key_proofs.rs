//! A new validator key's signature of its rotation.

use qledger_registry::{OperationError, apply_operation};
use qledger_types::testing::{DEFAULT_STAKES, build_genesis, derive_operator_key, derive_validator_key};
use qledger_types::{
    ChainVerifier, GENESIS_VERSION, Genesis, Hash, Operation, Rotation, Rules, SecretKey, Signable, ValidatorId,
};

/// Rotates validator 1 to `key`. `prover` signs that rotation with its own validator id.
fn apply_rotation(
    version: u16,
    key: &SecretKey,
    prover: Option<(ValidatorId, &SecretKey)>,
) -> Result<(), OperationError> {
    let rules = Some(Rules { version, ..Rules::default() });
    let genesis = Genesis { version: GENESIS_VERSION, rules, ..build_genesis(&DEFAULT_STAKES, Hash::ZERO, 1) };
    let chain_id = genesis.compute_chain_id();
    let content = Rotation { validator: 1, sequence: 1, key: key.get_public_key(), address: "localhost:1".into() };
    let rotation = content.clone().sign(&chain_id, &derive_operator_key(1));
    let operation = match prover {
        Some((validator, key)) => {
            let key_signature = Rotation { validator, ..content }.sign(&chain_id, key).signature;
            Operation::ProvedRotation { rotation, key_signature }
        }
        None => Operation::Rotation(rotation),
    };
    apply_operation(&mut genesis.build_membership(), &ChainVerifier(chain_id), 1, &operation)
}

#[test]
fn test_bug_704_new_key_signs_its_rotation_from_rule_version_3_on() {
    let new_key = derive_validator_key(9);
    assert_eq!(apply_rotation(3, &new_key, Some((1, &new_key))), Ok(()));
    assert_eq!(apply_rotation(3, &derive_validator_key(1), None), Ok(()));
    for prover in [None, Some((1, &derive_operator_key(1))), Some((2, &new_key))] {
        assert_eq!(apply_rotation(3, &new_key, prover), Err(OperationError::MissingKeyProof));
    }
    assert_eq!(apply_rotation(2, &new_key, None), Ok(()));
    assert_eq!(apply_rotation(2, &new_key, Some((1, &new_key))), Err(OperationError::EarlyKeyProof));
}
