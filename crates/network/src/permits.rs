//! Which inbound requests are served at once (N12 to N14).

use std::net::IpAddr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Instant;

use parking_lot::Mutex;
use qledger_types::PublicKey;
use tokio::sync::OwnedSemaphorePermit;
use tokio_util::sync::CancellationToken;

use crate::request::{MAX_REQUESTS_PER_PEER, PROGRESS_BYTES};
use crate::{Limits, Role, SemaphoreMap};

/// Above the client's limit, because the server notices a cancelled request only at its next write.
const MAX_CONNECTIONS_PER_PEER: usize = 2 * MAX_REQUESTS_PER_PEER;
const MAX_OBSERVER_CONNECTIONS: usize = 128;
/// A longer response is large. No checkpoint chunk is, nor a block of fewer than about 20,000 transfers.
const MAX_SMALL_RESPONSE_BYTES: usize = 4 << 20;

/// A limit on all observers, of which one source may use three quarters. A limit per key would be useless, because
/// anyone can create keys.
struct ObserverPermits {
    by_source: SemaphoreMap<IpAddr>,
    total: SemaphoreMap<()>,
}

impl ObserverPermits {
    fn new(permit_count: usize) -> Self {
        Self { by_source: SemaphoreMap::new((permit_count * 3 / 4).max(1)), total: SemaphoreMap::new(permit_count) }
    }
}

pub(crate) struct RequestPermits {
    peer_connections: SemaphoreMap<PublicKey>,
    observer_connections: ObserverPermits,
    observer_requests: ObserverPermits,
    reserved_requests: SemaphoreMap<PublicKey>,
    shared_requests: SemaphoreMap<()>,
    /// Validators' and seeds' large responses. Observers' are bounded by `observer_requests`.
    large_transfers: Mutex<Vec<Weak<Transfer>>>,
    max_large_transfers: usize,
}

/// Held for the lifetime of a request connection.
pub(crate) struct ConnectionPermit {
    _permits: Vec<OwnedSemaphorePermit>,
}

/// Held until the response is written, which bounds the memory of responses.
pub(crate) enum RequestPermit {
    Reserved { _permit: OwnedSemaphorePermit },
    Shared { _permit: OwnedSemaphorePermit },
    Observer { _permits: [OwnedSemaphorePermit; 2] },
}

/// The progress of writing one response.
pub(crate) struct Transfer {
    start_time: Instant,
    pub written_bytes: AtomicUsize,
    /// Cancelled to close the connection.
    eviction: CancellationToken,
}

impl Transfer {
    /// Counts the chunk in progress, so that a transfer that has just started is not the slowest.
    fn compute_bytes_per_second(&self) -> u64 {
        ((self.written_bytes.load(Relaxed) + PROGRESS_BYTES) as f64 / self.start_time.elapsed().as_secs_f64()) as u64
    }
}

impl RequestPermits {
    pub(crate) fn new(limits: &Limits) -> Self {
        Self {
            peer_connections: SemaphoreMap::new(MAX_CONNECTIONS_PER_PEER),
            observer_connections: ObserverPermits::new(MAX_OBSERVER_CONNECTIONS),
            observer_requests: ObserverPermits::new(limits.max_observer_requests),
            reserved_requests: SemaphoreMap::new(1),
            shared_requests: SemaphoreMap::new(limits.max_validator_requests),
            large_transfers: Mutex::default(),
            max_large_transfers: limits.max_validator_requests,
        }
    }

    pub(crate) fn admit_connection(&self, peer: PublicKey, role: Role, source: IpAddr) -> Option<ConnectionPermit> {
        let mut permits = vec![self.peer_connections.try_acquire_permit(peer)?];
        if role == Role::Observer {
            permits.push(self.observer_connections.by_source.try_acquire_permit(source)?);
            permits.push(self.observer_connections.total.try_acquire_permit(())?);
        }
        Some(ConnectionPermit { _permits: permits })
    }

    pub(crate) async fn admit_request(&self, peer: PublicKey, role: Role, source: IpAddr) -> RequestPermit {
        if role == Role::Observer {
            let ObserverPermits { by_source, total } = &self.observer_requests;
            let _permits = [by_source.acquire_permit(source).await, total.acquire_permit(()).await];
            return RequestPermit::Observer { _permits };
        }
        tokio::select! {
            biased;
            _permit = self.reserved_requests.acquire_permit(peer) => RequestPermit::Reserved { _permit },
            _permit = self.shared_requests.acquire_permit(()) => RequestPermit::Shared { _permit },
        }
    }

    /// Returns `None` if a response of `length` bytes must be dropped. It may cancel another transfer's `eviction`.
    pub(crate) fn admit_response(
        &self,
        permit: &RequestPermit,
        length: usize,
        eviction: CancellationToken,
    ) -> Option<Arc<Transfer>> {
        let transfer = Arc::new(Transfer { start_time: Instant::now(), written_bytes: 0.into(), eviction });
        if length <= MAX_SMALL_RESPONSE_BYTES || matches!(permit, RequestPermit::Observer { .. }) {
            return Some(transfer);
        }
        let mut large_transfers = self.large_transfers.lock();
        large_transfers.retain(|other| other.upgrade().is_some_and(|other| !other.eviction.is_cancelled()));
        if large_transfers.len() >= self.max_large_transfers {
            let RequestPermit::Reserved { .. } = permit else { return None };
            let running = large_transfers.iter().filter_map(Weak::upgrade);
            if let Some(slowest) = running.min_by_key(|other| other.compute_bytes_per_second()) {
                slowest.eviction.cancel();
            }
        }
        large_transfers.push(Arc::downgrade(&transfer));
        Some(transfer)
    }
}
