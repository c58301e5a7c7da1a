//! The `[archive_store]` section of a node's configuration.

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use object_store::aws::AwsCredential;
use qledger_storage::{RECENT_HISTORY_MS, SEGMENT_HEIGHTS};
use qledger_types::Height;
use serde::{Deserialize, Serialize};
use url::{Host, Url};

const MAX_VOLUME_HEIGHTS: u64 = 65_536;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ArchiveConfig {
    pub directory: Option<PathBuf>,
    pub s3: Option<S3Config>,
    /// The age of a volume's last block at which the node prunes the volume.
    pub local_seconds: u64,
    /// The heights that share one index, and are pruned together.
    pub volume_heights: u64,
    pub checkpoint_interval_seconds: u64,
    /// Limits uploads, and the reads that verify them.
    pub bytes_per_second: u64,
    /// Lower heights neither count as missing history (AR17) nor hold up a release (AR3). A node with a new disk cannot derive it.
    pub first_required_height: Height,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct S3Config {
    pub endpoint: String,
    pub region: String,
    pub bucket: String,
    /// Holds the access key id, the secret access key and any session token, separated by white space.
    pub credentials_file: PathBuf,
    /// Allows an `http` endpoint that is not on loopback.
    #[serde(default)]
    pub allow_http: bool,
}

impl Default for ArchiveConfig {
    fn default() -> Self {
        Self {
            directory: None,
            s3: None,
            local_seconds: RECENT_HISTORY_MS / 1000,
            volume_heights: MAX_VOLUME_HEIGHTS,
            checkpoint_interval_seconds: 6 * 60 * 60,
            bytes_per_second: 64 << 20,
            first_required_height: 1,
        }
    }
}

impl ArchiveConfig {
    pub fn resolve_paths(&mut self, base_directory: &Path) {
        for path in self.directory.iter_mut().chain(self.s3.as_mut().map(|s3| &mut s3.credentials_file)) {
            *path = base_directory.join(&*path);
        }
    }

    /// The path that no executor may read.
    pub fn get_private_path(&self) -> Option<PathBuf> {
        self.directory.clone().or_else(|| Some(self.s3.as_ref()?.credentials_file.clone()))
    }

    pub fn validate_values(&self) -> Result<()> {
        ensure!(self.directory.is_some() != self.s3.is_some(), "archive_store needs exactly one of directory and s3");
        let volume_heights = self.volume_heights;
        ensure!(
            volume_heights.is_power_of_two() && (SEGMENT_HEIGHTS..=MAX_VOLUME_HEIGHTS).contains(&volume_heights),
            "archive_store.volume_heights is {volume_heights}, expected a power of two from {SEGMENT_HEIGHTS} to \
             {MAX_VOLUME_HEIGHTS}"
        );
        ensure!(self.bytes_per_second > 0, "archive_store.bytes_per_second is 0, expected at least 1");
        ensure!(self.first_required_height > 0, "archive_store.first_required_height is 0, expected at least 1");
        self.s3.as_ref().map_or(Ok(()), S3Config::validate_values)
    }

    /// Not an error, because earlier releases accept any mode. A group may share the file with an auditor.
    pub fn describe_exposed_credentials(&self) -> Option<String> {
        let path = &self.s3.as_ref()?.credentials_file;
        let (mode, name) = (path.metadata().ok()?.permissions().mode() & 0o777, path.display());
        (mode & 0o007 != 0).then(|| {
            format!("archive_store.s3.credentials_file {name} has mode {mode:04o}, so other users have access; run `chmod o= {name}`")
        })
    }

    pub fn check_files(&self) -> Result<()> {
        self.s3.as_ref().map_or(Ok(()), |s3| s3.read_credentials().map(drop))
    }
}

pub(crate) fn is_loopback(url: &Url) -> bool {
    match url.host() {
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        host => host == Some(Host::Domain("localhost")),
    }
}

impl S3Config {
    /// No error repeats `endpoint`, which could hold a password.
    fn validate_values(&self) -> Result<()> {
        let url = Url::parse(&self.endpoint).context("archive_store.s3.endpoint is not a URL")?;
        ensure!(
            url.username().is_empty() && url.password().is_none() && url.query().is_none(),
            "archive_store.s3.endpoint has a user, password or query; put credentials in credentials_file"
        );
        ensure!(
            url.scheme() == "https" || url.scheme() == "http" && (is_loopback(&url) || self.allow_http),
            "archive_store.s3.endpoint must use https, or http on loopback or with allow_http = true"
        );
        for (name, value) in [("bucket", &self.bucket), ("region", &self.region)] {
            let is_valid = value.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte));
            ensure!(is_valid && !value.is_empty(), "archive_store.s3.{name} {value:?} is not a valid name");
        }
        Ok(())
    }

    pub(crate) fn read_credentials(&self) -> Result<AwsCredential> {
        let path = self.credentials_file.display();
        let text = std::fs::read_to_string(&self.credentials_file)
            .with_context(|| format!("cannot read archive_store.s3.credentials_file {path}"))?;
        let fields: Vec<_> = text.split_whitespace().map(String::from).collect();
        ensure!(
            (2..=3).contains(&fields.len()) && fields.concat().bytes().all(|byte| byte.is_ascii_graphic()),
            "archive_store.s3.credentials_file {path} must hold ACCESS_KEY_ID and SECRET_ACCESS_KEY, and may hold \
             SESSION_TOKEN"
        );
        Ok(AwsCredential { key_id: fields[0].clone(), secret_key: fields[1].clone(), token: fields.get(2).cloned() })
    }
}
