//! Finds a validator that is not at its registered address, such as a standby after a failover (N26).

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use qledger_types::{PublicKey, encode};
use rand::seq::IteratorRandom;
use tokio::sync::oneshot;

use crate::Role;
use crate::dial::dial_control;
use crate::network::{Context, Shared};
use crate::session::Session;
use crate::wire::{ADDRESS_MARKER, AddressRecord};

const QUERY_INTERVAL: Duration = Duration::from_secs(1);
/// A true answer also fails during a partition, so this delays the first session after one.
const MAX_BACKOFF: Duration = Duration::from_secs(16);
/// Per session. A further record is dropped.
const MAX_UNSENT_BYTES: usize = 64 << 10;

/// The address queries of one session.
#[derive(Default)]
pub(crate) struct AddressExchange {
    /// Encoded records, which the control connection adds to its next write.
    pub unsent_bytes: Mutex<Vec<u8>>,
    pending_queries: Mutex<HashMap<PublicKey, oneshot::Sender<Option<SocketAddr>>>>,
}

/// For a peer whose answer did not prove the key.
struct Backoff {
    delay: Duration,
    end_time: Instant,
}

/// Runs beside the dialer of `registered_address`, so that neither waits for the other's timeouts.
pub(crate) async fn discover_validator(context: &Context, key: PublicKey, registered_address: &str) {
    let shared = &context.shared;
    // Kept, because the peers that reported it may be down when the session next closes.
    let mut proven_address = None;
    // By key, so that a new session does not reset it.
    let mut backoffs = HashMap::<PublicKey, Backoff>::new();
    loop {
        tokio::time::sleep(QUERY_INTERVAL).await;
        let session = shared.peers.read().sessions.get(&key).cloned();
        if let Some(session) = session {
            session.finished.cancelled().await;
            backoffs.clear();
            continue;
        }
        if shared.peers.read().pinned_validators.contains(&key) {
            continue;
        }
        let is_new = |address| Some(address) != proven_address && registered_address.parse() != Ok(address);
        let report = query_random_peer(shared, key, &backoffs).await.filter(|(_, address)| is_new(*address));
        for address in report.map(|(_, address)| address).into_iter().chain(proven_address) {
            let mut proven_key = None;
            let result = Box::pin(dial_control(context, &address.to_string(), Some(key), &mut proven_key)).await;
            if let Some((reporter, _)) = report.filter(|(_, reported)| *reported == address && proven_key.is_none()) {
                let delay =
                    backoffs.get(&reporter).map_or(QUERY_INTERVAL, |backoff| MAX_BACKOFF.min(backoff.delay * 2));
                backoffs.insert(reporter, Backoff { delay, end_time: Instant::now() + delay });
            }
            match result {
                Ok(()) => {
                    proven_address = Some(address);
                    break;
                }
                Err(error) => tracing::debug!(%address, "cannot connect at a reported address: {error}"),
            }
        }
    }
}

/// The choice is random, so that a peer that lies or does not answer cannot hide the others' answers.
async fn query_random_peer(
    shared: &Shared,
    key: PublicKey,
    backoffs: &HashMap<PublicKey, Backoff>,
) -> Option<(PublicKey, SocketAddr)> {
    let session = {
        let peers = shared.peers.read();
        let sessions = peers.iterate_open_sessions().filter(|session| peers.get_role(&session.peer) != Role::Unknown);
        let is_due = |peer| backoffs.get(peer).is_none_or(|backoff| backoff.end_time <= Instant::now());
        sessions.filter(|session| is_due(&session.peer)).choose(&mut rand::rng())?.clone()
    };
    let (sender, receiver) = oneshot::channel();
    session.addresses.pending_queries.lock().insert(key, sender);
    send_record(&session, &AddressRecord::Query(key));
    let answer = tokio::time::timeout(shared.get_handshake_timeout(), receiver).await;
    session.addresses.pending_queries.lock().remove(&key);
    let address = answer.ok()?.ok()??;
    is_in_scope(address.ip(), session.remote_address.ip()).then_some((session.peer, address))
}

/// A peer cannot know an address that is local to this node's host or link, unless it has one of that kind.
fn is_in_scope(reported_ip: IpAddr, reporter_ip: IpAddr) -> bool {
    let is_host_local = |ip: IpAddr| ip.to_canonical().is_loopback() || ip.to_canonical().is_unspecified();
    let is_link_local = |ip: IpAddr| match ip.to_canonical() {
        IpAddr::V4(ip) => ip.is_link_local(),
        IpAddr::V6(ip) => ip.is_unicast_link_local(),
    };
    (!is_host_local(reported_ip) || is_host_local(reporter_ip))
        && (!is_link_local(reported_ip) || is_link_local(reporter_ip))
}

pub(crate) fn handle_record(shared: &Shared, session: &Session, record: AddressRecord) {
    match record {
        AddressRecord::Query(key) => {
            let peers = shared.peers.read();
            if peers.get_role(&session.peer).is_served() {
                let validator_session = peers.get_open_session(&key).filter(|_| peers.validators.contains_key(&key));
                let address = validator_session.map(|session| session.get_listen_address());
                send_record(session, &AddressRecord::Answer(key, address));
            }
        }
        AddressRecord::Answer(key, address) => {
            if let Some(sender) = session.addresses.pending_queries.lock().remove(&key) {
                _ = sender.send(address);
            }
        }
    }
}

fn send_record(session: &Session, record: &AddressRecord) {
    let frame = encode(&(ADDRESS_MARKER, encode(record)));
    let mut unsent_bytes = session.addresses.unsent_bytes.lock();
    if unsent_bytes.len() + frame.len() <= MAX_UNSENT_BYTES {
        unsent_bytes.extend(frame);
        session.control.queue.wakeup.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_bug_1084_only_a_local_peer_reports_a_local_address() {
        let host_ips = ["127.0.0.2", "::1", "::ffff:127.0.0.1", "0.0.0.0", "::"];
        let link_ips = ["169.254.1.1", "fe80::1", "::ffff:169.254.1.1"];
        let routable_ips = ["192.0.2.1", "10.0.0.1", "2001:db8::1"];
        let scopes = [&host_ips[..], &link_ips, &routable_ips];
        for reporter in scopes.concat() {
            for scope in scopes {
                let expected = scope == routable_ips || scope.contains(&reporter);
                for reported in scope {
                    let actual = is_in_scope(reported.parse().unwrap(), reporter.parse().unwrap());
                    assert_eq!(actual, expected, "{reported} from {reporter}");
                }
            }
        }
    }
}
