//! The `qledger` command: node, executors, devnet, client and benchmark.

mod commands;
mod connection;
mod files;
mod output;
mod signals;
mod table;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser};

#[derive(Parser)]
#[command(version, about)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

fn parse_arguments() -> Cli {
    let mut command = Cli::command();
    if std::env::args_os().any(|argument| argument.to_string_lossy().split('=').next() == Some("--devnet")) {
        command = connection::remove_network_variables(command);
    }
    Cli::from_arg_matches(&command.get_matches()).unwrap_or_else(|error| error.exit())
}

fn main() -> ExitCode {
    commands::run_command(parse_arguments().command).unwrap_or_else(|error| {
        output::print_progress!("error: {error:#}");
        ExitCode::FAILURE
    })
}

#[cfg(test)]
mod tests {
    #[test]
    fn argument_definitions_are_consistent() {
        <super::Cli as clap::CommandFactory>::command().debug_assert();
    }
}
