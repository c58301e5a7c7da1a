//! Two messages at once with the SHA extensions. One message alone is limited by the round instruction's latency.

use std::arch::x86_64::*;

use sha2::block_api::compress256;

use crate::records::Digest;
use crate::sha256::{Block, INITIAL_STATE, LANE_COUNT, ROUND_CONSTANTS, State, encode_digests};

pub fn is_supported() -> bool {
    is_x86_feature_detected!("sha") && is_x86_feature_detected!("sse4.1")
}

/// Returns `None` if the processor lacks the instructions.
pub fn try_hash_messages(messages: &[&[Block]]) -> Option<[Digest; LANE_COUNT]> {
    // SAFETY: the required features were detected.
    is_supported().then(|| unsafe { hash_messages(messages) })
}

#[target_feature(enable = "sha,sse4.1")]
fn hash_messages(messages: &[&[Block]]) -> [Digest; LANE_COUNT] {
    let mut states = [INITIAL_STATE; LANE_COUNT];
    for (states, messages) in states.as_chunks_mut::<2>().0.iter_mut().zip(messages.chunks(2)) {
        let mut common_length = 0;
        if let [first, second] = messages {
            common_length = first.len().min(second.len());
            *states = compress_common_blocks(first, second);
        }
        for (state, message) in states.iter_mut().zip(messages).filter(|(_, message)| message.len() > common_length) {
            compress256(state, &message[common_length..]);
        }
    }
    encode_digests(states)
}

/// Returns the state of each message after as many blocks as the shorter one has.
#[inline]
#[target_feature(enable = "sha,sse4.1")]
fn compress_common_blocks(first: &[Block], second: &[Block]) -> [State; 2] {
    let byte_swap = _mm_set_epi32(0x0C0D_0E0F, 0x0809_0A0B, 0x0405_0607, 0x0001_0203);
    let constants: [__m128i; 16] = zerocopy::transmute!(ROUND_CONSTANTS);
    let [a, b, c, d, e, f, g, h] = INITIAL_STATE;
    // The instructions take the state as the halves ABEF and CDGH, highest word first.
    let mut states: [[__m128i; 2]; 2] = zerocopy::transmute!([[f, e, b, a, h, g, d, c]; 2]);
    for (first_block, second_block) in first.iter().zip(second) {
        let mut words: [[__m128i; 4]; 2] = zerocopy::transmute!([*first_block, *second_block]);
        let mut variables = states;
        // Each step is four rounds. Literal indexes keep `words` in registers.
        macro_rules! unroll_steps {
            ($($step:literal)*) => {$(
                for lane in 0..2 {
                    let ([w0, w1, w2, w3], [abef, cdgh]) = (words[lane], variables[lane]);
                    let next_words = if $step < 4 {
                        _mm_shuffle_epi8(w0, byte_swap)
                    } else {
                        _mm_sha256msg2_epu32(_mm_add_epi32(_mm_sha256msg1_epu32(w0, w1), _mm_alignr_epi8::<4>(w3, w2)), w3)
                    };
                    words[lane] = [w1, w2, w3, next_words];
                    let input = _mm_add_epi32(next_words, constants[$step]);
                    let cdgh = _mm_sha256rnds2_epu32(cdgh, abef, input);
                    variables[lane] = [_mm_sha256rnds2_epu32(abef, cdgh, _mm_shuffle_epi32::<0x0E>(input)), cdgh];
                }
            )*};
        }
        unroll_steps!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
        for (half, variable) in states.as_flattened_mut().iter_mut().zip(variables.as_flattened()) {
            *half = _mm_add_epi32(*half, *variable);
        }
    }
    let states: [State; 2] = zerocopy::transmute!(states);
    states.map(|[f, e, b, a, h, g, d, c]| [a, b, c, d, e, f, g, h])
}
