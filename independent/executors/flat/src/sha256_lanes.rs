//! SHA-256 (FIPS 180-4) of equally long messages with a common prefix, in the 16 lanes of AVX-512.
//!
//! Most messages have two blocks, for which a general library spends as long on staging as on rounds. Here one masked
//! load merges a lane's payload with the prefix and the padding.

use std::arch::x86_64::*;

use crate::layout::Digest;

const WIDTH: usize = 16;
const BLOCK_BYTES: usize = 64;
/// The truth tables of `vpternlogd`.
const XOR: i32 = 0x96;
const CHOOSE: i32 = 0xCA;
const MAJORITY: i32 = 0xE8;

/// Returns the first 32 fractional bits of the roots of degree `degree` of the first `N` primes.
const fn compute_constants<const N: usize>(degree: u32) -> [u32; N] {
    let (mut constants, mut count, mut number) = ([0; N], 0, 2u128);
    while count < N {
        let mut divisor = 2;
        while number % divisor != 0 {
            divisor += 1;
        }
        if divisor == number {
            let (mut root, mut bit) = (0u128, 1 << 36);
            while bit > 0 {
                root |= if (root | bit).pow(degree) <= number << (32 * degree) { bit } else { 0 };
                bit >>= 1;
            }
            constants[count] = root as u32;
            count += 1;
        }
        number += 1;
    }
    constants
}

const INITIAL_STATE: [u32; 8] = compute_constants(2);
static ROUND_CONSTANTS: [u32; 64] = compute_constants(3);

/// Sets `digests[i]` to `H(prefix ‖ payloads[i])` for up to 32 payloads. Returns false, and does nothing, unless the
/// CPU has AVX-512, the payloads are equally long and `prefix` is shorter than a block.
#[inline]
pub fn try_hash_payloads(prefix: &[u8], payloads: &[&[u8]], digests: &mut [Digest]) -> bool {
    let is_supported = is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512bw")
        && prefix.len() < BLOCK_BYTES
        && (1..=2 * WIDTH).contains(&payloads.len())
        && payloads.iter().all(|payload| payload.len() == payloads[0].len());
    if is_supported {
        // SAFETY: `is_supported` covers the CPU features and the lengths.
        unsafe {
            if payloads.len() > WIDTH {
                hash_waves::<2>(prefix, payloads, digests);
            } else {
                hash_waves::<1>(prefix, payloads, digests);
            }
        }
    }
    is_supported
}

/// Returns a mask of the lowest `count` bits, at most 64.
#[inline]
fn create_mask(count: usize) -> u64 {
    if count >= 64 { u64::MAX } else { (1 << count) - 1 }
}

/// A wave is one vector of lanes. Two waves hide the latency of each other's rounds.
///
/// # Safety
///
/// All `payloads` must have the same length.
#[target_feature(enable = "avx512f,avx512bw")]
unsafe fn hash_waves<const WAVES: usize>(prefix: &[u8], payloads: &[&[u8]], digests: &mut [Digest]) {
    let length = prefix.len() + payloads[0].len();
    let block_count = (length + 9).div_ceil(BLOCK_BYTES);
    // An idle lane repeats the first payload.
    let mut origins = [[payloads[0].as_ptr(); WIDTH]; WAVES];
    origins.as_flattened_mut().iter_mut().zip(payloads).for_each(|(origin, payload)| *origin = payload.as_ptr());
    let mut states = [INITIAL_STATE.map(|word| _mm512_set1_epi32(word as i32)); WAVES];
    let mut words = [[_mm512_setzero_si512(); 16]; WAVES];
    for block_index in 0..block_count {
        let start = block_index * BLOCK_BYTES;
        let (prefix_mask, end) = (create_mask(prefix.len().saturating_sub(start)), length.saturating_sub(start));
        // SAFETY: the mask selects at most the bytes of `prefix`.
        let mut template = unsafe { _mm512_maskz_loadu_epi8(prefix_mask, prefix.as_ptr().cast()) };
        if (start..start + BLOCK_BYTES).contains(&length) {
            template = _mm512_mask_set1_epi8(template, 1 << end, 0x80u8 as i8);
        }
        if block_index + 1 == block_count {
            template = _mm512_mask_set1_epi64(template, 0x80, (8 * length as i64).swap_bytes());
        }
        let (mask, offset) = (create_mask(end) & !prefix_mask, start.wrapping_sub(prefix.len()));
        for (words, origins) in words.iter_mut().zip(&origins) {
            let mut rows = [template; WIDTH];
            for (row, origin) in rows.iter_mut().zip(origins) {
                // SAFETY: the mask selects only the message's bytes from `prefix.len()` to `length`, which are those
                // of the payload. A masked load does not access the others.
                *row =
                    swap_bytes(unsafe { _mm512_mask_loadu_epi8(template, mask, origin.wrapping_add(offset).cast()) });
            }
            *words = transpose_rows(rows);
        }
        compress_blocks(&mut states, &mut words);
    }
    for (state, digests) in states.iter().zip(digests.chunks_mut(WIDTH)) {
        // SAFETY: both types are plain bytes of the same size.
        let pairs: [Digest; WIDTH] = unsafe { std::mem::transmute(transpose_state(state)) };
        match <&mut [Digest; WIDTH]>::try_from(&mut *digests) {
            Ok(digests) => *digests = pairs,
            Err(_) => digests.copy_from_slice(&pairs[..digests.len()]),
        }
    }
}

