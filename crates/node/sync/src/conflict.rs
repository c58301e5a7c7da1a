//! Compares the ledger's history with each peer's (Y12).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use qledger_quorum::{verify_finality, verify_transition};
use qledger_storage::{Ledger, StorageError};
use qledger_types::{Certificate, CertifiedHeader, Header, Height, MembershipTransition, PublicKey, SignatureVerifier};
use tokio::time::Instant;

use crate::Transport;
use crate::history::{read_block_hash, read_epoch_hash, read_membership};
use crate::protocol::{Failure, HistoryDigest, Request, decode_payload};
use crate::transport::{HISTORY_TIMEOUT_MS, request_payload, run_blocking};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Multiplied by the peer count, so that the rate of repeated comparisons does not grow with the network.
const COMPARISON_INTERVAL: Duration = Duration::from_millis(500);
const MAX_COMPARISONS: usize = 16;

/// A peer proved that the keys of `epoch`, the last one that both histories share, also certified another history.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("peer {peer} holds a conflicting certified history: the keys of epoch {epoch} signed another block {height}")]
pub struct Conflict {
    pub peer: PublicKey,
    pub epoch: u64,
    /// A height at which the histories differ.
    pub height: Height,
    pub kind: ConflictKind,
    /// The peer's verified certificate of `height`, unless the transitions differ.
    pub certificate: Option<Certificate>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ConflictKind {
    /// The epoch has not ended in the ledger, so its keys are compromised or the ledger holds a false history.
    CurrentKeys,
    /// Only the ledger proves an end of the epoch, so the peer's history is false.
    FormerKeys,
    /// The histories end the epoch differently: the ledger's with a block of time `end_time_ms`.
    DifferentTransitions { end_time_ms: u64 },
}

/// Passes each conflict to `is_fatal`, and returns the first that it accepts.
pub async fn watch_conflicts<T: Transport>(
    transport: &T,
    ledger: &Arc<Ledger>,
    verifier: Arc<dyn SignatureVerifier>,
    mut is_fatal: impl FnMut(&Conflict) -> bool,
) -> Conflict {
    let (mut due_times, mut pending_peers) = (BTreeMap::<PublicKey, Instant>::new(), BTreeSet::new());
    let (mut comparisons, mut ticks) = (FuturesUnordered::new(), tokio::time::interval(POLL_INTERVAL));
    loop {
        tokio::select! {
            _ = ticks.tick() => {
                let get_due_time = |peer| (peer, due_times.get(&peer).copied().unwrap_or_else(Instant::now));
                due_times = transport.list_peers().into_iter().map(get_due_time).collect();
                let now = Instant::now();
                let due_peers = due_times.iter().filter(|(peer, time)| **time <= now && !pending_peers.contains(*peer));
                let due_peers: BTreeSet<_> = due_peers.map(|(peer, time)| (*time, *peer)).collect();
                for (_, peer) in due_peers.into_iter().take(MAX_COMPARISONS - comparisons.len()) {
                    pending_peers.insert(peer);
                    let comparison = Comparison { transport, ledger, verifier: Arc::clone(&verifier), peer };
                    comparisons.push(async move { (peer, comparison.find_conflict().await) });
                }
            }
            Some((peer, result)) = comparisons.next() => {
                pending_peers.remove(&peer);
                due_times.insert(peer, Instant::now() + COMPARISON_INTERVAL * due_times.len() as u32);
                match result {
                    Ok(Some(conflict)) if is_fatal(&conflict) => return conflict,
                    Ok(_) => {}
                    Err(failure) => tracing::debug!(%peer, %failure, "cannot compare histories"),
                }
            }
        }
    }
}

struct Comparison<'a, T> {
    transport: &'a T,
    ledger: &'a Arc<Ledger>,
    verifier: Arc<dyn SignatureVerifier>,
    peer: PublicKey,
}

