//! Five limbs of 51 bits, for AVX-512 IFMA.
//!
//! The multiplier reads 52 bits, so operands need magnitude 1. A column of a product is then below 15 * 2^52, and
//! below 300 * 2^52 after the upper columns are folded in, which `reduce` accepts.

use super::{Field, Vector};
use crate::simd::vector::Avx512;

#[derive(Clone, Copy)]
pub(in crate::simd) struct Radix51([Avx512; 5]);

impl Radix51 {
    #[inline(always)]
    fn fold_columns(columns: [Avx512; 10]) -> Self {
        let mut folded = Self::create_zero();
        unroll!(index in [0, 1, 2, 3, 4] { folded.0[index] = columns[index].add(columns[index + 5].multiply_by_19()) });
        folded.reduce()
    }
}

impl Field for Radix51 {
    type Vector = Avx512;
    const EXCESS_BITS: usize = 0;

    #[inline(always)]
    fn call_with_features<R>(function: impl FnOnce() -> R) -> R {
        Avx512::call_with_ifma(function)
    }

    #[inline(always)]
    fn create_zero() -> Self {
        Self([Avx512::broadcast(0); 5])
    }

    #[inline(always)]
    fn as_limbs(&self) -> &[Avx512] {
        &self.0
    }

    #[inline(always)]
    fn as_limbs_mut(&mut self) -> &mut [Avx512] {
        &mut self.0
    }

    #[inline(always)]
    fn multiply(&self, other: &Self) -> Self {
        self.check_magnitude(1);
        other.check_magnitude(1);
        // A high half has the weight 2^52, twice that of the next column.
        let mut columns = [Avx512::broadcast(0); 10];
        unroll!(i in [0, 1, 2, 3, 4] { unroll!(j in [0, 1, 2, 3, 4] {
            columns[i + j + 1] = columns[i + j + 1].add_high_product(self.0[i], other.0[j]);
        }) });
        unroll!(index in [1, 2, 3, 4, 5, 6, 7, 8, 9] { columns[index] = columns[index].add(columns[index]) });
        unroll!(i in [0, 1, 2, 3, 4] { unroll!(j in [0, 1, 2, 3, 4] {
            columns[i + j] = columns[i + j].add_low_product(self.0[i], other.0[j]);
        }) });
        Self::fold_columns(columns)
    }

    #[inline(always)]
    fn square_in_place(&mut self) {
        self.check_magnitude(1);
        // The halves are added in the order of their factors, 4, 2 and 1, with a doubling in between.
        let limbs = &self.0;
        let mut columns = [Avx512::broadcast(0); 10];
        unroll!(i in [0, 1, 2, 3] { unroll!(j in [1, 2, 3, 4] {
            if i < j {
                columns[i + j + 1] = columns[i + j + 1].add_high_product(limbs[i], limbs[j]);
            }
        }) });
        unroll!(index in [2, 3, 4, 5, 6, 7, 8] { columns[index] = columns[index].add(columns[index]) });
        unroll!(i in [0, 1, 2, 3, 4] {
            columns[2 * i + 1] = columns[2 * i + 1].add_high_product(limbs[i], limbs[i]);
            unroll!(j in [1, 2, 3, 4] {
                if i < j {
                    columns[i + j] = columns[i + j].add_low_product(limbs[i], limbs[j]);
                }
            });
        });
        unroll!(index in [1, 2, 3, 4, 5, 6, 7, 8, 9] { columns[index] = columns[index].add(columns[index]) });
        unroll!(i in [0, 1, 2, 3, 4] { columns[2 * i] = columns[2 * i].add_low_product(limbs[i], limbs[i]) });
        *self = Self::fold_columns(columns);
    }

    #[inline(always)]
    fn prepare_operand(self) -> Self {
        self.reduce()
    }
}
