//! The x86-64 kernels of `compress_lanes`. They use no raw pointers.

use std::arch::x86_64::*;

use bytemuck::{Pod, cast, cast_ref};

use crate::records::Digest;
use crate::sha256::{
    BATCH_LENGTH, BLOCK_BYTES, INITIAL_STATE, LANE_COUNT, LaneStates, MessageBlock, get_blocks, get_padded_length,
};

/// One AVX-512 step takes about as long as SHA-NI takes for this many blocks.
const BREAK_EVEN_LANES: usize = 10;

static ROUND_CONSTANTS: [u32; 64] = [
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5, 0xd807aa98,
    0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174, 0xe49b69c1, 0xefbe4786,
    0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da, 0x983e5152, 0xa831c66d, 0xb00327c8,
    0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967, 0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13,
    0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85, 0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819,
    0xd6990624, 0xf40e3585, 0x106aa070, 0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a,
    0x5b9cca4f, 0x682e6ff3, 0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7,
    0xc67178f2,
];
/// The byte shuffle that reverses each 32-bit word.
const BYTE_SWAP: [u8; 16] = [3, 2, 1, 0, 7, 6, 5, 4, 11, 10, 9, 8, 15, 14, 13, 12];

/// Repeats `$body` with `$index` bound to each literal, so that arrays indexed by it stay in registers.
macro_rules! unroll {
    ($index:ident in [$($value:literal)*] $body:block) => { $({ let $index: usize = $value; $body })* };
}

fn get_max_length(messages: &[&[MessageBlock]]) -> usize {
    messages.iter().map(|message| message.len()).max().unwrap_or(0)
}

fn has_sha_ni() -> bool {
    is_x86_feature_detected!("sha") && is_x86_feature_detected!("sse4.1")
}

pub fn prefers_avx512(messages: &[&[MessageBlock]]) -> bool {
    let block_count: usize = messages.iter().map(|message| message.len()).sum();
    block_count > BREAK_EVEN_LANES * get_max_length(messages) || !has_sha_ni()
}

fn has_avx512() -> bool {
    is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw")
}

/// Hashes those of the first `message_count` messages for which AVX-512 is faster, in multiples of `LANE_COUNT`.
/// Returns their number.
pub fn hash_batch_prefix<T: Pod>(
    inputs: &[T; BATCH_LENGTH],
    message_bytes: usize,
    message_count: usize,
    digests: &mut [LaneStates; 2],
) -> usize {
    if message_count <= BREAK_EVEN_LANES || !has_avx512() {
        0
    } else if message_count <= LANE_COUNT + BREAK_EVEN_LANES / 2 {
        // SAFETY: the CPU has the function's target features.
        unsafe { hash_avx512(inputs, message_bytes, std::array::from_mut(&mut digests[0])) };
        LANE_COUNT
    } else {
        // SAFETY: as above.
        unsafe { hash_avx512(inputs, message_bytes, digests) };
        2 * LANE_COUNT
    }
}

/// Returns false, with `states` unchanged, if the CPU lacks AVX-512.
pub fn try_compress_avx512(states: &mut LaneStates, messages: &[&[MessageBlock]]) -> bool {
    let is_supported = has_avx512();
    if is_supported {
        // SAFETY: the CPU has the function's target features.
        unsafe { compress_avx512(states, messages) }
    }
    is_supported
}

/// Returns false, with `states` unchanged, if the CPU lacks SHA-NI.
pub fn try_compress_sha_ni(states: &mut LaneStates, messages: &[&[MessageBlock]]) -> bool {
    let is_supported = has_sha_ni();
    if is_supported {
        // SAFETY: the CPU has the function's target features.
        unsafe { compress_sha_ni(states, messages) }
    }
    is_supported
}

fn load_vector(bytes: MessageBlock) -> __m512i {
    // SAFETY: both types are 64 bytes, and every bit pattern is valid in each.
    unsafe { std::mem::transmute(bytes) }
}

fn store_vector(vector: __m512i) -> MessageBlock {
    // SAFETY: as in `load_vector`.
    unsafe { std::mem::transmute(vector) }
}

