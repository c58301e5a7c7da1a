//! The `payments` table.

use std::collections::{HashMap, HashSet};
use std::ops::RangeInclusive;

use anyhow::Result;
use qledger_types::{AccountId, Reference};

use super::database::{Database, Value};
use crate::fence::{Fence, is_fence};
use crate::record::{Decision, Record, Stage};
use crate::release::compute_expiry_ms;

/// A final row never changes.
const STORE_SQL: &str = "INSERT INTO payments VALUES {list} ON CONFLICT (reference) DO UPDATE SET
    stage = excluded.stage, stage_time_ms = excluded.stage_time_ms, amount = excluded.amount,
    original = excluded.original, offset_recipient = excluded.offset_recipient, order_ms = excluded.order_ms,
    created_ms = excluded.created_ms, record = excluded.record
    WHERE payments.stage IS NOT NULL";

/// An encoded record. The writer's thread is the bottleneck, so the frequent callers encode on their own threads.
pub type PaymentRow = [Value; 12];

pub(super) fn encode_reference(reference: Option<Reference>) -> Value {
    Value::Bytes(reference.map(|reference| reference.0.to_vec()))
}

fn encode_stage(stage: Stage) -> Value {
    let name = match stage {
        Stage::AwaitingApproval => "awaiting_approval",
        Stage::Queued => "queued",
        Stage::Submitted => "submitted",
        Stage::Accepted => "accepted",
        Stage::Refused => "refused",
        Stage::Final => return Value::Text(None),
    };
    Value::from_text(name)
}

pub fn encode_record(record: &Record) -> PaymentRow {
    let transfer = record.get_payable_transfer();
    let order = record.build_plain_order().filter(|_| !record.is_held() && record.fence != Fence::Required);
    let order_ms = order.and_then(|order| order.created_at_ms);
    [
        encode_reference(Some(record.reference)),
        encode_stage(record.stage),
        Value::from_unsigned(record.stage_time_ms),
        Value::from_unsigned(compute_expiry_ms(record)),
        Value::Integer(record.instruction.priority.unwrap_or(0).into()),
        Value::from_unsigned(record.transfer.map_or(0, |transfer| transfer.from)),
        Value::from_unsigned(transfer.map_or(0, |transfer| transfer.amount)),
        encode_reference(transfer.and_then(|_| record.derive_original_reference())),
        Value::Integer(record.offset.and(transfer).map_or(-1, |transfer| transfer.to.into())),
        order_ms.map_or(Value::Integer(-1), Value::from_unsigned),
        if record.needs_marker { Value::Integer(i64::MAX) } else { Value::from_unsigned(record.created_ms) },
        Value::from_json(record),
    ]
}

fn parse_records(rows: Vec<Vec<Value>>) -> Result<Vec<Record>> {
    rows.iter().map(|row| row[0].parse_json()).collect()
}

fn parse_reference(value: &Value) -> Result<Reference> {
    Ok(Reference(value.to_bytes()?.try_into()?))
}

fn sum_amounts(rows: Vec<Vec<Value>>) -> Result<u128> {
    rows.iter().map(|row| row[0].to_unsigned().map(u128::from)).sum()
}

impl Database {
    pub fn load_records(
        &mut self,
        references: impl IntoIterator<Item = Reference>,
    ) -> Result<HashMap<Reference, Record>> {
        let keys = Vec::from_iter(references.into_iter().map(|reference| [encode_reference(Some(reference))]));
        let records =
            parse_records(self.query_list("SELECT record FROM payments WHERE reference IN ({list})", &keys)?)?;
        Ok(records.into_iter().map(|record| (record.reference, record)).collect())
    }

    pub fn load_record(&mut self, reference: Reference) -> Result<Option<Record>> {
        Ok(self.load_records([reference])?.remove(&reference))
    }

    /// The references must be distinct.
    pub(super) fn store_rows(&mut self, rows: &[PaymentRow]) -> Result<()> {
        self.query_list(STORE_SQL, rows).map(drop)
    }

