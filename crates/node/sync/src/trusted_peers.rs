//! Reaching a trusted header (Y11).

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use qledger_storage::{Archive, Ledger, StorageError};
use qledger_types::{
    CertifiedHeader, ChainTip, ChainVerifier, FinalizedBlock, Hash, Header, Height, Membership, PublicKey,
    TrustedHeader, encode,
};
use tokio::sync::SetOnce;
use tokio::time::Instant;

use crate::Transport;
use crate::ancestors::Ancestors;
use crate::history::{read_block_hash, read_epoch_hash, read_membership};
use crate::protocol::{Failure, HistoryDigest, Offer, Request, Status, decode_payload, encode_response};
use crate::transport::{
    HISTORY_TIMEOUT_MS, MAX_QUERIES, QUERY_TIMEOUT_MS, fetch_digest, request_block, request_payload, run_blocking,
};
use crate::trust::verify_block;

const QUERY_INTERVAL: Duration = Duration::from_millis(200);
const HEAD_QUERY_INTERVAL: Duration = Duration::from_millis(500);
const MAX_BLOCK_REQUESTS: usize = 4;
pub(crate) const MAX_HEADER_REQUESTS: usize = 8;
/// Bounds the time for which a slow peer keeps the others from supplying blocks or headers.
pub(crate) const MAX_PEER_DURATION: Duration = Duration::from_secs(5);

fn has_stake_third(membership: &Membership, is_counted: impl Fn(&PublicKey) -> bool) -> bool {
    let counted = membership.list_active().filter(|(_, validator)| is_counted(&validator.key));
    let stake: u128 = counted.map(|(_, validator)| u128::from(validator.stake)).sum();
    3 * stake >= u128::from(membership.sum_stake())
}

/// Whether a third of the stake of `previous` has keys that `current` lacks.
pub fn has_former_keys(previous: &Membership, current: &Membership) -> bool {
    has_stake_third(previous, |key| current.find_by_key(key).is_none())
}

/// Whether keys that are still in use certified `header`. `memberships` are those of one chain, from epoch 0 on.
pub fn is_signed_by_current_keys(header: &Header, memberships: &[&Membership]) -> bool {
    let later = memberships.get(header.membership_epoch as usize..).unwrap_or_default();
    later.first().zip(later.last()).is_some_and(|(signers, current)| !has_former_keys(signers, current))
        && later.iter().take(2).any(|membership| membership.compute_hash() == header.next_membership_hash)
}

/// Returns once validators with a third of the stake of `current` have each supplied all of `headers`.
pub async fn confirm_headers(transport: &impl Transport, headers: &[Header], current: &Membership) {
    let holds_header = |peer| async move {
        for header in headers {
            let request = Request::Header { height: header.height };
            let payload = request_payload(transport, peer, request, QUERY_TIMEOUT_MS).await.ok()?;
            decode_payload::<CertifiedHeader>(&payload).ok().filter(|certified| certified.header == *header)?;
        }
        Some(peer)
    };
    let mut holders = BTreeSet::new();
    while !has_stake_third(current, |key| holders.contains(key)) {
        let answers = stream::iter(transport.list_peers()).map(holds_header).buffer_unordered(MAX_QUERIES).boxed();
        holders.extend(answers.collect::<Vec<_>>().await.into_iter().flatten());
        tokio::time::sleep(QUERY_INTERVAL).await;
    }
}

/// The lowest block, down to `min_height`, that peers link to `tip`. Gives up after `stall_timeout` without a link.
pub async fn find_lowest_ancestor(
    transport: &impl Transport,
    min_height: Height,
    tip: &ChainTip,
    stall_timeout: Duration,
) -> TrustedHeader {
    let (mut height, mut expected_hash, mut link_time) = (tip.height, tip.block_hash, Instant::now());
    while height > min_height && link_time.elapsed() < stall_timeout {
        for peer in transport.list_peers() {
            let fetch_header = |height| async move {
                let payload =
                    request_payload(transport, peer, Request::Header { height }, QUERY_TIMEOUT_MS).await.ok()?;
                Some(decode_payload::<CertifiedHeader>(&payload).ok()?.header)
            };
            let heights = stream::iter((min_height + 1..=height).rev());
            let (mut headers, start_time) =
                (heights.map(fetch_header).buffered(MAX_HEADER_REQUESTS).boxed(), Instant::now());
            while start_time.elapsed() < MAX_PEER_DURATION
                && let Some(child) =
                    headers.next().await.flatten().filter(|child| child.compute_hash() == expected_hash)
            {
                (height, expected_hash, link_time) = (height - 1, child.parent_hash, Instant::now());
            }
        }
        tokio::time::sleep(QUERY_INTERVAL).await;
    }
    TrustedHeader { height, block_hash: expected_hash }
}

