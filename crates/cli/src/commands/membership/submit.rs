//! Merges approvals, gives an operation to a node, and waits until a block records it.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use qledger_devnet::{Layout, Manifest};
use qledger_node::Config;
use qledger_node::admin::{AdminClient, AdminStatus};
use qledger_registry::is_finality_paused_by_rotation;
use qledger_schema::NodeState;
use qledger_types::{ApprovedChange, Change, ChangeAction, Hash, Membership, Operation, Rotation};

use super::checks::print_rotation_pause;
use super::file::read_operation;
use super::sign_approval;
use crate::output::{UNKNOWN_OUTCOME_STATUS, print_line, print_progress};

const DEFAULT_TIMEOUT_SECONDS: u32 = 60;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Arguments {
    /// A rotation, or copies of one change, whose approvals are merged
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// The configuration of a node that runs on this machine
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// How long to wait for a block to record it, in seconds
    #[arg(long, value_name = "SECONDS", default_value_t = DEFAULT_TIMEOUT_SECONDS)]
    timeout: u32,
}

pub fn submit_operation(arguments: &Arguments) -> Result<ExitCode> {
    let admin = AdminClient::new(Config::load(&arguments.config)?.data_dir);
    let operation = merge_files(&arguments.files, admin.get_status()?.chain_id)?;
    record_operation(&admin, operation, arguments.timeout)
}

/// Signs `change` with every operator key of a devnet, and gives it to the first node that answers.
pub fn record_on_devnet(directory: &Path, chain_id: &Hash, change: Change) -> Result<ExitCode> {
    let layout = Layout::new(directory)?;
    let nodes = Manifest::load(&layout.get_manifest_path())?.nodes;
    let mut approvals = Vec::new();
    for path in (0..nodes.len()).map(|index| layout.get_operator_key_path(index)).filter(|path| path.exists()) {
        approvals.push(sign_approval(&change, chain_id, &path)?);
    }
    approvals.sort_by_key(|approval| approval.operator_key);
    approvals.dedup();
    let admin = (nodes.into_iter().map(|node| AdminClient::new(node.data_dir)))
        .find(|admin| admin.get_status().is_ok())
        .with_context(|| format!("no node of {} is running", directory.display()))?;
    record_operation(&admin, Operation::Change(ApprovedChange { change, approvals }), DEFAULT_TIMEOUT_SECONDS)
}

fn record_operation(admin: &AdminClient, mut operation: Operation, timeout_seconds: u32) -> Result<ExitCode> {
    let mut status = admin.get_status()?;
    let deadline = Instant::now() + Duration::from_secs(timeout_seconds.into());
    // A node that is catching up would check the operation against an old membership.
    while status.state == NodeState::Syncing {
        ensure!(Instant::now() < deadline, "the node is still syncing, so nothing was submitted");
        std::thread::sleep(POLL_INTERVAL);
        status = admin.get_status()?;
    }
    if !is_sequence_used(&status.membership, &operation) {
        remove_foreign_approvals(&status.membership, &mut operation);
        if let Operation::Rotation(rotation) | Operation::ProvedRotation { rotation, .. } = &operation {
            status = wait_for_successor(admin, status, rotation, deadline)?;
            print_rotation_pause(&status.membership, rotation, &status.ready_nodes);
        }
        admin.submit_operation(operation.clone())?;
    }
    while !is_sequence_used(&status.membership, &operation) {
        if Instant::now() >= deadline {
            print_progress!(
                "outcome unknown: no block has recorded it yet. It stays pending, also while a validator that it needs is \
                 down; submitting again is safe"
            );
            return Ok(UNKNOWN_OUTCOME_STATUS.into());
        }
        std::thread::sleep(POLL_INTERVAL);
        status = admin.get_status()?;
    }
    if !is_in_effect(&status, &operation) {
        bail!(
            "its sequence number is used, and the membership differs from it: a competing change was recorded instead, \
             or a later one superseded it. See `qledger membership list`"
        );
    }
    print_line!("In effect at height {}, membership epoch {}", status.height, status.membership.epoch);
    Ok(ExitCode::SUCCESS)
}

