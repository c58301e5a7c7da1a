//! The `qledger` command: node, executors, devnet, client and benchmark.

mod commands;
mod connection;
mod files;
mod halt_report;
mod output;
mod output_file;
mod payment_text;
mod sending;
mod signals;
mod staleness;
mod table;
mod trust;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser};

#[derive(Parser)]
#[command(version = concat!(env!("CARGO_PKG_VERSION"), " (commit ", env!("QLEDGER_COMMIT"), ")"), about)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

fn parse_arguments() -> Result<Cli, clap::Error> {
    let mut command = Cli::command();
    if std::env::args_os().any(|argument| argument.to_string_lossy().split('=').next() == Some("--devnet")) {
        command = connection::remove_network_variables(command);
    }
    Cli::from_arg_matches(&command.try_get_matches()?)
}

fn main() -> ExitCode {
    qledger_node::set_build_commit(env!("QLEDGER_COMMIT"));
    output::finish_command(match parse_arguments() {
        Ok(arguments) => commands::run_command(arguments.command),
        Err(error) if error.use_stderr() => {
            output::print_progress!("{}", error.to_string().trim_end());
            Ok(output::USAGE_ERROR_STATUS.into())
        }
        Err(help) => {
            output::check_stdout_write(help.print());
            Ok(ExitCode::SUCCESS)
        }
    })
}

#[cfg(test)]
mod tests {
    #[test]
    fn argument_definitions_are_consistent() {
        <super::Cli as clap::CommandFactory>::command().debug_assert();
    }
}
