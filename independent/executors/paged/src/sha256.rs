//! SHA-256 (FIPS 180-4) of many messages at once. The kernel is chosen at run time: 16 AVX-512 lanes, two interleaved
//! SHA-NI lanes, or `bitcoin_hashes` with one message at a time.

use std::cmp::Reverse;

use bitcoin_hashes::{HashEngine as _, sha256};
use bytemuck::Pod;

use crate::records::Digest;
#[cfg(target_arch = "x86_64")]
use crate::sha256_x86 as x86;

pub const LANE_COUNT: usize = 16;
/// The most messages of `hash_batch`.
pub const BATCH_LENGTH: usize = 2 * LANE_COUNT;
pub const BLOCK_BYTES: usize = 64;
pub const LENGTH_BYTES: usize = 8;

pub type MessageBlock = [u8; BLOCK_BYTES];
/// The hash value of each lane as big-endian words, which is the digest after the last padded block.
pub type LaneStates = [Digest; LANE_COUNT];

pub const INITIAL_STATE: Digest = *b"\x6a\x09\xe6\x67\xbb\x67\xae\x85\x3c\x6e\xf3\x72\xa5\x4f\xf5\x3a\
                                     \x51\x0e\x52\x7f\x9b\x05\x68\x8c\x1f\x83\xd9\xab\x5b\xe0\xcd\x19";

/// Compresses the blocks of `messages[lane]` into `states[lane]`, for at most `LANE_COUNT` messages of any lengths.
pub fn compress_lanes(states: &mut LaneStates, messages: &[&[MessageBlock]]) {
    #[cfg(target_arch = "x86_64")]
    if (x86::prefers_avx512(messages) && x86::try_compress_avx512(states, messages))
        || x86::try_compress_sha_ni(states, messages)
    {
        return;
    }
    compress_portable(states, messages);
}

/// Returns the blocks of the padded message of `message_bytes` bytes with which `input` starts.
#[inline(always)]
pub fn get_blocks<T: Pod>(input: &T, message_bytes: usize) -> &[MessageBlock] {
    bytemuck::bytes_of(input)[..get_padded_length(message_bytes)].as_chunks().0
}

/// Writes the digests of at least the first `message_count` `inputs`, which `get_blocks` reads.
pub fn hash_batch<T: Pod>(
    inputs: &[T; BATCH_LENGTH],
    message_bytes: usize,
    message_count: usize,
    digests: &mut [LaneStates; 2],
) {
    #[cfg(target_arch = "x86_64")]
    let hashed_count = x86::hash_batch_prefix(inputs, message_bytes, message_count, digests);
    #[cfg(not(target_arch = "x86_64"))]
    let hashed_count = 0;
    for start in (hashed_count..message_count).step_by(LANE_COUNT) {
        let messages: [_; LANE_COUNT] = std::array::from_fn(|lane| get_blocks(&inputs[start + lane], message_bytes));
        let states = &mut digests[start / LANE_COUNT];
        *states = [INITIAL_STATE; LANE_COUNT];
        compress_lanes(states, &messages[..LANE_COUNT.min(message_count - start)]);
    }
}

fn compress_portable(states: &mut LaneStates, messages: &[&[MessageBlock]]) {
    for (state, message) in states.iter_mut().zip(messages) {
        let mut engine = sha256::Midstate::new(*state, 0).to_engine();
        engine.input(message.as_flattened());
        *state = engine.midstate().expect("the input is a multiple of BLOCK_BYTES").to_parts().0;
    }
}

/// Returns the length of a message of `byte_count` bytes with its padding.
pub const fn get_padded_length(byte_count: usize) -> usize {
    (byte_count + 1 + LENGTH_BYTES).next_multiple_of(BLOCK_BYTES)
}

/// Writes the padding of a message of `byte_count` bytes to `padding`, which is zero and ends at the padded length.
pub fn write_padding(padding: &mut [u8], byte_count: usize) {
    padding[0] = 0x80;
    let length_offset = padding.len() - LENGTH_BYTES;
    padding[length_offset..].copy_from_slice(&(8 * byte_count as u64).to_be_bytes());
}

/// An incremental computation that advances together with others.
#[derive(Clone, Copy)]
pub struct Stream {
    state: Digest,
    /// Starts with the `byte_count % BLOCK_BYTES` bytes that are not compressed yet.
    buffer: MessageBlock,
    byte_count: usize,
}

impl Stream {
    pub fn new(first_byte: u8) -> Self {
        Self { state: INITIAL_STATE, buffer: [first_byte; BLOCK_BYTES], byte_count: 1 }
    }
}

