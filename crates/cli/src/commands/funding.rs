//! `qledger fund`, `qledger defund` and `qledger credit`.

use std::process::ExitCode;

use anyhow::Result;
use qledger_schema::Amount;
use qledger_types::{AccountId, Action};

use crate::sending::{SendOptions, parse_time_ms, send_action};

#[derive(clap::Args)]
pub struct Arguments {
    /// The account whose balance changes. It must belong to a member
    account: AccountId,
    /// The issuer's account id
    #[arg(long, value_name = "ACCOUNT")]
    from: AccountId,
    /// A whole number of the smallest currency unit
    #[arg(long)]
    amount: Amount,
    #[command(flatten)]
    options: SendOptions,
}

#[derive(clap::Args)]
pub struct CreditArguments {
    /// The account that may use the credit. It must belong to a member
    account: AccountId,
    /// The account id of the issuer of its asset
    #[arg(long, value_name = "ACCOUNT")]
    from: AccountId,
    /// The new limit. A lower one takes back what the balance allows, and locks the rest; 0 ends the credit
    #[arg(long)]
    limit: Amount,
    /// After this block time the limit counts as 0, such as 2027-01-31T17:00:00Z [default: never]
    #[arg(long = "expires", value_name = "TIME", value_parser = parse_time_ms)]
    expires_ms: Option<u64>,
    #[command(flatten)]
    options: SendOptions,
}

pub fn run_credit(CreditArguments { account, from, limit, expires_ms, options }: CreditArguments) -> Result<ExitCode> {
    send_action(from, Action::SetCredit { to: account, limit: limit.0, expires_ms: expires_ms.unwrap_or(0) }, &options)
}

pub fn run_fund(Arguments { account, from, amount, options }: Arguments) -> Result<ExitCode> {
    send_action(from, Action::Fund { to: account, amount: amount.0 }, &options)
}

pub fn run_defund(Arguments { account, from, amount, options }: Arguments) -> Result<ExitCode> {
    send_action(from, Action::Defund { to: account, amount: amount.0 }, &options)
}
