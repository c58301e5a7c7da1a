//! Every supported verifier must give `ed25519-zebra`'s verdict on a signature, in any group.

use std::sync::LazyLock;

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use proptest::prelude::*;
use qledger_ed25519::{SignedMessage, Verifier};
use sha2::{Digest, Sha512};

#[derive(Debug, Clone)]
struct Case {
    key: [u8; 32],
    signature: [u8; 64],
    message: Vec<u8>,
}

impl Case {
    /// Signs for the given encodings, as if their discrete logarithms were `secret` and `nonce`.
    fn sign_encodings(key: [u8; 32], secret: Scalar, commitment: [u8; 32], nonce: Scalar, message: Vec<u8>) -> Self {
        let digest = Sha512::digest([&commitment[..], &key, &message].concat());
        let response = nonce + Scalar::from_bytes_mod_order_wide(&digest.into()) * secret;
        Self { key, signature: [commitment, response.to_bytes()].concat().try_into().unwrap(), message }
    }

    /// `torsion` indexes the small-order components of the key and of `R`.
    fn sign_message(key_seed: usize, torsion: [usize; 2], message: Vec<u8>) -> Self {
        let derive_scalar = |bytes: &[u8]| Scalar::from_bytes_mod_order_wide(&Sha512::digest(bytes).into());
        let (secret, nonce) = (derive_scalar(&key_seed.to_le_bytes()), derive_scalar(&message));
        let encode_point =
            |scalar, torsion: usize| (EdwardsPoint::mul_base(scalar) + EIGHT_TORSION[torsion]).compress().0;
        Self::sign_encodings(
            encode_point(&secret, torsion[0]),
            secret,
            encode_point(&nonce, torsion[1]),
            nonce,
            message,
        )
    }

    fn add_to_response(&mut self, error: Scalar) {
        let response = self.signature.last_chunk_mut().unwrap();
        *response = (Scalar::from_bytes_mod_order(*response) + error).to_bytes();
    }

    fn verify_with_zebra(&self) -> bool {
        let signature = ed25519_zebra::Signature::from_bytes(&self.signature);
        ed25519_zebra::VerificationKey::try_from(self.key).and_then(|key| key.verify(&signature, &self.message)).is_ok()
    }
}

/// Valid signatures with every message length up to 400, all torsion components, and both repeated and distinct keys.
static VALID_CASES: LazyLock<Vec<Case>> = LazyLock::new(|| {
    let sign_case = |index: usize| {
        let message = (0..index * 7 % 401).map(|offset| (index + offset) as u8).collect();
        Case::sign_message(if index % 3 == 2 { index % 5 } else { index }, [index % 8, index / 8 % 8], message)
    };
    (0..3000).map(sign_case).collect()
});

#[track_caller]
fn assert_verdict<'a>(cases: impl IntoIterator<Item = &'a Case>, expected: bool) {
    let borrow_case = |Case { key, signature, message }: &'a Case| SignedMessage {
        key,
        signature,
        parts: message.split_at(message.len() / 3).into(),
    };
    let messages: Vec<_> = cases.into_iter().map(borrow_case).collect();
    for verifier in Verifier::list_supported() {
        let (name, count) = (verifier.get_name(), messages.len());
        assert_eq!(
            verifier.verify_batch(&messages),
            expected,
            "{name}, {count} signatures, first {:?}",
            messages.first()
        );
    }
}

/// Returns zebra's verdict, after comparing it alone, with tables and with buckets.
#[track_caller]
fn compare_verdicts(case: &Case) -> bool {
    let expected = case.verify_with_zebra();
    for valid_count in [0, 5, 50] {
        assert_verdict([case].into_iter().chain(&VALID_CASES[..valid_count]), expected);
    }
    expected
}

/// The encodings of y = 0 to 18, y = p - 19 to p + 18 and the points of small order, each with both signs.
fn list_edge_encodings() -> Vec<[u8; 32]> {
    let build_encoding =
        |first_byte, fill_byte| std::array::from_fn(|index| if index == 0 { first_byte } else { fill_byte });
    let mut encodings: Vec<[u8; 32]> = EIGHT_TORSION.iter().map(|point| point.compress().0).collect();
    encodings.extend((0..19).map(|byte| build_encoding(byte, 0)));
    encodings.extend((0xda..=0xff).map(|byte| build_encoding(byte, 0xff)));
    let mut negated = encodings.clone();
    negated.iter_mut().for_each(|encoding| encoding[31] ^= 0x80);
    encodings.extend(negated);
    encodings.sort_unstable();
    encodings.dedup();
    encodings
}

fn has_small_order(encoding: &[u8; 32]) -> bool {
    CompressedEdwardsY(*encoding).decompress().is_some_and(|point| point.is_small_order())
}

#[test]
fn the_196_small_order_cases_of_zip_215_are_accepted() {
    let encodings: Vec<_> = list_edge_encodings().into_iter().filter(has_small_order).collect();
    let pairs = encodings.iter().flat_map(|key| encodings.iter().map(move |commitment| (*key, *commitment)));
    let sign_pair =
        |(key, commitment)| Case::sign_encodings(key, Scalar::ZERO, commitment, Scalar::ZERO, b"Zcash".into());
    let cases: Vec<_> = pairs.map(sign_pair).collect();
    assert_eq!(cases.len(), 196);
    assert!(cases.iter().all(compare_verdicts));
    assert_verdict(&cases, true);
}

