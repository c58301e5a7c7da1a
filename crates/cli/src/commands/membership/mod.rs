//! `qledger membership`.

mod checks;
mod file;
mod rotation;
pub mod rules;
mod submit;
pub mod upgrade;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::select_ok;
use qledger_client::{Client, RawClient};
use qledger_node::key_file::open_key;
use qledger_registry::preview_change;
use qledger_schema::NodeState;
use qledger_types::{
    AccountId, Approval, ApprovedChange, Change, ChangeAction, Genesis, Hash, Height, Membership, Operation, PublicKey,
    Signable, ValidatorId,
};

use self::file::{describe_action, describe_staged, read_operation, write_operation};
use self::rules::{AssetArguments, MemberArguments, RuleArguments, print_rules};
use super::genesis::check_distinct;
use super::genesis::entry::read_entry;
use super::key::parse_public_key;
use super::quorum::{PolicyArguments, format_policy, print_analysis};
use crate::connection::{NetworkArguments, run_async};
use crate::output::{format_share, print_json, print_line, print_progress};
use crate::staleness::{StalenessArguments, report_stale_height};

const TIMEOUT: Duration = Duration::from_secs(30);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the validators, verified from genesis
    List {
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        staleness: StalenessArguments,
        #[command(flatten)]
        network: NetworkArguments,
    },
    /// Write a change for the operators to approve, and show its effect on the quorum rule
    #[command(subcommand)]
    Propose(Proposal),
    /// Add an operator's signature to a change, unless it names an unusable account
    Approve {
        file: PathBuf,
        #[arg(long, value_name = "FILE")]
        operator_key: PathBuf,
        /// Ask no node, and leave the checks to `submit`. This is the default if no node is named
        #[arg(long)]
        offline: bool,
        #[command(flatten)]
        network: NetworkArguments,
    },
    /// Sign a new key or address for your own validator. It needs no approvals
    Rotate(rotation::RotateArguments),
    /// Add the new key's signature to a rotation that was written with only its public key
    Prove(rotation::ProveArguments),
    /// Send a rotation, or a change approved by over 2/3 of the stake, and wait until it is in effect
    Submit(submit::Arguments),
}

#[derive(clap::Args)]
pub struct Destination {
    /// The file to write. Without it, a devnet's operators approve a change at once
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(clap::Subcommand)]
pub enum Proposal {
    /// Add the validator of a file from `genesis entry`
    Add {
        entry: PathBuf,
        #[command(flatten)]
        destination: Destination,
    },
    /// Remove a validator
    Remove {
        validator: ValidatorId,
        #[command(flatten)]
        destination: Destination,
    },
    /// Set a validator's stake
    Stake {
        validator: ValidatorId,
        stake: u64,
        #[command(flatten)]
        destination: Destination,
    },
    /// Let a jailed validator propose again
    Unjail {
        validator: ValidatorId,
        #[command(flatten)]
        destination: Destination,
    },
    /// Set the block interval or the quorum policy. Omitted options keep their values
    Parameters {
        #[arg(long, value_name = "MS")]
        block_interval_ms: Option<u32>,
        #[command(flatten)]
        policy: PolicyArguments,
        #[command(flatten)]
        destination: Destination,
    },
    /// Register another implementation, to which validators can then swap
    Implementation {
        name: String,
        #[command(flatten)]
        destination: Destination,
    },
    /// Set the limits of the execution rules. Omitted options keep their values
    Rules {
        #[command(flatten)]
        rules: RuleArguments,
        #[command(flatten)]
        destination: Destination,
    },
    /// Register, change or suspend a member
    Member {
        #[command(flatten)]
        member: MemberArguments,
        #[command(flatten)]
        destination: Destination,
    },
    /// Name the account that funds and defunds members' accounts
    Issuer {
        /// It must belong to no member
        #[arg(required_unless_present = "suspend")]
        account: Option<AccountId>,
        /// Let no account act for the issuer
        #[arg(long, conflicts_with = "account")]
        suspend: bool,
        #[command(flatten)]
        destination: Destination,
    },
    /// Register an asset, or change its issuer. The first one names the asset of the existing accounts
    Asset {
        #[command(flatten)]
        asset: AssetArguments,
        #[command(flatten)]
        destination: Destination,
    },
    /// Let only the accounts that a member has admitted pay and receive, or again all accounts
    Perimeter {
        #[arg(value_parser = ["closed", "open"])]
        state: String,
        #[command(flatten)]
        destination: Destination,
    },
    /// Replace the operator key of a validator, and of all others that share it
    OperatorKey {
        validator: ValidatorId,
        /// The new public key in hexadecimal, or its key file
        #[arg(value_parser = parse_public_key)]
        new_key: PublicKey,
        #[command(flatten)]
        destination: Destination,
    },
}

