//! `qledger signer`: serves one validator's signer to one node at a time.

use std::collections::VecDeque;
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use crossbeam_channel::Sender;
use parking_lot::Mutex;
use qledger_network::Tls;
use qledger_storage::DataDirectory;
use qledger_types::{ChainVerifier, Genesis, Hash, PublicKey, Signature, SigningKey};

use super::address_store::AddressStore;
use super::local::LocalSigner;
use super::wire::{
    BUSY_REASON, Hello, KeyRequest, Purpose, SignatureReply, WIRE_VERSION, is_batch_or_handshake, read_frame,
    write_frame,
};

/// A further connection closes the oldest, so that idle sockets cannot lock the node out.
const MAX_PENDING_HANDSHAKES: usize = 32;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Another node may replace one that has sent nothing, not even a heartbeat, for this long.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// A takeover has failed if the new node reaches no validator for this long. It covers several attempts to dial each.
const ISOLATION_TIMEOUT: Duration = Duration::from_secs(10);
/// The incarnation of the node that was admitted last.
const LAST_CLIENT_FILE_NAME: &str = "last-client";
/// After a start, only that node is admitted for this long. If a standby replaced it at once, it would leave the mesh
/// before it has forwarded its accepted transfers (C27).
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// `accept` fails at once, and again, while the process is out of file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub struct ServerOptions {
    pub genesis: Genesis,
    pub key: Arc<dyn SigningKey>,
    pub data_directory: PathBuf,
    pub listen_address: SocketAddr,
    /// The keys of the nodes that may connect.
    pub client_keys: Vec<PublicKey>,
}

/// The node process that is being served.
struct Client {
    incarnation: u64,
    last_frame_time: Instant,
    admission_time: Instant,
    /// Whether it has reported a session with a validator since `admission_time`.
    has_reached_validator: bool,
    /// It was admitted before the signer's start, and has not connected since.
    is_reconnecting: bool,
    /// By [`Purpose`].
    sockets: [Weak<TcpStream>; 2],
}

impl Client {
    /// Later isolation does not count, because in a mesh outage the standby is isolated too.
    fn has_failed_takeover(&self) -> bool {
        !self.has_reached_validator && self.admission_time.elapsed() > ISOLATION_TIMEOUT
    }
}

pub struct SignerServer {
    listener: TcpListener,
    tls: Tls,
    chain_id: Hash,
    key: Arc<dyn SigningKey>,
    client_keys: Vec<PublicKey>,
    signer: Mutex<LocalSigner>,
    client: Mutex<Client>,
    last_client_path: PathBuf,
    address_store: AddressStore,
}

impl SignerServer {
    pub fn bind(options: ServerOptions) -> Result<Arc<Self>> {
        let ServerOptions { genesis, key, data_directory, listen_address, client_keys } = options;
        let (chain_id, public_key) = (genesis.compute_chain_id(), key.get_public_key());
        ensure!(!client_keys.contains(&public_key), "a client key is the validator key, which the node must not hold");
        key.sign_message(&[])?;
        let listener =
            TcpListener::bind(listen_address).with_context(|| format!("cannot listen on {listen_address}"))?;
        let directory = DataDirectory::open(&data_directory, chain_id)?;
        crate::access::restrict_data_dir(&data_directory)?;
        let signer = LocalSigner::open(&genesis, key.clone(), Arc::new(ChainVerifier(chain_id)), directory)?;
        let last_client_path = data_directory.join(LAST_CLIENT_FILE_NAME);
        let last_incarnation = std::fs::read_to_string(&last_client_path).ok().and_then(|text| text.parse().ok());
        Ok(Arc::new(Self {
            listener,
            tls: Tls::new(key.clone())?,
            chain_id,
            key,
            client_keys,
            signer: Mutex::new(signer),
            client: Mutex::new(Client {
                incarnation: last_incarnation.unwrap_or(0),
                last_frame_time: Instant::now(),
                admission_time: Instant::now(),
                has_reached_validator: false,
                is_reconnecting: last_incarnation.is_some(),
                sockets: Default::default(),
            }),
            last_client_path,
            address_store: AddressStore::open(&data_directory)?,
        }))
    }

    pub fn get_local_address(&self) -> Result<SocketAddr> {
        Ok(self.listener.local_addr()?)
    }

    /// Returns only when the signing record cannot be synced. The process should then exit.
    pub fn serve_connections(self: Arc<Self>) -> Result<()> {
        let (failure_sender, failures) = crossbeam_channel::bounded(1);
        std::thread::Builder::new()
            .name("signer-accept".into())
            .spawn(move || self.accept_connections(&failure_sender))?;
        Err(failures.recv()?)
    }

