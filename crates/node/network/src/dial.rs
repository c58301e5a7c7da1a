//! Outbound connections: one task for each validator and seed keeps a session open.

use std::collections::{HashMap, HashSet};
use std::io;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use qledger_types::PublicKey;
use tokio::task::AbortHandle;

use crate::error::{ConnectionError, run_with_timeout};
use crate::handshake::{Connection, authenticate_listener, exchange_hellos, negotiate_session};
use crate::network::{Context, Shared, increase_counter};
use crate::session::Session;
use crate::socket::connect_to_any;
use crate::tls::Stream;
use crate::wire::{Purpose, Refusal};

const INITIAL_BACKOFF: Duration = Duration::from_millis(25);
const MAX_BACKOFF: Duration = Duration::from_millis(400);
/// The cap after an error that a retry does not fix, such as another chain id.
const MAX_PERSISTENT_BACKOFF: Duration = Duration::from_secs(3);
/// Raises the cap when many validators are missing. A returning validator dials too, so it does not wait for this.
const BACKOFF_PER_MISSING_VALIDATOR: Duration = Duration::from_millis(10);
/// A shorter session counts as a failure, so a peer that closes each session cannot cause a busy loop.
const MIN_STABLE_SESSION: Duration = Duration::from_secs(1);
/// How long one address of a peer is tried before the next one is tried too.
pub(crate) const FALLBACK_DELAY_MS: u64 = 1000;

#[derive(Clone, PartialEq, Eq, Hash)]
struct Target {
    /// `None` for a seed.
    key: Option<PublicKey>,
    address: String,
}

pub(crate) async fn supervise_dialers(context: Context) {
    let shared = &context.shared;
    let mut dialers: HashMap<Target, AbortHandle> = HashMap::new();
    loop {
        let validators = shared.peers.read().validators.clone();
        let validators = validators.into_iter().map(|(key, address)| Target { key: Some(key), address });
        let seeds = shared.config.seeds.iter().map(|address| Target { key: None, address: address.clone() });
        let targets: HashSet<_> = validators.chain(seeds).collect();
        let addresses: HashSet<_> = targets.iter().map(|target| target.address.as_str()).collect();
        shared.resolver.retain_names(|name| addresses.contains(name));
        shared.peers.write().incompatible_versions.retain(|address, _| addresses.contains(address.as_str()));
        dialers.extract_if(|target, _| !targets.contains(target)).for_each(|(_, dialer)| dialer.abort());
        for target in targets {
            dialers
                .entry(target)
                .or_insert_with_key(|target| context.spawn_task(maintain_session(context.clone(), target.clone())));
        }
        shared.validators_changed.notified().await;
    }
}

fn get_backoff_cap(shared: &Shared) -> Duration {
    let peers = shared.peers.read();
    let missing_count = peers.validators.len().saturating_sub(peers.sessions.len());
    shared.extend_timeout(MAX_BACKOFF.max(BACKOFF_PER_MISSING_VALIDATOR * missing_count as u32).as_millis() as u64)
}

fn compute_backoff(failure_count: u32, cap: Duration) -> Duration {
    (INITIAL_BACKOFF * (1 << failure_count.min(16))).min(cap).mul_f64(rand::random_range(0.5..1.0))
}

async fn maintain_session(context: Context, target: Target) {
    let (context, shared) = (&context, &context.shared);
    let mut key = target.key;
    let mut failure_count = 0u32;
    let mut last_warning = String::new();
    // Spreads the handshakes of a large set, at one per millisecond.
    let validator_count = shared.peers.read().validators.len() as u64;
    let mut delay = Duration::from_millis(rand::random_range(0..=validator_count));
    loop {
        tokio::time::sleep(delay).await;
        let session = key.and_then(|key| shared.peers.read().sessions.get(&key).cloned());
        if let Some(session) = session {
            shared.peers.write().incompatible_versions.remove(&target.address);
            session.finished.cancelled().await;
            let was_stable = session.start_time.elapsed() >= MIN_STABLE_SESSION;
            failure_count = if was_stable { 0 } else { failure_count.saturating_add(1) };
            delay = compute_backoff(failure_count, get_backoff_cap(shared));
            last_warning.clear();
            continue;
        }
        let start_time = Instant::now();
        let mut cap = Duration::ZERO;
        let result = Box::pin(dial_control(context, &target.address, target.key, &mut key)).await;
        match result {
            Err(ConnectionError::Version(version)) => {
                shared.peers.write().incompatible_versions.insert(target.address.clone(), version)
            }
            _ => shared.peers.write().incompatible_versions.remove(&target.address),
        };
        if let Err(error) = result {
            if let ConnectionError::Key { actual, .. } = error {
                shared.peers.write().record_unexpected_key(&target.address, actual);
                if let Err(error) = Box::pin(dial_successor(context, &target.address, actual)).await {
                    tracing::debug!(address = target.address, "cannot connect to the unregistered key: {error}");
                }
            }
            if matches!(error, ConnectionError::RefusedLocally(Refusal::SameKey)) {
                return tracing::debug!(address = target.address, "ignoring a seed that has this node's key");
            }
            if error.is_persistent() {
                cap = MAX_PERSISTENT_BACKOFF;
            }
            let is_key_in_use = matches!(error, ConnectionError::RefusedByPeer(Refusal::KeyInUse));
            if (error.is_persistent() || is_key_in_use) && last_warning != error.to_string() {
                last_warning = error.to_string();
                tracing::warn!(address = target.address, "cannot connect: {error}");
            } else {
                tracing::debug!(address = target.address, "cannot connect: {error}");
            }
            failure_count = failure_count.saturating_add(1);
        }
        delay = compute_backoff(failure_count, cap.max(get_backoff_cap(shared)));
        // A session that has just opened is awaited at once, and a slow attempt has served as the delay.
        let is_connected = key.is_some_and(|key| shared.peers.read().sessions.contains_key(&key));
        delay = if is_connected { Duration::ZERO } else { delay.saturating_sub(start_time.elapsed()) };
    }
}

