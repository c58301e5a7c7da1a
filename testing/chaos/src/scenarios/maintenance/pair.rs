//! One validator's two nodes, signer and address, and the operator guide's procedures for them.

use std::io::Write;
use std::net::SocketAddr;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use qledger_devnet::PortReservation;
use qledger_node::key_file::generate_key;
use qledger_types::{PublicKey, ValidatorId};

use super::floating_address::FloatingAddress;
use crate::harness::{Harness, find_binary};
use crate::scenarios::outage::{FIRST_VOTE_MESSAGE, LogReader, read_metric};
use crate::scenarios::signer_process::{SignerProcess, load_client_key};

/// Runs `qledger` in the network's directory, as a client of the nodes that serve. `arguments` are split at spaces.
pub fn run_command(harness: &Harness, arguments: &str) -> Result<()> {
    let (layout, serving) = (harness.devnet.get_layout(), harness.history.lock().list_serving_nodes());
    let urls = serving.into_iter().map(|node_index| layout.get_api_url(node_index)).collect::<Result<Vec<_>>>()?;
    let mut command = Command::new(find_binary("qledger")?);
    command.args(arguments.split(' ')).current_dir(layout.get_directory()).env_clear();
    command.env("XDG_STATE_HOME", layout.get_directory()).env("QLEDGER_GENESIS", layout.get_genesis_path());
    let output = command.env("QLEDGER_NODES", urls.join(",")).output()?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`qledger {arguments}` failed ({}): {message}", output.status);
    Ok(())
}

pub fn add_observer(harness: &Harness, key: PublicKey) -> Result<()> {
    let path = harness.devnet.get_layout().load_config(0)?.network.observers_file.context("no observers_file")?;
    // One write, so that no node reads half a line.
    Ok(std::fs::File::options().append(true).open(path)?.write_all(format!("observer {key}\n").as_bytes())?)
}

fn get_mesh_address(harness: &Harness, node_index: usize) -> Result<SocketAddr> {
    Ok(harness.devnet.get_layout().load_config(node_index)?.network.listen_address)
}

pub struct Pair {
    pub validator: ValidatorId,
    /// The node to which the signer is assigned.
    pub primary: usize,
    pub spare: usize,
    /// The node whose index names the operator's key file.
    pub operator: usize,
    pub signer: SignerProcess,
    pub address: FloatingAddress,
    /// Its second port is for the signer of the next key.
    reservation: PortReservation,
}

impl Pair {
    /// Adds a spare to the stopped node `primary`, and starts their signer. The node's mesh address becomes the floating one.
    pub fn create(harness: &mut Harness, validator: ValidatorId, primary: usize) -> Result<Self> {
        let (spare, reservation) = (harness.add_node()?, PortReservation::reserve_free(3)?);
        let (layout, ports) = (harness.devnet.get_layout(), reservation.get_ports());
        let registered_port = get_mesh_address(harness, primary)?.port();
        layout.edit_config(primary, |config| config.network.listen_address.set_port(ports[2]))?;
        let checkpoint_path = layout.load_config(primary)?.genesis_checkpoint_path;
        layout.edit_config(spare, |config| config.genesis_checkpoint_path = checkpoint_path)?;
        let address = FloatingAddress::bind(harness, registered_port, get_mesh_address(harness, primary)?)?;
        let signer =
            SignerProcess::start(harness, &layout.get_validator_key_path(primary), ports[0], &[primary, spare])?;
        for node_index in [primary, spare] {
            signer.configure_node(harness, node_index)?;
            add_observer(harness, load_client_key(harness, node_index)?)?;
        }
        Ok(Self { validator, primary, spare, operator: primary, signer, address, reservation })
    }

    pub fn wait_for_spare(&self, harness: &mut Harness) -> Result<()> {
        harness.wait_until(&format!("node {} is a ready spare", self.spare), harness.scale_timeout(60), |harness| {
            Ok((read_metric(harness, self.spare, "spare_ready") == Some(1)).then_some(()))
        })
    }

    /// Runs the command that promotes the spare, moves the address to it, and waits for its vote.
    fn exchange_roles(&mut self, harness: &mut Harness, arguments: &str) -> Result<()> {
        let log = LogReader::new(harness, self.spare);
        run_command(harness, arguments)?;
        (self.primary, self.spare) = (self.spare, self.primary);
        self.address.set_target(get_mesh_address(harness, self.primary)?);
        log.wait_for_text(harness, FIRST_VOTE_MESSAGE)
    }

    pub fn assign_spare(&mut self, harness: &mut Harness) -> Result<()> {
        self.wait_for_spare(harness)?;
        self.exchange_roles(harness, &format!("signer assign --config nodes/{}/node.toml", self.spare))
    }

    /// The spare runs with a second signer, which has the new key, and takes over when the rotation is in effect.
    pub fn rotate_key(&mut self, harness: &mut Harness) -> Result<()> {
        let Self { validator, operator, primary, spare, .. } = *self;
        let port = self.reservation.get_ports()[1];
        let key_name = format!("nodes/{operator}/next.key");
        let key_path = harness.devnet.get_layout().get_directory().join(&key_name);
        add_observer(harness, generate_key(&key_path)?.get_public_key())?;
        let next_signer = SignerProcess::start(harness, &key_path, port, &[spare, primary])?;
        next_signer.configure_node(harness, spare)?;
        restart_node(harness, spare)?;
        let options = format!("--validator-key {key_name} --operator-key operators/{operator}.key");
        run_command(harness, &format!("membership rotate {validator} {options} --output rotation-{validator}.json"))?;
        let arguments = format!("membership submit rotation-{validator}.json --config nodes/{spare}/node.toml");
        self.exchange_roles(harness, &arguments)?;
        self.signer = next_signer;
        self.signer.configure_node(harness, self.spare)?;
        restart_node(harness, self.spare)
    }

    /// If `is_needed`, the quorum cannot do without the validator, so its spare votes during the primary's restart.
    pub fn restart_processes(&mut self, harness: &mut Harness, is_needed: bool) -> Result<()> {
        restart_node(harness, self.spare)?;
        if is_needed {
            self.assign_spare(harness)?;
            restart_node(harness, self.spare)?;
        } else {
            let log = LogReader::new(harness, self.primary);
            restart_node(harness, self.primary)?;
            log.wait_for_text(harness, FIRST_VOTE_MESSAGE)?;
        }
        self.signer.restart_child()?;
        // A status from before the signer's restart also says that the node votes.
        harness.wait_for_blocks(3)?;
        harness.wait_for_statuses("it votes", &[self.primary], |status| status.is_voting)
    }
}

/// Returns once the new process serves a later block.
fn restart_node(harness: &mut Harness, node_index: usize) -> Result<()> {
    harness.devnet.restart_node(node_index)?;
    let height = harness.get_height();
    harness.wait_for_statuses("it serves a block after its restart", &[node_index], |status| status.height > height)
}
