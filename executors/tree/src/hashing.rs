//! Tagged SHA-256 hashes, one at a time or in batches of equal length.

use crate::records::{ShortHash, reserve_prefix};
use commonware_cryptography::{Hasher, Sha256};
use commonware_parallel::Sequential;
use graviola::hashing::sha2::Sha256Context;
use std::cell::RefCell;

pub type Digest = [u8; 32];

/// Messages that are hashed together.
pub const LANE_COUNT: usize = 16;

/// Below this, and without AVX-512, `Sha256::hash_many` falls back to `sha2`, which other executors use.
const MIN_VECTOR_LANES: usize = 7;

/// The first byte of every hash input.
#[derive(Clone, Copy)]
pub enum Tag {
    Leaf = 0x00,
    Pair = 0x01,
    Accounts = 0x02,
    Bucket = 0x03,
    Window = 0x04,
    State = 0x05,
    Receipts = 0x06,
    Changes = 0x07,
    Transaction = 0x08,
    Salt = 0x09,
    Auxiliary = 0x0A,
    Payment = 0x0B,
    Holds = 0x0C,
    Balances = 0x0D,
    SaltedReceipts = 0x0E,
    WriteSet = 0x0F,
    Group = 0x20,
}

#[inline]
pub fn start_hash(tag: Tag) -> Sha256Context {
    let mut context = Sha256Context::new();
    context.update(&[tag as u8]);
    context
}

#[inline]
pub fn hash_parts(tag: Tag, parts: &[&[u8]]) -> Digest {
    let mut context = start_hash(tag);
    for part in parts {
        context.update(part);
    }
    context.finish()
}

pub fn truncate_digest(digest: Digest) -> ShortHash {
    let [hash @ .., _, _, _, _, _, _, _, _] = digest;
    hash
}

fn has_vector_kernel() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512vl");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

/// Stores `H(tag ‖ payload)` in `digests` for each of up to `LANE_COUNT` payloads of equal length.
pub fn hash_batch(tag: Tag, payloads: &[&[u8]], digests: &mut [Digest]) {
    thread_local! {
        static MESSAGE_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
    }
    if payloads.len() < MIN_VECTOR_LANES || !has_vector_kernel() {
        return hash_batch_serially(tag, payloads, digests);
    }
    MESSAGE_BUFFER.with_borrow_mut(|buffer| {
        let length = 1 + payloads[0].len();
        let lanes = reserve_prefix(buffer, LANE_COUNT * length).chunks_mut(length);
        let mut messages: [&[u8]; LANE_COUNT] = [&[]; LANE_COUNT];
        for ((message, lane), payload) in messages.iter_mut().zip(lanes).zip(payloads) {
            lane[0] = tag as u8;
            lane[1..].copy_from_slice(payload);
            *message = lane;
        }
        for (digest, result) in digests.iter_mut().zip(Sha256::hash_many(&messages[..payloads.len()], &Sequential)) {
            *digest = result.0;
        }
    });
}

fn hash_batch_serially(tag: Tag, payloads: &[&[u8]], digests: &mut [Digest]) {
    const HEAD_BYTES: usize = Sha256Context::BLOCK_SZ - 1;
    let length = payloads.first().map_or(0, |payload| payload.len());
    if length < 3 * Sha256Context::BLOCK_SZ {
        let mut message = [tag as u8; 3 * Sha256Context::BLOCK_SZ];
        for (payload, digest) in payloads.iter().zip(digests) {
            message[1..=length].copy_from_slice(payload);
            let mut context = Sha256Context::new();
            context.update(&message[..=length]);
            *digest = context.finish();
        }
        return;
    }
    // Alternating between contexts lets the CPU overlap the compressions of independent blocks.
    let mut contexts = [const { Sha256Context::new() }; LANE_COUNT];
    for (context, payload) in contexts.iter_mut().zip(payloads) {
        let mut block = [tag as u8; Sha256Context::BLOCK_SZ];
        block[1..].copy_from_slice(&payload[..HEAD_BYTES]);
        context.update(&block);
    }
    for start in (HEAD_BYTES..length).step_by(Sha256Context::BLOCK_SZ) {
        for (context, payload) in contexts.iter_mut().zip(payloads) {
            context.update(&payload[start..length.min(start + Sha256Context::BLOCK_SZ)]);
        }
    }
    for (context, digest) in contexts.into_iter().zip(&mut digests[..payloads.len()]) {
        *digest = context.finish();
    }
}

/// Stores `H(tag ‖ chunk)` in `digests` for each chunk of `bytes`. The last chunk may be shorter.
pub fn hash_chunks(tag: Tag, bytes: &[u8], chunk_length: usize, digests: &mut [Digest]) {
    for (bytes, digests) in bytes.chunks(LANE_COUNT * chunk_length).zip(digests.chunks_mut(LANE_COUNT)) {
        let chunks = bytes.chunks_exact(chunk_length);
        let remainder = chunks.remainder();
        let payloads: arrayvec::ArrayVec<_, LANE_COUNT> = chunks.collect();
        hash_batch(tag, &payloads, digests);
        if !remainder.is_empty() {
            digests[payloads.len()] = hash_parts(tag, &[remainder]);
        }
    }
}

/// Fills `buffer` with `parts`, whose lengths must add up to `LENGTH`.
#[inline(always)]
pub fn concatenate_parts<const LENGTH: usize>(buffer: &mut [u8; LENGTH], parts: &[&[u8]]) {
    let mut offset = 0;
    for part in parts {
        buffer[offset..][..part.len()].copy_from_slice(part);
        offset += part.len();
    }
    assert_eq!(offset, LENGTH);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_match_single_hashes_for_every_lane_count_and_padding() {
        let bytes: Vec<_> = (0..8000u32).map(|index| (index * index / 7) as u8).collect();
        for length in (0..450).chain([832, 6144]) {
            for lane_count in 0..=LANE_COUNT {
                let payloads: Vec<_> = (0..lane_count).map(|lane| &bytes[lane * 31..][..length]).collect();
                let expected: Vec<_> = payloads.iter().map(|payload| hash_parts(Tag::Pair, &[payload])).collect();
                for hash_payloads in [hash_batch, hash_batch_serially] {
                    let mut digests = vec![[0; 32]; lane_count];
                    hash_payloads(Tag::Pair, &payloads, &mut digests);
                    assert_eq!(digests, expected, "length {length}, lane_count {lane_count}");
                }
            }
        }
    }
}
