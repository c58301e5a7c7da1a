//! Starts, stops, kills and pauses the nodes of a local network. It never restarts a node by itself.

use std::fs::{self, File};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use qledger_replica::NodeState;
use qledger_types::{Genesis, SecretKey};

use crate::generate::{add_observer, write_node};
use crate::manifest::write_json;
use crate::process::{ProcessGroup, Spawner};
use crate::{
    Layout, MANIFEST_VERSION, Manifest, ManifestNode, NetworkOptions, NodeAddresses, PortReservation, generate_network,
};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A node that has not exited this long after SIGTERM gets SIGKILL.
const STOP_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Debug, Clone)]
pub struct LaunchOptions {
    /// Each node runs as `PROGRAM node run --config PATH`, unless [`Devnet::set_command`] replaces that.
    pub program: PathBuf,
    /// The CPUs of all nodes and executors. The default is the caller's affinity.
    pub cpus: Option<Vec<usize>>,
}

impl LaunchOptions {
    pub fn new(program: impl Into<PathBuf>) -> Self {
        Self { program: program.into(), cpus: None }
    }
}

struct Node {
    command: Vec<String>,
    process: Option<ProcessGroup>,
    /// Whether the current process has been seen to serve a finalized block.
    is_ready: bool,
}

/// Node `i` is validator `i` of genesis. Dropping the devnet stops its nodes and keeps its files.
pub struct Devnet {
    layout: Layout,
    genesis: Genesis,
    program: PathBuf,
    nodes: Vec<Node>,
    spawner: Spawner,
    reservations: Vec<PortReservation>,
}

impl Devnet {
    /// Generates a network on free loopback ports. No node is started.
    pub fn create(directory: &Path, options: &NetworkOptions, launch: LaunchOptions) -> Result<Self> {
        let layout = Layout::new(directory)?;
        let node_count = options.list_stakes()?.len();
        let reservation = PortReservation::reserve_free(2 * node_count)?;
        let port_pairs = reservation.get_ports().as_chunks().0;
        let addresses: Vec<_> = port_pairs.iter().map(|[mesh, api]| NodeAddresses::for_loopback(*mesh, *api)).collect();
        let cores_per_node = options.cores_per_node.or(launch.cpus.as_ref().map(|cpus| cpus.len() / node_count));
        generate_network(&layout, &NetworkOptions { cores_per_node, ..options.clone() }, &addresses)?;
        Self::from_layout(layout, reservation, launch)
    }

    /// Opens a stopped network. No node is started.
    pub fn open(directory: &Path, launch: LaunchOptions) -> Result<Self> {
        let layout = Layout::open(directory)?;
        let mut ports = Vec::new();
        for node_index in 0..layout.count_nodes() {
            let config = layout.load_config(node_index)?;
            ports.extend([config.network.listen_address.port(), config.api.listen_address.port()]);
        }
        let devnet = Self::from_layout(layout, PortReservation::reserve_exact(ports)?, launch)?;
        // The old manifest names dead processes, and its presence would claim that blocks are being finalized.
        if devnet.layout.get_manifest_path().exists() {
            fs::remove_file(devnet.layout.get_manifest_path())?;
        }
        Ok(devnet)
    }

    fn from_layout(layout: Layout, reservation: PortReservation, launch: LaunchOptions) -> Result<Self> {
        let mut devnet = Self {
            genesis: layout.load_genesis()?,
            program: std::path::absolute(launch.program)?,
            nodes: Vec::new(),
            spawner: Spawner::start(launch.cpus)?,
            reservations: vec![reservation],
            layout,
        };
        (0..devnet.layout.count_nodes()).for_each(|_| devnet.push_node());
        Ok(devnet)
    }

    fn push_node(&mut self) {
        let config_path = self.layout.get_config_path(self.nodes.len());
        let command = [&self.program.to_string_lossy(), "node", "run", "--config", &config_path.to_string_lossy()];
        self.nodes.push(Node { command: command.map(String::from).into(), process: None, is_ready: false });
    }

    /// Adds a stopped node with new keys, node 0's settings and no genesis checkpoint, and returns its index. It is a
    /// listed observer until a membership change names its key.
    pub fn add_node(&mut self) -> Result<usize> {
        let node_index = self.nodes.len();
        let reservation = PortReservation::reserve_free(2)?;
        let addresses = NodeAddresses::for_loopback(reservation.get_ports()[0], reservation.get_ports()[1]);
        let mut config = self.layout.load_config(0)?;
        config.data_dir = self.layout.get_data_dir(node_index);
        config.key_path = Some(self.layout.get_validator_key_path(node_index));
        config.signer = None;
        config.genesis_checkpoint_path = None;
        config.executors.clear();
        config.network.address_overrides.clear();
        let key = SecretKey::generate();
        add_observer(&self.layout, &format!("node-{node_index}"), key.get_public_key())?;
        write_node(&self.layout, node_index, config, &addresses, [&key, &SecretKey::generate()])?;
        self.reservations.push(reservation);
        self.push_node();
        Ok(node_index)
    }

