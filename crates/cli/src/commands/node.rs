//! `qledger node`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use qledger_node::Config;
use qledger_node::admin::AdminClient;
use qledger_node::key_file::read_key;
use qledger_types::{Rejoin, SecretKey, Signable};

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
    /// Let a validator that lost its disk vote during a halt, although some validators have not answered it
    ///
    /// Until the next block, the validator counts as Byzantine stake. See docs/halt-runbook.md.
    Rejoin {
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        #[arg(long, value_name = "FILE")]
        operator_key: PathBuf,
    },
}

pub fn run_command(command: Command) -> Result<ExitCode> {
    match command {
        Command::Run { config } => qledger_node::run(Config::load(&config)?)?,
        Command::Check { config } => {
            Config::load(&config)?.check_files()?;
            print_line!("{} is valid", config.display());
        }
        Command::Rejoin { config, operator_key } => permit_rejoin(&Config::load(&config)?, &read_key(&operator_key)?)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn permit_rejoin(config: &Config, operator_key: &SecretKey) -> Result<()> {
    let admin = AdminClient::new(&config.data_dir);
    let status = admin.get_status()?;
    let (validator, height) = (status.validator.context("the node is no validator")?, status.height + 1);
    ensure!(status.is_abstaining, "validator {validator} is not abstaining, so it needs no rejoin");
    admin.submit_rejoin(Rejoin { validator, height }.sign(&status.chain_id, operator_key))?;
    print_line!("Validator {validator} may vote at height {height}, once over 2/3 of the stake has answered it");
    Ok(())
}
