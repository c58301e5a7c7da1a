//! Merges approvals, gives an operation to a node, and waits until it is in effect.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use qledger_devnet::{Layout, Manifest};
use qledger_node::Config;
use qledger_node::admin::{AdminClient, AdminStatus};
use qledger_node::key_file::open_key;
use qledger_schema::NodeState;
use qledger_types::{
    ApprovedChange, Change, ChangeAction, Hash, ImplementationSet, Membership, Operation, Readiness, Signable,
    SigningKey, StagedAction, StagedStatus,
};

use super::file::{describe_staged, read_operation};
use super::sign_approval;
use crate::output::{UNKNOWN_OUTCOME_STATUS, print_line, print_progress};

const DEFAULT_TIMEOUT_SECONDS: u32 = 60;
/// An activation usually takes two blocks, so a longer wait is explained.
const NOTICE_DELAY: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Arguments {
    /// A rotation, or copies of one change, whose approvals are merged
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// The configuration of a node that runs on this machine
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Sign a rotation's readiness with its new key, instead of a node that runs with it. If the quorum needs that
    /// validator, finality then pauses until its node restarts with the key
    #[arg(long, value_name = "FILE")]
    validator_key: Option<PathBuf>,
    /// How long to wait for it to take effect, in seconds
    #[arg(long, value_name = "SECONDS", default_value_t = DEFAULT_TIMEOUT_SECONDS)]
    timeout: u32,
}

pub fn submit_operation(arguments: &Arguments) -> Result<ExitCode> {
    let admin = AdminClient::new(Config::load(&arguments.config)?.data_dir);
    let operation = merge_files(&arguments.files, admin.get_status()?.chain_id)?;
    let new_key = arguments.validator_key.as_deref().map(open_key).transpose()?;
    if let Some(key) = &new_key {
        let (action, key) = (StagedAction::from_operation(&operation), key.get_public_key());
        ensure!(
            matches!(action, Some(StagedAction::Rotation(rotation)) if rotation.key == key),
            "--validator-key holds key {key}, expected the new key of a rotation"
        );
    }
    record_operation(&admin, operation, new_key.as_deref(), arguments.timeout)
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
    record_operation(&admin, Operation::Change(ApprovedChange { change, approvals }), None, DEFAULT_TIMEOUT_SECONDS)
}

fn record_operation(
    admin: &AdminClient,
    mut operation: Operation,
    new_key: Option<&dyn SigningKey>,
    timeout_seconds: u32,
) -> Result<ExitCode> {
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
        if let Err(error) = admin.submit_operation(operation.clone()) {
            // A block may have recorded an earlier submission since `status` was read.
            status = admin.get_status()?;
            if !is_sequence_used(&status.membership, &operation) {
                return Err(error);
            }
        }
    }
    let action =
        StagedAction::from_operation(&operation).context("the operation is neither a change nor a rotation")?;
    let mut notice_time = Some(Instant::now() + NOTICE_DELAY);
    loop {
        let staged = status.staged.iter().find(|staged| staged.action == action);
        if staged.is_none() && is_sequence_used(&status.membership, &operation) {
            break;
        }
        if Instant::now() >= deadline {
            print_unfinished(staged, &status.membership);
            return Ok(UNKNOWN_OUTCOME_STATUS.into());
        }
        if staged.is_some() && notice_time.take_if(|time| Instant::now() >= *time).is_some() {
            print_unfinished(staged, &status.membership);
        }
        if let Some(key) = new_key.filter(|_| staged.is_some()) {
            let (action_hash, attested) = (action.compute_hash(), ImplementationSet(u8::MAX));
            let readiness = Readiness {
                key: key.get_public_key(),
                action_hash,
                height: status.height,
                declaration: None,
                attested,
            };
            admin.submit_operation(readiness.try_sign(&status.chain_id, key)?.into())?;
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

fn print_unfinished(staged: Option<&StagedStatus>, membership: &Membership) {
    let Some(staged) = staged else {
        print_progress!("outcome unknown: no block has recorded it yet. It stays pending; submitting again is safe");
        return;
    };
    print_progress!("{}", describe_staged(staged, &membership.implementations));
    match staged.action {
        StagedAction::Change(_) => print_progress!("It stays staged until then, or until a later change supersedes it"),
        StagedAction::Rotation(_) => print_progress!(
            "Keep the old key running. Start a node with the new key as an observer, or accept a pause of finality: \
             submit again with --validator-key, and then restart the node with that key"
        ),
    }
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
        _ => false,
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
            ChangeAction::SetAsset { id, asset } => {
                membership.rules.iter().any(|rules| rules.assets.get(usize::from(*id)) == Some(asset))
            }
            ChangeAction::SetPerimeter { is_closed } => {
                membership.rules.iter().any(|rules| rules.is_perimeter_closed == *is_closed)
            }
            ChangeAction::ReplaceOperatorKey { old_key, new_key } => {
                let has_key = |key| membership.list_active().any(|(_, validator)| validator.operator_key == key);
                has_key(*new_key) && !has_key(*old_key)
            }
        },
        Operation::Rotation(rotation) | Operation::ProvedRotation { rotation, .. } => (membership
            .get_active(rotation.validator))
        .is_some_and(|member| member.key == rotation.key && member.address == rotation.address),
        _ => false,
    }
}
