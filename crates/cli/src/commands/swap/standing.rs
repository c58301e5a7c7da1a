//! `qledger swap standing`.

use std::path::PathBuf;

use anyhow::Result;
use qledger_node::config::StandingSwap;
use qledger_types::{MAX_IMPLEMENTATIONS, ValidatorId};

use super::declaration::OperatorKeyArguments;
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
    #[command(flatten)]
    key: OperatorKeyArguments,
}

pub fn print_standing_swap(arguments: &StandingArguments) -> Result<()> {
    let StandingArguments { validator, after_ms, .. } = *arguments;
    let genesis = read_genesis(&arguments.genesis)?;
    let key = arguments.key.open_key(&genesis, validator)?;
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