/// A [`Transport`] that lists only the peers that have supplied the trusted header, or whose head is its ancestor. This
/// keeps a second network from delaying a join. Any peer can relay a header, so safety rests on
/// [`Self::find_ancestor_hash`] up to the trusted height, and on [`contains_header`] above it.
pub struct TrustedPeers<T> {
    transport: Arc<T>,
    trusted: TrustedHeader,
    /// The trusted header, if it ends an epoch and the node stores it. Peers never prune those.
    epoch_end: Option<Header>,
    /// The trusted header, once there is a holder.
    supplied_header: SetOnce<Header>,
    ancestors: Ancestors,
    /// The peers that have supplied the trusted header.
    holders: Mutex<BTreeSet<PublicKey>>,
    /// The peers whose head was an ancestor of the trusted header at their latest answer.
    lower_peers: Mutex<BTreeSet<PublicKey>>,
}

impl<T: Transport> Transport for TrustedPeers<T> {
    fn list_peers(&self) -> Vec<PublicKey> {
        self.transport.list_peers().into_iter().filter(|peer| self.is_listed(peer)).collect()
    }

    async fn request(&self, peer: PublicKey, request: Vec<u8>) -> Result<Bytes, String> {
        // A list of requests does not decode, and holds no request for offers.
        let decoded = Request::decode_bytes(&request);
        let response = self.transport.request(peer, request).await?;
        // A lower peer may have continued on another branch since it was listed.
        if let Ok(decoded @ Request::Offers { .. }) = decoded
            && !self.is_holder(&peer)
            && let Ok(mut offers) =
                decoded.open_response(&response).and_then(|payload| decode_payload::<Vec<Offer>>(&payload))
        {
            offers.retain(|offer| match offer {
                Offer::Genesis => true,
                Offer::Certified { certified, .. } => certified.header.height < self.trusted.height,
            });
            return Ok(encode_response(Status::Found, &encode(&offers)).into());
        }
        Ok(response)
    }

    fn get_max_block_bytes(&self, peer: PublicKey, height: Height) -> usize {
        self.transport.get_max_block_bytes(peer, height)
    }

    fn get_transfer_budget(&self, height: Height) -> Option<&crate::TransferBudget> {
        self.transport.get_transfer_budget(height)
    }

    fn update_membership(&self, membership: &Membership) {
        self.transport.update_membership(membership);
    }
}

impl<T: Transport> TrustedPeers<T> {
    pub fn new(transport: Arc<T>, trusted: TrustedHeader) -> Self {
        Self {
            transport,
            trusted,
            epoch_end: None,
            supplied_header: SetOnce::new(),
            ancestors: Ancestors::new(trusted, None),
            holders: Mutex::default(),
            lower_peers: Mutex::default(),
        }
    }

    /// Also takes headers from the node's own data, since no peer may have them.
    pub fn with_stored_blocks(self, blocks: Archive) -> Self {
        let ancestors = Ancestors::new(self.trusted, Some(blocks));
        self.epoch_end.iter().for_each(|header| _ = ancestors.add_header(header));
        Self { ancestors, ..self }
    }

    /// Trusts `header`, the last of its epoch.
    pub fn from_epoch_end(transport: Arc<T>, header: Header) -> Self {
        let trusted = TrustedHeader { height: header.height, block_hash: header.compute_hash() };
        Self { epoch_end: Some(header), ..Self::new(transport, trusted) }
    }

    pub fn get_trusted_header(&self) -> TrustedHeader {
        self.trusted
    }

    fn is_holder(&self, peer: &PublicKey) -> bool {
        self.holders.lock().contains(peer)
    }

    fn is_listed(&self, peer: &PublicKey) -> bool {
        self.is_holder(peer) || self.lower_peers.lock().contains(peer)
    }

