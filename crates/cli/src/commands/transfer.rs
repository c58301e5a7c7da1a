//! `qledger transfer`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use qledger_client::{Client, Payment, PaymentProof, ReceiptProof, TransactionOutcome};
use qledger_schema::{Amount, ReceiptView, Refusal, TransactionRequest};
use qledger_types::{AccountId, Action, SignatureLibrary, Transaction};

use super::reference::cancel_payment;
use crate::connection::run_async;
use crate::files::{check_chain_id, read_json};
use crate::output::print_progress;
use crate::output_file::OutputFile;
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
    /// Send the signed transaction of an earlier attempt again. It cannot settle twice. If it has expired, --key lets
    /// one block prove that, by a cancel
    #[arg(long, value_name = "FILE", conflicts_with_all = ["from", "to", "amount", "reference", "deadline_ms"])]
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
    send_action(from, Action::Transfer { to, amount }, &arguments.options)
}

async fn resend_transaction(path: &Path, options: &SendOptions) -> Result<ExitCode> {
    let report = Report::prepare_output(&options.result)?;
    let client = mark_unknown(options.result.build_client())?;
    let transaction = mark_unknown(load_transaction(&client, path))?;
    let steps = async {
        match cancel_if_expired(&client, &transaction, options.payment.key.as_slice()).await {
            Ok(Some(outcome)) => outcome,
            Ok(None) => wait_for_outcome(client.submit_transaction(&transaction)).await,
            Err(error) => TransactionOutcome::from_error(error),
        }
    };
    let outcome = client.limit_call(steps).await;
    report.write_outcome(&client, &outcome, &describe_next_step(&transaction.body, path)).await
}

async fn cancel_if_expired(
    client: &Client,
    transaction: &Transaction,
    key_paths: &[PathBuf],
) -> Result<Option<TransactionOutcome>> {
    let Some(payment) = Payment::from_body(&transaction.body) else { return Ok(None) };
    if client.get_signing_height().await? < transaction.body.expiry_height.get() {
        return Ok(None);
    }
    let warn = |error: &_| print_progress!("Reading the sender's statement, because it cannot be cancelled: {error:#}");
    Ok(cancel_payment(client, payment, key_paths).await.inspect_err(warn).ok())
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

/// An earlier proof may be replaced, because an archive node can serve it again.
pub fn prepare_proof_file(path: &Path) -> Result<OutputFile> {
    OutputFile::prepare_json(path, |_: ProofFile| true)
}

pub async fn save_proof(
    client: &Client,
    receipt: &ReceiptView,
    file: &OutputFile,
    with_transitions: bool,
) -> Result<()> {
    let proof = client.get_receipt_proof(&receipt.id).await?.context("no node serves its proof")?;
    file.write_json(&match PaymentProof::from_receipt_proof(&proof) {
        Some(private) if with_transitions => {
            ProofFile::Payment(PaymentProof { transitions: proof.transitions, ..private })
        }
        Some(private) => ProofFile::Payment(private),
        None => ProofFile::Receipt(proof),
    })
}

#[derive(serde::Serialize, serde::Deserialize)]
#[serde(untagged)]
enum ProofFile {
    Payment(PaymentProof),
    /// For a block under rule version 1.
    Receipt(ReceiptProof),
}