pub fn run_command(command: Command) -> Result<ExitCode> {
    match command {
        Command::List { json: true, staleness, network } => print_json(&read_listed_membership(&network, &staleness)?)?,
        Command::List { json: false, staleness, network } => {
            let membership = read_listed_membership(&network, &staleness)?;
            print_membership(&membership);
            print_staged_actions(&network, &membership)?;
            print_consensus_version(&network)?;
        }
        Command::Propose(proposal) => return propose_change(&proposal),
        Command::Approve { file, operator_key, offline, network } => {
            approve_change(&file, &operator_key, offline, &network)?
        }
        Command::Rotate(arguments) => rotation::sign_rotation(arguments)?,
        Command::Prove(arguments) => rotation::prove_rotation(&arguments)?,
        Command::Submit(arguments) => return submit::submit_operation(&arguments),
    }
    Ok(ExitCode::SUCCESS)
}

fn read_listed_membership(network: &NetworkArguments, staleness: &StalenessArguments) -> Result<Arc<Membership>> {
    let client = staleness.configure_client(network.build_client(TIMEOUT)?);
    run_async(async {
        let membership = client.get_membership().await?;
        staleness.report_age(&client, client.get_verified_height()).await.map(|_| membership)
    })
}

fn fetch_membership(network: &NetworkArguments) -> Result<(Genesis, Arc<Membership>)> {
    let (client, nodes) = (network.build_client(TIMEOUT)?, network.build_raw_clients()?);
    Ok((client.get_genesis().clone(), run_async(fetch_current_membership(&client, &nodes))?))
}

/// Includes every change that was final at the call, or warns that no listed node passes the read barrier.
pub async fn fetch_current_membership(client: &Client, nodes: &[RawClient]) -> Result<Arc<Membership>> {
    let (mut membership, barrier_height) =
        tokio::try_join!(client.get_recent_membership(), async { Ok(fetch_barrier_height(nodes).await) })?;
    if let Some(height) = barrier_height.filter(|height| *height > client.get_verified_height()) {
        // `height` is unverified, so a missing header must not fail the command.
        let _ = tokio::time::timeout(STATUS_TIMEOUT, client.get_header(height)).await;
        membership = client.get_recent_membership().await?;
    }
    if barrier_height.is_none() {
        report_stale_height(client, client.get_verified_height()).await?;
    }
    Ok(membership)
}

/// The first height that one of `nodes` reads through the barrier. `None` while a third of the stake is down.
async fn fetch_barrier_height(nodes: &[RawClient]) -> Option<Height> {
    let requests = nodes.iter().map(|node| Box::pin(node.get_latest_block()));
    let (block, _) = tokio::time::timeout(STATUS_TIMEOUT, select_ok(requests)).await.ok()?.ok()?;
    Some(block.height)
}

/// It is no part of the membership, so the first node that answers states it, without a proof.
fn print_consensus_version(network: &NetworkArguments) -> Result<()> {
    let options = network.build_connection_options()?;
    let nodes = network.list_urls()?.iter().map(|url| RawClient::new(url, &options)).collect::<Result<Vec<_>, _>>()?;
    let requests = nodes.iter().map(|node| {
        Box::pin(async move {
            let status = node.get_status().await?;
            let version = status.consensus_version.filter(|_| status.state != NodeState::Syncing);
            anyhow::Ok((node.get_url(), version.context("the node states no current consensus version")?))
        })
    });
    let answer = run_async(async { Ok(tokio::time::timeout(STATUS_TIMEOUT, select_ok(requests)).await??.0) });
    match answer {
        Ok((url, version)) => print_line!("Consensus version {version}, as {url} reports."),
        Err(_) => print_line!("No node reports its consensus version."),
    }
    Ok(())
}

