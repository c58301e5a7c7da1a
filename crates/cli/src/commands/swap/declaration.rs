//! Declarations that are signed offline, for use during a later halt.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use qledger_node::key_file::open_key;
use qledger_types::{
    Declaration, Genesis, Hash, ImplementationId, Membership, Signable, Signed, SigningKey, ValidatorId,
};
use serde::{Deserialize, Serialize};

use super::find_implementation;
use super::nodes::Node;
use crate::files::{check_chain_id, check_version, read_genesis, read_json};
use crate::output::{print_line, print_progress};
use crate::output_file::OutputFile;

const DECLARATION_FILE_VERSION: u32 = 1;

#[derive(clap::Args)]
pub struct SignArguments {
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    #[arg(long, value_name = "ID")]
    validator: ValidatorId,
    /// The new implementation: a name from genesis, or the id of one that was added later
    #[arg(long, value_name = "NAME")]
    to: String,
    /// The implementation before this swap. The file also holds the swap back to it, which `qledger swap` sends only if
    /// a simultaneous swap leaves no quorum [default: the validator's implementation in genesis]
    #[arg(long, value_name = "NAME")]
    from: Option<String>,
    /// Must exceed the sequence number of the validator's last swap
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    sequence: u64,
    #[command(flatten)]
    key: OperatorKeyArguments,
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

/// The key of a command that signs offline.
#[derive(clap::Args)]
pub struct OperatorKeyArguments {
    #[arg(long, value_name = "FILE")]
    operator_key: PathBuf,
    /// The operator key has been replaced since genesis, so only the node can check it
    #[arg(long)]
    replaced_key: bool,
}

impl OperatorKeyArguments {
    /// A validator that joined later is not in genesis, so only the node can check its operator key.
    pub fn open_key(&self, genesis: &Genesis, validator: ValidatorId) -> Result<Arc<dyn SigningKey>> {
        let key = open_key(&self.operator_key)?;
        let entry = genesis.validators.get(usize::from(validator));
        ensure!(
            self.replaced_key || entry.is_none_or(|entry| entry.operator_key == key.get_public_key()),
            "{} is not the operator key of validator {validator} in genesis; add --replaced-key if a membership change \
             has replaced that key",
            self.operator_key.display()
        );
        Ok(key)
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct DeclarationFile {
    version: u32,
    chain_id: Hash,
    declaration: Signed<Declaration>,
    /// The swap back, with the next sequence number.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    reversal: Option<Signed<Declaration>>,
}

/// Its sequence follows those in `recorded` and `pending`.
pub fn build_next_declaration(
    recorded: &Membership,
    pending: &[Declaration],
    validator: ValidatorId,
    implementation: ImplementationId,
) -> Result<Declaration> {
    let own = pending.iter().filter(|declaration| declaration.validator == validator);
    let latest = own
        .map(|declaration| declaration.sequence)
        .fold(recorded.validators[usize::from(validator)].declaration_sequence, u64::max);
    let sequence = latest.checked_add(1).context("the declaration sequence is exhausted")?;
    Ok(Declaration { validator, implementation, sequence })
}

pub fn is_recorded(recorded: &Membership, declaration: &Declaration) -> bool {
    recorded.get_active(declaration.validator).is_some_and(|member| {
        member.declaration_sequence >= declaration.sequence && member.implementation == declaration.implementation
    })
}

/// With `reversal_target`, returns the file's swap back to that implementation.
pub fn read_declaration_file(
    path: &Path,
    expected_chain_id: Hash,
    reversal_target: Option<ImplementationId>,
) -> Result<Signed<Declaration>> {
    let DeclarationFile { version, chain_id, declaration, reversal } = read_json(path)?;
    check_version(path, version, DECLARATION_FILE_VERSION)?;
    check_chain_id(path, chain_id, expected_chain_id)?;
    let Some(target) = reversal_target else { return Ok(declaration) };
    reversal.filter(|reversal| reversal.implementation == target).with_context(|| {
        format!("{} holds no swap back to implementation {target}; swap back with --operator-key", path.display())
    })
}

pub fn read_declaration(
    path: &Path,
    node: &Node,
    reversal_target: Option<ImplementationId>,
) -> Result<Signed<Declaration>> {
    let declaration = read_declaration_file(path, node.status.chain_id, reversal_target)?;
    let (actual, expected) = (declaration.validator, node.validator);
    ensure!(actual == expected, "{} is for validator {actual}, expected {expected}", path.display());
    node.verify_declaration(declaration)
}

pub fn sign_offline(arguments: &SignArguments) -> Result<()> {
    let SignArguments { validator, sequence, ref to, .. } = *arguments;
    let genesis = read_genesis(&arguments.genesis)?;
    let key = arguments.key.open_key(&genesis, validator)?;
    let parse_implementation =
        |name: &str| find_implementation(&genesis.implementations, name).or_else(|error| name.parse().or(Err(error)));
    let implementation = parse_implementation(to)?;
    let registered = genesis.validators.get(usize::from(validator)).map(|entry| entry.implementation);
    let former = arguments.from.as_deref().map(parse_implementation).transpose()?.or(registered);
    let chain_id = genesis.compute_chain_id();
    let declaration = Declaration { validator, implementation, sequence }.try_sign(&chain_id, &key)?;
    let reversal = former.filter(|former| *former != implementation).zip(sequence.checked_add(1));
    let reversal = reversal
        .map(|(implementation, sequence)| Declaration { validator, implementation, sequence }.try_sign(&chain_id, &key))
        .transpose()?;
    if arguments.from.is_none() && (sequence > 1 || reversal.is_none()) {
        print_progress!("warning: genesis may not name the validator's current implementation. Give it as --from");
    }
    let is_own_declaration = move |existing: DeclarationFile| existing.declaration.validator == validator;
    OutputFile::prepare_json(&arguments.output, is_own_declaration)?
        .restrict_to_owner()
        .write_json(&DeclarationFile { version: DECLARATION_FILE_VERSION, chain_id, declaration, reversal })?;
    print_line!("Signed: validator {validator} swaps to {to}, with sequence number {sequence}.");
    print_progress!(
        "Only a node knows the current operator key and sequence number. Check the file with `qledger swap \
         --declaration FILE --dry-run`."
    );
    Ok(())
}
