//! The listener and its connections.

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::header::CONNECTION;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use qledger_types::Genesis;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use tokio_io_timeout::TimeoutWriter;
use tokio_util::task::TaskTracker;

use crate::block_follower::follow_blocks;
use crate::budget::Budget;
use crate::connections::Connection;
use crate::context::Context;
use crate::credentials::{FileDigests, compute_file_digests, install_credentials, watch_credentials};
use crate::error::ApiError;
use crate::memory::release_memory;
use crate::{ApiConfig, ConfigError, Limits, NodeHandle};

const LISTEN_BACKLOG: u32 = 4096;
/// Connections past `max_connections` that are kept just long enough to be told so. Further ones are closed.
const MAX_REFUSED_CONNECTIONS: u32 = 64;
const REFUSED_CONNECTION_TIMEOUT: Duration = Duration::from_secs(1);
/// Sockets beyond `max_connections`: the refused ones, and evicted ones whose tasks have not ended yet.
const MAX_EXCESS_SOCKETS: u32 = MAX_REFUSED_CONNECTIONS + 16;
const MIN_CONNECTIONS: u32 = 16;
/// Bounds a request's head, and each connection's read and write buffers.
pub(crate) const MAX_BUFFER_BYTES: usize = 128 << 10;
/// Otherwise the kernel buffers up to 4 MiB for a client that never reads, and the node encodes all of them.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 128 << 10;
/// The kernel refuses a larger value.
#[cfg(target_os = "linux")]
const MAX_TCP_USER_TIMEOUT: Duration = Duration::from_millis(i32::MAX as u64);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
pub(crate) const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

pub struct ApiServer {
    listener: TcpListener,
    local_address: SocketAddr,
    hangup: Signal,
    file_digests: FileDigests,
    context: Arc<Context>,
}

impl ApiServer {
    pub async fn bind(
        config: &ApiConfig,
        genesis: Arc<Genesis>,
        node: Arc<dyn NodeHandle>,
    ) -> Result<Self, ConfigError> {
        config.validate_settings()?;
        let hangup =
            signal(SignalKind::hangup()).map_err(|error| ConfigError(format!("cannot handle SIGHUP: {error}")))?;
        let (local_address, listener) = open_listener(config.listen_address).map_err(|error| {
            ConfigError(format!("cannot listen on api.listen_address {}: {error}", config.listen_address))
        })?;
        let (mut config, file_digests) = (config.clone(), compute_file_digests(config));
        fit_descriptor_limit(&mut config.limits, genesis.validators.len());
        let context = Arc::new(Context::new(node, genesis, config));
        install_credentials(&context)?;
        Ok(Self { listener, local_address, hangup, file_digests, context })
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// After `shutdown`, waiting requests are answered with what is known, and streams end.
    pub async fn serve_requests(self, shutdown: impl Future<Output = ()> + Send + 'static) {
        let Self { listener, hangup, file_digests, context, .. } = self;
        let _cancel_on_drop = context.shutdown.clone().drop_guard();
        let router = crate::routes::build_router(&context);
        let max_connections = context.config.limits.max_connections;
        let refusal = ApiError::from_limit("max_connections", max_connections);
        let refusing_router = Router::new().fallback(move || async move { ([(CONNECTION, "close")], refusal) });
        let refused_connections = Budget::new("refused connections", MAX_REFUSED_CONNECTIONS);
        let (tasks, mut shutdown) = (TaskTracker::new(), pin!(shutdown));
        tasks.spawn(context.shutdown.clone().run_until_cancelled_owned(futures_util::future::join3(
            follow_blocks(Arc::clone(&context)),
            watch_credentials(Arc::clone(&context), hangup, file_digests),
            release_memory(Arc::clone(&context)),
        )));
        let sockets = Arc::new(Semaphore::new(max_connections as usize + MAX_EXCESS_SOCKETS as usize));
        loop {
            let (socket, permit) = tokio::select! {
                () = &mut shutdown => break,
                accepted = accept_socket(&listener, &sockets) => accepted,
            };
            let connection = context.connections.admit_connection();
            let (router, lifetime, refusal) = if connection.is_some() {
                (&router, Duration::MAX, None)
            } else if let Ok(reservation) = refused_connections.reserve_units(1) {
                (&refusing_router, REFUSED_CONNECTION_TIMEOUT, Some(reservation))
            } else {
                continue;
            };
            let eviction = connection.as_ref().map(|connection| connection.eviction.clone()).unwrap_or_default();
            let service = serve_socket(Arc::clone(&context), router.clone(), connection, socket);
            tasks.spawn(async move {
                if let Some(Ok(Err(error))) = eviction.run_until_cancelled(timeout(lifetime, service)).await {
                    tracing::debug!(%error, "an API connection failed");
                }
                drop((permit, refusal));
            });
        }
        drop(listener);
        context.shutdown.cancel();
        tasks.close();
        if timeout(SHUTDOWN_TIMEOUT, tasks.wait()).await.is_err() {
            tracing::debug!(connection_count = tasks.len(), "API connections were still open at shutdown");
        }
    }
}

fn open_listener(address: SocketAddr) -> std::io::Result<(SocketAddr, TcpListener)> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok((socket.local_addr()?, socket.listen(LISTEN_BACKLOG)?))
}