#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn swap_bytes(words: __m512i) -> __m512i {
    _mm512_shuffle_epi8(words, _mm512_set4_epi32(0x0C0D_0E0F, 0x0809_0A0B, 0x0405_0607, 0x0001_0203))
}

/// Transposes the 4 x 4 words in each 128-bit quarter.
#[inline]
#[target_feature(enable = "avx512f")]
fn transpose_words([a, b, c, d]: [__m512i; 4]) -> [__m512i; 4] {
    let (ab_low, ab_high) = (_mm512_unpacklo_epi32(a, b), _mm512_unpackhi_epi32(a, b));
    let (cd_low, cd_high) = (_mm512_unpacklo_epi32(c, d), _mm512_unpackhi_epi32(c, d));
    [
        _mm512_unpacklo_epi64(ab_low, cd_low),
        _mm512_unpackhi_epi64(ab_low, cd_low),
        _mm512_unpacklo_epi64(ab_high, cd_high),
        _mm512_unpackhi_epi64(ab_high, cd_high),
    ]
}

/// Transposes the 4 x 4 quarters.
#[inline]
#[target_feature(enable = "avx512f")]
fn transpose_quarters([a, b, c, d]: [__m512i; 4]) -> [__m512i; 4] {
    let (ab_low, ab_high) = (_mm512_shuffle_i32x4::<0x44>(a, b), _mm512_shuffle_i32x4::<0xEE>(a, b));
    let (cd_low, cd_high) = (_mm512_shuffle_i32x4::<0x44>(c, d), _mm512_shuffle_i32x4::<0xEE>(c, d));
    [
        _mm512_shuffle_i32x4::<0x88>(ab_low, cd_low),
        _mm512_shuffle_i32x4::<0xDD>(ab_low, cd_low),
        _mm512_shuffle_i32x4::<0x88>(ab_high, cd_high),
        _mm512_shuffle_i32x4::<0xDD>(ab_high, cd_high),
    ]
}

/// Turns one block per vector into one word of every block per vector.
#[inline]
#[target_feature(enable = "avx512f")]
fn transpose_rows(mut rows: [__m512i; 16]) -> [__m512i; 16] {
    for group in rows.as_chunks_mut().0 {
        *group = transpose_words(*group);
    }
    for index in 0..4 {
        [rows[index], rows[index + 4], rows[index + 8], rows[index + 12]] =
            transpose_quarters([rows[index], rows[index + 4], rows[index + 8], rows[index + 12]]);
    }
    rows
}

/// Returns the digests of the lanes in order, two per vector.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn transpose_state(&[a, b, c, d, e, f, g, h]: &[__m512i; 8]) -> [__m512i; 8] {
    let (heads, tails, mut pairs) = (transpose_words([a, b, c, d]), transpose_words([e, f, g, h]), [a; 8]);
    for index in 0..2 {
        [pairs[index], pairs[index + 2], pairs[index + 4], pairs[index + 6]] =
            transpose_quarters([heads[2 * index], tails[2 * index], heads[2 * index + 1], tails[2 * index + 1]]);
    }
    for pair in &mut pairs {
        *pair = swap_bytes(*pair);
    }
    pairs
}

