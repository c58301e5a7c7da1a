//! Keeps a rejoin (C20) from starting a second history below blocks that a connected peer can prove.

use std::sync::Arc;
use std::time::Duration;

use borsh::BorshDeserialize;
use qledger_quorum::{verify_finality, verify_transition};
use qledger_sync::Transport;
use qledger_sync::protocol::{HistoryDigest, Request};
use qledger_types::{CertifiedHeader, ChainTip, ChainVerifier, Height, MembershipTransition, PublicKey};
use tokio::task::{JoinSet, spawn_blocking};

use crate::node::Node;

/// For all requests to one peer.
const PROOF_TIMEOUT: Duration = Duration::from_secs(10);

/// Names a peer that proves a final block above `tip`, if there is one.
pub(crate) async fn describe_later_block(node: &Arc<Node>, tip: &Arc<ChainTip>) -> Option<String> {
    let query_peer = |peer| {
        let query = tokio::time::timeout(PROOF_TIMEOUT, fetch_proven_height(node.clone(), peer, tip.clone()));
        async move { Some((peer, query.await.ok()??)) }
    };
    let mut queries: JoinSet<_> = node.list_peers().into_iter().map(query_peer).collect();
    loop {
        if let Ok(Some((peer, height))) = queries.join_next().await? {
            return Some(format!("peer {peer} has the certified block {height}, above this node's {}", tip.height));
        }
    }
}

async fn fetch_value<T: BorshDeserialize>(node: &Node, peer: PublicKey, request: Request) -> Option<T> {
    let response = node.request(peer, request.encode_bytes()).await.ok()?;
    borsh::from_slice(&request.open_response(&response).ok()?).ok()
}

/// The height of a block above `tip` that the tip's membership certified, unless `peer` is evidently on another branch.
async fn fetch_proven_height(node: Arc<Node>, peer: PublicKey, tip: Arc<ChainTip>) -> Option<Height> {
    let epoch = tip.registry.membership.epoch;
    let fetch_header = |height| fetch_value::<CertifiedHeader>(&node, peer, Request::Header { height });
    let digest: HistoryDigest =
        fetch_value(&node, peer, Request::Digest { max_height: Height::MAX, max_epoch: 0 }).await?;
    if digest.height <= tip.height {
        return None;
    }
    let verifier = ChainVerifier(node.chain_id);
    let CertifiedHeader { header, certificate } = match fetch_header(tip.height + 1).await {
        Some(next) => Some(next).filter(|next| next.header.parent_hash == tip.block_hash)?,
        // The peer has pruned that block. Block times increase along a chain.
        None => fetch_header(digest.height).await.filter(|head| head.header.time_ms > tip.time_ms)?,
    };
    let own_height = tip.height;
    let verification = if header.membership_epoch == epoch {
        spawn_blocking(move || {
            verify_finality(&tip.registry.membership, &verifier, &header, &certificate).ok().map(|_| header.height)
        })
    } else {
        let transitions: Vec<MembershipTransition> =
            fetch_value(&node, peer, Request::Transitions { after_epoch: epoch }).await?;
        let first = transitions.into_iter().next()?;
        spawn_blocking(move || {
            verify_transition(&tip.registry.membership, &verifier, &first).ok().map(|_| first.certified.header.height)
        })
    };
    verification.await.ok()?.filter(|height| *height > own_height)
}
