//! `qledger guard`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Result, ensure};
use qledger_execution::{Program, check_guard_conformance};

use crate::output::{convert_to_exit_code, print_line};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run the built-in guard on standard input and output, as a node or signer does
    Run,
    /// Replay the conformance vectors against a guard program
    Check {
        /// The program
        path: PathBuf,
        /// The program's arguments
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        arguments: Vec<String>,
    },
}

pub fn resolve_program(path: &Path, arguments: Vec<String>) -> Result<Program> {
    ensure!(path.is_file(), "guard program {} is not a file", path.display());
    Ok(Program { path: std::path::absolute(path)?, arguments })
}

pub fn run_command(command: Command) -> Result<ExitCode> {
    let Command::Check { path, arguments } = command else { return Ok(qledger_guard::run()) };
    let outcomes = check_guard_conformance(&resolve_program(&path, arguments)?);
    for (name, outcome) in &outcomes {
        outcome.as_ref().err().iter().for_each(|error| print_line!("FAILED {name}: {error:#}"));
    }
    let passed_count = outcomes.iter().filter(|(_, outcome)| outcome.is_ok()).count();
    print_line!("{passed_count} of {} vectors passed", outcomes.len());
    Ok(convert_to_exit_code(passed_count == outcomes.len()))
}
