//! Receipts. One that is derived from its stored transaction keeps little more than its balances and entry counts.

use std::cell::OnceCell;
use std::ops::Range;

use qledger_types::{
    Hash, PublicKey, Receipt, Reference, Transaction, TransactionBody, TransactionHash, TransactionId,
    compute_transaction_ids,
};
use zerocopy::{IntoBytes, transmute};

use super::groups::{GROUP_ROWS, RangeReader, RowDelta, encode_section, split_words, visit_groups};
use super::{BatchAddress, DecodeError, DecodeResult, TransactionSource};
use crate::files::compute_checksum;
use crate::varint::{Decoder, Encoder};

const WORD_COUNT: usize = 7;
const TYPICAL_ROW_BYTES: usize = 48;

/// By receipt, the key in its transaction, if the receipt is derived.
pub type SenderKeys = Vec<Option<PublicKey>>;

/// Consecutive rows of one batch, from which consecutive derived receipts of a group follow.
struct Span {
    address: BatchAddress,
    rows: Range<usize>,
    /// Of the transactions, because another batch can take the address of a lost one.
    checksum: [u8; 4],
}

struct Row {
    delta: RowDelta<WORD_COUNT>,
    /// `None` if the receipt is derived.
    hash: Option<TransactionHash>,
    /// The sender's, then the recipient's.
    balances: [u64; 2],
    entry_counts: [u64; 2],
}

fn list_words(receipt: &Receipt) -> [u64; WORD_COUNT] {
    let Receipt { id, reference, kind, status, is_unique, detail, reserved, from, to, amount, .. } = *receipt;
    let codes = u64::from_le_bytes(transmute!([[status, kind], is_unique.to_bytes(), detail.to_bytes(), reserved]));
    let [reference_0, reference_1] = split_words(&reference.0);
    [codes, from.get().into(), to.get().into(), amount.get(), reference_1, reference_0, id.get_prefix()]
}

/// The words of the receipt of a settled transfer.
fn predict_words(body: &TransactionBody) -> [u64; WORD_COUNT] {
    let is_unique = if body.get_created_ms().is_some() { body.version } else { body.is_unique().into() };
    let codes = u64::from(body.kind) << 8 | u64::from(is_unique) << 16;
    let ([reference_0, reference_1], [target]) = (split_words(&body.reference.0), split_words(&body.target[..8]));
    let (from, to) = (body.from.get().into(), (target as u32).into());
    [codes, from, to, body.amount.get(), reference_1, reference_0, body.expiry_or_creation.get()]
}

fn build_receipt(words: [u64; WORD_COUNT], hash: &TransactionHash, row: &Row) -> Receipt {
    let [codes, from, to, amount, reference_1, reference_0, expiry] = words;
    let [[status, kind], is_unique, detail, reserved]: [[u8; 2]; 4] = transmute!(codes.to_le_bytes());
    Receipt {
        id: TransactionId::new(expiry, hash),
        reference: Reference(transmute!([reference_0, reference_1].map(u64::to_le_bytes))),
        kind,
        status,
        is_unique: is_unique.into(),
        detail: detail.into(),
        reserved,
        from: (from as u32).into(),
        to: (to as u32).into(),
        amount: amount.into(),
        from_balance: row.balances[0].into(),
        from_entry_count: row.entry_counts[0].into(),
        to_balance: row.balances[1].into(),
        to_entry_count: row.entry_counts[1].into(),
    }
}

/// Returns the batch index and row index of each receipt's transaction.
fn match_transactions(
    chain_id: &Hash,
    receipts: &[Receipt],
    batches: &[(BatchAddress, &[Transaction])],
) -> Vec<Option<(usize, usize)>> {
    let mut rows = Vec::with_capacity(receipts.len());
    for (batch_index, (_, transactions)) in batches.iter().enumerate() {
        let ids = compute_transaction_ids(chain_id, transactions).into_iter();
        rows.extend(ids.enumerate().map(|(row_index, id)| (id, (batch_index, row_index))));
    }
    // Needed only after a receipt without a later transaction: a release, or one of an absent batch.
    let (sorted_indexes, mut next_index) = (OnceCell::new(), 0);
    let sort_indexes = || {
        let mut indexes: Vec<(TransactionId, usize)> = rows.iter().map(|(id, _)| *id).zip(0..).collect();
        indexes.sort_unstable();
        indexes
    };
    let find_row = |receipt: &Receipt| {
        // Only one unlimited search can fail, so all of them together take linear time.
        let search_length = if sorted_indexes.get().is_none() { rows.len() } else { 1 };
        if let Some(offset) = rows[next_index..].iter().take(search_length).position(|(id, _)| *id == receipt.id) {
            next_index += offset;
        } else {
            // Of a repeated transaction, the next copy was executed. A later one would make the spans alternate.
            let indexes = sorted_indexes.get_or_init(sort_indexes);
            let offset = indexes.partition_point(|entry| *entry < (receipt.id, next_index));
            let mut candidates = [offset, offset.wrapping_sub(1)].into_iter().filter_map(|offset| indexes.get(offset));
            next_index = candidates.find(|(id, _)| *id == receipt.id)?.1;
        }
        next_index += 1;
        Some(rows[next_index - 1].1)
    };
    receipts.iter().map(find_row).collect()
}

