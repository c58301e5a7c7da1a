//! Fetches the finalized batches, blocks, membership transitions and evidence that the ledger lacks (Y9, Y10).

mod ancestors;
mod batches;
mod blocks;
mod memberships;
mod progress;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use qledger_storage::{Ledger, StorageError};
use qledger_types::{PublicKey, SignatureVerifier};
use tokio::time::Instant;

use self::batches::BatchScope;
pub use self::progress::BackfillProgress;
use crate::Transport;
use crate::protocol::Failure;
use crate::request_list::ListLimit;
use crate::transport::run_blocking;

/// For each task. Few, so that a backfill takes little from consensus on either side.
const MAX_REQUESTS: usize = 4;
const MIN_IDLE_INTERVAL: Duration = Duration::from_millis(250);
const MAX_IDLE_INTERVAL: Duration = Duration::from_secs(8);
/// A task that has stored nothing for this long counts its items as unavailable, even if some validators never answer.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// For this long after the ledger opens, blocks and batches are not requested while that would delay the first vote.
const MAX_DEFERRAL: Duration = Duration::from_secs(30);
const SUSPENSION: Duration = Duration::from_secs(60);
/// A peer is slow if its last reply took this multiple of the fastest supplier's, plus `SLOW_MARGIN`.
const SLOW_FACTOR: u32 = 4;
const SLOW_MARGIN: Duration = Duration::from_millis(200);
/// A slow peer is tried first again after this time.
const REPLY_LIFETIME: Duration = Duration::from_mins(10);

struct Reply {
    start_time: Instant,
    duration: Duration,
    is_found: bool,
}

#[derive(Default)]
struct PeerRotation {
    request_count: usize,
    last_supplier: Option<PublicKey>,
    suspended_until: BTreeMap<PublicKey, Instant>,
    last_replies: BTreeMap<PublicKey, Reply>,
}

impl PeerRotation {
    fn list_slow_peers(&self) -> BTreeSet<PublicKey> {
        let fastest = self.last_replies.values().filter(|reply| reply.is_found).map(|reply| reply.duration).min();
        let is_slow =
            |reply: &Reply| fastest.is_some_and(|fastest| reply.duration > SLOW_FACTOR * fastest + SLOW_MARGIN);
        self.last_replies.iter().filter(|(_, reply)| is_slow(reply)).map(|(peer, _)| *peer).collect()
    }

    fn record_reply(&mut self, peer: PublicKey, start_time: Instant, is_found: bool) {
        let (duration, was_slow) = (start_time.elapsed(), self.list_slow_peers().contains(&peer));
        self.last_replies.insert(peer, Reply { start_time, duration, is_found });
        if !was_slow && self.list_slow_peers().contains(&peer) {
            tracing::info!(%peer, ?duration, "backfill replaced a peer that is slow");
        }
    }
}

/// One task. Each kind of item has its own, so that an unavailable one delays no other kind.
struct Backfill<T> {
    transport: Arc<T>,
    ledger: Arc<Ledger>,
    verifier: Arc<dyn SignatureVerifier>,
    rotation: Mutex<PeerRotation>,
    idle_interval: Mutex<Duration>,
    list_limit: ListLimit,
    /// When the task last stored an item, lacked none, or had no peer.
    progress_time: Mutex<Instant>,
    deferral_end_time: Instant,
}

/// Runs until it is dropped. It always fetches missing batches, and the blocks of [`Ledger::list_required_gaps`].
pub async fn run_backfill<T: Transport>(
    transport: Arc<T>,
    ledger: Arc<Ledger>,
    verifier: Arc<dyn SignatureVerifier>,
    is_archive: bool,
    progress: Arc<BackfillProgress>,
) {
    let create_task = |max_deferral| Backfill::new(&transport, &ledger, &verifier, max_deferral);
    let [ancestors, memberships] = [Duration::ZERO; 2].map(create_task);
    let [blocks, recent_batches, old_batches] = [MAX_DEFERRAL; 3].map(create_task);
    tokio::join!(
        ancestors.run_ancestor_task(),
        memberships.run_membership_task(),
        blocks.run_block_task(is_archive, &progress),
        recent_batches.run_batch_task(BatchScope::Recent, &progress),
        old_batches.run_batch_task(BatchScope::Old, &progress),
    );
}

/// Requests the first missing transitions once, for a caller that runs no backfill yet. Pauses if it gets none.
pub async fn restore_transitions<T: Transport>(
    transport: &Arc<T>,
    ledger: &Arc<Ledger>,
    verifier: Arc<dyn SignatureVerifier>,
) {
    let backfill = Backfill::new(transport, ledger, &verifier, Duration::ZERO);
    backfill.finish_pass(backfill.fill_transitions().await).await;
}

