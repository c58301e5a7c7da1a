//! `qledger restart` (`docs/operating/recovery.md`).

mod heads;
mod propose;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use qledger_client::{AcceptedRestart, StateLocation, accept_restart};
use qledger_node::admin::{AdminClient, AdminStatus};
use qledger_node::key_file::open_key;
use qledger_node::{Config, apply_to_stopped_node};
use qledger_quorum::{evaluate_approvals, verify_restart};
use qledger_types::{
    Approval, ApprovedRestart, ChainVerifier, Hash, Incarnation, Membership, RestartManifest, Signable, SigningKey,
};
use serde::{Deserialize, Serialize};

use crate::connection::{NetworkArguments, run_async};
use crate::files::{check_chain_id, check_version, read_json};
use crate::output::{ExitStatusContext, UNKNOWN_OUTCOME_STATUS, format_share, print_line, print_progress};
use crate::output_file::OutputFile;

const FILE_VERSION: u32 = 1;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Collect every head, and write a manifest that continues the highest one
    Propose(propose::Arguments),
    /// Add an operator's signature to a manifest. It asks no node
    Approve {
        file: PathBuf,
        #[arg(long, value_name = "FILE")]
        operator_key: PathBuf,
        #[command(flatten)]
        network: NetworkArguments,
    },
    /// Give a signed manifest to one node, running or stopped, which passes it to the others, and wait until the chain resumes
    Apply {
        file: PathBuf,
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// How long to wait for the first block of the restart, after which the exit status is 3. With 0, do not wait
        #[arg(long, value_name = "SECONDS", default_value_t = 180)]
        timeout: u64,
    },
    /// Let this machine's clients continue after a restart has discarded their head
    Accept {
        /// The number that the client's error names
        incarnation: Incarnation,
        #[command(flatten)]
        network: NetworkArguments,
    },
}

/// The file that carries a manifest between operators.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ManifestFile {
    version: u32,
    chain_id: Hash,
    restart: ApprovedRestart,
    /// The one with the manifest's `membership_hash`, so that `approve` can count the signatures offline.
    membership: Membership,
}

impl ManifestFile {
    fn read(path: &Path, expected_chain_id: Hash) -> Result<Self> {
        let file: Self = read_json(path)?;
        check_version(path, file.version, FILE_VERSION)?;
        check_chain_id(path, file.chain_id, expected_chain_id)?;
        let is_consistent = file.membership.compute_hash() == file.restart.manifest.membership_hash;
        ensure!(is_consistent, "the membership in {} does not have the manifest's membership_hash", path.display());
        Ok(file)
    }

    /// Replaces an existing manifest only if no signature is lost.
    fn write(&self, path: &Path) -> Result<()> {
        let new = self.restart.clone();
        let is_replaceable = move |Self { restart: old, .. }| {
            let is_kept = |key| new.approvals.iter().any(|approval| approval.operator_key == key);
            old.approvals.iter().all(|approval| old.manifest == new.manifest && is_kept(approval.operator_key))
        };
        OutputFile::prepare_json(path, is_replaceable)?.write_json(self)
    }
}

