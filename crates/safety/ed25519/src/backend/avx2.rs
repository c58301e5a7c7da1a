//! Four lanes with AVX2. A word holds two 32-bit limbs: the low one has the word's weight, and the high one 2^26 times
//! that.
//!
//! A term's low limbs are below 2^26 and its high limbs below 2^25 + 2^18. A factor's are below 3 * 2^26 and
//! 3 * 2^25 + 2^18. So 19 times a low limb and 38 times a high limb fit in 32 bits, and a column of a product is below
//! 2^63.

use std::arch::asm;
use std::arch::x86_64::*;

use super::{Backend, LaneIndexes, LaneMask, MAX_LANE_COUNT, MODULUS_WORDS, Operation, Record, unroll_loop};

type Words = [__m256i; 5];
type Limbs = [__m256i; 10];

#[derive(Clone, Copy)]
pub struct Avx2(());

impl Avx2 {
    pub fn detect_support() -> Option<Self> {
        (is_x86_feature_detected!("avx2") && is_x86_feature_detected!("bmi2")).then_some(Self(()))
    }
}

/// Only the low 32 bits of each returned limb are meaningful.
#[inline]
#[target_feature(enable = "avx2")]
fn unpack_limbs(words: &Words) -> Limbs {
    let mut limbs = [words[0]; 10];
    unroll_loop!(i in [0, 1, 2, 3, 4] {
        (limbs[2 * i], limbs[2 * i + 1]) = (words[i], _mm256_srli_epi64::<32>(words[i]));
    });
    limbs
}

// The next three functions only restrain the optimizer. Without them it reorders a product's sums until they no longer
// fit in registers, and widens the multiplications by 19 to 64 bits, which costs a tenth of a verification.

/// Returns `vector`, as a value that the optimizer knows nothing about.
#[inline]
#[target_feature(enable = "avx2")]
fn hide_vector(mut vector: __m256i) -> __m256i {
    // SAFETY: the template has no instruction.
    unsafe { asm!("/* {0} */", inout(ymm_reg) vector, options(nomem, nostack, preserves_flags)) };
    vector
}

/// Reads `vector` from memory at each use, so that it occupies no register.
#[inline(always)]
fn read_vector(vector: &__m256i) -> __m256i {
    // SAFETY: a reference is valid and aligned.
    unsafe { std::ptr::read_volatile(vector) }
}

/// Multiplies the low 32 bits of each lane by `MULTIPLIER`.
#[inline]
#[target_feature(enable = "avx2")]
fn scale_limb<const MULTIPLIER: u64>(limb: __m256i) -> __m256i {
    let multipliers: &[u64; 4] = const { &[MULTIPLIER; 4] };
    let product;
    // SAFETY: the instruction needs only AVX2, and reads the 32 bytes of `multipliers`.
    unsafe {
        asm!(
            "vpmuludq {}, {}, [{}]",
            lateout(ymm_reg) product,
            in(ymm_reg) limb,
            in(reg) multipliers,
            options(pure, readonly, nostack, preserves_flags),
        );
    }
    product
}

/// Returns a term. Two interleaved carry chains halve the latency.
#[inline]
#[target_feature(enable = "avx2")]
fn carry_columns(mut columns: Limbs) -> Words {
    unroll_loop!(i in [0, 4, 1, 5, 2, 6, 3, 7, 4, 8, 9, 0] {
        let (mut carry, mask) = match i % 2 {
            0 => (_mm256_srli_epi64::<26>(columns[i]), (1 << 26) - 1),
            _ => (_mm256_srli_epi64::<25>(columns[i]), (1 << 25) - 1),
        };
        if i == 9 {
            // The carry can exceed 32 bits, so 19 is applied as 1 + 2 + 16.
            let triple = _mm256_add_epi64(carry, hide_vector(_mm256_add_epi64(carry, carry)));
            carry = _mm256_add_epi64(triple, hide_vector(_mm256_slli_epi64::<4>(carry)));
        }
        columns[i] = _mm256_and_si256(columns[i], _mm256_set1_epi64x(mask));
        columns[(i + 1) % 10] = _mm256_add_epi64(columns[(i + 1) % 10], carry);
    });
    let mut words = [columns[0]; 5];
    unroll_loop!(i in [0, 1, 2, 3, 4] {
        words[i] = _mm256_or_si256(columns[2 * i], _mm256_slli_epi64::<32>(columns[2 * i + 1]));
    });
    words
}

