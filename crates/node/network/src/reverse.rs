//! Request connections that the server opens, because the client cannot dial it (N25).

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::dial::open_connection;
use crate::error::{ConnectionError, run_with_timeout};
use crate::network::{Context, Shared};
use crate::request::MAX_REQUESTS_PER_PEER;
use crate::serve::serve_requests;
use crate::session::Session;
use crate::tls::Stream;
use crate::wire::{Purpose, REVERSE_MARKER};

/// The reverse connections that the listener of a session awaits: at most `MAX_REQUESTS_PER_PEER`.
#[derive(Default)]
pub(crate) struct ReverseQueue {
    senders: Mutex<VecDeque<oneshot::Sender<Stream>>>,
    unsent_marker_count: AtomicUsize,
}

impl ReverseQueue {
    /// The markers that the control writer has not sent yet, encoded.
    pub(crate) fn take_markers(&self) -> Vec<u8> {
        REVERSE_MARKER.to_le_bytes().repeat(self.unsent_marker_count.swap(0, Relaxed).min(MAX_REQUESTS_PER_PEER))
    }

    pub(crate) fn pop_sender(&self) -> Option<oneshot::Sender<Stream>> {
        let mut senders = self.senders.lock();
        std::iter::from_fn(|| senders.pop_front()).find(|sender| !sender.is_closed())
    }
}

/// Asks the dialer of `session` for a connection on which it serves requests.
pub(crate) async fn request_reverse_connection(shared: &Shared, session: &Session) -> Result<Stream, ConnectionError> {
    let (sender, receiver) = oneshot::channel();
    {
        let mut senders = session.reverse_queue.senders.lock();
        senders.retain(|sender| !sender.is_closed());
        senders.push_back(sender);
    }
    session.reverse_queue.unsent_marker_count.fetch_add(1, Relaxed);
    session.control.queue.wakeup.notify_one();
    let receive_stream = async {
        let stream = session.closed.run_until_cancelled(receiver).await.and_then(Result::ok);
        stream.ok_or(io::Error::from(io::ErrorKind::ConnectionAborted))
    };
    run_with_timeout("reverse connection", shared.get_handshake_timeout(), receive_stream).await
}

/// Answers a marker. A peer that is not served gets the connection too, so that its request is refused at once.
pub(crate) fn open_reverse_connection(context: &Context, session: &Session) {
    let (peer, address) = (session.peer, session.remote_address.to_string());
    let Some(permit) = context.shared.request_permits.admit_connection(peer) else { return };
    let task_context = context.clone();
    context.spawn_task(async move {
        match open_connection(&task_context.shared, std::slice::from_ref(&address), peer, Purpose::Reverse).await {
            Ok(connection) => serve_requests(task_context, connection, permit).await,
            Err(error) => tracing::debug!(address, "cannot open a reverse connection: {error}"),
        }
    });
}
