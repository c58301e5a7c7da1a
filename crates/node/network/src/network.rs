//! The public handle and the state that all tasks share.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::RwLock;
use qledger_types::{MAX_MESSAGE_BYTES, PublicKey, SigningKey};
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use crate::peers::PeerTable;
use crate::permits::RequestPermits;
use crate::queue::{MESSAGE_OVERHEAD_BYTES, Priority};
use crate::request::RequestPool;
use crate::resolver::Resolver;
use crate::session::Session;
use crate::tls::Tls;
use crate::versions::{VersionRange, VersionTable, WIRE_VERSIONS};
use crate::wire::MAX_RESPONSE_BYTES;
use crate::{Channel, Config, Handler, PeerStatus, RateLimiter, RequestError, Role, StartError, Statistics};
use crate::{accept, dial, monitor, request, socket};

/// Timeouts grow by this multiple of the recent scheduling lag above [`NORMAL_LAG_MS`].
const LAG_MULTIPLIER: u64 = 8;
const NORMAL_LAG_MS: u64 = 50;
const MAX_LAG_ALLOWANCE_MS: u64 = 30_000;
/// What a bulk queue may hold although slow peers have used up `total_bulk_queue_bytes`.
const GUARANTEED_BULK_BYTES: usize = MAX_MESSAGE_BYTES + MESSAGE_OVERHEAD_BYTES;

/// A cheap handle to the mesh. No method blocks, and only [`Network::send_request`] needs a runtime.
#[derive(Clone)]
pub struct Network(pub(crate) Arc<Shared>);

/// A bound socket, to be passed to [`Network::start_tasks`].
pub struct Listener(pub(crate) std::net::TcpListener);

pub(crate) struct Shared {
    pub config: Config,
    identity: RwLock<Arc<Identity>>,
    version_table: VersionTable,
    rule_version: AtomicU16,
    pub local_address: SocketAddr,
    pub peers: RwLock<PeerTable>,
    pub validators_changed: Notify,
    pub request_pool: RequestPool,
    pub request_permits: RequestPermits,
    pub handshake_limiter: RateLimiter<IpAddr>,
    pub resolver: Resolver,
    /// The decaying maximum of the monitor's wakeup latency.
    pub lag_ms: AtomicU64,
    /// The bytes in all sessions' bulk queues.
    pub total_bulk_bytes: Arc<AtomicUsize>,
    pub counters: Counters,
    pub shutdown: CancellationToken,
}

/// What the node is to its peers.
pub(crate) struct Identity {
    pub key: PublicKey,
    pub tls: Tls,
    pub incarnation: u64,
    pub assignment: u64,
    /// Cancelled when another identity replaces this one, and at shutdown.
    lifetime: CancellationToken,
}

impl Identity {
    fn new(key: Arc<dyn SigningKey>, assignment: u64, shutdown: &CancellationToken) -> Result<Arc<Self>, StartError> {
        let (incarnation, lifetime) = (rand::random(), shutdown.child_token());
        Ok(Arc::new(Self { key: key.get_public_key(), tls: Tls::new(key)?, incarnation, assignment, lifetime }))
    }
}

#[derive(Default)]
pub(crate) struct Counters {
    pub sent_messages: AtomicU64,
    pub sent_bytes: AtomicU64,
    pub received_messages: AtomicU64,
    pub received_bytes: AtomicU64,
    pub dropped_messages: AtomicU64,
    pub established_connections: AtomicU64,
    pub failed_handshakes: AtomicU64,
}

pub(crate) fn increase_counter(counter: &AtomicU64, amount: usize) {
    counter.fetch_add(amount as u64, Ordering::Relaxed);
}

/// What a background task needs. The handler is kept out of [`Shared`], because it usually holds a [`Network`].
#[derive(Clone)]
pub(crate) struct Context {
    pub shared: Arc<Shared>,
    pub handler: Arc<dyn Handler>,
    /// Ends every task and session of this context, so that none outlives the key that it has proved.
    pub key_lifetime: CancellationToken,
}

