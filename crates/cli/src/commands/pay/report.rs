//! The result file.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::Result;
use qledger_types::{AccountId, Height};
use serde::Serialize;

use super::attempt::Resolution;
use super::batch::RowId;
use super::input::{Payment, PaymentRow};
use super::journal::Journal;
use super::matching::match_attempts;
use super::numbering::Pairing;
use crate::output_file::{OutputFile, has_csv_header};
use crate::table::escape_formulas;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Settled,
    Rejected,
    Unknown,
}

/// The field names of [`ResultRow`] under rule version 1.
const VERSION_1_HEADER: &str = "line,from,to,amount,reference,status,reason,height,index,transaction_id";

/// Whether `path` holds the results of rows that only a journal protects.
pub fn has_version_1_results(path: &Path) -> bool {
    path.is_file() && File::open(path).is_ok_and(|file| has_csv_header(file, VERSION_1_HEADER))
}

pub fn prepare_result_file(path: &Path) -> Result<OutputFile> {
    let suffix = if has_version_1_results(path) { "" } else { ",payment_reference" };
    OutputFile::prepare_csv(path, &format!("{VERSION_1_HEADER}{suffix}"))
}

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
    #[serde(skip_serializing_if = "Option::is_none")]
    payment_reference: Option<Option<String>>,
}

#[derive(Clone, Copy)]
pub struct ReportOptions {
    /// Whether a linearizable read found no generation after the journal's rejections. Otherwise they are unknown.
    pub are_rejections_confirmed: bool,
    pub has_version_1_header: bool,
}

/// Returns the row count of each status.
pub fn write_results(
    output: &mut dyn Write,
    rows: &[PaymentRow],
    pairing: &Pairing,
    journal: &Journal,
    options: ReportOptions,
) -> Result<BTreeMap<Status, usize>> {
    let (mut writer, mut counts) = (csv::Writer::from_writer(output), BTreeMap::new());
    for (PaymentRow { line, payment }, attempt_index) in
        rows.iter().zip(match_attempts(&pairing.rows, journal.get_attempts())?)
    {
        let uncertainty = pairing.uncertain_groups.get(&RowId::from(payment));
        let attempt = attempt_index.filter(|_| uncertainty.is_none()).map(|index| &journal.get_attempts()[index]);
        let (status, position, reason) = match attempt.and_then(|attempt| attempt.resolution.as_ref()) {
            Some(Resolution::Settled { height, index }) => (Status::Settled, Some((*height, *index)), None),
            Some(Resolution::Rejected { height, index, reason }) if options.are_rejections_confirmed => {
                (Status::Rejected, Some((*height, *index)), Some(reason.as_str()))
            }
            // Another copy may have paid a row that this one has not sent, or whose transaction has expired.
            _ => (Status::Unknown, None, uncertainty.and_then(|uncertainty| uncertainty.get_reason())),
        };
        *counts.entry(status).or_default() += 1;
        // The ids of an unpaid attempt say nothing about a row whose status is unknown.
        let attempt = attempt.filter(|attempt| status != Status::Unknown || attempt.resolution.is_none());
        let compute_id = || Some(attempt?.get_transaction()?.body.compute_id(&journal.get_chain_id()));
        let id = attempt.and_then(|attempt| attempt.receipt_id).or_else(compute_id);
        let format_reference = || Some(attempt?.get_order()?.derive_reference(journal.get_batch_id()?).to_string());
        let payment_reference = (!options.has_version_1_header).then(format_reference);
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
            payment_reference,
        })?;
    }
    writer.flush()?;
    Ok(counts)
}
