//! `qledger header`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use qledger_types::Height;

use crate::connection::{NetworkArguments, run_async};
use crate::output::print_line;
use crate::staleness::StalenessArguments;
use crate::trust::convert_header;

#[derive(clap::Args)]
pub struct Arguments {
    /// The block's height [default: the latest]
    height: Option<Height>,
    /// How long to try, in seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    timeout: u32,
    #[command(flatten)]
    staleness: StalenessArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let client = arguments.network.build_client(Duration::from_secs(arguments.timeout.into()))?;
    let client = arguments.staleness.configure_client(client);
    let header = run_async(async {
        if let Some(height) = arguments.height {
            return Ok(client.get_header(height).await?);
        }
        let header = client.get_latest_header().await?;
        arguments.staleness.report_age(&client, header.height).await.map(|_| header)
    })?;
    print_line!("{}", convert_header(&header));
    Ok(ExitCode::SUCCESS)
}
