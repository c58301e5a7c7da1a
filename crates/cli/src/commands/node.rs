//! `qledger node`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use clap::ValueEnum;
use qledger_node::Config;
use qledger_node::admin::{AdminClient, AdminStatus};
use qledger_node::backup::{BackupSummary, create_backup, restore_data_directory};
use qledger_node::key_file::open_key;
use qledger_quorum::{is_at_least_one_third, is_supermajority};
use qledger_schema::NodeState;
use qledger_storage::DataDirectory;
use qledger_types::{Genesis, PublicKey, Rejoin, Signable, SigningKey};

use super::executor::BuiltInExecutor;
use super::genesis::accounts::open_genesis_checkpoint;
use crate::output::{ExitStatusContext, UNKNOWN_OUTCOME_STATUS, mark_pin_error, print_line, print_progress};

/// A validator that has just connected counts as one without a record until its recovery statement arrives.
const STATEMENT_TIMEOUT: Duration = Duration::from_secs(5);
/// Counts from the node's latest block.
const REJOIN_TIMEOUT: Duration = Duration::from_secs(120);
/// Each attempt makes the node query all of its peers.
const REJOIN_RETRY_DELAY: Duration = Duration::from_millis(500);
/// How long a node that has just started may take to create its admin socket.
const SOCKET_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run the node until SIGINT or SIGTERM
    Run {
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Check a configuration and its files, sign with the key, and start each executor in its sandbox
    Check {
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Make the running node adopt the executor programs that its configuration names now, as SIGHUP does
    ///
    /// It restarts only the executors whose build has changed, and none if one of those fails its check.
    Reload {
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Copy the data directory of a running or stopped node, without its signing record
    ///
    /// Each run adds one backup to DIR, and shares unchanged files with the newest one there.
    /// See docs/operating/storage.md.
    Backup {
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        #[arg(long, value_name = "DIR")]
        output: PathBuf,
    },
    /// Rebuild a stopped node's data directory from a backup, its archive store or both, up to the last certified block
    ///
    /// It deletes no block, and continues after an interruption. See docs/operating/storage.md.
    Restore {
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// One backup, or the --output of `node backup` for the highest one since the last restart
        #[arg(long, value_name = "DIR")]
        backup: Option<PathBuf>,
    },
    /// Let a validator that restarted or lost its disk vote during a halt, although some validators have not answered it
    ///
    /// For the next two blocks, the validator counts as Byzantine stake. See docs/operating/halt-runbook.md.
    Rejoin {
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        #[arg(long, value_name = "FILE")]
        operator_key: PathBuf,
    },
}

pub fn run_command(command: Command) -> Result<ExitCode> {
    match command {
        Command::Run { config } => qledger_node::run(Config::load(&config)?).map_err(mark_pin_error)?,
        Command::Check { config } => check_config(&config)?,
        Command::Reload { config } => reload_programs(&Config::load(&config)?)?,
        Command::Backup { config, output } => back_up_node(&Config::load(&config)?, &output)?,
        Command::Restore { config, backup } => restore_node(&Config::load(&config)?, backup.as_deref())?,
        Command::Rejoin { config, operator_key } => permit_rejoin(&Config::load(&config)?, &open_key(&operator_key)?)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn reload_programs(config: &Config) -> Result<()> {
    let replaced = AdminClient::new(config.data_dir.clone()).reload_programs()?;
    replaced.iter().for_each(|(name, program)| print_line!("{name} now runs as {}", program.path.display()));
    print_line!("Replaced {} executor programs. Other settings need a restart.", replaced.len());
    Ok(())
}

fn back_up_node(config: &Config, output_directory: &Path) -> Result<()> {
    let BackupSummary { path, height, copied_bytes, shared_bytes } = create_backup(config, output_directory)?;
    print_line!(
        "Backed up height {height} to {}: {copied_bytes} bytes copied, {shared_bytes} shared with the previous backup",
        path.display()
    );
    Ok(())
}

fn restore_node(config: &Config, backup_path: Option<&Path>) -> Result<()> {
    let head = restore_data_directory(config, backup_path)?;
    print_line!(
        "Restored {} up to block {head}. The node fetches any later block from its peers",
        config.data_dir.display()
    );
    Ok(())
}

fn check_config(path: &Path) -> Result<()> {
    let config = Config::load(path)?;
    config.warnings.iter().for_each(|warning| print_line!("warning: {warning}"));
    config.check_files()?;
    let genesis = config.load_genesis()?;
    if let Some(checkpoint_path) = &config.genesis_checkpoint_path {
        match open_genesis_checkpoint(&genesis, checkpoint_path) {
            // The node also starts without it.
            Err(error) if DataDirectory::is_initialized(&config.data_dir) => {
                print_line!(
                    "warning: genesis_checkpoint_path is unusable, so the node relies on other checkpoints: {error:#}"
                );
            }
            result => drop(result.context("genesis_checkpoint_path does not match genesis_path")?),
        }
    }
    let key = find_node_key(&config)?;
    qledger_node::check_memory(&config, &genesis, key.as_ref().map(|(key, _)| *key))
        .inspect(|warning| print_line!("warning: {warning}"));
    let role = describe_role(key, &genesis)?;
    let is_built_in = |name: &str| BuiltInExecutor::from_str(name, false).is_ok();
    if let Some(warning) = qledger_node::check_dependencies(&config, &genesis, is_built_in)? {
        print_line!("warning: {warning}");
    }
    print_line!("{} is valid", path.display());
    print_line!("  network  {:?}, chain {}", genesis.network_name, genesis.compute_chain_id());
    print_line!("  role     {role}");
    Ok(())
}

/// Also returns the setting that names the key.
fn find_node_key(config: &Config) -> Result<Option<(PublicKey, String)>> {
    Ok(match (&config.key_path, &config.signer) {
        (Some(key_path), _) => Some((open_key(key_path)?.get_public_key(), format!("key_path {}", key_path.display()))),
        (None, signer) => signer.as_ref().map(|signer| (signer.validator_key, "signer.validator_key".into())),
    })
}

/// Reads only the genesis, because a running node locks its data directory.
fn describe_role(key: Option<(PublicKey, String)>, genesis: &Genesis) -> Result<String> {
    let Some((key, source)) = key else {
        return Ok("observer, because key_path is not set. No peer admits a node without a key".into());
    };
    if let Some((id, validator)) = genesis.validators.iter().enumerate().find(|(_, validator)| validator.key == key) {
        return Ok(format!("validator {id} ({}) in genesis, whose address is {}", validator.name, validator.address));
    }
    let is_operator_key = genesis.validators.iter().any(|validator| validator.operator_key == key);
    ensure!(!is_operator_key, "{source} holds an operator key, expected a validator key");
    Ok(format!(
        "key {key} is not in genesis: the node votes only if a membership change registers it. Until then, only peers \
         that list it in network.observers_file admit it"
    ))
}

/// Waits for a node that is starting, or is loading or fetching its state.
fn wait_for_status(admin: &AdminClient) -> Result<AdminStatus> {
    let start_time = Instant::now();
    loop {
        match admin.get_status() {
            Ok(status) => return Ok(status),
            // Only a node that runs can refuse a request.
            Err(error) if error.is::<std::io::Error>() && start_time.elapsed() >= SOCKET_TIMEOUT => return Err(error),
            Err(error) if start_time.elapsed() >= REJOIN_TIMEOUT => {
                return Err(error.context(format!("no permission was given within {REJOIN_TIMEOUT:?}")));
            }
            Err(_) => std::thread::sleep(POLL_INTERVAL),
        }
    }
}

/// Whether the node may lack a block that has changed the membership.
fn is_possibly_behind(status: &AdminStatus) -> bool {
    let reached_ids = status.connected_validators.iter().copied().chain(status.validator);
    let reached_stake = status.membership.sum_validator_stakes(reached_ids);
    // The node may have lost its own blocks, so every quorum with another validator must include a peer.
    let peer_stake = status.membership.sum_validator_stakes(status.connected_validators.iter().copied());
    let total_stake = status.membership.sum_stake();
    // A validator that needs a rejoin stays in this state after it has fetched every block.
    status.state == NodeState::Syncing
        && (status.validator.is_none()
            || status.network_height > status.height
            || !is_supermajority(reached_stake, total_stake)
            || (reached_stake < total_stake && !is_at_least_one_third(peer_stake, total_stake)))
}

/// Waits until the node's membership has both keys, or until its refusal is conclusive.
fn wait_for_registered_keys(
    admin: &AdminClient,
    mut status: AdminStatus,
    operator_key: PublicKey,
) -> Result<AdminStatus> {
    let mut deadline = Instant::now() + REJOIN_TIMEOUT;
    loop {
        let validator = status.validator.and_then(|id| status.membership.get_active(id));
        if validator.is_some_and(|entry| entry.operator_key == operator_key) || !is_possibly_behind(&status) {
            return Ok(status);
        }
        if Instant::now() >= deadline {
            let reason = anyhow!(
                "the node has not caught up, and has had no block for {REJOIN_TIMEOUT:?}. At height {}, no validator has \
                 both its key and --operator-key. Running this command again is safe",
                status.height
            );
            return Err(reason).with_exit_status(UNKNOWN_OUTCOME_STATUS, "outcome unknown");
        }
        std::thread::sleep(POLL_INTERVAL);
        let previous_height = status.height;
        status = admin.get_status().unwrap_or(status);
        if status.height != previous_height {
            deadline = Instant::now() + REJOIN_TIMEOUT;
        }
    }
}

/// A permission is for one height and only in the node's memory, so this renews it until it has taken effect.
fn permit_rejoin(config: &Config, operator_key: &dyn SigningKey) -> Result<()> {
    let admin = AdminClient::new(&config.data_dir);
    let first_status = wait_for_status(&admin)?;
    // A signer that recovers by itself while the node catches up is a success. An observer never abstains.
    let was_signer_active = first_status.validator.is_some() && first_status.is_signer_active;
    let mut status = wait_for_registered_keys(&admin, first_status, operator_key.get_public_key())?;
    let validator = status.validator.context("the node is no validator")?;
    ensure!(!was_signer_active, "validator {validator} is not abstaining or recovering, so it needs no rejoin");
    let (mut permitted_height, mut deadline) = (None, Instant::now() + REJOIN_TIMEOUT);
    let (mut unaccepted_permit, mut later_block, mut last_recoverable_time) = (None, None, Instant::now());
    while !status.is_signer_active {
        if !status.requires_manifest || status.network_height > status.height {
            last_recoverable_time = Instant::now();
        }
        ensure!(
            last_recoverable_time.elapsed() < STATEMENT_TIMEOUT,
            "validators without a complete signing record could form a quorum, so no rejoin lets validator {validator} \
             vote. Restart the chain with a manifest (docs/operating/recovery.md)"
        );
        let height = status.height + 1;
        if permitted_height.replace(height) != Some(height) {
            deadline = Instant::now() + REJOIN_TIMEOUT;
            unaccepted_permit = Some(Rejoin { validator, height }.try_sign_in(
                status.membership.get_incarnation(),
                &status.chain_id,
                operator_key,
            )?);
        }
        if let Some(permit) = unaccepted_permit.clone() {
            match admin.submit_rejoin(permit) {
                Ok(Ok(())) => (unaccepted_permit, later_block) = (None, None),
                Ok(Err(description)) => {
                    if later_block.is_none() {
                        print_progress!("waiting for the node to catch up: {description}");
                    }
                    later_block = Some(description);
                    std::thread::sleep(REJOIN_RETRY_DELAY);
                }
                Err(error) if admin.get_status().is_ok_and(|later| later.height == status.height) => return Err(error),
                // A node that catches up refuses the permission for a height that it has left.
                Err(_) => {}
            }
        }
        if Instant::now() >= deadline {
            if let Some(description) = later_block {
                let reason = anyhow!(
                    "{description}, and none arrived within {REJOIN_TIMEOUT:?}. A rejoin would fork the chain. Restore \
                     this node's access to that block, or discard it with a manifest (docs/operating/recovery.md). \
                     Running this command again is safe"
                );
                return Err(reason).with_exit_status(UNKNOWN_OUTCOME_STATUS, "the node has not caught up");
            }
            let reason = anyhow!(
                "validator {validator} does not vote at height {height} after {REJOIN_TIMEOUT:?}. It must catch up, and \
                 get answers from over 2/3 of the stake. Running this command again is safe"
            );
            return Err(reason).with_exit_status(UNKNOWN_OUTCOME_STATUS, "outcome unknown");
        }
        std::thread::sleep(POLL_INTERVAL);
        // The node has no status while it installs a state or restarts.
        status = admin.get_status().unwrap_or(status);
    }
    print_line!("Validator {validator} may vote at height {}", status.height + 1);
    Ok(())
}