/// Interleaves the words of the two halves of `rows`, which rotates the bits of each word's index left by one. Calling
/// it `n` times transposes a matrix of `2^n` rows.
#[inline]
#[target_feature(enable = "avx512f")]
fn interleave_halves<const LENGTH: usize>(rows: [__m512i; LENGTH]) -> [__m512i; LENGTH] {
    let low_indexes = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    let high_indexes = _mm512_add_epi32(low_indexes, _mm512_set1_epi32(8));
    let mut result = rows;
    for index in 0..LENGTH / 2 {
        result[2 * index] = _mm512_permutex2var_epi32(rows[index], low_indexes, rows[index + LENGTH / 2]);
        result[2 * index + 1] = _mm512_permutex2var_epi32(rows[index], high_indexes, rows[index + LENGTH / 2]);
    }
    result
}

#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn swap_bytes<const LENGTH: usize>(mut rows: [__m512i; LENGTH]) -> [__m512i; LENGTH] {
    for row in &mut rows {
        *row = _mm512_shuffle_epi8(*row, load_vector(cast([BYTE_SWAP; 4])));
    }
    rows
}

/// Converts the words of `LANE_COUNT` big-endian records to one vector per word index.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn transpose_to_lanes<const LENGTH: usize>(rows: [__m512i; LENGTH]) -> [__m512i; LENGTH] {
    interleave_halves(interleave_halves(interleave_halves(interleave_halves(swap_bytes(rows)))))
}

#[target_feature(enable = "avx512f,avx512bw")]
fn compress_avx512(states: &mut LaneStates, messages: &[&[MessageBlock]]) {
    let mut state = transpose_to_lanes(cast::<_, [MessageBlock; 8]>(*states).map(load_vector));
    for block_index in 0..get_max_length(messages) {
        let mut active_mask = 0;
        let mut rows = [_mm512_setzero_si512(); LANE_COUNT];
        unroll!(lane in [0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15] {
            let block = messages.get(lane).and_then(|message| message.get(block_index));
            active_mask |= u16::from(block.is_some()) << lane;
            rows[lane] = load_vector(*block.unwrap_or(&[0; BLOCK_BYTES]));
        });
        let [variables] = run_rounds([state], &mut [transpose_to_lanes(rows)]);
        for (word, variable) in state.iter_mut().zip(variables) {
            *word = _mm512_mask_add_epi32(*word, active_mask, *word, variable);
        }
    }
    *states = transpose_to_digests(state);
}

#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn transpose_to_digests(state: [__m512i; 8]) -> LaneStates {
    cast(swap_bytes(interleave_halves(interleave_halves(interleave_halves(state)))).map(store_vector))
}

/// Interleaving two sets of lanes hides the latency of a round.
#[target_feature(enable = "avx512f,avx512bw")]
fn hash_avx512<T: Pod, const SETS: usize>(
    inputs: &[T; BATCH_LENGTH],
    message_bytes: usize,
    digests: &mut [LaneStates; SETS],
) {
    let broadcast_word = |word: [u8; 4]| _mm512_set1_epi32(i32::from_be_bytes(word));
    let mut states = [cast::<_, [[u8; 4]; 8]>(INITIAL_STATE).map(broadcast_word); SETS];
    let mut schedules = [[_mm512_setzero_si512(); 16]; SETS];
    for block_index in 0..get_padded_length(message_bytes) / BLOCK_BYTES {
        for (schedule, inputs) in schedules.iter_mut().zip(inputs.as_chunks::<LANE_COUNT>().0) {
            let get_block = |lane: usize| &get_blocks(&inputs[lane], message_bytes)[block_index];
            if message_bytes > block_index * BLOCK_BYTES + 4 {
                unroll!(lane in [0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15] {
                    schedule[lane] = load_vector(*get_block(lane));
                });
                *schedule = transpose_to_lanes(*schedule);
            } else {
                // Only the first word differs between lanes, as in the last block of every tree node and leaf.
                let get_word =
                    |lane, index: usize| cast::<_, i32>(cast_ref::<_, [[u8; 4]; 16]>(get_block(lane))[index]);
                let mut first_words = _mm512_setzero_si512();
                unroll!(index in [0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15] {
                    schedule[index] = _mm512_set1_epi32(get_word(0, index));
                    first_words = _mm512_mask_set1_epi32(first_words, 1 << index, get_word(index, 0));
                });
                schedule[0] = first_words;
                *schedule = swap_bytes(*schedule);
            }
        }
        compress_schedules(&mut states, &mut schedules);
    }
    digests.iter_mut().zip(states).for_each(|(digests, state)| *digests = transpose_to_digests(state));
}

