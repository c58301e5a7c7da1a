//! SHA-256 of up to `LANE_COUNT` padded messages at once. `sha2` compresses only one message at a time.

use sha2::block_api::compress256;
use zerocopy::{Immutable, IntoBytes};

use crate::records::Digest;
#[cfg(target_arch = "x86_64")]
use crate::{sha256_avx512 as avx512, sha256_sha_ni as sha_ni};

pub const LANE_COUNT: usize = 16;
pub const BLOCK_BYTES: usize = 64;

pub type Block = [u8; BLOCK_BYTES];
pub type State = [u32; 8];

pub const INITIAL_STATE: State = compute_root_fractions(2);
#[cfg(target_arch = "x86_64")]
pub const ROUND_CONSTANTS: [u32; 64] = compute_root_fractions(3);

/// Returns the first 32 fractional bits of the `degree`-th root of each of the first `COUNT` primes (FIPS 180-4).
const fn compute_root_fractions<const COUNT: usize>(degree: u32) -> [u32; COUNT] {
    let mut fractions = [0; COUNT];
    let (mut prime_count, mut candidate) = (0, 2_u128);
    while prime_count < COUNT {
        let mut divisor = 2;
        while candidate % divisor != 0 {
            divisor += 1;
        }
        if divisor == candidate {
            let (mut root, mut bit) = (0_u128, 1 << 36);
            while bit != 0 {
                if (root | bit).pow(degree) <= candidate << (32 * degree) {
                    root |= bit;
                }
                bit >>= 1;
            }
            fractions[prime_count] = root as u32;
            prime_count += 1;
        }
        candidate += 1;
    }
    fractions
}

/// Pads the message `buffer[start..]` to whole blocks.
pub fn append_padding(buffer: &mut Vec<u8>, start: usize) {
    let length = buffer.len() - start;
    buffer.push(0x80);
    buffer.resize(start + (length + 9).next_multiple_of(BLOCK_BYTES) - 8, 0);
    buffer.extend_from_slice(&(8 * length as u64).to_be_bytes());
}

/// The AVX-512 kernels cost the same for any number of messages.
#[cfg(target_arch = "x86_64")]
#[inline]
fn get_min_avx512_messages() -> usize {
    if sha_ni::is_supported() { 7 } else { 2 }
}

/// Returns `H(tag ‖ value)` for each of `values` without copying them, if that is faster for `used_count` digests.
#[inline]
pub fn try_hash_in_place<T: IntoBytes + Immutable>(
    tag: u8,
    values: &[&T; LANE_COUNT],
    used_count: usize,
) -> Option<[Digest; LANE_COUNT]> {
    #[cfg(target_arch = "x86_64")]
    if used_count >= get_min_avx512_messages() {
        return avx512::try_hash_values(tag, values);
    }
    let _ = (tag, values, used_count);
    None
}

/// Hashes at most `LANE_COUNT` padded `messages` of any lengths. Entries past the last message are unspecified.
pub fn hash_padded_messages(messages: &[&[Block]]) -> [Digest; LANE_COUNT] {
    #[cfg(target_arch = "x86_64")]
    {
        if messages.len() >= get_min_avx512_messages()
            && let Some(digests) = avx512::try_hash_messages(messages)
        {
            return digests;
        }
        if let Some(digests) = sha_ni::try_hash_messages(messages) {
            return digests;
        }
    }
    hash_messages_portably(messages)
}

fn hash_messages_portably(messages: &[&[Block]]) -> [Digest; LANE_COUNT] {
    let mut states = [INITIAL_STATE; LANE_COUNT];
    states.iter_mut().zip(messages).for_each(|(state, message)| compress256(state, message));
    encode_digests(states)
}

#[inline]
pub fn encode_digests(mut states: [State; LANE_COUNT]) -> [Digest; LANE_COUNT] {
    states.as_flattened_mut().iter_mut().for_each(|word| *word = word.to_be());
    zerocopy::transmute!(states)
}

#[cfg(test)]
mod tests {
    use sha2::{Digest as _, Sha256};

    use super::*;

    fn check_in_place_digests<const LENGTH: usize>() {
        let values: [[u8; LENGTH]; LANE_COUNT] =
            std::array::from_fn(|lane| std::array::from_fn(|index| (131 * index + 17 * lane) as u8));
        let expected: [Digest; LANE_COUNT] =
            values.map(|value| Sha256::new_with_prefix([0x41]).chain_update(value).finalize().into());
        assert!(
            try_hash_in_place(0x41, &values.each_ref(), LANE_COUNT).is_none_or(|digests| digests == expected),
            "length {LENGTH}"
        );
    }

    #[test]
    fn in_place_kernel_matches_sha2() {
        check_in_place_digests::<52>();
        check_in_place_digests::<64>();
        check_in_place_digests::<384>();
        check_in_place_digests::<416>();
    }

    #[test]
    fn every_supported_kernel_matches_sha2() {
        let bytes: Vec<u8> = (0..300_u32).flat_map(|index| Sha256::digest(index.to_le_bytes())).collect();
        for (length, length_step) in (0..200).chain([385, 6145]).flat_map(|length| [(length, 0), (length, 37)]) {
            for message_count in 0..=LANE_COUNT {
                let inputs = (0..message_count).map(|lane| &bytes[lane..][..length + lane * 7 % 16 * length_step]);
                let expected: Vec<Digest> = inputs.clone().map(|input| Sha256::digest(input).into()).collect();
                let mut buffers: Vec<Vec<u8>> = inputs.map(<[u8]>::to_vec).collect();
                buffers.iter_mut().for_each(|buffer| append_padding(buffer, 0));
                let messages: Vec<&[Block]> = buffers.iter().map(|buffer| buffer.as_chunks().0).collect();
                let results = [
                    ("selected", Some(hash_padded_messages(&messages))),
                    ("portable", Some(hash_messages_portably(&messages))),
                    #[cfg(target_arch = "x86_64")]
                    ("avx512", avx512::try_hash_messages(&messages)),
                    #[cfg(target_arch = "x86_64")]
                    ("sha_ni", sha_ni::try_hash_messages(&messages)),
                ];
                for (kernel, digests) in results {
                    let Some(digests) = digests else { continue };
                    assert_eq!(digests[..message_count], expected, "{kernel}: length {length}, step {length_step}");
                }
            }
        }
    }
}
