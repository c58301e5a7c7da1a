//! The SHA extensions, with interleaved messages: one message alone is bound by the latency of `sha256rnds2`.

use crate::hashing::{Digest, LANE_COUNT};
use crate::sha256::{INITIAL_STATE, ROUND_CONSTANTS, count_blocks, unroll_loop};
use bytemuck::cast;
use std::arch::x86_64::*;

pub const CHUNK_BYTES: usize = 16;
const INTERLEAVED_LANES: usize = 2;

/// The words `ABEF` and `CDGH`, each with its first word in the highest lane.
type State = [__m128i; 2];

/// How to load four message words from a payload: read 16 bytes at `offset`, apply `shuffle`, and add `framing`.
#[derive(Clone, Copy)]
struct ChunkLayout {
    offset: usize,
    shuffle: __m128i,
    /// The tag and the padding.
    framing: __m128i,
}

/// # Safety
///
/// `payloads` must have equal lengths of at least `CHUNK_BYTES`.
#[target_feature(enable = "sha,ssse3")]
pub unsafe fn hash_payloads(tag: u8, payloads: &[&[u8]], digests: &mut [Digest], prefetch: &mut dyn FnMut()) {
    let [a, b, c, d, e, f, g, h] = INITIAL_STATE;
    let mut states = [cast::<_, State>([f, e, b, a, h, g, d, c]); LANE_COUNT];
    let states = &mut states[..payloads.len()];
    for block_index in 0..count_blocks(payloads[0].len() + 1) {
        prefetch();
        let layouts = lay_out_block(tag, payloads[0].len(), block_index);
        let (state_groups, other_states) = states.as_chunks_mut::<INTERLEAVED_LANES>();
        let (payload_groups, other_payloads) = payloads.as_chunks();
        for (states, payloads) in state_groups.iter_mut().zip(payload_groups) {
            // SAFETY: `layouts` is for the length of every payload.
            unsafe { compress_blocks(states, payloads, &layouts) };
        }
        for (state, &payload) in other_states.iter_mut().zip(other_payloads) {
            // SAFETY: as above.
            unsafe { compress_blocks(std::array::from_mut(state), &[payload], &layouts) };
        }
    }
    let byte_reversal = _mm_set_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
    for (digest, &[abef, cdgh]) in digests.iter_mut().zip(&*states) {
        let (abcd, efgh) = (_mm_unpackhi_epi64(cdgh, abef), _mm_unpacklo_epi64(cdgh, abef));
        *digest = cast([_mm_shuffle_epi8(abcd, byte_reversal), _mm_shuffle_epi8(efgh, byte_reversal)]);
    }
}

/// Every `offset` of the result is at most `payload_length - CHUNK_BYTES`.
#[inline]
#[target_feature(enable = "ssse3")]
fn lay_out_block(tag: u8, payload_length: usize, block_index: usize) -> [ChunkLayout; 4] {
    let byte_swap = _mm_set_epi32(0x0C0D_0E0F, 0x0809_0A0B, 0x0405_0607, 0x0001_0203);
    let mut layouts = [ChunkLayout { offset: 0, shuffle: byte_swap, framing: _mm_setzero_si128() }; 4];
    for (chunk_index, layout) in (4 * block_index..).zip(&mut layouts) {
        let message_offset = chunk_index * CHUNK_BYTES;
        layout.offset = message_offset.saturating_sub(1).min(payload_length - CHUNK_BYTES);
        // Relative to `offset`, the tag has index -1, and the byte after the payload has index 16.
        let first_index = (message_offset - layout.offset).min(CHUNK_BYTES + 2) as i8 - 1;
        let indexes = _mm_add_epi8(byte_swap, _mm_set1_epi8(first_index));
        let set_byte =
            |index, byte: u8| _mm_and_si128(_mm_cmpeq_epi8(indexes, _mm_set1_epi8(index)), _mm_set1_epi8(byte as i8));
        layout.framing = _mm_or_si128(set_byte(-1, tag), set_byte(16, 0x80));
        // A negative index selects 0.
        layout.shuffle = _mm_or_si128(indexes, _mm_cmpgt_epi8(indexes, _mm_set1_epi8(15)));
    }
    if block_index + 1 == count_blocks(payload_length + 1) {
        let bit_count = 8 * (payload_length as i64 + 1);
        layouts[3].framing = _mm_or_si128(layouts[3].framing, _mm_set_epi64x(bit_count.rotate_left(32), 0));
    }
    layouts
}

/// # Safety
///
/// Each payload must have `CHUNK_BYTES` bytes at each `offset` of `layouts`.
#[inline]
#[target_feature(enable = "sha,ssse3")]
unsafe fn compress_blocks<const COUNT: usize>(
    states: &mut [State; COUNT],
    payloads: &[&[u8]; COUNT],
    layouts: &[ChunkLayout; 4],
) {
    let mut working_states = *states;
    let mut schedules = [[_mm_setzero_si128(); 4]; COUNT];
    unroll_loop!(step in [0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15] {
        let constants: __m128i = cast(ROUND_CONSTANTS.as_chunks::<4>().0[step]);
        for lane in 0..COUNT {
            let (schedule, [abef, cdgh]) = (&mut schedules[lane], &mut working_states[lane]);
            schedule[step % 4] = if let Some(layout) = layouts.get(step) {
                // SAFETY: guaranteed by the caller.
                let chunk = unsafe { _mm_loadu_si128(payloads[lane].as_ptr().add(layout.offset).cast()) };
                _mm_or_si128(_mm_shuffle_epi8(chunk, layout.shuffle), layout.framing)
            } else {
                let partial = _mm_sha256msg1_epu32(schedule[step % 4], schedule[(step + 1) % 4]);
                let shifted = _mm_alignr_epi8::<4>(schedule[(step + 3) % 4], schedule[(step + 2) % 4]);
                _mm_sha256msg2_epu32(_mm_add_epi32(partial, shifted), schedule[(step + 3) % 4])
            };
            let input = _mm_add_epi32(schedule[step % 4], constants);
            *cdgh = _mm_sha256rnds2_epu32(*cdgh, *abef, input);
            *abef = _mm_sha256rnds2_epu32(*abef, *cdgh, _mm_shuffle_epi32::<0x0E>(input));
        }
    });
    for (word, increment) in states.as_flattened_mut().iter_mut().zip(working_states.as_flattened()) {
        *word = _mm_add_epi32(*word, *increment);
    }
}
