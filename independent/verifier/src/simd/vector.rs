//! Vectors of 64-bit lanes. All `unsafe` code of the crate is here, and relies on the parent module's invariant.

use std::arch::{asm, x86_64::*};

pub(super) const LANE_COUNT_MAX: usize = 8;

/// A 256-bit integer, least significant word first.
pub(super) type Words = [u64; 4];

/// The index that makes [`Vector::permute_lanes`] write zero.
pub(super) const ZERO_LANE: i64 = -1;

pub(super) trait Vector: Copy {
    const LANE_COUNT: usize;

    /// Calls `function` with the vector's features enabled. Intrinsics are inlined only inside such a call.
    fn call_with_features<R>(function: impl FnOnce() -> R) -> R;
    fn broadcast(value: u64) -> Self;
    /// Returns vectors in which lane `i` of vector `j` is `get_row(i)[j]`.
    fn load_transposed<'a>(get_row: impl Fn(usize) -> &'a Words) -> [Self; 4];
    fn as_lanes(&self) -> &[u64];
    fn as_lanes_mut(&mut self) -> &mut [u64];
    /// Sets lane `i < 4` to lane `sources[i]`, and any further lane to zero.
    fn permute_lanes(self, sources: [i64; 4]) -> Self;
    /// Returns `self` unchanged, but keeps the optimizer from reassociating sums or tracking known bits across it.
    fn hide_value(self) -> Self;
    fn add(self, other: Self) -> Self;
    fn subtract(self, other: Self) -> Self;
    fn and(self, other: Self) -> Self;
    fn or(self, other: Self) -> Self;
    fn xor(self, other: Self) -> Self;
    /// Multiplies the low 32 bits of each lane.
    fn multiply_u32(self, other: Self) -> Self;
    /// This and the next two methods treat each lane as an `f64`.
    fn add_floats(self, other: Self) -> Self;
    fn subtract_floats(self, other: Self) -> Self;
    /// Returns `self * factor + addend`, rounded once and to nearest.
    fn multiply_add_floats(self, factor: Self, addend: Self) -> Self;
    fn shift_lanes_left(self, counts: Self) -> Self;
    fn shift_lanes_right(self, counts: Self) -> Self;

    /// Returns `*self`, but keeps the optimizer from holding it in a register between two calls.
    #[inline(always)]
    fn reload_value(&self) -> Self {
        // SAFETY: a reference is valid for reads.
        unsafe { std::ptr::from_ref(self).read_volatile() }
    }

    #[inline(always)]
    fn shift_left(self, count: usize) -> Self {
        self.shift_lanes_left(Self::broadcast(count as u64))
    }

    #[inline(always)]
    fn shift_right(self, count: usize) -> Self {
        self.shift_lanes_right(Self::broadcast(count as u64))
    }

    /// Requires a `count` of 1 to 63.
    #[inline(always)]
    fn rotate_right(self, count: usize) -> Self {
        self.shift_right(count).or(self.shift_left(64 - count))
    }

    #[inline(always)]
    fn keep_low_bits(self, count: usize) -> Self {
        self.and(Self::broadcast((1 << count) - 1))
    }

    /// Multiplies all 64 bits by 19. Without `hide_value`, the optimizer emits a slower general multiplication.
    #[inline(always)]
    fn multiply_by_19(self) -> Self {
        self.add(self.add(self).hide_value()).add(self.shift_left(4).hide_value())
    }
}

