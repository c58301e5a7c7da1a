//! Transfers a block in ranges, so that no response is large (Y13).

use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use qledger_storage::StorageError;
use qledger_types::{Height, PublicKey};
use tokio::time::Instant;

use crate::TransferBudget;
use crate::protocol::{BLOCK_RANGE_BYTES, Failure, MAX_BLOCK_BYTES, Request, encode_block_range};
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
    let retry_range = |index| async move {
        loop {
            match request_payload(transport, peer, Request::Block { height, index }, timeout_ms).await {
                // A `Busy` response must not discard the ranges that have arrived.
                Err(Failure::Unavailable(_)) if index > 0 && transport.list_peers().contains(&peer) => {
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
                result => return decode_range(&result?, index),
            }
        }
    };
    let request_range = |index| async move {
        let result = tokio::time::timeout(Duration::from_millis(timeout_ms), retry_range(index)).await;
        result.map_err(|_| Failure::Timeout(timeout_ms))?
    };
    let own_budget = TransferBudget::default();
    let budget = transport.get_transfer_budget(height).unwrap_or(&own_budget);
    let (block_length, first_range) =
        budget.reserve_bytes(BLOCK_RANGE_BYTES).await.receive_bytes(BLOCK_RANGE_BYTES, request_range(0)).await?;
    let limit = transport.get_max_block_bytes(peer, height);
    // Not `Invalid`: an honest peer's block can exceed a limit below `MAX_BLOCK_BYTES`.
    if block_length > limit {
        return Err(Failure::Unavailable(format!("the block has {block_length} bytes, and the limit is {limit}")));
    }
    if block_length == first_range.len() {
        return Ok(first_range);
    }
    let mut reservation = budget.reserve_bytes(block_length - first_range.len()).await;
    let mut block = Vec::from(first_range);
    let indexes = stream::iter(1..block_length.div_ceil(BLOCK_RANGE_BYTES) as u32);
    let mut ranges = indexes.map(request_range).buffered(MAX_RANGES_IN_FLIGHT).boxed();
    while let Some((length, range)) = reservation.receive_bytes(BLOCK_RANGE_BYTES, ranges.next()).await.transpose()? {
        // Not `Invalid`: a repair can replace the peer's copy by one with another certificate.
        if length != block_length {
            return Err(Failure::Unavailable(format!("the block length changed from {block_length} to {length}")));
        }
        block.extend_from_slice(&range);
    }
    Ok(block.into())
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
