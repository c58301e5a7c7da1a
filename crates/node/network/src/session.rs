//! A session: the control and bulk connections to one peer. Both close when either fails.

use std::convert::Infallible;
use std::fmt::Display;
use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use qledger_types::{MAX_MESSAGE_BYTES, PublicKey, encode};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::oneshot;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::error::ConnectionError;
use crate::handshake::Connection;
use crate::monitor::Timers;
use crate::network::{Context, increase_counter};
use crate::queue::Queue;
use crate::reverse::{ReverseQueue, open_reverse_connection};
use crate::tls::Stream;
use crate::wire::{self, Decision, HEARTBEAT_MARKER, Hello, REVERSE_MARKER, Refusal};
use crate::{Channel, dial};

pub(crate) struct Session {
    pub peer: PublicKey,
    pub hello: Hello,
    pub version: u16,
    /// Assigned by the arbiter, ascending within its incarnation.
    pub number: u64,
    pub is_dialer: bool,
    pub remote_address: SocketAddr,
    pub start_time: Instant,
    /// Whether the peer was served at `start_time`.
    pub is_served: bool,
    /// When the peer stopped being served.
    pub revocation_time: OnceLock<Instant>,
    pub control: Link,
    pub bulk: Link,
    /// Makes the control writer add a heartbeat to its next write.
    pub is_heartbeat_due: AtomicBool,
    /// The peer's count of sent bulk messages, from its last heartbeat.
    pub announced_bulk_count: AtomicU64,
    pub timers: Mutex<Timers>,
    /// Passes an accepted bulk connection to the session.
    pub bulk_sender: Mutex<Option<oneshot::Sender<Stream>>>,
    pub reverse_queue: ReverseQueue,
    pub closed: CancellationToken,
    /// Cancelled after the last event of this session and of all its predecessors.
    pub finished: CancellationToken,
}

/// The state of one of the two connections.
#[derive(Default)]
pub(crate) struct Link {
    pub queue: Queue,
    /// The socket's flag, once the connection is running.
    pub has_received: OnceLock<Arc<AtomicBool>>,
    /// True while the handler applies backpressure, which is not the peer's fault.
    pub is_delivering: AtomicBool,
    pub sent_count: AtomicU64,
    pub received_count: AtomicU64,
}

impl Link {
    pub(crate) fn is_attached(&self) -> bool {
        self.has_received.get().is_some()
    }
}

/// Makes `connection` the peer's session, unless it is refused. `assigned_number` is the arbiter's decision, or
/// `None` if this node is the arbiter. A refused connection is returned.
pub(crate) fn start_session(
    context: &Context,
    connection: Connection,
    assigned_number: Option<u64>,
) -> Result<(), (Refusal, Stream)> {
    let shared = &context.shared;
    let Connection { stream, peer, hello, version, is_dialer, remote_address, .. } = connection;
    let mut peers = shared.peers.write();
    let evicted = match peers.check_admission(&peer, &hello, remote_address) {
        Ok(evicted) => evicted,
        Err(refusal) => return Err((refusal, stream)),
    };
    let existing = peers.get_open_session(&peer).filter(|session| session.hello.incarnation == hello.incarnation);
    let is_duplicate = existing.is_some_and(|existing| match assigned_number {
        Some(number) => number <= existing.number,
        // A peer dials only if it has no session. So unless the two handshakes overlapped, this one is half-open.
        None => is_dialer || existing.start_time.elapsed() < shared.get_handshake_timeout(),
    });
    if is_duplicate {
        return Err((Refusal::Duplicate, stream));
    }
    if let Some(evicted) = evicted {
        evicted.close_connections(&"max_unknown_peers is reached, and this address has the most sessions");
    }
    peers.last_session_number += 1;
    let (bulk_sender, bulk_receiver) = oneshot::channel();
    let session = Arc::new(Session {
        peer,
        hello,
        version,
        number: assigned_number.unwrap_or(peers.last_session_number),
        is_dialer,
        remote_address,
        start_time: Instant::now(),
        is_served: peers.get_role(&peer).is_served(),
        revocation_time: OnceLock::new(),
        control: Link::default(),
        bulk: Link { queue: Queue::new(Arc::clone(&shared.total_bulk_bytes)), ..Link::default() },
        is_heartbeat_due: AtomicBool::new(false),
        announced_bulk_count: AtomicU64::new(0),
        timers: Mutex::default(),
        bulk_sender: Mutex::new((!is_dialer).then_some(bulk_sender)),
        reverse_queue: ReverseQueue::default(),
        closed: context.key_lifetime.child_token(),
        finished: CancellationToken::new(),
    });
    let predecessor = peers.sessions.insert(peer, session.clone()).map(|predecessor| {
        predecessor.close_connections(&"replaced by a newer connection");
        predecessor.finished.clone()
    });
    drop(peers);
    // The chain may have been upgraded during the handshake.
    shared.close_outdated_sessions();
    increase_counter(&shared.counters.established_connections, 1);
    tokio::spawn(session.run(context.clone(), stream, assigned_number.is_none(), predecessor, bulk_receiver));
    Ok(())
}

impl Session {
    pub(crate) fn get_link(&self, channel: Channel) -> &Link {
        match channel {
            Channel::Control => &self.control,
            Channel::Bulk => &self.bulk,
        }
    }

    pub(crate) fn is_open(&self) -> bool {
        !self.closed.is_cancelled()
    }

    pub(crate) fn close_connections(&self, reason: &dyn Display) {
        if self.is_open() {
            self.closed.cancel();
            tracing::info!(peer = ?self.peer, address = %self.remote_address, "session closed: {reason}");
        }
    }