/// Not inlined, so that all input types share one copy of the rounds.
#[inline(never)]
#[target_feature(enable = "avx512f")]
fn compress_schedules<const SETS: usize>(states: &mut [[__m512i; 8]; SETS], schedules: &mut [[__m512i; 16]; SETS]) {
    let variables = run_rounds(*states, schedules);
    for (word, variable) in states.as_flattened_mut().iter_mut().zip(variables.as_flattened()) {
        *word = _mm512_add_epi32(*word, *variable);
    }
}

/// Returns `sum`. The compiler cannot reassociate additions across it, which would lengthen a round's critical path.
#[inline]
#[target_feature(enable = "avx512f")]
fn fix_association(mut sum: __m512i) -> __m512i {
    // SAFETY: the template has no instruction.
    unsafe { std::arch::asm!("/* {0} */", inout(zmm_reg) sum, options(pure, nomem, nostack, preserves_flags)) };
    sum
}

/// Steps 1 to 3 of FIPS 180-4 section 6.2.2, for `SETS` sets of lanes.
#[inline]
#[target_feature(enable = "avx512f")]
fn run_rounds<const SETS: usize>(
    mut variables: [[__m512i; 8]; SETS],
    schedules: &mut [[__m512i; 16]; SETS],
) -> [[__m512i; 8]; SETS] {
    // The truth tables of `_mm512_ternarylogic_epi32`.
    const XOR: i32 = 0x96;
    const CHOICE: i32 = 0xCA;
    const MAJORITY: i32 = 0xE8;
    macro_rules! compute_sigma {
        ($word:expr, $first:literal, $second:literal, $last_operation:ident $third:literal) => {
            _mm512_ternarylogic_epi32::<XOR>(
                _mm512_ror_epi32::<$first>($word),
                _mm512_ror_epi32::<$second>($word),
                $last_operation::<$third>($word),
            )
        };
    }
    let add = |left, right| _mm512_add_epi32(left, right);
    macro_rules! run_quarter {
        ($constants:expr, $extends_schedule:literal) => {
            unroll!(index in [0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15] {
                for set in 0..SETS {
                    let schedule = &mut schedules[set];
                    if $extends_schedule {
                        let sigma_0 = compute_sigma!(schedule[(index + 1) % 16], 7, 18, _mm512_srli_epi32 3);
                        let sigma_1 = compute_sigma!(schedule[(index + 14) % 16], 17, 19, _mm512_srli_epi32 10);
                        schedule[index] = add(add(add(schedule[index], sigma_0), schedule[(index + 9) % 16]), sigma_1);
                    }
                    let [a, b, c, d, e, f, g, h] = variables[set];
                    let word = add(schedule[index], _mm512_set1_epi32($constants[index] as i32));
                    let choice = _mm512_ternarylogic_epi32::<CHOICE>(e, f, g);
                    let partial_sum = fix_association(add(fix_association(add(h, word)), choice));
                    let first_sum = fix_association(add(partial_sum, compute_sigma!(e, 6, 11, _mm512_ror_epi32 25)));
                    let majority = _mm512_ternarylogic_epi32::<MAJORITY>(a, b, c);
                    let second_sum = fix_association(add(majority, compute_sigma!(a, 2, 13, _mm512_ror_epi32 22)));
                    variables[set] = [add(first_sum, second_sum), a, b, c, add(d, first_sum), e, f, g];
                }
            })
        };
    }
    let constants = cast_ref::<_, [[u32; 16]; 4]>(&ROUND_CONSTANTS);
    run_quarter!(constants[0], false);
    // A loop, so that the code fits the CPU's cache of decoded instructions.
    for constants in &constants[1..] {
        run_quarter!(constants, true);
    }
    variables
}

