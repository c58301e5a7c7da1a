//! The compact encodings of transactions and outputs (`spec/storage.md`).
//!
//! Every field is stored as its difference from a prediction. A wrong prediction costs space, never correctness, so
//! the encodings hold no execution rule.

mod changes;
mod endorsements;
mod groups;
mod packed_block;
mod receipts;
mod transactions;

use std::ops::Range;

use borsh::BorshDeserialize;
use qledger_types::{
    Hash, HoldChange, MemberId, OutputExtension, OutputSummary, Outputs, Records, Transaction, encode,
};

pub use self::endorsements::{decode_endorsements, encode_endorsements};
pub use self::groups::{GROUP_ROWS, build_slice_reader};
pub use self::packed_block::{is_packed_without_batches, pack_block, unpack_block};
use self::receipts::DecodedReceipts;
pub use self::receipts::read_receipts;
pub use self::transactions::{decode_transactions, encode_transactions, read_transaction_group};
use crate::error::StorageError;
use crate::member_outputs::{MemberOutputs, build_receipt_filter};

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
    bytes.extend(encode(&Records::from(outputs.get_hold_changes())));
    changes::encode_changes(&mut bytes, outputs.get_changes(), outputs.get_receipts(), &sender_keys);
    bytes
}

/// Returns the hold changes, and the encoded account changes.
fn split_changes(bytes: &[u8], receipt_count: usize) -> Option<(Records<HoldChange>, &[u8])> {
    let mut rest = groups::skip_section(bytes, receipt_count)?;
    Some((Records::deserialize(&mut rest).ok()?, rest))
}

pub fn decode_outputs(
    chain_id: &Hash,
    bytes: &[u8],
    receipt_count: usize,
    summary: Option<OutputSummary>,
    source: &mut impl TransactionSource,
) -> DecodeResult<Outputs> {
    let DecodedReceipts { receipts, sender_keys, .. } =
        read_receipts(chain_id, build_slice_reader(bytes), 0..receipt_count, source, |_| true)?;
    let (hold_changes, rest) = split_changes(bytes, receipt_count).ok_or(DecodeError::Malformed)?;
    let changes = changes::decode_changes(rest, &receipts, &sender_keys).ok_or(DecodeError::Malformed)?;
    let extension = summary.map(|summary| OutputExtension { summary, hold_changes });
    Ok(Outputs::with_extension(receipts.as_slice().into(), changes, extension))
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
        split_changes(bytes, receipt_count).and_then(|(_, rest)| changes::list_member_accounts(rest, member));
    let accounts = accounts.ok_or(DecodeError::Malformed)?;
    let indexes = 0..if accounts.is_empty() { 0 } else { receipt_count };
    let is_selected = build_receipt_filter(&accounts);
    let decoded = read_receipts(chain_id, build_slice_reader(bytes), indexes, source, is_selected)?;
    Ok(MemberOutputs { accounts, receipts: decoded.indexes.into_iter().zip(decoded.receipts).collect() })
}
