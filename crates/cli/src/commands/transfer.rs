//! `qledger transfer`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use qledger_client::{Client, DEFAULT_LIFETIME, ReceiptProof, TransactionOutcome};
use qledger_devnet::NETWORK_NAME;
use qledger_node::key_file::open_key;
use qledger_schema::{Amount, ReceiptView, TransactionRequest, TransactionState};
use qledger_types::{AccountId, Action, PublicKey, Reference, Transaction, TransactionBody};

use crate::connection::{NetworkArguments, run_async};
use crate::files::{check_chain_id, read_json};
use crate::output::{
    ExitStatusContext, UNKNOWN_OUTCOME_STATUS, convert_to_exit_code, print_json, print_line, print_progress,
    report_output_failure,
};
use crate::output_file::OutputFile;
use crate::signals::Interrupts;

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
    /// The sender's key file. A devnet's accounts need none
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// Send the signed transfer of an earlier attempt again. It cannot settle twice
    #[arg(long, value_name = "FILE", conflicts_with_all = ["from", "to", "amount", "key"])]
    resend: Option<PathBuf>,
    /// Save the receipt with its proof, for offline verification
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    /// How long to wait for the result, in seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    timeout: u32,
    /// Print the receipt as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    network: NetworkArguments,
}

/// The context of an error that prevents a resend.
const RESEND_FAILURE_MESSAGE: &str = "the outcome of the earlier attempt is still unknown";

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let receipt_file = arguments.receipt.as_deref().map(prepare_proof_file).transpose().context("nothing was sent")?;
    let client = match arguments.network.build_client(Duration::from_secs(arguments.timeout.into())) {
        result if arguments.resend.is_some() => {
            result.with_exit_status(UNKNOWN_OUTCOME_STATUS, RESEND_FAILURE_MESSAGE)?
        }
        result => result?,
    };
    run_async(async {
        let start = Instant::now();
        let (transaction, path) = match &arguments.resend {
            Some(path) => {
                let transaction = load_transaction(&client, path);
                (transaction.with_exit_status(UNKNOWN_OUTCOME_STATUS, RESEND_FAILURE_MESSAGE)?, path.clone())
            }
            None => {
                let parties = arguments.from.zip(arguments.to).zip(arguments.amount);
                let ((from, to), Amount(amount)) = parties.context("--from, --to and --amount are required")?;
                let action = Action::Transfer { to, amount };
                let transaction =
                    sign_action(&client, from, arguments.key.as_deref(), action).await.context("nothing was sent")?;
                (transaction, store_transaction(&client, &transaction)?)
            }
        };
        let Some(receipt) = submit_stored(&client, &transaction, &path, arguments.resend.is_none()).await? else {
            return Ok(UNKNOWN_OUTCOME_STATUS.into());
        };
        if arguments.json {
            print_json(&receipt)?;
        } else {
            print_receipt(&receipt, start.elapsed());
        }
        if let Some(file) = &receipt_file
            && let Err(error) = save_proof(&client, &receipt, file).await
        {
            // The exit status describes the transfer: a failure here would invite a second payment.
            let advice = format!("the receipt was not saved; use `qledger receipt {} --output FILE`", receipt.id);
            report_output_failure(&error.context(advice));
        }
        Ok(convert_to_exit_code(receipt.status == TransactionState::Settled))
    })
}

/// Submits the transaction that is stored at `path`. Returns `None` if the outcome is unknown. A temporary file is
/// removed only after a proved outcome.
pub async fn submit_stored(
    client: &Client,
    transaction: &Transaction,
    path: &Path,
    is_temporary: bool,
) -> Result<Option<ReceiptView>> {
    // A silent exit would invite a second payment.
    let interrupts =
        Interrupts::install_handlers().with_exit_status(UNKNOWN_OUTCOME_STATUS, "this run sent nothing")?;
    let outcome = tokio::select! {
        biased;
        outcome = client.submit_transaction(transaction) => outcome,
        () = interrupts.wait_for_signal() => TransactionOutcome::Unknown { reason: "interrupted by a signal".into() },
    };
    if is_temporary && matches!(outcome, TransactionOutcome::Executed(_) | TransactionOutcome::Expired) {
        // A leftover file is harmless, and must not hide the result.
        let _ = std::fs::remove_file(path);
    }
    match outcome {
        TransactionOutcome::Executed(receipt) => Ok(Some(receipt)),
        TransactionOutcome::Expired => bail!("the transaction expired, and will never settle"),
        // A file with invalid bytes is damaged, and the bytes that were first sent may have settled.
        TransactionOutcome::Refused(detail) => {
            print_progress!("outcome unknown: {} holds an invalid transaction: {detail}", path.display());
            Ok(None)
        }
        TransactionOutcome::Unknown { reason } => {
            print_progress!("outcome unknown: {}", reason.trim_start_matches("outcome unknown: "));
            let name = path.display();
            print_progress!("It may still settle. Do not sign a new one; use `qledger transfer --resend {name}`");
            Ok(None)
        }
    }
}

