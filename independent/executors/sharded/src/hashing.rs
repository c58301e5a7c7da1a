//! The tagged SHA-256 hashes of the specification.

use sha2::{Digest as _, Sha256};

use crate::records::Digest;
use crate::sha256::{BLOCK_BYTES, Block, LANE_COUNT, append_padding, hash_padded_messages};

/// The first byte of every hash input (E5, E14 to E16, V8, V9, V20 to V22, V47, V64).
#[derive(Clone, Copy)]
pub enum Tag {
    Leaf = 0,
    Node = 1,
    Accounts = 2,
    Bucket = 3,
    Window = 4,
    State = 5,
    Receipts = 6,
    Changes = 7,
    Transaction = 8,
    Salt = 9,
    Auxiliary = 0x0A,
    Payment = 0x0B,
    Holds = 0x0C,
    Balances = 0x0D,
    SaltedReceipts = 0x0E,
    WriteSet = 0x0F,
    Group = 0x20,
    FloorAuxiliary = 0x40,
    SealedKeys = 0x41,
    SealedWriteSet = 0x42,
    Blinders = 0x43,
    Party = 0x44,
}

#[inline]
pub fn truncate_digest<const LENGTH: usize>(digest: &Digest) -> [u8; LENGTH] {
    *digest.first_chunk().expect("LENGTH is at most 32")
}

/// Returns `H(tag ‖ parts)`.
#[inline]
pub fn hash_tagged(tag: Tag, parts: &[&[u8]]) -> Digest {
    let mut hasher = Sha256::new();
    hasher.update([tag as u8]);
    for part in parts {
        hasher.update(part);
    }
    hasher.finalize().into()
}

/// The number of messages that a `BatchHasher` holds.
pub const BATCH_SIZE: usize = LANE_COUNT;

/// Hashes `tag ‖ suffix` for each of at most `BATCH_SIZE` `items`. `append_suffix` may append any number of bytes.
pub fn hash_variable_batch<T>(
    tag: Tag,
    items: &[T],
    buffer: &mut Vec<u8>,
    append_suffix: impl Fn(&T, &mut Vec<u8>),
) -> [Digest; BATCH_SIZE] {
    buffer.clear();
    let mut offsets = [0; BATCH_SIZE + 1];
    for (slot, item) in items.iter().enumerate() {
        buffer.push(tag as u8);
        append_suffix(item, buffer);
        append_padding(buffer, offsets[slot]);
        offsets[slot + 1] = buffer.len();
    }
    let mut messages: [&[Block]; BATCH_SIZE] = [&[]; BATCH_SIZE];
    for slot in 0..items.len() {
        messages[slot] = buffer[offsets[slot]..offsets[slot + 1]].as_chunks().0;
    }
    hash_padded_messages(&messages[..items.len()])
}

/// Hashes batches of equal-length messages that share a prefix.
///
/// The prefix and the padding are written once.
pub struct BatchHasher {
    /// `BATCH_SIZE` padded messages of `block_count` blocks each.
    blocks: Vec<Block>,
    block_count: usize,
    suffix_start: usize,
}

impl BatchHasher {
    /// Prepares for messages `tag ‖ prefix ‖ suffix`, where each suffix has `suffix_length` bytes.
    pub fn new(tag: Tag, prefix: &[u8], suffix_length: usize) -> Self {
        let mut message = [&[tag as u8], prefix].concat();
        let suffix_start = message.len();
        message.resize(suffix_start + suffix_length, 0);
        append_padding(&mut message, 0);
        let blocks: &[Block] = message.as_chunks().0;
        Self { blocks: blocks.repeat(BATCH_SIZE), block_count: blocks.len(), suffix_start }
    }

    /// Hashes one message for each of at most `BATCH_SIZE` suffixes. Entries past the last suffix are unspecified.
    ///
    /// `prefetch(slot)` runs for each message before any is hashed, so the next batch's cache misses overlap this batch.
    #[inline]
    pub fn hash_batch<'a>(
        &mut self,
        suffixes: impl ExactSizeIterator<Item = &'a [u8]>,
        prefetch: impl Fn(usize),
    ) -> [Digest; BATCH_SIZE] {
        let message_count = suffixes.len();
        for (slot, suffix) in suffixes.enumerate() {
            self.write_suffix(slot, 0, suffix);
        }
        self.hash_messages(message_count, prefetch)
    }

    /// Writes `bytes` at `offset` in the suffix of message `slot`.
    #[inline]
    pub fn write_suffix(&mut self, slot: usize, offset: usize, bytes: &[u8]) {
        let start = slot * self.block_count * BLOCK_BYTES + self.suffix_start + offset;
        self.blocks.as_flattened_mut()[start..][..bytes.len()].copy_from_slice(bytes);
    }

    /// Like `hash_batch`, for the first `message_count` messages as `write_suffix` left them.
    #[inline]
    pub fn hash_messages(&self, message_count: usize, prefetch: impl Fn(usize)) -> [Digest; BATCH_SIZE] {
        (0..message_count).for_each(prefetch);
        let messages: [&[Block]; BATCH_SIZE] =
            std::array::from_fn(|slot| &self.blocks[slot * self.block_count..][..self.block_count]);
        hash_padded_messages(&messages[..message_count])
    }
}
