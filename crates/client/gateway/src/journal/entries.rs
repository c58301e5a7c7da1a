//! The `entries` table, a copy of the settlement accounts' verified statements, and the `cursors` table.

use std::collections::HashMap;

use anyhow::Result;
use qledger_schema::StatementEntry;
use qledger_types::{AccountId, Reference, TransactionKind};

use super::database::{Database, Value};
use super::payments::{PaymentRow, encode_record, encode_reference};
use crate::fence::to_payment_reference;
use crate::record::{Decision, LedgerReceipt, Record, Stage, Transfer};

/// A transfer from one of the bank's accounts, or a cancel.
pub type Debit = (AccountId, StatementEntry);

/// A number per account that starts at 0 and never falls.
#[derive(Clone, Copy)]
pub enum Cursor {
    /// The last entry in the journal.
    IndexedEntry,
    /// The last entry that the credit webhook has acknowledged.
    DeliveredEntry,
    /// Counts the transactions that released queued payments.
    QueueRelease,
    /// The journal's `earlier_orders_end_ms` when it saw a complete statement without a journal marker.
    FirstJournal,
    /// No order of an earlier journal up to this time can settle, and the journal has the entries of those that did.
    /// It is 0 until the statement has a journal marker.
    EarlierOrdersExcluded,
}

fn encode_cursor_key(account: AccountId, cursor: Cursor) -> [Value; 2] {
    let name = match cursor {
        Cursor::IndexedEntry => "indexed_entry",
        Cursor::DeliveredEntry => "delivered_entry",
        Cursor::QueueRelease => "queue_release",
        Cursor::FirstJournal => "first_journal",
        Cursor::EarlierOrdersExcluded => "earlier_orders_excluded",
    };
    [Value::from_unsigned(account), Value::from_text(name)]
}

/// Whether `entry` settled the payment of `record`, which has its reference.
fn is_entry_of(record: &Record, account: AccountId, entry: &StatementEntry) -> bool {
    let receipt = record.decision.as_ref().and_then(|decision| decision.receipt.as_ref());
    let transfer = if record.stage == Stage::Refused { record.transfer } else { record.get_payable_transfer() };
    transfer.is_some_and(|transfer| Some(transfer) == Transfer::from_entry(account, entry))
        && receipt.is_none_or(|receipt| receipt.transaction_id == entry.id)
}

/// An entry's number, its payment's reference and its creation time if it is a [`Debit`], and its JSON.
type EncodedEntry = (u64, Option<(Reference, u64)>, Value);

/// Consecutive entries of one account, and the incoming payments that they settle.
pub struct EncodedPage {
    entries: Vec<EncodedEntry>,
    settled_payments: Vec<PaymentRow>,
}

impl EncodedPage {
    /// `records` has the journal's payments with the references of the credits.
    pub fn new(account: AccountId, entries: &[StatementEntry], mut records: HashMap<Reference, Record>) -> Self {
        let settle_payment = |entry: &StatementEntry| {
            let record = records
                .get_mut(&to_payment_reference(entry.reference))
                .filter(|record| record.stage.is_incoming() && is_entry_of(record, account, entry))?;
            record.set_decision(Decision { reason: None, receipt: Some(LedgerReceipt::from_entry(entry)) });
            Some(encode_record(record))
        };
        let encode_entry = |entry: &StatementEntry| {
            let is_payment = Transfer::from_entry(account, entry).is_some_and(|transfer| transfer.from == account);
            let is_indexed = is_payment || entry.kind == TransactionKind::Cancel;
            let order = (to_payment_reference(entry.reference), entry.id.get_created_ms());
            (entry.entry, is_indexed.then_some(order), Value::from_json(entry))
        };
        Self {
            entries: entries.iter().map(encode_entry).collect(),
            settled_payments: entries.iter().filter_map(settle_payment).collect(),
        }
    }
}

impl Database {
    pub fn load_cursor(&mut self, account: AccountId, cursor: Cursor) -> Result<u64> {
        let sql = "SELECT position FROM cursors WHERE account = ? AND name = ?";
        self.query_rows(sql, &encode_cursor_key(account, cursor))?.pop().map_or(Ok(0), |row| row[0].to_unsigned())
    }

    pub fn advance_cursor(&mut self, account: AccountId, cursor: Cursor, position: u64) -> Result<()> {
        let sql = "INSERT INTO cursors VALUES (?, ?, ?) ON CONFLICT (account, name)
            DO UPDATE SET position = excluded.position WHERE cursors.position < excluded.position";
        let [account, name] = encode_cursor_key(account, cursor);
        self.query_rows(sql, &[account, name, Value::from_unsigned(position)]).map(drop)
    }

