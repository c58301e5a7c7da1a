//! The `qledger` command: node, executors, devnet, client and benchmark.

mod commands;
mod connection;
mod files;
mod output;
mod signals;
mod table;

use std::process::ExitCode;

use clap::Parser;

#[derive(Parser)]
#[command(version, about)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    commands::run_command(Cli::parse().command).unwrap_or_else(|error| {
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