impl<T: Transport> Backfill<T> {
    fn new(
        transport: &Arc<T>,
        ledger: &Arc<Ledger>,
        verifier: &Arc<dyn SignatureVerifier>,
        max_deferral: Duration,
    ) -> Self {
        Self {
            transport: Arc::clone(transport),
            ledger: Arc::clone(ledger),
            verifier: Arc::clone(verifier),
            rotation: Mutex::default(),
            list_limit: ListLimit::default(),
            idle_interval: Mutex::new(MIN_IDLE_INTERVAL),
            progress_time: Mutex::new(Instant::now()),
            deferral_end_time: Instant::now() + max_deferral,
        }
    }

    /// Sleeps unless `result`, the number of responses that a pass stored, is positive.
    async fn finish_pass(&self, result: Result<usize, StorageError>) {
        if result.inspect_err(|error| tracing::warn!(%error, "backfill failed")).is_ok_and(|count| count > 0) {
            *self.idle_interval.lock() = MIN_IDLE_INTERVAL;
        } else {
            let interval = *self.idle_interval.lock();
            *self.idle_interval.lock() = MAX_IDLE_INTERVAL.min(interval * 2);
            tokio::time::sleep(interval).await;
        }
    }

    /// Returns whether the task has stalled.
    fn record_progress(&self, has_progressed: bool) -> bool {
        let mut progress_time = self.progress_time.lock();
        if has_progressed || self.transport.list_peers().is_empty() {
            *progress_time = Instant::now();
        }
        progress_time.elapsed() >= STALL_TIMEOUT
    }

    /// Whether `peers` holds every connected peer and every other active validator.
    fn includes_every_source(&self, peers: &BTreeSet<PublicKey>) -> bool {
        let membership = Arc::clone(&self.ledger.get_head().tip.registry.membership);
        let keys = peers.iter().copied().chain(self.ledger.get_node_key());
        let ids: BTreeSet<_> = keys.filter_map(|key| membership.find_by_key(&key)).collect();
        (0..).take(membership.validators.len()).all(|id| ids.contains(&id) || membership.get_active(id).is_none())
            && self.transport.list_peers().iter().all(|peer| peers.contains(peer))
    }

    async fn call_ledger<R: Send + 'static>(&self, function: impl FnOnce(&Ledger) -> R + Send + 'static) -> R {
        let ledger = Arc::clone(&self.ledger);
        run_blocking(move || function(&ledger)).await
    }

    /// The error holds the peers that reported the item as absent.
    async fn try_peers<R, F>(
        &self,
        max_attempts: usize,
        fetch: impl Fn(PublicKey) -> F,
    ) -> Result<R, BTreeSet<PublicKey>>
    where
        F: Future<Output = Result<R, Failure>>,
    {
        while Instant::now() < self.deferral_end_time && self.transport.is_lagging_validator() {
            tokio::time::sleep(MIN_IDLE_INTERVAL).await;
            self.record_progress(true);
        }
        let mut absent_peers = BTreeSet::new();
        for peer in self.select_peers().into_iter().take(max_attempts) {
            let (start_time, result) = (Instant::now(), fetch(peer).await);
            self.rotation.lock().record_reply(peer, start_time, result.is_ok());
            match result {
                Ok(value) => {
                    self.rotation.lock().last_supplier = Some(peer);
                    return Ok(value);
                }
                Err(Failure::Absent) => _ = absent_peers.insert(peer),
                Err(Failure::Unavailable(reason)) => tracing::debug!(%peer, reason, "backfill request failed"),
                Err(failure) => {
                    tracing::warn!(%peer, %failure, "backfill replaced a peer");
                    self.rotation.lock().suspended_until.insert(peer, Instant::now() + SUSPENSION);
                }
            }
        }
        Err(absent_peers)
    }

    /// Starts at another peer on each call, to spread the load. The last supplier follows, because it may be the only
    /// one, and then the others in random order. Slow peers are last.
    fn select_peers(&self) -> Vec<PublicKey> {
        let (mut peers, mut rotation, now) = (self.transport.list_peers(), self.rotation.lock(), Instant::now());
        rotation.suspended_until.retain(|_, until| *until > now);
        peers.retain(|peer| !rotation.suspended_until.contains_key(peer));
        rotation.request_count += 1;
        let first = rotation.request_count.checked_rem(peers.len()).map(|index| peers[index]);
        rotation.last_replies.retain(|_, reply| now < reply.start_time + REPLY_LIFETIME);
        let (hasher, slow_peers) = (RandomState::new(), rotation.list_slow_peers());
        peers.sort_by_cached_key(|&peer| {
            (
                slow_peers.contains(&peer),
                Some(peer) != first,
                Some(peer) != rotation.last_supplier,
                hasher.hash_one(peer.0),
            )
        });
        peers
    }
}
