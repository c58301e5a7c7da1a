//! Postings: 128-bit integers that map a transaction id, an order, a reference or a statement entry to a receipt.
//!
//! From the most significant bit: an 85-bit key, the height's low 24 bits, and the 19-bit receipt index. Keys are
//! truncated, so a reader compares the receipt with what it looked for.

use std::ops::Range;

use qledger_types::{
    AccountId, Height, OrderId, PaymentId, Receipt, Second, TransactionHash, TransactionId, WindowKey,
    compute_payment_hashes,
};

pub type Posting = u128;

pub const INDEX_BITS: u32 = 19;
const HEIGHT_BITS: u32 = 24;
pub const KEY_SHIFT: u32 = HEIGHT_BITS + INDEX_BITS;
const ID_FLAG: u128 = 1 << 84;
const EXPIRY_BITS: u32 = 40;
/// Keys of version 4 have a tag and a second where earlier ids have their expiry height.
const SECOND_BITS: u32 = EXPIRY_BITS - 2;
const BODY_TAG: u64 = 2 << SECOND_BITS;
const ORDER_TAG: u64 = 3 << SECOND_BITS;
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

/// `hash` is a transaction hash or an id hash.
pub fn get_hash_prefix(hash: &[u8]) -> u64 {
    u64::from_be_bytes(*hash.first_chunk().expect("a hash has at least 16 bytes")) >> (64 - HASH_PREFIX_BITS)
}

/// Seconds after the year 10,000 share one value.
pub fn clamp_second(second: Second) -> Second {
    second.min((1 << SECOND_BITS) - 1)
}

fn build_key_range(start: Posting) -> Range<Posting> {
    start..start.saturating_add(1 << KEY_SHIFT)
}

fn encode_id_key(expiry: Height, hash_prefix: u64) -> Posting {
    (ID_FLAG | u128::from(truncate_bits(expiry, EXPIRY_BITS)) << HASH_PREFIX_BITS | u128::from(hash_prefix))
        << KEY_SHIFT
}

fn encode_entry_key(account: AccountId, entry_count: u64) -> Posting {
    (u128::from(account) << ENTRY_COUNT_BITS | u128::from(entry_count.min((1 << ENTRY_COUNT_BITS) - 1))) << KEY_SHIFT
}

/// Returns the expiry and the hash prefix of an id's posting.
fn decode_id_key(posting: Posting) -> (Height, u64) {
    let key = posting >> KEY_SHIFT;
    (truncate_bits((key >> HASH_PREFIX_BITS) as u64, EXPIRY_BITS), truncate_bits(key as u64, HASH_PREFIX_BITS))
}

/// `first_height` is at most the posting's height, and less than 2^24 below it.
pub fn decode_position(posting: Posting, first_height: Height) -> Position {
    let height_offset = truncate_bits(((posting >> INDEX_BITS) as u64).wrapping_sub(first_height), HEIGHT_BITS);
    Position { height: first_height + height_offset, index: truncate_bits(posting as u64, INDEX_BITS) as u32 }
}

/// For the id of a release, or of a body of version 1 or 2.
pub fn build_id_range(id: &TransactionId) -> Range<Posting> {
    build_key_range(encode_id_key(id.get_expiry_height(), get_hash_prefix(id.get_hash())))
}

/// For the id of a body of version 4.
pub fn build_body_range(id: &TransactionId) -> Range<Posting> {
    build_key_range(encode_id_key(BODY_TAG | clamp_second(id.get_created_ms() / 1000), get_hash_prefix(id.get_hash())))
}

fn encode_order_key(second: Second, hash: &[u8]) -> Posting {
    encode_id_key(ORDER_TAG | clamp_second(second), get_hash_prefix(hash))
}

pub fn build_order_range(key: &WindowKey) -> Range<Posting> {
    build_key_range(encode_order_key(key.get_second(), &key.get_id_hash().0))
}

/// Every order from `first_second` on.
pub fn build_orders_range(first_second: Second) -> Range<Posting> {
    build_order_range(&WindowKey::from_second(first_second)).start..Posting::MAX
}

/// Splits the orders from `seconds.start` on into at most `part_count` ranges with equal shares of `seconds`.
pub fn split_orders_range(seconds: &Range<Second>, part_count: usize) -> impl Iterator<Item = Range<Posting>> + use<> {
    let (start, end, part_count) = (seconds.start, seconds.end, part_count as u64);
    let step = end.saturating_sub(start).div_ceil(part_count);
    let locate_part =
        move |index| if index < part_count { build_orders_range(start + index * step).start } else { Posting::MAX };
    (0..part_count).map(move |index| locate_part(index)..locate_part(index + 1)).filter(|range| !range.is_empty())
}

/// Returns the second and the hash prefix of an order's posting.
pub fn decode_order_key(posting: Posting) -> (Second, u64) {
    let (field, hash_prefix) = decode_id_key(posting);
    (truncate_bits(field, SECOND_BITS), hash_prefix)
}

/// The order of a reference that has its own time. Its receipt needs no posting by reference.
pub fn derive_order(PaymentId { from, reference }: PaymentId) -> Option<OrderId> {
    Some(OrderId { from, reference, created_ms: reference.get_uuid_time_ms()? })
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

/// Unsorted.
pub fn build_postings(height: Height, receipts: &[Receipt]) -> Vec<Posting> {
    let mut postings = Vec::with_capacity(4 * receipts.len());
    let get_payment_id = |receipt: &Receipt| {
        receipt.get_decided_payment().or(receipt.get_order_id().map(|order| order.get_payment_id()))
    };
    let mut payment_hashes = compute_payment_hashes(receipts.iter().filter_map(get_payment_id)).into_iter();
    for (index, receipt) in receipts.iter().enumerate() {
        let position = u128::from(truncate_bits(height, HEIGHT_BITS) << INDEX_BITS | index as u64);
        let order = receipt.get_order_id();
        let id_range = if order.is_some() { build_body_range(&receipt.id) } else { build_id_range(&receipt.id) };
        postings.push(id_range.start | position);
        if let Some(hash) = get_payment_id(receipt).and_then(|_| payment_hashes.next()) {
            let second = order.map(|order| order.get_second());
            postings.extend(second.map(|second| encode_order_key(second, &hash) | position));
            if let Some(payment) = receipt.get_decided_payment()
                && (second.is_none() || derive_order(payment).map(|derived| derived.get_second()) != second)
            {
                postings.push(build_id_range(&build_payment_key(&hash, receipt.is_unique != 0)).start | position);
            }
        }
        postings
            .extend(receipt.list_entries().map(|entry| encode_entry_key(entry.account, entry.entry_count) | position));
    }
    postings
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_of_the_orders_range_cover_it_exactly_once() {
        for (start, end) in [(100, 400), (100, 101), (100, 100), (100, 40), (0, Second::MAX / 1000)] {
            for part_count in [1, 3, 4] {
                let parts = Vec::from_iter(split_orders_range(&(start..end), part_count));
                assert!(parts.len() <= part_count && parts.is_sorted_by(|left, right| left.end == right.start));
                assert_eq!(parts[0].start..parts[parts.len() - 1].end, build_orders_range(start));
            }
        }
    }
}
