//! Fetches the finalized batches, blocks, membership transitions and evidence that the ledger lacks (Y9, Y10).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use qledger_quorum::verify_transition;
use qledger_storage::{Ledger, MissingBatches, StorageError};
use qledger_types::{
    Batch, FinalizedBlock, Hash, Height, Membership, MembershipTransition, PublicKey, SignatureVerifier,
};
use tokio::time::Instant;

use crate::Transport;
use crate::history::read_membership;
use crate::protocol::{Failure, Request, decode_payload};
use crate::transport::{HISTORY_TIMEOUT_MS, request_block, request_payload, run_blocking};
use crate::trust::{check_transition_count, verify_block};

/// Few, so that a backfill takes little from consensus on either side.
const MAX_REQUESTS: usize = 4;
const MAX_LANE_RANGES_PER_PASS: usize = 4096;
const MAX_BLOCKS_PER_GAP_PER_PASS: usize = 256;
/// Peers tried for one item in one pass.
const MAX_ATTEMPTS: usize = 4;
const MIN_IDLE_INTERVAL: Duration = Duration::from_millis(250);
const MAX_IDLE_INTERVAL: Duration = Duration::from_secs(8);
const SUSPENSION: Duration = Duration::from_secs(60);

#[derive(Default)]
struct PeerRotation {
    request_count: usize,
    suspended_until: BTreeMap<PublicKey, Instant>,
}

#[derive(Default)]
struct EvidenceScan {
    /// The transitions up to this epoch have been examined.
    epoch: u64,
    missing_heights: BTreeSet<Height>,
}

struct Backfill<T> {
    transport: Arc<T>,
    ledger: Arc<Ledger>,
    verifier: Arc<dyn SignatureVerifier>,
    rotation: Mutex<PeerRotation>,
    evidence_scan: Mutex<EvidenceScan>,
}

/// Runs until it is dropped. It always fetches missing batches, and the blocks missing between stored ones or from
/// the last day. With `is_archive` it also fetches all earlier blocks.
pub async fn run_backfill<T: Transport>(
    transport: Arc<T>,
    ledger: Arc<Ledger>,
    verifier: Arc<dyn SignatureVerifier>,
    is_archive: bool,
) {
    let (rotation, evidence_scan) = Default::default();
    let backfill = Arc::new(Backfill { transport, ledger, verifier, rotation, evidence_scan });
    let mut idle_interval = MIN_IDLE_INTERVAL;
    loop {
        let result = backfill.run_pass(is_archive).await;
        if result
            .inspect_err(|error| tracing::warn!(%error, "backfill failed"))
            .is_ok_and(|stored_count| stored_count > 0)
        {
            idle_interval = MIN_IDLE_INTERVAL;
        } else {
            tokio::time::sleep(idle_interval).await;
            idle_interval = MAX_IDLE_INTERVAL.min(idle_interval * 2);
        }
    }
}

impl<T: Transport> Backfill<T> {
    /// Returns the number of responses that it stored.
    async fn run_pass(self: &Arc<Self>, is_archive: bool) -> Result<usize, StorageError> {
        let ledger = Arc::clone(&self.ledger);
        let list_missing = move || {
            let oldest_height = ledger.get_first_stored_height().unwrap_or(Height::MAX);
            let first_height = if is_archive || !ledger.is_horizon_covered(oldest_height)? { 1 } else { oldest_height };
            let gaps = ledger.list_history_gaps().into_iter().map(|gap| first_height.max(*gap.start())..=*gap.end());
            let gaps: Vec<_> = gaps.filter(|gap| !gap.is_empty()).collect();
            ledger.list_missing_batches(MAX_LANE_RANGES_PER_PASS).map(|ranges| (gaps, ranges))
        };
        let (gaps, ranges) = run_blocking(list_missing).await?;
        // Blocks are verified under their epoch's membership, so transitions come first.
        let mut stored_count = self.fill_transitions().await?;
        stored_count += self.fill_evidence().await? + self.fill_batches(ranges).await?;
        for gap in gaps.into_iter().rev() {
            stored_count += self.fill_gap(gap).await?;
        }
        Ok(stored_count)
    }