/// They are no part of the membership, so the first node that answers states them, without a proof.
fn print_staged_actions(network: &NetworkArguments, membership: &Membership) -> Result<()> {
    let nodes = network.build_raw_clients()?;
    let requests = nodes.iter().map(|node| Box::pin(node.get_readiness()));
    match run_async(async { Ok(tokio::time::timeout(STATUS_TIMEOUT, select_ok(requests)).await??.0) }) {
        Ok(view) => {
            for status in &view.staged {
                print_line!("{}", describe_staged(status, &membership.implementations));
            }
        }
        Err(_) => print_line!("No node reports whether a change is staged."),
    }
    Ok(())
}

fn print_membership(membership: &Membership) {
    let (parameters, total_stake) = (&membership.parameters, membership.sum_stake());
    let (epoch, interval_ms) = (membership.epoch, parameters.block_interval_ms);
    print_line!("Epoch {epoch}; a block every {interval_ms} ms; {}.\n", format_policy(parameters));
    print_line!("  id  name              operator          executor       stake   share  address");
    for (id, validator) in membership.list_active() {
        print_line!(
            "{id:>4}  {:<16}  {:<16}  {:<8}  {:>10}  {:>6}  {}{}",
            validator.name,
            validator.operator,
            membership.implementations[usize::from(validator.implementation)],
            validator.stake,
            format_share(validator.stake, total_stake),
            validator.address,
            if validator.is_jailed() { "  JAILED" } else { "" }
        );
    }
    print_rules(membership);
}

fn propose_change(proposal: &Proposal) -> Result<ExitCode> {
    let (Proposal::Add { destination, .. }
    | Proposal::Remove { destination, .. }
    | Proposal::Stake { destination, .. }
    | Proposal::Unjail { destination, .. }
    | Proposal::Parameters { destination, .. }
    | Proposal::Rules { destination, .. }
    | Proposal::Member { destination, .. }
    | Proposal::Issuer { destination, .. }
    | Proposal::Asset { destination, .. }
    | Proposal::Perimeter { destination, .. }
    | Proposal::OperatorKey { destination, .. }
    | Proposal::Implementation { destination, .. }) = proposal;
    let (genesis, membership) = fetch_membership(&destination.network)?;
    let action = match proposal {
        Proposal::Add { entry, .. } => {
            let entry = read_entry(entry, &genesis.network_name, &membership.implementations)?;
            membership.list_active().try_for_each(|(_, validator)| check_distinct([&validator.entry, &entry]))?;
            ChangeAction::AddValidator(entry)
        }
        Proposal::Remove { validator, .. } => ChangeAction::RemoveValidator(*validator),
        Proposal::Stake { validator, stake, .. } => ChangeAction::SetStake { validator: *validator, stake: *stake },
        Proposal::Unjail { validator, .. } => ChangeAction::Unjail(*validator),
        Proposal::Parameters { block_interval_ms, policy, .. } => {
            ChangeAction::SetParameters(policy.override_parameters(membership.parameters, *block_interval_ms))
        }
        Proposal::Implementation { name, .. } => ChangeAction::AddImplementation(name.clone()),
        Proposal::Rules { rules, .. } => ChangeAction::SetRules(rules.build_settings(&membership)),
        Proposal::Member { member, .. } => member.build_action(&membership)?,
        Proposal::Issuer { account, .. } => ChangeAction::SetIssuer(*account),
        Proposal::Asset { asset, .. } => asset.build_action(&membership)?,
        Proposal::Perimeter { state, .. } => ChangeAction::SetPerimeter { is_closed: state == "closed" },
        Proposal::OperatorKey { validator, new_key, .. } => {
            let current =
                membership.get_active(*validator).with_context(|| format!("validator {validator} is not active"))?;
            // Only here, before others know the key: afterwards any operator could rotate a validator to it.
            ensure!(
                membership.validators.iter().all(|validator| validator.key != *new_key),
                "the new key {new_key} is a validator key, which a node holds; generate another"
            );
            ChangeAction::ReplaceOperatorKey { old_key: current.operator_key, new_key: *new_key }
        }
    };
    deliver_change(&genesis, &membership, action, destination.output.as_deref(), &destination.network)
}

