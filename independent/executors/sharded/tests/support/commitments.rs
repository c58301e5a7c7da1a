//! The commitments of the specification, computed with `sha2` alone.

use sha2::{Digest, Sha256};

pub fn hash_parts(parts: &[&[u8]]) -> Vec<u8> {
    Sha256::digest(parts.concat()).to_vec()
}

/// E14 and E15, computed from scratch.
pub fn commit_records(tag: u8, records: &[u8], record_size: usize, group_size: usize) -> Vec<u8> {
    let mut level: Vec<_> = records.chunks(record_size * group_size).map(|group| hash_parts(&[&[0], group])).collect();
    while level.len() > 1 {
        let hash_pair = |pair: &[Vec<u8>]| match pair {
            [left, right] => hash_parts(&[&[1], left, right]),
            _ => pair[0].clone(),
        };
        level = level.chunks(2).map(hash_pair).collect();
    }
    hash_parts(&[
        &[tag],
        &((records.len() / record_size) as u64).to_le_bytes(),
        level.first().map_or(&[0; 32], Vec::as_slice),
    ])
}
