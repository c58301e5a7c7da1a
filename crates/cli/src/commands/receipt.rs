//! `qledger receipt`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, anyhow};
use qledger_client::TransactionOutcome;
use qledger_types::TransactionId;

use super::transfer::{prepare_proof_file, save_proof};
use super::verify::print_receipt_fields;
use crate::connection::{NetworkArguments, run_async};
use crate::output::{ExitStatusContext, OUTPUT_FAILURE_STATUS, UNKNOWN_OUTCOME_STATUS, print_line};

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
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let proof_file = arguments.output.as_deref().map(prepare_proof_file).transpose()?;
    let client = arguments.network.build_client(Duration::from_secs(arguments.timeout.into()));
    let client = client.with_exit_status(UNKNOWN_OUTCOME_STATUS, "outcome unknown")?;
    run_async(async {
        let receipt = match client.get_transaction(&arguments.id).await {
            Ok(TransactionOutcome::Executed(receipt)) => Ok(receipt),
            Ok(TransactionOutcome::Mismatch(receipt) | TransactionOutcome::Cancelled(receipt)) => {
                print_line!("This transaction had no effect. Its reference was first used with other fields:");
                Ok(receipt)
            }
            Ok(TransactionOutcome::Unknown { reason }) => Err(anyhow!(reason)),
            Ok(outcome) => Err(anyhow!("the lookup gave {outcome:?}")),
            Err(error) => Err(error.into()),
        };
        let receipt = receipt.with_exit_status(UNKNOWN_OUTCOME_STATUS, "outcome unknown")?;
        print_receipt_fields(&receipt);
        if let Some(file) = &proof_file {
            save_proof(&client, &receipt, file, arguments.with_transitions)
                .await
                .with_exit_status(OUTPUT_FAILURE_STATUS, "the proof was not saved")?;
            print_line!("Saved the proof to {}", file.get_path().display());
        }
        Ok(ExitCode::SUCCESS)
    })
}
