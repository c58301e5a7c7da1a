//! Finds the validators that may supply blocks and states up to `resolved_fork_height` (F7).

use std::cmp::Reverse;

use futures_util::{StreamExt, stream};
use qledger_quorum::{is_supermajority, verify_finality, verify_transition};
use qledger_types::{CertifiedHeader, ChainVerifier, Hash, Height, Membership, MembershipTransition, PublicKey};

use crate::Transport;
use crate::protocol::{Failure, HistoryDigest, Request, decode_payload};
use crate::transport::{
    HISTORY_TIMEOUT_MS, MAX_QUERIES, QUERY_TIMEOUT_MS, fetch_digest, request_payload, run_blocking,
};
use crate::trust::check_transition_count;

/// The validators whose head is a block that a supermajority of `membership` has, or every validator but `own_key`.
pub async fn list_head_holders(
    transport: &impl Transport,
    membership: &Membership,
    own_key: PublicKey,
) -> Vec<PublicKey> {
    let fetch_digests = |max_height| async move {
        let validators = transport.list_peers().into_iter().filter(|peer| membership.find_by_key(peer).is_some());
        let query_peer = |peer| async move { Some((peer, fetch_digest(transport, peer, max_height).await?)) };
        let answers = stream::iter(validators).map(query_peer).buffer_unordered(MAX_QUERIES).boxed();
        answers.collect::<Vec<_>>().await.into_iter().flatten().collect::<Vec<_>>()
    };
    let has_enough_holders = |digests: &[(PublicKey, HistoryDigest)]| {
        let ids = digests.iter().filter_map(|(peer, _)| membership.find_by_key(peer));
        // The peers of a validator with a third of the stake never have a supermajority.
        let mut other_keys = membership.list_active().map(|(_, member)| member.key).filter(|key| *key != own_key);
        is_supermajority(membership.sum_validator_stakes(ids), membership.sum_stake())
            || other_keys.all(|key| digests.iter().any(|(peer, _)| *peer == key))
    };
    let mut heads = fetch_digests(Height::MAX).await;
    heads.sort_by_key(|(_, head)| Reverse(head.height));
    let Some(index) = (0..heads.len()).find(|index| has_enough_holders(&heads[..=*index])) else { return Vec::new() };
    let HistoryDigest { height, block_hash, .. } = heads[index].1;
    let is_equal = |(_, digest): &(PublicKey, HistoryDigest)| block_hash.is_some() && digest.block_hash == block_hash;
    let confirmations: Vec<_> = fetch_digests(height).await.into_iter().filter(is_equal).collect();
    let is_confirmed = has_enough_holders(&confirmations);
    heads.into_iter().filter(|head| is_confirmed && is_equal(head)).map(|(peer, _)| peer).collect()
}

/// What a node has learned from one connected peer, which may be on either branch.
pub struct PeerBranch {
    /// The end of the peer's verified transitions.
    pub membership: Membership,
    /// The height of the first head that the peer stated.
    pub first_height: Option<Height>,
}

/// Whether `peer` is a validator of a branch that has finalized a block since `start_ms`.
///
/// The block time alone depends on the local clock, and the height alone also rises while a peer syncs old blocks.
pub async fn verify_growing_branch(
    transport: &impl Transport,
    chain_id: Hash,
    peer: PublicKey,
    branch: &mut PeerBranch,
    start_ms: u64,
) -> Result<bool, Failure> {
    let Some(CertifiedHeader { header, certificate }) = fetch_head(transport, peer).await else { return Ok(false) };
    if header.height <= *branch.first_height.get_or_insert(header.height)
        || header.time_ms < start_ms
        || !verify_later_validator(transport, chain_id, peer, &mut branch.membership).await?
    {
        return Ok(false);
    }
    let membership = branch.membership.clone();
    let result = run_blocking(move || verify_finality(&membership, &ChainVerifier(chain_id), &header, &certificate));
    result.await.map(|()| true).map_err(Failure::from_invalid)
}

/// The head that `peer` claims, unverified.
async fn fetch_head(transport: &impl Transport, peer: PublicKey) -> Option<CertifiedHeader> {
    let height = fetch_digest(transport, peer, Height::MAX).await?.height;
    let payload = request_payload(transport, peer, Request::Header { height }, QUERY_TIMEOUT_MS).await.ok()?;
    decode_payload(&payload).ok()
}

/// Advances `membership` through the transitions of `peer`. Returns whether it is a validator after the last of them.
pub async fn verify_later_validator(
    transport: &impl Transport,
    chain_id: Hash,
    peer: PublicKey,
    membership: &mut Membership,
) -> Result<bool, Failure> {
    loop {
        let request = Request::Transitions { after_epoch: membership.epoch };
        let transitions: Vec<MembershipTransition> =
            match request_payload(transport, peer, request, HISTORY_TIMEOUT_MS).await {
                Err(Failure::Absent) => return Ok(membership.find_by_key(&peer).is_some()),
                payload => decode_payload(&payload?)?,
            };
        check_transition_count(&transitions)?;
        let first = membership.clone();
        let verify_next = move |previous: Membership, transition: MembershipTransition| {
            verify_transition(&previous, &ChainVerifier(chain_id), &transition).map_err(Failure::from_invalid)?;
            Ok::<_, Failure>(transition.membership)
        };
        *membership = run_blocking(move || transitions.into_iter().try_fold(first, verify_next)).await?;
    }
}
