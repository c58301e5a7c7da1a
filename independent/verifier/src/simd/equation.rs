//! The batch equation: 8 * sum(z * (R + k * A - s * B)) is the identity, with a random z for each signature.

use std::collections::HashMap;

use rand::RngExt;

use super::decompress::decompress_points;
use super::field::Field;
use super::multiscalar::is_sum_small_order;
use super::scalar::{add_product, is_canonical, negate_if, reduce_wide};
use super::sha512::hash_batch;
use super::vector::Words;
use super::windows::Layout;
use crate::SignedMessage;

/// The encoding of B: y = 4/5, and x is even.
const BASE_POINT: Words = [0x6666666666666658, 0x6666666666666666, 0x6666666666666666, 0x6666666666666666];

pub(super) fn verify_batch<F: Field>(batch: &[SignedMessage<'_>]) -> bool {
    // The terms are B, each distinct key, and each R.
    let mut encodings = Vec::with_capacity(1 + 2 * batch.len());
    encodings.push(BASE_POINT);
    let key_indices = append_distinct_keys(batch, &mut encodings);
    let long_count = encodings.len();
    encodings.extend(batch.iter().map(|signed| parse_words(&signed.signature[..32])));
    let layout = Layout::choose_windows(long_count, batch.len(), F::LANE_COUNT);

    let mut rng = rand::rng();
    // Each product is below 2^381, so the sums are reduced only once.
    let mut long_scalars = vec![[0; 8]; long_count];
    let mut scalars = vec![[0; _]; encodings.len()];
    let inputs = batch.iter().zip(hash_batch::<F::Vector>(batch)).zip(key_indices);
    for (((signed, digest), key_index), biased_z) in inputs.zip(&mut scalars[long_count..]) {
        let s = parse_words(&signed.signature[32..]);
        if !is_canonical(&s) {
            return false;
        }
        let k = reduce_wide(&digest);
        let (absolute_z, is_z_negative);
        (*biased_z, absolute_z, is_z_negative) = layout.decode_short_scalar(rng.random());
        add_product(&mut long_scalars[0], &negate_if(s, !is_z_negative), absolute_z);
        add_product(&mut long_scalars[key_index], &negate_if(k, is_z_negative), absolute_z);
    }
    for (biased, scalar) in scalars.iter_mut().zip(&long_scalars) {
        *biased = layout.encode_long_scalar(reduce_wide(scalar));
    }
    decompress_points::<F>(&encodings).is_some_and(|points| is_sum_small_order::<F>(&points, &scalars, &layout.windows))
}

/// Returns for each signature the index of its key in `encodings`.
fn append_distinct_keys(batch: &[SignedMessage<'_>], encodings: &mut Vec<Words>) -> Vec<usize> {
    let mut indices = HashMap::with_capacity(batch.len());
    let get_index = |signed: &SignedMessage<'_>| {
        *indices.entry(*signed.key).or_insert_with(|| {
            encodings.push(parse_words(signed.key));
            encodings.len() - 1
        })
    };
    batch.iter().map(get_index).collect()
}

pub(super) fn parse_words<const N: usize>(bytes: &[u8]) -> [u64; N] {
    let (words, _) = bytes.as_chunks();
    std::array::from_fn(|index| u64::from_le_bytes(words[index]))
}