/// Signs with the key file, or on a devnet without one, with the account's test key. The sender and its key are checked
/// against a proof first, because after sending, a refusal leaves the outcome unknown.
pub async fn sign_action(
    client: &Client,
    from: AccountId,
    key_path: Option<&Path>,
    action: Action,
) -> Result<Transaction> {
    let key = key_path.map(open_key).transpose()?;
    if key.is_none() {
        require_test_keys(client)?;
    }
    let (account, chain_id) = (client.get_account(from).await?, client.get_chain_id());
    let build_body =
        |key| TransactionBody::new(from, key, action, Reference(rand::random()), account.height + DEFAULT_LIFETIME);
    let transaction = match key {
        Some(key) => build_body(key.get_public_key()).try_sign(&chain_id, &*key)?,
        None => qledger_load::keys::sign_body(&chain_id, build_body(PublicKey::ZERO)),
    };
    let (actual, expected, height) = (transaction.body.key, account.key, account.height);
    ensure!(
        actual == expected,
        "the signing key is {actual}, but account {from} has key {expected} at height {height}"
    );
    Ok(transaction)
}

pub fn require_test_keys(client: &Client) -> Result<()> {
    let network_name = &client.get_genesis().network_name;
    ensure!(network_name == NETWORK_NAME, "--key FILE is required, because network {network_name:?} is no devnet");
    Ok(())
}

/// Keeps the signed bytes until the outcome is known, so that an interrupted transfer can be sent again.
pub fn store_transaction(client: &Client, transaction: &Transaction) -> Result<PathBuf> {
    let id = transaction.body.compute_id(&client.get_chain_id());
    let directory = client.get_state_directory().context("the client has no state directory")?;
    let path = directory.join(format!("transfer-{id}.json"));
    let bytes = serde_json::to_vec(&TransactionRequest::from_transaction(client.get_chain_id(), transaction)?)?;
    qledger_files::write_atomically(&path, &bytes)
        .with_context(|| format!("nothing was sent: cannot write {}", path.display()))?;
    Ok(path)
}

fn load_transaction(client: &Client, path: &Path) -> Result<Transaction> {
    let request: TransactionRequest = read_json(path)?;
    check_chain_id(path, request.chain_id, client.get_chain_id())?;
    Ok(request.to_transaction()?)
}

/// An earlier proof may be replaced, because an archive node can serve it again.
pub fn prepare_proof_file(path: &Path) -> Result<OutputFile> {
    OutputFile::prepare_json(path, |_: ReceiptProof| true)
}

pub async fn save_proof(client: &Client, receipt: &ReceiptView, file: &OutputFile) -> Result<()> {
    file.write_json(&client.get_receipt_proof(&receipt.id).await?.context("no node serves its proof")?)
}

pub fn print_receipt(receipt: &ReceiptView, elapsed: Duration) {
    let ReceiptView { id, height, index, from, amount, .. } = receipt;
    let outcome = receipt.reason.as_ref().map_or("settled".into(), |reason| format!("rejected ({reason})"));
    print_line!("{outcome} in block {height} at index {index}, after {:.2} s", elapsed.as_secs_f64());
    print_line!("  id      {id}");
    print_line!("  amount  {amount}");
    for (label, account, balance) in
        [("from", Some(*from), receipt.from_balance), ("to", receipt.to, receipt.to_balance)]
    {
        match account {
            Some(account) if receipt.reason.is_none() => {
                print_line!("  {label:<7} account {account}, balance {balance}")
            }
            Some(account) => print_line!("  {label:<7} account {account}"),
            None => {}
        }
    }
    print_line!("  The receipt is verified against the certificate of block {height}.");
}