impl<T: Transport> Comparison<'_, T> {
    async fn read_ledger<R: Send + 'static>(
        &self,
        read: impl FnOnce(&Ledger) -> Result<R, StorageError> + Send + 'static,
    ) -> Result<R, Failure> {
        let ledger = Arc::clone(self.ledger);
        run_blocking(move || read(&ledger)).await.map_err(|error| Failure::Unavailable(error.to_string()))
    }

    async fn fetch_value<R: borsh::BorshDeserialize>(&self, request: Request) -> Result<R, Failure> {
        decode_payload(&request_payload(self.transport, self.peer, request, HISTORY_TIMEOUT_MS).await?)
    }

    /// Also returns whether the digest's epoch begins with the same block in the ledger.
    async fn fetch_digest(&self, max_height: Height, max_epoch: u64) -> Result<(HistoryDigest, bool), Failure> {
        let digest: HistoryDigest = self.fetch_value(Request::Digest { max_height, max_epoch }).await?;
        if digest.height > max_height || digest.epoch > max_epoch {
            return Err(Failure::from_invalid("the digest exceeds max_height or max_epoch"));
        }
        let own_hash = self.read_ledger(move |ledger| read_epoch_hash(ledger, digest.epoch)).await?;
        Ok((digest, own_hash.ok_or(Failure::Absent)? == digest.epoch_hash))
    }

    /// The verified last header of `epoch` in the peer's history.
    async fn fetch_epoch_end(&self, epoch: u64) -> Result<CertifiedHeader, Failure> {
        let transitions: Vec<MembershipTransition> =
            self.fetch_value(Request::Transitions { after_epoch: epoch }).await?;
        let (transition, verifier) =
            (transitions.into_iter().next().ok_or(Failure::Absent)?, Arc::clone(&self.verifier));
        let membership =
            self.read_ledger(move |ledger| read_membership(ledger, epoch)).await?.ok_or(Failure::Absent)?;
        let verify = move || verify_transition(&membership, &*verifier, &transition).map(|()| transition.certified);
        run_blocking(verify).await.map_err(Failure::from_invalid)
    }

    /// The peer's header at `height`, verified under the ledger's membership of the epoch that it names.
    async fn fetch_header(&self, height: Height) -> Result<CertifiedHeader, Failure> {
        let CertifiedHeader { header, certificate } = self.fetch_value(Request::Header { height }).await?;
        if header.height != height {
            return Err(Failure::Invalid(format!("the header has height {}, expected {height}", header.height)));
        }
        let (epoch, verifier) = (header.membership_epoch, Arc::clone(&self.verifier));
        let membership =
            self.read_ledger(move |ledger| read_membership(ledger, epoch)).await?.ok_or(Failure::Absent)?;
        let verify = move || {
            verify_finality(&membership, &*verifier, &header, &certificate)
                .map(|_| CertifiedHeader { header, certificate })
        };
        run_blocking(verify).await.map_err(Failure::from_invalid)
    }

    /// A digest only selects what to fetch. Each conflict rests on a verified certificate.
    async fn find_conflict(&self) -> Result<Option<Conflict>, Failure> {
        let tip = Arc::clone(&self.ledger.get_head().tip);
        let own_epoch = tip.registry.membership.epoch;
        let (digest, is_epoch_shared) = self.fetch_digest(tip.height, own_epoch).await?;
        if !is_epoch_shared {
            return self.compare_transitions(digest.epoch).await;
        }
        let own_hash = self.read_ledger(move |ledger| read_block_hash(ledger, digest.height)).await?;
        if own_hash.is_some() && own_hash == digest.block_hash {
            return Ok(None);
        }
        let header = match (own_hash, self.fetch_header(digest.height).await) {
            (Some(own_hash), Ok(header)) => Some(header).filter(|other| other.header.compute_hash() != own_hash),
            // One side lacks the block, or the peer's is from a later epoch. Transitions are never pruned.
            _ => Some(self.fetch_epoch_end(own_epoch).await?).filter(|end| end.header.height <= tip.height),
        };
        Ok(header.map(|CertifiedHeader { header: Header { membership_epoch: epoch, height, .. }, certificate }| {
            let kind = if epoch == own_epoch { ConflictKind::CurrentKeys } else { ConflictKind::FormerKeys };
            Conflict { peer: self.peer, epoch, height, kind, certificate: Some(certificate) }
        }))
    }

    /// Finds the last shared epoch below `different_epoch` by bisection, and compares its ends.
    async fn compare_transitions(&self, mut different_epoch: u64) -> Result<Option<Conflict>, Failure> {
        let mut epoch: u64 = 0;
        while epoch + 1 < different_epoch {
            let middle = epoch.midpoint(different_epoch);
            let (_, is_shared) = self.fetch_digest(0, middle).await?;
            (epoch, different_epoch) = if is_shared { (middle, different_epoch) } else { (epoch, middle) };
        }
        let peer_end = self.fetch_epoch_end(epoch).await?.header;
        let own_transition = self.read_ledger(move |ledger| ledger.list_transitions(epoch, 1)).await?.pop();
        let own_end = own_transition.ok_or(Failure::Absent)?.certified.header;
        Ok((own_end != peer_end).then(|| Conflict {
            peer: self.peer,
            epoch,
            height: own_end.height.min(peer_end.height),
            kind: ConflictKind::DifferentTransitions { end_time_ms: own_end.time_ms },
            certificate: None,
        }))
    }
}
