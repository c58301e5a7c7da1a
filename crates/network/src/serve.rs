//! The server side of requests. Validators and observers have separate limits.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use qledger_types::PublicKey;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Limits;
use crate::error::{ConnectionError, run_with_timeout};
use crate::handshake::Connection;
use crate::monitor::compute_heartbeat_interval;
use crate::network::{Context, increase_counter};
use crate::peers::{PeerTable, Role};
use crate::request::{MAX_REQUESTS_PER_PEER, POOL_IDLE_TIMEOUT, PROGRESS_BYTES};
use crate::wire::{self, MAX_REASON_BYTES, MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES, Refusal, ResponseHeader};

/// Above the client's limit, because the server notices a cancelled request only at its next write.
const MAX_CONNECTIONS_PER_PEER: usize = 2 * MAX_REQUESTS_PER_PEER;
const MAX_OBSERVER_CONNECTIONS: usize = 128;
/// How long a request waits for a permit before it is answered with `Busy`.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct RequestServer {
    validator_requests: Semaphore,
    observer_requests: Semaphore,
    observer_connections: Arc<Semaphore>,
    peer_connections: Mutex<HashMap<PublicKey, Arc<Semaphore>>>,
}

/// Held for the lifetime of a request connection.
pub(crate) struct ConnectionPermit {
    _peer_permit: OwnedSemaphorePermit,
    _observer_permit: Option<OwnedSemaphorePermit>,
}

impl RequestServer {
    pub(crate) fn new(limits: &Limits) -> Self {
        Self {
            validator_requests: Semaphore::new(limits.max_validator_requests),
            observer_requests: Semaphore::new(limits.max_observer_requests),
            observer_connections: Arc::new(Semaphore::new(MAX_OBSERVER_CONNECTIONS)),
            peer_connections: Mutex::default(),
        }
    }

    pub(crate) fn admit_connection(&self, peers: &PeerTable, peer: &PublicKey) -> Result<ConnectionPermit, Refusal> {
        peers.check_admission(peer)?;
        let acquire = |permits: &Arc<Semaphore>| permits.clone().try_acquire_owned().map_err(|_| Refusal::RequestLimit);
        let is_observer = peers.get_role(peer) == Role::Observer;
        let observer_permit = is_observer.then(|| acquire(&self.observer_connections)).transpose()?;
        let mut connections = self.peer_connections.lock();
        connections.retain(|_, permits| Arc::strong_count(permits) > 1);
        let permits = connections.entry(*peer).or_insert_with(|| Arc::new(Semaphore::new(MAX_CONNECTIONS_PER_PEER)));
        Ok(ConnectionPermit { _peer_permit: acquire(permits)?, _observer_permit: observer_permit })
    }
}

pub(crate) async fn serve_requests(context: Context, mut connection: Connection, _permit: ConnectionPermit) {
    let error = loop {
        if let Err(error) = serve_request(&context, &mut connection).await {
            break error;
        }
    };
    tracing::debug!(peer = ?connection.peer, "request connection closed: {error}");
}

async fn serve_request(context: &Context, connection: &mut Connection) -> Result<(), ConnectionError> {
    let (shared, peer, stream) = (&context.shared, connection.peer, &mut connection.stream);
    let idle_timeout = POOL_IDLE_TIMEOUT + shared.get_stall_timeout();
    let request = run_with_timeout("request", idle_timeout, wire::read_frame(stream, MAX_REQUEST_BYTES)).await?;
    increase_counter(&shared.counters.received_bytes, request.len());
    shared.peers.read().check_key(&peer).map_err(ConnectionError::RefusedLocally)?;
    let permits = match shared.peers.read().get_role(&peer) {
        Role::Validator | Role::Seed => &shared.request_server.validator_requests,
        Role::Observer => &shared.request_server.observer_requests,
    };
    let mut computation = pin!(async {
        let permit = tokio::time::timeout(QUEUE_TIMEOUT, permits.acquire()).await.ok()?;
        Some((permit, context.handler.handle_request(peer, request).await))
    });
    let heartbeat_interval = compute_heartbeat_interval(connection.hello.timeout_ms);
    let outcome = loop {
        if let Ok(outcome) = tokio::time::timeout(heartbeat_interval, &mut computation).await {
            break outcome;
        }
        let heartbeat = wire::encode_record(&ResponseHeader::Pending);
        let write = wire::write_and_flush(stream, &heartbeat);
        if let Err(error) = run_with_timeout("response", shared.get_stall_timeout(), write).await {
            // Blocking work that the handler started cannot be cancelled, so the permit is held until it ends.
            computation.await;
            return Err(error);
        }
    };
    // `outcome` holds the permit until the body is written, which bounds the memory of responses.
    let (header, body) = match &outcome {
        None => (ResponseHeader::Busy, &[][..]),
        Some((_, Ok(body))) if body.len() <= MAX_RESPONSE_BYTES => (ResponseHeader::Body(body.len() as u32), &body[..]),
        Some((_, Ok(body))) => {
            let reason = format!("response has {} bytes, and the limit is {MAX_RESPONSE_BYTES}", body.len());
            (ResponseHeader::Refused(reason), &[][..])
        }
        Some((_, Err(reason))) => {
            (ResponseHeader::Refused(reason[..reason.floor_char_boundary(MAX_REASON_BYTES)].to_owned()), &[][..])
        }
    };
    for chunk in std::iter::once(wire::encode_record(&header).as_slice()).chain(body.chunks(PROGRESS_BYTES)) {
        run_with_timeout("response", shared.get_stall_timeout(), wire::write_and_flush(stream, chunk)).await?;
    }
    increase_counter(&shared.counters.sent_bytes, body.len());
    Ok(())
}
