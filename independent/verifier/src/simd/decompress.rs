//! Point decompression under ZIP-215: y may be p or more, and x = 0 may have either sign.

use super::field::{Field, ONE, ZERO};
use super::point::{AffinePoint, D, TWO_D};
use super::vector::Words;

const SQRT_MINUS_ONE: Words = [0xc4ee1b274a0ea0b0, 0x2f431806ad2fe478, 0x2b4d00993dfbd7a7, 0x2b8324804fc1df0b];

/// The number of vectors whose exponentiations are interleaved, to hide the latency of each squaring.
const CHAIN_COUNT: usize = 4;

/// Returns the points in the order of `encodings`, or `None` if any encoding is not on the curve.
pub(super) fn decompress_points<F: Field>(encodings: &[Words]) -> Option<Vec<AffinePoint>> {
    let mut points = Vec::with_capacity(encodings.len());
    let chunks = encodings.chunks_exact(CHAIN_COUNT * F::LANE_COUNT);
    let remainder = chunks.remainder();
    for chunk in chunks {
        with_features!(F, decompress_chunk::<F, CHAIN_COUNT>(chunk, &mut points))?;
    }
    for chunk in remainder.chunks(F::LANE_COUNT) {
        with_features!(F, decompress_chunk::<F, 1>(chunk, &mut points))?;
    }
    Some(points)
}

/// Solves x^2 = u/v, where u = y^2 - 1 and v = dy^2 + 1, which is never zero.
#[inline(always)]
fn decompress_chunk<F: Field, const N: usize>(encodings: &[Words], points: &mut Vec<AffinePoint>) -> Option<()> {
    let one = F::load_constant(&ONE);
    let (mut y, mut u, mut v) = ([one; N], [one; N], [one; N]);
    for (chain, encodings) in encodings.chunks(F::LANE_COUNT).enumerate() {
        y[chain] = F::load_lanes(|lane| encodings.get(lane).unwrap_or(&ONE));
        let y_squared = y[chain].square();
        u[chain] = y_squared.subtract(&one).reduce();
        v[chain] = y_squared.multiply(&F::load_constant(&D)).add(&one).reduce();
    }
    // This root satisfies v * root^2 = u * (uv)^((p-1)/4), which is u or -u exactly if u/v is a square.
    let roots = multiply_chains(&u, &raise_to_root_exponent(&multiply_chains(&u, &v)));
    for (chain, encodings) in encodings.chunks(F::LANE_COUNT).enumerate() {
        let check = roots[chain].square().multiply(&v[chain]);
        let (differences, sums) = (check.subtract(&u[chain]).encode_lanes(), check.add(&u[chain]).encode_lanes());
        if (0..encodings.len()).any(|lane| differences[lane] != ZERO && sums[lane] != ZERO) {
            return None;
        }
        let factors = F::load_lanes(|lane| if differences[lane] == ZERO { &ONE } else { &SQRT_MINUS_ONE });
        append_points(&roots[chain].multiply(&factors), &y[chain], encodings, points);
    }
    Some(())
}

/// Appends (x, y) or (-x, y), as the sign bit of each encoding requires.
#[inline(always)]
fn append_points<F: Field>(x: &F, y: &F, encodings: &[Words], points: &mut Vec<AffinePoint>) {
    let product = x.multiply(y).multiply(&F::load_constant(&TWO_D));
    let rows = [
        y.add(x).encode_lanes(),
        y.subtract(x).encode_lanes(),
        product.encode_lanes(),
        F::create_zero().subtract(&product).encode_lanes(),
    ];
    for (lane, (encoding, x)) in encodings.iter().zip(x.encode_lanes()).enumerate() {
        let negation = usize::from(x[0] & 1 != encoding[3] >> 63);
        points.push(AffinePoint(std::array::from_fn(|row| rows[row ^ negation][lane])));
    }
}

/// Raises to the power (p - 5) / 8 = 2^252 - 3. `ones_n` is the power 2^n - 1.
#[inline(always)]
fn raise_to_root_exponent<F: Field, const N: usize>(base: &[F; N]) -> [F; N] {
    let ones_2 = square_and_multiply(base, 1, base);
    let ones_4 = square_and_multiply(&ones_2, 2, &ones_2);
    let ones_5 = square_and_multiply(&ones_4, 1, base);
    let ones_10 = square_and_multiply(&ones_5, 5, &ones_5);
    let ones_20 = square_and_multiply(&ones_10, 10, &ones_10);
    let ones_25 = square_and_multiply(&ones_20, 5, &ones_5);
    let ones_50 = square_and_multiply(&ones_25, 25, &ones_25);
    let ones_100 = square_and_multiply(&ones_50, 50, &ones_50);
    let ones_125 = square_and_multiply(&ones_100, 25, &ones_25);
    let ones_250 = square_and_multiply(&ones_125, 125, &ones_125);
    square_and_multiply(&ones_250, 2, base)
}

/// Returns `base^(2^squaring_count) * factor`.
#[inline(always)]
fn square_and_multiply<F: Field, const N: usize>(base: &[F; N], squaring_count: usize, factor: &[F; N]) -> [F; N] {
    with_features!(F, {
        let mut powers = *base;
        for _ in 0..squaring_count {
            for power in &mut powers {
                power.square_in_place();
            }
        }
        multiply_chains(&powers, factor)
    })
}

#[inline(always)]
fn multiply_chains<F: Field, const N: usize>(left: &[F; N], right: &[F; N]) -> [F; N] {
    let mut products = *left;
    for (product, factor) in products.iter_mut().zip(right) {
        *product = product.multiply(factor);
    }
    products
}
