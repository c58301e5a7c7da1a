//! TCP sockets: listening, connecting and read-ahead.

use std::io::{self, IoSlice};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::task::JoinSet;

const LISTEN_BACKLOG: i32 = 4096;
const READ_AHEAD_BYTES: usize = 64 << 10;
/// Overlapping connection attempts for one address.
const MAX_CONNECT_ATTEMPTS: usize = 5;

pub(crate) fn bind_listener(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let socket = socket2::Socket::new(socket2::Domain::for_address(address), socket2::Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    Ok(socket.into())
}

/// What limits per address apply to: an IPv4 address or an IPv6 /64, because one host usually controls a whole /64.
pub(crate) fn get_source(address: SocketAddr) -> IpAddr {
    match address.ip().to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

/// Returns the first connection to any of `addresses`, and its address. Another attempt starts after each `attempt_interval`,
/// because the kernel retransmits a lost SYN only after a second or more.
///
/// No socket is bound before `connect`, so the kernel shares each ephemeral port among destinations.
pub(crate) async fn connect_to_any(
    addresses: &[SocketAddr],
    attempt_interval: Duration,
) -> io::Result<(TcpStream, SocketAddr)> {
    let mut attempts = JoinSet::new();
    let mut last_error = io::Error::from(io::ErrorKind::TimedOut);
    for (index, &address) in addresses.iter().cycle().take(addresses.len() + MAX_CONNECT_ATTEMPTS - 1).enumerate() {
        if index >= addresses.len() && attempts.is_empty() {
            break;
        }
        attempts.spawn(async move { TcpStream::connect(address).await.map(|socket| (socket, address)) });
        if let Ok(Some(result)) = tokio::time::timeout(attempt_interval, attempts.join_next()).await {
            match result? {
                Ok(connected) => return Ok(connected),
                Err(error) => last_error = error,
            }
        }
    }
    Err(last_error)
}

/// rustls reads 4 KiB per call. This reads ahead while data is streaming in, and holds no buffer when idle.
pub(crate) struct Socket {
    inner: TcpStream,
    read_ahead: BytesMut,
    is_streaming: bool,
    /// Set by every successful read, and cleared by the monitor.
    pub has_received: Arc<AtomicBool>,
}

impl Socket {
    pub(crate) fn new(inner: TcpStream) -> io::Result<Self> {
        inner.set_nodelay(true)?;
        Ok(Self { inner, read_ahead: BytesMut::new(), is_streaming: false, has_received: Arc::default() })
    }

    pub(crate) fn get_remote_address(&self) -> io::Result<SocketAddr> {
        self.inner.peer_addr()
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, output: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.read_ahead.is_empty() {
            if !this.is_streaming {
                ready!(Pin::new(&mut this.inner).poll_read(context, output))?;
                this.is_streaming = output.remaining() == 0;
                this.has_received.store(true, Ordering::Relaxed);
                return Poll::Ready(Ok(()));
            }
            this.read_ahead.reserve(READ_AHEAD_BYTES);
            if tokio_util::io::poll_read_buf(Pin::new(&mut this.inner), context, &mut this.read_ahead)?.is_pending() {
                this.read_ahead = BytesMut::new();
                this.is_streaming = false;
                return Poll::Pending;
            }
            this.has_received.store(true, Ordering::Relaxed);
        }
        let length = this.read_ahead.len().min(output.remaining());
        output.put_slice(&this.read_ahead[..length]);
        this.read_ahead.advance(length);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.inner).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.inner).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_shutdown(context)
    }
}