pub fn run_command(command: Command) -> Result<ExitCode> {
    match command {
        Command::Propose(arguments) => propose::propose_manifest(&arguments)?,
        Command::Approve { file, operator_key, network } => approve_manifest(&file, &operator_key, &network)?,
        Command::Apply { file, config, timeout } => {
            apply_manifest(&file, &Config::load(&config)?, Duration::from_secs(timeout))?
        }
        Command::Accept { incarnation, network } => {
            let (genesis, nodes) = (network.load_genesis()?, network.build_raw_clients()?);
            let accept = async { Ok(accept_restart(&genesis, &nodes, &StateLocation::User, incarnation).await?) };
            let AcceptedRestart { manifest, kept_height } = run_async(accept)?;
            print_line!("Accepted {}", describe_manifest(&manifest));
            print_line!(
                "Receipts above height {kept_height} may be void, and so may proofs of expiry. Look those orders up again. \
                 Send a new order only if none for that debt has settled, including those that you had replaced. Restart \
                 every running client."
            );
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn describe_manifest(manifest: &RestartManifest) -> String {
    let discarded =
        String::from_iter(manifest.discarded_heads.iter().map(|head| format!("\n  discards the head {head}")));
    format!("restart {}\n  continues block {}{discarded}", manifest.incarnation, manifest.base)
}

fn approve_manifest(path: &Path, key_path: &Path, network: &NetworkArguments) -> Result<()> {
    let chain_id = network.load_genesis()?.compute_chain_id();
    let (mut file, key) = (ManifestFile::read(path, chain_id)?, open_key(key_path)?);
    let operator_key = key.get_public_key();
    ensure!(
        file.membership.list_active().all(|(_, validator)| validator.key != operator_key),
        "--operator-key {} holds a validator key, expected an operator key",
        key_path.display()
    );
    let signature = file.restart.manifest.clone().try_sign(&chain_id, &key)?.signature;
    file.restart.approvals.retain(|other| other.operator_key != operator_key);
    file.restart.approvals.push(Approval { operator_key, signature });
    file.write(path)?;
    print_line!("Approved {}", describe_manifest(&file.restart.manifest));
    if file.membership.list_active().all(|(_, validator)| validator.operator_key != operator_key) {
        print_line!("Key {operator_key} is no operator's at that block, so it counts only at nodes of another branch");
    }
    let verifier = ChainVerifier(chain_id);
    let evaluation = evaluate_approvals(&file.membership, &verifier, &file.restart);
    let share = format_share(evaluation.voted_stake, evaluation.total_stake);
    if verify_restart(&file.membership, &verifier, &file.restart).is_ok() {
        print_line!("Operators with {share} of the stake have signed, which is enough for `qledger restart apply`");
    } else {
        let clauses = evaluation.list_failed_clauses().join(" and ");
        print_line!("Operators with {share} of the stake have signed. More must sign, because that fails {clauses}");
    }
    Ok(())
}

fn apply_manifest(path: &Path, config: &Config, timeout: Duration) -> Result<()> {
    let ManifestFile { restart, .. } = ManifestFile::read(path, config.load_genesis()?.compute_chain_id())?;
    let (admin, description) = (AdminClient::new(&config.data_dir), describe_manifest(&restart.manifest));
    let (incarnation, is_running) = (restart.manifest.incarnation, admin.is_listening());
    let is_new = if is_running {
        admin.apply_restart(restart)?
    } else {
        apply_to_stopped_node(config, restart).context("the stopped node refused the manifest")?
    };
    print_line!("The node {} {description}", if is_new { "has adopted" } else { "had already adopted" });
    if !is_running || timeout.is_zero() {
        print_line!(
            "Orders expire until the restart is final. Before you tell the members, repeat this command at a running \
             node, and let it wait"
        );
        return Ok(());
    }
    let delay_s = config.replica.restart_delay_ms / 1000 + 1;
    print_progress!("The restart's first block follows about {delay_s} s after a quorum has adopted the manifest");
    wait_for_first_block(&admin, incarnation, timeout)
        .with_exit_status(UNKNOWN_OUTCOME_STATUS, "the restart is not final yet; run this command again")?;
    print_line!("The restart is final, and members can create new orders");
    Ok(())
}

/// The first block voids every order of an earlier second (F13), and follows the adoption after an unbounded delay.
fn wait_for_first_block(admin: &AdminClient, incarnation: Incarnation, timeout: Duration) -> Result<()> {
    // The membership has a restart from its adoption on.
    let is_final = |status: &AdminStatus| {
        let mut manifests = status.membership.restart.iter().map(|restart| &restart.manifest);
        manifests.any(|manifest| manifest.incarnation >= incarnation && status.height > manifest.base.height)
    };
    let start = Instant::now();
    loop {
        // The node has no status while it reopens its ledger or fetches the base.
        let error = match admin.get_status() {
            Ok(status) if is_final(&status) => return Ok(()),
            Ok(_) => anyhow!("no quorum has finalized its first block; `qledger status` shows the missing validators"),
            Err(error) => error,
        };
        if start.elapsed() >= timeout {
            return Err(error);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}