    async fn fill_transitions(self: &Arc<Self>) -> Result<usize, StorageError> {
        let backfill = Arc::clone(self);
        let load_previous = move || match backfill.ledger.find_missing_transition() {
            Some(epoch) => backfill.load_membership(epoch - 1),
            None => Ok(None),
        };
        let Some(previous) = run_blocking(load_previous).await?.map(Arc::new) else { return Ok(0) };
        let fetch = |peer| self.fetch_transitions(peer, Arc::clone(&previous));
        let Some(transitions) = self.try_peers(fetch).await else { return Ok(0) };
        let ledger = Arc::clone(&self.ledger);
        run_blocking(move || ledger.insert_transitions(&transitions)).await.map(|()| 1)
    }

    /// Evidence marks its offender in the next membership, so the transitions tell which blocks hold any.
    fn list_missing_evidence(&self) -> Result<Vec<Height>, StorageError> {
        let mut scan = self.evidence_scan.lock();
        while scan.epoch < self.ledger.get_head().tip.registry.membership.epoch
            && let Some(previous) = self.load_membership(scan.epoch)?
            && let Some(transition) = self.ledger.list_transitions(scan.epoch, 1)?.pop()
        {
            let has_new_offence =
                previous.validators.iter().zip(&transition.membership.validators).any(|(old, new)| {
                    (new.has_double_proposal && !old.has_double_proposal)
                        || (new.has_double_vote && !old.has_double_vote)
                });
            scan.missing_heights.extend(has_new_offence.then_some(transition.certified.header.height));
            scan.epoch += 1;
        }
        scan.missing_heights.retain(|height| !self.ledger.has_evidence(*height));
        Ok(scan.missing_heights.iter().copied().collect())
    }

    async fn fill_evidence(self: &Arc<Self>) -> Result<usize, StorageError> {
        let (backfill, mut stored_count) = (Arc::clone(self), 0);
        for height in run_blocking(move || backfill.list_missing_evidence()).await? {
            let ledger = Arc::clone(&self.ledger);
            let block = match run_blocking(move || ledger.get_block_summary(height)).await? {
                Some(summary) => Some(summary.block),
                None => self.try_peers(|peer| self.fetch_block(peer, height)).await.map(|finalized| finalized.block),
            };
            if let Some(block) = block {
                let ledger = Arc::clone(&self.ledger);
                run_blocking(move || ledger.insert_evidence(&block)).await?;
                self.evidence_scan.lock().missing_heights.remove(&height);
                stored_count += 1;
            }
        }
        Ok(stored_count)
    }

    async fn fill_batches(self: &Arc<Self>, ranges: Vec<MissingBatches>) -> Result<usize, StorageError> {
        let fetch_range = |range: MissingBatches| {
            let (height, hash, count) = (range.height, range.tip.hash, range.count);
            async move { Some((height, self.try_peers(|peer| self.fetch_batches(peer, height, hash, count)).await?)) }
        };
        let mut responses = stream::iter(ranges).map(fetch_range).buffer_unordered(MAX_REQUESTS).boxed();
        let mut stored_count = 0;
        while let Some(response) = responses.next().await {
            if let Some((height, batches)) = response {
                let ledger = Arc::clone(&self.ledger);
                run_blocking(move || ledger.insert_batches(height, &batches)).await?;
                stored_count += 1;
            }
        }
        Ok(stored_count)
    }

    /// Fills from the top down, because the ledger checks each block against its child.
    async fn fill_gap(self: &Arc<Self>, gap: RangeInclusive<Height>) -> Result<usize, StorageError> {
        let heights = stream::iter(gap.rev().take(MAX_BLOCKS_PER_GAP_PER_PASS));
        let fetch_height = |height| self.try_peers(move |peer| self.fetch_block(peer, height));
        let mut blocks = heights.map(fetch_height).buffered(MAX_REQUESTS).boxed();
        let mut stored_count = 0;
        while let Some(Some(finalized)) = blocks.next().await {
            let ledger = Arc::clone(&self.ledger);
            run_blocking(move || ledger.insert_block(&finalized)).await?;
            stored_count += 1;
        }
        Ok(stored_count)
    }

    async fn try_peers<R, F>(&self, fetch: impl Fn(PublicKey) -> F) -> Option<R>
    where
        F: Future<Output = Result<R, Failure>>,
    {
        for peer in self.select_peers() {
            match fetch(peer).await {
                Ok(value) => return Some(value),
                Err(Failure::Absent | Failure::Unavailable(_)) => {}
                Err(failure) => {
                    tracing::warn!(%peer, %failure, "backfill replaced a peer");
                    self.rotation.lock().suspended_until.insert(peer, Instant::now() + SUSPENSION);
                }
            }
        }
        None
    }