    /// Appends those entries of `page` that continue the journal's. Returns the last indexed entry number, which is at
    /// least `start_after_entry`.
    pub fn append_entries(&mut self, account: AccountId, start_after_entry: u64, page: EncodedPage) -> Result<u64> {
        let (last_number, mut entries) =
            (self.load_cursor(account, Cursor::IndexedEntry)?.max(start_after_entry), page.entries);
        entries.retain(|(number, ..)| *number > last_number);
        // The journal was replaced by an older one since the caller read the cursor.
        if entries.first().is_some_and(|(number, ..)| *number != last_number + 1) {
            entries.clear();
        }
        let orders = self.load_orders(entries.iter().filter_map(|(_, order, _)| Some(order.as_ref()?.0)))?;
        let rows = Vec::from_iter(entries.into_iter().map(|(number, order, json)| {
            let order = order.filter(|(reference, time_ms)| orders.get(reference) != Some(&(account.into(), *time_ms)));
            let debit_reference = encode_reference(order.map(|(reference, _)| reference));
            [Value::from_unsigned(account), Value::from_unsigned(number), debit_reference, json]
        }));
        self.query_list("INSERT INTO entries VALUES {list}", &rows)?;
        self.store_rows(&page.settled_payments)?;
        let last_number = last_number + rows.len() as u64;
        self.advance_cursor(account, Cursor::IndexedEntry, last_number).map(|()| last_number)
    }

    /// The debits of each payment or marker among `references` that has any, in the order of their execution. The debit of
    /// an order that `payments` has may be missing.
    pub fn list_debits(
        &mut self,
        references: impl IntoIterator<Item = Reference>,
    ) -> Result<HashMap<Reference, Vec<Debit>>> {
        let keys = Vec::from_iter(references.into_iter().map(|reference| [encode_reference(Some(reference))]));
        let sql =
            "SELECT account, entry FROM entries WHERE debit_reference IN ({list}) AND debit_reference IS NOT NULL";
        let mut debits = HashMap::<_, Vec<Debit>>::new();
        for row in self.query_list(sql, &keys)? {
            let (account, entry): Debit = (row[0].to_unsigned()?.try_into()?, row[1].parse_json()?);
            debits.entry(to_payment_reference(entry.reference)).or_default().push((account, entry));
        }
        debits.values_mut().for_each(|debits| debits.sort_by_key(|(_, entry)| (entry.height, entry.index)));
        Ok(debits)
    }

    /// The returns from `transfer.from` to `transfer.to` that have settled, and that `payments` has lost.
    pub(super) fn list_lost_returns(&mut self, transfer: Transfer) -> Result<Vec<StatementEntry>> {
        let sql = r#"SELECT entry FROM entries
            WHERE account = ? AND debit_reference IS NOT NULL AND entry LIKE '%"operation":"return"%'"#;
        let rows = self.query_rows(sql, &[Value::from_unsigned(transfer.from)])?;
        let mut entries: Vec<StatementEntry> = rows.iter().map(|row| row[0].parse_json()).collect::<Result<_>>()?;
        entries.retain(|entry| entry.counterparty == Some(transfer.to));
        let records = self.load_records(entries.iter().map(|entry| to_payment_reference(entry.reference)))?;
        entries.retain(|entry| {
            let record = records.get(&to_payment_reference(entry.reference));
            !record.is_some_and(|record| is_entry_of(record, transfer.from, entry))
        });
        Ok(entries)
    }

    /// The indexed entries from `after_entry + 1` to `last_entry`, each with its payment if the journal has it.
    pub fn list_entries(
        &mut self,
        account: AccountId,
        after_entry: u64,
        last_entry: u64,
    ) -> Result<Vec<(StatementEntry, Option<Record>)>> {
        let sql = "SELECT entry FROM entries WHERE account = ? AND number > ? AND number <= ? ORDER BY number";
        let rows = self.query_rows(sql, &[u64::from(account), after_entry, last_entry].map(Value::from_unsigned))?;
        let entries: Vec<StatementEntry> = rows.iter().map(|row| row[0].parse_json()).collect::<Result<_>>()?;
        let records = self.load_records(entries.iter().map(|entry| to_payment_reference(entry.reference)))?;
        let add_record = |entry: StatementEntry| {
            let record = records
                .get(&to_payment_reference(entry.reference))
                .filter(|record| is_entry_of(record, account, &entry))
                .cloned();
            (entry, record)
        };
        Ok(entries.into_iter().map(add_record).collect())
    }
}
