//! Decompression and multiscalar multiplication, with inputs that no signature can select.

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use sha2::{Digest, Sha512};

use super::decompress::decompress_points;
use super::equation::parse_words;
use super::field::Field;
use super::multiscalar::is_sum_small_order;
use super::sha512::hash_batch;
use super::windows::Layout;
use super::*;
use crate::SignedMessage;
use crate::tests::{is_backend_supported, list_edge_encodings};

macro_rules! run_on_each_field {
    ($function:ident) => {
        let functions: [fn(); 3] =
            [$function::<FloatingRadix51<Avx2>>, $function::<FloatingRadix51<Avx512>>, $function::<Radix51>];
        for (name, function) in ["avx2", "avx512", "ifma"].into_iter().zip(functions) {
            if is_backend_supported(name) {
                function();
            }
        }
    };
}

fn check_digests<F: Field>() {
    let mut rng = StdRng::seed_from_u64(8);
    // The lengths cross each boundary of the padding, first with similar lengths in a vector and then with mixed ones.
    let lengths = (0..400).chain((0..403).map(|index| index * 157 % 400));
    let inputs: Vec<([u8; 32], [u8; 64], Vec<u8>)> =
        lengths.map(|length| (rng.random(), rng.random(), (0..length).map(|_| rng.random()).collect())).collect();
    let batch: Vec<_> =
        inputs.iter().map(|(key, signature, message)| SignedMessage { key, message, signature }).collect();
    let digests = hash_batch::<F::Vector>(&batch);
    for (index, (key, signature, message)) in inputs.iter().enumerate() {
        let expected = Sha512::digest([&signature[..32], key, message].concat());
        assert_eq!(digests[index], parse_words(&expected), "message {index} of {} bytes", message.len());
    }
}

#[test]
fn digests_match_sha2_at_every_length() {
    run_on_each_field!(check_digests);
}

fn check_decompression<F: Field>() {
    let mut rng = StdRng::seed_from_u64(6);
    let valid = parse_words(&EdwardsPoint::mul_base(&Scalar::ONE).compress().0);
    for (index, encoding) in list_edge_encodings().into_iter().chain((0..100).map(|_| rng.random())).enumerate() {
        let expected = CompressedEdwardsY(encoding).decompress();
        let (mut encodings, index) = ([valid; 37], index % 37);
        encodings[index] = parse_words(&encoding);
        let actual = decompress_points::<F>(&encodings);
        assert_eq!(actual.is_some(), expected.is_some(), "{encoding:?}");
        if let (Some(actual), Some(expected)) = (actual, expected) {
            let canonical = decompress_points::<F>(&[parse_words(&expected.compress().0)]).unwrap();
            assert_eq!(actual[index].0, canonical[0].0, "{encoding:?}");
        }
    }
}

#[test]
fn decompression_matches_dalek_in_every_lane() {
    run_on_each_field!(check_decompression);
}

fn check_extreme_scalars<F: Field>() {
    let mut rng = StdRng::seed_from_u64(7);
    let extremes = [Scalar::ZERO, Scalar::ONE, -Scalar::ONE, Scalar::from(u128::MAX), Scalar::from(1u128 << 127)];
    let mut scalars = [&extremes[..], &extremes, &[Scalar::from_bytes_mod_order(rng.random())]].concat();
    let mut points: Vec<_> = (0..11).map(|index| EdwardsPoint::mul_base(&Scalar::from(index / 2 + 1u64))).collect();
    points.push(EdwardsPoint::vartime_multiscalar_mul(&scalars, &points));
    scalars.push(-Scalar::ONE);
    let encodings: Vec<_> = points.iter().map(|point| parse_words(&point.compress().0)).collect();
    let table = decompress_points::<F>(&encodings).unwrap();
    // Layouts that were chosen for other term counts cover all window widths.
    for term_count in (0..14).map(|exponent| 1 << exponent) {
        let mut layout = Layout::choose_windows(term_count, 0, F::LANE_COUNT);
        layout.windows.iter_mut().for_each(|window| window.term_count = table.len());
        let mut biased: Vec<_> =
            scalars.iter().map(|scalar| layout.encode_long_scalar(parse_words(scalar.as_bytes()))).collect();
        assert!(is_sum_small_order::<F>(&table, &biased, &layout.windows), "term_count {term_count}");
        biased[0] = biased[1];
        assert!(!is_sum_small_order::<F>(&table, &biased, &layout.windows), "term_count {term_count}");
    }
}

#[test]
fn multiscalar_multiplication_handles_extreme_scalars_in_every_layout() {
    run_on_each_field!(check_extreme_scalars);
}
