//! Multi-buffer SHA-256 (FIPS 180-4) of `tag ‖ payload` for x86_64. Both kernels insert the tag and the padding in
//! registers, so no payload is copied.

use crate::hashing::{Digest, LANE_COUNT};
use crate::{sha256_avx512, sha256_ni};

pub const BLOCK_BYTES: usize = 64;
pub const INITIAL_STATE: [u32; 8] =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];
pub static ROUND_CONSTANTS: [u32; 64] = [
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5, 0xd807aa98,
    0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174, 0xe49b69c1, 0xefbe4786,
    0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da, 0x983e5152, 0xa831c66d, 0xb00327c8,
    0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967, 0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13,
    0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85, 0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819,
    0xd6990624, 0xf40e3585, 0x106aa070, 0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a,
    0x5b9cca4f, 0x682e6ff3, 0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7,
    0xc67178f2,
];

/// The AVX-512 kernel always computes `LANE_COUNT` lanes, so SHA-NI is faster for fewer payloads than this.
const MIN_AVX512_LANES: usize = 8;

#[derive(Clone, Copy, Debug)]
pub enum Kernel {
    Avx512,
    ShaNi,
}

impl Kernel {
    /// Returns the kernels by descending speed for `lane_count` payloads.
    #[inline]
    pub fn rank_kernels(lane_count: usize) -> [Self; 2] {
        if lane_count >= MIN_AVX512_LANES { [Self::Avx512, Self::ShaNi] } else { [Self::ShaNi, Self::Avx512] }
    }

    /// Hashes 1 to `LANE_COUNT` payloads of equal length. Calls `prefetch` once per block. Returns false if
    /// the CPU or the kernel does not support them.
    #[inline]
    pub fn try_hash_batch(
        self,
        tag: u8,
        payloads: &[&[u8]],
        digests: &mut [Digest],
        prefetch: &mut dyn FnMut(),
    ) -> bool {
        let length = payloads[0].len();
        assert!(payloads.len() <= LANE_COUNT && payloads.iter().all(|payload| payload.len() == length));
        let digests = &mut digests[..payloads.len()];
        match self {
            Self::Avx512 if is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw") => {
                // SAFETY: the CPU has the features, and the lengths are equal.
                unsafe { sha256_avx512::hash_payloads(tag, payloads, digests, prefetch) }
            }
            Self::ShaNi
                if length >= sha256_ni::CHUNK_BYTES
                    && is_x86_feature_detected!("sha")
                    && is_x86_feature_detected!("ssse3") =>
            {
                // SAFETY: the CPU has the features, and the lengths are equal and at least `CHUNK_BYTES`.
                unsafe { sha256_ni::hash_payloads(tag, payloads, digests, prefetch) }
            }
            _ => return false,
        }
        true
    }
}

/// Counts the blocks of a message of `message_length` bytes with its padding.
pub fn count_blocks(message_length: usize) -> usize {
    (message_length + 9).div_ceil(BLOCK_BYTES)
}

/// Expands `body` once for each of `values`, so that array indexes are constants and the arrays stay in registers.
macro_rules! unroll_loop {
    ($index:ident in [$($value:literal)*] $body:block) => {
        $({
            let $index: usize = $value;
            $body
        })*
    };
}
pub(crate) use unroll_loop;
