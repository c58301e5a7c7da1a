//! Inbound connections, from `accept` until they belong to a session or to the request server.

use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use tokio::net::{TcpListener, TcpStream};
use tokio::task::AbortHandle;

use crate::Role;
use crate::error::{ConnectionError, run_with_timeout};
use crate::handshake::{Connection, negotiate_session, read_hello, write_hello};
use crate::network::{Context, increase_counter};
use crate::serve::serve_requests;
use crate::signing_queue::Priority;
use crate::socket::get_source;
use crate::wire::{Purpose, Refusal};

/// `accept` fails at once, and again, while the process is out of file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const HANDSHAKES_PER_VALIDATOR: usize = 2;
/// Per source. A handshake that proves a known key is not counted.
pub(crate) const HANDSHAKES_PER_SECOND: u32 = 100;
/// Above the two handshakes each of 320 validators that start at once on one machine.
pub(crate) const HANDSHAKE_BURST_COUNT: u32 = 1024;

pub(crate) async fn accept_connections(context: Context, listener: &TcpListener) {
    let shared = &context.shared;
    let mut pending: VecDeque<(IpAddr, AbortHandle)> = VecDeque::new();
    loop {
        let (socket, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!("accept on {} failed: {error}", shared.local_address);
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let source = get_source(address);
        if !shared.handshake_limiter.reserve_slot(source, Instant::now()).is_zero() {
            shared.handshake_limiter.release_slot(&source);
            increase_counter(&shared.counters.failed_handshakes, 1);
            continue;
        }
        pending.retain(|(_, task)| !task.is_finished());
        let reserved_count = HANDSHAKES_PER_VALIDATOR * shared.peers.read().validators.len();
        if pending.len() >= shared.config.limits.max_pending_handshakes + reserved_count
            && let Some(index) = select_eviction(pending.iter().map(|(source, _)| *source))
            && let Some((_, task)) = pending.remove(index)
        {
            task.abort();
            increase_counter(&shared.counters.failed_handshakes, 1);
        }
        let task_context = context.clone();
        let task = context.spawn_task(async move {
            let context = task_context;
            let timeout = context.shared.get_handshake_timeout();
            let result = run_with_timeout("handshake", timeout, accept_connection(&context, socket, address)).await;
            if let Err(error) = result {
                increase_counter(&context.shared.counters.failed_handshakes, 1);
                // Anyone can cause these, so they stay out of the default log. The dialer logs a warning.
                tracing::debug!(%address, "inbound handshake failed: {error}");
            }
        });
        pending.push_back((source, task));
    }
}

/// Returns the index of the oldest handshake of the source with the most. A key is unknown until its handshake
/// ends, so refusing new connections instead would let idle sockets lock validators out.
fn select_eviction(sources: impl Iterator<Item = IpAddr>) -> Option<usize> {
    let mut groups = HashMap::new();
    for (index, source) in sources.enumerate() {
        groups.entry(source).or_insert((0usize, Reverse(index))).0 += 1;
    }
    groups.into_values().max().map(|(_, Reverse(index))| index)
}

async fn accept_connection(
    context: &Context,
    socket: TcpStream,
    remote_address: SocketAddr,
) -> Result<(), ConnectionError> {
    let shared = &context.shared;
    let source = get_source(remote_address);
    let is_bulk_expected = shared.peers.read().iterate_open_sessions().any(|session| {
        !session.is_dialer && !session.bulk.is_attached() && get_source(session.remote_address) == source
    });
    let priority = if is_bulk_expected { Priority::InboundBulk } else { Priority::Inbound };
    let (mut stream, peer) = shared.get_identity().tls.accept_connection(socket, priority).await?;
    let role = shared.peers.read().get_role(&peer);
    if role != Role::Unknown {
        shared.handshake_limiter.release_slot(&source);
    }
    let own_versions = shared.get_versions();
    let (hello, version) = match read_hello(shared, &mut stream, own_versions).await {
        Err(error @ (ConnectionError::Version(_) | ConnectionError::Chain { .. })) => {
            // The reply shows the same mismatch to the dialer.
            write_hello(shared, &mut stream, own_versions, Ok(Purpose::Control), role.is_served()).await?;
            return Err(error);
        }
        result => result?,
    };
    let purpose = hello.purpose.map_err(|_| ConnectionError::Protocol)?;
    let mut connection = Connection { stream, peer, hello, own_versions, version, is_dialer: false, remote_address };
    match purpose {
        Purpose::Control => {
            let admission = match role {
                Role::Unknown if !hello.is_dialer_known => shared.peers.read().check_access(&peer),
                _ => shared.peers.read().check_admission(&peer, &hello, remote_address).map(drop),
            };
            send_reply(context, &mut connection, admission).await?;
            negotiate_session(context, connection).await
        }
        Purpose::Bulk { session_number } => {
            let session = shared.peers.read().get_open_session(&peer).cloned();
            let sender = session
                .filter(|session| {
                    session.number == session_number
                        && session.version == version
                        && session.hello.incarnation == hello.incarnation
                })
                .and_then(|session| session.bulk_sender.lock().take());
            let sender = send_reply(context, &mut connection, sender.ok_or(Refusal::UnknownSession)).await?;
            sender.send(connection.stream).map_err(|_| ConnectionError::RefusedLocally(Refusal::UnknownSession))
        }
        Purpose::Request => {
            let access = shared.peers.read().check_access(&peer);
            let permit =
                access.and_then(|()| shared.request_permits.admit_connection(peer).ok_or(Refusal::RequestLimit));
            let permit = send_reply(context, &mut connection, permit).await?;
            context.spawn_task(serve_requests(context.clone(), connection, permit));
            Ok(())
        }
        Purpose::Reverse => {
            let session = shared.peers.read().get_open_session(&peer).cloned();
            let sender = session
                .filter(|session| session.version == version && session.hello.incarnation == hello.incarnation)
                .and_then(|session| session.reverse_queue.pop_sender());
            let sender = send_reply(context, &mut connection, sender.ok_or(Refusal::UnknownSession)).await?;
            sender.send(connection.stream).map_err(|_| ConnectionError::RefusedLocally(Refusal::UnknownSession))
        }
    }
}

/// Sends the dialer the outcome of `admission`, and returns it.
async fn send_reply<T>(
    context: &Context,
    connection: &mut Connection,
    admission: Result<T, Refusal>,
) -> Result<T, ConnectionError> {
    let purpose = admission.as_ref().map_err(|refusal| *refusal).and(connection.hello.purpose);
    let is_served = context.shared.peers.read().get_role(&connection.peer).is_served();
    write_hello(&context.shared, &mut connection.stream, connection.own_versions, purpose, is_served).await?;
    admission.map_err(ConnectionError::RefusedLocally)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn eviction_selects_the_oldest_handshake_of_the_largest_source() {
        let parse_source = |text: &&str| get_source(SocketAddr::new(text.parse().unwrap(), 0));
        let select = |sources: &[&str]| select_eviction(sources.iter().map(parse_source));
        assert_eq!(select(&["192.0.2.1", "192.0.2.2", "192.0.2.3"]), Some(0));
        assert_eq!(select(&["192.0.2.1", "192.0.2.2", "::ffff:192.0.2.2"]), Some(1));
        assert_eq!(select(&["192.0.2.1", "2001:db8:1::1", "2001:db8::1", "2001:db8::2"]), Some(2));
    }
}
