//! The decoder and the signing domains, against the vectors of spec/.

use qledger_guard::codec::Codec;
use qledger_guard::crypto::*;
use qledger_guard::formats::*;

const MESSAGE_VECTORS: &str = include_str!("../../../../spec/message-vectors.txt");
const OPERATION_VECTORS: &str = include_str!("../../../../spec/operation-vectors.txt");

fn find_vector(vectors: &str, name: &str) -> Vec<u8> {
    hex::decode(vectors.lines().find_map(|line| line.strip_prefix(&format!("{name} "))).unwrap()).unwrap()
}

/// The message must decode. So that hashes are unique, each mutation that decodes must encode to itself.
fn assert_canonical<T: Codec>(name: &str) {
    let bytes = find_vector(MESSAGE_VECTORS, name).split_off(1);
    assert_eq!(T::from_bytes(&bytes).unwrap().to_bytes(), bytes, "{name}");
    for index in 0..bytes.len() {
        assert!(T::from_bytes(&bytes[..index]).is_err(), "{name} truncated to {index} bytes");
        for bit in 0..8 {
            let mut mutated = bytes.clone();
            mutated[index] ^= 1 << bit;
            assert!(T::from_bytes(&mutated).ok().is_none_or(|value| value.to_bytes() == mutated), "{name} at {index}");
        }
    }
}

#[test]
fn message_vectors_and_their_mutations_decode_canonically() {
    assert_canonical::<(Signed<Proposal>, (Block, Option<Certificate>))>("Proposal");
    assert_canonical::<(Signed<Vote>, Option<Signed<Proposal>>)>("Vote");
    assert_canonical::<(Block, Certificate)>("Valid");
    assert_canonical::<Operation>("Operation");
    assert_canonical::<(Signed<RecoveryStatement>, Option<Signed<Vote>>)>("RecoveryAnswer");
    assert_canonical::<Signed<Timeout>>("Timeout");
    assert_canonical::<RoundCertificate>("RoundCertificate");
    assert_canonical::<Signed<Rejoin>>("Rejoin");
}

#[test]
fn rotation_vector_is_signed_by_its_new_key_only_in_its_domain() {
    let operation = Operation::from_bytes(&find_vector(OPERATION_VECTORS, "ProvedRotation")).unwrap();
    let Operation::ProvedRotation(Signed { payload, .. }, signature) = operation else { panic!("{operation:?}") };
    let is_valid = |chain_id, label| {
        is_signature_valid(
            &payload.key,
            &signature,
            &Domain { chain_id, incarnation: 0 }.build_message(label, &payload),
        )
    };
    assert!(is_valid([0xC1; 32], label::ROTATION));
    assert!(!is_valid([0xC2; 32], label::ROTATION));
    assert!(!is_valid([0xC1; 32], label::CHANGE));
    assert!(is_key_usable(&payload.key));
}

#[test]
fn keys_of_small_order_off_the_curve_or_with_unreduced_y_are_unusable() {
    let build_key =
        |low, middle, high| -> Key { [[low].as_slice(), &[middle; 30], &[high]].concat().try_into().unwrap() };
    assert!(is_key_usable(&build_key(3, 0, 0)));
    // y is 0, 1, 2, p - 1 and p + 3.
    for key in [(0, 0, 0), (1, 0, 0), (2, 0, 0), (0xEC, 0xFF, 0x7F), (0xF0, 0xFF, 0x7F)] {
        assert!(!is_key_usable(&build_key(key.0, key.1, key.2)), "{key:?}");
    }
}
