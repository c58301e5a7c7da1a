//! Eight lanes with AVX-512 IFMA, which multiplies 52-bit integers.
//!
//! A factor's words are below 2^52. A term's are below 2^61 - 2^15, so a product needs no carry until it is a factor.

use std::arch::x86_64::*;

use super::{Backend, LaneIndexes, LaneMask, MAX_LANE_COUNT, MODULUS_WORDS, Operation, Record, WORD_MASK, unroll_loop};

type Words = [__m512i; 5];

#[derive(Clone, Copy)]
pub struct Ifma(());

impl Ifma {
    pub fn detect_support() -> Option<Self> {
        let is_supported = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512ifma")
            && is_x86_feature_detected!("bmi2");
        is_supported.then_some(Self(()))
    }
}

/// Accepts any words, and returns a factor.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn carry_words(words: &Words) -> Words {
    let mut factor = *words;
    unroll_loop!(i in [0, 1, 2, 3, 4] {
        let low_bits = _mm512_and_si512(words[i], _mm512_set1_epi64(WORD_MASK as i64));
        let carry = _mm512_srli_epi64::<51>(words[(i + 4) % 5]);
        factor[i] = match i {
            0 => _mm512_madd52lo_epu64(low_bits, carry, _mm512_set1_epi64(19)),
            _ => _mm512_add_epi64(low_bits, carry),
        };
    });
    factor
}

/// Returns a term. A column is below 14 * 2^52, and a word below 267 * 2^52.
#[inline]
#[target_feature(enable = "avx512f")]
fn fold_columns(columns: [__m512i; 10]) -> Words {
    let mut term = [columns[0]; 5];
    unroll_loop!(i in [0, 1, 2, 3, 4] {
        let wrapped = columns[i + 5];
        let times_18 = _mm512_add_epi64(_mm512_slli_epi64::<4>(wrapped), _mm512_add_epi64(wrapped, wrapped));
        term[i] = _mm512_add_epi64(_mm512_add_epi64(columns[i], wrapped), times_18);
    });
    term
}

/// The high half of a product starts at bit 52, so it counts twice in the next column.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn multiply_words(left: &Words, right: &Words) -> Words {
    let mut columns = [_mm512_setzero_si512(); 10];
    unroll_loop!(i in [0, 1, 2, 3, 4] {
        unroll_loop!(j in [0, 1, 2, 3, 4] {
            columns[i + j + 1] = _mm512_madd52hi_epu64(columns[i + j + 1], left[i], right[j]);
        });
    });
    unroll_loop!(i in [1, 2, 3, 4, 5, 6, 7, 8, 9] { columns[i] = _mm512_add_epi64(columns[i], columns[i]) });
    unroll_loop!(i in [0, 1, 2, 3, 4] {
        unroll_loop!(j in [0, 1, 2, 3, 4] {
            columns[i + j] = _mm512_madd52lo_epu64(columns[i + j], left[i], right[j]);
        });
    });
    fold_columns(columns)
}

/// Accumulates the half products that count four times, then twice, then once, and doubles the columns in between.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn square_words(factor: &Words) -> Words {
    let mut columns = [_mm512_setzero_si512(); 10];
    unroll_loop!(doubling_count in [2, 1, 0] {
        unroll_loop!(i in [1, 2, 3, 4, 5, 6, 7, 8, 9] { columns[i] = _mm512_add_epi64(columns[i], columns[i]) });
        unroll_loop!(i in [0, 1, 2, 3, 4] {
            unroll_loop!(j in [0, 1, 2, 3, 4] {
                if i <= j && usize::from(i < j) + 1 == doubling_count {
                    columns[i + j + 1] = _mm512_madd52hi_epu64(columns[i + j + 1], factor[i], factor[j]);
                }
                if i <= j && usize::from(i < j) == doubling_count {
                    columns[i + j] = _mm512_madd52lo_epu64(columns[i + j], factor[i], factor[j]);
                }
            });
        });
    });
    fold_columns(columns)
}

/// Transposes the 4-by-4 matrix of words in each 256-bit half.
#[inline]
#[target_feature(enable = "avx512f")]
fn transpose_halves(rows: [__m512i; 4]) -> [__m512i; 4] {
    let even = [_mm512_unpacklo_epi64(rows[0], rows[1]), _mm512_unpacklo_epi64(rows[2], rows[3])];
    let odd = [_mm512_unpackhi_epi64(rows[0], rows[1]), _mm512_unpackhi_epi64(rows[2], rows[3])];
    let (low, high) = (_mm512_setr_epi64(0, 1, 8, 9, 4, 5, 12, 13), _mm512_setr_epi64(2, 3, 10, 11, 6, 7, 14, 15));
    [
        _mm512_permutex2var_epi64(even[0], low, even[1]),
        _mm512_permutex2var_epi64(odd[0], low, odd[1]),
        _mm512_permutex2var_epi64(even[0], high, even[1]),
        _mm512_permutex2var_epi64(odd[0], high, odd[1]),
    ]
}

impl Backend for Ifma {
    const LANE_COUNT: usize = 8;
    type Vector = __m512i;

