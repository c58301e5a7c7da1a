//! `qledger fund` and `qledger defund`.

use std::process::ExitCode;

use anyhow::Result;
use qledger_schema::Amount;
use qledger_types::{AccountId, Action};

use crate::sending::{SendOptions, send_action};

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

pub fn run_fund(Arguments { account, from, amount, options }: Arguments) -> Result<ExitCode> {
    send_action(from, Action::Fund { to: account, amount: amount.0 }, &options)
}

pub fn run_defund(Arguments { account, from, amount, options }: Arguments) -> Result<ExitCode> {
    send_action(from, Action::Defund { to: account, amount: amount.0 }, &options)
}
