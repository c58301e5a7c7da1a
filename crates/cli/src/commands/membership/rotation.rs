//! `qledger membership rotate` and `prove`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use qledger_node::key_file::open_key;
use qledger_registry::{OperationError, apply_operation, requires_key_proof};
use qledger_types::{ChainVerifier, Hash, Membership, Operation, PublicKey, Rotation, Signable, Signed, ValidatorId};

use super::file::{read_operation, write_operation};
use super::{Destination, fetch_membership};
use crate::commands::key::parse_public_key;
use crate::connection::NetworkArguments;
use crate::output::print_line;

#[derive(Clone)]
struct NewKey {
    public_key: PublicKey,
    /// `None` if only the public key was given.
    location: Option<PathBuf>,
}

fn parse_new_key(text: &str) -> Result<NewKey> {
    Ok(NewKey {
        public_key: parse_public_key(text)?,
        location: text.parse::<PublicKey>().is_err().then(|| text.into()),
    })
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("replacement").required(true).multiple(true).args(["validator_key", "address"]))]
pub struct RotateArguments {
    validator: ValidatorId,
    /// The new key's file, or its public key in hexadecimal. The latter needs `membership prove` from rule version 3 on
    #[arg(long, value_name = "KEY", value_parser = parse_new_key)]
    validator_key: Option<NewKey>,
    /// The new mesh address
    #[arg(long, value_name = "HOST:PORT")]
    address: Option<String>,
    #[arg(long, value_name = "FILE")]
    operator_key: PathBuf,
    #[command(flatten)]
    destination: Destination,
}

#[derive(clap::Args)]
pub struct ProveArguments {
    /// A file from `membership rotate`
    file: PathBuf,
    /// The new key
    #[arg(long, value_name = "FILE")]
    validator_key: PathBuf,
    #[command(flatten)]
    network: NetworkArguments,
}

fn add_key_proof(rotation: Signed<Rotation>, chain_id: &Hash, key_location: &Path) -> Result<Operation> {
    let key = open_key(key_location)?;
    let (actual, expected) = (key.get_public_key(), rotation.key);
    ensure!(actual == expected, "--validator-key holds key {actual}, expected the rotation's key {expected}");
    let key_signature = rotation.content.clone().try_sign(chain_id, &key)?.signature;
    Ok(Operation::ProvedRotation { rotation, key_signature })
}

pub fn sign_rotation(arguments: RotateArguments) -> Result<()> {
    let RotateArguments { validator, validator_key, address, operator_key, destination } = arguments;
    address.iter().try_for_each(|address| qledger_node::config::check_address("--address", address, 1))?;
    let output = destination.output.context("--output is required")?;
    let (genesis, membership) = fetch_membership(&destination.network)?;
    let current = membership.get_active(validator).with_context(|| format!("validator {validator} is not active"))?;
    let key = validator_key.as_ref().map_or(current.key, |key| key.public_key);
    let address = address.unwrap_or_else(|| current.address.clone());
    ensure!(key != current.operator_key, "--validator-key is the operator key, which the node must not hold");
    let description = format!("validator {validator} gets key {key} and address {address}");
    let chain_id = genesis.compute_chain_id();
    let rotation = Rotation { validator, sequence: current.rotation_count + 1, key, address };
    let rotation = rotation.try_sign(&chain_id, &open_key(&operator_key)?)?;
    let operation = match validator_key.and_then(|key| key.location).filter(|_| requires_key_proof(&membership)) {
        Some(location) => add_key_proof(rotation, &chain_id, &location)?,
        None => Operation::Rotation(rotation),
    };
    let next_step = match apply_operation(&mut Membership::clone(&membership), &ChainVerifier(chain_id), 0, &operation)
    {
        Err(OperationError::MissingKeyProof) => " First run `qledger membership prove` on it where the new key is.",
        result => result.map(|()| "")?,
    };
    write_operation(&output, chain_id, membership.change_count, operation)?;
    print_line!("Wrote {}. Once it is submitted, {description}.{next_step}", output.display());
    Ok(())
}

pub fn prove_rotation(ProveArguments { file, validator_key, network }: &ProveArguments) -> Result<()> {
    let chain_id = network.load_genesis()?.compute_chain_id();
    let (Operation::Rotation(rotation) | Operation::ProvedRotation { rotation, .. }) = read_operation(file, chain_id)?
    else {
        bail!("{} holds no rotation from `membership rotate`", file.display());
    };
    let Rotation { validator, key, address, .. } = rotation.content.clone();
    write_operation(file, chain_id, 0, add_key_proof(rotation, &chain_id, validator_key)?)?;
    print_line!("Key {key} has signed its rotation to validator {validator} at {address:?}.");
    Ok(())
}
