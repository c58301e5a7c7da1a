//! `qledger header`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use qledger_client::{Client, ClientError};
use qledger_types::Height;

use crate::connection::{NetworkArguments, run_async};
use crate::output::{print_line, print_progress};
use crate::trust::convert_header;

const REPORT_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Arguments {
    /// The block's height [default: the latest]
    height: Option<Height>,
    /// How long to try, in seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    timeout: u32,
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let client = arguments.network.build_client(Duration::from_secs(arguments.timeout.into()))?;
    let fetch_header = async || match arguments.height {
        Some(height) => client.get_header(height).await,
        None => client.get_latest_header().await,
    };
    let header = run_async(async {
        match fetch_header().await {
            Err(error) if is_read_barrier_blocked(&client, &error).await => {
                // It verifies a header without the barrier. Later reads have that height as `min_height`, and need none.
                client.get_recent_membership().await?;
                let header = fetch_header().await?;
                print_progress!(
                    "warning: no supermajority confirms that the listed nodes are current, so a later block may exist"
                );
                Ok(header)
            }
            result => Ok(result?),
        }
    })?;
    print_line!("{}", convert_header(&header));
    Ok(ExitCode::SUCCESS)
}

/// Whether a node answers, but the first read of a client without a stored header fails, as in a halt.
async fn is_read_barrier_blocked(client: &Client, error: &ClientError) -> bool {
    error.is_retryable()
        && client.get_verified_height() == 0
        && matches!(tokio::time::timeout(REPORT_TIMEOUT, client.get_halt_report()).await, Ok(Ok(_)))
}
