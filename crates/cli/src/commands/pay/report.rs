//! The result file.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::Path;

use anyhow::Result;
use serde::Serialize;

use super::input::PaymentRow;
use super::row::{AttemptResult, Content, RowProgress};
use super::run::{Progress, Run};
use crate::output_file::OutputFile;
use crate::sending::format_time;
use crate::table::escape_formulas;

const HEADER: &str =
    "line,from,to,amount,reference,status,reason,height,index,transaction_id,payment_reference,id,created_at";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Settled,
    Rejected,
    Unknown,
    Mismatch,
}

pub fn prepare_result_file(path: &Path) -> Result<OutputFile> {
    OutputFile::prepare_csv(path, HEADER)
}

fn describe_row(row: &RowProgress) -> (Status, String) {
    match row.get_final_result().map(|(_, result)| result) {
        Some(AttemptResult::Settled(Content { to, amount }, _)) if row.is_mismatch() => {
            (Status::Mismatch, format!("settled with to {to} and amount {amount}"))
        }
        Some(AttemptResult::Settled(..)) => (Status::Settled, String::new()),
        Some(AttemptResult::Rejected(_, reason, _)) => (Status::Rejected, reason.clone()),
        Some(AttemptResult::Cancelled(_)) => (Status::Rejected, "cancelled".into()),
        Some(AttemptResult::Foreign(_)) => (Status::Mismatch, "reference_used".into()),
        Some(AttemptResult::Unused) | None => (Status::Unknown, String::new()),
    }
}

/// Returns the row count of each status.
pub fn write_results(output: &mut dyn Write, run: &Run, progress: &Progress) -> Result<BTreeMap<Status, usize>> {
    let (mut writer, mut counts) = (csv::Writer::from_writer(output), BTreeMap::new());
    writer.write_record(HEADER.split(','))?;
    for (PaymentRow { line, id, from, to, amount, label }, row) in run.rows.iter().zip(&progress.rows) {
        let (status, reason) = describe_row(row);
        *counts.entry(status).or_default() += 1;
        let (attempt, position) =
            row.get_final_result().map(|(attempt, result)| (*attempt, result.get_position())).unzip();
        let (position, attempt) = (position.flatten(), attempt.or(row.get_open_attempt()));
        let order = attempt.and_then(|attempt| {
            let receipt_time_ms = position.map(|at| at.id.get_created_ms());
            let created_at = format_time(receipt_time_ms.or(progress.attempt_times.get(attempt as usize).copied())?);
            Some((run.batch.derive_row_reference(id, attempt).to_string(), created_at))
        });
        let ((height, index), (reference, created_at)) =
            (position.map(|at| (at.height, at.index)).unzip(), order.unzip());
        let (transaction_id, label, id) =
            (position.map(|at| at.id.to_string()), escape_formulas(label), escape_formulas(id));
        writer.serialize((
            line,
            from,
            to,
            amount,
            label,
            status,
            reason,
            height,
            index,
            transaction_id,
            reference,
            id,
            created_at,
        ))?;
    }
    writer.flush()?;
    Ok(counts)
}
