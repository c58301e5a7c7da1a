//! Loads the TLS certificate and the tokens, and loads them again on SIGHUP or when a file changes.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use sha2::{Digest, Sha256};
use tokio::signal::unix::Signal;
use tokio_rustls::TlsAcceptor;

use crate::context::Context;
use crate::tokens::TokensFile;
use crate::{ApiConfig, ConfigError};

/// Polling the content also follows replaced symbolic links and network file systems, which inotify misses.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// `None` for a file that is not configured or not readable.
pub type FileDigests = [Option<[u8; 32]>; 3];

pub fn compute_file_digests(config: &ApiConfig) -> FileDigests {
    [&config.tls_certificate, &config.tls_key, &config.tokens_file]
        .map(|path| Some(Sha256::digest(std::fs::read(path.as_ref()?).ok()?).into()))
}

/// A certificate that `is_replacement` must be in its validity period. The first need not be, because a validator with
/// an expired one must still start and vote. Also returns its expiry, in Unix seconds.
pub fn load_tls(config: &ApiConfig, is_replacement: bool) -> Result<Option<(TlsAcceptor, i64)>, ConfigError> {
    let (certificate_path, key_path) = match (&config.tls_certificate, &config.tls_key) {
        (Some(certificate_path), Some(key_path)) => (certificate_path, key_path),
        (None, None) => return Ok(None),
        _ => return Err(ConfigError("api.tls_certificate and api.tls_key must be set together".into())),
    };
    let certificates: Vec<_> = CertificateDer::pem_file_iter(certificate_path)
        .and_then(Iterator::collect)
        .map_err(|error| ConfigError::from_file("tls_certificate", certificate_path, error))?;
    let expiry_seconds = (certificates.first().map_or(Ok(0), |leaf| read_expiry(leaf, is_replacement)))
        .map_err(|reason| ConfigError::from_file("tls_certificate", certificate_path, reason))?;
    let key =
        PrivateKeyDer::from_pem_file(key_path).map_err(|error| ConfigError::from_file("tls_key", key_path, error))?;
    let mut config =
        rustls::ServerConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()))
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(certificates, key))
            .map_err(|error| ConfigError::from_file("tls_certificate", certificate_path, error))?;
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into(), b"http/1.0".into()];
    Ok(Some((Arc::new(config).into(), expiry_seconds)))
}

fn read_expiry(certificate: &CertificateDer, must_be_valid: bool) -> Result<i64, String> {
    let (_, certificate) = x509_parser::parse_x509_certificate(certificate).map_err(|error| error.to_string())?;
    let validity = certificate.validity();
    if validity.is_valid() || !must_be_valid {
        return Ok(validity.not_after.timestamp());
    }
    Err(format!("the certificate is valid only from {} to {}", validity.not_before, validity.not_after))
}

/// Always passes the valid lines to `apply_file`, and none for an unreadable file, so that no mistake in an edit keeps
/// a deleted token valid.
pub fn load_tokens(path: &Path, apply_file: impl FnOnce(TokensFile)) -> Result<(), ConfigError> {
    let content = std::fs::read(path);
    let mut file = TokensFile::parse_bytes(content.as_deref().unwrap_or_default());
    let error = content.err().map(|error| error.to_string()).or(file.error.take());
    apply_file(file);
    error.map_or(Ok(()), |reason| Err(ConfigError::from_file("tokens_file", path, reason)))
}

/// An unusable certificate leaves the previous one in use.
pub fn install_credentials(context: &Context) -> Result<(), ConfigError> {
    let is_replacement = context.tls.read().is_some();
    let tls_result = load_tls(&context.config, is_replacement).map(|tls| {
        let (acceptor, expiry_seconds) = tls.unzip();
        context.metrics.certificate_expiry_seconds.set(expiry_seconds.unwrap_or(0));
        *context.tls.write() = acceptor;
    });
    let tokens_path = context.config.tokens_file.as_ref();
    let result =
        tls_result.and(tokens_path.map_or(Ok(()), |path| load_tokens(path, |file| context.apply_tokens(file))));
    context.metrics.record_reload(result.is_ok());
    result
}

/// `loaded_digests` must have been computed before the credentials were installed.
pub async fn watch_credentials(context: Arc<Context>, mut hangup: Signal, mut loaded_digests: FileDigests) {
    let (mut previous_digests, mut has_failed) = (loaded_digests, false);
    loop {
        let is_requested = matches!(tokio::time::timeout(POLL_INTERVAL, hangup.recv()).await, Ok(Some(())));
        let context = Arc::clone(&context);
        let poll_files = move || {
            let digests = compute_file_digests(&context.config);
            // A change must last for one interval, so that a half-written file revokes nothing.
            let is_due = is_requested || (digests != loaded_digests && digests == previous_digests);
            // A failure may be transient, such as a lack of file descriptors.
            let is_retry = has_failed && digests == loaded_digests;
            if !is_due && !is_retry {
                return (loaded_digests, digests, has_failed);
            }
            let result = install_credentials(&context);
            match &result {
                Ok(()) => tracing::info!("reloaded the API's credentials"),
                Err(error) if is_due => tracing::error!(%error, "cannot reload all of the API's credentials"),
                Err(_) => {}
            }
            (digests, digests, result.is_err())
        };
        let Ok(outcome) = tokio::task::spawn_blocking(poll_files).await else { return };
        (loaded_digests, previous_digests, has_failed) = outcome;
    }
}
