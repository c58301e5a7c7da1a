//! A node's connections to `qledger signer`.

use std::net::{Shutdown, TcpStream, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use qledger_network::{BlockingClientStream, Tls, limit_read_time};
use qledger_signer::{Request, Response};
use qledger_types::{Hash, KeyError, PublicKey, Signature, SigningKey};
use serde::{Deserialize, Serialize};

use super::wire::{
    Hello, KEY_IN_USE_REASON, KeyRequest, NodeReport, Purpose, SignerState, WIRE_VERSION, read_frame, write_frame,
};
use crate::key_file::open_tested_key;

/// Also the delay between two attempts to connect.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
const TIMEOUTS: ClientTimeouts =
    ClientTimeouts { key: Duration::from_secs(2), consensus: Duration::from_secs(10), loss: Duration::from_secs(4) };

pub(super) struct ClientTimeouts {
    /// The replica can wait this long for a batch signature, once per outage.
    pub key: Duration,
    /// Includes a sync of the signing record or of the assignment.
    pub consensus: Duration,
    /// After this long without a heartbeat's reply, the node gives up the validator key.
    pub loss: Duration,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RemoteSignerConfig {
    /// `host:port` of `qledger signer`.
    pub address: String,
    /// The key that the signer must prove.
    pub validator_key: PublicKey,
    /// The node's own key. It authenticates the node to the signer, and to its peers while it is not assigned.
    pub client_key_path: PathBuf,
}

/// As a [`SigningKey`] it signs only batch headers and TLS handshakes, and fails at once while it is disconnected.
pub struct RemoteSigner {
    config: RemoteSignerConfig,
    chain_id: Hash,
    incarnation: u64,
    pub(super) timeouts: ClientTimeouts,
    pub(crate) client_key: Arc<dyn SigningKey>,
    tls: Tls,
    consensus_stream: Mutex<Option<BlockingClientStream>>,
    /// The socket of `consensus_stream`, whose lock is held during a request.
    consensus_socket: Mutex<Option<TcpStream>>,
    key_stream: Mutex<Option<BlockingClientStream>>,
    /// Serializes heartbeats, because the signer closes a client's earlier key connection when it opens another.
    heartbeat_lock: Mutex<()>,
    /// Whether `key_stream` is open, whose lock is held during a request.
    is_connected: AtomicBool,
    /// The latest state that the signer has sent, and when. The time begins as the start of this process.
    last_state: Mutex<(Option<SignerState>, Instant)>,
}

impl RemoteSigner {
    /// Connects only with the first heartbeat or request.
    pub fn new(config: &RemoteSignerConfig, chain_id: Hash) -> Result<Self> {
        let client_key = open_tested_key(&config.client_key_path)?;
        Ok(Self {
            config: config.clone(),
            chain_id,
            incarnation: rand::random(),
            timeouts: TIMEOUTS,
            tls: Tls::new(client_key.clone())?,
            client_key,
            consensus_stream: Mutex::default(),
            consensus_socket: Mutex::default(),
            key_stream: Mutex::default(),
            heartbeat_lock: Mutex::default(),
            is_connected: AtomicBool::new(false),
            last_state: Mutex::new((None, Instant::now())),
        })
    }

    /// The TLS handshake proves that the validator key signs.
    pub(crate) fn check_connection(config: &RemoteSignerConfig, chain_id: Hash) -> Result<()> {
        match Self::new(config, chain_id)?.open_stream(Purpose::Key, TIMEOUTS.key) {
            Err(error) if error.to_string().ends_with(KEY_IN_USE_REASON) => Ok(()),
            result => result.map(drop),
        }
    }

    /// False from a failed heartbeat or signature request until the next connection.
    pub(crate) fn is_connected(&self) -> bool {
        self.is_connected.load(Ordering::Relaxed)
    }

    /// The signer's latest state, if that assigns another node.
    pub(crate) fn get_spare_state(&self) -> Option<SignerState> {
        self.last_state.lock().0.clone().filter(|state| state.assignment.client_key != self.client_key.get_public_key())
    }

    /// The number of the assignment under which this node may use the validator key (G15). It is 0 before the first reply.
    pub(crate) fn get_assignment_number(&self) -> Option<u64> {
        let (state, reply_time) = &*self.last_state.lock();
        let is_own = |state: &SignerState| state.assignment.client_key == self.client_key.get_public_key();
        (reply_time.elapsed() <= self.timeouts.loss && state.as_ref().is_none_or(is_own))
            .then(|| state.as_ref().map_or(0, |state| state.assignment.number))
    }

    /// Connects first, if necessary.
    pub(crate) fn send_heartbeat(&self, report: NodeReport) -> Result<()> {
        let (_guard, request) = (self.heartbeat_lock.lock(), KeyRequest::Heartbeat(report));
        self.update_state(&request).or_else(|_| {
            let stream = self.open_stream(Purpose::Key, self.timeouts.key)?;
            *self.key_stream.lock() = Some(stream);
            tracing::info!(address = self.config.address, "connected to the signer");
            self.update_state(&request)
        })
    }

    /// Returns once the signer has durably assigned this node.
    pub(crate) fn request_assignment(&self, previous: &SignerState) -> Result<()> {
        self.update_state(&KeyRequest::Assign { previous_number: previous.assignment.number })
    }

    fn update_state(&self, request: &KeyRequest) -> Result<()> {
        // The lock keeps the states in the signer's order.
        let mut stream = self.key_stream.lock();
        *self.last_state.lock() = (Some(self.send_key_request(&mut stream, request)?), Instant::now());
        Ok(())
    }

    fn send_key_request<T: BorshDeserialize>(
        &self,
        stream: &mut Option<BlockingClientStream>,
        request: &KeyRequest,
    ) -> Result<T> {
        let needs_sync = matches!(request, KeyRequest::Assign { .. });
        let timeout = if needs_sync { self.timeouts.consensus } else { self.timeouts.key };
        let reply: Result<Result<T, String>> = exchange_frames(stream, request, timeout);
        self.is_connected.store(reply.is_ok(), Ordering::Relaxed);
        reply?.map_err(|reason| anyhow!("the signer refused: {reason}"))
    }

    /// Interrupts the current request.
    pub(crate) fn close_consensus_socket(&self) {
        // Fails only if the connection has ended already.
        drop(self.consensus_socket.lock().take().map(|socket| socket.shutdown(Shutdown::Both)));
    }

    /// After an error, the signer may or may not have applied `request`.
    pub fn send_request(&self, request: &Request) -> Result<Response> {
        let mut stream = self.consensus_stream.lock();
        if stream.is_none() {
            let new_stream = self.open_stream(Purpose::Consensus, self.timeouts.consensus)?;
            *self.consensus_socket.lock() = Some(new_stream.sock.try_clone()?);
            *stream = Some(new_stream);
        }
        exchange_frames(&mut stream, request, self.timeouts.consensus).inspect_err(|_| self.close_consensus_socket())
    }

    fn open_stream(&self, purpose: Purpose, timeout: Duration) -> Result<BlockingClientStream> {
        let mut socket = Err(std::io::Error::other("the host name has no address"));
        for address in self.config.address.to_socket_addrs()? {
            socket = socket.or_else(|_| TcpStream::connect_timeout(&address, self.timeouts.key));
        }
        // Nothing can interrupt a handshake, and a shutdown waits for it.
        let (mut stream, key) = self.tls.open_blocking_connection(socket?, self.timeouts.key)?;
        let expected_key = self.config.validator_key;
        ensure!(key == expected_key, "the signer has key {key}, expected signer.validator_key {expected_key}");
        let hello = Hello { version: WIRE_VERSION, chain_id: self.chain_id, incarnation: self.incarnation, purpose };
        {
            let stream = &mut limit_read_time(&mut stream, self.timeouts.key);
            write_frame(stream, &hello)?;
            read_frame::<Result<(), String>>(stream)?.map_err(|reason| anyhow!("the signer refused: {reason}"))?;
            super::wire::select_version(read_frame(stream)?)?;
        }
        stream.sock.set_write_timeout(Some(timeout))?;
        Ok(stream)
    }
}

impl SigningKey for RemoteSigner {
    fn get_public_key(&self) -> PublicKey {
        self.config.validator_key
    }

    fn sign_message(&self, message: &[u8]) -> Result<Signature, KeyError> {
        let signature = self.send_key_request(&mut self.key_stream.lock(), &KeyRequest::Sign(message.into()));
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
    timeout: Duration,
) -> Result<T> {
    let reply = {
        let open_stream = &mut limit_read_time(stream.as_mut().context("there is no connection")?, timeout);
        write_frame(open_stream, request).and_then(|()| read_frame(open_stream))
    };
    reply.inspect_err(|_| *stream = None)
}
