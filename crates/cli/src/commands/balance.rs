//! `qledger balance`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use qledger_schema::{AccountView, Frozen};
use qledger_types::AccountId;

use crate::connection::{NetworkArguments, run_async};
use crate::output::{print_json, print_line, print_progress};

#[derive(clap::Args)]
pub struct Arguments {
    /// The account id
    account: AccountId,
    /// How long to try, in seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    timeout: u32,
    /// Print the account and its proof as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(serde::Serialize)]
struct Document<'a> {
    #[serde(flatten)]
    account: &'a AccountView,
    is_held_proved: bool,
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let client = arguments.network.build_client(Duration::from_secs(arguments.timeout.into()))?;
    let account = run_async(async { Ok(client.get_account(arguments.account).await?) })?;
    if arguments.json {
        print_json(&Document { account: &account, is_held_proved: false })?;
    } else {
        let AccountView { id, balance, entry_count, height, .. } = account;
        print_line!("account {id}: balance {balance}, entry count {entry_count}, verified at height {height}");
        match account.frozen.unwrap_or_default() {
            Frozen { debits: true, credits: true } => print_line!("  frozen: debits and credits"),
            Frozen { debits: true, credits: false } => print_line!("  frozen: debits"),
            Frozen { debits: false, credits: true } => print_line!("  frozen: credits"),
            Frozen { debits: false, credits: false } => {}
        }
        match account.held {
            Some(held) if held.0 > 0 => print_line!("  held {held} in addition, as the node reports"),
            None if client.get_window().is_ok() => {
                print_progress!("The held amount is unknown: no two listed nodes reported the same.")
            }
            _ => {}
        }
    }
    Ok(ExitCode::SUCCESS)
}