pub fn encode_receipts(
    chain_id: &Hash,
    receipts: &[Receipt],
    batches: &[(BatchAddress, &[Transaction])],
) -> (Vec<u8>, SenderKeys) {
    let (matches, mut sender_keys) =
        (match_transactions(chain_id, receipts, batches), Vec::with_capacity(receipts.len()));
    let bytes = encode_section(receipts.len(), TYPICAL_ROW_BYTES, |bytes, indexes| {
        write_spans(bytes, &Vec::from_iter(matches[indexes.clone()].iter().flatten().copied()), batches);
        let (mut previous_words, mut previous_balances) = ([0; WORD_COUNT], [0; 2]);
        for (receipt, row) in receipts[indexes.clone()].iter().zip(&matches[indexes]) {
            let body = row.map(|(batch_index, row_index)| &batches[batch_index].1[row_index].body);
            let words = list_words(receipt);
            let balances = [receipt.from_balance.get(), receipt.to_balance.get()];
            let entry_counts = [receipt.from_entry_count.get(), receipt.to_entry_count.get()];
            let has_entries = [balances, entry_counts] != [[0; 2]; 2];
            RowDelta::write_words(
                bytes,
                [body.is_none(), has_entries],
                &words,
                &body.map_or(previous_words, predict_words),
            );
            if body.is_none() {
                bytes.extend_from_slice(receipt.id.get_hash());
                previous_words = words;
            }
            for side in (0..2).filter(|_| has_entries) {
                bytes.write_delta(balances[side], std::mem::replace(&mut previous_balances[side], balances[side]));
                bytes.write_varint(entry_counts[side]);
            }
            sender_keys.push(body.map(|body| body.key));
        }
    });
    (bytes, sender_keys)
}

/// `rows` are pairs of a batch index and a row index.
fn write_spans(bytes: &mut Vec<u8>, rows: &[(usize, usize)], batches: &[(BatchAddress, &[Transaction])]) {
    let spans = rows.chunk_by(|left, right| (left.0, left.1 + 1) == *right);
    bytes.write_varint(spans.clone().count());
    let mut previous_address = BatchAddress::default();
    for span in spans {
        let ((address, transactions), first_row) = (batches[span[0].0], span[0].1);
        address.into_iter().zip(previous_address).for_each(|(word, base)| bytes.write_delta(word, base));
        bytes.write_varint(first_row);
        bytes.write_varint(span.len());
        bytes.extend(compute_checksum(&[transactions[first_row..][..span.len()].as_bytes()]));
        previous_address = address;
    }
}

/// Replaces the content of `spans` and `rows`.
fn parse_group(mut bytes: &[u8], spans: &mut Vec<Span>, rows: &mut Vec<Row>) -> Option<()> {
    let mut address = BatchAddress::default();
    spans.clear();
    rows.clear();
    for _ in 0..bytes.read_varint::<u8>()? {
        for word in &mut address {
            *word = bytes.read_delta(*word)?;
        }
        let (first_row, row_count) =
            (usize::from(bytes.read_varint::<u16>()?), usize::from(bytes.read_varint::<u8>()?));
        spans.push(Span { address, rows: first_row..first_row + row_count, checksum: bytes.read_fixed()? });
    }
    let mut previous_balances = [0; 2];
    while !bytes.is_empty() && rows.len() < GROUP_ROWS {
        let delta = RowDelta::read_from(&mut bytes)?;
        let [has_hash, has_entries] = delta.flags;
        let hash = if has_hash { Some(bytes.read_fixed()?) } else { None };
        let mut row = Row { delta, hash, balances: [0; 2], entry_counts: [0; 2] };
        for side in (0..2).filter(|_| has_entries) {
            previous_balances[side] = bytes.read_delta(previous_balances[side])?;
            (row.balances[side], row.entry_counts[side]) = (previous_balances[side], bytes.read_varint()?);
        }
        rows.push(row);
    }
    bytes.is_empty().then_some(())
}

