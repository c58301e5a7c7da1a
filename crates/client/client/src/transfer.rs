//! Limits the time, the size and the concurrency of the requests to one node (K27).

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use reqwest::{RequestBuilder, Response, Version};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use crate::{ClientError, RawClient};

/// Above the transactions of the largest block (92 MB).
const MAX_RESPONSE_BYTES: usize = 128 << 20;
/// Receiving this many bytes extends a request's timeout by one second.
const MIN_BYTES_PER_SECOND: u32 = 64 << 10;

/// What the clones of a [`RawClient`] share.
#[derive(Default)]
pub(crate) struct Transfers {
    /// Over HTTP/1.1 each open read has its own connection.
    read_permits: Option<Semaphore>,
    is_multiplexed: AtomicBool,
    received_byte_count: AtomicU64,
}

impl RawClient {
    pub(crate) fn with_read_limit(mut self, max_open_reads: usize) -> Self {
        self.transfers =
            Arc::new(Transfers { read_permits: Some(Semaphore::new(max_open_reads)), ..Default::default() });
        self
    }

    /// The total size of the response bodies so far, including incomplete ones.
    pub(crate) fn count_received_bytes(&self) -> u64 {
        self.transfers.received_byte_count.load(Ordering::Relaxed)
    }

    /// Like [`Self::read_response`], but first waits until the limit of open reads permits it. A long poll is exempt.
    pub(crate) async fn read_within_limit(
        &self,
        request: RequestBuilder,
        wait: Duration,
    ) -> Result<Vec<u8>, ClientError> {
        let Transfers { read_permits, is_multiplexed, .. } = &*self.transfers;
        if read_permits.is_none() || is_multiplexed.load(Ordering::Relaxed) || !wait.is_zero() {
            return self.read_response(request, wait).await;
        }
        // A task returns its permit even if the caller is no longer polled. Dropping the set cancels it.
        let (node, mut task) = (self.clone(), JoinSet::new());
        task.spawn(async move {
            let _permit = node.transfers.read_permits.as_ref().expect("checked above").acquire().await;
            node.read_response(request, wait).await
        });
        let result = task.join_next().await.expect("the set has a task");
        result.map_err(|error| self.build_transport_error(error.to_string()))?
    }

    /// The body of a successful response. `wait` is the time for which `request` asks the node to wait.
    pub(crate) async fn read_response(&self, request: RequestBuilder, wait: Duration) -> Result<Vec<u8>, ClientError> {
        let (start, timeout) = (Instant::now(), self.request_timeout + wait);
        let response = timeout_at(start + timeout, self.send_request(request)).await;
        let response = response.map_err(|_| self.build_transport_error(format!("timed out after {timeout:?}")))??;
        self.transfers.is_multiplexed.store(response.version() == Version::HTTP_2, Ordering::Relaxed);
        self.read_body(response, start + timeout).await
    }

    /// Each received byte extends `deadline`, but never beyond one request timeout after its arrival.
    pub(crate) async fn read_body(&self, mut response: Response, deadline: Instant) -> Result<Vec<u8>, ClientError> {
        let mut body = Vec::new();
        loop {
            let extension = Duration::from_secs(body.len() as u64) / MIN_BYTES_PER_SECOND;
            let chunk =
                timeout_at((deadline + extension).min(Instant::now() + self.request_timeout), response.chunk()).await;
            let chunk = chunk
                .map_err(|_| self.build_transport_error(format!("timed out after {} bytes of the body", body.len())))?;
            let Some(chunk) = chunk.map_err(|error| self.convert_error(error))? else { return Ok(body) };
            if body.len() + chunk.len() > MAX_RESPONSE_BYTES {
                return Err(self.reject_response(format!("the body exceeds {MAX_RESPONSE_BYTES} bytes")));
            }
            self.transfers.received_byte_count.fetch_add(chunk.len() as u64, Ordering::Relaxed);
            body.extend_from_slice(&chunk);
        }
    }
}
