//! `qledger node`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use clap::ValueEnum;
use qledger_node::Config;
use qledger_node::admin::{AdminClient, AdminStatus};
use qledger_node::key_file::open_key;
use qledger_quorum::{is_at_least_one_third, is_supermajority};
use qledger_schema::NodeState;
use qledger_storage::DataDirectory;
use qledger_types::{Genesis, PublicKey, Rejoin, Signable, SigningKey};

use super::executor::BuiltInExecutor;
use super::genesis::accounts::open_genesis_checkpoint;
use crate::output::{ExitStatusContext, UNKNOWN_OUTCOME_STATUS, mark_pin_error, print_line, print_progress};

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
    /// Let a validator that restarted or lost its disk vote during a halt, although some validators have not answered it
    ///
    /// For the next two blocks, the validator counts as Byzantine stake. See docs/halt-runbook.md.
    Rejoin {
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        #[arg(long, value_name = "FILE")]
        operator_key: PathBuf,
    },
    /// Remove the lock on a block whose every copy is lost from a stopped node or remote signer
    ///
    /// The block may be final, so all operators must agree first. See docs/halt-runbook.md.
    AbandonBlock {
        #[arg(long, value_name = "FILE", env = "QLEDGER_GENESIS")]
        genesis: PathBuf,
        #[arg(long, value_name = "DIR")]
        data_dir: PathBuf,
        /// The block's height, which is one above the height that `status` shows
        #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
        height: u64,
    },
}

pub fn run_command(command: Command) -> Result<ExitCode> {
    match command {
        Command::Run { config } => qledger_node::run(Config::load(&config)?).map_err(mark_pin_error)?,
        Command::AbandonBlock { genesis, data_dir, height } => abandon_block(&genesis, &data_dir, height)?,
        Command::Check { config } => check_config(&config)?,
        Command::Rejoin { config, operator_key } => permit_rejoin(&Config::load(&config)?, &open_key(&operator_key)?)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn abandon_block(genesis_path: &Path, path: &Path, height: u64) -> Result<()> {
    let chain_id = crate::files::read_genesis(genesis_path)?.compute_chain_id();
    ensure!(DataDirectory::is_initialized(path), "{} is no data directory", path.display());
    DataDirectory::open(path, chain_id)?.abandon_block(height)?;
    print_line!("{} holds no lock at height {height}", path.display());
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
    let role = describe_role(&config, &genesis)?;
    let is_built_in = |name: &str| BuiltInExecutor::from_str(name, false).is_ok();
    if let Some(warning) = qledger_node::check_dependencies(&config, &genesis, is_built_in)? {
        print_line!("warning: {warning}");
    }
    print_line!("{} is valid", path.display());
    print_line!("  network  {:?}, chain {}", genesis.network_name, genesis.compute_chain_id());
    print_line!("  role     {role}");
    Ok(())
}

/// Reads only the genesis, because a running node locks its data directory.
fn describe_role(config: &Config, genesis: &Genesis) -> Result<String> {
    let (key, source) = match (&config.key_path, &config.signer) {
        (Some(key_path), _) => (open_key(key_path)?.get_public_key(), format!("key_path {}", key_path.display())),
        (None, Some(signer)) => (signer.validator_key, "signer.validator_key".into()),
        (None, None) => return Ok("observer, because key_path is not set. No peer admits a node without a key".into()),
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
    let (mut unaccepted_permit, mut later_block) = (None, None);
    while !status.is_signer_active {
        let height = status.height + 1;
        if permitted_height.replace(height) != Some(height) {
            deadline = Instant::now() + REJOIN_TIMEOUT;
            unaccepted_permit = Some(Rejoin { validator, height }.try_sign(&status.chain_id, operator_key)?);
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
                    "{description}, and none arrived within {REJOIN_TIMEOUT:?}. A rejoin would fork the chain. Set \
                     trusted_header to that peer's head, or disconnect it if its branch is abandoned. Running this \
                     command again is safe"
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
