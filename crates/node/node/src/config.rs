//! The node's TOML configuration (`docs/reference/configuration.md`).

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
pub use qledger_api::ApiConfig;
pub use qledger_archive::ArchiveConfig;
pub use qledger_execution::Program;
use qledger_replica::Settings;
pub use qledger_replica::StandingSwap;
pub use qledger_storage::StorageSettings;
use qledger_types::{Genesis, TrustedHeader};

pub use crate::verification::VerifierSetting;
use serde::{Deserialize, Serialize};

use crate::key_file::{is_pkcs11_uri, locate_secret, open_key};
use crate::signer::RemoteSignerConfig;

pub const CONFIG_VERSION: u32 = 1;
pub const MAX_THREAD_COUNT: usize = 1024;

/// The dotted names of settings that an earlier release accepted. They are ignored with a warning.
const RETIRED_SETTINGS: &[&str] = &[
    // One name per line, sorted.
    "api.limits.account_rejections_per_second",
    "api.limits.rejections_per_second",
    "network.limits.bulk_queue_bytes",
    "network.limits.control_queue_bytes",
    "network.limits.handshake_timeout_ms",
    "network.limits.max_observers",
    "network.limits.observer_queue_bytes",
    "network.limits.stall_timeout_ms",
    "replica.early_proposals",
    "replica.max_direct_validators",
    "replica.network_transactions_per_second",
    "replica.optimistic_tips",
    "replica.resolved_fork_height",
    "replica.seal_interval_ms",
    "signature_library",
    "storage.checkpoint_bytes_per_second",
    "storage.scrub_interval_ms",
    "storage.state_thread_count",
    "sync",
];

/// Removes each retired setting from `table`, and returns one warning for each.
pub fn remove_retired_settings(table: &mut toml::Table) -> Vec<String> {
    let names = RETIRED_SETTINGS.iter().filter(|name| remove_setting(table, name).is_some());
    let describe_step = |name: &str| match name {
        "replica.resolved_fork_height" => {
            "if it is not 0, sign one restart manifest (docs/operating/recovery.md). Then remove it"
        }
        _ => "remove it",
    };
    names.map(|name| format!("the setting {name} is retired and has no effect; {}", describe_step(name))).collect()
}

fn remove_setting(table: &mut toml::Table, dotted_name: &str) -> Option<toml::Value> {
    match dotted_name.split_once('.') {
        Some((section, name)) => remove_setting(table.get_mut(section)?.as_table_mut()?, name),
        None => table.remove(dotted_name),
    }
}

fn get_default_trust_period_days() -> u32 {
    14
}

/// [`Config::load`] resolves relative paths against the file's directory.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub version: u32,
    /// The genesis document, as JSON.
    pub genesis_path: PathBuf,
    /// The state at height 0. Without it, a node with an empty `data_dir` fetches the state from peers.
    pub genesis_checkpoint_path: Option<PathBuf>,
    /// Without it the node is unknown to every peer, and serves only what it has stored.
    pub key_path: Option<PathBuf>,
    pub data_dir: PathBuf,
    /// A block of the true history. The node neither votes nor answers until its ledger contains it.
    pub trusted_header: Option<TrustedHeader>,
    /// The highest age of the block from which a node may join, unless it is a validator as of that block.
    #[serde(default = "get_default_trust_period_days")]
    pub trust_period_days: u32,
    /// Whether to fetch the blocks that a state sync skipped.
    #[serde(default)]
    pub archive: bool,
    /// Where sealed history and checkpoints move.
    pub archive_store: Option<ArchiveConfig>,
    #[serde(default)]
    pub signature_verifier: VerifierSetting,
    /// Instead of `key_path`.
    pub signer: Option<RemoteSignerConfig>,
    #[serde(default)]
    pub network: NetworkConfig,
    #[serde(default)]
    pub api: ApiConfig,
    /// By implementation name. Any other implementation runs as the current binary with `executor run NAME`.
    #[serde(default)]
    pub executors: BTreeMap<String, Program>,
    /// Another guard than the current binary with `guard run`.
    pub guard: Option<Program>,
    #[serde(default)]
    pub threads: ThreadConfig,
    #[serde(default)]
    pub replica: Settings,
    #[serde(default)]
    pub storage: StorageSettings,
    #[serde(default)]
    pub log: LogConfig,
    /// What [`Self::load`] ignored in the file.
    #[serde(skip)]
    pub warnings: Vec<String>,
    /// The absolute path of the file, which a reload reads again.
    #[serde(skip)]
    pub source_path: Option<PathBuf>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NetworkConfig {
    pub listen_address: SocketAddr,
    /// `host:port` of peers to dial in addition to the registry's validators.
    pub seeds: Vec<String>,
    /// `host:port` to dial instead of the registry's address, by validator name or key.
    pub address_overrides: BTreeMap<String, String>,
    /// The peers that are served besides the validators: one `NAME PUBLIC_KEY` per line. Edits need no restart.
    pub observers_file: Option<PathBuf>,
    pub limits: qledger_network::Limits,
}

