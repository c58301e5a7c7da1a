//! One module per command.

mod account;
mod audit;
mod balance;
mod bench;
mod cutoff;
mod devnet;
mod dispute;
mod evidence;
mod executor;
mod funding;
mod gateway;
mod genesis;
mod group;
mod guard;
mod header;
mod hold;
mod key;
mod membership;
mod message;
mod node;
mod pay;
mod quorum;
mod receipt;
mod reference;
mod restart;
mod signer;
mod statement;
mod status;
mod swap;
mod transfer;
mod verify;

use std::process::ExitCode;

use anyhow::Result;

use crate::output::default_to_unknown;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a test network on this machine
    Devnet(devnet::Arguments),
    /// Send a transfer and wait for its verified receipt
    Transfer(transfer::Arguments),
    /// Return all or part of a received payment, with a link to it
    Return(message::ReturnArguments),
    /// Hash a payment's message, or prove that a payment commits to it
    #[command(subcommand)]
    Message(message::Command),
    /// Pay every row of a CSV file; running it again pays nobody twice
    Pay(pay::Arguments),
    /// Find a payment by its reference; exits with 0 only if it settled
    Payment(reference::PaymentArguments),
    /// Decide a payment in doubt; exits with 0 only if it did not settle and now cannot
    Cancel(reference::CancelArguments),
    /// Reserve an amount, and later pay or return it
    #[command(subcommand)]
    Hold(hold::Command),
    /// Settle transfers together or not at all
    #[command(subcommand)]
    Group(group::Command),
    /// As the issuer, add money to a member's account
    Fund(funding::Arguments),
    /// As the issuer, remove money from a member's account
    Defund(funding::Arguments),
    /// As the issuer, set the credit limit of a member's account
    Credit(funding::CreditArguments),
    /// Run a member bank's gateway for JSON and ISO 20022 payments
    Gateway(gateway::Arguments),
    /// Show an account's verified balance
    Balance(balance::Arguments),
    /// Print an account's verified entries as CSV
    Statement(statement::Arguments),
    /// Read balances, holds, the supply or a member's statement as of a height or time
    #[command(subcommand)]
    Cutoff(cutoff::Command),
    /// Look up a transaction, and save its proof
    Receipt(receipt::Arguments),
    /// Print a verified header as HEIGHT:HASH, for --trusted-header
    Header(header::Arguments),
    /// Open or freeze an account, change its key, or give it to a member
    #[command(subcommand)]
    Account(account::Command),
    /// Create a key file, or show its public key
    #[command(subcommand)]
    Key(key::Command),
    /// Show the state of each node, and explain a halt
    Status(status::Arguments),
    /// Send open-loop load to a test network, and check every receipt
    Bench(bench::Arguments),
    /// Replace the executor of running validators
    Swap(swap::Arguments),
    /// Activate the newest execution rules on a running network
    Upgrade(membership::upgrade::Arguments),
    /// Save a disputed block, and find where the executors differ
    Dispute(dispute::Arguments),
    /// Build and check a network's genesis
    #[command(subcommand)]
    Genesis(genesis::Command),
    /// List and change the validators
    #[command(subcommand)]
    Membership(membership::Command),
    /// Restart the chain after a fork or a loss of blocks, or accept such a restart
    #[command(subcommand)]
    Restart(restart::Command),
    /// Analyze the quorum rule for a validator set
    #[command(subcommand)]
    Quorum(quorum::Command),
    /// List the proofs of equivocation
    #[command(subcommand)]
    Evidence(evidence::Command),
    /// Verify a receipt or evidence against the genesis and a recent trusted header
    Verify(verify::Arguments),
    /// Re-execute an archive, and check every certificate, signature and root
    Audit(audit::Arguments),
    /// Run a validator or an observer
    #[command(subcommand)]
    Node(node::Command),
    /// Hold a validator's key on another host than its node
    Signer(signer::Arguments),
    /// Run or check an executor
    #[command(subcommand)]
    Executor(executor::Command),
    /// Run or check a guard, which approves each signature of a validator
    #[command(subcommand)]
    Guard(guard::Command),
}

pub fn run_command(command: Command) -> Result<ExitCode> {
    match command {
        Command::Devnet(arguments) => devnet::run_command(arguments),
        Command::Transfer(arguments) => default_to_unknown(transfer::run_command(arguments)),
        Command::Return(arguments) => default_to_unknown(message::run_return(arguments)),
        Command::Message(command) => message::run_command(command),
        Command::Pay(arguments) => pay::run_command(arguments),
        Command::Payment(arguments) => default_to_unknown(reference::run_lookup(arguments)),
        Command::Cancel(arguments) => default_to_unknown(reference::run_cancel(arguments)),
        Command::Hold(command) => default_to_unknown(hold::run_command(command)),
        Command::Group(command) => default_to_unknown(group::run_command(command)),
        Command::Fund(arguments) => default_to_unknown(funding::run_fund(arguments)),
        Command::Defund(arguments) => default_to_unknown(funding::run_defund(arguments)),
        Command::Credit(arguments) => default_to_unknown(funding::run_credit(arguments)),
        Command::Gateway(arguments) => gateway::run_command(arguments),
        Command::Balance(arguments) => balance::run_command(arguments),
        Command::Statement(arguments) => statement::run_command(arguments),
        Command::Cutoff(command) => cutoff::run_command(command),
        Command::Receipt(arguments) => default_to_unknown(receipt::run_command(arguments)),
        Command::Header(arguments) => header::run_command(arguments),
        Command::Account(command) => default_to_unknown(account::run_command(command)),
        Command::Key(command) => key::run_command(command),
        Command::Status(arguments) => status::run_command(arguments),
        Command::Bench(arguments) => bench::run_command(arguments),
        Command::Upgrade(arguments) => membership::upgrade::run_command(arguments),
        Command::Swap(arguments) => swap::run_command(arguments),
        Command::Dispute(arguments) => dispute::run_command(arguments),
        Command::Genesis(command) => genesis::run_command(command),
        Command::Membership(command) => membership::run_command(command),
        Command::Restart(command) => restart::run_command(command),
        Command::Quorum(command) => quorum::run_command(command),
        Command::Evidence(command) => evidence::run_command(command),
        Command::Verify(arguments) => verify::run_command(arguments),
        Command::Audit(arguments) => audit::run_command(arguments),
        Command::Node(command) => node::run_command(command),
        Command::Signer(arguments) => signer::run_command(arguments),
        Command::Guard(command) => guard::run_command(command),
        Command::Executor(command) => executor::run_command(command),
    }
}