/// N18: the node may have missed a rotation, and so may the validators that it reaches, so it dials the `key` that
/// answered at a validator's `address`. That key stays unknown, and is not served.
async fn dial_successor(context: &Context, address: &str, key: PublicKey) -> Result<(), ConnectionError> {
    let is_needed = {
        let peers = context.shared.peers.read();
        peers.get_open_session(&key).is_none()
            && !peers.validators.contains_key(&key)
            && peers.former_keys.get(address) != Some(&key)
    };
    if is_needed { dial_control(context, address, Some(key), &mut None).await } else { Ok(()) }
}

/// `expected_key` is `None` for a seed. Sets `key` as soon as TLS has proved it.
async fn dial_control(
    context: &Context,
    address: &str,
    expected_key: Option<PublicKey>,
    key: &mut Option<PublicKey>,
) -> Result<(), ConnectionError> {
    let shared = &context.shared;
    let (stream, peer) = authenticate_address(shared, address, expected_key, Purpose::Control).await?;
    *key = Some(peer);
    let handshake = async {
        {
            let mut peers = shared.peers.write();
            if expected_key.is_none() {
                peers.seed_keys.insert(address.to_owned(), peer);
            }
            peers.check_key(&peer).map_err(ConnectionError::RefusedLocally)?;
            if peers.get_open_session(&peer).is_some() {
                return Ok(());
            }
        }
        negotiate_session(context, exchange_hellos(shared, (stream, peer), Purpose::Control).await?).await
    };
    run_handshake_step(shared, handshake).await
}

/// Retries until it succeeds. The monitor closes the session if that takes longer than the stall timeout.
pub(crate) async fn dial_bulk(shared: &Shared, session: &Session) -> Stream {
    let address = session.remote_address.to_string();
    let purpose = Purpose::Bulk { session_number: session.number };
    let mut failure_count = 0u32;
    loop {
        match open_connection(shared, std::slice::from_ref(&address), session.peer, purpose).await {
            Ok(connection) => return connection.stream,
            Err(error) => tracing::debug!(address, "cannot open the bulk connection: {error}"),
        }
        tokio::time::sleep(compute_backoff(failure_count, get_backoff_cap(shared))).await;
        failure_count = failure_count.saturating_add(1);
    }
}

/// Opens a bulk or request connection, at the first of `addresses` that proves the key `peer` (N25).
pub(crate) async fn open_connection(
    shared: &Shared,
    addresses: &[String],
    peer: PublicKey,
    purpose: Purpose,
) -> Result<Connection, ConnectionError> {
    let (mut addresses, mut attempts, mut first_error) = (addresses.iter(), FuturesUnordered::new(), None);
    let authenticated = loop {
        attempts.extend(addresses.next().map(|address| authenticate_address(shared, address, Some(peer), purpose)));
        match tokio::time::timeout(shared.extend_timeout(FALLBACK_DELAY_MS), attempts.next()).await {
            Ok(Some(Ok(authenticated))) => break authenticated,
            Ok(Some(Err(error))) => first_error = first_error.or(Some(error)),
            Ok(None) => return Err(first_error.unwrap_or(io::Error::from(io::ErrorKind::AddrNotAvailable).into())),
            Err(_) => {}
        }
    };
    drop(attempts);
    run_handshake_step(shared, exchange_hellos(shared, authenticated, purpose)).await
}

/// Runs TLS with each host that `address` resolves to, until one proves `expected_key`.
async fn authenticate_address(
    shared: &Shared,
    address: &str,
    expected_key: Option<PublicKey>,
    purpose: Purpose,
) -> Result<(Stream, PublicKey), ConnectionError> {
    let (mut hosts, mut handshake_error) = (shared.resolver.resolve_address(address).await?, None);
    loop {
        let (socket, host) = match connect_to_any(&hosts, get_backoff_cap(shared)).await {
            Ok(connected) => connected,
            Err(error) => return Err(handshake_error.unwrap_or(error.into())),
        };
        match run_handshake_step(shared, authenticate_listener(shared, socket, expected_key, purpose)).await {
            Ok(authenticated) => return Ok(authenticated),
            Err(error) => handshake_error = Some(error),
        }
        hosts.retain(|other| *other != host);
    }
}

async fn run_handshake_step<T>(
    shared: &Shared,
    step: impl Future<Output = Result<T, ConnectionError>>,
) -> Result<T, ConnectionError> {
    run_with_timeout("handshake", shared.get_handshake_timeout(), step)
        .await
        .inspect_err(|_| increase_counter(&shared.counters.failed_handshakes, 1))
}
