//! N29: the TLS handshakes of a key that may block, as in a token or at a remote signer, sign one at a time and on no I/O thread.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use parking_lot::Mutex;
use tokio::sync::Notify;

thread_local! {
    /// rustls requests the signature from within a poll, and does not report that it has done so.
    static HAS_SIGNED: Cell<bool> = const { Cell::new(false) };
}

pub(crate) fn record_signature() {
    HAS_SIGNED.set(true);
}

/// Ascending. A session closes without its bulk connection, and only the dialer knows a handshake's purpose in advance,
/// so a node with a slow key builds its sessions from its own dials.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Priority {
    Inbound,
    /// From a source whose session lacks its bulk connection.
    InboundBulk,
    Outbound,
    OutboundBulk,
}

/// With a sequence number. The newest handshake of a priority is first, because an old one would sign just before its timeout.
type TicketId = (Priority, u64);

#[derive(Default)]
struct State {
    last_number: u64,
    holder: Option<TicketId>,
    /// Bounded by the limits on pending handshakes.
    waiters: BTreeMap<TicketId, Arc<Notify>>,
}

impl State {
    fn grant_permit(&mut self) {
        if self.holder.is_none()
            && let Some((id, granted)) = self.waiters.pop_last()
        {
            self.holder = Some(id);
            granted.notify_one();
        }
    }
}

#[derive(Clone, Default)]
pub(crate) struct SigningQueue(Arc<Mutex<State>>);

/// Dropping it leaves the queue, or releases the permit.
struct Ticket {
    queue: SigningQueue,
    id: TicketId,
    granted: Arc<Notify>,
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let mut state = self.queue.0.lock();
        state.waiters.remove(&self.id);
        state.holder.take_if(|holder| *holder == self.id);
        state.grant_permit();
    }
}

#[derive(Default)]
struct SocketWakeup(Notify);

impl Wake for SocketWakeup {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

impl SigningQueue {
    fn create_ticket(&self, priority: Priority) -> Ticket {
        let mut state = self.0.lock();
        state.last_number += 1;
        let ticket = Ticket { queue: self.clone(), id: (priority, state.last_number), granted: Arc::default() };
        state.waiters.insert(ticket.id, Arc::clone(&ticket.granted));
        state.grant_permit();
        ticket
    }

    /// Until `handshake` has signed, each poll takes the permit and a blocking thread. Waiting for the peer takes neither.
    pub(crate) async fn run_handshake<T: Send + 'static>(
        &self,
        mut handshake: Pin<Box<impl Future<Output = io::Result<T>> + Send + 'static>>,
        priority: Priority,
    ) -> io::Result<T> {
        let wakeup = Arc::new(SocketWakeup::default());
        loop {
            let (ticket, waker) = (self.create_ticket(priority), Waker::from(Arc::clone(&wakeup)));
            ticket.granted.notified().await;
            let poll_handshake = move || {
                let _ticket = ticket;
                HAS_SIGNED.set(false);
                (handshake.as_mut().poll(&mut Context::from_waker(&waker)), HAS_SIGNED.get(), handshake)
            };
            match tokio::task::spawn_blocking(poll_handshake).await? {
                (Poll::Ready(result), ..) => return result,
                (Poll::Pending, true, signed) => return signed.await,
                (Poll::Pending, false, unsigned) => handshake = unsigned,
            }
            wakeup.0.notified().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_bug_3122_permit_goes_to_the_newest_live_handshake_of_the_highest_priority() {
        use Priority::{Inbound, InboundBulk, Outbound, OutboundBulk};
        let queue = SigningQueue::default();
        let priorities = [Inbound, OutboundBulk, Outbound, Outbound, Outbound, InboundBulk, Inbound, Inbound];
        let mut tickets = priorities.map(|priority| Some(queue.create_ticket(priority)));
        // This handshake times out in the queue.
        tickets[4] = None;
        for index in [0, 1, 3, 2, 5, 7, 6] {
            let ticket = tickets[index].take().unwrap();
            assert_eq!(queue.0.lock().holder, Some(ticket.id), "ticket {index}");
        }
        assert_eq!(queue.0.lock().holder, None);
    }
}
