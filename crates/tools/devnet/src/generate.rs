//! Generates a test network's keys, genesis and configurations without starting anything.

use std::fs;
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use qledger_load::bank_layout::BankLayout;
use qledger_load::genesis_state::prepare_bank_checkpoint;
use qledger_load::keys::KeyAssignment;
use qledger_node::Config;
use qledger_node::config::ThreadConfig;
use qledger_node::key_file::write_key;
use qledger_types::{
    GENESIS_VERSION, Genesis, Hash, PROTOCOL_VERSION, Parameters, PublicKey, Rules, SecretKey, ValidatorEntry,
};

use crate::manifest::write_json;
use crate::{DEFAULT_SHARES, Layout, list_default_shares, split_stake};

/// Heartbeats grow with the square of the nodes on a host, so above this many they are sent less often.
const MAX_HEARTBEAT_NODE_COUNT: usize = 64;
const DENSE_SILENCE_TIMEOUT_MS: u64 = 20_000;

const CHECKPOINT_NAME: &str = "genesis.checkpoint";
const OBSERVERS_NAME: &str = "observers.txt";

#[derive(Debug, Clone)]
pub struct NetworkOptions {
    pub validator_count: usize,
    /// `(implementation name, relative stake)`.
    pub shares: Vec<(String, u32)>,
    /// `(implementation name, stake)` by validator id. Replaces `validator_count` and `shares`.
    pub stakes: Option<Vec<(String, u64)>>,
    /// The funded accounts.
    pub account_count: u32,
    pub banks: BankLayout,
    pub keys: KeyAssignment,
    pub parameters: Parameters,
    /// `None` for rule version 1.
    pub rules: Option<Rules>,
    /// A genesis checkpoint to share between networks. It is generated if it does not exist.
    pub checkpoint_path: Option<PathBuf>,
    /// Sizes each node's thread pools. The default is an equal share of the cores of the node's machine.
    pub cores_per_node: Option<usize>,
}

impl Default for NetworkOptions {
    fn default() -> Self {
        Self {
            validator_count: DEFAULT_SHARES.len(),
            shares: list_default_shares(),
            stakes: None,
            account_count: 100_000,
            banks: BankLayout::default(),
            keys: KeyAssignment::default(),
            parameters: Parameters::default(),
            rules: Some(Rules::default()),
            checkpoint_path: None,
            cores_per_node: None,
        }
    }
}

impl NetworkOptions {
    pub fn list_stakes(&self) -> Result<Vec<(String, u64)>> {
        self.stakes.clone().map_or_else(|| split_stake(&self.shares, self.validator_count), Ok)
    }
}

/// Where one node listens.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct NodeAddresses {
    /// The host name under which peers dial the node.
    pub host: String,
    pub mesh: SocketAddr,
    pub api: SocketAddr,
}

impl NodeAddresses {
    pub fn for_loopback(mesh_port: u16, api_port: u16) -> Self {
        let localhost = Ipv4Addr::LOCALHOST;
        Self { host: localhost.to_string(), mesh: (localhost, mesh_port).into(), api: (localhost, api_port).into() }
    }
}

/// Writes a network with one entry of `addresses` per validator. The directory must not hold a network.
pub fn generate_network(layout: &Layout, options: &NetworkOptions, addresses: &[NodeAddresses]) -> Result<Genesis> {
    let directory = layout.get_directory();
    for name in ["genesis.json", "nodes", "operators"] {
        ensure!(!directory.join(name).exists(), "{} already holds {name}; use another directory", directory.display());
    }
    let stakes = options.list_stakes()?;
    ensure!(addresses.len() == stakes.len(), "{} addresses for {} validators", addresses.len(), stakes.len());
    let keys: Vec<_> = stakes.iter().map(|_| [SecretKey::generate(), SecretKey::generate()]).collect();
    let mut genesis = build_genesis(options, &stakes, addresses, &keys)?;

    let shared_path = options.checkpoint_path.as_deref().map(std::path::absolute).transpose()?;
    let checkpoint_path = shared_path.clone().unwrap_or_else(|| directory.join(CHECKPOINT_NAME));
    genesis.state_root =
        prepare_bank_checkpoint(&checkpoint_path, options.account_count, options.keys, &options.banks)?;

    fs::create_dir_all(directory.join("operators"))?;
    let root = Path::new("../..");
    let mut config = Config::new(root.join("genesis.json"), "data".into());
    // One directory holds every key of a devnet, so no node of it needs a trusted header.
    config.trust_period_days = u32::MAX;
    config.genesis_checkpoint_path = Some(shared_path.unwrap_or_else(|| root.join(CHECKPOINT_NAME)));
    config.key_path = Some("validator.key".into());
    config.network.observers_file = Some(root.join(OBSERVERS_NAME));
    fs::write(directory.join(OBSERVERS_NAME), "# NAME PUBLIC_KEY\n")?;
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    for (node_index, (node, [validator_key, operator_key])) in addresses.iter().zip(&keys).enumerate() {
        let host_node_count = addresses.iter().filter(|other| other.host == node.host).count();
        let node_core_count = options.cores_per_node.unwrap_or(core_count / host_node_count);
        config.threads = ThreadConfig::from_core_count(node_core_count);
        if host_node_count > MAX_HEARTBEAT_NODE_COUNT {
            config.network.limits.silence_timeout_ms = DENSE_SILENCE_TIMEOUT_MS;
        }
        write_node(layout, node_index, config.clone(), node, [validator_key, operator_key])?;
    }
    write_json(&layout.get_genesis_path(), &genesis)?;
    Ok(genesis)
}

