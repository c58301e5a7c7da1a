//! Turns an outcome into output and an exit status.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use qledger_client::{Client, Payment, TransactionOutcome};
use qledger_schema::{PaymentState, PaymentView, ReceiptView};
use qledger_types::TransactionKind;

use super::{ResultOptions, prepare_proof_file, run_until_interrupt, save_absence_proof, save_proof, select_advice};
use crate::output::{
    ExitStatusContext, NOT_PAID_STATUS, REFERENCE_USED_STATUS, UNKNOWN_OUTCOME_STATUS, convert_to_exit_code,
    print_json, print_line, print_progress, report_output_failure,
};
use crate::output_file::OutputFile;
use crate::payment_text::{describe_fields, describe_state, get_lookup_status, print_json_view};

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

    pub fn has_proof_file(&self) -> bool {
        self.proof_file.is_some()
    }

    /// `advice` is the next step after an unknown outcome.
    pub async fn write_outcome(
        &self,
        client: &Client,
        payment: &Payment,
        outcome: &TransactionOutcome,
        advice: &str,
    ) -> Result<ExitCode> {
        // Another order's receipt is nested, because a script would take its `status` for the payment's.
        match outcome {
            TransactionOutcome::Expired => self.write_expiry(client, payment).await?,
            _ if !self.is_json => {}
            TransactionOutcome::Cancelled(cancel) => {
                print_json(&serde_json::json!({ "cancel": cancel, "view": PaymentView::new(cancel, None) }))?
            }
            TransactionOutcome::Mismatch(first) => print_json(&serde_json::json!({ "mismatch": first }))?,
            _ => {}
        }
        self.write_receipt(client, require_receipt(outcome, select_advice(client, payment, advice))?).await?;
        Ok(convert_to_exit_code(outcome.is_settled()))
    }

    pub async fn write_expiry(&self, client: &Client, payment: &Payment) -> Result<()> {
        if self.is_json {
            print_json(&serde_json::json!({ "expired": true }))?;
        }
        self.write_absence_proof(client, payment).await;
        Ok(())
    }

    /// Like [`Self::write_proof`], for an order that has expired.
    pub async fn write_absence_proof(&self, client: &Client, payment: &Payment) {
        if let Some(file) = &self.proof_file
            && let Err(error) = run_until_interrupt(save_absence_proof(client, payment, file)).await.flatten()
        {
            report_output_failure(&error.context("the proof was not saved; use `qledger payment --receipt FILE`"));
        }
    }

    /// The outcome is known, so related receipts that cannot be read only leave the view incomplete.
    /// Returns the payment's state if the output needed it, because a second read could take another timeout.
    pub async fn write_receipt(&self, client: &Client, receipt: &ReceiptView) -> Result<Option<Result<PaymentState>>> {
        let state = if self.is_json && receipt.kind == TransactionKind::Hold {
            // A hold's view changes, and a retry must print the same document.
            print_json(receipt)?;
            None
        } else {
            let view = run_until_interrupt(client.get_payment_view(receipt)).await.and_then(|view| Ok(view?));
            match &view {
                Ok(view) => self.write_view(receipt, view)?,
                Err(error) => {
                    print_progress!("warning: cannot read the related receipts: {error}");
                    self.write_view(receipt, &PaymentView::new(receipt, None))?;
                }
            }
            Some(view.map(|view| view.state))
        };
        self.write_proof(client, receipt).await;
        Ok(state)
    }

    /// Unlike a sending command, a lookup exits by the payment's current state (W8).
    pub async fn write_lookup(&self, client: &Client, receipt: &ReceiptView) -> Result<ExitCode> {
        let (result, view) = client.find_order_result(receipt).await?;
        self.write_view(&result, &view)?;
        self.write_proof(client, &result).await;
        Ok(get_lookup_status(&view))
    }

    fn write_view(&self, receipt: &ReceiptView, view: &PaymentView) -> Result<()> {
        if self.is_json {
            return print_json_view(receipt, view);
        }
        print_view(receipt, view, self.start.elapsed());
        Ok(())
    }

    /// The exit status must describe the payment, so a failure is only reported.
    pub async fn write_proof(&self, client: &Client, receipt: &ReceiptView) {
        if let Some(file) = &self.proof_file
            && let Err(error) = run_until_interrupt(save_proof(client, receipt, file, false)).await.flatten()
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
            let cause =
                anyhow!("account {from} cancelled reference {reference} in block {height}, so it will never settle");
            return Err(cause).with_exit_status(NOT_PAID_STATUS, "not executed");
        }
        TransactionOutcome::Mismatch(receipt) => {
            let view = PaymentView::new(receipt, None);
            let cause = anyhow!(
                "the reference was used with other fields or another creation time, so this order will never settle. \
                 The other order may have been paid: its {} was {}\n{}",
                view.operation,
                describe_state(&view),
                describe_fields(&view, Some(receipt))
            );
            return Err(cause).with_exit_status(REFERENCE_USED_STATUS, "reference used");
        }
        TransactionOutcome::Expired => {
            let cause =
                anyhow!("the order has expired: a verified proof shows that it was never paid, and never will be");
            return Err(cause).with_exit_status(NOT_PAID_STATUS, "not executed");
        }
        // A file with invalid bytes is damaged, and the bytes that were first sent may have settled.
        TransactionOutcome::Refused(detail) => anyhow!("the file holds an invalid transaction: {detail}"),
        TransactionOutcome::Unknown { reason } => {
            anyhow!("{}\n{advice}", reason.trim_start_matches("outcome unknown: "))
        }
    };
    Err(reason).with_exit_status(UNKNOWN_OUTCOME_STATUS, "outcome unknown")
}

pub fn print_receipt(receipt: &ReceiptView, elapsed: Duration) {
    print_view(receipt, &PaymentView::new(receipt, None), elapsed);
}

fn print_view(receipt: &ReceiptView, view: &PaymentView, elapsed: Duration) {
    print_line!("{}, after {:.2} s", describe_state(view), elapsed.as_secs_f64());
    // A released hold's receipt has the balance from before the release.
    let is_current = receipt.kind != TransactionKind::Hold || view.released_height.is_none();
    print_line!("{}", describe_fields(view, is_current.then_some(receipt)));
    print_line!("  The receipt is verified against the certificate of block {}.", receipt.height);
}

pub fn describe_position(receipt: &ReceiptView) -> String {
    describe_state(&PaymentView::new(receipt, None))
}
