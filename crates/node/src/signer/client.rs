//! A node's connections to `qledger signer`.

use std::net::{Shutdown, TcpStream, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use qledger_network::{BlockingClientStream, Tls};
use qledger_signer::{Output, Request, Response};
use qledger_types::{Hash, Header, KeyError, PublicKey, Signature, SigningKey};
use serde::{Deserialize, Serialize};

use super::wire::{
    BUSY_REASON, Hello, KeyRequest, PeerAddresses, Purpose, SignatureReply, WIRE_VERSION, read_frame, write_frame,
};
use crate::key_file::open_tested_key;

/// Also the delay between two attempts to connect.
pub(super) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// The replica can wait this long for a batch signature, once per outage.
const KEY_TIMEOUT: Duration = Duration::from_secs(2);
/// Includes a sync of the signing record.
const CONSENSUS_TIMEOUT: Duration = Duration::from_secs(10);
/// After this long without a heartbeat's reply, the signer is about to serve a standby.
const LOSS_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RemoteSignerConfig {
    /// `host:port` of `qledger signer`.
    pub address: String,
    /// The key that the signer must prove.
    pub validator_key: PublicKey,
    /// The key with which the node authenticates to the signer.
    pub client_key_path: PathBuf,
}

/// As a [`SigningKey`] it signs only batch headers and TLS handshakes, and fails at once while it is disconnected.
pub struct RemoteSigner {
    config: RemoteSignerConfig,
    chain_id: Hash,
    incarnation: u64,
    tls: Tls,
    consensus_stream: Mutex<Option<BlockingClientStream>>,
    /// The socket of `consensus_stream`, whose lock is held during a request.
    consensus_socket: Mutex<Option<TcpStream>>,
    key_stream: Mutex<Option<BlockingClientStream>>,
    /// Whether `key_stream` is open, whose lock is held during a request.
    is_connected: AtomicBool,
    isolation_check: OnceLock<Box<dyn Fn() -> bool + Send + Sync>>,
    loss_handler: OnceLock<Box<dyn Fn() + Send + Sync>>,
    is_busy: AtomicBool,
    lacks_trusted_header: AtomicBool,
}

impl RemoteSigner {
    fn new(config: &RemoteSignerConfig, chain_id: Hash) -> Result<Self> {
        Ok(Self {
            config: config.clone(),
            chain_id,
            incarnation: rand::random(),
            tls: Tls::new(open_tested_key(&config.client_key_path)?)?,
            consensus_stream: Mutex::default(),
            consensus_socket: Mutex::default(),
            key_stream: Mutex::default(),
            is_connected: AtomicBool::new(false),
            isolation_check: OnceLock::new(),
            loss_handler: OnceLock::new(),
            is_busy: AtomicBool::new(false),
            lacks_trusted_header: AtomicBool::new(false),
        })
    }

    /// The TLS handshake proves that the validator key signs.
    pub(crate) fn check_connection(config: &RemoteSignerConfig, chain_id: Hash) -> Result<()> {
        match Self::new(config, chain_id)?.open_stream(Purpose::Key, KEY_TIMEOUT) {
            Err(error) if error.to_string().ends_with(BUSY_REASON) => Ok(()),
            result => result.map(drop),
        }
    }

    /// Connects in the background, and again after every failure.
    pub fn start(config: &RemoteSignerConfig, chain_id: Hash) -> Result<Arc<Self>> {
        let signer = Arc::new(Self::new(config, chain_id)?);
        let weak_signer = Arc::downgrade(&signer);
        std::thread::Builder::new().name("signer-key".into()).spawn(move || maintain_key_stream(&weak_signer))?;
        Ok(signer)
    }

    /// If `is_isolated` has held since this node's admission, the signer may serve another node instead.
    pub(crate) fn set_isolation_check(&self, is_isolated: impl Fn() -> bool + Send + Sync + 'static) {
        self.isolation_check.get_or_init(|| Box::new(is_isolated));
    }

    /// Such a node cannot start a replica, so its heartbeats report it as isolated.
    pub(crate) fn set_lacks_trusted_header(&self, lacks_trusted_header: bool) {
        self.lacks_trusted_header.store(lacks_trusted_header, Ordering::Relaxed);
    }

    /// The signer's latest finalized header. No replica may be running.
    pub(crate) fn read_latest_header(&self) -> Result<Option<Header>> {
        ensure!(!self.is_busy(), BUSY_REASON);
        let Output::Record(record) = self.send_request(&Request::Start)?.result? else {
            bail!("the signer's response to Start has no record");
        };
        Ok(record.parent.map(|parent| parent.header.clone()))
    }

    /// `handler` is called repeatedly while the signer serves another node, or may do so.
    pub(crate) fn set_loss_handler(&self, handler: impl Fn() + Send + Sync + 'static) {
        self.loss_handler.get_or_init(|| Box::new(handler));
    }

    /// Whether the signer refused the latest heartbeat, because it serves another node.
    pub(crate) fn is_busy(&self) -> bool {
        self.is_busy.load(Ordering::Relaxed)
    }

    /// False from a failed heartbeat or signature request until the next connection.
    pub(crate) fn is_connected(&self) -> bool {
        self.is_connected.load(Ordering::Relaxed)
    }

    pub(super) fn exchange_addresses(&self, addresses: PeerAddresses) -> Result<PeerAddresses> {
        self.send_key_request(&KeyRequest::ExchangeAddresses(addresses))
    }

    fn send_key_request<T: BorshDeserialize>(&self, request: &KeyRequest) -> Result<T> {
        let mut stream = self.key_stream.lock();
        exchange_frames(&mut stream, request).inspect_err(|_| self.is_connected.store(false, Ordering::Relaxed))
    }

    fn close_consensus_socket(&self) {
        // Fails only if the connection has ended already.
        drop(self.consensus_socket.lock().take().map(|socket| socket.shutdown(Shutdown::Both)));
    }

    /// After an error, the signer may or may not have applied `request`.
    pub fn send_request(&self, request: &Request) -> Result<Response> {
        let mut stream = self.consensus_stream.lock();
        if stream.is_none() {
            let new_stream = self.open_stream(Purpose::Consensus, CONSENSUS_TIMEOUT)?;
            *self.consensus_socket.lock() = Some(new_stream.sock.try_clone()?);
            *stream = Some(new_stream);
        }
        exchange_frames(&mut stream, request).inspect_err(|_| self.close_consensus_socket())
    }

    fn open_stream(&self, purpose: Purpose, timeout: Duration) -> Result<BlockingClientStream> {
        let mut socket = Err(std::io::Error::other("the host name has no address"));
        for address in self.config.address.to_socket_addrs()? {
            socket = socket.or_else(|_| TcpStream::connect_timeout(&address, KEY_TIMEOUT));
        }
        // Nothing can interrupt a handshake, and a shutdown waits for it.
        let (mut stream, key) = self.tls.open_blocking_connection(socket?, KEY_TIMEOUT)?;
        let expected_key = self.config.validator_key;
        ensure!(key == expected_key, "the signer has key {key}, expected signer.validator_key {expected_key}");
        let hello = Hello { version: WIRE_VERSION, chain_id: self.chain_id, incarnation: self.incarnation, purpose };
        write_frame(&mut stream, &hello)?;
        read_frame::<Result<(), String>>(&mut stream)?.map_err(|reason| anyhow!("the signer refused: {reason}"))?;
        stream.sock.set_read_timeout(Some(timeout))?;
        stream.sock.set_write_timeout(Some(timeout))?;
        Ok(stream)
    }

    fn send_heartbeat(&self) -> Result<()> {
        let is_isolated = self.isolation_check.get().is_none_or(|is_isolated| is_isolated())
            || self.lacks_trusted_header.load(Ordering::Relaxed);
        if self.send_key_request::<SignatureReply>(&KeyRequest::Heartbeat { is_isolated }).is_err() {
            let stream = self.open_stream(Purpose::Key, KEY_TIMEOUT)?;
            let mut key_stream = self.key_stream.lock();
            *key_stream = Some(stream);
            self.is_connected.store(true, Ordering::Relaxed);
            tracing::info!(address = self.config.address, "connected to the signer");
        }
        Ok(())
    }
}

impl SigningKey for RemoteSigner {
    fn get_public_key(&self) -> PublicKey {
        self.config.validator_key
    }

    fn sign_message(&self, message: &[u8]) -> Result<Signature, KeyError> {
        let reply = self.send_key_request::<SignatureReply>(&KeyRequest::Sign(message.into()));
        let signature = reply.and_then(|reply| reply.context("the reply is empty")?.map_err(anyhow::Error::msg));
        signature.map_err(|error| KeyError(format!("the signer at {} did not sign: {error:#}", self.config.address)))
    }
}

impl std::fmt::Debug for RemoteSigner {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "RemoteSigner(at {})", self.config.address)
    }
}

