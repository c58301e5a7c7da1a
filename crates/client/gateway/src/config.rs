//! `gateway.toml`. Relative paths start at its directory.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::Deserialize;
use serde::de::DeserializeOwned;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub(crate) bic: String,
    pub(crate) directory_file: PathBuf,
    pub(crate) data_directory: PathBuf,
    /// Without it, the journal is a SQLite file in `data_directory`.
    pub(crate) postgres: Option<PostgresConfig>,
    pub(crate) api: ApiConfig,
    pub network: NetworkConfig,
    pub(crate) accounts: Vec<AccountConfig>,
    pub(crate) peers: Option<PeerConfig>,
    #[serde(default)]
    pub(crate) webhooks: WebhookConfig,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PostgresConfig {
    /// A file, because the URL may contain a password.
    pub url_file: PathBuf,
    pub ca_certificate: Option<PathBuf>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApiConfig {
    pub listen_address: SocketAddr,
    pub tokens_file: PathBuf,
    pub tls_certificate: Option<PathBuf>,
    pub tls_key: Option<PathBuf>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkConfig {
    pub genesis: PathBuf,
    pub nodes: Vec<String>,
    pub token_file: Option<PathBuf>,
    pub ca_certificate: Option<PathBuf>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AccountConfig {
    pub currency: String,
    /// A path or a PKCS#11 URI.
    pub key: PathBuf,
    pub approval_threshold: Option<String>,
    pub low_balance: Option<String>,
    /// The entries up to this number are not indexed, because no node has them any more.
    #[serde(default)]
    pub start_after_entry: u64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeerConfig {
    pub listen_address: SocketAddr,
    pub tls_certificate: PathBuf,
    pub tls_key: PathBuf,
    #[serde(default = "get_default_acceptance_timeout_ms")]
    pub acceptance_timeout_ms: u32,
}

fn get_default_acceptance_timeout_ms() -> u32 {
    7000
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WebhookConfig {
    pub acceptance_url: Option<String>,
    pub credit_url: Option<String>,
    pub alert_url: Option<String>,
    pub token_file: Option<PathBuf>,
    pub ca_certificate: Option<PathBuf>,
}

impl Config {
    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = read_toml(path)?;
        let Self { directory_file, data_directory, postgres, api, network, accounts, peers, webhooks, .. } =
            &mut config;
        let mut paths = vec![directory_file, data_directory, &mut api.tokens_file, &mut network.genesis];
        paths.extend(api.tls_certificate.iter_mut().chain(&mut api.tls_key));
        paths.extend(network.token_file.iter_mut().chain(&mut network.ca_certificate));
        paths.extend(webhooks.token_file.iter_mut().chain(&mut webhooks.ca_certificate));
        paths.extend(peers.iter_mut().flat_map(|peers| [&mut peers.tls_certificate, &mut peers.tls_key]));
        if let Some(PostgresConfig { url_file, ca_certificate }) = postgres {
            paths.extend(ca_certificate.iter_mut().chain([url_file]));
        }
        let keys = accounts.iter_mut().map(|account| &mut account.key);
        paths.extend(keys.filter(|key| !key.to_string_lossy().starts_with("pkcs11:")));
        for relative_path in paths {
            *relative_path = path.parent().unwrap_or(path).join(&relative_path);
        }
        Ok(config)
    }
}

/// Without surrounding white space.
pub fn read_text(path: &Path) -> Result<String> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').trim().into())
}

/// No error quotes a line, because `path` may name a secret file by mistake.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    toml::from_str(&text).map_err(|error| {
        let line_number = error.span().map_or(1, |span| text[..span.start].matches('\n').count() + 1);
        anyhow::anyhow!("{}, line {line_number}: {}", path.display(), error.message())
    })
}
