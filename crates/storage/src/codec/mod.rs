//! The compact encodings of transactions and outputs (`spec/storage.md`).
//!
//! Every field is stored as its difference from a prediction. A wrong prediction costs space, never correctness, so
//! the encodings hold no execution rule.

mod changes;
mod groups;
mod packed_block;
mod receipts;
mod transactions;

use std::ops::Range;

use borsh::BorshDeserialize;
use qledger_types::{Hash, OutputExtension, OutputSummary, Outputs, Records, Transaction, encode};

pub use self::groups::GROUP_ROWS;
pub use self::packed_block::{pack_block, unpack_block};
pub use self::receipts::read_receipts;
pub use self::transactions::{decode_transactions, encode_transactions, read_transaction_group};
use crate::error::StorageError;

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

pub fn decode_outputs(
    chain_id: &Hash,
    bytes: &[u8],
    receipt_count: usize,
    summary: Option<OutputSummary>,
    source: &mut impl TransactionSource,
) -> DecodeResult<Outputs> {
    let (receipts, sender_keys) = read_receipts(chain_id, groups::build_slice_reader(bytes), 0..receipt_count, source)?;
    let mut rest = groups::skip_section(bytes, receipt_count).ok_or(DecodeError::Malformed)?;
    let hold_changes = Records::deserialize(&mut rest).map_err(|_| DecodeError::Malformed)?;
    let changes = changes::decode_changes(rest, &receipts, &sender_keys).ok_or(DecodeError::Malformed)?;
    Ok(Outputs::with_extension(receipts, changes, summary.map(|summary| OutputExtension { summary, hold_changes })))
}
