//! Closes the gaps in the blocks that the node must hold (Y9).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, UNIX_EPOCH};

use futures_util::stream::BoxStream;
use futures_util::{StreamExt, future, stream};
use qledger_storage::{Ledger, StorageError};
use qledger_types::{FinalizedBlock, Height, PublicKey, SignatureVerifier, Value};
use tokio::time::Instant;

use super::{Backfill, BackfillProgress, MAX_REQUESTS};
use crate::Transport;
use crate::block_ranges::decode_range;
use crate::history::read_membership;
use crate::protocol::{Failure, MAX_LIST_BYTES, Request};
use crate::request_list::select_found_items;
use crate::transport::{HISTORY_TIMEOUT_MS, decode_block, request_block};
use crate::trust::verify_block;

const MAX_BLOCKS_PER_GAP_PER_PASS: usize = 256;
const MAX_BLOCKS_PER_LIST: usize = MAX_BLOCKS_PER_GAP_PER_PASS / MAX_REQUESTS;
/// A block that no peer supplied is requested again after this time for each peer that lacked it.
const RETRY_DELAY_PER_PEER: Duration = Duration::from_millis(250);

struct FailedFetch {
    retry_time: Instant,
    is_unavailable: bool,
    /// Stays true when a validator disconnects, which must not make every node with this gap unready.
    was_unavailable: bool,
}

struct BlockTaskState {
    /// By the last height of a gap.
    failures: BTreeMap<Height, FailedFetch>,
    /// The blocks to request in one list: about `MAX_LIST_BYTES`, by the sizes of the latest ones.
    list_length: usize,
}

impl<T: Transport> Backfill<T> {
    pub(super) async fn run_block_task(&self, is_archive: bool, progress: &BackfillProgress) {
        let mut state = BlockTaskState { failures: BTreeMap::new(), list_length: 1 };
        loop {
            self.finish_pass(self.fill_gaps(is_archive, &mut state, progress).await).await;
        }
    }