/// Writes the change to `output`, or else records it on the devnet.
fn deliver_change(
    genesis: &Genesis,
    membership: &Membership,
    action: ChangeAction,
    output: Option<&Path>,
    network: &NetworkArguments,
) -> Result<ExitCode> {
    let changed = preview_change(membership, 0, &action)?;
    checks::check_account(network, &action)?;
    let change = Change { sequence: membership.change_count + 1, action };
    print_line!(
        "Change {}: {}\n\nAfter it:",
        change.sequence,
        describe_action(&change.action, &membership.implementations)
    );
    print_analysis(&changed);
    let Some(output) = output else {
        let directory = network.devnet.as_ref().context("--output is required, except with --devnet")?;
        return submit::record_on_devnet(directory, &genesis.compute_chain_id(), change);
    };
    let operation = Operation::Change(ApprovedChange { change, approvals: Vec::new() });
    write_operation(output, genesis.compute_chain_id(), membership.change_count, operation)?;
    print_line!("\nWrote {}. Operators with over 2/3 of the stake must approve it.", output.display());
    Ok(ExitCode::SUCCESS)
}

fn sign_approval(change: &Change, chain_id: &Hash, key_path: &Path) -> Result<Approval> {
    let key = open_key(key_path)?;
    Ok(Approval { operator_key: key.get_public_key(), signature: change.clone().try_sign(chain_id, &key)?.signature })
}

fn approve_change(path: &Path, key_path: &Path, is_offline: bool, network: &NetworkArguments) -> Result<()> {
    let genesis = network.load_genesis()?;
    let chain_id = genesis.compute_chain_id();
    let Operation::Change(mut approved) = read_operation(path, chain_id)? else {
        bail!("{} holds no change from `membership propose`", path.display());
    };
    let approval = sign_approval(&approved.change, &chain_id, key_path)?;
    check_approver(&genesis, &approved.change, approval.operator_key, key_path)?;
    if is_offline || (network.devnet.is_none() && network.urls.is_empty()) {
        print_progress!("warning: no node was asked, so only `submit` checks this change against the network");
    } else {
        checks::check_before_approval(network, &approved.change)?;
    }
    approved.approvals.retain(|other| other.operator_key != approval.operator_key);
    approved.approvals.push(approval);
    let Change { sequence, action } = &approved.change;
    let (description, approval_count) = (describe_action(action, &genesis.implementations), approved.approvals.len());
    let message = format!("Approved change {sequence}: {description}\nApprovals in the file: {approval_count}");
    write_operation(path, chain_id, 0, Operation::Change(approved))?;
    print_line!("{message}");
    Ok(())
}

/// Offline, only the genesis is known. It lists every operator until a change is recorded.
fn check_approver(genesis: &Genesis, change: &Change, key: PublicKey, key_path: &Path) -> Result<()> {
    if genesis.validators.iter().any(|validator| validator.operator_key == key) {
        return Ok(());
    }
    let name = key_path.display();
    if let Some(validator) = genesis.validators.iter().find(|validator| validator.key == key) {
        bail!("--operator-key {name} holds the validator key of {:?}, expected an operator key", validator.name);
    }
    ensure!(change.sequence > 1, "--operator-key {name} holds key {key}, which belongs to no operator of this network");
    print_progress!(
        "warning: key {key} belongs to no operator in genesis; it counts only if its operator joined later"
    );
    Ok(())
}
