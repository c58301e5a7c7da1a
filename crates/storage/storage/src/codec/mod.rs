//! The compact encodings of transactions and outputs (`spec/storage.md`).
//!
//! Every field is stored as its difference from a prediction. A wrong prediction costs space, never correctness, so
//! the encodings hold no execution rule.

mod changes;
mod endorsements;
mod groups;
mod packed_block;
mod receipts;
mod seal;
mod transactions;

use std::ops::Range;

use borsh::BorshDeserialize;
use qledger_types::{Hash, HoldChange, MemberId, OutputExtension, Outputs, Records, Seal, Transaction, encode};

pub use self::endorsements::{decode_endorsements, encode_endorsements};
pub use self::groups::{GROUP_ROWS, build_slice_reader};
pub use self::packed_block::{is_packed_without_batches, pack_block, read_packed_header, unpack_block};
use self::receipts::DecodedReceipts;
pub use self::receipts::read_receipts;
pub use self::seal::StoredSummary;
pub use self::transactions::{decode_transactions, encode_transactions, read_transaction_group};
use crate::error::StorageError;
use crate::member_outputs::{MemberOutputs, build_receipt_filter};

/// Precedes the sealed keys, where outputs without any have the length of their hold changes.
const SEALED_KEYS_MARKER: [u8; 4] = [0xFF; 4];

#[derive(Debug)]
pub enum DecodeError {
    Malformed,
    Storage(StorageError),
}

pub type DecodeResult<T> = Result<T, DecodeError>;

impl From<StorageError> for DecodeError {
    fn from(error: StorageError) -> Self {
        Self::Storage(error)
    }
}

/// Identifies a batch to a [`TransactionSource`].
pub type BatchAddress = [u64; 3];

/// Supplies the transactions from which receipts are derived. The decoder verifies them.
pub trait TransactionSource {
    /// Appends the batch's transactions at `rows` to `output`.
    fn read_rows(
        &mut self,
        address: BatchAddress,
        rows: Range<usize>,
        output: &mut Vec<Transaction>,
    ) -> DecodeResult<()>;
}

/// Omits the summary. A receipt whose transaction is not in `batches` is stored with its id and fields.
pub fn encode_outputs(chain_id: &Hash, outputs: &Outputs, batches: &[(BatchAddress, &[Transaction])]) -> Vec<u8> {
    let (mut bytes, sender_keys) = receipts::encode_receipts(chain_id, outputs.get_receipts(), batches);
    if let Some(seal) = outputs.get_seal().filter(|seal| !seal.keys.is_empty()) {
        bytes.extend(encode(&(SEALED_KEYS_MARKER, seal::encode_sealed_keys(&seal.keys))));
    }
    bytes.extend(encode(&Records::from(outputs.get_hold_changes())));
    changes::encode_changes(&mut bytes, outputs.get_changes(), outputs.get_receipts(), &sender_keys);
    bytes
}

/// Returns the encoded sealed keys, the hold changes, and the encoded account changes.
fn split_changes(bytes: &[u8], receipt_count: usize) -> Option<(&[u8], Records<HoldChange>, &[u8])> {
    let rest = groups::skip_section(bytes, receipt_count)?;
    let (sealed_keys, mut rest) = match rest.strip_prefix(&SEALED_KEYS_MARKER) {
        Some(mut rest) => u32::deserialize(&mut rest).ok().and_then(|length| rest.split_at_checked(length as usize))?,
        None => (&[][..], rest),
    };
    Some((sealed_keys, Records::deserialize(&mut rest).ok()?, rest))
}

pub fn decode_outputs(
    chain_id: &Hash,
    bytes: &[u8],
    receipt_count: usize,
    summary: StoredSummary,
    source: &mut impl TransactionSource,
) -> DecodeResult<Outputs> {
    let DecodedReceipts { receipts, sender_keys, .. } =
        read_receipts(chain_id, build_slice_reader(bytes), 0..receipt_count, source, |_| true)?;
    let (sealed_keys, hold_changes, rest) = split_changes(bytes, receipt_count).ok_or(DecodeError::Malformed)?;
    let changes = changes::decode_changes(rest, &receipts, &sender_keys).ok_or(DecodeError::Malformed)?;
    let seal = match summary {
        StoredSummary::Version4 { seal_start: start, seal_end: end, .. } => {
            Some(Seal { start, end, keys: seal::decode_sealed_keys(sealed_keys).ok_or(DecodeError::Malformed)? })
        }
        _ => None,
    };
    let extension = summary.get_summary().map(|summary| OutputExtension { summary, hold_changes });
    Ok(Outputs::from_parts(receipts.as_slice().into(), changes, extension, seal))
}

/// Reads no transaction unless the block changed an account of `member`.
pub fn decode_member_outputs(
    chain_id: &Hash,
    bytes: &[u8],
    receipt_count: usize,
    member: MemberId,
    source: &mut impl TransactionSource,
) -> DecodeResult<MemberOutputs> {
    let accounts =
        split_changes(bytes, receipt_count).and_then(|(.., rest)| changes::list_member_accounts(rest, member));
    let accounts = accounts.ok_or(DecodeError::Malformed)?;
    let indexes = 0..if accounts.is_empty() { 0 } else { receipt_count };
    let is_selected = build_receipt_filter(&accounts);
    let decoded = read_receipts(chain_id, build_slice_reader(bytes), indexes, source, is_selected)?;
    Ok(MemberOutputs { accounts, receipts: decoded.indexes.into_iter().zip(decoded.receipts).collect() })
}