/// A product of two high limbs counts twice, and one beyond bit 255 counts 19 times.
#[inline(never)]
#[target_feature(enable = "avx2")]
fn multiply_words(left: &Words, right: &Words) -> Words {
    let (mut high_limbs, mut doubled_limbs) = (*left, *left);
    unroll_loop!(i in [0, 1, 2, 3, 4] {
        high_limbs[i] = _mm256_srli_epi64::<32>(left[i]);
        doubled_limbs[i] = _mm256_add_epi32(high_limbs[i], high_limbs[i]);
    });
    let mut columns = [_mm256_setzero_si256(); 10];
    unroll_loop!(j in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] {
        let word = read_vector(&right[j / 2]);
        let limb = hide_vector(if j & 1 == 0 { word } else { _mm256_srli_epi64::<32>(word) });
        let wrapped_limb = scale_limb::<19>(limb);
        unroll_loop!(i in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] {
            let left_limbs = if i & 1 == 0 { left } else if j & 1 == 0 { &high_limbs } else { &doubled_limbs };
            let right_limb = if i + j >= 10 { wrapped_limb } else { limb };
            let product = _mm256_mul_epu32(right_limb, read_vector(&left_limbs[i / 2]));
            columns[(i + j) % 10] = hide_vector(_mm256_add_epi64(columns[(i + j) % 10], product));
        });
    });
    carry_columns(columns)
}

/// Like [`multiply_words`], but a product of two different limbs is computed once and doubled.
#[inline]
#[target_feature(enable = "avx2")]
fn square_words(factor: &Words) -> Words {
    let limbs = unpack_limbs(factor);
    let (mut doubled_limbs, mut wrapped_limbs) = (limbs, limbs);
    unroll_loop!(i in [0, 1, 2, 3, 4, 5, 6, 7, 8] { doubled_limbs[i] = _mm256_add_epi32(limbs[i], limbs[i]) });
    unroll_loop!(j in [6, 8] { wrapped_limbs[j] = scale_limb::<19>(limbs[j]) });
    unroll_loop!(j in [5, 7, 9] { wrapped_limbs[j] = scale_limb::<38>(limbs[j]) });
    let mut columns = [_mm256_setzero_si256(); 10];
    unroll_loop!(column in [0, 4, 1, 5, 2, 6, 3, 7, 8, 9] {
        unroll_loop!(i in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] {
            let j = (column + 10 - i) % 10;
            if i <= j {
                let doubling_count = usize::from(i < j) + (i & j & 1);
                let (right, right_doubling_count) = match (i > column, doubling_count) {
                    (true, _) => (wrapped_limbs[j], j & 1),
                    (false, 2) => (doubled_limbs[j], 1),
                    (false, _) => (limbs[j], 0),
                };
                let left = if doubling_count > right_doubling_count { doubled_limbs[i] } else { limbs[i] };
                columns[column] = _mm256_add_epi64(columns[column], _mm256_mul_epu32(left, right));
            }
        });
    });
    carry_columns(columns)
}

impl Backend for Avx2 {
    const LANE_COUNT: usize = 4;
    type Vector = __m256i;

    #[inline(always)]
    fn run_vectorized<T>(self, function: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx2,bmi2")]
        fn call_function<T>(function: impl FnOnce() -> T) -> T {
            function()
        }
        // SAFETY: `self` proves AVX2 and BMI2.
        unsafe { call_function(function) }
    }

    #[inline(always)]
    fn encode_word(value: u64) -> u64 {
        value & ((1 << 26) - 1) | value >> 26 << 32
    }

    #[inline(always)]
    fn decode_word(word: u64) -> u64 {
        u64::from(word as u32) + (word >> 32 << 26)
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
            // SAFETY: `self` proves AVX2.
            sum[index] = unsafe { _mm256_add_epi32(left[index], right[index]) };
        }
        sum
    }

    #[inline(always)]
    fn subtract_terms(self, left: &Words, right: &Words) -> Words {
        let mut negated = *right;
        for index in 0..5 {
            let bias = self.broadcast_word(2 * Self::encode_word(MODULUS_WORDS[index]));
            // SAFETY: `self` proves AVX2.
            negated[index] = unsafe { _mm256_sub_epi32(bias, right[index]) };
        }
        self.add_terms(left, &negated)
    }

    #[inline(always)]
    fn multiply_factors(self, left: &Words, right: &Words) -> Words {
        // SAFETY: `self` proves AVX2.
        unsafe { multiply_words(left, right) }
    }

    #[inline(always)]
    fn square_factor(self, factor: &Words) -> Words {
        // SAFETY: `self` proves AVX2.
        unsafe { square_words(factor) }
    }

    #[inline(always)]
    fn convert_to_factor(self, term: &Words) -> Words {
        *term
    }

    #[inline(always)]
    fn convert_to_term(self, factor: &Words) -> Words {
        // SAFETY: `self` proves AVX2.
        unsafe {
            let mut limbs = unpack_limbs(factor);
            for limb in &mut limbs {
                *limb = _mm256_and_si256(*limb, self.broadcast_word(u32::MAX.into()));
            }
            carry_columns(limbs)
        }
    }
}
