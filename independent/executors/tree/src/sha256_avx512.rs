//! Sixteen messages at once, one in each 32-bit lane.

use crate::hashing::{Digest, LANE_COUNT};
use crate::sha256::{BLOCK_BYTES, INITIAL_STATE, ROUND_CONSTANTS, count_blocks, unroll_loop};
use std::arch::x86_64::*;

/// Truth tables for `vpternlogd`.
const CHOOSE: i32 = 0xCA;
const MAJORITY: i32 = 0xE8;

/// The instances of `compress_block`. Each has one call site, so that the compiler inlines it.
const FRAMED_BLOCK: u8 = 0;
const WHOLE_BLOCK: u8 = 1;
const PADDING_BLOCK: u8 = 2;

/// # Safety
///
/// `payloads` must have equal lengths.
#[target_feature(enable = "avx512f,avx512bw")]
pub unsafe fn hash_payloads(tag: u8, payloads: &[&[u8]], digests: &mut [Digest], prefetch: &mut dyn FnMut()) {
    let mut addresses = [payloads[0].as_ptr(); LANE_COUNT];
    for (address, payload) in addresses.iter_mut().zip(payloads) {
        *address = payload.as_ptr();
    }
    let mut state = [_mm512_setzero_si512(); 8];
    unroll_loop!(index in [0 1 2 3 4 5 6 7] { state[index] = _mm512_set1_epi32(INITIAL_STATE[index] as i32) });
    let length = payloads[0].len();
    // SAFETY: each address has `length` bytes.
    unsafe {
        if length.is_multiple_of(BLOCK_BYTES) {
            absorb_whole_blocks(&mut state, tag, &addresses, length, prefetch);
        } else {
            absorb_bytes(&mut state, tag, &addresses, length, prefetch);
        }
    }
    let byte_swap = get_byte_swap();
    let mut words = [_mm512_setzero_si512(); 16];
    unroll_loop!(index in [0 1 2 3 4 5 6 7] { words[index] = _mm512_shuffle_epi8(state[index], byte_swap) });
    let rows = transpose_words(words);
    unroll_loop!(lane in [0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15] {
        if let Some(digest) = digests.get_mut(lane) {
            *digest = bytemuck::cast(_mm512_castsi512_si256(rows[lane]));
        }
    });
}

#[inline]
#[target_feature(enable = "avx512f")]
fn get_byte_swap() -> __m512i {
    _mm512_set4_epi32(0x0C0D_0E0F, 0x0809_0A0B, 0x0405_0607, 0x0001_0203)
}

/// # Safety
///
/// Each of `addresses` must have `length` readable bytes.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
unsafe fn absorb_bytes(
    state: &mut [__m512i; 8],
    tag: u8,
    addresses: &[*const u8; LANE_COUNT],
    length: usize,
    prefetch: &mut dyn FnMut(),
) {
    for block_index in 0..count_blocks(length + 1) {
        prefetch();
        let (payload_mask, framing) = frame_block(tag, length + 1, block_index);
        let mut words = [framing; 16];
        unroll_loop!(lane in [0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15] {
            let address = addresses[lane].wrapping_add(block_index * BLOCK_BYTES).wrapping_sub(1);
            // SAFETY: `payload_mask` selects only bytes of the payload, and the load accesses no other byte.
            let block = unsafe { _mm512_mask_loadu_epi8(framing, payload_mask, address.cast()) };
            words[lane] = _mm512_shuffle_epi8(block, get_byte_swap());
        });
        compress_block::<FRAMED_BLOCK>(state, transpose_words(words));
    }
}

/// Like `absorb_bytes`, for the lengths of pairs and account leaves. It loads whole blocks of the payload, and shifts
/// them by the tag in registers. The last block then needs no load, and all but its first word are constants.
///
/// # Safety
///
/// Each of `addresses` must have `length` readable bytes, a multiple of `BLOCK_BYTES`.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
unsafe fn absorb_whole_blocks(
    state: &mut [__m512i; 8],
    tag: u8,
    addresses: &[*const u8; LANE_COUNT],
    length: usize,
    prefetch: &mut dyn FnMut(),
) {
    // A message word is the last byte of the previous payload word, and the first three bytes of the current one.
    let reversal = _mm512_set4_epi32(0x000C_0D0E, 0x0008_090A, 0x0004_0506, 0x0000_0102);
    let join_words = |previous, current| _mm512_mask_shuffle_epi8(previous, 0x7777_7777_7777_7777, current, reversal);
    let mut previous = _mm512_set1_epi8(tag as i8);
    for offset in (0..length).step_by(BLOCK_BYTES) {
        prefetch();
        let mut words = [previous; 16];
        unroll_loop!(lane in [0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15] {
            // SAFETY: the block is within `length`.
            words[lane] = unsafe { _mm512_loadu_si512(addresses[lane].add(offset).cast()) };
        });
        words = transpose_words(words);
        unroll_loop!(index in [0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15] {
            (words[index], previous) = (join_words(previous, words[index]), words[index]);
        });
        compress_block::<WHOLE_BLOCK>(state, words);
    }
    prefetch();
    let mut words = [_mm512_setzero_si512(); 16];
    words[0] = join_words(previous, _mm512_set1_epi32(0x80));
    words[15] = _mm512_set1_epi32(8 * (length as i32 + 1));
    compress_block::<PADDING_BLOCK>(state, words);
}

