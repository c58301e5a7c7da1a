//! Recovers points from their encodings (RFC 8032, 5.1.3), with one square root in each lane.
//! As ZIP-215 requires, y may be p or more, and x = 0 may have either sign.

use std::array::from_fn;

use crate::backend::{Backend, LaneMask, Record};
use crate::field::{D, Factor, HALF, ONE, SQRT_MINUS_ONE, Term, ZERO, decode_integer, raise_to_root_exponent};
use crate::point::Addend;

pub type Encoding = [u8; 32];

/// Returns a normalized [`Addend`] for each encoding, then padding up to a multiple of the lane count.
/// Returns `None` if an encoding is not a point.
pub fn decompress_points<B: Backend>(backend: B, encodings: &[Encoding]) -> Option<Vec<Record>> {
    let mut records = vec![Record::default(); encodings.len().next_multiple_of(B::LANE_COUNT)];
    let mut chunks = encodings.chunks(2 * B::LANE_COUNT).zip(records.chunks_mut(2 * B::LANE_COUNT));
    let are_valid = chunks.all(|(encodings, records)| {
        backend.run_vectorized(
            #[inline(always)]
            || match encodings.split_at_checked(B::LANE_COUNT) {
                Some((first, second)) if !second.is_empty() => decompress_vectors(backend, [first, second], records),
                _ => decompress_vectors(backend, [encodings], records),
            },
        )
    });
    are_valid.then_some(records)
}

/// An unused lane has y = 0, which is a point.
#[inline(always)]
fn decompress_vectors<B: Backend, const COUNT: usize>(
    backend: B,
    encodings: [&[Encoding]; COUNT],
    records: &mut [Record],
) -> bool {
    let (zero, one) = (Term::broadcast_integer(backend, &ZERO), Term::broadcast_integer(backend, &ONE));
    let (d, half) = (Factor::broadcast_integer(backend, &D), Factor::broadcast_integer(backend, &HALF));
    // x^2 = u / v.
    let [mut y, mut u, mut v, mut products] = [[one.to_factor(); COUNT]; 4];
    for index in 0..COUNT {
        y[index] = Term::load_integers(backend, encodings[index].iter().map(decode_integer)).to_factor();
        let y_squared = y[index].compute_square();
        (u[index], v[index]) = (y_squared - one, y_squared.to_factor() * d + one);
        products[index] = (u[index] * v[index]).to_factor();
    }
    let powers = raise_to_root_exponent(products);
    for index in 0..COUNT {
        // v root^2 = u (u v)^((p - 1) / 4), which is u or -u exactly if u / v is a square.
        let root = (u[index] * powers[index]).to_factor();
        let (actual_u, expected_u) = (root.compute_square().to_factor() * v[index], u[index].to_term());
        let correct_lanes = (actual_u - expected_u).find_zero_lanes();
        if (correct_lanes | (actual_u + expected_u).find_zero_lanes()).count_ones() as usize != B::LANE_COUNT {
            return false;
        }
        let rotated_root = (root * Factor::broadcast_integer(backend, &SQRT_MINUS_ONE)).to_factor();
        let root = Factor::select_lanes(correct_lanes, &root, &rotated_root).to_term();
        let sign_bits = encodings[index].iter().rfold(0, |mask: LaneMask, encoding| mask << 1 | encoding[31] >> 7);
        let negated_lanes = root.find_lanes(|integer| integer[0] & 1 == 1) ^ sign_bits;
        let x = Factor::select_lanes(negated_lanes, &(zero - root), &root.to_factor());
        let (half_x, half_y) = (x * half, y[index] * half);
        let scaled_t = ((x * y[index]).to_factor() * d).to_factor();
        let addend = Addend { sum: half_y + half_x, difference: half_y - half_x, scaled_t, doubled_z: one.to_factor() };
        addend.scatter_records(records, &from_fn(|lane| index * B::LANE_COUNT + lane));
    }
    true
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::edwards::CompressedEdwardsY;

    use super::*;
    use crate::backend::portable::Portable;
    #[cfg(target_arch = "x86_64")]
    use crate::backend::{avx2::Avx2, ifma::Ifma};

    /// A test of whole signatures cannot show this: the equation almost never holds for a point that is off the curve.
    fn check_backend<B: Backend>(backend: B) {
        for byte in 0..=u8::MAX {
            let expected = CompressedEdwardsY([byte; 32]).decompress().is_some();
            for length in 1..=3 * B::LANE_COUNT {
                let mut encodings = vec![[0; 32]; length];
                encodings[usize::from(byte) % length] = [byte; 32];
                assert_eq!(decompress_points(backend, &encodings).is_some(), expected, "byte {byte}, length {length}");
            }
        }
    }

    #[test]
    fn exactly_the_encodings_of_points_are_accepted_in_every_lane() {
        check_backend(Portable);
        #[cfg(target_arch = "x86_64")]
        {
            Avx2::detect_support().into_iter().for_each(check_backend);
            Ifma::detect_support().into_iter().for_each(check_backend);
        }
    }
}
