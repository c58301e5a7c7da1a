//! `qledger signer`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use qledger_node::Config;
use qledger_node::admin::AdminClient;
use qledger_node::key_file::{locate_secret, open_key};
use qledger_node::signer::{ServerOptions, SignerServer};
use qledger_types::PublicKey;
use signal_hook::consts::{SIGINT, SIGTERM};

use super::key::parse_public_key;
use crate::files::read_genesis;
use crate::output::{mark_pin_error, print_line};

/// Below this, one late heartbeat could move the signer.
const MIN_SILENCE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    #[arg(long, value_name = "FILE", env = "QLEDGER_GENESIS", required = true)]
    genesis: Option<PathBuf>,
    /// The validator key: a key file or a PKCS#11 URI
    #[arg(long, value_name = "KEY", required = true)]
    key: Option<PathBuf>,
    /// Holds the signing record. Never restore it from a backup
    #[arg(long, value_name = "DIR", required = true)]
    data_dir: Option<PathBuf>,
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7310")]
    listen_address: SocketAddr,
    /// The public key of the node's signer.client_key_path, in hexadecimal. Repeat it for each spare
    #[arg(long = "client-key", value_name = "KEY", required = true, value_parser = parse_public_key)]
    client_keys: Vec<PublicKey>,
    /// Another guard program than the built-in one
    #[arg(long, value_name = "PROGRAM")]
    guard: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Give the validator's signer to a spare node. Run it on the spare's host
    Assign(AssignArguments),
}

#[derive(clap::Args)]
struct AssignArguments {
    /// The configuration of the running spare
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Only if the assigned node has sent no heartbeat for this long, or reached no quorum while the spare does
    #[arg(long, value_name = "SECONDS", value_parser = parse_silence)]
    if_primary_silent: Option<Duration>,
    /// Assign although the spare is behind, or its executor program differs or is unusable
    #[arg(long)]
    force: bool,
}

fn parse_silence(text: &str) -> Result<Duration> {
    let seconds = text.strip_suffix('s').unwrap_or(text).parse().context("expected seconds, such as 5 or 5s")?;
    let duration = Duration::try_from_secs_f64(seconds)?;
    ensure!(duration >= MIN_SILENCE, "expected at least {MIN_SILENCE:?}");
    Ok(duration)
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    match &arguments.command {
        Some(Command::Assign(arguments)) => assign_signer(arguments),
        None => serve_nodes(arguments),
    }
}

fn assign_signer(arguments: &AssignArguments) -> Result<ExitCode> {
    let admin = AdminClient::new(Config::load(&arguments.config)?.data_dir);
    match (admin.assign_signer(arguments.if_primary_silent, arguments.force)?, arguments.if_primary_silent) {
        (true, _) => print_line!("The signer is now assigned to this node. Move the validator's address to it."),
        (false, None) => print_line!("The signer is already assigned to this node."),
        // A timer runs this every second.
        (false, Some(_)) => {}
    }
    Ok(ExitCode::SUCCESS)
}

fn serve_nodes(arguments: Arguments) -> Result<ExitCode> {
    let Arguments {
        genesis: Some(genesis),
        key: Some(key),
        data_dir: Some(data_directory),
        listen_address,
        client_keys,
        guard,
        ..
    } = arguments
    else {
        bail!("--genesis, --key and --data-dir are required");
    };
    // A container's first process ignores a signal without a handler. The record is synced before each signature.
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_shutdown(signal, 0, Arc::new(AtomicBool::new(true)))?;
    }
    let configured = guard.map(|path| super::guard::resolve_program(&path, Vec::new())).transpose()?;
    let guard = qledger_node::guard::select_program(configured.as_ref())?;
    if let Some(secret_path) = locate_secret(&key)? {
        qledger_execution::check_private_paths(&guard, &[&secret_path])?;
    }
    let (genesis, key) = (read_genesis(&genesis)?, open_key(&key).map_err(mark_pin_error)?);
    let public_key = key.get_public_key();
    let _log_guard = qledger_node::install_subscriber(&Default::default());
    let server =
        SignerServer::bind(ServerOptions { genesis, key, data_directory, listen_address, client_keys, guard })?;
    print_line!("Signing with key {public_key} on {}", server.get_local_address()?);
    server.serve_connections()?;
    Ok(ExitCode::SUCCESS)
}
