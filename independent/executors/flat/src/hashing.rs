//! SHA-256 inputs of the specification, batched for multi-buffer hashing.

use tape_sha256::{Message, Sha256};

use crate::layout::Digest;

/// The number of messages that are hashed in lockstep.
pub const LANE_COUNT: usize = 32;
/// The SHA extensions hash this many messages one by one faster than a vector kernel with idle lanes does.
const MAX_SERIAL_MESSAGES: usize = 4;

/// The first byte of a hash input (E5, E14 to E16, V8, V9, V20 to V22, V47, V64).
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
    DatedAuxiliary = 0x40,
    SealedKeys = 0x41,
    SealedWriteSet = 0x42,
    Blinders = 0x43,
    BlindedCounters = 0x44,
}

/// Returns `H(tag ‖ parts)`.
pub fn hash_parts<'a>(tag: Tag, parts: impl IntoIterator<Item = &'a [u8]>) -> Digest {
    hash_prefixed_parts(&[tag as u8], parts)
}

/// Returns `H(prefix ‖ parts)`.
pub fn hash_prefixed_parts<'a>(prefix: &[u8], parts: impl IntoIterator<Item = &'a [u8]>) -> Digest {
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
    let mut payloads: [&[u8]; LANE_COUNT] = [&[]; LANE_COUNT];
    for (batch_index, batch) in digests.chunks_mut(LANE_COUNT).enumerate() {
        for (lane, payload) in payloads[..batch.len()].iter_mut().enumerate() {
            *payload = get_payload(batch_index * LANE_COUNT + lane);
        }
        hash_batch(prefix, &payloads[..batch.len()], batch);
    }
}

fn hash_batch(prefix: &[u8], payloads: &[&[u8]], digests: &mut [Digest]) {
    if payloads.len() <= MAX_SERIAL_MESSAGES {
        for (digest, payload) in digests.iter_mut().zip(payloads) {
            *digest = hash_prefixed_parts(prefix, [*payload]);
        }
        return;
    }
    #[cfg(target_arch = "x86_64")]
    if crate::sha256_lanes::try_hash_payloads(prefix, payloads, digests) {
        return;
    }
    let mut messages = [Message::prefixed(prefix, &[]); LANE_COUNT];
    messages.iter_mut().zip(payloads).for_each(|(message, payload)| message.body = payload);
    tape_sha256::hash_messages(&messages[..payloads.len()], digests);
}