impl Context {
    pub(crate) fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) -> tokio::task::AbortHandle {
        tokio::spawn(self.key_lifetime.clone().run_until_cancelled_owned(Box::pin(task))).abort_handle()
    }
}

/// Accepts and dials with each identity in turn.
async fn connect_peers(shared: Arc<Shared>, handler: Arc<dyn Handler>, listener: Listener) {
    let listener = match tokio::net::TcpListener::from_std(listener.0) {
        Ok(listener) => listener,
        Err(error) => return tracing::error!("cannot poll the listener on {}: {error}", shared.local_address),
    };
    while !shared.shutdown.is_cancelled() {
        let key_lifetime = shared.get_identity().lifetime.clone();
        let context = Context { shared: shared.clone(), handler: handler.clone(), key_lifetime };
        context.spawn_task(dial::supervise_dialers(context.clone()));
        context.key_lifetime.run_until_cancelled(accept::accept_connections(context.clone(), &listener)).await;
    }
}

impl Shared {
    pub(crate) fn get_identity(&self) -> Arc<Identity> {
        self.identity.read().clone()
    }

    pub(crate) fn get_versions(&self) -> VersionRange {
        VersionRange::from_table(self.version_table, self.rule_version.load(Ordering::SeqCst))
    }

    pub(crate) fn close_outdated_sessions(&self) {
        let (lowest, peers) = (self.get_versions().lowest, self.peers.read());
        for session in peers.iterate_open_sessions().filter(|session| session.version < lowest) {
            session.close_connections(&format_args!("the chain now requires wire version {lowest}"));
        }
    }

    /// Extends `timeout_ms` while this process is starved of CPU, which peers on the same machine then are too.
    /// Reconnecting to all of them would add to the load.
    pub(crate) fn extend_timeout(&self, timeout_ms: u64) -> Duration {
        let excess_lag_ms = self.lag_ms.load(Ordering::Relaxed).saturating_sub(NORMAL_LAG_MS);
        let allowance_ms = (excess_lag_ms * LAG_MULTIPLIER).min(MAX_LAG_ALLOWANCE_MS);
        Duration::from_millis(timeout_ms + allowance_ms)
    }

    pub(crate) fn get_handshake_timeout(&self) -> Duration {
        self.extend_timeout(self.config.limits.handshake_timeout_ms)
    }

    pub(crate) fn get_stall_timeout(&self) -> Duration {
        self.extend_timeout(self.config.limits.stall_timeout_ms)
    }

    fn enqueue_message(
        &self,
        session: &Session,
        role: Role,
        channel: Channel,
        priority: Priority,
        message: Bytes,
    ) -> bool {
        let limits = &self.config.limits;
        let mut limit_bytes = match (channel, priority) {
            (Channel::Control, _) => limits.control_queue_bytes,
            (Channel::Bulk, Priority::Reply) => limits.bulk_queue_bytes,
            // Slow peers stop growing while they leave as much as each holds, so the others keep space for a burst.
            (Channel::Bulk, Priority::Normal) => {
                let free_bytes =
                    limits.total_bulk_queue_bytes.saturating_sub(self.total_bulk_bytes.load(Ordering::Relaxed));
                free_bytes.max(GUARANTEED_BULK_BYTES).min(limits.bulk_queue_bytes)
            }
        };
        if role != Role::Validator {
            limit_bytes = limit_bytes.min(limits.observer_queue_bytes);
        }
        let is_queued = session.get_link(channel).queue.push_message(message, priority, limit_bytes);
        if !is_queued {
            increase_counter(&self.counters.dropped_messages, 1);
            if channel == Channel::Control {
                session.close_connections(&format_args!("the control queue exceeded {limit_bytes} bytes"));
            }
        }
        is_queued
    }

    fn check_message_size(&self, message: &Bytes) -> bool {
        if message.len() > MAX_MESSAGE_BYTES {
            tracing::error!("dropped an outbound message of {} bytes; the limit is {MAX_MESSAGE_BYTES}", message.len());
            increase_counter(&self.counters.dropped_messages, 1);
        }
        message.len() <= MAX_MESSAGE_BYTES
    }
}

