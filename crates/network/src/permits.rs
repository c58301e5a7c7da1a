//! Which inbound requests are served at once (N12 to N14).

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
/// A longer response is large. No checkpoint chunk is, nor a block of fewer than about 20,000 transfers.
const MAX_SMALL_RESPONSE_BYTES: usize = 4 << 20;

pub(crate) struct RequestPermits {
    peer_connections: SemaphoreMap<PublicKey>,
    requests_by_observer: SemaphoreMap<PublicKey>,
    observer_requests: SemaphoreMap<()>,
    reserved_requests: SemaphoreMap<PublicKey>,
    shared_requests: SemaphoreMap<()>,
    /// Validators' large responses. Observers' are bounded by `observer_requests`.
    large_transfers: Mutex<Vec<Weak<Transfer>>>,
    max_large_transfers: usize,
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
    fn compute_bytes_per_second(&self, now: Instant) -> u64 {
        ((self.written_bytes.load(Relaxed) + PROGRESS_BYTES) as f64 / (now - self.start_time).as_secs_f64()) as u64
    }
}

impl RequestPermits {
    pub(crate) fn new(limits: &Limits) -> Self {
        Self {
            peer_connections: SemaphoreMap::new(MAX_CONNECTIONS_PER_PEER),
            requests_by_observer: SemaphoreMap::new((limits.max_observer_requests * 3 / 4).max(1)),
            observer_requests: SemaphoreMap::new(limits.max_observer_requests),
            reserved_requests: SemaphoreMap::new(1),
            shared_requests: SemaphoreMap::new(limits.max_validator_requests),
            large_transfers: Mutex::default(),
            max_large_transfers: limits.max_validator_requests,
        }
    }

    /// The permit is held for the lifetime of a request connection.
    pub(crate) fn admit_connection(&self, peer: PublicKey) -> Option<OwnedSemaphorePermit> {
        self.peer_connections.try_acquire_permit(peer)
    }

    pub(crate) async fn admit_request(&self, peer: PublicKey, role: Role) -> RequestPermit {
        if role != Role::Validator {
            let _permits =
                [self.requests_by_observer.acquire_permit(peer).await, self.observer_requests.acquire_permit(()).await];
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
        now: Instant,
    ) -> Option<Arc<Transfer>> {
        let transfer = Arc::new(Transfer { start_time: now, written_bytes: 0.into(), eviction });
        if length <= MAX_SMALL_RESPONSE_BYTES || matches!(permit, RequestPermit::Observer { .. }) {
            return Some(transfer);
        }
        let mut large_transfers = self.large_transfers.lock();
        large_transfers.retain(|other| other.upgrade().is_some_and(|other| !other.eviction.is_cancelled()));
        if large_transfers.len() >= self.max_large_transfers {
            let RequestPermit::Reserved { .. } = permit else { return None };
            // Among honest peers the oldest transfer has the lowest average rate, because each starts by filling a
            // socket buffer. Without an exemption for the most advanced half, their retries would close every transfer.
            let mut running: Vec<_> = large_transfers.iter().filter_map(Weak::upgrade).collect();
            running.sort_by_cached_key(|other| other.written_bytes.load(Relaxed));
            running.truncate(running.len().div_ceil(2));
            if let Some(slowest) = running.iter().min_by_key(|other| other.compute_bytes_per_second(now)) {
                slowest.eviction.cancel();
            }
        }
        large_transfers.push(Arc::downgrade(&transfer));
        Some(transfer)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Simulates 100 validators that fetch one full block over a 1 Gbit/s link, which the transfers share equally.
    /// Every 50 ms the next one without a transfer asks for it again.
    #[tokio::test]
    async fn honest_peers_above_the_transfer_limit_all_finish() {
        const PEER_COUNT: usize = 100;
        const BLOCK_BYTES: usize = 82_000_000;
        const SOCKET_BUFFER_BYTES: usize = 2 << 20;
        const STEP: Duration = Duration::from_millis(50);
        const BYTES_PER_STEP: usize = 6_250_000;
        let permits = RequestPermits::new(&Limits::default());
        let permit = permits.admit_request(PublicKey::ZERO, Role::Validator).await;
        let (start_time, mut finished_count) = (Instant::now(), 0);
        let mut running: Vec<Arc<Transfer>> = Vec::new();
        // Twice the time that the link needs.
        for step_index in 0..2 * PEER_COUNT * BLOCK_BYTES / BYTES_PER_STEP {
            if running.len() + finished_count < PEER_COUNT {
                let now = start_time + STEP * step_index as u32;
                let transfer = permits.admit_response(&permit, BLOCK_BYTES, CancellationToken::new(), now).unwrap();
                transfer.written_bytes.store(SOCKET_BUFFER_BYTES, Relaxed);
                running.push(transfer);
            }
            running.retain(|transfer| !transfer.eviction.is_cancelled());
            let share = BYTES_PER_STEP / running.len().max(1);
            finished_count += running
                .extract_if(.., |transfer| transfer.written_bytes.fetch_add(share, Relaxed) + share >= BLOCK_BYTES)
                .count();
        }
        assert_eq!(finished_count, PEER_COUNT);
    }
}
