//! Every backend that this processor supports, against ed25519-zebra's verification of single signatures.
//!
//! These are unit tests because only test builds of the library assert the limb bounds.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_zebra::{Signature, VerificationKey};
use num_bigint::BigUint;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use sha2::{Digest, Sha512};

use crate::{BATCH_SIZE_MAX, Backend, SignedMessage};

pub(crate) fn get_field_order() -> BigUint {
    (BigUint::from(1u8) << 255) - 19u8
}

pub(crate) fn get_group_order() -> BigUint {
    BigUint::from_bytes_le((-Scalar::ONE).as_bytes()) + 1u8
}

#[cfg(target_arch = "x86_64")]
pub(crate) fn convert_words(words: &[u64]) -> BigUint {
    words.iter().rev().fold(BigUint::ZERO, |value, &word| (value << 64) + word)
}

#[cfg(target_arch = "x86_64")]
pub(crate) fn is_backend_supported(name: &str) -> bool {
    Backend::detect_all().any(|backend| backend.get_name() == name)
}

fn encode_integer(value: &BigUint) -> [u8; 32] {
    let mut bytes = value.to_bytes_le();
    bytes.resize(32, 0);
    bytes.try_into().unwrap()
}

/// A point's encoding, and the discrete logarithm of its component of prime order.
#[derive(Clone, Copy)]
struct KnownPoint {
    encoding: [u8; 32],
    logarithm: Scalar,
}

fn generate_point(rng: &mut StdRng, torsion_index: usize) -> KnownPoint {
    let logarithm = Scalar::from_bytes_mod_order(rng.random());
    KnownPoint { encoding: (EdwardsPoint::mul_base(&logarithm) + EIGHT_TORSION[torsion_index]).compress().0, logarithm }
}

#[derive(Clone, Debug)]
struct Case {
    key: [u8; 32],
    message: Vec<u8>,
    signature: [u8; 64],
}

impl Case {
    fn sign_message(key: KnownPoint, r: KnownPoint, message: Vec<u8>) -> Self {
        let digest =
            Sha512::new().chain_update(r.encoding).chain_update(key.encoding).chain_update(&message).finalize();
        let s = r.logarithm + Scalar::from_bytes_mod_order_wide(&digest.into()) * key.logarithm;
        Self { key: key.encoding, message, signature: [r.encoding, s.to_bytes()].concat().try_into().unwrap() }
    }

    fn is_valid_for_zebra(&self) -> bool {
        let signature = Signature::from_bytes(&self.signature);
        VerificationKey::try_from(self.key).and_then(|key| key.verify(&signature, &self.message)).is_ok()
    }

    fn add_to_s(&mut self, offset: Scalar) {
        let s = Scalar::from_bytes_mod_order(self.signature[32..].try_into().unwrap()) + offset;
        self.signature[32..].copy_from_slice(s.as_bytes());
    }
}

/// Returns valid signatures that cycle through `key_count` keys, with messages of 0 to 299 bytes.
fn generate_cases(case_count: usize, key_count: usize) -> Vec<Case> {
    let mut rng = StdRng::seed_from_u64(case_count as u64);
    let keys: Vec<_> = (0..key_count).map(|_| generate_point(&mut rng, 0)).collect();
    // Each R is another signature's key, which halves the time that unoptimized builds spend here.
    let get_case = |index: usize| {
        let r = if key_count == case_count { keys[case_count - 1 - index] } else { generate_point(&mut rng, 0) };
        Case::sign_message(keys[index % key_count], r, (0..index % 300).map(|_| rng.random()).collect())
    };
    (0..case_count).map(get_case).collect()
}

#[track_caller]
fn assert_verdict(cases: &[Case], expected: bool) {
    let batch: Vec<_> = cases
        .iter()
        .map(|case| SignedMessage { key: &case.key, message: &case.message, signature: &case.signature })
        .collect();
    for backend in Backend::detect_all() {
        let (name, batch_size) = (backend.get_name(), batch.len());
        assert_eq!(
            backend.verify_batch(&batch),
            expected,
            "backend {name}, batch size {batch_size}, first {:?}",
            cases.first()
        );
    }
}

/// Asserts that zebra and all backends give `expected` for `case`, alone and at `index` of the valid `others`.
#[track_caller]
fn assert_case(case: &Case, others: &[Case], index: usize, expected: bool) {
    assert_eq!(case.is_valid_for_zebra(), expected, "{case:?}");
    assert_eq!(crate::verify_signature(&case.key, &case.message, &case.signature), expected, "{case:?}");
    assert_verdict(std::slice::from_ref(case), expected);
    let mut cases = others.to_vec();
    cases.insert(index % (others.len() + 1), case.clone());
    assert_verdict(&cases, expected);
}

/// Returns all encodings with y < 19, y >= p - 1 or the y of a point of small order, with both sign bits.
pub(crate) fn list_edge_encodings() -> Vec<[u8; 32]> {
    let mut encodings: Vec<_> = EIGHT_TORSION.iter().map(|point| point.compress().0).collect();
    encodings.extend((0..19u8).map(|y| encode_integer(&y.into())));
    encodings.extend((0..19u8).map(|y| encode_integer(&(get_field_order() + y))));
    for mut encoding in encodings.clone() {
        encoding[31] ^= 0x80;
        encodings.push(encoding);
    }
    encodings.sort_unstable();
    encodings.dedup();
    encodings
}

