//! Limits the chunks of a batch that are in flight to what the client's link transfers before their timeouts (K31).

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesOrdered;
use tokio::time::Instant;

use crate::{Client, TransactionOutcome};

const MAX_CONCURRENT_CHUNKS: usize = 16;
/// Far below a request's timeout, because hedged copies share the link.
const TARGET_TRANSFER_DURATION: Duration = Duration::from_secs(4);

/// How many chunks may be in flight. It never shrinks, so that a failover or a halt does not slow the rest of a batch.
pub struct ChunkWindow {
    start: Instant,
    target_duration: Duration,
    completed_count: u32,
    size: usize,
    max_size: usize,
}

impl ChunkWindow {
    pub fn get_size(&self) -> usize {
        self.size
    }

    /// Grows the window to the chunks that complete in `target_duration`, at the average rate since `start`.
    pub fn record_completion(&mut self) {
        self.completed_count += 1;
        let chunk_count = (self.target_duration * self.completed_count).div_duration_f64(self.start.elapsed());
        self.size = (chunk_count as usize).clamp(self.size, self.max_size);
    }
}

impl Client {
    /// A window of one chunk, for a batch that starts now. `max_size` must be positive.
    pub fn create_chunk_window(&self, max_size: usize) -> ChunkWindow {
        let target_duration = TARGET_TRANSFER_DURATION + self.node_set.get_block_interval() * 2;
        ChunkWindow { start: Instant::now(), target_duration, completed_count: 0, size: 1, max_size }
    }

    /// Returns the outcomes of all `chunks`, in order.
    pub(crate) async fn run_chunks<F: Future<Output = Vec<TransactionOutcome>>>(
        &self,
        chunks: Vec<F>,
    ) -> Vec<TransactionOutcome> {
        let mut window = self.create_chunk_window(MAX_CONCURRENT_CHUNKS);
        let (mut chunks, mut running, mut outcomes) = (chunks.into_iter(), FuturesOrdered::new(), Vec::new());
        loop {
            running.extend(chunks.by_ref().take(window.size - running.len()));
            let Some(chunk_outcomes) = running.next().await else { return outcomes };
            window.record_completion();
            // Otherwise an outage would cost one timeout for each chunk.
            if chunk_outcomes.iter().all(|outcome| matches!(outcome, TransactionOutcome::Unknown { .. })) {
                window.size = window.max_size;
            }
            outcomes.extend(chunk_outcomes);
        }
    }
}
