//! Postings: 128-bit integers that map a transaction id or a statement entry to a receipt.
//!
//! From the most significant bit: an 85-bit key, the height's low 24 bits, and the 19-bit receipt index. Keys are
//! truncated, so a reader compares the receipt with what it looked for.

use std::ops::Range;

use qledger_types::merkle::compute_root;
use qledger_types::{
    AccountId, ExecutionResult, Header, Height, PaymentId, Receipt, TransactionHash, TransactionId, Value,
    compute_payment_hashes,
};

pub type Posting = u128;

pub const INDEX_BITS: u32 = 19;
const HEIGHT_BITS: u32 = 24;
pub const KEY_SHIFT: u32 = HEIGHT_BITS + INDEX_BITS;
const ID_FLAG: u128 = 1 << 84;
const EXPIRY_BITS: u32 = 40;
const HASH_PREFIX_BITS: u32 = 44;
/// The hash prefix without the bit that tells a body of version 1 from a unique one.
pub const PAYMENT_KEY_BITS: u32 = HASH_PREFIX_BITS - 1;
const ENTRY_COUNT_BITS: u32 = 52;

const _: () = assert!(qledger_types::MAX_BLOCK_TRANSACTIONS <= 1 << INDEX_BITS);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub height: Height,
    pub index: u32,
}

/// For a statement entry, `high_key` is the account and `low_key` the entry count.
#[derive(Clone, Copy, Default)]
pub struct PostingFields {
    pub high_key: u64,
    pub low_key: u64,
    pub height: u64,
    pub index: u64,
}

impl From<Posting> for PostingFields {
    fn from(posting: Posting) -> Self {
        Self {
            high_key: (posting >> (KEY_SHIFT + ENTRY_COUNT_BITS)) as u64,
            low_key: truncate_bits((posting >> KEY_SHIFT) as u64, ENTRY_COUNT_BITS),
            height: truncate_bits((posting >> INDEX_BITS) as u64, HEIGHT_BITS),
            index: truncate_bits(posting as u64, INDEX_BITS),
        }
    }
}

impl From<PostingFields> for Posting {
    fn from(PostingFields { high_key, low_key, height, index }: PostingFields) -> Self {
        (Self::from(high_key) << ENTRY_COUNT_BITS | Self::from(low_key)) << KEY_SHIFT
            | Self::from(height << INDEX_BITS | index)
    }
}

pub fn truncate_bits(value: u64, bit_count: u32) -> u64 {
    value & ((1 << bit_count) - 1)
}

pub fn get_hash_prefix(id: &TransactionId) -> u64 {
    u64::from_be_bytes(*id.get_hash().first_chunk().expect("a hash has 24 bytes")) >> (64 - HASH_PREFIX_BITS)
}

fn encode_id_key(expiry: Height, hash_prefix: u64) -> Posting {
    (ID_FLAG | u128::from(truncate_bits(expiry, EXPIRY_BITS)) << HASH_PREFIX_BITS | u128::from(hash_prefix))
        << KEY_SHIFT
}

fn encode_entry_key(account: AccountId, entry_count: u64) -> Posting {
    (u128::from(account) << ENTRY_COUNT_BITS | u128::from(entry_count.min((1 << ENTRY_COUNT_BITS) - 1))) << KEY_SHIFT
}

/// Returns the expiry and the hash prefix of an id's posting.
pub fn decode_id_key(posting: Posting) -> (Height, u64) {
    let key = posting >> KEY_SHIFT;
    (truncate_bits((key >> HASH_PREFIX_BITS) as u64, EXPIRY_BITS), truncate_bits(key as u64, HASH_PREFIX_BITS))
}

/// `first_height` is at most the posting's height, and less than 2^24 below it.
pub fn decode_position(posting: Posting, first_height: Height) -> Position {
    let height_offset = truncate_bits(((posting >> INDEX_BITS) as u64).wrapping_sub(first_height), HEIGHT_BITS);
    Position { height: first_height + height_offset, index: truncate_bits(posting as u64, INDEX_BITS) as u32 }
}

pub fn build_id_range(id: &TransactionId) -> Range<Posting> {
    let start = encode_id_key(id.get_expiry_height(), get_hash_prefix(id));
    start..start.saturating_add(1 << KEY_SHIFT)
}

/// Every id whose expiry is at least `first_expiry`.
pub fn build_expiry_range(first_expiry: Height) -> Range<Posting> {
    encode_id_key(first_expiry, 0)..Posting::MAX
}

pub fn build_statement_range(account: AccountId, first_entry: u64) -> Range<Posting> {
    encode_entry_key(account, first_entry)..(u128::from(account) + 1) << (ENTRY_COUNT_BITS + KEY_SHIFT)
}

/// A unique payment shares the key of its release receipt, so that one search finds both. Any number of bodies of
/// version 1 can have one reference, so they take the adjacent key. Returns both keys of each payment, in that order.
pub fn compute_payment_keys(payments: &[PaymentId]) -> Vec<TransactionId> {
    let hashes = compute_payment_hashes(payments.iter().copied());
    hashes.iter().flat_map(|hash| [true, false].map(|is_unique| build_payment_key(hash, is_unique))).collect()
}