/// Each signature is valid if the edge encoding is read as a point of small order, or is left out of the equation.
#[test]
fn an_edge_encoding_is_accepted_only_if_it_has_small_order() {
    let (scalar, point) = (Scalar::from(9_u8), EdwardsPoint::mul_base(&Scalar::from(9_u8)).compress().0);
    for encoding in list_edge_encodings() {
        let as_key = Case::sign_encodings(encoding, Scalar::ZERO, point, scalar, vec![1]);
        let as_commitment = Case::sign_encodings(point, scalar, encoding, Scalar::ZERO, vec![1]);
        assert_eq!([&as_key, &as_commitment].map(compare_verdicts), [has_small_order(&encoding); 2]);
    }
}

#[test]
fn an_encoding_that_is_no_point_is_refused_in_every_lane() {
    let mut encoding = [0; 32];
    encoding[0] = 2;
    let invalid = Case::sign_encodings(EIGHT_TORSION[0].compress().0, Scalar::ZERO, encoding, Scalar::ZERO, vec![]);
    for index in 0..=20 {
        assert_verdict(VALID_CASES[..index].iter().chain([&invalid]).chain(&VALID_CASES[index..20]), false);
    }
}

#[test]
fn a_response_of_the_group_order_or_more_is_refused() {
    let identity = EIGHT_TORSION[0].compress().0;
    for response in [Scalar::ZERO, Scalar::ONE, -Scalar::ONE] {
        let commitment = EdwardsPoint::mul_base(&response).compress().0;
        let mut case = Case::sign_encodings(identity, Scalar::ZERO, commitment, response, vec![]);
        assert!(compare_verdicts(&case));
        // Adds the group order, as (order - 1) + 1, as often as 256 bits allow.
        for _ in 0..14 {
            let mut carry = 1;
            for (byte, addend) in case.signature[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
                let sum = u16::from(*byte) + u16::from(addend) + carry;
                (*byte, carry) = (sum as u8, sum >> 8);
            }
            assert!(!compare_verdicts(&case));
        }
    }
}

#[test]
fn every_flipped_bit_is_refused() {
    for bit in 0..8 * 103 {
        let mut case = VALID_CASES[1].clone();
        *case.key.iter_mut().chain(&mut case.signature).chain(&mut case.message).nth(bit / 8).unwrap() ^=
            1 << (bit % 8);
        assert!(!case.verify_with_zebra());
        assert_verdict([&case].into_iter().chain(&VALID_CASES[..bit % 7]), false);
    }
}

/// The sizes cover every remainder of the lane count, both algorithms and every choice of window widths.
#[test]
fn two_errors_that_cancel_are_refused_at_every_group_size() {
    assert!(VALID_CASES[..500].iter().all(Case::verify_with_zebra));
    assert_verdict([], true);
    for group_size in (2..=70).chain([100, 150, 250, 400, 700, 1500, 4096, 12_000]) {
        let mut cases: Vec<_> = VALID_CASES.iter().cycle().take(group_size).cloned().collect();
        assert_verdict(&cases, true);
        cases[group_size - 1].add_to_response(Scalar::ONE);
        assert_verdict(&cases, false);
        cases[0].add_to_response(-Scalar::ONE);
        assert_verdict(&cases, false);
    }
}

#[test]
fn two_errors_that_cancel_are_refused_in_copies_of_one_signature() {
    let mut cases = [VALID_CASES[1].clone(), VALID_CASES[1].clone()];
    assert_verdict(&cases, true);
    cases[0].add_to_response(Scalar::ONE);
    cases[1].add_to_response(-Scalar::ONE);
    assert_verdict(&cases, false);
}

/// A key and its negation differ only in their last bit.
#[test]
fn keys_with_equal_prefixes_are_not_merged() {
    let [secret, nonce] = [3_u8, 5].map(Scalar::from);
    let encode_point = |scalar| EdwardsPoint::mul_base(&scalar).compress().0;
    let sign_as = |key, secret| Case::sign_encodings(encode_point(key), secret, encode_point(nonce), nonce, vec![]);
    let (positive, negative) = (sign_as(secret, secret), sign_as(-secret, -secret));
    assert_verdict([&positive, &negative, &positive], true);
    assert_verdict([&positive, &sign_as(-secret, secret), &positive], false);
}

proptest! {
    #[test]
    fn a_random_signature_gets_the_verdict_of_zebra(
        key_seed: usize,
        torsion in prop::array::uniform(0..8_usize),
        message in prop::collection::vec(any::<u8>(), 0..600),
        replacement in prop::option::of((0..3_usize, any::<[u8; 32]>())),
    ) {
        let mut case = Case::sign_message(key_seed, torsion, message);
        match replacement {
            Some((2, bytes)) => case.key = bytes,
            Some((half, bytes)) => case.signature.as_chunks_mut().0[half] = bytes,
            None => {}
        }
        prop_assert_eq!(compare_verdicts(&case), replacement.is_none());
    }
}