/// Lowers the limits so that clients cannot take the file descriptors that storage, executors and the mesh need.
fn fit_descriptor_limit(limits: &mut Limits, validator_count: usize) {
    let descriptor_limit = rlimit::Resource::NOFILE.get_soft().unwrap_or(u64::MAX);
    // Half of what the two sockets per validator leave.
    let socket_count =
        u32::try_from(descriptor_limit.saturating_sub(2 * validator_count as u64) / 2).unwrap_or(u32::MAX);
    let max_connections = socket_count.saturating_sub(MAX_EXCESS_SOCKETS).max(MIN_CONNECTIONS);
    if max_connections < limits.max_connections {
        let max_streams = limits.max_streams.min(max_connections / 2);
        tracing::warn!(descriptor_limit, max_connections, max_streams, "lowered api.limits to fit the open-file limit");
        (limits.max_connections, limits.max_streams) = (max_connections, max_streams);
    }
}

async fn accept_socket(listener: &TcpListener, sockets: &Arc<Semaphore>) -> (TcpStream, OwnedSemaphorePermit) {
    let permit = Arc::clone(sockets).acquire_owned().await.expect("the semaphore is never closed");
    loop {
        match listener.accept().await {
            Ok((socket, _)) => return (socket, permit),
            Err(error) => tracing::warn!(%error, "cannot accept an API connection"),
        }
        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
    }
}

/// `connection` is `None` for a refused one.
async fn serve_socket(
    context: Arc<Context>,
    router: Router,
    connection: Option<Arc<Connection>>,
    socket: TcpStream,
) -> Result<(), axum::BoxError> {
    let io_timeout = context.get_io_timeout();
    socket.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    {
        let options = socket2::SockRef::from(&socket);
        options.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
        // A failed host acknowledges nothing, but a stream's keepalives never fill the buffer, so no write would block.
        options.set_tcp_user_timeout(Some(io_timeout.min(MAX_TCP_USER_TIMEOUT)))?;
    }
    // The buffers and the boxed future below are allocated only for a client that sends something.
    timeout(io_timeout, socket.peek(&mut [0])).await??;
    // A client that stops reading is disconnected.
    let mut socket = TimeoutWriter::new(socket);
    socket.set_timeout(Some(io_timeout));
    let (socket, tls) = (Box::pin(socket), context.tls.read().clone());
    Box::pin(async move {
        match tls {
            Some(tls) => {
                let socket = timeout(io_timeout, tls.accept(socket)).await??;
                let is_http2 = socket.get_ref().1.alpn_protocol() == Some(b"h2");
                serve_http(&context, router, connection, socket, is_http2).await
            }
            None => serve_http(&context, router, connection, socket, false).await,
        }
    })
    .await
}

async fn serve_http(
    context: &Context,
    router: Router,
    connection: Option<Arc<Connection>>,
    socket: impl AsyncRead + AsyncWrite + Unpin + 'static,
    is_http2: bool,
) -> Result<(), axum::BoxError> {
    let (router, client) = (TowerToHyperService::new(router), connection.clone());
    let service = service_fn(move |mut request: hyper::Request<hyper::body::Incoming>| {
        if let Some(connection) = &connection {
            request.extensions_mut().insert(Arc::clone(connection));
        }
        router.call(request)
    });
    if is_http2 {
        return crate::http2::serve_http2(context, client, service, socket).await;
    }
    let mut connection = pin!(
        hyper::server::conn::http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(context.get_io_timeout())
            .max_buf_size(MAX_BUFFER_BYTES)
            .serve_connection(TokioIo::new(socket), service)
    );
    if let Some(result) = context.shutdown.run_until_cancelled(connection.as_mut()).await {
        return Ok(result?);
    }
    connection.as_mut().graceful_shutdown();
    Ok(timeout(SHUTDOWN_TIMEOUT, connection).await??)
}
