//! SHA-512 (FIPS 180-4) of R, the key and the message, for one signature per lane.

use super::scalar::WideWords;
use super::vector::{LANE_COUNT_MAX, Vector};
use crate::SignedMessage;

/// The first 64 fractional bits of the square roots of the first 8 primes.
#[rustfmt::skip]
const INITIAL_HASH: [u64; 8] = [
    0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1, 0x510e527fade682d1,
    0x9b05688c2b3e6c1f, 0x1f83d9abfb41bd6b, 0x5be0cd19137e2179,
];

/// The first 64 fractional bits of the cube roots of the first 80 primes.
#[rustfmt::skip]
const ROUND_KEYS: [u64; 80] = [
    0x428a2f98d728ae22, 0x7137449123ef65cd, 0xb5c0fbcfec4d3b2f, 0xe9b5dba58189dbbc, 0x3956c25bf348b538,
    0x59f111f1b605d019, 0x923f82a4af194f9b, 0xab1c5ed5da6d8118, 0xd807aa98a3030242, 0x12835b0145706fbe,
    0x243185be4ee4b28c, 0x550c7dc3d5ffb4e2, 0x72be5d74f27b896f, 0x80deb1fe3b1696b1, 0x9bdc06a725c71235,
    0xc19bf174cf692694, 0xe49b69c19ef14ad2, 0xefbe4786384f25e3, 0x0fc19dc68b8cd5b5, 0x240ca1cc77ac9c65,
    0x2de92c6f592b0275, 0x4a7484aa6ea6e483, 0x5cb0a9dcbd41fbd4, 0x76f988da831153b5, 0x983e5152ee66dfab,
    0xa831c66d2db43210, 0xb00327c898fb213f, 0xbf597fc7beef0ee4, 0xc6e00bf33da88fc2, 0xd5a79147930aa725,
    0x06ca6351e003826f, 0x142929670a0e6e70, 0x27b70a8546d22ffc, 0x2e1b21385c26c926, 0x4d2c6dfc5ac42aed,
    0x53380d139d95b3df, 0x650a73548baf63de, 0x766a0abb3c77b2a8, 0x81c2c92e47edaee6, 0x92722c851482353b,
    0xa2bfe8a14cf10364, 0xa81a664bbc423001, 0xc24b8b70d0f89791, 0xc76c51a30654be30, 0xd192e819d6ef5218,
    0xd69906245565a910, 0xf40e35855771202a, 0x106aa07032bbd1b8, 0x19a4c116b8d2d0c8, 0x1e376c085141ab53,
    0x2748774cdf8eeb99, 0x34b0bcb5e19b48a8, 0x391c0cb3c5c95a63, 0x4ed8aa4ae3418acb, 0x5b9cca4f7763e373,
    0x682e6ff3d6b2b8a3, 0x748f82ee5defb2fc, 0x78a5636f43172f60, 0x84c87814a1f0ab72, 0x8cc702081a6439ec,
    0x90befffa23631e28, 0xa4506cebde82bde9, 0xbef9a3f7b2c67915, 0xc67178f2e372532b, 0xca273eceea26619c,
    0xd186b8c721c0c207, 0xeada7dd6cde0eb1e, 0xf57d4f7fee6ed178, 0x06f067aa72176fba, 0x0a637dc5a2c898a6,
    0x113f9804bef90dae, 0x1b710b35131c471b, 0x28db77f523047d84, 0x32caab7b40c72493, 0x3c9ebe0a15c9bebc,
    0x431d67c49c100d4c, 0x4cc5d4becb3e42b6, 0x597f299cfc657e2a, 0x5fcb6fab3ad6faec, 0x6c44198c4a475817,
];

