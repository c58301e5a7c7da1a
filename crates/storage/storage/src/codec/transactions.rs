//! Signed transactions, each predicted from the earlier rows of its group.

use qledger_types::{PublicKey, Records, Reference, Signature, Transaction, TransactionBody};
use zerocopy::transmute;

use super::groups::{GROUP_ROWS, RangeReader, RowDelta, build_slice_reader, encode_section, split_words, visit_groups};
use super::{DecodeError, DecodeResult};
use crate::varint::Decoder;

const WORD_COUNT: usize = 11;
const TYPICAL_ROW_BYTES: usize = 128;
const SENDER_RESIDUE_COUNT: usize = 1021;

/// The five words that change most often come first, so that the usual mask takes one byte.
fn list_words(body: &TransactionBody) -> [u64; WORD_COUNT] {
    let TransactionBody {
        version,
        kind,
        lifetime,
        from,
        amount,
        expiry_or_creation,
        deadline_ms,
        reference,
        key: _,
        target,
    } = body;
    let (reference, target) = (split_words::<2>(&reference.0), split_words::<4>(target));
    let prefix = u64::from(*kind) | u64::from(*version) << 8 | u64::from(lifetime.get()) << 16;
    let [amount, expiry, deadline] = [amount, expiry_or_creation, deadline_ms].map(|word| word.get());
    [
        from.get().into(),
        target[0],
        amount,
        reference[0],
        reference[1],
        expiry,
        prefix,
        deadline,
        target[1],
        target[2],
        target[3],
    ]
}

fn build_body(words: [u64; WORD_COUNT], key: PublicKey) -> TransactionBody {
    let [from, target_0, amount, reference_0, reference_1, expiry, prefix, deadline, target_1, target_2, target_3] =
        words;
    TransactionBody {
        version: (prefix >> 8) as u8,
        kind: prefix as u8,
        lifetime: ((prefix >> 16) as u16).into(),
        from: (from as u32).into(),
        amount: amount.into(),
        expiry_or_creation: expiry.into(),
        deadline_ms: deadline.into(),
        reference: Reference(transmute!([reference_0, reference_1].map(u64::to_le_bytes))),
        key,
        target: transmute!([target_0, target_1, target_2, target_3].map(u64::to_le_bytes)),
    }
}

/// The key of the last earlier row with this sender, or else of the previous row. No row from `search_end` on has it.
fn predict_key(earlier: &[Transaction], search_end: usize, from: u32) -> Option<&PublicKey> {
    earlier[..search_end].iter().rfind(|row| row.body.from == from).or(earlier.last()).map(|row| &row.body.key)
}

pub fn encode_transactions(transactions: &[Transaction]) -> Vec<u8> {
    encode_section(transactions.len(), TYPICAL_ROW_BYTES, |bytes, rows| {
        let (group, mut previous) = (&transactions[rows], [0; WORD_COUNT]);
        // For each residue of a sender, the end of the rows that have it. Most searches thus take one step or none.
        let mut search_ends = [0_u8; SENDER_RESIDUE_COUNT];
        for (index, Transaction { body, signature }) in group.iter().enumerate() {
            let search_end =
                std::mem::replace(&mut search_ends[body.from.get() as usize % SENDER_RESIDUE_COUNT], index as u8 + 1);
            let has_key = predict_key(&group[..index], search_end.into(), body.from.get()) != Some(&body.key);
            let (has_signature, words) = (*signature != Signature::CONTINUED, list_words(body));
            RowDelta::write_words(bytes, [has_key, has_signature], &words, &previous);
            if has_key {
                bytes.extend_from_slice(&body.key.0);
            }
            if has_signature {
                bytes.extend_from_slice(&signature.0);
            }
            previous = words;
        }
    })
}

/// Replaces the content of `group`.
fn decode_group(mut bytes: &[u8], group: &mut Vec<Transaction>) -> Option<()> {
    let mut words = [0; WORD_COUNT];
    group.clear();
    while !bytes.is_empty() && group.len() < GROUP_ROWS {
        let delta = RowDelta::read_from(&mut bytes)?;
        let [has_key, has_signature] = delta.flags;
        words = delta.apply_to(&words);
        let key = if has_key { bytes.read_fixed()? } else { *predict_key(group, group.len(), words[0] as u32)? };
        let signature = if has_signature { bytes.read_fixed()? } else { Signature::CONTINUED };
        group.push(Transaction { body: build_body(words, key), signature });
    }
    bytes.is_empty().then_some(())
}

/// Replaces the content of `group` with the transactions of the group that holds `row_index`.
pub fn read_transaction_group<'a>(
    read_range: impl RangeReader<'a>,
    row_index: usize,
    group: &mut Vec<Transaction>,
) -> DecodeResult<()> {
    visit_groups(read_range, row_index..row_index + 1, |_, bytes| {
        decode_group(bytes, group).ok_or(DecodeError::Malformed)
    })
}

pub fn decode_transactions(bytes: &[u8], transaction_count: usize) -> DecodeResult<Records<Transaction>> {
    let (mut transactions, mut group) = (Records::default(), Vec::new());
    visit_groups(build_slice_reader(bytes), 0..transaction_count, |_, bytes| {
        decode_group(bytes, &mut group).map(|()| transactions.extend_from_slice(&group)).ok_or(DecodeError::Malformed)
    })?;
    Ok(transactions)
}
