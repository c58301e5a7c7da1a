//! Reaching a trusted header, from only the peers that hold it (Y11).

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use qledger_quorum::verify_finality;
use qledger_storage::{Ledger, StorageError};
use qledger_types::{
    CertifiedHeader, ChainTip, ChainVerifier, FinalizedBlock, Header, Height, Membership, PublicKey, TrustedHeader,
};
use tokio::sync::SetOnce;
use tokio::time::Instant;

use crate::Transport;
use crate::history::{read_block_hash, read_epoch_hash, read_membership};
use crate::protocol::{Failure, HistoryDigest, Request, decode_payload};
use crate::transport::{HISTORY_TIMEOUT_MS, request_block, request_payload, run_blocking};
use crate::trust::verify_block;

const QUERY_INTERVAL: Duration = Duration::from_millis(200);
const QUERY_TIMEOUT_MS: u64 = 2000;
const MAX_QUERIES: usize = 32;
const MAX_BLOCK_REQUESTS: usize = 4;
const MAX_HEADER_REQUESTS: usize = 8;
/// Bounds the time for which a slow peer keeps the others from supplying blocks or headers.
const MAX_PEER_DURATION: Duration = Duration::from_secs(5);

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

/// Returns once validators with a third of the stake of `current` have supplied `header`.
pub async fn confirm_header(transport: &impl Transport, header: &Header, current: &Membership) {
    let holds_header = |peer| async move {
        let request = Request::Header { height: header.height };
        let payload = request_payload(transport, peer, request, QUERY_TIMEOUT_MS).await.ok()?;
        (decode_payload::<CertifiedHeader>(&payload).ok()?.header == *header).then_some(peer)
    };
    let mut holders = BTreeSet::new();
    while !has_stake_third(current, |key| holders.contains(key)) {
        let answers = stream::iter(transport.list_peers()).map(holds_header).buffer_unordered(MAX_QUERIES).boxed();
        holders.extend(answers.collect::<Vec<_>>().await.into_iter().flatten());
        tokio::time::sleep(QUERY_INTERVAL).await;
    }
}

