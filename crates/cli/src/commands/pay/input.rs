//! The payment file.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use qledger_types::AccountId;

use super::batch::parse_id;
use crate::output::print_progress;
use crate::table::{Row, Table};

const MAX_REFERENCE_BYTES: usize = 256;

#[derive(Debug, PartialEq, Eq)]
pub struct PaymentRow {
    pub line: u64,
    /// Empty in a file that needs no ids.
    pub id: String,
    pub from: AccountId,
    pub to: AccountId,
    pub amount: u64,
    /// The payer's own text, from the column `reference`. It is not sent.
    pub label: String,
}

/// Like [`read_payments`], for a file in which each row has its own id.
pub fn read_batch_rows(
    path: &Path,
    default_sender: Option<AccountId>,
    expected_total: Option<u128>,
) -> Result<Vec<PaymentRow>> {
    let table = Table::open(path, &["to", "amount"], &["from", "to", "amount"])?;
    ensure!(
        table.has_column("id"),
        "it has no id column. Give each row an id that stays with it in every copy, such as its invoice number"
    );
    let mut lines_by_id = HashMap::new();
    read_rows(table, default_sender, expected_total, |row| {
        let id = parse_id(row.get_text("id")).context("the id is invalid")?;
        match lines_by_id.insert(id.to_ascii_lowercase(), row.line) {
            Some(line) => bail!("id {id:?} is also on line {line}"),
            None => Ok(id),
        }
    })
}

/// `expected_total` comes from outside the file, so it exposes missing rows and digits.
pub fn read_payments(
    path: &Path,
    default_sender: Option<AccountId>,
    expected_total: Option<u128>,
) -> Result<Vec<PaymentRow>> {
    let table = Table::open(path, &["to", "amount"], &["from", "to", "amount"])?;
    read_rows(table, default_sender, expected_total, |_| Ok(String::new()))
}

fn read_rows(
    table: Table,
    default_sender: Option<AccountId>,
    expected_total: Option<u128>,
    mut read_id: impl FnMut(&Row) -> Result<String>,
) -> Result<Vec<PaymentRow>> {
    ensure!(!table.has_column("transaction_id"), "it has a transaction_id column, so it lists payments already sent");
    ensure!(default_sender.is_some() || table.has_column("from"), "it has no from column, so --from is required");
    let other_columns = table.list_other_columns(&["id", "from", "to", "amount", "reference"]);
    if !other_columns.is_empty() {
        print_progress!("Ignoring the columns {other_columns:?}");
    }
    let (mut rows, mut is_terminated) = (Vec::new(), true);
    table.visit_rows(|row| {
        is_terminated = row.is_terminated;
        let payment = parse_payment(row, default_sender)?;
        rows.push(PaymentRow { id: read_id(row)?, ..payment });
        Ok(())
    })?;
    let PaymentRow { line, amount, .. } = rows.last().context("it has no payments")?;
    let total = sum_amounts(&rows);
    if let Some(expected_total) = expected_total {
        let hint = if is_terminated { "" } else { ", without a line break" };
        ensure!(
            total == expected_total,
            "its {} amounts sum to {total}, but --total is {expected_total}. The file may be truncated or edited; it \
             ends at line {line} with amount {amount}{hint}",
            rows.len()
        );
    }
    Ok(rows)
}

pub fn sum_amounts(rows: &[PaymentRow]) -> u128 {
    rows.iter().map(|row| u128::from(row.amount)).sum()
}

fn parse_payment(row: &Row, default_sender: Option<AccountId>) -> Result<PaymentRow> {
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
    Ok(PaymentRow { line: row.line, id: String::new(), from, to, amount, label: reference.into() })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_payment(header: &str, row: &str) -> Result<PaymentRow> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, format!("{header}\n{row}\n"))?;
        Ok(read_payments(file.path(), (!header.contains("from")).then_some(9), None)?.remove(0))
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
            let expected = PaymentRow { line: 2, id: String::new(), from: 9, to: 7, amount: 12, label: suffix.into() };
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
            let expected =
                PaymentRow { line: 2, id: String::new(), from: 9, to: 1, amount: 234, label: field.replace('"', "") };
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
