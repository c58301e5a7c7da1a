//! `qledger message` and `qledger return`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Error, Result, ensure};
use qledger_client::{Client, build_return, check_return};
use qledger_schema::{Amount, PaymentView, ReceiptView};
use qledger_types::{Hash, MessageHash, TransactionId, TransactionKind};

use crate::connection::{NetworkArguments, run_async};
use crate::output::{print_json, print_line};
use crate::payment_text::print_public_view;
use crate::sending::{SendOptions, mark_unknown, send_action};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a message's salt and its hash for --message-hash. Keep the salt with the message
    Hash {
        file: PathBuf,
        /// 64 hexadecimal digits [default: random]
        #[arg(long, value_name = "HEX")]
        salt: Option<Hash>,
        /// Print both as JSON
        #[arg(long)]
        json: bool,
    },
    /// Prove that a transaction commits to a message; exits with 0 only if it does and has settled
    Verify {
        /// The transaction id
        id: TransactionId,
        file: PathBuf,
        #[arg(long, value_name = "HEX")]
        salt: Hash,
        /// How long to try, in seconds
        #[arg(long, value_name = "SECONDS", default_value_t = 30)]
        timeout: u32,
        #[command(flatten)]
        network: Box<NetworkArguments>,
    },
}

#[derive(clap::Args)]
pub struct MessageOption {
    /// Commit to a message, by the hash from `qledger message hash`
    #[arg(long, value_name = "HEX")]
    message_hash: Option<MessageHash>,
}

impl MessageOption {
    pub fn get_hash(&self) -> MessageHash {
        self.message_hash.unwrap_or(MessageHash::ZERO)
    }
}

#[derive(clap::Args)]
pub struct ReturnArguments {
    /// The transaction id of a settled transfer, post or leg. Its recipient sends the return
    id: TransactionId,
    /// At most the payment's amount. The ledger does not add up several returns of one payment
    #[arg(long)]
    amount: Amount,
    #[command(flatten)]
    message: MessageOption,
    #[command(flatten)]
    options: SendOptions,
}

fn compute_message_hash(path: &Path, salt: &Hash) -> Result<MessageHash> {
    let message = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(MessageHash::from_message(&salt.0, &message))
}

async fn fetch_receipt(client: &Client, id: &TransactionId) -> Result<ReceiptView> {
    Ok(client.find_receipt(id).await?.map_err(Error::msg)?.receipt)
}

pub fn run_command(command: Command) -> Result<ExitCode> {
    match command {
        Command::Hash { file, salt, json } => {
            let salt = salt.unwrap_or_else(|| Hash(rand::random()));
            let message_hash = compute_message_hash(&file, &salt)?;
            if json {
                print_json(&serde_json::json!({"salt": salt, "message_hash": message_hash}))?;
            } else {
                print_line!("salt {salt}\nmessage_hash {message_hash}");
            }
        }
        Command::Verify { id, file, salt, timeout, network } => {
            let message_hash = compute_message_hash(&file, &salt)?;
            let client = network.build_client(Duration::from_secs(timeout.into()))?;
            run_async(verify_message(&client, &id, message_hash))?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

async fn verify_message(client: &Client, id: &TransactionId, message_hash: MessageHash) -> Result<()> {
    let receipt = fetch_receipt(client, id).await?;
    let has_message = match receipt.created_ms.filter(|_| receipt.kind == TransactionKind::Leg) {
        Some(created_ms) => receipt.reference == message_hash.compute_leg_reference(created_ms),
        None => client.get_body(&receipt).await?.parse_action()?.get_message_hash() == Some(message_hash),
    };
    ensure!(has_message, "the transaction does not commit to this message with this salt");
    print_public_view(&PaymentView::new(&receipt, None));
    ensure!(receipt.reason.is_none(), "the transaction commits to the message, but was rejected");
    print_line!("It commits to the message.");
    Ok(())
}

pub fn run_return(ReturnArguments { id, amount, message, options }: ReturnArguments) -> Result<ExitCode> {
    let prepare_return = async {
        let payment = fetch_receipt(&options.result.build_client()?, &id).await?;
        let action = build_return(&payment, amount.0, message.get_hash())?;
        Ok((payment.to.context("the payment has no recipient")?, action))
    };
    let (from, action) = mark_unknown(run_async(prepare_return))?;
    send_action(from, action, &options)
}

/// Proves the payment that the return `receipt` names, and says whether the link is valid (O16).
pub async fn describe_link(client: &Client, receipt: &ReceiptView) -> Result<String> {
    let position = client.get_body(receipt).await?.parse_action()?.get_returned_payment();
    let payment = client.get_receipt(position.context("the transaction is no return")?).await?;
    Ok(match check_return(receipt, &payment) {
        Ok(()) => format!("It returns {} of the {} that {} paid.", receipt.amount, payment.amount, payment.id),
        Err(error) => format!("Its link is invalid: {error}."),
    })
}
