//! `qledger signer`: serves one validator's signer to its assigned node.

use std::collections::{HashMap, VecDeque};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use crossbeam_channel::{Receiver, Sender};
use parking_lot::Mutex;
use qledger_network::Tls;
use qledger_signer::{Refusal, Request, Response};
use qledger_storage::DataDirectory;
use qledger_types::{ChainVerifier, Genesis, Hash, Height, PublicKey, Signature, SigningKey};

use super::assignment::Assignment;
use super::local::{GuardOptions, LocalSigner, SignerError};
use super::wire::{
    Hello, KEY_IN_USE_REASON, KeyRequest, NodeReport, Purpose, SignerState, is_batch_or_handshake, read_frame,
    select_version, write_frame,
};

/// A further connection closes the oldest, so that idle sockets cannot lock the node out.
const MAX_PENDING_HANDSHAKES: usize = 32;
const TIMEOUTS: ServerTimeouts = ServerTimeouts { handshake: Duration::from_secs(5), silence: Duration::from_secs(2) };
/// `accept` fails at once, and again, while the process is out of file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(super) struct ServerTimeouts {
    pub handshake: Duration,
    /// Another process may replace one with the same client key that has sent nothing for this long.
    pub silence: Duration,
}

pub struct ServerOptions {
    pub genesis: Genesis,
    pub key: Arc<dyn SigningKey>,
    pub data_directory: PathBuf,
    pub listen_address: SocketAddr,
    /// The keys of the nodes that may connect. The first is assigned until another asks to be.
    pub client_keys: Vec<PublicKey>,
    pub guard: qledger_execution::Program,
}

/// The connected process of one client key.
struct Client {
    incarnation: u64,
    last_frame_time: Instant,
    /// By [`Purpose`].
    sockets: [Weak<TcpStream>; 2],
}

struct Clients {
    by_key: HashMap<PublicKey, Client>,
    assignment: Assignment,
    /// A copy of the signer's, so that no heartbeat waits for the sync of a vote.
    height: Height,
    /// The assigned node's last heartbeat, and its last with a quorum.
    heartbeat_time: Instant,
    quorum_time: Instant,
}

impl Clients {
    fn check_assigned(&self, client_key: &PublicKey) -> Result<()> {
        let assigned_key = self.assignment.client_key;
        ensure!(assigned_key == *client_key, "it is assigned to client key {assigned_key}");
        Ok(())
    }

    fn build_state(&self) -> SignerState {
        let [silence_ms, isolation_ms] =
            [self.heartbeat_time, self.quorum_time].map(|time| time.elapsed().as_millis() as u64);
        SignerState { assignment: self.assignment.clone(), height: self.height, silence_ms, isolation_ms }
    }
}

pub struct SignerServer {
    listener: TcpListener,
    pub(super) timeouts: ServerTimeouts,
    tls: Tls,
    chain_id: Hash,
    key: Arc<dyn SigningKey>,
    client_keys: Vec<PublicKey>,
    signer: Mutex<LocalSigner>,
    /// Locked while the assignment's file is written. The lock order is `signer`, `data_directory`, `clients`.
    data_directory: Mutex<PathBuf>,
    /// Heartbeats need this lock, so it is never held during I/O.
    clients: Mutex<Clients>,
    /// Holds one signal while the assignment has a program that its file may lack.
    program_changes: (Sender<()>, Receiver<()>),
}

