//! The mesh as `qledger_sync` uses it.

use std::time::Duration;

use bytes::Bytes;
use qledger_network::Role;
use qledger_replica::SYNCING_LAG;
use qledger_sync::protocol::{MAX_BLOCK_BYTES, MAX_RESPONSE_BYTES};
use qledger_sync::{TransferBudget, Transport};
use qledger_types::{Height, Membership, PublicKey};

use crate::node::Node;

/// A backstop: `qledger_sync` applies shorter timeouts itself.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
const MAX_UNTRUSTED_BLOCK_BYTES: usize = 16 << 20;
const _: () = assert!(MAX_RESPONSE_BYTES <= qledger_network::MAX_RESPONSE_BYTES);

impl Transport for Node {
    fn list_peers(&self) -> Vec<PublicKey> {
        self.network.get_peers().iter().map(|peer| peer.key).collect()
    }

    async fn request(&self, peer: PublicKey, request: Vec<u8>) -> Result<Bytes, String> {
        let response = self.network.send_request(&peer, request.into(), MAX_RESPONSE_BYTES, REQUEST_TIMEOUT).await;
        response.map_err(|error| error.to_string())
    }

    /// A block above the next height stays in memory until its parent is verified, so only a validator or a seed may
    /// send a large one.
    fn get_max_block_bytes(&self, peer: PublicKey, height: Height) -> usize {
        let next_height = self.get_status().map_or(0, |status| status.finalized_height + 1);
        match self.network.get_role(&peer) {
            Role::Observer | Role::Unknown if height > next_height => MAX_UNTRUSTED_BLOCK_BYTES,
            _ => MAX_BLOCK_BYTES,
        }
    }

    /// A block that the replica needs never waits for the backfill.
    fn get_transfer_budget(&self, height: Height) -> Option<&TransferBudget> {
        let is_finalized = self.get_status().is_some_and(|status| height <= status.finalized_height);
        Some(if is_finalized { &self.backfill_budget } else { &self.catch_up_budget })
    }

    fn is_lagging_validator(&self) -> bool {
        self.get_status().is_some_and(|status| {
            status.validator.is_some() && status.network_height >= status.finalized_height + SYNCING_LAG
        })
    }

    fn update_membership(&self, membership: &Membership) {
        self.connect_validators(membership);
    }
}
