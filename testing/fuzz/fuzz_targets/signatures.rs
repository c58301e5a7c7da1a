//! Groups of signatures, on which every supported backend of both verifiers must give `ed25519-zebra`'s verdict.
#![no_main]

use arbitrary::Arbitrary;
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use qledger_ed25519::{SignedMessage, Verifier};
use sha2::{Digest, Sha512};

#[derive(Debug, Arbitrary)]
enum PointInput {
    Multiple {
        scalar: i8,
        torsion_index: u8,
    },
    /// Covers the non-canonical encodings. It is signed as a point of small order.
    Edge {
        first_byte: u8,
        is_near_modulus: bool,
        is_negative: bool,
    },
    Bytes([u8; 32]),
}

impl PointInput {
    /// Returns the encoding, and the discrete logarithm to sign with.
    fn encode_point(&self) -> ([u8; 32], Scalar) {
        match *self {
            Self::Multiple { scalar, torsion_index } => {
                let scalar = Scalar::from(scalar.abs_diff(i8::MIN)) - Scalar::from(128_u8);
                let point = EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION[usize::from(torsion_index % 8)];
                (point.compress().0, scalar)
            }
            Self::Edge { first_byte, is_near_modulus, is_negative } => {
                let mut encoding = [if is_near_modulus { 0xff } else { 0 }; 32];
                (encoding[0], encoding[31]) = (first_byte, encoding[31] & 0x7f | u8::from(is_negative) << 7);
                (encoding, Scalar::ZERO)
            }
            Self::Bytes(encoding) => (encoding, Scalar::ZERO),
        }
    }
}

#[derive(Debug, Arbitrary)]
struct SignatureInput {
    key: PointInput,
    commitment: PointInput,
    message_length: u8,
    /// An index into the signature, and the bits to flip there.
    alteration: Option<(u8, u8)>,
    extra_copy_count: u8,
}

fn sign_input(input: &SignatureInput) -> ([u8; 32], [u8; 64], Vec<u8>) {
    let ((key, secret), (commitment, nonce)) = (input.key.encode_point(), input.commitment.encode_point());
    let message = Vec::from_iter(0..input.message_length);
    let digest = Sha512::digest([&commitment[..], &key, &message].concat());
    let response = nonce + Scalar::from_bytes_mod_order_wide(&digest.into()) * secret;
    let mut signature: [u8; 64] = [commitment, response.to_bytes()].concat().try_into().unwrap();
    if let Some((index, bits)) = input.alteration {
        signature[usize::from(index % 64)] ^= bits;
    }
    (key, signature, message)
}

fn assert_verdict(group: &[SignedMessage], expected: bool) {
    for verifier in Verifier::list_supported() {
        assert_eq!(verifier.verify_batch(group), expected, "the first verifier, {}: {group:?}", verifier.get_name());
    }
    let messages = Vec::from_iter(group.iter().map(|item| item.parts.concat()));
    let signed = Vec::from_iter(group.iter().zip(&messages).map(|(item, message)| qledger_verifier::SignedMessage {
        key: item.key,
        message,
        signature: item.signature,
    }));
    for backend in qledger_verifier::Backend::detect_all() {
        assert_eq!(backend.verify_batch(&signed), expected, "the second verifier, {}: {group:?}", backend.get_name());
    }
}

libfuzzer_sys::fuzz_target!(|inputs: Vec<SignatureInput>| {
    let signed = Vec::from_iter(inputs.iter().take(24).map(sign_input));
    let (mut valid, mut invalid) = (Vec::new(), Vec::new());
    for ((key, signature, message), input) in signed.iter().zip(&inputs) {
        let item = SignedMessage { key, signature, parts: message.split_at(message.len() / 2).into() };
        let signature = ed25519_zebra::Signature::from_bytes(signature);
        match ed25519_zebra::VerificationKey::try_from(*key).and_then(|key| key.verify(&signature, message)) {
            Ok(()) => valid.extend(std::iter::repeat_n(item, 1 + usize::from(input.extra_copy_count % 8))),
            Err(_) => invalid.push(item),
        }
    }
    assert_verdict(&valid, true);
    for (index, item) in invalid.iter().enumerate().take(4) {
        let mut group = valid.clone();
        group.insert(index * valid.len() / 3, *item);
        assert_verdict(&group, false);
    }
});
