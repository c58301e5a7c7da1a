//! Tagged SHA-256 hashes, one at a time or in batches of equal length.

use crate::records::ShortHash;
#[cfg(target_arch = "x86_64")]
use crate::sha256::Kernel;
use graviola::hashing::sha2::Sha256Context;

pub type Digest = [u8; 32];

/// Messages that are hashed together.
pub const LANE_COUNT: usize = 16;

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
    WindowAuxiliary = 0x40,
    SealedKeys = 0x41,
    SealedWriteSet = 0x42,
    Blinders = 0x43,
    BlindedEntry = 0x44,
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

/// Stores `H(tag ‖ payload)` in `digests` for each of up to `LANE_COUNT` payloads of equal length.
pub fn hash_batch(tag: Tag, payloads: &[&[u8]], digests: &mut [Digest]) {
    hash_batch_with_prefetch(tag, payloads, digests, &mut || ());
}

/// Like `hash_batch`, but calls `prefetch` at regular intervals, so that cache misses overlap with the hashing.
pub fn hash_batch_with_prefetch(tag: Tag, payloads: &[&[u8]], digests: &mut [Digest], prefetch: &mut dyn FnMut()) {
    #[cfg(target_arch = "x86_64")]
    if !payloads.is_empty()
        && Kernel::rank_kernels(payloads.len())
            .iter()
            .any(|kernel| kernel.try_hash_batch(tag as u8, payloads, digests, prefetch))
    {
        return;
    }
    for (payload, digest) in payloads.iter().zip(digests) {
        prefetch();
        *digest = hash_parts(tag, &[payload]);
    }
}

/// Stores `H(tag ‖ chunk)` in `digests` for each chunk of `bytes`. The last chunk may be shorter.
pub fn hash_chunks(tag: Tag, bytes: &[u8], chunk_length: usize, digests: &mut [Digest]) {
    for (bytes, digests) in bytes.chunks(LANE_COUNT * chunk_length).zip(digests.chunks_mut(LANE_COUNT)) {
        let chunks = bytes.chunks_exact(chunk_length);
        let remainder = chunks.remainder();
        let (mut payloads, chunk_count): ([&[u8]; LANE_COUNT], _) = ([&[]; LANE_COUNT], chunks.len());
        payloads.iter_mut().zip(chunks).for_each(|(payload, chunk)| *payload = chunk);
        hash_batch(tag, &payloads[..chunk_count], digests);
        if !remainder.is_empty() {
            digests[chunk_count] = hash_parts(tag, &[remainder]);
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
                let mut digests = vec![[0; 32]; lane_count];
                hash_batch(Tag::Pair, &payloads, &mut digests);
                assert_eq!(digests, expected, "length {length}, lane_count {lane_count}");
                #[cfg(target_arch = "x86_64")]
                for kernel in Kernel::rank_kernels(lane_count) {
                    digests.fill([0; 32]);
                    if lane_count > 0 && kernel.try_hash_batch(Tag::Pair as u8, &payloads, &mut digests, &mut || ()) {
                        assert_eq!(digests, expected, "{kernel:?}, length {length}, lane_count {lane_count}");
                    }
                }
            }
        }
    }
}
