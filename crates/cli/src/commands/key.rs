//! `qledger key`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Result, ensure};
use qledger_node::key_file::{read_key, write_key};
use qledger_types::{PublicKey, SecretKey};

use crate::output::print_line;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create an owner-only key file for an account, a validator or an operator, and print its public key
    Generate { file: PathBuf },
    /// Print the public key of a key file
    Show { file: PathBuf },
}

pub fn run_command(command: Command) -> Result<ExitCode> {
    if let Command::Generate { file } = &command {
        write_key(file, &SecretKey::generate())?;
    }
    let (Command::Generate { file } | Command::Show { file }) = &command;
    print_line!("{}", read_key(file)?.get_public_key());
    Ok(ExitCode::SUCCESS)
}

/// Parses an argument that is a public key in hexadecimal, or the path of a key file.
pub fn parse_public_key(text: &str) -> Result<PublicKey> {
    let Ok(key) = text.parse::<PublicKey>() else {
        ensure!(Path::new(text).exists(), "expected 64 hexadecimal digits or the path of a key file");
        return Ok(read_key(text.as_ref())?.get_public_key());
    };
    key.check_usable()?;
    Ok(key)
}