impl Network {
    /// Validates `config` and binds the listening socket. Nothing is accepted or dialed before [`Self::start_tasks`].
    pub fn bind(config: Config) -> Result<(Self, Listener), StartError> {
        Self::bind_with_versions(config, WIRE_VERSIONS)
    }

    pub(crate) fn bind_with_versions(
        config: Config,
        version_table: VersionTable,
    ) -> Result<(Self, Listener), StartError> {
        config.limits.validate_values()?;
        let (local_address, listener) = socket::bind_listener(config.listen_address)
            .and_then(|listener| Ok((listener.local_addr()?, listener)))
            .map_err(|source| StartError::Bind { address: config.listen_address, source })?;
        let (own_key, shutdown) = (config.key.get_public_key(), CancellationToken::new());
        let shared = Shared {
            identity: RwLock::new(Identity::new(config.key.clone(), 0, &shutdown)?),
            version_table,
            rule_version: AtomicU16::new(0),
            local_address,
            peers: RwLock::new(PeerTable::new(own_key, config.limits.max_unknown_peers)),
            validators_changed: Notify::new(),
            request_pool: RequestPool::default(),
            request_permits: RequestPermits::new(&config.limits),
            handshake_limiter: RateLimiter::new(accept::HANDSHAKES_PER_SECOND, accept::HANDSHAKE_BURST_COUNT),
            resolver: Resolver::default(),
            lag_ms: AtomicU64::new(0),
            total_bulk_bytes: Arc::default(),
            counters: Counters::default(),
            shutdown,
            config,
        };
        Ok((Self(Arc::new(shared)), Listener(listener)))
    }

    /// Accepts and dials on `runtime` until [`Self::shut_down`]. Call [`Self::set_validators`] first, or early
    /// validators count as unknown.
    pub fn start_tasks(&self, listener: Listener, handler: Arc<dyn Handler>, runtime: &Handle) {
        runtime.spawn(connect_peers(self.0.clone(), handler, listener));
        runtime.spawn(self.0.shutdown.clone().run_until_cancelled_owned(monitor::monitor_connections(self.0.clone())));
    }

    /// Closes every connection, and connects again as `key`. Peers prefer the node with the higher `assignment` (N3).
    pub fn set_key(&self, key: Arc<dyn SigningKey>, assignment: u64) -> Result<(), StartError> {
        let identity = Identity::new(key, assignment, &self.0.shutdown)?;
        let (mut peers, mut current) = (self.0.peers.write(), self.0.identity.write());
        current.lifetime.cancel();
        peers.set_own_key(identity.key);
        *current = identity;
        self.0.request_pool.close_idle_connections(Duration::ZERO);
        Ok(())
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.0.local_address
    }

    /// Replaces the keys and `host:port` addresses to stay connected to. The own key is ignored.
    pub fn set_validators(&self, validators: impl IntoIterator<Item = (PublicKey, String)>) {
        let validators = validators.into_iter().collect();
        self.0.peers.write().set_validators(validators);
        self.0.validators_changed.notify_one();
    }

    /// Replaces the keys that are served in addition to the validators.
    pub fn set_observers(&self, observers: impl IntoIterator<Item = PublicKey>) {
        self.0.peers.write().set_observers(observers.into_iter().collect());
    }

    /// The listed observers, connected or not.
    pub fn list_observers(&self) -> Vec<PublicKey> {
        self.0.peers.read().list_observers()
    }

    pub fn get_role(&self, peer: &PublicKey) -> Role {
        self.0.peers.read().get_role(peer)
    }

    /// Queues `message`. Returns false if `peer` is not served or has no session, the queue is full or the message
    /// is too large.
    pub fn send_message(&self, peer: &PublicKey, channel: Channel, message: Bytes) -> bool {
        self.send_with_priority(peer, channel, Priority::Normal, message)
    }

    /// Like [`Self::send_message`] on the bulk channel, but ahead of its queued messages, which cannot displace `message`
    /// (N6). The caller bounds the memory, by waiting for [`PeerStatus::reply_queued_bytes`] to fall.
    pub fn send_reply(&self, peer: &PublicKey, message: Bytes) -> bool {
        self.send_with_priority(peer, Channel::Bulk, Priority::Reply, message)
    }

