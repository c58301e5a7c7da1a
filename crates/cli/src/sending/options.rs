//! The options that the sending commands share.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use qledger_client::Client;
use qledger_types::Reference;

use crate::connection::NetworkArguments;
use crate::output::{ExitStatusContext, USAGE_ERROR_STATUS};

#[derive(clap::Args)]
pub struct PaymentOptions {
    /// The sender's key file. A devnet's accounts need none
    #[arg(long, value_name = "FILE")]
    pub key: Option<PathBuf>,
    /// Your own id for this order. A repeat returns the first receipt [default: a new UUIDv7]
    #[arg(long, value_name = "HEX|UUID", value_parser = Reference::parse_text)]
    pub reference: Option<Reference>,
    /// When the order was created, such as 2027-01-31T09:00:00Z. Give the same time in every retry [default: the time in
    /// a UUIDv7 reference]
    #[arg(long = "created-at", value_name = "TIME", value_parser = parse_current_time, requires = "reference")]
    pub created_at_ms: Option<u64>,
    /// The latest block time at which it can settle, such as 2027-01-31T16:00:00Z
    #[arg(long = "deadline", value_name = "TIME", value_parser = parse_time_ms)]
    pub deadline_ms: Option<u64>,
}

#[derive(clap::Args)]
pub struct ResultOptions {
    /// Save the receipt with its proof, or the proof that the order expired, for offline verification
    #[arg(long, value_name = "FILE")]
    pub receipt: Option<PathBuf>,
    /// How long to wait for the result, in seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    pub timeout: u32,
    /// Print the receipt as JSON
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    pub network: NetworkArguments,
}

#[derive(clap::Args)]
pub struct SendOptions {
    #[command(flatten)]
    pub payment: PaymentOptions,
    #[command(flatten)]
    pub result: ResultOptions,
}

impl ResultOptions {
    pub fn get_timeout(&self) -> Duration {
        Duration::from_secs(self.timeout.into())
    }

    pub fn build_client(&self) -> Result<Client> {
        self.network.build_client(self.get_timeout())
    }
}

/// Converts a time with an offset to Unix milliseconds. The result is not 0, which stands for no time.
pub fn parse_time_ms(text: &str) -> Result<u64> {
    let time_ms = text.parse::<jiff::Timestamp>()?.as_millisecond();
    u64::try_from(time_ms).ok().filter(|time_ms| *time_ms > 0).context("expected a time after 1970-01-01T00:00:00Z")
}

/// Like [`parse_time_ms`], for an order that is sent at once.
pub fn parse_current_time(text: &str) -> Result<u64> {
    let time_ms = parse_time_ms(text)?;
    qledger_client::check_creation_time(time_ms)?;
    Ok(time_ms)
}

/// The creation time of the order that the command line names (O2).
pub fn require_creation_time(reference: Reference, created_at_ms: Option<u64>) -> Result<u64> {
    (created_at_ms.or(qledger_client::get_reference_time(reference)))
        .with_context(|| {
            format!("reference {reference} is no UUIDv7, so give --created-at, with the same time in every retry")
        })
        .with_exit_status(USAGE_ERROR_STATUS, "nothing was signed")
}