/// Returns the digest of each signature as a little-endian integer.
pub(super) fn hash_batch<V: Vector>(batch: &[SignedMessage<'_>]) -> Vec<WideWords> {
    let mut digests = vec![[0; 8]; batch.len()];
    for (group, digests) in batch.chunks(V::LANE_COUNT).zip(digests.chunks_mut(V::LANE_COUNT)) {
        with_features!(V, hash_group::<V>(group, digests));
    }
    digests
}

#[inline(always)]
fn hash_group<V: Vector>(group: &[SignedMessage<'_>], digests: &mut [WideWords]) {
    let mut hash = [V::broadcast(0); 8];
    unroll!(index in [0, 1, 2, 3, 4, 5, 6, 7] { hash[index] = V::broadcast(INITIAL_HASH[index]) });
    let mut blocks = [[[0; 4]; 4]; LANE_COUNT_MAX];
    for block_index in 0..group.iter().map(count_blocks).fold(0, usize::max) {
        // A lane that has ended hashes a stale block, after its digest was taken.
        for (signed, block) in group.iter().zip(&mut blocks).filter(|(signed, _)| block_index < count_blocks(signed)) {
            let bytes = read_block(signed, block_index);
            for (word, bytes) in block.as_flattened_mut().iter_mut().zip(bytes.as_chunks().0) {
                *word = u64::from_be_bytes(*bytes);
            }
        }
        let mut schedule = [[V::broadcast(0); 4]; 20];
        unroll!(quarter in [0, 1, 2, 3] { schedule[quarter] = V::load_transposed(|lane| &blocks[lane][quarter]) });
        compress_block(&mut hash, schedule.as_flattened_mut());
        for (lane, (signed, digest)) in group.iter().zip(&mut *digests).enumerate() {
            if block_index + 1 == count_blocks(signed) {
                *digest = std::array::from_fn(|index| hash[index].as_lanes()[lane].swap_bytes());
            }
        }
    }
}

/// R and the key take 64 bytes, and the padding at least 17.
fn count_blocks(signed: &SignedMessage<'_>) -> usize {
    (64 + signed.message.len() + 17).div_ceil(128)
}

/// Returns block `block_index` of the padded input.
#[inline(always)]
fn read_block(signed: &SignedMessage<'_>, block_index: usize) -> [u8; 128] {
    let mut block = [0; 128];
    let (free_bytes, message_offset) = if block_index == 0 {
        block[..32].copy_from_slice(&signed.signature[..32]);
        block[32..64].copy_from_slice(signed.key);
        (&mut block[64..], 0)
    } else {
        (&mut block[..], 128 * block_index - 64)
    };
    if let Some(rest) = signed.message.get(message_offset..) {
        let length = rest.len().min(free_bytes.len());
        free_bytes[..length].copy_from_slice(&rest[..length]);
        if let Some(terminator) = free_bytes.get_mut(length) {
            *terminator = 0x80;
        }
    }
    if block_index + 1 == count_blocks(signed) {
        block[112..].copy_from_slice(&((64 + signed.message.len() as u128) * 8).to_be_bytes());
    }
    block
}

/// Returns the XOR of two rotations of `word` to the right.
#[inline(always)]
fn mix_rotations<V: Vector>(word: V, first_count: usize, second_count: usize) -> V {
    word.rotate_right(first_count).xor(word.rotate_right(second_count))
}

/// The first 16 of the 80 words of `schedule` hold the block.
#[inline(always)]
fn compress_block<V: Vector>(hash: &mut [V; 8], schedule: &mut [V]) {
    for index in 16..80 {
        let (older, newer) = (schedule[index - 15], schedule[index - 2]);
        schedule[index] = (schedule[index - 16].add(schedule[index - 7]))
            .add(mix_rotations(older, 1, 8).xor(older.shift_right(7)))
            .add(mix_rotations(newer, 19, 61).xor(newer.shift_right(6)));
    }
    // The working variables stay in place, and each round shifts their roles by one.
    let mut working = *hash;
    for (words, keys) in schedule.as_chunks::<8>().0.iter().zip(ROUND_KEYS.as_chunks::<8>().0) {
        unroll!(round in [0, 1, 2, 3, 4, 5, 6, 7] {
            let [a, b, c, d, e, f, g, h] = std::array::from_fn(|role| (role + 8 - round) % 8);
            let choice = working[f].xor(working[g]).and(working[e]).xor(working[g]);
            let majority = working[a].or(working[b]).and(working[c]).or(working[a].and(working[b]));
            let first_sum = (words[round].add(V::broadcast(keys[round])).add(working[h]).add(choice))
                .add(mix_rotations(working[e], 14, 18).xor(working[e].rotate_right(41)));
            let second_sum = mix_rotations(working[a], 28, 34).xor(working[a].rotate_right(39)).add(majority);
            working[d] = working[d].add(first_sum);
            working[h] = first_sum.add(second_sum);
        });
    }
    unroll!(index in [0, 1, 2, 3, 4, 5, 6, 7] { hash[index] = hash[index].add(working[index]) });
}
