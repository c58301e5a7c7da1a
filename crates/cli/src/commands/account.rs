//! `qledger account`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use qledger_schema::Amount;
use qledger_types::{AccountId, Action, PublicKey};

use super::key::parse_public_key;
use super::transfer::{print_receipt, sign_action, store_transaction, submit_stored};
use crate::connection::{NetworkArguments, run_async};
use crate::output::{UNKNOWN_OUTCOME_STATUS, convert_to_exit_code, print_json, print_line};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Open an account, funded by an existing one
    Open {
        /// The funding account
        #[arg(long, value_name = "ACCOUNT")]
        from: AccountId,
        /// The opening balance, at least 1
        #[arg(long)]
        amount: Amount,
        #[command(flatten)]
        options: Options,
    },
    /// Replace an account's key. Pending transactions that the old key signed are then rejected
    RotateKey {
        account: AccountId,
        #[command(flatten)]
        options: Options,
    },
}

#[derive(clap::Args)]
pub struct Options {
    /// The new key: a key file, or a public key in hexadecimal
    #[arg(long, value_name = "KEY", value_parser = parse_public_key)]
    new_key: PublicKey,
    /// The key file of the existing account. A devnet's accounts need none
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// How long to wait for the result, in seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    timeout: u32,
    /// Print the receipt as JSON; `to` is the id of an opened account
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn run_command(command: Command) -> Result<ExitCode> {
    let (from, action, options) = match command {
        Command::Open { from, amount, options } => {
            (from, Action::OpenAccount { key: options.new_key, amount: amount.0 }, options)
        }
        Command::RotateKey { account, options } => (account, Action::RotateKey { key: options.new_key }, options),
    };
    let (client, start) = (options.network.build_client(Duration::from_secs(options.timeout.into()))?, Instant::now());
    let receipt = run_async(async {
        let transaction =
            sign_action(&client, from, options.key.as_deref(), action).await.context("nothing was sent")?;
        submit_stored(&client, &transaction, &store_transaction(&client, &transaction)?, true).await
    })?;
    let Some(receipt) = receipt else { return Ok(UNKNOWN_OUTCOME_STATUS.into()) };
    if options.json {
        print_json(&receipt)?;
    } else {
        print_receipt(&receipt, start.elapsed());
        if receipt.reason.is_none() {
            print_line!("Account {} now has key {}", receipt.to.unwrap_or(from), options.new_key);
        }
    }
    Ok(convert_to_exit_code(receipt.reason.is_none()))
}
