//! Ten limbs of alternately 26 and 25 bits, for processors that multiply only 32-bit lanes.
//!
//! At the largest magnitudes, 8 and 2, the sum of an even and an odd limb times 19 is at most 3.03 * 19 * 2^26 < 2^32.
//! A column is at most 12.12 * 3.03 * 77 * 2^52 < 2^64 in the product of such sums, and at most
//! 8.08 * 2.02 * 124.5 * 2^52 < 2^63 in the result.

use super::{Field, Vector};

#[derive(Clone, Copy)]
pub(in crate::simd) struct Radix25<V>([V; 10]);

impl<V: Vector> Radix25<V> {
    /// Reduces the columns of a product to magnitude 1, in two interleaved carry chains.
    #[inline(always)]
    fn carry_columns(mut columns: [V; 10]) -> Self {
        unroll!(index in [0, 4, 1, 5, 2, 6, 3, 7, 4, 8, 9, 0] {
            let carry = columns[index].shift_right(Self::get_width(index));
            let carry = if index == 9 { carry.multiply_by_19() } else { carry };
            columns[index] = columns[index].keep_low_bits(Self::get_width(index));
            columns[(index + 1) % 10] = columns[(index + 1) % 10].add(carry);
        });
        Self(columns)
    }
}

/// Multiplies two polynomials of five coefficients modulo x^5 - 19.
#[inline(always)]
fn multiply_halves<V: Vector>(get_left: impl Fn(usize) -> V, get_right: impl Fn(usize) -> V) -> [V; 5] {
    let left = [get_left(0), get_left(1), get_left(2), get_left(3), get_left(4)];
    let mut columns = [V::broadcast(0); 5];
    unroll!(j in [0, 1, 2, 3, 4] {
        let mut right = get_right(j);
        unroll!(i in [0, 1, 2, 3, 4] {
            if i + j == 5 {
                right = right.multiply_u32(V::broadcast(19)).hide_value();
            }
            columns[(i + j) % 5] = columns[(i + j) % 5].add(left[i].multiply_u32(right)).hide_value();
        });
    });
    columns
}

impl<V: Vector> Field for Radix25<V> {
    type Vector = V;
    const LIMB_COUNT: usize = 10;
    const INLINES_PRODUCTS: bool = false;

    #[inline(always)]
    fn call_with_features<R>(function: impl FnOnce() -> R) -> R {
        V::call_with_features(function)
    }

    #[inline(always)]
    fn create_zero() -> Self {
        Self([V::broadcast(0); 10])
    }

    #[inline(always)]
    fn as_limbs(&self) -> &[V] {
        &self.0
    }

    #[inline(always)]
    fn as_limbs_mut(&mut self) -> &mut [V] {
        &mut self.0
    }

    #[inline(always)]
    fn multiply_inline(&self, other: &Self) -> Self {
        self.check_magnitude(8);
        other.check_magnitude(2);
        // One level of Karatsuba: an element is even + 2^26 * odd, where both parts have five limbs in radix 2^51.
        let (a, b) = (&self.0, &other.0);
        let even = multiply_halves(|index| a[2 * index], |index| b[2 * index]);
        let odd = multiply_halves(|index| a[2 * index + 1], |index| b[2 * index + 1]);
        let mixed = multiply_halves(
            |index| a[2 * index].add(a[2 * index + 1]).hide_value(),
            |index| b[2 * index].add(b[2 * index + 1]).hide_value(),
        );
        let mut columns = [V::broadcast(0); 10];
        unroll!(index in [0, 1, 2, 3, 4] {
            // The product of the odd parts has the weight 2^52, twice that of the next even column.
            let shifted = if index == 0 { odd[4].multiply_by_19() } else { odd[index - 1] };
            columns[2 * index] = even[index].add(shifted.add(shifted));
            columns[2 * index + 1] = mixed[index].subtract(even[index]).subtract(odd[index]);
        });
        Self::carry_columns(columns)
    }

    #[inline(always)]
    fn square_inline(&mut self) {
        self.check_magnitude(1);
        let limbs = self.0;
        // Column by column, which needs fewer registers.
        // `wrapped` is 19 times an even limb and 38 times an odd limb.
        let (mut wrapped, mut doubled) = (limbs, limbs);
        unroll!(j in [5, 6, 7, 8, 9] { wrapped[j] = limbs[j].multiply_u32(V::broadcast(19 << (j % 2))).hide_value() });
        unroll!(j in [0, 1, 2, 3, 4, 5, 6, 7] { doubled[j] = limbs[j].add(limbs[j]).hide_value() });
        let mut sum = V::broadcast(0);
        unroll!(column in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] {
            let carry = if column == 0 { sum } else { sum.shift_right(Self::get_width(column - 1)) };
            sum = V::broadcast(0);
            unroll!(i in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] {
                let j = (column + 10 - i) % 10;
                if i <= j {
                    let wraps = i + j >= 10;
                    // The offsets of two odd limbs add up to one more than the offset of their column.
                    let doubling_count = usize::from(i != j) + (i & j & 1) - usize::from(wraps && j % 2 == 1);
                    let left = if doubling_count > 0 { doubled[i] } else { limbs[i] };
                    let right = if wraps { wrapped[j] } else if doubling_count == 2 { doubled[j] } else { limbs[j] };
                    sum = sum.add(left.multiply_u32(right)).hide_value();
                }
            });
            sum = sum.add(carry);
            self.0[column] = sum.keep_low_bits(Self::get_width(column));
        });
        let lowest = self.0[0].add(sum.shift_right(25).multiply_by_19());
        self.0[0] = lowest.keep_low_bits(26);
        self.0[1] = self.0[1].add(lowest.shift_right(26));
    }

    #[inline(always)]
    fn prepare_operand(self) -> Self {
        self
    }
}