    /// The listed peers, then the others, which are asked only if those supply nothing.
    fn list_peer_groups(&self) -> [Vec<PublicKey>; 2] {
        self.transport.list_peers().into_iter().partition(|peer| self.is_listed(peer)).into()
    }

    fn list_candidates(&self) -> Vec<PublicKey> {
        self.transport.list_peers().into_iter().filter(|peer| !self.is_holder(peer)).collect()
    }

    /// Must run beside the other methods.
    pub async fn run_discovery(&self) -> Infallible {
        tokio::select! {
            never = self.discover_holders() => never,
            never = self.discover_lower_peers() => never,
        }
    }

    async fn discover_holders(&self) -> Infallible {
        loop {
            stream::iter(self.list_candidates()).for_each_concurrent(MAX_QUERIES, |peer| self.query_peer(peer)).await;
            tokio::time::sleep(QUERY_INTERVAL).await;
        }
    }

    async fn discover_lower_peers(&self) -> Infallible {
        loop {
            tokio::time::sleep(HEAD_QUERY_INTERVAL).await;
            // Finds the trusted header itself if there is no holder.
            self.extend_ancestors(self.trusted.height.saturating_sub(1)).await;
            let query_head =
                |peer| async move { Some((peer, fetch_digest(&*self.transport, peer, Height::MAX).await?)) };
            let answers = stream::iter(self.list_candidates()).map(query_head).buffer_unordered(MAX_QUERIES).boxed();
            let heads: Vec<_> = answers.collect::<Vec<_>>().await.into_iter().flatten().collect();
            if let Some(lowest_height) = heads.iter().map(|(_, head)| head.height).filter(|height| *height > 0).min() {
                self.extend_ancestors(lowest_height).await;
            }
            let mut lower_peers = self.lower_peers.lock();
            for (peer, head) in heads {
                if head.block_hash.is_some() && head.block_hash == self.ancestors.get_hash(head.height) {
                    lower_peers.insert(peer);
                } else {
                    lower_peers.remove(&peer);
                }
            }
        }
    }

    /// Returns whether it came closer to `height`.
    async fn extend_ancestors(&self, height: Height) -> bool {
        let lowest_height = self.ancestors.get_lowest_height();
        for peers in self.list_peer_groups() {
            self.ancestors.extend_chain(&*self.transport, peers, height).await;
            if self.ancestors.get_lowest_height() < lowest_height {
                return true;
            }
        }
        false
    }

    /// The block hash at `height` in the trusted header's chain. `None` if the headers between them are unavailable.
    pub async fn find_ancestor_hash(&self, height: Height) -> Option<Hash> {
        while height < self.ancestors.get_lowest_height() && self.extend_ancestors(height).await {}
        self.ancestors.get_hash(height)
    }

    /// Like [`Self::find_ancestor_hash`], but asks each peer only once, so that a state sync can shorten a long chain.
    pub async fn poll_ancestor_hash(&self, height: Height) -> Option<Hash> {
        self.extend_ancestors(height).await;
        self.ancestors.get_hash(height)
    }

    async fn fetch_header(&self, peer: PublicKey) -> Result<Option<Header>, Failure> {
        let fetch_payload = |request| request_payload(&*self.transport, peer, request, QUERY_TIMEOUT_MS);
        if let Some(header) = &self.epoch_end
            && let Ok(payload) =
                fetch_payload(Request::Digest { max_height: 0, max_epoch: header.membership_epoch + 1 }).await
            && decode_payload::<HistoryDigest>(&payload)?.epoch_hash == self.trusted.block_hash
        {
            return Ok(Some(header.clone()));
        }
        let payload = fetch_payload(Request::Header { height: self.trusted.height }).await?;
        Ok(Some(decode_payload::<CertifiedHeader>(&payload)?.header))
    }

    async fn query_peer(&self, peer: PublicKey) {
        if let Ok(Some(header)) = self.fetch_header(peer).await
            && (header.height, header.compute_hash()) == (self.trusted.height, self.trusted.block_hash)
        {
            self.holders.lock().insert(peer);
            self.ancestors.add_header(&header);
            _ = self.supplied_header.set(header);
        }
    }

    /// Waits for a holder.
    pub async fn wait_for_header(&self) -> &Header {
        self.supplied_header.wait().await
    }

    /// Also accepts the header from the node's own data, or from a peer that has not reached it.
    pub async fn wait_for_stored_header(&self) -> &Header {
        self.ancestors.trusted_header.wait().await
    }