fn build_payment_key(payment_hash: &TransactionHash, is_unique: bool) -> TransactionId {
    let mut key = TransactionId::new(0, payment_hash);
    let last_bit_index = Height::BITS + HASH_PREFIX_BITS - 1;
    key.0[last_bit_index as usize / 8] ^= u8::from(!is_unique) << (7 - last_bit_index % 8);
    key
}

/// The postings of every payment id and release receipt.
pub fn build_payments_range() -> Range<Posting> {
    encode_id_key(0, 0)..encode_id_key(1, 0)
}

/// The key in a payment filter, which both keys of [`compute_payment_keys`] share.
pub fn get_filter_key(posting: Posting) -> Option<u64> {
    build_payments_range().contains(&posting).then(|| decode_id_key(posting).1 >> 1)
}

/// The bits of a payment hash that follow its key.
fn get_hash_suffix(id: &TransactionId) -> u64 {
    let bits = u64::from_be_bytes(*id.get_hash().first_chunk().expect("a hash has 24 bytes"));
    truncate_bits(bits >> (64 - HASH_PREFIX_BITS - INDEX_BITS), INDEX_BITS)
}

/// For a posting of [`build_pruned_postings`].
pub fn has_hash_suffix(posting: Posting, key: &TransactionId) -> bool {
    truncate_bits(posting as u64, INDEX_BITS) == get_hash_suffix(key)
}

/// The postings of [`build_pruned_postings`] whose key is a block's time.
pub fn build_times_range() -> Range<Posting> {
    0..encode_word_key(1, 0)
}

/// The postings of [`build_pruned_postings`] that identify a block's parent.
pub fn build_links_range() -> Range<Posting> {
    encode_word_key(1, 0)..build_payments_range().start
}

fn encode_word_key(tag: u8, word: u64) -> Posting {
    (u128::from(tag) << u64::BITS | u128::from(word)) << KEY_SHIFT
}

fn encode_height(height: Height) -> Posting {
    u128::from(truncate_bits(height, HEIGHT_BITS) << INDEX_BITS)
}

/// The Merkle root of the hashes of `parent`, as ascending postings of the block at `height`.
pub fn build_link_postings(height: Height, parent: &Value) -> Vec<Posting> {
    let ExecutionResult { state_root, receipts_root, write_set_digest } = parent.result;
    let root = compute_root(&[parent.block_hash, state_root, receipts_root, write_set_digest]);
    let words = root.0.as_chunks().0.iter().map(|bytes| u64::from_be_bytes(*bytes));
    (1..).zip(words).map(|(tag, word)| encode_word_key(tag, word) | encode_height(height)).collect()
}

pub fn decode_time_key(posting: Posting) -> u64 {
    (posting >> KEY_SHIFT) as u64
}

/// What remains of a pruned block: its time, its link and its payment keys. No receipt can confirm a match, so each key has
/// further bits of its hash instead of a receipt index.
pub fn build_pruned_postings(header: &Header, receipts: &[Receipt]) -> Vec<Posting> {
    let decided = receipts.iter().filter(|receipt| receipt.get_decided_payment().is_some());
    let hashes = compute_payment_hashes(receipts.iter().filter_map(Receipt::get_decided_payment));
    let keys = decided.zip(&hashes).map(|(receipt, hash)| build_payment_key(hash, receipt.is_unique == 1));
    let payments = keys.map(|key| build_id_range(&key).start | u128::from(get_hash_suffix(&key)));
    let parent = Value { block_hash: header.parent_hash, result: header.parent_result };
    let postings = payments.chain([encode_word_key(0, header.time_ms)]);
    let postings = postings.map(|posting| posting | encode_height(header.height));
    postings.chain(build_link_postings(header.height, &parent)).collect()
}

/// Unsorted.
pub fn build_postings(height: Height, receipts: &[Receipt]) -> Vec<Posting> {
    let mut postings = Vec::with_capacity(4 * receipts.len());
    let mut payment_hashes =
        compute_payment_hashes(receipts.iter().filter_map(Receipt::get_decided_payment)).into_iter();
    for (index, receipt) in receipts.iter().enumerate() {
        let position = u128::from(truncate_bits(height, HEIGHT_BITS) << INDEX_BITS | index as u64);
        postings.push(encode_id_key(receipt.id.get_expiry_height(), get_hash_prefix(&receipt.id)) | position);
        let payment_hash = receipt.get_decided_payment().and_then(|_| payment_hashes.next());
        let payment_key = payment_hash.map(|hash| build_payment_key(&hash, receipt.is_unique == 1));
        postings.extend(payment_key.map(|key| build_id_range(&key).start | position));
        postings
            .extend(receipt.list_entries().map(|entry| encode_entry_key(entry.account, entry.entry_count) | position));
    }
    postings
}
