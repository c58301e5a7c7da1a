//! Key usability (V18), decided from the y coordinate alone.

use crate::records::Key;
use crypto_bigint::{Limb, NonZero, U256};

const PRIME: U256 = U256::from_be_hex("7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed");
/// `d = -D_NUMERATOR / D_DENOMINATOR`.
const D_NUMERATOR: U256 = U256::from_u32(121_665);
const D_DENOMINATOR: U256 = U256::from_u32(121_666);

fn multiply_elements(left: &U256, right: &U256) -> U256 {
    let product = left.mul_mod_special(right, Limb::from_u32(38)); // Modulo 2^256 - 38, which is twice `PRIME`.
    if product < PRIME { product } else { product.wrapping_sub(&PRIME) }
}

fn subtract_elements(left: &U256, right: &U256) -> U256 {
    left.sub_mod(right, &const { NonZero::<U256>::new_unwrap(PRIME) })
}

pub fn is_usable_key(key: &Key) -> bool {
    let y = U256::from_le_slice(key) & U256::MAX.shr_vartime(1);
    if y >= PRIME || y == U256::ZERO {
        return false; // y = 0 has order 4.
    }
    // x² = numerator / denominator, both scaled by `D_DENOMINATOR`. The denominator is never 0.
    let y_squared = multiply_elements(&y, &y);
    let numerator = multiply_elements(&D_DENOMINATOR, &subtract_elements(&y_squared, &U256::ONE));
    let denominator = subtract_elements(&D_DENOMINATOR, &multiply_elements(&D_NUMERATOR, &y_squared));
    // A point has order 8 if its double has y = 0, which means x² = -y². Orders 1 and 2 have x = 0.
    let has_order_8 = multiply_elements(&y_squared, &denominator) == subtract_elements(&U256::ZERO, &numerator);
    !has_order_8 && is_nonzero_square(&multiply_elements(&numerator, &denominator))
}

/// Returns the high and the low half of `value`, which compare like `value`.
fn split_halves(value: &U256) -> (u128, u128) {
    let [word0, word1, word2, word3] = value.to_words().map(u128::from);
    (word3 << 64 | word2, word1 << 64 | word0)
}

/// Computes the Jacobi symbol with the binary algorithm, which needs no multiplication.
fn is_nonzero_square(element: &U256) -> bool {
    let (mut value, mut modulus) = (split_halves(element), split_halves(&PRIME));
    let mut is_negative = false;
    while value != (0, 0) {
        if value.1 == 0 {
            value = (0, value.0); // 2^128 is a square.
        }
        let shift = value.1.trailing_zeros();
        value = (value.0 >> shift, value.1 >> shift | value.0 << 1 << (127 - shift));
        is_negative ^= (shift % 2 == 1) & matches!(modulus.1 % 8, 3 | 5);
        if value < modulus {
            std::mem::swap(&mut value, &mut modulus);
            is_negative ^= value.1 & modulus.1 & 2 != 0;
        }
        let (low, borrow) = value.1.overflowing_sub(modulus.1);
        value = (value.0 - modulus.0 - u128::from(borrow), low);
    }
    modulus == (0, 1) && !is_negative
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jacobi_symbol_separates_squares_from_their_doubles() {
        assert!(!is_nonzero_square(&U256::ZERO));
        let powers_of_two = (0..255).map(|exponent| U256::ONE.shl_vartime(exponent));
        let scattered = std::iter::successors(Some(D_NUMERATOR), |root| Some(multiply_elements(root, &D_DENOMINATOR)));
        for root in powers_of_two.chain(scattered.take(20_000)) {
            // Modulo `PRIME`, -1 is a square and 2 is not.
            let square = multiply_elements(&root, &root);
            for square in [square, subtract_elements(&U256::ZERO, &square)] {
                assert!(is_nonzero_square(&square), "{square}");
                assert!(!is_nonzero_square(&multiply_elements(&square, &U256::from_u32(2))), "{square}");
            }
        }
    }
}