    /// Calls [`Self::commit_blocks`] for each peer.
    pub async fn commit_available_blocks(&self, ledger: &Arc<Ledger>) -> Result<(), StorageError> {
        let height = ledger.get_height();
        for peers in self.list_peer_groups() {
            for peer in peers {
                self.commit_blocks(peer, ledger).await?;
            }
            if ledger.get_height() > height {
                break;
            }
        }
        Ok(())
    }

    /// Commits the ancestors of the trusted header, and its block, that `peer` supplies within `MAX_PEER_DURATION`.
    /// Backfill fetches their batches.
    pub async fn commit_blocks(&self, peer: PublicKey, ledger: &Arc<Ledger>) -> Result<(), StorageError> {
        if self.find_ancestor_hash(ledger.get_height()).await.is_none() {
            return Ok(());
        }
        let (mut tip, chain_id) = (Arc::clone(&ledger.get_head().tip), ledger.get_chain_id());
        let fetch_block = |height| request_block(self, peer, height, HISTORY_TIMEOUT_MS);
        let heights = stream::iter(tip.height + 1..=self.trusted.height);
        let mut responses = heights.map(fetch_block).buffered(MAX_BLOCK_REQUESTS).boxed();
        let mut waited = Duration::ZERO;
        while waited < MAX_PEER_DURATION
            && let (start_time, Some(response)) = (Instant::now(), responses.next().await)
        {
            waited += start_time.elapsed();
            let (parent, expected_hash) = (Arc::clone(&tip), self.ancestors.get_hash(tip.height + 1));
            let (finalized, child) = match run_blocking(move || {
                verify_child(&parent, expected_hash, &ChainVerifier(chain_id), response?)
            })
            .await
            {
                Ok(verified) => verified,
                Err(failure) => {
                    tracing::info!(%peer, height = tip.height + 1, %failure, "cannot fetch a block below the trusted header");
                    break;
                }
            };
            if child.registry.membership.epoch > tip.registry.membership.epoch {
                self.update_membership(&child.registry.membership);
            }
            tip = Arc::clone(&child);
            let ledger = Arc::clone(ledger);
            run_blocking(move || ledger.queue_commit(finalized, child)).await?;
        }
        if waited >= MAX_PEER_DURATION {
            tracing::info!(%peer, height = tip.height, "replacing a source of blocks below the trusted header");
        }
        _ = ledger.subscribe_height().wait_for(|height| *height >= tip.height).await;
        Ok(())
    }
}

fn verify_child(
    parent: &ChainTip,
    expected_hash: Option<Hash>,
    verifier: &ChainVerifier,
    mut finalized: Box<FinalizedBlock>,
) -> Result<(Arc<FinalizedBlock>, Arc<ChainTip>), Failure> {
    if Some(finalized.block.header.compute_hash()) != expected_hash {
        return Err(Failure::from_invalid("the block is no ancestor of the trusted header"));
    }
    // The certificate does not cover it.
    finalized.proposal = None;
    verify_block(Some(&parent.registry.membership), verifier, &finalized)?;
    let registry = qledger_registry::check_block(parent, verifier, &finalized.block).map_err(Failure::from_invalid)?;
    let tip = qledger_registry::build_tip(&finalized.block.header, finalized.certificate.value.result, registry);
    Ok((finalized.into(), Arc::new(tip)))
}

/// Whether the ledger, which has reached `header.height`, holds that block or a later state that descends from the
/// membership which the block names. Reads the disk.
pub fn contains_header(ledger: &Ledger, header: &Header) -> Result<bool, StorageError> {
    let (block_hash, epoch) = (header.compute_hash(), header.membership_epoch);
    if let Some(stored_hash) = read_block_hash(ledger, header.height)? {
        return Ok(stored_hash == block_hash);
    }
    // Former keys can sign a transition into the true membership, so that membership must have certified the head.
    let is_certified = ledger.get_head().certified.as_ref().is_some_and(|head| head.header.membership_epoch >= epoch);
    let membership_hash = read_membership(ledger, epoch)?.map(|membership| membership.compute_hash());
    Ok(is_certified && membership_hash == Some(header.next_membership_hash)
        || read_epoch_hash(ledger, epoch + 1)? == Some(block_hash))
}
