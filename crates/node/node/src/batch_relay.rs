//! Passes an owner's batch on to its targets before its transactions are verified (C28).

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;
use qledger_mempool::{LaneLimits, RelayLimiter};
use qledger_network::Channel;
use qledger_types::{Membership, Message, PublicKey, RelayedBatch, encode};

use crate::node::Node;

pub struct BatchRelay {
    /// The mesh's membership, so that a node also relays while it has no replica.
    state: Mutex<(Option<Membership>, RelayLimiter)>,
    start_time: Instant,
}

impl Default for BatchRelay {
    fn default() -> Self {
        Self { state: Mutex::default(), start_time: Instant::now() }
    }
}

impl BatchRelay {
    pub fn set_membership(&self, membership: &Membership) {
        self.state.lock().0 = Some(membership.clone());
    }

    fn admit_request(&self, peer: PublicKey, relayed: &RelayedBatch) -> Option<Vec<PublicKey>> {
        let (membership, limiter) = &mut *self.state.lock();
        let now_ms = self.start_time.elapsed().as_millis() as u64;
        let membership = membership.as_ref()?;
        limiter.admit_request(
            membership,
            LaneLimits::from_membership(membership).lane_bytes_per_second,
            now_ms,
            peer,
            relayed,
        )
    }

    /// The header's signature must be valid. The targets blame this node for a forged one, and the owner for anything else.
    pub fn relay_batch(&self, node: &Node, peer: PublicKey, relayed: &RelayedBatch) {
        if !relayed.targets.is_empty()
            && let Some(targets) = self.admit_request(peer, relayed)
        {
            let copy = RelayedBatch { targets: Vec::new(), batch: Arc::clone(&relayed.batch) };
            let bytes = Bytes::from(encode(&Message::RelayedBatch(copy)));
            for target in node.interceptor.select_relay_targets(targets) {
                node.network.send_message(&target, Channel::Bulk, bytes.clone());
            }
        }
    }
}
