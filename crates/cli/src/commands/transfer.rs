//! `qledger transfer`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use qledger_client::{Client, Payment};
use qledger_schema::{Amount, Refusal, TransactionRequest};
use qledger_types::{AccountId, Action, SignatureLibrary, Transaction};

use super::message::MessageOption;
use crate::connection::run_async;
use crate::files::{check_chain_id, read_json};
use crate::sending::{Report, SendOptions, describe_next_step, mark_unknown, send_action, wait_for_outcome};

#[derive(clap::Args)]
pub struct Arguments {
    /// The sender's account id
    #[arg(long, value_name = "ACCOUNT", required_unless_present = "resend")]
    from: Option<AccountId>,
    /// The recipient's account id
    #[arg(long, value_name = "ACCOUNT", required_unless_present = "resend")]
    to: Option<AccountId>,
    /// A whole number of the smallest currency unit
    #[arg(long, required_unless_present = "resend")]
    amount: Option<Amount>,
    #[command(flatten)]
    message: MessageOption,
    /// Send the signed transaction of an earlier attempt again. It cannot settle twice
    #[arg(long, value_name = "FILE", conflicts_with_all = ["from", "to", "amount", "reference", "deadline_ms", "message_hash"])]
    resend: Option<PathBuf>,
    #[command(flatten)]
    options: SendOptions,
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    if let Some(path) = &arguments.resend {
        return run_async(resend_transaction(path, &arguments.options));
    }
    let parties = arguments.from.zip(arguments.to).zip(arguments.amount);
    let ((from, to), Amount(amount)) = parties.context("--from, --to and --amount are required")?;
    send_action(from, Action::build_transfer(to, amount, arguments.message.get_hash(), None), &arguments.options)
}

async fn resend_transaction(path: &Path, options: &SendOptions) -> Result<ExitCode> {
    let report = Report::prepare_output(&options.result)?;
    let client = mark_unknown(options.result.build_client())?;
    let transaction = mark_unknown(load_transaction(&client, path))?;
    let payment =
        mark_unknown(Payment::from_body(&transaction.body).context("the file holds a malformed transaction"))?;
    let outcome = wait_for_outcome(client.submit_transaction(&transaction)).await;
    report.write_outcome(&client, &payment, &outcome, &describe_next_step(&payment, path)).await
}

fn load_transaction(client: &Client, path: &Path) -> Result<Transaction> {
    let request: TransactionRequest = read_json(path)?;
    check_chain_id(path, request.chain_id, client.get_chain_id())?;
    let transaction = request.to_transaction()?;
    // Damaged fields would name an order that nobody gave.
    let is_valid = SignatureLibrary::Zebra.verify_transactions(&request.chain_id, [&transaction]);
    ensure!(is_valid, "the file holds an invalid transaction: {}", Refusal::InvalidSignature);
    Ok(transaction)
}
