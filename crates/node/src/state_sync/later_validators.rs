//! Below `resolved_fork_height` a node syncs only from validators, which its own membership may not name yet (F7).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use qledger_replica::Event;
use qledger_sync::{PeerBranch, Transport, list_head_holders, verify_growing_branch, verify_later_validator};
use qledger_types::PublicKey;
use tokio::task::JoinSet;

use super::trust::{read_time_ms, read_tip};
use crate::inbox::Input;
use crate::node::Node;

const QUERY_INTERVAL: Duration = Duration::from_secs(1);

/// Updates `node.later_validators` and the replica's copy. Each peer's transitions may be of another branch.
pub async fn watch_later_validators(weak_node: Weak<Node>) {
    let mut branches = BTreeMap::<PublicKey, PeerBranch>::new();
    let (start_ms, mut head_holders) = (read_time_ms(), BTreeSet::new());
    while let Some(node) = weak_node.upgrade().filter(|node| node.config.replica.resolved_fork_height > 0) {
        let mut peers = node.list_peers();
        let tip = read_tip(&node, node.get_ledger().as_deref());
        let is_below_fork = tip.height < node.config.replica.resolved_fork_height;
        let is_emptied = node.is_emptied();
        peers.retain(|peer| is_below_fork && (is_emptied || tip.registry.membership.find_by_key(peer).is_none()));
        if is_below_fork && is_emptied {
            head_holders.extend(list_head_holders(&*node, &tip.registry.membership, node.key.get_public_key()).await);
        }
        head_holders.retain(|peer| peers.contains(peer));
        node.later_validators.lock().retain(|peer| peers.contains(peer));
        let (mut previous_branches, mut queries) = (std::mem::take(&mut branches), JoinSet::new());
        for peer in peers {
            let mut branch = previous_branches
                .remove(&peer)
                .unwrap_or_else(|| PeerBranch { membership: node.genesis.build_membership(), first_height: None });
            let (node, is_kept) = (Arc::clone(&node), !is_emptied || head_holders.contains(&peer));
            queries.spawn(async move {
                // A validator may still run on the abandoned branch, but that has no supermajority and gets no new block.
                let result = if is_kept {
                    verify_later_validator(&*node, node.chain_id, peer, &mut branch.membership).await
                } else {
                    verify_growing_branch(&*node, node.chain_id, peer, &mut branch, start_ms).await
                };
                (peer, result, branch)
            });
        }
        while let Some(Ok((peer, result, branch))) = queries.join_next().await {
            branches.insert(peer, branch);
            let Ok(is_validator) = result else { continue };
            if is_validator {
                node.later_validators.lock().insert(peer);
            } else {
                node.later_validators.lock().remove(&peer);
            }
            node.inbox.send_control(Input::Event(Event::PeerMembershipVerified { peer, is_validator }, None));
        }
        drop(node);
        tokio::time::sleep(QUERY_INTERVAL).await;
    }
}
