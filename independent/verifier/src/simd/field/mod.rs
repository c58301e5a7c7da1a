//! Arithmetic modulo p = 2^255 - 19, on one element per vector lane.
//!
//! An element has five limbs in radix 2^51. It has *magnitude* m if each is at most m * 1.01 * 2^(51 + `EXCESS_BITS`).
//! Loading, `multiply`, `square` and `reduce` return magnitude 1. Test builds assert the limb bounds in every operation.

mod floating;
mod radix51;
#[cfg(test)]
mod tests;

pub(super) use floating::FloatingRadix51;
pub(super) use radix51::Radix51;

use super::vector::{LANE_COUNT_MAX, Vector, Words};

const LIMB_BITS: usize = 51;

pub(super) const ZERO: Words = [0; 4];
pub(super) const ONE: Words = [1, 0, 0, 0];

/// Repeats `$body` for each limb index.
macro_rules! for_each_limb {
    ($index:ident, $body:block) => {
        unroll!($index in [0, 1, 2, 3, 4] $body)
    };
}

pub(super) trait Field: Copy {
    type Vector: Vector;
    /// By how many bits the limbs of a product may exceed the radix.
    const EXCESS_BITS: usize;
    const LANE_COUNT: usize = Self::Vector::LANE_COUNT;

    /// See [`Vector::call_with_features`].
    fn call_with_features<R>(function: impl FnOnce() -> R) -> R;
    fn create_zero() -> Self;
    fn as_limbs(&self) -> &[Self::Vector];
    fn as_limbs_mut(&mut self) -> &mut [Self::Vector];
    /// Requires magnitudes of at most 8 for `self` and 2 for `other`, and operands that passed `prepare_operand`.
    fn multiply(&self, other: &Self) -> Self;
    /// Requires magnitude 1.
    fn square_in_place(&mut self);
    /// Must be applied to a sum or difference before `multiply`. It never increases the magnitude.
    fn prepare_operand(self) -> Self;

    #[inline(always)]
    fn square(&self) -> Self {
        let mut square = *self;
        square.square_in_place();
        square
    }

    /// Returns limb `index` of p.
    #[inline(always)]
    fn get_modulus_limb(index: usize) -> u64 {
        (1 << LIMB_BITS) - if index == 0 { 19 } else { 1 }
    }

    /// The magnitudes add up.
    #[inline(always)]
    fn add(&self, other: &Self) -> Self {
        let mut sum = Self::create_zero();
        for_each_limb!(index, {
            sum.as_limbs_mut()[index] = self.as_limbs()[index].add(other.as_limbs()[index]);
        });
        sum
    }

    /// Computes `self - other` plus a multiple of p. Requires magnitude 1 for `other`, and adds 2 to that of `self`.
    #[inline(always)]
    fn subtract(&self, other: &Self) -> Self {
        other.check_magnitude(1);
        let mut difference = Self::create_zero();
        for_each_limb!(index, {
            let bias = Self::Vector::broadcast(Self::get_modulus_limb(index) << (Self::EXCESS_BITS + 1));
            difference.as_limbs_mut()[index] = self.as_limbs()[index].add(bias).subtract(other.as_limbs()[index]);
        });
        difference
    }

    /// Moves every limb's carry to the next limb at once. Accepts any limbs.
    #[inline(always)]
    fn reduce(&self) -> Self {
        let mut reduced = Self::create_zero();
        for_each_limb!(index, {
            let previous = (index + 4) % 5;
            let carry = self.as_limbs()[previous].shift_right(LIMB_BITS);
            let carry = if index == 0 { carry.multiply_u32(Self::Vector::broadcast(19)) } else { carry };
            reduced.as_limbs_mut()[index] = self.as_limbs()[index].keep_low_bits(LIMB_BITS).add(carry);
        });
        reduced
    }

    /// Loads bits 0 to 254 of `get_row(lane)` into each lane.
    #[inline(always)]
    fn load_lanes<'a>(get_row: impl Fn(usize) -> &'a Words) -> Self {
        let words = Self::Vector::load_transposed(get_row);
        let mut element = Self::create_zero();
        for_each_limb!(index, {
            let (word, shift) = (LIMB_BITS * index / 64, LIMB_BITS * index % 64);
            let mut limb = words[word].shift_right(shift);
            if shift + LIMB_BITS > 64 {
                limb = limb.or(words[word + 1].shift_left(64 - shift));
            }
            element.as_limbs_mut()[index] = limb.keep_low_bits(LIMB_BITS);
        });
        element
    }

    #[inline(always)]
    fn load_constant(value: &Words) -> Self {
        Self::load_lanes(|_| value)
    }

    /// Returns each lane's value in the range 0..p, and zero for indices from `LANE_COUNT`.
    #[inline(always)]
    fn encode_lanes(&self) -> [Words; LANE_COUNT_MAX] {
        with_features!(Self, {
            // The reduced value is below 2p, so it is at least p exactly if adding 19 carries into bit 255.
            let reduced = self.reduce();
            let mut carry = Self::Vector::broadcast(19);
            for_each_limb!(index, {
                carry = reduced.as_limbs()[index].add(carry).shift_right(LIMB_BITS);
            });
            let mut sum = carry.multiply_by_19();
            let mut words = [Self::Vector::broadcast(0); 4];
            for_each_limb!(index, {
                let (word, shift) = (LIMB_BITS * index / 64, LIMB_BITS * index % 64);
                let carry = if index == 0 { sum } else { sum.shift_right(LIMB_BITS) };
                sum = reduced.as_limbs()[index].add(carry);
                let limb = sum.keep_low_bits(LIMB_BITS);
                words[word] = words[word].or(limb.shift_left(shift));
                if shift + LIMB_BITS > 64 {
                    words[word + 1] = limb.shift_right(64 - shift);
                }
            });
            let mut rows = [ZERO; LANE_COUNT_MAX];
            for (lane, row) in rows.iter_mut().enumerate().take(Self::LANE_COUNT) {
                unroll!(word in [0, 1, 2, 3] { row[word] = words[word].as_lanes()[lane] });
            }
            rows
        })
    }

    /// See [`Vector::permute_lanes`].
    #[inline(always)]
    fn permute_lanes(&self, sources: [i64; 4]) -> Self {
        let mut permuted = Self::create_zero();
        for_each_limb!(index, {
            permuted.as_limbs_mut()[index] = self.as_limbs()[index].permute_lanes(sources);
        });
        permuted
    }

    #[inline(always)]
    fn copy_lane(&mut self, lane: usize, source: &Self, source_lane: usize) {
        for_each_limb!(index, {
            self.as_limbs_mut()[index].as_lanes_mut()[lane] = source.as_limbs()[index].as_lanes()[source_lane];
        });
    }

    /// Returns the largest value of a limb at `magnitude`.
    fn get_limb_max(magnitude: u64) -> u64 {
        magnitude * (((101 << LIMB_BITS) / 100) << Self::EXCESS_BITS)
    }

    #[inline(always)]
    fn check_magnitude(&self, magnitude: u64) {
        if cfg!(test) {
            assert_limbs(self.as_limbs(), Self::get_limb_max(magnitude));
        }
    }
}

#[inline(never)]
fn assert_limbs<V: Vector>(limbs: &[V], limb_max: u64) {
    for (index, limb) in limbs.iter().enumerate() {
        let lanes = limb.as_lanes();
        assert!(lanes.iter().all(|&lane| lane <= limb_max), "limb {index} exceeds {limb_max}: {lanes:?}");
    }
}
