//! Four lanes with AVX2 and FMA. Two fused multiply-adds give the exact high and low halves of a product of 51-bit
//! words, which needs fewer instructions than AVX2's 32-bit integer multiplications (`journal/signatures.md`).
//!
//! A term's words are integers below 2^58. A factor's word is the `f64` `n * 2^-51`, for an integer `n` with
//! `-2^50 <= n < 2^50 + 2^15`. Only the high halves are rounded, and no value is subnormal.

use std::arch::asm;
use std::arch::x86_64::*;

use super::{Backend, LaneIndexes, LaneMask, MAX_LANE_COUNT, MODULUS_WORDS, Operation, Record, WORD_MASK, unroll_loop};

type Words = [__m256i; 5];

/// From 2 to 4 inclusive, an `f64` is a multiple of this unit, and its bits count the units.
const UNIT: f64 = 1.0 / (1_u64 << 51) as f64;
/// Adding a value from -1 to 1 rounds that value to a multiple of [`UNIT`].
const HIGH_OFFSET: f64 = 3.0;
/// The same for the low halves, which are multiples of `UNIT * UNIT`.
const LOW_OFFSET: f64 = HIGH_OFFSET * UNIT;

#[derive(Clone, Copy)]
pub struct Avx2(());

impl Avx2 {
    pub fn detect_support() -> Option<Self> {
        let is_supported =
            is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma") && is_x86_feature_detected!("bmi2");
        is_supported.then_some(Self(()))
    }
}

/// Returns `vector`, as a value that the optimizer knows nothing about. Otherwise it reorders a product's sums until
/// they no longer fit in registers, and turns shifts and additions into slower multiplications.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn hide_vector(mut vector: __m256i) -> __m256i {
    // SAFETY: the template has no instruction.
    unsafe { asm!("/* {0} */", inout(ymm_reg) vector, options(pure, nomem, nostack, preserves_flags)) };
    vector
}

/// Reads `word` from memory at each use, so that it occupies no register.
#[inline(always)]
fn read_word(word: &__m256i) -> __m256d {
    // SAFETY: a reference is valid and aligned, and both types have the same layout and accept any bits.
    unsafe { std::ptr::read_volatile(std::ptr::from_ref(word).cast()) }
}

#[inline]
#[target_feature(enable = "avx2,fma")]
fn add_constant(vector: __m256i, constant: u64) -> __m256i {
    _mm256_add_epi64(vector, _mm256_set1_epi64x(constant as i64))
}

/// Accepts words below 2^61, and returns a factor.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn carry_words(words: &Words) -> Words {
    // The bits of 2.0 are bit 62 alone. With it, a masked word is already an `f64`, and a carry is 2^11 too large.
    const EXPONENT: u64 = 2.0_f64.to_bits();
    const CENTER: u64 = 1 << 50;
    let (mut biased, mut factor) = (*words, *words);
    unroll_loop!(i in [0, 1, 2, 3, 4] { biased[i] = hide_vector(add_constant(words[i], EXPONENT + CENTER)) });
    unroll_loop!(i in [0, 1, 2, 3, 4] {
        let (mut carry, mut excess) = (_mm256_srli_epi64::<51>(biased[(i + 4) % 5]), EXPONENT >> 51);
        if i == 0 {
            (carry, excess) = (_mm256_mul_epu32(carry, _mm256_set1_epi64x(19)), 19 * excess);
        }
        let masked = _mm256_and_si256(biased[i], _mm256_set1_epi64x((EXPONENT | WORD_MASK) as i64));
        let word = _mm256_castsi256_pd(_mm256_add_epi64(masked, carry));
        factor[i] = _mm256_castpd_si256(_mm256_sub_pd(word, _mm256_set1_pd(f64::from_bits(EXPONENT + CENTER + excess))));
    });
    factor
}

/// The columns of a product. Each is a wrapping sum of the bits of halves, which include their offsets.
struct Columns {
    sums: [__m256i; 10],
    /// The sum of those offsets, which the optimizer computes.
    offsets: [u64; 10],
    /// [`HIGH_OFFSET`], and its sum with [`LOW_OFFSET`]. They are hidden, so that they stay in registers.
    constants: [__m256d; 2],
}

impl Columns {
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn new() -> Self {
        let hide_constant = |value| _mm256_castsi256_pd(hide_vector(_mm256_castpd_si256(_mm256_set1_pd(value))));
        let constants = [hide_constant(HIGH_OFFSET), hide_constant(HIGH_OFFSET + LOW_OFFSET)];
        Self { sums: [_mm256_setzero_si256(); 10], offsets: [0; 10], constants }
    }

