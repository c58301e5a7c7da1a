//! Answers peers' requests from the ledger.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use qledger_state::Checkpoint;
use qledger_storage::{Ledger, ServedCheckpoint, StorageError};
use qledger_types::{Batch, CertifiedHeader, Hash, Height, PublicKey, encode};
use tokio::time::Instant;

use crate::block_ranges::BlockCache;
use crate::history::{build_digest, read_header};
use crate::protocol::{
    MAX_LIST_BYTES, MAX_OFFERS, MAX_TRANSITIONS, Offer, Request, Status, encode_block_range, encode_response,
};
use crate::transport::run_blocking;

/// How long after its last request a checkpoint is still served, although the ledger has replaced it.
const LEASE_DURATION: Duration = Duration::from_secs(30);
const RELEASE_INTERVAL: Duration = Duration::from_secs(5);
/// Bounds the disk space that joiners can keep in use. A further checkpoint is served only while the ledger keeps it.
const MAX_LEASED_CHECKPOINTS: usize = 4;
/// Each batch costs the server a disk read, and the client a signature check.
const MAX_LIST_BATCHES: u64 = 2048;
/// A list ends after this time, so that a slow disk does not hold a sync thread.
const BATCH_READ_TIMEOUT: Duration = Duration::from_millis(100);

pub struct Server {
    ledger: Arc<Ledger>,
    /// The checkpoint that each peer has read last, with the time of that request.
    leases: Mutex<BTreeMap<PublicKey, (ServedCheckpoint, Instant)>>,
    blocks: BlockCache,
    is_confirmed: bool,
    unreached_header: Option<CertifiedHeader>,
}

impl Server {
    pub fn new(ledger: Arc<Ledger>) -> Self {
        Self {
            ledger,
            leases: Mutex::default(),
            blocks: BlockCache::default(),
            is_confirmed: true,
            unreached_header: None,
        }
    }

    /// For a ledger that has not reached its trusted header (Y11). Serves only blocks, stored headers and that `header`,
    /// if the node stores it, because peers would take other answers as a confirmation of the ledger's history.
    pub fn from_unreached_header(ledger: Arc<Ledger>, header: Option<CertifiedHeader>) -> Self {
        Self { is_confirmed: false, unreached_header: header, ..Self::new(ledger) }
    }

    pub fn has_unreached_header(&self) -> bool {
        self.unreached_header.is_some()
    }

    /// Reads the disk, so call it from a bounded pool of blocking threads. Errors are encoded in the response.
    pub fn serve_request(&self, peer: PublicKey, request: &[u8]) -> Vec<u8> {
        self.release_idle_items();
        let request = match Request::decode_bytes(request) {
            Ok(request) => request,
            Err(reason) => return encode_response(Status::Refused, reason.as_bytes()),
        };
        match self.build_response(peer, request) {
            Ok(response) => response.unwrap_or_else(|| encode_response(Status::Absent, &[])),
            Err(error) => {
                tracing::warn!(?request, %error, "cannot serve a sync request");
                encode_response(Status::Refused, b"the storage read failed")
            }
        }
    }

    /// Runs until it is dropped. Without it, a checkpoint that a joiner has read stays on disk until the next request.
    pub async fn run_release_timer(self: &Arc<Self>) -> Infallible {
        loop {
            tokio::time::sleep(RELEASE_INTERVAL).await;
            let server = Arc::clone(self);
            run_blocking(move || server.release_idle_items()).await;
        }
    }

    /// Lets the ledger delete checkpoints that no joiner reads any more, and frees idle cached blocks. May block.
    fn release_idle_items(&self) {
        self.blocks.release_idle_blocks();
        let is_idle =
            |_: &PublicKey, (_, last_use): &mut (ServedCheckpoint, Instant)| last_use.elapsed() >= LEASE_DURATION;
        let idle: Vec<_> = self.leases.lock().extract_if(.., is_idle).collect();
        // Unmapping is slow, so it happens outside the lock.
        drop(idle);
    }

