//! Transfers a block or a manifest in ranges, so that no response is large (Y13).

use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use qledger_storage::StorageError;
use qledger_types::{Height, PublicKey};
use tokio::time::Instant;

use crate::TransferBudget;
use crate::protocol::{BLOCK_RANGE_BYTES, Failure, MAX_BLOCK_BYTES, MAX_MANIFEST_BYTES, Request, encode_block_range};
use crate::transport::{HISTORY_TIMEOUT_MS, Transport, request_payload};

/// Overlaps the round trips of a block's ranges.
const MAX_RANGES_IN_FLIGHT: usize = 4;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const MAX_CACHE_BYTES: usize = 4 * MAX_BLOCK_BYTES;
const CACHE_IDLE_TIMEOUT: Duration = Duration::from_millis(HISTORY_TIMEOUT_MS);

struct CachedBlock {
    height: Height,
    bytes: Bytes,
    last_use_time: Instant,
}

/// The encoded blocks of several ranges, most recently used first.
#[derive(Default)]
pub(crate) struct BlockCache(Mutex<Vec<CachedBlock>>);

impl BlockCache {
    /// Returns the payload for range `index`. Calls `read_block` only if `height` is not cached.
    pub(crate) fn read_range(
        &self,
        height: Height,
        index: u32,
        read_block: impl FnOnce() -> Result<Option<Vec<u8>>, StorageError>,
    ) -> Result<Option<Vec<u8>>, StorageError> {
        let cached = self.0.lock().iter().find(|block| block.height == height).map(|block| block.bytes.clone());
        let bytes = match cached {
            Some(bytes) => bytes,
            // A boxed slice has no spare capacity, so its length is its memory.
            None => match read_block()? {
                Some(bytes) => bytes.into_boxed_slice().into(),
                None => return Ok(None),
            },
        };
        if bytes.len() > BLOCK_RANGE_BYTES {
            let (mut blocks, mut byte_count) = (self.0.lock(), 0);
            blocks.retain(|block| block.height != height);
            blocks.insert(0, CachedBlock { height, bytes: bytes.clone(), last_use_time: Instant::now() });
            blocks.retain(|block| {
                byte_count += block.bytes.len();
                byte_count <= MAX_CACHE_BYTES
            });
        }
        Ok(encode_block_range(&bytes, index))
    }

    pub(crate) fn release_idle_blocks(&self) {
        self.0.lock().retain(|block| block.last_use_time.elapsed() < CACHE_IDLE_TIMEOUT);
    }
}

/// Returns the block's length and the bytes of range `index`.
pub(crate) fn decode_range(payload: &Bytes, index: u32) -> Result<(usize, Bytes), Failure> {
    let prefix = payload.first_chunk().ok_or_else(|| Failure::from_invalid("the range has no block length"))?;
    let (block_length, range) = (u32::from_le_bytes(*prefix) as usize, payload.slice(prefix.len()..));
    match block_length.saturating_sub(index as usize * BLOCK_RANGE_BYTES).min(BLOCK_RANGE_BYTES) {
        expected if expected == range.len() => Ok((block_length, range)),
        expected => Err(Failure::Invalid(format!("range {index} has {} bytes, expected {expected}", range.len()))),
    }
}

/// Returns the encoded block that `peer` holds at `height`. `timeout_ms` applies to each range.
pub async fn request_block_bytes(
    transport: &impl Transport,
    peer: PublicKey,
    height: Height,
    timeout_ms: u64,
) -> Result<Bytes, Failure> {
    let source = RangeSource { transport, peer, timeout_ms, build_request: |index| Request::Block { height, index } };
    let own_budget = TransferBudget::default();
    let budget = transport.get_transfer_budget(height).unwrap_or(&own_budget);
    let first =
        budget.reserve_bytes(BLOCK_RANGE_BYTES).await.receive_bytes(BLOCK_RANGE_BYTES, source.request_range(0)).await?;
    source.request_remaining_ranges(first, transport.get_max_block_bytes(peer, height), budget).await
}

