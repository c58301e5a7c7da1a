//! The server side of requests.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use qledger_types::PublicKey;
use tokio::sync::{Notify, OwnedSemaphorePermit};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::error::{ConnectionError, run_with_timeout};
use crate::handshake::Connection;
use crate::monitor::compute_heartbeat_interval;
use crate::network::{Context, Shared, increase_counter};
use crate::permits::{RequestPermit, Transfer};
use crate::request::{POOL_IDLE_TIMEOUT, PROGRESS_BYTES};
use crate::tls::Stream;
use crate::wire::{self, MAX_REASON_BYTES, MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES, ResponseHeader};

/// How long a request waits for a permit before it is answered with `Busy`.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(1);

struct Response {
    body: Bytes,
    transfer: Arc<Transfer>,
    _permit: RequestPermit,
}

pub(crate) async fn serve_requests(context: Context, mut connection: Connection, _permit: OwnedSemaphorePermit) {
    let (peer, eviction) = (connection.peer, CancellationToken::new());
    let serve = async {
        loop {
            if let Err(error) = serve_request(&context, &mut connection, &eviction).await {
                break error;
            }
        }
    };
    match eviction.run_until_cancelled(serve).await {
        Some(error) => tracing::debug!(?peer, "request connection closed: {error}"),
        None => tracing::debug!(?peer, "request connection closed: it had the slowest large response"),
    }
}

async fn serve_request(
    context: &Context,
    connection: &mut Connection,
    eviction: &CancellationToken,
) -> Result<(), ConnectionError> {
    let (shared, peer, stream) = (&*context.shared, connection.peer, &mut connection.stream);
    let idle_timeout = POOL_IDLE_TIMEOUT + shared.get_stall_timeout();
    let request = run_with_timeout("request", idle_timeout, wire::read_frame(stream, MAX_REQUEST_BYTES)).await?;
    increase_counter(&shared.counters.received_bytes, request.len());
    let check_access = || shared.peers.read().check_access(&peer).map_err(ConnectionError::RefusedLocally);
    check_access()?;

    let computed = Notify::new();
    let compute = async {
        let outcome = compute_response(context, peer, request, eviction).await;
        computed.notify_one();
        outcome
    };
    let send_heartbeats = async {
        let interval = compute_heartbeat_interval(connection.hello.timeout_ms);
        while timeout(interval, computed.notified()).await.is_err() {
            write_chunk(shared, stream, &wire::encode_record(&ResponseHeader::Pending)).await?;
        }
        Ok::<_, ConnectionError>(())
    };
    // Not `try_join`: blocking work that the handler started cannot be cancelled, so its permit is held until it ends.
    let (outcome, heartbeat_result) = tokio::join!(compute, send_heartbeats);
    heartbeat_result?;
    // The key may have been removed while the response was computed.
    check_access()?;
    match outcome {
        Ok(response) => write_response(shared, stream, response).await,
        Err(header) => write_chunk(shared, stream, &wire::encode_record(&header)).await,
    }
}

/// The error is a header without a body.
async fn compute_response(
    context: &Context,
    peer: PublicKey,
    request: Bytes,
    eviction: &CancellationToken,
) -> Result<Response, ResponseHeader> {
    let (permits, role) = (&context.shared.request_permits, context.shared.peers.read().get_role(&peer));
    let admission = timeout(QUEUE_TIMEOUT, permits.admit_request(peer, role));
    let permit = admission.await.map_err(|_| ResponseHeader::Busy)?;
    let body = context.handler.handle_request(peer, request).await.map_err(|mut reason| {
        reason.truncate(reason.floor_char_boundary(MAX_REASON_BYTES));
        ResponseHeader::Refused(reason)
    })?;
    if body.len() > MAX_RESPONSE_BYTES {
        let reason = format!("response has {} bytes, and the limit is {MAX_RESPONSE_BYTES}", body.len());
        return Err(ResponseHeader::Refused(reason));
    }
    let transfer =
        permits.admit_response(&permit, body.len(), eviction.clone(), Instant::now()).ok_or(ResponseHeader::Busy)?;
    Ok(Response { body, transfer, _permit: permit })
}

async fn write_response(shared: &Shared, stream: &mut Stream, response: Response) -> Result<(), ConnectionError> {
    write_chunk(shared, stream, &wire::encode_record(&ResponseHeader::Body(response.body.len() as u32))).await?;
    for chunk in response.body.chunks(PROGRESS_BYTES) {
        write_chunk(shared, stream, chunk).await?;
        response.transfer.written_bytes.fetch_add(chunk.len(), Relaxed);
        increase_counter(&shared.counters.sent_bytes, chunk.len());
    }
    Ok(())
}

async fn write_chunk(shared: &Shared, stream: &mut Stream, chunk: &[u8]) -> Result<(), ConnectionError> {
    run_with_timeout("response", shared.get_stall_timeout(), wire::write_and_flush(stream, chunk)).await
}
