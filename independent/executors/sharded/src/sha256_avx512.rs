//! Sixteen messages at once, one in each 32-bit lane of the AVX-512 registers.

use std::arch::x86_64::*;

use zerocopy::{Immutable, IntoBytes};

use crate::records::Digest;
use crate::sha256::{BLOCK_BYTES, Block, INITIAL_STATE, LANE_COUNT, ROUND_CONSTANTS};

// Truth tables for `_mm512_ternarylogic_epi32`.
const XOR: i32 = 0x96;
const CHOICE: i32 = 0xCA;
const MAJORITY: i32 = 0xE8;

fn is_supported() -> bool {
    is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw")
}

/// Returns `None` if the processor lacks the instructions.
pub fn try_hash_messages(messages: &[&[Block]]) -> Option<[Digest; LANE_COUNT]> {
    // SAFETY: the required features were detected.
    is_supported().then(|| unsafe { hash_messages(messages) })
}

/// Returns `H(tag ‖ value)` for each of `values`, or `None` if the processor lacks the instructions.
#[inline]
pub fn try_hash_values<T: IntoBytes + Immutable>(tag: u8, values: &[&T; LANE_COUNT]) -> Option<[Digest; LANE_COUNT]> {
    // SAFETY: the required features were detected.
    is_supported().then(|| unsafe { hash_values(tag, values) })
}

/// Reads the values in place. The tag shifts each message by one byte, which is done after the transposition.
#[target_feature(enable = "avx512f,avx512bw")]
fn hash_values<T: IntoBytes + Immutable>(tag: u8, values: &[&T; LANE_COUNT]) -> [Digest; LANE_COUNT] {
    // The last block must have room for the value's last byte, the padding byte and the length.
    const { assert!(size_of::<T>().is_multiple_of(4) && size_of::<T>() % BLOCK_BYTES <= 52) };
    let (mut state, mut previous_word) = (broadcast_initial_state(), _mm512_set1_epi32(tag.into()));
    let mut shift_words = |mut words: [__m512i; 16]| {
        for word in &mut words {
            let high_byte = _mm512_slli_epi32::<24>(std::mem::replace(&mut previous_word, *word));
            *word = _mm512_or_si512(high_byte, _mm512_srli_epi32::<8>(*word));
        }
        words
    };
    let (block_count, tail_length) = (size_of::<T>() / BLOCK_BYTES, size_of::<T>() % BLOCK_BYTES);
    let mut rows = [_mm512_setzero_si512(); LANE_COUNT];
    for block_index in 0..block_count {
        for lane in 0..LANE_COUNT {
            rows[lane] =
                swap_bytes(zerocopy::transmute!(values[lane].as_bytes().as_chunks::<BLOCK_BYTES>().0[block_index]));
        }
        let variables = run_rounds(state, shift_words(transpose_words(rows)));
        (0..8).for_each(|index| state[index] = _mm512_add_epi32(state[index], variables[index]));
    }
    for lane in 0..LANE_COUNT {
        let mut block = [0; BLOCK_BYTES];
        block[..tail_length].copy_from_slice(&values[lane].as_bytes()[block_count * BLOCK_BYTES..]);
        rows[lane] = swap_bytes(zerocopy::transmute!(block));
    }
    let mut words = transpose_words(rows);
    words[tail_length / 4] = _mm512_set1_epi32(0x80 << 24);
    words = shift_words(words);
    words[15] = _mm512_set1_epi32(8 * (1 + size_of::<T>() as i32));
    let variables = run_rounds(state, words);
    (0..8).for_each(|index| state[index] = _mm512_add_epi32(state[index], variables[index]));
    encode_digests(state)
}

#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn swap_bytes(words: __m512i) -> __m512i {
    _mm512_shuffle_epi8(words, _mm512_set4_epi32(0x0C0D_0E0F, 0x0809_0A0B, 0x0405_0607, 0x0001_0203))
}

#[inline]
fn broadcast_initial_state() -> [__m512i; 8] {
    zerocopy::transmute!(INITIAL_STATE.map(|word| [word; LANE_COUNT]))
}

#[target_feature(enable = "avx512f,avx512bw")]
fn hash_messages(messages: &[&[Block]]) -> [Digest; LANE_COUNT] {
    let mut lanes: [&[Block]; LANE_COUNT] = [&[]; LANE_COUNT];
    lanes[..messages.len()].copy_from_slice(messages);
    let mut state = broadcast_initial_state();
    for block_index in 0..messages.iter().map(|message| message.len()).max().unwrap_or(0) {
        let mut rows = [_mm512_setzero_si512(); LANE_COUNT];
        let mut active_lanes = 0;
        for lane in 0..LANE_COUNT {
            let block = lanes[lane].get(block_index);
            active_lanes |= u16::from(block.is_some()) << lane;
            rows[lane] = swap_bytes(zerocopy::transmute!(*block.unwrap_or(&[0; BLOCK_BYTES])));
        }
        let variables = run_rounds(state, transpose_words(rows));
        for index in 0..8 {
            state[index] = _mm512_mask_add_epi32(state[index], active_lanes, state[index], variables[index]);
        }
    }
    encode_digests(state)
}

#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn encode_digests(state: [__m512i; 8]) -> [Digest; LANE_COUNT] {
    let mut rows = [_mm512_setzero_si512(); LANE_COUNT];
    for index in 0..8 {
        rows[index] = swap_bytes(state[index]);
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
