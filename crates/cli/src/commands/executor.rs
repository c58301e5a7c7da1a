//! `qledger executor`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use qledger_execution::{Program, check_conformance};
use qledger_types::RULE_VERSION;

use crate::output::{convert_to_exit_code, print_line};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a built-in executor on standard input and output, as the node does
    Run { name: BuiltInExecutor },
    /// Replay the conformance vectors against an executor program
    Check {
        /// The program
        path: PathBuf,
        /// The program's arguments
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        arguments: Vec<String>,
    },
}

#[derive(Clone, Copy, ValueEnum)]
pub enum BuiltInExecutor {
    Flat,
    Sharded,
    Paged,
    Tree,
}

impl BuiltInExecutor {
    pub fn get_name(self) -> String {
        self.to_possible_value().expect("no variant is skipped").get_name().into()
    }

    pub fn build_program(self) -> Result<Program> {
        Ok(Program::from_binary(std::env::current_exe()?, &self.get_name()))
    }
}

/// Makes `path` absolute, because the node that runs it has another working directory.
pub fn resolve_program(path: &Path, arguments: Vec<String>) -> Result<Program> {
    ensure!(path.is_file(), "executor program {} is not a file", path.display());
    Ok(Program { path: std::path::absolute(path)?, arguments })
}

pub fn run_command(command: Command) -> Result<ExitCode> {
    match command {
        Command::Run { name: BuiltInExecutor::Flat } => Ok(qledger_executor_flat::run()),
        Command::Run { name: BuiltInExecutor::Sharded } => Ok(qledger_executor_sharded::run()),
        Command::Run { name: BuiltInExecutor::Paged } => Ok(qledger_executor_paged::run()),
        Command::Run { name: BuiltInExecutor::Tree } => Ok(qledger_executor_tree::run()),
        Command::Check { path, arguments } => {
            let outcomes = check_conformance(&resolve_program(&path, arguments)?);
            for outcome in &outcomes {
                outcome.failure.iter().for_each(|failure| print_line!("FAILED {}: {failure}", outcome.name));
            }
            let passed_count = outcomes.iter().filter(|outcome| outcome.failure.is_none()).count();
            print_line!("{passed_count} of {} vectors passed", outcomes.len());
            let tested_version = outcomes.iter().map(|outcome| outcome.rule_version).max().unwrap_or(RULE_VERSION);
            if passed_count == outcomes.len() && tested_version < RULE_VERSION {
                print_line!(
                    "The program implements only rule version {tested_version} of {RULE_VERSION}. The later versions' \
                     vectors were skipped, and a node whose chain has a later version refuses the program."
                );
            }
            Ok(convert_to_exit_code(passed_count == outcomes.len()))
        }
    }
}