    async fn run(
        self: Arc<Self>,
        context: Context,
        stream: Stream,
        is_arbiter: bool,
        predecessor: Option<CancellationToken>,
        bulk_receiver: oneshot::Receiver<Stream>,
    ) {
        if let Some(predecessor) = predecessor {
            predecessor.cancelled().await;
        }
        if self.is_open() {
            tracing::debug!(peer = ?self.peer, address = %self.remote_address, "session opened");
            context.handler.handle_connected(self.peer);
            tokio::spawn(self.clone().run_bulk(context.clone(), bulk_receiver));
            let connect = async {
                let mut stream = stream;
                if is_arbiter {
                    wire::write_and_flush(&mut stream, &wire::encode_record(&Decision::Ok(self.number))).await?;
                }
                Ok(stream)
            };
            self.run_link(&context, Channel::Control, Box::pin(connect)).await;
            context.handler.handle_disconnected(self.peer);
        }
        let mut peers = context.shared.peers.write();
        if peers.sessions.get(&self.peer).is_some_and(|current| Arc::ptr_eq(current, &self)) {
            peers.sessions.remove(&self.peer);
        }
        drop(peers);
        self.finished.cancel();
    }

    async fn run_bulk(self: Arc<Self>, context: Context, receiver: oneshot::Receiver<Stream>) {
        let connect = async {
            if self.is_dialer {
                Ok(dial::dial_bulk(&context.shared, &self).await)
            } else {
                receiver.await.map_err(|_| io::ErrorKind::ConnectionAborted.into())
            }
        };
        self.run_link(&context, Channel::Bulk, Box::pin(connect)).await;
    }

    /// Returns when the session is closed. `connect` is boxed by the caller so that its memory is freed early.
    async fn run_link(&self, context: &Context, channel: Channel, connect: impl Future<Output = io::Result<Stream>>) {
        let transfer = async {
            let stream = connect.await?;
            self.get_link(channel).has_received.get_or_init(|| stream.get_ref().0.has_received.clone());
            let (mut reader, mut writer) = tokio::io::split(stream);
            tokio::select! {
                result = self.read_messages(context, channel, &mut reader) => result,
                result = self.write_messages(context, channel, &mut writer) => result,
            }
        };
        tokio::select! {
            biased;
            () = self.closed.cancelled() => {}
            Err(error) = transfer => match error {
                ConnectionError::Io(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                    self.close_connections(&"closed by the peer");
                }
                error => self.close_connections(&format_args!("{channel:?} connection failed: {error}")),
            },
        }
    }

    async fn read_messages(
        &self,
        context: &Context,
        channel: Channel,
        reader: &mut (impl AsyncRead + Unpin),
    ) -> Result<Infallible, ConnectionError> {
        let (link, counters) = (self.get_link(channel), &context.shared.counters);
        loop {
            // Buffered frames involve no socket call, so a long run of them would never yield.
            tokio::task::consume_budget().await;
            let length = reader.read_u32_le().await?;
            if length == HEARTBEAT_MARKER && channel == Channel::Control {
                self.announced_bulk_count.store(reader.read_u64_le().await?, Relaxed);
                continue;
            }
            if length == REVERSE_MARKER && channel == Channel::Control && self.is_dialer {
                open_reverse_connection(context, self);
                continue;
            }
            let message = wire::read_payload(reader, length, MAX_MESSAGE_BYTES).await?;
            increase_counter(&link.received_count, 1);
            increase_counter(&counters.received_messages, 1);
            increase_counter(&counters.received_bytes, message.len());
            link.is_delivering.store(true, Relaxed);
            context.handler.handle_message(self.peer, channel, message).await;
            link.is_delivering.store(false, Relaxed);
        }
    }

    async fn write_messages(
        &self,
        context: &Context,
        channel: Channel,
        writer: &mut (impl AsyncWrite + Unpin),
    ) -> Result<Infallible, ConnectionError> {
        let (link, counters) = (self.get_link(channel), &context.shared.counters);
        loop {
            let messages = link.queue.pop_batch();
            let markers = if channel == Channel::Control { self.take_markers() } else { Vec::new() };
            if messages.is_empty() && markers.is_empty() {
                link.queue.wakeup.notified().await;
                continue;
            }
            // Counted first, so that a write that blocks forever is announced to the peer.
            increase_counter(&link.sent_count, messages.len());
            increase_counter(&counters.sent_messages, messages.len());
            increase_counter(&counters.sent_bytes, messages.iter().map(Bytes::len).sum());
            write_frames(writer, &markers, &messages).await?;
        }
    }

    /// The requests for reverse connections and a due heartbeat, encoded.
    fn take_markers(&self) -> Vec<u8> {
        let mut markers = self.reverse_queue.take_markers();
        if self.is_heartbeat_due.swap(false, Relaxed) {
            markers.extend(encode(&(HEARTBEAT_MARKER, self.bulk.sent_count.load(Relaxed))));
        }
        markers
    }
}

/// One vectored write lets rustls pack all the frames into as few records and system calls as possible.
async fn write_frames(writer: &mut (impl AsyncWrite + Unpin), markers: &[u8], messages: &[Bytes]) -> io::Result<()> {
    let lengths: Vec<_> = messages.iter().map(|message| (message.len() as u32).to_le_bytes()).collect();
    let frames = lengths.iter().zip(messages).flat_map(|(length, message)| [length.as_slice(), message]);
    let mut slices: Vec<_> = std::iter::once(markers).chain(frames).map(IoSlice::new).collect();
    let mut remainder = slices.as_mut_slice();
    while !remainder.is_empty() {
        match writer.write_vectored(remainder).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            written_bytes => IoSlice::advance_slices(&mut remainder, written_bytes),
        }
    }
    writer.flush().await
}
