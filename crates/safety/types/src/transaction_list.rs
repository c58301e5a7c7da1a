//! The encoding of a list of transactions in the mesh and the batch log (`spec/formats.md`).
//!
//! A list without a bulk is a plain byte list. In one with a bulk, each row omits the 8-byte words that equal the
//! previous row's. Either way a list has one encoding, and hashes cover the plain rows.

use std::borrow::Cow;
use std::io;

use borsh::BorshDeserialize;
use zerocopy::IntoBytes;

use crate::{MAX_BATCH_TRANSACTIONS, Records, Signature, Transaction};

/// Set in the length of a compact list.
const COMPACT_FLAG: u32 = 1 << 31;
const WORD_COUNT: usize = size_of::<Transaction>() / 8;
const MASK_BYTES: usize = 3;
const MAX_COMPACT_ROW_BYTES: usize = MASK_BYTES + size_of::<Transaction>();

type Words = [[u8; 8]; WORD_COUNT];

fn has_bulk(transactions: &[Transaction]) -> bool {
    transactions.iter().any(|transaction| transaction.signature == Signature::CONTINUED)
}

/// The length field and the bytes after it.
pub fn encode_parts(transactions: &[Transaction]) -> (u32, Cow<'_, [u8]>) {
    if !has_bulk(transactions) {
        return (size_of_val(transactions) as u32, transactions.as_bytes().into());
    }
    let (mut bytes, mut previous) = (Vec::with_capacity(size_of_val(transactions) / 3), &Words::default());
    for transaction in transactions {
        let (words, mask_offset, mut mask): (&Words, _, u32) = (zerocopy::transmute_ref!(transaction), bytes.len(), 0);
        bytes.extend([0; MASK_BYTES]);
        for index in (0..WORD_COUNT).filter(|index| words[*index] != previous[*index]) {
            mask |= 1 << index;
            bytes.extend(words[index]);
        }
        bytes[mask_offset..][..MASK_BYTES].copy_from_slice(&mask.to_le_bytes()[..MASK_BYTES]);
        previous = words;
    }
    (COMPACT_FLAG | bytes.len() as u32, bytes.into())
}

pub fn write_list(transactions: &Records<Transaction>, writer: &mut impl io::Write) -> io::Result<()> {
    let (length, bytes) = encode_parts(transactions);
    writer.write_all(&length.to_le_bytes())?;
    writer.write_all(&bytes)
}

pub fn read_list(reader: &mut impl io::Read) -> io::Result<Records<Transaction>> {
    let field = u32::deserialize_reader(reader)?;
    let (is_compact, length) = (field & COMPACT_FLAG != 0, (field & !COMPACT_FLAG) as usize);
    let limit = MAX_BATCH_TRANSACTIONS * MAX_COMPACT_ROW_BYTES;
    if length > limit {
        return Err(io::Error::other(format!("a transaction list has {length} bytes, expected at most {limit}")));
    }
    let mut bytes = vec![0; length];
    reader.read_exact(&mut bytes)?;
    let transactions =
        if is_compact { expand_rows(&bytes) } else { Some(Records::from_bytes(bytes).map_err(io::Error::other)?) };
    (transactions.filter(|transactions| has_bulk(transactions) == is_compact))
        .ok_or_else(|| io::Error::other("a transaction list is malformed, too long or not in its canonical form"))
}

fn expand_rows(mut bytes: &[u8]) -> Option<Records<Transaction>> {
    let (mut rows, mut words) = (Vec::with_capacity((bytes.len() / 24).min(MAX_BATCH_TRANSACTIONS)), Words::default());
    while !bytes.is_empty() && rows.len() < MAX_BATCH_TRANSACTIONS {
        let [low, middle, high] = *bytes.split_off(..MASK_BYTES)? else { return None };
        let mut mask = u32::from_le_bytes([low, middle, high, 0]);
        while mask != 0 {
            let word = *bytes.split_off(..8)?.first_chunk()?;
            if std::mem::replace(words.get_mut(mask.trailing_zeros() as usize)?, word) == word {
                return None;
            }
            mask &= mask - 1;
        }
        rows.push(words);
    }
    rows.shrink_to_fit();
    Records::from_bytes(rows.into_flattened().into_flattened()).ok().filter(|_| bytes.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::derive_validator_key;
    use crate::{Action, Batch, Hash, LaneTip, Reference, TransactionBody, encode, sign_bulk};

    fn build_batch(bulk_size: usize) -> Batch {
        let key = derive_validator_key(0);
        let build_body = |index: u8| {
            let action = Action::Transfer { to: (!index).into(), amount: index.into() };
            TransactionBody::new(index.into(), key.get_public_key(), action, Reference([index; 16]), 9)
        };
        let bodies: Vec<_> = (0..100).map(build_body).collect();
        let rows = bodies.chunks(bulk_size).flat_map(|bodies| sign_bulk(&Hash::ZERO, &key, bodies).unwrap());
        Batch::seal(&Hash::ZERO, &key, 0, LaneTip::EMPTY, rows.collect())
    }

    #[test]
    fn batch_without_a_bulk_keeps_the_encoding_of_version_1() {
        let batch = build_batch(1);
        let plain = encode(&(batch.get_header(), batch.get_transactions().as_bytes()));
        assert_eq!((encode(&batch), borsh::from_slice(&plain).ok()), (plain, Some(batch)));
    }

    #[test]
    fn bulk_rows_take_under_a_third_and_decode_to_the_same_batch() {
        let batch = build_batch(99);
        let bytes = encode(&batch);
        assert!(bytes.len() < 100 * 57, "{}", bytes.len());
        assert_eq!(borsh::from_slice::<Batch>(&bytes).unwrap(), batch);
        assert!(
            borsh::from_slice::<Batch>(&encode(&(batch.get_header(), batch.get_transactions().as_bytes()))).is_err()
        );
    }

    #[test]
    fn redundant_truncated_and_excess_rows_are_refused() {
        assert!(expand_rows(&[0; MASK_BYTES * MAX_BATCH_TRANSACTIONS]).is_some());
        let excess = [0; MASK_BYTES * (MAX_BATCH_TRANSACTIONS + 1)];
        for bytes in [&excess[..], &[0, 0], &[1, 0, 0, 7], b"\x01\0\0\0\0\0\0\0\0\0\0", b"\0\0\x4012345678"] {
            assert!(expand_rows(bytes).is_none(), "{bytes:?}");
        }
    }
}
