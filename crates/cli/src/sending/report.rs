//! Turns an outcome into output and an exit status.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use qledger_client::{Client, TransactionOutcome};
use qledger_schema::ReceiptView;

use super::ResultOptions;
use crate::commands::transfer::{prepare_proof_file, save_proof};
use crate::output::{
    ExitStatusContext, UNKNOWN_OUTCOME_STATUS, convert_to_exit_code, print_json, print_line, report_output_failure,
};
use crate::output_file::OutputFile;

pub struct Report {
    proof_file: Option<OutputFile>,
    is_json: bool,
    start: Instant,
}

impl Report {
    /// Checks the output path, so call it before anything is sent.
    pub fn prepare_output(options: &ResultOptions) -> Result<Self> {
        let proof_file = options.receipt.as_deref().map(prepare_proof_file).transpose().context("nothing was sent")?;
        Ok(Self { proof_file, is_json: options.json, start: Instant::now() })
    }

    /// `advice` is the next step after an unknown outcome.
    pub async fn write_outcome(&self, client: &Client, outcome: &TransactionOutcome, advice: &str) -> Result<ExitCode> {
        self.write_receipt(client, require_receipt(outcome, advice)?).await?;
        Ok(convert_to_exit_code(outcome.is_settled()))
    }

    pub async fn write_receipt(&self, client: &Client, receipt: &ReceiptView) -> Result<()> {
        if self.is_json {
            print_json(receipt)?;
        } else {
            print_receipt(receipt, self.start.elapsed());
        }
        self.write_proof(client, receipt).await;
        Ok(())
    }

    /// The exit status must describe the payment, so a failure is only reported.
    pub async fn write_proof(&self, client: &Client, receipt: &ReceiptView) {
        if let Some(file) = &self.proof_file
            && let Err(error) = save_proof(client, receipt, file, false).await
        {
            let advice = format!("the receipt was not saved; use `qledger receipt {} --output FILE`", receipt.id);
            report_output_failure(&error.context(advice));
        }
    }
}

/// Returns the receipt of an executed payment. Any other outcome is an error with its exit status.
pub fn require_receipt<'a>(outcome: &'a TransactionOutcome, advice: &str) -> Result<&'a ReceiptView> {
    let reason = match outcome {
        TransactionOutcome::Executed(receipt) => return Ok(receipt),
        TransactionOutcome::Cancelled(ReceiptView { from, reference, height, .. }) => {
            bail!("account {from} cancelled reference {reference} in block {height}, so it will never settle")
        }
        TransactionOutcome::Mismatch(receipt) => bail!(
            "the reference was used with other fields, so this order will never settle. The first {} was {}\n{}",
            receipt.kind,
            describe_position(receipt),
            describe_fields(receipt)
        ),
        TransactionOutcome::Expired => bail!("the transaction expired, and will never settle"),
        // A file with invalid bytes is damaged, and the bytes that were first sent may have settled.
        TransactionOutcome::Refused(detail) => anyhow!("the file holds an invalid transaction: {detail}"),
        TransactionOutcome::Unknown { reason } => {
            anyhow!("{}\n{advice}", reason.trim_start_matches("outcome unknown: "))
        }
    };
    Err(reason).with_exit_status(UNKNOWN_OUTCOME_STATUS, "outcome unknown")
}

pub fn print_receipt(receipt: &ReceiptView, elapsed: Duration) {
    print_line!("{}, after {:.2} s", describe_position(receipt), elapsed.as_secs_f64());
    print_line!("{}", describe_fields(receipt));
    print_line!("  The receipt is verified against the certificate of block {}.", receipt.height);
}

pub fn describe_position(receipt: &ReceiptView) -> String {
    let status = receipt.reason.as_ref().map_or("settled".into(), |reason| format!("rejected ({reason})"));
    let is_cancel = receipt.kind == qledger_types::TransactionKind::Cancel;
    format!("{} in block {} at index {}", if is_cancel { "cancelled" } else { &status }, receipt.height, receipt.index)
}

fn describe_fields(receipt: &ReceiptView) -> String {
    let mut lines = vec![format!("  id      {}", receipt.id), format!("  amount  {}", receipt.amount)];
    for (label, account, balance, entry_count) in [
        ("from", Some(receipt.from), receipt.from_balance, receipt.from_entry_count),
        ("to", receipt.to, receipt.to_balance, receipt.to_entry_count),
    ] {
        // A receipt has no balance for an account that it did not change.
        let balance = if entry_count > 0 { format!(", balance {balance}") } else { String::new() };
        lines.extend(account.map(|account| format!("  {label:<7} account {account}{balance}")));
    }
    lines.push(format!("  {} with reference {}", receipt.kind, receipt.reference));
    lines.join("\n")
}
