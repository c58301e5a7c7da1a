//! The division of scalars into windows of signed digits.
//!
//! A window of w bits with the value v stands for the digit v - 2^(w-1). A scalar is therefore stored with a bias,
//! which has the top bit of every window set, and each digit is independent of the others.

use std::ops::Range;

use super::scalar::add_words;
use super::vector::Words;

/// The bits of the random coefficients. Every term has digits here.
const LOW_BITS: Range<usize> = 0..128;
/// Only the keys and the base point have digits here. A scalar is below 1.01 * 2^252, and with windows of 2 bits or
/// more the bias is below 2.67 * 2^252, so their sum has 254 bits.
const HIGH_BITS: Range<usize> = 128..254;
/// These counts give windows of 2 to 11 bits.
const WINDOW_COUNTS: Range<usize> = 12..64;

/// A biased scalar in little-endian order, padded so that 4 bytes can be read at any window.
pub(super) type BiasedScalar = [u8; 36];

#[derive(Clone, Copy)]
pub(super) struct Window {
    offset: usize,
    pub(super) width: usize,
    /// Only the first `term_count` terms have a digit in this window.
    pub(super) term_count: usize,
}

impl Window {
    /// Returns the largest absolute value of a digit.
    pub(super) fn get_bucket_count(self) -> usize {
        1 << (self.width - 1)
    }

    #[inline(always)]
    pub(super) fn get_digit(self, scalar: &BiasedScalar) -> i32 {
        let start = self.offset / 8 % 32;
        let bits = u32::from_le_bytes([scalar[start], scalar[start + 1], scalar[start + 2], scalar[start + 3]]);
        (bits >> (self.offset % 8) & ((1 << self.width) - 1)) as i32 - self.get_bucket_count() as i32
    }
}

pub(super) struct Layout {
    /// In ascending order. The numbers of low and of high windows are both multiples of the lane count.
    pub(super) windows: Vec<Window>,
    bias: Words,
}

impl Layout {
    /// The terms with full-length scalars come first, and those with 128-bit scalars after them.
    pub(super) fn choose_windows(long_count: usize, short_count: usize, lane_count: usize) -> Self {
        let mut windows = divide_bits(LOW_BITS, long_count + short_count, lane_count);
        windows.extend(divide_bits(HIGH_BITS, long_count, lane_count));
        let mut bias = [0; 4];
        for window in &windows {
            let top_bit = window.offset + window.width - 1;
            bias[top_bit / 64] |= 1 << (top_bit % 64);
        }
        Self { windows, bias }
    }

    /// Requires `scalar` < L.
    pub(super) fn encode_long_scalar(&self, scalar: Words) -> BiasedScalar {
        encode_words(add_words(scalar, self.bias))
    }

    /// Interprets `bits` as the low windows of a biased scalar. Returns that scalar, the absolute value that it stands
    /// for, and whether the value is negative. Distinct `bits` give distinct values.
    pub(super) fn decode_short_scalar(&self, bits: u128) -> (BiasedScalar, u128, bool) {
        let bias = u128::from(self.bias[1]) << 64 | u128::from(self.bias[0]);
        (encode_words([bits as u64, (bits >> 64) as u64, 0, 0]), bits.abs_diff(bias), bits < bias)
    }
}

fn encode_words(words: Words) -> BiasedScalar {
    let mut bytes = [0; 36];
    bytes[..32].copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
    bytes
}

/// Divides `bits` into the number of windows that costs the fewest vector multiplications.
fn divide_bits(bits: Range<usize>, term_count: usize, lane_count: usize) -> Vec<Window> {
    let bit_count = bits.len();
    let estimate_cost = |&window_count: &usize| {
        let wide_group_count = (bit_count % window_count).div_ceil(lane_count);
        let group_count = window_count / lane_count;
        let bucket_count = (group_count + wide_group_count) << (bit_count / window_count - 1);
        7 * term_count * group_count + 11 * (bucket_count - group_count) + 3 * window_count
    };
    let window_counts = WINDOW_COUNTS.filter(|window_count| window_count % lane_count == 0);
    let window_count = window_counts.min_by_key(estimate_cost).expect("lane_count is 4 or 8");
    let get_offset =
        |index: usize| bits.start + index * (bit_count / window_count) + index.min(bit_count % window_count);
    (0..window_count)
        .map(|index| Window { offset: get_offset(index), width: get_offset(index + 1) - get_offset(index), term_count })
        .collect()
}
