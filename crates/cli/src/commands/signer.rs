//! `qledger signer`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::Result;
use qledger_node::key_file::open_key;
use qledger_node::signer::{ServerOptions, SignerServer};
use qledger_types::PublicKey;
use signal_hook::consts::{SIGINT, SIGTERM};

use super::key::parse_public_key;
use crate::files::read_genesis;
use crate::output::{mark_pin_error, print_line};

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, value_name = "FILE", env = "QLEDGER_GENESIS")]
    genesis: PathBuf,
    /// The validator key: a key file or a PKCS#11 URI
    #[arg(long, value_name = "KEY")]
    key: PathBuf,
    /// Holds the signing record. Never restore it from a backup
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7310")]
    listen_address: SocketAddr,
    /// The public key of the node's signer.client_key_path, in hexadecimal; repeatable
    #[arg(long = "client-key", value_name = "KEY", required = true, value_parser = parse_public_key)]
    client_keys: Vec<PublicKey>,
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let Arguments { genesis, key, data_dir: data_directory, listen_address, client_keys } = arguments;
    // A container's first process ignores a signal without a handler. The record is synced before each signature.
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_shutdown(signal, 0, Arc::new(AtomicBool::new(true)))?;
    }
    let (genesis, key) = (read_genesis(&genesis)?, open_key(&key).map_err(mark_pin_error)?);
    let public_key = key.get_public_key();
    let _log_guard = qledger_node::install_subscriber(&Default::default());
    let server = SignerServer::bind(ServerOptions { genesis, key, data_directory, listen_address, client_keys })?;
    print_line!("Signing with key {public_key} on {}", server.get_local_address()?);
    server.serve_connections()?;
    Ok(ExitCode::SUCCESS)
}
