//! `qledger balance`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use qledger_schema::{AccountView, CreditView, Frozen};
use qledger_types::AccountId;

use crate::connection::{NetworkArguments, run_async};
use crate::output::{print_json, print_line, print_progress};
use crate::sending::format_time;
use crate::staleness::StalenessArguments;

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
    staleness: StalenessArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(serde::Serialize)]
struct Document<'a> {
    #[serde(flatten)]
    account: &'a AccountView,
    is_held_proved: bool,
    /// Only with `--allow-stale`.
    #[serde(skip_serializing_if = "Option::is_none")]
    age_ms: Option<u64>,
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let client = arguments.network.build_client(Duration::from_secs(arguments.timeout.into()))?;
    let client = arguments.staleness.configure_client(client);
    let (account, time_ms, age_ms) = run_async(async {
        let account = client.get_account(arguments.account).await?;
        let time_ms = if account.credit.is_some() { client.get_header(account.height).await?.time_ms } else { 0 };
        let age = arguments.staleness.report_age(&client, account.height).await?;
        Ok((account, time_ms, age.map(|age| age.as_millis() as u64)))
    })?;
    if arguments.json {
        print_json(&Document { account: &account, is_held_proved: false, age_ms })?;
    } else {
        let AccountView { id, balance, entry_count, height, .. } = account;
        print_line!("account {id}: balance {balance}, entry count {entry_count}, verified at height {height}");
        if account.asset != 0 {
            print_line!("  asset {}", account.asset);
        }
        if let Some(CreditView { limit, granted, expires_ms }) = account.credit {
            let expiry = if expires_ms == 0 { String::new() } else { format!(" until {}", format_time(expires_ms)) };
            let spendable = account.compute_spendable_amount(time_ms);
            print_line!(
                "  credit limit {limit}{expiry}; the balance includes {granted} of credit, and {spendable} can be spent"
            );
        }
        match account.frozen.unwrap_or_default() {
            Frozen { debits: true, credits: true } => print_line!("  frozen: debits and credits"),
            Frozen { debits: true, credits: false } => print_line!("  frozen: debits"),
            Frozen { debits: false, credits: true } => print_line!("  frozen: credits"),
            Frozen { debits: false, credits: false } => {}
        }
        match account.held {
            Some(held) if held.0 > 0 => print_line!("  held {held} in addition, as the node reports"),
            None if client.get_rule_version() > 1 => {
                print_progress!("The held amount is unknown: no two listed nodes reported the same.")
            }
            _ => {}
        }
    }
    Ok(ExitCode::SUCCESS)
}
