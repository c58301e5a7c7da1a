//! `qledger gateway`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use qledger_gateway::{Config, run_gateway};
use qledger_node::key_file::open_key;

use crate::files::read_genesis;

#[derive(clap::Args)]
pub struct Arguments {
    /// The gateway's TOML file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let config = Config::load(&arguments.config)?;
    let genesis = read_genesis(&config.network.genesis)?;
    let _log_guard = qledger_node::install_subscriber(&Default::default());
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(run_gateway(config, genesis, open_key));
    runtime.shutdown_background();
    result.map(|()| ExitCode::SUCCESS)
}