    /// Yields the blocks at `heights` in order. An error holds the peers that lack a block.
    async fn fetch_blocks(
        &self,
        heights: Vec<Height>,
        list_length: usize,
    ) -> BoxStream<'_, Result<Box<FinalizedBlock>, BTreeSet<PublicKey>>> {
        let lists = heights.chunks(list_length).filter(|heights| heights.len() > 1);
        let lists = future::join_all(lists.map(|heights| self.prefetch_blocks(heights))).await;
        let mut prefetched: BTreeMap<_, _> = lists.into_iter().flatten().collect();
        let fetch_height = move |height| self.try_peers(usize::MAX, move |peer| self.fetch_block(peer, height));
        let blocks = stream::iter(heights).map(move |height| match prefetched.remove(&height) {
            Some(finalized) => future::Either::Left(future::ok(finalized)),
            None => future::Either::Right(fetch_height(height)),
        });
        // A block can arrive before its child is inserted. The second request is checked against that child.
        let replace_unlinked = move |result: Result<Box<FinalizedBlock>, _>| async move {
            let finalized = result?;
            let (height, value) = (finalized.block.header.height, finalized.certificate.value);
            match self.call_ledger(move |ledger| check_link(ledger, height, &value)).await {
                Ok(()) => Ok(finalized),
                Err(_) => fetch_height(height).await,
            }
        };
        blocks.buffered(MAX_REQUESTS).then(replace_unlinked).boxed()
    }

    /// Omits the blocks that no peer supplies or that have several ranges, and those beyond a limit on its memory.
    async fn prefetch_blocks(&self, heights: &[Height]) -> BTreeMap<Height, Box<FinalizedBlock>> {
        let (mut blocks, mut byte_count) = (BTreeMap::new(), 0);
        while byte_count < 2 * MAX_LIST_BYTES {
            let missing: Vec<_> = heights.iter().copied().filter(|height| !blocks.contains_key(height)).collect();
            if missing.is_empty() {
                break;
            }
            let Ok(received) = self.try_peers(usize::MAX, |peer| self.fetch_block_list(peer, &missing)).await else {
                break;
            };
            for finalized in received.into_iter().flatten() {
                let Some(finalized) = finalized else { return blocks };
                byte_count += count_block_bytes(&finalized);
                blocks.insert(finalized.block.header.height, finalized);
            }
        }
        blocks
    }

    async fn fill_gaps(
        &self,
        is_archive: bool,
        state: &mut BlockTaskState,
        progress: &BackfillProgress,
    ) -> Result<usize, StorageError> {
        let now_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        self.call_ledger(move |ledger| ledger.record_history_start(now_ms)).await?;
        let gaps = self.call_ledger(move |ledger| ledger.list_required_gaps(is_archive)).await?;
        self.ledger.set_unfetched_block_count(gaps.iter().map(|gap| gap.end() - gap.start() + 1).sum());
        state.failures.retain(|height, _| gaps.iter().any(|gap| gap.end() == height));
        if gaps.is_empty() {
            self.record_progress(true);
        }
        let mut stored_count = 0;
        for gap in gaps.iter().rev().cloned() {
            if state.failures.get(gap.end()).is_none_or(|failure| failure.retry_time <= Instant::now()) {
                let result = self.fill_gap(gap, state).await;
                stored_count += result.inspect_err(|error| tracing::warn!(%error, "backfill failed")).unwrap_or(0);
            }
        }
        let unavailable = state.failures.iter().filter(|(_, failure)| failure.is_unavailable);
        self.ledger.set_unavailable_heights(unavailable.map(|(height, _)| *height).collect());
        let was_unavailable = |height| state.failures.get(height).is_some_and(|failure| failure.was_unavailable);
        let has_stalled = self.record_progress(stored_count > 0);
        let is_finished = stored_count == 0 && (has_stalled || gaps.iter().all(|gap| was_unavailable(gap.end())));
        progress.has_available_blocks.store(is_finished, Ordering::SeqCst);
        Ok(stored_count)
    }

    /// Fills from the top down, because the ledger checks each block against its child. Requests the lower blocks only
    /// once a peer has supplied the last.
    async fn fill_gap(&self, gap: RangeInclusive<Height>, state: &mut BlockTaskState) -> Result<usize, StorageError> {
        let (last_height, mut heights) = (*gap.end(), gap.rev().take(MAX_BLOCKS_PER_GAP_PER_PASS));
        let mut stored_count = 0;
        loop {
            let window_length = if stored_count == 0 { 1 } else { MAX_REQUESTS * state.list_length };
            let window: Vec<_> = heights.by_ref().take(window_length).collect();
            let (block_count, mut byte_count) = (window.len(), 0);
            if block_count == 0 {
                return Ok(stored_count);
            }
            let mut blocks = self.fetch_blocks(window, state.list_length).await;
            while let Some(result) = blocks.next().await {
                match result {
                    Ok(finalized) => {
                        let insert_block = move |ledger: &Ledger| {
                            ledger.insert_block(&finalized).map(|()| count_block_bytes(&finalized))
                        };
                        byte_count += self.call_ledger(insert_block).await?;
                        stored_count += 1;
                    }
                    Err(absent_peers) => {
                        self.record_failure(last_height - stored_count as u64, &absent_peers, &mut state.failures);
                        return Ok(stored_count);
                    }
                }
            }
            if block_count > 1 {
                state.list_length = (MAX_LIST_BYTES * block_count / byte_count).clamp(1, MAX_BLOCKS_PER_LIST);
            }
        }
    }

    fn record_failure(
        &self,
        height: Height,
        absent_peers: &BTreeSet<PublicKey>,
        failures: &mut BTreeMap<Height, FailedFetch>,
    ) {
        let (absent_peer_count, is_unavailable) = (absent_peers.len(), self.includes_every_source(absent_peers));
        let retry_time = Instant::now() + RETRY_DELAY_PER_PEER * absent_peer_count as u32;
        let was_unavailable = is_unavailable || failures.get(&height).is_some_and(|failure| failure.was_unavailable);
        if failures.insert(height, FailedFetch { retry_time, is_unavailable, was_unavailable }).is_none() {
            tracing::info!(height, absent_peer_count, "backfill has stalled, because no peer supplies this block");
        }
    }

    async fn fetch_block(&self, peer: PublicKey, height: Height) -> Result<Box<FinalizedBlock>, Failure> {
        let finalized = request_block(&*self.transport, peer, height, HISTORY_TIMEOUT_MS).await?;
        let verifier = Arc::clone(&self.verifier);
        self.call_ledger(move |ledger| verify_past_block(ledger, &*verifier, finalized)).await
    }

    /// An item is `None` if the peer did not supply it, and `Some(None)` if the block has several ranges.
    async fn fetch_block_list(
        &self,
        peer: PublicKey,
        heights: &[Height],
    ) -> Result<Vec<Option<Option<Box<FinalizedBlock>>>>, Failure> {
        let requests: Vec<_> = heights.iter().map(|&height| Request::Block { height, index: 0 }).collect();
        let payloads = self.list_limit.request_payloads(&*self.transport, peer, &requests).await?;
        let (verifier, heights) = (Arc::clone(&self.verifier), heights.to_vec());
        self.call_ledger(move |ledger| {
            let results = payloads.into_iter().zip(heights).map(|(payload, height)| {
                let (block_length, range) = decode_range(&payload?, 0)?;
                let verify_range = || verify_past_block(ledger, &*verifier, decode_block(&range, height)?);
                (block_length == range.len()).then(verify_range).transpose()
            });
            select_found_items(results.collect())
        })
        .await
    }
}

fn count_block_bytes(finalized: &FinalizedBlock) -> usize {
    borsh::object_length(finalized).unwrap_or(MAX_LIST_BYTES)
}

fn verify_past_block(
    ledger: &Ledger,
    verifier: &dyn SignatureVerifier,
    mut finalized: Box<FinalizedBlock>,
) -> Result<Box<FinalizedBlock>, Failure> {
    // The certificate does not cover it, and unverified evidence must not be stored.
    finalized.proposal = None;
    let membership = read_membership(ledger, finalized.block.header.membership_epoch);
    let membership = membership.map_err(|error| Failure::Unavailable(error.to_string()))?;
    verify_block(membership.as_ref(), verifier, &finalized)?;
    check_link(ledger, finalized.block.header.height, &finalized.certificate.value).map(|()| finalized)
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
