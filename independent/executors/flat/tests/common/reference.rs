//! Commitments that are computed from scratch, with another SHA-256 library.

use std::collections::BTreeMap;

use ring::digest::{SHA256, digest};

pub fn hash_parts(parts: &[&[u8]]) -> Vec<u8> {
    digest(&SHA256, &parts.concat()).as_ref().to_vec()
}

/// E14 and E15, without incremental updates.
pub fn compute_commitment(tag: u8, records: &[u8], record_size: usize, group_size: usize) -> Vec<u8> {
    let mut level: Vec<_> = records.chunks(record_size * group_size).map(|group| hash_parts(&[&[0], group])).collect();
    while level.len() > 1 {
        let hash_pair = |pair: &[Vec<u8>]| match pair {
            [left, right] => hash_parts(&[&[1], left, right]),
            _ => pair[0].clone(),
        };
        level = level.chunks(2).map(hash_pair).collect();
    }
    let record_count = (records.len() / record_size) as u64;
    hash_parts(&[&[tag], &record_count.to_le_bytes(), &level.pop().unwrap_or(vec![0; 32])])
}

/// `window_root` (E16) or `payments_root` (V21) of the concatenated hashes by key.
pub fn compute_window_root(buckets: &BTreeMap<u64, Vec<u8>>) -> Vec<u8> {
    let mut records = Vec::new();
    for (key, hashes) in buckets {
        records.extend(key.to_le_bytes());
        records.extend(compute_commitment(3, hashes, 24, 256));
    }
    compute_commitment(4, &records, 40, 8)
}
