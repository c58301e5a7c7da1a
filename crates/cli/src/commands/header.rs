//! `qledger header`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use qledger_types::Height;

use crate::connection::{NetworkArguments, run_async};
use crate::output::print_line;
use crate::trust::{convert_header, read_with_halt_fallback};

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
    let header = run_async(async { Ok(read_with_halt_fallback(&client, fetch_header).await?) })?;
    print_line!("{}", convert_header(&header));
    Ok(ExitCode::SUCCESS)
}
