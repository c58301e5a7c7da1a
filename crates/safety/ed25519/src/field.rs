//! Field elements in vector lanes. A sum or difference of two [`Term`]s is a [`Factor`], and a product of two factors is
//! a term, so the compiler checks the bounds that [`crate::backend`] states.

use std::ops::{Add, Mul, Sub};

use crate::backend::portable::{Portable, carry_words, reduce_words};
use crate::backend::{Backend, LaneMask, MAX_LANE_COUNT, WORD_MASK, Words};

#[cfg(test)]
mod tests;

/// An integer in radix 2^51, with every word below 2^51.
pub type Integer = [u64; 5];

pub const ZERO: Integer = [0; 5];
pub const ONE: Integer = [1, 0, 0, 0, 0];
/// (p + 1) / 2.
pub const HALF: Integer = [0x7fffffffffff7, 0x7ffffffffffff, 0x7ffffffffffff, 0x7ffffffffffff, 0x3ffffffffffff];
/// 2^((p - 1) / 4).
pub const SQRT_MINUS_ONE: Integer =
    [0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d];
/// The curve's parameter d = -121665 / 121666.
pub const D: Integer = [0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff];
pub const TWO_D: Integer = [0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff];

/// Reads the low 255 bits of little-endian `bytes`. The result may be p or more, which ZIP-215 accepts.
#[inline(always)]
pub fn decode_integer(bytes: &[u8; 32]) -> Integer {
    let [a, b, c, d] = crate::scalar::decode_words(bytes);
    [a, a >> 51 | b << 13, b >> 38 | c << 26, c >> 25 | d << 39, d >> 12].map(|word| word & WORD_MASK)
}

#[derive(Clone, Copy)]
pub struct Term<B: Backend>(pub B, pub Words<B>);

#[derive(Clone, Copy)]
pub struct Factor<B: Backend>(pub B, pub Words<B>);

impl<B: Backend> Term<B> {
    #[inline(always)]
    pub fn broadcast_integer(backend: B, integer: &Integer) -> Self {
        let mut words = [backend.broadcast_word(0); 5];
        for index in 0..5 {
            words[index] = backend.broadcast_word(integer[index]);
        }
        Self(backend, words)
    }

    /// Lanes beyond the length of `integers` are zero.
    #[inline(always)]
    pub fn load_integers(backend: B, integers: impl Iterator<Item = Integer>) -> Self {
        let mut lanes = [[0; MAX_LANE_COUNT]; 5];
        for (lane, integer) in (0..B::LANE_COUNT).zip(integers) {
            for index in 0..5 {
                lanes[index][lane] = integer[index];
            }
        }
        let mut term = Self::broadcast_integer(backend, &ZERO);
        for (word, lanes) in term.1.iter_mut().zip(&lanes) {
            *word = backend.load_lanes(lanes);
        }
        term
    }

    /// Returns each lane's words in radix 2^51, without a carry.
    #[inline(always)]
    fn store_words(&self) -> [[u64; 5]; MAX_LANE_COUNT] {
        let mut words = [ZERO; MAX_LANE_COUNT];
        for (index, vector) in self.1.iter().enumerate() {
            let lanes = self.0.store_lanes(*vector);
            for lane in 0..B::LANE_COUNT {
                words[lane][index] = lanes[lane];
            }
        }
        words
    }

    #[inline(always)]
    pub fn split_lanes(&self) -> [Term<Portable>; MAX_LANE_COUNT] {
        self.store_words().map(|words| Term(Portable, carry_words(&words)))
    }

    /// Returns the lanes whose representative in `0..p` satisfies `predicate`.
    #[inline(always)]
    pub fn find_lanes(&self, predicate: impl Fn(Integer) -> bool) -> LaneMask {
        let (words, mut mask) = (self.store_words(), 0);
        for (lane, words) in words[..B::LANE_COUNT].iter().enumerate() {
            mask |= LaneMask::from(predicate(reduce_words(words))) << lane;
        }
        mask
    }

    #[inline(always)]
    pub fn to_factor(self) -> Factor<B> {
        Factor(self.0, self.0.convert_to_factor(&self.1))
    }
}

impl<B: Backend> Factor<B> {
    #[inline(always)]
    pub fn broadcast_integer(backend: B, integer: &Integer) -> Self {
        Term::broadcast_integer(backend, integer).to_factor()
    }

    #[inline(always)]
    pub fn to_term(self) -> Term<B> {
        Term(self.0, self.0.convert_to_term(&self.1))
    }

    #[inline(always)]
    pub fn compute_square(&self) -> Term<B> {
        Term(self.0, self.0.square_factor(&self.1))
    }

    #[inline(always)]
    pub fn find_zero_lanes(self) -> LaneMask {
        self.to_term().find_lanes(|integer| integer == ZERO)
    }

    #[inline(always)]
    pub fn select_lanes(mask: LaneMask, if_set: &Self, if_clear: &Self) -> Self {
        let mut selected = *if_set;
        for index in 0..5 {
            selected.1[index] = selected.0.select_lanes(mask, if_set.1[index], if_clear.1[index]);
        }
        selected
    }
}

impl<B: Backend> Add for Term<B> {
    type Output = Factor<B>;

    #[inline(always)]
    fn add(self, other: Self) -> Factor<B> {
        Factor(self.0, self.0.add_terms(&self.1, &other.1))
    }
}

impl<B: Backend> Sub for Term<B> {
    type Output = Factor<B>;

    #[inline(always)]
    fn sub(self, other: Self) -> Factor<B> {
        Factor(self.0, self.0.subtract_terms(&self.1, &other.1))
    }
}

impl<B: Backend> Mul for Factor<B> {
    type Output = Term<B>;

    #[inline(always)]
    fn mul(self, other: Self) -> Term<B> {
        Term(self.0, self.0.multiply_factors(&self.1, &other.1))
    }
}

/// Raises each element to the power (p - 5) / 8 = 2^252 - 3. One element's squarings depend on each other, so several
/// `bases` keep the multipliers busier than one.
#[inline(always)]
pub fn raise_to_root_exponent<B: Backend, const COUNT: usize>(bases: [Factor<B>; COUNT]) -> [Factor<B>; COUNT] {
    // Each step squares the latest power repeatedly, and multiplies it by an earlier one. The powers' exponents are
    // 2^n - 1 for n = 1, 2, 3, 5, 10, 20, 25, 50, 100, 125, 250, and the last is 4 (2^250 - 1) + 1.
    const STEPS: [(usize, usize); 11] =
        [(1, 0), (1, 0), (2, 1), (5, 3), (10, 4), (5, 3), (25, 6), (50, 7), (25, 6), (125, 9), (2, 0)];
    let (mut powers, mut latest) = ([bases; STEPS.len()], bases);
    for (step, (squaring_count, earlier_step)) in STEPS.into_iter().enumerate() {
        powers[step] = latest;
        for _ in 0..squaring_count {
            for power in &mut latest {
                *power = power.compute_square().to_factor();
            }
        }
        for (power, earlier) in latest.iter_mut().zip(&powers[earlier_step]) {
            *power = (*power * *earlier).to_factor();
        }
    }
    latest
}
