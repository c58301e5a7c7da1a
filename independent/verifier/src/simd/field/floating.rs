//! Five limbs of 51 bits that are multiplied in floating point, for processors without IFMA.
//!
//! An element's limbs are integers. A multiplication first turns them into an [`Operand`], which takes the carries, so
//! a product is stored without any. `fma(a, b, offset)` rounds a product to a multiple of the radix, and a second FMA
//! gives the exact remainder. An offset fixes the exponent of each result, so its bits can be summed as an integer.

use super::{Field, Vector};

const RADIX: f64 = (1u64 << 51) as f64;
/// The middle of the binade in which the spacing of `f64` is that of an operand's limbs. Its radius is 1.
const QUOTIENT_OFFSET: f64 = 3.0;
/// The middle of the binade in which the spacing is that of their products. Its radius is `1 / RADIX`.
const REMAINDER_OFFSET: f64 = QUOTIENT_OFFSET / RADIX;

#[derive(Clone, Copy)]
pub(in crate::simd) struct FloatingRadix51<V>([V; 5]);

/// Signed limbs, each divided by [`RADIX`] and stored as an `f64`. Their absolute values are below 0.501, so a product
/// of two, even if doubled, is within the radius of [`QUOTIENT_OFFSET`].
struct Operand<V>([V; 5]);

#[inline(always)]
fn broadcast_float<V: Vector>(value: f64) -> V {
    V::broadcast(value.to_bits())
}

impl<V: Vector> FloatingRadix51<V> {
    /// Rounds each limb to the nearest multiple of the radix, and moves that multiple to the next limb.
    #[inline(always)]
    fn convert_to_operand(&self) -> Operand<V> {
        self.check_magnitude(8);
        // A limb is below 2^62, so adding half the radix can also set bit 62, the exponent of the binade from 2 to 4.
        let rounding_bias = 2.5f64.to_bits();
        let mut limbs = self.0;
        unroll!(index in [0, 1, 2, 3, 4] { limbs[index] = limbs[index].add(V::broadcast(rounding_bias)).hide_value() });
        let mut operand = Operand(limbs);
        unroll!(index in [0, 1, 2, 3, 4] {
            let weight = if index == 0 { 19 } else { 1 };
            let carry = limbs[(index + 4) % 5].shift_right(51);
            let carry = if index == 0 { carry.multiply_u32(V::broadcast(weight)) } else { carry };
            let biased = limbs[index].and(V::broadcast(1 << 62 | ((1 << 51) - 1))).add(carry);
            operand.0[index] = biased.subtract_floats(V::broadcast(rounding_bias + weight * (rounding_bias >> 51)));
        });
        operand
    }

    /// Sums the products `left[i] * right[j]` for which `select_left(i, j)` returns the left factor.
    #[inline(always)]
    fn sum_products(select_left: impl Fn(usize, usize) -> Option<V>, right: &Operand<V>) -> Self {
        let quotient_offset = broadcast_float::<V>(QUOTIENT_OFFSET).hide_value();
        let offset_sum = broadcast_float::<V>(QUOTIENT_OFFSET + REMAINDER_OFFSET).hide_value();
        let (mut columns, mut product_counts) = ([V::broadcast(0); 10], [0u64; 10]);
        unroll!(column in [0, 5, 1, 6, 2, 7, 3, 8, 4] { unroll!(i in [0, 1, 2, 3, 4] {
            let j = column.wrapping_sub(i);
            if j < 5 && let Some(left) = select_left(i, j) {
                let quotient = left.multiply_add_floats(right.0[j].reload_value(), quotient_offset);
                let remainder = left.multiply_add_floats(right.0[j].reload_value(), offset_sum.subtract_floats(quotient));
                columns[column] = columns[column].add(remainder).hide_value();
                columns[column + 1] = columns[column + 1].add(quotient).hide_value();
                product_counts[column] += 1;
            }
        }) });
        let sum_offsets = |column: usize| {
            let quotient_bits = product_counts[(column + 9) % 10].wrapping_mul(QUOTIENT_OFFSET.to_bits());
            quotient_bits.wrapping_add(product_counts[column].wrapping_mul(REMAINDER_OFFSET.to_bits()))
        };
        // A remainder is at most 2^50 and a quotient 1.01 * 2^49, so a folded column is within ±0.99 * 2^57.
        let mut product = Self::create_zero();
        unroll!(index in [0, 1, 2, 3, 4] {
            let offset = sum_offsets(index).wrapping_add(sum_offsets(index + 5).wrapping_mul(19));
            let folded = columns[index].add(columns[index + 5].multiply_by_19()).hide_value();
            product.0[index] = folded.add(V::broadcast((Self::get_modulus_limb(index) << 6).wrapping_sub(offset)));
        });
        product
    }
}

impl<V: Vector> Field for FloatingRadix51<V> {
    type Vector = V;
    const EXCESS_BITS: usize = 7;

    #[inline(always)]
    fn call_with_features<R>(function: impl FnOnce() -> R) -> R {
        V::call_with_features(function)
    }

    #[inline(always)]
    fn create_zero() -> Self {
        Self([V::broadcast(0); 5])
    }

    #[inline(always)]
    fn as_limbs(&self) -> &[V] {
        &self.0
    }

    #[inline(always)]
    fn as_limbs_mut(&mut self) -> &mut [V] {
        &mut self.0
    }

    /// The conversions are inlined, so an element that enters two products is converted once.
    #[inline(always)]
    fn multiply(&self, other: &Self) -> Self {
        let (left, right) = (self.convert_to_operand(), other.convert_to_operand());
        with_features!(Self, {
            let left = left.0;
            Self::sum_products(
                #[inline(always)]
                |i, _| Some(left[i]),
                &right,
            )
        })
    }

    #[inline(always)]
    fn square_in_place(&mut self) {
        let operand = self.convert_to_operand();
        let limbs = operand.0;
        *self = Self::sum_products(
            #[inline(always)]
            |i, j| if i < j { Some(limbs[i].add_floats(limbs[i])) } else { (i == j).then_some(limbs[i]) },
            &operand,
        );
    }

    #[inline(always)]
    fn prepare_operand(self) -> Self {
        self
    }
}
