//! The payment file.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use qledger_types::AccountId;

use crate::output::print_progress;
use crate::table::{Row, Table};

const MAX_REFERENCE_BYTES: usize = 256;

/// What identifies a payment between runs. The line number and the file's formatting are not part of it.
#[derive(Debug, Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Payment {
    pub from: AccountId,
    pub to: AccountId,
    pub amount: u64,
    /// The payer's own label. It is not sent.
    pub reference: String,
}

impl std::fmt::Display for Payment {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "from {}, to {}, amount {}, reference {:?}", self.from, self.to, self.amount, self.reference)
    }
}

pub struct PaymentRow {
    pub line: u64,
    pub payment: Payment,
}

pub fn read_payments(path: &Path, default_sender: Option<AccountId>) -> Result<Vec<PaymentRow>> {
    let table = Table::open(path, &["to", "amount"])?;
    ensure!(!table.has_column("transaction_id"), "it has a transaction_id column, so it lists payments already sent");
    ensure!(default_sender.is_some() || table.has_column("from"), "it has no from column, so --from is required");
    let other_columns = table.list_other_columns(&["from", "to", "amount", "reference"]);
    if !other_columns.is_empty() {
        print_progress!("Ignoring the columns {other_columns:?}");
    }
    let mut rows = Vec::new();
    table.visit_rows(|row| {
        rows.push(PaymentRow { line: row.line, payment: parse_payment(row, default_sender)? });
        Ok(())
    })?;
    ensure!(!rows.is_empty(), "it has no payments");
    Ok(rows)
}

fn parse_payment(row: &Row, default_sender: Option<AccountId>) -> Result<Payment> {
    let from = match default_sender {
        Some(sender) if row.get_text("from").is_empty() => sender,
        _ => row.parse_integer("from")?,
    };
    let sender = default_sender.unwrap_or(from);
    ensure!(from == sender, "from is {from}, but --from is {sender}");
    // With --from, a from field that is part of the amount fails the comparison above.
    let (to, amount) = (row.parse_integer("to")?, row.parse_amount("amount", &["from", "to"])?);
    ensure!(to != from, "from and to are both {to}");
    ensure!(amount > 0, "amount is 0, expected at least 1");
    let reference = Some(row.get_text("reference")).filter(|text| text.len() <= MAX_REFERENCE_BYTES);
    let reference = reference.with_context(|| format!("reference exceeds {MAX_REFERENCE_BYTES} bytes"))?;
    ensure!(!reference.contains('\u{fffd}'), "reference {reference:?} is not UTF-8; save the file as CSV UTF-8");
    Ok(Payment { from, to, amount, reference: reference.into() })
}
