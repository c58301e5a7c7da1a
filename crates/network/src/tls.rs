//! TLS 1.3 with raw Ed25519 public keys (RFC 7250) on both sides.

use std::sync::Arc;

use qledger_types::{PublicKey, SecretKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::error::ConnectionError;
use crate::socket::Socket;

/// Boxed, because the TLS state takes over 1 KiB and futures hold several copies of their arguments.
pub(crate) type Stream = Box<TlsStream<Socket>>;

/// The DER that precedes the 32 key bytes in an Ed25519 SubjectPublicKeyInfo (RFC 8410, section 4).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// The DER that precedes the 32 seed bytes in an Ed25519 PKCS #8 document (RFC 8410, section 7).
const SECRET_KEY_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub(crate) struct Tls {
    acceptor: TlsAcceptor,
    connector: TlsConnector,
}

impl Tls {
    pub(crate) fn new(key: &SecretKey) -> Result<Self, Error> {
        Self::from_parts(&key.get_public_key(), key)
    }

    pub(crate) fn from_parts(public_key: &PublicKey, secret_key: &SecretKey) -> Result<Self, Error> {
        use aws_lc_rs::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256};
        let cipher_suites = vec![TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256];
        let provider = Arc::new(CryptoProvider { cipher_suites, ..aws_lc_rs::default_provider() });
        let document = PrivateKeyDer::Pkcs8([SECRET_KEY_PREFIX, &secret_key.to_seed()].concat().into());
        let identity = Arc::new(CertifiedKey::new(
            vec![[PUBLIC_KEY_PREFIX, &public_key.0].concat().into()],
            provider.key_provider.load_private_key(document)?,
        ));
        let verifier = Arc::new(KeyVerifier(provider.signature_verification_algorithms));

        // Resumption is off, so that every connection proves possession of the key.
        let mut server = rustls::ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier.clone())
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(identity.clone())));
        server.send_tls13_tickets = 0;
        server.session_storage = Arc::new(NoServerSessionStorage {});
        let mut client = rustls::ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier)
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(identity)));
        client.resumption = Resumption::disabled();
        Ok(Self { acceptor: Arc::new(server).into(), connector: Arc::new(client).into() })
    }

    pub(crate) async fn accept_connection(&self, socket: TcpStream) -> Result<(Stream, PublicKey), ConnectionError> {
        identify_peer(Box::pin(self.acceptor.accept(Socket::new(socket)?)).await?.into())
    }

    pub(crate) async fn open_connection(&self, socket: TcpStream) -> Result<(Stream, PublicKey), ConnectionError> {
        let name = ServerName::from(socket.peer_addr()?.ip());
        identify_peer(Box::pin(self.connector.connect(name, Socket::new(socket)?)).await?.into())
    }
}

fn identify_peer(stream: TlsStream<Socket>) -> Result<(Stream, PublicKey), ConnectionError> {
    let identity = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    let key = identity.and_then(|identity| parse_key(identity).ok()).ok_or(ConnectionError::Protocol)?;
    Ok((Box::new(stream), key))
}

fn parse_key(identity: &CertificateDer<'_>) -> Result<PublicKey, Error> {
    let bytes = identity.strip_prefix(PUBLIC_KEY_PREFIX).and_then(|bytes| bytes.try_into().ok());
    bytes.map(PublicKey).ok_or(Error::InvalidCertificate(CertificateError::BadEncoding))
}

/// Accepts any Ed25519 key whose holder signs the transcript. The caller decides what that key may do.
#[derive(Debug)]
struct KeyVerifier(WebPkiSupportedAlgorithms);

/// The methods that the client's and the server's verifier traits have in common.
macro_rules! define_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _identity: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            identity: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature_with_raw_key(message, &identity.as_ref().into(), signature, &self.0)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for KeyVerifier {
    define_signature_methods!();

    fn verify_server_cert(
        &self,
        identity: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        parse_key(identity).map(|_| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for KeyVerifier {
    define_signature_methods!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        identity: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse_key(identity).map(|_| ClientCertVerified::assertion())
    }
}
