//! Freezes the encoding of the operations that `spec/message-vectors.txt` lacks.

use qledger_types::testing::{derive_operator_key, derive_validator_key};
use qledger_types::{Hash, Operation, Rotation, Signable, encode};

const VECTORS: &str = include_str!("../../../../spec/operation-vectors.txt");
const CHAIN_ID: Hash = Hash([0xc1; 32]);

#[test]
fn proved_rotation_equals_its_vector() {
    let new_key = derive_validator_key(1);
    let content = Rotation { validator: 0x13, sequence: 0x15, key: new_key.get_public_key(), address: "host:1".into() };
    let key_signature = content.clone().sign(&CHAIN_ID, &new_key).signature;
    let rotation = content.sign(&CHAIN_ID, &derive_operator_key(0));
    let operation = Operation::ProvedRotation { rotation: rotation.clone(), key_signature };
    let bytes = encode(&operation);
    assert_eq!(format!("ProvedRotation {}\n", hex::encode(&bytes)), VECTORS);
    assert_eq!(bytes, [vec![4], encode(&rotation), encode(&key_signature)].concat());
    assert_eq!(borsh::from_slice::<Operation>(&bytes).unwrap(), operation);
}
