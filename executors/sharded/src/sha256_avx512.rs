//! Sixteen messages at once, one in each 32-bit lane of the AVX-512 registers.

use std::arch::x86_64::*;

use crate::records::Digest;
use crate::sha256::{BLOCK_BYTES, Block, INITIAL_STATE, LANE_COUNT, ROUND_CONSTANTS};

// Truth tables for `_mm512_ternarylogic_epi32`.
const XOR: i32 = 0x96;
const CHOICE: i32 = 0xCA;
const MAJORITY: i32 = 0xE8;

/// Returns `None` if the processor lacks the instructions.
pub fn try_hash_messages(messages: &[&[Block]]) -> Option<[Digest; LANE_COUNT]> {
    let is_supported = is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw");
    // SAFETY: the required features were detected.
    is_supported.then(|| unsafe { hash_messages(messages) })
}

#[target_feature(enable = "avx512f,avx512bw")]
fn hash_messages(messages: &[&[Block]]) -> [Digest; LANE_COUNT] {
    let byte_swap = _mm512_set4_epi32(0x0C0D_0E0F, 0x0809_0A0B, 0x0405_0607, 0x0001_0203);
    let mut lanes: [&[Block]; LANE_COUNT] = [&[]; LANE_COUNT];
    lanes[..messages.len()].copy_from_slice(messages);
    let mut state = [_mm512_setzero_si512(); 8];
    for (vector, word) in state.iter_mut().zip(INITIAL_STATE) {
        *vector = _mm512_set1_epi32(word as i32);
    }
    for block_index in 0..messages.iter().map(|message| message.len()).max().unwrap_or(0) {
        let mut rows = [_mm512_setzero_si512(); LANE_COUNT];
        let mut active_lanes = 0;
        for lane in 0..LANE_COUNT {
            let block = lanes[lane].get(block_index);
            active_lanes |= u16::from(block.is_some()) << lane;
            rows[lane] = _mm512_shuffle_epi8(zerocopy::transmute!(*block.unwrap_or(&[0; BLOCK_BYTES])), byte_swap);
        }
        let variables = run_rounds(state, transpose_words(rows));
        for index in 0..8 {
            state[index] = _mm512_mask_add_epi32(state[index], active_lanes, state[index], variables[index]);
        }
    }
    let mut rows = [_mm512_setzero_si512(); LANE_COUNT];
    for index in 0..8 {
        rows[index] = _mm512_shuffle_epi8(state[index], byte_swap);
    }
    let mut digests = [Digest::default(); LANE_COUNT];
    for (digest, column) in digests.iter_mut().zip(transpose_words(rows)) {
        *digest = zerocopy::transmute!(_mm512_castsi512_si256(column));
    }
    digests
}

/// Transposes a 16 x 16 matrix of 32-bit words.
#[inline]
#[target_feature(enable = "avx512f")]
fn transpose_words(mut rows: [__m512i; 16]) -> [__m512i; 16] {
    for start in [0, 4, 8, 12] {
        let [a, b, c, d] = [rows[start], rows[start + 1], rows[start + 2], rows[start + 3]];
        let (low_ab, high_ab) = (_mm512_unpacklo_epi32(a, b), _mm512_unpackhi_epi32(a, b));
        let (low_cd, high_cd) = (_mm512_unpacklo_epi32(c, d), _mm512_unpackhi_epi32(c, d));
        rows[start] = _mm512_unpacklo_epi64(low_ab, low_cd);
        rows[start + 1] = _mm512_unpackhi_epi64(low_ab, low_cd);
        rows[start + 2] = _mm512_unpacklo_epi64(high_ab, high_cd);
        rows[start + 3] = _mm512_unpackhi_epi64(high_ab, high_cd);
    }
    for start in 0..4 {
        let [a, b, c, d] = [rows[start], rows[start + 4], rows[start + 8], rows[start + 12]];
        let (even_ab, odd_ab) = (_mm512_shuffle_i32x4::<0x88>(a, b), _mm512_shuffle_i32x4::<0xDD>(a, b));
        let (even_cd, odd_cd) = (_mm512_shuffle_i32x4::<0x88>(c, d), _mm512_shuffle_i32x4::<0xDD>(c, d));
        rows[start] = _mm512_shuffle_i32x4::<0x88>(even_ab, even_cd);
        rows[start + 4] = _mm512_shuffle_i32x4::<0x88>(odd_ab, odd_cd);
        rows[start + 8] = _mm512_shuffle_i32x4::<0xDD>(even_ab, even_cd);
        rows[start + 12] = _mm512_shuffle_i32x4::<0xDD>(odd_ab, odd_cd);
    }
    rows
}

/// Returns the working variables after the 64 rounds of FIPS 180-4, section 6.2.2.
#[inline]
#[target_feature(enable = "avx512f")]
fn run_rounds(mut variables: [__m512i; 8], mut words: [__m512i; 16]) -> [__m512i; 8] {
    macro_rules! compute_sigma {
        ($x:expr, $first:literal, $second:literal, $operation:ident $third:literal) => {
            _mm512_ternarylogic_epi32::<XOR>(
                _mm512_ror_epi32::<$first>($x),
                _mm512_ror_epi32::<$second>($x),
                $operation::<$third>($x),
            )
        };
    }
    // Literal indexes keep `words` and `variables` in registers.
    macro_rules! unroll_rounds {
        ($constants:expr, $extends_schedule:expr, $($index:literal)*) => {$(
            if $extends_schedule {
                let sigma_0 = compute_sigma!(words[($index + 1) % 16], 7, 18, _mm512_srli_epi32 3);
                let sigma_1 = compute_sigma!(words[($index + 14) % 16], 17, 19, _mm512_srli_epi32 10);
                let sum = _mm512_add_epi32(words[$index], words[($index + 9) % 16]);
                words[$index] = _mm512_add_epi32(sum, _mm512_add_epi32(sigma_0, sigma_1));
            }
            let [a, b, c, d, e, f, g, h] = variables;
            let input = _mm512_add_epi32(words[$index], _mm512_set1_epi32($constants[$index] as i32));
            let t1 = _mm512_add_epi32(
                _mm512_add_epi32(_mm512_add_epi32(h, input), _mm512_ternarylogic_epi32::<CHOICE>(e, f, g)),
                compute_sigma!(e, 6, 11, _mm512_ror_epi32 25),
            );
            let t2 = _mm512_add_epi32(
                compute_sigma!(a, 2, 13, _mm512_ror_epi32 22),
                _mm512_ternarylogic_epi32::<MAJORITY>(a, b, c),
            );
            variables = [_mm512_add_epi32(t1, t2), a, b, c, _mm512_add_epi32(d, t1), e, f, g];
        )*};
    }
    unroll_rounds!(ROUND_CONSTANTS, false, 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    for constants in &ROUND_CONSTANTS.as_chunks::<16>().0[1..] {
        unroll_rounds!(constants, true, 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    }
    variables
}
