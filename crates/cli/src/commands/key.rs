//! `qledger key`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Result, ensure};
use qledger_node::key_file::{generate_key, is_pkcs11_uri, open_key};
use qledger_types::PublicKey;

use crate::output::print_line;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create an owner-only key file for an account, a validator or an operator, and print its public key
    Generate {
        /// A path, or a PKCS#11 URI to create the key in a token
        file: PathBuf,
    },
    /// Print the public key of a key file
    Show {
        /// A path or a PKCS#11 URI
        file: PathBuf,
    },
}

pub fn run_command(command: Command) -> Result<ExitCode> {
    let key = match command {
        Command::Generate { file } => generate_key(&file)?,
        Command::Show { file } => open_key(&file)?,
    };
    print_line!("{}", key.get_public_key());
    Ok(ExitCode::SUCCESS)
}

/// Parses an argument that is a public key in hexadecimal, the path of a key file or a PKCS#11 URI.
pub fn parse_public_key(text: &str) -> Result<PublicKey> {
    let Ok(key) = text.parse::<PublicKey>() else {
        let is_key = Path::new(text).exists() || is_pkcs11_uri(text.as_ref());
        ensure!(is_key, "expected 64 hexadecimal digits or the path of a key file, or a PKCS#11 URI");
        return Ok(open_key(text.as_ref())?.get_public_key());
    };
    key.check_usable()?;
    Ok(key)
}
