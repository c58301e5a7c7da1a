//! Integers modulo the group order L = 2^252 + c, where c has 125 bits.

use super::vector::Words;

const ORDER: Words = [0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60];
const ORDER_EXCESS: u128 = (ORDER[1] as u128) << 64 | ORDER[0] as u128;

/// A 512-bit integer, least significant word first.
pub(super) type WideWords = [u64; 8];

pub(super) fn is_canonical(value: &Words) -> bool {
    value.iter().rev().lt(ORDER.iter().rev())
}

/// Returns L - `value` if `is_negated`, and otherwise `value`. Requires `value` <= L.
pub(super) fn negate_if(value: Words, is_negated: bool) -> Words {
    [value, subtract_words(ORDER, value)][usize::from(is_negated)]
}

/// Adds `left * right` to `sum`, which must stay below 2^512. `N` is at most 5.
#[inline(always)]
pub(super) fn add_product<const N: usize>(sum: &mut WideWords, left: &[u64; N], right: u128) {
    for (shift, factor) in [right as u64, (right >> 64) as u64].into_iter().enumerate() {
        let mut carry = 0;
        for (index, word) in sum[shift..].iter_mut().enumerate() {
            (*word, carry) = left.get(index).unwrap_or(&0).carrying_mul_add(factor, *word, carry);
        }
    }
}

/// Returns `value` modulo L.
pub(super) fn reduce_wide(value: &WideWords) -> Words {
    // Since 2^252 = -c, each split negates the rest, which shrinks to 385, 258 and 131 bits.
    let (first, rest) = split_and_fold(value);
    let (second, rest) = split_and_fold(&rest);
    let (third, [a, b, c, d, ..]) = split_and_fold(&rest);
    let positive = add_words(add_words(first, third), add_words(ORDER, ORDER));
    let mut result = subtract_words(positive, add_words(second, [a, b, c, d]));
    while !is_canonical(&result) {
        result = subtract_words(result, ORDER);
    }
    result
}

/// Returns the low 252 bits of `value`, and c times the other bits.
#[inline(always)]
fn split_and_fold(value: &WideWords) -> (Words, WideWords) {
    let high: [u64; 5] = std::array::from_fn(|index| value[index + 3] >> 60 | value.get(index + 4).unwrap_or(&0) << 4);
    let mut folded = [0; 8];
    add_product(&mut folded, &high, ORDER_EXCESS);
    ([value[0], value[1], value[2], value[3] & ((1 << 60) - 1)], folded)
}

/// Requires a sum below 2^256.
pub(super) fn add_words(mut left: Words, right: Words) -> Words {
    let mut carry = false;
    for (word, other) in left.iter_mut().zip(right) {
        (*word, carry) = word.carrying_add(other, carry);
    }
    debug_assert!(!carry);
    left
}

/// Requires `left` >= `right`.
fn subtract_words(mut left: Words, right: Words) -> Words {
    let mut borrow = false;
    for (word, other) in left.iter_mut().zip(right) {
        (*word, borrow) = word.borrowing_sub(other, borrow);
    }
    debug_assert!(!borrow);
    left
}

#[cfg(test)]
mod tests {
    use num_bigint::BigUint;
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::tests::{convert_words, get_group_order};

    fn generate_words<const N: usize>(rng: &mut StdRng) -> [u64; N] {
        std::array::from_fn(|_| [0, 1, u64::MAX, 1 << 60, (1 << 60) - 1, rng.random()][rng.random_range(0..6)])
    }

    #[test]
    fn reduction_matches_big_integers() {
        let (mut rng, order) = (StdRng::seed_from_u64(1), get_group_order());
        let mut values = vec![BigUint::ZERO, (BigUint::from(1u8) << 512) - 1u8];
        values.extend((0..20_000).map(|_| convert_words(&generate_words::<8>(&mut rng))));
        for shift in 0..260 {
            let multiple: BigUint = &order << shift;
            values.extend([&multiple - 1u8, &multiple + 1u8, multiple]);
        }
        for value in values {
            let digits = value.to_u64_digits();
            let words = std::array::from_fn(|index| digits.get(index).copied().unwrap_or(0));
            assert_eq!(convert_words(&reduce_wide(&words)), &value % &order, "value {value:x}");
        }
    }

    #[test]
    fn product_matches_big_integers() {
        let mut rng = StdRng::seed_from_u64(2);
        for _ in 0..20_000 {
            let (mut sum, left, right) =
                (generate_words(&mut rng), generate_words::<4>(&mut rng), generate_words::<2>(&mut rng));
            sum[7] >>= 1;
            let expected = convert_words(&sum) + convert_words(&left) * convert_words(&right);
            add_product(&mut sum, &left, u128::from(right[1]) << 64 | u128::from(right[0]));
            assert_eq!(convert_words(&sum), expected);
        }
    }
}
