//! `qledger receipt`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Error, Result};
use qledger_types::TransactionId;

use crate::connection::{NetworkArguments, run_async};
use crate::output::{print_line, report_output_failure};
use crate::payment_text::{get_lookup_status, print_json_view, print_public_view};
use crate::sending::{prepare_proof_file, save_proof};
use crate::staleness::StalenessArguments;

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
    staleness: StalenessArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let proof_file = arguments.output.as_deref().map(prepare_proof_file).transpose()?;
    let client = arguments.network.build_client(Duration::from_secs(arguments.timeout.into()))?;
    let client = arguments.staleness.configure_client(client);
    run_async(async {
        let receipt = client.find_receipt(&arguments.id).await?.map_err(Error::msg)?.receipt;
        arguments.staleness.report_age(&client, client.get_verified_height()).await?;
        let (receipt, view) = client.find_order_result(&receipt).await?;
        if arguments.json {
            print_json_view(&receipt, &view)?;
        } else {
            print_public_view(&view);
            if receipt.is_return && receipt.reason.is_none() {
                let link = super::message::describe_link(&client, &receipt).await;
                print_line!("{}", link.unwrap_or_else(|error| format!("Its link is not verified: {error:#}")));
            }
        }
        if let Some(file) = &proof_file {
            // The exit status must describe the payment, so a failure is only reported.
            match save_proof(&client, &receipt, file, arguments.with_transitions).await {
                Ok(()) if arguments.json => {}
                Ok(()) => print_line!("Saved the proof to {}", file.get_path().display()),
                Err(error) => report_output_failure(&error.context("the proof was not saved")),
            }
        }
        Ok(get_lookup_status(&view))
    })
}