impl SignerServer {
    pub fn bind(options: ServerOptions) -> Result<Arc<Self>> {
        let ServerOptions { genesis, key, data_directory, listen_address, client_keys, guard } = options;
        let (chain_id, public_key) = (genesis.compute_chain_id(), key.get_public_key());
        ensure!(!client_keys.contains(&public_key), "a client key is the validator key, which the node must not hold");
        key.sign_message(&[])?;
        let listener =
            TcpListener::bind(listen_address).with_context(|| format!("cannot listen on {listen_address}"))?;
        let directory = DataDirectory::open(&data_directory, chain_id)?;
        crate::access::restrict_data_dir(&data_directory)?;
        qledger_execution::check_private_paths(&guard, &[&data_directory])?;
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let guard_options =
            GuardOptions { program: guard, thread_count: crate::guard::select_thread_count(core_count) };
        let verifier = Arc::new(ChainVerifier(chain_id));
        let mut signer = LocalSigner::open(genesis.into(), key.clone(), verifier, directory, guard_options)?;
        signer.start_guard().context("the guard does not start in its sandbox")?;
        let clients = Clients {
            by_key: HashMap::new(),
            assignment: Assignment::open(&data_directory, &client_keys)?,
            height: signer.get_status().height,
            heartbeat_time: Instant::now(),
            quorum_time: Instant::now(),
        };
        tracing::info!(client_key = %clients.assignment.client_key, "serving the assigned node");
        Ok(Arc::new(Self {
            listener,
            timeouts: TIMEOUTS,
            tls: Tls::new(key.clone())?,
            chain_id,
            key,
            client_keys,
            signer: Mutex::new(signer),
            data_directory: Mutex::new(data_directory),
            clients: Mutex::new(clients),
            program_changes: crossbeam_channel::bounded(1),
        }))
    }

    pub fn get_local_address(&self) -> Result<SocketAddr> {
        Ok(self.listener.local_addr()?)
    }

    /// Returns only when the signing record cannot be synced. The process should then exit.
    pub fn serve_connections(self: Arc<Self>) -> Result<()> {
        let (failure_sender, failures) = crossbeam_channel::bounded(1);
        let server = self.clone();
        std::thread::Builder::new().name("signer-program".into()).spawn(move || server.store_program_changes())?;
        std::thread::Builder::new()
            .name("signer-accept".into())
            .spawn(move || self.accept_connections(&failure_sender))?;
        Err(failures.recv()?)
    }

    fn store_program_changes(&self) {
        for () in &self.program_changes.1 {
            let data_directory = self.data_directory.lock();
            let assignment = self.clients.lock().assignment.clone();
            if let Err(error) = assignment.write_file(&data_directory) {
                tracing::warn!(reason = format!("{error:#}"), "cannot store the node's executor program");
            }
        }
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
        let (mut stream, client_key) =
            self.tls.accept_blocking_connection(socket.try_clone()?, self.timeouts.handshake)?;
        let hello: Hello = read_frame(&mut stream)?;
        drop(handshake_socket);
        let admission = self.admit_client(&client_key, &hello, &socket);
        write_frame(&mut stream, &admission.as_ref().map(drop).map_err(ToString::to_string))?;
        let assignment_number = admission?;
        socket.set_read_timeout(None)?;
        write_frame(&mut stream, &select_version(hello.version)?)?;
        loop {
            match hello.purpose {
                Purpose::Consensus => {
                    let response = self.answer_request(read_frame(&mut stream)?, assignment_number, failure_sender)?;
                    write_frame(&mut stream, &response)?;
                }
                Purpose::Key => match read_frame(&mut stream)? {
                    KeyRequest::Sign(message) => write_reply(&mut stream, self.sign_message(&client_key, &message))?,
                    KeyRequest::Heartbeat(report) => {
                        write_reply(&mut stream, Ok(self.record_heartbeat(&client_key, report)))?
                    }
                    KeyRequest::Assign { previous_number } => {
                        write_reply(&mut stream, self.assign_client(client_key, previous_number))?;
                    }
                },
            }
            self.clients.lock().by_key.entry(client_key).and_modify(|client| client.last_frame_time = Instant::now());
        }
    }