    pub fn get_layout(&self) -> &Layout {
        &self.layout
    }

    pub fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

    pub fn count_nodes(&self) -> usize {
        self.nodes.len()
    }

    /// The node's implementation in genesis, or `None` for a node added later.
    pub fn get_implementation(&self, node_index: usize) -> Option<&str> {
        let validator = self.genesis.validators.get(node_index)?;
        Some(&self.genesis.implementations[usize::from(validator.implementation)])
    }

    pub fn list_nodes_of(&self, implementation: &str) -> Vec<usize> {
        (0..self.nodes.len()).filter(|index| self.get_implementation(*index) == Some(implementation)).collect()
    }

    /// Returns `None` unless the node is running or paused.
    pub fn get_pid(&self, node_index: usize) -> Option<u32> {
        self.get_process(node_index).ok().filter(|process| !process.has_exited()).map(ProcessGroup::get_pid)
    }

    fn get_node_mut(&mut self, node_index: usize) -> Result<&mut Node> {
        let node_count = self.nodes.len();
        self.nodes.get_mut(node_index).with_context(|| format!("node index {node_index} is not below {node_count}"))
    }

    fn get_process(&self, node_index: usize) -> Result<&ProcessGroup> {
        let process = self.nodes.get(node_index).and_then(|node| node.process.as_ref());
        process.with_context(|| format!("node {node_index} is not running"))
    }

    /// Replaces the whole argument list, program first, from the node's next start.
    pub fn set_command(&mut self, node_index: usize, command: Vec<String>) -> Result<()> {
        ensure!(!command.is_empty(), "the command of node {node_index} is empty");
        self.get_node_mut(node_index)?.command = command;
        Ok(())
    }

    /// Spawns the node and returns without waiting for it. Its output is appended to its log file.
    pub fn start_node(&mut self, node_index: usize) -> Result<()> {
        ensure!(self.get_pid(node_index).is_none(), "node {node_index} is already running");
        self.kill_node(node_index)?;
        let log = File::options().create(true).append(true).open(self.layout.get_log_path(node_index))?;
        let node = &mut self.nodes[node_index];
        let mut command = Command::new(&node.command[0]);
        command.args(&node.command[1..]).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let process = self.spawner.spawn_group(command).with_context(|| format!("cannot run {}", node.command[0]))?;
        (node.process, node.is_ready) = (Some(process), false);
        Ok(())
    }

    /// Starts every node that is not running.
    pub fn start_all(&mut self) -> Result<()> {
        let stopped: Vec<_> = (0..self.nodes.len()).filter(|index| self.get_pid(*index).is_none()).collect();
        stopped.into_iter().try_for_each(|node_index| self.start_node(node_index))
    }

    /// Sends SIGKILL to the node, whose executors die with it, and waits for the node's exit. A stopped node is no error.
    pub fn kill_node(&mut self, node_index: usize) -> Result<()> {
        self.kill_nodes(&[node_index])
    }

    /// Signals all of the nodes before it waits for any, so that they fail at the same moment.
    pub fn kill_nodes(&mut self, node_indexes: &[usize]) -> Result<()> {
        for process in node_indexes.iter().filter_map(|index| self.get_process(*index).ok()) {
            process.signal_group(libc::SIGKILL)?;
        }
        for node_index in node_indexes {
            self.get_node_mut(*node_index)?.process.take().map(ProcessGroup::kill_and_reap).transpose()?;
        }
        Ok(())
    }

    /// Sends SIGTERM and waits for a graceful exit, then kills what is left.
    pub fn stop_nodes(&mut self, node_indexes: &[usize]) -> Result<()> {
        let processes: Vec<_> = node_indexes.iter().filter_map(|index| self.get_process(*index).ok()).collect();
        for process in &processes {
            process.signal_leader(libc::SIGTERM)?;
            process.signal_group(libc::SIGCONT)?;
        }
        let deadline = Instant::now() + STOP_TIMEOUT;
        while Instant::now() < deadline && !processes.iter().all(|process| process.has_exited()) {
            std::thread::sleep(POLL_INTERVAL);
        }
        self.kill_nodes(node_indexes)
    }

    pub fn stop_all(&mut self) -> Result<()> {
        self.stop_nodes(&Vec::from_iter(0..self.nodes.len()))
    }

    /// Stops the node gracefully and starts it again.
    pub fn restart_node(&mut self, node_index: usize) -> Result<()> {
        self.stop_nodes(&[node_index])?;
        self.start_node(node_index)
    }

    /// Sends SIGSTOP to the node. Its executors block on their pipes.
    pub fn pause_node(&self, node_index: usize) -> Result<()> {
        Ok(self.get_process(node_index)?.signal_group(libc::SIGSTOP)?)
    }