/// Appends each input to its stream.
pub fn update_streams(updates: &mut [(Stream, &[u8])]) {
    // A kernel runs for as long as its longest lane.
    let mut updates: Vec<_> = updates.iter_mut().collect();
    updates.sort_by_key(|(_, input)| Reverse(input.len()));
    for batch in updates.chunks_mut(LANE_COUNT) {
        let mut states = LaneStates::default();
        let mut heads = [None; LANE_COUNT];
        let mut bodies: [&[MessageBlock]; LANE_COUNT] = Default::default();
        for (lane, (stream, input)) in batch.iter_mut().enumerate() {
            let offset = stream.byte_count % BLOCK_BYTES;
            let (head, rest) = input.split_at(input.len().min(BLOCK_BYTES - offset));
            stream.buffer[offset..][..head.len()].copy_from_slice(head);
            heads[lane] = (offset + head.len() == BLOCK_BYTES).then_some(stream.buffer);
            let (body, tail) = rest.as_chunks();
            stream.buffer[..tail.len()].copy_from_slice(tail);
            stream.byte_count += input.len();
            (states[lane], bodies[lane]) = (stream.state, body);
        }
        compress_lanes(&mut states, &heads.each_ref().map(Option::as_slice)[..batch.len()]);
        compress_lanes(&mut states, &bodies[..batch.len()]);
        batch.iter_mut().zip(states).for_each(|((stream, _), state)| stream.state = state);
    }
}

/// Returns the digest of each stream's input so far.
pub fn finalize_streams<'a>(streams: impl Iterator<Item = &'a Stream>) -> Vec<Digest> {
    let streams: Vec<_> = streams.collect();
    let mut digests = Vec::with_capacity(streams.len());
    for batch in streams.chunks(LANE_COUNT) {
        let mut states = LaneStates::default();
        let mut buffers = [[0; 2 * BLOCK_BYTES]; LANE_COUNT];
        let mut messages: [&[MessageBlock]; LANE_COUNT] = Default::default();
        for (lane, (stream, buffer)) in batch.iter().zip(&mut buffers).enumerate() {
            let offset = stream.byte_count % BLOCK_BYTES;
            let padded = &mut buffer[..get_padded_length(offset)];
            padded[..offset].copy_from_slice(&stream.buffer[..offset]);
            write_padding(&mut padded[offset..], stream.byte_count);
            (states[lane], messages[lane]) = (stream.state, padded.as_chunks().0);
        }
        compress_lanes(&mut states, &messages[..batch.len()]);
        digests.extend(&states[..batch.len()]);
    }
    digests
}

#[cfg(test)]
mod tests {
    use super::*;

    fn generate_bytes(seed: usize, byte_count: usize) -> Vec<u8> {
        let digests = (0..).flat_map(|index: usize| sha256::hash(bytemuck::bytes_of(&[seed, index])).to_byte_array());
        digests.take(byte_count).collect()
    }

    /// `try_compress` returns false if the CPU lacks its instructions.
    fn assert_kernel_matches_library(try_compress: impl Fn(&mut LaneStates, &[&[MessageBlock]]) -> bool) {
        for (lane_count, seed) in (0..=LANE_COUNT).flat_map(|lane_count| (0..20).map(move |seed| (lane_count, seed))) {
            let inputs: Vec<_> = (0..lane_count)
                .map(|lane| generate_bytes(seed * LANE_COUNT + lane, (seed * 29 + seed * lane * 53) % 400))
                .collect();
            let mut padded_inputs = inputs.clone();
            for padded in &mut padded_inputs {
                let byte_count = padded.len();
                padded.resize(get_padded_length(byte_count), 0);
                write_padding(&mut padded[byte_count..], byte_count);
            }
            let mut states = [INITIAL_STATE; LANE_COUNT];
            // The second call resumes from a midstate, and some of its messages are empty.
            let (heads, tails): (Vec<_>, Vec<_>) =
                padded_inputs.iter().map(|padded| padded.as_chunks().0.split_at(1)).unzip();
            if !(try_compress(&mut states, &heads) && try_compress(&mut states, &tails)) {
                return;
            }
            for (lane, state) in states.iter().enumerate() {
                let expected = inputs.get(lane).map_or(INITIAL_STATE, |input| sha256::hash(input).to_byte_array());
                assert_eq!(*state, expected, "lane {lane} of {lane_count}, seed {seed}");
            }
        }
    }

    #[test]
    fn every_supported_kernel_matches_the_library() {
        assert_kernel_matches_library(|states, messages| {
            compress_portable(states, messages);
            true
        });
        #[cfg(target_arch = "x86_64")]
        {
            assert_kernel_matches_library(x86::try_compress_avx512);
            assert_kernel_matches_library(x86::try_compress_sha_ni);
        }
    }

    #[test]
    fn streams_match_the_library_at_every_buffer_offset() {
        let mut messages = vec![vec![7]; 200];
        let mut streams = vec![Stream::new(7); messages.len()];
        for round in 0..4 {
            let inputs: Vec<_> = (0..200).map(|index| generate_bytes(index, (index * (1 + 6 * round)) % 300)).collect();
            let mut updates: Vec<_> = streams.into_iter().zip(inputs.iter().map(Vec::as_slice)).collect();
            update_streams(&mut updates);
            streams = updates.iter().map(|update| update.0).collect();
            messages.iter_mut().zip(&inputs).for_each(|(message, input)| message.extend(input));
            let expected: Vec<_> = messages.iter().map(|message| sha256::hash(message).to_byte_array()).collect();
            assert_eq!(finalize_streams(streams.iter()), expected, "round {round}");
        }
    }
}
