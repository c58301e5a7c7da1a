//! Units: runs of transactions that travel whole, because they share a signature (a bulk) or form a group.

use zerocopy::IntoBytes;

use crate::{
    Action, Domain, GroupError, Hash, HashTag, KeyError, MAX_BATCH_TRANSACTIONS, MalformedTransaction, Signature,
    SigningKey, Transaction, TransactionBody, TransactionKind, check_group,
};

/// A unit must fit one batch.
pub const MAX_UNIT_TRANSACTIONS: usize = MAX_BATCH_TRANSACTIONS;

impl Signature {
    /// In every row of a bulk but the last. No valid signature has these bytes.
    pub const CONTINUED: Self = Self([0xFF; 64]);
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum UnitError {
    #[error(transparent)]
    Malformed(#[from] MalformedTransaction),
    #[error(transparent)]
    Group(#[from] GroupError),
    #[error("a bulk or group has {0} transactions, expected 1 to {MAX_UNIT_TRANSACTIONS}")]
    Length(usize),
    #[error("the list ends inside a bulk or a group; send all of its transactions together, in order")]
    Incomplete,
}

impl Transaction {
    /// Whether the next transaction belongs to the same unit.
    pub fn is_linked(&self) -> bool {
        self.signature == Signature::CONTINUED || self.count_following_legs().is_some_and(|count| count > 0)
    }

    fn count_following_legs(&self) -> Option<usize> {
        if self.body.kind != TransactionKind::Leg as u8 {
            return None;
        }
        let Ok(Action::Leg { leg_index, leg_count, .. }) = self.body.parse_action() else { return None };
        Some(usize::from(leg_count - leg_index - 1))
    }
}

pub fn split_units(transactions: &[Transaction]) -> impl Iterator<Item = &[Transaction]> + Clone {
    transactions.chunk_by(|transaction, _| transaction.is_linked())
}

/// The length of the longest prefix of whole units within `limit`, but at least that of the first unit.
pub fn count_unit_prefix(transactions: &[Transaction], limit: usize) -> usize {
    let within_limit = &transactions[..limit.min(transactions.len())];
    let last_index = within_limit.iter().rposition(|transaction| !transaction.is_linked());
    last_index.map_or_else(|| split_units(transactions).next().map_or(0, <[_]>::len), |index| index + 1)
}

/// Splits whole units into lists of at most `limit` transactions, or of one longer unit.
pub fn pack_units(mut transactions: &[Transaction], limit: usize) -> impl Iterator<Item = &[Transaction]> {
    std::iter::from_fn(move || {
        let length = count_unit_prefix(transactions, limit);
        transactions.split_off(..length).filter(|part| !part.is_empty())
    })
}

/// Checks the form of one item of [`split_units`], but no signature.
pub fn check_unit(unit: &[Transaction]) -> Result<(), UnitError> {
    if unit.len() > MAX_UNIT_TRANSACTIONS {
        return Err(UnitError::Length(unit.len()));
    }
    let mut remaining = unit;
    while let Some(first) = remaining.first() {
        first.body.parse_action()?;
        let following_count = first.count_following_legs();
        let part = remaining.split_off(..=following_count.unwrap_or(0)).ok_or(UnitError::Incomplete)?;
        if following_count.is_some() {
            check_group(part.iter().map(|transaction| &transaction.body))?;
        }
    }
    if unit.last().is_some_and(Transaction::is_linked) { Err(UnitError::Incomplete) } else { Ok(()) }
}

pub(crate) fn compute_bulk_digest<'a>(bodies: impl Iterator<Item = &'a TransactionBody>) -> Hash {
    Hash::from_parts(HashTag::Bulk, &Vec::from_iter(bodies.map(IntoBytes::as_bytes)))
}

/// Covers 1 to [`MAX_UNIT_TRANSACTIONS`] distinct bodies of `key` with one signature.
pub fn sign_bulk(
    chain_id: &Hash,
    key: &(impl SigningKey + ?Sized),
    bodies: &[TransactionBody],
) -> Result<Vec<Transaction>, KeyError> {
    let message = match bodies {
        [body] => Domain::Transaction.build_message(chain_id, body.as_bytes()),
        _ => Domain::Bulk.build_message(chain_id, &compute_bulk_digest(bodies.iter()).0),
    };
    let mut rows: Vec<_> = bodies.iter().map(|&body| Transaction { body, signature: Signature::CONTINUED }).collect();
    if let Some(last) = rows.last_mut() {
        last.signature = key.sign_message(&message)?;
    }
    Ok(rows)
}