    #[inline(always)]
    fn run_vectorized<T>(self, function: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx512f,avx512ifma,bmi2")]
        fn call_function<T>(function: impl FnOnce() -> T) -> T {
            function()
        }
        // SAFETY: `self` proves AVX-512 IFMA and BMI2.
        unsafe { call_function(function) }
    }

    #[inline(always)]
    fn broadcast_word(self, word: u64) -> __m512i {
        // SAFETY: `self` proves AVX-512.
        unsafe { _mm512_set1_epi64(word as i64) }
    }

    #[inline(always)]
    fn load_lanes(self, lanes: &[u64; MAX_LANE_COUNT]) -> __m512i {
        // SAFETY: `self` proves AVX-512, and `lanes` has 64 bytes.
        unsafe { _mm512_loadu_si512(lanes.as_ptr().cast()) }
    }

    #[inline(always)]
    fn store_lanes(self, vector: __m512i) -> [u64; MAX_LANE_COUNT] {
        let mut lanes = [0; MAX_LANE_COUNT];
        // SAFETY: `self` proves AVX-512, and `lanes` has 64 bytes.
        unsafe { _mm512_storeu_si512(lanes.as_mut_ptr().cast(), vector) };
        lanes
    }

    #[inline(always)]
    fn select_lanes(self, mask: LaneMask, if_set: __m512i, if_clear: __m512i) -> __m512i {
        // SAFETY: `self` proves AVX-512.
        unsafe { _mm512_mask_blend_epi64(mask, if_clear, if_set) }
    }

    #[inline(always)]
    fn gather_records(self, records: &[Record], indexes: &LaneIndexes) -> [Words; 4] {
        let mut coordinates = [[self.broadcast_word(0); 5]; 4];
        let rows = indexes.map(|index| records[index].0.as_ptr().cast::<__m256i>());
        for (offset, words) in coordinates.as_flattened_mut().as_chunks_mut::<4>().0.iter_mut().enumerate() {
            // SAFETY: `self` proves AVX-512. A record has five groups of four words, and `offset` is below 5.
            unsafe {
                for lane in 0..4 {
                    let low_half = _mm512_castsi256_si512(_mm256_loadu_si256(rows[lane].add(offset)));
                    words[lane] = _mm512_inserti64x4::<1>(low_half, _mm256_loadu_si256(rows[lane + 4].add(offset)));
                }
                *words = transpose_halves(*words);
            }
        }
        coordinates
    }

    #[inline(always)]
    fn scatter_records(self, coordinates: &[Words; 4], records: &mut [Record], indexes: &LaneIndexes) {
        assert!(indexes.iter().all(|index| *index < records.len()));
        let start = records.as_mut_ptr();
        let rows = indexes.map(|index| start.wrapping_add(index).cast::<__m256i>());
        for (offset, words) in coordinates.as_flattened().as_chunks().0.iter().enumerate() {
            // SAFETY: `self` proves AVX-512. Each row is a record of five groups of four words, and `offset` is below 5.
            unsafe {
                for (lane, halves) in transpose_halves(*words).into_iter().enumerate() {
                    _mm256_storeu_si256(rows[lane].add(offset), _mm512_castsi512_si256(halves));
                    _mm256_storeu_si256(rows[lane + 4].add(offset), _mm512_extracti64x4_epi64::<1>(halves));
                }
            }
        }
    }

    #[inline(always)]
    fn combine_vectors(self, operation: Operation, left: __m512i, right: __m512i) -> __m512i {
        // SAFETY: `self` proves AVX-512.
        unsafe {
            match operation {
                Operation::Add => _mm512_add_epi64(left, right),
                Operation::And => _mm512_and_si512(left, right),
                Operation::Or => _mm512_or_si512(left, right),
                Operation::Xor => _mm512_xor_si512(left, right),
                Operation::ShiftLeft => _mm512_sllv_epi64(left, right),
                Operation::ShiftRight => _mm512_srlv_epi64(left, right),
            }
        }
    }

    #[inline(always)]
    fn add_terms(self, left: &Words, right: &Words) -> Words {
        let mut sum = *left;
        for index in 0..5 {
            // SAFETY: `self` proves AVX-512.
            sum[index] = unsafe { _mm512_add_epi64(left[index], right[index]) };
        }
        self.convert_to_factor(&sum)
    }

    #[inline(always)]
    fn subtract_terms(self, left: &Words, right: &Words) -> Words {
        let mut negated = *right;
        for index in 0..5 {
            // SAFETY: `self` proves AVX-512.
            negated[index] = unsafe { _mm512_sub_epi64(self.broadcast_word(MODULUS_WORDS[index] << 10), right[index]) };
        }
        self.add_terms(left, &negated)
    }

    #[inline(always)]
    fn multiply_factors(self, left: &Words, right: &Words) -> Words {
        // SAFETY: `self` proves AVX-512 IFMA.
        unsafe { multiply_words(left, right) }
    }

    #[inline(always)]
    fn square_factor(self, factor: &Words) -> Words {
        // SAFETY: `self` proves AVX-512 IFMA.
        unsafe { square_words(factor) }
    }

    #[inline(always)]
    fn convert_to_factor(self, term: &Words) -> Words {
        // SAFETY: `self` proves AVX-512 IFMA.
        unsafe { carry_words(term) }
    }

    #[inline(always)]
    fn convert_to_term(self, factor: &Words) -> Words {
        *factor
    }
}
