//! The result file.

use std::collections::BTreeMap;
use std::io::Write;

use anyhow::Result;
use qledger_types::{AccountId, Height};
use serde::Serialize;

use super::input::{Payment, PaymentRow};
use super::journal::{Journal, Resolution};
use crate::table::escape_formulas;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Settled,
    Rejected,
    Expired,
    Unknown,
    NotSent,
}

/// The field names of [`ResultRow`].
pub const RESULT_HEADER: &str = "line,from,to,amount,reference,status,reason,height,index,transaction_id";

#[derive(Serialize)]
struct ResultRow<'a> {
    line: u64,
    from: AccountId,
    to: AccountId,
    amount: u64,
    reference: String,
    status: Status,
    reason: Option<&'a str>,
    height: Option<Height>,
    index: Option<u32>,
    transaction_id: Option<String>,
}

/// Returns the row count of each status.
pub fn write_results(
    output: &mut dyn Write,
    rows: &[PaymentRow],
    matches: &[Option<usize>],
    journal: &Journal,
) -> Result<BTreeMap<Status, usize>> {
    let (mut writer, mut counts) = (csv::Writer::from_writer(output), BTreeMap::new());
    for (PaymentRow { line, payment }, attempt_index) in rows.iter().zip(matches) {
        let attempt = attempt_index.map(|index| &journal.get_attempts()[index]);
        let (status, position, reason) = match attempt.map(|attempt| &attempt.resolution) {
            None => (Status::NotSent, None, None),
            Some(None) => (Status::Unknown, None, None),
            Some(Some(Resolution::Expired)) => (Status::Expired, None, None),
            Some(Some(Resolution::Settled { height, index })) => (Status::Settled, Some((*height, *index)), None),
            Some(Some(Resolution::Rejected { height, index, reason })) => {
                (Status::Rejected, Some((*height, *index)), Some(reason.as_str()))
            }
        };
        *counts.entry(status).or_default() += 1;
        let id = attempt.map(|attempt| attempt.get_transaction().body.compute_id(&journal.get_chain_id()));
        let (&Payment { from, to, amount, .. }, (height, index)) = (payment, position.unzip());
        let (reference, transaction_id) = (escape_formulas(&payment.reference), id.map(|id| id.to_string()));
        let line = *line;
        writer.serialize(ResultRow {
            line,
            from,
            to,
            amount,
            reference,
            status,
            reason,
            height,
            index,
            transaction_id,
        })?;
    }
    writer.flush()?;
    Ok(counts)
}
