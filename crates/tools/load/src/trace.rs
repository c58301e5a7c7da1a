//! Scheduled transfers, and their CSV form.

use std::io::{Read, Write};

use anyhow::{Context, Result, ensure};
use qledger_types::AccountId;
use serde::{Deserialize, Serialize};

const COLUMNS: [&str; 6] = ["offset_ms", "node", "from", "to", "amount", "retry_of"];
const MAX_OFFSET_MS: f64 = 1e12;

/// One scheduled submission.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TraceRow {
    /// Microseconds from the start of the run.
    pub offset_us: u64,
    /// The index of the entry node, modulo the node count.
    pub node: u32,
    pub from: AccountId,
    pub to: AccountId,
    pub amount: u64,
    /// The earlier row whose signed bytes are sent again. `from`, `to` and `amount` are then ignored.
    pub retry_of: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct CsvRow {
    offset_ms: f64,
    node: u32,
    from: Option<AccountId>,
    to: Option<AccountId>,
    amount: Option<u64>,
    retry_of: Option<u64>,
}

/// Reads a trace with or without a header line.
pub fn read_trace(source: impl Read) -> Result<Vec<TraceRow>> {
    let mut reader = csv::ReaderBuilder::new().has_headers(false).trim(csv::Trim::All).from_reader(source);
    let mut rows: Vec<TraceRow> = Vec::new();
    for (line_index, record) in reader.records().enumerate() {
        let record = record?;
        if line_index == 0 && record.iter().eq(COLUMNS) {
            continue;
        }
        let row = parse_row(&record, &rows)
            .with_context(|| format!("line {} is not a valid row of {}", line_index + 1, COLUMNS.join(",")))?;
        rows.push(row);
    }
    Ok(rows)
}

fn parse_row(record: &csv::StringRecord, earlier_rows: &[TraceRow]) -> Result<TraceRow> {
    let CsvRow { offset_ms, node, from, to, amount, retry_of } = record.deserialize(None)?;
    ensure!((0.0..=MAX_OFFSET_MS).contains(&offset_ms), "offset_ms is {offset_ms}, expected 0 to {MAX_OFFSET_MS}");
    let offset_us = (offset_ms * 1000.0).round() as u64;
    if let Some(index) = retry_of {
        let original =
            earlier_rows.get(index as usize).with_context(|| format!("retry_of {index} is no earlier row"))?;
        ensure!(
            original.offset_us <= offset_us,
            "offset_ms {offset_ms} is below that of row {index}, which it retries"
        );
        return Ok(TraceRow { offset_us, node, retry_of, ..*original });
    }
    let (from, to) = (from.context("from is empty")?, to.context("to is empty")?);
    Ok(TraceRow { offset_us, node, from, to, amount: amount.context("amount is empty")?, retry_of })
}

/// Sorts `rows` stably by offset and renumbers `retry_of`. Returns the new index of each original row.
pub fn sort_trace(rows: &mut [TraceRow]) -> Vec<usize> {
    let mut original_indexes: Vec<_> = (0..rows.len()).collect();
    original_indexes.sort_by_key(|index| rows[*index].offset_us);
    let mut new_indexes = vec![0; rows.len()];
    for (new_index, original_index) in original_indexes.into_iter().enumerate() {
        new_indexes[original_index] = new_index;
    }
    rows.sort_by_key(|row| row.offset_us);
    for row in rows {
        row.retry_of = row.retry_of.map(|index| new_indexes[index as usize] as u64);
    }
    new_indexes
}

pub fn write_trace(destination: impl Write, rows: impl IntoIterator<Item = TraceRow>) -> Result<()> {
    let mut writer = csv::Writer::from_writer(destination);
    for TraceRow { offset_us, node, from, to, amount, retry_of } in rows {
        let offset_ms = offset_us as f64 / 1000.0;
        writer.serialize(CsvRow { offset_ms, node, from: Some(from), to: Some(to), amount: Some(amount), retry_of })?;
    }
    Ok(writer.flush()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trace_round_trips_with_and_without_a_header() {
        let rows = read_trace("0,1,2,3,4,\r\n 1.5, 0,,,,0\n".as_bytes()).unwrap();
        assert_eq!(rows[1], TraceRow { offset_us: 1500, node: 0, from: 2, to: 3, amount: 4, retry_of: Some(0) });
        let mut text = Vec::new();
        write_trace(&mut text, rows.clone()).unwrap();
        assert_eq!(read_trace(text.as_slice()).unwrap(), rows);
    }

    #[test]
    fn invalid_rows_name_their_line_and_cause() {
        for (text, expected) in [
            ("0,0,1,2,3,0", "retry_of 0"),
            ("5,0,1,2,3,\n4,0,1,2,3,0", "line 2"),
            ("-1,0,1,2,3,", "offset_ms is -1"),
            ("0,0,1,2,,", "amount is empty"),
        ] {
            let message = format!("{:#}", read_trace(text.as_bytes()).unwrap_err());
            assert!(message.contains(expected), "{message}");
        }
    }
}