    /// Starts at another peer on each call, so that every peer is tried in time.
    fn select_peers(&self) -> Vec<PublicKey> {
        let (mut peers, mut rotation, now) = (self.transport.list_peers(), self.rotation.lock(), Instant::now());
        rotation.suspended_until.retain(|_, until| *until > now);
        peers.retain(|peer| !rotation.suspended_until.contains_key(peer));
        rotation.request_count += 1;
        let start = rotation.request_count.checked_rem(peers.len()).unwrap_or(0);
        peers.rotate_left(start);
        peers.truncate(MAX_ATTEMPTS);
        peers
    }

    /// The verified transitions that follow `previous`, up to the ledger's epoch.
    async fn fetch_transitions(
        &self,
        peer: PublicKey,
        previous: Arc<Membership>,
    ) -> Result<Vec<MembershipTransition>, Failure> {
        let request = Request::Transitions { after_epoch: previous.epoch };
        let payload = request_payload(&*self.transport, peer, request, HISTORY_TIMEOUT_MS).await?;
        let (verifier, ledger) = (Arc::clone(&self.verifier), Arc::clone(&self.ledger));
        let current = Arc::clone(&ledger.get_head().tip.registry.membership);
        run_blocking(move || {
            let mut transitions: Vec<MembershipTransition> = decode_payload(&payload)?;
            check_transition_count(&transitions)?;
            transitions.truncate((current.epoch - previous.epoch) as usize);
            transitions.iter().try_fold(&*previous, |membership, transition| {
                verify_transition(membership, &*verifier, transition).map_err(Failure::from_invalid)?;
                Ok(&transition.membership)
            })?;
            // Former keys can sign other transitions, so these must lead to what the ledger holds.
            let last = &transitions[transitions.len() - 1].membership;
            let next =
                ledger.list_transitions(last.epoch, 1).map_err(|error| Failure::Unavailable(error.to_string()))?;
            if next.iter().any(|next| verify_transition(last, &*verifier, next).is_err())
                || last.epoch == current.epoch && *last != *current
            {
                return Err(Failure::from_invalid("the transitions do not lead to the ledger's membership"));
            }
            Ok(transitions)
        })
        .await
    }

    async fn fetch_batches(
        &self,
        peer: PublicKey,
        height: Height,
        hash: Hash,
        count: u64,
    ) -> Result<Vec<Arc<Batch>>, Failure> {
        let request = Request::Batches { height, hash, count };
        let payload = request_payload(&*self.transport, peer, request, HISTORY_TIMEOUT_MS).await?;
        let verifier = Arc::clone(&self.verifier);
        run_blocking(move || verify_batches(decode_payload(&payload)?, hash, count, &*verifier)).await
    }

    async fn fetch_block(self: &Arc<Self>, peer: PublicKey, height: Height) -> Result<Box<FinalizedBlock>, Failure> {
        let mut finalized = request_block(&*self.transport, peer, height, HISTORY_TIMEOUT_MS).await?;
        // The certificate does not cover it, and unverified evidence must not be stored.
        finalized.proposal = None;
        let backfill = Arc::clone(self);
        run_blocking(move || {
            let membership = backfill.load_membership(finalized.block.header.membership_epoch);
            let membership = membership.map_err(|error| Failure::Unavailable(error.to_string()))?;
            verify_block(membership.as_ref(), &*backfill.verifier, &finalized).map(|()| finalized)
        })
        .await
    }

    fn load_membership(&self, epoch: u64) -> Result<Option<Membership>, StorageError> {
        read_membership(&self.ledger, epoch)
    }
}

/// The hash chain fixes every byte but each header's signature, which is checked too.
fn verify_batches(
    batches: Vec<Arc<Batch>>,
    mut hash: Hash,
    count: u64,
    verifier: &dyn SignatureVerifier,
) -> Result<Vec<Arc<Batch>>, Failure> {
    if !(1..=count).contains(&(batches.len() as u64)) {
        return Err(Failure::Invalid(format!("it holds {} batches, expected 1 to {count}", batches.len())));
    }
    for header in batches.iter().map(|batch| batch.get_header()) {
        if header.compute_hash() != hash || !header.is_signed_by(&header.signer, verifier) {
            return Err(Failure::Invalid(format!("a batch is not the signed batch {hash}")));
        }
        hash = header.parent;
    }
    Ok(batches)
}