    /// Returns the number of the current assignment. Two processes with one client key could not make the signer
    /// equivocate, but each would interrupt the other's rounds.
    fn admit_client(&self, client_key: &PublicKey, hello: &Hello, socket: &Arc<TcpStream>) -> Result<u64> {
        ensure!(self.client_keys.contains(client_key), "key {client_key} is not a --client-key");
        select_version(hello.version)?;
        ensure!(hello.chain_id == self.chain_id, "the node's chain is {}, expected {}", hello.chain_id, self.chain_id);
        let mut clients = self.clients.lock();
        if matches!(hello.purpose, Purpose::Consensus) {
            clients.check_assigned(client_key)?;
        }
        let new_client =
            || Client { incarnation: hello.incarnation, last_frame_time: Instant::now(), sockets: Default::default() };
        let client = clients.by_key.entry(*client_key).or_insert_with(new_client);
        if client.incarnation != hello.incarnation {
            let is_connected = client.sockets.iter().any(|socket| socket.strong_count() > 0);
            ensure!(!is_connected || client.last_frame_time.elapsed() > self.timeouts.silence, KEY_IN_USE_REASON);
            std::mem::replace(client, new_client()).sockets.iter().for_each(close_socket);
        }
        close_socket(&std::mem::replace(&mut client.sockets[hello.purpose as usize], Arc::downgrade(socket)));
        Ok(clients.assignment.number)
    }

    /// L4: a connection of an earlier assignment gets no response, also for a request that it has already sent.
    fn answer_request(
        &self,
        request: Request,
        assignment_number: u64,
        failure_sender: &Sender<anyhow::Error>,
    ) -> Result<Response> {
        let mut signer = self.signer.lock();
        ensure!(self.clients.lock().assignment.number == assignment_number, "the assignment has changed");
        let response = signer.handle_request(request, |_| {});
        let response = response.inspect_err(|error| match error {
            SignerError::Sync(_) => drop(failure_sender.try_send(anyhow!("{error}"))),
            SignerError::Guard(_) | SignerError::RecordChanged => tracing::warn!(%error, "the node must reconnect"),
        })?;
        if let Err(refusal @ Refusal::Guard { .. }) = &response.result {
            tracing::error!(%refusal, "the signer and its guard disagree, so the key has not signed");
        }
        self.clients.lock().height = response.status.height;
        Ok(response)
    }

    fn record_heartbeat(&self, client_key: &PublicKey, report: NodeReport) -> SignerState {
        let mut clients = self.clients.lock();
        if clients.assignment.client_key == *client_key {
            clients.heartbeat_time = Instant::now();
            if report.reaches_quorum {
                clients.quorum_time = Instant::now();
            }
            if report.program.is_some() && report.program != clients.assignment.program {
                clients.assignment.program = report.program;
                // If the channel is full, its signal covers this change too.
                let _ = self.program_changes.0.try_send(());
            }
        }
        clients.build_state()
    }

    fn assign_client(&self, client_key: PublicKey, previous_number: u64) -> Result<SignerState> {
        let (_signer, data_directory) = (self.signer.lock(), self.data_directory.lock());
        let previous = self.clients.lock().assignment.clone();
        let previous_key = previous.client_key;
        ensure!(previous.number == previous_number, "it has just been assigned to client key {previous_key}");
        let assignment = previous.build_successor(client_key);
        assignment.write_file(&data_directory)?;
        let mut clients = self.clients.lock();
        (clients.assignment, clients.heartbeat_time, clients.quorum_time) =
            (assignment, Instant::now(), Instant::now());
        tracing::info!(%client_key, %previous_key, "assigned another node");
        Ok(clients.build_state())
    }

    fn sign_message(&self, client_key: &PublicKey, message: &[u8]) -> Result<Signature> {
        self.clients.lock().check_assigned(client_key)?;
        ensure!(
            is_batch_or_handshake(&self.chain_id, message),
            "the message is neither a batch header nor a TLS handshake"
        );
        Ok(self.key.sign_message(message)?)
    }
}

fn write_reply(stream: &mut impl std::io::Write, reply: Result<impl borsh::BorshSerialize>) -> Result<()> {
    write_frame(stream, &reply.map_err(|error| format!("{error:#}")))
}

fn close_socket(socket: &Weak<TcpStream>) {
    // Fails only if the connection has ended already.
    drop(socket.upgrade().map(|socket| socket.shutdown(Shutdown::Both)));
}