    /// Adds one or two products whose absolute values sum to less than 1. Each low half is at most `UNIT / 2`, so two
    /// fit around [`LOW_OFFSET`].
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn add_products<const COUNT: usize>(&mut self, column: usize, products: [(__m256i, &__m256i); COUNT]) {
        const { assert!(COUNT == 1 || COUNT == 2) };
        let add_product = |(left, right), addend| _mm256_fmadd_pd(_mm256_castsi256_pd(left), read_word(right), addend);
        let [high_offset, both_offsets] = self.constants;
        let mut high = add_product(products[0], high_offset);
        let mut low = add_product(products[0], _mm256_sub_pd(both_offsets, high));
        if let Some(&second) = products.get(1) {
            let first_high = high;
            high = add_product(second, first_high);
            low = _mm256_add_pd(low, add_product(second, _mm256_sub_pd(first_high, high)));
        }
        self.add_half(column, low, LOW_OFFSET);
        self.add_half(column + 1, high, HIGH_OFFSET);
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn add_half(&mut self, column: usize, half: __m256d, offset: f64) {
        self.sums[column] = hide_vector(_mm256_add_epi64(self.sums[column], _mm256_castpd_si256(half)));
        self.offsets[column] = self.offsets[column].wrapping_add(offset.to_bits());
    }

    /// Returns a term. A column plus 19 times its upper one is within ±126 * 2^50, so adding 64 p makes it positive.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn fold_upper_columns(&self) -> Words {
        let mut term = [self.sums[0]; 5];
        unroll_loop!(i in [0, 1, 2, 3, 4] {
            let upper = self.sums[i + 5];
            let doubled = hide_vector(_mm256_add_epi64(upper, upper));
            let multiple = _mm256_add_epi64(doubled, hide_vector(_mm256_slli_epi64::<4>(upper)));
            let offset = self.offsets[i].wrapping_add(self.offsets[i + 5].wrapping_mul(19));
            let word = hide_vector(_mm256_add_epi64(_mm256_add_epi64(self.sums[i], upper), multiple));
            term[i] = add_constant(word, (64 * MODULUS_WORDS[i]).wrapping_sub(offset));
        });
        term
    }
}

#[inline(never)]
#[target_feature(enable = "avx2,fma")]
fn multiply_words(&left: &Words, right: &Words) -> Words {
    let mut columns = Columns::new();
    unroll_loop!(column in [0, 1, 2, 3, 4, 5, 6, 7, 8] {
        unroll_loop!(pair in [0, 1, 2] {
            let (i, last) = (column.saturating_sub(4) + 2 * pair, column.min(4));
            if i < last {
                columns.add_products(column, [(left[i], &right[column - i]), (left[i + 1], &right[column - i - 1])]);
            } else if i == last {
                columns.add_products(column, [(left[i], &right[column - i])]);
            }
        });
    });
    columns.fold_upper_columns()
}

/// A product of words is barely above 1/4 at most, so a doubled one may be paired only with a square.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn square_words([a, b, c, d, e]: &Words) -> Words {
    let double_word = |word| _mm256_castpd_si256(_mm256_add_pd(_mm256_castsi256_pd(word), _mm256_castsi256_pd(word)));
    let (two_a, two_b, two_c, two_d) = (double_word(*a), double_word(*b), double_word(*c), double_word(*d));
    let mut columns = Columns::new();
    columns.add_products(4, [(*c, c), (two_a, e)]);
    columns.add_products(4, [(two_b, d)]);
    columns.add_products(0, [(*a, a)]);
    columns.add_products(5, [(two_b, e)]);
    columns.add_products(5, [(two_c, d)]);
    columns.add_products(1, [(two_a, b)]);
    columns.add_products(6, [(*d, d), (two_c, e)]);
    columns.add_products(2, [(*b, b), (two_a, c)]);
    columns.add_products(7, [(two_d, e)]);
    columns.add_products(3, [(two_a, d)]);
    columns.add_products(3, [(two_b, c)]);
    columns.add_products(8, [(*e, e)]);
    columns.fold_upper_columns()
}

impl Backend for Avx2 {
    const LANE_COUNT: usize = 4;
    type Vector = __m256i;

    #[inline(always)]
    fn run_vectorized<T>(self, function: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx2,fma,bmi2")]
        fn call_function<T>(function: impl FnOnce() -> T) -> T {
            function()
        }
        // SAFETY: `self` proves AVX2, FMA and BMI2.
        unsafe { call_function(function) }
    }

    #[inline(always)]
    fn broadcast_word(self, word: u64) -> __m256i {
        // SAFETY: `self` proves AVX2.
        unsafe { _mm256_set1_epi64x(word as i64) }
    }

    #[inline(always)]
    fn load_lanes(self, lanes: &[u64; MAX_LANE_COUNT]) -> __m256i {
        // SAFETY: `self` proves AVX2, and `lanes` has more than 32 bytes.
        unsafe { _mm256_loadu_si256(lanes.as_ptr().cast()) }
    }

    #[inline(always)]
    fn store_lanes(self, vector: __m256i) -> [u64; MAX_LANE_COUNT] {
        let mut lanes = [0; MAX_LANE_COUNT];
        // SAFETY: `self` proves AVX2, and `lanes` has more than 32 bytes.
        unsafe { _mm256_storeu_si256(lanes.as_mut_ptr().cast(), vector) };
        lanes
    }