fn is_small_order(encoding: &[u8; 32]) -> bool {
    CompressedEdwardsY(*encoding).decompress().is_some_and(|point| point.is_small_order())
}

#[test]
fn accepts_valid_batches_and_rejects_one_changed_message_at_small_sizes() {
    let cases = generate_cases(300, 300);
    assert!(cases[..40].iter().all(Case::is_valid_for_zebra));
    assert_verdict(&[], true);
    for size in (1..=33).chain([64, 127, 300]) {
        let mut batch = cases[..size].to_vec();
        assert_verdict(&batch, true);
        batch[size / 2].message.push(0);
        assert_verdict(&batch, false);
    }
}

#[test]
fn verifies_the_largest_unsplit_batch() {
    assert_verdict(&generate_cases(BATCH_SIZE_MAX, BATCH_SIZE_MAX), true);
}

#[test]
fn verifies_the_last_chunk_of_a_split_batch() {
    let mut cases: Vec<_> = generate_cases(50, 7).into_iter().cycle().take(BATCH_SIZE_MAX + 1).collect();
    assert_verdict(&cases, true);
    cases[BATCH_SIZE_MAX].add_to_s(Scalar::ONE);
    assert_verdict(&cases, false);
}

#[test]
fn rejects_one_invalid_signature_at_every_index() {
    for key_count in [1, 3, 19] {
        let cases = generate_cases(19, key_count);
        assert_verdict(&cases, true);
        for index in 0..cases.len() {
            let mut batch = cases.clone();
            batch[index].add_to_s(Scalar::ONE);
            assert!(!batch[index].is_valid_for_zebra());
            assert_verdict(&batch, false);
        }
    }
}

#[test]
fn rejects_a_flipped_bit_in_any_byte_of_key_and_signature() {
    let cases = generate_cases(3, 3);
    for index in 0..96 {
        let mut case = cases[0].clone();
        let byte = if index < 32 { &mut case.key[index] } else { &mut case.signature[index - 32] };
        *byte ^= 1 << (index % 8);
        assert_case(&case, &cases[1..], index, false);
    }
}

#[test]
fn rejects_pairs_of_errors_that_cancel() {
    for key_count in [1, 9] {
        let cases = generate_cases(9, key_count);
        for (first, second) in (0..9).flat_map(|second| (0..second).map(move |first| (first, second))) {
            let mut batch = cases.clone();
            batch[first].add_to_s(Scalar::ONE);
            batch[second].add_to_s(-Scalar::ONE);
            assert_verdict(&batch, false);
        }
    }
}

#[test]
fn rejects_non_canonical_s() {
    let others = generate_cases(3, 3);
    let identity = KnownPoint { encoding: EIGHT_TORSION[0].compress().0, logarithm: Scalar::ZERO };
    let minus_base =
        KnownPoint { encoding: EdwardsPoint::mul_base(&-Scalar::ONE).compress().0, logarithm: -Scalar::ONE };
    // s is 0, L - 1 and random.
    for valid in [
        Case::sign_message(identity, identity, vec![]),
        Case::sign_message(identity, minus_base, vec![]),
        others[0].clone(),
    ] {
        assert_case(&valid, &others, 0, true);
        for multiple in [1u8, 2, 4, 8, 14] {
            let mut case = valid.clone();
            let s = BigUint::from_bytes_le(&case.signature[32..]) + get_group_order() * multiple;
            case.signature[32..].copy_from_slice(&encode_integer(&s));
            assert_case(&case, &others, multiple.into(), false);
        }
    }
}

#[test]
fn accepts_all_196_pairs_of_small_order_encodings() {
    let encodings = list_edge_encodings().into_iter().filter(is_small_order);
    let points: Vec<_> = encodings.map(|encoding| KnownPoint { encoding, logarithm: Scalar::ZERO }).collect();
    let mut cases: Vec<_> = points
        .iter()
        .flat_map(|&key| points.iter().map(move |&r| Case::sign_message(key, r, b"Zcash".into())))
        .collect();
    assert_eq!(cases.len(), 196);
    for case in &cases {
        assert!(case.is_valid_for_zebra());
        assert_verdict(std::slice::from_ref(case), true);
    }
    assert_verdict(&cases, true);
    cases[100].add_to_s(Scalar::ONE);
    assert_verdict(&cases, false);
}

#[test]
fn accepts_an_edge_encoding_with_logarithm_zero_only_if_it_has_small_order() {
    let (others, regular) = (generate_cases(2, 2), generate_point(&mut StdRng::seed_from_u64(4), 0));
    for (index, encoding) in list_edge_encodings().into_iter().enumerate() {
        let edge = KnownPoint { encoding, logarithm: Scalar::ZERO };
        for (key, r) in [(edge, regular), (regular, edge)] {
            assert_case(&Case::sign_message(key, r, vec![1]), &others, index, is_small_order(&encoding));
        }
    }
}

#[test]
fn accepts_keys_and_commitments_of_mixed_order() {
    let mut rng = StdRng::seed_from_u64(5);
    let generate_case = |index: usize| {
        Case::sign_message(generate_point(&mut rng, index / 8), generate_point(&mut rng, index % 8), vec![2])
    };
    let mut cases: Vec<_> = (0..64).map(generate_case).collect();
    for case in &cases {
        assert!(case.is_valid_for_zebra());
        assert_verdict(std::slice::from_ref(case), true);
    }
    assert_verdict(&cases, true);
    cases[63].message.clear();
    assert_verdict(&cases, false);
}