/// Implements the methods that differ only in the names of the intrinsics and of the register class.
macro_rules! implement_common_methods {
    ($feature:literal, $type:ty, $register:ident, $broadcast:ident, $($method:ident = $intrinsic:ident),*) => {
        #[inline(always)]
        fn call_with_features<R>(function: impl FnOnce() -> R) -> R {
            #[inline(never)]
            #[target_feature(enable = $feature)]
            fn call_function<R>(function: impl FnOnce() -> R) -> R {
                function()
            }
            // SAFETY: the feature was detected.
            unsafe { call_function(function) }
        }

        #[inline(always)]
        fn broadcast(value: u64) -> Self {
            // SAFETY: the feature was detected.
            Self(unsafe { $broadcast(value as i64) })
        }

        #[inline(always)]
        fn as_lanes(&self) -> &[u64] {
            // SAFETY: the vector consists of `LANE_COUNT` initialized, aligned 64-bit integers.
            unsafe { std::slice::from_raw_parts((&raw const self.0).cast(), Self::LANE_COUNT) }
        }

        #[inline(always)]
        fn as_lanes_mut(&mut self) -> &mut [u64] {
            // SAFETY: as in `as_lanes`, and every bit pattern is a valid vector.
            unsafe { std::slice::from_raw_parts_mut((&raw mut self.0).cast(), Self::LANE_COUNT) }
        }

        #[inline(always)]
        fn hide_value(self) -> Self {
            #[inline]
            #[target_feature(enable = $feature)]
            fn pass_through(mut vector: $type) -> $type {
                // SAFETY: the template contains no instruction.
                unsafe { asm!("/* {0} */", inout($register) vector, options(pure, nomem, nostack, preserves_flags)) };
                vector
            }
            // SAFETY: the feature was detected.
            Self(unsafe { pass_through(self.0) })
        }

        $(#[inline(always)]
        fn $method(self, other: Self) -> Self {
            // SAFETY: the feature was detected.
            Self(unsafe { $intrinsic(self.0, other.0) })
        })*
    };
}

/// Implements methods that apply a floating-point intrinsic to the bits of the lanes.
macro_rules! implement_float_methods {
    ($to_floats:ident, $to_bits:ident, $($method:ident($($argument:ident),*) = $intrinsic:ident),*) => {
        $(#[inline(always)]
        fn $method(self, $($argument: Self),*) -> Self {
            // SAFETY: the feature was detected.
            Self(unsafe { $to_bits($intrinsic($to_floats(self.0), $($to_floats($argument.0)),*)) })
        })*
    };
}

#[derive(Clone, Copy)]
pub(super) struct Avx2(__m256i);

impl Vector for Avx2 {
    const LANE_COUNT: usize = 4;

    implement_common_methods! {
        "avx2,fma", __m256i, ymm_reg, _mm256_set1_epi64x,
        add = _mm256_add_epi64, subtract = _mm256_sub_epi64, and = _mm256_and_si256, or = _mm256_or_si256,
        xor = _mm256_xor_si256, multiply_u32 = _mm256_mul_epu32,
        shift_lanes_left = _mm256_sllv_epi64, shift_lanes_right = _mm256_srlv_epi64
    }

    implement_float_methods! {
        _mm256_castsi256_pd, _mm256_castpd_si256, add_floats(other) = _mm256_add_pd,
        subtract_floats(other) = _mm256_sub_pd, multiply_add_floats(factor, addend) = _mm256_fmadd_pd
    }