/// Returns the mask of a block's payload bytes, and its other bytes: the tag and the padding.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn frame_block(tag: u8, message_length: usize, block_index: usize) -> (u64, __m512i) {
    let tag_mask = u64::from(block_index == 0);
    let (message_mask, terminator_mask) = match message_length.checked_sub(block_index * BLOCK_BYTES) {
        None => (0, 0),
        Some(BLOCK_BYTES..) => (u64::MAX, 0),
        Some(byte_count) => ((1 << byte_count) - 1, 1 << byte_count),
    };
    let length_mask = u8::from(block_index + 1 == count_blocks(message_length)) << 7;
    let framing = _mm512_maskz_set1_epi64(length_mask, (8 * message_length as i64).swap_bytes());
    let framing = _mm512_mask_set1_epi8(framing, terminator_mask, 0x80_u8 as i8);
    (message_mask & !tag_mask, _mm512_mask_set1_epi8(framing, tag_mask, tag as i8))
}

/// Transposes a 16 × 16 matrix of 32-bit words.
#[inline]
#[target_feature(enable = "avx512f")]
fn transpose_words(mut rows: [__m512i; 16]) -> [__m512i; 16] {
    unroll_loop!(row in [0 4 8 12] {
        let low = [_mm512_unpacklo_epi32(rows[row], rows[row + 1]), _mm512_unpacklo_epi32(rows[row + 2], rows[row + 3])];
        let high = [_mm512_unpackhi_epi32(rows[row], rows[row + 1]), _mm512_unpackhi_epi32(rows[row + 2], rows[row + 3])];
        rows[row] = _mm512_unpacklo_epi64(low[0], low[1]);
        rows[row + 1] = _mm512_unpackhi_epi64(low[0], low[1]);
        rows[row + 2] = _mm512_unpacklo_epi64(high[0], high[1]);
        rows[row + 3] = _mm512_unpackhi_epi64(high[0], high[1]);
    });
    unroll_loop!(row in [0 1 2 3] {
        let select_even = |left, right| _mm512_shuffle_i32x4::<0x88>(left, right);
        let select_odd = |left, right| _mm512_shuffle_i32x4::<0xDD>(left, right);
        let even = [select_even(rows[row], rows[row + 4]), select_even(rows[row + 8], rows[row + 12])];
        let odd = [select_odd(rows[row], rows[row + 4]), select_odd(rows[row + 8], rows[row + 12])];
        rows[row] = select_even(even[0], even[1]);
        rows[row + 4] = select_even(odd[0], odd[1]);
        rows[row + 8] = select_odd(even[0], even[1]);
        rows[row + 12] = select_odd(odd[0], odd[1]);
    });
    rows
}

/// Returns `sum`. Keeps the compiler from reassociating the additions around it into a longer dependency chain.
#[inline]
#[target_feature(enable = "avx512f")]
fn fix_association(mut sum: __m512i) -> __m512i {
    // SAFETY: the template has no instruction.
    unsafe { std::arch::asm!("/* {0} */", inout(zmm_reg) sum, options(pure, nomem, nostack, preserves_flags)) };
    sum
}

#[inline]
#[target_feature(enable = "avx512f")]
fn compress_block<const INSTANCE: u8>(state: &mut [__m512i; 8], mut words: [__m512i; 16]) {
    macro_rules! compute_sigma {
        ($word:expr, $first:literal, $second:literal, $third_operation:ident $third:literal) => {
            _mm512_xor_si512(
                _mm512_xor_si512(_mm512_ror_epi32::<$first>($word), _mm512_ror_epi32::<$second>($word)),
                $third_operation::<$third>($word),
            )
        };
    }
    let add_words = |left, right| _mm512_add_epi32(left, right);
    let [mut a, mut b, mut c, mut d, mut e, mut f, mut g, mut h] = *state;
    macro_rules! run_16_rounds {
        ($group_index:expr) => {
            let constants = &ROUND_CONSTANTS.as_chunks::<16>().0[$group_index];
            unroll_loop!(round in [0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15] {
                // `e` has a dependency chain of three operations per round, and `a` is derived from it.
                let input = fix_association(add_words(words[round], _mm512_set1_epi32(constants[round] as i32)));
                let input = fix_association(add_words(input, add_words(h, d)));
                let input = fix_association(add_words(input, _mm512_ternarylogic_epi32::<CHOOSE>(e, f, g)));
                let next_e = fix_association(add_words(input, compute_sigma!(e, 6, 11, _mm512_ror_epi32 25)));
                let majority = _mm512_ternarylogic_epi32::<MAJORITY>(a, b, c);
                let input = fix_association(add_words(majority, fix_association(_mm512_sub_epi32(next_e, d))));
                let next_a = add_words(input, compute_sigma!(a, 2, 13, _mm512_ror_epi32 22));
                (a, b, c, d, e, f, g, h) = (next_a, a, b, c, next_e, e, f, g);
                if $group_index < 3 {
                    let low = compute_sigma!(words[(round + 1) % 16], 7, 18, _mm512_srli_epi32 3);
                    let high = compute_sigma!(words[(round + 14) % 16], 17, 19, _mm512_srli_epi32 10);
                    words[round] = add_words(add_words(add_words(words[round], low), words[(round + 9) % 16]), high);
                }
            });
        };
    }
    // Outside the loop, the compiler folds the constant words.
    if INSTANCE == PADDING_BLOCK {
        run_16_rounds!(0);
    }
    // `black_box` keeps this a loop. Fully unrolled, the kernel ran at half speed in one of several builds.
    for group_index in usize::from(INSTANCE == PADDING_BLOCK)..std::hint::black_box(4) {
        run_16_rounds!(group_index);
    }
    for (word, increment) in state.iter_mut().zip([a, b, c, d, e, f, g, h]) {
        *word = add_words(*word, increment);
    }
}
