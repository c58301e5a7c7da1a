//! Closes the gaps in the blocks that the node must hold (Y9).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use futures_util::stream::BoxStream;
use futures_util::{StreamExt, stream};
use qledger_storage::{Ledger, StorageError};
use qledger_types::{FinalizedBlock, Height, PublicKey, Value};
use tokio::time::Instant;

use super::{Backfill, MAX_REQUESTS};
use crate::Transport;
use crate::history::read_membership;
use crate::protocol::Failure;
use crate::transport::{HISTORY_TIMEOUT_MS, request_block};
use crate::trust::verify_block;

const MAX_BLOCKS_PER_GAP_PER_PASS: usize = 256;
/// A block that no peer supplied is requested again after this time for each peer that lacked it.
const RETRY_DELAY_PER_PEER: Duration = Duration::from_millis(250);

struct FailedFetch {
    retry_time: Instant,
    is_unavailable: bool,
}

impl<T: Transport> Backfill<T> {
    pub(super) async fn run_block_task(&self, is_archive: bool) {
        let mut failures = BTreeMap::new();
        loop {
            self.finish_pass(self.fill_gaps(is_archive, &mut failures).await).await;
        }
    }

    /// Requests the lower blocks only once a peer has supplied the last. An error holds the peers that lack a block.
    fn fetch_descending(
        &self,
        gap: RangeInclusive<Height>,
    ) -> BoxStream<'_, Result<Box<FinalizedBlock>, BTreeSet<PublicKey>>> {
        let fetch_height = move |height| self.try_peers(usize::MAX, move |peer| self.fetch_block(peer, height));
        let last_block = stream::once(fetch_height(*gap.end()));
        let lower_blocks = stream::iter(gap.rev().take(MAX_BLOCKS_PER_GAP_PER_PASS).skip(1)).map(fetch_height);
        // A block can arrive before its child is inserted. The second request is checked against that child.
        let replace_unlinked = move |result: Result<Box<FinalizedBlock>, _>| async move {
            let finalized = result?;
            let (height, value) = (finalized.block.header.height, finalized.certificate.value);
            match self.call_ledger(move |ledger| check_link(ledger, height, &value)).await {
                Ok(()) => Ok(finalized),
                Err(_) => fetch_height(height).await,
            }
        };
        last_block.chain(lower_blocks.buffered(MAX_REQUESTS).then(replace_unlinked)).boxed()
    }

    /// `failures` is keyed by the last height of a gap.
    async fn fill_gaps(
        &self,
        is_archive: bool,
        failures: &mut BTreeMap<Height, FailedFetch>,
    ) -> Result<usize, StorageError> {
        let now_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        self.call_ledger(move |ledger| ledger.record_history_start(now_ms)).await?;
        let gaps = self.call_ledger(move |ledger| ledger.list_required_gaps(is_archive)).await?;
        self.ledger.set_unfetched_block_count(gaps.iter().map(|gap| gap.end() - gap.start() + 1).sum());
        failures.retain(|height, _| gaps.iter().any(|gap| gap.end() == height));
        let mut stored_count = 0;
        for gap in gaps.into_iter().rev() {
            if failures.get(gap.end()).is_none_or(|failure| failure.retry_time <= Instant::now()) {
                let result = self.fill_gap(gap, failures).await;
                stored_count += result.inspect_err(|error| tracing::warn!(%error, "backfill failed")).unwrap_or(0);
            }
        }
        let unavailable = failures.iter().filter(|(_, failure)| failure.is_unavailable).map(|(height, _)| *height);
        self.ledger.set_unavailable_heights(unavailable.collect());
        Ok(stored_count)
    }

    /// Fills from the top down, because the ledger checks each block against its child.
    async fn fill_gap(
        &self,
        gap: RangeInclusive<Height>,
        failures: &mut BTreeMap<Height, FailedFetch>,
    ) -> Result<usize, StorageError> {
        let (last_height, mut blocks) = (*gap.end(), self.fetch_descending(gap));
        let mut stored_count = 0;
        while let Some(result) = blocks.next().await {
            match result {
                Ok(finalized) => self.call_ledger(move |ledger| ledger.insert_block(&finalized)).await?,
                Err(absent_peers) => {
                    let retry_time = Instant::now() + RETRY_DELAY_PER_PEER * absent_peers.len() as u32;
                    let failure = FailedFetch { retry_time, is_unavailable: self.includes_every_source(&absent_peers) };
                    let (height, absent_peer_count) = (last_height - stored_count as u64, absent_peers.len());
                    if failures.insert(height, failure).is_none() {
                        tracing::info!(
                            height,
                            absent_peer_count,
                            "backfill has stalled, because no peer supplies this block"
                        );
                    }
                    break;
                }
            }
            stored_count += 1;
        }
        Ok(stored_count)
    }

    /// Whether `peers` holds every connected peer and every other active validator.
    fn includes_every_source(&self, peers: &BTreeSet<PublicKey>) -> bool {
        let membership = Arc::clone(&self.ledger.get_head().tip.registry.membership);
        let keys = peers.iter().copied().chain(self.ledger.get_node_key());
        let ids: BTreeSet<_> = keys.filter_map(|key| membership.find_by_key(&key)).collect();
        (0..).take(membership.validators.len()).all(|id| ids.contains(&id) || membership.get_active(id).is_none())
            && self.transport.list_peers().iter().all(|peer| peers.contains(peer))
    }

    async fn fetch_block(&self, peer: PublicKey, height: Height) -> Result<Box<FinalizedBlock>, Failure> {
        let mut finalized = request_block(&*self.transport, peer, height, HISTORY_TIMEOUT_MS).await?;
        // The certificate does not cover it, and unverified evidence must not be stored.
        finalized.proposal = None;
        let verifier = Arc::clone(&self.verifier);
        self.call_ledger(move |ledger| {
            let membership = read_membership(ledger, finalized.block.header.membership_epoch);
            let membership = membership.map_err(|error| Failure::Unavailable(error.to_string()))?;
            verify_block(membership.as_ref(), &*verifier, &finalized)?;
            check_link(ledger, height, &finalized.certificate.value).map(|()| finalized)
        })
        .await
    }
}

/// Fails if the ledger's chain has another value at `height`. Former keys can certify any block of their epoch.
fn check_link(ledger: &Ledger, height: Height, value: &Value) -> Result<(), Failure> {
    match ledger.read_finalized_value(height, false).map_err(|error| Failure::Unavailable(error.to_string()))? {
        Some(expected) if expected != *value => {
            Err(Failure::Invalid(format!("block {height} is not in this node's chain")))
        }
        _ => Ok(()),
    }
}
