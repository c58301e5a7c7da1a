//! SHA-256 inputs of the specification, batched for multi-buffer hashing.

use tape_sha256::{Message, Sha256};

use crate::layout::Digest;

/// The number of messages that are hashed in lockstep.
pub const LANE_COUNT: usize = 32;
/// The SHA extensions hash this many messages one by one faster than a vector kernel with idle lanes does.
const MAX_SERIAL_MESSAGES: usize = 4;

/// The first byte of a hash input (E5, E14 to E16, V8, V9, V20 to V22).
#[derive(Clone, Copy)]
pub enum Tag {
    Leaf = 0x00,
    Node = 0x01,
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

/// Returns `H(tag ‖ parts)`.
pub fn hash_parts<'a>(tag: Tag, parts: impl IntoIterator<Item = &'a [u8]>) -> Digest {
    hash_prefixed_parts(&[tag as u8], parts)
}

fn hash_prefixed_parts<'a>(prefix: &[u8], parts: impl IntoIterator<Item = &'a [u8]>) -> Digest {
    let mut hasher = Sha256::new();
    hasher.update(prefix);
    for part in parts {
        hasher.update(part);
    }
    hasher.finish()
}

#[inline]
pub fn truncate_digest<const LEN: usize>(digest: &Digest) -> [u8; LEN] {
    *digest.first_chunk().expect("LEN is at most 32")
}

/// Sets `digests[i]` to `H(prefix ‖ get_payload(i))`.
#[inline]
pub fn hash_payloads<'a>(prefix: &[u8], digests: &mut [Digest], mut get_payload: impl FnMut(usize) -> &'a [u8]) {
    let mut messages = [Message::prefixed(prefix, &[]); LANE_COUNT];
    for (batch_index, batch) in digests.chunks_mut(LANE_COUNT).enumerate() {
        let messages = &mut messages[..batch.len()];
        for (lane, message) in messages.iter_mut().enumerate() {
            message.body = get_payload(batch_index * LANE_COUNT + lane);
        }
        if batch.len() <= MAX_SERIAL_MESSAGES {
            for (digest, message) in batch.iter_mut().zip(messages) {
                *digest = hash_prefixed_parts(prefix, [message.body]);
            }
        } else {
            tape_sha256::hash_messages(messages, batch);
        }
    }
}