    pub fn resume_node(&self, node_index: usize) -> Result<()> {
        Ok(self.get_process(node_index)?.signal_group(libc::SIGCONT)?)
    }

    /// Returns, once each, the nodes that exited without a call to stop or kill them.
    pub fn reap_exited(&mut self) -> Result<Vec<(usize, ExitStatus)>> {
        let mut exits = Vec::new();
        for (node_index, node) in self.nodes.iter_mut().enumerate() {
            if let Some(process) = node.process.take_if(|process| process.has_exited()) {
                exits.push((node_index, process.kill_and_reap()?));
            }
        }
        Ok(exits)
    }

    /// Returns the first started node that does not yet serve a finalized block. Fails if a node has exited.
    pub fn find_unready_node(&mut self) -> Result<Option<usize>> {
        if let Some((node_index, status)) = self.reap_exited()?.first() {
            bail!(
                "node {node_index} exited ({status}). Its log ends with:\n{}",
                self.layout.read_log_tail(*node_index)
            );
        }
        for (node_index, node) in self.nodes.iter_mut().enumerate() {
            if node.process.is_none() || node.is_ready {
                continue;
            }
            let status = self.layout.build_admin_client(node_index).get_status();
            node.is_ready = status.is_ok_and(|status| status.state != NodeState::Syncing && status.height > 0)
                && TcpStream::connect(self.layout.load_config(node_index)?.api.listen_address).is_ok();
            if !node.is_ready {
                return Ok(Some(node_index));
            }
        }
        Ok(None)
    }

    /// Waits until every started node serves a finalized block, then writes `devnet.json`.
    pub fn wait_until_ready(&mut self, timeout: Duration) -> Result<Manifest> {
        let deadline = Instant::now() + timeout;
        while let Some(node_index) = self.find_unready_node()? {
            if Instant::now() >= deadline {
                let log_tail = self.layout.read_log_tail(node_index);
                bail!("node {node_index} serves no finalized block after {timeout:?}. Its log ends with:\n{log_tail}");
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        self.write_manifest()
    }

    /// A resumed node may have been swapped. One that does not answer is listed as in genesis.
    fn fetch_implementation(&self, node_index: usize) -> Option<String> {
        let status = self.layout.build_admin_client(node_index).get_status().ok();
        status
            .and_then(|status| status.membership.implementations.get(usize::from(status.implementation?)).cloned())
            .or_else(|| self.get_implementation(node_index).map(String::from))
    }

    pub fn write_manifest(&self) -> Result<Manifest> {
        let nodes = self.layout.list_api_urls()?.into_iter().zip(&self.nodes).enumerate();
        let nodes = nodes.map(|(node_index, (api, node))| ManifestNode {
            api,
            pid: self.get_pid(node_index),
            implementation: self.fetch_implementation(node_index),
            stake: self.genesis.validators.get(node_index).map_or(0, |validator| validator.stake),
            data_dir: self.layout.get_data_dir(node_index),
            command: node.command.clone(),
        });
        let manifest = Manifest { version: MANIFEST_VERSION, nodes: nodes.collect() };
        write_json(&self.layout.get_manifest_path(), &manifest)?;
        Ok(manifest)
    }
}

impl Drop for Devnet {
    fn drop(&mut self) {
        // After an error, the spawner's exit still delivers the parent-death signal to every node.
        let _ = self.stop_all();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_devnet(directory: &Path, script: &str) -> Devnet {
        let options = NetworkOptions { account_count: 10, ..NetworkOptions::default() };
        let mut devnet = Devnet::create(directory, &options, LaunchOptions::new("unused")).unwrap();
        devnet.set_command(0, ["sh", "-c", script].map(String::from).into()).unwrap();
        devnet.start_node(0).unwrap();
        devnet
    }

    #[test]
    fn paused_node_is_stopped_and_restarted() {
        let directory = tempfile::tempdir().unwrap();
        let mut devnet = create_devnet(directory.path(), "exec sleep 60");
        let first_pid = devnet.get_pid(0).unwrap();
        assert!(devnet.start_node(0).is_err());
        assert!(Devnet::open(directory.path(), LaunchOptions::new("unused")).is_err());
        devnet.pause_node(0).unwrap();
        devnet.restart_node(0).unwrap();
        let second_pid = devnet.get_pid(0).unwrap();
        drop(devnet);
        assert!([first_pid, second_pid].iter().all(|pid| !Path::new(&format!("/proc/{pid}")).exists()));
    }

    #[test]
    fn failed_start_is_reported_with_the_log() {
        let directory = tempfile::tempdir().unwrap();
        let mut devnet = create_devnet(directory.path(), "echo disk is full; exit 3");
        let message = devnet.wait_until_ready(Duration::from_secs(30)).unwrap_err().to_string();
        assert!(message.contains("exit status: 3") && message.contains("disk is full"), "{message}");
    }
}
