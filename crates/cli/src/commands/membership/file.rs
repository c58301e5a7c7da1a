//! The file that carries a change or a rotation between operators.

use std::path::Path;

use anyhow::{Context, Result};
use qledger_registry::check_operation_keys;
use qledger_types::{ChangeAction, Hash, Operation, StagedAction, StagedStatus, ValidatorEntry};
use serde::{Deserialize, Serialize};

use super::rules::{describe_asset, describe_authority, describe_member, describe_settings};
use crate::commands::quorum::format_policy;
use crate::files::{check_chain_id, check_version, read_json};
use crate::output_file::OutputFile;

const OPERATION_FILE_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct OperationFile {
    version: u32,
    chain_id: Hash,
    operation: Operation,
}

/// Replaces an existing operation only if no other operator's usable signature is lost. `change_count` is the number
/// of changes that are known to be recorded: their approvals have no further use.
pub fn write_operation(path: &Path, chain_id: Hash, change_count: u64, operation: Operation) -> Result<()> {
    let content = OperationFile { version: OPERATION_FILE_VERSION, chain_id, operation: operation.clone() };
    let is_replaceable = move |existing: OperationFile| match (&existing.operation, &operation) {
        (Operation::Change(old), _) if old.approvals.is_empty() => true,
        _ if existing.chain_id != chain_id => false,
        (Operation::Change(old), _) if old.change.sequence <= change_count => true,
        (Operation::Change(old), Operation::Change(new)) => {
            let is_kept = |key| new.approvals.iter().any(|approval| approval.operator_key == key);
            old.change == new.change && old.approvals.iter().all(|approval| is_kept(approval.operator_key))
        }
        (
            Operation::Rotation(old) | Operation::ProvedRotation { rotation: old, .. },
            Operation::Rotation(new) | Operation::ProvedRotation { rotation: new, .. },
        ) => old.validator == new.validator,
        _ => false,
    };
    OutputFile::prepare_json(path, is_replaceable)?.write_json(&content)
}

pub fn read_operation(path: &Path, expected_chain_id: Hash) -> Result<Operation> {
    let OperationFile { version, chain_id, operation } = read_json(path)?;
    check_version(path, version, OPERATION_FILE_VERSION)?;
    check_chain_id(path, chain_id, expected_chain_id)?;
    check_operation_keys(&operation).with_context(|| format!("cannot use {}", path.display()))?;
    Ok(operation)
}

pub fn describe_staged(status: &StagedStatus, implementations: &[String]) -> String {
    let action = match &status.action {
        StagedAction::Change(change) => describe_action(&change.action, implementations),
        StagedAction::Rotation(rotation) => format!("give validator {} key {}", rotation.validator, rotation.key),
    };
    format!(
        "Staged: {action}\nIt takes effect once a quorum of the new membership is ready. Not ready: {:?}",
        status.unready_names
    )
}

/// Shows every signed field. Texts are quoted, because they come from another operator.
pub fn describe_action(action: &ChangeAction, implementations: &[String]) -> String {
    match action {
        ChangeAction::AddValidator(ValidatorEntry {
            name,
            operator,
            operator_key,
            key,
            address,
            stake,
            implementation,
        }) => {
            let implementation_name =
                implementations.get(usize::from(*implementation)).map_or("added later", String::as_str);
            format!(
                "add validator {name:?} at {address:?} with stake {stake}, running implementation {implementation} \
                 ({implementation_name})\n  validator key {key}\n  operator {operator:?}, key {operator_key}"
            )
        }
        ChangeAction::RemoveValidator(id) => format!("remove validator {id}"),
        ChangeAction::SetStake { validator, stake } => format!("set the stake of validator {validator} to {stake}"),
        ChangeAction::Unjail(id) => format!("unjail validator {id}"),
        ChangeAction::SetParameters(parameters) => {
            format!(
                "set the parameters: a block every {} ms; {}",
                parameters.block_interval_ms,
                format_policy(parameters)
            )
        }
        ChangeAction::AddImplementation(name) => format!("add implementation {name:?}"),
        ChangeAction::UpgradeConsensus => "run consensus version 2".into(),
        ChangeAction::SetRules(settings) => format!("run {}", describe_settings(settings)),
        ChangeAction::SetMember { id, member } => format!("set member {id} to {}", describe_member(member)),
        ChangeAction::SetIssuer(account) => format!("let {} act for the issuer", describe_authority(*account)),
        ChangeAction::SetAsset { id: 0, asset } => {
            format!("name the asset of the existing accounts {}", describe_asset(asset))
        }
        ChangeAction::SetAsset { id, asset } => format!("set asset {id} to {}", describe_asset(asset)),
        ChangeAction::SetPerimeter { is_closed: true } => {
            "close the perimeter: accounts that no member has admitted then neither pay nor receive".into()
        }
        ChangeAction::SetPerimeter { is_closed: false } => "open the perimeter to all accounts".into(),
        ChangeAction::ReplaceOperatorKey { old_key, new_key } => {
            format!("replace operator key {old_key} with {new_key}")
        }
    }
}