    fn send_with_priority(&self, peer: &PublicKey, channel: Channel, priority: Priority, message: Bytes) -> bool {
        let peers = self.0.peers.read();
        let role = peers.get_role(peer);
        role.is_served()
            && self.0.check_message_size(&message)
            && peers
                .get_open_session(peer)
                .is_some_and(|session| self.0.enqueue_message(session, role, channel, priority, message))
    }

    /// Queues `message` for every connected validator, without copying it.
    pub fn broadcast_message(&self, channel: Channel, message: Bytes) {
        if self.0.check_message_size(&message) {
            let peers = self.0.peers.read();
            for session in peers.iterate_open_sessions().filter(|session| peers.validators.contains_key(&session.peer))
            {
                self.0.enqueue_message(session, Role::Validator, channel, Priority::Normal, message.clone());
            }
        }
    }

    /// Sends `request` to a validator, a seed or any connected peer. `timeout` covers the whole exchange.
    /// A response above `max_response_bytes` fails before it is buffered.
    /// The peer may receive a request twice, so requests must be idempotent.
    pub async fn send_request(
        &self,
        peer: &PublicKey,
        request: Bytes,
        max_response_bytes: usize,
        timeout: Duration,
    ) -> Result<Bytes, RequestError> {
        let exchange =
            Box::pin(request::send_request(&self.0, peer, request, max_response_bytes.min(MAX_RESPONSE_BYTES)));
        match self.0.shutdown.run_until_cancelled(tokio::time::timeout(timeout, exchange)).await {
            Some(result) => result.unwrap_or(Err(RequestError::Timeout { timeout })),
            None => Err(RequestError::Connection("the network is shut down".into())),
        }
    }

    /// Returns the peers that have a session, ordered by key.
    pub fn get_peers(&self) -> Vec<PeerStatus> {
        let peers = self.0.peers.read();
        let describe_session = |session: &Arc<Session>| PeerStatus {
            key: session.peer,
            remote_address: session.remote_address,
            is_validator: peers.get_role(&session.peer) == Role::Validator,
            wire_version: session.version,
            has_bulk_connection: session.bulk.is_attached(),
            control_queued_bytes: session.control.queue.get_byte_count(),
            bulk_queued_bytes: session.bulk.queue.get_byte_count(),
            reply_queued_bytes: session.bulk.queue.get_reply_byte_count(),
        };
        let mut statuses: Vec<_> = peers.iterate_open_sessions().map(describe_session).collect();
        statuses.sort_by_key(|status| status.key);
        statuses
    }

    /// N28: closes the sessions whose wire version the chain's `rule_version` no longer permits. They are dialed again.
    pub fn set_rule_version(&self, rule_version: u16) {
        self.0.rule_version.store(rule_version, Ordering::SeqCst);
        self.0.close_outdated_sessions();
    }

    pub fn get_versions(&self) -> VersionRange {
        self.0.get_versions()
    }

    /// The wire versions of each validator or seed that this node cannot connect to because of them.
    pub fn list_incompatible_versions(&self) -> Vec<VersionRange> {
        self.0.peers.read().incompatible_versions.values().copied().collect()
    }

    pub fn get_statistics(&self) -> Statistics {
        let counters = &self.0.counters;
        Statistics {
            sent_messages: counters.sent_messages.load(Ordering::Relaxed),
            sent_bytes: counters.sent_bytes.load(Ordering::Relaxed),
            received_messages: counters.received_messages.load(Ordering::Relaxed),
            received_bytes: counters.received_bytes.load(Ordering::Relaxed),
            dropped_messages: counters.dropped_messages.load(Ordering::Relaxed),
            established_connections: counters.established_connections.load(Ordering::Relaxed),
            failed_handshakes: counters.failed_handshakes.load(Ordering::Relaxed),
        }
    }

    /// Closes the listener and every connection, asynchronously. Queued messages are lost.
    pub fn shut_down(&self) {
        self.0.shutdown.cancel();
        self.0.request_pool.close_idle_connections(Duration::ZERO);
    }
}
