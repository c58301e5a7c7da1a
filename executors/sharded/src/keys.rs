//! Usable keys (V18), decided from the `y` coordinate alone.

#![deny(clippy::arithmetic_side_effects, clippy::indexing_slicing, clippy::unwrap_used, clippy::expect_used)]

use crypto_bigint::{JacobiSymbol, Odd, U256};

use crate::records::Key;

const PRIME: Odd<U256> = Odd::<U256>::from_be_hex("7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed");
const CURVE_D: U256 = U256::from_be_hex("52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4dca135978a3");

pub fn is_usable_key(key: &Key) -> bool {
    let modulus = PRIME.as_nz_ref();
    let y = U256::from_le_slice(key).bitand(&U256::MAX.shr_vartime(1));
    // The points of order 4 have y = 0.
    if y >= *PRIME.as_ref() || y == U256::ZERO {
        return false;
    }
    // x² = numerator / denominator, and the denominator is never 0.
    let y_squared = y.mul_mod_vartime(&y, modulus);
    let numerator = y_squared.sub_mod(&U256::ONE, modulus);
    let denominator = CURVE_D.mul_mod_vartime(&y_squared, modulus).add_mod(&U256::ONE, modulus);
    // A point has order 8 exactly if its double has y = 0, which means x² + y² = 0.
    let has_order_8 = y_squared.mul_mod_vartime(&denominator, modulus).add_mod(&numerator, modulus) == U256::ZERO;
    // The quotient and the product have the same symbol. It is 0 for x = 0: the points of order 1 and 2.
    let symbol = numerator.mul_mod_vartime(&denominator, modulus).jacobi_symbol_vartime(&PRIME);
    !has_order_8 && matches!(symbol, JacobiSymbol::One)
}
