//! SHA-256 inputs of the specification, batched for the library's 16-lane kernel.

use commonware_cryptography::{Hasher, Sha256, sha256};
use commonware_parallel::Sequential;
use zerocopy::IntoBytes;

use crate::layout::{Body, Digest, TransactionHash};
use crate::parallel::map_chunks;

pub const LANE_COUNT: usize = 16;
const BODIES_PER_TASK: usize = 512;

/// The first byte of a hash input (E5, E14 to E16).
#[derive(Clone, Copy)]
pub enum Tag {
    Leaf = 0,
    Node = 1,
    Accounts = 2,
    Bucket = 3,
    Window = 4,
    State = 5,
    Receipts = 6,
    WriteSet = 7,
    Transaction = 8,
}

pub fn hash_parts(parts: &[&[u8]]) -> Digest {
    Sha256::hash(parts).0
}

/// Computes `H(prefix ‖ payload)` for up to [`LANE_COUNT`] payloads at once.
pub struct BatchHasher {
    /// One message of `lane_bytes` per lane, each starting with the prefix.
    buffer: Vec<u8>,
    prefix_len: usize,
    lane_bytes: usize,
}

impl BatchHasher {
    pub fn new(prefix: &[u8], max_payload_len: usize, max_payload_count: usize) -> Self {
        let lane_bytes = prefix.len() + max_payload_len;
        let mut buffer = vec![0; lane_bytes * max_payload_count.min(LANE_COUNT)];
        for lane in buffer.chunks_exact_mut(lane_bytes) {
            lane[..prefix.len()].copy_from_slice(prefix);
        }
        Self { buffer, prefix_len: prefix.len(), lane_bytes }
    }

    #[inline]
    pub fn hash_payloads<'a>(&mut self, payloads: impl Iterator<Item = &'a [u8]>) -> Vec<sha256::Digest> {
        let mut messages: [&[u8]; LANE_COUNT] = [&[]; LANE_COUNT];
        let mut message_count = 0;
        for (lane, payload) in self.buffer.chunks_exact_mut(self.lane_bytes).zip(payloads) {
            let message = &mut lane[..self.prefix_len + payload.len()];
            message[self.prefix_len..].copy_from_slice(payload);
            messages[message_count] = message;
            message_count += 1;
        }
        Sha256::hash_many(&messages[..message_count], &Sequential)
    }
}

/// Writes the `transaction_hash` (E5) of `bodies[i]` to `hashes[i]`.
pub fn hash_bodies(chain_id: &Digest, bodies: &[Body], hashes: &mut [TransactionHash]) {
    let prefix = [&[Tag::Transaction as u8], chain_id.as_slice()].concat();
    map_chunks(hashes, BODIES_PER_TASK, |offset, hashes| {
        let mut hasher = BatchHasher::new(&prefix, size_of::<Body>(), hashes.len());
        for (hashes, bodies) in hashes.chunks_mut(LANE_COUNT).zip(bodies[offset..].chunks(LANE_COUNT)) {
            for (hash, digest) in hashes.iter_mut().zip(hasher.hash_payloads(bodies.iter().map(Body::as_bytes))) {
                hash.copy_from_slice(&digest.0[..size_of::<TransactionHash>()]);
            }
        }
    });
}
