//! An operator's signed statement about one validator, for genesis or for joining later.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use qledger_node::key_file::open_key;
use qledger_registry::{check_entry, check_entry_keys};
use qledger_types::{ChainVerifier, Hash, HashTag, PublicKey, Signable, Signed, ValidatorEntry};
use serde::{Deserialize, Serialize};

use crate::commands::key::parse_public_key;
use crate::files::{check_version, read_json};
use crate::output::print_line;
use crate::output_file::OutputFile;

const ENTRY_FILE_VERSION: u32 = 1;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, value_name = "NAME")]
    network_name: String,
    /// The validator's name, unique in the network
    #[arg(long)]
    name: String,
    /// The operator's name
    #[arg(long, value_name = "NAME")]
    operator: String,
    /// The operator's key file, which signs the entry. Keep it off the validator's machine
    #[arg(long, value_name = "FILE")]
    operator_key: PathBuf,
    /// The validator's public key in hexadecimal, or its key file
    #[arg(long, value_name = "KEY", value_parser = parse_public_key)]
    validator_key: PublicKey,
    /// Where other validators dial this one
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    stake: u64,
    /// The executor that it runs, such as flat, sharded, paged or tree
    #[arg(long, value_name = "NAME")]
    implementation: String,
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

/// Implementation ids are assigned later, so `entry.implementation` is 0 and the name is signed instead.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct EntryFile {
    version: u32,
    network_name: String,
    implementation: String,
    entry: Signed<ValidatorEntry>,
}

/// Replaces the chain id, which does not exist yet, in the signed message.
fn compute_signing_context(network_name: &str, implementation: &str) -> Hash {
    Hash::from_value(HashTag::Genesis, &(network_name, implementation))
}

pub fn write_entry(arguments: Arguments) -> Result<()> {
    let Arguments { network_name, name, operator, validator_key: key, address, stake, implementation, .. } = arguments;
    let signing_key = open_key(&arguments.operator_key)?;
    let operator_key = signing_key.get_public_key();
    ensure!(key != operator_key, "--validator-key equals --operator-key, but the node must not hold the operator key");
    qledger_node::config::check_address("--address", &address, 1)?;
    let entry = ValidatorEntry { name, operator, operator_key, key, address, stake, implementation: 0 };
    check_entry(&entry)?;
    let entry = entry.try_sign(&compute_signing_context(&network_name, &implementation), &signing_key)?;
    let is_own_entry = move |existing: EntryFile| existing.entry.operator_key == operator_key;
    OutputFile::prepare_json(&arguments.output, is_own_entry)?.write_json(&EntryFile {
        version: ENTRY_FILE_VERSION,
        network_name,
        implementation,
        entry,
    })?;
    print_line!("Wrote {}, signed by operator key {operator_key}. It holds no secret.", arguments.output.display());
    Ok(())
}

/// Verifies the entry, and gives it the id that its implementation has in `implementations`.
pub fn read_entry(path: &Path, network_name: &str, implementations: &[String]) -> Result<ValidatorEntry> {
    let file: EntryFile = read_json(path)?;
    check_version(path, file.version, ENTRY_FILE_VERSION)?;
    let check_file = || {
        ensure!(
            file.network_name == network_name,
            "it is for network {:?}, expected {network_name:?}",
            file.network_name
        );
        let verifier = ChainVerifier(compute_signing_context(network_name, &file.implementation));
        ensure!(file.entry.is_signed_by(&file.entry.operator_key, &verifier), "it was changed after it was signed");
        check_entry(&file.entry)?;
        check_entry_keys(&file.entry)?;
        let index = implementations.iter().position(|name| *name == file.implementation).with_context(|| {
            format!("implementation is {:?}, expected one of {}", file.implementation, implementations.join(", "))
        })?;
        Ok(ValidatorEntry { implementation: index.try_into()?, ..file.entry.content.clone() })
    };
    check_file().with_context(|| format!("cannot use entry {}", path.display()))
}