/// Makes every node of the network serve `key`.
pub(crate) fn add_observer(layout: &Layout, name: &str, key: PublicKey) -> Result<()> {
    let path = layout.get_directory().join(OBSERVERS_NAME);
    let file = fs::OpenOptions::new().append(true).open(&path);
    // One write, so that a running node never reads half a line.
    file.and_then(|mut file| file.write_all(format!("{name} {key}\n").as_bytes()))
        .with_context(|| format!("cannot append to {}", path.display()))
}

pub(crate) fn write_node(
    layout: &Layout,
    node_index: usize,
    mut config: Config,
    addresses: &NodeAddresses,
    [validator_key, operator_key]: [&SecretKey; 2],
) -> Result<()> {
    fs::create_dir_all(layout.get_node_directory(node_index))?;
    write_key(&layout.get_validator_key_path(node_index), validator_key)?;
    write_key(&layout.get_operator_key_path(node_index), operator_key)?;
    config.network.listen_address = addresses.mesh;
    config.api.listen_address = addresses.api;
    config.save_file(&layout.get_config_path(node_index))
}

/// Builds and checks everything except `state_root`, so that invalid options fail before any file is written.
fn build_genesis(
    options: &NetworkOptions,
    stakes: &[(String, u64)],
    addresses: &[NodeAddresses],
    keys: &[[SecretKey; 2]],
) -> Result<Genesis> {
    ensure!(options.banks.member_count == 0 || options.rules.is_some(), "members need rule version 4");
    let mut implementations: Vec<String> = DEFAULT_SHARES.map(|(name, _)| name.into()).into();
    let mut validators = Vec::new();
    for (id, (((name, stake), node), [validator_key, operator_key])) in
        stakes.iter().zip(addresses).zip(keys).enumerate()
    {
        let implementation = implementations.iter().position(|known| known == name).unwrap_or_else(|| {
            implementations.push(name.clone());
            implementations.len() - 1
        });
        validators.push(ValidatorEntry {
            name: format!("validator-{id}"),
            operator: format!("operator-{id}"),
            operator_key: operator_key.get_public_key(),
            key: validator_key.get_public_key(),
            address: format!("{}:{}", node.host, node.mesh.port()),
            stake: *stake,
            implementation: implementation.try_into().context("there are too many implementations")?,
        });
    }
    let genesis = Genesis {
        version: if options.rules.is_some() { GENESIS_VERSION } else { PROTOCOL_VERSION },
        network_name: options.keys.format_network_name(),
        time_ms: SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis().try_into()?,
        state_root: Hash::ZERO,
        account_count: u64::from(options.account_count) + u64::from(options.banks.count_added_accounts()),
        parameters: options.parameters,
        rules: options.rules.clone().map(|rules| options.banks.extend_rules(options.account_count, rules)),
        implementations,
        validators,
    };
    qledger_registry::check_genesis(&genesis)?;
    Ok(genesis)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn generated_network_is_valid_after_a_move_and_is_never_overwritten() {
        let directory = tempfile::tempdir().unwrap();
        let [original, moved] = ["original", "moved"].map(|name| Layout::new(&directory.path().join(name)).unwrap());
        let options = NetworkOptions { account_count: 10, ..NetworkOptions::default() };
        let addresses = [7300, 7302, 7304, 7306].map(|port| NodeAddresses::for_loopback(port, port + 1));
        let genesis = generate_network(&original, &options, &addresses).unwrap();
        assert_eq!(genesis.validators[3].address, "127.0.0.1:7306");
        assert!(generate_network(&original, &options, &addresses).is_err());

        original.edit_config(3, |config| config.threads.io = 7).unwrap();
        fs::rename(original.get_directory(), moved.get_directory()).unwrap();
        let config = moved.load_config(3).unwrap();
        config.check_files().unwrap();
        assert_eq!((config.threads.io, config.load_genesis().unwrap(), moved.count_nodes()), (7, genesis, 4));
    }
}
