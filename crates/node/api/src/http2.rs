//! HTTP/2 connections. Flow control lets a client stall a response while it still reads the socket, so `io_timeout_ms`
//! is applied to each chunk of a response instead.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use axum::body::Body;
use axum::http::HeaderValue;
use axum::response::Response;
use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::Either;
use hyper::body::{Frame, Incoming, SizeHint};
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::budget::{Budget, Reservation, attach_guard};
use crate::connections::Connection;
use crate::context::Context;
use crate::server::{MAX_BUFFER_BYTES, SHUTDOWN_TIMEOUT};

/// Per connection. A client queues further requests itself, even its status probes, so this is far above real use.
const MAX_CONCURRENT_STREAMS: u32 = 4096;
/// Holds the largest submission, which therefore takes no round trip for flow control.
const RECEIVE_WINDOW_BYTES: u32 = 4 << 20;
const MAX_CHUNK_BYTES: usize = 64 << 10;
/// A connection's further unsent chunks count against their response's [`ChunkBudget`].
const FREE_CHUNK_COUNT: usize = 16;
/// A connection keeps the memory of its highest number of open requests, about 3 KiB each, until it is closed. Beyond
/// this number they count against its client's `peak_requests`.
const FREE_PEAK_REQUESTS: usize = 16;
/// HPACK counts 32 bytes per field, so this also limits their number, and a decoded list to about 50 KiB.
const MAX_HEADER_LIST_BYTES: u32 = 16 << 10;

/// An extension of a member's response: what its unsent chunks count against, or `None` if it counts as an open request.
/// Other responses share [`Context::excess_chunks`].
#[derive(Clone)]
pub struct ChunkBudget(pub Option<Budget>);

/// Starts no task for a connection that is about to be closed, whose one poll may have decoded thousands of requests.
#[derive(Clone)]
struct RequestExecutor(Arc<Monitor>);

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for RequestExecutor {
    fn execute(&self, request: F) {
        if !self.0.overflow.is_cancelled() {
            tokio::spawn(request);
        }
    }
}

struct Progress {
    request_count: usize,
    /// The open requests at the start of the connection's current poll, and those that this poll has added. One poll
    /// decodes all requests that have arrived, before it starts the first.
    burst_count: usize,
    /// One for each request of the highest `burst_count`, beyond [`FREE_PEAK_REQUESTS`].
    peak_reservations: Vec<Reservation>,
    last_request_end: Instant,
    next_sequence: u64,
    /// When each unsent chunk became ready, oldest first.
    unsent_chunks: BTreeMap<u64, Instant>,
}

struct Monitor {
    progress: Mutex<Progress>,
    overflow: CancellationToken,
}

impl Monitor {
    fn track_request(self: &Arc<Self>) -> Arc<OpenRequest> {
        let mut progress = self.progress.lock();
        progress.request_count += 1;
        progress.burst_count += 1;
        Arc::new(OpenRequest(Arc::clone(self)))
    }

    fn begin_poll(&self) {
        let mut progress = self.progress.lock();
        progress.burst_count = progress.request_count;
    }

    fn reserve_peak(&self, get_budget: impl Fn() -> Budget) {
        let mut progress = self.progress.lock();
        let peak_count = progress.burst_count.min(MAX_CONCURRENT_STREAMS as usize);
        if peak_count > FREE_PEAK_REQUESTS + progress.peak_reservations.len() {
            let reservation = get_budget().reserve_units(1).inspect_err(|_| self.overflow.cancel());
            progress.peak_reservations.extend(reservation);
        }
    }

    fn track_chunk(self: &Arc<Self>, budget: &ChunkBudget) -> Arc<UnsentChunk> {
        let mut progress = self.progress.lock();
        let sequence = progress.next_sequence;
        progress.next_sequence += 1;
        progress.unsent_chunks.insert(sequence, Instant::now());
        let reservation = budget
            .0
            .as_ref()
            .filter(|_| progress.unsent_chunks.len() > FREE_CHUNK_COUNT)
            .map(|budget| budget.reserve_units(1).inspect_err(|_| self.overflow.cancel()).ok());
        Arc::new(UnsentChunk { monitor: Arc::clone(self), sequence, _reservation: reservation.flatten() })
    }

    /// Returns once the connection has been idle for `io_timeout`, and fails once a chunk has been unsent for as long.
    async fn wait_for_timeout(&self, io_timeout: Duration) -> Result<(), &'static str> {
        loop {
            let sleep = self.overflow.run_until_cancelled(tokio::time::sleep(io_timeout / 8));
            sleep.await.ok_or("the client has too many concurrent requests or unread responses")?;
            let progress = self.progress.lock();
            match progress.unsent_chunks.first_key_value() {
                Some((_, time)) if time.elapsed() >= io_timeout => return Err("the client stopped reading a response"),
                None if progress.request_count == 0 && progress.last_request_end.elapsed() >= io_timeout => {
                    return Ok(());
                }
                _ => {}
            }
        }
    }
}

struct OpenRequest(Arc<Monitor>);

impl Drop for OpenRequest {
    fn drop(&mut self) {
        let mut progress = self.0.progress.lock();
        progress.request_count -= 1;
        progress.last_request_end = Instant::now();
    }
}

