//! `qledger receipt`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, bail};
use qledger_client::TransactionOutcome;
use qledger_types::TransactionId;

use super::transfer::{prepare_proof_file, save_proof};
use super::verify::print_receipt_fields;
use crate::connection::{NetworkArguments, run_async};
use crate::output::{ExitStatusContext, OUTPUT_FAILURE_STATUS, UNKNOWN_OUTCOME_STATUS, print_line, print_progress};

#[derive(clap::Args)]
pub struct Arguments {
    /// The transaction id, as in a result file or a statement
    id: TransactionId,
    /// Save the receipt with its proof, for `qledger verify`
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// How long to try, in seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    timeout: u32,
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let proof_file = arguments.output.as_deref().map(prepare_proof_file).transpose()?;
    let client = arguments.network.build_client(Duration::from_secs(arguments.timeout.into()))?;
    run_async(async {
        let outcome = client.get_transaction(&arguments.id).await;
        let receipt = match outcome.unwrap_or_else(|error| TransactionOutcome::Unknown { reason: error.to_string() }) {
            TransactionOutcome::Executed(receipt) => receipt,
            TransactionOutcome::Expired => bail!(
                "no transaction with id {} has a receipt, and that id has expired, so it will never settle. A mistyped \
                 id gives the same result",
                arguments.id
            ),
            TransactionOutcome::Refused(detail) => bail!("the lookup was refused: {detail}"),
            TransactionOutcome::Unknown { reason } => {
                print_progress!("outcome unknown: {reason}");
                return Ok(UNKNOWN_OUTCOME_STATUS.into());
            }
        };
        print_receipt_fields(&receipt);
        if let Some(file) = &proof_file {
            save_proof(&client, &receipt, file)
                .await
                .with_exit_status(OUTPUT_FAILURE_STATUS, "the proof was not saved")?;
            print_line!("Saved the proof to {}", file.get_path().display());
        }
        Ok(ExitCode::SUCCESS)
    })
}