    #[inline(always)]
    fn select_lanes(self, mask: LaneMask, if_set: __m256i, if_clear: __m256i) -> __m256i {
        // SAFETY: `self` proves AVX2.
        unsafe {
            let sign_bits = _mm256_sllv_epi64(self.broadcast_word(mask.into()), _mm256_setr_epi64x(63, 62, 61, 60));
            let (if_set, if_clear) = (_mm256_castsi256_pd(if_set), _mm256_castsi256_pd(if_clear));
            _mm256_castpd_si256(_mm256_blendv_pd(if_clear, if_set, _mm256_castsi256_pd(sign_bits)))
        }
    }

    #[inline(always)]
    fn gather_records(self, records: &[Record], indexes: &LaneIndexes) -> [Words; 4] {
        let mut coordinates = [[self.broadcast_word(0); 5]; 4];
        let rows: [_; 4] = std::array::from_fn(|lane| records[indexes[lane]].0.as_ptr().cast::<__m128i>());
        for (offset, pair) in coordinates.as_flattened_mut().as_chunks_mut().0.iter_mut().enumerate() {
            // SAFETY: `self` proves AVX2. A record has ten pairs of words, and `offset` is below 10.
            unsafe {
                let even_lanes = _mm256_loadu2_m128i(rows[2].add(offset), rows[0].add(offset));
                let odd_lanes = _mm256_loadu2_m128i(rows[3].add(offset), rows[1].add(offset));
                *pair = [_mm256_unpacklo_epi64(even_lanes, odd_lanes), _mm256_unpackhi_epi64(even_lanes, odd_lanes)];
            }
        }
        coordinates
    }

    #[inline(always)]
    fn scatter_records(self, coordinates: &[Words; 4], records: &mut [Record], indexes: &LaneIndexes) {
        assert!(indexes[..4].iter().all(|index| *index < records.len()));
        let start = records.as_mut_ptr();
        let rows: [_; 4] = std::array::from_fn(|lane| start.wrapping_add(indexes[lane]).cast::<__m128i>());
        for (offset, [first, second]) in coordinates.as_flattened().as_chunks().0.iter().enumerate() {
            // SAFETY: `self` proves AVX2. Each row is a record of ten pairs of words, and `offset` is below 10.
            unsafe {
                _mm256_storeu2_m128i(rows[2].add(offset), rows[0].add(offset), _mm256_unpacklo_epi64(*first, *second));
                _mm256_storeu2_m128i(rows[3].add(offset), rows[1].add(offset), _mm256_unpackhi_epi64(*first, *second));
            }
        }
    }

    #[inline(always)]
    fn combine_vectors(self, operation: Operation, left: __m256i, right: __m256i) -> __m256i {
        // SAFETY: `self` proves AVX2.
        unsafe {
            match operation {
                Operation::Add => _mm256_add_epi64(left, right),
                Operation::And => _mm256_and_si256(left, right),
                Operation::Or => _mm256_or_si256(left, right),
                Operation::Xor => _mm256_xor_si256(left, right),
                Operation::ShiftLeft => _mm256_sllv_epi64(left, right),
                Operation::ShiftRight => _mm256_srlv_epi64(left, right),
            }
        }
    }

    #[inline(always)]
    fn add_terms(self, left: &Words, right: &Words) -> Words {
        let mut sum = *left;
        for index in 0..5 {
            sum[index] = self.combine_vectors(Operation::Add, left[index], right[index]);
        }
        self.convert_to_factor(&sum)
    }

    #[inline(always)]
    fn subtract_terms(self, left: &Words, right: &Words) -> Words {
        let mut difference = *left;
        for index in 0..5 {
            // SAFETY: `self` proves AVX2 and FMA.
            difference[index] =
                unsafe { add_constant(_mm256_sub_epi64(left[index], right[index]), 256 * MODULUS_WORDS[index]) };
        }
        self.convert_to_factor(&difference)
    }

    #[inline(always)]
    fn multiply_factors(self, left: &Words, right: &Words) -> Words {
        // SAFETY: `self` proves AVX2 and FMA.
        unsafe { multiply_words(left, right) }
    }

    #[inline(always)]
    fn square_factor(self, factor: &Words) -> Words {
        // SAFETY: `self` proves AVX2 and FMA.
        unsafe { square_words(factor) }
    }

    #[inline(always)]
    fn convert_to_factor(self, term: &Words) -> Words {
        // SAFETY: `self` proves AVX2 and FMA.
        unsafe { carry_words(term) }
    }

    #[inline(always)]
    fn convert_to_term(self, factor: &Words) -> Words {
        let mut term = *factor;
        for index in 0..5 {
            // SAFETY: `self` proves AVX2 and FMA.
            term[index] = unsafe {
                let word = _mm256_add_pd(_mm256_castsi256_pd(factor[index]), _mm256_set1_pd(HIGH_OFFSET));
                add_constant(_mm256_castpd_si256(word), MODULUS_WORDS[index].wrapping_sub(HIGH_OFFSET.to_bits()))
            };
        }
        term
    }
}