/// Closes `stream` after an error, because a late reply would answer the wrong request.
fn exchange_frames<T: BorshDeserialize>(
    stream: &mut Option<BlockingClientStream>,
    request: &impl BorshSerialize,
) -> Result<T> {
    let open_stream = stream.as_mut().context("there is no connection")?;
    let reply = write_frame(open_stream, request).and_then(|()| read_frame(open_stream));
    reply.inspect_err(|_| *stream = None)
}

fn maintain_key_stream(signer: &Weak<RemoteSigner>) {
    let (mut last_reason, mut last_reply_time) = (None, Instant::now());
    while let Some(signer) = signer.upgrade() {
        let reason = signer.send_heartbeat().err().map(|error| format!("{error:#}"));
        if reason.is_some() && reason != last_reason {
            tracing::warn!(address = signer.config.address, reason, "cannot connect to the signer");
        }
        let is_busy = reason.as_ref().is_some_and(|reason| reason.ends_with(BUSY_REASON));
        signer.is_busy.store(is_busy, Ordering::Relaxed);
        match &reason {
            None => last_reply_time = Instant::now(),
            Some(_) if is_busy || last_reply_time.elapsed() > LOSS_TIMEOUT => {
                signer.close_consensus_socket();
                signer.loss_handler.get().inspect(|handle_loss| handle_loss());
            }
            Some(_) => {}
        }
        last_reason = reason;
        drop(signer);
        std::thread::sleep(HEARTBEAT_INTERVAL);
    }
}
