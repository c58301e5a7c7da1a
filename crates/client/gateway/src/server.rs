//! HTTP connections and request bodies, with their limits. The bank's API and the peers' API share them.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use axum::body::Bytes;
use axum::extract::Request;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json, Router};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use qledger_types::Hash;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_io_timeout::TimeoutStream;
use tokio_rustls::TlsAcceptor;
use tower_layer::Layer;

use crate::error::{ErrorCode, GatewayError};
use crate::instruction::get_clock_ms;
use crate::tls::compute_fingerprint;

const MAX_CONNECTIONS: usize = 16_384;
/// A request waits about one block, so 20,000 payments/s keep about as many open.
const MAX_STREAMS_PER_CONNECTION: u32 = 8192;
/// Holds a payment for each stream. `h2` also derives from it how many small frames may be unread.
const CONNECTION_WINDOW_BYTES: u32 = 2048 * MAX_STREAMS_PER_CONNECTION;
/// For a TLS handshake, and for a request's body.
const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// Longer than a request can wait for its answer.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// That of the client's TLS certificate, if it presented one.
#[derive(Clone, Copy)]
pub struct ClientFingerprint(pub Option<Hash>);

pub fn bind_listener(address: SocketAddr) -> Result<TcpListener> {
    let bind = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(4096)
    };
    bind().with_context(|| format!("cannot listen on {address}"))
}

pub async fn serve_connections(listener: TcpListener, tls: Option<rustls::ServerConfig>, router: Router) {
    let (acceptor, permits) =
        (tls.map(|config| TlsAcceptor::from(Arc::new(config))), Arc::new(Semaphore::new(MAX_CONNECTIONS)));
    loop {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        let Ok(permit) = Arc::clone(&permits).try_acquire_owned() else { continue };
        let (acceptor, router) = (acceptor.clone(), router.clone());
        tokio::spawn(async move {
            let (_permit, _) = (permit, stream.set_nodelay(true));
            let mut stream = TimeoutStream::new(stream);
            stream.set_read_timeout(Some(IDLE_TIMEOUT));
            stream.set_write_timeout(Some(IDLE_TIMEOUT));
            let stream = Box::pin(stream);
            let Some(acceptor) = acceptor else { return serve_connection(stream, router, None).await };
            let stream = match timeout(READ_TIMEOUT, acceptor.accept(stream)).await.map_err(Into::into).flatten() {
                Ok(stream) => stream,
                Err(error) => return log_connection_error(&anyhow::Error::from(error).context("TLS handshake")),
            };
            let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
            let fingerprint = certificate.map(|certificate| compute_fingerprint(certificate));
            serve_connection(stream, router, fingerprint).await;
        });
    }
}

async fn serve_connection(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    router: Router,
    fingerprint: Option<Hash>,
) {
    let mut builder = Builder::new(TokioExecutor::new());
    builder.http1().timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT);
    builder
        .http2()
        .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES);
    let service = TowerToHyperService::new(Extension(ClientFingerprint(fingerprint)).layer(router));
    if let Err(error) = builder.serve_connection(TokioIo::new(stream), service).await {
        log_connection_error(&anyhow::Error::from_boxed(error));
    }
}

/// At most once per second, so that a client cannot fill the disk.
fn log_connection_error(error: &anyhow::Error) {
    static LAST_SECOND: AtomicU64 = AtomicU64::new(0);
    let second = get_clock_ms() / 1000;
    // A disconnect is routine. TLS reports its failures as invalid data.
    let mut io_errors = error.chain().filter_map(|cause| cause.downcast_ref::<std::io::Error>());
    let is_disconnect = io_errors.any(|error| error.kind() != std::io::ErrorKind::InvalidData);
    if !is_disconnect && LAST_SECOND.swap(second, Ordering::Relaxed) != second {
        tracing::info!("a connection has failed: {error:#}");
    }
}

pub async fn read_body(request: Request, max_byte_count: usize) -> Result<Bytes, GatewayError> {
    match timeout(READ_TIMEOUT, axum::body::to_bytes(request.into_body(), max_byte_count)).await {
        Ok(Ok(body)) => Ok(body),
        Ok(Err(error)) => {
            Err(ErrorCode::TooLarge
                .build_error(format!("cannot read a body of at most {max_byte_count} bytes: {error}")))
        }
        Err(_) => {
            Err(ErrorCode::InvalidRequest.build_error(format!("the body did not arrive within {READ_TIMEOUT:?}")))
        }
    }
}

pub async fn read_json<T: serde::de::DeserializeOwned>(
    request: Request,
    max_byte_count: usize,
) -> Result<T, GatewayError> {
    let body = read_body(request, max_byte_count).await?;
    serde_json::from_slice(body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&body)).map_err(|error| {
        ErrorCode::InvalidRequest.build_error(format!("the JSON body is invalid: {:.300}", error.to_string()))
    })
}

impl IntoResponse for GatewayError {
    fn into_response(self) -> Response {
        let status = match self.code {
            ErrorCode::InvalidRequest => StatusCode::BAD_REQUEST,
            ErrorCode::Unauthorized => {
                return (StatusCode::UNAUTHORIZED, [(header::WWW_AUTHENTICATE, "Bearer")], Json(self)).into_response();
            }
            ErrorCode::Forbidden => StatusCode::FORBIDDEN,
            ErrorCode::NotFound => StatusCode::NOT_FOUND,
            ErrorCode::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            ErrorCode::IdReused | ErrorCode::CannotExclude | ErrorCode::NotAwaitingApproval => StatusCode::CONFLICT,
            ErrorCode::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        };
        (status, Json(self)).into_response()
    }
}
