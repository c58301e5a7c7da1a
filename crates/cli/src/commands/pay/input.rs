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

/// `expected_total` comes from outside the file, so it exposes missing rows and digits.
pub fn read_payments(
    path: &Path,
    default_sender: Option<AccountId>,
    expected_total: Option<u128>,
) -> Result<Vec<PaymentRow>> {
    let table = Table::open(path, &["to", "amount"], &["from", "to", "amount"])?;
    ensure!(!table.has_column("transaction_id"), "it has a transaction_id column, so it lists payments already sent");
    ensure!(default_sender.is_some() || table.has_column("from"), "it has no from column, so --from is required");
    let other_columns = table.list_other_columns(&["from", "to", "amount", "reference"]);
    if !other_columns.is_empty() {
        print_progress!("Ignoring the columns {other_columns:?}");
    }
    let (mut rows, mut is_terminated) = (Vec::new(), true);
    table.visit_rows(|row| {
        is_terminated = row.is_terminated;
        rows.push(PaymentRow { line: row.line, payment: parse_payment(row, default_sender)? });
        Ok(())
    })?;
    let PaymentRow { line, payment } = rows.last().context("it has no payments")?;
    let total = sum_amounts(&rows);
    if let Some(expected_total) = expected_total {
        let hint = if is_terminated { "" } else { ", without a line break" };
        ensure!(
            total == expected_total,
            "its {} amounts sum to {total}, but --total is {expected_total}. The file may be truncated or edited; it \
             ends at line {line} with amount {}{hint}",
            rows.len(),
            payment.amount
        );
    }
    Ok(rows)
}

pub fn sum_amounts(rows: &[PaymentRow]) -> u128 {
    rows.iter().map(|row| u128::from(row.payment.amount)).sum()
}

fn parse_payment(row: &Row, default_sender: Option<AccountId>) -> Result<Payment> {
    let from = match default_sender {
        Some(sender) if row.get_text("from").is_empty() => sender,
        _ => row.parse_integer("from")?,
    };
    let sender = default_sender.unwrap_or(from);
    ensure!(from == sender, "from is {from}, but --from is {sender}");
    let (to, amount) = (row.parse_integer("to")?, row.parse_integer("amount")?);
    // A truncated account id leaves the total unchanged.
    row.check_complete("to")?;
    if default_sender.is_none() {
        row.check_complete("from")?;
    }
    ensure!(to != from, "from and to are both {to}");
    ensure!(amount > 0, "amount is 0, expected at least 1");
    let reference = Some(row.get_text("reference")).filter(|text| text.len() <= MAX_REFERENCE_BYTES);
    let reference = reference.with_context(|| format!("reference exceeds {MAX_REFERENCE_BYTES} bytes"))?;
    ensure!(!reference.contains('\u{fffd}'), "reference {reference:?} is not UTF-8; save the file as CSV UTF-8");
    Ok(Payment { from, to, amount, reference: reference.into() })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_payment(header: &str, row: &str) -> Result<Payment> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, format!("{header}\n{row}\n"))?;
        Ok(read_payments(file.path(), (!header.contains("from")).then_some(9), None)?.remove(0).payment)
    }

    #[track_caller]
    fn assert_refused(header: &str, row: &str, expected: &str) {
        let message = format!("{:#}", read_payment(header, row).unwrap_err());
        assert!(message.contains("line 2: ") && message.contains(expected), "{row}: {message}");
    }

    #[test]
    fn number_suffix_with_a_currency_is_refused_unless_quoted() {
        for suffix in
            ["50 EUR", "5SEK", "50 eur", "50 Euro", "50€", "50\u{a0}€", "50 Kč", "50 kr.", "000 US$", "000.50 USD"]
        {
            assert_refused("to,amount,reference", &format!("7,12,{suffix}"), &format!("write \"{suffix}\" in quotes"));
            // Equal to the payment that a journal holds for the unquoted row.
            let expected = Payment { from: 9, to: 7, amount: 12, reference: suffix.into() };
            assert_eq!(read_payment("to,amount,reference", &format!("7,12,\"{suffix}\"")).unwrap(), expected);
        }
    }

    #[test]
    fn id_with_a_thousands_separator_is_refused() {
        for (header, row, expected) in [
            ("to,amount,reference", "1,034,5000", "reference 5000 is ambiguous"),
            ("from,to,amount,reference", "1,000,7,5000", "reference 5000 is ambiguous"),
            ("amount,from,to,reference", "500,1000,1,234", "write \"234\" in quotes"),
            ("amount,name,to,reference,note", "500,\"a,b\",12,345,rent", "reference 345 is ambiguous"),
            ("to,amount,reference", "1,234,500,rent", "the row has 4 fields"),
        ] {
            assert_refused(header, row, expected);
        }
    }

    #[test]
    fn ordinary_rows_are_accepted() {
        for field in ["INV-2027-001", "invoice 12", "\"2027-01 rent\"", "\"5000\"", "EUR", ""] {
            let expected = Payment { from: 9, to: 1, amount: 234, reference: field.replace('"', "") };
            assert_eq!(read_payment("to,amount,reference", &format!("1,234,{field}")).unwrap(), expected);
        }
        for (header, row) in [
            ("to,amount", "1,034"),
            ("to,amount,reference", "1,034,rent"),
            ("to;amount;reference", "1;034;5000"),
            ("reference,to,amount", "5000,1,34"),
            ("amount,name,to,reference", "34,a,1,\"234\""),
        ] {
            let payment = read_payment(header, row).unwrap();
            assert_eq!((payment.to, payment.amount), (1, 34), "{row}");
        }
    }
}