    fn accept_connections(self: Arc<Self>, failure_sender: &Sender<anyhow::Error>) {
        let mut handshakes: VecDeque<Weak<TcpStream>> = VecDeque::new();
        loop {
            match self.accept_connection(failure_sender.clone()) {
                Ok(handshake) => handshakes.push_back(handshake),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    std::thread::sleep(ACCEPT_RETRY_DELAY);
                }
            }
            handshakes.retain(|handshake| handshake.strong_count() > 0);
            if handshakes.len() > MAX_PENDING_HANDSHAKES {
                handshakes.pop_front().iter().for_each(close_socket);
            }
        }
    }

    /// The returned reference expires when the handshake ends.
    fn accept_connection(self: &Arc<Self>, failure_sender: Sender<anyhow::Error>) -> Result<Weak<TcpStream>> {
        let (socket, address) = self.listener.accept()?;
        let (server, socket) = (self.clone(), Arc::new(socket));
        let handshake = Arc::downgrade(&socket);
        std::thread::Builder::new().name("signer-client".into()).spawn(move || {
            if let Err(error) = server.serve_connection(socket, &failure_sender) {
                // Anyone can cause these, so they stay out of the default log. The node logs a warning.
                tracing::debug!(%address, %error, "closed a connection");
            }
        })?;
        Ok(handshake)
    }

    fn serve_connection(&self, handshake_socket: Arc<TcpStream>, failure_sender: &Sender<anyhow::Error>) -> Result<()> {
        let socket = Arc::new(handshake_socket.try_clone()?);
        let (mut stream, client_key) = self.tls.accept_blocking_connection(socket.try_clone()?, HANDSHAKE_TIMEOUT)?;
        let hello: Hello = read_frame(&mut stream)?;
        drop(handshake_socket);
        let admission = self.admit_client(&client_key, &hello, &socket);
        write_frame(&mut stream, &admission.as_ref().map_err(ToString::to_string))?;
        admission?;
        socket.set_read_timeout(None)?;
        loop {
            match hello.purpose {
                Purpose::Consensus => {
                    let request = read_frame(&mut stream)?;
                    let response = self.signer.lock().handle_request(request, |_| {});
                    let response = response.inspect_err(|error| drop(failure_sender.try_send(anyhow!("{error:#}"))))?;
                    write_frame(&mut stream, &response)?;
                }
                Purpose::Key => match read_frame(&mut stream)? {
                    KeyRequest::Sign(message) => write_frame(&mut stream, &Some(self.sign_message(&message)))?,
                    KeyRequest::Heartbeat { is_isolated } => {
                        if !is_isolated {
                            let mut client = self.client.lock();
                            client.has_reached_validator |= client.incarnation == hello.incarnation;
                        }
                        write_frame(&mut stream, &SignatureReply::None)?;
                    }
                    KeyRequest::ExchangeAddresses(addresses) => {
                        write_frame(&mut stream, &self.address_store.exchange_addresses(addresses))?;
                    }
                },
            }
            self.client.lock().last_frame_time = Instant::now();
        }
    }

    /// Two nodes could not make the signer equivocate, but each would interrupt the other's rounds.
    fn admit_client(&self, client_key: &PublicKey, hello: &Hello, socket: &Arc<TcpStream>) -> Result<()> {
        ensure!(self.client_keys.contains(client_key), "key {client_key} is not a --client-key");
        ensure!(hello.version == WIRE_VERSION, "the node's wire version is {}, expected {WIRE_VERSION}", hello.version);
        ensure!(hello.chain_id == self.chain_id, "the node's chain is {}, expected {}", hello.chain_id, self.chain_id);
        let mut client = self.client.lock();
        let is_other_node = client.incarnation != hello.incarnation;
        if is_other_node || client.is_reconnecting {
            let is_reserved = client.is_reconnecting && client.admission_time.elapsed() < RECONNECT_TIMEOUT;
            ensure!(!(is_other_node && is_reserved), BUSY_REASON);
            let is_connected = client.sockets.iter().any(|socket| socket.strong_count() > 0);
            let is_silent = client.last_frame_time.elapsed() > SILENCE_TIMEOUT;
            ensure!(!is_connected || is_silent || client.has_failed_takeover(), BUSY_REASON);
            client.sockets.iter().for_each(close_socket);
            (client.incarnation, client.admission_time) = (hello.incarnation, Instant::now());
            (client.has_reached_validator, client.is_reconnecting) = (false, false);
            // Not synced: during a reboot, the node has the time to forward its transfers.
            if let Err(error) = std::fs::write(&self.last_client_path, hello.incarnation.to_string()) {
                tracing::warn!(path = %self.last_client_path.display(), %error, "cannot record the admitted node");
            }
            tracing::info!(address = %socket.peer_addr()?, %client_key, "a node connected");
        }
        client.last_frame_time = Instant::now();
        close_socket(&std::mem::replace(&mut client.sockets[hello.purpose as usize], Arc::downgrade(socket)));
        Ok(())
    }

    fn sign_message(&self, message: &[u8]) -> Result<Signature, String> {
        if !is_batch_or_handshake(&self.chain_id, message) {
            return Err("the message is neither a batch header nor a TLS handshake".into());
        }
        self.key.sign_message(message).map_err(|error| error.0)
    }
}

fn close_socket(socket: &Weak<TcpStream>) {
    // Fails only if the connection has ended already.
    drop(socket.upgrade().map(|socket| socket.shutdown(Shutdown::Both)));
}
