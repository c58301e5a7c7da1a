//! TLS settings. Gateways know each other by the certificate fingerprints in the directory, and need no authority.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use qledger_types::Hash;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, RootCertStore, ServerConfig,
    SignatureScheme,
};
use sha2::{Digest, Sha256};

fn build_provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::aws_lc_rs::default_provider())
}

pub fn compute_fingerprint(certificate: &[u8]) -> Hash {
    Hash(Sha256::digest(certificate).into())
}

/// Returns at least one.
pub fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let certificates: Vec<_> = (CertificateDer::pem_file_iter(path).and_then(Iterator::collect))
        .with_context(|| format!("cannot read certificates from {}", path.display()))?;
    ensure!(!certificates.is_empty(), "{} has no PEM certificate", path.display());
    Ok(certificates)
}

fn read_private_key(path: &Path) -> Result<PrivateKeyDer<'static>> {
    PrivateKeyDer::from_pem_file(path).with_context(|| format!("cannot read a private key from {}", path.display()))
}

/// With `client_fingerprints`, a client needs one of those certificates.
pub fn build_server_config(
    certificate: &Path,
    key: &Path,
    client_fingerprints: Option<Vec<Hash>>,
) -> Result<ServerConfig> {
    let builder = ServerConfig::builder_with_provider(build_provider()).with_safe_default_protocol_versions()?;
    let builder = match client_fingerprints {
        Some(fingerprints) => builder.with_client_cert_verifier(PinnedVerifier::new(fingerprints)),
        None => builder.with_no_client_auth(),
    };
    let mut config = (builder.with_single_cert(read_certificates(certificate)?, read_private_key(key)?))
        .with_context(|| format!("cannot use {} with {}", certificate.display(), key.display()))?;
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    Ok(config)
}

pub fn build_peer_client_config(
    certificate: &Path,
    key: &Path,
    server_fingerprints: Vec<Hash>,
) -> Result<ClientConfig> {
    let mut config = ClientConfig::builder_with_provider(build_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(PinnedVerifier::new(server_fingerprints))
        .with_client_auth_cert(read_certificates(certificate)?, read_private_key(key)?)?;
    config.alpn_protocols = vec![b"h2".into()];
    Ok(config)
}

/// Trusts the authorities in `ca_certificate`, or else the system's.
pub fn build_client_config(ca_certificate: Option<&Path>) -> Result<ClientConfig> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(
        ca_certificate.map_or_else(|| Ok(rustls_native_certs::load_native_certs().certs), read_certificates)?,
    );
    let builder = ClientConfig::builder_with_provider(build_provider()).with_safe_default_protocol_versions()?;
    Ok(builder.with_root_certificates(roots).with_no_client_auth())
}

#[derive(Debug)]
struct PinnedVerifier {
    fingerprints: Vec<Hash>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl PinnedVerifier {
    fn new(fingerprints: Vec<Hash>) -> Arc<Self> {
        Arc::new(Self { fingerprints, algorithms: build_provider().signature_verification_algorithms })
    }

    fn check_certificate(&self, certificate: &CertificateDer) -> Result<(), Error> {
        let is_listed = self.fingerprints.contains(&compute_fingerprint(certificate));
        is_listed.then_some(()).ok_or(Error::InvalidCertificate(CertificateError::UnknownIssuer))
    }
}

/// The two verifier traits share these methods.
macro_rules! implement_signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls12_signature(message, certificate, signature, &self.algorithms)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature(message, certificate, signature, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.algorithms.supported_schemes()
        }
    };
}

impl ServerCertVerifier for PinnedVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_certificate(certificate).map(|()| ServerCertVerified::assertion())
    }

    implement_signature_checks!();
}

impl ClientCertVerifier for PinnedVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_certificate(certificate).map(|()| ClientCertVerified::assertion())
    }

    implement_signature_checks!();
}