    #[inline(always)]
    fn load_transposed<'a>(get_row: impl Fn(usize) -> &'a Words) -> [Self; 4] {
        let (a, b, c, d) = (load_row(get_row(0)), load_row(get_row(1)), load_row(get_row(2)), load_row(get_row(3)));
        // SAFETY: AVX2 was detected.
        unsafe {
            let (low_ac, low_bd) = (_mm256_permute2x128_si256::<0x20>(a, c), _mm256_permute2x128_si256::<0x20>(b, d));
            let (high_ac, high_bd) = (_mm256_permute2x128_si256::<0x31>(a, c), _mm256_permute2x128_si256::<0x31>(b, d));
            [
                Self(_mm256_unpacklo_epi64(low_ac, low_bd)),
                Self(_mm256_unpackhi_epi64(low_ac, low_bd)),
                Self(_mm256_unpacklo_epi64(high_ac, high_bd)),
                Self(_mm256_unpackhi_epi64(high_ac, high_bd)),
            ]
        }
    }

    #[inline(always)]
    fn permute_lanes(self, [a, b, c, d]: [i64; 4]) -> Self {
        let get_halves = |lane: i64| (2 * (lane & 3)) | (2 * (lane & 3) + 1) << 32;
        // SAFETY: AVX2 was detected.
        unsafe {
            let indices = _mm256_setr_epi64x(get_halves(a), get_halves(b), get_halves(c), get_halves(d));
            let zeroed = _mm256_setr_epi64x(a >> 63, b >> 63, c >> 63, d >> 63);
            Self(_mm256_andnot_si256(zeroed, _mm256_permutevar8x32_epi32(self.0, indices)))
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Avx512(__m512i);

impl Vector for Avx512 {
    const LANE_COUNT: usize = 8;

    implement_common_methods! {
        "avx512f", __m512i, zmm_reg, _mm512_set1_epi64,
        add = _mm512_add_epi64, subtract = _mm512_sub_epi64, and = _mm512_and_si512, or = _mm512_or_si512,
        xor = _mm512_xor_si512, multiply_u32 = _mm512_mul_epu32,
        shift_lanes_left = _mm512_sllv_epi64, shift_lanes_right = _mm512_srlv_epi64
    }

    implement_float_methods! {
        _mm512_castsi512_pd, _mm512_castpd_si512, add_floats(other) = _mm512_add_pd,
        subtract_floats(other) = _mm512_sub_pd, multiply_add_floats(factor, addend) = _mm512_fmadd_pd
    }

    #[inline(always)]
    fn load_transposed<'a>(get_row: impl Fn(usize) -> &'a Words) -> [Self; 4] {
        // SAFETY: AVX-512F was detected.
        unsafe {
            let mut pairs = [_mm512_setzero_si512(); 4];
            unroll!(index in [0, 1, 2, 3] {
                let lane = [0, 1, 4, 5][index];
                let first = _mm512_castsi256_si512(load_row(get_row(lane)));
                pairs[index] = _mm512_inserti64x4::<1>(first, load_row(get_row(lane + 2)));
            });
            let [a, b, c, d] = pairs;
            let (even_ab, even_cd) = (_mm512_unpacklo_epi64(a, b), _mm512_unpacklo_epi64(c, d));
            let (odd_ab, odd_cd) = (_mm512_unpackhi_epi64(a, b), _mm512_unpackhi_epi64(c, d));
            [
                Self(_mm512_shuffle_i64x2::<0x88>(even_ab, even_cd)),
                Self(_mm512_shuffle_i64x2::<0x88>(odd_ab, odd_cd)),
                Self(_mm512_shuffle_i64x2::<0xdd>(even_ab, even_cd)),
                Self(_mm512_shuffle_i64x2::<0xdd>(odd_ab, odd_cd)),
            ]
        }
    }

    #[inline(always)]
    fn permute_lanes(self, [a, b, c, d]: [i64; 4]) -> Self {
        let kept = u8::from(a >= 0) | u8::from(b >= 0) << 1 | u8::from(c >= 0) << 2 | u8::from(d >= 0) << 3;
        // SAFETY: AVX-512F was detected.
        Self(unsafe { _mm512_maskz_permutexvar_epi64(kept, _mm512_setr_epi64(a, b, c, d, 0, 0, 0, 0), self.0) })
    }
}

/// The IFMA extension. Only `Radix51` may call these methods.
impl Avx512 {
    #[inline(always)]
    pub(super) fn call_with_ifma<R>(function: impl FnOnce() -> R) -> R {
        #[inline(never)]
        #[target_feature(enable = "avx512f,avx512ifma")]
        fn call_function<R>(function: impl FnOnce() -> R) -> R {
            function()
        }
        // SAFETY: IFMA was detected.
        unsafe { call_function(function) }
    }

    /// Adds bits 0 to 51 of the product of the low 52 bits of `left` and `right`.
    #[inline(always)]
    pub(super) fn add_low_product(self, left: Self, right: Self) -> Self {
        // SAFETY: IFMA was detected.
        Self(unsafe { _mm512_madd52lo_epu64(self.0, left.0, right.0) })
    }

    /// Adds bits 52 to 103 of the product of the low 52 bits of `left` and `right`.
    #[inline(always)]
    pub(super) fn add_high_product(self, left: Self, right: Self) -> Self {
        // SAFETY: IFMA was detected.
        Self(unsafe { _mm512_madd52hi_epu64(self.0, left.0, right.0) })
    }
}

#[inline(always)]
fn load_row(row: &Words) -> __m256i {
    // SAFETY: both types have 32 bytes, and every bit pattern is a valid vector.
    unsafe { std::mem::transmute(*row) }
}

/// Starts loading the cache line of `value`.
#[inline(always)]
pub(super) fn prefetch_line<T>(value: &T) {
    // SAFETY: SSE is part of x86-64.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(value).cast()) }
}
