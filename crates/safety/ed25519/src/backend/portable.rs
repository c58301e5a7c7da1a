//! One lane of 64-bit integers. The vector backends use it too, for the serial end of a verification.
//!
//! A term's words are below 2^51 + 2^18, and a factor's below 2^53.

use std::array::from_fn;

use super::{Backend, LaneIndexes, LaneMask, MAX_LANE_COUNT, MODULUS_WORDS, Operation, Record, WORD_MASK, unroll_loop};

#[derive(Clone, Copy)]
pub struct Portable;

/// Accepts any words, and returns a term.
#[inline(always)]
pub fn carry_words(words: &[u64; 5]) -> [u64; 5] {
    from_fn(|index| {
        (words[index] & WORD_MASK) + if index == 0 { 19 * (words[4] >> 51) } else { words[index - 1] >> 51 }
    })
}

/// Returns the representative in `0..p` of any words.
#[inline(always)]
pub fn reduce_words(words: &[u64; 5]) -> [u64; 5] {
    let mut words = carry_words(words);
    // The value is now below 2p, and is at least p exactly if adding 19 carries into bit 255.
    let mut carry = 19 * words.iter().fold(19, |carry, word| (word + carry) >> 51);
    for word in &mut words {
        (*word, carry) = ((*word + carry) & WORD_MASK, (*word + carry) >> 51);
    }
    words
}

/// A column is below 77 * 2^106, so its carry is below 2^62. The last carry is below 2^58.
#[inline(always)]
fn carry_columns(columns: [u128; 5]) -> [u64; 5] {
    let (mut words, mut carry) = ([0; 5], 0);
    for (word, column) in words.iter_mut().zip(columns) {
        let column = column + u128::from(carry);
        (*word, carry) = (column as u64 & WORD_MASK, (column >> 51) as u64);
    }
    let first_word = words[0] + 19 * carry;
    (words[0], words[1]) = (first_word & WORD_MASK, words[1] + (first_word >> 51));
    words
}

impl Backend for Portable {
    const LANE_COUNT: usize = 1;
    type Vector = u64;

    #[inline(always)]
    fn run_vectorized<T>(self, function: impl FnOnce() -> T) -> T {
        function()
    }

    #[inline(always)]
    fn broadcast_word(self, word: u64) -> u64 {
        word
    }

    #[inline(always)]
    fn load_lanes(self, lanes: &[u64; MAX_LANE_COUNT]) -> u64 {
        lanes[0]
    }

    #[inline(always)]
    fn store_lanes(self, vector: u64) -> [u64; MAX_LANE_COUNT] {
        [vector; MAX_LANE_COUNT]
    }

    #[inline(always)]
    fn select_lanes(self, mask: LaneMask, if_set: u64, if_clear: u64) -> u64 {
        std::hint::select_unpredictable(mask & 1 == 1, if_set, if_clear)
    }

    #[inline(always)]
    fn gather_records(self, records: &[Record], indexes: &LaneIndexes) -> [[u64; 5]; 4] {
        from_fn(|coordinate| records[indexes[0]].0.as_chunks().0[coordinate])
    }

    #[inline(always)]
    fn scatter_records(self, coordinates: &[[u64; 5]; 4], records: &mut [Record], indexes: &LaneIndexes) {
        records[indexes[0]].0.copy_from_slice(coordinates.as_flattened());
    }

    #[inline(always)]
    fn combine_vectors(self, operation: Operation, left: u64, right: u64) -> u64 {
        match operation {
            Operation::Add => left.wrapping_add(right),
            Operation::And => left & right,
            Operation::Or => left | right,
            Operation::Xor => left ^ right,
            Operation::ShiftLeft => left << right,
            Operation::ShiftRight => left >> right,
        }
    }

    #[inline(always)]
    fn add_terms(self, left: &[u64; 5], right: &[u64; 5]) -> [u64; 5] {
        from_fn(|index| left[index] + right[index])
    }

    #[inline(always)]
    fn subtract_terms(self, left: &[u64; 5], right: &[u64; 5]) -> [u64; 5] {
        from_fn(|index| left[index] + 2 * MODULUS_WORDS[index] - right[index])
    }

    #[inline(always)]
    fn multiply_factors(self, left: &[u64; 5], right: &[u64; 5]) -> [u64; 5] {
        let mut columns = [0; 5];
        unroll_loop!(column in [0, 1, 2, 3, 4] {
            unroll_loop!(i in [0, 1, 2, 3, 4] {
                let multiplier = right[(column + 5 - i) % 5] * if i > column { 19 } else { 1 };
                columns[column] += u128::from(left[i]) * u128::from(multiplier);
            });
        });
        carry_columns(columns)
    }

    #[inline(always)]
    fn square_factor(self, factor: &[u64; 5]) -> [u64; 5] {
        let mut columns = [0; 5];
        unroll_loop!(column in [0, 1, 2, 3, 4] {
            unroll_loop!(i in [0, 1, 2, 3, 4] {
                let j = (column + 5 - i) % 5;
                if i <= j {
                    let left = factor[i] * if i < j { 2 } else { 1 };
                    let right = factor[j] * if i > column { 19 } else { 1 };
                    columns[column] += u128::from(left) * u128::from(right);
                }
            });
        });
        carry_columns(columns)
    }

    #[inline(always)]
    fn convert_to_factor(self, term: &[u64; 5]) -> [u64; 5] {
        *term
    }

    #[inline(always)]
    fn convert_to_term(self, factor: &[u64; 5]) -> [u64; 5] {
        carry_words(factor)
    }
}