impl NetworkConfig {
    fn validate_values(&self) -> Result<()> {
        // An override with port 0 keeps the node from reaching a validator, which can still dial it.
        let overrides = self.address_overrides.values().map(|address| (address, 0));
        for (address, min_port) in self.seeds.iter().map(|address| (address, 1)).chain(overrides) {
            check_address("peer address", address, min_port)?;
        }
        Ok(self.limits.validate_values()?)
    }
}

pub fn check_address(name: &str, address: &str, min_port: u16) -> Result<()> {
    let is_name_character = |character: char| character.is_ascii_alphanumeric() || ".-_".contains(character);
    let is_host =
        |host: &str| address.parse::<SocketAddr>().is_ok() || (!host.is_empty() && host.chars().all(is_name_character));
    let port = address.rsplit_once(':').filter(|(host, _)| is_host(host)).map(|(_, port)| port.parse::<u16>());
    ensure!(matches!(port, Some(Ok(port)) if port >= min_port), "{name} {address:?} is not of the form host:port");
    Ok(())
}

impl Default for NetworkConfig {
    fn default() -> Self {
        Self {
            listen_address: (Ipv4Addr::LOCALHOST, 7300).into(),
            seeds: Vec::new(),
            address_overrides: BTreeMap::new(),
            observers_file: None,
            limits: Default::default(),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ThreadConfig {
    /// Asynchronous workers for the mesh, and as many for the API.
    pub io: usize,
    /// Signature verification.
    pub verification: usize,
    /// The most threads that read the disk for peers, and as many for the API. They exist only while in use.
    pub blocking: usize,
    /// Low-priority threads that serve peers' sync requests.
    pub sync: usize,
    /// The `thread_count` of each executor process.
    pub executor: usize,
}

impl ThreadConfig {
    /// The pool sizes for a node that has `core_count` cores to itself.
    pub fn from_core_count(core_count: usize) -> Self {
        let limit = |maximum| core_count.clamp(1, maximum);
        Self { io: limit(4), verification: limit(16), blocking: 14 + limit(4), sync: 2, executor: limit(8) }
    }
}

impl Default for ThreadConfig {
    fn default() -> Self {
        Self::from_core_count(std::thread::available_parallelism().map_or(1, usize::from))
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogConfig {
    /// A level, or `tracing` directives such as `info,qledger_network=debug`.
    pub filter: String,
    pub format: LogFormat,
}

impl Default for LogConfig {
    fn default() -> Self {
        Self { filter: "info".into(), format: LogFormat::default() }
    }
}

/// The error gives the line's number and not its text, because a mistaken file may hold a key or a token.
pub fn parse_toml<T: serde::de::DeserializeOwned>(text: &str) -> Result<T> {
    toml::from_str(text).map_err(|mut error: toml::de::Error| {
        let line = error.span().and_then(|span| text.get(..span.start)).map(|start| start.matches('\n').count() + 1);
        error.set_input(None);
        let location = line.map(|number| format!("line {number}: ")).unwrap_or_default();
        anyhow::anyhow!("{location}{}", error.to_string().trim_end().replace('\n', " "))
    })
}

impl Config {
    /// A configuration with every default, for an observer.
    pub fn new(genesis_path: PathBuf, data_dir: PathBuf) -> Self {
        Self {
            version: CONFIG_VERSION,
            genesis_path,
            genesis_checkpoint_path: None,
            key_path: None,
            signer: None,
            data_dir,
            trusted_header: None,
            trust_period_days: get_default_trust_period_days(),
            archive: false,
            archive_store: None,
            signature_verifier: VerifierSetting::default(),
            network: NetworkConfig::default(),
            api: ApiConfig::default(),
            executors: BTreeMap::new(),
            guard: None,
            threads: ThreadConfig::default(),
            replica: Settings::default(),
            storage: StorageSettings::default(),
            log: LogConfig::default(),
            warnings: Vec::new(),
            source_path: None,
        }
    }

    /// Parses and validates the file. It opens no file that the configuration names; see [`Self::check_files`].
    pub fn load(path: &Path) -> Result<Self> {
        let load = || {
            let text = std::fs::read_to_string(path)?;
            let mut table = parse_toml(&text)?;
            let warnings = remove_retired_settings(&mut table);
            // Only errors from the text have line numbers.
            let mut config: Self = if warnings.is_empty() { parse_toml(&text)? } else { table.try_into()? };
            config.warnings = warnings;
            config.source_path = Some(std::path::absolute(path)?);
            config.resolve_paths(std::path::absolute(path)?.parent().context("the path has no parent directory")?);
            config.validate_settings()?;
            config.warnings.extend(config.archive_store.as_ref().and_then(ArchiveConfig::describe_exposed_credentials));
            anyhow::Ok(config)
        };
        load().with_context(|| format!("cannot load configuration {}", path.display()))
    }

    pub fn save_file(&self, path: &Path) -> Result<()> {
        std::fs::write(path, toml::to_string(self)?).with_context(|| format!("cannot write {}", path.display()))
    }

    fn resolve_paths(&mut self, directory: &Path) {
        self.archive_store.iter_mut().for_each(|store| store.resolve_paths(directory));
        let required = [&mut self.genesis_path, &mut self.data_dir];
        let ApiConfig { tls_certificate, tls_key, tokens_file, .. } = &mut self.api;
        let optional = [&mut self.genesis_checkpoint_path, tls_certificate, tls_key, tokens_file];
        let programs = self.executors.values_mut().chain(&mut self.guard).map(|program| &mut program.path);
        for path in required
            .into_iter()
            .chain(optional.into_iter().flatten())
            .chain(&mut self.network.observers_file)
            .chain(programs)
        {
            *path = directory.join(&*path);
        }
        let client_key_path = self.signer.as_mut().map(|signer| &mut signer.client_key_path);
        for path in self.key_path.iter_mut().chain(client_key_path).filter(|path| !is_pkcs11_uri(path)) {
            *path = directory.join(&*path);
        }
    }

    /// The key that the node itself opens.
    fn get_key_location(&self) -> Option<&Path> {
        self.key_path.as_deref().or(self.signer.as_ref().map(|signer| signer.client_key_path.as_path()))
    }

    pub fn validate_settings(&self) -> Result<()> {
        ensure!(self.version == CONFIG_VERSION, "version is {}, expected {CONFIG_VERSION}", self.version);
        // An executor may require the path of its checkpoint to be text.
        let data_dir = std::path::absolute(&self.data_dir)?;
        ensure!(data_dir.to_str().is_some(), "the path of data_dir is {data_dir:?}, expected UTF-8");
        let ThreadConfig { io, verification, blocking, sync, executor } = self.threads;
        let counts = [
            ("io", io),
            ("verification", verification),
            ("blocking", blocking),
            ("sync", sync),
            ("executor", executor),
        ];
        for (name, count) in counts {
            let is_valid = (1..=MAX_THREAD_COUNT).contains(&count);
            ensure!(is_valid, "threads.{name} is {count}, expected 1 to {MAX_THREAD_COUNT}");
        }
        let Settings { base_timeout_ms, max_timeout_ms, .. } = self.replica;
        ensure!(
            (1..=max_timeout_ms).contains(&base_timeout_ms),
            "replica.base_timeout_ms is {base_timeout_ms}, expected 1 to replica.max_timeout_ms ({max_timeout_ms})"
        );
        for (name, value) in [
            ("backlog_limit", self.replica.backlog_limit),
            ("lane_bytes_per_second", self.replica.lane_bytes_per_second),
        ] {
            ensure!(value > 0, "replica.{name} is 0, expected at least 1");
        }
        ensure!(
            !self.archive || self.storage.retain_heights.is_none(),
            "archive is true, but storage.retain_heights is set"
        );
        if let Some(store) = &self.archive_store {
            ensure!(
                self.storage.retain_heights.is_none(),
                "archive_store and storage.retain_heights are both set, expected only one"
            );
            store.validate_values()?;
            ensure!(
                !self.archive || store.first_required_height == 1,
                "archive is true, but archive_store.first_required_height is {}, expected 1",
                store.first_required_height
            );
        }
        if let Some(signer) = &self.signer {
            ensure!(self.key_path.is_none(), "key_path and [signer] are both set, expected only one");
            check_address("signer.address", &signer.address, 1)?;
        }
        self.storage.validate_values()?;
        self.network.validate_values()?;
        tracing_subscriber::EnvFilter::try_new(&self.log.filter)
            .with_context(|| format!("log.filter {:?} is invalid", self.log.filter))?;
        Ok(())
    }

    pub fn load_genesis(&self) -> Result<Genesis> {
        let load = || {
            let genesis = serde_json::from_slice(&std::fs::read(&self.genesis_path)?)?;
            qledger_registry::check_genesis(&genesis)?;
            anyhow::Ok(genesis)
        };
        load().with_context(|| format!("cannot load genesis {}", self.genesis_path.display()))
    }

    /// Checks the genesis document, the key, the API's files and the executor programs without starting anything.
    pub fn check_files(&self) -> Result<()> {
        self.load_genesis()?;
        self.api.validate_settings()?;
        self.archive_store.iter().try_for_each(ArchiveConfig::check_files)?;
        self.get_key_location().map(open_key).transpose()?;
        self.network.observers_file.as_deref().map(crate::access::read_observers).transpose()?;
        if let Some(path) = &self.genesis_checkpoint_path {
            let is_optional = qledger_storage::DataDirectory::is_initialized(&self.data_dir);
            ensure!(path.is_file() || is_optional, "genesis_checkpoint_path {} is not a file", path.display());
        }
        for (name, program) in &self.executors {
            ensure!(program.path.is_file(), "executors.{name}.path {} is not a file", program.path.display());
        }
        if let Some(program) = &self.guard {
            ensure!(program.path.is_file(), "guard.path {} is not a file", program.path.display());
        }
        self.check_sandbox()
    }

    /// Checks that executors can be confined, and that no private file is in a directory that they can read.
    pub(crate) fn check_sandbox(&self) -> Result<()> {
        qledger_execution::check_sandbox_support()?;
        let built_in = Program { path: std::env::current_exe()?, arguments: Vec::new() };
        self.executors
            .values()
            .chain(&self.guard)
            .chain([&built_in])
            .try_for_each(|program| self.check_private_paths(program))
    }

    /// Fails if the sandbox of `program` could read the key, the tokens, the store's credentials or `data_dir`.
    pub(crate) fn check_private_paths(&self, program: &Program) -> Result<()> {
        let key_secret_path = self.get_key_location().map(locate_secret).transpose()?.flatten();
        let archive_path = self.archive_store.as_ref().and_then(ArchiveConfig::get_private_path);
        let secret_paths = [&archive_path, &key_secret_path, &self.api.tls_key, &self.api.tokens_file];
        let private_paths: Vec<_> = secret_paths.into_iter().flatten().chain([&self.data_dir]).collect();
        qledger_execution::check_private_paths(program, &private_paths)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINIMAL: &str = "version = 1\ngenesis_path = 'genesis.json'\ndata_dir = 'data'\n";

    fn load_text(text: &str) -> Result<Config> {
        let directory = tempfile::tempdir()?;
        let path = directory.path().join("node.toml");
        std::fs::write(&path, text)?;
        Ok(Config { source_path: None, ..Config::load(&path)? })
    }

    #[test]
    fn minimal_file_gets_absolute_paths_and_round_trips() {
        let config = load_text(MINIMAL).unwrap();
        assert!(config.data_dir.is_absolute() && config.data_dir.ends_with("data"));
        assert!(config.api.listen_address.ip().is_loopback());
        assert_eq!(load_text(&toml::to_string(&config).unwrap()).unwrap(), config);
    }

    #[test]
    fn retired_settings_are_ignored_and_hide_no_unknown_setting() {
        for name in RETIRED_SETTINGS {
            let text = format!("{MINIMAL}replica.base_timeout_ms = 77\n{name} = 'any value'\n");
            let config = load_text(&text).unwrap();
            assert_eq!(config.replica.base_timeout_ms, 77, "{name}");
            assert!(matches!(&config.warnings[..], [warning] if warning.contains(name)), "{:?}", config.warnings);
            let message = format!("{:#}", load_text(&format!("{text}{name}_typo = 1")).unwrap_err());
            assert!(message.contains("_typo"), "{message}");
        }
    }

    #[test]
    fn errors_name_the_setting() {
        for (addition, expected) in [
            ("data_directory = 'x'", "data_directory"),
            ("[threads]\nio = 0", "threads.io is 0"),
            ("[replica]\nbase_timeout_ms = 9000", "replica.base_timeout_ms is 9000"),
            ("[network.address_overrides]\nfirst = 'localhost'", "\"localhost\" is not of the form"),
            ("[replica]\nbacklog_limit = 0", "replica.backlog_limit is 0"),
            ("[network]\nseeds = ['localhost:0']", "\"localhost:0\" is not of the form"),
            ("[network.limits]\nsilence_timeout_ms = 0", "network.limits.silence_timeout_ms is 0"),
            ("[log]\nfilter = 'a=b=c'", "log.filter"),
        ] {
            let message = format!("{:#}", load_text(&format!("{MINIMAL}{addition}")).unwrap_err());
            assert!(message.contains(expected), "{message}");
        }
    }
}
