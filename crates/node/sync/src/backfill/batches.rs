//! Fetches the missing batches of stored blocks (Y9).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use qledger_storage::{MissingBatches, StorageError};
use qledger_types::{Batch, Hash, Height, LaneTip, PublicKey, SignatureVerifier};
use tokio::time::Instant;

use super::{Backfill, BackfillProgress, MAX_REQUESTS, MIN_IDLE_INTERVAL};
use crate::Transport;
use crate::protocol::{Failure, MAX_LIST_BYTES, Request, decode_payload};
use crate::request_list::{MAX_LIST_REQUESTS, select_found_items};
use crate::transport::{HISTORY_TIMEOUT_MS, request_payload, run_blocking};

pub(super) const RECENT_HEIGHTS: u64 = 256;
const MAX_BLOCKS_PER_PASS: usize = 1024;
/// The blocks whose lanes share request lists.
const MAX_BLOCKS_PER_GROUP: usize = 64;
/// Peers tried for one list in one cycle.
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
    pub(super) async fn run_batch_task(&self, scope: BatchScope, progress: &BackfillProgress) {
        loop {
            // A cycle ends at the current head, because one that followed the chain would repeat no failed block.
            let head_height = self.ledger.get_height();
            let boundary = head_height.saturating_sub(RECENT_HEIGHTS);
            let scope_heights = match scope {
                BatchScope::Recent => boundary..head_height + 1,
                BatchScope::Old => 0..boundary,
            };
            let (mut remaining, mut stored_count, mut is_complete) = (scope_heights, 0, true);
            loop {
                let incomplete = self.ledger.list_incomplete_heights().into_iter();
                let heights =
                    incomplete.flat_map(|range| range.start.max(remaining.start)..range.end.min(remaining.end));
                let heights: Vec<_> = heights.take(MAX_BLOCKS_PER_PASS).collect();
                let Some(last_height) = heights.last() else { break };
                (remaining.start, is_complete) = (last_height + 1, false);
                let group_length = heights.len().div_ceil(MAX_REQUESTS).min(MAX_BLOCKS_PER_GROUP);
                let groups: Vec<_> = heights.chunks(group_length).map(<[_]>::to_vec).collect();
                let counts = stream::iter(groups).map(|heights| self.fill_blocks(heights, progress));
                let mut counts = counts.buffer_unordered(MAX_REQUESTS).boxed();
                while let Some(count) = counts.next().await {
                    stored_count += count;
                }
            }
            if is_complete {
                self.record_progress(true);
                tokio::time::sleep(MIN_IDLE_INTERVAL).await;
            } else {
                self.finish_pass(Ok(stored_count)).await;
            }
        }
    }

    /// Returns the number of insertions.
    async fn fill_blocks(&self, heights: Vec<Height>, progress: &BackfillProgress) -> usize {
        let (mut ranges, mut unavailable_heights) = (VecDeque::new(), Vec::new());
        for &height in &heights {
            match self.find_missing_ranges(height).await {
                Ok(Ok(missing)) => ranges.extend(missing),
                Ok(Err(absent_peers)) if self.includes_every_source(&absent_peers) => unavailable_heights.push(height),
                Ok(Err(_)) => {}
                Err(error) => tracing::warn!(%error, "backfill failed"),
            }
        }
        let stored_heights = self.fill_ranges(ranges, &mut unavailable_heights).await;
        self.ledger.record_unavailable_batches(&heights, &unavailable_heights);
        if self.record_progress(!stored_heights.is_empty()) {
            unavailable_heights = heights;
        }
        let mut unavailable = progress.unavailable_batch_heights.lock();
        // A peer has appeared that may hold the others too.
        if stored_heights.iter().any(|height| unavailable.contains(height)) {
            unavailable.clear();
        }
        unavailable.extend(unavailable_heights.into_iter().map(|height| height..height + 1));
        stored_heights.len()
    }

    /// The inner error holds the peers that lack the block's parent sequences.
    async fn find_missing_ranges(
        &self,
        height: Height,
    ) -> Result<Result<Vec<MissingBatches>, BTreeSet<PublicKey>>, StorageError> {
        let find_missing = || self.call_ledger(move |ledger| ledger.find_missing_batches(height));
        if let Some(ranges) = find_missing().await? {
            return Ok(Ok(ranges));
        }
        match self.fetch_parent_sequences(height).await {
            Ok(sequences) => self.call_ledger(move |ledger| ledger.insert_parent_sequences(height, &sequences)).await?,
            Err(absent_peers) => return Ok(Err(absent_peers)),
        }
        Ok(Ok(find_missing().await?.unwrap_or_default()))
    }

    /// Returns the height of each insertion, and adds those that every source lacks to `unavailable_heights`.
    async fn fill_ranges(
        &self,
        mut ranges: VecDeque<MissingBatches>,
        unavailable_heights: &mut Vec<Height>,
    ) -> Vec<Height> {
        let mut stored_heights = Vec::new();
        while !ranges.is_empty() {
            // Each insertion writes the block's whole manifest, so short responses are stored together.
            let (mut received, mut byte_count, start_time) = (BTreeMap::<_, Vec<_>>::new(), 0, Instant::now());
            while !ranges.is_empty() && byte_count < MAX_LIST_BYTES && start_time.elapsed() < INSERT_INTERVAL {
                for (height, batches) in self.fetch_next_ranges(&mut ranges, unavailable_heights).await {
                    byte_count += batches.iter().map(|batch| size_of_val(batch.get_transactions())).sum::<usize>();
                    received.entry(height).or_default().extend(batches);
                }
            }
            for (height, batches) in received {
                match self.call_ledger(move |ledger| ledger.insert_batches(height, &batches)).await {
                    Ok(()) => stored_heights.push(height),
                    Err(error) => tracing::warn!(%error, "backfill failed"),
                }
            }
        }
        stored_heights
    }

    /// Requests the first of `ranges`. Removes from them what it returns, or else those that no peer supplies.
    async fn fetch_next_ranges(
        &self,
        ranges: &mut VecDeque<MissingBatches>,
        unavailable_heights: &mut Vec<Height>,
    ) -> Vec<(Height, Vec<Arc<Batch>>)> {
        let list: &Vec<_> = &ranges.iter().take(MAX_LIST_REQUESTS).copied().collect();
        let min_answered_count = &AtomicUsize::new(list.len());
        let fetch = |peer| async move {
            let results = self.fetch_batch_list(peer, list).await?;
            min_answered_count.fetch_min(results.len(), Ordering::Relaxed);
            select_found_items(results)
        };
        let items = match self.try_peers(MAX_ATTEMPTS, fetch).await {
            Ok(items) => items,
            Err(absent_peers) => {
                let failed = ranges.drain(..min_answered_count.load(Ordering::Relaxed));
                if self.includes_every_source(&absent_peers) {
                    unavailable_heights.extend(failed.map(|range| range.height));
                }
                return Vec::new();
            }
        };
        let mut received = Vec::new();
        ranges.drain(..items.len());
        for (batches, range) in items.into_iter().zip(list).rev() {
            let Some(batches) = batches else {
                // Behind the others, so that every list does not repeat it.
                ranges.push_back(*range);
                continue;
            };
            let (hash, count) = (batches[batches.len() - 1].get_header().parent, batches.len() as u64);
            if count < range.count {
                let tip = LaneTip { sequence: range.tip.sequence - count, hash };
                ranges.push_front(MissingBatches { tip, count: range.count - count, ..*range });
            }
            received.push((range.height, batches));
        }
        received
    }

    /// No stored hash covers the result, so validators with a third of the stake must agree on it: one is honest.
    async fn fetch_parent_sequences(&self, height: Height) -> Result<Vec<u64>, BTreeSet<PublicKey>> {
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
        self.try_peers(usize::MAX, fetch).await
    }

    /// Returns the results for a non-empty prefix of `ranges`.
    async fn fetch_batch_list(
        &self,
        peer: PublicKey,
        ranges: &[MissingBatches],
    ) -> Result<Vec<Result<Vec<Arc<Batch>>, Failure>>, Failure> {
        let build_request = |range: &MissingBatches| Request::Batches {
            height: range.height,
            hash: range.tip.hash,
            count: range.count,
        };
        let requests: Vec<_> = ranges.iter().map(build_request).collect();
        let payloads = self.list_limit.request_payloads(&*self.transport, peer, &requests).await?;
        let (verifier, ranges) = (Arc::clone(&self.verifier), ranges.to_vec());
        Ok(run_blocking(move || {
            let results = payloads.into_iter().zip(ranges).map(|(payload, range)| {
                verify_batches(decode_payload(&payload?)?, range.tip.hash, range.count, &*verifier)
            });
            results.collect()
        })
        .await)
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