    fn build_response(&self, peer: PublicKey, request: Request) -> Result<Option<Vec<u8>>, StorageError> {
        let wrap_payload = |payload: &[u8]| encode_response(Status::Found, payload);
        if !self.is_confirmed {
            match request {
                Request::Block { .. } | Request::StoredHeader { .. } | Request::Ancestry { .. } => {}
                Request::Header { height } => {
                    let certified =
                        self.unreached_header.as_ref().filter(|certified| certified.header.height == height);
                    return Ok(certified.map(|certified| wrap_payload(&encode(certified))));
                }
                Request::Offers { .. } => return Ok(Some(wrap_payload(&encode(&Vec::<Offer>::new())))),
                _ => return Ok(None),
            }
        }
        let payload = match request {
            Request::Block { height, index } => {
                self.blocks.read_range(height, index, || self.ledger.read_encoded_block(height))?
            }
            Request::Batches { height, hash, count } => {
                Some(self.load_batches(height, hash, count)?).filter(|list| !list.is_empty()).map(|list| encode(&list))
            }
            Request::Transitions { after_epoch } => {
                let mut transitions = self.ledger.list_transitions(after_epoch, MAX_TRANSITIONS)?;
                let mut byte_count = 0;
                transitions.retain(|transition| {
                    let is_first = byte_count == 0;
                    byte_count += encode(transition).len();
                    is_first || byte_count <= MAX_LIST_BYTES
                });
                (!transitions.is_empty()).then(|| encode(&transitions))
            }
            Request::Header { height } => read_header(&self.ledger, height)?.as_ref().map(encode),
            Request::StoredHeader { height } => self.ledger.read_stored_header(height)?.as_ref().map(encode),
            Request::Digest { max_height, max_epoch } => {
                build_digest(&self.ledger, max_height, max_epoch)?.as_ref().map(encode)
            }
            Request::ParentSequences { height } => self.ledger.read_parent_sequences(height)?.as_ref().map(encode),
            Request::Evidence { height } => {
                let records = self.ledger.list_evidence().into_iter().filter(|recorded| recorded.height == height);
                let evidence: Vec<_> = records.map(|recorded| recorded.evidence).collect();
                (!evidence.is_empty()).then(|| encode(&evidence))
            }
            Request::Restart { .. } => None,
            Request::AncestorPage { subtree } => self.ledger.read_ancestor_page(subtree).as_ref().map(encode),
            Request::Ancestry { height, descendant_height } => {
                let is_reached = descendant_height <= self.ledger.get_height();
                is_reached
                    .then(|| self.ledger.prove_ancestry([height, descendant_height]))
                    .flatten()
                    .as_ref()
                    .map(encode)
            }
            Request::Offers { min_height } => Some(encode(&self.list_offers(min_height))),
            Request::Manifest { height, index } => self
                .lease_checkpoint(peer, height)
                .and_then(|leased| encode_block_range(&encode(leased.get_manifest()), index)),
            Request::Chunk { height, index } => {
                self.lease_checkpoint(peer, height).map_or(Ok(None), |leased| leased.read_chunk(index as usize))?
            }
        };
        Ok(payload.as_deref().map(wrap_payload))
    }

    fn load_batches(&self, height: Height, hash: Hash, count: u64) -> Result<Vec<Arc<Batch>>, StorageError> {
        let (mut batches, mut byte_count, start_time) = (Vec::new(), 0, Instant::now());
        for batch in self.ledger.read_batch_chain(height, hash).take(count.min(MAX_LIST_BATCHES) as usize) {
            let batch = batch?;
            byte_count += encode(&batch).len();
            if byte_count > MAX_LIST_BYTES {
                break;
            }
            batches.push(batch);
            if start_time.elapsed() >= BATCH_READ_TIMEOUT {
                break;
            }
        }
        Ok(batches)
    }

    /// Newest first.
    fn list_served(&self) -> Vec<ServedCheckpoint> {
        let mut served = self.ledger.list_checkpoints();
        served.extend(self.leases.lock().values().map(|(served, _)| served.clone()));
        served.retain(|served| !served.checkpoint.is_damaged());
        served.sort_by_key(|served| Reverse(served.head.tip.height));
        served.dedup_by_key(|served| served.head.tip.height);
        served
    }

    fn list_offers(&self, min_height: Height) -> Vec<Offer> {
        let build_offer = |ServedCheckpoint { head, .. }| match head.certified.clone() {
            Some(certified) => {
                Offer::Certified { certified: Box::new(certified), progress: head.tip.registry.progress.clone() }
            }
            None => Offer::Genesis,
        };
        let served = self.list_served().into_iter().filter(|served| served.head.tip.height >= min_height);
        served.take(MAX_OFFERS).map(build_offer).collect()
    }

    /// No peer's request ends another's lease.
    fn lease_checkpoint(&self, peer: PublicKey, height: Height) -> Option<Arc<Checkpoint>> {
        let all_served = self.list_served();
        let served = all_served.iter().find(|served| served.head.tip.height == height)?;
        let mut leases = self.leases.lock();
        leases.remove(&peer);
        let heights: BTreeSet<_> = leases.values().map(|(other, _)| other.head.tip.height).chain([height]).collect();
        if heights.len() <= MAX_LEASED_CHECKPOINTS {
            leases.insert(peer, (served.clone(), Instant::now()));
        }
        Some(Arc::clone(&served.checkpoint))
    }
}
