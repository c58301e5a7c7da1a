//! `qledger hold`.

use std::process::ExitCode;

use anyhow::Result;
use qledger_client::{OrderEvidence, decide_outcome};
use qledger_schema::Amount;
use qledger_types::{AccountId, Action, Reference};

use crate::connection::run_async;
use crate::sending::{Report, SendOptions, decide_action, mark_unknown, parse_time_ms, send_action};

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
        Command::Create { from, to, amount, expires_ms, options } => {
            send_action(from, Action::Hold { to, amount: amount.0, expires_ms: expires_ms.unwrap_or(0) }, &options)
        }
        Command::Post { amount, release } => {
            release.send_release(Action::Post { hold_reference: release.hold_reference, amount: amount.0 })
        }
        Command::Void(release) => release.send_release(Action::Void { hold_reference: release.hold_reference }),
    }
}

impl ReleaseArguments {
    /// Without a reference, the hold names the order (W9).
    fn send_release(&self, action: Action) -> Result<ExitCode> {
        if self.options.payment.reference.is_some() {
            return send_action(self.from, action, &self.options);
        }
        let report = Report::prepare_output(&self.options.result)?;
        let client = mark_unknown(self.options.result.build_client())?;
        let decide_release = async {
            // The survey's wait for a silent node must not use the lookup's time. The next steps report its errors.
            let _ = client.get_signing_height().await;
            // A hold is released once, so sending is safe even if this lookup misses the release.
            let lookup = client.find_claimed_release(self.from, action);
            let lookup_timeout = self.options.result.get_timeout() / 2;
            let release = tokio::time::timeout(lookup_timeout, lookup).await.unwrap_or(Ok(Vec::new()))?;
            match decide_outcome(action, OrderEvidence { release: &release, ..Default::default() }) {
                first if first.is_settled() => Ok((first, String::new())),
                _ => mark_unknown(decide_action(&client, self.from, action, &self.options).await),
            }
        };
        run_async(async {
            let (outcome, advice) = client.limit_call(decide_release).await?;
            report.write_outcome(&client, &outcome, &advice).await
        })
    }
}