/// Returns the encoded manifest of the checkpoint at `height`. Its first range takes nothing from `budget`, so that
/// stalling peers cannot delay a manifest of one range.
pub(crate) async fn request_manifest_bytes(
    transport: &impl Transport,
    peer: PublicKey,
    height: Height,
    timeout_ms: u64,
    budget: &TransferBudget,
) -> Result<Bytes, Failure> {
    let source =
        RangeSource { transport, peer, timeout_ms, build_request: |index| Request::Manifest { height, index } };
    source.request_remaining_ranges(source.request_range(0).await?, MAX_MANIFEST_BYTES, budget).await
}

struct RangeSource<'a, T, F> {
    transport: &'a T,
    peer: PublicKey,
    timeout_ms: u64,
    build_request: F,
}

impl<T: Transport, F: Fn(u32) -> Request + Sync> RangeSource<'_, T, F> {
    async fn request_range(&self, index: u32) -> Result<(usize, Bytes), Failure> {
        let Self { transport, peer, timeout_ms, .. } = *self;
        let retry_range = async {
            loop {
                match request_payload(transport, peer, (self.build_request)(index), timeout_ms).await {
                    // A `Busy` response must not discard the ranges that have arrived.
                    Err(Failure::Unavailable(_)) if index > 0 && transport.list_peers().contains(&peer) => {
                        tokio::time::sleep(RETRY_INTERVAL).await;
                    }
                    result => return decode_range(&result?, index),
                }
            }
        };
        let result = tokio::time::timeout(Duration::from_millis(timeout_ms), retry_range).await;
        result.map_err(|_| Failure::Timeout(timeout_ms))?
    }

    async fn request_remaining_ranges(
        &self,
        (total_length, first_range): (usize, Bytes),
        limit: usize,
        budget: &TransferBudget,
    ) -> Result<Bytes, Failure> {
        // Not `Invalid`: an honest peer's block can exceed a limit below `MAX_BLOCK_BYTES`.
        if total_length > limit {
            return Err(Failure::Unavailable(format!("the item has {total_length} bytes, and the limit is {limit}")));
        }
        if total_length == first_range.len() {
            return Ok(first_range);
        }
        let mut reservation = budget.reserve_bytes(total_length - first_range.len()).await;
        let mut bytes = Vec::from(first_range);
        let indexes = stream::iter(1..total_length.div_ceil(BLOCK_RANGE_BYTES) as u32);
        let mut ranges = indexes.map(|index| self.request_range(index)).buffered(MAX_RANGES_IN_FLIGHT).boxed();
        while let Some((length, range)) =
            reservation.receive_bytes(BLOCK_RANGE_BYTES, ranges.next()).await.transpose()?
        {
            // Not `Invalid`: a repair can replace the peer's copy by one with another certificate.
            if length != total_length {
                return Err(Failure::Unavailable(format!("the length changed from {total_length} to {length}")));
            }
            bytes.extend_from_slice(&range);
        }
        Ok(bytes.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn large_block_is_read_once_until_it_is_evicted_or_idle() {
        let cache = BlockCache::default();
        let is_cached = |height, length| {
            let mut is_hit = true;
            let read_block = || {
                is_hit = false;
                Ok(Some(vec![0; length]))
            };
            assert!(cache.read_range(height, 0, read_block).unwrap().is_some());
            is_hit
        };
        assert_eq!([9, 9].map(|height| is_cached(height, BLOCK_RANGE_BYTES)), [false, false]);
        let hits = [1, 2, 3, 4, 1, 5, 1, 2].map(|height| is_cached(height, MAX_BLOCK_BYTES));
        assert_eq!(hits, [false, false, false, false, true, false, true, false]);
        tokio::time::advance(CACHE_IDLE_TIMEOUT).await;
        assert!(is_cached(1, MAX_BLOCK_BYTES));
        cache.release_idle_blocks();
        assert_eq!([1, 2].map(|height| is_cached(height, MAX_BLOCK_BYTES)), [true, false]);
    }
}
