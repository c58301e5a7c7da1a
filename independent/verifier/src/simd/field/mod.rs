//! Arithmetic modulo p = 2^255 - 19, on one element per vector lane.
//!
//! An element has *magnitude* m if each limb is at most m * 1.01 * 2^width. Loading, `multiply`, `square` and `reduce`
//! return magnitude 1. Test builds assert the limb bounds in every operation.

mod radix25;
mod radix51;
#[cfg(test)]
mod tests;

pub(super) use radix25::Radix25;
pub(super) use radix51::Radix51;

use super::vector::{LANE_COUNT_MAX, Vector, Words};

pub(super) const ZERO: Words = [0; 4];
pub(super) const ONE: Words = [1, 0, 0, 0];

/// Repeats `$body` for each limb index of `Self`.
macro_rules! for_each_limb {
    ($index:ident, $body:block) => {
        unroll!($index in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] { if $index < Self::LIMB_COUNT $body })
    };
}

macro_rules! compute_product {
    ($body:expr) => {
        if Self::INLINES_PRODUCTS { $body } else { with_features!(Self, $body) }
    };
}

pub(super) trait Field: Copy {
    type Vector: Vector;
    const LIMB_COUNT: usize;
    /// Whether a point addition with inlined multiplications fits the processor's cache of decoded instructions.
    const INLINES_PRODUCTS: bool;
    const LANE_COUNT: usize = Self::Vector::LANE_COUNT;

    /// See [`Vector::call_with_features`].
    fn call_with_features<R>(function: impl FnOnce() -> R) -> R;
    fn create_zero() -> Self;
    fn as_limbs(&self) -> &[Self::Vector];
    fn as_limbs_mut(&mut self) -> &mut [Self::Vector];
    /// Requires magnitudes of at most 8 for `self` and 2 for `other`, and operands that passed `prepare_operand`.
    fn multiply_inline(&self, other: &Self) -> Self;
    /// Squares in place. Requires magnitude 1.
    fn square_inline(&mut self);
    /// Must be applied to a sum or difference before `multiply`. It never increases the magnitude.
    fn prepare_operand(self) -> Self;

    #[inline(always)]
    fn multiply(&self, other: &Self) -> Self {
        compute_product!(self.multiply_inline(other))
    }

    /// Unlike an assignment of the result of `multiply`, this needs no copy.
    #[inline(always)]
    fn set_product(&mut self, left: &Self, right: &Self) {
        compute_product!(*self = left.multiply_inline(right));
    }

    #[inline(always)]
    fn square(&self) -> Self {
        let mut square = *self;
        square.square_in_place();
        square
    }

    #[inline(always)]
    fn square_in_place(&mut self) {
        compute_product!(self.square_inline());
    }

    /// Returns the exponent of the weight of limb `index`.
    #[inline(always)]
    fn get_offset(index: usize) -> usize {
        (255 * index).div_ceil(Self::LIMB_COUNT)
    }

    #[inline(always)]
    fn get_width(index: usize) -> usize {
        Self::get_offset(index + 1) - Self::get_offset(index)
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

    /// Computes `self + 2p - other`. Requires magnitude 1 for `other`, and adds 2 to the magnitude of `self`.
    #[inline(always)]
    fn subtract(&self, other: &Self) -> Self {
        other.check_magnitude(1);
        let mut difference = Self::create_zero();
        for_each_limb!(index, {
            let bias = Self::Vector::broadcast((2 << Self::get_width(index)) - if index == 0 { 38 } else { 2 });
            difference.as_limbs_mut()[index] = self.as_limbs()[index].add(bias).subtract(other.as_limbs()[index]);
        });
        difference
    }

    /// Moves every limb's carry to the next limb at once. Requires a magnitude of at most 1,024.
    #[inline(always)]
    fn reduce(&self) -> Self {
        self.check_magnitude(1024);
        let mut reduced = Self::create_zero();
        for_each_limb!(index, {
            let previous = (index + Self::LIMB_COUNT - 1) % Self::LIMB_COUNT;
            let carry = self.as_limbs()[previous].shift_right(Self::get_width(previous));
            let carry = if index == 0 { carry.multiply_u32(Self::Vector::broadcast(19)) } else { carry };
            reduced.as_limbs_mut()[index] = self.as_limbs()[index].keep_low_bits(Self::get_width(index)).add(carry);
        });
        reduced
    }

    /// Loads bits 0 to 254 of `get_row(lane)` into each lane.
    #[inline(always)]
    fn load_lanes<'a>(get_row: impl Fn(usize) -> &'a Words) -> Self {
        let words = Self::Vector::load_transposed(get_row);
        let mut element = Self::create_zero();
        for_each_limb!(index, {
            let (word, shift) = (Self::get_offset(index) / 64, Self::get_offset(index) % 64);
            let mut limb = words[word].shift_right(shift);
            if shift + Self::get_width(index) > 64 {
                limb = limb.or(words[word + 1].shift_left(64 - shift));
            }
            element.as_limbs_mut()[index] = limb.keep_low_bits(Self::get_width(index));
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
                carry = reduced.as_limbs()[index].add(carry).shift_right(Self::get_width(index));
            });
            let mut sum = carry.multiply_by_19();
            let mut words = [Self::Vector::broadcast(0); 4];
            for_each_limb!(index, {
                let (word, shift) = (Self::get_offset(index) / 64, Self::get_offset(index) % 64);
                let carry = if index == 0 { sum } else { sum.shift_right(Self::get_width(index - 1)) };
                sum = reduced.as_limbs()[index].add(carry);
                let limb = sum.keep_low_bits(Self::get_width(index));
                words[word] = words[word].or(limb.shift_left(shift));
                if shift + Self::get_width(index) > 64 {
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

    /// Returns the largest value of limb `index` at `magnitude`.
    fn get_limb_max(index: usize, magnitude: u64) -> u64 {
        magnitude * ((101 << Self::get_width(index)) / 100)
    }

    #[inline(always)]
    fn check_magnitude(&self, magnitude: u64) {
        if cfg!(test) {
            assert_limbs(self.as_limbs(), |index| Self::get_limb_max(index, magnitude));
        }
    }
}

#[inline(never)]
fn assert_limbs<V: Vector>(limbs: &[V], get_limb_max: impl Fn(usize) -> u64) {
    for (index, limb) in limbs.iter().enumerate() {
        let (lanes, limb_max) = (limb.as_lanes(), get_limb_max(index));
        assert!(lanes.iter().all(|&lane| lane <= limb_max), "limb {index} exceeds {limb_max}: {lanes:?}");
    }
}