/// Whether a peer supplies another header of the height of `trusted` that the ledger's membership of its epoch certified.
pub async fn has_conflicting_header(
    transport: &impl Transport,
    ledger: &Ledger,
    trusted: TrustedHeader,
) -> Result<bool, StorageError> {
    let fetch_header = |peer| async move {
        let request = Request::Header { height: trusted.height };
        decode_payload::<CertifiedHeader>(&request_payload(transport, peer, request, QUERY_TIMEOUT_MS).await.ok()?).ok()
    };
    let verifier = ChainVerifier(ledger.get_chain_id());
    let mut answers = stream::iter(transport.list_peers()).map(fetch_header).buffer_unordered(MAX_QUERIES).boxed();
    while let Some(answer) = answers.next().await {
        if let Some(CertifiedHeader { header, certificate }) = answer
            && header.height == trusted.height
            && header.compute_hash() != trusted.block_hash
            && header.membership_epoch <= ledger.get_head().tip.registry.membership.epoch
            && let Some(membership) = read_membership(ledger, header.membership_epoch)?
            && verify_finality(&membership, &verifier, &header, &certificate).is_ok()
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether peers supply the hash chain from `tip` down to `header`. Gives up after `stall_timeout` without a link.
pub async fn is_ancestor(transport: &impl Transport, header: &Header, tip: &ChainTip, stall_timeout: Duration) -> bool {
    let (mut height, mut expected_hash, mut link_time) = (tip.height, tip.block_hash, Instant::now());
    while height > header.height && link_time.elapsed() < stall_timeout {
        for peer in transport.list_peers() {
            let fetch_header = |height| async move {
                let payload =
                    request_payload(transport, peer, Request::Header { height }, QUERY_TIMEOUT_MS).await.ok()?;
                Some(decode_payload::<CertifiedHeader>(&payload).ok()?.header)
            };
            let heights = stream::iter((header.height + 1..=height).rev());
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
    expected_hash == header.compute_hash()
}

/// A [`Transport`] that lists only the peers that have supplied the trusted header. This keeps a second network from
/// delaying a join. Safety rests on [`contains_header`], because any peer can relay a header.
pub struct TrustedPeers<T> {
    transport: Arc<T>,
    trusted: TrustedHeader,
    /// The trusted header, if it ends an epoch and the node stores it. Peers never prune those.
    epoch_end: Option<Header>,
    header: SetOnce<Header>,
    peers: Mutex<BTreeSet<PublicKey>>,
}

impl<T: Transport> Transport for TrustedPeers<T> {
    fn list_peers(&self) -> Vec<PublicKey> {
        self.transport.list_peers().into_iter().filter(|peer| self.peers.lock().contains(peer)).collect()
    }

    async fn request(&self, peer: PublicKey, request: Vec<u8>) -> Result<Bytes, String> {
        self.transport.request(peer, request).await
    }

    fn get_max_block_bytes(&self, peer: PublicKey, height: Height) -> usize {
        self.transport.get_max_block_bytes(peer, height)
    }

    fn get_transfer_budget(&self, height: Height) -> Option<&crate::TransferBudget> {
        self.transport.get_transfer_budget(height)
    }

    fn list_later_validators(&self) -> BTreeSet<PublicKey> {
        self.transport.list_later_validators()
    }

    fn update_membership(&self, membership: &Membership) {
        self.transport.update_membership(membership);
    }
}

impl<T: Transport> TrustedPeers<T> {
    pub fn new(transport: Arc<T>, trusted: TrustedHeader) -> Self {
        Self { transport, trusted, epoch_end: None, header: SetOnce::new(), peers: Mutex::default() }
    }

    /// Trusts `header`, the last of its epoch.
    pub fn from_epoch_end(transport: Arc<T>, header: Header) -> Self {
        let trusted = TrustedHeader { height: header.height, block_hash: header.compute_hash() };
        Self { epoch_end: Some(header), ..Self::new(transport, trusted) }
    }

    pub fn get_trusted_header(&self) -> TrustedHeader {
        self.trusted
    }

    /// Must run beside the other methods.
    pub async fn run_discovery(&self) -> Infallible {
        loop {
            let mut candidates = self.transport.list_peers();
            candidates.retain(|peer| !self.peers.lock().contains(peer));
            stream::iter(candidates).for_each_concurrent(MAX_QUERIES, |peer| self.query_peer(peer)).await;
            tokio::time::sleep(QUERY_INTERVAL).await;
        }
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
            self.peers.lock().insert(peer);
            _ = self.header.set(header);
        }
    }

    pub async fn wait_for_header(&self) -> &Header {
        self.header.wait().await
    }

    /// Commits the blocks that `peer` supplies within `MAX_PEER_DURATION`, up to the trusted height.
    /// Backfill fetches their batches.
    pub async fn commit_blocks(&self, peer: PublicKey, ledger: &Arc<Ledger>) -> Result<(), StorageError> {
        let (mut tip, chain_id) = (Arc::clone(&ledger.get_head().tip), ledger.get_chain_id());
        let fetch_block = |height| request_block(self, peer, height, HISTORY_TIMEOUT_MS);
        let heights = stream::iter(tip.height + 1..=self.trusted.height);
        let mut responses = heights.map(fetch_block).buffered(MAX_BLOCK_REQUESTS).boxed();
        let mut waited = Duration::ZERO;
        while waited < MAX_PEER_DURATION
            && let (start_time, Some(response)) = (Instant::now(), responses.next().await)
        {
            waited += start_time.elapsed();
            let parent = Arc::clone(&tip);
            let (finalized, child) = match run_blocking(move || {
                verify_child(&parent, &ChainVerifier(chain_id), response?)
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
    verifier: &ChainVerifier,
    mut finalized: Box<FinalizedBlock>,
) -> Result<(Arc<FinalizedBlock>, Arc<ChainTip>), Failure> {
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
