//! `qledger node`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use qledger_node::Config;

use crate::output::print_line;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run the node until SIGINT or SIGTERM
    Run {
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Check a configuration and the files it names, without starting anything
    Check {
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

pub fn run_command(command: Command) -> Result<ExitCode> {
    match command {
        Command::Run { config } => qledger_node::run(Config::load(&config)?)?,
        Command::Check { config } => {
            Config::load(&config)?.check_files()?;
            print_line!("{} is valid", config.display());
        }
    }
    Ok(ExitCode::SUCCESS)
}
