//! TLS 1.3 with raw Ed25519 public keys (RFC 7250) on both sides.

use std::io::{self, Read, Write};
use std::pin::Pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use qledger_types::{PublicKey, SigningKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConnection, CommonState, ConnectionCommon, DigitallySignedStruct, DistinguishedName, Error,
    ServerConnection, SignatureScheme, StreamOwned,
};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::error::ConnectionError;
use crate::signing_queue::{Priority, SigningQueue, record_signature};
use crate::socket::Socket;

/// Boxed, because the TLS state takes over 1 KiB and futures hold several copies of their arguments.
pub(crate) type Stream = Box<TlsStream<Socket>>;

/// The DER that precedes the 32 key bytes in an Ed25519 SubjectPublicKeyInfo (RFC 8410, section 4).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

pub type BlockingClientStream = StreamOwned<ClientConnection, std::net::TcpStream>;
pub type BlockingServerStream = StreamOwned<ServerConnection, std::net::TcpStream>;

/// Each connection proves the own key, and yields the peer's.
pub struct Tls {
    acceptor: TlsAcceptor,
    connector: TlsConnector,
    /// `None` for a key in memory.
    signing_queue: Option<SigningQueue>,
}

impl Tls {
    pub fn new(key: Arc<dyn SigningKey>) -> Result<Self, Error> {
        Self::from_parts(&key.get_public_key(), key)
    }

    pub(crate) fn from_parts(public_key: &PublicKey, key: Arc<dyn SigningKey>) -> Result<Self, Error> {
        use aws_lc_rs::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256};
        let cipher_suites = vec![TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256];
        let provider = Arc::new(CryptoProvider { cipher_suites, ..aws_lc_rs::default_provider() });
        let signing_queue = key.may_block().then(SigningQueue::default);
        let identity = Arc::new(CertifiedKey::new(
            vec![[PUBLIC_KEY_PREFIX, &public_key.0].concat().into()],
            Arc::new(HandshakeKey(key)),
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
        Ok(Self { acceptor: Arc::new(server).into(), connector: Arc::new(client).into(), signing_queue })
    }

    async fn run_handshake<T: Into<TlsStream<Socket>> + Send + 'static>(
        &self,
        handshake: Pin<Box<impl Future<Output = io::Result<T>> + Send + 'static>>,
        priority: Priority,
    ) -> Result<(Stream, PublicKey), ConnectionError> {
        let stream = match &self.signing_queue {
            Some(queue) => Box::pin(queue.run_handshake(handshake, priority)).await?,
            None => handshake.await?,
        };
        identify_peer(stream.into())
    }

    pub(crate) async fn accept_connection(
        &self,
        socket: TcpStream,
        priority: Priority,
    ) -> Result<(Stream, PublicKey), ConnectionError> {
        self.run_handshake(Box::pin(self.acceptor.accept(Socket::new(socket)?)), priority).await
    }

    pub(crate) async fn open_connection(
        &self,
        socket: TcpStream,
        priority: Priority,
    ) -> Result<(Stream, PublicKey), ConnectionError> {
        let name = ServerName::from(socket.peer_addr()?.ip());
        self.run_handshake(Box::pin(self.connector.connect(name, Socket::new(socket)?)), priority).await
    }

    /// `timeout` applies to the whole handshake, and to each later read and write.
    pub fn accept_blocking_connection(
        &self,
        mut socket: std::net::TcpStream,
        timeout: Duration,
    ) -> io::Result<(BlockingServerStream, PublicKey)> {
        let mut connection = ServerConnection::new(self.acceptor.config().clone()).map_err(io::Error::other)?;
        let key = complete_handshake(&mut connection, &mut socket, timeout)?;
        Ok((StreamOwned::new(connection, socket), key))
    }

    /// `timeout` applies to the whole handshake, and to each later read and write.
    pub fn open_blocking_connection(
        &self,
        mut socket: std::net::TcpStream,
        timeout: Duration,
    ) -> io::Result<(BlockingClientStream, PublicKey)> {
        let name = ServerName::from(socket.peer_addr()?.ip());
        let mut connection = ClientConnection::new(self.connector.config().clone(), name).map_err(io::Error::other)?;
        let key = complete_handshake(&mut connection, &mut socket, timeout)?;
        Ok((StreamOwned::new(connection, socket), key))
    }
}

/// A socket's own timeout starts again after each received byte and each signal. Writes keep that timeout.
struct DeadlineSocket<'a> {
    socket: &'a std::net::TcpStream,
    deadline: Instant,
}

impl Read for DeadlineSocket<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let timeout = self.deadline.saturating_duration_since(Instant::now());
        // After the deadline, this still reads what arrived while the process was not scheduled.
        self.socket.set_read_timeout(Some(timeout.max(Duration::from_millis(1))))?;
        self.socket.read(buffer)
    }
}

impl Write for DeadlineSocket<'_> {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.socket.write(buffer)
    }

    fn write_vectored(&mut self, buffers: &[io::IoSlice<'_>]) -> io::Result<usize> {
        self.socket.write_vectored(buffers)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.socket.flush()
    }
}

/// All reads of the result end within `timeout` from now.
pub fn limit_read_time(stream: &mut BlockingClientStream, timeout: Duration) -> impl Read + Write {
    StreamOwned::new(&mut *stream.conn, DeadlineSocket { socket: &stream.sock, deadline: Instant::now() + timeout })
}

fn complete_handshake<T>(
    connection: &mut ConnectionCommon<T>,
    socket: &mut std::net::TcpStream,
    timeout: Duration,
) -> io::Result<PublicKey> {
    socket.set_nodelay(true)?;
    socket.set_write_timeout(Some(timeout))?;
    let mut handshake_socket = DeadlineSocket { socket, deadline: Instant::now() + timeout };
    while connection.is_handshaking() {
        connection.complete_io(&mut handshake_socket)?;
    }
    socket.set_read_timeout(Some(timeout))?;
    get_peer_key(connection).ok_or_else(|| io::Error::other("the peer presented no Ed25519 key"))
}

fn identify_peer(stream: TlsStream<Socket>) -> Result<(Stream, PublicKey), ConnectionError> {
    let key = get_peer_key(stream.get_ref().1).ok_or(ConnectionError::Protocol)?;
    Ok((Box::new(stream), key))
}

fn get_peer_key(connection: &CommonState) -> Option<PublicKey> {
    parse_key(connection.peer_certificates()?.first()?).ok()
}

/// Lets rustls sign with a key that may be in a token or at a remote signer.
#[derive(Debug, Clone)]
struct HandshakeKey(Arc<dyn SigningKey>);

impl rustls::sign::SigningKey for HandshakeKey {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn rustls::sign::Signer>> {
        offered.contains(&SignatureScheme::ED25519).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> rustls::SignatureAlgorithm {
        rustls::SignatureAlgorithm::ED25519
    }
}

impl rustls::sign::Signer for HandshakeKey {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        record_signature();
        self.0.sign_message(message).map(|signature| signature.0.into()).map_err(|error| Error::General(error.0))
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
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
