//! The tagged SHA-256 hashes of the specification.

use std::sync::LazyLock;

use sha2::block_api::{Sha256VarCore, compress256};
use sha2::digest::block_api::{Block, Buffer};
use sha2::digest::common::hazmat::SerializableState;
use sha2::{Digest as _, Sha256};

use crate::records::Digest;

/// The first byte of every hash input (E5, E14 to E16, V8, V9, V20 to V22).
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
pub const BATCH_SIZE: usize = 16;
const BLOCK_BYTES: usize = 64;
/// The SHA-256 initial state. `sha2` exposes it only as the first eight little-endian words of a serialized hasher.
static INITIAL_STATE: LazyLock<[u32; 8]> = LazyLock::new(|| {
    let serialized_state = Sha256::new().serialize();
    std::array::from_fn(|index| u32::from_le_bytes(serialized_state.as_chunks().0[index]))
});

/// Hashes batches of equal-length messages that share a prefix.
///
/// The prefix and the padding are written once, and a whole batch is written before any of it is read. That avoids
/// store-forwarding stalls and lets the processor overlap the compressions of consecutive messages.
pub struct BatchHasher {
    /// `BATCH_SIZE` padded messages of `block_count` blocks each.
    blocks: Vec<[u8; BLOCK_BYTES]>,
    block_count: usize,
    suffix_start: usize,
}

impl BatchHasher {
    /// Prepares for messages `tag ‖ prefix ‖ suffix`, where each suffix has `suffix_length` bytes.
    pub fn new(tag: Tag, prefix: &[u8], suffix_length: usize) -> Self {
        let mut message = [&[tag as u8], prefix].concat();
        let suffix_start = message.len();
        message.resize(suffix_start + suffix_length, 0);
        let mut padded_message = Vec::new();
        let mut append_blocks =
            |blocks: &[Block<Sha256VarCore>]| padded_message.extend(blocks.iter().map(|block| block.0));
        let mut buffer = Buffer::<Sha256VarCore>::default();
        buffer.digest_blocks(&message, &mut append_blocks);
        buffer.len64_padding_be(8 * message.len() as u64, |block| append_blocks(std::slice::from_ref(block)));
        Self { blocks: padded_message.repeat(BATCH_SIZE), block_count: padded_message.len(), suffix_start }
    }

    /// Hashes one message for each of at most `BATCH_SIZE` suffixes. Entries past the last suffix are unspecified.
    ///
    /// `prefetch(slot)` runs before each message, which spreads the next batch's cache misses over this batch.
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
        let mut states = [*INITIAL_STATE; BATCH_SIZE];
        let used_states = &mut states[..message_count];
        for (slot, (state, message)) in
            used_states.iter_mut().zip(self.blocks.chunks_exact(self.block_count)).enumerate()
        {
            prefetch(slot);
            compress256(state, message);
        }
        for word in states.as_flattened_mut() {
            *word = word.to_be();
        }
        zerocopy::transmute!(states)
    }
}
