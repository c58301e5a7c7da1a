//! The usable-key test (V18), on the formally verified field arithmetic of `fiat-crypto`.

use fiat_crypto::curve25519_64::{
    fiat_25519_add, fiat_25519_carry, fiat_25519_carry_mul, fiat_25519_carry_square, fiat_25519_from_bytes,
    fiat_25519_loose_field_element as LooseElement, fiat_25519_sub, fiat_25519_tight_field_element as Element,
    fiat_25519_to_bytes,
};

use crate::layout::PublicKey;

const ZERO: Element = create_element(0);
const ONE: Element = create_element(1);

const fn create_element(value: u32) -> Element {
    Element([value as u64, 0, 0, 0, 0])
}

fn encode_element(element: Element) -> [u8; 32] {
    let mut bytes = [0; 32];
    fiat_25519_to_bytes(&mut bytes, &element);
    bytes
}

/// Applies an addition or a subtraction, and reduces the result.
fn combine_elements(operation: fn(&mut LooseElement, &Element, &Element), left: Element, right: Element) -> Element {
    let (mut unreduced, mut result) = (LooseElement([0; 5]), ZERO);
    operation(&mut unreduced, &left, &right);
    fiat_25519_carry(&mut result, &unreduced);
    result
}

fn multiply_elements(left: Element, right: Element) -> Element {
    let mut product = ZERO;
    fiat_25519_carry_mul(&mut product, &LooseElement(left.0), &LooseElement(right.0));
    product
}

/// Returns `element^(2^squaring_count)`.
fn square_element(mut element: Element, squaring_count: u32) -> Element {
    for _ in 0..squaring_count {
        let input = LooseElement(element.0);
        fiat_25519_carry_square(&mut element, &input);
    }
    element
}

/// Returns `base^(2^bit_count − 1)`.
fn compute_mersenne_power(base: Element, bit_count: u32) -> Element {
    if bit_count == 1 {
        return base;
    }
    let half = compute_mersenne_power(base, bit_count / 2);
    let even = multiply_elements(square_element(half, bit_count / 2), half);
    if bit_count.is_multiple_of(2) { even } else { multiply_elements(square_element(even, 1), base) }
}

/// Euler's criterion, with the exponent `(p − 1) / 2 = (2^250 − 1) × 16 + 3 × 2`.
fn is_nonzero_square(element: Element) -> bool {
    let high = square_element(compute_mersenne_power(element, 250), 4);
    let low = square_element(compute_mersenne_power(element, 2), 1);
    encode_element(multiply_elements(high, low)) == encode_element(ONE)
}

pub fn is_usable_key(key: &PublicKey) -> bool {
    let (mut y_bytes, mut y) = (*key, ZERO);
    y_bytes[31] &= 0x7F;
    fiat_25519_from_bytes(&mut y, &y_bytes);
    // x² = numerator / denominator, both scaled by 121666 to eliminate the division in `d`.
    let (y_squared, scale) = (square_element(y, 1), create_element(121_666));
    let numerator = multiply_elements(scale, combine_elements(fiat_25519_sub, y_squared, ONE));
    let denominator = combine_elements(fiat_25519_sub, scale, multiply_elements(create_element(121_665), y_squared));
    // A point has order 1 or 2 if x = 0, order 4 if y = 0, and order 8 if x² + y² = 0.
    let sum_of_squares = combine_elements(fiat_25519_add, numerator, multiply_elements(y_squared, denominator));
    encode_element(y) == y_bytes
        && encode_element(multiply_elements(y, sum_of_squares)) != [0; 32]
        && is_nonzero_square(multiply_elements(numerator, denominator))
}
