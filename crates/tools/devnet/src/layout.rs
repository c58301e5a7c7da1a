//! The files of a test network.
//!
//! ```text
//! genesis.json  genesis.checkpoint  devnet.json  observers.txt
//! operators/N.key
//! nodes/N/{node.toml, validator.key, node.log, data/}
//! ```
//!
//! Paths in `node.toml` are relative, so the directory can be moved or copied to other machines.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use qledger_node::Config;
use qledger_node::admin::AdminClient;
use qledger_node::config::{StandingSwap, remove_retired_settings};
use qledger_node::key_file::read_key;
use qledger_types::{Genesis, SecretKey};

use crate::hosts::{CERTIFICATE_NAME, TOKENS_NAME, URLS_NAME};

#[derive(Debug, Clone)]
pub struct Layout {
    directory: PathBuf,
}

impl Layout {
    pub fn new(directory: &Path) -> Result<Self> {
        Ok(Self { directory: std::path::absolute(directory).context("the devnet directory is no valid path")? })
    }

    /// Like [`Self::new`], but the directory must hold a network.
    pub fn open(directory: &Path) -> Result<Self> {
        let layout = Self::new(directory)?;
        ensure!(layout.has_network(), "{} is no devnet directory: it has no genesis.json", directory.display());
        Ok(layout)
    }

    /// The genesis document is written last, so it marks a complete network.
    pub fn has_network(&self) -> bool {
        self.get_genesis_path().exists()
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub fn get_genesis_path(&self) -> PathBuf {
        self.directory.join("genesis.json")
    }

    pub fn get_manifest_path(&self) -> PathBuf {
        self.directory.join("devnet.json")
    }

    pub fn get_operator_key_path(&self, node_index: usize) -> PathBuf {
        self.directory.join(format!("operators/{node_index}.key"))
    }

    pub fn get_node_directory(&self, node_index: usize) -> PathBuf {
        self.directory.join(format!("nodes/{node_index}"))
    }

    pub fn get_config_path(&self, node_index: usize) -> PathBuf {
        self.get_node_directory(node_index).join("node.toml")
    }

    pub fn get_validator_key_path(&self, node_index: usize) -> PathBuf {
        self.get_node_directory(node_index).join("validator.key")
    }

    pub fn get_log_path(&self, node_index: usize) -> PathBuf {
        self.get_node_directory(node_index).join("node.log")
    }

    pub fn get_data_dir(&self, node_index: usize) -> PathBuf {
        self.get_node_directory(node_index).join("data")
    }

    /// Counts the validators of genesis and the nodes added later.
    pub fn count_nodes(&self) -> usize {
        (0..).take_while(|node_index| self.get_config_path(*node_index).exists()).count()
    }

    pub fn load_genesis(&self) -> Result<Genesis> {
        Config::new(self.get_genesis_path(), PathBuf::new()).load_genesis()
    }

    pub fn load_config(&self, node_index: usize) -> Result<Config> {
        Config::load(&self.get_config_path(node_index))
    }

    /// Changes one node's configuration: its executor programs, address overrides or any other setting. The change
    /// applies from the node's next start.
    pub fn edit_config(&self, node_index: usize, edit: impl FnOnce(&mut Config)) -> Result<()> {
        let mut config: Config = self.read_config_table(node_index)?.try_into()?;
        edit(&mut config);
        config.save_file(&self.get_config_path(node_index))
    }

    /// Gives every validator of `genesis` a standing swap, from its next start.
    pub fn enable_standing_swaps(&self, genesis: &Genesis, after_ms: u64) -> Result<()> {
        let (chain_id, implementation_count) = (genesis.compute_chain_id(), genesis.implementations.len());
        (0..).zip(0..genesis.validators.len()).try_for_each(|(validator, node_index)| {
            let key = self.load_operator_key(node_index)?;
            let swap = StandingSwap::sign_declarations(&chain_id, &key, validator, implementation_count, after_ms)?;
            self.edit_config(node_index, |config| config.replica.standing_swap = Some(swap))
        })
    }

    /// Overrides the settings that `overrides` names, unless the result is invalid.
    pub fn merge_config(&self, node_index: usize, overrides: &toml::Table) -> Result<()> {
        let mut table = self.read_config_table(node_index)?;
        merge_tables(&mut table, overrides);
        remove_retired_settings(&mut table).iter().for_each(|warning| eprintln!("warning: {warning}"));
        let config: Config = table.try_into()?;
        config.validate_settings()?;
        config.save_file(&self.get_config_path(node_index))
    }

    /// Not `Config::load`, which would make the paths absolute.
    fn read_config_table(&self, node_index: usize) -> Result<toml::Table> {
        let path = self.get_config_path(node_index);
        let text = fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let mut table = toml::from_str(&text).with_context(|| format!("cannot parse {}", path.display()))?;
        remove_retired_settings(&mut table);
        Ok(table)
    }

    pub fn load_operator_key(&self, node_index: usize) -> Result<SecretKey> {
        read_key(&self.get_operator_key_path(node_index))
    }

    pub fn build_admin_client(&self, node_index: usize) -> AdminClient {
        AdminClient::new(self.get_data_dir(node_index))
    }

    /// The base URL of each node's API as a client sees it.
    pub fn list_api_urls(&self) -> Result<Vec<String>> {
        if let Some(text) = self.read_optional_file(URLS_NAME)? {
            return Ok(text.lines().map(String::from).collect());
        }
        (0..self.count_nodes()).map(|node_index| self.get_api_url(node_index)).collect()
    }

    /// The base URL of a node on this machine.
    pub fn get_api_url(&self, node_index: usize) -> Result<String> {
        Ok(format!("http://{}", self.load_config(node_index)?.api.listen_address))
    }

    /// The member token of a network for separate machines.
    pub fn read_api_token(&self) -> Result<Option<String>> {
        Ok(self.read_optional_file(TOKENS_NAME)?.and_then(|text| text.split_whitespace().nth(1).map(String::from)))
    }

    /// The API certificate of a network for separate machines, in PEM.
    pub fn read_api_certificate(&self) -> Result<Option<String>> {
        self.read_optional_file(CERTIFICATE_NAME)
    }

    fn read_optional_file(&self, name: &str) -> Result<Option<String>> {
        let path = self.directory.join(name);
        let text = path.exists().then(|| fs::read_to_string(&path));
        text.transpose().with_context(|| format!("cannot read {}", path.display()))
    }

    /// The last lines of a node's log, or the reason why it cannot be read.
    pub fn read_log_tail(&self, node_index: usize) -> String {
        const LINE_COUNT: usize = 15;
        let path = self.get_log_path(node_index);
        let text = fs::read_to_string(&path).unwrap_or_else(|error| format!("{}: {error}", path.display()));
        let lines: Vec<_> = text.lines().collect();
        lines[lines.len().saturating_sub(LINE_COUNT)..].join("\n")
    }
}

fn merge_tables(table: &mut toml::Table, overrides: &toml::Table) {
    for (key, value) in overrides {
        match (table.get_mut(key), value) {
            (Some(toml::Value::Table(inner)), toml::Value::Table(inner_overrides)) => {
                merge_tables(inner, inner_overrides)
            }
            _ => drop(table.insert(key.clone(), value.clone())),
        }
    }
}