/// Waits while the quorum needs a node that runs with the new key and is not ready. As an observer, its signer recovers
/// while blocks are finalized. As a needed validator, it would wait for every other validator, or for a rejoin.
fn wait_for_successor(
    admin: &AdminClient,
    mut status: AdminStatus,
    rotation: &Rotation,
    deadline: Instant,
) -> Result<AdminStatus> {
    while (status.key == rotation.key || status.connected_observers.contains(&rotation.key))
        && is_finality_paused_by_rotation(&status.membership, rotation, &status.ready_nodes)
    {
        ensure!(
            Instant::now() < deadline,
            "the rotation would halt the chain, so nothing was submitted: the quorum needs the node with key {}, which \
             is not ready. It must have caught up, have a correct clock, and be able to start its executor. To rotate \
             anyway, stop that node first",
            rotation.key
        );
        std::thread::sleep(POLL_INTERVAL);
        status = admin.get_status()?;
    }
    Ok(status)
}

fn merge_files(paths: &[PathBuf], chain_id: Hash) -> Result<Operation> {
    let mut merged = read_operation(&paths[0], chain_id)?;
    for path in &paths[1..] {
        match (&mut merged, read_operation(path, chain_id)?) {
            (Operation::Change(first), Operation::Change(other)) if first.change == other.change => {
                first.approvals.extend(other.approvals);
            }
            _ => bail!("{} and {} do not hold the same change", paths[0].display(), path.display()),
        }
    }
    match &mut merged {
        Operation::Change(approved) => {
            approved.approvals.sort_by_key(|approval| approval.operator_key);
            approved.approvals.dedup();
        }
        Operation::Rotation(_) | Operation::ProvedRotation { .. } => {}
        _ => bail!("{} holds neither a change nor a rotation", paths[0].display()),
    }
    Ok(merged)
}

/// `approve` cannot always tell a wrong key offline, and one such approval would make the node refuse the change.
fn remove_foreign_approvals(membership: &Membership, operation: &mut Operation) {
    let Operation::Change(approved) = operation else { return };
    let is_operator_key = |key| membership.list_active().any(|(_, validator)| validator.operator_key == key);
    for approval in approved.approvals.extract_if(.., |approval| !is_operator_key(approval.operator_key)) {
        let key = approval.operator_key;
        print_progress!("warning: ignoring the approval by key {key}, which belongs to no active validator's operator");
    }
}

fn is_sequence_used(membership: &Membership, operation: &Operation) -> bool {
    match operation {
        Operation::Change(approved) => membership.change_count >= approved.change.sequence,
        Operation::Rotation(rotation) | Operation::ProvedRotation { rotation, .. } => {
            membership.get_active(rotation.validator).is_some_and(|member| member.rotation_count >= rotation.sequence)
        }
        Operation::Evidence(_) | Operation::Declaration(_) | Operation::Rejoin(_) => false,
    }
}

/// Distinguishes this operation from a competing one with the same sequence number.
fn is_in_effect(status: &AdminStatus, operation: &Operation) -> bool {
    let membership = &status.membership;
    match operation {
        Operation::Change(approved) => match &approved.change.action {
            ChangeAction::AddValidator(entry) => membership.validators.iter().any(|member| member.entry == *entry),
            ChangeAction::RemoveValidator(id) => membership.get_active(*id).is_none(),
            ChangeAction::SetStake { validator, stake } => {
                membership.get_active(*validator).is_some_and(|member| member.stake == *stake)
            }
            ChangeAction::Unjail(id) => membership.get_active(*id).is_some_and(|member| !member.is_jailed()),
            ChangeAction::SetParameters(parameters) => membership.parameters == *parameters,
            ChangeAction::AddImplementation(name) => membership.implementations.contains(name),
            ChangeAction::UpgradeConsensus => status.has_consensus_version_2,
            ChangeAction::SetRules(settings) => membership.rules.iter().any(|rules| rules.get_settings() == *settings),
            ChangeAction::SetMember { id, member } => {
                membership.rules.iter().any(|rules| rules.get_member(*id) == Some(member))
            }
            ChangeAction::SetIssuer(account) => membership.rules.iter().any(|rules| rules.issuer == *account),
            ChangeAction::ReplaceOperatorKey { old_key, new_key } => {
                let has_key = |key| membership.list_active().any(|(_, validator)| validator.operator_key == key);
                has_key(*new_key) && !has_key(*old_key)
            }
        },
        Operation::Rotation(rotation) | Operation::ProvedRotation { rotation, .. } => (membership
            .get_active(rotation.validator))
        .is_some_and(|member| member.key == rotation.key && member.address == rotation.address),
        Operation::Evidence(_) | Operation::Declaration(_) | Operation::Rejoin(_) => false,
    }
}
