//! The `[api]` section of a node's configuration.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use qledger_schema::MAX_SUBMISSION_TRANSACTIONS;
use serde::{Deserialize, Serialize};

use crate::credentials::{load_tls, load_tokens};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct ConfigError(pub(crate) String);

impl ConfigError {
    pub(crate) fn from_file(setting: &str, path: &Path, reason: impl std::fmt::Display) -> Self {
        Self(format!("api.{setting} {}: {reason}", path.display()))
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ApiConfig {
    /// Any address but loopback requires the three files below.
    pub listen_address: SocketAddr,
    /// The certificate chain, in PEM.
    pub tls_certificate: Option<PathBuf>,
    pub tls_key: Option<PathBuf>,
    /// One `NAME TOKEN [SCOPE]` per line.
    pub tokens_file: Option<PathBuf>,
    /// Further names that the `Host` header may have without TLS.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub allowed_hosts: Vec<String>,
    pub limits: Limits,
}

impl Default for ApiConfig {
    fn default() -> Self {
        let listen_address = (Ipv4Addr::LOCALHOST, 8600).into();
        Self {
            listen_address,
            tls_certificate: None,
            tls_key: None,
            tokens_file: None,
            allowed_hosts: Vec::new(),
            limits: Limits::default(),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    pub max_connections: u32,
    pub max_streams: u32,
    /// Transactions whose requests wait for a receipt.
    pub max_waiting_transactions: u32,
    /// Transactions that are being looked up and verified.
    pub max_admitting_transactions: u32,
    /// Request bodies that are being received or checked.
    pub max_request_bytes: u32,
    /// Large responses that clients have not read yet.
    pub max_response_bytes: u32,
    /// Admitted ids that are remembered, at about 16 bytes each, to keep resends out of the lane.
    pub max_recent_admissions: u32,
    /// Blocking threads for each kind of work: light and heavy submissions, history reads, statements, streams and
    /// reads of the archive store.
    pub worker_count: u32,
    /// The cap on `wait_ms`. With the other waits of a request, the default stays below a proxy's usual 60 s timeout.
    pub max_wait_ms: u32,
    /// How long a request waits for its `min_height`.
    pub min_height_timeout_ms: u32,
    /// How long a client may take to send a request, or go without reading its response.
    pub io_timeout_ms: u32,
    /// Per member token.
    pub requests_per_second: NonZeroU32,
    /// Per member token.
    pub transactions_per_second: NonZeroU32,
    /// Opened accounts per member.
    pub openings_per_hour: NonZeroU32,
    pub account_openings_per_hour: NonZeroU32,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_connections: 8192,
            max_streams: 2048,
            max_waiting_transactions: 2_000_000,
            max_admitting_transactions: 32_768,
            max_request_bytes: 256 << 20,
            max_response_bytes: 256 << 20,
            max_recent_admissions: 4_000_000,
            worker_count: 2,
            max_wait_ms: 50_000,
            min_height_timeout_ms: 2000,
            io_timeout_ms: 30_000,
            requests_per_second: const { NonZeroU32::new(10_000).unwrap() },
            transactions_per_second: const { NonZeroU32::new(50_000).unwrap() },
            openings_per_hour: const { NonZeroU32::new(100_000).unwrap() },
            account_openings_per_hour: const { NonZeroU32::new(50_000).unwrap() },
        }
    }
}

impl Limits {
    fn validate_settings(&self) -> Result<(), ConfigError> {
        let minimums = [
            ("max_connections", self.max_connections, 1),
            ("max_waiting_transactions", self.max_waiting_transactions, MAX_SUBMISSION_TRANSACTIONS as u32),
            ("max_admitting_transactions", self.max_admitting_transactions, 1),
            ("max_request_bytes", self.max_request_bytes, crate::extract::MAX_BINARY_BODY_BYTES as u32),
            ("max_response_bytes", self.max_response_bytes, 1 << 20),
            ("worker_count", self.worker_count, 1),
            ("io_timeout_ms", self.io_timeout_ms, 100),
        ];
        match minimums.into_iter().find(|(_, value, minimum)| value < minimum) {
            Some((name, value, minimum)) => {
                Err(ConfigError(format!("api.limits.{name} is {value}, expected at least {minimum}")))
            }
            None => Ok(()),
        }
    }
}

impl ApiConfig {
    /// Also reads and checks the files that it names.
    pub fn validate_settings(&self) -> Result<(), ConfigError> {
        self.limits.validate_settings()?;
        let tls = load_tls(self, false)?;
        let tokens = self.tokens_file.as_ref().map(|path| load_tokens(path, drop)).transpose()?;
        if let Some(host) = self.allowed_hosts.iter().find(|host| host.contains([':', '/', '*'])) {
            return Err(ConfigError(format!(
                "api.allowed_hosts has `{host}`, expected a name without a port or wildcard"
            )));
        }
        if !self.listen_address.ip().to_canonical().is_loopback() && (tls.is_none() || tokens.is_none()) {
            return Err(ConfigError(format!(
                "api.listen_address {} is not a loopback address, so api.tls_certificate, api.tls_key and api.tokens_file \
                 are required",
                self.listen_address
            )));
        }
        Ok(())
    }
}
