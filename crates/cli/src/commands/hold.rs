//! `qledger hold`.

use std::process::ExitCode;

use anyhow::Result;
use qledger_schema::Amount;
use qledger_types::{AccountId, Action, Reference};

use super::message::MessageOption;
use crate::sending::{SendOptions, parse_time_ms, send_action};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Reserve an amount for a recipient. The reference of this transaction names the hold
    Create {
        /// The payer's account id
        #[arg(long, value_name = "ACCOUNT")]
        from: AccountId,
        /// The recipient's account id
        #[arg(long, value_name = "ACCOUNT")]
        to: AccountId,
        /// A whole number of the smallest currency unit
        #[arg(long)]
        amount: Amount,
        /// After this block time the amount returns to the payer, such as 2027-01-31T16:00:00Z [default: never]
        #[arg(long = "expires", value_name = "TIME", value_parser = parse_time_ms)]
        expires_ms: Option<u64>,
        #[command(flatten)]
        message: MessageOption,
        #[command(flatten)]
        options: SendOptions,
    },
    /// Pay all or part of a hold, and return the rest. Only the payer can
    Post {
        /// At most the hold's amount
        #[arg(long)]
        amount: Amount,
        #[command(flatten)]
        release: ReleaseArguments,
    },
    /// Return a hold's whole amount. Only the payer can
    Void(ReleaseArguments),
}

#[derive(clap::Args)]
pub struct ReleaseArguments {
    /// The reference of the transaction that created the hold
    #[arg(value_parser = Reference::parse_text)]
    hold_reference: Reference,
    /// The payer's account id
    #[arg(long, value_name = "ACCOUNT")]
    from: AccountId,
    #[command(flatten)]
    options: SendOptions,
}

pub fn run_command(command: Command) -> Result<ExitCode> {
    match command {
        Command::Create { from, to, amount, expires_ms, message, options } => {
            let (expires_ms, message_hash) = (expires_ms.unwrap_or(0), message.get_hash());
            send_action(from, Action::Hold { to, amount: amount.0, expires_ms, message_hash }, &options)
        }
        Command::Post { amount, release: ReleaseArguments { hold_reference, from, options } } => {
            send_action(from, Action::Post { hold_reference, amount: amount.0 }, &options)
        }
        Command::Void(ReleaseArguments { hold_reference, from, options }) => {
            send_action(from, Action::Void { hold_reference }, &options)
        }
    }
}
