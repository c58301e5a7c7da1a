//! Passes the validators' addresses through the signer to a standby, whose ledger may lack them (N27).

use std::sync::Weak;
use std::time::Duration;

use qledger_quorum::VoterModel;

use crate::node::Node;

const EXCHANGE_INTERVAL: Duration = Duration::from_secs(1);

/// Blocks until the node is dropped.
pub(crate) fn run_address_exchange(weak_node: &Weak<Node>) {
    loop {
        std::thread::sleep(EXCHANGE_INTERVAL);
        let Some(node) = weak_node.upgrade() else { return };
        let Some(signer) = &node.remote_signer else { return };
        // A node that is losing its sessions must not replace a quorum's addresses.
        let has_quorum = is_connected_to_quorum(&node);
        let addresses = if has_quorum { node.network.list_validator_addresses() } else { Vec::new() };
        // The heartbeat logs a failed connection.
        if let Ok(stored_addresses) = signer.exchange_addresses(addresses) {
            node.network.set_fallback_addresses(if has_quorum { Vec::new() } else { stored_addresses });
        }
    }
}

fn is_connected_to_quorum(node: &Node) -> bool {
    let Some(status) = node.get_status() else { return false };
    let peer_ids = node.network.get_peers().into_iter().filter_map(|peer| status.membership.find_by_key(&peer.key));
    let model = VoterModel::new(&status.membership, &status.declarations, &status.swap_states);
    model.assume_usable_programs().can_form_quorum(&peer_ids.chain(status.validator).collect())
}
