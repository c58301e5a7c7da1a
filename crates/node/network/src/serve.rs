//! The server side of requests.

use std::time::Duration;

use bytes::Bytes;
use qledger_types::PublicKey;
use tokio::sync::{Notify, OwnedSemaphorePermit};
use tokio::time::timeout;

use crate::error::{ConnectionError, run_with_timeout};
use crate::handshake::Connection;
use crate::monitor::compute_heartbeat_interval;
use crate::network::{Context, Shared, increase_counter};
use crate::permits::RequestPermit;
use crate::request::{POOL_IDLE_TIMEOUT, PROGRESS_BYTES};
use crate::tls::Stream;
use crate::wire::{self, MAX_REASON_BYTES, MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES, ResponseHeader};

/// How long a request waits for a permit before it is answered with `Busy`.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(1);
const UNSERVED_REASON: &str = "the client's key is neither in the registry nor in network.observers_file";

struct Response {
    body: Bytes,
    _permit: RequestPermit,
}

pub(crate) async fn serve_requests(context: Context, mut connection: Connection, _permit: OwnedSemaphorePermit) {
    loop {
        if let Err(error) = serve_request(&context, &mut connection).await {
            return tracing::debug!(peer = ?connection.peer, "request connection closed: {error}");
        }
    }
}

async fn serve_request(context: &Context, connection: &mut Connection) -> Result<(), ConnectionError> {
    let (shared, peer, stream) = (&*context.shared, connection.peer, &mut connection.stream);
    let idle_timeout = POOL_IDLE_TIMEOUT + shared.get_stall_timeout();
    let request = run_with_timeout("request", idle_timeout, wire::read_frame(stream, MAX_REQUEST_BYTES)).await?;
    increase_counter(&shared.counters.received_bytes, request.len());
    // N28: the client repeats the request on a new connection.
    if connection.version < shared.get_versions().lowest {
        return Err(ConnectionError::Version(connection.hello.versions));
    }
    let check_access = || shared.peers.read().check_access(&peer).map_err(ConnectionError::RefusedLocally);
    if let Err(error) = check_access() {
        // The handshake of a reverse connection cannot carry the server's refusal.
        if connection.is_dialer {
            write_chunk(shared, stream, &wire::encode_record(&ResponseHeader::Refused(UNSERVED_REASON.into()))).await?;
        }
        return Err(error);
    }

    let computed = Notify::new();
    let compute = async {
        let outcome = compute_response(context, peer, request).await;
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
async fn compute_response(context: &Context, peer: PublicKey, request: Bytes) -> Result<Response, ResponseHeader> {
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
    Ok(Response { body, _permit: permit })
}

async fn write_response(shared: &Shared, stream: &mut Stream, response: Response) -> Result<(), ConnectionError> {
    write_chunk(shared, stream, &wire::encode_record(&ResponseHeader::Body(response.body.len() as u32))).await?;
    for chunk in response.body.chunks(PROGRESS_BYTES) {
        write_chunk(shared, stream, chunk).await?;
        increase_counter(&shared.counters.sent_bytes, chunk.len());
    }
    Ok(())
}

async fn write_chunk(shared: &Shared, stream: &mut Stream, chunk: &[u8]) -> Result<(), ConnectionError> {
    run_with_timeout("response", shared.get_stall_timeout(), wire::write_and_flush(stream, chunk)).await
}
