//! The listener and its connections.

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::header::CONNECTION;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use qledger_types::Genesis;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::timeout;
use tokio_io_timeout::TimeoutWriter;
use tokio_rustls::TlsAcceptor;
use tokio_util::task::TaskTracker;

use crate::block_follower::follow_blocks;
use crate::budget::Budget;
use crate::context::Context;
use crate::error::ApiError;
use crate::{ApiConfig, ConfigError, NodeHandle};

const LISTEN_BACKLOG: u32 = 4096;
/// Connections past `max_connections` that are kept just long enough to be told so. Further ones are closed.
const MAX_REFUSED_CONNECTIONS: u32 = 64;
const REFUSED_CONNECTION_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds a request's head, and each connection's read and write buffers.
const MAX_BUFFER_BYTES: usize = 128 << 10;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

pub struct ApiServer {
    listener: TcpListener,
    local_address: SocketAddr,
    tls: Option<TlsAcceptor>,
    context: Arc<Context>,
}

impl ApiServer {
    pub async fn bind(
        config: &ApiConfig,
        genesis: Arc<Genesis>,
        node: Arc<dyn NodeHandle>,
    ) -> Result<Self, ConfigError> {
        let (tls, members) = config.load_credentials()?;
        let (local_address, listener) = open_listener(config.listen_address).map_err(|error| {
            ConfigError(format!("cannot listen on api.listen_address {}: {error}", config.listen_address))
        })?;
        let context = Arc::new(Context::new(node, genesis, config.limits.clone(), members));
        Ok(Self { listener, local_address, tls, context })
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// After `shutdown`, waiting requests are answered with what is known, and streams end.
    pub async fn serve_requests(self, shutdown: impl Future<Output = ()> + Send + 'static) {
        let Self { listener, tls, context, .. } = self;
        let _cancel_on_drop = context.shutdown.clone().drop_guard();
        let router = crate::routes::build_router(&context);
        let refusal = ApiError::from_limit("max_connections", context.limits.max_connections);
        let refusing_router = Router::new().fallback(move || async move { ([(CONNECTION, "close")], refusal) });
        let refused_connections = Budget::new("refused connections", MAX_REFUSED_CONNECTIONS);
        let (tasks, mut shutdown) = (TaskTracker::new(), pin!(shutdown));
        tasks.spawn(context.shutdown.clone().run_until_cancelled_owned(follow_blocks(Arc::clone(&context))));
        loop {
            let socket = tokio::select! {
                () = &mut shutdown => break,
                accepted = listener.accept() => match accepted {
                    Ok((socket, _)) => socket,
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept an API connection");
                        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                        continue;
                    }
                },
            };
            let (reservation, router, lifetime) = if let Ok(reservation) = context.connections.reserve_units(1) {
                (reservation, &router, Duration::MAX)
            } else if let Ok(reservation) = refused_connections.reserve_units(1) {
                (reservation, &refusing_router, REFUSED_CONNECTION_TIMEOUT)
            } else {
                continue;
            };
            let connection = serve_socket(Arc::clone(&context), tls.clone(), router.clone(), socket);
            tasks.spawn(async move {
                if let Ok(Err(error)) = timeout(lifetime, connection).await {
                    tracing::debug!(%error, "an API connection failed");
                }
                drop(reservation);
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

async fn serve_socket(
    context: Arc<Context>,
    tls: Option<TlsAcceptor>,
    router: Router,
    socket: TcpStream,
) -> Result<(), axum::BoxError> {
    socket.set_nodelay(true)?;
    // A client that stops reading is disconnected.
    let mut socket = TimeoutWriter::new(socket);
    socket.set_timeout(Some(context.get_io_timeout()));
    let socket = Box::pin(socket);
    match tls {
        Some(tls) => serve_http(&context, router, timeout(context.get_io_timeout(), tls.accept(socket)).await??).await,
        None => serve_http(&context, router, socket).await,
    }
}

async fn serve_http(
    context: &Context,
    router: Router,
    socket: impl AsyncRead + AsyncWrite + Unpin + 'static,
) -> Result<(), axum::BoxError> {
    let mut connection = pin!(
        hyper::server::conn::http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(context.get_io_timeout())
            .max_buf_size(MAX_BUFFER_BYTES)
            .serve_connection(TokioIo::new(socket), TowerToHyperService::new(router))
    );
    if let Some(result) = context.shutdown.run_until_cancelled(connection.as_mut()).await {
        return Ok(result?);
    }
    connection.as_mut().graceful_shutdown();
    Ok(timeout(SHUTDOWN_TIMEOUT, connection).await??)
}