struct UnsentChunk {
    monitor: Arc<Monitor>,
    sequence: u64,
    _reservation: Option<Reservation>,
}

impl Drop for UnsentChunk {
    fn drop(&mut self) {
        self.monitor.progress.lock().unsent_chunks.remove(&self.sequence);
    }
}

struct MonitoredBody {
    body: Body,
    remainder: Bytes,
    request: Arc<OpenRequest>,
    budget: ChunkBudget,
    /// Held until the next poll, which a closed flow-control window prevents.
    last_chunk: Option<Arc<UnsentChunk>>,
}

impl hyper::body::Body for MonitoredBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        task_context: &mut std::task::Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        self.last_chunk = None;
        if self.remainder.is_empty() {
            match ready!(Pin::new(&mut self.body).poll_frame(task_context)?).map(Frame::into_data) {
                Some(Ok(data)) => self.remainder = data,
                Some(Err(trailers)) => return Poll::Ready(Some(Ok(trailers))),
                None => return Poll::Ready(None),
            }
        }
        let (length, chunk) = (self.remainder.len().min(MAX_CHUNK_BYTES), self.request.0.track_chunk(&self.budget));
        self.last_chunk = Some(Arc::clone(&chunk));
        let request = Arc::clone(&self.request);
        Poll::Ready(Some(Ok(Frame::data(attach_guard(self.remainder.split_to(length), (chunk, request))))))
    }

    fn is_end_stream(&self) -> bool {
        self.remainder.is_empty() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let length = self.body.size_hint().exact().map(|length| length + self.remainder.len() as u64);
        length.map(SizeHint::with_exact).unwrap_or_default()
    }
}

/// Keeps `request` open while the head waits for the socket, which is all of a response without a body.
fn attach_to_head(response: &mut Response, request: Arc<OpenRequest>) {
    let Some(value) = response.headers_mut().values_mut().next() else { return };
    let bytes = attach_guard(Bytes::copy_from_slice(value.as_bytes()), request);
    *value = HeaderValue::from_maybe_shared(bytes).expect("the bytes are those of a valid value");
    // HPACK's table would otherwise keep it.
    value.set_sensitive(true);
}

/// `client` is `None` for a refused connection.
pub async fn serve_http2(
    context: &Context,
    client: Option<Arc<Connection>>,
    service: impl Service<hyper::Request<Incoming>, Response = Response, Error = Infallible, Future: Send + 'static>,
    socket: impl AsyncRead + AsyncWrite + Unpin + 'static,
) -> Result<(), axum::BoxError> {
    let progress = Progress {
        request_count: 0,
        burst_count: 0,
        peak_reservations: Vec::new(),
        last_request_end: Instant::now(),
        next_sequence: 0,
        unsent_chunks: BTreeMap::new(),
    };
    let monitor = Arc::new(Monitor { progress: progress.into(), overflow: CancellationToken::new() });
    let service = service_fn(|request| {
        let (response, request) = (service.call(request), monitor.track_request());
        let shared_budget = ChunkBudget(Some(context.excess_chunks.clone()));
        let mut response = Box::pin(async move {
            let mut response = response.await?;
            let budget = response.extensions_mut().remove().unwrap_or(shared_budget);
            attach_to_head(&mut response, Arc::clone(&request));
            let last_chunk = Some(request.0.track_chunk(&budget));
            Ok::<_, Infallible>(response.map(|body| MonitoredBody {
                body,
                remainder: Bytes::new(),
                request,
                budget,
                last_chunk,
            }))
        });
        // The first poll authenticates and counts the request, so that no queued task escapes the limits.
        let result = response.as_mut().now_or_never();
        let get_member_budget = || client.as_ref()?.peak_requests.lock().clone();
        monitor.reserve_peak(|| get_member_budget().unwrap_or_else(|| context.peak_requests.clone()));
        match result {
            Some(result) => Either::Left(std::future::ready(result)),
            None => Either::Right(response),
        }
    });
    let mut connection = pin!(
        hyper::server::conn::http2::Builder::new(RequestExecutor(Arc::clone(&monitor)))
            .max_concurrent_streams(MAX_CONCURRENT_STREAMS)
            // A hedging client may cancel all of its requests at once.
            .max_pending_accept_reset_streams(MAX_CONCURRENT_STREAMS as usize)
            .max_header_list_size(MAX_HEADER_LIST_BYTES)
            .max_send_buf_size(MAX_BUFFER_BYTES)
            .initial_stream_window_size(RECEIVE_WINDOW_BYTES)
            .initial_connection_window_size(RECEIVE_WINDOW_BYTES)
            .serve_connection(TokioIo::new(socket), service)
    );
    let mut poll_connection = |task_context: &mut std::task::Context<'_>| {
        monitor.begin_poll();
        connection.as_mut().poll(task_context)
    };
    tokio::select! {
        result = std::future::poll_fn(&mut poll_connection) => return Ok(result?),
        result = monitor.wait_for_timeout(context.get_io_timeout()) => result?,
        () = context.shutdown.cancelled() => {}
    }
    connection.as_mut().graceful_shutdown();
    Ok(tokio::time::timeout(SHUTDOWN_TIMEOUT, connection).await??)
}
