//! The hash chain below a trusted header, which proves blocks and states whoever supplies them (Y11).

use std::sync::Arc;

use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use qledger_storage::Archive;
use qledger_types::{CertifiedHeader, Hash, Header, Height, PublicKey, TrustedHeader};
use tokio::sync::SetOnce;
use tokio::time::Instant;

use crate::Transport;
use crate::protocol::{Request, decode_payload};
use crate::transport::{QUERY_TIMEOUT_MS, request_payload, run_blocking};
use crate::trusted_peers::{MAX_HEADER_REQUESTS, MAX_PEER_DURATION};

/// The headers that one blocking task reads, since it cannot be cancelled.
const MAX_STORED_HEADER_READS: usize = 256;

pub(crate) struct Ancestors {
    trusted_height: Height,
    pub trusted_header: SetOnce<Header>,
    /// The block hashes from the trusted height downwards: at most 32 bytes for each height of the chain.
    hashes: Mutex<Vec<Hash>>,
    stored_blocks: Option<Arc<Archive>>,
}

impl Ancestors {
    pub fn new(trusted: TrustedHeader, stored_blocks: Option<Archive>) -> Self {
        Self {
            trusted_height: trusted.height,
            trusted_header: SetOnce::new(),
            hashes: Mutex::new(vec![trusted.block_hash]),
            stored_blocks: stored_blocks.map(Arc::new),
        }
    }

    pub fn get_hash(&self, height: Height) -> Option<Hash> {
        self.hashes.lock().get(self.trusted_height.checked_sub(height)? as usize).copied()
    }

    pub fn get_lowest_height(&self) -> Height {
        self.trusted_height.saturating_sub(self.hashes.lock().len() as u64 - 1)
    }

    /// Returns whether `header` is the trusted one or a known ancestor. Its parent is then known too.
    pub fn add_header(&self, header: &Header) -> bool {
        let hash = header.compute_hash();
        if self.get_hash(header.height) != Some(hash) {
            return false;
        }
        let mut hashes = self.hashes.lock();
        if hashes.last() == Some(&hash) {
            hashes.push(header.parent_hash);
        }
        if header.height == self.trusted_height {
            _ = self.trusted_header.set(header.clone());
        }
        true
    }

    /// Extends the chain towards `height` from the stored blocks, and from each of `peers` once.
    pub async fn extend_chain(&self, transport: &impl Transport, peers: Vec<PublicKey>, height: Height) {
        self.add_stored_headers(height).await;
        for peer in peers {
            let heights = stream::iter((height..self.get_lowest_height()).rev());
            let requests = heights.map(|parent_height| fetch_stored_header(transport, peer, parent_height + 1));
            let (mut headers, start_time) = (requests.buffered(MAX_HEADER_REQUESTS).boxed(), Instant::now());
            while start_time.elapsed() < MAX_PEER_DURATION
                && headers.next().await.flatten().is_some_and(|header| self.add_header(&header))
            {}
            self.add_stored_headers(height).await;
        }
    }

    async fn add_stored_headers(&self, height: Height) {
        while let Some(blocks) = self.stored_blocks.clone().filter(|_| height < self.get_lowest_height()) {
            let heights = (height + 1..=self.get_lowest_height()).rev().take(MAX_STORED_HEADER_READS);
            // Peers may supply a header that is unreadable here.
            let headers: Vec<_> =
                run_blocking(move || heights.map_while(|height| blocks.read_header(height).ok()?).collect()).await;
            if headers.is_empty() || !headers.iter().all(|header| self.add_header(header)) {
                return;
            }
        }
    }
}

/// A peer of an earlier release answers only the first request, and one without a replica only the second.
async fn fetch_stored_header(transport: &impl Transport, peer: PublicKey, height: Height) -> Option<Header> {
    for request in [Request::Header { height }, Request::StoredHeader { height }] {
        if let Ok(payload) = request_payload(transport, peer, request, QUERY_TIMEOUT_MS).await {
            return Some(decode_payload::<CertifiedHeader>(&payload).ok()?.header);
        }
    }
    None
}
