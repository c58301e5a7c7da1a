//! The batch equation of ZIP-215: 8 (sum of z R + sum of z h A - (sum of z s) B) = 0, with a random z for each signature.

use crate::SignedMessage;
use crate::backend::Backend;
use crate::challenge::compute_challenges;
use crate::decompression::{Encoding, decompress_points};
use crate::multiscalar::{Scalar, sum_multiples};
use crate::scalar::{ProductSum, decode_words, is_canonical};

/// -B: y = 4 / 5, and x is odd.
const NEGATED_BASE_POINT: Encoding = {
    let mut encoding = [0x66; 32];
    (encoding[0], encoding[31]) = (0x58, 0xe6);
    encoding
};

pub fn verify_equation<B: Backend>(backend: B, messages: &[SignedMessage]) -> bool {
    // Signed digits need a clear highest bit. An invalid batch passes with a probability of at most 2^-127.
    let mut coefficients = vec![0_u128; messages.len()];
    rand::fill(&mut coefficients[..]);
    coefficients.iter_mut().for_each(|coefficient| *coefficient >>= 1);

    // Equal keys become adjacent and share one term. Keys with equal prefixes may interleave, which costs only time.
    let read_key_prefix = |message: &SignedMessage| u64::from_le_bytes(message.key.as_chunks().0[0]);
    let mut order: Vec<(u64, usize)> = messages.iter().map(read_key_prefix).zip(0..).collect();
    order.sort_unstable_by_key(|(prefix, _)| *prefix);

    let max_point_count = 2 * messages.len() + 1;
    let (mut encodings, mut scalars) = (Vec::with_capacity(max_point_count), Vec::with_capacity(max_point_count));
    let (challenges, mut response_sum) = (compute_challenges(backend, messages), ProductSum::default());
    for run in order.chunk_by(|left, right| left.0 == right.0 && messages[left.1].key == messages[right.1].key) {
        let mut challenge_sum = ProductSum::default();
        for &(_, index) in run {
            let response = decode_words(&messages[index].signature[32..]);
            if !is_canonical(&response) {
                return false;
            }
            response_sum.add_product(coefficients[index], &response);
            challenge_sum.add_product(coefficients[index], &challenges[index]);
        }
        encodings.push(*messages[run[0].1].key);
        scalars.push(Scalar::from_bytes(&challenge_sum.reduce_partially()));
    }
    encodings.push(NEGATED_BASE_POINT);
    scalars.push(Scalar::from_bytes(&response_sum.reduce_partially()));
    let long_count = scalars.len();
    encodings.extend(messages.iter().map(|message| message.signature.as_chunks::<32>().0[0]));
    scalars.extend(coefficients.iter().map(|coefficient| Scalar::from_bytes(&coefficient.to_le_bytes())));

    let Some(points) = decompress_points(backend, &encodings) else { return false };
    sum_multiples(backend, &points, &scalars, long_count).double_repeatedly(3).is_identity()
}