/// Receipts in ascending order.
#[derive(Default)]
pub struct DecodedReceipts {
    pub indexes: Vec<u32>,
    pub receipts: Vec<Receipt>,
    pub sender_keys: SenderKeys,
    /// The transactions of the derived receipts whose hash is still zero, and the offsets of those receipts.
    unhashed: (Vec<Transaction>, Vec<usize>),
}

impl DecodedReceipts {
    fn append_receipt(&mut self, index: usize, receipt: Receipt, transaction: Option<&Transaction>) {
        self.unhashed.0.extend(transaction);
        self.unhashed.1.extend(transaction.map(|_| self.receipts.len()));
        self.indexes.push(index as u32);
        self.receipts.push(receipt);
        self.sender_keys.push(transaction.map(|transaction| transaction.body.key));
    }

    fn compute_ids(&mut self, chain_id: &Hash) {
        let (transactions, offsets) = &mut self.unhashed;
        for (offset, id) in offsets.drain(..).zip(compute_transaction_ids(chain_id, transactions)) {
            let receipt = &mut self.receipts[offset];
            receipt.id = TransactionId::new(receipt.id.get_prefix(), id.get_hash());
        }
        transactions.clear();
    }
}

/// Returns the receipts at `indexes` for which `is_selected` is true. It sees a derived receipt with a zero hash,
/// because only the selected ones are hashed. Reads only the groups and spans that `indexes` need.
pub fn read_receipts<'a>(
    chain_id: &Hash,
    read_range: impl RangeReader<'a>,
    indexes: Range<usize>,
    source: &mut impl TransactionSource,
    is_selected: impl Fn(&Receipt) -> bool,
) -> DecodeResult<DecodedReceipts> {
    let (mut decoded, mut transactions, mut visited_count) = (DecodedReceipts::default(), Vec::new(), 0);
    let (mut spans, mut rows) = (Vec::new(), Vec::new());
    visit_groups(read_range, indexes.clone(), |first_index, bytes| {
        parse_group(bytes, &mut spans, &mut rows).ok_or(DecodeError::Malformed)?;
        let mut span_rows =
            spans.iter().enumerate().flat_map(|(index, span)| (0..span.rows.len()).map(move |offset| (index, offset)));
        let (mut previous_words, mut loaded_span_index) = ([0; WORD_COUNT], None);
        let mut visit_receipt = |index, receipt, transaction: Option<&Transaction>| {
            visited_count += 1;
            if is_selected(&receipt) {
                decoded.append_receipt(index, receipt, transaction);
            }
        };
        for (index, row) in (first_index..indexes.end).zip(&rows) {
            if let Some(hash) = &row.hash {
                previous_words = row.delta.apply_to(&previous_words);
                if index >= indexes.start {
                    visit_receipt(index, build_receipt(previous_words, hash, row), None);
                }
                continue;
            }
            let (span_index, offset) = span_rows.next().ok_or(DecodeError::Malformed)?;
            if index < indexes.start {
                continue;
            }
            if loaded_span_index.replace(span_index) != Some(span_index) {
                let span = &spans[span_index];
                transactions.clear();
                source.read_rows(span.address, span.rows.clone(), &mut transactions)?;
                if transactions.len() != span.rows.len()
                    || compute_checksum(&[transactions.as_bytes()]) != span.checksum
                {
                    return Err(DecodeError::Malformed);
                }
            }
            let transaction = &transactions[offset];
            let words = row.delta.apply_to(&predict_words(&transaction.body));
            visit_receipt(index, build_receipt(words, &TransactionHash::default(), row), Some(transaction));
        }
        if decoded.unhashed.0.len() >= GROUP_ROWS {
            decoded.compute_ids(chain_id);
        }
        Ok(())
    })?;
    decoded.compute_ids(chain_id);
    if visited_count == indexes.len() { Ok(decoded) } else { Err(DecodeError::Malformed) }
}

#[cfg(test)]
mod tests {
    use zerocopy::FromZeros;

    use super::*;

    #[test]
    fn test_bug_413_receipt_is_derived_from_the_copy_that_was_executed() {
        let [first, second, third] = [1, 2, 3].map(|amount| {
            let mut transaction = Transaction::new_zeroed();
            transaction.body.amount = u64::into(amount);
            transaction
        });
        let receipts = [first, second, third]
            .map(|transaction| Receipt { id: transaction.body.compute_id(&Hash::ZERO), ..Receipt::new_zeroed() });
        let batches: [(_, &[_]); 2] = [([0; 3], &[first, first, second]), ([1; 3], &[second, third])];
        assert_eq!(match_transactions(&Hash::ZERO, &receipts, &batches), [(0, 0), (0, 2), (1, 1)].map(Some));
    }
}
