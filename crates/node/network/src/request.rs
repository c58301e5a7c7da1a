//! The client side of requests. Connections are kept briefly, so that a run of requests pays for one handshake.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use qledger_types::{PublicKey, encode};
use tokio::sync::Semaphore;

use crate::RequestError;
use crate::dial::{FALLBACK_DELAY_MS, open_connection};
use crate::error::{ConnectionError, run_with_timeout};
use crate::network::{Shared, increase_counter};
use crate::reverse::request_reverse_connection;
use crate::session::Session;
use crate::tls::Stream;
use crate::wire::{self, MAX_REQUEST_BYTES, Purpose, Refusal, ResponseHeader};

/// Further requests to the same peer wait, within their timeouts.
pub(crate) const MAX_REQUESTS_PER_PEER: usize = 8;
pub(crate) const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// A transfer has stalled if this many bytes take longer than the stall timeout.
pub(crate) const PROGRESS_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(crate) struct RequestPool(Mutex<HashMap<PublicKey, Arc<PeerPool>>>);

struct PeerPool {
    permits: Semaphore,
    idle_connections: Mutex<Vec<(Instant, Stream)>>,
}

impl RequestPool {
    fn get_peer_pool(&self, peer: &PublicKey) -> Arc<PeerPool> {
        let create_pool =
            || PeerPool { permits: Semaphore::new(MAX_REQUESTS_PER_PEER), idle_connections: Mutex::default() };
        self.0.lock().entry(*peer).or_insert_with(|| Arc::new(create_pool())).clone()
    }

    pub(crate) fn close_idle_connections(&self, idle_timeout: Duration) {
        self.0.lock().retain(|_, pool| {
            let mut connections = pool.idle_connections.lock();
            connections.retain(|(release_time, _)| release_time.elapsed() < idle_timeout);
            !connections.is_empty() || Arc::strong_count(pool) > 1
        });
    }
}

pub(crate) async fn send_request(
    shared: &Shared,
    peer: &PublicKey,
    request: Bytes,
    max_response_bytes: usize,
) -> Result<Bytes, RequestError> {
    if request.len() > MAX_REQUEST_BYTES {
        return Err(RequestError::TooLarge { length: request.len(), limit: MAX_REQUEST_BYTES });
    }
    let convert_error = |error| match error {
        ConnectionError::RefusedByPeer(Refusal::RequestLimit) => RequestError::Busy { peer: *peer },
        ConnectionError::Timeout { timeout, .. } => RequestError::Timeout { timeout },
        error => RequestError::Connection(error.to_string()),
    };
    let (addresses, inbound_session) = {
        let peers = shared.peers.read();
        (peers.list_addresses(peer), peers.get_open_session(peer).filter(|session| !session.is_dialer).cloned())
    };
    if addresses.is_empty() && inbound_session.is_none() {
        return Err(RequestError::UnknownPeer(*peer));
    }
    let pool = shared.request_pool.get_peer_pool(peer);
    let _permit = pool.permits.acquire().await;
    let frame = encode(request.as_ref());
    increase_counter(&shared.counters.sent_bytes, request.len());
    loop {
        let pooled = pool.idle_connections.lock().pop();
        let is_pooled = pooled.is_some();
        let mut stream = match pooled {
            Some((_, stream)) => stream,
            None => {
                connect_server(shared, *peer, &addresses, inbound_session.as_deref()).await.map_err(convert_error)?
            }
        };
        match exchange_request(shared, &mut stream, peer, &frame, max_response_bytes).await {
            Ok(response) => {
                pool.idle_connections.lock().push((Instant::now(), stream));
                return response;
            }
            // The peer closed the pooled connection, or has restarted.
            Err(ConnectionError::Io(_)) if is_pooled => {}
            Err(error) => return Err(convert_error(error)),
        }
    }
}

/// Dials `addresses`. If that fails or is slow, the peer is also asked to connect, through the session that it dialed.
async fn connect_server(
    shared: &Shared,
    peer: PublicKey,
    addresses: &[String],
    inbound_session: Option<&Session>,
) -> Result<Stream, ConnectionError> {
    let mut dial = pin!(async { Ok(open_connection(shared, addresses, peer, Purpose::Request).await?.stream) });
    let Some(session) = inbound_session else { return dial.await };
    match tokio::time::timeout(shared.extend_timeout(FALLBACK_DELAY_MS), &mut dial).await {
        Ok(result @ (Ok(_) | Err(ConnectionError::RefusedByPeer(_)))) => result,
        Ok(Err(_)) => request_reverse_connection(shared, session).await,
        Err(_) => tokio::select! {
            Ok(stream) = dial => Ok(stream),
            result = request_reverse_connection(shared, session) => result,
        },
    }
}

/// After an inner error the connection is still usable.
async fn exchange_request(
    shared: &Shared,
    stream: &mut Stream,
    peer: &PublicKey,
    frame: &[u8],
    max_response_bytes: usize,
) -> Result<Result<Bytes, RequestError>, ConnectionError> {
    run_with_timeout("request", shared.get_stall_timeout(), wire::write_and_flush(stream, frame)).await?;
    let length = loop {
        match run_with_timeout("response", shared.get_stall_timeout(), wire::read_record(stream)).await? {
            ResponseHeader::Pending => {}
            ResponseHeader::Body(length) => break wire::check_length(length, max_response_bytes)?,
            ResponseHeader::Refused(reason) => return Ok(Err(RequestError::Refused(reason))),
            ResponseHeader::Busy => return Ok(Err(RequestError::Busy { peer: *peer })),
        }
    };
    let mut body = Vec::with_capacity(length);
    while body.len() < length {
        let chunk_length = PROGRESS_BYTES.min(length - body.len());
        run_with_timeout("response", shared.get_stall_timeout(), wire::read_into(stream, &mut body, chunk_length))
            .await?;
        increase_counter(&shared.counters.received_bytes, chunk_length);
    }
    Ok(Ok(body.into()))
}