    pub fn store_records<'a>(&mut self, records: impl IntoIterator<Item = &'a Record>) -> Result<()> {
        self.store_rows(&Vec::from_iter(records.into_iter().map(encode_record)))
    }

    /// Stores final `rows`. Returns for each the earlier decision that stays instead, if there is one.
    pub fn store_decisions(&mut self, rows: &[PaymentRow]) -> Result<Vec<Option<Decision>>> {
        let keys = Vec::from_iter(rows.iter().map(|row| [row[0].clone()]));
        let sql = "SELECT record FROM payments WHERE reference IN ({list}) AND stage IS NULL";
        let earlier_records = parse_records(self.query_list(sql, &keys)?)?;
        let mut decisions: HashMap<_, _> =
            earlier_records.into_iter().map(|record| (record.reference, record.decision)).collect();
        self.store_rows(rows)?;
        rows.iter().map(|row| Ok(decisions.remove(&parse_reference(&row[0])?).flatten())).collect()
    }

    /// Stores the rejections of incoming `records`, except those that were offered again with a later order meanwhile.
    pub fn store_incoming_rejections(&mut self, mut records: Vec<Record>) -> Result<()> {
        let stored = self.load_records(records.iter().map(|record| record.reference))?;
        records.retain(|record| stored.get(&record.reference).is_some_and(|row| row.created_ms == record.created_ms));
        self.store_records(&records)
    }

    /// The sender and time of the order of each of `references` that has one.
    pub(super) fn load_orders(
        &mut self,
        references: impl Iterator<Item = Reference>,
    ) -> Result<HashMap<Reference, (u64, u64)>> {
        let keys = Vec::from_iter(references.map(|reference| [encode_reference(Some(reference))]));
        let sql = "SELECT reference, sender, order_ms FROM payments WHERE reference IN ({list}) AND order_ms >= 0";
        let parse_row =
            |row: &Vec<Value>| Ok((parse_reference(&row[0])?, (row[1].to_unsigned()?, row[2].to_unsigned()?)));
        self.query_list(sql, &keys)?.iter().map(parse_row).collect()
    }

    /// Makes those of the payments require fences for which the statement has one. Returns all that require them.
    pub fn require_fences(&mut self, references: Vec<Reference>) -> Result<HashSet<Reference>> {
        let mut debits = self.list_debits(references.iter().copied())?;
        debits.retain(|_, debits| debits.iter().any(|(_, entry)| is_fence(entry.kind, entry.id)));
        let mut records = self.load_records(references)?;
        records.retain(|reference, record| debits.contains_key(reference) || record.fence == Fence::Required);
        records.values_mut().for_each(|record| record.fence = Fence::Required);
        self.store_records(records.values())?;
        Ok(debits.into_keys().chain(records.into_keys()).collect())
    }

    /// The payments that entered `stage` before `time_ms`, oldest first.
    pub fn list_references(&mut self, stage: Stage, time_ms: u64, limit: usize) -> Result<Vec<Reference>> {
        let sql = "SELECT reference FROM payments WHERE stage = ? AND stage_time_ms < ? ORDER BY stage_time_ms LIMIT ?";
        let parameters = [encode_stage(stage), Value::from_unsigned(time_ms), Value::from_unsigned(limit as u64)];
        self.query_rows(sql, &parameters)?.iter().map(|row| parse_reference(&row[0])).collect()
    }

    /// By descending priority, and then by age.
    pub fn list_held(&mut self, stage: Stage, sender: AccountId, limit: usize) -> Result<Vec<Record>> {
        let sql = "SELECT record FROM payments WHERE stage = ? AND sender = ?
            ORDER BY priority DESC, stage_time_ms, reference LIMIT ?";
        let parameters = [encode_stage(stage), Value::from_unsigned(sender), Value::from_unsigned(limit as u64)];
        parse_records(self.query_rows(sql, &parameters)?)
    }

    pub fn list_expired(&mut self, stage: Stage, time_ms: u64, limit: usize) -> Result<Vec<Record>> {
        let sql = "SELECT record FROM payments WHERE stage = ? AND expiry_ms <= ? LIMIT ?";
        let parameters = [encode_stage(stage), Value::from_unsigned(time_ms), Value::from_unsigned(limit as u64)];
        parse_records(self.query_rows(sql, &parameters)?)
    }

    pub fn count_payments(&mut self, stage: Stage) -> Result<u64> {
        self.query_rows("SELECT COUNT(*) FROM payments WHERE stage = ?", &[encode_stage(stage)])?[0][0].to_unsigned()
    }

    /// The total of the submitted orders of `sender` whose creation time is in `times_ms`.
    pub fn sum_submitted(&mut self, sender: AccountId, times_ms: RangeInclusive<u64>) -> Result<u128> {
        let sql = "SELECT amount FROM payments WHERE stage = ? AND sender = ? AND created_ms BETWEEN ? AND ?";
        let [sender, first_ms, last_ms] = [sender.into(), *times_ms.start(), *times_ms.end()].map(Value::from_unsigned);
        sum_amounts(self.query_rows(sql, &[encode_stage(Stage::Submitted), sender, first_ms, last_ms])?)
    }

    /// The undecided payments to `recipient` that were released for a net group.
    pub fn list_offset_payments(&mut self, recipient: AccountId) -> Result<Vec<Record>> {
        let sql = "SELECT record FROM payments WHERE stage = ? AND offset_recipient = ? ORDER BY reference";
        parse_records(self.query_rows(sql, &[encode_stage(Stage::Submitted), Value::from_unsigned(recipient)])?)
    }

    /// The returns of `original` that have settled or still can.
    pub(super) fn sum_returns(&mut self, original: Reference) -> Result<u128> {
        sum_amounts(
            self.query_rows("SELECT amount FROM payments WHERE original = ?", &[encode_reference(Some(original))])?,
        )
    }

    pub(super) fn sum_settled_returns(&mut self, original: Reference) -> Result<u128> {
        let sql = "SELECT amount FROM payments WHERE original = ? AND stage IS NULL";
        sum_amounts(self.query_rows(sql, &[encode_reference(Some(original))])?)
    }
}
