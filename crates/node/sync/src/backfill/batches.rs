//! Fetches the missing batches of stored blocks (Y9).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, future, stream};
use parking_lot::Mutex;
use qledger_storage::{MissingBatches, StorageError};
use qledger_types::{Batch, Hash, Height, PublicKey, SignatureVerifier};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::{Backfill, MAX_REQUESTS, MIN_IDLE_INTERVAL};
use crate::Transport;
use crate::protocol::{Failure, MAX_LIST_BYTES, Request, decode_payload};
use crate::transport::{HISTORY_TIMEOUT_MS, request_payload, run_blocking};

const RECENT_HEIGHTS: u64 = 256;
const MAX_BLOCKS_PER_PASS: usize = 1024;
/// Peers tried for one lane's batches in one pass.
const MAX_ATTEMPTS: usize = 8;
const INSERT_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub(super) enum BatchScope {
    /// From `RECENT_HEIGHTS` below the head on.
    Recent,
    Old,
}

impl<T: Transport> Backfill<T> {
    /// Visits the incomplete blocks of `scope` in ascending cycles, so that none is retried before the others were tried.
    pub(super) async fn run_batch_task(&self, scope: BatchScope) {
        let permits = Semaphore::new(MAX_REQUESTS);
        for cycle_index in 0.. {
            let boundary = self.ledger.get_height().saturating_sub(RECENT_HEIGHTS);
            let mut remaining = match scope {
                BatchScope::Recent => boundary..Height::MAX,
                BatchScope::Old => 0..boundary,
            };
            let (mut stored_count, mut is_complete) = (0, true);
            loop {
                let incomplete = self.ledger.list_incomplete_heights().into_iter();
                let heights =
                    incomplete.flat_map(|range| range.start.max(remaining.start)..range.end.min(remaining.end));
                let heights: Vec<_> = heights.take(MAX_BLOCKS_PER_PASS).collect();
                let Some(last_height) = heights.last() else { break };
                (remaining.start, is_complete) = (last_height + 1, false);
                let results = stream::iter(heights).map(|height| self.fill_block(height, cycle_index, &permits));
                let mut results = results.buffer_unordered(MAX_REQUESTS).boxed();
                while let Some(result) = results.next().await {
                    stored_count += result.inspect_err(|error| tracing::warn!(%error, "backfill failed")).unwrap_or(0);
                }
            }
            if is_complete {
                tokio::time::sleep(MIN_IDLE_INTERVAL).await;
            } else {
                self.finish_pass(Ok(stored_count)).await;
            }
        }
    }

    /// Returns the number of responses that it stored.
    async fn fill_block(&self, height: Height, cycle_index: usize, permits: &Semaphore) -> Result<usize, StorageError> {
        let find_missing = || self.call_ledger(move |ledger| ledger.find_missing_batches(height));
        let mut ranges = find_missing().await?;
        if ranges.is_none()
            && let Some(sequences) = self.fetch_parent_sequences(height).await
        {
            self.call_ledger(move |ledger| ledger.insert_parent_sequences(height, &sequences)).await?;
            ranges = find_missing().await?;
        }
        let Some(mut ranges) = ranges.filter(|ranges| !ranges.is_empty()) else { return Ok(0) };
        // Peers prune whole blocks, so one lane is the probe for all. Each cycle probes another.
        if self.fill_range(ranges.swap_remove(cycle_index % ranges.len()), permits).await? == 0 {
            return Ok(0);
        }
        let counts = stream::iter(ranges).map(|range| self.fill_range(range, permits)).buffer_unordered(MAX_REQUESTS);
        counts.boxed().try_fold(1, |sum, count| future::ok(sum + count)).await
    }

    async fn fill_range(&self, range: MissingBatches, permits: &Semaphore) -> Result<usize, StorageError> {
        let _permit = permits.acquire().await;
        let (height, mut hash, mut count, mut stored_count) = (range.height, range.tip.hash, range.count, 0);
        while count > 0 {
            // Each insertion writes the block's whole manifest, so short responses are stored together.
            let (mut batches, mut byte_count, start_time) = (Vec::new(), 0, Instant::now());
            let mut has_failed = false;
            while count > 0 && byte_count < MAX_LIST_BYTES && start_time.elapsed() < INSERT_INTERVAL {
                let fetch = move |peer| self.fetch_batches(peer, height, hash, count);
                let Ok(received) = self.try_peers(MAX_ATTEMPTS, fetch).await else {
                    has_failed = true;
                    break;
                };
                (hash, count) = (received[received.len() - 1].get_header().parent, count - received.len() as u64);
                byte_count += received.iter().map(|batch| size_of_val(batch.get_transactions())).sum::<usize>();
                batches.extend(received);
                stored_count += 1;
            }
            if !batches.is_empty() {
                self.call_ledger(move |ledger| ledger.insert_batches(height, &batches)).await?;
            }
            if has_failed {
                break;
            }
        }
        Ok(stored_count)
    }

    /// No stored hash covers the result, so validators with a third of the stake must agree on it: one is honest.
    async fn fetch_parent_sequences(&self, height: Height) -> Option<Vec<u64>> {
        let membership = &Arc::clone(&self.ledger.get_head().tip.registry.membership);
        let answers = &Mutex::new(BTreeMap::new());
        let fetch = |peer| async move {
            let id = membership.find_by_key(&peer).ok_or(Failure::Absent)?;
            let stake = membership.get_active(id).ok_or(Failure::Absent)?.stake;
            let request = Request::ParentSequences { height };
            let payload = request_payload(&*self.transport, peer, request, HISTORY_TIMEOUT_MS).await?;
            let sequences: Vec<u64> = decode_payload(&payload)?;
            if sequences.len() > membership.validators.len() {
                return Err(Failure::Invalid(format!("it holds {} sequence numbers", sequences.len())));
            }
            let mut answers = answers.lock();
            answers.insert(id, (sequences.clone(), u128::from(stake)));
            let agreeing_stake: u128 =
                answers.values().filter(|(other, _)| *other == sequences).map(|(_, stake)| stake).sum();
            let is_attested = 3 * agreeing_stake >= u128::from(membership.sum_stake());
            is_attested.then_some(sequences).ok_or_else(|| Failure::Unavailable("too little stake agrees".into()))
        };
        self.try_peers(usize::MAX, fetch).await.ok()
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