/// Keeps the compiler from reordering a sum, which would lengthen the dependency chain of a round.
#[inline]
#[target_feature(enable = "avx512f")]
fn hide_value(mut value: __m512i) -> __m512i {
    // SAFETY: the template has no instruction.
    unsafe { std::arch::asm!("/* {0} */", inout(zmm_reg) value, options(pure, nomem, nostack, preserves_flags)) };
    value
}

#[inline]
#[target_feature(enable = "avx512f")]
fn compress_blocks<const WAVES: usize>(states: &mut [[__m512i; 8]; WAVES], words: &mut [[__m512i; 16]; WAVES]) {
    let mut registers = *states;
    macro_rules! add {
        ($first:expr $(, $other:expr)+) => {{
            let sum = $first;
            $(let sum = hide_value(_mm512_add_epi32(sum, $other));)+
            sum
        }};
    }
    macro_rules! sigma {
        ($x:expr, $first:literal, $second:literal, $third:expr) => {
            _mm512_ternarylogic_epi32::<XOR>(_mm512_ror_epi32::<$first>($x), _mm512_ror_epi32::<$second>($x), $third)
        };
    }
    macro_rules! run_rounds {
        ($constants:expr, $extends:expr, $($index:literal)+) => {$(
            for wave in 0..WAVES {
                let (w, [a, b, c, d, e, f, g, h]) = (&mut words[wave], registers[wave]);
                if $extends {
                    let (x, y) = (w[($index + 1) % 16], w[($index + 14) % 16]);
                    let (s0, s1) = (sigma!(x, 7, 18, _mm512_srli_epi32::<3>(x)), sigma!(y, 17, 19, _mm512_srli_epi32::<10>(y)));
                    w[$index] = add!(w[$index], s0, w[($index + 9) % 16], s1);
                }
                let (s0, s1) = (sigma!(a, 2, 13, _mm512_ror_epi32::<22>(a)), sigma!(e, 6, 11, _mm512_ror_epi32::<25>(e)));
                let constant = _mm512_set1_epi32($constants[$index] as i32);
                let t1 = add!(w[$index], constant, h, _mm512_ternarylogic_epi32::<CHOOSE>(e, f, g), s1);
                let t2 = add!(_mm512_ternarylogic_epi32::<MAJORITY>(a, b, c), s0);
                registers[wave] = [add!(t1, t2), a, b, c, add!(d, t1), e, f, g];
            }
        )+};
    }
    let constants = ROUND_CONSTANTS.as_chunks::<16>().0;
    run_rounds!(constants[0], false, 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    for constants in &constants[1..] {
        run_rounds!(constants, true, 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    }
    for (word, register) in states.as_flattened_mut().iter_mut().zip(registers.as_flattened()) {
        *word = add!(*word, *register);
    }
}

#[cfg(test)]
mod tests {
    use ring::digest::{SHA256, digest};

    use crate::hashing::hash_payloads;

    #[test]
    fn matches_ring_for_each_length_and_lane_count() {
        let bytes: Vec<u8> = (0..2000u32).map(|index| (index.wrapping_mul(2_654_435_761) >> 24) as u8).collect();
        for (prefix_bytes, payload_bytes) in
            [0, 1, 17, 33, 63, 64].into_iter().flat_map(|prefix| (0..420).map(move |payload| (prefix, payload)))
        {
            let (prefix, mut digests) =
                (&bytes[1900..][..prefix_bytes], vec![[0; 32]; 5 + (prefix_bytes + payload_bytes) % 37]);
            let get_payload = |index: usize| &bytes[index * 31..][..payload_bytes];
            hash_payloads(prefix, &mut digests, get_payload);
            for (index, actual) in digests.iter().enumerate() {
                let expected = digest(&SHA256, &[prefix, get_payload(index)].concat());
                assert_eq!(actual, expected.as_ref(), "prefix {prefix_bytes}, payload {payload_bytes}, lane {index}");
            }
        }
    }
}
