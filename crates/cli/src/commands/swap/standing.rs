//! `qledger swap standing`.

use std::path::PathBuf;

use anyhow::Result;
use qledger_node::config::StandingSwap;
use qledger_node::key_file::open_key;
use qledger_types::{MAX_IMPLEMENTATIONS, ValidatorId};

use super::declaration::check_genesis_operator;
use crate::files::read_genesis;
use crate::output::print_line;

#[derive(clap::Args)]
pub struct StandingArguments {
    #[arg(long, value_name = "FILE", env = "QLEDGER_GENESIS")]
    genesis: PathBuf,
    #[arg(long, value_name = "ID")]
    validator: ValidatorId,
    /// How long a dispute must have lasted
    #[arg(long, value_name = "MS")]
    after_ms: u32,
    #[arg(long, value_name = "FILE")]
    operator_key: PathBuf,
    /// The operator key has been replaced since genesis, so only the node can check it
    #[arg(long)]
    replaced_key: bool,
}

pub fn print_standing_swap(arguments: &StandingArguments) -> Result<()> {
    let StandingArguments { validator, after_ms, ref operator_key, .. } = *arguments;
    let (genesis, key) = (read_genesis(&arguments.genesis)?, open_key(operator_key)?);
    if !arguments.replaced_key {
        check_genesis_operator(&genesis, validator, key.get_public_key(), operator_key)?;
    }
    // The signatures also cover implementations that are registered later.
    let swap = StandingSwap::sign_declarations(
        &genesis.compute_chain_id(),
        &key,
        validator,
        MAX_IMPLEMENTATIONS,
        after_ms.into(),
    )?;
    print_line!("\n[replica.standing_swap]\n{}", toml::to_string_pretty(&swap)?);
    Ok(())
}
