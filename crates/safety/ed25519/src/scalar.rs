//! Sums of products modulo the group order l = 2^252 + [`ORDER_EXCESS`]. Integers are little-endian 64-bit words.

const ORDER: [u64; 4] = [0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0x0000000000000000, 0x1000000000000000];
const ORDER_EXCESS: [u64; 2] = [ORDER[0], ORDER[1]];
/// 2^(64 i) modulo l, for i = 4 to 10.
const WORD_WEIGHTS: [[u64; 4]; 7] = [
    [0xd6ec31748d98951d, 0xc6ef5bf4737dcf70, 0xfffffffffffffffe, 0x0fffffffffffffff],
    [0x5812631a5cf5d3ed, 0x93b8c838d39a5e06, 0xb2106215d086329a, 0x0ffffffffffffffe],
    [0x39822129a02a6271, 0xb64a7f435e4fdd95, 0x7ed9ce5a30a2c131, 0x02106215d086329a],
    [0x79daf520a00acb65, 0xe24babbe38d1d7a9, 0xb399411b7c309a3d, 0x0ed9ce5a30a2c131],
    [0xa40611e3449c0f01, 0xd00e1ba768859347, 0xceec73d217f5be65, 0x0399411b7c309a3d],
    [0xf98b4baa9c78f954, 0x0665e1db6eaba043, 0xcb5c63aa97a331b5, 0x0eec73d217f5be65],
    [0xe372e8efd301e8d4, 0xad24db5f36cabecd, 0xf2ee573e5a6e5f71, 0x0b5c63aa97a331b4],
];

pub fn decode_words<const COUNT: usize>(bytes: &[u8]) -> [u64; COUNT] {
    std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]))
}

pub fn is_canonical(words: &[u64; 4]) -> bool {
    words.iter().rev().lt(ORDER.iter().rev())
}

/// Adds `multiplier * value` to `sum`, which must be long enough for the result.
#[inline(always)]
fn add_multiple(sum: &mut [u64], multiplier: u64, value: &[u64]) {
    let mut carry = 0;
    for (index, word) in sum.iter_mut().enumerate() {
        (*word, carry) = multiplier.carrying_mul_add(value.get(index).copied().unwrap_or(0), *word, carry);
    }
}

/// Has room for 2^64 products of 128 and 512 bits, so each point's scalar is reduced only once.
#[derive(Default)]
pub struct ProductSum([u64; 11]);

impl ProductSum {
    #[inline(always)]
    pub fn add_product<const COUNT: usize>(&mut self, coefficient: u128, value: &[u64; COUNT]) {
        add_multiple(&mut self.0, coefficient as u64, value);
        add_multiple(&mut self.0[1..], (coefficient >> 64) as u64, value);
    }

    /// Returns the little-endian bytes of a congruent integer below 2^254.
    #[inline(always)]
    pub fn reduce_partially(&self) -> [u8; 32] {
        // Below 2^256 + 7 * 2^64 * l, and so below 2^319.
        let mut folded = [self.0[0], self.0[1], self.0[2], self.0[3], 0];
        for (word, weight) in self.0[4..].iter().zip(&WORD_WEIGHTS) {
            add_multiple(&mut folded, *word, weight);
        }
        // 2^252 is congruent to -ORDER_EXCESS. The subtrahend is below 2^192, so adding l keeps the result positive.
        let mut subtrahend = [0; 4];
        add_multiple(&mut subtrahend, folded[3] >> 60 | folded[4] << 4, &ORDER_EXCESS);
        add_multiple(&mut subtrahend[1..], folded[4] >> 60, &ORDER_EXCESS);
        let mut minuend = [folded[0], folded[1], folded[2], folded[3] & ((1 << 60) - 1)];
        add_multiple(&mut minuend, 1, &ORDER);
        let (mut bytes, mut borrow) = ([0; 32], false);
        for (index, chunk) in bytes.as_chunks_mut().0.iter_mut().enumerate() {
            let difference;
            (difference, borrow) = minuend[index].borrowing_sub(subtrahend[index], borrow);
            *chunk = difference.to_le_bytes();
        }
        bytes
    }
}

#[cfg(test)]
mod tests {
    use crypto_bigint::{NonZero, U128, U256, U512, U704};
    use proptest::prelude::*;

    use super::*;

    fn sample_words<const COUNT: usize>() -> impl Strategy<Value = [u64; COUNT]> {
        let sample_word = prop_oneof![Just(0), Just(u64::MAX), any::<u64>()];
        prop_oneof![1 => Just([u64::MAX; COUNT]), 9 => prop::array::uniform(sample_word)]
    }

    proptest! {
        #[test]
        fn a_reduced_sum_is_congruent_and_below_2_to_the_254(words in sample_words()) {
            let order = NonZero::new(U256::from_words(ORDER)).unwrap();
            let reduced = U256::from_le_slice(&ProductSum(words).reduce_partially());
            prop_assert!(reduced.bit_width() <= 254);
            prop_assert_eq!(reduced.rem_vartime(&order), U704::from_words(words).rem_vartime(&order));
        }

        #[test]
        fn a_product_is_added_exactly(mut words in sample_words(), coefficient in sample_words(), value in sample_words()) {
            words[10] >>= 1;
            let (mut sum, coefficient) = (ProductSum(words), U128::from_words(coefficient));
            sum.add_product(coefficient.into(), &value);
            let product = U512::from_words(value).resize::<11>().wrapping_mul(&coefficient);
            prop_assert_eq!(U704::from_words(sum.0), U704::from_words(words).wrapping_add(&product));
        }
    }
}
