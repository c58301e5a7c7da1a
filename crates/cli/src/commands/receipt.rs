//! `qledger receipt`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use qledger_client::{Client, TransactionOutcome};
use qledger_schema::{PaymentView, ReceiptView};
use qledger_types::TransactionId;

use super::transfer::{prepare_proof_file, save_proof};
use crate::connection::{NetworkArguments, run_async};
use crate::output::{ExitStatusContext, OUTPUT_FAILURE_STATUS, UNKNOWN_OUTCOME_STATUS, print_line};
use crate::payment_text::{get_lookup_status, print_json_view, print_public_view};

#[derive(clap::Args)]
pub struct Arguments {
    /// The transaction id, as in a result file or a statement
    id: TransactionId,
    /// Save the receipt with its proof, for `qledger verify`
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Include every membership change, for a reader who can reach no node
    #[arg(long, requires = "output")]
    with_transitions: bool,
    /// How long to try, in seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    timeout: u32,
    /// Print the receipt and the payment's view as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let proof_file = arguments.output.as_deref().map(prepare_proof_file).transpose()?;
    let client = arguments.network.build_client(Duration::from_secs(arguments.timeout.into()));
    let client = client.with_exit_status(UNKNOWN_OUTCOME_STATUS, "outcome unknown")?;
    run_async(async {
        let (receipt, view) =
            find_view(&client, &arguments.id).await.with_exit_status(UNKNOWN_OUTCOME_STATUS, "outcome unknown")?;
        if arguments.json {
            print_json_view(&receipt, &view)?;
        } else {
            print_public_view(&view);
        }
        if let Some(file) = &proof_file {
            save_proof(&client, &receipt, file, arguments.with_transitions)
                .await
                .with_exit_status(OUTPUT_FAILURE_STATUS, "the proof was not saved")?;
            if !arguments.json {
                print_line!("Saved the proof to {}", file.get_path().display());
            }
        }
        Ok(get_lookup_status(&view))
    })
}

/// For a `duplicate`, the receipt is the first result of its reference (W6).
async fn find_view(client: &Client, id: &TransactionId) -> Result<(ReceiptView, PaymentView)> {
    let (receipt, is_mismatch) = match client.get_transaction(id).await? {
        TransactionOutcome::Executed(receipt) | TransactionOutcome::Cancelled(receipt) => (receipt, false),
        TransactionOutcome::Mismatch(receipt) => (receipt, true),
        TransactionOutcome::Unknown { reason } => bail!(reason),
        outcome => bail!("the lookup gave {outcome:?}"),
    };
    let mut view = client.get_payment_view(&receipt).await?;
    if receipt.id != *id {
        let duplicate = client.get_receipt_proof(id).await?.context("no node serves its receipt")?.receipt;
        view = view.with_duplicate(&duplicate, !is_mismatch && duplicate.kind == receipt.kind);
    }
    Ok((receipt, view))
}
