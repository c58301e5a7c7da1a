//! Usable keys (V18), decided from the `y` coordinate alone.

#![deny(clippy::arithmetic_side_effects, clippy::indexing_slicing, clippy::unwrap_used, clippy::expect_used)]

use ruint::aliases::U256;
use ruint::uint;

use crate::records::Key;

const PRIME: U256 = uint!(0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed_U256);
const CURVE_D: U256 = uint!(0x52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4dca135978a3_U256);

pub fn is_usable_key(key: &Key) -> bool {
    let mut y = U256::from_le_bytes(*key);
    y.set_bit(255, false);
    // The points of order 4 have y = 0.
    if y >= PRIME || y.is_zero() {
        return false;
    }
    // x² = numerator / denominator, and the denominator is never 0.
    let y_squared = y.mul_mod(y, PRIME);
    let numerator = y_squared.add_mod(PRIME.wrapping_sub(U256::ONE), PRIME);
    let denominator = CURVE_D.mul_mod(y_squared, PRIME).add_mod(U256::ONE, PRIME);
    // A point has order 8 exactly if its double has y = 0, which means x² + y² = 0.
    let has_order_8 = y_squared.mul_mod(denominator, PRIME).add_mod(numerator, PRIME).is_zero();
    // The quotient is a square exactly if the product is. It is 0 for the points of order 1 and 2.
    !has_order_8 && is_nonzero_square(numerator.mul_mod(denominator, PRIME))
}

/// Computes the Jacobi symbol of `value` over `PRIME` by the binary algorithm, and returns whether it is 1.
fn is_nonzero_square(mut value: U256) -> bool {
    let (mut modulus, mut is_positive) = (PRIME, true);
    while !value.is_zero() {
        let shift = value.trailing_zeros();
        value = value.wrapping_shr(shift);
        // The symbol of 2 is -1 if the modulus is 3 or 5 modulo 8.
        is_positive ^= (shift & 1 == 1) & (modulus.bit(1) != modulus.bit(2));
        if value < modulus {
            // Quadratic reciprocity: the sign changes if both are 3 modulo 4.
            is_positive ^= value.bit(1) & modulus.bit(1);
            (value, modulus) = (modulus, value);
        }
        value = value.wrapping_sub(modulus);
    }
    is_positive && modulus == U256::ONE
}
