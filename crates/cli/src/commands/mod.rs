//! One module per command.

mod balance;
mod bench;
mod devnet;
mod executor;
mod node;
mod status;
mod swap;
mod transfer;

use std::process::ExitCode;

use anyhow::Result;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a test network on this machine
    Devnet(devnet::Arguments),
    /// Send a transfer and wait for its verified receipt
    Transfer(transfer::Arguments),
    /// Show an account's verified balance
    Balance(balance::Arguments),
    /// Show the state of each node, and explain a halt
    Status(status::Arguments),
    /// Send open-loop load to a test network, and check every receipt
    Bench(bench::Arguments),
    /// Replace the executor of running validators
    Swap(swap::Arguments),
    /// Run a validator or an observer
    #[command(subcommand)]
    Node(node::Command),
    /// Run or check an executor
    #[command(subcommand)]
    Executor(executor::Command),
}

pub fn run_command(command: Command) -> Result<ExitCode> {
    match command {
        Command::Devnet(arguments) => devnet::run_command(arguments),
        Command::Transfer(arguments) => transfer::run_command(arguments),
        Command::Balance(arguments) => balance::run_command(arguments),
        Command::Status(arguments) => status::run_command(arguments),
        Command::Bench(arguments) => bench::run_command(arguments),
        Command::Swap(arguments) => swap::run_command(arguments),
        Command::Node(command) => node::run_command(command),
        Command::Executor(command) => executor::run_command(command),
    }
}
