//! Finds a validator that is not at its registered address, such as a standby after a failover (N26).

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::Duration;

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
/// Per session. A further record is dropped.
const MAX_UNSENT_BYTES: usize = 64 << 10;

/// The address queries of one session.
#[derive(Default)]
pub(crate) struct AddressExchange {
    /// Encoded records, which the control connection adds to its next write.
    pub unsent_bytes: Mutex<Vec<u8>>,
    pending_queries: Mutex<HashMap<PublicKey, oneshot::Sender<Option<SocketAddr>>>>,
}

/// Runs beside the dialer of `registered_address`, so that neither waits for the other's timeouts.
pub(crate) async fn discover_validator(context: &Context, key: PublicKey, registered_address: &str) {
    let shared = &context.shared;
    // Kept, because the peers that reported it may be down when the session next closes.
    let mut proven_address = None;
    loop {
        tokio::time::sleep(QUERY_INTERVAL).await;
        let session = shared.peers.read().sessions.get(&key).cloned();
        if let Some(session) = session {
            session.finished.cancelled().await;
            continue;
        }
        if shared.peers.read().pinned_validators.contains(&key) {
            continue;
        }
        let is_new =
            |address: &SocketAddr| Some(*address) != proven_address && registered_address.parse() != Ok(*address);
        let reported_address = query_random_peer(shared, key).await.filter(is_new);
        for address in reported_address.into_iter().chain(proven_address) {
            match Box::pin(dial_control(context, &address.to_string(), Some(key), &mut None)).await {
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
async fn query_random_peer(shared: &Shared, key: PublicKey) -> Option<SocketAddr> {
    let session = {
        let peers = shared.peers.read();
        let sessions = peers.iterate_open_sessions().filter(|session| peers.get_role(&session.peer) != Role::Unknown);
        sessions.choose(&mut rand::rng())?.clone()
    };
    let (sender, receiver) = oneshot::channel();
    session.addresses.pending_queries.lock().insert(key, sender);
    send_record(&session, &AddressRecord::Query(key));
    let answer = tokio::time::timeout(shared.get_handshake_timeout(), receiver).await;
    session.addresses.pending_queries.lock().remove(&key);
    answer.ok()?.ok()?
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
