//! The mesh as `qledger_sync` uses it.

use std::time::Duration;

use bytes::Bytes;
use qledger_network::Role;
use qledger_sync::Transport;
use qledger_sync::protocol::{MAX_SMALL_RESPONSE_BYTES, Request};
use qledger_types::{Height, Membership, PublicKey};

use crate::node::Node;

/// A backstop: `qledger_sync` applies shorter timeouts itself.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);

/// The limit of Y2, which the mesh applies before it buffers a response. A block above `next_height` stays in memory
/// until its parent is verified, so only a validator or a seed may send a large one.
fn compute_response_limit(request: Request, role: Role, next_height: Height) -> usize {
    match request {
        Request::Block { height } if matches!(role, Role::Observer | Role::Unknown) && height > next_height => {
            MAX_SMALL_RESPONSE_BYTES
        }
        _ => request.get_max_response_bytes(),
    }
}

impl Transport for Node {
    fn list_peers(&self) -> Vec<PublicKey> {
        self.network.get_peers().iter().map(|peer| peer.key).collect()
    }

    async fn request(&self, peer: PublicKey, request: Vec<u8>) -> Result<Bytes, String> {
        let next_height = self.get_status().map_or(0, |status| status.finalized_height + 1);
        let limit = compute_response_limit(Request::decode_bytes(&request)?, self.network.get_role(&peer), next_height);
        let response = self.network.send_request(&peer, request.into(), limit, REQUEST_TIMEOUT).await;
        response.map_err(|error| error.to_string())
    }

    fn update_membership(&self, membership: &Membership) {
        self.connect_validators(membership);
    }
}
