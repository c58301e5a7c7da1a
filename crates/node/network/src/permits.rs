//! Which inbound requests are served at once (N12, N14).

use qledger_types::PublicKey;
use tokio::sync::OwnedSemaphorePermit;

use crate::request::MAX_REQUESTS_PER_PEER;
use crate::{Limits, Role, SemaphoreMap};

/// Above the client's limit, because the server notices a cancelled request only at its next write.
const MAX_CONNECTIONS_PER_PEER: usize = 2 * MAX_REQUESTS_PER_PEER;

pub(crate) struct RequestPermits {
    peer_connections: SemaphoreMap<PublicKey>,
    requests_by_observer: SemaphoreMap<PublicKey>,
    observer_requests: SemaphoreMap<()>,
    reserved_requests: SemaphoreMap<PublicKey>,
    shared_requests: SemaphoreMap<()>,
}

/// Held until the response is written, which bounds the memory of responses.
pub(crate) enum RequestPermit {
    Validator { _permit: OwnedSemaphorePermit },
    Observer { _permits: [OwnedSemaphorePermit; 2] },
}

impl RequestPermits {
    pub(crate) fn new(limits: &Limits) -> Self {
        Self {
            peer_connections: SemaphoreMap::new(MAX_CONNECTIONS_PER_PEER),
            requests_by_observer: SemaphoreMap::new((limits.max_observer_requests * 3 / 4).max(1)),
            observer_requests: SemaphoreMap::new(limits.max_observer_requests),
            reserved_requests: SemaphoreMap::new(1),
            shared_requests: SemaphoreMap::new(limits.max_validator_requests),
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
            _permit = self.reserved_requests.acquire_permit(peer) => RequestPermit::Validator { _permit },
            _permit = self.shared_requests.acquire_permit(()) => RequestPermit::Validator { _permit },
        }
    }
}