#[target_feature(enable = "sha,sse4.1")]
fn compress_sha_ni(states: &mut LaneStates, messages: &[&[MessageBlock]]) {
    for (states, messages) in states.as_chunks_mut::<2>().0.iter_mut().zip(messages.chunks(2)) {
        let mut common_length = 0;
        if let [first, second] = messages {
            common_length = first.len().min(second.len());
            compress_interleaved(states, [&first[..common_length], &second[..common_length]]);
        }
        for (state, message) in states.iter_mut().zip(messages).filter(|(_, message)| message.len() > common_length) {
            compress_interleaved(std::array::from_mut(state), [&message[common_length..]]);
        }
    }
}

/// `messages` have equal lengths. Interleaving them hides the latency of `sha256rnds2`.
#[inline]
#[target_feature(enable = "sha,sse4.1")]
fn compress_interleaved<const LANES: usize>(states: &mut [Digest; LANES], messages: [&[MessageBlock]; LANES]) {
    const BYTE_REVERSAL: [u8; 16] = [15, 14, 13, 12, 11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1, 0];
    // The instructions take the state as the vectors ABEF and CDGH, with the first word in the highest bits.
    let mut vectors = [[_mm_setzero_si128(); 2]; LANES];
    for lane in 0..LANES {
        let [abcd, efgh]: [__m128i; 2] = cast(states[lane]);
        vectors[lane][0] = _mm_shuffle_epi8(_mm_unpacklo_epi64(abcd, efgh), cast(BYTE_REVERSAL));
        vectors[lane][1] = _mm_shuffle_epi8(_mm_unpackhi_epi64(abcd, efgh), cast(BYTE_REVERSAL));
    }
    let constants = cast_ref::<_, [[u32; 4]; 16]>(&ROUND_CONSTANTS);
    #[expect(clippy::needless_range_loop, reason = "block_index indexes each message, not the array of messages")]
    for block_index in 0..get_max_length(&messages) {
        let mut variables = vectors;
        let mut schedules = [[_mm_setzero_si128(); 4]; LANES];
        unroll!(step in [0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15] {
            for lane in 0..LANES {
                let (schedule, [abef, cdgh]) = (&mut schedules[lane], &mut variables[lane]);
                schedule[step % 4] = if step < 4 {
                    let words = cast_ref::<_, [[u8; 16]; 4]>(&messages[lane][block_index])[step % 4];
                    _mm_shuffle_epi8(cast(words), cast(BYTE_SWAP))
                } else {
                    let sum = _mm_add_epi32(
                        _mm_sha256msg1_epu32(schedule[step % 4], schedule[(step + 1) % 4]),
                        _mm_alignr_epi8::<4>(schedule[(step + 3) % 4], schedule[(step + 2) % 4]),
                    );
                    _mm_sha256msg2_epu32(sum, schedule[(step + 3) % 4])
                };
                let words = _mm_add_epi32(schedule[step % 4], cast(constants[step]));
                *cdgh = _mm_sha256rnds2_epu32(*cdgh, *abef, words);
                *abef = _mm_sha256rnds2_epu32(*abef, *cdgh, _mm_shuffle_epi32::<0x0E>(words));
            }
        });
        for (vector, variable) in vectors.as_flattened_mut().iter_mut().zip(variables.as_flattened()) {
            *vector = _mm_add_epi32(*vector, *variable);
        }
    }
    for lane in 0..LANES {
        let abef = _mm_shuffle_epi8(vectors[lane][0], cast(BYTE_REVERSAL));
        let cdgh = _mm_shuffle_epi8(vectors[lane][1], cast(BYTE_REVERSAL));
        states[lane] = cast([_mm_unpacklo_epi64(abef, cdgh), _mm_unpackhi_epi64(abef, cdgh)]);
    }
}
